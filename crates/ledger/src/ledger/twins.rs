//! Which accepted results are known to equal another plan's result of the same name.
//!
//! Such a name is read only once its results have been compared. With this, one copy is enough.
//! A pair is filed under its lesser task. Under the greater, it says only that the two are *alike*.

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

impl Twins {
    pub fn has(&self, index: u32) -> bool {
        self.0.iter().any(|tasks| tasks.contains(&index))
    }
}

impl Ledger {
    /// The tasks of the batch whose results equal, or are like, those of that plan.
    pub fn twins(&self, batch: BatchId, other: PlanId) -> &[Range<u32>] {
        match self.unfolded(ShardKey::Twins(batch, other)) {
            Some(Shard::Twins(twins)) => &twins.0,
            _ => &[],
        }
    }

    pub fn are_twins(&self, a: TaskId, b: TaskId) -> bool {
        self.has_pair(a.min(b), a.max(b))
    }

    pub fn add_twins(&mut self, a: TaskId, b: TaskId) {
        crate::cover!("two plans make equal results");
        self.add_pair(a.min(b), a.max(b));
    }

    /// Whether a run of one, accepted or not, gave the accepted bytes of the other.
    pub fn are_alike(&self, a: TaskId, b: TaskId) -> bool {
        self.has_pair(a.max(b), a.min(b))
    }

    pub fn add_alike(&mut self, a: TaskId, b: TaskId) {
        self.add_pair(a.max(b), a.min(b));
    }

    fn has_pair(&self, task: TaskId, other: TaskId) -> bool {
        let shard = self.unfolded(ShardKey::Twins(BatchId::of(task), other.plan));
        matches!(shard, Some(Shard::Twins(twins)) if twins.has(task.index))
    }

    fn add_pair(&mut self, task: TaskId, other: TaskId) {
        let twins = Shard::Twins(Shared::new(Twins(vec![task.alone()])));
        self.add(ShardKey::Twins(BatchId::of(task), other.plan), twins);
    }
}
