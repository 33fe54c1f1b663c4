//! A task is stuck if an input can never come, and not while it can.

use corvid_core::io::Sealing;
use corvid_core::node::inspect::Bar;
use corvid_core::plan::{Draft, Repeat};
use corvid_core::time::{HOUR, SOL};

use super::*;
use crate::known_issues::{isolate, on};

fn file(name: &str, inputs: &[&str]) -> PlanDef {
    PlanDef { name: name.into(), ..plan(0..4, vec![block(name, 1, inputs, false)]) }
}

fn pass(bench: &mut Bench) {
    let end = bench.now + 8 * HOUR;
    bench.run_until(|it| it.now >= end);
}

/// That of the plan's first task, on which two nodes must agree.
#[track_caller]
fn obstacle(bench: &Bench, plan: PlanId) -> Option<(String, Bar)> {
    let [one, other] = [0, 1].map(|node| {
        let view = bench.hosts[node].node.inspect(0);
        let state = view.with_suppliers(view.plan_state(plan).unwrap());
        assert_eq!(state.stuck_tasks().contains(&0), state.obstacle(0).is_some());
        state.obstacle(0).map(|it| (it.name, it.bar))
    });
    assert_eq!(one, other);
    one
}

#[test]
fn tasks_in_a_cycle_of_plans_are_stuck_unless_a_twin_breaks_it() {
    let mut bench = Bench::new();
    let files = [(0, "a", "b/1"), (1, "b", "a/1"), (0, "c", "a/1")];
    let plans = files.map(|(node, name, input)| bench.submit(node, &file(name, &[input])));
    bench.submit(5, &file("b", &["go"]));
    bench.link_among(0..5);
    pass(&mut bench);
    for plan in plans {
        let (name, bar) = obstacle(&bench, plan).expect("it is not stuck");
        assert!(name != "c/1" && bar == Bar::Cycle);
    }
    bench.link_all();
    pass(&mut bench);
    assert_eq!(plans.map(|plan| obstacle(&bench, plan)), [None, None, None]);
}

#[test]
fn plans_that_read_each_other_without_a_cycle_are_not() {
    let mut bench = Bench::new();
    bench.link_all();
    let blocks = vec![block("c", 1, &["b/1"], false), block("a", 1, &["go"], false)];
    let plans = [plan(0..4, blocks), file("b", &["a/1"])].map(|it| bench.submit(0, &it));
    pass(&mut bench);
    assert_eq!(plans.map(|plan| obstacle(&bench, plan)), [None, None]);
    bench.put(0, "go", "go");
    assert!(bench.run_until(|it| it.accepted.len() == 3));
}

#[test]
fn the_reader_of_a_repeat_that_is_not_made_is_stuck_unless_that_is_retried_or_put() {
    for is_put in [false, true] {
        let mut bench = Bench::new();
        bench.link_all();
        let repeat = Repeat { variable: "sol".into(), period: SOL, ..Repeat::default() };
        let daily = Draft::from_iter([block("m/{sol}", 1, &[], false)]);
        let daily = daily.into_standing("daily".into(), vec![], repeat, &bench.fleet).unwrap();
        let plan = bench.submit(0, daily.def());
        let give = |bench: &mut Bench, order| {
            let (tasks, orders) = (std::iter::once(0..1).collect(), vec![order]);
            bench
                .command(0, Command::OrderRepeats { plan, numbers: 9..=9, tasks, orders })
                .unwrap();
            pass(bench);
        };
        let reader = bench.submit(0, &file("trend", &["go", "m/{8..10}/1"]));
        if is_put {
            bench.put(5, "m/9/1", "by hand");
        }
        give(&mut bench, Order::Cancel);
        assert_eq!(obstacle(&bench, reader), (!is_put).then(|| ("m/9/1".into(), Bar::Unmade)));
        give(&mut bench, Order::Retry);
        assert_eq!(obstacle(&bench, reader), None);
    }
}

#[test]
fn the_readers_of_deleted_results_are_stuck_until_their_plan_is_revised() {
    const TASKS: u64 = 100;
    let mut bench = Bench::new();
    bench.link_all();
    let masks = plan(0..4, vec![block("mask", TASKS, &[], false)]);
    let maker = bench.submit(0, &masks);
    assert!(bench.run_until(|it| it.finals.len() == TASKS as usize));
    bench.command(0, Command::Release { prefixes: vec!["mask/".into()], names: vec![] }).unwrap();
    let is_gone =
        |it: &Bench, k| it.hosts.iter().all(|it| it.node.locate(&format!("mask/{k}")).is_none());
    assert!(bench.run_until(|it| (1..=TASKS).all(|k| is_gone(it, k))));
    isolate(&mut bench, 5);
    let maps = plan(0..4, vec![block("map", TASKS, &["mask/{i}"], false)]);
    let reader = bench.submit(0, &PlanDef { name: "maps".into(), ..maps });
    pass(&mut bench);
    assert_eq!(obstacle(&bench, reader), None, "the absent node may have a copy");
    bench.link_all();
    assert!(bench.run_until(|it| {
        let view = it.hosts[1].node.inspect(0);
        view.with_suppliers(view.plan_state(reader).unwrap()).stuck_tasks().len() == TASKS as usize
    }));
    assert_eq!(obstacle(&bench, reader), Some(("mask/1".into(), Bar::Deleted)));
    bench.hosts[0].node.revise(bench.now, maker, masks).unwrap();
    assert!(bench.run_until(|it| it.accepted.len() == 3 * TASKS as usize));
}

#[test]
fn the_reader_of_a_name_with_two_contents_is_stuck() {
    for is_raw in [true, false] {
        let mut bench = Bench::new();
        for (node, word) in [(0, "one"), (1, "other")] {
            let task = BlockDef { args: vec![word.into()], ..block("x", 1, &[], false) };
            match is_raw {
                true => bench.put(node, "x/1", word),
                false => _ = bench.submit(node, &plan(0..4, vec![task])),
            }
        }
        bench.link_all();
        pass(&mut bench);
        let reader = bench.submit(0, &file("map", &["x/1"]));
        pass(&mut bench);
        assert_eq!(obstacle(&bench, reader), Some(("x/1".into(), Bar::Refused)));
    }
}

#[test]
fn the_reader_of_a_retired_rovers_frame_is_stuck_only_if_that_is_known_to_have_existed() {
    for is_sealed in [true, false] {
        let mut bench = Bench::new();
        if is_sealed {
            bench.put(5, "raw/1", "frame");
            let seal = Sealing { prefix: "raw/".into(), empty: false, partial: true };
            bench.command(5, Command::Seal(seal)).unwrap();
        }
        bench.messages_of_a_meeting(5, 4);
        bench.cut(5, 4);
        bench.messages_of_a_meeting(4, 0);
        bench.restart(4, Default::default());
        bench.link_among(0..5);
        let reader = bench.submit(0, &plan(0..4, vec![on(5, block("t", 1, &["raw/1"], false))]));
        bench.command(0, Command::Retire(NodeId(5))).unwrap();
        pass(&mut bench);
        assert_eq!(obstacle(&bench, reader), is_sealed.then(|| ("raw/1".into(), Bar::Lost)));
        bench.put(2, "raw/1", "frame");
        assert!(bench.run_until(|it| !it.finals.is_empty()));
    }
}

/// The most memory that this process has had, in kB. Each test has a process of its own.
fn peak_memory() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// Each of 20,000 maps reads the 200 tiles that another plan makes of this input.
fn ask_about_interleaved_plans(input: &str) -> (usize, u64) {
    let blocks =
        vec![block("mesh", 1, &["go"], false), block("map", 20_000, &["tile/{1..200}"], false)];
    ask_about(blocks, block("tile", 200, &[input], false))
}

/// Gives how many tasks of the first plan are stuck, and the memory that the answer took.
fn ask_about(blocks: Vec<BlockDef>, tiles: BlockDef) -> (usize, u64) {
    let mut bench = Bench::new();
    let maps = bench.submit(0, &plan(0..4, blocks));
    let tiles = plan(0..4, vec![tiles]);
    let tiles = bench.submit(1, &PlanDef { name: "tiles".into(), ..tiles });
    bench.link(0, 1);
    assert!(bench.run_until(|it| it.hosts[0].node.inspect(0).plan(tiles).is_some()));
    let (view, before) = (bench.hosts[0].node.inspect(0), peak_memory());
    let stuck = view.with_suppliers(view.plan_state(maps).unwrap()).stuck_tasks().len();
    (stuck, peak_memory().saturating_sub(before))
}

#[test]
fn a_question_about_large_plans_that_read_each_other_takes_little_memory() {
    let (stuck, memory) = ask_about_interleaved_plans("mesh/1");
    assert_eq!(stuck, 0);
    assert!(memory < 40_000, "it took {memory} kB");
}

/// The tile is made of this input.
fn ask_about_many_maps(input: &str) -> (usize, u64) {
    let maps = block("map", 150_000, &["mesh/{i}", "tile/1"], false);
    let blocks = vec![block("mesh", 150_000, &["raw/{i}"], false), maps];
    ask_about(blocks, block("tile", 1, &[input], false))
}

#[test]
fn plans_whose_blocks_form_no_cycle_take_little_memory() {
    let (stuck, memory) = ask_about_many_maps("mesh/1");
    assert_eq!(stuck, 0);
    assert!(memory < 20_000, "it took {memory} kB");
}

#[test]
fn a_search_among_many_tasks_takes_a_few_bytes_for_each() {
    let (stuck, memory) = ask_about_many_maps("map/1");
    assert_eq!(stuck, 150_000);
    assert!(memory < 20_000, "it took {memory} kB");
}

#[test]
fn a_cycle_among_large_plans_is_found() {
    assert_eq!(ask_about_interleaved_plans("map/1").0, 20_000, "the cycle is not found");
}
