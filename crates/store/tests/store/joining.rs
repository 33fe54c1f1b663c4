//! Two stores of one node become one.

use std::path::Path;

use corvid_protocol::io::Write;
use corvid_protocol::record::Record;
use corvid_store::{Error, Inspection, Opened, Options, Result, relocate};
use tempfile::tempdir;

use crate::support::*;
use crate::tmpfs::{Tmpfs, in_own_namespace};

fn take_packs(to: &Path, from: &Path) -> Result<()> {
    let [mut to, mut from]: [Opened; 2] = [to, from].map(|dir| {
        let (owner, on_rot) = ("rover-1".into(), Box::new(drop));
        let [reserve_bytes, log_bytes] = [MB as u64; 2];
        corvid_store::open(dir, Options { owner, reserve_bytes, log_bytes, on_rot }).unwrap()
    });
    let records = from.committer.all_records().unwrap();
    to.take_packs(&mut from, &records, id(0).start.node)
}

/// The names of a store's items, all of which must verify.
fn names(dir: &Path) -> Vec<String> {
    let store = Inspection::open(dir).unwrap();
    assert!(store.items().all(|(_, extent)| store.verify_item(extent).is_ok()));
    let mut names = Vec::from_iter(store.items().map(|(item, _)| item.name.to_string()));
    names.sort();
    names
}

#[test]
fn whole_stowed_and_open_packs_come_and_so_do_the_sound_items_of_a_rotten_one() {
    let (to, from) = (tempdir().unwrap(), tempdir().unwrap());
    let [whole, stowed, rotten, open] = [0, 1, 2, 3].map(|seq| Sample::new(seq, &[KB, MB]));
    let mut disk = Disk::open(from.path());
    for pack in [&whole, &stowed, &rotten] {
        disk.put(pack);
    }
    let mut writes = open.appends(&disk.store).unwrap();
    writes.extend((0..).zip(open.manifest.extents()).map(|(index, (offset, item))| {
        let (label, item) = (open.manifest.label.clone(), item.clone());
        Write::Put(Record::OpenItem { pack: open.id(), index, offset, label, item })
    }));
    writes.push(Write::Stow(stowed.id()));
    disk.commit(writes);
    drop(disk);
    let mut all = names(from.path());
    flip_bit(from.path(), &rotten, 0);
    all.retain(|name| name != "raw/2/0");

    take_packs(to.path(), from.path()).unwrap();
    assert_eq!((names(to.path()), names(from.path())), (all, Vec::new()));
    assert_eq!(Disk::open(to.path()).packs(), [0, 1].into());
}

#[test]
fn a_pack_that_a_copy_got_only_in_part_is_replaced() {
    let (to, from, pack) = (tempdir().unwrap(), tempdir().unwrap(), Sample::new(0, &[KB]));
    for dir in [&to, &from] {
        Disk::open(dir.path()).put(&pack);
    }
    flip_bit(to.path(), &pack, 0);
    take_packs(to.path(), from.path()).unwrap();
    assert_eq!(names(to.path()), ["raw/0/0"]);
}

/// Unlike a write, it leaves no sign for the next start.
fn rot(dir: &Path, pack: &Sample, offset: usize) {
    let (path, _) = Inspection::open(dir).unwrap().place(pack.id(), offset as u64).unwrap();
    let written = path.metadata().unwrap().modified().unwrap();
    flip_bit(dir, pack, offset);
    std::fs::File::open(path).unwrap().set_modified(written).unwrap();
}

#[test]
fn so_is_one_that_has_rotted_unseen() {
    let (to, from, pack) = (tempdir().unwrap(), tempdir().unwrap(), Sample::new(0, &[KB]));
    for dir in [&to, &from] {
        Disk::open(dir.path()).put(&pack);
    }
    rot(to.path(), &pack, 0);
    take_packs(to.path(), from.path()).unwrap();
    assert_eq!(names(to.path()), ["raw/0/0"]);
}

#[test]
fn two_copies_with_different_rot_lose_no_item() {
    let (to, from, pack) = (tempdir().unwrap(), tempdir().unwrap(), Sample::new(0, &[KB, KB]));
    for (dir, offset) in [(&to, 0), (&from, KB)] {
        Disk::open(dir.path()).put(&pack);
        flip_bit(dir.path(), &pack, offset);
    }
    assert!(take_packs(to.path(), from.path()).is_err(), "the other's sound item is dropped");
    // As the node does, once it has put the sound items in a new pack.
    Disk::open(to.path()).commit(deleting(pack.id()));
    take_packs(to.path(), from.path()).unwrap();
    assert_eq!(names(to.path()), ["raw/0/0"]);
}

#[test]
fn what_finds_no_room_stays_for_later() {
    if in_own_namespace() {
        let (to, from) = (tempdir().unwrap(), tempdir().unwrap());
        let _small = Tmpfs::mount(to.path());
        for seq in 0..5 {
            Disk::open(from.path()).put(&Sample::new(seq, &[4 * MB]));
        }
        let all = names(from.path());
        assert!(matches!(take_packs(to.path(), from.path()), Err(Error::Full(_))));
        let [taken, left] = [&to, &from].map(|dir| names(dir.path()));
        assert!(!taken.is_empty());
        assert_eq!([taken, left].concat(), all);
    }
}

#[test]
fn only_the_owners_store_is_moved_and_no_other_file() {
    let dir = tempdir().unwrap();
    let [from, to] = ["from", "to"].map(|name| dir.path().join(name));
    Disk::open(&from).put(&Sample::new(0, &[KB]));
    std::fs::write(from.join("notes"), "").unwrap();
    assert!(!relocate(&from, &to, "rover-2").unwrap());
    assert!(relocate(&from, &to, "rover-1").unwrap());
    assert_eq!(names(&to), ["raw/0/0"]);
    assert_eq!(
        Vec::from_iter(from.read_dir().unwrap().map(|it| it.unwrap().file_name())),
        ["notes"]
    );
}

#[test]
fn a_row_that_rots_after_the_opening_fails_the_list_of_records() {
    let (dir, pack) = (tempdir().unwrap(), Sample::new(0, &[KB]));
    let mut disk = Disk::open(dir.path());
    disk.put(&pack);
    disk.commit(vec![Write::Stow(pack.id())]);
    let database = rusqlite::Connection::open(dir.path().join("records.db")).unwrap();
    database.execute("UPDATE stowage SET checksum = checksum / 2", []).unwrap();
    assert!(disk.committer.all_records().is_err());
}
