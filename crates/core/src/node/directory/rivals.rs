//! *Rivals* are plans that nodes which could not talk made of one file, or of one repeat, with different
//! versions of its programs. Their witnesses back only one. Once that has an accepted result, the others
//! are *outvoted*: their tasks are stopped, no name means them, and their revisions count as its own.
//! An order that was given where only one was known is for all of them.
//!
//! A repeat that is made again to read newer results is a rival of a later *round*. It outvotes the earlier
//! ones at once, but only until a witness turns out to have voted for one. Then the votes decide as ever.
//!
//! All plans of one file and the same witnesses form one *class*, whatever has become of each. So nothing
//! here depends on the order in which a node heard of them.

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
    /// None has fewer than two members.
    classes: Vec<Class>,
    /// The place of each member's class.
    places: BTreeMap<PlanId, usize>,
    /// Those that have an accepted result.
    carried: BTreeSet<PlanId>,
    /// Those that have a vote for a result.
    pub backed: BTreeSet<PlanId>,
    /// For each misseated plan, the right one. That has no rival in it.
    pub reseated: BTreeMap<PlanId, PlanId>,
}

#[derive(Debug, Default)]
struct Class {
    rounds: BTreeMap<PlanId, u32>,
    /// The last round, with its greatest id.
    last: Option<(u32, PlanId)>,
    /// The greatest id that is carried.
    winner: Option<PlanId>,
}

impl Rivals {
    fn class(&self, plan: PlanId) -> Option<&Class> {
        Some(&self.classes[*self.places.get(&plan)?])
    }

    pub fn carry(&mut self, plan: PlanId) {
        self.carried.insert(plan);
        if let Some(&place) = self.places.get(&plan) {
            let winner = &mut self.classes[place].winner;
            *winner = Some(plan).max(*winner);
        }
    }

    /// Whether these rivals differ in what they read. To a planner they are then one repeat.
    fn are_rounds(&self, one: PlanId, other: PlanId) -> bool {
        self.class(one).is_some_and(|class| {
            class.rounds.get(&other).is_some_and(|&round| round > 0 || class.rounds[&one] > 0)
        })
    }
}

impl Directory {
    /// The known plans that were made of the same file as this one, outvoted or not.
    pub fn of_same_file(&self, plan: &Plan, fleet: &Fleet) -> impl Iterator<Item = PlanId> {
        let makers = (plan.task_count() > 0).then(|| self.makers(&plan.name(0)));
        let mut verdicts = BTreeMap::new();
        self.namesakes_of(&plan.def().name).filter(move |id| {
            let is_same = || self.get(id).is_some_and(|it| it.plan.is_same_file(plan, fleet));
            // One member answers for its class.
            makers.as_ref().is_none_or(|makers| makers.contains(id))
                && match self.rivals.places.get(id) {
                    Some(&place) => *verdicts.entry(place).or_insert_with(is_same),
                    None => is_same(),
                }
        })
    }

    /// Takes all members of a class, and gives those that were not known to be.
    pub fn note_class(&mut self, members: &[PlanId]) -> Vec<PlanId> {
        let new = members.iter().copied().filter(|it| !self.rivals.places.contains_key(it));
        let new = Vec::from_iter(new.filter(|_| members.len() > 1));
        let rounds = Vec::from_iter(new.iter().map(|&it| (it, self[&it].plan.def().round())));
        let Rivals { classes, places, carried, .. } = &mut self.rivals;
        let place = members.iter().find_map(|it| places.get(it).copied()).unwrap_or(classes.len());
        for (id, round) in rounds {
            classes.resize_with(classes.len().max(place + 1), Class::default);
            let Class { rounds, last, winner } = &mut classes[place];
            rounds.insert(id, round);
            *last = Some((round, id)).max(*last);
            *winner = carried.get(&id).copied().max(*winner);
            places.insert(id, place);
        }
        new
    }

    pub fn rivals(&self, plan: PlanId) -> impl Iterator<Item = PlanId> {
        let members = self.rivals.class(plan).into_iter().flat_map(|it| it.rounds.keys());
        members.copied().filter(move |&it| it != plan)
    }

    /// The other plans of a repeat that was made again.
    pub fn other_rounds(&self, plan: PlanId) -> impl Iterator<Item = PlanId> {
        self.rivals(plan).filter(move |&it| self.rivals.are_rounds(plan, it))
    }

    /// The plan itself, unless it is a repeat that has given way to another round.
    pub fn as_remade(&self, plan: PlanId) -> PlanId {
        self.outvoted_by(plan).filter(|&it| self.rivals.are_rounds(plan, it)).unwrap_or(plan)
    }

    /// False only if a plan whose definition is not here is sure to be no rival of the other.
    pub fn may_be_of_one_file(&self, cx: &Context, unread: PlanId, other: PlanId) -> bool {
        let headers = cx.ledger.header(unread).zip(cx.ledger.header(other));
        let theirs =
            || cx.ledger.likeness(other).or_else(|| Some(self.get(&other)?.plan.likeness()));
        let differ = || Some(cx.ledger.likeness(unread)?.rules_out(theirs()?));
        headers.is_some_and(|(a, b)| a.name == b.name && a.tasks == b.tasks)
            && differ() != Some(true)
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

    /// The member of its class to which the plan gives way, or else the plan that reseats it.
    pub fn outvoted_by(&self, plan: PlanId) -> Option<PlanId> {
        let winner = self.rivals.class(plan).and_then(|it| it.winner);
        let winner = winner.filter(|_| !self.is_carried(plan));
        winner.or_else(|| self.rivals.reseated.get(&plan).copied().or(self.superseded_by(plan)))
    }

    /// The last round of a repeat, if this is an earlier one that has no vote.
    pub fn superseded_by(&self, plan: PlanId) -> Option<PlanId> {
        let class = self.rivals.class(plan).filter(|_| !self.rivals.backed.contains(&plan))?;
        let (round, last) = class.last?;
        (class.rounds[&plan] < round).then_some(last)
    }

    /// Whether a witness is known to have voted for a result of the plan.
    pub fn has_votes(&self, cx: &Context, plan: PlanId) -> bool {
        cx.ledger.tasks(plan, 0..self[&plan].header.tasks).any(|(_, cell)| is_backed(cell))
    }

    pub fn is_outvoted(&self, plan: PlanId) -> bool {
        self.outvoted_by(plan).is_some()
    }

    /// Whether it is outvoted by a plan that a planner tells apart from it, so that it takes no orders.
    pub fn has_lost(&self, plan: PlanId) -> bool {
        self.is_outvoted(plan) && self.as_remade(plan) == plan
    }

    pub fn outvoted_rivals(&self) -> BTreeSet<PlanId> {
        self.rivals.places.keys().copied().filter(|&it| self.is_outvoted(it)).collect()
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

    /// The plans that the name means. A mere header beside a repeat is taken for another round of that.
    pub fn named(&self, name: &str) -> impl Iterator<Item = PlanId> {
        let is_repeat = |id| self.get(&id).is_some_and(|it| it.plan.def().repeat().is_some());
        self.namesakes_of(name).filter(move |&plan| match self.contains_key(&plan) {
            true => !self.is_outvoted(plan),
            false => !self.namesakes_of(name).any(is_repeat),
        })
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
