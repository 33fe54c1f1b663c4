//! Tasks that cannot finish, and results that are not to be believed yet, as a planner sees them.

use corvid_api::{Code, ReadOutcome, ReadRequest};

use crate::support::Basin;

#[test]
fn a_task_is_failing_while_it_is_cut_off_from_its_witnesses_and_has_failed_once_they_vote() {
    let basin = Basin::of(4);
    basin.until("r1", "nodes --json", |ran| ran.code == 0 && ran.json()["as_of"]["links"] == 3);
    basin.isolate("r1");
    basin.submit("r1", "sol", &[("lens", "broken", "nodes = ['r1']")]).exits(0);
    let task = |node| basin.run(node, "tasks sol --json").json()["answer"][0].take();
    basin.until("r1", "status sol", |ran| ran.mentions("failing"));
    assert_eq!(task("r1")["final"], false);
    basin.run("r1", "why lens").says("final once its witnesses have voted");
    basin.run("r1", "wait sol --timeout 0s").exits(3);

    basin.fleet.rejoin("r1");
    basin.run("r1", "wait sol --timeout 60s").exits(1);
    assert!(task("r1")["state"] == "failed" && task("r1")["final"] == true);
    basin.run("r1", "retry sol").exits(0).says("1 task");
    basin.run("r1", "wait sol --timeout 60s").exits(1);
    assert_eq!(basin.run("r1", "logs lens").out.matches("== run").count(), 6);
}

#[test]
fn a_task_fails_in_a_fleet_of_one_node_though_nobody_can_vote() {
    let basin = Basin::of(1);
    basin.submit("r1", "sol", &[("lens", "broken", "")]).exits(0);
    basin.run("r1", "wait sol --timeout 60s").exits(1).says("failed");
    basin.run("r1", "retry sol").exits(0).says("1 task");
    basin.run("r1", "wait sol --timeout 60s").exits(1);
    assert_eq!(basin.run("r1", "logs lens").out.matches("== run").count(), 2);
}

#[test]
fn a_plan_whose_witnesses_are_retired_says_so_and_can_be_redone() {
    let basin = Basin::of(7);
    basin.until("r1", "nodes --json", |ran| ran.code == 0 && ran.json()["as_of"]["links"] == 6);
    let gone = ["r5", "r6", "r7"];
    for node in &gone {
        basin.fleet.node(node).kill();
    }
    let task = |name, kind| {
        format!(
            "[[tasks]]\nname = '{name}'\nkind = '{kind}'\ninputs = ['raw/1']\nruntime = '1s'\n\
             output_size = '1 kB'\ndeadline = '1h'\nnodes = ['r1']\n"
        )
    };
    let tasks = task("map", "copy") + &task("lens", "broken");
    basin.write("sol.toml", format!("name = 'sol'\nwitnesses = ['r1', 'r5', 'r6', 'r7']\n{tasks}"));
    basin.put("r1", "raw/1", "frame");
    basin.run("r1", "submit sol.toml").exits(0);
    basin.until("r1", "status sol", |ran| ran.mentions("failing"));
    basin.run("r1", "wait sol --timeout 0s").exits(3);

    for node in gone {
        basin.run("r1", &format!("retire {node} --linked")).exits(0);
    }
    basin.run("r1", "wait sol --timeout 60s").exits(1).says("disputed");
    for task in ["map", "lens"] {
        basin.run("r1", &format!("why {task}")).says("witnesses are retired").says("redo");
    }
    basin.run("r1", "redo sol --prefix map --as again").exits(0);
    basin.run("r1", "wait again --timeout 60s").exits(0);
}

#[test]
fn check_knows_that_an_input_of_another_plan_is_cancelled() {
    let basin = Basin::of(3);
    basin.submit("r1", "a", &[("a/1", "copy", "inputs = ['raw/none']")]).exits(0);
    let reader = basin.read("plan.toml").replace("'a'", "'b'").replace("a/1", "b/1");
    basin.write("b.toml", reader.replace("raw/none", "a/1"));
    basin.run("r1", "check b.toml").says("1 of 1");
    basin.run("r1", "cancel a").exits(0);
    basin.run("r1", "check b.toml").says("0 of 1");
}

#[test]
fn a_reader_is_redone_on_the_redo_of_its_input_and_never_into_a_plan_that_is_stuck() {
    let basin = Basin::of(3);
    basin.submit("r1", "a", &[("class", "copy", "inputs = ['raw/1']")]).exits(0);
    basin.submit("r1", "b", &[("map", "copy", "inputs = ['class']")]).exits(0);
    basin.run("r1", "cancel a").exits(0);
    basin.run("r1", "redo a --as a2").exits(0);
    basin.run("r1", "redo b --as b2").exits(2).says("b2/map would be stuck").says("--reading");
    basin.run("r1", "redo b --as b2 --reading a").exits(2).says("redoes no input");
    basin.run("r1", "redo b --as b2 --reading a2").exits(0);
    basin.put("r1", "raw/1", "frame");
    basin.run("r1", "wait b2 --timeout 60s").exits(0);
    assert_eq!(basin.run("r1", "get b2/map").out, "frame");
}

#[test]
fn the_first_run_of_a_verify_task_is_read_only_on_request() {
    let basin = Basin::of(3);
    basin.until("r1", "nodes --json", |ran| ran.code == 0);
    basin.isolate("r1");
    basin.put("r1", "raw/1", "frame");
    basin.submit("r1", "sol", &[("mesh", "copy", "inputs = ['raw/1']\nverify = true")]).exits(0);
    assert_eq!(basin.run("r1", "get mesh --provisional --timeout 60s").exits(0).out, "frame");
    basin.run("r1", "get mesh --timeout 0s").exits(3).says("no second run has confirmed");
    basin.fleet.rejoin("r1");
    assert_eq!(basin.run("r1", "get mesh --timeout 60s").exits(0).out, "frame");
}

#[test]
fn a_batch_serves_an_unconfirmed_run_only_on_request() {
    let basin = Basin::of(3);
    basin.until("r1", "nodes --json", |ran| ran.code == 0);
    basin.isolate("r1");
    basin.put("r1", "raw/1", "frame");
    basin.submit("r1", "sol", &[("mesh", "copy", "inputs = ['raw/1']\nverify = true")]).exits(0);
    basin.run("r1", "get mesh --provisional --timeout 60s").exits(0);
    let client = basin.runtime.block_on(basin.fleet.node("r1").client()).unwrap();
    let request = ReadRequest { names: vec!["mesh".into()], ..Default::default() };
    let (outcome, _) = basin.runtime.block_on(client.read_batch(&request)).unwrap().remove(0);
    let is_refused = matches!(&outcome, ReadOutcome::Refused(it) if it.code == Code::NotHere);
    assert!(is_refused, "{outcome:?}");
    basin.run("r1", "get --plan sol -o out --provisional").exits(0);
    assert_eq!(basin.read("out/mesh.provisional"), "frame");
}
