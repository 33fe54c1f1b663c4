//! Manifests share one queue with token state, so few bytes of them may be on their way at once.

mod untruths;

use corvid_core::ids::Hash;
use corvid_core::io::{Command, Staged};
use corvid_core::pack::Blob;
use corvid_core::plan::BlockDef;
use corvid_core::record::RecordKey;

use crate::bench::Bench;
use crate::{block, plan};

/// Puts tiny datasets on rover 5, each with so many hashes as attributes.
fn backlog(items: u32, hashes: u32) -> Bench {
    let mut bench = Bench::new();
    for item in 0..items {
        let noise = |k: u32| Hash::of(&(item * hashes + k).to_le_bytes());
        let attributes = (0..hashes).map(|k| (k.to_string(), noise(k).to_string())).collect();
        let blob = Blob { hash: noise(0), size: 200, tree: false };
        let name = format!("telemetry/{item}");
        let put = Command::Put { name, bytes: Staged(0), blob, priority: 5, attributes };
        bench.command(5, put).unwrap();
    }
    bench
}

#[test]
fn a_backlog_queues_only_seconds_of_manifests_ahead_of_its_bytes() {
    for (items, hashes) in [(10_000, 3), (1_000, 30)] {
        let mut bench = backlog(items, hashes);
        let bytes = bench.messages_of_a_meeting(5, 0).iter().sum::<usize>();
        assert!((30_000..250_000).contains(&bytes), "{bytes} bytes for {items} items");
        bench.drain();
        let name = format!("telemetry/{}", items - 1);
        assert_eq!(bench.hosts[0].node.inspect(0).datasets(&name).len(), 1);
    }
}

#[test]
fn a_manifest_that_has_arrived_is_not_sent_again() {
    let mut bench = backlog(300, 3);
    let first = bench.messages_of_a_meeting(5, 0).iter().sum::<usize>();
    bench.restart(0, bench.hosts[0].disk.clone());
    let second = bench.messages_of_a_meeting(5, 0).iter().sum::<usize>();
    assert!(second < first / 10, "{first} and then {second}");
    bench.drain();
    assert_eq!(bench.hosts[0].node.inspect(0).datasets("telemetry/299").len(), 1);
}

/// Rover 5 has made a result of so many inputs, and has met nobody.
fn wide_result(inputs: u32) -> Bench {
    let mut bench = Bench::new();
    (1..=inputs).for_each(|k| bench.put(5, &format!("raw/{k}"), &k.to_string()));
    let wide = block("wide", 1, &[&format!("raw/{{1..{inputs}}}")], false);
    bench.submit(5, &plan(0..4, vec![BlockDef { near: Some("node-5".into()), ..wide }]));
    assert!(bench.run_until(|bench| !bench.hosts[5].jobs.is_empty()) && bench.finish(5, false));
    bench
}

fn pieces(bench: &Bench, node: usize) -> Vec<RecordKey> {
    bench.hosts[node].disk.keys().copied().filter(|it| matches!(it, RecordKey::Piece(..))).collect()
}

/// Cuts a contact of rover 5 and lander 0 once the lander has so many pieces.
fn meet_until(bench: &mut Bench, count: usize) {
    bench.link(5, 0);
    while pieces(bench, 0).len() < count {
        assert!(bench.deliver(5, 0) | bench.deliver(0, 5) || bench.transfer(5, 0));
    }
    bench.cut(5, 0);
}

fn gets_result(bench: &mut Bench) {
    bench.link_all();
    assert!(bench.run_until(|it| it.finals.len() == 1 && pieces(it, 0).is_empty()));
    assert!(bench.hosts[0].node.locate("wide/1").is_some());
}

#[test]
fn the_result_of_a_very_wide_task_crosses_in_short_contacts() {
    let mut bench = wide_result(100_000);
    let longest = bench.messages_of_a_meeting(5, 0).into_iter().max().unwrap();
    assert!(longest < 90 * 250_000 / 8, "one message outlasts a contact");
    gets_result(&mut bench);
}

#[test]
fn the_pieces_of_a_long_manifest_outlast_cuts_and_restarts() {
    let mut bench = wide_result(20_000);
    for count in 1..=4 {
        meet_until(&mut bench, count);
        [0, 5].into_iter().for_each(|node| bench.restart(node, bench.hosts[node].disk.clone()));
    }
    // The first piece is not sent again, or it would be written again.
    let first = pieces(&bench, 0)[0];
    bench.hosts[0].disk.remove(&first);
    meet_until(&mut bench, 4);
    assert!(!pieces(&bench, 0).contains(&first));
    // Without it, the others are of no use to the next start.
    bench.restart(0, bench.hosts[0].disk.clone());
    assert_eq!(pieces(&bench, 0), []);
    gets_result(&mut bench);
}
