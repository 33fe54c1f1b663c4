//! Changing a fleet while it is partitioned.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use crate::support::{Basin, Ran};

fn node<'a>(nodes: &'a serde_json::Value, name: &str) -> &'a serde_json::Value {
    nodes["answer"].as_array().unwrap().iter().find(|node| node["node"] == name).unwrap()
}

#[test]
fn a_retirement_is_carried_and_bars_the_key_over_restarts() {
    let basin = Basin::of(4);
    basin.run("r1", "retire r4").exits(2).says("in contact");
    basin.run("r1", "retire r1").exits(2).says("itself");
    basin.run("r1", "retire r9").exits(2).says("no node");
    basin.isolate("r1");
    basin.isolate("r2");
    basin.exec("r4", &["put", "raw/0", "-", "--wait"], b"frame").exits(0);
    basin.run("r1", "retire r4").exits(0);

    // r2 carries the word from r1 to r3, which is still in contact with r4.
    basin.fleet.cut("r1", "r3");
    basin.fleet.cut("r2", "r3");
    basin.fleet.rejoin("r1");
    basin.fleet.rejoin("r2");
    let knows = |ran: &Ran| ran.code == 0 && node(&ran.json(), "r4")["retired"] == true;
    basin.fleet.cut("r2", "r4");
    basin.until("r2", "nodes --json", knows);
    basin.fleet.heal("r2", "r3");
    basin.until("r3", "nodes --json", knows);
    basin.until("r3", "where raw/0", |ran| ran.mentions("r2") && !ran.mentions("r4"));
    basin.until("r4", "nodes --json", |ran| ran.json()["as_of"]["links"] == 0);

    let refusals = || {
        let log = fs::read_to_string(basin.fleet.node("r3").dir().join("node.log")).unwrap();
        log.matches("the key of r4 is revoked").count()
    };
    basin.until("r3", "nodes", |_| refusals() > 0);
    let before = refusals();
    basin.restart("r3");
    basin.until("r3", "nodes", |ran| ran.mentions("retired") && refusals() > before);
}

#[test]
fn a_name_in_one_file_of_revoked_keys_is_barred_on_that_node_only() {
    let basin = Basin::of(3);
    let dir = basin.fleet.node("r1").dir();
    let settings = fs::read_to_string(dir.join("node.toml")).unwrap();
    fs::write(dir.join("node.toml"), format!("revoked = 'revoked.txt'\n{settings}")).unwrap();
    fs::write(dir.join("revoked.txt"), "r3\n").unwrap();
    basin.restart("r1");
    let log = || fs::read_to_string(dir.join("node.log")).unwrap();
    basin.until("r1", "nodes", |_| log().contains("the key of r3 is revoked"));
    let seen = basin.run("r1", "nodes --stale --json").exits(0).json();
    assert_eq!(node(&seen, "r3")["retired"], false);

    fs::write(dir.join("revoked.txt"), "").unwrap();
    basin.restart("r1");
    basin.until("r1", "nodes --json", |ran| ran.code == 0 && ran.json()["as_of"]["links"] == 2);
}

#[test]
fn a_published_forecast_reaches_a_cut_off_node_and_outlasts_a_restart() {
    let basin = Basin::of(3);
    basin.write("old.csv", "start,end,a,b,rate\n0,60,r1,r2,1000\n");
    basin
        .write("new.csv", "start,end,a,b,rate\n0,60,r1,r2,1000\n90,7200,r2,r3,1000\n5,5,r1,r3,1\n");
    basin.write("bad.csv", "start,end,a,b,rate\n0,60,r1,r9,1000\n");
    basin.run("r3", "forecast").exits(0).says("from the node's settings");
    basin.run("r1", "forecast --publish old.csv").exits(0);
    let has = |contacts: u32| move |ran: &Ran| ran.json()["answer"]["contacts"] == contacts;
    basin.until("r3", "forecast --json", has(1));
    basin.isolate("r3");
    basin.run("r1", "forecast --publish new.csv").exits(0).says("skipped 1 contact");
    basin.run("r1", "forecast --publish bad.csv").exits(2).says("bad.csv:2");
    basin.fleet.rejoin("r3");
    basin.until("r3", "forecast --json", has(2));
    basin.isolate("r3");
    basin.restart("r3");
    assert_eq!(basin.run("r3", "forecast --stale --json").json()["answer"]["until_s"], 7200.0);
}

#[test]
fn an_ion_plan_is_mapped_to_nodes_and_counts_from_its_publication() {
    let basin = Basin::of(2);
    basin.write("past.csv", "start,end,a,b,rate\n0,2,r1,r2,1000\n");
    basin.until("r1", "forecast --publish past.csv", |ran| ran.mentions("contacts are over"));
    basin.write("plan.ionrc", "a contact +0 +600 7 8 100\na contact +0 +600 8 7 100\n");
    basin.run("r1", "forecast --publish plan.ionrc").exits(2).says("--id");
    basin.run("r1", "forecast --publish plan.ionrc --id 7=r1 --id 8=r9").exits(2).says("r9");
    let ran = basin.run("r1", "forecast --publish plan.ionrc --id 7=r1 --id 8=r2 --json").exits(0);
    assert!(ran.json()["forecast"]["until_s"].as_f64().unwrap() >= 602.0, "{}", ran.out);
}

#[test]
fn nodes_with_an_old_fleet_file_carry_a_new_node_and_its_new_kind() {
    let basin = Basin::of(4);
    // r1 and r2 go back to the file from before r4 and the kind `sort` were added.
    for old in ["r1", "r2"] {
        basin
            .upgrade(old, |fleet| fleet.replace("{1..4}", "{1..3}").replace("kind.sort", "kind.x"));
    }
    basin.put("r1", "raw/old", "b\na\n");
    basin.exec("r4", &["put", "raw/new", "-", "--wait"], b"c\n").exits(0);
    let sorted = ("sorted", "sort", "inputs = ['raw/old', 'raw/new']\nnear = 'r1'");
    basin.submit("r1", "sol", &[sorted]).exits(2).says("unknown kind");
    let copied = ("copied", "copy", "inputs = ['sorted']\nnear = 'r2'\ndeliver = ['r1']");
    basin.submit("r4", "sol", &[sorted, copied]).exits(0);
    basin.run("r4", "wait sol --timeout 60s").exits(0);
    assert_eq!(basin.until("r1", "get copied", |ran| ran.code == 0).out, "a\nb\nc\n");
    basin.run("r1", "status sol").exits(0).says("node #3");
    for old in ["r1", "r2"] {
        assert!(basin.fleet.node(old).exited().is_none());
    }
}

#[test]
fn a_rover_low_on_power_hands_its_work_on_even_after_a_restart() {
    let basin = Basin::of(3);
    basin.run("r2", "throttle 0 --for 1d").exits(0);
    basin.restart("r2");
    basin.put("r2", "raw/0", "frame");
    basin.submit("r1", "sol", &[("mesh", "copy", "inputs = ['raw/0']\nnear = 'r2'")]).exits(0);
    basin.run("r1", "wait sol --timeout 60s").exits(0);
    assert_ne!(basin.run("r1", "lineage mesh --json").json()["answer"]["node"], "r2");
    basin.until("r1", "nodes --json", |ran| node(&ran.json(), "r2")["slots"] == 0);
}

#[test]
fn a_node_says_whether_its_scripts_run_twice_and_one_whose_bytes_vary_finishes_if_not() {
    let nodes = "[[node]]\nname = 'r{1..3}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 2";
    let basin = Basin::with(&format!("{nodes}\n[kind.clock]\ncommand = ['date', '+%s%N']"));
    let log = || basin.fleet.node("r1").log_tail();
    basin.until("r1", "nodes", |_| log().contains("runs here are"));
    if log().contains("runs here are sure") {
        assert!(!basin.run("r1", "nodes").mentions("run twice"));
        basin.submit("r1", "sol", &[("time", "clock", "")]).exits(0);
        basin.run("r1", "wait sol --timeout 60s").exits(0);
        let settings = basin.fleet.node("r1").dir().join("node.toml");
        let text = std::fs::read_to_string(&settings).unwrap();
        std::fs::write(settings, format!("sandbox = false\n{text}")).unwrap();
        basin.restart("r1");
    }
    basin.until("r2", "nodes", |ran| ran.mentions("scripts run twice on r1")).says("CAP_BPF");
    let many = "each = { i = '1..1800' }\nnodes = ['r1']";
    let cost = "second runs add about 30m of slot time";
    basin.submit("r2", "many", &[("t/{i}", "clock", many)]).exits(0).says(cost).says("CAP_BPF");
    basin.run("r2", "check plan.toml").exits(0).says(cost).says("1.0 slot-hours");
}

#[test]
fn nodes_tells_why_a_call_failed() {
    let basin = Basin::of(2);
    basin.isolate("r1");
    // It is bound, so no other test takes the port, and it does not listen.
    let deaf = tokio::net::TcpSocket::new_v4().unwrap();
    deaf.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut settings = basin.fleet.node("r1").settings().clone();
    settings.radios.clear();
    settings.peers = [("r2".into(), deaf.local_addr().unwrap().to_string())].into();
    fs::write(basin.fleet.node("r1").dir().join("node.toml"), settings.to_toml().unwrap()).unwrap();
    basin.restart("r1");
    basin.until("r1", "nodes --stale", |ran| ran.mentions("calls to r2 fail: Connection refused"));
}

#[test]
fn the_example_alerts_have_their_series_and_those_follow_the_fleet() {
    let basin = Basin::of(3);
    let page = || basin.http("GET /metrics", Some(&basin.credential("r1")), b"").1;
    let value = |series: &str| {
        let page = page();
        let line = page.lines().find(|it| it.starts_with(&format!("corvid_{series}")))?;
        line.rsplit(' ').next()?.parse::<f64>().ok()
    };
    let until = |series: &str, wanted: &dyn Fn(f64) -> bool| {
        basin.until("r1", "nodes --stale", |_| value(series).is_some_and(wanted));
    };
    until("node_contact_seconds{node=\"r3\"}", &|age| age == 0.0);
    until("node_runway_seconds{node=\"r3\"}", &f64::is_infinite);
    until("lost_packs", &|packs| packs == 0.0);

    let task = "name = 't'\nkind = 'copy'\ninputs = ['raw']\nruntime = '1s'\noutput_size = '1 kB'";
    basin.write("p.toml", format!("name = 'p'\n[[tasks]]\n{task}\ndeadline = '2s'"));
    basin.run("r1", "submit p.toml").exits(0);
    // Nodes may disagree a little about the time.
    until("due_seconds", &|left| left < -5.0);
    until("late_tasks", &|tasks| tasks == 0.0);
    basin.put("r1", "raw", "frame");
    until("late_tasks", &|tasks| tasks == 1.0);

    let (page, rules) = (page(), include_str!("../../../../examples/deploy/alerts.yml"));
    let words = rules.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    for name in words.filter(|it| it.starts_with("corvid_")) {
        assert!(page.contains(&format!("# TYPE {name} ")), "{name}");
    }

    basin.isolate("r1");
    until("node_contact_seconds{node=\"r3\"}", &|age| age > 0.0 && age.is_finite());
    until("node_heard_seconds{node=\"r3\"}", &|age| age > 0.0 && age.is_finite());
    let room = value("room_bytes").unwrap();
    basin.put("r1", "unsaved", &"x".repeat(2_000_000));
    until("room_bytes", &|left| left < room - 1e6);
    basin.run("r1", "retire r3").exits(0);
    assert_eq!(value("node_heard_seconds{node=\"r3\"}"), None);
}

/// By the manual's steps. The backup is then the fleet's only copy of anything.
#[test]
#[ignore = "needs rsync"]
fn a_backup_brings_back_data_and_results_that_no_other_node_has() {
    let basin = Basin::of(2);
    basin.exec("r1", &["put", "raw", "-", "--wait"], b"frame").exits(0);
    basin.submit("r1", "sol", &[("t/{1..3}", "copy", "inputs = ['raw']")]).exits(0);
    basin.run("r1", "get --plan sol -o before --follow").exits(0);
    let data = |node| basin.fleet.node(node).dir().join("data/");
    let rsync = |from: PathBuf, to: PathBuf| {
        let mut rsync = Command::new("rsync");
        rsync.args(["-aS", "--delete", "--modify-window=-1", "--exclude=/work"]).args([from, to]);
        rsync.status().unwrap().success()
    };
    // Files may vanish under the first pass.
    rsync(data("r1"), basin.path("backup"));
    basin.exec("r1", &["put", "between", "-", "--wait"], b"the passes").exits(0);
    basin.fleet.kill_all();
    assert!(rsync(data("r1"), basin.path("backup")));
    basin.run("r1", "fsck backup").exits(0).says("all verified");

    for node in ["r1", "r2"] {
        fs::remove_dir_all(data(node)).unwrap();
    }
    assert!(rsync(basin.path("backup/"), data("r1")));
    for node in ["r1", "r2"] {
        basin.restart(node);
    }
    for (name, bytes) in [("raw", "frame"), ("between", "the passes"), ("t/3", "frame")] {
        assert_eq!(basin.until("r2", &format!("get {name}"), |ran| ran.code == 0).out, bytes);
    }
    basin.submit("r2", "next", &[("u", "copy", "inputs = ['t/1']")]).exits(0);
    basin.run("r2", "get --plan next -o after --follow").exits(0);
    assert_eq!(basin.read("after/u"), "frame");
}
