//! The morning map, from whatever has come.

use std::ops::RangeInclusive;

use super::{JOIN, block, fleet};
use crate::support::{Basin, Ran};

const TEAM: [&str; 3] = ["r6", "r7", "r8"];

fn lines(rovers: RangeInclusive<u32>) -> String {
    rovers.map(|rover| format!("frame {rover}\n")).collect()
}

/// Twelve nodes, with a plan for a map of a frame from each rover.
fn morning() -> Basin {
    let basin = Basin::at_speed(60.0, &fleet(4, 8));
    let each = "each = { r = '1..8' }\ninputs = ['raw/r{r}']\nnear = 'r{r}'";
    let all = "inputs = ['tile/{1..8}']\ngather = true\neditions = { at = ['30m'], least = '25%' }";
    let blocks = block("tile/{r}", "grep frame $2 > $1", each)
        + &block("map", JOIN, all).replace("30h", "1h");
    basin.hand_out("p", &format!("witnesses = ['l1', 'l2', 'l3', 'l4']\n{blocks}"));
    basin
}

fn take_frames(basin: &Basin, rovers: RangeInclusive<u32>) {
    for rover in rovers {
        basin.put(&format!("r{rover}"), &format!("raw/r{rover}"), &lines(rover..=rover));
    }
}

fn best(basin: &Basin, node: &str) -> Ran {
    basin.run(node, "get map --best --timeout 2m").exits(0)
}

fn ends_in_the_full_map(basin: &Basin, node: &str) {
    basin.run(node, "wait p --timeout 2m").exits(0);
    let full = best(basin, node);
    assert!(full.out == lines(1..=8) && !full.mentions("edition"), "{full:?}");
    assert!(basin.run(node, "flags --json").names().is_empty());
}

#[test]
fn the_map_is_on_time_without_a_cut_off_team_and_a_corrupt_frame() {
    let basin = morning();
    basin.set_apart(&TEAM, true);
    basin.put("r1", "raw/r1", "static");
    take_frames(&basin, 2..=8);
    basin.run("l1", "why map").says("its next edition is in");
    basin.run("l1", "get map --best --timeout 0s").exits(3).says("nor an edition");
    let map = best(&basin, "l1").says("an edition with 4 of 8 inputs");
    assert_eq!(map.says("it lacks tile/1, tile/6, tile/7 and tile/8").out, lines(2..=5));
    basin.run("l1", "wait p@e1 --timeout 1m").exits(0).says("0  accepted after their deadline");
    basin.run("l1", "why map").says("it has 1 edition");

    basin.set_apart(&TEAM, false);
    basin.until("l1", "get --plan p -o out", |ran| ran.mentions("7 accepted results"));
    basin.run("l1", "edition map").exits(0).says("has 7 of 8 inputs");
    assert_eq!(best(&basin, "l1").out, lines(2..=8));
    basin.run("l1", "edition tile/1").exits(2).says("gather = true");

    basin.put("r1", "raw/r1-again", "frame 1\n");
    let again = block("tile/1", "grep frame $2 > $1", "inputs = ['raw/r1-again']");
    basin.write("p.toml", basin.read("p.toml").replace("r = '1..8'", "r = '2..8'") + &again);
    basin.run("l1", "submit p.toml --revises p").exits(0).says("7 kept, 2 to run");
    basin.run("l1", "wait p --latest --timeout 2m").exits(0);
    assert_eq!(basin.run("l1", "get map --best --latest").out, lines(1..=8));
    assert!(basin.run("l1", "flags --json").names().is_empty());
}

#[test]
fn a_lander_stands_in_for_a_home_that_is_destroyed_minutes_before() {
    let basin = morning();
    basin.set_apart(&TEAM, true);
    take_frames(&basin, 1..=8);
    let is_near = |ran: &Ran| ran.json()["answer"]["due_in_s"].as_f64() < Some(35.0 * 60.0);
    basin.until("l1", "status p --json", is_near);
    basin.fleet.node("l1").wipe().unwrap();
    assert_eq!(best(&basin, "l2").says("5 of 8 inputs").out, lines(1..=5));
    basin.run("l2", "wait p@e1 --timeout 1m").exits(0).says("0  accepted after their deadline");

    basin.set_apart(&TEAM, false);
    basin.until("l2", "retire l1", |ran| ran.code == 0);
    ends_in_the_full_map(&basin, "l2");
}

#[test]
fn homes_on_both_sides_of_a_split_each_make_their_own() {
    let side = ["l4", "r6", "r7", "r8"];
    let basin = morning();
    basin.run("l4", "submit p.toml").exits(0);
    take_frames(&basin, 6..=7);
    for home in ["l1", "l4"] {
        basin.until(home, "get --plan p -o out", |ran| ran.mentions("2 accepted results"));
    }
    basin.set_apart(&side, true);
    take_frames(&basin, 1..=5);
    take_frames(&basin, 8..=8);
    assert_eq!(best(&basin, "l1").out, lines(1..=7));
    assert_eq!(best(&basin, "l4").says("is provisional").out, lines(6..=7));
    basin.set_apart(&side, false);
    ends_in_the_full_map(&basin, "l1");
    ends_in_the_full_map(&basin, "l4");
}

#[test]
fn an_edition_does_not_lack_what_will_never_exist_and_a_withdrawn_one_is_passed_over() {
    let basin = Basin::with(&fleet(1, 2));
    let all = "inputs = ['a/{1..99}', 'b/{1,2}']\ngather = true";
    basin.hand_out("p", &block("map", JOIN, all));
    basin.put("l1", "a/1", "one\n");
    basin.run("l1", "seal a/").exits(0);
    basin.run("l1", "edition map").says("has 1 of 3 inputs").says("it lacks b/1 and b/2");
    basin.put("l1", "b/1", "two\n");
    basin.run("l1", "edition map").exits(0);
    assert_eq!(best(&basin, "l1").out, "one\ntwo\n");
    basin.run("l1", "withdraw p@e2 --reason smudged").exits(0);
    assert_eq!(best(&basin, "l1").out, "one\n");
}

#[test]
fn an_edition_is_due_soon_and_lacks_each_input_of_a_gather_that_has_none() {
    let basin = Basin::with(&fleet(1, 2));
    let rows =
        "each = { r = '1..2' }\ninputs = ['raw/{r}/{1..5}']\ngather = true\neditions = { at = [] }";
    let map = block("map", JOIN, "inputs = ['row/{1..2}']\ngather = true");
    basin.hand_out("p", &(block("row/{r}", JOIN, rows) + &map));
    basin.put("l1", "raw/1/1", "one\n");
    basin.run("l1", "edition map").says("has 1 of 10 inputs");
    let tasks = basin.run("l1", "tasks p@e1 --json").json();
    assert!(tasks["answer"][0]["due_in_s"].as_f64().unwrap() <= 3601.0, "{tasks}");
}

#[test]
fn a_withdrawal_is_named_if_it_leaves_no_sound_edition() {
    let basin = Basin::with(&fleet(1, 2));
    let map = block("map", JOIN, "inputs = ['mesh', 'never']\ngather = true");
    basin.hand_out("p", &(block("mesh", "echo bad > $1", "") + &map));
    basin.run("l1", "get --plan p --prefix mesh --follow -o out").exits(0);
    basin.run("l1", "edition map").exits(0);
    assert_eq!(best(&basin, "l1").out, "bad\n");
    basin.run("l1", "withdraw p mesh --reason smudged").exits(0);
    basin.run("l1", "get map --best --timeout 1s").exits(1).says("smudged");
}

#[test]
fn an_edition_without_a_withdrawn_input_is_the_best() {
    let basin = Basin::with(&fleet(1, 2));
    let map = block("map", JOIN, "inputs = ['mesh', 'raw/{1,2}']\ngather = true");
    basin.hand_out("p", &(block("mesh", "echo bad > $1", "") + &map));
    basin.until("l1", "tasks p --prefix mesh", |ran| ran.mentions("accepted"));
    basin.run("l1", "withdraw p mesh --reason smudged").exits(0);
    basin.put("l1", "raw/1", "one\n");
    basin.run("l1", "edition map").exits(0);
    assert_eq!(best(&basin, "l1").out, "one\n");
}

#[test]
fn an_edition_does_not_lack_an_empty_input_and_leaves_it_out_as_the_full_map_does() {
    let basin = Basin::at_speed(60.0, &fleet(1, 2));
    let each = "each = { r = '1..3' }\ninputs = ['raw/{r}']\n\
        when = { input = 'raw/{r}', field = 's', above = 1 }";
    let all = "inputs = ['tile/{1..3}']\ngather = true";
    basin.hand_out("p", &(block("tile/{r}", JOIN, each) + &block("map", JOIN, all)));
    let put = |r| basin.put("l1", &format!("raw/{r}"), &format!("{{\"s\":{r}}}"));
    (1..=2).for_each(put);
    basin.until("l1", "edition map", |ran| ran.mentions("has 2 of 3 inputs"));
    assert_eq!(best(&basin, "l1").says("it lacks tile/3").out, r#"{"s":2}"#);
    put(3);
    basin.run("l1", "wait p --timeout 2m").exits(0);
    assert_eq!(best(&basin, "l1").out, r#"{"s":2}{"s":3}"#);
}

#[test]
fn a_gather_with_one_unconfirmed_run_is_not_said_to_have_its_full_result() {
    let basin = Basin::at_speed(60.0, &fleet(1, 2));
    let all = "inputs = ['raw/r1']\ngather = true\nverify = true\nnear = 'r1'";
    basin.hand_out("p", &block("map", JOIN, all));
    basin.isolate("r1");
    take_frames(&basin, 1..=1);
    basin.until("r1", "get map --provisional --timeout 0s", |ran| ran.code == 0);
    basin.run("r1", "get map --best --timeout 0s").exits(3);
    basin.run("r1", "edition map").exits(2).says("no second run has confirmed");
}
