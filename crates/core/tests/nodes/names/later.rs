//! What is stored after a release is not released, whatever its name.

use corvid_core::ids::{NodeId, PlanId};
use corvid_core::io::{Command, Event};
use corvid_core::node::inspect::Bar;
use corvid_core::plan::{BlockDef, PlanDef};
use corvid_core::time::SOL;

use super::{near, pass};
use crate::bench::{Bench, NODES};
use crate::known_issues::isolate;
use crate::{block, plan};

const ROVER: usize = 5;

/// `x/0` has been put, released with its prefix, and deleted.
fn after_a_release() -> Bench {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(ROVER, "x/0", "old");
    pass(&mut bench, 1);
    bench.command(0, Command::Release { prefixes: vec!["x/".into()], names: vec![] }).unwrap();
    assert!(bench.run_until(|it| it.hosts.iter().all(|it| it.node.locate("x/0").is_none())));
    bench
}

fn callers(bench: &Bench, name: &str) -> Vec<usize> {
    (0..NODES).filter(|&it| bench.hosts[it].node.inspect(0).is_released(name)).collect()
}

fn evict(bench: &mut Bench, node: usize) {
    for free_bytes in [0, 10_000_000_000] {
        bench.handle(node, Event::Disk { metadata_bytes: 0, free_bytes });
    }
}

fn submit(bench: &mut Bench, node: usize, block: BlockDef) -> (PlanId, PlanDef) {
    let file = PlanDef { name: block.name[..1].into(), ..plan(2..5, vec![block]) };
    (bench.submit(node, &file), file)
}

fn retire_landers(bench: &mut Bench) {
    for lander in 0..2 {
        isolate(bench, lander);
        bench.command(2, Command::Retire(NodeId(lander as u16))).unwrap();
    }
    pass(bench, 1);
}

#[test]
fn no_node_calls_later_data_released() {
    let mut bench = after_a_release();
    bench.put(ROVER, "x/2", "new");
    submit(&mut bench, 0, block("x", 1, &["frame"], false));
    for step in 0..4 {
        match step {
            1 => bench.put(0, "frame", "frame"),
            2 => evict(&mut bench, ROVER),
            3 => (0..NODES).for_each(|it| bench.restart(it, bench.hosts[it].disk.clone())),
            _ => assert!(!bench.hosts[0].node.inspect(0).may_be_released("x/1"), "it has not run"),
        }
        pass(&mut bench, 1);
        bench.wait(10 * SOL);
        pass(&mut bench, 1);
        for name in ["x/1", "x/2", "x/never"] {
            assert_eq!(callers(&bench, name), [0; 0], "{name} at step {step}");
        }
        assert_eq!(callers(&bench, "x/0"), [0, 1, ROVER]);
    }
}

#[test]
fn data_that_is_put_again_after_its_release_is_not_released() {
    let mut bench = after_a_release();
    bench.put(ROVER, "x/0", "old");
    pass(&mut bench, 1);
    assert_eq!(callers(&bench, "x/0"), [0; 0]);
}

#[test]
fn the_loss_of_later_data_reads_as_a_loss() {
    let mut bench = after_a_release();
    bench.put(ROVER, "x/1", "new");
    pass(&mut bench, 2);
    evict(&mut bench, ROVER);
    retire_landers(&mut bench);
    let view = bench.hosts[ROVER].node.inspect(0);
    assert_eq!(["x/0", "x/1"].map(|name| view.lost_with(name).is_some()), [false, true]);
}

#[test]
fn a_later_result_that_is_lost_is_not_blamed_on_the_release_and_a_revision_makes_it_again() {
    let mut bench = after_a_release();
    let (maker, file) = submit(&mut bench, 0, near(0, block("x", 1, &[], false)));
    assert!(bench.run_until(|it| it.finals.len() == 1));
    pass(&mut bench, 2);
    (2..NODES).for_each(|it| evict(&mut bench, it));
    retire_landers(&mut bench);
    let (reader, _) = submit(&mut bench, 2, block("y", 1, &["x/1"], false));
    let bar = |bench: &Bench| {
        let view = bench.hosts[2].node.inspect(0);
        view.with_suppliers(view.plan_state(reader).unwrap()).obstacle(0).map(|it| it.bar)
    };
    assert!(bench.run_until(|it| bar(it).is_some()));
    assert_eq!(bar(&bench), Some(Bar::Gone));
    bench.hosts[2].node.revise(bench.now, maker, file).unwrap();
    assert!(bench.run_until(|it| it.accepted.len() == 3));
}

#[test]
fn a_revision_on_a_node_without_a_copy_keeps_a_later_result() {
    let mut bench = after_a_release();
    let blocks = |arg: &str| {
        let reader = BlockDef { args: vec![arg.into()], ..block("y", 1, &["x/1"], false) };
        plan(0..4, vec![near(0, block("x", 1, &[], false)), near(0, reader)])
    };
    let id = bench.submit(0, &blocks("wrong"));
    assert!(bench.run_until(|it| it.finals.len() == 2));
    pass(&mut bench, 1);
    evict(&mut bench, 4);
    assert!(bench.hosts[4].node.locate("x/1").is_none());
    bench.hosts[4].node.revise(bench.now, id, blocks("right")).unwrap();
    pass(&mut bench, 4);
    assert_eq!(bench.accepted.len(), 3, "only the reader runs again");
}

#[test]
fn and_one_under_a_prefix_whose_earlier_results_were_released() {
    let mut bench = Bench::new();
    bench.link_among(0..ROVER);
    submit(&mut bench, 0, near(0, block("x/old", 1, &[], false)));
    assert!(bench.run_until(|it| it.finals.len() == 1));
    bench.command(0, Command::Release { prefixes: vec!["x/".into()], names: vec![] }).unwrap();
    pass(&mut bench, 1);
    let blocks = |arg: &str| {
        let reader = BlockDef { args: vec![arg.into()], ..block("y", 1, &["x/1"], false) };
        plan(0..4, vec![near(0, block("x", 1, &[], false)), near(0, reader)])
    };
    let id = bench.submit(0, &blocks("wrong"));
    assert!(bench.run_until(|it| it.finals.len() == 3));
    bench.link_all();
    pass(&mut bench, 1);
    assert!(bench.hosts[ROVER].node.inspect(0).may_be_released("x/1"));
    bench.hosts[ROVER].node.revise(bench.now, id, blocks("right")).unwrap();
    pass(&mut bench, 4);
    assert_eq!(bench.accepted.len(), 4, "only the reader runs again");
}

/// The plan's result `x/1` is released and deleted, and its reader is then revised on that node.
fn revise_the_reader_of_a_deleted_result(node: usize) {
    let mut bench = Bench::new();
    bench.link_among(0..ROVER);
    let blocks = |arg: &str| {
        let reader = BlockDef { args: vec![arg.into()], ..block("y", 1, &["x/1"], false) };
        plan(0..4, vec![near(0, block("x", 1, &[], false)), near(0, reader)])
    };
    let id = bench.submit(0, &blocks("wrong"));
    assert!(bench.run_until(|it| it.finals.len() == 2));
    let prefixes = vec!["x/".into(), "y/".into()];
    bench.command(0, Command::Release { prefixes, names: vec![] }).unwrap();
    bench.link_all();
    assert!(bench.run_until(|it| it.hosts.iter().all(|it| it.node.locate("x/1").is_none())));
    pass(&mut bench, 1);
    bench.hosts[node].node.revise(bench.now, id, blocks("right")).unwrap();
    assert!(bench.run_until(|it| it.accepted.len() == 4), "the input is not made again");
}

#[test]
fn a_revision_on_the_home_makes_a_deleted_input_again() {
    revise_the_reader_of_a_deleted_result(0);
}

#[test]
fn so_does_one_on_a_node_that_never_had_it() {
    revise_the_reader_of_a_deleted_result(ROVER);
}

fn maker_and_reader(inputs: &[&str], argument: &str) -> PlanDef {
    let reader = BlockDef { args: vec![argument.into()], ..block("y", 1, &["x/1"], false) };
    let first = block("x/first", 1, &[], false);
    plan(0..4, [first, block("x", 1, inputs, false), reader].map(|it| near(0, it)).into())
}

#[test]
fn also_if_the_release_came_before_the_plans_first_verdict() {
    let mut bench = Bench::new();
    bench.link(0, 1);
    let id = bench.submit(0, &maker_and_reader(&[], "wrong"));
    pass(&mut bench, 2);
    assert!(bench.hosts[1].node.locate("x/1").is_some() && bench.accepted.is_empty());
    let prefixes = vec!["x/".into(), "y/".into()];
    bench.command(0, Command::Release { prefixes, names: vec![] }).unwrap();
    bench.link_among(0..ROVER);
    assert!(bench.run_until(|it| it.finals.len() == 3));
    bench.link_all();
    assert!(bench.run_until(|it| it.hosts.iter().all(|it| it.node.locate("x/1").is_none())));
    pass(&mut bench, 1);
    bench.hosts[ROVER].node.revise(bench.now, id, maker_and_reader(&[], "right")).unwrap();
    assert!(bench.run_until(|it| it.accepted.len() == 5), "the input is not made again");
}

/// `x/1` is made after a release of its prefix, which found its plan under way. Gives how many tasks run.
fn revise_the_reader_of_a_later_result(node: usize) -> usize {
    let mut bench = Bench::new();
    bench.link_among(0..ROVER);
    let id = bench.submit(0, &maker_and_reader(&["frame"], "wrong"));
    assert!(bench.run_until(|it| it.finals.len() == 1));
    bench.command(0, Command::Release { prefixes: vec!["x/".into()], names: vec![] }).unwrap();
    bench.put(0, "frame", "frame");
    assert!(bench.run_until(|it| it.finals.len() == 3));
    bench.link_all();
    pass(&mut bench, 1);
    bench.hosts[node].node.revise(bench.now, id, maker_and_reader(&["frame"], "right")).unwrap();
    pass(&mut bench, 4);
    assert!(bench.hosts[0].node.locate("x/1").is_some(), "it was never released");
    bench.accepted.len() - 3
}

#[test]
fn the_home_keeps_a_later_result_of_a_plan_that_was_under_way() {
    assert_eq!(revise_the_reader_of_a_later_result(0), 1);
}

#[test]
#[should_panic(expected = "the input runs again")]
fn known_issue_so_does_a_node_that_never_had_it() {
    assert_eq!(revise_the_reader_of_a_later_result(ROVER), 1, "the input runs again");
}
