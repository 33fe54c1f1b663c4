//! Whether a term that has ended can have carried a plan, by the word of its own members.
//!
//! A base says which plans had votes, but not in which terms. A start that has seen each term proposed
//! before it opened knows them all, since a proposal travels with every term that it must end. That
//! knowledge is never stored: a start that lacks it waits for sweeps.

use std::collections::BTreeMap;

use crate::ids::{PlanId, StartId};
use crate::ledger::Ledger;
use crate::ledger::runs::Shared;
use crate::ledger::task::{Vote, is_result};
use crate::ledger::terms::{PanelId, Term, Terms};
use crate::node::acceptance::seating::Sighting;

/// A plan that outlasts more terms without an acceptance is left to the sweeps.
const MOST_TERMS: usize = 64;

/// What this start has seen of one panel.
#[derive(Debug, Default)]
pub struct Ended {
    last: Option<Shared<Terms>>,
    /// For plans that have votes and no acceptance, all terms below the open one that may have carried them.
    terms: BTreeMap<PlanId, Vec<Term>>,
}

impl Ended {
    /// Takes the panel's terms when they change. Tells whether the others need word from this start,
    /// because a term in which it sat has ended with votes for several such plans.
    pub fn note(&mut self, terms: &Shared<Terms>, me: StartId, ledger: &Ledger) -> bool {
        let (Some(last), Some(base)) = (self.last.replace(terms.clone()), &terms.base) else {
            return false;
        };
        if last.opened() == Some(&base.term) {
            return false;
        }
        let ended = Vec::from_iter(last.live().filter(|it| it.id < base.term.id).cloned());
        let unaccepted = base.findings.0.iter().filter(|(_, found)| {
            found.iter().all(|(_, finding)| !finding.closed)
                && found.iter().any(|(_, finding)| finding.suspects.iter().any(is_result))
        });
        let plans = Vec::from_iter(unaccepted.map(|(&plan, _)| plan));
        let mut before = std::mem::take(&mut self.terms);
        for &plan in plans.iter().filter(|_| last.proposed.contains(&base.term)) {
            let is_new = || {
                let oldest = last.live().next().map(|term| term.id);
                last.base.as_ref().is_none_or(|it| !it.findings.0.contains_key(&plan))
                    && votes(plan, ledger).all(|vote| Some(vote.term) >= oldest)
            };
            let earlier = before.remove(&plan).or_else(|| is_new().then(Vec::new));
            if let Some(earlier) = earlier.filter(|it| it.len() < MOST_TERMS) {
                self.terms.insert(plan, [earlier, ended.clone()].concat());
            }
        }
        plans.len() > 1 && ended.iter().any(|term| term.seats.contains(&me))
    }

    /// Forgets the terms in which the plan's voters, with all members that are unheard, lack a majority.
    /// No answer may get ahead of the votes that its start had cast.
    pub fn review(&mut self, plan: PlanId, panel: PanelId, me: StartId, ledger: &Ledger) {
        let Some(terms) = self.terms.get_mut(&plan) else { return };
        terms.retain(|term| {
            term.has_majority(|seat| {
                // Another start cannot speak for the seat, since its disk may be older than a vote.
                let answer = ledger.answer(panel, seat.node).filter(|it| it.by == seat);
                let is_heard = answer.is_some_and(|it| it.to > Some(term.id))
                    || seat == me
                    || seat == Sighting::unknown_start(seat.node);
                // A vote for the same run in a later term takes the place of the earlier.
                !is_heard
                    || votes(plan, ledger).any(|it| it.voter == seat.node && it.term >= term.id)
            })
        });
    }

    /// A term can be in the ledger before it is noted, and the one that it ended may have carried the plan.
    pub fn rules_out(&self, plan: PlanId, ledger: &Ledger) -> bool {
        let noted = self.last.as_ref().and_then(|it| it.opened());
        noted == ledger.terms_of(plan).and_then(|it| it.opened())
            && self.terms.get(&plan).is_some_and(Vec::is_empty)
    }
}

fn votes(plan: PlanId, ledger: &Ledger) -> impl Iterator<Item = &Vote> {
    let cells = ledger.tasks(plan, 0..ledger.header(plan).map_or(0, |header| header.tasks));
    cells.flat_map(|(_, cell)| &cell.votes).filter(|vote| is_result(&vote.run))
}
