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
