//! Getting a dataset to the node that wants it.

mod ballast;

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::Command;
use corvid_core::needs::Needs;
use corvid_core::plan::{BlockDef, PlanDef};
use corvid_core::time::{HOUR, MINUTE, SECOND};

use crate::bench::Bench;
use crate::{block, plan};

#[test]
fn a_fetch_that_is_asked_for_again_stands_a_day_from_then_over_a_restart() {
    let mut bench = Bench::new();
    bench.link_among(0..3);
    bench.put(0, "raw/1", "one");
    bench.run_until(|_| false);
    for hours in [20, 8] {
        bench.command(5, Command::Fetch(vec!["raw/1".into()])).unwrap();
        bench.restart(5, bench.hosts[5].disk.clone());
        bench.wait(hours * HOUR);
    }
    bench.link(0, 5);
    assert!(bench.run_until(|bench| bench.hosts[5].node.locate("raw/1").is_some()));
}

#[test]
fn a_delivered_result_that_is_released_stays_for_its_time_to_be_read() {
    let mut bench = Bench::new();
    bench.link_among(0..5);
    let near = Some("node-0".into());
    let task = BlockDef { near, deliver: vec!["node-5".into()], ..block("t", 1, &[], false) };
    bench.submit(0, &plan(0..4, vec![task]));
    bench.run_until(|_| false);
    bench.command(0, Command::Release { prefixes: vec!["t/".into()], names: vec![] }).unwrap();
    bench.link_all();
    bench.drain();
    let has_it = |bench: &Bench| bench.hosts[5].node.locate("t/1").is_some();
    for minute in 0..9 {
        bench.wait(MINUTE);
        bench.drain();
        assert!(has_it(&bench), "it is gone after minute {minute}");
    }
    assert!(bench.run_until(|bench| !has_it(bench)));
}

#[test]
fn a_task_runs_on_the_equal_twin_of_its_input() {
    let mut bench = Bench::new();
    let on = |node, block| {
        let keys = Needs { nodes: Some(vec![NodeId(node)]), ..Needs::default() }.into_keys();
        BlockDef { keys, near: Some(format!("node-{node}")), ..block }
    };
    let (mesh, map) = (block("mesh", 1, &[], false), block("map", 1, &["mesh/1", "go"], false));
    bench.submit(5, &plan(0..4, vec![on(5, mesh.clone())]));
    let other = PlanDef { name: "q".into(), ..plan(0..4, vec![on(0, mesh), on(5, map)]) };
    let plan = bench.submit(0, &other);
    assert!(bench.finish(5, false));
    bench.messages_of_a_meeting(5, 0);
    assert!(bench.transfer(5, 0));
    bench.cut(5, 0);
    bench.link_among(0..5);
    bench.run_until(|_| false);
    bench.link_all();
    bench.put(5, "go", "go");
    assert!(bench.run_until(|bench| bench.finals.contains(&TaskId { plan, index: 1 })));
}

/// Lander 0 has `maps/1` to `maps/10`, and rover 5 has pinned so many names that do not exist.
fn with_unmet_pins(count: u32) -> (Bench, Vec<String>) {
    let mut bench = Bench::new();
    let maps = Vec::from_iter((1..=10).map(|k| format!("maps/{k}")));
    bench.link(0, 1);
    for name in &maps {
        bench.put(0, name, name);
        bench.wait(10 * MINUTE);
        bench.drain();
    }
    pin(&mut bench, (0..count).map(|k| format!("later/{k}")).collect());
    (bench, maps)
}

fn pin(bench: &mut Bench, names: Vec<String>) {
    bench.command(5, Command::Pin { node: NodeId(5), names, keep: true }).unwrap();
}

fn stay_linked(bench: &mut Bench, minutes: u32) {
    bench.link(0, 5);
    for _ in 0..minutes {
        bench.wait(MINUTE);
        bench.drain();
    }
}

fn has_all(bench: &Bench, names: &[String]) -> bool {
    names.iter().all(|name| bench.hosts[5].node.locate(name).is_some())
}

#[test]
fn pins_of_data_to_come_hold_up_no_fetch_and_no_input() {
    let (mut bench, maps) = with_unmet_pins(10_000);
    bench.command(5, Command::Fetch(maps[..5].to_vec())).unwrap();
    bench.put(5, "lead", "lead");
    let keys = Needs { nodes: Some(vec![NodeId(5)]), ..Needs::default() }.into_keys();
    let task = block("t", 1, &["lead", "maps/{6..10}"], false);
    bench.submit(5, &plan(0..4, vec![BlockDef { keys, near: Some("node-5".into()), ..task }]));
    stay_linked(&mut bench, 5);
    assert!(has_all(&bench, &maps));
}

#[test]
fn every_pin_has_its_turn_on_a_node_that_restarts_often() {
    let (mut bench, maps) = with_unmet_pins(2_000);
    pin(&mut bench, maps.clone());
    for _ in 0..12 {
        bench.restart(5, bench.hosts[5].disk.clone());
        stay_linked(&mut bench, 20);
    }
    assert!(has_all(&bench, &maps));
}

#[test]
fn data_that_exists_is_pinned_within_minutes_among_pins_of_data_to_come() {
    let (mut bench, maps) = with_unmet_pins(10_000);
    pin(&mut bench, maps.clone());
    stay_linked(&mut bench, 5);
    assert!(has_all(&bench, &maps), "the pins wait their turn");
    let later = ["later/0", "later/5000", "later/9999"].map(String::from);
    for name in &later {
        bench.put(0, name, name);
    }
    stay_linked(&mut bench, 10);
    assert!(has_all(&bench, &later));
}

#[test]
fn a_pin_is_met_though_its_page_has_grown_and_its_node_has_not_heard_of_that() {
    let (mut bench, _) = with_unmet_pins(0);
    let on_rover =
        |name: &str| Command::Pin { node: NodeId(5), names: vec![name.into()], keep: true };
    bench.command(0, on_rover("first")).unwrap();
    stay_linked(&mut bench, 5);
    bench.cut(0, 5);
    bench.command(0, on_rover("second")).unwrap();
    let names = ["first", "second"].map(String::from);
    for name in &names {
        bench.put(0, name, name);
    }
    bench.wait(10 * MINUTE);
    bench.drain();
    bench.restart(0, bench.hosts[0].disk.clone());
    stay_linked(&mut bench, 5);
    assert!(has_all(&bench, &names));
}

#[test]
fn a_rover_fetches_what_its_tasks_share_before_it_has_their_lead_inputs() {
    let mut bench = Bench::new();
    bench.link_among(0..2);
    bench.put(0, "library", "spectra");
    let tasks = block("t", 2, &["raw/node-5/{i}", "library"], false);
    bench.submit(0, &plan(0..4, vec![tasks]));
    bench.run_until(|it| it.now >= 10 * MINUTE);
    bench.link(0, 5);
    for _ in 0..9 {
        bench.drain();
        bench.wait(10 * SECOND);
    }
    bench.cut(0, 5);
    bench.put(5, "raw/node-5/1", "one");
    assert!(bench.run_until(|it| !it.hosts[5].jobs.is_empty()), "it lacks the library");
}

#[test]
fn what_a_rover_fetched_waits_to_be_read_however_many_datasets_it_has() {
    for is_pinned in [true, false] {
        let (mut bench, maps) = with_unmet_pins(1);
        let library = Vec::from_iter((0..31_000).map(|k| format!("library/{k}")));
        for name in &library {
            bench.put(0, name, name);
        }
        let mut asked = maps;
        if is_pinned {
            pin(&mut bench, library)
        } else {
            asked.extend(library)
        }
        bench.command(5, Command::Fetch(asked.clone())).unwrap();
        stay_linked(&mut bench, 60);
        bench.cut(0, 5);
        for _ in 0..12 {
            bench.wait(10 * MINUTE);
        }
        let missing = asked.iter().filter(|name| bench.hosts[5].node.locate(name).is_none());
        assert_eq!(missing.count(), 0);
        // The limit holds again once the request would have ended.
        (0..30).for_each(|_| bench.wait(HOUR));
        let kept = asked.iter().filter(|name| bench.hosts[5].node.locate(name).is_some()).count();
        assert!(if is_pinned { kept == asked.len() } else { kept <= 30_000 }, "{kept}");
    }
}
