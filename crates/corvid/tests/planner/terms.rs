//! The right to accept moves among real nodes, with no operator.

use crate::support::Basin;

fn voters(ran: &crate::support::Ran) -> Vec<String> {
    let witnesses = ran.json()["answer"]["witnesses"].as_array().unwrap().clone();
    witnesses.iter().map(|peer| peer["node"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn results_are_accepted_after_three_of_the_four_witnesses_are_destroyed_in_turn() {
    let basin = Basin::of(7);
    let blocks = [("out/{i}", "copy", "each = { i = '1..4' }\ninputs = ['raw/{i}']")];
    basin.submit("r1", "p", &blocks).exits(0);
    let accepts = |count: u32| {
        basin.put("r1", &format!("raw/{count}"), "frame");
        basin.until("r1", "status p --json", |it| {
            it.json()["answer"]["counts"]["accepted"] == count
        });
    };
    accepts(1);
    for (count, lost) in (2..).zip(["r2", "r3", "r4"]) {
        basin.fleet.node(lost).wipe().unwrap();
        basin.restart("r1");
        basin.until("r1", "status p", |ran| ran.code == 0);
        accepts(count);
        basin.until("r1", "status p --json", |ran| voters(ran).iter().all(|node| node != lost));
    }
    basin.run("r1", "wait p --timeout 60s").exits(0);
}

#[test]
fn a_cut_off_team_accepts_its_own_plan_and_the_lander_takes_the_file_for_that_plan() {
    let node = |name, role, more| {
        format!(
            "[[node]]\nname = '{name}'\nrole = '{role}'\nstorage = '200 MB'\nslots = 2\n{more}\n"
        )
    };
    let nodes = node("base", "lander", "")
        + &node("r{1..3}", "rover", "team = 'near'")
        + &node("r{4..6}", "rover", "team = 'far'");
    let basin = Basin::with(&nodes);
    for rover in ["r4", "r5", "r6"] {
        for other in ["base", "r1", "r2", "r3"] {
            basin.fleet.cut(rover, other);
        }
    }
    basin.until("r5", "nodes --json --stale", |ran| ran.json()["as_of"]["links"] == 2);
    basin.put("r6", "raw/1", "frame");
    let blocks = [("out/{r}", "copy", "each = { r = '5..6' }\ninputs = ['raw/1']\nnear = 'r{r}'")];
    basin.submit("r5", "p", &blocks).exits(0);
    basin.run("r5", "wait p --timeout 60s").exits(0);
    basin.until("r5", "status p --json", |it| it.json()["answer"]["counts"]["accepted"] == 2);
    basin.submit("base", "p", &blocks).exits(0);
    let id = |node| basin.run(node, "status p --json").json()["answer"]["plan"].clone();
    assert!(id("r5").is_string() && id("base") == id("r5"));
}

#[test]
fn two_of_three_witnesses_go_on_after_a_restart_once_the_third_is_declared_destroyed() {
    let basin = Basin::of(3);
    let blocks = [("out/{i}", "copy", "each = { i = '1..2' }\ninputs = ['raw/{i}']")];
    basin.submit("r1", "p", &blocks).exits(0);
    basin.put("r1", "raw/1", "frame");
    basin.until("r1", "status p --json", |it| it.json()["answer"]["counts"]["accepted"] == 1);
    basin.fleet.node("r3").wipe().unwrap();
    basin.restart("r1");
    basin.until("r1", "retire r3", |ran| ran.code == 0);
    basin.put("r1", "raw/2", "frame");
    basin.until("r1", "why out/2", |ran| ran.mentions("retire r3 --destroyed"));
    basin.run("r1", "retire r3 --destroyed").exits(0);
    basin.run("r1", "wait p --timeout 60s").exits(0);
}
