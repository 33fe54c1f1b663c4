//! Which tasks make a name, and which read it.

use std::ops::Range;

use smallvec::{SmallVec, smallvec};

use super::Directory;
use super::known::Known;
use crate::ids::{PlanId, TaskId};
use crate::ledger::task::TaskCell;
use crate::node::context::Context;
use crate::pack::Manifest;
use crate::plan::Plan;
use crate::planted::Bug;

/// Where a name is an input: the plan, the tasks and the position.
type Uses = SmallVec<[(PlanId, Range<u32>, u32); 4]>;

impl Directory {
    /// A manifest may name a task that its plan does not have.
    pub fn plan_of(&self, task: TaskId) -> Option<&Known> {
        self.get(&task.plan).filter(|known| task.index < known.plan.task_count())
    }

    /// The tasks whose output has this name, one for each plan.
    pub fn producers(&self, name: &str) -> impl Iterator<Item = TaskId> {
        self.producers_besides(name, None)
    }

    pub fn producers_besides(
        &self,
        name: &str,
        own: Option<PlanId>,
    ) -> impl Iterator<Item = TaskId> {
        self.makers(name)
            .into_iter()
            .filter(move |&plan| Some(plan) != own && !self.is_outvoted(plan))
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
        Some(TaskId { plan, index: self.get(&plan)?.plan.producer(name)? })
    }

    /// Whether a task that is not skipped makes this input of that plan.
    pub fn may_yet_be_made(&self, cx: &Context, plan: PlanId, name: &str) -> bool {
        let is_live = |task| cx.ledger.task(task).is_none_or(|cell| !cell.skipped());
        self.own_producer(plan, name).map_or_else(|| self.producers(name).any(is_live), is_live)
    }

    pub fn uses_of(&self, name: &str, only: Option<PlanId>) -> Uses {
        let mut uses = Uses::new();
        for id in only.map_or_else(|| self.readers(name), |only| smallvec![only]) {
            if let Some(known) = self.get(&id).filter(|known| !known.open_batches.is_empty()) {
                known.plan.consumers(name, |tasks, position| uses.push((id, tasks, position)));
            }
        }
        uses
    }

    /// Those of all plans, also of the stalled ones that are filed. Each of those is read in its turn.
    pub fn all_uses_of<'a>(
        &'a self,
        name: &'a str,
    ) -> impl Iterator<Item = (PlanId, Range<u32>, u32)> {
        let filed = self.filed.readers(name).flat_map(|plan| self.uses_of(name, Some(plan)));
        self.uses_of(name, None).into_iter().chain(filed)
    }

    /// Whether a task that may yet run reads this name.
    pub fn is_open_input(&self, cx: &Context, name: &str) -> bool {
        if Bug::IgnoreInputs.is_planted() {
            return false;
        }
        self.all_uses_of(name)
            .any(|(plan, tasks, _)| !cx.ledger.all_tasks(plan, tasks, |cell| !may_run(cell)))
            || self.later_readers(cx, name, Plan::is_read_later).next().is_some()
    }

    /// Whether this node tells its clients when the task's result in this pack is final.
    pub fn is_awaited_here(&self, cx: &Context, task: TaskId, manifest: &Manifest) -> bool {
        self.plan_of(task).is_some_and(|known| {
            known.header.homes.contains(&cx.me) || self.is_delivered_here(cx, task, manifest)
        })
    }

    pub fn is_delivered_here(&self, cx: &Context, task: TaskId, manifest: &Manifest) -> bool {
        (manifest.id.start.node == cx.me || manifest.label.to.contains(&cx.me))
            && self[&task.plan].plan.deliver(task.index).contains(&cx.me)
    }
}

/// A cancelled task holds nothing back. A failed one does, since it may be retried.
pub fn may_run(cell: &TaskCell) -> bool {
    !cell.is_over() && !cell.cancelled()
}
