//! What a stranger, a wrong clock and an unruly task look like from a node's shell.

use std::cell::Cell;
use std::fs;

use corvid_link::Authority;

use crate::support::{Basin, Ran};

#[test]
fn a_node_with_another_fleet_s_key_gets_nothing_and_changes_nothing() {
    let basin = Basin::of(3);
    let stranger = basin.fleet.node("r3");
    stranger.kill();
    let keys = stranger.dir().join(&stranger.settings().keys);
    fs::remove_dir_all(&keys).unwrap();
    Authority::generate().unwrap().issue("r3").unwrap().save(&keys).unwrap();
    // It would refuse a store of this fleet.
    stranger.wipe().unwrap();
    basin.restart("r3");
    basin.put("r3", "theirs", "forged");
    basin.exec("r1", &["put", "ours", "-", "--wait"], b"secret").exits(0);

    let refused = |node| basin.fleet.node(node).log_tail().contains("no session with r3");
    basin.until("r1", "nodes", |_| refused("r1") && refused("r2"));
    assert_eq!(basin.run("r3", "ls --stale --json").names(), ["theirs"]);
    assert_eq!(basin.run("r3", "nodes --stale --json").json()["as_of"]["caught_up"], false);
    for node in ["r1", "r2"] {
        assert_eq!(basin.run(node, "ls --json").names(), ["ours"]);
    }
}

/// No audit could tell if these two faults of a rehearsal did nothing.
#[test]
fn a_drift_and_a_clock_jump_reach_the_node() {
    let basin = Basin::of(2);
    basin.isolate("r1");
    let clock = |ran: &Ran| ran.json()["as_of"]["mission_s"].as_f64().unwrap();
    // The sound clock is read last, so that no wait between the two can pass for a lead.
    let lead_s = |ran: &Ran| clock(ran) - clock(&basin.run("r2", "nodes --json"));
    let node = basin.fleet.node("r1");
    node.skew_clock(|clock| clock.drift_ppm = 500_000.0).unwrap();
    basin.until("r1", "nodes --json", |ran| lead_s(ran) > 5.0);
    node.skew_clock(|clock| clock.wall_offset_ms = 6 * 3_600_000).unwrap();
    basin.restart("r1");
    basin.until("r1", "nodes --stale --json", |ran| lead_s(ran) > 5.0 * 3_600.0);
}

/// Tokens name nodes by number, so it would count another node's copies and votes as its own.
#[test]
fn a_node_that_has_moved_in_its_fleet_file_does_not_start_on_its_store() {
    let block = |name| {
        format!("[[node]]\nname = '{name}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 1\n")
    };
    let basin = Basin::with(&["r1", "r2", "r3"].map(block).concat());
    basin.put("r1", "frame", "first");
    let node = basin.fleet.node("r1");
    node.kill();
    let swap = |fleet: String| {
        fleet.replace("'r1'", "'r0'").replace("'r2'", "'r1'").replace("'r0'", "'r2'")
    };
    basin.edit_fleet("r1", swap);
    assert!(basin.runtime.block_on(node.start()).is_err());
    assert!(node.log_tail().contains("r1 is node 2 of its fleet file, but was node 1"));
}

/// The kill stands in for a brownout, or the kernel's out-of-memory killer.
#[test]
fn a_task_that_kills_its_node_is_set_aside_and_the_others_finish() {
    let basin = Basin::with(
        "[[node]]\nname = 'r{1..4}'\nrole = 'rover'\nstorage = '4 GB'\nslots = 1
        [kind.k]\ncommand = ['sh', '-c',
            '[ $0 = bad ] && touch brownout && sleep 600; sleep 0.2; echo $CORVID_TASK', '{args}']",
    );
    for number in 0..=20 {
        basin.write(&format!("raw/{number}"), number.to_string());
    }
    basin.run("r2", "put raw raw --each").exits(0);
    let bad = "args = ['bad']\ninputs = ['raw/0']\nnear = 'r2'\npriority = 6";
    let good = "args = ['good']\ninputs = ['raw/{i}']\nnear = 'r2'\neach = { i = '1..20' }";
    basin.submit("r1", "p", &[("bad", "k", bad), ("out/{i}", "k", good)]).exits(0);

    let (nodes, mut deaths) = (["r1", "r2", "r3", "r4"], 0);
    let mut kill_until = |words: &str, wanted: fn(&Ran) -> bool| loop {
        let victim = Cell::new(None);
        basin.until("r1", words, |ran| {
            victim.set(nodes.into_iter().find(|it| basin.working_file(it, "brownout").is_some()));
            victim.get().is_some() || ran.code == 0 && wanted(ran)
        });
        let Some(node) = victim.get() else { break };
        deaths += 1;
        assert!(deaths <= 15, "{}", basin.run("r1", "logs bad --stale").out);
        basin.restart(node);
    };
    kill_until("why bad --stale", |ran| ran.mentions("is tried again some hours after"));
    kill_until("status p --stale --json", |ran| ran.json()["answer"]["counts"]["accepted"] == 20);
    // A node has one slot, and would give it to the deadly task first.
    for node in nodes {
        let keys = format!("args = ['good']\nnodes = ['{node}']\npriority = 0");
        basin.submit("r1", node, &[(node, "k", &keys)]).exits(0);
        kill_until(&format!("why {node} --stale"), |ran| ran.mentions("is accepted"));
    }
    assert!(deaths > 0);
}

#[test]
fn a_node_that_runs_a_program_wrongly_has_its_results_flagged_and_gets_no_more_work() {
    let basin = Basin::with(
        "[[node]]\nname = 'r{1..3}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 2\n\
         [kind.sum]\ncommand = ['sh', '-c', 'echo 4$($SLIP) > \"$0\"', '{output}']\n\
         checks_writes = true\nenvironment = { SLIP = 'true' }",
    );
    basin.upgrade("r3", |fleet| fleet.replace("SLIP = 'true'", "SLIP = 'date +%s%N'"));
    let throttle = |lasting| {
        for node in ["r1", "r2"] {
            basin.run(node, &format!("throttle 0 --for {lasting}")).exits(0);
        }
    };
    let all_accepted = |plan: &str, count| {
        let counts = |ran: &Ran| ran.json()["answer"]["counts"]["accepted"] == count;
        basin.until("r1", &format!("status {plan} --json"), counts);
    };
    throttle("1d");
    basin.submit("r1", "early", &[("early/{1..60}", "sum", "inputs = []")]).exits(0);
    all_accepted("early", 60);
    // With no other node's checks beside its own, the program may be to blame.
    assert!(basin.run("r1", "flags --json").names().is_empty());
    throttle("0s");
    basin.until("r1", "flags --json", |ran| ran.names().len() == 60);

    basin.until("r3", "flags --json", |ran| ran.names().len() == 60);
    basin.restart("r3");
    basin.until("r3", "nodes --json --stale", |ran| ran.json()["as_of"]["links"] == 2);
    basin.submit("r1", "late", &[("late/{1..20}", "sum", "inputs = []\nnear = 'r3'")]).exits(0);
    all_accepted("late", 20);
    assert_eq!(basin.run("r1", "flags --json").names().len(), 60);
    for number in 1..=20 {
        assert_eq!(basin.run("r1", &format!("get late/{number}")).exits(0).out, "4\n");
    }
}
