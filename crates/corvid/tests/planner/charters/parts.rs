//! Where the parts of a bundle go once a node has asked for them.

use std::time::{Duration, Instant};

use super::Deployed;
use crate::support::Basin;

/// A known issue. The parts are put as raw data, so they drain to two landers.
#[test]
#[should_panic(expected = "to a lander that has the bundle")]
fn parts_go_only_to_the_node_that_lacks_the_bundle() {
    let fleet = Deployed(Basin::of(3));
    fleet.0.fleet.kill_all();
    std::fs::create_dir_all(fleet.0.path("app")).unwrap();
    fleet.0.write("app/main", "#!/bin/sh\necho one\n");
    let landers = "[[node]]\nname = 'r{2..3}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 1\n";
    let kind = "[kind.tell]\nversion = '1'\nbundle = ['./app']\ncommand = ['{bundle}/app/main']\n";
    fleet.init("desk", 1, &[landers, kind].concat());
    assert!(fleet.0.path("desk/nodes/r3/bundles").exists());
    std::fs::remove_dir_all(fleet.0.path("desk/nodes/r1/bundles")).unwrap();
    fleet.split(&["r1"], &["r3"]);
    let has_parts = || {
        let listed = fleet.until("r3", "ls corvid-bundle/ --stale --json", |_| true).json();
        !listed["answer"].as_array().unwrap().is_empty()
    };
    fleet.land("desk", "r2");
    fleet.land("desk", "r3");
    fleet.until("r3", "status", |_| true);
    assert!(!has_parts(), "nobody has asked yet");
    fleet.land("desk", "r1");
    let end = Instant::now() + Duration::from_secs(90);
    while Instant::now() < end {
        assert!(!has_parts(), "parts went to a lander that has the bundle");
        std::thread::sleep(Duration::from_millis(200));
    }
}
