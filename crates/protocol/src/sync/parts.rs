//! Fetches the parts of plans' definitions a few at a time, so that token state never queues
//! behind many of them, and a part comes once however many neighbours have it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::ledger::{Ledger, Shard, ShardKey};

/// Parts on their way from one peer: 16 s of a link of 250 kbit/s.
pub const WINDOW: usize = 8;

/// Takes out the parts that should wait to be pulled, and names them. The smallest definitions
/// stay, each whole, so that a large one does not hold them back.
pub fn withhold_bulky(shards: &mut Vec<(ShardKey, Shard)>, unasked_bytes: usize) -> Vec<ShardKey> {
    let whole = |key| match key {
        ShardKey::Part(definition, _) => ShardKey::Part(definition, 0),
        ShardKey::Forecast(edition, _) => ShardKey::Forecast(edition, 0),
        ShardKey::File(file, _) => ShardKey::File(file, 0),
        other => other,
    };
    let mut sizes = BTreeMap::new();
    for (key, shard) in shards.iter() {
        if let Shard::Part(part) = shard {
            *sizes.entry(whole(*key)).or_insert(0) += part.0.len();
        }
    }
    let mut smallest_first = Vec::from_iter(sizes);
    smallest_first.sort_by_key(|&(_, bytes)| bytes);
    let mut total = 0;
    let fitting = smallest_first.into_iter().take_while(|(_, bytes)| {
        total += bytes;
        total <= unasked_bytes
    });
    let small: BTreeSet<_> = fitting.map(|(key, _)| key).collect();
    let is_bulky = |(key, shard): &mut (_, Shard)| {
        matches!(shard, Shard::Part(_)) && !small.contains(&whole(*key))
    };
    shards.extract_if(.., is_bulky).map(|(key, _)| key).collect()
}

/// The parts that one peer has.
#[derive(Debug, Default)]
pub struct Pulls {
    stocked: BTreeSet<ShardKey>,
    coming: VecDeque<ShardKey>,
}

impl Pulls {
    pub fn add(&mut self, key: ShardKey) {
        self.stocked.insert(key);
    }

    pub fn coming(&self) -> impl Iterator<Item = ShardKey> {
        self.coming.iter().copied()
    }

    /// Takes the next part to ask for, leaving those that are `coming` from any peer.
    pub fn next(&mut self, ledger: &Ledger, coming: &[ShardKey]) -> Option<ShardKey> {
        while self.coming.len() < WINDOW {
            let key = *self.stocked.iter().find(|key| !coming.contains(key))?;
            self.stocked.remove(&key);
            if ledger.shard(key).is_none() && !ledger.is_superseded(key) {
                self.coming.push_back(key);
                return Some(key);
            }
        }
        None
    }

    /// The part that an answer is for.
    pub fn answered(&mut self) -> Option<ShardKey> {
        self.coming.pop_front()
    }

    pub fn is_done(&self) -> bool {
        self.stocked.is_empty() && self.coming.is_empty()
    }
}
