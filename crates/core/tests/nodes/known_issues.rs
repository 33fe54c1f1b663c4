//! Bugs that are still open. Each test asks for the right behaviour, and is expected to fail.

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::Command;
use corvid_core::plan::BlockDef;
use corvid_core::time::{HOUR, MINUTE};

use crate::bench::{Bench, NODES};
use crate::{block, plan};

pub fn on(node: usize, block: BlockDef) -> BlockDef {
    BlockDef { near: Some(format!("node-{node}")), ..block }
}

pub fn isolate(bench: &mut Bench, node: usize) {
    for peer in 0..NODES {
        bench.cut(node, peer);
    }
}

/// All nodes know a plan of one task, which waits on node `near` for `raw/go`.
pub fn waiting(witnesses: std::ops::Range<u16>, near: usize) -> (Bench, TaskId) {
    let mut bench = Bench::new();
    bench.link_all();
    let plan = bench.submit(0, &plan(witnesses, vec![on(near, block("t", 1, &["raw/go"], false))]));
    bench.run_until(|_| false);
    (bench, TaskId { plan, index: 0 })
}

#[test]
#[should_panic(expected = "it waits for the witness that is cut off")]
fn a_group_accepts_though_one_witness_is_lost_another_cut_off_and_the_home_restarts() {
    let (mut bench, task) = waiting(0..4, 0);
    bench.restart(0, bench.hosts[0].disk.clone());
    for node in [4, 5] {
        isolate(&mut bench, node);
    }
    bench.link_among(0..4);
    bench.put(0, "raw/go", "go");
    let is_final = bench.run_until(|bench| bench.finals.contains(&task));
    assert!(is_final, "it waits for the witness that is cut off");
}

/// Three pairs each run a task and vote for their own result, and then all meet.
pub fn split_votes() -> (Bench, TaskId) {
    let (mut bench, task) = waiting(0..6, 0);
    for node in 0..NODES {
        isolate(&mut bench, node);
    }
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

#[test]
#[should_panic(expected = "the votes stay split")]
fn a_task_is_accepted_though_two_differing_runs_got_votes() {
    let (bench, task) = split_votes();
    assert!(bench.finals.contains(&task), "the votes stay split");
}

#[test]
#[should_panic(expected = "the last copy is gone")]
fn full_keepers_spare_released_data_that_an_absent_node_has_pinned() {
    let mut bench = Bench::new();
    bench.link(0, 1);
    bench.put(0, "a", "a");
    bench.command(0, Command::Flush).unwrap();
    let saved_by = bench.now + HOUR;
    bench.run_until(|bench| bench.now >= saved_by);
    let copies =
        |bench: &Bench| bench.hosts.iter().filter(|host| host.node.locate("a").is_some()).count();
    assert_eq!(copies(&bench), 2);

    let names = || vec!["a".into()];
    bench.command(5, Command::Pin { node: NodeId(1), names: names(), keep: true }).unwrap();
    bench.command(0, Command::Release { prefixes: vec![], names: names() }).unwrap();
    assert!(!bench.run_until_full(|bench| copies(bench) == 0), "the last copy is gone");
}
