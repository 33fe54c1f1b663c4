//! A program cannot tell a revision or an edition from a first run.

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
