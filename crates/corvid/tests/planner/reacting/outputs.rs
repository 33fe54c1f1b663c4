//! Tasks with several outputs.

use super::{block, fleet};
use crate::support::{Basin, Ran};

const OUTPUTS: &str = "
outputs.preview = { file = 'small', size = '3 kB', priority = 9, deadline = '45m' }
outputs.cloud = { file = 'large', size = '2 MB', send = 'on-request' }";

#[test]
fn previews_are_final_before_any_cloud_is_home_and_the_requested_cloud_is_next() {
    let basin = Basin::on_thin_link();
    let script =
        "mkdir $1; head -c 2000000 /dev/urandom > $1/large; head -c 3000 $1/large > $1/small";
    let keys = format!("each = {{ i = '1..12' }}\ninputs = ['raw/r1/a']\nnodes = ['r1']{OUTPUTS}");
    basin.hand_out("p", &block("mesh/{i}", script, &keys)).says("with 24 tasks");
    basin.isolate("r1");
    basin.put("r1", "raw/r1/a", "frame");
    basin.until("r1", "ls mesh/ --json", |ran| ran.names().len() == 24);
    basin.fleet.rejoin("r1");

    let has_previews = |ran: &Ran| ran.out.matches("/preview").count() == 12;
    basin.until("l1", "tasks p --state accepted", has_previews);
    assert_eq!(basin.count_ending("l1", "/cloud"), 0);
    let cloud = basin.run("l1", "get mesh/7/cloud --priority 9 --timeout 60s").exits(0).bytes;
    assert_eq!(basin.count_ending("l1", "/cloud"), 1);
    assert_eq!(cloud[..3000], basin.run("l1", "get mesh/7/preview").bytes);
}

#[test]
fn an_output_on_request_stays_away_until_it_is_asked_for() {
    let basin = Basin::with(&fleet(2, 2));
    // Any neighbour may get the cloud as its second copy, so the home must not be one.
    basin.fleet.cut("r1", "r2");
    let script = "mkdir $1; echo cloud > $1/large; echo preview > $1/small";
    let keys = format!("nodes = ['r1']{OUTPUTS}");
    basin.hand_out("p", &format!("home = 'r2'\n{}", block("mesh", script, &keys)));
    basin.run("r2", "wait p --timeout 60s").exits(0);
    let got = basin.run("r2", "get --plan p -o out").exits(0);
    got.says("1 accepted result").says("1 left out as sent only on request");
    assert_eq!(basin.read("out/mesh/preview"), "preview\n");
    basin.run("r2", "why mesh/cloud").says("are sent only on request");
    basin.run("r2", "why mesh").says("whose results are mesh/preview and mesh/cloud");
    basin.run("r2", "get mesh").exits(2).says("mesh/preview and mesh/cloud; name one");
    basin.run("r2", "get --plan p -o out --priority 5").exits(0).says("2 accepted results");
    assert_eq!(basin.read("out/mesh/cloud"), "cloud\n");
}

#[test]
fn an_order_for_a_task_is_for_all_its_outputs_and_a_missing_file_fails_only_its_own() {
    let basin = Basin::with(&fleet(1, 2));
    let keys = format!("inputs = ['raw/r1/a']{OUTPUTS}");
    basin.hand_out("p", &block("mesh", "mkdir $1; cp $2 $1/small", &keys));
    basin.run("l1", "cancel p mesh").exits(0).says("2 tasks");
    basin.run("l1", "retry p mesh").exits(0).says("2 tasks");
    basin.put("r1", "raw/r1/a", "frame");
    basin.run("l1", "wait p --timeout 60s").exits(1);
    assert_eq!(basin.run("l1", "tasks p --state accepted --json").names(), ["mesh/preview"]);
    basin.run("l1", "logs mesh/cloud").says("large");
    basin.run("l1", "logs mesh").says("large");
}

#[test]
fn a_cloud_that_went_with_its_rover_is_made_again_and_another_preview_is_flagged() {
    let links = corvid_harness::Links::Trace(corvid_emulator::always_up(5, 250_000));
    let basin = Basin::on_links(links, 60.0, &fleet(4, 1));
    let mesh = |name, preview| {
        let script = format!("mkdir $1; yes | head -c 24000000 > $1/large; {preview} > $1/small");
        let outputs = OUTPUTS.replace("'2 MB'", "'24 MB', deadline = '1h'");
        block(name, &script, &format!("inputs = ['raw/r1/a']{outputs}"))
    };
    for lander in ["l2", "l3", "l4"] {
        basin.fleet.cut("r1", lander);
    }
    basin.hand_out("p", &(mesh("steady", "cat $2") + &mesh("fickle", "date +%N")));
    basin.isolate("r1");
    basin.put("r1", "raw/r1/a", "frame");
    basin.until("r1", "status p --json", |ran| ran.json()["answer"]["counts"]["local"] == 4);
    basin.fleet.rejoin("r1");
    basin.run("l1", "get raw/r1/a --priority 9").exits(0);
    basin.until("l1", "status p --json", |ran| ran.json()["answer"]["counts"]["accepted"] == 2);
    let preview = basin.run("l1", "get fickle/preview").exits(0).out;
    basin.fleet.node("r1").wipe().unwrap();
    assert_eq!(basin.count_ending("l1", "/cloud"), 0);

    basin.until("l1", "retire r1", |ran| ran.code == 0);
    basin.run("l1", "wait p --timeout 3m").exits(0);
    assert_eq!(basin.run("l1", "get steady/cloud --timeout 1m").exits(0).bytes.len(), 24_000_000);
    let flags = basin.until("l1", "flags --json", |ran| !ran.names().is_empty());
    assert_eq!(flags.names(), ["fickle/preview"]);
    assert_eq!(basin.run("l1", "get fickle/preview").says("is flagged").out, preview);
}
