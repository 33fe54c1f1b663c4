//! Manifests share one queue with token state, so few bytes of them may be on their way at once.

mod untruths;

use corvid_core::ids::Hash;
use corvid_core::io::{Command, Staged};
use corvid_core::pack::Blob;

use crate::bench::Bench;
use crate::known_issues::on;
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

#[test]
fn the_result_of_a_very_wide_task_crosses_in_short_contacts() {
    const INPUTS: u32 = 100_000;
    let mut bench = Bench::new();
    for k in 1..=INPUTS {
        bench.put(5, &format!("raw/{k}"), &k.to_string());
    }
    let wide = on(5, block("wide", 1, &[&format!("raw/{{1..{INPUTS}}}")], false));
    bench.submit(5, &plan(0..4, vec![wide]));
    assert!(bench.run_until(|bench| !bench.hosts[5].jobs.is_empty()) && bench.finish(5, false));
    let longest = bench.messages_of_a_meeting(5, 0).into_iter().max().unwrap();
    assert!(longest < 90 * 250_000 / 8, "one message outlasts a contact");
}
