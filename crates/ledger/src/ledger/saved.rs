//! Which packs of a start have been saved, for the nodes of a large fleet that do not take its tokens.
//!
//! A release covers only the packs that its node has heard of, so it must hear of distant ones too.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::runs::Lattice;
use super::{Ledger, Shard, ShardKey};
use crate::ids::StartId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedPacks {
    /// Their numbers.
    seqs: Vec<Range<u32>>,
    /// How many they were when all were last found to be released or spent.
    gone: u32,
}

impl SavedPacks {
    pub fn new(seqs: impl Iterator<Item = Range<u32>>, are_gone: bool) -> Self {
        let saved = Self { seqs: RangeSet::from_iter(seqs).into_iter().collect(), gone: 0 };
        Self { gone: if are_gone { saved.count() } else { 0 }, ..saved }
    }

    /// None is empty, whatever a peer has sent.
    pub fn seqs(&self) -> impl Iterator<Item = Range<u32>> {
        self.seqs.iter().filter(|seqs| seqs.start < seqs.end).cloned()
    }

    pub fn are_gone(&self) -> bool {
        self.gone >= self.count()
    }

    fn count(&self) -> u32 {
        self.seqs().fold(0, |sum, seqs| sum.saturating_add(seqs.end - seqs.start))
    }
}

impl Lattice for SavedPacks {
    fn join(&mut self, other: &Self) {
        let gone = self.gone.max(other.gone);
        *self = Self { gone, ..Self::new(self.seqs().chain(other.seqs()), false) };
    }
}

impl Ledger {
    pub fn saved_packs(&self) -> impl Iterator<Item = (StartId, &SavedPacks)> {
        self.shards().filter_map(|shard| match shard {
            (ShardKey::Saved(start), Shard::Saved(saved)) => Some((start, &**saved)),
            _ => None,
        })
    }
}
