//! Work that must grow no faster than its job. It is counted at two sizes, in allocations or in effort.

#[allow(dead_code)]
#[path = "nodes/bench.rs"]
mod bench;
#[path = "growth/bytes.rs"]
mod bytes;
#[path = "growth/steps.rs"]
mod steps;

use std::alloc::System;
use std::sync::{Mutex, MutexGuard, PoisonError};

use corvid_core::ids::{NodeId, PlanId, TaskId};
use corvid_core::io::{Command, Order, Reply, Sealing};
use corvid_core::node::inspect::Inspector;
use corvid_core::plan::{BlockDef, Plan, PlanDef, Values};
use corvid_core::time::{HOUR, MINUTE, SECOND};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, Stats, StatsAlloc};

use crate::bench::{Bench, KIND};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// The allocator counts for the whole process, so the tests take turns.
fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn allocated(work: impl FnOnce()) -> Stats {
    let region = Region::new(ALLOCATOR);
    work();
    region.change()
}

#[track_caller]
fn check_growth(size: u64, most: u64, cost: impl Fn(u64) -> u64) {
    let _turn = take_turn();
    let [small, large] = [size, 10 * size].map(cost);
    assert!(small > 0 && large <= most * small, "{small} at {size}, and {large} at ten times that");
}

fn block(name: &str, count: u64, inputs: &[&str]) -> BlockDef {
    BlockDef {
        name: format!("{name}/{{i}}"),
        each: vec![("i".into(), Values::range(1, count))],
        kind: KIND.into(),
        inputs: inputs.iter().map(|&input| input.into()).collect(),
        runtime: 20 * SECOND,
        output_bytes: 1000,
        deadline: 20 * HOUR,
        priority: 5,
        near: Some("node-0".into()),
        ..BlockDef::default()
    }
}

fn plan(blocks: Vec<BlockDef>) -> PlanDef {
    let witnesses = (0..2).map(NodeId).collect();
    PlanDef { name: "plan".into(), witnesses, blocks, ..PlanDef::default() }
}

/// The first two nodes are in touch, so they ask for what they lack.
fn linked() -> Bench {
    let mut bench = Bench::new();
    bench.link(0, 1);
    bench.drain();
    bench
}

fn node(bench: &Bench) -> Inspector<'_> {
    bench.hosts[0].node.inspect(bench.now)
}

fn file(tasks: u64, turn: u64) -> PlanDef {
    let tuned = BlockDef { args: vec![turn.to_string()], ..block("tuned", 1, &["raw/0"]) };
    plan(vec![block("t", tasks, &["raw/{i}"]), tuned, block("sum", 1, &["tuned/1", "t/1"])])
}

fn revise(bench: &mut Bench, plan: PlanId, file: PlanDef) {
    let reply = bench.hosts[0].node.revise(bench.now, plan, file);
    assert!(matches!(reply, Ok(Reply::Submitted { tasks: 2, .. })), "{reply:?}");
    bench.wait(0);
}

fn revised(tasks: u64, times: u64) -> (Bench, PlanId) {
    let mut bench = Bench::new();
    let plan = bench.submit(0, &file(tasks, 0));
    (1..=times).for_each(|turn| revise(&mut bench, plan, file(tasks, turn)));
    (bench, plan)
}

#[test]
fn a_file_is_not_compared_with_each_earlier_revision_task_by_task() {
    check_growth(6, 2, |times| {
        let (bench, plan) = revised(500, times);
        let file = Plan::new(file(500, 0), &bench.fleet).unwrap();
        let kin = node(&bench).kin(plan, Some(&file)).unwrap();
        allocated(|| assert_eq!(kin.revise(&file).unwrap().to_run, 2)).allocations as u64
    });
}

#[test]
fn a_further_revision_costs_no_more_than_a_look_at_each_earlier_one() {
    check_growth(8, 10, |times| {
        let (mut bench, plan) = revised(1, times);
        allocated(|| revise(&mut bench, plan, file(1, 0))).allocations as u64
    });
}

#[test]
fn so_does_telling_what_stands_of_each_revision() {
    check_growth(8, 10, |times| {
        let (bench, plan) = revised(1, times);
        let mut parts = Vec::new();
        let cost = allocated(|| parts = node(&bench).kin(plan, None).unwrap().parts_of_revisions());
        for (id, parts) in &parts {
            assert_eq!(*parts, node(&bench).kin(*id, None).unwrap().parts(*id));
        }
        assert_eq!(parts.iter().filter(|it| !it.1.is_empty()).count(), 1);
        cost.allocations as u64
    });
}

#[test]
fn a_named_task_of_a_revised_plan_is_found_without_spelling_out_the_others() {
    check_growth(200, 2, |tasks| {
        let (bench, plan) = revised(tasks, 1);
        let (kin, mut found) = (node(&bench).kin(plan, None).unwrap(), Vec::new());
        let cost = allocated(|| found = kin.latest_meant(&["sum/1".into()]).unwrap());
        assert!(found.iter().any(|it| it.plain == "sum/1" && it.task.plan != plan));
        cost.allocations as u64
    });
}

#[test]
fn a_revision_past_the_limit_is_refused_before_the_rest_is_compared() {
    check_growth(8_000, 2, |tasks| {
        let file =
            |library: &str| plan(vec![block("t", tasks, &[&format!("{library}/{{1..250}}")])]);
        let mut bench = Bench::new();
        let (plan, file) =
            (bench.submit(0, &file("old")), Plan::new(file("new"), &bench.fleet).unwrap());
        let kin = node(&bench).kin(plan, Some(&file)).unwrap();
        let refuse = || assert!(kin.revise(&file).unwrap_err().cause.contains("more than 2000000"));
        allocated(refuse).allocations as u64
    });
}

fn seal(bench: &mut Bench, prefix: String) {
    bench.command(0, Command::Seal(Sealing { prefix, empty: true, partial: true })).unwrap();
}

#[test]
fn a_seal_does_not_have_a_wide_gathers_inputs_spelt_again() {
    check_growth(200, 2, |folders| {
        let mut bench = linked();
        bench.put(0, "lead", "lead");
        let inputs = format!("raw/{{1..{folders}}}/{{1..10}}");
        let gather = BlockDef { gather: true, ..block("all", 1, &["lead", &inputs]) };
        bench.submit(0, &plan(vec![gather]));
        bench.wait(5 * MINUTE);
        bench.drain();
        assert!(!bench.hosts[0].node.ledger().wants(NodeId(0)).unwrap().value.is_empty());
        let seals = || {
            for folder in 1..=10 {
                seal(&mut bench, format!("raw/{folder}/"));
                bench.wait(5 * MINUTE);
            }
        };
        allocated(seals).allocations as u64
    });
}

#[test]
fn a_wide_gathers_inputs_are_not_looked_up_for_each_status_of_a_peer() {
    check_growth(5_000, 3, |frames| {
        let mut bench = Bench::new();
        (1..=frames).for_each(|it| bench.put(0, &format!("raw/{it}"), "frame"));
        let gather =
            BlockDef { runtime: HOUR, ..block("all", 8, &[&format!("raw/{{1..{frames}}}")]) };
        bench.submit(0, &plan(vec![gather]));
        bench.messages_of_a_meeting(0, 1);
        bench.wait(MINUTE);
        let mut meet = || {
            bench.cut(0, 1);
            bench.messages_of_a_meeting(0, 1);
        };
        meet();
        allocated(meet).allocations as u64
    });
}

#[test]
fn an_input_that_all_gathers_do_without_is_kept_once() {
    check_growth(10, 2, |shared| {
        let (mut bench, inputs) = (linked(), format!("lib/{{1..{shared}}}"));
        let gathers = BlockDef { gather: true, ..block("g", 5_000, &["raw/{i}", &inputs]) };
        bench.submit(0, &plan(vec![gathers]));
        let stats = allocated(|| seal(&mut bench, "lib/".into()));
        bench.put(0, "raw/7", "seven");
        bench.wait(SECOND);
        assert_eq!(bench.hosts[0].jobs[0].inputs.len(), 1);
        (stats.bytes_allocated - stats.bytes_deallocated) as u64
    });
}

#[test]
fn a_step_of_a_chain_does_not_go_through_all_that_are_short() {
    check_growth(30, 12, |depth| {
        let mut bench = linked();
        let step = |i: u64| block(&format!("s{i}"), 1, &["lead", &format!("s{}/1", i - 1)]);
        bench.put(0, "lead", "lead");
        bench.put(0, "s0/1", "start");
        bench.submit(0, &plan((1..=depth).map(step).collect()));
        for _ in 0..depth {
            bench.wait(MINUTE);
            assert!(bench.finish(0, false));
        }
        bench.hosts[0].node.effort().short_tasks
    });
}

#[test]
fn a_rush_of_single_orders_shares_its_passes_and_the_last_still_lends() {
    check_growth(400, 12, |orders| {
        let mut bench = Bench::new();
        let blocks = vec![block("a", 2 * orders, &[]), block("b", 2 * orders, &["a/{i}"])];
        let plan = bench.submit(0, &plan(blocks));
        for turn in 1..=orders as u32 {
            let tasks = vec![TaskId { plan, index: 2 * (orders as u32 + turn) - 1 }.alone()];
            let order = Order::Priority(if turn < orders as u32 { 6 } else { 9 });
            bench.now += 1;
            bench.command(0, Command::Order { plan, tasks, order }).unwrap();
        }
        bench.wait(SECOND);
        bench.finish(0, false);
        assert_eq!(bench.hosts[0].jobs.last().unwrap().name, format!("a/{}", 2 * orders));
        bench.hosts[0].node.effort().passed_items
    });
}

/// The few that can run are of 30 classes, and each class is corrected after three runs.
#[test]
fn a_rush_of_corrections_to_the_estimates_of_rows_shares_its_passes() {
    check_growth(1_000, 4, |rows| {
        let mut bench = Bench::new();
        let ready =
            |i: u32| BlockDef { output_bytes: 1u64 << i, ..block(&format!("c{i}"), 6, &[]) };
        let row = |i| BlockDef { output_bytes: i, ..block(&format!("r{i}"), 1, &["never"]) };
        bench.submit(0, &plan((0..30).map(ready).chain((1..=rows).map(row)).collect()));
        let before = bench.hosts[0].node.effort().passed_items;
        while bench.finish(0, false) {
            bench.now += 1;
        }
        assert_eq!(bench.runs.len(), 180);
        bench.hosts[0].node.effort().passed_items - before
    });
}

#[test]
fn chores_go_through_many_rows_less_often_however_short_their_tasks_are() {
    check_growth(10_000, 7, |rows| {
        let mut bench = Bench::new();
        let row = |i: u64| BlockDef { runtime: 1 + i % 2, ..block(&format!("r{i}"), 1, &[]) };
        bench.submit(0, &plan((0..rows).map(row).collect()));
        bench.wait(HOUR);
        let before = bench.hosts[0].node.effort().passed_items;
        (0..60).for_each(|_| bench.wait(SECOND / 10));
        bench.hosts[0].node.effort().passed_items - before
    });
}
