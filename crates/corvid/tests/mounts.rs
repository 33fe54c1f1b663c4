//! A real node whose disks come and go.

#![allow(dead_code, reason = "these helpers serve other tests too")]

#[path = "planner/support.rs"]
mod basin;
#[path = "../../store/tests/store/device.rs"]
mod device;
#[path = "../../store/tests/store/support.rs"]
mod support;
#[path = "../../store/tests/store/tmpfs.rs"]
mod tmpfs;

use std::process::Command;
use std::time::Duration;

use corvid_api::{Client, NewDataset};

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

#[test]
fn nor_does_one_while_it_is_down() {
    if in_own_namespace() {
        // The root of a user namespace sees only beneath mounts that were made in it.
        let dir = tempfile::tempdir().unwrap();
        let _own = Tmpfs::mount_with(dir.path(), "size=200m");
        tempfile::env::override_temp_dir(dir.path()).unwrap();
        first_mount_hides_nothing("data", false);
        first_mount_hides_nothing(".", false);
    }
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
    let copy = format!("rm keys/sent*; cp -r keys {disk:?}; mv keys/* {:?}", keys.path());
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
