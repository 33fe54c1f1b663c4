//! The Python client's own tests, against real nodes.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use crate::support::Basin;

const CLIENT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python");

#[test]
#[ignore = "needs Python 3.11; .ci/run runs it"]
fn the_python_client_passes_its_tests() {
    let basin = Basin::of(3);
    let status = Command::new("python3")
        .args(["-B", "-m", "unittest", "test_client", "test_faults"])
        .current_dir(CLIENT)
        .env("CORVID_NODE", basin.fleet.node("r1").dir())
        .env("CORVID", env!("CARGO_BIN_EXE_corvid"))
        .status();
    assert!(status.expect("cannot start python3").success());
}

#[test]
#[ignore = "needs Python 3.11; .ci/run runs it"]
fn the_python_feed_outlives_a_restart() {
    let basin = Basin::of(3);
    let script = "import corvid, sys
for event in corvid.Client.of_node(sys.argv[1]).feed(missed=lambda: None):
    print(event['name'], flush=True)
    if event['name'] == 'after': break";
    let mut python = Command::new("python3")
        .args(["-B", "-c", script])
        .arg(basin.fleet.node("r1").dir())
        .current_dir(CLIENT)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut names = BufReader::new(python.stdout.take().unwrap()).lines();
    basin.submit("r1", "before", &[("before", "nap", "")]).exits(0);
    assert_eq!(names.next().unwrap().unwrap(), "before");
    basin.restart("r1");
    basin.submit("r1", "after", &[("after", "nap", "")]).exits(0);
    assert_eq!(names.last().unwrap().unwrap(), "after");
    assert!(python.wait().unwrap().success());
}
