//! A gather gives what it can at set times, and still runs in full.

use corvid_core::io::{Command, Order, Reply};
use corvid_core::node::inspect::{EditionReport, Stage};
use corvid_core::plan::{BlockDef, BlockKey, Editions, PlanDef};
use corvid_core::time::{HOUR, MINUTE, Millis};

use crate::bench::{Bench, NODES};
use crate::{block, plan};

fn gather(name: &str, inputs: &[&str], at: &[Millis], least_percent: u8) -> BlockDef {
    let keys = [BlockKey::Editions(Editions { at: at.into(), least_percent })].into();
    BlockDef { gather: true, keys, ..block(name, 1, inputs, false) }
}

/// Each rover makes a tile of its frame.
fn survey(rest: Vec<BlockDef>) -> PlanDef {
    let tile = |rover| BlockDef {
        name: format!("tile/{rover}"),
        ..block("", 1, &[&format!("raw/node-{rover}")], false)
    };
    plan(0..4, (2..NODES).map(tile).chain(rest).collect())
}

fn morning_map() -> PlanDef {
    let map = gather("map", &["tile/{2..5}"], &[HOUR, 2 * HOUR], 0);
    survey(vec![
        map,
        block("route", 1, &["map/1"], false),
        block("both", 1, &["map/1", "tile/5"], false),
    ])
}

/// The last rover is cut off.
fn given(plan: &PlanDef) -> Bench {
    let mut bench = Bench::new();
    bench.link_among(0..NODES - 1);
    bench.submit(0, plan);
    for rover in 2..NODES {
        bench.put(rover, &format!("raw/node-{rover}"), "frame");
    }
    bench
}

fn run_to(bench: &mut Bench, end: Millis) {
    while bench.now < end {
        bench.wait(MINUTE);
        bench.drain();
    }
}

fn editions(bench: &Bench, node: usize, name: &str) -> Vec<EditionReport> {
    bench.hosts[node].node.inspect(0).editions(name)
}

fn summary(bench: &Bench, node: usize, name: &str) -> Vec<(Stage, u32, String)> {
    let reports = editions(bench, node, name).into_iter();
    reports.map(|it| (it.stage, it.has, it.lacks.join(" "))).collect()
}

#[test]
fn an_edition_lacks_the_absent_rover_and_the_full_map_follows_its_return() {
    let mut bench = given(&morning_map());
    run_to(&mut bench, HOUR - MINUTE);
    assert_eq!(editions(&bench, 0, "map/1"), []);
    run_to(&mut bench, HOUR + 20 * MINUTE);
    let expected = [(Stage::Accepted, 3, "tile/5".to_owned())];
    assert_eq!(summary(&bench, 0, "map/1"), expected);
    assert_eq!(summary(&bench, 0, "route/1"), expected);
    assert_eq!(editions(&bench, 0, "both/1"), [], "it would wait for ever");

    // Neither a restart nor the second time has anything to add.
    bench.restart(0, bench.hosts[0].disk.clone());
    bench.link_among(0..NODES - 1);
    run_to(&mut bench, 3 * HOUR);
    assert_eq!(summary(&bench, 0, "map/1"), expected);

    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.len() == 7 + 2));
    let widths = Vec::from_iter(bench.accepted.values().map(|outcome| outcome.inputs.len()));
    assert!(widths.contains(&3) && widths.contains(&4), "{widths:?}");
    let ledger = bench.hosts[0].node.ledger();
    assert!(bench.finals.iter().all(|&task| !ledger.task(task).unwrap().flagged()));
}

#[test]
fn a_lander_stands_in_for_a_home_that_is_lost_five_minutes_before() {
    let mut bench = given(&morning_map());
    run_to(&mut bench, HOUR - 5 * MINUTE);
    for peer in 1..NODES {
        bench.cut(0, peer);
    }
    run_to(&mut bench, HOUR + 20 * MINUTE);
    assert_eq!(summary(&bench, 1, "map/1"), [(Stage::Accepted, 3, "tile/5".to_owned())]);
    let name = &editions(&bench, 1, "map/1")[0].name;
    assert!(bench.hosts[1].node.inspect(0).choose(name, None).is_ok());
    // The home was only cut off, and has made one too.
    assert_ne!(editions(&bench, 0, "map/1")[0].name, *name);
}

#[test]
fn a_home_that_was_off_makes_up_for_only_the_latest_time() {
    let mut bench = given(&morning_map());
    run_to(&mut bench, HOUR / 2);
    let disk = bench.hosts[0].disk.clone();
    bench.now += 2 * HOUR;
    bench.restart(0, disk);
    bench.link_among(0..NODES - 1);
    run_to(&mut bench, 3 * HOUR);
    assert_eq!(summary(&bench, 0, "map/1"), [(Stage::Accepted, 3, "tile/5".to_owned())]);
}

#[test]
fn a_gather_of_gathers_counts_their_inputs_and_too_few_give_no_edition() {
    let mut bench = given(&survey(vec![
        gather("north", &["tile/{2,3}"], &[], 0),
        gather("south", &["tile/{4,5}"], &[], 0),
        gather("basin", &["north/1", "south/1"], &[HOUR], 0),
        gather("strict", &["tile/{2..5}"], &[HOUR], 76),
    ]));
    run_to(&mut bench, HOUR + 20 * MINUTE);
    assert_eq!(summary(&bench, 0, "basin/1"), [(Stage::Accepted, 2, "tile/5".to_owned())]);
    assert_eq!(editions(&bench, 0, "north/1"), []);
    assert_eq!(editions(&bench, 0, "strict/1"), []);
}

#[test]
fn a_planner_gets_one_at_once_without_withdrawn_inputs_and_with_the_right_files() {
    let inputs = ["tile/5//a", "tile/{2,3}//b", "raw/none", "tile/4//c"];
    let map = BlockDef { gather: true, ..block("map", 1, &inputs, false) };
    let definition = survey(vec![map.with_files_apart(None).unwrap()]);
    let mut bench = given(&definition);
    let plan = bench.submit(0, &definition);
    let ask = |bench: &mut Bench, task: u32| {
        bench.hosts[0].node.make_edition(bench.now, plan, std::slice::from_ref(&(task..task + 1)))
    };
    assert!(ask(&mut bench, 4).unwrap_err().to_string().contains("too few"));
    assert!(ask(&mut bench, 0).unwrap_err().to_string().contains("gather = true"));
    run_to(&mut bench, HOUR);
    let order = Order::Withdraw { reason: "dust".into(), successor: None };
    bench
        .command(0, Command::Order { plan, tasks: std::iter::once(0..1).collect(), order })
        .unwrap();

    let Ok(Reply::Submitted { plan: id, known_before: false, .. }) = ask(&mut bench, 4) else {
        panic!()
    };
    let edition = bench.hosts[0].node.inspect(0).plan(id).unwrap().clone();
    assert_eq!(edition.inputs(0), ["tile/3", "tile/4"]);
    assert_eq!(edition.files(0), [(0, "b".into()), (1, "c".into())].into());
    assert!(matches!(ask(&mut bench, 4), Ok(Reply::Submitted { known_before: true, .. })));
}

#[test]
fn an_edition_runs_the_version_that_its_gather_names() {
    let mut bench = given(&morning_map());
    run_to(&mut bench, HOUR / 2);
    let kinds = &mut std::sync::Arc::make_mut(&mut bench.fleet).kinds;
    kinds.insert("step@".into(), kinds["step"].clone());
    kinds.get_mut("step").unwrap().version = "2".into();
    bench.restart(0, bench.hosts[0].disk.clone());
    bench.link_among(0..NODES - 1);
    run_to(&mut bench, HOUR + 20 * MINUTE);
    let task = editions(&bench, 0, "map/1")[0].task;
    assert_eq!(
        bench.hosts[0].node.inspect(0).plan(task.plan).unwrap().block(task.index).kind_version,
        ""
    );
}

#[test]
fn an_edition_reads_no_result_that_may_yet_be_refused() {
    let mut bench = Bench::new();
    // One witness alone accepts nothing.
    bench.link(0, 4);
    let plan = bench.submit(0, &morning_map());
    bench.put(4, "raw/node-4", "frame");
    assert!(bench.run_until(|it| {
        it.hosts[0].node.inspect(0).choose("tile/4", None).is_ok_and(|it| it.provisional())
    }));
    let made = bench.hosts[0].node.make_edition(bench.now, plan, std::slice::from_ref(&(4..5)));
    assert!(made.unwrap_err().to_string().contains("too few"));
}

#[test]
fn an_edition_leaves_out_an_accepted_result_that_a_late_run_contradicts() {
    let mut bench = Bench::new();
    bench.link_all();
    let tile = BlockDef { near: Some("node-5".into()), ..block("tile", 1, &[], false) };
    let map = gather("map", &["tile/1", "raw/none"], &[], 0);
    bench.slow_jobs = true;
    let id = bench.submit(0, &plan(0..4, vec![tile, map]));
    assert!(bench.run_until(|it| !it.hosts[5].jobs.is_empty()));
    (0..NODES).for_each(|peer| bench.cut(5, peer));
    bench.finish(5, true);
    bench.slow_jobs = false;
    assert!(bench.run_until(|it| it.accepted.len() == 1));
    bench.link_all();
    assert!(bench.run_until(|it| {
        it.hosts[0].node.inspect(0).choose("tile/1", None).is_ok_and(|it| it.flagged)
    }));
    let made = bench.hosts[0].node.make_edition(bench.now, id, std::slice::from_ref(&(1..2)));
    assert!(made.unwrap_err().to_string().contains("too few"));
}
