//! A testimony says that a task is accepted, and not by which run. So it must not get ahead of that
//! run, or the loss of one node leaves the task unaccepted for good.

#[allow(dead_code)]
#[path = "nodes/bench.rs"]
mod bench;

use std::sync::Arc;

use corvid_core::fleet::Role;
use corvid_core::ids::{Hash, NodeId, TaskId};
use corvid_core::plan::{BlockDef, PlanDef};
use corvid_core::time::{HOUR, MINUTE, SECOND};

use crate::bench::{Bench, Disk, KIND, NODES};

const HOME: usize = 5;

fn plan() -> PlanDef {
    let block = BlockDef {
        name: "t".into(),
        kind: KIND.into(),
        inputs: vec!["raw/go".into()],
        near: Some("node-3".into()),
        runtime: 20 * SECOND,
        output_bytes: 1000,
        deadline: 1000 * HOUR,
        priority: 5,
        ..BlockDef::default()
    };
    let witnesses = (2..6).map(NodeId).collect();
    PlanDef { name: "plan".into(), witnesses, blocks: vec![block], ..PlanDef::default() }
}

fn is_closed(bench: &Bench, node: usize, task: TaskId) -> bool {
    bench.hosts[node].node.ledger().task(task).is_some_and(|cell| cell.closed)
}

fn is_decided(bench: &Bench, node: usize, task: TaskId) -> bool {
    bench.hosts[node].node.ledger().task(task).is_some_and(|cell| cell.is_decided())
}

fn cut_all(bench: &mut Bench) {
    for (a, b) in Vec::from_iter(bench.lanes.keys().copied()) {
        bench.cut(a, b);
    }
}

/// Only the home and the `decider` know that the task is decided, and only one other node of a term that it has
/// proposed while the home was away. The nodes before the `first` have met nobody.
fn accepted_behind_a_proposal(
    bench: Bench,
    first: usize,
    decider: usize,
) -> (Bench, TaskId, usize) {
    let (mut bench, task, proposer) = proposed_without_the_home(bench, first);
    accept_on_the_home(&mut bench, task, "raw/go", decider);
    (bench, task, proposer)
}

fn proposed_without_the_home(mut bench: Bench, first: usize) -> (Bench, TaskId, usize) {
    bench.link_among(first..NODES);
    let task = TaskId { plan: bench.submit(HOME, &plan()), index: 0 };
    bench.run_until(|_| false);
    for peer in 0..NODES {
        bench.cut(HOME, peer);
    }
    let proposer = |bench: &Bench| {
        let terms = |node: usize| bench.hosts[node].node.ledger().terms_of(task.plan).unwrap();
        (first..HOME).find(|&node| !terms(node).proposed.is_empty())
    };
    while proposer(&bench).is_none() {
        bench.drain();
        bench.wait(MINUTE);
        assert!(bench.now < 200 * HOUR, "no term is proposed");
    }
    let proposer = proposer(&bench).unwrap();
    cut_all(&mut bench);
    (bench, task, proposer)
}

/// Who decides, and after how many messages a contact ends. If node 4 decides, the home closes the task.
fn cases(messages: usize) -> impl Iterator<Item = (usize, usize)> {
    [HOME, 4].into_iter().flat_map(move |decider| (0..messages).map(move |it| (decider, it)))
}

fn accept_on_the_home(bench: &mut Bench, task: TaskId, input: &str, decider: usize) {
    bench.link(3, if decider == HOME { 4 } else { HOME });
    bench.put(3, input, "go");
    let votes = |bench: &Bench| bench.hosts[3].node.ledger().task(task).unwrap().votes.len();
    assert!(bench.run_until(|bench| votes(bench) == 2));
    cut_all(bench);
    bench.link(3, decider);
    while !is_decided(bench, decider, task) {
        assert!(bench.deliver(3, decider) || bench.deliver(decider, 3));
    }
    cut_all(bench);
    assert!((0..NODES).all(|node| node == decider || !is_decided(bench, node, task)));
    if decider != HOME {
        bench.link(decider, HOME);
        while !is_closed(bench, HOME, task) {
            assert!(bench.deliver(decider, HOME) || bench.deliver(HOME, decider));
        }
        cut_all(bench);
    }
    assert!((0..HOME).all(|node| !is_closed(bench, node, task)));
}

#[test]
fn a_task_is_accepted_though_its_home_is_lost_as_it_testifies() {
    for (decider, heard) in cases(12) {
        let (mut bench, task, proposer) = accepted_behind_a_proposal(Bench::new(), 0, decider);
        // The contact ends after so many of the proposer's messages.
        bench.link(proposer, HOME);
        for _ in 0..heard {
            bench.deliver(proposer, HOME);
            bench.wait(MINUTE);
            while bench.deliver(HOME, proposer) {}
        }
        bench.restart(HOME, Disk::new());
        bench.link_all();
        let is_final = bench.run_until(|bench| bench.finals.contains(&task));
        assert!(is_final, "after {heard} messages the task is closed, but never final");
    }
}

const STRANGER: usize = 0;

fn large_fleet_with_a_stranger() -> Bench {
    let mut bench = Bench::in_a_large_fleet();
    // A lander would take a rover's plans as soon as they met.
    let specs = &mut Arc::make_mut(&mut bench.fleet).nodes;
    (specs[STRANGER].role, specs[NODES + 1].role) = (Role::Rover, Role::Lander);
    for node in 0..NODES {
        bench.restart(node, Disk::new());
    }
    bench
}

/// The home loses its disk once the stranger has `heard` so many messages.
fn testify_to_the_stranger_and_go(bench: &mut Bench, task: TaskId, proposer: usize, heard: usize) {
    let has_proposal = |bench: &Bench| {
        !bench.hosts[HOME].node.ledger().terms_of(task.plan).unwrap().proposed.is_empty()
    };
    bench.link(proposer, HOME);
    while !has_proposal(bench) {
        assert!(bench.deliver(proposer, HOME) || bench.deliver(HOME, proposer));
    }
    cut_all(bench);
    assert!(!is_decided(bench, proposer, task));
    bench.wait(MINUTE);
    bench.link(STRANGER, HOME);
    for _ in 0..heard {
        _ = bench.deliver(HOME, STRANGER) || bench.deliver(STRANGER, HOME);
    }
    bench.restart(HOME, Disk::new());
}

/// The stranger asks for the plan's tasks a round trip after it is sent the testimony.
#[test]
fn so_it_is_in_a_large_fleet_if_only_a_stranger_to_its_plan_hears_the_testimony() {
    for (decider, heard) in cases(24) {
        let bench = large_fleet_with_a_stranger();
        let (mut bench, task, proposer) = accepted_behind_a_proposal(bench, 1, decider);
        testify_to_the_stranger_and_go(&mut bench, task, proposer, heard);
        bench.link_among(0..HOME);
        bench.run_until(|bench| is_closed(bench, proposer, task));
        bench.link_all();
        let is_final = bench.run_until(|bench| bench.finals.contains(&task));
        assert!(is_final, "after {heard} messages the task is closed, but never final");
    }
}

#[test]
fn and_if_the_proposer_does_not_know_the_plan_either() {
    for (decider, heard) in cases(24) {
        let (mut bench, _, proposer) = proposed_without_the_home(large_fleet_with_a_stranger(), 1);
        let mut later = PlanDef { name: "later".into(), ..plan() };
        (later.blocks[0].name, later.blocks[0].inputs) = ("u".into(), vec!["raw/u".into()]);
        // Only a large definition travels apart from its header.
        let noise = |k: u32| Hash::of(&k.to_le_bytes()).to_string();
        later.blocks.push(BlockDef {
            name: "v".into(),
            inputs: vec!["never".into()],
            ..later.blocks[0].clone()
        });
        for (block, first) in later.blocks.iter_mut().zip([0, 700]) {
            block.args = vec![(first..first + 700).map(noise).collect()];
        }
        let task = TaskId { plan: bench.submit(HOME, &later), index: 0 };
        bench.link(3, HOME);
        assert!(bench.run_until(|it| it.hosts[3].node.ledger().task(task).is_some()));
        cut_all(&mut bench);
        accept_on_the_home(&mut bench, task, "raw/u", decider);
        testify_to_the_stranger_and_go(&mut bench, task, proposer, heard);
        bench.link_among(0..3);
        let end = bench.now + HOUR;
        bench.run_until(|bench| bench.now >= end);
        bench.link_all();
        let is_final = bench.run_until(|bench| bench.finals.contains(&task));
        assert!(is_final, "after {heard} messages the task is closed, but never final");
    }
}

/// Only the home knows that the task is decided, and that it has opened a term since.
fn accepted_as_a_term_opens() -> (Bench, TaskId) {
    let mut bench = large_fleet_with_a_stranger();
    bench.link_among(1..NODES);
    let task = TaskId { plan: bench.submit(HOME, &plan()), index: 0 };
    bench.run_until(|bench| bench.now > 3 * HOUR);
    bench.restart(1, bench.hosts[1].disk.clone());
    bench.link_among(1..NODES);
    let has_proposal = |bench: &Bench| {
        !bench.hosts[HOME].node.ledger().terms_of(task.plan).unwrap().proposed.is_empty()
    };
    while !has_proposal(&bench) {
        assert!(bench.now < 4 * HOUR, "no term is proposed");
        if !(bench.deliver(1, HOME) || bench.deliver(HOME, 1)) {
            bench.wait(SECOND);
        }
    }
    // Three others vote before the proposal reaches them, and none of them hears all three votes.
    bench.put(3, "raw/go", "go");
    let has_voted = |bench: &Bench, node: usize| {
        let cell = bench.hosts[node].node.ledger().task(task).unwrap();
        cell.votes.iter().any(|vote| vote.voter.index() == node)
    };
    while !has_voted(&bench, 4) {
        assert!(bench.now < 4 * HOUR, "the result is not saved");
        bench.wait(SECOND);
        _ = bench.deliver(4, 3)
            | bench.finish(3, false)
            | bench.deliver(3, 4)
            | bench.transfer(3, 4);
    }
    for voter in [3, 2] {
        bench.wait(MINUTE);
        while bench.deliver(4, voter) {}
    }
    bench.wait(MINUTE);
    // They hear only what the home has sent before it counts their votes.
    let sent = Vec::from_iter((1..HOME).map(|peer| (peer, bench.underway(HOME, peer).0)));
    for peer in 1..HOME {
        while bench.deliver(peer, HOME) {}
    }
    assert!(is_decided(&bench, HOME, task) && has_proposal(&bench));
    for (peer, messages) in sent {
        for _ in 0..messages {
            bench.deliver(HOME, peer);
        }
    }
    bench.wait(MINUTE);
    for peer in 1..HOME {
        while bench.deliver(peer, HOME) {}
    }
    assert!(!has_proposal(&bench), "the term does not open");
    cut_all(&mut bench);
    assert_eq!(Vec::from_iter((0..NODES).filter(|&it| is_decided(&bench, it, task))), [HOME]);
    (bench, task)
}

#[test]
fn or_if_only_that_stranger_hears_of_a_term_which_the_home_has_opened() {
    for heard in 0..24 {
        let (mut bench, task) = accepted_as_a_term_opens();
        bench.wait(MINUTE);
        bench.link(STRANGER, HOME);
        for _ in 0..heard {
            _ = bench.deliver(HOME, STRANGER) || bench.deliver(STRANGER, HOME);
        }
        bench.restart(HOME, Disk::new());
        for peer in 1..HOME {
            // With its seat, it would count the old term's votes as the stranger brings them.
            bench.restart(peer, bench.hosts[peer].disk.clone());
            bench.link(STRANGER, peer);
            bench.drain();
            bench.cut(STRANGER, peer);
        }
        bench.link_all();
        let is_final = bench.run_until(|bench| is_closed(bench, HOME, task));
        assert!(is_final, "after {heard} messages the task is closed, but never final");
    }
}
