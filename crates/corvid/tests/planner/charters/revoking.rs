//! A revoked key stays revoked, though the fleet file that a node starts on does not say so.

use std::fs;

use corvid_daemon::{Settings, Setup};
use corvid_link::Credentials;

use super::{Deployed, copy};

/// Revokes the key of r3, which is down, and then has r1 run on a later file of a desk that never knew.
fn outrank_a_revocation(fleet: &Deployed, kinds: &str) {
    fleet.0.fleet.node("r3").kill();
    copy(&fleet.0.path("desk"), &fleet.0.path("other"));
    fleet.0.run("r1", "init fleet.toml --dir desk --rekey r3").exits(0);
    fleet.copy("desk/fleet.toml", "r1");
    fleet.until_it_has("r1", "desk");
    // Each signature of a desk is at least a second later than its last.
    fleet.init("other", 3, "[kind.early]\ncommand = ['true']\n");
    fleet.init("other", 3, kinds);
    fleet.copy("other/fleet.toml", "r1");
    fleet.until_it_has("r1", "other");
    fleet.0.fleet.kill_all();
}

#[test]
fn a_revocation_outlasts_a_later_file_and_a_wiped_store() {
    let fleet = Deployed::of(3, 3);
    let leaked = Credentials::fingerprint_in(&fleet.0.path("desk/nodes/r3/keys")).unwrap();
    outrank_a_revocation(&fleet, "");
    let node = fleet.0.fleet.node("r1");
    node.wipe().unwrap();
    let setup = Setup::read(Settings::load(node.dir()).unwrap()).unwrap();
    assert!(setup.links.roster.revoked.contains(&leaked));
}

#[test]
fn a_revocation_that_only_the_store_has_holds_from_the_first_moment_of_a_start() {
    let fleet = Deployed::of(3, 3);
    // As on a full disk, neither the revoking file can be kept nor a bundle taken up.
    fs::remove_dir_all(fleet.0.fleet.node("r1").dir().join("bundles")).unwrap();
    for obstacle in ["fleet.toml.revoking", "bundles"] {
        fs::write(fleet.0.fleet.node("r1").dir().join(obstacle), "").unwrap();
    }
    fleet.0.write("app/table", "1");
    outrank_a_revocation(&fleet, "[kind.k]\nbundle = ['./app']\ncommand = ['ls', '{bundle}']\n");
    fs::remove_file(fleet.0.fleet.node("r1").dir().join("bundles")).unwrap();
    fleet.copy("other/bundles", "r1");
    fs::write(fleet.0.fleet.node("r1").dir().join("bundles/draft"), "").unwrap();
    fleet.0.restart("r3");
    fleet.0.restart("r1");
    fleet.until("r1", "nodes --json --stale", |ran| {
        assert_eq!(ran.json()["as_of"]["links"], 0);
        fleet.file_of("r1", "node.log").contains("the key of r3 is revoked")
    });
}

#[test]
fn a_file_that_is_refused_still_revokes() {
    let fleet = Deployed::of(3, 3);
    fleet.0.fleet.node("r3").kill();
    copy(&fleet.0.path("desk"), &fleet.0.path("other"));
    fleet.init("desk", 3, "team = 't'");
    fleet.copy("desk/fleet.toml", "r1");
    fleet.until_it_has("r1", "desk");
    fleet.init("other", 3, "[kind.early]\ncommand = ['true']\n");
    fleet.0.run("r1", "init fleet.toml --dir other --rekey r3").exits(0);
    fleet.copy("other/fleet.toml", "r1");
    fleet.until_logged("r1", "refusing a newer fleet file");
    fleet.0.restart("r3");
    fleet.until_logged("r1", "the key of r3 is revoked");
}
