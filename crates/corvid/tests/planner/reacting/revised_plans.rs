//! What orders and downloads do once a plan has been revised.

use super::{JOIN, block, fleet};
use crate::support::Basin;

fn revise(basin: &Basin, node: &str, text: &str) {
    basin.write("p.toml", format!("name = 'p'\n{text}"));
    basin.run(node, "submit p.toml --revises p").exits(0);
}

#[test]
fn orders_go_to_the_tasks_that_now_stand_for_the_named_ones() {
    let basin = Basin::with(&fleet(1, 2));
    let plan = |input: &str| {
        block("a", JOIN, "inputs = ['never']") + &block("b", JOIN, &format!("inputs = ['never', '{input}']\ngather = true"))
    };
    basin.hand_out("p", &plan("old"));
    revise(&basin, "l1", &plan("new"));
    let field = |plan, key: &str| basin.run("l1", &format!("tasks {plan} --prefix b --json")).json()["answer"][0][key].take();
    basin.run("l1", "amend p b --priority 9").exits(0).says("amended 1 task");
    assert_eq!([field("p", "priority"), field("p@r1", "priority")], [5, 9]);
    basin.run("l1", "cancel p").exits(0).says("cancelled 2 tasks");
    assert_eq!(field("p@r1", "state"), "cancelled");
    basin.run("l1", "retry p").exits(0).says("2 tasks");
    assert_eq!([field("p", "state"), field("p@r1", "state")], ["cancelled", "waiting"]);
    basin.run("l1", "cancel p a c").exits(2).says("no task \"c\"");
    basin.run("l1", "redo p b --as q").exits(2).says("revise the plan again");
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
        format!("home = 'r2'\n{}", block("mesh", &format!("mkdir $1; echo {word} > $1/cloud"), outputs))
    };
    let fetch = |options| {
        basin.run("r2", "wait p --latest --timeout 1m").exits(0);
        basin.run("r2", &format!("get --plan p --latest -o out {options}"))
    };
    basin.hand_out("p", &(mesh("old") + &block("extra", "echo extra > $1", "")));
    fetch("--priority 5").exits(0);
    revise(&basin, "r2", &mesh("new"));
    fetch("--force").exits(1).says("out/extra is no result of the plan");
    assert_eq!(basin.read("out/mesh/cloud"), "new\n");
    std::fs::remove_file(basin.path("out/extra")).unwrap();
    fetch("--force").exits(0);
}
