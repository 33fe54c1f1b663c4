//! A real node whose disks come and go.

#![allow(dead_code, reason = "these helpers serve other tests too")]

#[path = "planner/support.rs"]
mod basin;
#[path = "../../store/tests/store/device.rs"]
mod device;
#[path = "mounts/states.rs"]
mod states;
#[path = "../../store/tests/store/support.rs"]
mod support;
#[path = "../../store/tests/store/tmpfs.rs"]
mod tmpfs;

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use corvid_api::{Client, NewDataset};
use corvid_core::record::Record;
use corvid_store::Inspection;

use self::basin::Basin;
use self::device::Device;
use self::tmpfs::{Tmpfs, in_own_namespace};

const MOUNT: &str = "mount --bind disk data";

fn shell(basin: &Basin, script: &str) {
    let dir = basin.fleet.node("r1").dir();
    assert!(Command::new("sh").args(["-ec", script]).current_dir(dir).status().unwrap().success());
}

/// `r1` is cut off and stopped, and has never run with a disk.
fn stopped() -> Basin {
    let basin = Basin::of(2);
    basin.isolate("r1");
    basin.fleet.node("r1").kill();
    basin
}

/// A lone node with `raw/old` on a data disk of its own.
fn on_a_disk() -> (Basin, Tmpfs) {
    let basin = stopped();
    let disk = disk_of(&basin);
    shell(&basin, MOUNT);
    basin.restart("r1");
    basin.put("r1", "raw/old", "frame");
    (basin, disk)
}

fn disk_of(basin: &Basin) -> Tmpfs {
    Tmpfs::mount_with(&basin.fleet.node("r1").dir().join("disk"), "size=200m")
}

/// Puts a frame and submits a plan.
fn work(basin: &Basin) {
    basin.write("frame", "new frame");
    basin.until("r1", "put raw/new frame", |ran| ran.code == 0);
    basin.submit("r1", "kept", &[("out", "sort", "inputs = ['raw/later']")]).exits(0);
}

/// Requires `raw/old` and all of [`work`] in the data folder, also after a restart.
fn assert_nothing_is_hidden(basin: &Basin) {
    basin.until("r1", "ls --stale", |it| it.mentions("raw/old") && it.mentions("raw/new"));
    basin.restart("r1");
    basin.run("r1", "get raw/old --stale").says("frame");
    basin.run("r1", "get raw/new --stale").says("new frame");
    basin.run("r1", "status --stale").says("kept");
    shell(basin, "test ! -e spare-data");
}

fn client(basin: &Basin) -> Client {
    basin.runtime.block_on(basin.fleet.node("r1").client()).unwrap()
}

/// Tries a put for five seconds, mounts the disk, and requires all that was confirmed.
fn put_and_mount(basin: &Basin, client: &Client) {
    let put = async {
        while client.put(&NewDataset::named("raw/new"), false, b"frame".to_vec()).await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let put = async { tokio::time::timeout(Duration::from_secs(5), put).await };
    let is_confirmed = basin.runtime.block_on(put).is_ok();
    shell(basin, MOUNT);
    let listed = basin.until("r1", "ls --stale", |ran| ran.mentions("raw/old"));
    assert!(!is_confirmed || listed.mentions("raw/new"), "a confirmed put is hidden");
}

#[test]
fn a_node_whose_data_disk_drops_out_waits_for_it() {
    if in_own_namespace() {
        let (basin, _disk) = on_a_disk();
        let client = client(&basin);
        shell(&basin, "umount --lazy data");
        put_and_mount(&basin, &client);
    }
}

#[test]
fn it_takes_an_empty_disk_in_its_place() {
    if in_own_namespace() {
        let (basin, _disk) = on_a_disk();
        shell(&basin, "umount --lazy data");
        let _new = Tmpfs::mount_with(&basin.fleet.node("r1").dir().join("data"), "size=200m");
        basin.write("frame", "frame");
        basin.until("r1", "ls --stale", |ran| !ran.mentions("raw/old"));
        basin.until("r1", "ls --stale", |ran| {
            basin.run("r1", "put raw/new frame");
            ran.mentions("raw/new")
        });
    }
}

#[test]
fn a_bind_mount_within_one_file_system_is_waited_for_too() {
    if in_own_namespace() {
        let basin = stopped();
        shell(&basin, &format!("mkdir disk; {MOUNT}"));
        basin.restart("r1");
        basin.put("r1", "raw/old", "frame");
        let client = client(&basin);
        shell(&basin, "umount --lazy data");
        put_and_mount(&basin, &client);
        shell(&basin, "umount --lazy data");
    }
}

#[test]
fn a_late_mount_hides_no_put() {
    if in_own_namespace() {
        let (basin, _disk) = on_a_disk();
        basin.fleet.node("r1").kill();
        shell(&basin, "umount --lazy data");
        basin.restart("r1");
        put_and_mount(&basin, &client(&basin));
    }
}

/// The disk is taken away in one of these ways, and the node works without it for a while.
fn goes_on_without_its_disk(attach: &str, detach: &str, reattach: &str) {
    let basin = stopped();
    let _disk = disk_of(&basin);
    shell(&basin, attach);
    basin.restart("r1");
    basin.put("r1", "raw/old", "frame");
    basin.fleet.node("r1").kill();
    shell(&basin, detach);
    basin.restart("r1");
    work(&basin);
    // Only root could find it there again.
    shell(&basin, "test ! -e data/FORMAT");
    shell(&basin, reattach);
    assert_nothing_is_hidden(&basin);
}

#[test]
fn what_a_node_confirms_without_its_disk_is_brought_to_it() {
    if in_own_namespace() {
        goes_on_without_its_disk(MOUNT, "umount --lazy data", MOUNT);
    }
}

#[test]
fn so_it_is_if_the_data_folder_is_a_link_to_the_disk() {
    if in_own_namespace() {
        let link = "rm -r data; mkdir mnt disk/store; mount --bind disk mnt; ln -s mnt/store data";
        goes_on_without_its_disk(link, "umount --lazy mnt", "mount --bind disk mnt");
    }
}

#[test]
fn or_a_bare_mount_point_is_bound_to_it_as_in_a_container() {
    if in_own_namespace() {
        goes_on_without_its_disk(
            MOUNT,
            "umount --lazy data; mkdir mnt; mount --bind mnt data",
            MOUNT,
        );
    }
}

#[test]
fn an_empty_disk_takes_it_too() {
    if in_own_namespace() {
        let (basin, _disk) = on_a_disk();
        shell(&basin, "umount --lazy data");
        work(&basin);
        basin.put("r1", "raw/old", "frame");
        basin.fleet.node("r1").kill();
        shell(&basin, &format!("rm -r disk/*; {MOUNT}"));
        basin.restart("r1");
        assert_nothing_is_hidden(&basin);
    }
}

#[test]
fn a_store_that_was_moved_off_the_disk_is_used_where_it_is() {
    if in_own_namespace() {
        let (basin, _disk) = on_a_disk();
        basin.fleet.node("r1").kill();
        shell(&basin, "umount --lazy data; rm -r data/*; cp -a disk/. data");
        basin.restart("r1");
        work(&basin);
        assert_nothing_is_hidden(&basin);
    }
}

/// The disk gets a copy of this folder, and is first mounted there once the node has done more.
fn first_mount_hides_nothing(folder: &str, is_running: bool) {
    let basin = stopped();
    basin.restart("r1");
    basin.put("r1", "raw/old", "frame");
    basin.fleet.node("r1").kill();
    let disk = tempfile::tempdir().unwrap();
    shell(&basin, &format!("cp -a {folder}/. {:?}", disk.path()));
    basin.restart("r1");
    work(&basin);
    if !is_running {
        basin.fleet.node("r1").kill();
    }
    shell(&basin, &format!("mount --bind {:?} $(realpath {folder})", disk.path()));
    if is_running {
        // No commit succeeds until the node has moved.
        basin.until("r1", "put raw/last frame", |ran| ran.code == 0);
    } else {
        basin.restart("r1");
    }
    assert_nothing_is_hidden(&basin);
}

#[test]
fn a_first_mount_over_a_running_node_hides_nothing() {
    if in_own_namespace() {
        first_mount_hides_nothing("data", true);
        first_mount_hides_nothing(".", true);
    }
}

/// The root of a user namespace sees only beneath mounts that were made in it.
fn as_root(test: impl FnOnce()) {
    if in_own_namespace() {
        let dir = tempfile::tempdir().unwrap();
        let _own = Tmpfs::mount_with(dir.path(), "size=400m");
        tempfile::env::override_temp_dir(dir.path()).unwrap();
        test();
    }
}

#[test]
fn nor_does_one_while_it_is_down() {
    as_root(|| {
        first_mount_hides_nothing("data", false);
        first_mount_hides_nothing(".", false);
    });
}

/// A stopped node with `raw/old` in a whole pack, in a data folder that is no mount point.
fn with_a_frame() -> Basin {
    let basin = stopped();
    basin.restart("r1");
    basin.put("r1", "raw/old", &"frame".repeat(10_000));
    basin.restart("r1");
    basin.put("r1", "raw/last", "frame");
    basin.fleet.node("r1").kill();
    basin
}

/// The script mounts something that shares files with the store beneath.
fn harms_no_shared_file(script: &str, is_same_store: bool) {
    as_root(|| {
        let basin = with_a_frame();
        shell(&basin, script);
        basin.restart("r1");
        assert!(basin.run("r1", "get raw/old --stale").out == "frame".repeat(10_000), "it is lost");
        let log = std::fs::read_to_string(basin.fleet.node("r1").dir().join("node.log")).unwrap();
        assert_eq!(log.contains("moved a store"), !is_same_store);
    });
}

#[test]
fn a_store_that_is_bound_to_itself_is_not_taken_for_a_second() {
    harms_no_shared_file("mount --bind data data", true);
}

#[test]
fn nor_is_one_in_a_node_s_folder_that_is() {
    harms_no_shared_file("mount --bind $PWD $PWD", true);
}

#[test]
fn a_merge_harms_no_store_that_was_copied_as_hard_links() {
    harms_no_shared_file(&format!("cp -al data disk; {MOUNT}"), false);
}

#[test]
fn nor_one_that_has_a_link_to_the_same_packs() {
    let link = "mv data/bytes .; ln -s $PWD/bytes data";
    harms_no_shared_file(&format!("{link}; cp -a data disk; {MOUNT}"), false);
}

#[test]
fn a_store_that_shows_through_an_overlay_stays_beneath_it() {
    let layers = "lowerdir=data,upperdir=upper,workdir=scratch,userxattr";
    let script = format!("mkdir upper scratch; mount -t overlay -o {layers} none data");
    harms_no_shared_file(&script, true);
}

#[test]
fn an_operator_s_backups_outlast_a_merge() {
    as_root(|| {
        let basin = with_a_frame();
        shell(
            &basin,
            "cp -a data disk; cd data; cp records.db records.db.bak; cp -a bytes bytes.old",
        );
        shell(&basin, MOUNT);
        basin.restart("r1");
        basin.fleet.node("r1").kill();
        shell(
            &basin,
            "umount --lazy data; test ! -e data/FORMAT; ls data/records.db.bak data/bytes.old",
        );
    });
}

#[test]
fn so_do_those_in_the_spare_folder() {
    if in_own_namespace() {
        let (basin, _disk) = without_its_disk();
        shell(&basin, &format!("tar cf backup.tar keys; mv backup.tar spare-data; {MOUNT}"));
        assert_nothing_is_hidden(&basin);
        shell(&basin, "find . -name backup.tar | grep .");
    }
}

/// Has `raw/old` on a disk that is away, and has done its [`work`] since.
fn without_its_disk() -> (Basin, Tmpfs) {
    let (basin, disk) = on_a_disk();
    shell(&basin, "umount --lazy data");
    work(&basin);
    (basin, disk)
}

#[test]
fn another_fleet_s_store_beneath_the_disk_is_kept_and_stops_nothing() {
    as_root(|| {
        let (trial, basin) = (with_a_frame(), stopped());
        let theirs = trial.fleet.node("r1").dir().join("data");
        shell(&basin, &format!("rm -r data; cp -a {theirs:?} data; mkdir disk; {MOUNT}"));
        basin.restart("r1");
        basin.put("r1", "raw/old", "frame");
        shell(&basin, "umount --lazy data");
        work(&basin);
        shell(&basin, MOUNT);
        assert_nothing_is_hidden(&basin);
        assert_eq!(basin.run("r1", "ls --stale --json").names(), ["raw/new", "raw/old"]);
        shell(&basin, "grep -rl frameframe .");
    });
}

#[test]
fn a_disk_that_drops_out_during_the_merge_is_still_expected() {
    if in_own_namespace() {
        let (basin, _disk) = without_its_disk();
        basin.fleet.node("r1").kill();
        shell(&basin, MOUNT);
        // The merge waits for this lock, once the disk's store is open.
        let spare = std::fs::File::open(basin.fleet.node("r1").dir().join("spare-data")).unwrap();
        spare.lock().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| basin.restart("r1"));
            let is_waiting = "ls -l /proc/[0-9]*/fd 2> /dev/null | grep -c $PWD/spare-data$";
            let wait = format!("until [ $({is_waiting}) -gt 1 ]; do sleep 0.02; done");
            shell(&basin, &format!("timeout 60 sh -c '{wait}'; umount --lazy data"));
            drop(spare);
        });
        basin.until("r1", "ls --stale", |it| it.mentions("raw/new"));
        basin.restart("r1");
        basin.run("r1", "get raw/new --stale").says("new frame");
        basin.fleet.node("r1").kill();
        shell(&basin, MOUNT);
        basin.restart("r1");
        assert_nothing_is_hidden(&basin);
    }
}

#[test]
fn a_name_that_got_other_bytes_meanwhile_is_flagged() {
    if in_own_namespace() {
        let (basin, _disk) = without_its_disk();
        basin.put("r1", "raw/old", "other bytes");
        shell(&basin, MOUNT);
        basin.until("r1", "get raw/old --stale", |ran| ran.mentions("bound to different bytes"));
    }
}

#[test]
fn a_plan_that_was_filed_in_the_spare_store_comes_too() {
    if in_own_namespace() {
        let nodes = "[[node]]\nname = 'r{1..3}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 1";
        let basin = Basin::at_speed(8000.0, nodes);
        let (node, spare) = (basin.fleet.node("r1"), basin.path("copy"));
        node.kill();
        let _disk = disk_of(&basin);
        shell(&basin, MOUNT);
        basin.restart("r1");
        basin.put("r1", "raw/old", "frame");
        shell(&basin, "umount --lazy data");
        work(&basin);
        basin.put("r1", "raw/later", "b\na\n");
        basin.until("r1", "wait kept --timeout 1s", |ran| ran.code == 0);
        basin.until("r1", "get out", |ran| ran.code == 0);
        basin.isolate("r1");
        basin.until("r1", "status --stale", |_| {
            node.pause().unwrap();
            shell(&basin, &format!("rm -rf {spare:?}; mkdir {spare:?}; cd spare-data; cp -r FORMAT records.db* bytes commits {spare:?}"));
            node.resume().unwrap();
            let is_volume = |it: &Record| matches!(it, Record::Volume(..));
            Inspection::open(&spare).is_ok_and(|it| it.records().iter().any(is_volume))
        });
        shell(&basin, MOUNT);
        assert_nothing_is_hidden(&basin);
        basin.run("r1", "get out --stale").says("a\nb\n");
    }
}

#[test]
fn a_merge_that_fails_is_tried_again() {
    if in_own_namespace() {
        let (basin, _disk) = without_its_disk();
        basin.fleet.node("r1").kill();
        let spare = std::fs::File::open(basin.fleet.node("r1").dir().join("spare-data")).unwrap();
        spare.lock().unwrap();
        shell(&basin, MOUNT);
        basin.restart("r1");
        drop(spare);
        assert_nothing_is_hidden(&basin);
    }
}

#[test]
fn a_seal_leaves_out_nothing_that_is_on_a_disk_that_is_away() {
    if in_own_namespace() {
        let (basin, _disk) = without_its_disk();
        basin.fleet.rejoin("r1");
        basin.until("r1", "seal raw/", |ran| !ran.mentions("met no other")).says("disk").exits(3);
        shell(&basin, MOUNT);
        basin.until("r1", "seal raw/", |ran| ran.code == 0).says("2 datasets");
    }
}

#[test]
fn a_disk_that_is_full_of_spare_copies_makes_room_for_the_spare_store() {
    if in_own_namespace() {
        let nodes = "[[node]]\nname = 'r1'\nrole = 'rover'\nstorage = '200 MB'\nslots = 1\n\
            [[node]]\nname = 'l{1..2}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 1";
        let basin = Basin::at_speed(1000.0, nodes);
        basin.fleet.node("r1").kill();
        let _disk = Tmpfs::mount_with(&basin.fleet.node("r1").dir().join("disk"), "size=60m");
        shell(&basin, MOUNT);
        basin.restart("r1");
        let put = |name: &str, more: &str| {
            basin.write("frame", name.repeat(1_000_000));
            basin.until("r1", &format!("put {name} frame{more}"), |ran| ran.code == 0);
        };
        (10..22).for_each(|number| put(&format!("old{number}"), " --wait"));
        basin.isolate("r1");
        shell(&basin, "umount --lazy data");
        (10..18).for_each(|number| put(&format!("new{number}"), ""));
        shell(&basin, MOUNT);
        basin.until("r1", "ls --stale", |it| it.mentions("old21"));
        shell(&basin, "grep 'left for later' node.log");
        basin.fleet.rejoin("r1");
        for number in 10..18 {
            basin.until("r1", &format!("get new{number} --stale"), |ran| ran.code == 0);
        }
    }
}

#[test]
fn the_spare_folder_cannot_be_the_data_folder() {
    let basin = stopped();
    shell(&basin, "mv data spare-data; ln -s spare-data data");
    assert!(basin.runtime.block_on(basin.fleet.node("r1").start()).is_err());
    shell(&basin, "grep 'another name' node.log");
}

fn start_unprivileged(basin: &Basin) -> Child {
    shell(basin, "rm api-address");
    let mut node = Command::new("setpriv");
    node.args(["--bounding-set=-sys_admin", env!("CARGO_BIN_EXE_corvid"), "node"]);
    node.arg(basin.fleet.node("r1").dir()).spawn().unwrap()
}

#[test]
fn a_node_that_may_not_look_beneath_a_first_mount_says_so_until_it_has_the_store() {
    if in_own_namespace() {
        let basin = with_a_frame();
        let _disk = disk_of(&basin);
        shell(&basin, MOUNT);
        let says = |text: &str| _ = basin.until("r1", "nodes --stale", |it| it.mentions(text));
        for is_last in [false, true] {
            let mut node = start_unprivileged(&basin);
            let checks = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
                says("hidden beneath its data disk");
                basin.run("r1", "seal raw/").exits(3);
                if is_last {
                    shell(&basin, "umount --lazy data");
                    says("r1 runs on a spare store");
                    shell(&basin, MOUNT);
                    basin.until("r1", "nodes --stale", |it| it.code == 0 && !it.mentions("store"));
                    basin.run("r1", "ls --stale").says("raw/last");
                }
            }));
            node.kill().and_then(|()| node.wait()).unwrap();
            checks.unwrap();
        }
    }
}

/// The test does to the node what systemd does for the unit's `BindPaths`.
#[test]
fn the_shipped_unit_shows_a_node_that_is_not_root_what_a_first_mount_has_covered() {
    let unit = include_str!("../../../examples/deploy/corvid.service");
    let values = |key| unit.lines().filter_map(move |line| line.strip_prefix(key));
    let viewed =
        values("BindPaths=").filter_map(|it| it.strip_suffix(":norbind")?.split(':').next());
    assert!(viewed.clone().any(|it| it == "/var/lib/corvid"), "the node's folder has no view");
    assert!(viewed.eq(values("ReadWritePaths=").flat_map(str::split_whitespace)));
    as_root(|| {
        let basin = with_a_frame();
        let (dir, view) = (basin.fleet.node("r1").dir(), basin.path("view"));
        let _disk = Tmpfs::mount_with(&dir.join("data"), "size=200m");
        shell(&basin, &format!("mkdir {view:?}; mount --bind . {view:?}"));
        let mut node = start_unprivileged(&basin);
        let listed = basin.until("r1", "ls --stale", |ran| ran.code == 0);
        node.kill().and_then(|()| node.wait()).unwrap();
        assert!(listed.mentions("raw/last"), "a confirmed put is hidden");
        shell(&basin, &format!("test ! -e {view:?}/data/FORMAT; umount {view:?}"));
        basin.restart("r1");
        assert!(basin.run("r1", "get raw/old --stale").out == "frame".repeat(10_000));
    });
}

#[test]
#[should_panic(expected = "a confirmed put is hidden")]
fn known_issue_also_if_the_node_may_not_look_beneath_it() {
    // The inner run has passed only if it failed in these words.
    assert!(std::panic::catch_unwind(in_own_namespace).unwrap(), "a confirmed put is hidden");
    let dir = tempfile::tempdir().unwrap();
    let _own = Tmpfs::mount_with(dir.path(), "size=200m,unbindable");
    tempfile::env::override_temp_dir(dir.path()).unwrap();
    let basin = stopped();
    basin.restart("r1");
    basin.put("r1", "raw/new", "frame");
    basin.fleet.node("r1").kill();
    let _disk = Tmpfs::mount_with(&basin.fleet.node("r1").dir().join("data"), "size=200m");
    basin.restart("r1");
    assert!(basin.run("r1", "ls --stale").mentions("raw/new"), "a confirmed put is hidden");
}

#[test]
#[ignore = "needs root, to mount a loop device"]
fn keys_that_were_just_copied_outlast_a_power_cut() {
    let (device, basin) = (Device::new(), Basin::of(2));
    let (keys, disk) = (tempfile::tempdir().unwrap(), device.data());
    basin.fleet.node("r1").kill();
    let copy =
        format!("rm -f keys/sent* keys/mount*; cp -r keys {disk:?}; mv keys/* {:?}", keys.path());
    shell(&basin, &format!("{copy}; rmdir keys; ln -s {disk:?} keys"));
    basin.restart("r1");
    basin.put("r1", "raw/new", "frame");
    device.cut_power(basin);
    let files = Vec::from_iter(keys.path().read_dir().unwrap().flatten());
    assert!(!files.is_empty());
    for file in files {
        let [found, copied] = [disk.join(file.file_name()), file.path()].map(std::fs::read);
        assert!(found.ok() == copied.ok(), "{:?} is lost", file.file_name());
    }
}
