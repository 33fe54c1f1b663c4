//! Fetches the parts of plans' definitions a few at a time, so that token state never queues
//! behind many of them, and a part comes once however many neighbours have it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::ledger::task::TaskCell;
use crate::ledger::{Ledger, Shard, ShardKey};

/// Parts on their way from one peer: 16 s of a link of 250 kbit/s.
pub const WINDOW: usize = 8;

/// The first part of its file, which stands for all.
fn whole(key: ShardKey) -> ShardKey {
    match key {
        ShardKey::Part(definition, _) => ShardKey::Part(definition, 0),
        ShardKey::Forecast(edition, _) => ShardKey::Forecast(edition, 0),
        ShardKey::File(file, _) => ShardKey::File(file, 0),
        other => other,
    }
}

/// Files go in this order: first those that some work may need, and among them the smallest.
type Place = (bool, usize, ShardKey);

fn places(ledger: &Ledger, sizes: BTreeMap<ShardKey, usize>) -> BTreeSet<Place> {
    let is_over = |key| {
        let ShardKey::Part(definition, _) = key else { return false };
        let has_ended = |cell: &TaskCell| cell.closed || cell.cancelled();
        ledger.is_filed(ShardKey::Header(definition.plan))
            || (ledger.header(definition.plan))
                .is_some_and(|it| ledger.all_tasks(definition.plan, 0..it.tasks, has_ended))
    };
    sizes.into_iter().map(|(key, size)| (is_over(key), size, key)).collect()
}

/// Takes out the parts that should wait to be pulled, and names them. The first files stay, each
/// whole, so that a large one does not hold them back.
pub fn withhold_bulky(
    ledger: &Ledger,
    shards: &mut Vec<(ShardKey, Shard)>,
    unasked_bytes: usize,
) -> Vec<ShardKey> {
    let mut sizes = BTreeMap::new();
    for (key, shard) in shards.iter() {
        if let Shard::Part(part) = shard {
            *sizes.entry(whole(*key)).or_insert(0) += part.0.len();
        }
    }
    let mut left = unasked_bytes;
    let fits = |&(_, bytes, _): &Place| left.checked_sub(bytes).map(|it| left = it).is_some();
    let small = BTreeSet::from_iter(places(ledger, sizes).into_iter().filter(fits).map(|it| it.2));
    let is_bulky = |(key, shard): &mut (_, Shard)| {
        matches!(shard, Shard::Part(_)) && !small.contains(&whole(*key))
    };
    shards.extract_if(.., is_bulky).map(|(key, _)| key).collect()
}

/// Whether it is pulled even from a backlog. A pull for each of many short files would leave the link idle.
pub fn is_long((key, shard): &(ShardKey, Shard), unasked_bytes: usize) -> bool {
    matches!(shard, Shard::Part(part) if whole(*key) != *key || part.0.len() > unasked_bytes / WINDOW)
}

/// The parts that one peer has.
#[derive(Debug, Default)]
pub struct Pulls {
    /// Their places depend on tokens, which follow the word of them.
    unplaced: Vec<ShardKey>,
    stocked: BTreeSet<(Place, ShardKey)>,
    coming: VecDeque<ShardKey>,
}

impl Pulls {
    pub fn add(&mut self, keys: Vec<ShardKey>) {
        self.unplaced.extend(keys);
    }

    pub fn coming(&self) -> impl Iterator<Item = ShardKey> {
        self.coming.iter().copied()
    }

    /// Takes the next part to ask for, leaving those that are `coming` from any peer.
    pub fn next(&mut self, ledger: &Ledger, coming: &[ShardKey]) -> Option<ShardKey> {
        self.place(ledger);
        while self.coming.len() < WINDOW {
            let (place, key) = *self.stocked.iter().find(|(_, key)| !coming.contains(key))?;
            self.stocked.remove(&(place, key));
            if ledger.shard(key).is_none() && !ledger.is_superseded(key) {
                self.coming.push_back(key);
                return Some(key);
            }
        }
        None
    }

    fn place(&mut self, ledger: &Ledger) {
        let mut counts = BTreeMap::new();
        for &key in &self.unplaced {
            *counts.entry(whole(key)).or_insert(0) += 1;
        }
        let places = BTreeMap::from_iter(places(ledger, counts).into_iter().map(|it| (it.2, it)));
        self.stocked.extend(self.unplaced.drain(..).map(|key| (places[&whole(key)], key)));
    }

    /// The part that an answer is for.
    pub fn answered(&mut self) -> Option<ShardKey> {
        self.coming.pop_front()
    }

    pub fn len(&self) -> usize {
        self.unplaced.len() + self.stocked.len()
    }

    pub fn is_done(&self) -> bool {
        self.unplaced.is_empty() && self.stocked.is_empty() && self.coming.is_empty()
    }
}
