//! A plan's life, from submit to withdraw.

use crate::support::{Basin, Ran};

const CHAIN: [(&str, &str, &str); 2] = [
    ("mesh/{i}", "copy", "each = { i = '0..2' }\ninputs = ['raw/{i}']"),
    ("map/{i}", "copy", "each = { i = '0..2' }\ninputs = ['mesh/{i}']"),
];

fn put_frames(basin: &Basin, node: &str) {
    for i in 0..3 {
        basin.put(node, &format!("raw/{i}"), &format!("frame {i}"));
    }
}

#[test]
fn a_plan_is_run_read_traced_and_withdrawn() {
    let basin = Basin::of(4);
    basin.submit("r1", "sol", &CHAIN).exits(0).says("6 tasks");
    basin.submit("r1", "sol", &CHAIN).exits(0).says("already submitted");
    basin.run("r1", "why map/0").says("waits for its input mesh/0 to be made").says("lease ends");
    basin.run("r1", "wait sol --timeout 0.1s").exits(3);
    basin.run("r1", "get --plan sol -o out").exits(3).says("6 left out");

    put_frames(&basin, "r2");
    let status = basin.run("r1", "wait sol --timeout 60s --json").exits(0).json();
    assert_eq!(status["answer"]["counts"]["accepted"], 6);
    basin.run("r1", "get --plan sol -o out").exits(0).says("6 accepted results");
    assert_eq!(basin.read("out/map/2"), "frame 2");
    let lineage = basin.run("r1", "lineage map/1 --json").exits(0).json()["answer"].take();
    assert_eq!(lineage["kind_version"], "2");
    assert_eq!(lineage["inputs"][0]["name"], "mesh/1");
    assert_eq!(lineage["inputs"][0]["hash"], blake3::hash(b"frame 1").to_hex().as_str());
    basin.run("r1", "cancel sol").exits(0).says("cancelled 0 tasks");

    basin.run("r1", "withdraw sol mesh/1 --reason dust --successor sol-b").exits(0);
    basin.run("r1", "get mesh/1").exits(1).says("withdrawn (dust); use sol-b");
    basin.until("r4", "get map/1", |ran| ran.code == 1).says("built on mesh/1");
    assert_eq!(basin.run("r1", "get map/1 --withdrawn").exits(0).says("withdrawn").out, "frame 1");
    let report = basin.run("r1", "get --plan sol -o again --json").exits(1).json();
    assert_eq!((&report["accepted"], &report["withdrawn"]), (&4.into(), &2.into()));
    assert!(!basin.path("again/map/1").exists());
}

#[test]
fn a_rolled_back_node_does_not_serve_a_result_whose_withdrawal_it_forgot() {
    let basin = Basin::of(4);
    put_frames(&basin, "r1");
    basin.submit("r1", "sol", &CHAIN[..1]).exits(0);
    basin.run("r1", "wait sol --timeout 60s").exits(0);
    basin.until("r1", "get mesh/1", |ran| ran.code == 0 && !ran.mentions("provisional"));
    let node = basin.fleet.node("r1");
    let old_disk = node.snapshot().unwrap();
    node.resume().unwrap();
    basin.run("r1", "withdraw sol mesh/1 --reason dust").exits(0);
    basin.until("r2", "tasks sol", |ran| ran.mentions("withdrawn"));

    basin.fleet.isolate("r1");
    node.kill();
    node.roll_back(&old_disk).unwrap();
    basin.restart("r1");
    basin.run("r1", "get mesh/1").exits(3).says("catching up");
    assert_eq!(basin.run("r1", "get mesh/1 --stale").exits(0).out, "frame 1");
    let feed = |query: &str| {
        basin.http(&format!("GET /v1/feed?{query}"), Some(&basin.credential("r1")), b"").1
    };
    assert!(feed("stale=true&wait_ms=30000").contains("mesh/"));
    assert!(!feed("wait_ms=300").contains("mesh/"));
    basin.fleet.rejoin("r1");
    basin.until("r1", "get mesh/1", |ran| ran.code != 3).exits(1).says("withdrawn (dust)");
    assert!(feed("wait_ms=30000").contains(r#""withdrawn":true"#));
}

#[test]
fn a_cut_off_pair_reads_provisional_results() {
    let basin = Basin::of(5);
    for node in ["r3", "r4", "r5"] {
        basin.isolate(node);
    }
    put_frames(&basin, "r1");
    // The fleet's first four may have opened a term before the cut. These four cannot have.
    basin.write(
        "plan.toml",
        "name = 'sol'\nwitnesses = ['r1', 'r2', 'r3', 'r5']\n[[tasks]]\nname = 'mesh/{i}'\n\
         kind = 'copy'\neach = { i = '0..2' }\ninputs = ['raw/{i}']\nnear = 'r1'\n\
         runtime = '1s'\noutput_size = '1 kB'\ndeadline = '1h'",
    );
    basin.run("r1", "submit plan.toml").exits(0);
    basin.run("r1", "wait sol --until saved --timeout 60s").exits(0);
    let why = basin.run("r1", "why mesh/0").says("is saved, and voting resumes once most of these");
    why.says("r3 (heard").says("r5 (heard");
    assert_eq!(basin.run("r1", "get mesh/0").exits(0).says("provisional").out, "frame 0");
    basin.run("r1", "get --plan sol -o out").exits(3);
    basin.run("r1", "get --plan sol -o out --provisional").exits(0);
    assert_eq!(basin.read("out/mesh/0.provisional"), "frame 0");
    assert!(!basin.path("out/mesh/0").exists());

    basin.fleet.rejoin("r3");
    basin.run("r1", "wait sol --timeout 60s").exits(0);
    assert!(!basin.run("r1", "get mesh/0").exits(0).mentions("provisional"));
}

#[test]
fn orders_reach_just_the_tasks_they_name() {
    let basin = Basin::of(3);
    basin.submit("r1", "sol", &CHAIN).exits(0);
    basin.run("r1", "cancel sol mesh/0 mesh/9").exits(2).says("mesh/9");
    basin.run("r1", "cancel sol --prefix nothing").exits(2);
    basin.run("r1", "cancel other").exits(2).says("no plan");
    assert!(basin.run("r1", "tasks sol --state cancelled --json").names().is_empty());

    basin.run("r1", "cancel sol mesh/{0..1}").exits(0).says("2 tasks");
    basin.run("r1", "amend sol --prefix map/ --priority 9 --deadline 10h").exits(0).says("3 tasks");
    let amended = |ran: &Ran| ran.code == 0 && ran.json()["answer"][0]["priority"] == 9;
    let task =
        basin.until("r2", "tasks sol --prefix map/ --json", amended).json()["answer"][0].take();
    assert!((30_000.0..=36_000.0).contains(&task["due_in_s"].as_f64().unwrap()));
    assert_eq!(basin.run("r2", "tasks sol --state cancelled --json").names(), ["mesh/0", "mesh/1"]);
    basin.run("r2", "why map/0").says("its input mesh/0 is cancelled");
    basin.run("r1", "wait sol --timeout 0.1s").exits(3);
    put_frames(&basin, "r2");
    let counts =
        basin.run("r2", "wait sol --timeout 60s --json").exits(1).json()["answer"]["counts"].take();
    assert_eq!([&counts["accepted"], &counts["cancelled"], &counts["waiting"]], [2, 2, 2]);

    basin.run("r2", "retry sol").exits(0);
    basin.run("r2", "wait sol --timeout 60s").exits(0);
}

#[test]
fn a_failed_task_shows_its_logs() {
    let basin = Basin::of(3);
    basin.submit("r1", "sol", &[("shot", "broken", "inputs = []")]).exits(0);
    basin.run("r1", "wait sol --timeout 60s").exits(1);
    basin.run("r1", "why shot").says("failed on r1, r2 and r3");
    let logs = basin.run("r1", "logs shot --timeout 60s").exits(0).says("7");
    assert_eq!(logs.out.matches("cap on").count(), 3);
    assert!(!logs.out.contains('\x1b'));
}

#[test]
fn runs_that_differ_are_flagged_with_each_side() {
    let basin = Basin::of(3);
    basin.submit("r1", "sol", &[("dice", "fickle", "inputs = []\nverify = true")]).exits(0);
    let flags = basin.until("r1", "flags --json", |ran| ran.code == 1).json();
    let sides = flags["answer"][0]["sides"].as_array().unwrap();
    assert!(sides[0]["node"] != sides[1]["node"] && sides[0]["hash"] != sides[1]["hash"]);
    basin.run("r1", "get dice").exits(1).says("flagged");
    basin.run("r1", "wait sol --timeout 60s").exits(1);
    basin.run("r1", "why dice").says("no two of its runs gave the same bytes");
}

#[test]
fn a_throttle_is_set_ahead_for_another_node_and_outlasts_its_restart() {
    let basin = Basin::of(2);
    let slots = |wanted| {
        basin.until("r2", "nodes --json", |ran| ran.json()["answer"][1]["slots"] == wanted)
    };
    basin.run("r1", "throttle 0 --for 1d --after 100s --on r2").exits(0);
    basin.run("r1", "throttle 1 --for 1d --on r2").exits(0);
    basin.until("r2", "nodes --json", |ran| ran.json()["answer"][1]["slots"] != 2);
    basin.restart("r2");
    slots(0);
    basin.run("r2", "throttle 0 --for 0s").exits(0);
    basin.restart("r2");
    assert_eq!(slots(2).json()["answer"][0]["slots"], 2);
    basin.run("r1", "throttle 0 --for 1h --on r9").exits(2).says("no node");
}

#[test]
fn a_throttled_node_runs_nothing_until_it_is_freed() {
    let basin = Basin::of(1);
    basin.run("r1", "throttle 0 --for 1d").exits(0);
    put_frames(&basin, "r1");
    basin.submit("r1", "sol", &CHAIN).exits(0);
    basin.run("r1", "why mesh/0").says("waits for a free slot");
    basin.run("r1", "throttle 0 --for 0s").exits(0);
    basin.until("r1", "status sol --json", |ran| ran.json()["answer"]["counts"]["local"] == 6);
    assert_eq!(basin.run("r1", "get map/0").exits(0).says("provisional").out, "frame 0");
}

#[test]
fn plans_come_in_three_formats_and_bad_ones_change_nothing() {
    let basin = Basin::of(1);
    basin.submit("r1", "bad", &[("t", "rm", "inputs = []")]).exits(2).says("plan.toml:").says("rm");
    basin.submit("r1", "bad", &[("t", "copy", "inputs = ['t']")]).exits(2);
    basin.submit("r1", "bad", &[("../t", "copy", "inputs = []")]).exits(2);
    basin.submit("r1", "bad", &[("t{0..999999999}", "copy", "inputs = []")]).exits(2);
    assert!(basin.run("r1", "status --json").names().is_empty());

    let header = "\u{feff}name,kind,inputs,runtime,output_size,deadline\r\n";
    basin.write("rows.csv", format!("{header}a,copy,x,1s,1 kB,1h\r\n"));
    basin.run("r1", "submit rows.csv").exits(0).says("submitted rows");
    let task = serde_json::json!({
        "name": "b", "kind": "copy", "inputs": ["x"], "runtime": "1s", "output_size": "1 kB", "deadline": "1h"
    });
    basin.write("p.json", serde_json::json!({"name": "rows", "tasks": [task]}).to_string());
    let id = basin.run("r1", "submit p.json --json").exits(0).json()["plan"].take();
    basin.run("r1", "cancel rows").exits(2).says("give an id");
    let tasks = basin.run("r1", &format!("tasks {} --json", id.as_str().unwrap()));
    assert_eq!(tasks.names(), ["b"]);
}

#[test]
fn a_node_without_the_bytes_tells_what_its_plans_know() {
    // While the home is slow to answer, any peer with room may be given the second copy.
    let basin = Basin::with(
        "[[node]]\nname = 'r{1..3}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 2\n\
         [[node]]\nname = 'far'\nrole = 'rover'\nstorage = '4 MB'\nslots = 0",
    );
    let mesh = ("mesh/0", "copy", "inputs = ['raw/0']\nnear = 'r2'");
    basin.submit("r1", "sol", &[mesh]).exits(0);
    basin.run("r1", "where raw/0").exits(3).says("expected on r2");
    basin.run("r1", "why raw/0").exits(0).says("expected to appear on r2");
    basin.run("r1", "why raw/1").exits(2).says("none of its plans mentions it");
    basin.run("r1", "lineage mesh/0").exits(3).says("mesh/0 is not on this node");

    basin.put("r2", "raw/0", &"frame".repeat(1_000_000));
    basin.run("r1", "wait sol --timeout 60s").exits(0);
    basin.until("r1", "lineage mesh/0", |ran| ran.code == 0);
    let near = basin.run("r1", "lineage mesh/0 --json").json()["answer"].take();
    basin.until("far", "tasks sol", |ran| ran.mentions("accepted"));
    let far = basin.run("far", "lineage mesh/0 --json").exits(3).json()["answer"].take();
    assert_eq!((&far["run"], &far["state"]), (&near["run"], &near["state"]));
    assert_eq!(far["inputs"], serde_json::json!([{"name": "raw/0", "hash": null}]));
    basin.run("far", "where mesh/0").exits(3).says("accepted, not on").says("goes to r1");

    basin.run("r1", "pin mesh/0 --on r3").exits(0);
    basin.run("r1", "why mesh/0").says("it is pinned on r3");
}

#[test]
fn a_withdrawal_reaches_plans_that_come_after_it() {
    let basin = Basin::of(1);
    basin.submit("r1", "sol", &CHAIN).exits(0);
    basin.run("r1", "withdraw sol mesh/1 --reason dust").exits(0);
    basin.run("r1", "why map/1").says("depends on mesh/1");
    let atlas = ("atlas/{i}", "copy", "each = { i = '0..2' }\ninputs = ['map/{i}']");
    basin.submit("r1", "later", &[atlas]).exits(0);
    basin.run("r1", "why atlas/1").says("depends on mesh/1");
    assert!(!basin.run("r1", "why atlas/2").exits(0).mentions("withdrawn"));
    basin.run("r1", "withdraw sol mesh/2 --reason frost").exits(0);
    basin.run("r1", "why atlas/2").says("(frost)");
}

#[test]
fn long_listings_and_large_orders_miss_no_task() {
    let basin = Basin::of(1);
    let block = ("t/{i}", "copy", "each = { i = '1..150000' }\ninputs = ['raw/{i}']");
    basin.submit("r1", "sol", &[block]).exits(0);
    basin.run("r1", "cancel sol --prefix t/1").exits(0);
    let named = (1..=150_000).map(|i| format!("t/{i}")).filter(|name| name.starts_with("t/1"));
    let cancelled = basin.run("r1", "tasks sol --state cancelled --json").exits(0).names();
    assert!(cancelled.into_iter().eq(named));
}

#[test]
fn a_finished_plan_says_that_it_was_late_and_a_lost_keeper_shows() {
    let basin = Basin::of(4);
    basin.put("r1", "raw/1", "frame");
    let task =
        "name = 'out', kind = 'copy', inputs = ['raw/1'], runtime = '1s', output_size = '1 kB'";
    basin.write("plan.toml", format!("name = 'p'\ntasks = [{{ {task}, deadline = '1ms' }}]"));
    basin.run("r1", "submit plan.toml").exits(0);
    basin.until("r2", "status", |ran| ran.mentions("1 accepted; 1 late"));
    basin.run("r1", "status p").says("accepted after their deadline");

    let client = basin.runtime.block_on(basin.fleet.node("r1").client()).unwrap();
    let query = corvid_api::ViewQuery { stale: true };
    let away = || basin.runtime.block_on(client.unsaved(&query)).unwrap().answer.away;
    assert_eq!(away(), []);
    basin.isolate("r1");
    assert!(away().iter().any(|away| away.packs > 0 && away.keeper.node != "r1"));
}

#[test]
fn an_ended_lease_is_not_blamed_for_a_missing_input() {
    let nodes = "[[node]]\nname = 'r{1..3}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 1";
    let basin = Basin::at_speed(600.0, nodes);
    basin.submit("r1", "sol", &[("map", "copy", "inputs = ['raw/r2/a']")]).exits(0);
    let has_ended = |ran: &Ran| ran.json()["answer"]["task"]["lease_left_s"] == 0.0;
    let why = basin.until("r1", "why map --json", has_ended).says("the input raw/r2/a");
    assert!(!why.mentions("may claim"), "{why:?}");
}

#[test]
fn a_follower_writes_results_as_they_come_and_ends_when_no_more_can() {
    let basin = Basin::of(3);
    basin.submit("r1", "sol", &CHAIN).exits(0);
    std::thread::scope(|scope| {
        let follower = scope.spawn(|| basin.run("r1", "get --plan sol -o out --follow"));
        for i in 0..2 {
            basin.put("r2", &format!("raw/{i}"), "rock");
            basin.until("r1", "status sol", |_| basin.path(&format!("out/map/{i}")).exists());
        }
        assert!(!follower.is_finished());
        basin.run("r1", "withdraw sol map/0 --reason smudged").exits(0);
        basin.run("r1", "cancel sol mesh/2").exits(0);
        follower
            .join()
            .unwrap()
            .exits(1)
            .says("3 accepted results")
            .says("1 left out as withdrawn")
            .says("2 left out as unfinished");
    });
    basin.run("r1", "get --plan sol --prefix map/1 -o out --follow").exits(0);
}

#[test]
fn one_good_run_of_each_kind_and_plan_keeps_its_log() {
    let basin = Basin::with(
        "[[node]]\nname = 'r{1..2}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 2\n\
         [kind.warn]\ncommand = ['sh', '-c', 'seq 9999 >&2; echo no gain for $CORVID_TASK >&2']\n\
         checks_writes = true",
    );
    for (plan, tasks) in [("p", "a/{1..9}"), ("q", "b")] {
        let blocks = [(tasks, "warn", "nodes = ['r2']"), (&format!("quiet-{plan}"), "nap", "")];
        basin.submit("r1", plan, &blocks).exits(0);
        basin.run("r1", &format!("wait {plan} --timeout 2m")).exits(0);
    }
    for (name, task) in [("p", "a/"), ("a/9", "a/"), ("q", "b")] {
        let warning = format!("no gain for {task}");
        let ran = basin.until("r1", &format!("logs {name}"), |ran| ran.mentions(&warning));
        assert!(ran.out.matches("== a good run").count() == 1 && ran.out.len() < 5_000, "{ran:?}");
    }
    assert!(!basin.run("r1", "logs quiet-p").exits(0).mentions("no gain"));
    assert_eq!(basin.run("r2", "ls .log/ --json").names().len(), 2);
    let json = basin.run("r1", "logs b --json").json();
    assert!(json["answer"] == serde_json::json!([]) && json["good"][0]["node"] == "r2", "{json}");
    basin.run("r1", "logs neither").exits(2).says("no task or plan");
}
