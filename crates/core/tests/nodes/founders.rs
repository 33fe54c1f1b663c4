//! A fleet that has grown.

mod basins;
mod handover;

use std::sync::Arc;

use corvid_core::fleet::Since;
use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::{Command, Reply};
use corvid_core::needs::Needs;
use corvid_core::node::inspect::Stage;
use corvid_core::plan::BlockDef;
use corvid_core::time::HOUR;

use crate::bench::{Bench, NODES};
use crate::known_issues::waiting;
use crate::{block, plan};

fn lose(bench: &mut Bench, node: usize) {
    for peer in 0..NODES {
        bench.cut(node, peer);
    }
}

#[test]
fn a_grown_fleet_can_lose_any_of_its_founders() {
    for founders in 1..4 {
        for lost in 0..founders {
            let mut bench = Bench::founded_by(founders);
            bench.link_all();
            bench.run_until(|_| false);
            lose(&mut bench, lost);
            let plan = bench.submit(4, &plan(0..0, vec![block("t", 1, &[], false)]));
            let is_final = |bench: &Bench| bench.finals.contains(&TaskId { plan, index: 0 });
            assert!(bench.run_until(is_final), "node {lost} of {founders}");
        }
    }
}

#[test]
fn a_plan_is_refused_once_its_witnesses_term_has_lost_too_many() {
    let mut bench = Bench::founded_by(2);
    bench.link(0, 1);
    bench.run_until(|_| false);
    lose(&mut bench, 1);
    bench.wait(HOUR);
    bench.command(0, Command::Retire(NodeId(1))).unwrap();
    for node in 2..NODES {
        bench.link(0, node);
    }
    bench.run_until(|_| false);
    let submit = Command::Submit(plan(0..0, vec![block("t", 1, &[], false)]));
    let refusal = bench.command(0, submit).unwrap_err().to_string();
    assert!(refusal.contains("witnesses = ["), "{refusal}");
}

#[test]
fn in_an_old_fleet_a_plan_that_names_just_the_founders_keeps_their_panel_and_is_told_so() {
    let mut bench = Bench::founded_by(2);
    Arc::make_mut(&mut bench.fleet).escrow.since = Since::Never;
    bench.restart(0, Default::default());
    let reply = bench.command(0, Command::Submit(plan(0..2, vec![block("t", 1, &[], false)])));
    let Ok(Reply::Submitted { warnings, .. }) = reply else { panic!("{reply:?}") };
    assert!(warnings.iter().any(|it| it.contains("cannot accept alone")), "{warnings:?}");
}

#[test]
fn the_founders_of_a_grown_fleet_accept_alone_if_a_plan_names_them() {
    let mut bench = Bench::founded_by(2);
    bench.link_all();
    bench.run_until(|_| false);
    for node in 2..NODES {
        lose(&mut bench, node);
    }
    let task = BlockDef { near: Some("node-0".into()), ..block("t", 1, &[], false) };
    let plan = bench.submit(0, &plan(0..2, vec![task]));
    let is_final = bench.run_until(|bench| bench.finals.contains(&TaskId { plan, index: 0 }));
    assert!(is_final, "they wait for the others");
}

/// The bench itself refuses a second acceptance.
#[test]
fn retiring_a_living_one_of_three_witnesses_undoes_no_acceptance() {
    let (mut bench, task) = waiting(0..3, 0);
    let before = bench.hosts[1].disk.clone();
    for node in 2..NODES {
        lose(&mut bench, node);
    }
    bench.put(0, "raw/go", "go");
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
    bench.restart(1, before);
    bench.command(2, Command::Retire(NodeId(0))).unwrap();
    bench.link_among(1..NODES);
    bench.slow_jobs = true;
    bench.put(2, "raw/go", "go");
    bench.run_until(|bench| bench.hosts.iter().any(|host| !host.jobs.is_empty()));
    for node in 1..NODES {
        bench.finish(node, true);
    }
    bench.run_until(|_| false);
}

#[test]
fn a_task_for_an_added_node_has_not_failed_where_the_fleet_file_lacks_that() {
    const ADDED: usize = NODES - 1;
    let by_name = Needs { nodes: Some(vec![NodeId(ADDED as u16)]), ..Needs::default() };
    let by_size = Needs { cores: Some(8), ..Needs::default() };
    for (needs, has_started) in [(&by_name, true), (&by_name, false), (&by_size, true)] {
        let mut bench = Bench::founded_by(ADDED);
        let mut grown = bench.fleet.clone();
        Arc::make_mut(&mut grown).nodes[ADDED].slots = 8;
        Arc::make_mut(&mut bench.fleet).nodes.pop();
        bench.restart(2, Default::default());
        bench.fleet = grown;
        for node in [0, 1, 3, 4, ADDED] {
            bench.restart(node, Default::default());
        }
        bench.link_among(0..ADDED);
        if has_started {
            bench.link(0, ADDED);
        }
        let task = BlockDef { keys: needs.clone().into_keys(), ..block("t", 1, &["raw"], false) };
        let plan = bench.submit(0, &plan(0..0, vec![task]));
        bench.drain();
        bench.wait(HOUR);
        bench.drain();
        let state = bench.hosts[2].node.inspect(bench.now).plan_state(plan).unwrap();
        let stages = Vec::from_iter(state.stages(state.all()).map(|(_, stage)| stage));
        assert_eq!(stages, [Stage::Waiting], "{needs:?}");
    }
}
