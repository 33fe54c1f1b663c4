//! Unpins, cancels and retries that are given apart, and what a planner is told of them.

use crate::support::Basin;

#[test]
fn an_unpin_exits_3_until_its_node_has_heard_of_the_pin() {
    let basin = Basin::of(2);
    basin.isolate("r2");
    basin.run("r2", "pin maps/dem --on r1").exits(0);
    basin.run("r1", "unpin maps/dem").exits(3).says("knows of no pin");
    basin.fleet.rejoin("r2");
    basin.until("r1", "why maps/dem", |ran| ran.mentions("pinned on r1"));
    basin.run("r1", "unpin maps/dem maps/other").exits(0).says("ended 1 pin").says("1 more");
    basin.run("r1", "unpin maps/dem").exits(0).says("knows of no pin");
    basin.until("r2", "why maps/dem", |ran| !ran.mentions("pinned"));
}

#[test]
fn a_pin_of_a_released_name_warns() {
    let basin = Basin::of(2);
    basin.put("r1", "old/1", "one");
    assert!(!basin.run("r1", "pin old/1").exits(0).mentions("release"));
    basin.run("r1", "release old/1").exits(0);
    basin.run("r1", "pin old/1").exits(0).says("may be gone");
}

#[test]
fn status_tells_of_a_cancel_that_an_unheard_retry_overrode() {
    let basin = Basin::of(2);
    basin
        .submit("r1", "sol", &[("t/{i}", "sort", "each = { i = '1..3' }\ninputs = ['never']")])
        .exits(0);
    basin.until("r2", "status sol", |ran| ran.mentions("3  no result"));
    basin.isolate("r2");
    basin.run("r2", "retry sol t/1").exits(0);
    basin.run("r1", "cancel sol").exits(0).says("cancelled 3 tasks");
    basin.fleet.rejoin("r2");
    let status = basin.until("r1", "status sol", |ran| ran.mentions("overridden"));
    status.says("1  cancelled apart from a retry");
    basin.run("r1", "tasks sol --prefix t/1").says("overridden");
    basin.run("r1", "cancel sol").exits(0).says("cancelled 1 task ");
    assert!(!basin.run("r1", "status sol").mentions("overridden"));
}

#[test]
fn a_cancel_counts_only_what_it_changes_and_a_retry_undoes_all_of_it() {
    let basin = Basin::of(4);
    basin.isolate("r1");
    for i in 1..=4 {
        basin.put("r1", &format!("raw/{i}"), "frame");
    }
    let block = ("t/{i}", "sort", "each = { i = '1..10' }\ninputs = ['raw/{i}']\nnear = 'r1'");
    basin.submit("r1", "sol", &[block]).exits(0);
    basin.until("r1", "status sol --json", |ran| ran.json()["answer"]["counts"]["local"] == 4);
    let marked_rows = || {
        let rows = basin.run("r1", "tasks sol --json").json();
        rows["answer"].as_array().unwrap().iter().filter(|row| row["cancelled"] == true).count()
    };
    for (order, counts, rows) in
        [("cancel", [6, 4], 10), ("cancel", [0, 0], 10), ("retry", [6, 4], 0), ("retry", [0, 0], 0)]
    {
        let ordered = basin.run("r1", &format!("{order} sol --json")).exits(0).json();
        assert_eq!(
            ["tasks", "marked"].map(|key| ordered[key].as_u64().unwrap()),
            counts,
            "{order}"
        );
        assert_eq!(marked_rows(), rows, "{order}");
    }
}

#[test]
fn a_node_that_lacks_a_result_marks_it_all_the_same() {
    let basin = Basin::of(2);
    let blocks = [("bad", "copy", "inputs = ['never']"), ("old", "copy", "inputs = ['never']")];
    basin.submit("r1", "p", &blocks).exits(0);
    basin.run("r1", "withdraw p bad --reason dust").exits(0);
    basin.run("r1", "where bad").exits(3).says("withdrawn");
    assert!(!basin.run("r1", "where old").mentions("withdrawn"));
    basin.submit("r1", "q", &[("map", "copy", "inputs = ['never']")]).exits(0);
    basin.write("plan.toml", basin.read("plan.toml").replace("never", "later"));
    basin.run("r1", "submit plan.toml --revises q").exits(0);
    basin.run("r1", "where map").exits(3).says("replaced");
}
