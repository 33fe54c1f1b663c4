//! Keeping the loans of urgency in line with the plans and orders that have come.

use std::collections::BTreeSet;
use std::ops::Range;

use super::PlansMut;
use crate::ids::{PlanId, TaskId};
use crate::ledger::runs::Shared;
use crate::ledger::task::TaskCell;
use crate::node::directory::{Amendment, EXACT_DEADLINES, Loans, Pass, pieces};
use crate::node::signals::Signal;

impl PlansMut<'_> {
    /// Takes back the deadlines that late tasks have lent. It is a chore, so that many cost one pass.
    pub fn expire_loans(&mut self) {
        let lending = &mut self.plans.lending;
        lending.stale |= lending.expires.is_some_and(|due| due < self.cx.mission_time());
        let edition = self.cx.ledger.edition;
        lending.stale |= std::mem::replace(&mut lending.forecast, edition) != edition;
    }

    /// Call when mission time has stepped, since a task that seemed late has lent no deadline.
    pub fn redate_loans(&mut self) {
        self.plans.lending.stale = true;
    }

    /// Brings the loans, and the agenda, in line with the plans and orders that have come.
    pub fn lend_urgency(&mut self) {
        let lending = &self.plans.lending;
        if lending.new_plans.is_empty() && !(lending.stale && self.cx.is_due(lending.rests_until)) {
            return;
        }
        let mut new = std::mem::take(&mut self.plans.lending.new_plans);
        new.retain(|plan| !self.plans[plan].open_batches.is_empty());
        new.sort_unstable();
        let stale = std::mem::take(&mut self.plans.lending.stale);
        let mut pass = Pass::new(self.plans, self.cx, &self.plans.lending.amended);
        pass.adds = !stale && !new.iter().any(|&plan| pass.is_awaited(plan, &new));
        if !pass.adds {
            new = self.plans.open_ids();
            pass.loans = new.iter().map(|&plan| (plan, Loans::new())).collect();
        }
        pass.lend_from(self.cx, new.into_iter());
        let (items, Pass { loans, adds, mut deliveries, .. }) = (pass.items(), pass);
        if stale {
            self.plans.lending.rests_until = self.cx.now + self.cx.rest_after_pass(items);
        }
        if adds {
            deliveries.append(&mut self.plans.lending.deliveries);
        }
        self.plans.lending.deliveries = deliveries;
        let dues = loans.values().flat_map(|loans| loans.iter()).map(|(_, need)| need.due);
        self.plans.lending.expires = dues.chain(self.plans.lending.expires.filter(|_| adds)).min();
        for (plan, loans) in loans {
            self.count_deadlines(plan, &loans);
            let Some(known) = self.plans.get_mut(&plan).filter(|it| it.loans != loans) else {
                continue;
            };
            let before = std::mem::replace(&mut known.loans, loans);
            let differs = |(tasks, need): (Range<u32>, _)| {
                pieces(&before, tasks).filter(move |&(_, was)| was != need).map(|(tasks, _)| tasks)
            };
            let changed = pieces(&known.loans, 0..known.plan.task_count()).flat_map(differs);
            for tasks in Vec::from_iter(changed) {
                self.cx.signal(Signal::DutiesStale(plan, tasks));
            }
            self.cx.pace.status_wanted = true;
        }
    }

    /// Loans and amendments can give many deadlines to a plan that came with few.
    fn count_deadlines(&mut self, plan: PlanId, loans: &Loans) {
        let amended = self.plans.lending.amended.get(&plan);
        let amended = amended.into_iter().flat_map(|it| it.iter().filter_map(|it| it.1.deadline));
        let dues = BTreeSet::from_iter(loans.iter().map(|(_, need)| need.due).chain(amended));
        if dues.len() > EXACT_DEADLINES
            && let Some(known) = self.plans.get_mut(&plan)
            && known.many_deadlines.is_none()
        {
            let spans = BTreeSet::from_iter(known.plan.blocks().iter().map(|it| it.deadline));
            known.many_deadlines = Some(Box::from_iter(spans));
            self.cx.signal(Signal::DutiesStale(plan, 0..known.header.tasks));
        }
    }

    pub fn note_orders(&mut self, plan: PlanId, tasks: Range<u32>) {
        // A task is rated only once its inputs are made, so that has nothing to lend to.
        let is_only_rated = |(tasks, cell): &(Range<u32>, &Shared<TaskCell>)| {
            let Some((0, priority)) = cell.orders.as_ref().and_then(|it| it.priority) else {
                return false;
            };
            let known = self.plans.plan_of(TaskId { plan, index: tasks.start });
            Amendment::of(cell) == Amendment { priority: Some(priority), ..Amendment::default() }
                && known.is_some_and(|known| known.plan.block(tasks.start).rating().is_some())
        };
        let ordered =
            self.cx.ledger.tasks(plan, tasks).filter(|it| it.1.orders.is_some() && !it.1.closed);
        let ordered = Vec::from_iter(ordered.filter(|it| !is_only_rated(it)));
        self.plans.lending.note_orders(plan, ordered.into_iter());
    }
}
