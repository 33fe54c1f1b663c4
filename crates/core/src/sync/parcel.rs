//! The shards that travel in one message.

use rustc_hash::FxHashSet;

use crate::ledger::posts::Post;
use crate::ledger::runs::{Lattice, Runs};
use crate::ledger::{Shard, ShardKey};

/// A cut loses the message that it interrupts, but a longer message spreads its cells over more
/// runs. This many bytes take 5 s at 250 kbit/s.
pub(super) const PARCEL_BYTES: usize = 160_000;
/// Estimates of encoded sizes.
const RUN_BYTES: usize = 1;
const CELL_BYTES: usize = 10;
const OTHER_SHARD_BYTES: usize = 200;

#[derive(Clone, Debug, Default)]
pub struct Parcel(pub(super) Vec<(ShardKey, Shard)>);

impl Parcel {
    /// Cuts shards, each of which fits its key, into parcels.
    pub fn cut(shards: Vec<(ShardKey, Shard)>) -> impl Iterator<Item = Self> {
        let few = shards.iter().map(|(_, shard)| most_bytes(shard)).sum::<usize>() <= PARCEL_BYTES;
        let mut rest = shards;
        std::iter::from_fn(move || {
            let count = if few { rest.len() } else { count_that_fit(&rest) };
            let after = rest.split_off(count);
            (count > 0).then(|| Self(std::mem::replace(&mut rest, after)))
        })
    }

    pub fn shards(&self) -> &[(ShardKey, Shard)] {
        &self.0
    }
}

/// As if no two runs shared a cell.
fn most_bytes(shard: &Shard) -> usize {
    match shard {
        Shard::Tasks(runs) => runs.len() * (RUN_BYTES + CELL_BYTES),
        Shard::Packs(runs) => runs.len() * (RUN_BYTES + CELL_BYTES),
        Shard::Roll(roll) => roll.names().map(|name| name.len() + CELL_BYTES).sum(),
        Shard::Stems(stems) => stems.0.iter().map(|stem| stem.len() + 1).sum(),
        Shard::Seal(seal) => OTHER_SHARD_BYTES + seal.packed_bytes(),
        Shard::Release(release) => OTHER_SHARD_BYTES + release.most_bytes(),
        Shard::ExactRelease(release) => OTHER_SHARD_BYTES + release.most_bytes(),
        Shard::Sequel(sequel) => OTHER_SHARD_BYTES + sequel.release.most_bytes(),
        Shard::PinPage(page) => page.most_bytes(),
        Shard::Posts(posts) => OTHER_SHARD_BYTES + posts.0.len() * size_of::<(u32, Post)>(),
        Shard::Twins(twins) => OTHER_SHARD_BYTES + twins.0.len() * CELL_BYTES,
        Shard::Terms(terms) => OTHER_SHARD_BYTES + terms.most_bytes(),
        Shard::Answer(answer) => OTHER_SHARD_BYTES + answer.most_bytes(),
        Shard::StandingOrders(orders) => OTHER_SHARD_BYTES + orders.range_count() * CELL_BYTES,
        Shard::Throttles(throttles) => OTHER_SHARD_BYTES + throttles.0.len() * CELL_BYTES,
        _ => OTHER_SHARD_BYTES,
    }
}

fn count_that_fit(shards: &[(ShardKey, Shard)]) -> usize {
    fn shared<C: Lattice>(runs: &Runs<C>, seen: &mut FxHashSet<u64>) -> usize {
        runs.iter().filter(|(_, cell)| !seen.insert(cell.digest())).count()
    }
    let (mut seen, mut bytes) = (FxHashSet::default(), 0);
    let fills = |(_, shard): &(ShardKey, Shard)| {
        let repeats = match shard {
            Shard::Tasks(runs) => shared(runs, &mut seen),
            Shard::Packs(runs) => shared(runs, &mut seen),
            _ => 0,
        };
        bytes += most_bytes(shard) - repeats * CELL_BYTES;
        bytes >= PARCEL_BYTES
    };
    shards.iter().position(fills).map_or(shards.len(), |last| last + 1)
}
