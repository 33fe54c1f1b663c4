//! Which accepted results are known to equal another plan's result of the same name.
//!
//! Such a name is read only once its results have been compared. With this, one copy is enough.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::runs::{Lattice, Shared};
use super::{BatchId, Ledger, Shard, ShardKey};
use crate::ids::{PlanId, TaskId};

/// Tasks of one batch, in sorted ranges that do not touch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Twins(pub Vec<Range<u32>>);

impl Lattice for Twins {
    fn join(&mut self, other: &Self) {
        let all = self.0.iter().chain(&other.0).filter(|tasks| !tasks.is_empty());
        self.0 = RangeSet::from_iter(all.cloned()).into_iter().collect();
    }
}

impl Ledger {
    /// The tasks of the batch whose results equal those of that plan, which has the greater id.
    pub fn twins(&self, batch: BatchId, other: PlanId) -> &[Range<u32>] {
        match self.unfolded(ShardKey::Twins(batch, other)) {
            Some(Shard::Twins(twins)) => &twins.0,
            _ => &[],
        }
    }

    pub fn are_twins(&self, a: TaskId, b: TaskId) -> bool {
        let (first, other) = (a.min(b), a.max(b));
        self.twins(BatchId::of(first), other.plan).iter().any(|tasks| tasks.contains(&first.index))
    }

    pub fn add_twins(&mut self, a: TaskId, b: TaskId) {
        let (first, other) = (a.min(b), a.max(b));
        let twins = Shard::Twins(Shared::new(Twins(vec![first.alone()])));
        self.add(ShardKey::Twins(BatchId::of(first), other.plan), twins);
    }
}
