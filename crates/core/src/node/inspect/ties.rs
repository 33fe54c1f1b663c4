//! Tasks that are *tied* to another plan's task, or to a skipped one: they ran on its provisional result,
//! will not run again, and can be accepted only after its verdict, whoever else has made the name.

use std::collections::BTreeMap;

use super::Inspector;
use crate::ids::{NameKey, PlanId, RunId, TaskId};
use crate::ledger::BatchId;
use crate::ledger::rolls::Fingerprint;
use crate::ledger::task::{Marks, TaskCell};
use crate::node::context::Stage;
use crate::pack::{Lineage, Provisional};

fn ungrounded_runs(cell: &TaskCell) -> impl Iterator<Item = RunId> {
    let runs = cell.results().filter(|run| !run.marks.has(Marks::GROUNDED));
    runs.filter(|run| run.marks.has(Marks::SAVED)).map(|run| run.id)
}

impl Inspector<'_> {
    /// The tasks to which this one is tied, by the position of the input. Only a node that has its
    /// results can tell.
    pub(super) fn ties(&self, task: TaskId) -> BTreeMap<u32, TaskId> {
        let mut ties = BTreeMap::new();
        let (Some(known), Some(cell)) = (self.node.plans.plan_of(task), self.cell(task)) else {
            return ties;
        };
        let verify = known.plan.block(task.index).verify;
        if cell.needs_run(verify, self.node.cx.attempts()) {
            return ties;
        }
        let (shelf, name) = (self.node.storage.shelf(), NameKey::of(&known.plan.name(task.index)));
        let is_unsure = cell.results().all(|run| run.id.is_unsure());
        let enough = if verify || cell.flagged() || is_unsure { 2 } else { 1 };
        // A run that was not built on the input is of no use while those that were have the votes.
        let free_runs = |tied: &[RunId]| {
            let is_tied = |run: &RunId| tied.contains(run);
            let is_held = self.base(task.plan).is_some_and(|base| {
                cell.is_held_by(is_tied, &base.term, base.findings.of_task(task))
            });
            let others = cell.possible_results().filter(|run| !is_tied(&run.id));
            others.filter(|run| !is_held || cell.equals_of(run.id).iter().any(is_tied)).count()
        };
        let mut tied_runs = BTreeMap::<_, Vec<_>>::new();
        for run in ungrounded_runs(cell) {
            let mut here = shelf.usable(name).filter_map(|place| shelf.item(place).lineage());
            let Some(made) = here.find(|made| (made.task, made.run) == (task, run)) else {
                continue;
            };
            for input in made.provisional.iter().filter(|it| self.has_no_stand_in(made, it)) {
                let tied = tied_runs.entry((input.position, input.task)).or_default();
                tied.push(run);
                if free_runs(tied) < enough {
                    ties.insert(input.position, input.task);
                }
            }
        }
        ties
    }

    /// Whether the input is undecided and skipped or another plan's, and no third plan's bytes can replace it.
    fn has_no_stand_in(&self, made: &Lineage, input: &Provisional) -> bool {
        if input.task.plan == made.task.plan {
            return self.cell(input.task).is_some_and(TaskCell::skipped);
        } else if self.node.cx.is_closed(input.task) {
            return false;
        }
        let Some(known) = self.node.plans.plan_of(input.task) else { return false };
        let name = known.plan.name(input.task.index);
        let read = made.inputs.get(input.position as usize).copied().map(Fingerprint::of);
        let mut twins = self.node.plans.producers(&name).filter(|&twin| twin != input.task);
        twins.all(|twin| match self.node.lookup().accepted_print(NameKey::of(&name), twin) {
            Some(accepted) => !read.is_some_and(|it| it.matches(accepted.bytes)),
            None => self.stage(twin).is_stopped() || self.stage(twin) == Stage::Skipped,
        })
    }

    /// For each task, those of this plan that are tied to it.
    pub(super) fn tied_tasks(&self, plan: PlanId) -> BTreeMap<TaskId, Vec<u32>> {
        let numbers = self.node.plans.get(&plan).into_iter().flat_map(|it| &it.open_batches);
        let ledger = &self.node.cx.ledger;
        let cells =
            numbers.flat_map(|&number| ledger.tasks(plan, BatchId { plan, number }.tasks()));
        let unsettled = cells.filter(|(_, cell)| ungrounded_runs(cell).next().is_some());
        let mut tied = BTreeMap::<_, Vec<_>>::new();
        for index in unsettled.flat_map(|(tasks, _)| tasks) {
            for input in self.ties(TaskId { plan, index }).into_values() {
                tied.entry(input).or_default().push(index);
            }
        }
        tied
    }
}
