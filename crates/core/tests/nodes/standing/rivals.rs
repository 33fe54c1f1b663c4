//! Two nodes that cannot talk make plans of one repeat or file, with different versions of its program.

mod across_terms;
mod unread;

use std::collections::BTreeSet;
use std::sync::Arc;

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::ledger::task::TaskCell;
use corvid_core::plan::PlanDef;
use corvid_core::time::MINUTE;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::bench::KIND;

fn cut_off_with_new_version(bench: &mut Bench) {
    Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap().version = "2".into();
    for node in [1, 3] {
        bench.restart(node, bench.hosts[node].disk.clone());
    }
    bench.link(1, 3);
}

/// The two plans of sol 20, which begins eight sols in.
fn made_twice() -> (Bench, Vec<PlanId>) {
    let mut bench = Bench::new();
    bench.link_all();
    let blocks =
        [block("mesh/{sol}", 2, &[], false), block("map/{sol}", 1, &["mesh/{sol}/{1..2}"], false)];
    let def = standing(&bench, "daily", blocks.into_iter()).def().clone();
    bench.submit(0, &def);
    bench.wait(MINUTE);
    bench.drain();
    cut_off_with_new_version(&mut bench);
    let named = |it: &Bench, node: usize, name| it.hosts[node].node.inspect(0).plans_named(name);
    let latest = named(&bench, 1, "daily-19").pop();
    bench.command(1, Command::TakeOver(latest.unwrap())).unwrap();
    let both = |it: &Bench| [named(it, 0, "daily-20"), named(it, 1, "daily-20")].concat();
    assert!(bench.run_until(|it| both(it).len() == 2));
    let plans = both(&bench);
    assert_ne!(plans[0], plans[1]);
    (bench, plans)
}

/// The new version gives other bytes.
fn work(bench: &mut Bench) {
    bench.slow_jobs = true;
    bench.wait(5 * MINUTE);
    bench.drain();
    while (0..NODES).any(|node| bench.finish(node, [1, 3].contains(&node))) {
        bench.drain();
    }
}

fn run_until(bench: &mut Bench, done: impl Fn(&Bench) -> bool) -> bool {
    let end = bench.now + 3 * SOL;
    while !done(bench) && bench.now < end {
        work(bench);
    }
    done(bench)
}

/// Runs them through random contacts, and then with all links up.
fn assert_one_wins(bench: &mut Bench, plans: &[PlanId], [name, map]: [&str; 2], seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    for _ in 0..seed {
        work(bench);
        for (a, b) in Vec::from_iter(bench.lanes.keys().copied()) {
            bench.cut(a, b);
        }
        let (a, step) = (rng.random_range(0..NODES), rng.random_range(1..NODES));
        bench.link(a, (a + step) % NODES);
    }
    bench.link_all();
    let find = |bench: &Bench, test: fn(&TaskCell) -> bool| {
        let are_all =
            |&id: &PlanId| bench.hosts.iter().all(|it| it.node.ledger().all_tasks(id, 0..3, test));
        plans.iter().copied().find(are_all)
    };
    let winner = |it: &Bench| find(it, |cell| cell.cancelled()).and(find(it, |cell| cell.closed));
    assert!(run_until(bench, |it| winner(it).is_some()), "seed {seed}");
    let winner = winner(bench).unwrap();
    let accepted = bench.accepted.keys().map(|it| it.plan).filter(|it| plans.contains(it));
    assert_eq!(BTreeSet::from_iter(accepted), [winner].into(), "seed {seed}");
    assert!(run_until(bench, |it| it.hosts[0].node.inspect(0).choose(map, None).is_ok()));
    bench.restart(1, bench.hosts[1].disk.clone());
    for node in bench.hosts.iter().map(|host| &host.node) {
        assert_eq!(
            node.ledger().tasks(winner, 0..3).find(|it| it.1.flagged()),
            None,
            "seed {seed}"
        );
        assert_eq!(node.inspect(0).plans_named(name), [winner]);
        assert_eq!(node.inspect(0).producer(map).unwrap().plan, winner);
    }
}

#[test]
fn a_repeat_that_is_made_twice_has_results_accepted_once() {
    for seed in 0..8 {
        let (mut bench, plans) = made_twice();
        if seed == 0 {
            bench.link_all();
        }
        while !run_until(&mut bench, |it| it.now > 8 * SOL + 10 * MINUTE) {}
        assert_one_wins(&mut bench, &plans, ["daily-20", "map/20/1"], seed);
    }
}

#[test]
fn so_has_a_file_that_is_submitted_twice_and_its_readers_get_those() {
    for seed in 0..16 {
        let mut bench = Bench::new();
        bench.link_all();
        let file = |name: &str, version: &str, blocks: &[BlockDef]| {
            let blocks =
                blocks.iter().map(|it| BlockDef { kind_version: version.into(), ..it.clone() });
            PlanDef { name: name.into(), ..plan(0..3 + seed as u16 % 2, blocks.collect()) }
        };
        bench.submit(0, &file("first", "", &[block("first", 1, &[], false)]));
        assert!(bench.run_until(|it| !it.accepted.is_empty()));
        cut_off_with_new_version(&mut bench);
        let blocks = [block("mesh", 2, &[], false), block("map", 1, &["mesh/{1..2}"], false)];
        let sides = [(0, ""), (1, "2")];
        let plans = sides.map(|(node, version)| bench.submit(node, &file("p", version, &blocks)));
        let readers = sides.map(|(node, version)| {
            let name = format!("route-{node}");
            let reader = file(&name, version, &[block(&name, 1, &["map/1"], false)]);
            TaskId { plan: bench.submit(node, &reader), index: 0 }
        });
        assert_one_wins(&mut bench, &plans, ["p", "map/1"], seed);
        bench.link_all();
        assert!(
            run_until(&mut bench, |it| readers.iter().all(|task| it.accepted.contains_key(task))),
            "seed {seed}"
        );
        let map = bench.hosts[0].node.inspect(0).producer("map/1").unwrap();
        for (reader, (node, version)) in readers.iter().zip(sides) {
            assert_eq!(bench.accepted[reader].inputs[0].1, bench.accepted[&map].hash);
            assert_eq!(bench.submit(node, &file("p", version, &blocks)), map.plan);
        }
    }
}

/// Five witnesses have a term, and nodes 1 and 3 the new version.
fn in_a_rollout() -> Bench {
    rollout_on(Bench::new())
}

fn rollout_on(mut bench: Bench) -> Bench {
    bench.link_all();
    let first = plan(0..5, vec![block("first", 1, &[], false)]);
    bench.submit(0, &PlanDef { name: "first".into(), ..first });
    assert!(bench.run_until(|it| !it.accepted.is_empty()));
    cut_off_with_new_version(&mut bench);
    bench
}

/// Its `mesh` can run at once, and the other tasks wait for `late`.
fn file_of(version: &str, others: &[&str]) -> PlanDef {
    let others = others.iter().map(|name| block(name, 1, &["late"], false));
    let blocks = [block("mesh", 1, &[], false)].into_iter().chain(others);
    let blocks = blocks.map(|it| BlockDef { kind_version: version.into(), ..it });
    PlanDef { name: "p".into(), ..plan(0..5, blocks.collect()) }
}

#[test]
fn a_revision_of_the_plan_that_loses_holds_for_the_winner() {
    let mut bench = in_a_rollout();
    let won = bench.submit(0, &file_of("", &["dropped"]));
    let lost = bench.submit(1, &file_of("2", &["dropped"]));
    bench.hosts[1].node.revise(0, lost, file_of("2", &["added"])).unwrap();
    assert!(run_until(&mut bench, |it| it.accepted.keys().any(|task| task.plan == won)));
    bench.link_all();
    work(&mut bench);
    for node in bench.hosts[..2].iter().map(|host| &host.node) {
        let latest = node.inspect(0).kin(won, None).unwrap().latest().unwrap();
        assert_eq!(Vec::from_iter(latest.into_iter().map(|it| it.name)), ["mesh/1", "added/1"]);
        assert!(node.inspect(0).latest("dropped/1").is_err());
        assert!(node.ledger().task(TaskId { plan: won, index: 1 }).unwrap().is_replaced());
    }
}

/// Works for 15 minutes with links only within each group.
fn regroup(bench: &mut Bench, groups: &[&[usize]]) {
    for (a, b) in Vec::from_iter(bench.lanes.keys().copied()) {
        bench.cut(a, b);
    }
    for group in groups {
        for (place, &a) in group.iter().enumerate() {
            group[..place].iter().for_each(|&b| bench.link(a, b));
        }
    }
    (0..3).for_each(|_| work(bench));
}

fn submitted_apart() -> (Bench, [PlanId; 2]) {
    submitted_apart_as(|version| file_of(version, &["map"]))
}

fn submitted_apart_as(file: impl Fn(&str) -> PlanDef) -> (Bench, [PlanId; 2]) {
    let mut bench = in_a_rollout();
    (0..16).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4]]));
    for (a, b) in Vec::from_iter(bench.lanes.keys().copied()) {
        bench.cut(a, b);
    }
    let plans = [(0, ""), (1, "2")].map(|(node, it)| bench.submit(node, &file(it)));
    (bench, plans)
}

/// Each plan gets two votes. The fifth witness then `meets` one side or stays away, and the other opens a new term.
fn split_votes(meets: bool) -> Bench {
    let (mut bench, plans) = submitted_apart();
    let lesser = usize::from(plans[1] < plans[0]);
    regroup(&mut bench, &[&[0, 2], &[1, 3]]);
    regroup(&mut bench, &[&[0, 1, 2, 3]]);
    let apart = if meets { vec![lesser, 4] } else { Vec::new() };
    (0..32).for_each(|_| regroup(&mut bench, &[&apart, &[1 - lesser, 2, 3]]));
    bench.accepted.retain(|task, _| plans.contains(&task.plan));
    bench
}

#[test]
fn a_new_term_accepts_no_rival_of_what_the_old_one_has() {
    assert_eq!(split_votes(true).accepted.len(), 1);
}

#[test]
fn after_split_votes_one_plan_goes_on_once_every_node_is_heard() {
    for meets in [true, false] {
        let mut bench = split_votes(meets);
        assert_eq!(bench.accepted.len(), usize::from(meets));
        bench.link_all();
        work(&mut bench);
        bench.put(4, "late", "late");
        assert!(run_until(&mut bench, |it| it.accepted.len() >= 2));
        let tasks = Vec::from_iter(bench.accepted.keys().copied());
        assert_eq!(tasks, [0, 1].map(|index| TaskId { index, ..tasks[0] }));
    }
}

#[test]
fn a_witness_that_hears_both_sides_at_once_accepts_one() {
    let (mut bench, plans) = submitted_apart_as(|version| {
        let mut file = file_of(version, &["map"]);
        file.blocks.remove(0);
        file
    });
    regroup(&mut bench, &[&[0, 1, 2, 3, 4]]);
    regroup(&mut bench, &[]);
    for node in [0, 1] {
        bench.put(node, "late", "late");
    }
    let accepted =
        |it: &Bench| it.accepted.keys().filter(|task| plans.contains(&task.plan)).count();
    regroup(&mut bench, &[&[0, 2], &[1, 3]]);
    regroup(&mut bench, &[&[2, 3]]);
    assert_eq!(accepted(&bench), 0);
    regroup(&mut bench, &[&[2, 4]]);
    assert_eq!(accepted(&bench), 1);
}

#[test]
fn or_once_the_absent_one_is_known_to_be_destroyed() {
    let mut bench = split_votes(false);
    bench.command(2, Command::RetireDestroyed(NodeId(4))).unwrap();
    (0..8).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 5]]));
    assert_eq!(bench.accepted.len(), 1);
}

#[test]
#[should_panic(expected = "they wait for the fifth")]
fn four_of_five_witnesses_accept_one_of_two_rivals_with_equal_bytes() {
    let (mut bench, plans) = submitted_apart();
    bench.slow_jobs = false;
    bench.link(0, 2);
    bench.link(1, 3);
    let met_at = bench.now + 15 * MINUTE;
    bench.run_until(|it| it.now >= met_at);
    bench.link_among(0..4);
    let has_accepted =
        bench.run_until(|it| it.accepted.keys().any(|task| plans.contains(&task.plan)));
    assert!(has_accepted, "they wait for the fifth");
}

/// That takes two disks that are lost together, or an earlier release.
#[test]
fn one_of_two_rivals_goes_on_though_each_was_accepted_and_stopped_the_other() {
    let (mut bench, plans) = submitted_apart_as(|version| {
        let mut file = file_of(version, &["map"]);
        file.blocks[0].inputs = vec!["early".into()];
        file
    });
    regroup(&mut bench, &[&[0, 1, 2, 3, 4]]);
    regroup(&mut bench, &[]);
    let backups = [2, 4].map(|node| (node, bench.hosts[node].disk.clone()));
    bench.put(0, "early", "early");
    regroup(&mut bench, &[&[0, 2, 4]]);
    for (node, disk) in backups {
        bench.restart(node, disk);
    }
    bench.put(1, "early", "early");
    (0..16).for_each(|_| regroup(&mut bench, &[&[1, 2, 3, 4]]));
    let accepted = |it: &Bench, index| {
        plans.iter().filter(|&&plan| it.accepted.contains_key(&TaskId { plan, index })).count()
    };
    assert_eq!(accepted(&bench, 0), 2);
    regroup(&mut bench, &[&[0, 1, 2, 3, 4, 5]]);
    bench.put(4, "late", "late");
    assert!(run_until(&mut bench, |it| accepted(it, 1) == 1), "both plans are stopped");
}

/// The fifth witness stays away until a term has opened without it. Node 5 stays away for good.
fn tie_and_let_the_fifth_return(meanwhile: impl FnOnce(&mut Bench, [PlanId; 2])) -> Bench {
    let (mut bench, plans) = submitted_apart();
    regroup(&mut bench, &[&[0, 2], &[1, 3]]);
    (0..32).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3]]));
    let terms = bench.hosts[0].node.ledger().terms_of(plans[0]).unwrap();
    assert_eq!(terms.opened().unwrap().start_of(NodeId(4)), None);
    meanwhile(&mut bench, plans);
    (0..8).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4]]));
    bench.accepted.retain(|task, _| plans.contains(&task.plan));
    bench
}

#[test]
fn split_votes_wait_for_no_absent_node_that_had_no_seat() {
    assert_eq!(tie_and_let_the_fifth_return(|_, _| ()).accepted.len(), 1);
}

/// It has voted for the lesser plan, which only node 5 knows to be accepted.
#[test]
fn a_witness_that_returns_with_an_old_disk_does_not_free_the_others() {
    let (mut bench, plans) = submitted_apart();
    let (lesser, backup) = (usize::from(plans[1] < plans[0]), bench.hosts[4].disk.clone());
    regroup(&mut bench, &[&[0, 2], &[1, 3]]);
    regroup(&mut bench, &[&[lesser, 5]]);
    regroup(&mut bench, &[&[4, 5], &[0, 1, 2, 3]]);
    let accepted = |it: &Bench| {
        Vec::from_iter(it.accepted.keys().map(|task| task.plan).filter(|it| plans.contains(it)))
    };
    assert_eq!(accepted(&bench), [plans[lesser]]);
    bench.restart(4, backup);
    (0..32).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4]]));
    assert_eq!(accepted(&bench), [plans[lesser]]);
    // It hears of both plans at once, and takes up one before the other.
    for plan in plans {
        let cell = bench.hosts[4].node.ledger().task(TaskId { plan, index: 0 }).unwrap();
        assert!(cell.votes.iter().all(|vote| vote.voter != NodeId(4)), "it backs a contender");
    }
}

#[test]
fn no_order_of_meetings_and_restarts_lets_both_be_accepted() {
    for seed in 0..12 {
        let (mut bench, plans) = submitted_apart();
        let mut rng = StdRng::seed_from_u64(seed);
        regroup(&mut bench, &[&[0, 2], &[1, 3]]);
        for _ in 0..6 {
            let (one, other): (Vec<_>, Vec<_>) = (0..NODES).partition(|_| rng.random_bool(0.4));
            (0..rng.random_range(1..12)).for_each(|_| regroup(&mut bench, &[&one, &other]));
            if rng.random_bool(0.3) {
                let node = rng.random_range(0..NODES);
                bench.restart(node, bench.hosts[node].disk.clone());
            }
        }
        (0..8).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4, 5]]));
        let accepted = bench.accepted.keys().filter(|task| plans.contains(&task.plan));
        assert_eq!(accepted.count(), 1, "seed {seed}");
    }
}
