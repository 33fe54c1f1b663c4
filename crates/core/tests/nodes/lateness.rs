//! Which tasks count as accepted after their deadline.

use corvid_core::ids::PlanId;
use corvid_core::plan::BlockDef;
use corvid_core::time::{HOUR, MINUTE};

use crate::bench::{Bench, NODES};
use crate::{block, plan};

const HOME: usize = 5;

/// A task of priority 8 that reads `raw/first`, and two of priority 3 that read `raw/second`. All are
/// due in three hours.
fn waiting() -> (Bench, PlanId) {
    let block = |name, count, input, priority| BlockDef {
        priority,
        near: Some("node-0".into()),
        ..block(name, count, &[input], false)
    };
    let blocks = vec![block("a", 1, "raw/first", 8), block("b", 2, "raw/second", 3)];
    let mut bench = Bench::new();
    bench.link_all();
    let id = bench.submit(HOME, &plan(0..4, blocks));
    bench.wait(MINUTE);
    bench.drain();
    (bench, id)
}

/// The first task is accepted in time, and the others an hour after their deadline.
fn finish(bench: &mut Bench) {
    bench.put(0, "raw/first", "go");
    assert!(bench.run_until(|bench| bench.accepted.len() == 1) && bench.now < 3 * HOUR);
    bench.wait(4 * HOUR);
    bench.put(0, "raw/second", "go");
    assert!(bench.run_until(|bench| bench.accepted.len() == 3));
    bench.link_all();
    bench.drain();
}

#[test]
fn late_tasks_count_against_their_own_priority() {
    let (mut bench, id) = waiting();
    finish(&mut bench);
    let outlook = bench.hosts[HOME].node.inspect(bench.now).outlook(id).unwrap();
    assert_eq!([8, 3].map(|priority| outlook.by_priority[&priority].on_time), [1.0, 0.0]);
}

#[test]
fn a_task_is_judged_by_when_it_was_accepted_and_not_by_when_its_home_hears() {
    let (mut bench, id) = waiting();
    for peer in 0..NODES {
        bench.cut(HOME, peer);
    }
    finish(&mut bench);
    bench.restart(HOME, bench.hosts[HOME].disk.clone());
    for host in &bench.hosts {
        assert_eq!(host.node.inspect(bench.now).plan_state(id).unwrap().progress().late, 2);
    }
}
