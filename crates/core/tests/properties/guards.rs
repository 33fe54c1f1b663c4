//! No cell makes the rules trip a guard, and each wrong act does.

use corvid_core::ids::{NodeId, RunId, StartId};
use corvid_core::ledger::clocks::Clocks;
use corvid_core::ledger::copies::{CopyToken, PackCell};
use corvid_core::ledger::guards::*;
use corvid_core::ledger::runs::{Lattice, Shared};
use corvid_core::ledger::task::{Marks, Motion, TaskCell, Vote};
use corvid_core::ledger::terms::{Base, Term, TermId, Terms};
use corvid_core::ledger::voting::Voter;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::cells::task_fact;

const ME: StartId = start(0);
const TERM: TermId = TermId { number: 1, proposer: [0; 6] };

const fn start(node: u16) -> StartId {
    StartId { node: NodeId(node), nonce: [0; 6] }
}

fn run(node: u16) -> RunId {
    RunId { start: start(node), attempt: 0 }
}

fn vote(run: RunId) -> Vote {
    Vote { voter: ME.node, run, term: TERM }
}

fn voted(run: RunId) -> TaskCell {
    TaskCell { votes: [vote(run)].into(), ..TaskCell::default() }
}

fn seating(nodes: &[u16]) -> Terms {
    let term = Term { id: TERM, proposer: ME, seats: nodes.iter().copied().map(start).collect() };
    let base = Base { term, findings: Shared::new(Default::default()) };
    Terms { base: Some(base), ..Terms::default() }
}

/// Some of its facts are only appended, which leaves lists that are unsorted and contradict themselves.
fn unruly_cell() -> impl Strategy<Value = TaskCell> {
    let fact = prop_oneof![
        6 => task_fact(),
        2 => (0..3u16).prop_map(|node| TaskCell::run(run(node), 0, Marks::SAVED | Marks::GROUNDED)),
        2 => (0..3u16).prop_map(|node| voted(run(node))),
        1 => Just(voted(Motion::GiveUp(0).into())),
    ];
    vec((fact, any::<bool>()), 0..12).prop_map(|facts| {
        let mut cell = TaskCell::default();
        for (fact, _) in facts.iter().filter(|(_, is_joined)| *is_joined) {
            cell.join(fact);
        }
        for (fact, _) in facts.into_iter().filter(|(_, is_joined)| !is_joined) {
            cell.votes.extend(fact.votes);
            cell.runs.extend(fact.runs);
            cell.same.extend(fact.same);
            cell.leases.extend(fact.leases);
        }
        cell
    })
}

#[test]
fn no_task_cell_trips_a_guard() {
    proptest!(crate::seeded(), |(cell in unruly_cell(), others in vec(0..3u16, 0..3), now in 0..9_000u64)| {
        let terms = seating(&[&others[..], &[0]].concat());
        let (term, voter) = (terms.opened().unwrap(), Voter { node: ME.node, term: TERM });
        let votes = [
            cell.vote(voter, None, false),
            cell.vote_to_give_up(voter, term, None, true),
            cell.word_without_seat(ME.node, term),
        ];
        for vote in votes.into_iter().flatten() {
            assert_may_vote(&cell, &terms, ME, vote);
        }
        if let Some(run) = cell.verdict(term, None) {
            assert_is_carried(&cell, &terms, Motion::Accept(run));
        }
        if cell.verdict_of_failure(term, None).is_some() {
            assert_is_carried(&cell, &terms, Motion::GiveUp(cell.round().number()));
        }
        let mut clocks = Clocks::new(ME, 0);
        for lease in &cell.leases {
            clocks.notice(lease.clock, 0);
        }
        if let Some(fact) = clocks.claim(&cell, clocks.lease(0, now), now) {
            assert_may_claim(&cell, &fact, &clocks, now);
        }
        if let Some(fact) = clocks.hand_off(&cell, NodeId(1), now) {
            assert_may_hand_off(&cell, &fact, ME.node);
        }
    });
}

fn pack_cell(tokens: &[(u16, bool)]) -> PackCell {
    let token = |&(node, retracted)| CopyToken { number: 0, node: NodeId(node), retracted };
    PackCell { top: tokens.iter().map(token).collect(), ..PackCell::default() }
}

#[test]
fn no_pack_cell_trips_a_guard() {
    proptest!(crate::seeded(), |(tokens in vec((0..3u16, any::<bool>()), 0..5))| {
        let cell = pack_cell(&tokens);
        if cell.acknowledgments(ME.node, |_| false).is_some() {
            assert_may_evict(&cell, ME.node);
        }
    });
}

#[test]
#[should_panic = "evicts on"]
fn a_keeper_that_evicts_is_stopped() {
    assert_may_evict(&pack_cell(&[(0, false), (1, false)]), ME.node);
}

#[test]
#[should_panic = "without a seat"]
fn a_later_start_that_votes_is_stopped() {
    let later = StartId { nonce: [1; 6], ..ME };
    assert_may_vote(&TaskCell::default(), &seating(&[0, 1, 2]), later, vote(run(1)));
}

#[test]
#[should_panic = "a second result"]
fn a_second_vote_is_stopped() {
    assert_may_vote(&voted(run(1)), &seating(&[0, 1, 2]), ME, vote(run(2)));
}

#[test]
#[should_panic = "no majority"]
fn a_verdict_of_half_the_seats_is_stopped() {
    assert_is_carried(&voted(run(1)), &seating(&[0, 1]), Motion::Accept(run(1)));
}

fn minted_elsewhere() -> (Clocks, TaskCell) {
    let other = Clocks::new(start(1), 0);
    let cell = other.mint(NodeId(1), other.lease(60_000, 0), 0);
    (other, cell)
}

#[test]
#[should_panic = "before a lease's end"]
fn an_early_claim_is_stopped() {
    let (clocks, cell) = minted_elsewhere();
    let fact = clocks.claim(&cell, clocks.lease(0, 90_000), 90_000).unwrap();
    assert_may_claim(&cell, &fact, &clocks, 60_000);
}

#[test]
#[should_panic = "another's token"]
fn a_handoff_by_a_bystander_is_stopped() {
    let (clocks, cell) = minted_elsewhere();
    assert_may_hand_off(&cell, &clocks.hand_off(&cell, NodeId(2), 0).unwrap(), ME.node);
}
