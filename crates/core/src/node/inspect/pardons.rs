//! Tasks that have come to a dead end on an input which may yet lose. Those runs no longer count if
//! it does, so the tasks have not failed until it is decided.

use super::{Case, Chances, Inspector, Stage};
use crate::ids::{PlanId, TaskId};
use crate::ledger::BatchId;
use crate::ledger::runs::Lattice;
use crate::ledger::task::{Marks, Phase, Run, TaskCell};

/// The results that are refused if one of their inputs loses.
fn unfounded_results(cell: &TaskCell) -> impl Iterator<Item = &Run> {
    cell.possible_results().filter(|run| !run.marks.has(Marks::GROUNDED))
}

impl Chances {
    /// Whether failures or a dispute may have stopped it, and rest on provisional inputs.
    pub fn may_be_doubted(&self, cell: &TaskCell) -> bool {
        self.needs_pardon(cell) || cell.flagged() && unfounded_results(cell).next().is_some()
    }

    /// The stage of a failed task, given that those inputs may lose.
    pub fn stage_in_doubt(&self, case: Case<'_>, cell: &TaskCell) -> Stage {
        let runs = unfounded_results(cell).map(|run| Run { marks: Marks::REFUSED, ..*run });
        let mut afresh = TaskCell { runs: runs.collect(), ..TaskCell::default() };
        afresh.join(cell);
        match (self.stage_if_pardoned(case, Some(&afresh)), cell.phase()) {
            (stage, _) if stage.is_stopped() => stage,
            (_, Phase::Saved) => Stage::Saved,
            (_, Phase::Local) => Stage::Local,
            (stage, _) => stage,
        }
    }
}

impl Inspector<'_> {
    /// The input on whose verdict the task's failure depends.
    pub(super) fn doubted_input(&self, task: TaskId) -> Option<String> {
        let cell = self.cell(task).filter(|cell| self.chances.may_be_doubted(cell))?;
        self.node.plans.plan_of(task)?;
        self.chances.dead_end(self.case(task), cell)?;
        self.inputs(task).map(|(_, name)| name).find(|name| self.is_undecided(task.plan, name))
    }

    /// The tasks of the plan that have such an input, sorted.
    pub(super) fn doubted_tasks(&self, plan: PlanId) -> Vec<u32> {
        let numbers = self.node.plans.get(&plan).into_iter().flat_map(|it| &it.open_batches);
        let ledger = &self.node.cx.ledger;
        let cells =
            numbers.flat_map(|&number| ledger.tasks(plan, BatchId { plan, number }.tasks()));
        let spent = cells.filter(|(_, cell)| self.chances.may_be_doubted(cell));
        let is_doubted = |&index: &u32| self.doubted_input(TaskId { plan, index }).is_some();
        spent.flat_map(|(tasks, _)| tasks).filter(is_doubted).collect()
    }

    /// Whether a result that this plan can have read is on its way to a verdict, and none has one.
    fn is_undecided(&self, reader: PlanId, name: &str) -> bool {
        let (plans, own) = (&self.node.plans, self.node.plans.own_producer(reader, name));
        let makers = own.map_or_else(|| Vec::from_iter(plans.producers(name)), |own| vec![own]);
        let is_pending = |&maker: &TaskId| {
            self.cell(maker).is_some_and(|cell| {
                // Its own inputs are not traced. If it has failed after all, its readers are stuck.
                let stage = match self.chances.stage(self.case(maker), Some(cell)) {
                    Stage::Failed if self.chances.may_be_doubted(cell) => {
                        self.chances.stage_in_doubt(self.case(maker), cell)
                    }
                    stage => stage,
                };
                cell.runs.iter().any(|run| run.failure().is_none()) && stage.is_on_its_way()
            })
        };
        !makers.iter().any(|&maker| self.node.cx.is_closed(maker)) && makers.iter().any(is_pending)
    }
}
