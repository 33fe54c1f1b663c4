//! The search for deleted results goes in turns, and asks about a shared input once.

use std::ops::ControlFlow;

use corvid_core::io::Command;
use corvid_core::plan::Plan;

use crate::bench::Bench;
use crate::{block, plan};

#[test]
fn the_turns_of_a_revision_follow_its_tasks_and_not_their_shared_inputs() {
    for tasks in [4_000, 40_000] {
        let mut bench = Bench::new();
        let def = plan(0..4, vec![block("t", tasks, &["raw/{i}", "library/{1..250}"], false)]);
        let id = bench.submit(0, &def);
        let release = Command::Release { prefixes: vec!["library/".into()], names: Vec::new() };
        bench.command(0, release).unwrap();
        let (node, file) = (bench.hosts[0].node.inspect(bench.now), Plan::new(def, &bench.fleet));
        let file = file.unwrap();
        let (mut search, mut turns) = (node.kin_to_revise(id, &file).unwrap(), 1);
        let kin = loop {
            match search.take_turn(&node, &file) {
                ControlFlow::Break(kin) => break kin,
                ControlFlow::Continue(rest) => (search, turns) = (rest, turns + 1),
            }
        };
        // It asks about each task's name and its own input.
        let least = 2 * tasks / bench.limits.turn_items as u64;
        assert!((least..=2 * least).contains(&turns), "{turns} turns for {tasks} tasks");
        assert_eq!(kin.first, id);
    }
}
