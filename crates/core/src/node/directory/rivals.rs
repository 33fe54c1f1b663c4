//! *Rivals* are plans that nodes which could not talk made of one file, or of one repeat, with different
//! versions of its programs. Their witnesses back only one. Once that has an accepted result, the others
//! are *outvoted*: their tasks are stopped, no name means them, and their revisions count as its own.
//! An order that was given where only one was known is for all of them.
//!
//! A repeat that is made again to read newer results is a rival of a later *round*. It outvotes the earlier
//! ones at once, but only until a witness turns out to have voted for one. Then the votes decide as ever.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::Directory;
use super::known::Known;
use crate::fleet::{Fleet, Since};
use crate::ids::{NodeId, PlanId, ranges_of};
use crate::ledger::Header;
use crate::ledger::task::{TaskCell, is_result};
use crate::node::context::Context;
use crate::plan::Plan;

#[derive(Debug, Default)]
pub struct Rivals {
    pub of: BTreeMap<PlanId, BTreeSet<PlanId>>,
    /// Those that have an accepted result.
    pub carried: BTreeSet<PlanId>,
    /// For each repeat that has a rival of a later round, the latest such.
    pub superseded: BTreeMap<PlanId, PlanId>,
    /// Those that have a vote for a result.
    pub backed: BTreeSet<PlanId>,
    /// For each misseated plan, the right one. That has no rival in it.
    pub reseated: BTreeMap<PlanId, PlanId>,
}

impl Directory {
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

    pub fn superseded_by(&self, plan: PlanId) -> Option<&PlanId> {
        self.rivals.superseded.get(&plan).filter(|_| !self.rivals.backed.contains(&plan))
    }

    /// Whether a witness is known to have voted for a result of the plan.
    pub fn has_votes(&self, cx: &Context, plan: PlanId) -> bool {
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
    pub fn counterparts(&self, plan: PlanId, tasks: Range<u32>) -> Vec<(PlanId, Range<u32>)> {
        let Some(winner) = self.outvoted_by(plan) else { return Vec::new() };
        self.namesakes(plan, tasks, winner).into_iter().map(|tasks| (winner, tasks)).collect()
    }

    /// The tasks of the `other` plan that have the names of these.
    pub fn namesakes(&self, plan: PlanId, tasks: Range<u32>, other: PlanId) -> Vec<Range<u32>> {
        let (own, other) = (&self[&plan].plan, &self[&other].plan);
        let tasks = tasks.start..tasks.end.min(own.task_count());
        ranges_of(BTreeSet::from_iter(tasks.filter_map(|task| other.producer(&own.name(task)))))
    }

    /// Whether a planner must give its id, since its name may yet come to mean another.
    pub fn is_contested(&self, plan: PlanId) -> bool {
        self.rivals(plan).any(|it| !self.is_outvoted(it))
    }

    /// The plans that the name means.
    pub fn named(&self, name: &str) -> impl Iterator<Item = PlanId> {
        self.namesakes_of(name).filter(|&plan| !self.is_outvoted(plan))
    }

    /// Until the handover is complete, a plan may yet turn out to be listed.
    pub fn is_misseated(&self, cx: &Context, plan: PlanId, known: &Known) -> bool {
        let handover = || cx.ledger.handover();
        // Every repeat has the witnesses of the one before it.
        let is_unlisted = || match known.plan.def().repeat() {
            None => !handover().lists(plan),
            Some(repeat) => self.standing.chain(repeat.standing).is_some_and(|chain| {
                chain.plans(repeat.first..=repeat.first).next().is_some()
                    && chain.plans(0..=u32::MAX).all(|(_, it)| !handover().lists(it))
            }),
        };
        known.by_new_rule.is_some()
            && handover().has_ended_old_rule()
            && is_unlisted()
            && !cx.ledger.tasks(plan, 0..known.header.tasks).any(|(_, cell)| cell.closed)
    }

    /// The witnesses and id that a plan should have had, once it is certain to be misseated.
    pub fn right_seating(&self, cx: &Context, plan: PlanId) -> Option<&(Vec<NodeId>, PlanId)> {
        let known = self.get(&plan).filter(|it| self.is_misseated(cx, plan, it))?;
        known
            .by_new_rule
            .as_ref()
            .filter(|_| cx.ledger.handover().is_complete() && !self.is_outvoted(plan))
    }
}

pub fn is_backed(cell: &TaskCell) -> bool {
    cell.closed || cell.is_decided() || cell.votes.iter().any(|vote| is_result(&vote.run))
}

/// The witnesses and id that the new rule gives a plan which has those of the old one.
pub(super) fn by_new_rule(
    plan: &Plan,
    header: &Header,
    fleet: &Fleet,
) -> Option<(Vec<NodeId>, PlanId)> {
    let named = &plan.def().witnesses;
    let is_by_old_rule = fleet.escrow.since == Since::Handover
        && plan.def().edition().is_none()
        && header.witnesses == fleet.plain_witnesses(named);
    let new = is_by_old_rule.then(|| fleet.witnesses_for(named, &plan.nears()))?;
    let id = PlanId::of(plan.content_hash(), &new);
    (new != header.witnesses).then_some((new, id))
}
