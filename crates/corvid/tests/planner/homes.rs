//! Another node as a plan's home.

use serde_json::Value;

use crate::support::Basin;

fn homes(status: &Value) -> Vec<&str> {
    let homes = status["answer"]["homes"].as_array().unwrap().iter();
    homes.map(|home| home["node"].as_str().unwrap()).collect()
}

/// The plan `sol`, submitted at r1. Its task `a` is accepted there, and `b` lacks its input.
fn half_done() -> Basin {
    let basin = Basin::of(5);
    basin.put("r3", "raw/a", "first");
    let blocks = [
        ("a", "copy", "inputs = ['raw/a']\nnear = 'r3'"),
        ("b", "copy", "inputs = ['raw/b']\nnear = 'r4'"),
    ];
    basin.submit("r1", "sol", &blocks).exits(0);
    basin.until("r1", "status sol --json", |ran| ran.json()["answer"]["counts"]["accepted"] == 1);
    for node in ["r2", "r3", "r4", "r5"] {
        basin.until(node, "tasks sol", |ran| ran.mentions("accepted"));
    }
    basin
}

fn finishes_at(basin: &Basin, node: &str) {
    basin.run(node, "wait sol --timeout 60s").exits(0);
    // Listing what is here asks for nothing, so the results must come by themselves.
    for name in ["a", "b"] {
        basin.until(node, &format!("ls {name} --json"), |ran| ran.names() == [name]);
    }
    basin.run(node, &format!("get --plan sol -o {node}")).exits(0);
    assert_eq!(["a", "b"].map(|name| basin.read(&format!("{node}/{name}"))), ["first", "second"]);
}

#[test]
fn a_planner_moves_a_plan_to_another_node_and_both_homes_get_everything() {
    let basin = half_done();
    basin.isolate("r1");
    basin.run("r5", "takeover nothing").exits(2).says("knows no plan");
    for _ in 0..2 {
        assert_eq!(homes(&basin.run("r5", "takeover sol --json").exits(0).json()), ["r5", "r1"]);
    }
    basin.put("r4", "raw/b", "second");
    finishes_at(&basin, "r5");
    basin.fleet.rejoin("r1");
    finishes_at(&basin, "r1");
    let status = basin.until("r1", "status sol --json", |ran| homes(&ran.json()) == ["r5", "r1"]);
    assert_eq!(status.json()["answer"]["submitters"], serde_json::json!(["r1"]));
}

#[test]
fn retiring_the_home_makes_the_next_node_take_over() {
    let basin = half_done();
    basin.fleet.node("r1").kill();
    basin.run("r3", "retire r1 --linked").exits(0);
    basin.put("r4", "raw/b", "second");
    basin.until("r3", "status sol --json", |ran| homes(&ran.json()) == ["r2", "r1"]);
    finishes_at(&basin, "r2");
}
