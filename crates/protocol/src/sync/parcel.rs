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
        let mut rest = shards;
        std::iter::from_fn(move || {
            let count = if few { rest.len() } else { count_that_fit(&rest, size) };
            let after = rest.split_off(count);
            (count > 0).then(|| Self(std::mem::replace(&mut rest, after)))
        })
    }

    pub fn shards(&self) -> &[(ShardKey, Shard)] {
        &self.0
    }
}

fn count_that_fit(shards: &[(ShardKey, Shard)], size: usize) -> usize {
    fn shared<C: Lattice>(runs: &Runs<C>, seen: &mut FxHashSet<u64>) -> usize {
        runs.iter()
            .filter(|(_, cell)| !seen.insert(cell.digest()))
            .map(|(_, cell)| cell_bytes(cell))
            .sum()
    }
    let (mut seen, mut bytes) = (FxHashSet::default(), 0);
    let fills = |(_, shard): &(ShardKey, Shard)| {
        let repeats = match shard {
            Shard::Tasks(runs) => shared(runs, &mut seen),
            Shard::Packs(runs) => shared(runs, &mut seen),
            _ => 0,
        };
        bytes += shard.most_bytes() - repeats;
        bytes >= size
    };
    shards.iter().position(fills).map_or(shards.len(), |last| last + 1)
}
