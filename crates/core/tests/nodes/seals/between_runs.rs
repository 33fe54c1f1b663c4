//! A task's frame is lost and sealed out after the first of its two runs.

use corvid_core::node::inspect::{Bar, Obstacle, Stage};
use corvid_core::plan::PlanDef;

use super::*;
use crate::known_issues::{isolate, on};

const FRAME_BYTES: u64 = 1_000_000_000;

fn gather(name: &str, inputs: &[&str]) -> BlockDef {
    BlockDef { gather: true, ..block(name, 1, inputs, false) }
}

fn lose_a_frame_after_its_first_run() -> (Bench, PlanId) {
    lose_a_frame_with(vec![
        block("tile", 2, &["note/{i}"], false),
        gather("log", &["note/{1..2}"]),
        gather("map", &["tile/{1..2}"]),
    ])
}

/// Nothing but the small results of `raw/2` leaves the rover before it loses its disk.
fn lose_a_frame_with(mut blocks: Vec<BlockDef>) -> (Bench, PlanId) {
    let mut bench = Bench::new();
    bench.link_all();
    blocks.insert(0, on(ROVER, block("note", 2, &["raw/{i}"], true)));
    let plan = bench.submit(0, &plan(0..4, blocks));
    bench.put(ROVER, "raw/1", "one");
    assert!(bench.run_until(|it| !it.finals.is_empty()));
    (0..ROVER).for_each(|node| bench.limit_room(node, 100_000_000));
    bench.put_sized(ROVER, "raw/2", "two", FRAME_BYTES).unwrap();
    let are_saved = |it: &Bench| stages(it, plan).iter().all(|&it| it >= Stage::Saved);
    assert!(bench.run_until(are_saved), "{:?}", stages(&bench, plan));
    bench.restart(ROVER, Disk::new());
    bench.link_all();
    rest(&mut bench);
    (bench, plan)
}

fn stages(bench: &Bench, plan: PlanId) -> Vec<Stage> {
    let view = bench.hosts[0].node.inspect(0);
    let state = view.plan_state(plan).unwrap();
    let each = state.stages(state.all()).flat_map(|(tasks, stage)| tasks.map(move |_| stage));
    let stages = Vec::from_iter(each);
    assert_eq!(stages, Vec::from_iter(state.all().map(|index| view.stage(TaskId { plan, index }))));
    stages
}

fn stuck_tasks(bench: &Bench, plan: PlanId) -> Vec<u32> {
    let view = bench.hosts[0].node.inspect(0);
    let state = view.with_suppliers(view.plan_state(plan).unwrap());
    let (stuck, note) =
        (state.stuck_tasks(), Obstacle { name: "note/2".into(), bar: Bar::Skipped });
    assert!(stuck.iter().all(|&task| state.obstacle(task).as_ref() == Some(&note)));
    stuck
}

fn submit_gather(bench: &mut Bench, name: &str, inputs: &[&str]) -> PlanId {
    bench.submit(0, &PlanDef { name: name.into(), ..plan(0..4, vec![gather(name, inputs)]) })
}

#[test]
fn it_is_skipped_and_what_was_built_on_it_is_stuck_until_the_frame_turns_up() {
    use Stage::{Accepted, Saved, Skipped};
    let (mut bench, plan) = lose_a_frame_after_its_first_run();
    assert!(stuck_tasks(&bench, plan).is_empty());
    isolate(&mut bench, 4);
    bench.limit_room(4, 5 * FRAME_BYTES);
    bench.put_sized(4, "raw/2", "two", FRAME_BYTES).unwrap();
    assert_eq!(seal(&mut bench).unwrap(), ["raw/1"]);
    rest(&mut bench);
    assert_eq!(stages(&bench, plan), [Accepted, Skipped, Accepted, Saved, Saved, Saved]);
    assert_eq!(stuck_tasks(&bench, plan), [3, 4, 5]);
    bench.link_all();
    assert!(bench.run_until(|it| stages(it, plan) == [Accepted; 6]));
}

#[test]
fn a_gather_that_has_not_read_it_is_not_stuck_and_does_without() {
    let (mut bench, _) = lose_a_frame_after_its_first_run();
    let early = submit_gather(&mut bench, "early", &["tile/{1..2}"]);
    let late = submit_gather(&mut bench, "late", &["note/{1..2}", "tile/{1..2}", "go"]);
    assert!(bench.run_until(|it| stages(it, early) == [Stage::Saved]));
    seal(&mut bench).unwrap();
    rest(&mut bench);
    assert_eq!([early, late].map(|plan| stuck_tasks(&bench, plan).len()), [1, 0]);
    bench.put(0, "go", "go");
    assert!(bench.run_until(|it| stages(it, late) == [Stage::Accepted]));
    assert_eq!(bench.accepted[&TaskId { plan: late, index: 0 }].inputs.len(), 3);
}

#[test]
fn another_plans_gather_is_stuck_though_the_tasks_own_plan_is_over() {
    let (mut bench, notes) = lose_a_frame_with(Vec::new());
    let log = submit_gather(&mut bench, "log", &["note/{1..2}"]);
    assert!(bench.run_until(|it| stages(it, log) == [Stage::Saved]));
    seal(&mut bench).unwrap();
    rest(&mut bench);
    assert_eq!(stages(&bench, notes), [Stage::Accepted, Stage::Skipped]);
    assert_eq!([notes, log].map(|plan| stuck_tasks(&bench, plan).len()), [0, 1]);
}

#[test]
fn a_task_is_skipped_whose_only_run_was_heard_of_and_lost_with_its_frame() {
    let mut bench = Bench::new();
    let plan = bench.submit(ROVER, &plan(0..4, vec![on(ROVER, block("t", 1, &["raw/1"], false))]));
    bench.link_all();
    rest(&mut bench);
    isolate(&mut bench, ROVER);
    bench.put(ROVER, "raw/1", "one");
    assert!(bench.finish(ROVER, false));
    bench.messages_of_a_meeting(ROVER, 0);
    assert_eq!(stages(&bench, plan), [Stage::Local]);
    bench.restart(ROVER, Disk::new());
    bench.put(ROVER, "raw/2", "two");
    let sealing = Sealing { prefix: "raw/".into(), empty: false, partial: true };
    bench.command(ROVER, Command::Seal(sealing)).unwrap();
    bench.link_all();
    rest(&mut bench);
    assert_eq!(stages(&bench, plan), [Stage::Skipped], "it stays local");
}
