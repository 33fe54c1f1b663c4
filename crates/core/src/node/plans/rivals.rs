//! Noting which plans are [rivals](super::Directory::rivals), stopping those that are outvoted, and passing
//! on their orders.

use std::cell::LazyCell;
use std::ops::Range;

use rangemap::RangeMap;

use super::PlansMut;
use crate::ids::{PlanId, ranges_of};
use crate::ledger::task::{Orders, Round, TaskCell};
use crate::ledger::undoing::Stops;
use crate::node::directory::is_backed;
use crate::node::signals::Signal;

impl PlansMut<'_> {
    /// Takes a plan that has just been taken up, or that a start has found filed.
    pub(super) fn note_rivals(&mut self, id: PlanId) {
        let Some(known) = self.plans.get(&id) else { return };
        // Nothing keeps different witnesses from accepting both.
        let is_member = |it: &PlanId| self.plans[it].header.witnesses == known.header.witnesses;
        let (members, others): (Vec<_>, Vec<_>) =
            self.plans.of_same_file(&known.plan, &self.cx.fleet).partition(is_member);
        for other in others {
            self.note_if_reseated(other);
        }
        let before = Vec::from_iter(members.iter().map(|&it| self.plans.outvoted_by(it)));
        for new in self.plans.note_class(&members) {
            self.note_carried(new, 0..self.plans[&new].header.tasks);
        }
        for (member, before) in members.into_iter().zip(before) {
            if self.plans.outvoted_by(member) != before {
                self.review_whole(member);
            }
        }
        self.review_namesakes(id);
    }

    pub fn gist_heard(&mut self, id: PlanId) {
        if !self.plans.contains_key(&id) {
            self.review_namesakes(id);
        }
    }

    /// They may have had no votes while this node could not tell them from it.
    fn review_namesakes(&mut self, id: PlanId) {
        let Some(header) = self.cx.ledger.header(id) else { return };
        let namesakes = self.plans.named(&header.name);
        for other in Vec::from_iter(namesakes.filter(|it| *it != id && self.plans.contains_key(it)))
        {
            self.review_whole(other);
        }
    }

    fn review_whole(&mut self, plan: PlanId) {
        if !self.is_filed(plan) {
            self.cx.signal(Signal::TasksChanged(plan, 0..self.plans[&plan].header.tasks));
        }
    }

    pub(super) fn note_if_reseated(&mut self, plan: PlanId) {
        if let Some(&(_, right)) = self.plans.right_seating(self.cx, plan)
            && self.plans.contains_key(&right)
        {
            self.plans.rivals.reseated.insert(plan, right);
            self.review_whole(plan);
        }
    }

    fn note_carried(&mut self, plan: PlanId, tasks: Range<u32>) {
        if !self.plans.rivals.backed.contains(&plan)
            && self.cx.ledger.tasks(plan, tasks.clone()).any(|(_, cell)| is_backed(cell))
        {
            let was_superseded = self.plans.superseded_by(plan).is_some();
            self.plans.rivals.backed.insert(plan);
            if was_superseded {
                self.review_whole(plan);
            }
        }
        if self.plans.is_carried(plan) || !self.cx.ledger.tasks(plan, tasks).any(|it| it.1.closed) {
            return;
        }
        self.plans.rivals.carry(plan);
        for id in Vec::from_iter(self.plans.rivals(plan).chain([plan])) {
            self.review_whole(id);
        }
    }

    /// Takes tasks that a revision replaces. Of the winner's orders, it had heard only of those that they have too.
    pub(super) fn replace_counterparts(&mut self, plan: PlanId, tasks: Range<u32>) {
        if tasks.is_empty() || !self.plans.is_outvoted(plan) {
            return;
        }
        let mut facts = RangeMap::new();
        facts.insert(tasks.clone(), TaskCell::default().replacement());
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks).filter(|it| !it.0.is_empty()) {
            facts.insert(tasks, cell.replacement_of_namesake());
        }
        for (tasks, fact) in facts {
            for (winner, tasks) in self.plans.counterparts(plan, tasks) {
                self.cx
                    .ledger
                    .apply(winner, tasks, |_, it| fact.clone().filter(|_| it.takes_orders()));
            }
        }
    }

    /// Both plans have the same tasks, and a planner may know only the first one's id.
    fn copy_orders(
        &mut self,
        plan: PlanId,
        other: PlanId,
        tasks: Range<u32>,
        part: fn(&Stops) -> Stops,
    ) {
        let given = self.cx.ledger.tasks(plan, tasks).filter_map(|(tasks, cell)| {
            let Orders { ref stops, priority, deadline, .. } = **cell.orders.as_ref()?;
            let orders = Orders { stops: part(stops), priority, deadline, ..Orders::default() };
            (orders != Orders::default()).then(|| (tasks, TaskCell::of_orders(orders)))
        });
        for (tasks, fact) in Vec::from_iter(given) {
            for tasks in self.plans.namesakes(plan, tasks, other) {
                // A replaced task passes them on to its successor.
                self.cx.ledger.apply(other, tasks, |_, it| {
                    (it.takes_orders() || it.is_replaced()).then(|| fact.clone())
                });
            }
        }
    }

    /// To a planner the rounds of a repeat are one, so each has the others' failures and retries. So too
    /// their mismatches, where it does the same work.
    fn copy_verdicts(&mut self, plan: PlanId, other: PlanId, tasks: Range<u32>) {
        if !self.plans.other_rounds(plan).any(|it| it == other) {
            return;
        }
        let [own, theirs] = [plan, other].map(|it| &self.plans[&it].plan);
        let (changed, mut facts) =
            (LazyCell::new(|| own.changed_since(theirs).unwrap_or_default()), Vec::new());
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks).filter(|it| !it.1.closed) {
            if cell.round() != Round::default() {
                facts.push((tasks.clone(), TaskCell::of_round(cell.round())));
            }
            if cell.flagged() {
                let alike = ranges_of(tasks.filter(|it| !changed.contains(it)));
                let fact = TaskCell { mismatches: 2, ..TaskCell::default() };
                facts.extend(alike.into_iter().map(|it| (it, fact.clone())));
            }
        }
        for (tasks, fact) in facts {
            for tasks in self.plans.namesakes(plan, tasks, other) {
                self.cx.ledger.apply(other, tasks, |_, it| {
                    (fact.flagged() || it.takes_orders() && !it.is_decided()).then(|| fact.clone())
                });
            }
        }
    }

    /// In both directions, since these tasks may have come later than the rivals' orders.
    fn share_with_rivals(&mut self, plan: PlanId, tasks: Range<u32>) {
        for rival in Vec::from_iter(self.plans.rivals(plan)) {
            if !self.plans.is_outvoted(rival) && self.plans.share_orders(plan, rival) {
                self.copy_orders(plan, rival, tasks.clone(), Stops::of_file);
                self.copy_verdicts(plan, rival, tasks.clone());
            }
            if !self.plans.is_outvoted(plan) && self.plans.share_orders(plan, rival) {
                for theirs in self.plans.namesakes(plan, tasks.clone(), rival) {
                    self.copy_orders(rival, plan, theirs.clone(), Stops::of_file);
                    self.copy_verdicts(rival, plan, theirs);
                }
            }
        }
    }

    /// Takes tasks that have changed.
    pub fn review_rivalry(&mut self, plan: PlanId, tasks: Range<u32>) {
        if let Some(&right) = self.plans.rivals.reseated.get(&plan) {
            self.copy_orders(plan, right, tasks.clone(), Stops::of_planners);
        } else if self.plans.rivals(plan).next().is_none() {
            return;
        }
        self.share_with_rivals(plan, tasks.clone());
        let was_carried = self.plans.is_carried(plan);
        self.note_carried(plan, tasks.clone());
        let fact = |stops| TaskCell::of_orders(Orders { stops, ..Orders::default() });
        if self.plans.rivals.backed.contains(&plan) {
            self.cx.ledger.apply(plan, tasks.clone(), |_, it| {
                it.orders.as_ref()?.stops.resumption().map(fact)
            });
        }
        // Terms that could not talk may each have carried one, and stopped the other. One must go on.
        let carried = self.plans.rivals(plan).chain([plan]).filter(|&it| self.plans.is_carried(it));
        if carried.max() == Some(plan) {
            let tasks = if was_carried { tasks } else { 0..self.plans[&plan].header.tasks };
            return self
                .cx
                .ledger
                .apply(plan, tasks, |_, it| it.orders.as_ref()?.stops.reinstatement().map(fact));
        }
        let Some(winner) = self.plans.outvoted_by(plan) else { return };
        let is_final = self.plans.is_carried(winner) || self.plans.superseded_by(plan).is_none();
        let stop = if is_final { Stops::outvoting } else { Stops::superseding };
        self.cx.ledger.apply(plan, tasks.clone(), |_, it| it.takes_orders().then(|| fact(stop())));
        for replaced in self.plans.replaced(plan).overlapping(&tasks) {
            self.replace_counterparts(
                plan,
                replaced.start.max(tasks.start)..replaced.end.min(tasks.end),
            );
        }
        self.follow_on_as_home(plan, winner);
        // The repeats of one standing plan have their other homes from the repeat before.
        let is_later = self.plans[&plan].plan.def().repeat().is_some_and(|it| it.number > it.first);
        let standing = |id| self.plans[&id].plan.def().repeat().map(|it| it.standing);
        if self.plans[&plan].header.homes.contains(&self.cx.me)
            && (!is_later || standing(plan) != standing(winner))
        {
            self.become_home(winner);
        }
    }
}
