//! What is kept for each task takes a few bytes at most, since a plan can have 20 million.

use corvid_core::ids::PlanId;
use corvid_core::io::{Command, Order};

use crate::bench::Bench;
use crate::{allocated, block, node, plan, take_turn};

const TASKS: u32 = 40_000;

fn two_stages() -> (Bench, PlanId) {
    let (mut bench, tasks) = (Bench::new(), TASKS.into());
    let blocks = vec![block("mesh", tasks, &["raw/{i}"]), block("tile", tasks, &["mesh/{i}"])];
    let plan = bench.submit(0, &plan(blocks));
    (0..3).for_each(|_| bench.wait(1));
    (bench, plan)
}

fn order_first_stage(bench: &mut Bench, plan: PlanId, order: Order) {
    let tasks = std::iter::once(0..TASKS).collect();
    bench.command(0, Command::Order { plan, tasks, order }).unwrap();
}

/// The bytes that `work` leaves allocated, for each task of a stage.
fn kept(work: impl FnOnce()) -> usize {
    let stats = allocated(work);
    stats.bytes_allocated.saturating_sub(stats.bytes_deallocated) / TASKS as usize
}

#[test]
fn the_trace_of_a_withdrawal() {
    let (_turn, (mut bench, plan)) = (take_turn(), two_stages());
    order_first_stage(&mut bench, plan, Order::Withdraw { reason: "-".into(), successor: None });
    let node = node(&bench);
    let bytes = kept(|| _ = node.taint());
    assert!(bytes < 10, "{bytes} bytes a task");
    let task = |index| corvid_core::ids::TaskId { plan, index };
    assert!((0..TASKS).all(|it| node.withdrawal(task(TASKS + it)).unwrap().0 == task(it)));
}

/// Its lists grow in place, and the names that it only looks up do not.
#[test]
fn the_search_for_stuck_tasks() {
    let (_turn, (mut bench, plan)) = (take_turn(), two_stages());
    order_first_stage(&mut bench, plan, Order::Cancel);
    let state = node(&bench).plan_state(plan).unwrap();
    let stats = allocated(|| assert_eq!(state.obstacle(TASKS + 6).unwrap().name, "mesh/7"));
    let bytes = stats.bytes_reallocated / TASKS as isize;
    assert!(bytes < 10, "{bytes} bytes a task");
}

#[test]
fn an_order_for_every_second_task() {
    let (_turn, (mut bench, plan)) = (take_turn(), two_stages());
    let tasks = Vec::from_iter((0..TASKS).map(|it| 2 * it..2 * it + 1));
    let cuts = |bench: &Bench| node(bench).plan_state(plan).unwrap().cuts_by(&tasks);
    let (runs, added) = (node(&bench).task_runs(), cuts(&bench));
    let order = Command::Order { plan, tasks: tasks.clone(), order: Order::Cancel };
    let bytes = kept(|| _ = bench.command(0, order).unwrap());
    assert!(bytes < 300, "{bytes} bytes a task");
    assert_eq!((node(&bench).task_runs(), cuts(&bench)), (runs + added, 0));
}

#[test]
fn tasks_that_are_ready_or_short() {
    let _turn = take_turn();
    for inputs in [&["lead"][..], &["lead", "never"]] {
        let mut bench = crate::linked();
        bench.slow_jobs = true;
        bench.submit(0, &plan(vec![block("t", TASKS.into(), inputs)]));
        bench.drain();
        let bytes = kept(|| {
            bench.put(0, "lead", "lead");
            (0..10).for_each(|_| bench.wait(1));
        });
        assert!(bytes < 20, "{bytes} bytes a task");
        assert_eq!(bench.hosts[0].jobs.is_empty(), inputs.len() > 1);
    }
}

/// Here it is all that is allocated, which shows whether a step goes through each task.
#[test]
fn a_cancel_of_tasks_that_are_ready() {
    let (_turn, mut bench) = (take_turn(), Bench::new());
    let plan = bench.submit(0, &plan(vec![block("t", TASKS.into(), &[])]));
    let bytes = allocated(|| order_first_stage(&mut bench, plan, Order::Cancel)).bytes_allocated;
    assert!(bytes < 20 * TASKS as usize, "{bytes} bytes");
    bench.hosts[0].node.check_invariants().unwrap();
}
