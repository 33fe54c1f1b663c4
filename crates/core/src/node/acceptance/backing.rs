//! Which of several [rivals](crate::node::directory::Directory::rivals) may have a result accepted.
//!
//! A member votes for results of just one, until it knows that one has an accepted result, or that its
//! own can never have. Any two majorities share a member, so only one plan gets a first acceptance.
//!
//! A new term keeps to the plan that had votes before it. If several had, they *contend*: an absent node
//! may have accepted any of them. The one with most voters is backed once it is known that no other was
//! accepted. The members of the [`ended`] terms can often tell. Otherwise [sweeps](crate::sync::sweeps) do:
//! a node that has signed knows the new term, and counts the old votes no more. Sweeps pass retired nodes
//! by, so they tell nothing while one of those may have its disk.

mod ended;

use std::collections::{BTreeMap, BTreeSet};

use self::ended::Ended;
use super::{Acceptance, AcceptanceMut};
use crate::ids::{NodeId, PlanId};
use crate::ledger::task::{TaskCell, Vote, is_result};
use crate::ledger::terms::{PanelId, Term, TermId};
use crate::node::context::Context;
use crate::node::directory::Directory;
use crate::sync::sweeps::Ticket;

/// What this node may do for a plan's results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Backing {
    Nothing,
    Count,
    Vote,
}

/// A plan, and the nodes that have voted for any result of it.
type Side = (PlanId, BTreeSet<NodeId>);

#[derive(Default)]
pub(super) struct Contests {
    /// Each set of contenders, with a ticket from when this start first knew them to contend.
    tickets: BTreeMap<BTreeSet<PlanId>, Ticket>,
    ended: BTreeMap<PanelId, Ended>,
}

impl AcceptanceMut<'_> {
    pub(super) fn backing(&self, plan: PlanId, term: Option<&Term>) -> Backing {
        if self.rivalry().unread_rival(plan).is_some() {
            return Backing::Nothing;
        } else if self.plans.rivals(plan).next().is_none() || self.plans.is_carried(plan) {
            return Backing::Vote;
        }
        let Some(term) = term.filter(|_| !self.plans.is_outvoted(plan)) else {
            return Backing::Nothing;
        };
        // An acceptance takes the place of its votes at once, but the plan is noted as carried only later.
        let cells = |id| self.cx.ledger.tasks(id, 0..self.plans[&id].header.tasks);
        if self.plans.rivals(plan).flat_map(cells).any(|(_, cell)| cell.is_decided()) {
            return Backing::Nothing;
        }
        let contenders = self.rivalry().contenders(plan);
        if !contenders.is_empty() {
            return if self.rivalry().winner(&contenders) == Some(plan) {
                Backing::Vote
            } else {
                Backing::Nothing
            };
        }
        let sides = |counts: &dyn Fn(TermId) -> bool| {
            let counts = |cell: &TaskCell, vote: &Vote| counts(vote.term) && cell.binds(vote.run);
            Vec::from_iter(
                self.plans.rivals(plan).chain([plan]).map(|id| self.rivalry().side(id, counts)),
            )
        };
        // A vote of a forgotten higher term can have replaced this start's own.
        if sides(&|it| it > term.id).iter().any(|it| it.0 != plan && it.1.contains(&self.cx.me)) {
            return Backing::Count;
        }
        // Votes of other terms only guide the first of this one. Those of a later term can come before it does.
        let current = sides(&|it| it == term.id);
        let is_first = current.iter().all(|it| it.1.is_empty());
        let sides = if is_first { sides(&|_| true) } else { current };
        if may_back(self.cx.me, plan, &sides, term) { Backing::Vote } else { Backing::Count }
    }

    fn rivalry(&self) -> Rivalry<'_> {
        self.acceptance.rivalry(self.cx, self.plans)
    }

    /// Tells whether this start should answer the new term, so that contenders need not wait for sweeps.
    pub(super) fn note_ended_terms(&mut self, panel: PanelId) -> bool {
        // A large fleet's answers of disk format 1.8 have travelled without their plans' votes.
        if self.cx.has_basins() {
            return false;
        }
        let ended = self.acceptance.contests.ended.entry(panel).or_default();
        let ledger = &self.cx.ledger;
        ledger.terms(panel).is_some_and(|terms| ended.note(terms, self.cx.start, ledger))
    }

    /// Asks for the sweeps that contenders may need, and votes once there is a winner.
    pub(super) fn review_contests(&mut self, plans: Vec<PlanId>) {
        for plan in plans {
            let (contenders, panel) =
                (self.rivalry().contenders(plan), self.rivalry().panel_of(plan));
            if contenders.len() < 2 || self.plans.is_carried(plan) || self.plans.is_outvoted(plan) {
                continue;
            }
            let Contests { tickets, ended } = &mut self.acceptance.contests;
            tickets.entry(contenders.clone()).or_insert_with(|| self.cx.sync.sweeps.ask());
            if let Some(ended) = ended.get_mut(&panel) {
                for &plan in &contenders {
                    ended.review(plan, panel, self.cx.start, &self.cx.ledger);
                }
            }
            if self.rivalry().winner(&contenders).is_some() {
                self.count_votes(plan, 0..self.plans[&plan].header.tasks);
            }
        }
    }
}

impl Acceptance {
    pub fn rivalry<'a>(&'a self, cx: &'a Context, plans: &'a Directory) -> Rivalry<'a> {
        Rivalry { contests: &self.contests, cx, plans }
    }
}

/// Tells how rivals stand.
pub struct Rivalry<'a> {
    contests: &'a Contests,
    cx: &'a Context,
    plans: &'a Directory,
}

impl Rivalry<'_> {
    /// A plan that may have been accepted and may be a rival, which only its missing definition can tell.
    /// A base leaves out the plans that are filed, so those show only in their tokens.
    pub fn unread_rival(&self, plan: PlanId) -> Option<PlanId> {
        let ledger = &self.cx.ledger;
        let base = || ledger.terms_of(plan)?.base.as_ref();
        let found = |id| base()?.findings.0.get(&id);
        let is_accepted = |id| {
            let mut cells = ledger.tasks(id, 0..ledger.header(id).map_or(0, |it| it.tasks));
            found(id).is_some_and(|it| it.iter().any(|(_, finding)| finding.closed))
                || cells.any(|(_, cell)| cell.closed)
        };
        let own = ledger.header(plan)?;
        let is_alike = |&id: &PlanId| {
            let header = ledger.header(id).filter(|_| !self.plans.contains_key(&id));
            header.is_some_and(|it| it.witnesses == own.witnesses)
                && self.plans.may_be_of_one_file(self.cx, id, plan)
        };
        let in_base = base().into_iter().flat_map(|it| it.findings.0.keys().copied());
        let mut unread = in_base.chain(self.plans.undefined_namesakes(&own.name)).filter(is_alike);
        unread.find(|&id| found(id).is_some() || is_accepted(id)).filter(|_| !is_accepted(plan))
    }

    fn side(&self, plan: PlanId, counts: impl Fn(&TaskCell, &Vote) -> bool) -> Side {
        let cells = self.cx.ledger.tasks(plan, 0..self.plans[&plan].header.tasks);
        let votes = cells.flat_map(|(_, cell)| cell.votes.iter().map(move |vote| (cell, vote)));
        let counted = votes.filter(|(cell, vote)| is_result(&vote.run) && counts(cell, vote));
        (plan, counted.map(|(_, vote)| vote.voter).collect())
    }

    /// Those of the plan and its rivals of which an earlier term has accepted a result, or else may have.
    fn contenders(&self, plan: PlanId) -> BTreeSet<PlanId> {
        let base = self.cx.ledger.terms_of(plan).and_then(|terms| terms.base.as_ref());
        let claim = |id| {
            let found = base?.findings.0.get(&id)?.iter().map(|(_, finding)| finding);
            found
                .filter(|it| it.closed || it.suspects.iter().any(is_result))
                .map(|it| it.closed)
                .max()
        };
        let all = || self.plans.rivals(plan).chain([plan]);
        let best = all().filter_map(claim).max();
        all().filter(|&id| best.is_some() && claim(id) == best).collect()
    }

    /// After the sweeps every member knows the same votes, and later ones only add to the winner's. Before
    /// them members may know different votes, so only the greatest id can win, and only while it leads.
    fn winner(&self, contenders: &BTreeSet<PlanId>) -> Option<PlanId> {
        let leader = self.leader(contenders)?;
        let is_early = contenders.last() == Some(&leader) && self.stands_alone(leader, contenders);
        let ticket = self.contests.tickets.get(contenders);
        let is_swept = ticket.is_some_and(|&it| self.cx.sync.sweeps.has_passed(it))
            && self.passed_by(leader, contenders).is_empty();
        (is_early || is_swept).then_some(leader)
    }

    fn leader(&self, contenders: &BTreeSet<PlanId>) -> Option<PlanId> {
        contenders.iter().copied().max_by_key(|&id| (self.side(id, |_, _| true).1.len(), id))
    }

    /// Whether the ended terms can have carried none of the others.
    fn stands_alone(&self, leader: PlanId, contenders: &BTreeSet<PlanId>) -> bool {
        let ended = self.contests.ended.get(&self.panel_of(leader));
        let is_out = |plan| ended.is_some_and(|it| it.rules_out(plan, &self.cx.ledger));
        contenders.iter().all(|&plan| plan == leader || is_out(plan))
    }

    /// The retired nodes that may know of another contender's acceptance. If no ended term can have
    /// carried one, the members of this term still can, before the sweeps.
    fn passed_by(&self, leader: PlanId, contenders: &BTreeSet<PlanId>) -> Vec<NodeId> {
        let ledger = &self.cx.ledger;
        let terms = ledger.terms_of(leader).filter(|_| self.stands_alone(leader, contenders));
        let may_know = |node: &NodeId| {
            !ledger.is_destroyed(*node) && terms.is_none_or(|it| it.parties().contains(node))
        };
        ledger.retired().map(|(node, _)| node).filter(may_know).collect()
    }

    /// If the plan contends and this node knows no winner, the nodes that it has yet to hear from.
    pub fn awaited(&self, plan: PlanId) -> Option<Vec<NodeId>> {
        let contenders = self.contenders(plan);
        let is_open = contenders.len() > 1 && !self.plans.is_carried(plan);
        let leader =
            self.leader(&contenders).filter(|_| is_open && self.winner(&contenders).is_none())?;
        let mut nodes = self.cx.sync.sweeps.unsigned(self.cx.fleet.nodes.len());
        nodes.retain(|&node| !self.cx.is_retired(node));
        Some([nodes, self.passed_by(leader, &contenders)].concat())
    }

    fn panel_of(&self, plan: PlanId) -> PanelId {
        PanelId::of(&self.plans[&plan].header.witnesses)
    }
}

fn may_back(me: NodeId, plan: PlanId, sides: &[Side], term: &Term) -> bool {
    // Of two halves, that of the lesser id gives way.
    let has_lost = |id: PlanId| {
        let is_taken = |node| sides.iter().any(|it| it.0 > id && it.1.contains(&node));
        let has_won = |it: &Side| it.0 != id && term.has_majority(|seat| it.1.contains(&seat.node));
        !term.has_majority(|seat| !is_taken(seat.node)) || sides.iter().any(has_won)
    };
    let backed = sides.iter().filter(|it| !it.1.is_empty() && !has_lost(it.0));
    let best = backed.max_by_key(|(id, voters)| (voters.contains(&me), voters.len(), *id));
    best.is_none_or(|it| it.0 == plan)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::StartId;

    /// Every order of votes, each cast with any part of the others' votes unheard.
    #[test]
    fn exactly_one_of_the_rivals_comes_to_have_a_majority() {
        for (members, plans) in [(3, 2), (4, 2), (5, 2), (3, 3), (4, 3)] {
            let seats = (0..members).map(|it| StartId { node: NodeId(it), nonce: [0; 6] });
            let term = Term {
                id: TermId { number: 1, proposer: [0; 6] },
                proposer: StartId::default(),
                seats: seats.collect(),
            };
            let (id, bit) =
                (|plan| PlanId([plan as u8; 8]), |node, plan| 1u32 << (node * plans + plan));
            let sides = |votes: u32| -> Vec<Side> {
                let voters =
                    |plan| (0..members).filter(move |&it| votes & bit(it, plan) != 0).map(NodeId);
                (0..plans).map(|plan| (id(plan), voters(plan).collect())).collect()
            };
            let (mut seen, mut open) = (BTreeSet::new(), vec![0]);
            while let Some(votes) = open.pop() {
                let mut can_go_on = false;
                for (node, plan) in
                    (0..members).flat_map(|node| (0..plans).map(move |it| (node, it)))
                {
                    let own: u32 = (0..plans).map(|it| bit(node, it) & votes).sum();
                    let (next, may) = (votes | bit(node, plan), |it| {
                        may_back(NodeId(node), id(plan), &sides(it), &term)
                    });
                    can_go_on |= next != votes && may(votes);
                    let mut views = (0..=votes).filter(|it| it & !votes == 0 && it & own == own);
                    if !seen.contains(&next) && views.any(may) {
                        seen.insert(next);
                        open.push(next);
                    }
                }
                let is_carried = |it: &&Side| term.has_majority(|seat| it.1.contains(&seat.node));
                let carried = sides(votes).iter().filter(is_carried).count();
                assert!(carried == 1 || carried == 0 && can_go_on, "{:?}", sides(votes));
            }
        }
    }
}
