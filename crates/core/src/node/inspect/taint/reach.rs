//! The tasks that some causes have reached, each with the first that did.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;

use crate::ids::{PlanId, TaskId};
use crate::ledger::BatchId;
use crate::ledger::shard::BATCH_TASKS;

pub(super) trait Reach<C> {
    /// Gives the cause to those that have none, and returns them.
    fn reach(&mut self, tasks: Range<TaskId>, cause: &C) -> Vec<Range<TaskId>>;
}

impl<C: Clone + Eq> Reach<C> for RangeMap<TaskId, C> {
    fn reach(&mut self, tasks: Range<TaskId>, cause: &C) -> Vec<Range<TaskId>> {
        let gaps = Vec::from_iter(self.gaps(&tasks));
        self.extend(gaps.iter().map(|gap| (gap.clone(), cause.clone())));
        gaps
    }
}

/// One order can withdraw millions of tasks with a reader each, so a reader takes only four bytes.
#[derive(Default)]
pub(super) struct ByTasks {
    /// With the plans of their causes.
    pub tasks: RangeMap<TaskId, PlanId>,
    /// Those of the causes, up to the last task of each batch that has any.
    indices: BTreeMap<BatchId, Vec<u32>>,
}

impl ByTasks {
    pub fn cause_of(&self, task: TaskId) -> Option<TaskId> {
        let plan = *self.tasks.get(&task)?;
        Some(TaskId {
            plan,
            index: self.indices[&BatchId::of(task)][(task.index % BATCH_TASKS) as usize],
        })
    }

    pub fn set(&mut self, run: Range<TaskId>, cause: TaskId) {
        for (batch, tasks) in BatchId::covering(run.start.plan, run.start.index..run.end.index) {
            let (indices, first) =
                (self.indices.entry(batch).or_default(), (tasks.start % BATCH_TASKS) as usize);
            indices.resize(indices.len().max(first + tasks.len()), 0);
            indices[first..first + tasks.len()].fill(cause.index);
        }
        self.tasks.insert(run, cause.plan);
    }
}

impl Reach<TaskId> for ByTasks {
    fn reach(&mut self, tasks: Range<TaskId>, cause: &TaskId) -> Vec<Range<TaskId>> {
        let gaps = Vec::from_iter(self.tasks.gaps(&tasks));
        for gap in &gaps {
            self.set(gap.clone(), *cause);
        }
        gaps
    }
}
