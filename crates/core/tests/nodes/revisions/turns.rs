//! The search for deleted results goes in turns, and asks about a shared input once.

use corvid_core::io::Command;
use corvid_core::node::inspect::KinSearch;
use corvid_core::plan::{Plan, PlanDef};

use crate::bench::Bench;
use crate::{block, plan};

#[test]
fn the_turns_of_a_revision_follow_its_tasks_and_not_their_shared_inputs() {
    // With a plan that makes the inputs, the file's and the plan's are also searched for that.
    for (tasks, has_supplier, steps) in [(4_000, false, 2), (40_000, false, 2), (40_000, true, 6)] {
        let mut bench = Bench::new();
        if has_supplier {
            let raw = plan(0..4, vec![block("raw", tasks, &["go"], false)]);
            bench.submit(0, &PlanDef { name: "raw".into(), ..raw });
        }
        let def = plan(0..4, vec![block("t", tasks, &["raw/{i}", "library/{1..250}"], false)]);
        let id = bench.submit(0, &def);
        let release = Command::Release { prefixes: vec!["library/".into()], names: Vec::new() };
        bench.command(0, release).unwrap();
        let file = Plan::new(def, &bench.fleet).unwrap();
        let (node, mut search) = (bench.hosts[0].node.inspect(bench.now), KinSearch::new(id));
        let found =
            (1..).find_map(|turn| Some((turn, search.take_turn(&node, &file).break_value()?)));
        let (turns, kin) = found.unwrap();
        let least = steps * tasks / bench.limits.turn_items as u64;
        assert!((least..=least * 3 / 2).contains(&turns), "{turns} turns for {tasks} tasks");
        assert_eq!(kin.unwrap().first, id);
    }
}
