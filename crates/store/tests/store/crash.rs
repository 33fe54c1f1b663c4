//! A real process is killed at an arbitrary point of its commits, again and again.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use tempfile::tempdir;

use crate::device::Device;
use crate::support::*;

const VICTIM: &str = "CORVID_TEST_VICTIM";
/// Each step stores one pack, and deletes the one that is this many steps old.
const KEPT: u32 = 20;

fn sample(seq: u32) -> Sample {
    let large = if seq.is_multiple_of(7) { MB + 1 } else { 10 };
    Sample::new(seq, &[seq as usize * 131 % 9000, large, 100])
}

/// Steps are applied on one thread while another commits, as in a node.
fn write_for_ever(dir: &Path) {
    let disk = Disk::open(dir);
    let first = disk.packs().last().map_or(0, |last| last + 1);
    let Disk { store, mut committer, .. } = disk;
    let (applied, steps) = std::sync::mpsc::sync_channel(4);
    std::thread::spawn(move || {
        for seq in first.. {
            let mut writes = storing(&store, &sample(seq)).unwrap();
            writes.extend(seq.checked_sub(KEPT).into_iter().flat_map(|old| deleting(id(old))));
            store.apply(writes);
            applied.send(seq).unwrap();
        }
    });
    for seq in steps {
        committer.commit().unwrap();
        println!("\ndurable {seq}");
        committer.collect().unwrap();
    }
}

/// Kills a writer 25 times, and checks its store after each kill and whatever `then` does.
fn crash_repeatedly(dir: &Path, then: impl Fn()) {
    for round in 0..25 {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args([
            "--exact",
            std::thread::current().name().unwrap(),
            "--nocapture",
            "--include-ignored",
        ]);
        command.env(VICTIM, dir).stdout(Stdio::piped());
        let mut victim = command.spawn().unwrap();
        let lines = BufReader::new(victim.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut durable = lines.filter_map(|l| l.strip_prefix("durable ")?.parse::<u32>().ok());
        let seen = durable.nth(round * 5 % 23).unwrap();
        victim.kill().unwrap();
        victim.wait().unwrap();
        let acknowledged = durable.last().unwrap_or(seen);
        then();

        let mut disk = Disk::open(dir);
        disk.commit(Vec::new());
        assert_eq!(disk.damage, []);
        let last = *disk.packs().last().unwrap();
        assert!(last >= acknowledged, "step {acknowledged} is lost");
        assert_eq!(disk.packs(), ((last + 1).saturating_sub(KEPT)..=last).collect());
        let mut stored = 0;
        for seq in disk.packs() {
            assert!(disk.read(id(seq)).unwrap() == sample(seq).bytes, "pack {seq}");
            stored += sample(seq).bytes.len() + 32 * KB;
        }
        assert!(heap_bytes(dir) <= stored, "orphans are left");
    }
}

#[test]
fn a_kill_loses_no_acknowledged_step_and_splits_none() {
    match std::env::var_os(VICTIM) {
        Some(dir) => write_for_ever(dir.as_ref()),
        None => crash_repeatedly(tempdir().unwrap().path(), || ()),
    }
}

/// A kill leaves the page cache, so only this tests the fsyncs.
#[test]
#[ignore = "needs root, to mount a loop device"]
fn nor_does_a_power_cut() {
    if let Some(dir) = std::env::var_os(VICTIM) {
        return write_for_ever(dir.as_ref());
    }
    let device = Device::new();
    crash_repeatedly(&device.data(), || device.cut_power(()));
}
