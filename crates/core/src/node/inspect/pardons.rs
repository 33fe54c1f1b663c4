//! Tasks that have used up their attempts on an input which may yet lose. They get them back if it
//! does, so they have not failed until it is decided.

use super::Inspector;
use crate::ids::{PlanId, TaskId};
use crate::ledger::BatchId;
use crate::ledger::task::Marks;

impl Inspector<'_> {
    /// The input on whose verdict the task's attempts depend.
    pub(super) fn doubted_input(&self, task: TaskId) -> Option<String> {
        self.cell(task).filter(|cell| self.chances.needs_pardon(cell))?;
        self.node.plans.plan_of(task)?;
        self.inputs(task).map(|(_, name)| name).find(|name| self.is_undecided(task.plan, name))
    }

    /// The tasks of the plan that have such an input, sorted.
    pub(super) fn doubted_tasks(&self, plan: PlanId) -> Vec<u32> {
        let numbers = self.node.plans.get(&plan).into_iter().flat_map(|it| &it.open_batches);
        let ledger = &self.node.cx.ledger;
        let cells =
            numbers.flat_map(|&number| ledger.tasks(plan, BatchId { plan, number }.tasks()));
        let spent = cells.filter(|(_, cell)| self.chances.needs_pardon(cell));
        let is_doubted = |&index: &u32| self.doubted_input(TaskId { plan, index }).is_some();
        spent.flat_map(|(tasks, _)| tasks).filter(is_doubted).collect()
    }

    /// Whether a result that this plan can have read is on its way to a verdict, and none has one.
    fn is_undecided(&self, reader: PlanId, name: &str) -> bool {
        let (plans, own) = (&self.node.plans, self.node.plans.own_producer(reader, name));
        let makers = own.map_or_else(|| Vec::from_iter(plans.producers(name)), |own| vec![own]);
        let is_pending = |&maker: &TaskId| {
            self.cell(maker).is_some_and(|cell| {
                cell.runs.iter().any(|run| !run.marks.has(Marks::FAILED))
                    && self.chances.stage(self.case(maker), Some(cell)).is_on_its_way()
            })
        };
        !makers.iter().any(|&maker| self.node.cx.is_closed(maker)) && makers.iter().any(is_pending)
    }
}
