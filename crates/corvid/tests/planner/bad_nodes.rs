//! A node that computes wrongly.

use serde_json::Value;

use crate::support::Basin;

#[test]
fn results_are_withdrawn_and_redone_by_the_node_that_made_them() {
    let basin = Basin::of(3);
    basin.put("r1", "raw", "b\na\n");
    let mut blocks = vec![
        ("bad/{1..2}", "copy", "inputs = ['raw']\nnodes = ['r2']"),
        ("also", "copy", "inputs = ['raw']\nnodes = ['r2']"),
        ("both", "copy", "inputs = ['raw']\nnodes = ['r1', 'r2']\nverify = true"),
        ("built", "copy", "inputs = ['bad/1']\nnodes = ['r1']"),
        ("sound", "copy", "inputs = ['raw']\nnodes = ['r1']"),
        ("old", "copy", "inputs = ['raw']\nnodes = ['r2']"),
    ];
    basin.submit("r1", "p", &blocks).exits(0);
    basin.run("r1", "wait p --timeout 2m").exits(0);
    let made = basin.run("r1", "tasks p --ran-on r2 --json").names();
    assert_eq!(made, ["bad/1", "bad/2", "also", "old"]);
    blocks[5].2 = "inputs = ['sound']\nnodes = ['r2']";
    basin.submit("r1", "p", &blocks).exits(2);
    basin.run("r1", "submit plan.toml --revises p").exits(0).says("1 to run");
    basin.run("r1", "wait p --latest --timeout 2m").exits(0);

    basin.run("r1", "withdraw p --ran-on r9 --reason x").exits(2).says("no node");
    basin.run("r1", "withdraw p --ran-on r3 --reason x").exits(2).says("that only r3 made");
    basin.run("r1", "withdraw p sound --ran-on r2 --reason x").exits(2);
    let withdraw = |more| basin.run("r1", &format!("withdraw p --ran-on r2 --reason x{more}"));
    let are_read = || {
        ["bad/2", "built", "also", "old", "old --latest", "both", "sound"]
            .map(|name| basin.run("r1", &format!("get {name}")).code == 0)
    };
    withdraw(" --prefix bad/").exits(0).says("withdrew 2 tasks");
    assert_eq!(are_read(), [false, false, true, true, true, true, true]);
    withdraw("").exits(0).says("withdrew 5 tasks");
    assert_eq!(are_read(), [false, false, false, false, false, true, true]);

    basin.run("r1", "redo p --ran-on r2 --as q").exits(0).says("has results of r2; redo those");
    let redone = basin.run("r1", "tasks q --json").names();
    assert_eq!(redone, ["q/bad/1", "q/bad/2", "q/also", "q/built"]);
}

/// Four like rovers, on which the kind `calc` runs this script with its output as `$0`.
fn fleet_that_runs(script: &str) -> Basin {
    let nodes = "[[node]]\nname = 'r{1..4}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 2";
    let kind = format!("command = ['sh', '-ec', '{script}', '{{output}}']\nchecks_writes = true");
    Basin::at_speed(50.0, &format!("{nodes}\n[kind.calc]\n{kind}"))
}

/// Gives each rover enough tasks of its own to draw a check.
fn submit_shares(basin: &Basin, outputs: &str) {
    let block = |r| {
        format!(
            "[[tasks]]\nname = 't/{r}/{{1..60}}'\nkind = 'calc'\nnodes = ['r{r}']\n\
             runtime = '1s'\ndeadline = '9h'\n{outputs}\n"
        )
    };
    basin.write("p.toml", format!("name = 'p'\n{}", String::from_iter((1..=4).map(block))));
    basin.run("r1", "submit p.toml").exits(0);
}

fn metrics(basin: &Basin) -> String {
    basin.http("GET /metrics", Some(&basin.credential("r1")), b"").1
}

#[test]
fn a_node_that_computes_wrongly_is_named_with_its_results_in_doubt() {
    let basin = fleet_that_runs("echo head right > $0");
    basin.upgrade("r4", |fleet| fleet.replace("head right", "head $(date +%N)"));
    submit_shares(&basin, "output_size = '1 kB'");
    let nodes = basin.until("r1", "nodes", |ran| ran.mentions("results in doubt"));
    let nodes = nodes.says("r4 computes wrongly").says("checks of kind calc differed");
    assert_eq!(nodes.out.matches("wrongly").count(), 1);
    basin.run("r1", "status").says("warning: r4 computes wrongly").says("in doubt");
    basin.run("r1", "status p").says("r4 computes wrongly").says("made only by a faulty node");
    let tasks = basin.run("r1", "tasks p --json").json()["answer"].take();
    let doubtful = tasks.as_array().unwrap().iter().filter(|it| it["in_doubt"] == true);
    let names = Vec::from_iter(doubtful.map(|it| it["name"].as_str().unwrap()));
    assert!(names.iter().all(|it| it.starts_with("t/4/")), "{names:?}");
    basin.run("r1", &format!("why {}", names[0])).says("in doubt, because only r4 made it");
    let get = format!("get {}", names[0]);
    basin.until("r1", &get, |ran| ran.mentions("is in doubt: only a faulty node has made it"));
    let page = metrics(&basin);
    assert!(page.contains("faulty{node=\"r3\"} 0\ncorvid_node_faulty{node=\"r4\"} 1\n"), "{page}");
    assert!(!page.contains("corvid_results_in_doubt 0\n"), "{page}");

    basin.run("r1", "trust r4 --always").exits(0);
    basin.until("r1", "status", |ran| !ran.mentions("in doubt") && !ran.mentions("r4 "));
    nodes.says("differed, as in t/4/").says("where the output differs at byte");
}

#[test]
fn what_is_built_on_a_result_in_doubt_is_in_doubt_for_as_long() {
    let basin = Basin::of(3);
    basin.run("r1", "distrust r2").exits(0);
    basin.until("r2", "nodes", |ran| ran.mentions("r2 is distrusted by an operator"));
    basin.put("r1", "raw", "b\na\n");
    let blocks = [
        ("bad", "copy", "inputs = ['raw']\nnodes = ['r2']"),
        ("built", "copy", "inputs = ['bad']\nnodes = ['r1']"),
        ("sound", "copy", "inputs = ['raw']\nnodes = ['r1']"),
    ];
    basin.submit("r1", "p", &blocks).exits(0);
    basin.submit("r1", "q", &[("far", "copy", "inputs = ['built']\nnodes = ['r1']")]).exits(0);
    let counted = |plan: &str, count: u32| {
        basin.run("r1", &format!("wait {plan} --timeout 2m")).exits(0);
        let status = format!("status {plan} --json");
        basin.until("r1", &status, |ran| ran.json()["answer"]["in_doubt"] == count);
    };
    let are_marked = || {
        ["bad", "built", "far", "sound"]
            .map(|name| basin.run("r1", &format!("get {name}")).exits(0).mentions("in doubt"))
    };
    counted("p", 2);
    counted("q", 1);
    assert_eq!(are_marked(), [true, true, true, false]);
    basin.run("r1", "tasks q").says("in doubt");
    basin.run("r1", "why far").says("in doubt, because it was built on bad");

    basin.run("r1", "trust r2").exits(0);
    counted("p", 0);
    counted("q", 0);
    assert_eq!(are_marked(), [false; 4]);
}

#[test]
fn a_kind_whose_bytes_vary_is_named_with_the_file_that_differs() {
    let basin = fleet_that_runs("mkdir -p $0/d; echo 1 > $0/a; echo 1 > $0/d/a; date +%N > $0/d/b");
    submit_shares(&basin, "outputs = { a = { size = '1 kB' }, d = { size = '9 kB' } }");
    let kinds = basin.until("r1", "kinds", |ran| ran.mentions("kind calc differ between runs"));
    for words in ["nodes", "status", "status p", "why t/1/1/d"] {
        let ran = basin.run("r1", words).says("the bytes of kind calc differ between runs");
        assert!(!ran.mentions("wrongly"), "{}", ran.out);
    }
    assert!(metrics(&basin).contains("corvid_kind_varies{kind=\"calc\"} 1\n"));
    basin.submit("r1", "q", &[("other", "nap", "")]).exits(0);
    assert!(!basin.run("r1", "status q").exits(0).mentions("differ"));
    kinds.says("/d, where b differs at byte");
}

#[test]
fn an_operators_word_is_carried_to_the_node_and_outlasts_its_restart() {
    let basin = Basin::of(3);
    basin.run("r1", "distrust r9").exits(2).says("no node");
    basin.fleet.cut("r1", "r3");
    basin.run("r1", "distrust r3").exits(0);
    basin.until("r3", "nodes", |ran| ran.mentions("r3 is distrusted by an operator"));
    basin.isolate("r3");
    basin.restart("r3");
    basin.run("r3", "nodes --stale").says("r3 is distrusted by an operator");
    basin.fleet.rejoin("r3");

    basin.run("r1", "trust r3 --always").exits(0);
    basin.until("r3", "nodes", |ran| ran.mentions("r3 is trusted whatever checks show"));
    basin.run("r1", "trust r3").exits(0);
    basin.until("r3", "nodes", |ran| ran.code == 0 && !ran.mentions("trusted"));
}

#[test]
fn an_output_is_flagged_if_the_run_for_its_retried_sibling_leaves_it_out() {
    for (again, flagged) in [("echo 1 > $0/b", 1), ("echo 1 > $0/a; echo 1 > $0/b", 0)] {
        let basin = fleet_that_runs("mkdir -p $0; echo 1 > $0/a");
        let keys = "nodes = ['r1']\noutputs = { a = { size = '1 kB' }, b = { size = '1 kB' } }";
        let task = "name = 't'\nkind = 'calc'\nruntime = '1s'\ndeadline = '9h'";
        basin.write("p.toml", format!("name = 'p'\n[[tasks]]\n{task}\n{keys}"));
        basin.run("r1", "submit p.toml").exits(0);
        basin.run("r1", "wait p --timeout 2m").exits(1);
        basin.upgrade("r1", |fleet| fleet.replace("echo 1 > $0/a", again));
        basin.until("r1", "retry p", |ran| ran.code == 0);
        let has =
            |status: &Value| status["counts"]["accepted"] == 2 && status["flagged"] == flagged;
        basin.until("r1", "status p --json", |ran| has(&ran.json()["answer"]));
    }
}
