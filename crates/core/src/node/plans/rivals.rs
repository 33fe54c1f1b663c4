//! *Rivals* are plans that nodes which could not talk made of one file, or of one repeat, with different
//! versions of its programs. Their witnesses back only one. Once that has an accepted result, the others
//! are *outvoted*: their tasks are stopped, no name means them, and their revisions count as its own.
//! An order that was given where only one was known is for all of them.
//!
//! A repeat that is made again to read newer results is a rival of a later *round*. It outvotes the earlier
//! ones at once, but only until a witness turns out to have voted for one. Then the votes decide as ever.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeMap;

use super::Plans;
use crate::fleet::Fleet;
use crate::ids::{PlanId, ranges_of};
use crate::ledger::task::{Orders, TaskCell, is_result};
use crate::ledger::undoing::Stops;
use crate::node::access::PlansMut;
use crate::node::context::Context;
use crate::node::signals::Signal;
use crate::plan::Plan;

#[derive(Debug, Default)]
pub struct Rivals {
    of: BTreeMap<PlanId, BTreeSet<PlanId>>,
    /// Those that have an accepted result.
    carried: BTreeSet<PlanId>,
    /// For each repeat that has a rival of a later round, the latest such.
    superseded: BTreeMap<PlanId, PlanId>,
    /// Those that have a vote for a result.
    backed: BTreeSet<PlanId>,
    /// For each [misseated](super::reseating) plan, the right one. That has no rival in it.
    reseated: BTreeMap<PlanId, PlanId>,
}

impl Plans {
    /// The known plans that were made of the same file as this one.
    pub fn of_same_file(&self, plan: &Plan, fleet: &Fleet) -> impl Iterator<Item = PlanId> {
        let makers = (plan.task_count() > 0).then(|| self.makers(&plan.name(0)));
        self.named(&plan.def().name).filter(move |id| {
            makers.as_ref().is_none_or(|makers| makers.contains(id))
                && self.get(id).is_some_and(|known| known.plan.is_same_file(plan, fleet))
        })
    }

    pub fn rivals(&self, plan: PlanId) -> impl Iterator<Item = PlanId> {
        self.rivals.of.get(&plan).into_iter().flatten().copied()
    }

    /// A result can come before its plan, and is judged again when that does.
    pub fn may_be_rivals(&self, cx: &Context, plan: PlanId, other: PlanId) -> bool {
        let name = |id| cx.ledger.header(id).map(|header| &header.name);
        let is_reseated_as = |a, b| self.rivals.reseated.get(&a) == Some(&b);
        self.rivals(plan).any(|it| it == other)
            || is_reseated_as(plan, other)
            || is_reseated_as(other, plan)
            || !self.contains_key(&other) && name(other).is_none_or(|it| Some(it) == name(plan))
    }

    /// Whether it has rivals, and an accepted result.
    pub fn is_carried(&self, plan: PlanId) -> bool {
        self.rivals.carried.contains(&plan)
    }

    pub fn outvoted_by(&self, plan: PlanId) -> Option<PlanId> {
        let winner = self.rivals(plan).find(|&it| self.is_carried(it) && !self.is_carried(plan));
        winner.or_else(|| self.rivals.reseated.get(&plan).or(self.superseded_by(plan)).copied())
    }

    fn superseded_by(&self, plan: PlanId) -> Option<&PlanId> {
        self.rivals.superseded.get(&plan).filter(|_| !self.rivals.backed.contains(&plan))
    }

    /// Whether a witness is known to have voted for a result of the plan.
    pub(super) fn has_votes(&self, cx: &Context, plan: PlanId) -> bool {
        cx.ledger.tasks(plan, 0..self[&plan].header.tasks).any(|(_, cell)| is_backed(cell))
    }

    pub fn is_outvoted(&self, plan: PlanId) -> bool {
        self.outvoted_by(plan).is_some()
    }

    pub fn outvoted_rivals(&self) -> BTreeSet<PlanId> {
        self.rivals.of.keys().copied().filter(|&it| self.is_outvoted(it)).collect()
    }

    /// It grows whenever those may have changed, other than by a new plan.
    pub fn turns_of_rivalry(&self) -> usize {
        self.rivals.backed.len() + self.rivals.carried.len()
    }

    /// If the plan is outvoted, the winner's tasks that have the names of these.
    pub(super) fn counterparts(
        &self,
        plan: PlanId,
        tasks: Range<u32>,
    ) -> Vec<(PlanId, Range<u32>)> {
        let Some(winner) = self.outvoted_by(plan) else { return Vec::new() };
        self.namesakes(plan, tasks, winner).into_iter().map(|tasks| (winner, tasks)).collect()
    }

    /// The tasks of the `other` plan that have the names of these.
    fn namesakes(&self, plan: PlanId, tasks: Range<u32>, other: PlanId) -> Vec<Range<u32>> {
        let (own, other) = (&self[&plan].plan, &self[&other].plan);
        let tasks = tasks.start..tasks.end.min(own.task_count());
        ranges_of(BTreeSet::from_iter(tasks.filter_map(|task| other.producer(&own.name(task)))))
    }

    /// Whether a planner must give its id, since its name may yet come to mean another.
    pub(super) fn is_contested(&self, plan: PlanId) -> bool {
        self.rivals(plan).any(|it| !self.is_outvoted(it))
    }

    /// The plans that the name means.
    pub fn named(&self, name: &str) -> impl Iterator<Item = PlanId> {
        self.directory.named(name).filter(|&plan| !self.is_outvoted(plan))
    }
}

fn is_backed(cell: &TaskCell) -> bool {
    cell.closed || cell.is_decided() || cell.votes.iter().any(|vote| is_result(&vote.run))
}

impl PlansMut<'_> {
    /// Takes a plan that has just been taken up, or that a start has found filed.
    pub(super) fn note_rivals(&mut self, id: PlanId) {
        let Some(known) = self.plans.get(&id) else { return };
        // Nothing keeps different witnesses from accepting both.
        let is_rival =
            |it: &PlanId| *it != id && self.plans[it].header.witnesses == known.header.witnesses;
        let (rivals, others): (Vec<_>, Vec<_>) =
            self.plans.of_same_file(&known.plan, &self.cx.fleet).partition(is_rival);
        for other in others {
            self.note_if_reseated(other);
        }
        for rival in rivals {
            for (one, other) in [(id, rival), (rival, id)] {
                self.plans.rivals.of.entry(one).or_default().insert(other);
                self.note_carried(one, 0..self.plans[&one].header.tasks);
                self.note_round(one, other);
            }
        }
    }

    fn note_round(&mut self, plan: PlanId, rival: PlanId) {
        let rank = |id: PlanId| (self.plans[&id].plan.def().round(), id);
        let known = self.plans.rivals.superseded.get(&plan).copied();
        if rank(plan).0 < rank(rival).0 && known.map(rank) < Some(rank(rival)) {
            self.plans.rivals.superseded.insert(plan, rival);
            self.review_whole(plan);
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
            self.plans.rivals.backed.insert(plan);
            if self.plans.rivals.superseded.contains_key(&plan) {
                self.review_whole(plan);
            }
        }
        if self.plans.is_carried(plan) || !self.cx.ledger.tasks(plan, tasks).any(|it| it.1.closed) {
            return;
        }
        self.plans.rivals.carried.insert(plan);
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

    /// In both directions, since these tasks may have come later than the rivals' orders.
    fn share_with_rivals(&mut self, plan: PlanId, tasks: Range<u32>) {
        for rival in Vec::from_iter(self.plans.rivals(plan)) {
            if !self.plans.is_outvoted(rival) && self.plans.share_orders(plan, rival) {
                self.copy_orders(plan, rival, tasks.clone(), Stops::of_file);
            }
            if !self.plans.is_outvoted(plan) && self.plans.share_orders(plan, rival) {
                for theirs in self.plans.namesakes(plan, tasks.clone(), rival) {
                    self.copy_orders(rival, plan, theirs, Stops::of_file);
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
        // The repeats of one standing plan have their homes from the repeat before.
        let is_later = self.plans[&plan].plan.def().repeat().is_some_and(|it| it.number > it.first);
        let standing = |id| self.plans[&id].plan.def().repeat().map(|it| it.standing);
        if self.plans[&plan].header.homes.contains(&self.cx.me)
            && (!is_later || standing(plan) != standing(winner))
        {
            self.become_home(winner);
        }
    }
}
