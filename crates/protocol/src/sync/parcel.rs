//! The shards that travel in one message.

use rustc_hash::FxHashSet;

use crate::ledger::runs::{Lattice, Runs};
use crate::ledger::shard::cell_bytes;
use crate::ledger::{Shard, ShardKey};
use crate::limits::SizeLimits;

#[derive(Clone, Debug, Default)]
pub struct Parcel(pub(super) Vec<(ShardKey, Shard)>);

impl Parcel {
    /// Cuts shards, each of which fits its key, into parcels.
    pub fn cut(shards: Vec<(ShardKey, Shard)>) -> impl Iterator<Item = Self> {
        Self::cut_at(shards, SizeLimits::REAL.parcel_bytes)
    }

    /// The same, with about this many bytes in each.
    pub fn cut_at(shards: Vec<(ShardKey, Shard)>, size: usize) -> impl Iterator<Item = Self> {
        let few = shards.iter().map(|(_, shard)| shard.most_bytes()).sum::<usize>() <= size;
        let mut rest = shards.into_iter();
        std::iter::from_fn(move || {
            let count = if few { rest.len() } else { count_that_fit(rest.as_slice(), size) };
            (count > 0).then(|| Self(rest.by_ref().take(count).collect()))
        })
    }

    pub fn shards(&self) -> &[(ShardKey, Shard)] {
        &self.0
    }
}

/// About what some shards take in one message, where a cell is written only once.
#[derive(Default)]
pub struct Gauge {
    seen: FxHashSet<u64>,
    pub bytes: usize,
}

impl Gauge {
    pub fn of<'a>(shards: impl IntoIterator<Item = &'a (ShardKey, Shard)>) -> usize {
        let mut gauge = Self::default();
        shards.into_iter().for_each(|(_, shard)| gauge.add(shard));
        gauge.bytes
    }

    pub fn add(&mut self, shard: &Shard) {
        let repeats = match shard {
            Shard::Tasks(runs) => self.repeats_in(runs),
            Shard::Packs(runs) => self.repeats_in(runs),
            _ => 0,
        };
        self.bytes += shard.most_bytes() - repeats;
    }

    fn repeats_in<C: Lattice>(&mut self, runs: &Runs<C>) -> usize {
        let repeats = runs.iter().filter(|(_, cell)| !self.seen.insert(cell.digest()));
        repeats.map(|(_, cell)| cell_bytes(cell)).sum()
    }
}

fn count_that_fit(shards: &[(ShardKey, Shard)], size: usize) -> usize {
    let mut gauge = Gauge::default();
    let fills = |(_, shard): &(ShardKey, Shard)| {
        gauge.add(shard);
        gauge.bytes >= size
    };
    shards.iter().position(fills).map_or(shards.len(), |last| last + 1)
}
