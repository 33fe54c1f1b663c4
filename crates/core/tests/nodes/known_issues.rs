//! Bugs that are still open. Each test asks for the right behaviour, and is expected to fail.

use corvid_core::ids::{Hash, TaskId};
use corvid_core::io::{Command, Order, Sealing, Staged};
use corvid_core::pack::Blob;
use corvid_core::plan::{BlockDef, Draft, Repeat};
use corvid_core::time::{MINUTE, SOL};

use crate::bench::{Bench, Disk, NODES};
use crate::{block, plan};

fn on(node: usize, block: BlockDef) -> BlockDef {
    BlockDef { near: Some(format!("node-{node}")), ..block }
}

fn isolate(bench: &mut Bench, node: usize) {
    (0..NODES).for_each(|peer| bench.cut(node, peer));
}

/// All nodes know a plan of one task, which waits on node `near` for `raw/go`.
pub fn waiting(witnesses: std::ops::Range<u16>, near: usize) -> (Bench, TaskId) {
    let mut bench = Bench::new();
    bench.link_all();
    let plan = bench.submit(0, &plan(witnesses, vec![on(near, block("t", 1, &["raw/go"], false))]));
    bench.run_until(|_| false);
    (bench, TaskId { plan, index: 0 })
}

/// K8.
#[test]
#[should_panic(expected = "it waits for the witness that is cut off")]
fn a_group_accepts_though_one_witness_is_lost_another_cut_off_and_the_home_restarts() {
    let (mut bench, task) = waiting(0..4, 0);
    bench.restart(0, bench.hosts[0].disk.clone());
    [4, 5].into_iter().for_each(|node| isolate(&mut bench, node));
    bench.link_among(0..4);
    bench.put(0, "raw/go", "go");
    let is_final = bench.run_until(|bench| bench.finals.contains(&task));
    assert!(is_final, "it waits for the witness that is cut off");
}

/// Three pairs each run a task and vote for their own result, and then all meet.
pub fn split_votes() -> (Bench, TaskId) {
    let (mut bench, task) = waiting(0..6, 0);
    (0..NODES).for_each(|node| isolate(&mut bench, node));
    bench.slow_jobs = true;
    for (node, peer) in [(0, 1), (2, 3), (4, 5)] {
        bench.link(node, peer);
        bench.put(node, "raw/go", "go");
    }
    for pair in [0..2, 2..4, 4..6] {
        assert!(bench.run_until(|bench| pair.clone().any(|it| !bench.hosts[it].jobs.is_empty())));
        assert!(pair.into_iter().any(|node| bench.finish(node, true)));
        bench.wait(5 * MINUTE);
        bench.drain();
    }
    bench.link_all();
    bench.slow_jobs = false;
    bench.run_until(|bench| bench.finals.contains(&task));
    (bench, task)
}

/// K9.
#[test]
#[should_panic(expected = "the votes stay split")]
fn a_task_is_accepted_though_two_differing_runs_got_votes() {
    let (bench, task) = split_votes();
    assert!(bench.finals.contains(&task), "the votes stay split");
}

/// K24.
#[test]
#[should_panic(expected = "the list is short")]
fn a_seal_after_a_wipe_lists_what_only_an_absent_node_has() {
    let mut bench = Bench::new();
    bench.link(4, 5);
    bench.put(5, "raw/1", "one");
    bench.run_until(|_| false);
    bench.restart(5, Disk::new());
    bench.link(0, 5);
    bench.put(5, "raw/2", "two");
    bench.run_until(|_| false);
    let seal = Sealing { prefix: "raw/".into(), empty: false, partial: false };
    let listed = bench.command(5, Command::Seal(seal)).map(|reply| format!("{reply:?}"));
    assert!(listed.ok().is_none_or(|listed| listed.contains("raw/1")), "the list is short");
}

#[test]
#[should_panic(expected = "one message outlasts a contact")]
fn the_result_of_a_very_wide_task_crosses_in_short_contacts() {
    const INPUTS: u32 = 100_000;
    let mut bench = Bench::new();
    (1..=INPUTS).for_each(|k| bench.put(5, &format!("raw/{k}"), &k.to_string()));
    let wide = on(5, block("wide", 1, &[&format!("raw/{{1..{INPUTS}}}")], false));
    bench.submit(5, &plan(0..4, vec![wide]));
    assert!(bench.run_until(|bench| !bench.hosts[5].jobs.is_empty()) && bench.finish(5, false));
    let longest = bench.messages_of_a_meeting(5, 0).into_iter().max().unwrap();
    assert!(longest < 90 * 250_000 / 8, "one message outlasts a contact");
}

#[test]
#[should_panic(expected = "a folder and a file share the name")]
fn a_folder_and_its_own_archive_under_one_name_are_flagged() {
    let is_flagged = |archive: &str| {
        let mut bench = Bench::new();
        let blob = Blob { hash: Hash::of(b"archive"), size: 1000, tree: true };
        let (name, attributes) = ("raw/1".into(), Vec::new());
        let put = Command::Put { name, bytes: Staged(0), blob, priority: 5, attributes };
        bench.command(2, put).unwrap();
        bench.put(5, "raw/1", archive);
        bench.link_all();
        bench.run_until(|bench| bench.hosts[0].node.inspect(bench.now).has_flag("raw/1"))
    };
    assert!(is_flagged("other bytes"));
    assert!(is_flagged("archive"), "a folder and a file share the name");
}

#[test]
#[should_panic(expected = "it is kept for a repeat that will never be made")]
fn the_input_of_a_replaced_repeat_is_released_though_the_plan_was_once_paused() {
    let is_deleted = |orders: &[Order]| {
        let mut bench = Bench::new();
        bench.link_all();
        bench.put(0, "raw/3", "frame");
        let repeat = Repeat { variable: "sol".into(), first: 0, period: SOL, ..Repeat::default() };
        let daily = Draft::from_iter([block("out/{sol}", 1, &["raw/{sol}"], false)]);
        let daily = daily.into_standing("daily".into(), vec![], repeat, &bench.fleet).unwrap();
        let daily = bench.submit(5, daily.def());
        for order in orders {
            let (tasks, orders) = (Vec::from_iter(Some(0..1)), vec![order.clone()]);
            let numbers = 0..=u32::MAX;
            bench
                .command(5, Command::OrderRepeats { plan: daily, numbers, tasks, orders })
                .unwrap();
        }
        bench.submit(5, &plan(0..4, vec![block("out/3", 1, &["raw/3"], false)]));
        for _ in 0..6 * 24 {
            bench.wait(SOL / 24);
            bench.drain();
            while (0..NODES).any(|node| bench.finish(node, false)) {}
        }
        let release = Command::Release { prefixes: vec![], names: vec!["raw/3".into()] };
        bench.command(0, release).unwrap();
        bench.run_until(|bench| bench.hosts[0].node.locate("raw/3").is_none())
    };
    assert!(is_deleted(&[]));
    let was_paused = [Order::Cancel, Order::Retry];
    assert!(is_deleted(&was_paused), "it is kept for a repeat that will never be made");
}
