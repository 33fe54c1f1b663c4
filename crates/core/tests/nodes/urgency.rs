//! Urgency passes from a task to just the tasks that it needs.

use corvid_core::ids::PlanId;
use corvid_core::io::{Command, Order};
use corvid_core::plan::BlockDef;
use corvid_core::time::{HOUR, Millis, SECOND};

use crate::bench::Bench;
use crate::{block, plan};

fn here(name: &str, count: u64, inputs: &[&str], deadline: Millis, priority: u8) -> BlockDef {
    BlockDef {
        near: Some("node-0".into()),
        deadline,
        priority,
        ..block(name, count, inputs, false)
    }
}

/// A lone node that is given two tasks to keep its slots busy, and then these plans.
fn given(plans: Vec<Vec<BlockDef>>) -> (Bench, Vec<PlanId>) {
    let mut bench = Bench::new();
    bench.submit(0, &plan(0..4, vec![here("first", 2, &[], HOUR, 5)]));
    let ids = plans.into_iter().map(|blocks| bench.submit(0, &plan(0..4, blocks))).collect();
    (bench, ids)
}

/// The next tasks that it starts, sorted.
fn next(bench: &mut Bench, count: usize) -> Vec<String> {
    let mut start = || {
        bench.wait(20 * SECOND);
        bench.finish(0, false);
        bench.hosts[0].jobs.last().unwrap().name.clone()
    };
    let mut names: Vec<_> = (0..count).map(|_| start()).collect();
    names.sort();
    names
}

fn survey() -> Vec<BlockDef> {
    vec![
        here("bulk", 300, &[], 20 * HOUR, 3),
        here("base", 300, &[], 24 * HOUR, 1),
        here("mesh", 300, &["base/{i}"], 24 * HOUR, 1),
    ]
}

#[test]
fn only_the_tasks_that_are_needed_go_first_whichever_plan_has_them() {
    let urgent = || vec![here("hazard", 1, &["mesh/{200..201}"], 2 * HOUR, 9)];
    for plans in
        [vec![[survey(), urgent()].concat()], vec![survey(), urgent()], vec![urgent(), survey()]]
    {
        let (mut bench, _) = given(plans);
        assert_eq!(next(&mut bench, 4), ["base/200", "base/201", "mesh/200", "mesh/201"]);
        assert_eq!(next(&mut bench, 3), ["bulk/1", "bulk/2", "hazard/1"]);
    }
}

/// The same tasks with a block for each, as in a plan of rows.
fn as_rows(block: BlockDef, count: u64) -> Vec<BlockDef> {
    let row = |i: u64| {
        let fill = |text: &String| text.replace("{i}", &i.to_string());
        let inputs = block.inputs.iter().map(fill).collect();
        BlockDef { name: fill(&block.name), inputs, each: Vec::new(), ..block.clone() }
    };
    (1..=count).map(row).collect()
}

#[test]
fn plans_of_rows_lend_to_the_plans_that_they_read_and_to_no_others() {
    let rows =
        |name, inputs, hours, priority| as_rows(here(name, 1, inputs, hours * HOUR, priority), 600);
    let (bulk, base) = (rows("bulk", &[], 20, 3), rows("base", &[], 24, 1));
    let urgent = rows("hazard", &["base/200", "absent/{i}"], 2, 9);
    for plans in [[&bulk, &base, &urgent], [&urgent, &bulk, &base]] {
        let (mut bench, _) = given(plans.map(Vec::clone).into());
        assert_eq!(next(&mut bench, 3), ["base/200", "bulk/1", "bulk/2"]);
    }
}

#[test]
fn many_names_pass_it_on_too_and_a_restart_keeps_it() {
    for (count, first) in [(100, "{101..200}"), (300, "{1..300}")] {
        let urgent = here("hazard", 1, &[&format!("base/{first}")], 4 * HOUR, 9);
        let (mut bench, _) = given(vec![survey(), vec![urgent]]);
        bench.restart(0, bench.hosts[0].disk.clone());
        let mut started = Vec::from_iter(bench.hosts[0].jobs.iter().map(|job| job.name.clone()));
        started.extend(next(&mut bench, count + 10));
        started.retain(|name| name.starts_with("base/"));
        assert_eq!(started.len(), count);
        assert!(started.contains(&"base/200".into()));
    }
}

#[test]
fn an_order_lends_urgency_and_takes_it_back() {
    let order = |bench: &mut Bench, plan, index: u32, order| {
        let tasks = std::iter::once(index..index + 1).collect();
        bench.command(0, Command::Order { plan, tasks, order }).unwrap();
    };
    let (mut bench, ids) = given(vec![survey()]);
    for index in [650, 660, 670] {
        order(&mut bench, ids[0], index, Order::Deadline(2 * HOUR));
        order(&mut bench, ids[0], index, Order::Priority(9));
    }
    order(&mut bench, ids[0], 650, Order::Cancel);
    order(&mut bench, ids[0], 660, Order::Deadline(24 * HOUR));
    order(&mut bench, ids[0], 660, Order::Priority(1));
    assert_eq!(next(&mut bench, 4), ["base/71", "bulk/1", "bulk/2", "mesh/71"]);
}
