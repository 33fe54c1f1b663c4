//! A group goes on without the nodes that are away, retired or idle.

use std::ops::Range;
use std::sync::Arc;

use corvid_core::fleet::{Fleet, Place, Role, Since};
use corvid_core::ids::{Hash, NodeId, TaskId};
use corvid_core::io::{Command, Event, Order, Staged};
use corvid_core::ledger::ShardKey;
use corvid_core::ledger::terms::PanelId;
use corvid_core::needs::Needs;
use corvid_core::pack::Blob;
use corvid_core::plan::BlockDef;
use corvid_core::time::{HOUR, MINUTE, Millis, SOL};

use crate::bench::{Bench, Disk, NODES};
use crate::known_issues::{isolate, on};
use crate::{block, plan};

fn bench_with(change: impl FnOnce(&mut Fleet)) -> Bench {
    let mut bench = Bench::new();
    change(Arc::make_mut(&mut bench.fleet));
    (0..NODES).for_each(|node| bench.restart(node, Disk::new()));
    bench
}

fn run_for(bench: &mut Bench, span: Millis) {
    let end = bench.now + span;
    while !bench.run_until(|bench| bench.now >= end) {}
}

fn restart(bench: &mut Bench, node: usize) {
    bench.restart(node, bench.hosts[node].disk.clone());
}

fn with_team(team: Range<u16>) -> Bench {
    let place = Place { basin: None, team: Some("team".into()) };
    let places = team.map(|node| (NodeId(node), place.clone())).collect();
    let mut bench = bench_with(|fleet| fleet.escrow.places = places);
    bench.link_all();
    run_for(&mut bench, 6 * HOUR);
    bench
}

/// Cuts the last three nodes off, of which one restarts, and gives them a plan.
fn assert_the_team_accepts(mut bench: Bench) {
    (3..NODES).for_each(|node| isolate(&mut bench, node));
    restart(&mut bench, 5);
    bench.link_among(3..NODES);
    let blocks = [4, 5].map(|node| on(node, block(&format!("near-{node}"), 1, &[], false)));
    bench.submit(4, &plan(0..0, blocks.into()));
    run_for(&mut bench, HOUR);
    assert_eq!(bench.finals.len(), 2);
}

fn with_a_rover_away_for(span: Millis) -> Bench {
    let mut bench = with_team(3..6);
    isolate(&mut bench, 5);
    run_for(&mut bench, span);
    bench
}

#[test]
fn a_team_accepts_though_one_of_its_rovers_was_off_as_the_cut_began() {
    for span in [15 * MINUTE, 100 * MINUTE] {
        assert_the_team_accepts(with_a_rover_away_for(span));
    }
}

#[test]
#[should_panic(expected = "left: 0")]
fn known_issue_a_team_accepts_though_that_rover_was_off_for_hours() {
    assert_the_team_accepts(with_a_rover_away_for(3 * HOUR));
}

#[test]
fn three_rovers_open_the_first_term_of_five_only_if_none_has_the_file_of_a_fleet_with_six_electors()
{
    for signed in [0, 2] {
        let place = Place { basin: None, team: Some("team".into()) };
        let mut bench = bench_with(|fleet| {
            fleet.nodes[1].role = Role::Rover;
            fleet.escrow.places = (1..6).map(|node| (NodeId(node), place.clone())).collect();
        });
        Arc::make_mut(&mut bench.fleet).escrow.since = Since::FoundingBySix;
        (2..2 + signed).for_each(|node| bench.restart(node, Disk::new()));
        bench.link_among(1..4);
        run_for(&mut bench, HOUR);
        let panel = PanelId::of(&[3, 2, 1, 0].map(NodeId));
        let is_open = |node: usize| {
            bench.hosts[node].node.ledger().terms(panel).is_some_and(|it| it.opened().is_some())
        };
        assert_eq!([1, 2, 3].map(is_open), [signed == 0; 3]);
    }
}

/// Two rovers of the team leave so far apart. The third stays with all other nodes.
fn assert_the_last_rover_accepts(apart: Millis) {
    let mut bench = with_team(3..6);
    // After long absences, a rover is not overdue for as long.
    for _ in 0..3 {
        isolate(&mut bench, 5);
        run_for(&mut bench, 10 * HOUR);
        bench.link_all();
        run_for(&mut bench, 3 * HOUR);
    }
    isolate(&mut bench, 5);
    run_for(&mut bench, apart);
    isolate(&mut bench, 4);
    let blocks = [3, 4].map(|node| on(node, block(&format!("near-{node}"), 1, &[], false)));
    bench.submit(3, &plan(0..0, blocks.into()));
    assert!(bench.run_until(|it| !it.finals.is_empty()), "it waits for the rovers that left");
}

#[test]
fn the_last_rover_of_a_team_accepts_with_the_landers_if_the_others_left_hours_apart() {
    assert_the_last_rover_accepts(4 * HOUR);
}

#[test]
#[should_panic(expected = "it waits for the rovers that left")]
fn known_issue_so_it_does_if_they_left_within_an_hour() {
    assert_the_last_rover_accepts(HOUR);
}

#[test]
fn a_home_without_slots_gives_its_work_to_a_peer_and_not_to_an_absent_lander() {
    let mut bench =
        bench_with(|fleet| (fleet.nodes[5].role, fleet.nodes[5].slots) = (Role::Archive, 0));
    bench.link_all();
    run_for(&mut bench, HOUR);
    isolate(&mut bench, 0);
    run_for(&mut bench, 10 * MINUTE);
    bench.submit(5, &plan(0..0, vec![block("t", 1, &["raw/go"], false)]));
    bench.put(5, "raw/go", "go");
    run_for(&mut bench, 15 * MINUTE);
    assert_eq!(bench.runs.len(), 1);
}

#[test]
fn a_cut_off_node_takes_a_plan_though_it_has_not_heard_who_replaced_the_retired_witnesses() {
    let mut bench = Bench::new();
    bench.link_all();
    run_for(&mut bench, 3 * HOUR);
    isolate(&mut bench, 5);
    for gone in 1..5 {
        isolate(&mut bench, gone);
        for node in [0, 5] {
            bench.command(node, Command::Retire(NodeId(gone as u16))).unwrap();
        }
        run_for(&mut bench, 3 * HOUR);
    }
    bench.submit(5, &plan(0..0, vec![on(5, block("t", 1, &[], false))]));
    assert!(bench.run_until(|it| !it.hosts[5].jobs.is_empty()));
}

#[test]
fn so_does_one_that_has_lost_a_rover_whether_or_not_that_is_retired() {
    for is_retired in [true, false] {
        let mut bench = with_team(2..6);
        isolate(&mut bench, 2);
        if is_retired {
            bench.command(0, Command::Retire(NodeId(2))).unwrap();
        }
        run_for(&mut bench, if is_retired { 3 * HOUR } else { 3 * SOL });
        assert_the_team_accepts(bench);
    }
}

#[test]
fn a_home_without_slots_that_has_heard_of_nobody_keeps_no_tokens() {
    let mut bench =
        bench_with(|fleet| (fleet.nodes[5].role, fleet.nodes[5].slots) = (Role::Archive, 0));
    let plan = bench.submit(5, &plan(0..0, vec![block("t", 1, &[], false)]));
    let cell = bench.hosts[5].node.ledger().task(TaskId { plan, index: 0 }).unwrap();
    assert_eq!(cell.holder(), Some(NodeId(0)));
}

#[test]
fn the_lease_of_a_plan_that_was_filed_stays_ended_through_restarts() {
    let mut bench = Bench::new();
    bench.link_among(0..5);
    run_for(&mut bench, SOL);
    let plan = bench.submit(0, &plan(0..4, vec![on(5, block("t", 1, &["raw/go"], false))]));
    bench.drain();
    restart(&mut bench, 0);
    bench.link_among(0..5);
    bench.command(0, Command::Retire(NodeId(5))).unwrap();
    run_for(&mut bench, 4 * SOL);
    assert!(bench.hosts[..5].iter().all(|it| it.node.ledger().is_filed(ShardKey::Header(plan))));

    let (tasks, order) = (Vec::from_iter(Some(0..1)), Order::Deadline(4 * HOUR));
    bench.command(0, Command::Order { plan, tasks, order }).unwrap();
    run_for(&mut bench, HOUR / 4);
    (0..5).for_each(|node| restart(&mut bench, node));
    bench.link_among(0..5);
    bench.put(1, "raw/go", "go");
    run_for(&mut bench, 5 * HOUR);
    assert_eq!(bench.finals.len(), 1);
}

#[test]
fn a_host_that_rests_after_failures_hands_no_token_to_one_that_is_gone() {
    let mut bench = bench_with(|fleet| fleet.silence = 3 * HOUR);
    bench.link_among(0..5);
    run_for(&mut bench, 6 * HOUR);
    let keys = Needs { nodes: Some((3..6).map(NodeId).collect()), ..Needs::default() }.into_keys();
    // Node 3 finishes the plain tasks, which shows that node 4 is to blame.
    let blocks =
        [block("t", 8, &[], true), BlockDef { priority: 9, ..block("plain", 4, &[], false) }];
    let blocks = blocks.map(|it| on(4, BlockDef { keys: keys.clone(), ..it }));
    let plan = bench.submit(0, &plan(0..4, blocks.into()));
    bench.slow_jobs = true;
    let blob = Blob { hash: Hash::of(b"log"), size: 3, tree: false };
    for _ in 0..60 {
        for job in std::mem::take(&mut bench.hosts[4].jobs) {
            bench.handle(4, Event::Failed { job: job.id, log: Staged(0), blob });
        }
        while bench.finish(3, false) {}
        bench.wait(MINUTE);
        bench.drain();
        let ledger = bench.hosts[4].node.ledger();
        assert!(ledger.tasks(plan, 0..8).all(|(_, cell)| cell.holder() != Some(NodeId(5))));
    }
    bench.slow_jobs = false;
    assert!(bench.run_until(|bench| !bench.finals.is_empty()));
}

#[test]
#[should_panic(expected = "it waits for the landers")]
fn a_cut_off_team_accepts_a_plan_that_is_near_one_rover() {
    let mut bench = with_team(3..6);
    (0..3).for_each(|node| isolate(&mut bench, node));
    bench.submit(4, &plan(0..0, vec![on(4, block("t", 1, &[], false))]));
    assert!(bench.run_until(|bench| !bench.finals.is_empty()), "it waits for the landers");
}
