//! Every replicated value merges by union. Values are built from single facts with few choices
//! each, so that facts often collide.

use std::fmt::Debug;

use corvid_core::ids::{NameKey, NodeId, PlanId, RunId, StartId};
use corvid_core::io::Lease;
use corvid_core::ledger::copies::{Arrival, Arrived, CopyToken, PackCell};
use corvid_core::ledger::findings::{Finding, Findings};
use corvid_core::ledger::pins::PinPage;
use corvid_core::ledger::posts::{Post, Posts};
use corvid_core::ledger::runs::{Lattice, Runs, Shared};
use corvid_core::ledger::sites::{Site, Sites};
use corvid_core::ledger::task::{
    Cause, Failure, Marks, Motion, Orders, Round, Skip, TaskCell, Token, Vote, Withdrawal,
};
use corvid_core::ledger::terms::{Answer, Base, Term, TermId, Terms};
use corvid_core::ledger::timing::Timing;
use corvid_core::ledger::twins::Twins;
use corvid_core::ledger::undoing::{OrderId, Stops, Tally};
use corvid_core::ledger::values::{Header, Part, Wants};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::select;
use smallvec::smallvec;

fn joined<L: Lattice>(a: &L, b: &L) -> L {
    let mut value = a.clone();
    value.join(b);
    value
}

/// Equality is of the representation, which digests depend on, so this covers normalisation too.
fn is_lattice<L: Lattice + Debug>(fact: impl Strategy<Value = L>) {
    proptest!(crate::seeded(), |(facts in vec(vec(fact, 0..6), 3))| {
        let union = |facts: &[L]| facts.iter().fold(L::default(), |all, fact| joined(&all, fact));
        let [a, b, c] = [0, 1, 2].map(|k| union(&facts[k]));
        prop_assert_eq!(joined(&a, &b), joined(&b, &a));
        prop_assert_eq!(joined(&joined(&a, &b), &c), joined(&a, &joined(&b, &c)));
        prop_assert_eq!(&joined(&a, &a), &a);
        prop_assert_eq!(&joined(&a, &L::default()), &a);
        // The ledger stores a fact as it is when it knows nothing else of that index.
        for fact in &facts[0] {
            prop_assert_eq!(&joined(&L::default(), fact), fact);
        }
    });
}

fn node() -> impl Strategy<Value = NodeId> {
    (0..3u16).prop_map(NodeId)
}

fn start() -> impl Strategy<Value = StartId> {
    (node(), 0..2u8).prop_map(|(node, life)| StartId { node, nonce: [life; 6] })
}

fn run() -> impl Strategy<Value = RunId> {
    node().prop_map(|node| RunId { start: StartId { node, nonce: [0; 6] }, attempt: 0 })
}

fn lease() -> impl Strategy<Value = Lease> {
    (start(), 0..3u32).prop_map(|(clock, end_s)| Lease { clock, end_s })
}

fn token() -> impl Strategy<Value = Token> {
    (0..2u32, start(), 0..2u32, node(), option::of(lease())).prop_map(
        |(epoch, issuer, hop, holder, holder_end)| Token { epoch, issuer, hop, holder, holder_end },
    )
}

fn term_id() -> impl Strategy<Value = TermId> {
    (0..3u32, 0..2u8).prop_map(|(number, byte)| TermId { number, proposer: [byte; 6] })
}

fn vote() -> impl Strategy<Value = Vote> {
    (node(), run(), term_id()).prop_map(|(voter, run, term)| Vote { voter, run, term })
}

fn stops() -> impl Strategy<Value = Stops> {
    let id = || (start(), 1..3u32).prop_map(|(start, number)| OrderId { start, number });
    (0..3u8, id(), vec(id(), 0..3)).prop_map(|(kind, id, undone)| match kind {
        0 => Stops::cancel(id, undone),
        1 => Stops::retry(id, undone),
        _ => Stops::default(),
    })
}

fn orders() -> impl Strategy<Value = Orders> {
    let withdrawal = (0..2u32, "[ab]", 0..3u32).prop_map(|(revision, reason, copies_from)| {
        Withdrawal { copies_from, revision, reason, successor: None }
    });
    (
        stops(),
        option::of((0..2u32, 0..2u8)),
        option::of((0..2u32, 0..2u64)),
        option::of(withdrawal),
        proptest::sample::select(vec![Skip::NEVER, Skip::FIRST, Skip::FIRST.reversed()]),
        round(),
    )
        .prop_map(|(stops, priority, deadline, withdrawn, skip, round)| Orders {
            stops,
            priority,
            deadline,
            withdrawn,
            skip,
            round,
        })
}

pub fn task_fact() -> impl Strategy<Value = TaskCell> {
    let none = TaskCell::default;
    prop_oneof![
        1 => (run(), proptest::sample::select(vec![Timing::Unknown, Timing::Late, Timing::OnTime]))
            .prop_map(|(run, timing)| TaskCell::acceptance(run).timed(timing)),
        1 => Just(TaskCell { closed: true, ..none() }),
        1 => Just(TaskCell { closed: true, ..none() }),
        3 => (token(), lease())
            .prop_map(move |(t, lease)| TaskCell { token: Some(t), leases: [lease].into(), ..none() }),
        2 => (0..6u8, node()).prop_map(|(rank, node)| TaskCell::of_site(Site { rank, node })),
        1 => Just(TaskCell { sites: Sites::STRANDED, ..none() }),
        4 => (marked_run(), 0..2u32).prop_map(|((id, marks), epoch)| TaskCell::run(id, epoch, marks)),
        1 => run().prop_map(|id| TaskCell::run(id, 0, Marks::SHORT)),
        2 => (run(), run(), 0..3u8)
            .prop_map(move |(a, b, mismatches)| TaskCell { same: [(a, b)].into(), mismatches, ..none() }),
        4 => vote().prop_map(move |vote| TaskCell { votes: [vote].into(), ..none() }),
        2 => (vote(), 0..2u32, any::<bool>()).prop_map(move |(vote, round, binds)| {
            let run = if binds { Motion::GiveUp(round) } else { Motion::SeeDeadEnd(round) }.into();
            TaskCell { votes: [Vote { run, ..vote }].into(), ..none() }
        }),
        2 => orders().prop_map(move |orders| TaskCell { orders: Some(orders.into()), ..none() }),
    ]
}

/// A run either fails or gives a result, so the two kinds have different ids.
fn marked_run() -> impl Strategy<Value = (RunId, Marks)> {
    let marks = vec![Marks::SAVED, Marks::GROUNDED, Marks::REFUSED, Marks::PASSED_OVER];
    let result = (run(), proptest::sample::subsequence(marks, 0..=4))
        .prop_map(|(id, some)| (id, some.into_iter().fold(Marks::NONE, |all, mark| all | mark)));
    let failure = (run(), any::<[bool; 2]>()).prop_map(|(id, [excused, retried])| {
        (
            RunId { attempt: 9, ..id },
            Failure { excused, retried, ..Failure::of(Cause::Program) }.into(),
        )
    });
    prop_oneof![result, failure]
}

fn round() -> impl Strategy<Value = Round> {
    let (first, second) = (Round::default(), Round::default().retried());
    proptest::sample::select(vec![first, first.given_up(), second, second.given_up()])
}

fn header() -> impl Strategy<Value = Header> {
    (0..3u64, node(), option::of(lease())).prop_map(|(submitted, home, lease)| Header {
        leases: lease.into_iter().collect(),
        name: "plan".into(),
        submitted,
        homes: smallvec![home],
        ..Header::default()
    })
}

#[test]
fn task_cells() {
    is_lattice(task_fact());
}

#[test]
fn pack_cells() {
    let token = (0..3u32, node(), any::<bool>()).prop_map(|(number, node, retracted)| PackCell {
        top: smallvec![CopyToken { number, node, retracted }],
        ..PackCell::default()
    });
    let states = select(&[Arrived::Here, Arrived::Lost, Arrived::Evicted, Arrived::Dropped][..]);
    let arrival = (node(), 0..2u32, states).prop_map(|(node, revision, state)| PackCell {
        arrivals: smallvec![Arrival { node, revision, state }],
        ..PackCell::default()
    });
    let token = token.boxed();
    let released = (token.clone(), any::<bool>()).prop_map(|(cell, swept)| cell.release(swept));
    is_lattice(prop_oneof![6 => token, 3 => arrival, 1 => released]);
}

#[test]
fn terms() {
    let term = |id: TermId| {
        let proposer = StartId { node: NodeId(0), nonce: id.proposer };
        Term { id, proposer, seats: vec![proposer] }
    };
    is_lattice((term_id(), any::<bool>()).prop_map(move |(id, is_open)| match is_open {
        true => {
            let base = Base { term: term(id), findings: Shared::new(Findings::default()) };
            Terms { base: Some(base), ..Terms::default() }
        }
        false => Terms { proposed: vec![term(id)], ..Terms::default() },
    }));
    let answer = (0..2u32, start(), term_id());
    is_lattice(answer.prop_map(|(revision, by, to)| Answer {
        revision,
        by,
        to: Some(to),
        ..Answer::default()
    }));
    is_lattice((0..3u32, any::<bool>(), run()).prop_map(|(task, closed, run)| {
        let finding = Finding { closed, suspects: (!closed).then_some(run).into_iter().collect() };
        Findings([(PlanId([0; 8]), Runs::single(task..task + 2, finding))].into())
    }));
}

#[test]
fn cards() {
    is_lattice(header());
    is_lattice(vec(0..2u8, 0..3).prop_map(Part));
    is_lattice((0..4u32).prop_map(|index| Posts([(index, Post::Asked)].into())));
    is_lattice(
        (0..6u32, 1..3u32)
            .prop_map(|(first, count)| Twins(Vec::from_iter(Some(first..first + count)))),
    );
    is_lattice(("[ab]", 0..3u32, 0..3u32).prop_map(|(name, given, undone)| {
        PinPage([(NameKey::of(&name), Tally { given, undone })].into())
    }));
    let names = vec("[ab]".prop_map(|name| NameKey::of(&name)), 0..2);
    is_lattice((0..2u32, names).prop_map(|(revision, value)| Wants { revision, value }));
}
