//! Nothing hides a loss or an order.

use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::{Basin, Ran};

#[test]
fn what_went_with_a_retired_node_is_called_lost() {
    let rover = |name, storage| {
        format!("[[node]]\nname = '{name}'\nrole = 'rover'\nstorage = '{storage}'\nslots = 1\n")
    };
    let basin = Basin::with(&(rover("r{1..2}", "20 MB") + &rover("r3", "200 MB")));
    basin.exec("r3", &["put", "raw/small", "-", "--wait"], b"frame").exits(0);
    // It fits on no other node, and nor does its copy.
    basin.put("r3", "raw/large", &"x".repeat(25_000_000));
    basin.submit("r1", "sol", &[("t", "copy", "inputs = ['raw/large']\nnear = 'r3'")]).exits(0);
    basin.until("r1", "why t", |ran| ran.mentions("waits for a second copy"));
    basin.fleet.node("r3").kill();
    let lost_packs = |ran: Ran| ran.json()["answer"][2]["lost_packs"].as_u64();
    assert_eq!(lost_packs(basin.run("r1", "nodes --json")), Some(0));

    basin.run("r1", "retire r3 --linked").exits(0).says("lost with r3: ");
    basin.run("r1", "nodes").says("lost with r3: ");
    assert!(matches!(lost_packs(basin.run("r1", "nodes --json")), Some(1..=2)));
    let metrics = basin.http("GET /metrics", Some(&basin.credential("r1")), b"").1;
    assert!(metrics.lines().any(|it| matches!(it, "corvid_lost_packs 1" | "corvid_lost_packs 2")));
    basin.run("r1", "why t").says("was lost with r3 (retired)");
    basin.run("r1", "where t").exits(3).says("it went with r3");
    basin.run("r1", "tasks sol").says("lost");
    basin.run("r1", "why raw/large").says("it is lost unless another node has a copy");
    for node in ["r1", "r2"] {
        assert!(!basin.run(node, "where raw/small").mentions("lost"));
    }
}

#[test]
fn data_that_left_for_two_keepers_is_lost_only_with_both() {
    let node = |name, role, storage| {
        format!("[[node]]\nname = '{name}'\nrole = '{role}'\nstorage = '{storage}'\nslots = 1\n")
    };
    let basin = Basin::with(&(node("r1", "rover", "40 MB") + &node("l{1..2}", "lander", "200 MB")));
    for name in ["raw/1", "raw/2"] {
        let bytes = name.repeat(5_000_000);
        basin.exec("r1", &["put", name, "-", "--wait"], bytes.as_bytes()).exits(0);
        basin.until("r1", &format!("where {name}"), |ran| ran.mentions("l1") && ran.mentions("l2"));
    }
    basin.run("r1", "where raw/1").exits(3).says("saved");
    basin.isolate("r1");
    assert!(!basin.run("r1", "retire l1").exits(0).mentions("lost"));
    assert!(!basin.run("r1", "where raw/1").mentions("lost"));
    // The other pack is still here.
    basin.run("r1", "retire l2").exits(0).says(": 1 pack of which");
    basin.run("r1", "where raw/1").exits(3).says("lost");
    basin.run("r1", "why raw/1").says("was lost with l");
    assert!(!basin.run("r1", "why raw/2").exits(0).mentions("lost"));
}

#[test]
fn what_rests_on_two_landers_outlives_both_their_folders_and_its_rover() {
    let basin = Basin::with(
        "[[node]]\nname = 'r1'\nrole = 'rover'\nstorage = '1 GB'\nslots = 1\n\
         [[node]]\nname = 'l{1..3}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 0\n",
    );
    basin.fleet.node("l3").kill();
    let lacking = || {
        let metrics = basin.http("GET /metrics", Some(&basin.credential("r1")), b"").1;
        let bytes = metrics.lines().find_map(|it| it.strip_prefix("corvid_no_third_copy_bytes "));
        bytes.unwrap().parse::<u64>().unwrap()
    };
    basin.put("r1", "raw", "a frame");
    basin.until("l1", "status", |ran| ran.mentions("7 B at rest has no third copy"));
    basin.submit("l1", "sol", &[("t", "copy", "inputs = ['raw']")]).exits(0);
    basin.until("l1", "get t", |ran| ran.code == 0 && lacking() >= 14);

    basin.fleet.node("r1").wipe().unwrap();
    basin.restart("l3");
    basin.until("l1", "status", |ran| ran.mentions("All data at rest has a third copy"));
    for lander in ["l1", "l2"] {
        basin.fleet.node(lander).wipe().unwrap();
    }
    basin.restart("l1");
    basin.restart("l2");
    for (lander, name) in [("l1", "raw"), ("l2", "raw"), ("l1", "t"), ("l2", "t")] {
        basin.until(lander, "ls --json", |ran| ran.code == 0 && ran.names().contains(&name.into()));
        basin.run(lander, &format!("get {name}")).exits(0).says("a frame");
    }
}

#[test]
fn a_planner_is_told_what_two_losses_could_destroy() {
    let basin = Basin::with(
        "[[node]]\nname = 'r{1..3}'\nrole = 'rover'\nstorage = '1 GB'\nslots = 1\nteam = 'north'\n\
         [[node]]\nname = 'l{1..3}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 0\n",
    );
    for lander in ["l1", "l2", "l3"] {
        basin.fleet.node(lander).kill();
    }
    basin.exec("r1", &["put", "raw", "-", "--wait"], b"a frame").exits(0);
    basin.run("r1", "status").says("Saved within one team alone: 1 pack in north.");
    let metrics = || basin.http("GET /metrics", Some(&basin.credential("r1")), b"").1;
    assert!(metrics().contains("corvid_one_team_packs{team=\"north\"} 1\n"));

    basin.restart("l1");
    basin.restart("l2");
    basin.run("r1", "retire l3 --linked").exits(0);
    let warning = "gets no third copy, as no other lander or archive is in reach";
    let is_told = |ran: &Ran| ran.mentions("7 B at rest has no third") && ran.mentions(warning);
    assert!(!basin.until("r1", "status", is_told).mentions("one team"));
    assert!(metrics().contains("corvid_third_copies_hindered 1\n"));

    // No data is now on two landers, so none of them counts any.
    basin.run("r1", "retire l2 --linked").exits(0);
    let status = basin.until("l1", "status", |ran| ran.code == 0 && !ran.mentions("7 B at rest"));
    assert!(!status.says("and so with no third copy: 1 pack.").mentions("All data"));
    assert!(metrics().contains("corvid_unsettled_packs 1\n"));
    assert!(metrics().contains("corvid_third_copies_hindered 1\n"));
}

#[test]
fn a_dry_run_counts_what_the_cancel_would_change() {
    let basin = Basin::of(3);
    basin.isolate("r1");
    let blocks =
        [("a", "copy", "inputs = ['raw/a']\nnear = 'r1'"), ("b", "copy", "inputs = ['raw/b']")];
    basin.put("r1", "raw/a", "frame");
    basin.submit("r1", "sol", &blocks).exits(0);
    basin.until("r1", "why a", |ran| ran.mentions("waits for a second copy"));
    basin.run("r1", "cancel sol --dry-run").exits(0).says("1 task of sol");
    basin.run("r1", "cancel sol").exits(0).says("cancelled 1 task");
    assert_eq!(basin.run("r1", "status sol --json").json()["answer"]["marked"], 1);
}

#[test]
fn nobody_waits_for_what_reads_a_frame_that_rotted_before_it_was_saved() {
    let basin = Basin::of(3);
    basin.isolate("r3");
    basin.put("r3", "raw/1", "frame");
    basin.run("r3", "seal raw/ --partial").exits(0);
    basin.restart("r3");
    assert!(!basin.fleet.node("r3").rot(1.0, &mut StdRng::seed_from_u64(1)).unwrap().is_empty());
    assert_ne!(basin.run("r3", "get raw/1 --stale --timeout 0.1s").code, 0);
    basin.fleet.rejoin("r3");
    basin.submit("r1", "first", &[("mesh", "copy", "inputs = ['raw/1']")]).exits(0);
    basin.submit("r1", "second", &[("map", "copy", "inputs = ['mesh']")]).exits(0);
    basin.run("r1", "wait second --timeout 2m").exits(1);
    basin.run("r1", "why map").says("is stuck, because raw/1 is lost");
    basin.put("r1", "raw/1", "frame");
    basin.run("r1", "wait second --timeout 2m").exits(0);
}
