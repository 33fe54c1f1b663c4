//! The index answers as a reading of every manifest would, and passes over what it can.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use corvid_protocol::ids::{NameKey, PackId};
use corvid_protocol::io::Write;
use corvid_protocol::pack::{Item, Origin, Stamp};
use corvid_protocol::record::Record;
use corvid_protocol::vault::{Clue, Share, Vault};
use corvid_store::Inspection;

use crate::support::{Disk, MB, Sample, deleting, id, storing};

const PACKS: u32 = 60;

fn chance(seed: impl Into<u64>, below: u32) -> u32 {
    (xxhash_rust::xxh3::xxh3_64(&seed.into().to_le_bytes()) % u64::from(below)) as u32
}

/// Long names make a deep tree of few items. Some names are in several packs, or twice in one.
fn sample(seq: u32) -> Sample {
    let mut sample = Sample::new(seq, &Vec::from_iter((0..100).map(|k| k % 7)));
    for (item, k) in Arc::make_mut(&mut sample.manifest).items.iter_mut().zip(seq * 100..) {
        let number = if k % 9 == 0 { chance(k, 600) } else { k };
        let tail = "é".repeat(chance(number, 150) as usize);
        item.name = format!("raw/{}/{number}{tail}", number / 500).into();
        item.made = Stamp::at(u64::from(k) * 1000).filter(|_| k % 50 != 0);
        item.origin =
            Origin::Raw { attributes: [("site".into(), chance(k, 40).to_string())].into() };
    }
    sample
}

fn assert_answers(vault: &(dyn Vault + 'static), packs: &BTreeMap<PackId, Sample>) {
    let copies = packs.iter().flat_map(|(&id, it)| it.manifest.items.iter().map(move |i| (i, id)));
    let mut copies: Vec<(&Item, PackId)> = copies.collect();
    copies.sort_by_key(|&(item, pack)| (&item.name, pack));
    let entries = BTreeSet::from_iter(copies.iter().map(|&(item, pack)| (item.name.clone(), pack)));
    assert!(vault.under("", "").eq(entries.iter().cloned()));
    let mut holders = BTreeMap::<&str, Vec<PackId>>::new();
    for (name, pack) in &entries {
        holders.entry(name).or_default().push(*pack);
    }
    for pack in (0..PACKS).map(sample) {
        for Item { name, .. } in &pack.manifest.items {
            let (key, packs) = (NameKey::of(name), holders.get(&**name).map_or(&[][..], |it| it));
            assert_eq!(vault.find(key), packs);
            assert!(!vault.is_only_in(pack.id(), key) || packs == [pack.id()]);
        }
    }
    for prefix in ["", "raw/", "raw/1", "raw/3/", "raw/3/17", "s"] {
        let under = || copies.iter().map(|it| it.0).filter(|it| it.name.starts_with(prefix));
        let (mut names, mut counted, mut total, mut shares) = (BTreeSet::new(), 0, 0, 0);
        vault.add_up(prefix, &mut |share| {
            shares += 1;
            match share {
                Share::Copy { name, bytes, .. } => {
                    (_, total) = (names.insert(name.to_owned()), total + bytes)
                }
                Share::Stretch { names, count, bytes, depth } => {
                    assert!(names.start.starts_with(prefix) && depth == 2);
                    (counted, total) = (counted + count as usize, total + bytes);
                }
            }
            true
        });
        let distinct = BTreeSet::from_iter(under().map(|it| &it.name)).len();
        assert_eq!(
            (counted + names.len(), total),
            (distinct, under().map(|it| it.blob.size).sum())
        );
        assert!(shares < 300, "{shares}");
        for first in ["", "raw/3/1800", "raw/9"] {
            let seek = |fits: &dyn Fn(&Item) -> bool| {
                under().find(|it| *it.name >= *first && fits(it)).map(|it| it.name.clone())
            };
            for span in [0..1, 1_500_001..1_502_001, 3_000_000..u64::MAX, 9_000_000..9_900_000] {
                let right = seek(&|it| it.made.is_some_and(|it| span.contains(&it.time())));
                assert_eq!(vault.seek(prefix, first, Clue::Made(&span)), right);
            }
            for site in ["1", "17", "ridge"] {
                let origin = Origin::Raw { attributes: [("site".into(), site.into())].into() };
                let right = seek(&|it| it.origin == origin);
                assert_eq!(vault.seek(prefix, first, Clue::Attribute("site", site)), right);
            }
        }
    }
}

#[test]
fn searches_and_totals_are_right_as_packs_come_and_go() {
    let dir = tempfile::tempdir().unwrap();
    let (mut disk, mut packs) = (Disk::open(dir.path()), BTreeMap::new());
    // Of a hundred packs, how many are to be there.
    for (round, share) in (0..).zip([30, 90, 100, 50, 5, 0, 70]) {
        for seq in 0..PACKS {
            let is_wanted = chance(round * PACKS + seq, 100) < share;
            // One in three of those that stay is deleted and stored again within the commit.
            if (!is_wanted || seq % 3 == 0) && packs.remove(&id(seq)).is_some() {
                disk.store.apply(deleting(id(seq)));
            }
            if is_wanted && !packs.contains_key(&id(seq)) {
                disk.store.apply(storing(&disk.store, &sample(seq)).unwrap());
                disk.store.apply(vec![Write::Stow(id(seq))]);
                packs.insert(id(seq), sample(seq));
            }
            if seq % 20 == 19 {
                disk.commit(Vec::new());
            }
        }
        assert_answers(&disk.store, &packs);
        assert_eq!(Inspection::open(dir.path()).unwrap().damage, []);
        if round % 2 == 1 {
            drop(disk);
            disk = Disk::open(dir.path());
            disk.commit(Vec::new());
            assert!(packs.iter().all(|(&id, pack)| disk.read(id).unwrap() == pack.bytes));
        }
    }
}

#[test]
fn a_commit_that_stows_or_deletes_writes_far_fewer_rows_than_items() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = Disk::open(dir.path());
    let database = rusqlite::Connection::open(dir.path().join("records.db")).unwrap();
    let rows = || -> BTreeSet<i64> {
        let Ok(mut all) = database.prepare("SELECT checksum FROM stowage") else {
            return [].into();
        };
        all.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    };
    for seq in 0..200 {
        let before = rows();
        if seq < 150 {
            disk.store.apply(storing(&disk.store, &Sample::new(seq, &[0; 500])).unwrap());
        }
        disk.commit(if seq < 150 { vec![Write::Stow(id(seq))] } else { deleting(id(seq - 150)) });
        let written = rows().difference(&before).count();
        assert!(written < 100, "{written} rows for pack {seq}");
    }
}

#[test]
fn a_name_is_known_to_be_in_one_pack_only_once_all_keys_have_been_read() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = Disk::open(dir.path());
    let mut packs = Vec::from_iter((0..3).map(|seq| Sample::new(seq, &[1; 200])));
    Arc::make_mut(&mut packs[1].manifest).items[0].name = "raw/0/0".into();
    for pack in &packs {
        disk.put(pack);
    }
    // Too large for a start to check all of it.
    let padding = |k| Write::Put(Record::DepartedCompressed(k, 1, vec![7; MB]));
    disk.commit((0..17).map(padding).chain((0..2).map(|seq| Write::Stow(id(seq)))).collect());
    let alone = |disk: &Disk| {
        let is_alone = |seq, it: &Item| disk.store.is_only_in(id(seq), NameKey::of(&it.name));
        let count = |(pack, seq): (&Sample, _)| {
            pack.manifest.items.iter().filter(|it| is_alone(seq, it)).count()
        };
        Vec::from_iter(packs.iter().zip(0..).map(count))
    };
    assert_eq!(alone(&disk), [199, 199, 0]);
    drop(disk);
    let mut disk = Disk::open(dir.path());
    assert_eq!(alone(&disk), [0, 0, 0]);
    disk.committer.catch_up().unwrap();
    assert_eq!(alone(&disk), [199, 199, 0]);
}

#[test]
fn a_name_that_hundreds_of_packs_have_is_found_in_each() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = Disk::open(dir.path());
    for seq in 0..400 {
        let mut pack = Sample::new(seq, &[1, 1]);
        Arc::make_mut(&mut pack.manifest).items[0].name = "raw/same".into();
        disk.store.apply(storing(&disk.store, &pack).unwrap());
    }
    disk.commit((0..400).map(|seq| Write::Stow(id(seq))).collect());
    disk.commit((0..100).flat_map(|seq| deleting(id(seq))).collect());
    assert_eq!(disk.store.find(NameKey::of("raw/same")), Vec::from_iter((100..400).map(id)));
    assert_eq!(Inspection::open(dir.path()).unwrap().damage, []);
}

#[test]
fn a_start_knows_the_priority_of_each_stowed_pack() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = Disk::open(dir.path());
    for seq in 0..300 {
        let mut pack = Sample::new(seq, &[1]);
        Arc::make_mut(&mut pack.manifest).label.priority = chance(seq, 10) as u8;
        disk.store.apply(storing(&disk.store, &pack).unwrap());
    }
    disk.commit((0..300).map(|seq| Write::Stow(id(seq))).collect());
    disk.commit(deleting(id(0)));
    drop(disk);
    for (level, priority) in Disk::open(dir.path()).store.inventory().by_priority.iter().zip(0..) {
        let packs = (1..300).filter(|&seq| chance(seq, 10) == priority).map(id);
        assert!(level.iter().eq(packs), "{priority}");
    }
}

#[test]
fn a_rotten_row_of_a_stowed_pack_is_found_soon_after_a_start_that_passed_over_it() {
    for kind in ["00", "01"] {
        let dir = tempfile::tempdir().unwrap();
        let mut disk = Disk::open(dir.path());
        (0..3).for_each(|seq| disk.put(&Sample::new(seq, &[1])));
        // Too large for a start to check all of it.
        let padding = |k| Write::Put(Record::DepartedCompressed(k, 1, vec![7; MB]));
        disk.commit((0..17).map(padding).chain((0..3).map(|seq| Write::Stow(id(seq)))).collect());
        drop(disk);
        let last = format!("SELECT max(id) FROM stowage WHERE substr(key, 1, 1) = x'{kind}'");
        let rot = format!("UPDATE stowage SET checksum = ~checksum WHERE id = ({last})");
        let database = rusqlite::Connection::open(dir.path().join("records.db")).unwrap();
        assert_eq!(database.execute(&rot, []), Ok(1));
        drop(database);

        let mut disk = Disk::open(dir.path());
        assert_eq!(disk.damage, []);
        assert!(disk.committer.catch_up().is_err());
        drop(disk);
        let disk = Disk::open(dir.path());
        assert!(!disk.damage.is_empty() && disk.read(id(2)).unwrap() == Sample::new(2, &[1]).bytes);
        drop(disk);
        assert_eq!(Inspection::open(dir.path()).unwrap().damage, []);
    }
}
