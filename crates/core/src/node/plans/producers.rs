//! Which tasks make a name, and which read it.

use std::ops::Range;

use smallvec::{SmallVec, smallvec};

use super::Plans;
use super::known::Known;
use crate::ids::{PlanId, TaskId};
use crate::node::context::Context;

/// Where a name is an input: the plan, the tasks and the position.
type Uses = SmallVec<[(PlanId, Range<u32>, u32); 4]>;

impl Plans {
    /// A manifest may name a task that its plan does not have.
    pub fn plan_of(&self, task: TaskId) -> Option<&Known> {
        self.directory.get(&task.plan).filter(|known| task.index < known.plan.task_count())
    }

    /// The tasks whose output has this name, one for each plan.
    pub fn producers(&self, name: &str) -> impl Iterator<Item = TaskId> {
        self.directory
            .makers(name)
            .into_iter()
            .filter_map(move |plan| self.own_producer(plan, name))
    }

    pub fn producer_of(&self, name: &str) -> Option<TaskId> {
        self.producers(name).next()
    }

    /// The task that makes an input of that plan.
    pub fn supplier(&self, plan: PlanId, name: &str) -> Option<TaskId> {
        self.own_producer(plan, name).or_else(|| self.producer_of(name))
    }

    pub fn own_producer(&self, plan: PlanId, name: &str) -> Option<TaskId> {
        Some(TaskId { plan, index: self.directory.get(&plan)?.plan.producer(name)? })
    }

    /// Whether a task that is not skipped makes this input of that plan.
    pub fn may_yet_be_made(&self, cx: &Context, plan: PlanId, name: &str) -> bool {
        let is_live = |task| cx.ledger.task(task).is_none_or(|cell| !cell.skipped());
        self.own_producer(plan, name).map_or_else(|| self.producers(name).any(is_live), is_live)
    }

    pub fn uses_of(&self, name: &str, only: Option<PlanId>) -> Uses {
        let mut uses = Uses::new();
        for id in only.map_or_else(|| self.directory.readers(name), |only| smallvec![only]) {
            if let Some(known) =
                self.directory.get(&id).filter(|known| !known.open_batches.is_empty())
            {
                known.plan.consumers(name, |tasks, position| uses.push((id, tasks, position)));
            }
        }
        uses
    }
}
