//! Work that cannot go on holds up none that can, however much there is of it.

use std::sync::Arc;

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::needs::Needs;
use corvid_core::plan::{BlockDef, PlanDef};
use corvid_core::time::MINUTE;

use super::{has_all, stay_linked, with_unmet_pins};
use crate::bench::{Bench, KIND};
use crate::{block, plan};

/// Near the first of the nodes, and only for them.
fn on(nodes: &[u16], block: BlockDef) -> BlockDef {
    let near = Some(format!("node-{}", nodes[0]));
    let mut nodes = Vec::from_iter(nodes.iter().copied().map(NodeId));
    nodes.sort();
    BlockDef { keys: Needs { nodes: Some(nodes), ..Needs::default() }.into_keys(), near, ..block }
}

#[test]
fn fetches_of_absent_data_hold_up_no_other() {
    for (count, a_call) in [(2_000, 1), (20_000, 10_000)] {
        let (mut bench, maps) = with_unmet_pins(0);
        for names in Vec::from_iter((0..count).map(|k| format!("absent/{k}"))).chunks(a_call) {
            bench.now += 1;
            bench.command(5, Command::Fetch(names.to_vec())).unwrap();
        }
        stay_linked(&mut bench, 2);
        for name in maps.chunks(1) {
            bench.command(5, Command::Fetch(name.to_vec())).unwrap();
            stay_linked(&mut bench, 1);
            assert!(has_all(&bench, name), "{name:?} waits behind {count}");
        }
    }
}

/// Rover 5 holds so many tasks that lack an input which does not exist.
fn with_short_tasks(count: u64, beside: Vec<BlockDef>) -> (Bench, Vec<String>) {
    let (mut bench, maps) = with_unmet_pins(0);
    bench.put(5, "lead", "lead");
    let short = on(&[5], block("short", count, &["lead", "absent/{i}"], false));
    let inputs = vec!["lead".into(), format!("absent/{{1..{count}}}")];
    let short = BlockDef { inputs, each: Vec::new(), name: "short".into(), ..short };
    bench.submit(5, &plan(0..4, [vec![short], beside].concat()));
    (bench, maps)
}

#[test]
fn absent_inputs_hold_up_none_of_another_plan() {
    for (count, priority) in [(2_000, 0), (20_000, 9)] {
        let (mut bench, maps) = with_short_tasks(count, Vec::new());
        stay_linked(&mut bench, 5);
        let task =
            BlockDef { priority, ..on(&[5], block("t", 1, &["lead", "maps/{1..10}"], false)) };
        bench.submit(5, &PlanDef { name: "other".into(), ..plan(0..4, vec![task]) });
        stay_linked(&mut bench, 5);
        assert!(has_all(&bench, &maps), "they wait behind {count}");
    }
}

#[test]
fn every_input_is_soon_asked_for_once() {
    let task = on(&[5], block("t", 1, &["lead", "maps/{1..10}"], false));
    let (mut bench, maps) = with_short_tasks(3_000, vec![task]);
    stay_linked(&mut bench, 55);
    assert!(has_all(&bench, &maps));
}

#[test]
fn second_runs_that_wait_for_an_absent_node_hold_up_no_other() {
    // With the smaller rounds, no one of them looks at all.
    for (stuck, round_tasks) in [(4_200, 4_096), (4_200, 4)] {
        let mut bench = Bench::new();
        bench.limits.round_tasks = round_tasks;
        let usual = bench.fleet.clone();
        let kinds = &mut Arc::make_mut(&mut bench.fleet).kinds;
        kinds.insert("new".into(), kinds[KIND].clone());
        bench.restart(5, bench.hosts[5].disk.clone());
        bench.fleet = usual;
        let here = |block| BlockDef { near: Some("node-5".into()), ..block };
        let new = BlockDef { kind: "new".into(), ..block("stuck", stuck.into(), &[], true) };
        bench.submit(5, &plan(0..4, vec![here(new), here(block("t", 9, &[], true))]));
        while bench.finish(5, false) {}
        assert_eq!(bench.runs.len() as u32, stuck + 9);
        bench.link(5, 3);
        for _ in 0..20 {
            bench.wait(MINUTE);
            bench.drain();
        }
        assert_eq!(bench.runs.len() as u32, stuck + 2 * 9, "in rounds of {round_tasks}");
    }
}
