//! A program cannot tell a revision or an edition from a first run, and a reader can.

use super::{block, fleet};
use crate::support::Basin;

#[test]
fn a_program_sees_the_names_that_the_planner_wrote() {
    let basin = Basin::with(&fleet(1, 2));
    basin.put("l1", "model@0123abcd", "weights");
    let list = "echo $CORVID_TASK $(ls ../in) > $1";
    let tasks = |word| {
        let inputs = "inputs = ['a.csv', 'model@0123abcd'";
        block("a.csv", &format!("echo {word} > $1"), "")
            + &block("seen", list, &format!("{inputs}]"))
            + &block("map", list, &format!("gather = true\n{inputs}, 'raw/none']"))
    };
    basin.hand_out("p", &tasks("old"));
    basin.write("p.toml", format!("name = 'p'\n{}", tasks("new")));
    basin.run("l1", "submit p.toml --revises p").exits(0);
    let seen = basin.run("l1", "get seen --latest --timeout 60s").exits(0);
    assert_eq!(seen.out, "seen 0-a.csv 1-model_0123abcd\n");

    basin.until("l1", "tasks p@r1 --state accepted --json", |ran| ran.names().len() == 2);
    basin.run("l1", "get a.csv --latest --timeout 60s").exits(0);
    let map = basin.run("l1", "tasks p@r1 --prefix map --json").names().remove(0);
    basin.run("l1", &format!("edition {map}")).exits(0);
    let edition = basin.run("l1", &format!("get {map} --best --timeout 60s")).exits(0);
    assert_eq!(edition.out, "map 0-a.csv 1-model_0123abcd\n");
}

#[test]
fn the_latest_of_a_result_that_is_built_on_a_replaced_one_is_refused_until_it_is_revised() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &block("a", "echo old > $1", ""));
    basin.run("l1", "wait p --timeout 60s").exits(0);
    basin.write("p.toml", format!("name = 'p'\n{}", block("a", "echo new > $1", "")));
    basin.run("l1", "submit p.toml --revises p").exits(0);
    basin.hand_out("q", &block("b", "cp $2 $1", "inputs = ['a']")).says("has been revised");
    basin.run("l1", "wait q --timeout 60s").exits(0);
    for words in ["get b --latest", "get --plan q --latest -o out", "wait q --latest"] {
        basin.run("l1", words).exits(1).says("b is built on a, which a revision has replaced");
    }
    basin.run("l1", "submit q.toml --revises q").exits(0);
    assert_eq!(basin.run("l1", "get b --latest --timeout 60s").exits(0).out, "new\n");
}
