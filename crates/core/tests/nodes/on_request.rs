//! Results that go home only when they are asked for.

use corvid_core::ids::TaskId;
use corvid_core::io::Command;
use corvid_core::plan::{BlockDef, BlockKey, Output};
use corvid_core::time::HOUR;

use crate::bench::{Bench, NODES};
use crate::{block, plan};

const HOME: usize = 5;

/// A rover has begun the task, and its home is another rover.
fn given() -> (Bench, TaskId) {
    let output =
        Output { names: vec!["cloud".into()], own: 0, file: "cloud".into(), on_request: true };
    let cloud = BlockDef {
        name: "mesh/cloud".into(),
        near: Some("node-4".into()),
        keys: [BlockKey::Output(output)].into(),
        ..block("", 1, &[], false)
    };
    let mut bench = Bench::new();
    bench.slow_jobs = true;
    bench.link_all();
    let plan = bench.submit(HOME, &plan(0..4, vec![cloud]));
    assert!(bench.run_until(|bench| !bench.hosts[4].jobs.is_empty()));
    bench.slow_jobs = false;
    (bench, TaskId { plan, index: 0 })
}

fn copies(bench: &Bench, node: usize) -> usize {
    bench.hosts[node].node.inspect(0).copies("mesh/cloud").len()
}

#[test]
fn it_is_accepted_and_drained_to_the_landers_and_comes_home_when_fetched() {
    let (mut bench, task) = given();
    bench.run_until(|bench| bench.now > 10 * HOUR);
    assert!(bench.accepted.contains_key(&task));
    assert_eq!([0, 1, HOME].map(|node| copies(&bench, node)), [1, 1, 0]);
    bench.command(HOME, Command::Fetch(vec!["mesh/cloud".into()])).unwrap();
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
}

#[test]
fn a_late_duplicate_that_differs_is_flagged_before_its_bytes_have_moved() {
    let (mut bench, task) = given();
    for peer in 0..NODES {
        bench.cut(4, peer);
    }
    bench.finish(4, true);
    assert!(bench.run_until(|bench| bench.accepted.contains_key(&task)));
    for _ in 0..5 {
        bench.messages_of_a_meeting(4, 0);
        bench.wait(HOUR / 60);
    }
    assert!(bench.hosts[0].node.ledger().task(task).unwrap().flagged());
}

#[test]
fn another_plan_may_not_read_the_name_of_the_process() {
    let (mut bench, _) = given();
    let reader = plan(0..4, vec![block("map", 1, &["mesh"], false)]);
    let refusal = bench.command(HOME, Command::Submit(reader)).unwrap_err().to_string();
    assert!(refusal.contains("such as \"mesh/cloud\""), "{refusal}");
}
