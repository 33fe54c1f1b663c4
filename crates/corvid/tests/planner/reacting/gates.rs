//! Work that depends on a finding.

use super::{JOIN, block, fleet};
use crate::support::Basin;

#[test]
fn a_rover_alone_ranks_its_meshes_and_the_best_comes_home_first() {
    let basin = Basin::on_thin_link();
    let keys = "each = { i = '1..12' }\ninputs = ['raw/r1/{i}']\nnodes = ['r1']";
    let rated = format!("{keys}\npriority = {{ input = 'score/{{i}}', field = 'worth' }}");
    let mesh = block("mesh/{i}/cloud", "head -c 2000000 /dev/urandom > $1", &rated);
    basin.hand_out("p", &(block("score/{i}", JOIN, keys) + &mesh.replace("1 kB", "2 MB")));
    basin.isolate("r1");
    for i in 1..=12 {
        let worth = if i == 7 { 9 } else { 3 + i % 4 };
        basin.put("r1", &format!("raw/r1/{i}"), &format!(r#"{{"worth": {worth}}}"#));
    }
    basin.until("r1", "ls mesh/ --json", |ran| ran.names().len() == 12);
    basin.fleet.rejoin("r1");
    let first = basin.until("l1", "ls mesh/ --json", |ran| !ran.names().is_empty());
    assert_eq!(first.names(), ["mesh/7/cloud"]);
}

#[test]
fn only_the_twelve_interesting_frames_of_72_are_meshed() {
    let basin = Basin::with(&fleet(3, 1));
    let of = |input| format!("each = {{ i = '1..72' }}\ninputs = ['{input}']\n");
    let gate = "when = { input = 'class/{i}', field = 'score', above = 0.5 }";
    let blocks = [
        block("class/{i}", JOIN, &of("raw/r1/{i}")),
        // It fails on a dull frame, so the plan finishes only if it is started for none.
        block("mesh/{i}", "mkdir $1; grep 0.9 $2 > $1/small", &(of("raw/r1/{i}") + gate)),
        block("thumb/{i}", JOIN, &of("mesh/{i}//small")),
        block("mosaic", JOIN, "inputs = ['thumb/{1..72}']\ngather = true"),
    ];
    basin.hand_out("p", &blocks.concat());
    basin.run("l1", "why mesh/1").says("starts only if class/1 finds that score is above 0.5");
    for i in 1..=72 {
        let score = if i % 6 == 0 { 0.9 } else { 0.1 };
        basin.write(&format!("frames/{i}"), format!("{{\"score\": {score}}}\n"));
    }
    basin.run("r1", "put raw/r1/ frames --each").exits(0);
    basin.run("l1", "wait p --timeout 2m").exits(0);

    let got = basin.run("l1", "get --plan p -o out").exits(0);
    got.says("97 accepted results").says("120 left out as empty");
    assert_eq!(basin.read("out/mosaic").lines().count(), 12);
    assert_eq!(basin.run("l1", "get mesh/1").exits(0).says("is empty").out, "");
    assert_eq!(basin.run("l1", "get mesh/1 -o dull --json").json()["empty"], true);
    basin.run("l1", "get mesh/1 -o out/mosaic").exits(1).says("is not its result");
    assert!(!basin.path("dull").exists() && !basin.path("out/mesh/1").exists());
    basin
        .run("l1", "why mesh/1")
        .says("empty because class/1 did not find that score is above 0.5.");
    basin.run("l1", "why thumb/1").says("empty because its input mesh/1 is empty.");
    basin.run("l1", "ls thumb/71").says("accepted, empty");
    basin.run("l1", "tasks p --prefix thumb/71").says("accepted, empty");
}

#[test]
fn the_number_of_rocks_is_known_only_later_and_a_garbled_finding_fails_with_its_reason() {
    let basin = Basin::with(&fleet(3, 1));
    let each = "each = { k = '0..15' }\ninputs = ['rocks//{k}']\noptional = true";
    let blocks = [
        block("rocks", "mkdir $1; for k in 0 1 2; do echo rock $k > $1/$k; done", ""),
        block("rock/{k}", JOIN, each),
        block("all", JOIN, "inputs = ['rock/{0..15}']\ngather = true"),
        block("drill", JOIN, "when = { input = 'all', field = 'clay', is = true }"),
    ];
    basin.hand_out("p", &blocks.concat());
    basin.run("l1", "wait p --timeout 2m").exits(1);
    assert_eq!(basin.run("l1", "get all").out, "rock 0\nrock 1\nrock 2\n");
    basin.run("l1", "get --plan p -o out").says("13 left out as empty");
    basin.run("l1", "why rock/3").says("empty because a file that it reads is missing");
    basin.run("l1", "logs drill").says("all is not JSON");
}
