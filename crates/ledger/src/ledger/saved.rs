//! Which packs of a start had been saved. Large fleets stored these up to disk format 1.8, and nothing makes or reads them.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::runs::Lattice;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedPacks {
    /// Their numbers.
    seqs: Vec<Range<u32>>,
    /// How many they were when all were last found to be released or spent.
    gone: u32,
}

impl SavedPacks {
    /// None is empty, whatever a peer has sent.
    pub fn seqs(&self) -> impl Iterator<Item = Range<u32>> {
        self.seqs.iter().filter(|seqs| seqs.start < seqs.end).cloned()
    }
}

impl Lattice for SavedPacks {
    fn join(&mut self, other: &Self) {
        let seqs = RangeSet::from_iter(self.seqs().chain(other.seqs())).into_iter().collect();
        *self = Self { seqs, gone: self.gone.max(other.gone) };
    }
}
