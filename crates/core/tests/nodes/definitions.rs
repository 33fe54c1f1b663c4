//! One plan in two encodings, as two versions of the program can give it.

mod tokenless;
mod weights;

use std::time::Instant;

use corvid_core::ids::{Hash, NodeId, PlanId};
use corvid_core::io::Command;
use corvid_core::ledger::runs::Shared;
use corvid_core::ledger::values::Part;
use corvid_core::ledger::{Header, Shard};
use corvid_core::migrate::frozen;
use corvid_core::plan::{BlockDef, Draft, PlanDef};
use corvid_core::record::Record;
use corvid_core::time::{HOUR, MINUTE};

use crate::bench::{Bench, Disk, NODES};
use crate::{block, plan};

/// Enough rows to be kept as a table, and enough noise for several parts.
fn rows() -> PlanDef {
    let noise = |k: u32| (0..8).map(|n| Hash::of(&(k * 8 + n).to_le_bytes()).to_string()).collect();
    let row = |k| BlockDef { args: vec![noise(k)], ..block(&format!("t{k}"), 1, &["raw"], false) };
    plan(0..4, (0..600).map(row).collect())
}

/// As a table, and as it was written.
fn encodings(bench: &Bench) -> [Vec<u8>; 2] {
    let PlanDef { name, witnesses, blocks, .. } = rows();
    let table = Draft::from_iter(blocks).into_compact(name, witnesses, &bench.fleet).unwrap();
    [table.to_bytes(), rows().to_bytes()]
}

fn defines_a_plan(record: &Record) -> bool {
    matches!(record, Record::Shard(_, Shard::Part(_) | Shard::Header(_)))
}

/// Submits the plan, and restarts the node on what disk format 1.2 would hold of these parts.
fn submit_of_old(bench: &mut Bench, node: usize, parts: &[&[u8]]) -> PlanId {
    let id = bench.submit(node, &rows());
    let mut disk = bench.hosts[node].disk.clone();
    disk.retain(|_, record| !defines_a_plan(record));
    let Header { name, witnesses, tasks, submitted, homes, .. } =
        Header::clone(bench.hosts[node].node.ledger().header(id).unwrap());
    let (count, homes) = (parts.len() as u32, homes.to_vec());
    let header = frozen::Header { name, witnesses, tasks, parts: count, submitted, homes };
    let parts = parts.iter().zip(0..).map(|(part, number)| {
        let part = frozen::Shard::Part(Shared::new(Part(part.to_vec())));
        (frozen::ShardKey::LoosePart(id, number), part)
    });
    let shards = parts.chain([(frozen::ShardKey::Header(id), frozen::Shard::Header(header))]);
    let records = shards.map(|(key, shard)| Record::OldShard(key, shard.into()));
    disk.extend(records.map(|record| (record.key(), record)));
    bench.restart(node, disk);
    id
}

fn copies(bench: &Bench) -> usize {
    (0..2).filter_map(|it| bench.hosts[it].node.locate("old")).count()
}

/// The landers keep released data, and have only the header of a plan that node 5 took.
fn with_a_release_held_back() -> Bench {
    let mut bench = Bench::new();
    bench.put(0, "old", "old");
    bench.link(0, 1);
    assert!(bench.run_until(|bench| copies(bench) == 2));
    let id = bench.submit(5, &rows());
    bench.link(5, 0);
    while bench.hosts[0].node.ledger().header(id).is_none() {
        assert!(bench.deliver(5, 0) || bench.deliver(0, 5));
    }
    bench.cut(5, 0);
    bench.drain();
    bench.command(0, Command::Release { prefixes: Vec::new(), names: vec!["old".into()] }).unwrap();
    // The definition may yet come, and may read it.
    let until = bench.now + 60 * MINUTE;
    bench.run_until_full(|bench| bench.now > until);
    assert_eq!(copies(&bench), 2);
    bench
}

#[test]
fn a_plan_that_was_lost_with_its_home_holds_no_release_back() {
    let mut bench = with_a_release_held_back();
    bench.command(0, Command::Retire(NodeId(5))).unwrap();
    let until = bench.now + 60 * MINUTE;
    assert!(bench.run_until_full(|bench| copies(bench) == 0) && bench.now < until);
}

#[test]
fn a_release_waits_for_a_plan_that_a_wiped_home_has_passed_on() {
    let mut bench = with_a_release_held_back();
    bench.link(4, 5);
    bench.drain();
    bench.restart(5, Disk::new());
    bench.link(0, 5);
    let until = bench.now + bench.fleet.silence - 3 * HOUR;
    bench.run_until_full(|bench| bench.now > until);
    assert_eq!(copies(&bench), 2);
    bench.link(0, 4);
    assert!(bench.run_until_full(|bench| copies(bench) == 0) && bench.now < until + HOUR);
}

#[test]
fn a_plan_that_was_wiped_with_its_homes_disk_holds_no_release_back() {
    let mut bench = with_a_release_held_back();
    bench.restart(5, Disk::new());
    bench.link_all();
    let until = bench.now + HOUR;
    assert!(bench.run_until(|bench| copies(bench) == 0) && bench.now < until);
}

#[test]
fn while_a_node_is_away_it_holds_a_full_disk_for_one_silence() {
    let mut bench = with_a_release_held_back();
    bench.restart(5, Disk::new());
    bench.link(0, 5);
    let until = bench.now + bench.fleet.silence;
    assert!(bench.run_until_full(|bench| copies(bench) == 0) && bench.now < until);
}

#[test]
fn a_plan_that_was_wiped_holds_no_release_back_once_it_is_submitted_again() {
    let mut bench = with_a_release_held_back();
    bench.restart(5, Disk::new());
    bench.link_all();
    bench.drain();
    bench.submit(0, &rows());
    assert!(bench.run_until(|bench| copies(bench) == 0));
}

#[test]
fn the_time_to_submit_does_not_follow_the_number_of_releases() {
    let row = |k| block(&format!("t{k}"), 1, &[&format!("raw/sol-0/{k}")], false);
    let rows = plan(0..4, (0..5_000).map(row).collect());
    let time = |prefixes: u32| {
        let mut bench = Bench::new();
        let prefixes = (1..=prefixes).map(|sol| format!("raw/sol-{sol}/")).collect();
        bench.command(0, Command::Release { prefixes, names: Vec::new() }).unwrap();
        let began = Instant::now();
        bench.submit(0, &rows);
        began.elapsed()
    };
    // Asking for each prefix in turn makes it some hundred times slower.
    assert!((0..5).any(|_| time(30_000) < 10 * time(1)));
}

fn cut(bytes: &[u8]) -> Vec<&[u8]> {
    bytes.chunks(64_000).collect()
}

fn assert_every_node_reads_the_plan(bench: &mut Bench, id: PlanId) {
    for (node, peer) in [(0, 5), (0, 1), (5, 4), (1, 2), (4, 2), (4, 3)] {
        bench.link(node, peer);
    }
    for _ in 0..3 {
        bench.wait(MINUTE);
        bench.drain();
    }
    for node in 0..NODES {
        bench.restart(node, bench.hosts[node].disk.clone());
        let task = bench.hosts[node].node.inspect(0).producer("t599/1");
        assert_eq!(task.map(|task| (task.plan, task.index)), Some((id, 599)), "node {node}");
    }
}

#[test]
fn the_parts_of_two_encodings_never_mix() {
    let mut bench = Bench::new();
    let [table, written] = encodings(&bench);
    assert!(cut(&table).len() > 2 && table != written);
    let id = submit_of_old(&mut bench, 0, &cut(&table));
    assert_eq!(submit_of_old(&mut bench, 5, &cut(&written)), id);
    assert_every_node_reads_the_plan(&mut bench, id);
}

#[test]
fn parts_that_an_earlier_version_mixed_give_way_to_a_sound_copy() {
    let mut bench = Bench::new();
    let [table, written] = encodings(&bench);
    let mixed = [&cut(&table)[..1], &cut(&written)[1..]].concat();
    let id = submit_of_old(&mut bench, 0, &mixed);
    assert_eq!(bench.hosts[0].node.inspect(0).producer("t0/1"), None);
    bench.submit(5, &rows());
    assert_every_node_reads_the_plan(&mut bench, id);
}

#[test]
fn a_huge_plan_is_queued_over_several_steps() {
    let mut bench = Bench::new();
    let huge = block("huge", 500_000, &["raw/node-0/{i}"], false);
    bench.submit(0, &plan(0..4, vec![huge]));
    let queued = |bench: &Bench| {
        let report = bench.hosts[0].node.inspect(0).report(corvid_core::ids::NodeId(0));
        report.queued_tasks.unwrap()
    };
    assert!(queued(&bench) < 60_000);
    for _ in 0..10 {
        bench.wait(1);
    }
    assert_eq!(queued(&bench), 500_000);
}

#[test]
fn a_plan_whose_results_no_node_could_hold_is_refused() {
    let mut bench = Bench::new();
    for (tasks, inputs, fits) in [(1, 200_001, false), (2_500, 2_500, false), (2_000, 2_000, true)]
    {
        let wide = block("wide", tasks, &[&format!("raw/{{1..{inputs}}}")], false);
        let reply = bench.command(0, corvid_core::io::Command::Submit(plan(0..4, vec![wide])));
        assert_eq!(reply.is_ok(), fits, "{reply:?}");
    }
}

#[test]
fn heavy_plans_are_bounded_together_and_light_ones_are_still_taken() {
    let mut bench = Bench::new();
    let mut submit = |name: &str, arguments| {
        let args = vec!["x".repeat(60_000); arguments];
        let def = plan(0..4, vec![BlockDef { args, ..block(name, 9, &[], false) }]);
        let def = PlanDef { name: name.into(), ..def };
        bench.command(0, corvid_core::io::Command::Submit(def)).map_err(|it| it.to_string())
    };
    for name in ["a", "b", "c"] {
        submit(name, 1_000).unwrap();
    }
    assert!(submit("d", 1_000).unwrap_err().contains("with the other large plans"));
    submit("e", 1).unwrap();
}
