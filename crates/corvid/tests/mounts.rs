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

/// A lone node with `raw/old` on a data disk of its own.
fn on_a_disk() -> (Basin, Tmpfs) {
    let basin = Basin::of(2);
    basin.isolate("r1");
    let node = basin.fleet.node("r1");
    node.kill();
    let disk = Tmpfs::mount_with(&node.dir().join("disk"), "size=200m");
    shell(&basin, MOUNT);
    basin.restart("r1");
    basin.put("r1", "raw/old", "frame");
    (basin, disk)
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
#[should_panic(expected = "a confirmed put is hidden")]
fn known_issue_a_late_mount_hides_no_put() {
    // The inner run has passed only if it failed in these words.
    assert!(std::panic::catch_unwind(in_own_namespace).unwrap(), "a confirmed put is hidden");
    let (basin, _disk) = on_a_disk();
    basin.fleet.node("r1").kill();
    shell(&basin, "umount --lazy data");
    basin.restart("r1");
    put_and_mount(&basin, &client(&basin));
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
