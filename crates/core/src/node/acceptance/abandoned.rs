//! Results on which a claim gave up, in tasks that then used up their attempts.
//!
//! Witnesses wait for such a result while they hear of its maker. Only that can know if it is lost.

use std::ops::Range;

use super::AcceptanceMut;
use crate::ids::{PlanId, RunId, TaskId};
use crate::ledger::task::{Marks, TaskCell};
use crate::node::context::{Context, abandoned_runs};

fn awaited_runs(cx: &Context, cell: &TaskCell) -> impl Iterator<Item = RunId> {
    let own = abandoned_runs(cell).map(|run| run.id).filter(|run| run.start.node == cx.me);
    own.filter(|_| !cell.is_given_up() && cell.is_spent(cx.attempts()))
}

impl AcceptanceMut<'_> {
    pub(super) fn note_abandoned(&mut self, plan: PlanId, tasks: Range<u32>) {
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
            if awaited_runs(self.cx, cell).next().is_some() {
                self.acceptance.abandoned.extend(tasks.map(|index| TaskId { plan, index }));
            }
        }
    }

    /// Tells the witnesses which of them are no longer here.
    pub(super) fn review_abandoned(&mut self) {
        for task in std::mem::take(&mut self.acceptance.abandoned) {
            let Some(cell) = self.cx.ledger.task(task) else { continue };
            for run in Vec::from_iter(awaited_runs(self.cx, cell)) {
                let is_known = self.plans.contains_key(&task.plan);
                if is_known && self.lookup().result_of(task, run).is_none() {
                    self.cx.ledger.add_to_task(task, TaskCell::run(run, 0, Marks::DELETED));
                } else {
                    self.acceptance.abandoned.insert(task);
                }
            }
        }
    }
}
