//! Each read of a move or merge fails in turn. Every put must be served or reported, and served after the next start.

mod faults;
#[allow(dead_code, reason = "these helpers serve other tests too")]
#[path = "../../../../store/tests/store/support.rs"]
mod support;

use std::io::Read;
use std::sync::mpsc;

use corvid_core::io::Write;
use corvid_link::Authority;
use corvid_store::{DATABASE, FORMAT, Opened};

use self::support::{Disk, KB, Sample, garble_record, overwrite};
use super::*;
use crate::settings::{FILE_NAME, Settings, Timestamp};

const FLEET: &str = "name = 'basin'\nmax_drift_ppm = 200\n\
    node = [{ name = 'rover', role = 'rover', storage = '1 GB', slots = 0 }]";

fn samples() -> [Sample; 2] {
    [0, 1].map(|seq| Sample::new(seq, &[KB]))
}

fn settle(home: &Path) -> Setup {
    fs::create_dir(home).unwrap();
    let settings = Settings::new("rover", Timestamp::UNIX_EPOCH);
    fs::write(home.join(FILE_NAME), toml::to_string(&settings).unwrap()).unwrap();
    let settings = Settings::load(home).unwrap();
    fs::write(&settings.fleet, FLEET).unwrap();
    Authority::generate().unwrap().issue("rover").unwrap().save(&settings.keys).unwrap();
    Setup::read(settings).unwrap()
}

/// The second pack is stowed.
fn stock(setup: &Setup, dir: &Path) -> Disk {
    let mut disk = Disk::open_as(dir, &setup.store_owner()).unwrap();
    for sample in samples() {
        disk.put(&sample);
    }
    disk.commit(vec![Write::Stow(samples()[1].id())]);
    disk
}

/// Also says whether the node reports trouble.
fn start(setup: &Setup, mount: &mut Mount) -> Result<(Opened, bool), Error> {
    assert_eq!(mount.choose()?, setup.settings.data);
    let (opened, leftover) = crate::opening::open(setup, mount, &mpsc::channel().0)?;
    Ok((opened, mount.trouble(leftover.as_ref()).is_some()))
}

fn serves_all(opened: &Opened) -> bool {
    samples().iter().all(|sample| {
        let mut bytes = Vec::new();
        let reader = opened.store.read_pack(sample.id(), 0);
        reader.is_ok_and(|mut it| it.read_to_end(&mut bytes).is_ok()) && bytes == sample.bytes
    })
}

/// `stage` gets the node's folder. A store that it leaves in `beneath` counts as covered.
fn fail_each_read(stage: impl Fn(&Setup, &Path)) {
    let dir = tempfile::tempdir().unwrap();
    let home = dir.path().canonicalize().unwrap().join("rover");
    let data = home.join("data");
    // The many reads of the empty store that takes all in would make the test slow.
    let is_watched = |it: &Path| {
        it.starts_with(&home) && !it.starts_with(&data) || it.starts_with("/proc/self/fd")
    };
    faults::skip_syncs();
    let setup = settle(&home);
    for nth in 1.. {
        for folder in ["data", SPARE, "beneath"] {
            _ = fs::remove_dir_all(home.join(folder));
        }
        stage(&setup, &home);
        let beneath = File::open(home.join("beneath")).map(|it| Covered::held(it, 0));
        let ((mut mount, first), has_failed) = faults::failing(nth, is_watched, || {
            let mut mount = Mount::recall(&setup).unwrap();
            mount.covered.extend(beneath);
            let first = start(&setup, &mut mount);
            (mount, first)
        });
        if let Ok((opened, has_trouble)) = first {
            assert!(has_trouble || serves_all(&opened), "read {nth} hides a put");
        }
        mount.leave();
        let (opened, has_trouble) = start(&setup, &mut mount).unwrap();
        assert!(serves_all(&opened), "read {nth} loses a put");
        assert!(!has_trouble, "read {nth} leaves trouble");
        if !has_failed {
            return assert!(nth > 100, "only {nth} reads were seen");
        }
    }
}

#[test]
fn no_failed_read_hides_a_spare_store() {
    fail_each_read(|setup, home| drop(stock(setup, &home.join(SPARE))));
}

#[test]
fn no_failed_read_hides_a_covered_store() {
    fail_each_read(|setup, home| drop(stock(setup, &home.join("beneath"))));
}

#[test]
fn no_failed_read_takes_two_ways_to_a_store_for_a_move_that_was_cut_short() {
    let dir = tempfile::tempdir().unwrap();
    let [store, alias] = ["store", "alias"].map(|it| dir.path().join(it));
    drop(Disk::open(&store));
    std::os::unix::fs::symlink(&store, &alias).unwrap();
    fs::hard_link(store.join(FORMAT), dir.path().join("backup")).unwrap();
    let finish = || corvid_store::finish_move(&store, &alias, remove_scratch);
    for nth in (1..).take_while(|&nth| faults::failing(nth, |_| true, finish).1) {
        assert!(store.join(DATABASE).exists(), "read {nth} deletes the store");
    }
}

#[test]
fn no_failed_read_hides_a_spare_store_that_has_lost_its_records() {
    fail_each_read(|setup, home| {
        stock(setup, &home.join(SPARE));
        fs::remove_file(home.join(SPARE).join(DATABASE)).unwrap();
    });
}

#[test]
fn a_covered_store_that_has_lost_its_owners_name_is_taken_in() {
    for harm in [|it| overwrite(it, 20, b"?"), |it| fs::remove_file(it).unwrap()] as [fn(&Path); 2]
    {
        let dir = tempfile::tempdir().unwrap();
        let (setup, beneath) = (settle(&dir.path().join("rover")), dir.path().join("beneath"));
        stock(&setup, &beneath);
        harm(&beneath.join(FORMAT));
        let mut mount = Mount::recall(&setup).unwrap();
        mount.covered.push(Covered::held(File::open(&beneath).unwrap(), 0));
        assert!(serves_all(&start(&setup, &mut mount).unwrap().0));
    }
}

#[test]
fn a_rotten_row_of_a_large_spare_store_costs_no_put() {
    let dir = tempfile::tempdir().unwrap();
    let setup = settle(&dir.path().join("rover"));
    let mut mount = Mount::recall(&setup).unwrap();
    stock(&setup, &mount.spare);
    garble_record(&mount.spare, "raw/1/0");
    // A usual start judges a database by the length of its file, and a copy by its times.
    let database = File::options().write(true).open(mount.spare.join(DATABASE)).unwrap();
    database.set_len(17 << 20).unwrap();
    let tally = mount.spare.join("commits").metadata().unwrap();
    database.set_modified(tally.modified().unwrap() - Duration::from_secs(1)).unwrap();
    assert!(serves_all(&start(&setup, &mut mount).unwrap().0));
}
