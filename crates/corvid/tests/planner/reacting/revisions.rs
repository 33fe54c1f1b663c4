//! Correcting a plan.

use std::process::Command;

use super::{JOIN, block, fleet};
use crate::support::{Basin, Ran};

/// Three rovers classify and mesh eight frames each. `odd` is the last frame of `r1`, and `style` marks the meshes of `r3`.
fn survey(odd: &str, style: &str) -> String {
    let frames = |rovers, frames, input: &str| {
        format!(
            "each = {{ r = '{rovers}', i = '{frames}' }}\nnear = 'r{{r}}'\ninputs = ['{input}']"
        )
    };
    let mesh = |rovers, style| {
        let script = format!("echo {style} $(cat $2) > $1");
        block("mesh/{r}/{i}", &script, &frames(rovers, "1..8", "class/{r}/{i}"))
    };
    block("class/{r}/{i}", JOIN, &frames("1..3", "1..7", "raw/r{r}/{i}"))
        + &block("class/{r}/{i}", JOIN, &frames("2..3", "8..8", "raw/r{r}/{i}"))
        + &block("class/{r}/{i}", JOIN, &frames("1..1", "8..8", odd))
        + &mesh("1..2", "plain")
        + &mesh("3..3", style)
}

fn planned(survey: &str) -> Basin {
    let basin = Basin::with(&fleet(4, 4));
    basin.hand_out("sol", survey);
    basin.hand_out("maps", &block("mosaic", JOIN, "inputs = ['mesh/{1..3}/{1..8}']"));
    basin
}

fn take_frames(basin: &Basin) {
    for rover in ["r1", "r2", "r3"] {
        (1..=9).for_each(|i| basin.write(&format!("{rover}/{i}"), format!("{rover} {i}\n")));
        basin.run(rover, &format!("put raw/{rover}/ {rover} --each")).exits(0);
    }
}

fn fetch_latest(basin: &Basin) {
    for plan in ["sol", "maps"] {
        basin.run("l1", &format!("wait {plan} --latest --timeout 2m")).exits(0);
        basin.run("l1", &format!("get --plan {plan} --latest -o out")).exits(0);
    }
}

#[test]
fn revisions_run_only_what_changed_while_a_cut_off_team_finishes_the_old_tasks() {
    let basin = planned(&survey("raw/r1/8", "plain"));
    basin.set_apart(&["r3", "r4"], true);
    take_frames(&basin);
    let counts = |ran: &Ran| ran.json()["answer"]["counts"].take();
    basin.until("l1", "status sol --json", |ran| counts(ran)["accepted"] == 32);
    basin.until("r3", "status sol --json", |ran| counts(ran)["waiting"] == 32);
    let revise = |survey: String, options| {
        basin.write("sol.toml", format!("name = 'sol'\n{survey}"));
        basin.run("l1", &format!("submit sol.toml --revises sol{options}")).exits(0)
    };
    revise(survey("raw/r1/9", "plain"), " --dry-run").says("3 to run").says("nothing was changed");
    basin.run("l1", "status sol@r1").exits(2);
    revise(survey("raw/r1/9", "plain"), "").says("46 kept, 3 to run (1 of plan maps)");
    revise(survey("raw/r1/9", "bold"), "").says("sol@r2").says("40 kept, 9 to run");
    revise(survey("raw/r1/9", "bold"), "").says("0 to run; nothing was changed");
    basin.set_apart(&["r3", "r4"], false);

    fetch_latest(&basin);
    assert_eq!(basin.run("l1", "get mesh/3/1 --latest").out, "bold r3 1\n");
    assert_eq!(basin.run("l1", "get mesh/1/8").says("has been revised").out, "plain r1 8\n");
    basin.run("l1", "why mosaic").says("mosaic has been revised as mosaic@");
    basin.run("l1", "status sol").says("48 accepted, with sol@r");
    basin.run("l1", "wait maps").exits(1).says("--latest waits for those");
    assert!(basin.run("l1", "flags --json").names().is_empty());

    let clean = planned(&survey("raw/r1/9", "bold"));
    take_frames(&clean);
    fetch_latest(&clean);
    assert_eq!(clean.read("out/mosaic").lines().count(), 24);
    let folders = [basin.path("out"), clean.path("out")];
    assert!(Command::new("diff").arg("-r").args(folders).status().unwrap().success());
}

#[test]
fn revisions_that_were_made_apart_are_refused_until_a_third_joins_them() {
    let basin = Basin::with(&fleet(4, 1));
    let plan = |word| block("word", &format!("echo {word} > $1"), "");
    basin.hand_out("p", &plan("first"));
    let revise = |node, word| {
        basin.write("p.toml", format!("name = 'p'\n{}", plan(word)));
        basin.run(node, "submit p.toml --revises p").exits(0).says("1 to run");
    };
    basin.isolate("r1");
    revise("l1", "left");
    revise("r1", "right");
    basin.fleet.rejoin("r1");
    basin.until("l1", "get word --latest", |ran| ran.code == 1).says("could not talk");
    for words in ["why word", "status p", "wait p --latest", "get --plan p --latest -o out"] {
        basin.run("l1", words).says("revise its plan once more");
    }
    revise("l1", "joined");
    basin.run("l1", "wait p --latest --timeout 1m").exits(0);
    assert_eq!(basin.run("l1", "get word --latest").out, "joined\n");
}
