//! A start finds an old file that was copied into a killed node's store, however soon and however little it lacks.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use corvid_protocol::io::Write;
use corvid_protocol::record::Record;
use corvid_store::Damage;
use tempfile::tempdir;

use crate::support::*;

const SHARED: &str = "bytes/000000000000";

/// Its database is too large for a start to read.
fn large(dir: &Path) -> Disk {
    let mut disk = Disk::open(dir);
    disk.commit(
        (0..17).map(|k| Write::Put(Record::DepartedCompressed(k, 1, vec![7; MB]))).collect(),
    );
    disk
}

/// Leaves what a kill would, and calls `then`. The shared file is dated so long after the last commit.
fn kill(disk: Disk, dir: &Path, later: Duration, then: impl FnOnce()) {
    drop(disk);
    overwrite(&dir.join("commits"), 40, &[0; 8]);
    then();
    // Times that were set back would be a sign of their own.
    let commit = UNIX_EPOCH + Duration::from_secs(UNIX_EPOCH.elapsed().unwrap().as_secs() + 3600);
    for (file, time) in [("commits", commit), (SHARED, commit + later)] {
        File::open(dir.join(file)).unwrap().set_modified(time).unwrap();
    }
}

#[test]
fn whether_its_packs_are_stowed_or_not() {
    // The first is what a file system shows that keeps whole seconds.
    for later in [Duration::ZERO, Duration::from_millis(1)] {
        for is_stowed in [false, true] {
            let dir = tempdir().unwrap();
            let (mut disk, shared) = (large(dir.path()), dir.path().join(SHARED));
            disk.put(&Sample::new(0, &[50]));
            let old = fs::read(&shared).unwrap();
            disk.put(&Sample::new(1, &[50]));
            disk.commit((0..2).filter(|_| is_stowed).map(|seq| Write::Stow(id(seq))).collect());
            assert_eq!(shared.metadata().unwrap().len(), old.len() as u64);
            kill(disk, dir.path(), later, || fs::write(&shared, old).unwrap());
            assert_eq!(Disk::open(dir.path()).damage, [Damage::Missing(id(1))], "{is_stowed}");
        }
    }
}

#[test]
fn also_if_it_has_a_packs_backup_and_lacks_its_bytes() {
    let (dir, pack) = (tempdir().unwrap(), Sample::new(0, &[50, 50]));
    let mut disk = large(dir.path());
    disk.put(&pack);
    disk.commit(vec![Write::Stow(pack.id())]);
    let hollow = || overwrite(&dir.path().join(SHARED), 50, &[0; 50]);
    kill(disk, dir.path(), Duration::from_millis(1), hollow);
    assert_eq!(Disk::open(dir.path()).damage, [Damage::Missing(pack.id())]);
}

#[test]
fn a_kill_amid_writes_has_no_stowed_row_read() {
    let dir = tempdir().unwrap();
    let mut disk = large(dir.path());
    for seq in 0..3 {
        disk.put(&Sample::new(seq, &[50, 0, 5 * KB]));
        disk.commit(vec![Write::Stow(id(seq))]);
    }
    disk.commit(deleting(id(1)));
    // A start that read them would report this.
    kill(disk, dir.path(), Duration::from_secs(60), || {
        let database = rusqlite::Connection::open(dir.path().join("records.db")).unwrap();
        database.execute_batch("UPDATE stowage SET checksum = ~checksum").unwrap();
    });
    assert_eq!(Disk::open(dir.path()).damage, []);
}

#[test]
fn a_file_in_which_room_was_freed_does_not_pass_for_a_restored_one() {
    let dir = tempdir().unwrap();
    let mut disk = Disk::open(dir.path());
    (0..2).for_each(|seq| disk.put(&Sample::new(seq, &[20 * KB])));
    disk.store.apply(deleting(id(0)));
    disk.committer.commit().unwrap();
    let tally = File::open(dir.path().join("commits")).unwrap();
    tally.set_modified(SystemTime::now() - Duration::from_secs(1)).unwrap();
    disk.committer.collect().unwrap();
    let written = |name| dir.path().join(name).metadata().unwrap().modified().unwrap();
    assert!(written(SHARED) <= written("commits"));
}
