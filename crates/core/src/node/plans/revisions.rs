//! Finding the revisions that bear on a plan, stopping the tasks that they replace, and passing on the
//! orders that crossed them.

use std::collections::BTreeSet;
use std::ops::Range;

use super::PlansMut;
use crate::ids::{PlanId, TaskId, ranges_of};
use crate::ledger::runs::Lattice;
use crate::ledger::task::TaskCell;
use crate::ledger::undoing::UNTOLD_ORDERS;

impl PlansMut<'_> {
    /// Stops these tasks for good.
    pub fn replace(&mut self, plan: PlanId, tasks: Range<u32>) {
        self.cx.ledger.apply(plan, tasks, |_, cell| cell.replacement());
    }

    /// Up to disk format 1.6 a revision gave an ordinary cancel, which a retry would undo.
    pub(super) fn confirm_replacements(&mut self, plan: PlanId) {
        for tasks in self.plans.replaced(plan) {
            self.cx.ledger.apply(plan, tasks, |_, it| {
                it.replacement().filter(|_| !it.closed && it.cancelled())
            });
        }
    }

    /// The same for those of these tasks in which such a cancel has met a retry that crossed it.
    fn confirm_overridden(&mut self, plan: PlanId, tasks: Range<u32>) {
        let is_revived = |cell: &TaskCell| {
            let mut cancels = cell.orders.iter().flat_map(|it| it.stops.standing_cancels());
            !cell.closed && cell.is_overridden() && cancels.any(|it| it.number <= UNTOLD_ORDERS)
        };
        if self.cx.ledger.tasks(plan, tasks).any(|(_, cell)| is_revived(cell)) {
            for tasks in self.plans.replaced(plan) {
                self.cx
                    .ledger
                    .apply(plan, tasks, |_, it| it.replacement().filter(|_| is_revived(it)));
            }
        }
    }

    /// Takes a plan that has just been taken up.
    pub(super) fn inherit_orders(&mut self, id: PlanId) {
        for (plan, tasks) in
            Vec::from_iter(self.plans.revision(id).iter().flat_map(|it| it.replaced()))
        {
            self.replace_counterparts(plan, tasks.clone());
            self.pass_on_orders(plan, tasks);
        }
    }

    /// Gives the successors of these tasks the orders that their revisions had not heard of. Each keeps
    /// its id or date, so every node writes the same fact.
    pub fn pass_on_orders(&mut self, plan: PlanId, tasks: Range<u32>) {
        // What a start finds on its disk was passed on before it.
        if !self.plans.has_revisions() || !self.cx.has_recovered() {
            return;
        }
        self.confirm_overridden(plan, tasks.clone());
        let cells = self.cx.ledger.tasks(plan, tasks);
        let crossed = Vec::from_iter(cells.filter_map(|(tasks, it)| Some((tasks, it.bequest()?))));
        let Some(old) = crossed.first().and_then(|_| self.plans.get(&plan)) else { return };
        for (id, replaced) in self.plans.replacements(plan) {
            let new = &self.plans[&id].plan;
            for (tasks, fact) in &crossed {
                let end = tasks.end.min(replaced.end).min(old.plan.task_count());
                let successors = (tasks.start.max(replaced.start)..end)
                    .filter_map(|task| new.version_of(&old.plan.plain_name(task)));
                let lacks_it = |&index: &u32| {
                    let cell = self.cx.ledger.task(TaskId { plan: id, index });
                    cell.is_none_or(|cell| !cell.closed && is_news(fact, cell))
                };
                for tasks in ranges_of(BTreeSet::from_iter(successors.filter(lacks_it))) {
                    self.cx.ledger.add_to_tasks(id, tasks, fact.clone());
                }
            }
        }
    }
}

fn is_news(fact: &TaskCell, cell: &TaskCell) -> bool {
    let mut joined = cell.clone();
    joined.join(fact);
    joined != *cell
}
