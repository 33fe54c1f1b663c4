//! A chain of nodes in a fleet so large that it has basins.

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::{Command, Event, Order, Sealing};
use corvid_core::ledger::shard::Rank;
use corvid_core::plan::BlockDef;
use corvid_core::record::Record;

use crate::bench::Bench;
use crate::known_issues::isolate;
use crate::{block, plan};

fn chain(nodes: &[usize]) -> Bench {
    let mut bench = Bench::in_a_large_fleet();
    for pair in nodes.windows(2) {
        bench.link(pair[0], pair[1]);
    }
    bench.run_until(|_| false);
    bench
}

fn on_the_last(block: BlockDef) -> BlockDef {
    BlockDef { near: Some("node-5".into()), ..block }
}

#[test]
fn a_pin_passes_every_relay_that_a_release_passes() {
    let mut bench = chain(&[0, 1, 2, 3, 4]);
    bench.put(0, "raw/1", "one");
    bench.run_until(|_| false);
    let pin = Command::Pin { node: NodeId(0), names: vec!["raw/1".into()], keep: true };
    bench.command(4, pin).unwrap();
    bench.run_until(|_| false);
    assert_eq!(bench.hosts[0].node.inspect(bench.now).pinned_on("raw/1"), [NodeId(0)]);
}

#[test]
fn a_cancel_and_a_retry_pass_relays_that_have_no_part_in_their_plan() {
    let mut bench = chain(&[2, 3, 0, 1, 4, 5]);
    let plan = bench.submit(5, &plan(4..6, vec![on_the_last(block("t", 1, &["never"], false))]));
    let task = TaskId { plan, index: 0 };
    let mut give = |order| {
        bench.command(5, Command::Order { plan, tasks: vec![task.alone()], order }).unwrap();
        bench.run_until(|_| false);
        bench.hosts[2].node.ledger().task(task).map(|it| (it.cancelled(), it.is_retried()))
    };
    assert_eq!(give(Order::Cancel), Some((true, false)));
    assert_eq!(give(Order::Retry), Some((false, true)));
}

#[test]
fn a_gather_that_loses_its_last_input_before_its_token_comes_is_skipped() {
    let mut bench = chain(&[0, 1, 2]);
    let sum = BlockDef { gather: true, ..block("sum", 1, &["raw/{0..9}"], false) };
    let plan = bench.submit(0, &plan(0..2, vec![on_the_last(sum)]));
    while bench.deliver(0, 1) {}
    // The home does not hear of the seal, and a cut has left the holder with the definition alone.
    bench.cut(0, 1);
    let mut disk = bench.hosts[0].disk.clone();
    disk.retain(|_, it| matches!(it, Record::Shard(key, _) if key.rank() == Rank::Definition));
    bench.restart(5, disk);
    bench.link(5, 3);
    while bench.deliver(5, 3) | bench.deliver(3, 5) {}
    let view = bench.hosts[5].node.inspect(bench.now);
    let task = TaskId { plan, index: 0 };
    assert!(view.plan(plan).is_some() && bench.hosts[5].node.ledger().task(task).is_none());
    let seal = Sealing { prefix: "raw/".into(), empty: true, partial: false };
    bench.command(5, Command::Seal(seal)).unwrap();
    bench.link(2, 5);
    bench.run_until(|_| false);
    assert!(bench.runs.is_empty(), "it has run on nothing");
    assert!(bench.hosts[5].node.ledger().task(task).unwrap().skipped());
}

#[test]
fn data_that_is_stranded_behind_a_rover_that_keeps_none_of_it_is_compared() {
    let mut bench = chain(&[2, 0, 1, 3, 4, 5]);
    bench.put(2, "raw/1", "one");
    bench.run_until(|_| false);
    for full in [0, 1, 3] {
        bench.handle(full, Event::Disk { metadata_bytes: 0, free_bytes: 100_000_000 });
    }
    bench.put_sized(5, "raw/1", "other", 200_000_000).unwrap();
    let is_flagged =
        |bench: &Bench| [0, 5].iter().all(|&it| bench.hosts[it].node.inspect(0).has_flag("raw/1"));
    assert!((0..3).any(|_| bench.run_until(is_flagged)));
    let keepers = bench.hosts[5].node.inspect(0).datasets("raw/1")[0].keepers.clone();
    assert!(keepers.iter().all(|it| it.0 >= 4), "it was not stranded");
}

#[test]
fn so_is_data_whose_keepers_own_lander_has_gone() {
    for is_retired in [false, true] {
        let mut bench = chain(&[2, 0, 3, 4, 5, 1, 0, 1, 4]);
        isolate(&mut bench, 1);
        if is_retired {
            bench.command(0, Command::Retire(NodeId(1))).unwrap();
        }
        bench.put(2, "raw/1", "one");
        bench.run_until(|_| false);
        for full in [0, 3] {
            bench.handle(full, Event::Disk { metadata_bytes: 0, free_bytes: 100_000_000 });
        }
        bench.put_sized(5, "raw/1", "other", 200_000_000).unwrap();
        let has_flag =
            |bench: &Bench, node: usize| bench.hosts[node].node.inspect(0).has_flag("raw/1");
        let is_flagged = |bench: &Bench| has_flag(bench, 0) && has_flag(bench, 5);
        assert!((0..3).any(|_| bench.run_until(is_flagged)), "retired: {is_retired}");
    }
}
