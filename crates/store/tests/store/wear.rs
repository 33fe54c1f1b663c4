//! Small commits spare the file system's journal, and are as durable without it.

use rustix::io::Errno;
use tempfile::tempdir;

use crate::device::Device;
use crate::seccomp::refusing;
use crate::support::*;

/// It fails if SQLite was built without the flag in `.cargo/config.toml`.
#[test]
fn a_commit_syncs_no_files_times() {
    let dir = tempdir().unwrap();
    let mut disk = Disk::open(dir.path());
    disk.put(&Sample::new(0, &[KB]));
    refusing(libc::SYS_fsync, Errno::IO, || disk.put(&Sample::new(1, &[KB])));
}

#[test]
fn items_within_a_block_leave_their_files_length_alone() {
    let dir = tempdir().unwrap();
    let mut disk = Disk::open(dir.path());
    for seq in 0..10 {
        disk.put(&Sample::new(seq, &[100]));
        assert_eq!(dir.path().join("bytes/000000000000").metadata().unwrap().len(), 4096);
    }
}

#[test]
fn filling_a_block_overwrites_nothing_that_others_write_meanwhile() {
    const ITEMS: usize = 20_000;
    // In memory, syncs follow each other quickly enough to meet the writes.
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let Disk { store, .. } = Disk::open(dir.path());
    let stage = || store.stage(&[1; 1000], false).unwrap().written();
    std::thread::scope(|threads| {
        for _ in 0..4 {
            threads.spawn(|| (0..ITEMS / 4).try_for_each(|_| store.sync(&[stage()])).unwrap());
        }
    });
    let bytes = std::fs::read(dir.path().join("bytes/000000000000")).unwrap();
    assert_eq!(bytes.iter().position(|&byte| byte == 0), Some(1000 * ITEMS));
}

/// The log has begun its second lap, so neither file grows and nothing else commits the journal.
#[test]
#[ignore = "needs root, to mount a loop device"]
fn a_power_cut_loses_no_commit_that_only_wrote_over_blocks() {
    let device = Device::new();
    let mut disk = Disk::open(&device.data());
    let lengths = || {
        ["records.db-wal", "bytes/000000000000"]
            .map(|name| device.data().join(name).metadata().unwrap().len())
    };
    let pack = |seq| Sample::new(seq, &[100]);
    disk.put(&pack(0));
    let mut last = 0;
    loop {
        let before = lengths();
        last += 1;
        disk.put(&pack(last));
        assert!(last < 1000, "every commit makes a file longer");
        if lengths() == before {
            break;
        }
    }
    device.cut_power(disk);

    let disk = Disk::open(&device.data());
    assert_eq!((&disk.damage, disk.packs()), (&vec![], (0..=last).collect()));
    assert!((0..=last).all(|seq| disk.read(id(seq)).unwrap() == pack(seq).bytes));
}
