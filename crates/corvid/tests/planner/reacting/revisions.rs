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
        for i in 1..=9 {
            basin.write(&format!("{rover}/{i}"), format!("{rover} {i}\n"));
        }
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
    basin
        .run("l1", "status sol")
        .says("48 accepted, with sol@r")
        .says("sol@r2: 9 of 9 tasks on time");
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
    for words in [
        "get word",
        "get --plan p -o old",
        "why word",
        "status p",
        "wait p --latest",
        "get --plan p --latest -o out",
    ] {
        basin.run("l1", words).says("revise its plan once more");
    }
    revise("l1", "joined");
    basin.run("l1", "wait p --latest --timeout 1m").exits(0);
    assert_eq!(basin.run("l1", "get word --latest").out, "joined\n");
}

fn correct(basin: &Basin, node: &str, text: &str) {
    basin.write("p.toml", format!("name = 'p'\n{text}"));
    basin.run(node, "submit p.toml --revises p").exits(0);
}

#[test]
fn orders_go_to_the_tasks_that_now_stand_for_the_named_ones() {
    let basin = Basin::with(&fleet(1, 2));
    let plan = |input: &str| {
        block("a", JOIN, "inputs = ['never']")
            + &block("b", JOIN, &format!("inputs = ['never', '{input}']\ngather = true"))
    };
    basin.hand_out("p", &plan("old"));
    correct(&basin, "l1", &plan("new"));
    let field = |plan, key: &str| {
        basin.run("l1", &format!("tasks {plan} --prefix b --json")).json()["answer"][0][key].take()
    };
    basin.run("l1", "amend p b --priority 9").exits(0).says("amended 1 task");
    assert_eq!([field("p", "priority"), field("p@r1", "priority")], [5, 9]);
    basin.run("l1", "cancel p").exits(0).says("cancelled 2 tasks");
    assert_eq!(field("p@r1", "state"), "cancelled");
    basin.run("l1", "retry p").exits(0).says("2 tasks");
    assert_eq!([field("p", "state"), field("p@r1", "state")], ["cancelled", "waiting"]);
    basin.run("l1", "cancel p a c").exits(2).says("no task \"c\"");
    basin.run("l1", "redo p b --as q").exits(2).says("revise the plan again");
    basin.until("r1", "tasks p@r1", |ran| ran.code == 0 && !ran.mentions("unknown"));
    basin.run("r1", "takeover p").exits(0);
    assert_eq!(basin.run("r1", "status p@r1 --json").json()["answer"]["homes"][0]["node"], "r1");
    basin.put("l1", "new", "rock");
    basin.run("l1", "edition b").exits(0).says("1 of 2 inputs");
    assert_eq!(basin.run("l1", "get b --best --latest").out, "rock");

    basin.run("l1", "withdraw p --reason wrong").says("revision p@r1 are not withdrawn");
    basin.run("l1", "withdraw p@r1 b --reason smudged").exits(0);
    basin.run("l1", "get b --best --latest").exits(1).says("is withdrawn (smudged)");
    assert_eq!(basin.run("l1", "get b --best --latest --withdrawn").out, "rock");
}

#[test]
fn a_standing_plan_takes_the_revision_of_a_repeat_along_when_it_is_cancelled() {
    let basin = Basin::with(&fleet(1, 2));
    let plan = |input| format!("repeat = {{ every = '10h' }}\n{}", block("a/{sol}", JOIN, input));
    basin.write("p.toml", format!("name = 'p'\n{}", plan("inputs = ['old']")));
    basin.run("l1", "submit p.toml").exits(0);
    basin.write("p.toml", format!("name = 'p'\n{}", plan("inputs = ['new']")));
    basin.run("l1", "submit p.toml --revises p-0").exits(0);
    basin.run("l1", "cancel p").exits(0);
    basin.run("l1", "tasks p-0@r1").says("cancelled");
}

#[test]
fn a_folder_is_not_called_done_while_it_holds_files_of_replaced_tasks() {
    let basin = Basin::with(&fleet(2, 2));
    let mesh = |word| {
        let outputs = "nodes = ['r1']\noutputs.cloud = { size = '1 kB', send = 'on-request' }";
        format!(
            "home = 'r2'\n{}",
            block("mesh", &format!("mkdir $1; echo {word} > $1/cloud"), outputs)
        )
    };
    let fetch = |options| {
        basin.run("r2", "wait p --latest --timeout 1m").exits(0);
        basin.run("r2", &format!("get --plan p --latest -o out {options}"))
    };
    basin.hand_out("p", &(mesh("old") + &block("extra", "echo extra > $1", "")));
    fetch("--priority 5").exits(0);
    correct(&basin, "r2", &mesh("new"));
    fetch("--force").exits(1).says("out/extra is no result of the plan");
    assert_eq!(basin.read("out/mesh/cloud"), "new\n");
    std::fs::remove_file(basin.path("out/extra")).unwrap();
    fetch("--force").exits(0);
}

#[test]
fn reports_on_a_revised_plan_are_about_the_tasks_that_now_stand() {
    let basin = Basin::with(&fleet(1, 2));
    let plan = |input| block("a", "echo > $1", "") + &block("b", JOIN, input);
    basin.hand_out("p", &plan("inputs = ['old']"));
    correct(&basin, "l1", &plan("inputs = ['raw/new']"));
    let status = basin.run("l1", "status p").says("with p@r1");
    assert!(!status.mentions("cancelled"), "{status:?}");
    basin.run("l1", "why b").says("has been revised as b@").says("raw/new");
    basin.run("l1", "pin a b").exits(0).says("replaced the result of 1 of these pins");
    basin.put("l1", "raw/new", "rock");
    let done = basin.run("l1", "wait p --latest --timeout 1m --json").exits(0).json();
    assert_eq!(done["answer"]["name"], "p");
    assert_eq!(done["answer"]["counts"]["accepted"], 2);
}

#[test]
fn a_redo_takes_what_is_built_on_a_task_from_the_plan_as_it_now_stands() {
    let basin = Basin::with(&fleet(1, 2));
    let reader = |name, word, inputs: &str| {
        block(name, &format!("echo {word} $(cat $2 $3) > $1"), &format!("inputs = [{inputs}]"))
    };
    let plan = |word| {
        block("mesh", "echo mesh > $1", "")
            + &block("tilt", &format!("echo {word} > $1"), "")
            + &reader("map", word, "'mesh', 'tilt'")
    };
    basin.hand_out("p", &(plan("wrong") + &reader("dropped", "", "'mesh'")));
    correct(&basin, "l1", &(plan("right") + &reader("added", "on", "'map'")));
    basin.run("l1", "wait p --latest --timeout 2m").exits(0);
    basin.run("l1", "redo p mesh --as q").exits(0).says("3 tasks");
    basin.run("l1", "wait q --timeout 2m").exits(0);
    assert_eq!(basin.run("l1", "get q/added --latest").out, "on right mesh right\n");
}

#[test]
fn orders_reach_the_tasks_and_outputs_that_a_revision_has_added() {
    let basin = Basin::with(&fleet(1, 2));
    let submit = |more: &str, options| {
        let keys = "inputs = ['none']\noutputs.coarse = { size = '1 kB' }";
        let mesh = block("mesh/{sol}", JOIN, keys);
        basin.write("p.toml", format!("name = 'p'\nrepeat = {{ every = '10h' }}\n{mesh}\n{more}"));
        basin.run("l1", &format!("submit p.toml{options}")).exits(0);
    };
    let cancelled =
        |plan| basin.run("l1", &format!("tasks {plan}")).out.matches("cancelled").count();
    let waiting = |name| block(name, JOIN, "inputs = ['none']");
    submit(&waiting("dropped/{sol}"), "");
    let more = format!("outputs.fine = {{ size = '1 kB' }}\n{}", waiting("added/{sol}"));
    submit(&more, " --revises p-0");
    for (tasks, count) in [("p", 3), ("p-0 mesh/0", 2), ("p mesh/0", 2), ("p --prefix mesh/", 2)] {
        basin.run("l1", &format!("cancel {tasks}")).exits(0);
        assert_eq!(cancelled("p-0@r1"), count, "{tasks}");
        basin.run("l1", &format!("retry {tasks}")).exits(0);
        assert_eq!((cancelled("p-0"), cancelled("p-0@r1")), (2, 0), "{tasks}");
    }
}

#[test]
fn an_order_for_a_revised_plan_is_never_seen_in_part() {
    const TASKS: u64 = 30;
    let basin = Basin::with(&fleet(1, 1));
    let plan = |revised| -> String {
        let task =
            |k| block(&format!("t/{k}"), &format!("echo {}", k < revised), "inputs = ['none']");
        (0..TASKS).map(task).collect()
    };
    basin.hand_out("p", &plan(0));
    for revised in 1..TASKS {
        correct(&basin, "l1", &plan(revised));
    }
    let waiting = || -> u64 {
        let plans = basin.run("l1", "status --json").exits(0).json()["answer"].take();
        plans.as_array().unwrap().iter().map(|it| it["counts"]["waiting"].as_u64().unwrap()).sum()
    };
    for (order, before) in [("cancel p", TASKS), ("retry p", 0)].repeat(5) {
        std::thread::scope(|scope| {
            let giving = scope.spawn(|| basin.run("l1", order).exits(0));
            while !giving.is_finished() && waiting() == before {}
            assert_eq!(waiting(), TASKS - before);
        });
    }
}

fn library(word: &str) -> String {
    block("library", &format!("echo {word} > $1"), "")
}

#[test]
fn a_redo_reads_what_has_replaced_the_result_of_an_earlier_redo() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &library("wrong"));
    basin.hand_out("meshes", &block("mesh", JOIN, "inputs = ['library']"));
    basin.hand_out("maps", &block("map", JOIN, "inputs = ['mesh']"));
    basin.run("l1", "redo meshes --as meshes-b").exits(0);
    basin.run("l1", "wait meshes-b --timeout 2m").exits(0);
    correct(&basin, "l1", &library("right"));
    basin.run("l1", "redo p@r1 map --as maps-b --reading meshes-b").exits(0);
    assert_eq!(basin.run("l1", "get maps-b/map --timeout 2m").out, "right\n");
}

#[test]
fn withdraw_names_only_the_revised_tasks_that_stand_for_those_it_was_given() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &library("wrong"));
    basin.hand_out("q", &block("map/{i}", JOIN, "each = { i = '1..2' }\ninputs = ['library']"));
    correct(&basin, "l1", &library("right"));
    basin.run("l1", "wait p@r1 --timeout 2m").exits(0);
    let ran = basin.run("l1", "withdraw q map/2 --reason smudged").exits(0);
    let advice = ran.err.split('`').find_map(|it| it.strip_prefix("corvid withdraw"));
    basin.run("l1", &format!("withdraw{} --reason smudged", advice.unwrap())).exits(0);
    for (name, code) in [("library", 0), ("map/1", 0), ("map/2", 1)] {
        basin.run("l1", &format!("get {name} --latest")).exits(code);
    }
}

#[test]
fn an_output_that_a_revision_adds_agrees_with_the_kept_one_or_is_flagged() {
    let basin = Basin::with(&fleet(1, 2));
    let plan = |more: &str| {
        let outputs = format!("outputs.coarse = {{ size = '1 kB' }}\n{more}");
        let block = block("mesh", "mkdir $1; date +%s%N | tee $1/coarse > $1/fine", &outputs);
        Vec::from_iter(block.lines().filter(|it| !it.contains("output_size"))).join("\n")
    };
    basin.hand_out("p", &plan(""));
    basin.run("l1", "wait p --timeout 2m").exits(0);
    correct(&basin, "l1", &plan("outputs.fine = { size = '1 kB' }"));
    let [fine, coarse] = ["fine", "coarse"]
        .map(|it| basin.run("l1", &format!("get mesh/{it} --latest --timeout 2m")));
    assert!(coarse.code != 0 || fine.exits(0).out == coarse.out, "the outputs are of two runs");
}
