//! What must hold whenever a node deletes, votes or claims.
//!
//! None of those can be taken back, so a node stops rather than do one wrongly. Each guard says its
//! rule a second time, and holds the act only against the facts from which the node chose it. So it
//! cannot be tripped by what those facts are, however old, damaged or malformed.

use super::clocks::Clocks;
use super::copies::PackCell;
use super::task::{Motion, TaskCell, Vote};
use super::terms::{Terms, majority};
use crate::ids::{NodeId, StartId};
use crate::planted::Bug;
use crate::time::Millis;

/// A copy goes only on the live tokens of two other nodes.
pub fn assert_may_evict(cell: &PackCell, me: NodeId) {
    let others = cell.top.iter().filter(|token| !token.retracted && token.node != me).count();
    // A planted bug must reach the audit, to show that the audit would catch it.
    assert!(others >= 2 || Bug::EvictOnStaleCount.is_planted(), "{me:?} evicts on {cell:?}");
}

/// A start votes only from its own seat in the highest term, and for one result of an open task.
pub fn assert_may_vote(cell: &TaskCell, terms: &Terms, me: StartId, vote: Vote) {
    let term = terms.highest().filter(|term| term.id == vote.term);
    let term = term.unwrap_or_else(|| panic!("{vote:?} is not of the highest term"));
    assert_eq!(vote.voter, me.node, "a vote in another's name");
    if let Motion::SeeDeadEnd(_) = vote.run.into() {
        // This binds nobody, and needs no seat.
        return;
    }
    assert!(term.seats.contains(&me), "{me} votes without a seat in {term:?}");
    assert!(!cell.closed && !cell.is_given_up(), "{vote:?} is on a decided task: {cell:?}");
    let earlier = || cell.binding_votes().filter(|it| it.voter == me.node && it.term >= term.id);
    assert!(
        earlier().next().is_none()
            || earlier().any(|it| cell.equals_of(it.run).contains(&vote.run))
            || Bug::VoteTwice.is_planted(),
        "{vote:?} backs a second result: {cell:?}"
    );
}

/// A task is accepted, or given up on, only by a majority of the seats of the open term.
pub fn assert_is_carried(cell: &TaskCell, terms: &Terms, motion: Motion) {
    let term = terms.opened().expect("a verdict needs an open term");
    let equals = cell.equals_of(motion.into());
    let backs = |seat: &&StartId| {
        let mut votes = cell.votes.iter().filter(|it| it.voter == seat.node && it.term == term.id);
        votes.any(|vote| equals.contains(&vote.run))
    };
    let backers = term.seats.iter().filter(backs).count();
    assert!(backers >= majority(term.seats.len()), "{motion:?} has no majority: {cell:?}");
}

/// A claim comes after every known lease, outranks the known token, and is timed by its own start.
pub fn assert_may_claim(cell: &TaskCell, fact: &TaskCell, clocks: &Clocks, now: Millis) {
    assert!(clocks.overdue(cell, now).is_some(), "a claim comes before a lease's end: {cell:?}");
    assert!(fact.token > cell.token, "{:?} does not outrank {:?}", fact.token, cell.token);
    assert!(clocks.time_left(fact, now).is_some(), "a claim has no lease of its own: {fact:?}");
}

/// Only its holder hands a token on, and that begins no epoch and extends no lease.
pub fn assert_may_hand_off(cell: &TaskCell, fact: &TaskCell, me: NodeId) {
    assert_eq!(cell.holder(), Some(me), "a handoff of another's token");
    assert!(fact.epoch() == cell.epoch() && fact.leases.is_empty(), "a handoff claims: {fact:?}");
}
