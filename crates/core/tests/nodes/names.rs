//! Names that get a second source while nodes are out of touch.

mod apart;
mod book;
mod growth;
mod later;
mod lost;
mod pages;
mod released;
mod sources;
mod verdicts;

use corvid_core::ids::{Hash, PlanId, TaskId};
use corvid_core::io::{Command, Order, Sealing};
use corvid_core::node::inspect::flagged_names;
use corvid_core::node::inspect::{Stage, Unreadable, Wait};
use corvid_core::plan::BlockDef;
use corvid_core::time::{MINUTE, SECOND};

use crate::bench::{Bench, NODES};
use crate::{block, plan};

const MAP: &str = "map/1";
const HOMES: [usize; 2] = [0, 5];

fn map(arg: &str) -> BlockDef {
    BlockDef { args: vec![arg.into()], ..block("map", 1, &[], false) }
}

fn task(plan: PlanId, index: u32) -> TaskId {
    TaskId { plan, index }
}

fn read(bench: &Bench, node: usize, name: &str) -> Result<Hash, Unreadable> {
    bench.hosts[node].node.inspect(0).choose(name, None).map(|copy| copy.item.blob.hash)
}

fn stage(bench: &Bench, task: TaskId) -> Stage {
    let state = bench.hosts[0].node.inspect(bench.now).plan_state(task.plan).unwrap();
    state.stages(task.alone()).next().unwrap().1
}

fn near(node: usize, block: BlockDef) -> BlockDef {
    BlockDef { near: Some(format!("node-{node}")), ..block }
}

fn pass(bench: &mut Bench, hours: u64) {
    for _ in 0..hours * 12 {
        bench.wait(5 * MINUTE);
        bench.drain();
    }
}

fn order(bench: &mut Bench, task: TaskId, order: Order) {
    bench.command(0, Command::Order { plan: task.plan, tasks: vec![task.alone()], order }).unwrap();
}

/// Has the name deleted on the first so many nodes, and restarts them.
fn release(bench: &mut Bench, name: &str, nodes: usize) {
    bench.command(0, Command::Release { prefixes: vec![], names: vec![name.into()] }).unwrap();
    assert!(
        bench.run_until_full(
            |bench| (0..nodes).all(|it| bench.hosts[it].node.locate(name).is_none())
        )
    );
    for node in 0..nodes {
        bench.restart(node, bench.hosts[node].disk.clone());
    }
    bench.link_among(0..nodes);
}

/// Has each half of the fleet accept the first task of a plan of its own.
fn split_fleet(first: Vec<BlockDef>, second: Vec<BlockDef>) -> (Bench, [PlanId; 2]) {
    let mut bench = Bench::new();
    bench.link_among(0..3);
    bench.link_among(3..6);
    let plans = [bench.submit(0, &plan(0..3, first)), bench.submit(5, &plan(3..6, second))];
    assert!(bench.run_until(|bench| plans.iter().all(|&id| bench.finals.contains(&task(id, 0)))));
    (bench, plans)
}

#[test]
fn a_name_with_two_accepted_hashes_is_flagged_and_unreadable_on_every_node() {
    let (mut bench, plans) = split_fleet(vec![map("old")], vec![map("new")]);
    let hashes = plans.map(|id| bench.accepted[&task(id, 0)].hash);
    bench.link_all();
    let flags = |bench: &Bench, node: usize| {
        let view = bench.hosts[node].node.inspect(0);
        view.has_flag(MAP) && flagged_names(&view.plan_states(), &view.catalog(), "", 10) == [MAP]
    };
    assert!(bench.run_until(|bench| {
        (0..NODES).all(|node| flags(bench, node))
            && HOMES.iter().all(|&home| read(bench, home, MAP) == Err(Unreadable::Ambiguous))
    }));
    for node in 0..NODES {
        bench.restart(node, bench.hosts[node].disk.clone());
        assert!(read(&bench, node, MAP).is_err(), "node {node}");
        let view = bench.hosts[node].node.inspect(0);
        for plan in view.plan_states() {
            assert_eq!(plan.progress().flagged, 1, "node {node}");
            assert!(view.sides(MAP).iter().any(|side| side.plan == Some(plan.id)), "node {node}");
        }
    }
    for (home, hash) in HOMES.into_iter().flat_map(|home| hashes.map(|hash| (home, hash))) {
        let view = bench.hosts[home].node.inspect(0);
        assert_eq!(view.choose(MAP, Some(&hash.to_string())).unwrap().item.blob.hash, hash);
    }
}

#[test]
fn a_node_that_hears_of_a_second_acceptance_serves_the_name_again_once_both_agree() {
    let (mut bench, plans) = split_fleet(vec![map("same")], vec![map("same")]);
    let hash = bench.accepted[&task(plans[0], 0)].hash;
    bench.link(0, 5);
    while bench.deliver(0, 5) | bench.deliver(5, 0) {}
    assert_eq!(read(&bench, 5, MAP), Ok(hash), "clients have just been told that it is final");
    let later = bench.hosts[5].node.inspect(bench.now + 10 * MINUTE).choose(MAP, None).err();
    assert_eq!(later, Some(Unreadable::Uncompared));
    assert!(bench.run_until(|bench| HOMES.iter().all(|&home| read(bench, home, MAP) == Ok(hash))));
    assert!(!bench.hosts[5].node.inspect(0).is_flagged(task(plans[1], 0)));
}

#[test]
fn a_wrong_run_of_a_twin_plan_is_outvoted_and_the_name_keeps_one_hash() {
    let mut bench = Bench::new();
    bench.link_among(0..4);
    let here = |node: &str| BlockDef { near: Some(node.into()), ..map("same") };
    let first = task(bench.submit(0, &plan(0..4, vec![here("node-0")])), 0);
    assert!(bench.run_until(|bench| bench.finals.contains(&first)));
    // Its witnesses are out of its reach until node 0 has seen both results.
    let second = task(bench.submit(5, &plan(1..5, vec![here("node-5")])), 0);
    assert!(bench.finish(5, true));
    for peer in 1..4 {
        bench.cut(0, peer);
    }
    bench.link(0, 5);
    assert!(bench.run_until(|bench| bench.hosts[5].node.inspect(0).is_flagged(second)));
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&second)));
    assert_eq!(bench.accepted[&second].hash, bench.accepted[&first].hash);
}

#[test]
fn a_task_is_built_on_its_own_plan_s_result_wherever_it_runs() {
    // Each route waits for raw data that turns up in the other half, beside the other plan's map.
    let route = |name, raw| block(name, 1, &[raw, "map/{i}"], false);
    let (mut bench, plans) = split_fleet(
        vec![map("old"), route("east", "raw/east")],
        vec![map("new"), route("west", "raw/west")],
    );
    bench.put(5, "raw/east", "east");
    bench.put(0, "raw/west", "west");
    bench.link_all();
    assert!(bench.run_until(|bench| plans.iter().all(|&id| bench.finals.contains(&task(id, 1)))));
    for id in plans {
        let own = (MAP.into(), bench.accepted[&task(id, 0)].hash);
        assert_eq!(bench.accepted[&task(id, 1)].inputs[1], own);
    }
}

#[test]
fn withdrawing_either_of_two_equal_results_withdraws_the_name() {
    for withdrawn in 0..2 {
        let (mut bench, plans) = split_fleet(vec![map("same")], vec![map("same")]);
        bench.link_all();
        assert!(bench.run_until(|bench| bench.hosts[0].node.inspect(0).sides(MAP).len() == 2
            && read(bench, 0, MAP).is_ok()));
        let order = Order::Withdraw { reason: "bad build".into(), successor: None };
        let tasks = vec![task(plans[withdrawn], 0).alone()];
        bench.command(0, Command::Order { plan: plans[withdrawn], tasks, order }).unwrap();
        let view = bench.hosts[0].node.inspect(0);
        assert!(view.withdrawal_of(&view.choose(MAP, None).unwrap()).is_some());
    }
}

#[test]
fn a_skipped_task_does_not_void_another_plan_s_result() {
    let mut bench = Bench::new();
    let skipped = bench.submit(5, &plan(2..6, vec![block("map", 1, &["raw/none/1"], false)]));
    bench
        .command(
            5,
            Command::Seal(Sealing { prefix: "raw/none/".into(), empty: true, partial: true }),
        )
        .unwrap();
    let route = BlockDef { gather: true, ..block("route", 1, &["raw/late", MAP], false) };
    let id = bench.submit(0, &plan(0..4, vec![map(""), route]));
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 0))));
    assert!(bench.hosts[0].node.ledger().task(task(skipped, 0)).unwrap().skipped());
    bench.put(0, "raw/late", "late");
    assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 1))));
    assert_eq!(bench.accepted[&task(id, 1)].inputs.len(), 2);
}

/// Submits a plan that reads the name, and gives what its task has come to after two days.
fn build_on(bench: &mut Bench, name: &str) -> Option<Wait> {
    bench.link_all();
    bench.run_until(|_| false);
    let reader = BlockDef { near: Some("node-0".into()), ..block("route", 1, &[name], false) };
    let route = task(bench.submit(0, &plan(0..4, vec![reader])), 0);
    let accepted = bench.run_until(|bench| bench.finals.contains(&route));
    (!accepted).then(|| bench.hosts[0].node.inspect(0).wait(route))
}

#[test]
fn a_third_plan_builds_on_a_name_only_if_its_two_results_agree() {
    let (mut bench, _) = split_fleet(vec![map("same")], vec![map("same")]);
    assert_eq!(build_on(&mut bench, MAP), None);
    let (mut bench, _) = split_fleet(vec![map("old")], vec![map("new")]);
    assert_eq!(build_on(&mut bench, MAP), Some(Wait::Flagged(MAP.into())));
}

#[test]
fn no_task_picks_a_side_of_raw_data_that_was_put_twice() {
    let mut bench = Bench::new();
    bench.put(0, "raw/1", "one");
    bench.put(1, "raw/1", "another");
    assert_eq!(build_on(&mut bench, "raw/1"), Some(Wait::Flagged("raw/1".into())));
}

#[test]
fn a_plan_that_makes_the_name_of_known_raw_data_is_refused() {
    let mut bench = Bench::new();
    bench.put(0, "map/2", "by hand");
    bench.put(0, "other", "other");
    // The node has more names than the first plan, and fewer than the second.
    for tasks in [2, 3] {
        let plan = plan(0..4, vec![block("map", tasks, &[], false)]);
        let refusal = bench.command(0, Command::Submit(plan)).unwrap_err();
        assert!(refusal.to_string().starts_with("map/2 is raw data"), "{refusal}");
    }
}

#[test]
fn a_result_never_stands_in_for_raw_data_of_its_name() {
    for accepted_first in [false, true] {
        let mut bench = Bench::new();
        bench.put(5, MAP, "by hand");
        let id = bench.submit(0, &plan(0..4, vec![map(""), block("own", 1, &[MAP], false)]));
        bench.link_among(0..if accepted_first { 5 } else { NODES });
        assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 1))));
        assert_eq!(build_on(&mut bench, MAP), Some(Wait::Flagged(MAP.into())));
        for node in 0..NODES {
            bench.restart(node, bench.hosts[node].disk.clone());
            assert!(read(&bench, node, MAP).is_err(), "node {node}");
            assert!(bench.hosts[node].node.inspect(0).has_flag(MAP), "node {node}");
        }
        assert_eq!(read(&bench, 0, "own/1"), Err(Unreadable::BuiltOnFlagged));
    }
}

#[test]
fn a_flag_reaches_what_was_built_on_it_in_any_plan_and_nothing_else() {
    let mut bench = Bench::new();
    bench.link_among(0..5);
    for k in 1..=2 {
        bench.put(0, &format!("raw/{k}"), "one");
    }
    let first = vec![block("a", 2, &["raw/{i}"], false), block("b", 2, &["a/{i}"], false)];
    bench.submit(0, &plan(0..4, first));
    let later = bench.submit(0, &plan(0..4, vec![block("c", 2, &["b/{i}"], false)]));
    assert!(bench.run_until(|bench| bench.finals.len() == 6));
    bench.put(5, "raw/2", "another");
    bench.link_all();
    assert!(bench.run_until(|bench| read(bench, 0, "c/2") == Err(Unreadable::BuiltOnFlagged)));
    let view = bench.hosts[0].node.inspect(0);
    assert_eq!(view.flagged_input(task(later, 1)), Some("raw/2"));
    for name in ["a/1", "b/1", "c/1"] {
        assert!(view.is_sound(&view.choose(name, None).unwrap()), "{name}");
    }
}

#[test]
fn a_result_that_was_built_on_runs_that_differ_is_read_with_a_flag() {
    let mut bench = Bench::new();
    let checked = BlockDef { near: Some("node-0".into()), ..block("map", 1, &[], true) };
    let id = bench.submit(0, &plan(0..4, vec![checked, block("route", 1, &[MAP], false)]));
    assert!(bench.finish(0, true));
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 1))));
    let view = bench.hosts[0].node.inspect(0);
    assert!(!view.is_sound(&view.choose("route/1", None).unwrap()));
    assert!(view.is_flagged(task(id, 1)));
}

#[test]
fn a_finished_task_does_not_wait_again_when_it_is_claimed() {
    let mut bench = Bench::new();
    bench.link_among(0..2);
    bench.slow_jobs = true;
    let id =
        bench.submit(0, &plan(0..4, vec![BlockDef { near: Some("node-1".into()), ..map("") }]));
    assert!(bench.run_until(|bench| !bench.hosts[1].jobs.is_empty()));
    bench.finish(1, false);
    let stage = |bench: &Bench| bench.hosts[0].node.inspect(0).task(task(id, 0)).unwrap().stage;
    // The news of the result arrives, and its bytes do not.
    while stage(&bench) == Stage::Waiting {
        bench.wait(SECOND);
        while bench.deliver(0, 1) | bench.deliver(1, 0) {}
    }
    bench.cut(0, 1);
    bench.link(0, 2);
    assert!(
        bench.run_until(|bench| !bench.hosts[0].jobs.is_empty() || !bench.hosts[2].jobs.is_empty())
    );
    assert_eq!(stage(&bench), Stage::Local);
}

#[test]
fn a_node_with_one_side_of_a_raw_clash_does_not_serve_it() {
    let mut bench = Bench::new();
    bench.put(4, "raw/1", "one");
    bench.put(5, "raw/1", "another");
    bench.link_among(0..4);
    bench.link(0, 4);
    bench.link(1, 5);
    bench.run_until(|_| false);
    for node in 0..NODES {
        bench.restart(node, bench.hosts[node].disk.clone());
        let view = bench.hosts[node].node.inspect(0);
        assert_eq!(flagged_names(&[], &view.catalog(), "", 10), ["raw/1"], "node {node}");
        let mut makers = Vec::from_iter(view.sides("raw/1").iter().map(|side| side.node.0));
        makers.sort_unstable();
        assert!(view.has_flag("raw/1") && makers == [4, 5], "node {node}: {makers:?}");
    }
    for (node, text) in [(4, "one"), (5, "another")] {
        assert_eq!(read(&bench, node, "raw/1"), Err(Unreadable::Ambiguous));
        let hash = Hash::of(text.as_bytes()).to_string();
        assert!(bench.hosts[node].node.inspect(0).choose("raw/1", Some(&hash)).is_ok());
    }
}
