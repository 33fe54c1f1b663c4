//! One shard of a ledger, and when each part of it last changed.

use std::ops::Range;

use super::runs::ranges_of;
use super::writing::OnDisk;
use super::{Shard, ShardKey};

/// A batch or series is cut into this many slices, each with a version of its own.
const SLICES: usize = 32;
/// A shard of no more runs than this is cheaper to send whole than to keep versions for.
const FEW_RUNS: usize = 4;

#[derive(Debug)]
pub struct Entry {
    pub shard: Shard,
    /// The ledger's version when this shard last changed.
    pub version: u64,
    /// The same for each slice. Without them, all of the shard counts as changed at `version`.
    slices: Option<Box<[u64; SLICES]>>,
    pub on_disk: OnDisk,
}

impl Entry {
    pub fn new(shard: Shard, version: u64, on_disk: OnDisk) -> Self {
        Self { shard, version, slices: None, on_disk }
    }

    /// Applies the result of [`Shard::news_in`].
    pub fn change(&mut self, key: ShardKey, news: &Shard, version: u64) {
        self.shard.overlay(news);
        let before = std::mem::replace(&mut self.version, version);
        let runs = self.shard.run_count();
        // News that is most of a shard, as after a long absence, leaves little to tell apart.
        if runs <= FEW_RUNS || 2 * news.run_count() > runs && runs > SLICES {
            self.slices = None;
            return;
        }
        let slices = self.slices.get_or_insert_with(|| Box::new([before; SLICES]));
        let (first, length) = slicing(key);
        let slice_of = |index: u32| ((index - first) / length) as usize;
        news.for_each_range(|range| {
            slices[slice_of(range.start)..=slice_of(range.end - 1)].fill(version)
        });
    }

    /// Keeps a long shard that a peer sent in place of this one, if the two are now equal. Another
    /// thread decoded it, and the allocator would not reuse that thread's memory for a copy.
    pub fn adopt_if_equal(&mut self, theirs: &Shard) {
        let runs = self.shard.run_count();
        if runs > SLICES && runs == theirs.run_count() && self.shard.digest() == theirs.digest() {
            self.shard = theirs.clone();
        }
    }

    /// A part of the shard that holds all that changed after `version`.
    pub fn since(&self, key: ShardKey, version: u64) -> Shard {
        let has_older = |slices: &&[u64; SLICES]| slices.iter().any(|&slice| slice <= version);
        let Some(slices) = self.slices.as_deref().filter(has_older) else {
            return self.shard.clone();
        };
        let changed = ranges_of((0..).zip(slices).filter(|(_, at)| **at > version).map(|(k, _)| k));
        let (first, length) = slicing(key);
        let index = |slice: u32| first.saturating_add(slice * length);
        self.shard.slice(changed.into_iter().map(|Range { start, end }| index(start)..index(end)))
    }
}

/// The first index of a shard, and the length of its slices.
fn slicing(key: ShardKey) -> (u32, u32) {
    let all = match key {
        ShardKey::Tasks(batch) => batch.tasks(),
        ShardKey::Packs(series) => series.packs(),
        _ => 0..1,
    };
    (all.start, all.len().div_ceil(SLICES).max(1) as u32)
}

impl Shard {
    /// A shard that is one value counts as one run.
    pub fn run_count(&self) -> usize {
        match self {
            Self::Tasks(runs) => runs.len(),
            Self::Packs(runs) => runs.len(),
            _ => 1,
        }
    }
}
