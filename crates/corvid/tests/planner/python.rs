//! The Python client's own tests, against real nodes.

use std::process::Command;

use crate::support::Basin;

#[test]
#[ignore = "needs Python 3.11; .ci/run runs it"]
fn the_python_client_passes_its_tests() {
    let basin = Basin::of(3);
    let status = Command::new("python3")
        .args(["-B", "-m", "unittest", "test_client", "test_faults"])
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python"))
        .env("CORVID_NODE", basin.fleet.node("r1").dir())
        .env("CORVID", env!("CARGO_BIN_EXE_corvid"))
        .status();
    assert!(status.expect("cannot start python3").success());
}
