//! Who should propose a panel's next term, and whom it should seat.
//!
//! These are guesses from who was heard of lately. A wrong one costs time, and never a promise.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use super::following::Circle;
use crate::fleet::Role;
use crate::ids::{NodeId, StartId};
use crate::ledger::terms::{Candidacy, Term, Terms};
use crate::policy::Quorum;
use crate::time::{HOUR, MINUTE, Millis};

/// Four members go on when one is destroyed and another restarts. Three cannot.
pub const LEAST_MEMBERS: usize = crate::fleet::WITNESSES;
/// With one vote besides the home's, a term cannot bear a destroyed member and a restarted home.
const LEAST_NOTES: usize = 2;
/// A silence up to this long is an ordinary gap between contacts.
pub const ORDINARY_GAP: Millis = 2 * HOUR;
/// The same where links are steady.
const STEADY_GAP: Millis = MINUTE;
/// A node leaves the proposing to the next after so many attempts.
const ATTEMPTS_A_TURN: u32 = 4;

/// The latest news of a node.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub role: Role,
    pub start: Option<StartId>,
    pub is_linked: bool,
    /// The news came by letter.
    pub is_mailed: bool,
    pub unlinked_for: Millis,
    pub silence: Millis,
    pub is_retired: bool,
    /// By an operator's word.
    pub is_destroyed: bool,
    /// Some start of it has answered the highest term.
    pub has_answered: bool,
    /// Its votes lie in a store that it is not running on, so it answers for no term.
    pub abstains: bool,
    pub is_overdue: bool,
    /// The fleet file says that it is off for a part of each sol.
    pub sleeps: bool,
}

impl Sighting {
    /// Holds the seat of a node that was never heard of, until it makes itself known.
    pub fn unknown_start(node: NodeId) -> StartId {
        StartId { node, ..StartId::default() }
    }
}

/// What only a node that chooses seats needs to know.
pub struct Choosing<'a> {
    pub quorum: Quorum,
    /// Those of the panel's foremost plan.
    pub homes: &'a [NodeId],
    /// For a team's panel, these stand in the place of the witnesses.
    pub circle: Option<&'a Circle>,
    /// The witnesses are the fleet's default, and few only because it had no more at first.
    pub has_outgrown: bool,
    /// How long this start has known the open term, or has run if it knows none.
    pub term_age: Millis,
    /// The nodes that are heard by letter, and have been known to restart.
    pub restless: &'a BTreeSet<NodeId>,
    /// All other nodes that are not retired, nearest first.
    pub candidates: &'a dyn Fn() -> Vec<(NodeId, Sighting)>,
    /// Whether one cut is likely to part both nodes from this one.
    pub share_fate: &'a dyn Fn(NodeId, NodeId) -> bool,
}

/// Whether the last proposer has had its turn. It may restart before the answers can come, or be
/// so far from the others that they do. Only the terms decide this: two nodes that judged it
/// differently would each wait for the other.
pub fn is_turn_over(terms: &Terms) -> bool {
    !terms.proposed.is_empty() && terms.attempts().is_multiple_of(ATTEMPTS_A_TURN)
}

/// One member's view of a panel's parties and witnesses.
pub struct Attendance {
    me: NodeId,
    nodes: BTreeMap<NodeId, Sighting>,
    /// A longer silence makes a node absent.
    patience: Millis,
    /// Links are steady here, so a node that has no link and sends no news is soon absent.
    is_steady: bool,
    /// The role of the witnesses that see to the first term.
    founding_role: Role,
}

impl Attendance {
    pub fn new(
        me: NodeId,
        nodes: BTreeMap<NodeId, Sighting>,
        terms: &Terms,
        is_steady: bool,
        founding_role: Role,
    ) -> Self {
        let mut attendance = Self { me, nodes, patience: 0, is_steady, founding_role };
        // Silence is measured against that of a quorum. So a node that is itself cut off misses
        // nobody, and neither does one in a fleet where all news is slow.
        let is_enough = |&age: &Millis| attendance.are_enough(terms, |seen| seen.silence <= age);
        let horizon = attendance.nodes.values().map(|seen| seen.silence).filter(is_enough).min();
        attendance.patience = ORDINARY_GAP + 2 * horizon.unwrap_or(0);
        attendance.is_steady &= attendance.can_settle(terms);
        attendance
    }

    /// How soon a node may become absent by a lost link.
    pub fn changes_in(&self) -> Option<Millis> {
        let unlinked = self.nodes.values().filter(|seen| self.is_steady && !seen.is_linked);
        let left = unlinked.map(|seen| STEADY_GAP.saturating_sub(seen.unlinked_for));
        left.filter(|&left| left > 0).min()
    }

    fn is_present(&self, seen: &Sighting) -> bool {
        // News from after the link was lost shows that the node is reached by way of others.
        let has_gone = self.is_steady
            && seen.unlinked_for >= STEADY_GAP
            && seen.silence + STEADY_GAP / 2 >= seen.unlinked_for;
        let is_recent = seen.silence < self.patience && !has_gone;
        seen.start.is_some() && !seen.is_retired && !seen.abstains && (seen.is_linked || is_recent)
    }

    pub fn present(&self, node: NodeId) -> Option<StartId> {
        self.nodes.get(&node).filter(|seen| self.is_present(seen))?.start
    }

    fn is_destroyed(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|seen| seen.is_destroyed)
    }

    pub fn starts(&self) -> impl Iterator<Item = StartId> {
        self.nodes.values().filter_map(|seen| seen.start)
    }

    pub fn destroyed(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().filter(|&node| self.is_destroyed(node)).collect()
    }

    /// Whether the nodes that pass the test could let a new term open.
    fn are_enough(&self, terms: &Terms, test: impl Fn(&Sighting) -> bool) -> bool {
        let start = |node| {
            self.nodes.get(&node).filter(|it| !it.is_retired && !it.abstains && test(it))?.start
        };
        terms.are_settled_by(start, |node| self.is_destroyed(node))
    }

    pub fn can_settle(&self, terms: &Terms) -> bool {
        self.are_enough(terms, |seen| self.is_present(seen))
    }

    /// Whether enough of the starts that the candidacy asked are still there to answer it.
    pub fn can_open(&self, terms: &Terms, candidacy: &Candidacy) -> bool {
        let asked =
            |node| self.present(node).filter(|start| candidacy.asked.get(&node) == Some(start));
        terms.are_settled_by(asked, |node| candidacy.destroyed.contains(&node))
    }

    /// Whether the nodes that have answered would be enough, had the candidacy asked their present starts.
    /// Asking again is then quicker than waiting for one that may be gone.
    pub fn has_asked_wrong_starts(&self, terms: &Terms, candidacy: &Candidacy) -> bool {
        let answered =
            |node| self.nodes.get(&node).filter(|it| it.has_answered || node == self.me)?.start;
        let asked = |node| answered(node).filter(|start| candidacy.asked.get(&node) == Some(start));
        let is_destroyed = |node| self.is_destroyed(node);
        terms.are_settled_by(answered, is_destroyed) && !terms.are_settled_by(asked, is_destroyed)
    }

    pub fn has_restarted_member(&self, term: &Term) -> bool {
        term.seats.iter().any(|seat| self.present(seat.node).is_some_and(|start| start != *seat))
    }

    /// The order in which nodes see to the terms. Whoever made a proposal sees it through, for a turn.
    fn line(&self, terms: &Terms) -> Vec<NodeId> {
        let (mut voters, proposer) =
            (terms.voters(), terms.proposed.last().map(|it| it.proposer.node));
        if is_turn_over(terms) {
            voters.sort_by_key(|&node| (Some(node) <= proposer, node));
            return voters.into_iter().chain(proposer).collect();
        } else if terms.highest().is_none() {
            voters.sort_by_key(|node| {
                self.nodes.get(node).map(|it| it.role) != Some(self.founding_role)
            });
        }
        proposer.into_iter().chain(voters).collect()
    }

    /// The one node that proposes when there is no hurry, so that proposals seldom collide.
    pub fn convener(&self, terms: &Terms) -> Option<NodeId> {
        self.line(terms).into_iter().find(|&node| self.present(node).is_some())
    }

    /// How many go before this node, if those linked to it cannot accept as things stand, but could
    /// open a term at once. They need not wait to find out whether the convener is gone.
    pub fn turn_to_end_stall(&self, terms: &Terms) -> Option<u64> {
        let linked =
            |node| self.nodes.get(&node).filter(|seen| seen.is_linked && !seen.abstains)?.start;
        let term = terms.opened().filter(|_| terms.proposed.is_empty());
        let works = term.is_some_and(|it| it.has_majority(|seat| linked(seat.node) == Some(seat)));
        let line = self.line(terms);
        let mut near = line.iter().filter(|&&node| linked(node).is_some());
        let place = near.position(|&node| node == self.me).filter(|_| !works)?;
        // A proposer that is linked here can still be waiting for answers from far away.
        let proposer = terms.proposed.last().map(|term| term.proposer.node);
        let is_in_hand = proposer.is_some_and(|node| node == line[0] && linked(node).is_some());
        (!is_in_hand && self.are_enough(terms, |seen| seen.is_linked)).then_some(place as u64)
    }

    pub fn choose_seats(&self, terms: &Terms, choosing: &Choosing) -> Vec<StartId> {
        let Quorum { deputies, notes } = choosing.quorum;
        let members = self.choose_members(terms, choosing);
        let is_named = members.len() > deputies + 1;
        // A smaller term needs fewer votes, so that as many of its members may be cut off.
        let notes = notes.min((members.len() / 2).saturating_sub(1).max(LEAST_NOTES));
        let extra = if is_named { 0 } else { members.len().saturating_sub(2 * notes + 1) };
        members.iter().take(1).cycle().take(extra).chain(&members).copied().collect()
    }

    /// The witnesses that are present, then the members that are, then the nearest others. Absent
    /// nodes only make up the least number, unless their team awaits them. A home comes first.
    fn choose_members(&self, terms: &Terms, choosing: &Choosing) -> Vec<StartId> {
        let witnesses = choosing.circle.map_or(&terms.electors, |circle| &circle.nodes);
        let voters = terms.voters();
        let is_witness = |node| witnesses.contains(&node);
        let mut known = Vec::from_iter(self.nodes.iter().map(|(&node, &seen)| (node, seen)));
        known.retain(|(node, seen)| {
            !seen.is_retired && (is_witness(*node) || voters.contains(node))
        });
        known.sort_by_key(|(node, seen)| {
            let is_home = choosing.homes.contains(node);
            let is_away = choosing.circle.is_some() && !self.is_present(seen);
            (
                !is_witness(*node),
                is_away,
                !is_home,
                seen.role != Role::Lander,
                !voters.contains(node),
            )
        });
        // News by letter can be old whenever it comes. A node that joined on news which is about to
        // be too old would be dropped again before the next.
        let would_stay = |node, seen: &Sighting| {
            let is_fading = seen.is_mailed && seen.silence + ORDINARY_GAP / 2 > self.patience;
            self.is_present(seen) && (!is_fading || voters.contains(&node))
        };
        // A planner who names few witnesses may want them to accept by themselves.
        let are_few = terms.electors.len() < LEAST_MEMBERS && !choosing.has_outgrown;
        let are_all_here = witnesses
            .iter()
            .all(|node| self.nodes.get(node).is_some_and(|it| would_stay(*node, it)));
        let size = match (choosing.circle, witnesses.len()) {
            (Some(circle), _) => circle.size,
            (_, few) if are_few && are_all_here => few,
            (_, many) if many > LEAST_MEMBERS => many.max(choosing.quorum.deputies + 1),
            _ => choosing.quorum.deputies + 1,
        };
        let others = LazyCell::new(choosing.candidates);
        let all = || known.iter().chain(std::iter::once(&others).flat_map(|others| others.iter()));
        // A sleeper ends the term at every dusk and dawn, and the next may have to wait for its answer.
        let mut wakeful = BTreeSet::new();
        let spares_sleepers = choosing.circle.is_none()
            && !self.nodes.get(&self.me).is_some_and(|me| me.sleeps)
            && all()
                .filter(|(_, it)| !it.sleeps && !it.is_overdue && it.start.is_some())
                .any(|(node, _)| wakeful.insert(*node) && wakeful.len() >= LEAST_MEMBERS);
        let all =
            || all().filter(|(node, it)| !(spares_sleepers && it.sleeps) || is_witness(*node));
        // Older news may be the last of a node that was dropped because it was destroyed.
        let is_fresh = |seen: &Sighting| seen.is_linked || seen.silence < choosing.term_age;
        let is_eligible = |&&(node, seen): &&(NodeId, Sighting)| {
            // Even a term that never opens must be ended by its members, each within one start. That
            // may never happen if a round trip takes hours, and they restart.
            let is_steady = terms.opened().is_some() && !choosing.restless.contains(&node);
            let is_safe = is_witness(node) || !seen.is_mailed || is_steady;
            let is_awaited = choosing.circle.is_some_and(|it| it.awaited.contains(&node));
            match voters.contains(&node) {
                true => {
                    would_stay(node, &seen)
                        || is_awaited && seen.start.is_some() && seen.silence < self.patience
                }
                false => would_stay(node, &seen) && is_fresh(&seen) && is_safe,
            }
        };
        let mut members: Vec<StartId> = Vec::new();
        let is_new = |members: &[StartId], node| members.iter().all(|start| start.node != node);
        while members.len() < size {
            let free = || all().filter(is_eligible).filter(|(node, _)| is_new(&members, *node));
            let is_apart = |&&(node, _): &&(NodeId, Sighting)| {
                is_witness(node) || !members.iter().any(|it| (choosing.share_fate)(it.node, node))
            };
            let Some((_, seen)) = free().find(is_apart).or_else(|| free().next()) else { break };
            members.extend(seen.start);
        }
        // Few named witnesses must stay a majority. Any others keep four members, however long one
        // is silent, since it may be a present one that is destroyed.
        let most = if are_few { 2 * members.len() } else { usize::MAX };
        let least = LEAST_MEMBERS.min(size).min(most.saturating_sub(1));
        while members.len() < least {
            let absent = all().filter(|(node, _)| is_new(&members, *node));
            let absent = absent.filter(|(node, it)| it.start.is_some() || is_witness(*node));
            let likeliest =
                absent.min_by_key(|(node, it)| (!voters.contains(node), it.is_mailed, it.silence));
            let Some(likeliest) = likeliest else { break };
            // Even a node that restarts, and is heard by letter, is of more use than one that is gone.
            let is_stand_in = |&&(node, seen): &&(NodeId, Sighting)| {
                is_new(&members, node)
                    && self.is_present(&seen)
                    && is_fresh(&seen)
                    && !seen.is_overdue
            };
            let stand_in = if likeliest.1.is_overdue { all().find(is_stand_in) } else { None };
            let &(node, seen) = stand_in.unwrap_or(likeliest);
            members.push(seen.start.unwrap_or(Sighting::unknown_start(node)));
        }
        members
    }
}
