//! A node that computes wrongly.

use crate::support::Basin;

#[test]
fn results_are_withdrawn_and_redone_by_the_node_that_made_them() {
    let basin = Basin::of(3);
    basin.put("r1", "raw", "b\na\n");
    let mut blocks = vec![
        ("bad/{1..2}", "copy", "inputs = ['raw']\nnodes = ['r2']"),
        ("also", "copy", "inputs = ['raw']\nnodes = ['r2']"),
        ("both", "copy", "inputs = ['raw']\nnodes = ['r1', 'r2']\nverify = true"),
        ("built", "copy", "inputs = ['bad/1']\nnodes = ['r1']"),
        ("sound", "copy", "inputs = ['raw']\nnodes = ['r1']"),
        ("old", "copy", "inputs = ['raw']\nnodes = ['r2']"),
    ];
    basin.submit("r1", "p", &blocks).exits(0);
    basin.run("r1", "wait p --timeout 2m").exits(0);
    let made = basin.run("r1", "tasks p --ran-on r2 --json").names();
    assert_eq!(made, ["bad/1", "bad/2", "also", "old"]);
    blocks[5].2 = "inputs = ['sound']\nnodes = ['r2']";
    basin.submit("r1", "p", &blocks).exits(2);
    basin.run("r1", "submit plan.toml --revises p").exits(0).says("1 to run");
    basin.run("r1", "wait p --latest --timeout 2m").exits(0);

    basin.run("r1", "withdraw p --ran-on r9 --reason x").exits(2).says("no node");
    basin.run("r1", "withdraw p --ran-on r3 --reason x").exits(2).says("that only r3 made");
    basin.run("r1", "withdraw p sound --ran-on r2 --reason x").exits(2);
    let withdraw = |more| basin.run("r1", &format!("withdraw p --ran-on r2 --reason x{more}"));
    let are_read = || {
        ["bad/2", "built", "also", "old", "old --latest", "both", "sound"]
            .map(|name| basin.run("r1", &format!("get {name}")).code == 0)
    };
    withdraw(" --prefix bad/").exits(0).says("withdrew 2 tasks");
    assert_eq!(are_read(), [false, false, true, true, true, true, true]);
    withdraw("").exits(0).says("withdrew 5 tasks");
    assert_eq!(are_read(), [false, false, false, false, false, true, true]);

    basin.run("r1", "redo p --ran-on r2 --as q").exits(0).says("has results of r2; redo those");
    let redone = basin.run("r1", "tasks q --json").names();
    assert_eq!(redone, ["q/bad/1", "q/bad/2", "q/also", "q/built"]);
}
