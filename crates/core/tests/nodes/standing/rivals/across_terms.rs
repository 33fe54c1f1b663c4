//! Votes on rivals while terms change, contacts break off and nodes are retired.

use corvid_core::io::Order;
use corvid_core::node::inspect::Wait;

use super::*;

/// Node 0 has the plan with the lesser id, and node 1 the other.
fn submitted_in_order() -> (Bench, [PlanId; 2]) {
    let submit = |it| submitted_apart_as(|version| file_of(version, &[&format!("map{it}")]));
    (0..).map(submit).find(|(_, plans)| plans.is_sorted()).unwrap()
}

/// A decision that one node has made alone can be lost with its disk, and does not count.
fn accepted_among(bench: &Bench, plans: &[PlanId]) -> Vec<PlanId> {
    let is_accepted = |&plan: &PlanId| {
        let task = TaskId { plan, index: 0 };
        bench.hosts.iter().any(|it| it.node.ledger().task(task).is_some_and(|cell| cell.closed))
    };
    plans.iter().copied().filter(is_accepted).collect()
}

/// The greater plan can still have the votes of nodes 1, 3 and 4 in the old term.
#[test]
fn votes_that_come_before_their_term_free_no_member_of_the_old_one() {
    let (mut bench, plans) = submitted_in_order();
    regroup(&mut bench, &[&[0, 2], &[1, 3]]);
    regroup(&mut bench, &[&[0, 5]]);
    regroup(&mut bench, &[&[3, 5]]);
    let old = bench.hosts[1].node.ledger().terms_of(plans[1]).unwrap().highest().unwrap().id;
    let voted_in = |bench: &Bench, node: usize| {
        let cell = bench.hosts[node].node.ledger().task(TaskId { plan: plans[0], index: 0 })?;
        cell.votes.iter().find(|it| it.voter.index() == node).map(|it| it.term)
    };
    assert!(voted_in(&bench, 3) > Some(old));
    regroup(&mut bench, &[&[1, 2]]);
    bench.link(1, 3);
    while bench.deliver(3, 1) | bench.deliver(1, 3) {
        assert_ne!(voted_in(&bench, 1), Some(old), "it has voted for both in one term");
    }
}

/// Each plan gets two votes, and the fifth witness carries one with that node. It is then retired, and
/// the node too, unless it `forgets`.
fn retire_the_fifth(node: usize, forgets: bool) {
    let (mut bench, plans) = submitted_in_order();
    regroup(&mut bench, &[&[0, 2], &[1, 3]]);
    let backup = bench.hosts[node].disk.clone();
    regroup(&mut bench, &[&[node, 4]]);
    assert_eq!(accepted_among(&bench, &plans), [plans[node % 2]]);
    regroup(&mut bench, &[]);
    let planner = 1 - node % 2;
    bench.command(planner, Command::Retire(NodeId(4))).unwrap();
    if forgets {
        bench.restart(node, backup);
    } else {
        bench.command(planner, Command::Retire(NodeId(node as u16))).unwrap();
    }
    let left = Vec::from_iter([0, 1, 2, 3, 5].into_iter().filter(|&it| forgets || it != node));
    (0..32).for_each(|_| regroup(&mut bench, &[&left]));
    assert_eq!(accepted_among(&bench, &plans), [plans[node % 2]], "node {node}");
}

#[test]
fn no_rival_goes_on_if_all_that_know_of_an_acceptance_are_retired() {
    (0..4).for_each(|node| retire_the_fifth(node, false));
}

#[test]
fn nor_if_one_of_them_is_retired_and_the_other_restored() {
    (0..4).for_each(|node| retire_the_fifth(node, true));
}

/// No vote is sent toward the fifth witness, but a backup has two. So the four cannot choose a plan.
#[test]
fn either_rival_can_be_accepted_after_all_of_their_voters_have_met() {
    for node in [0, 1] {
        let (mut bench, plans) = submitted_in_order();
        regroup(&mut bench, &[&[0, 2], &[1, 3]]);
        let backup = bench.hosts[node].disk.clone();
        regroup(&mut bench, &[&[0, 1, 2, 3]]);
        regroup(&mut bench, &[]);
        bench.restart(node, backup);
        regroup(&mut bench, &[&[node, 4]]);
        assert_eq!(accepted_among(&bench, &plans), [plans[node]]);
    }
}

/// A retired member holds the lesser plan up. One message then ends its term and changes a task.
#[test]
fn a_term_that_ends_frees_no_rival_before_it_is_weighed() {
    let (mut bench, plans) = submitted_in_order();
    let (plan, task) = (plans[0], TaskId { plan: plans[0], index: 0 });
    regroup(&mut bench, &[&[0, 2], &[1, 5]]);
    (0..32).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 5]]));
    (0..4).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 5]]));
    let opened = |bench: &Bench, node: usize| {
        bench.hosts[node].node.ledger().terms_of(plan).unwrap().opened().unwrap().id
    };
    let old = opened(&bench, 0);
    // The sweeps have waited only for node 4.
    bench.command(0, Command::Retire(NodeId(4))).unwrap();
    bench.drain();
    for node in [0, 1, 3, 5] {
        bench.command(node, Command::Retire(NodeId(2))).unwrap();
    }
    (1..NODES).for_each(|node| bench.cut(0, node));
    assert!(bench.run_until(|it| opened(it, 1) > old));
    let order = Command::Order { plan, tasks: vec![task.alone()], order: Order::Priority(1) };
    bench.command(1, order).unwrap();
    bench.link(0, 1);
    while opened(&bench, 0) == old {
        assert!(bench.deliver(0, 1) | bench.deliver(1, 0));
    }
    let cell = bench.hosts[0].node.ledger().task(task).unwrap();
    assert!(!cell.is_decided() && cell.votes.iter().all(|it| it.term <= old), "it backs one early");
    // Too few of the members have seen every term proposed, so they wait for word of the retired.
    for node in [2, 4] {
        bench.command(0, Command::RetireDestroyed(NodeId(node))).unwrap();
    }
    (0..4).for_each(|_| regroup(&mut bench, &[&[0, 1, 3, 5]]));
    assert_eq!(accepted_among(&bench, &plans), [plan]);
}

/// Joins random pairs, and lets a few messages through.
fn meet_briefly(bench: &mut Bench, rng: &mut StdRng) {
    for (a, b) in Vec::from_iter(bench.lanes.keys().copied()) {
        bench.cut(a, b);
    }
    bench.wait(rng.random_range(0..200) * MINUTE);
    for _ in 0..rng.random_range(1..9) {
        bench.link(rng.random_range(0..NODES), rng.random_range(0..NODES));
    }
    let lanes = Vec::from_iter(bench.lanes.keys().copied());
    for _ in (0..rng.random_range(0..150)).filter(|_| !lanes.is_empty()) {
        let (from, to) = lanes[rng.random_range(0..lanes.len())];
        if !bench.deliver(from, to) {
            bench.transfer(from, to);
            bench.wait(500);
        }
    }
}

/// With restarts, and one restore. Retired nodes go on meeting those that will have them.
fn accepted_after_broken_contacts(seed: u64, retires: bool) -> usize {
    const VERSIONS: [&str; NODES] = ["", "2", "", "2", "3", ""];
    let restart = |bench: &mut Bench, node: usize, backup: Option<_>| {
        let kind = Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap();
        kind.version = VERSIONS[node].into();
        bench.restart(node, backup.unwrap_or_else(|| bench.hosts[node].disk.clone()));
    };
    let (mut bench, mut rng) = (in_a_rollout(), StdRng::seed_from_u64(seed));
    restart(&mut bench, 4, None);
    (0..16).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4]]));
    regroup(&mut bench, &[]);
    let file = |node: usize| file_of(VERSIONS[node], &[&format!("map{seed}")]);
    let homes = [0, 1, 4].into_iter().take(2 + seed as usize % 2);
    let plans = Vec::from_iter(homes.map(|node| bench.submit(node, &file(node))));
    let victim = rng.random_range(0..NODES);
    let mut backup = Some(bench.hosts[victim].disk.clone());
    let pairs: [&[&[usize]]; 3] =
        [&[&[0, 2], &[1, 3], &[4, 5]], &[&[0, 5], &[1, 3]], &[&[0, 2], &[1, 5]]];
    regroup(&mut bench, pairs[rng.random_range(0..3)]);
    for _ in 0..14 {
        let sides = [(); NODES].map(|()| rng.random_range(0..3u8).min(1 + seed as u8 / 2 % 2));
        let groups = [0, 1, 2].map(|it| Vec::from_iter((0..NODES).filter(|&n| sides[n] == it)));
        if rng.random_bool(0.4) {
            let groups = groups.each_ref().map(Vec::as_slice);
            (0..rng.random_range(1..14)).for_each(|_| regroup(&mut bench, &groups));
        } else {
            meet_briefly(&mut bench, &mut rng);
        }
        if rng.random_bool(0.15) {
            restart(&mut bench, rng.random_range(0..NODES), None);
        } else if rng.random_bool(0.1) && backup.is_some() {
            restart(&mut bench, victim, backup.take());
        }
        for _ in (0..2).filter(|_| retires) {
            let [at, lost] = [(); 2].map(|()| rng.random_range(0..NODES));
            if at != lost && rng.random_bool(0.1) {
                bench.command(at, Command::Retire(NodeId(lost as u16))).unwrap();
            }
        }
    }
    (0..16).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4, 5]]));
    accepted_among(&bench, &plans).len()
}

#[test]
fn no_broken_contact_lets_two_of_three_rivals_be_accepted() {
    for seed in 254..262 {
        assert_eq!(accepted_after_broken_contacts(seed, false), 1, "seed {seed}");
    }
}

#[test]
fn nor_does_any_retirement() {
    let accepted = Vec::from_iter((1028..1034).map(|it| accepted_after_broken_contacts(it, true)));
    assert_eq!(accepted.iter().max(), Some(&1), "{accepted:?}");
}

#[test]
fn a_task_of_contending_rivals_names_the_nodes_that_it_waits_for() {
    let (mut bench, plans) = submitted_in_order();
    regroup(&mut bench, &[&[0, 2], &[1, 3]]);
    let wait_after_meetings = |bench: &mut Bench| {
        (0..32).for_each(|_| regroup(bench, &[&[0, 1, 2, 3, 5]]));
        let host = &bench.hosts[1];
        host.node.inspect(bench.now - host.born).wait(TaskId { plan: plans[1], index: 0 })
    };
    assert_eq!(wait_after_meetings(&mut bench), Wait::Rival(vec![NodeId(4)]));
    bench.command(2, Command::Retire(NodeId(4))).unwrap();
    assert_eq!(wait_after_meetings(&mut bench), Wait::Rival(vec![NodeId(4)]));
    bench.command(2, Command::RetireDestroyed(NodeId(4))).unwrap();
    assert_eq!(wait_after_meetings(&mut bench), Wait::Nothing);
}

#[test]
#[should_panic(expected = "they wait for it")]
fn known_issue_a_node_that_was_retired_before_both_plans_holds_neither_up() {
    let accepted_after = |retirement| {
        let mut bench = in_a_rollout();
        bench.command(0, retirement).unwrap();
        (0..16).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4]]));
        regroup(&mut bench, &[]);
        let plans = [(0, ""), (1, "2")].map(|(node, it)| bench.submit(node, &file_of(it, &[])));
        regroup(&mut bench, &[&[0, 2], &[1, 3]]);
        (0..32).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3]]));
        bench.restart(4, bench.hosts[4].disk.clone());
        (0..8).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4]]));
        accepted_among(&bench, &plans).len()
    };
    assert_eq!(accepted_after(Command::RetireDestroyed(NodeId(5))), 1);
    assert_eq!(accepted_after(Command::Retire(NodeId(5))), 1, "they wait for it");
}
