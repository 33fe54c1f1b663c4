//! A run whose host cannot rule out a failed write counts only once an equal run confirms it.

use std::sync::Arc;

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::{Event, Staged};
use corvid_core::needs::Needs;
use corvid_core::node::inspect::{Stage, Wait};
use corvid_core::plan::BlockDef;
use corvid_core::time::{HOUR, MINUTE, SECOND};

use crate::bench::{Bench, Disk, KIND, NODES};
use crate::{block, plan};

/// A task that starts on node 5 once that has `raw/go`. Every node's runs are unsure.
fn waiting(hosts: Option<Vec<NodeId>>) -> (Bench, TaskId) {
    let mut bench = Bench::new();
    (bench.slow_jobs, bench.unsure) = (true, (0..NODES).collect());
    bench.link_all();
    let (keys, near) = (Needs { nodes: hosts, ..Needs::default() }.into_keys(), "node-5".into());
    let task = BlockDef { keys, near: Some(near), ..block("t", 1, &["raw/go"], false) };
    let plan = bench.submit(0, &plan(0..3, vec![task]));
    bench.drain();
    (bench, TaskId { plan, index: 0 })
}

/// Ends the next run, and gives its node.
fn run(bench: &mut Bench, is_cut: bool) -> usize {
    assert!(bench.run_until(|bench| bench.hosts.iter().any(|host| !host.jobs.is_empty())));
    (0..NODES).find(|&node| bench.finish(node, is_cut)).unwrap()
}

fn stage(bench: &Bench, task: TaskId) -> Stage {
    bench.hosts[0].node.inspect(bench.now).task(task).unwrap().stage
}

fn is_accepted_whole(bench: &mut Bench, task: TaskId) -> bool {
    bench.run_until(|bench| bench.finals.contains(&task)) && !bench.accepted[&task].wrong
}

#[test]
fn it_is_not_accepted_until_a_neighbour_has_made_the_same_bytes() {
    let (mut bench, task) = waiting(None);
    bench.put(5, "raw/go", "go");
    assert_eq!(run(&mut bench, false), 5);
    for _ in 0..3 {
        bench.drain();
        bench.wait(MINUTE);
    }
    let view = bench.hosts[0].node.inspect(bench.now);
    assert_eq!(view.task(task).unwrap().stage, Stage::Saved);
    assert_eq!(view.wait(task), Wait::Confirmation(NodeId(5)));
    assert_ne!(run(&mut bench, false), 5);
    assert!(is_accepted_whole(&mut bench, task));
    assert_eq!(bench.runs.len(), 2);
}

#[test]
fn a_cut_output_loses_whether_or_not_another_node_may_run_the_task() {
    for hosts in [None, Some(vec![NodeId(5)])] {
        let (mut bench, task) = waiting(hosts);
        bench.put(5, "raw/go", "go");
        for is_cut in [true, false, false] {
            run(&mut bench, is_cut);
            bench.drain();
        }
        assert!(is_accepted_whole(&mut bench, task));
        assert!(bench.hosts[0].node.inspect(bench.now).is_flagged(task));
    }
}

#[test]
fn a_rover_that_is_cut_off_makes_both_runs_at_once_and_no_more() {
    let (mut bench, task) = waiting(None);
    for node in 0..5 {
        bench.cut(node, 5);
    }
    bench.put(5, "raw/go", "go");
    assert!(bench.finish(5, false) && bench.finish(5, false));
    assert!(!bench.run_until(|bench| !bench.hosts[5].jobs.is_empty()));
    bench.link_all();
    assert!(is_accepted_whole(&mut bench, task));
}

#[test]
fn so_does_one_whose_neighbour_never_gets_the_inputs() {
    let (mut bench, _) = waiting(None);
    for node in 0..4 {
        bench.cut(node, 5);
    }
    bench.put(5, "raw/go", "go");
    assert!(bench.finish(5, false));
    assert!(bench.hosts[5].jobs.is_empty(), "the neighbour has no turn");
    for _ in 0..5 {
        bench.wait(MINUTE);
        while bench.deliver(4, 5) | bench.deliver(5, 4) {}
    }
    assert_eq!(bench.hosts[5].jobs.len(), 1);
}

#[test]
fn and_one_whose_neighbour_is_lost_with_the_token_or_fails() {
    for fails in [false, true] {
        let (mut bench, task) = waiting(Some(vec![NodeId(4), NodeId(5)]));
        bench.put(5, "raw/go", "go");
        run(&mut bench, false);
        bench.drain();
        assert!(bench.run_until(|bench| !bench.hosts[4].jobs.is_empty()));
        let job = bench.hosts[4].jobs.remove(0);
        if fails {
            let blob = job.inputs[0].1.blob;
            bench.handle(4, Event::Failed { job: job.id, log: Staged(0), blob });
        } else {
            for node in 0..NODES {
                bench.cut(node, 4);
            }
        }
        assert_eq!(run(&mut bench, false), 5);
        assert!(is_accepted_whole(&mut bench, task));
    }
}

#[test]
fn a_cut_output_loses_though_its_node_is_wiped() {
    let (mut bench, task) = waiting(None);
    bench.put(5, "raw/go", "go");
    run(&mut bench, true);
    bench.drain();
    bench.restart(5, Disk::new());
    bench.link_all();
    bench.slow_jobs = false;
    assert!(is_accepted_whole(&mut bench, task));
}

#[test]
fn a_sure_run_needs_no_second() {
    let (mut bench, task) = waiting(None);
    bench.unsure.remove(&5);
    bench.put(5, "raw/go", "go");
    run(&mut bench, false);
    assert!(is_accepted_whole(&mut bench, task));
    assert_eq!(bench.runs.len(), 1);
}

#[test]
fn a_node_that_has_counted_a_majority_says_that_the_task_is_decided() {
    let (mut bench, task) = waiting(None);
    bench.unsure.clear();
    bench.put(5, "raw/go", "go");
    run(&mut bench, false);
    let pairs = || (0..NODES).flat_map(|from| (0..NODES).map(move |to| (from, to)));
    for (from, to) in (0..1_000).flat_map(|_| pairs()) {
        bench.wait(10);
        bench.transfer(from, to);
        bench.deliver(from, to);
        let node = &bench.hosts[to].node;
        if node.ledger().task(task).is_some_and(|cell| cell.is_decided() && !cell.closed) {
            let wait = node.inspect(bench.now).wait(task);
            return assert!(matches!(wait, Wait::Decided(_)), "{wait:?}");
        }
    }
    panic!("no node decided it");
}

/// Only node 5 may run it, and only its first run is unsure.
fn after_one_unsure_run(is_cut: bool) -> (Bench, TaskId) {
    let (mut bench, task) = waiting(Some(vec![NodeId(5)]));
    bench.put(5, "raw/go", "go");
    run(&mut bench, is_cut);
    bench.unsure.clear();
    bench.drain();
    (bench, task)
}

#[test]
fn one_cut_run_does_not_fail_a_task_on_its_only_node() {
    let (mut bench, task) = after_one_unsure_run(true);
    bench.slow_jobs = false;
    assert!(is_accepted_whole(&mut bench, task));
    assert_eq!(bench.runs.len(), 3);
}

#[test]
fn a_node_never_outvotes_a_sure_run_of_its_own() {
    let (mut bench, task) = after_one_unsure_run(false);
    run(&mut bench, true);
    bench.slow_jobs = false;
    assert!(bench.run_until(|bench| stage(bench, task).is_stopped()));
}

#[test]
fn it_is_announced_as_delivered_once_it_is_confirmed_though_no_witness_is_near() {
    let mut bench = Bench::new();
    (bench.slow_jobs, bench.unsure) = (true, (0..NODES).collect());
    bench.link_all();
    let (near, deliver) = (Some("node-5".into()), vec!["node-5".into()]);
    let task = BlockDef { near, deliver, ..block("t", 1, &["raw/go"], false) };
    let task = TaskId { plan: bench.submit(0, &plan(0..3, vec![task])), index: 0 };
    bench.drain();
    (0..5).for_each(|node| bench.cut(node, 5));
    bench.put(5, "raw/go", "go");
    for is_confirmed in [false, true] {
        run(&mut bench, false);
        bench.drain();
        assert_eq!(bench.delivered.contains(&task), is_confirmed);
    }
    assert!(bench.finals.is_empty());
}

#[test]
fn a_second_run_with_the_same_bytes_is_not_announced_again() {
    let mut bench = Bench::new();
    (bench.slow_jobs, bench.unsure) = (true, (0..NODES).collect());
    bench.link_all();
    let (near, deliver) = (Some("node-5".into()), vec!["node-4".into()]);
    let keys = Needs { nodes: Some(vec![NodeId(5)]), ..Needs::default() }.into_keys();
    let task = BlockDef { keys, near, deliver, ..block("t", 1, &["raw/go"], false) };
    let task = TaskId { plan: bench.submit(0, &plan(0..3, vec![task])), index: 0 };
    bench.drain();
    // It then knows of both runs before either arrives.
    (0..NODES).filter(|&node| node != 4).for_each(|node| bench.cut(node, 4));
    bench.put(5, "raw/go", "go");
    for _ in 0..2 {
        run(&mut bench, false);
        bench.drain();
    }
    bench.link_all();
    assert!(bench.run_until(|it| it.hosts[4].node.inspect(it.now).copies("t/1").len() == 2));
    bench.drain();
    assert_eq!(bench.delivered, [task]);
    bench.run_until(|it| it.now > 3 * HOUR);
    assert_eq!(bench.final_notices, 2, "once there, and once on the home");
}

#[test]
fn a_run_that_went_with_the_disk_is_made_again_beside_a_later_one() {
    for hosts in [Some(vec![NodeId(5)]), None] {
        let (mut bench, task) = waiting(hosts);
        bench.put(5, "raw/go", "go");
        let backup = bench.hosts[5].disk.clone();
        assert!(bench.finish(5, false));
        while bench.hosts[0].node.ledger().task(task).unwrap().runs.is_empty() {
            bench.wait(SECOND);
            while bench.deliver(5, 0) | bench.deliver(0, 5) {}
        }
        bench.restart(5, backup);
        assert_eq!(run(&mut bench, false), 5);
        // It hears of the first run before it has begun a third.
        bench.restart(5, bench.hosts[5].disk.clone());
        bench.link_all();
        bench.drain();
        for job in std::mem::take(&mut bench.hosts[5].jobs) {
            bench.handle(5, Event::Aborted(job.id));
        }
        assert_eq!(bench.hosts[5].node.ledger().task(task).unwrap().results().count(), 2);
        bench.slow_jobs = false;
        assert!(is_accepted_whole(&mut bench, task));
        assert!(bench.now < 3 * HOUR, "it is late");
    }
}

#[test]
fn a_whole_run_wins_though_its_node_then_cuts_two_at_the_same_byte() {
    let (mut bench, task) = waiting(None);
    (0..5).for_each(|node| bench.cut(node, 5));
    bench.put(5, "raw/go", "go");
    assert_eq!(run(&mut bench, false), 5);
    let whole = bench.runs.values().next().unwrap().hash;
    for _ in 0..2 {
        if bench.run_until(|it| !it.hosts[5].jobs.is_empty()) {
            bench.hosts[5].jobs[0].args.push("cut".into());
            bench.finish(5, false);
        }
    }
    bench.link_all();
    bench.slow_jobs = false;
    assert!(bench.run_until(|it| it.finals.contains(&task)));
    assert!(bench.hosts[0].node.inspect(0).is_flagged(task));
    assert_eq!(bench.accepted[&task].hash, whole, "one node outvotes its whole run");
}

#[test]
fn another_node_has_a_turn_at_a_task_of_which_one_has_cut_every_output() {
    let (mut bench, task) = waiting(None);
    for node in 0..5 {
        bench.cut(node, 5);
    }
    bench.put(5, "raw/go", "go");
    assert_eq!([(); 2].map(|()| run(&mut bench, true)), [5; 2]);
    assert!(!bench.run_until(|bench| !bench.hosts[5].jobs.is_empty()));
    bench.link_all();
    bench.slow_jobs = false;
    assert!(is_accepted_whole(&mut bench, task), "one node's fault has failed the task");
}

#[test]
fn a_node_settles_its_own_runs_once_the_only_other_host_is_retired() {
    let (mut bench, task) = waiting(Some(vec![NodeId(4), NodeId(5)]));
    (0..NODES).for_each(|node| bench.cut(node, 4));
    bench.put(5, "raw/go", "go");
    run(&mut bench, true);
    bench.slow_jobs = false;
    assert!(!bench.run_until(|it| it.finals.contains(&task)));
    bench.command(0, corvid_core::io::Command::Retire(NodeId(4))).unwrap();
    assert!(is_accepted_whole(&mut bench, task));
}

#[test]
fn runs_that_differ_fail_at_the_deadline_if_no_other_node_has_the_program() {
    let (mut bench, task) = waiting(None);
    Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap().absent = true;
    (0..5).for_each(|node| bench.restart(node, bench.hosts[node].disk.clone()));
    bench.link_all();
    bench.put(5, "raw/go", "go");
    run(&mut bench, true);
    bench.slow_jobs = false;
    assert!(bench.run_until(|it| stage(it, task) == Stage::Failed));
    assert_eq!(bench.runs.len(), 2);
}

#[test]
fn two_hosts_whose_runs_differ_run_again_until_they_agree() {
    for cuts in [[true, false], [false, true]] {
        let (mut bench, task) = waiting(Some(vec![NodeId(4), NodeId(5)]));
        bench.put(5, "raw/go", "go");
        for (is_cut, node) in cuts.into_iter().zip([5, 4]) {
            assert_eq!(run(&mut bench, is_cut), node);
            bench.drain();
        }
        bench.slow_jobs = false;
        assert!(is_accepted_whole(&mut bench, task), "{cuts:?}");
    }
}

#[test]
fn but_each_does_so_only_once() {
    let (mut bench, task) = waiting(Some(vec![NodeId(4), NodeId(5)]));
    bench.put(5, "raw/go", "go");
    for _ in 0..4 {
        run(&mut bench, true);
        bench.drain();
    }
    assert!(bench.run_until(|it| stage(it, task) == Stage::Failed));
    assert_eq!(bench.runs.len(), 4);
}

/// As [`waiting`], but every node's fleet file keeps the kind to node 5.
fn tied_by_its_kind() -> (Bench, TaskId) {
    let (mut bench, task) = waiting(None);
    for node in 0..NODES {
        let kind = Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap();
        kind.needs.nodes = Some(vec![NodeId(5)]);
        bench.restart(node, bench.hosts[node].disk.clone());
    }
    bench.link_all();
    (bench, task)
}

#[test]
fn a_node_settles_its_own_runs_if_every_fleet_file_allows_no_other() {
    let (mut bench, task) = tied_by_its_kind();
    bench.put(5, "raw/go", "go");
    run(&mut bench, true);
    bench.slow_jobs = false;
    assert!(is_accepted_whole(&mut bench, task));
    assert!(bench.runs.len() == 3 && bench.now < HOUR);
}

#[test]
fn also_when_they_differ_after_the_deadline() {
    let (mut bench, task) = tied_by_its_kind();
    bench.run_until(|it| it.now > 4 * HOUR);
    bench.put(5, "raw/go", "go");
    run(&mut bench, true);
    bench.slow_jobs = false;
    assert!(is_accepted_whole(&mut bench, task));
}

/// Its runs have differed for a day, in which node 4 could not say what its fleet file allows.
fn lacking_one_word() -> (Bench, TaskId) {
    let (mut bench, task) = tied_by_its_kind();
    bench.drain();
    (0..NODES).for_each(|node| bench.cut(node, 4));
    bench.put(5, "raw/go", "go");
    run(&mut bench, true);
    bench.slow_jobs = false;
    bench.run_until(|it| it.now > 24 * HOUR);
    (bench, task)
}

#[test]
fn and_when_one_node_says_so_only_after_a_long_cut() {
    let (mut bench, task) = lacking_one_word();
    bench.link_all();
    assert!(is_accepted_whole(&mut bench, task), "it failed for the absence of a bystander");
}

#[test]
fn but_the_task_fails_if_that_node_stays_away() {
    let (mut bench, task) = lacking_one_word();
    assert!(bench.run_until(|it| stage(it, task) == Stage::Failed));
    assert!(bench.runs.len() == 2 && bench.now > bench.fleet.silence);
}

#[test]
fn one_absent_node_with_a_later_fleet_file_is_enough_to_keep_a_node_from_settling() {
    let (mut bench, task) = tied_by_its_kind();
    Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap().needs.nodes = None;
    bench.restart(4, bench.hosts[4].disk.clone());
    (0..NODES).for_each(|node| bench.cut(node, 4));
    bench.put(5, "raw/go", "go");
    assert_eq!([false, true].map(|is_cut| run(&mut bench, is_cut)), [5; 2]);
    let until = bench.now + 20 * MINUTE;
    bench.run_until(|it| it.now > until);
    bench.link_all();
    assert!(!bench.run_until(|it| !it.hosts[5].jobs.is_empty()), "it makes a third run");
    assert!(!bench.accepted.get(&task).is_some_and(|it| it.wrong));
}

#[test]
fn a_bystander_with_an_old_fleet_file_lets_no_node_settle_its_own_runs() {
    let (mut bench, task) = waiting(None);
    let kind = Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap();
    kind.needs.nodes = Some(vec![NodeId(5)]);
    bench.restart(4, bench.hosts[4].disk.clone());
    (0..4).for_each(|node| bench.cut(node, 5));
    bench.put(5, "raw/go", "go");
    assert_eq!([false, true].map(|is_cut| run(&mut bench, is_cut)), [5; 2]);
    bench.link(4, 5);
    assert!(!bench.run_until(|it| !it.hosts[5].jobs.is_empty()), "it makes a third run");
    bench.link_all();
    bench.slow_jobs = false;
    assert!(is_accepted_whole(&mut bench, task));
}

#[test]
fn nor_does_an_old_fleet_file_on_the_node_itself() {
    let (mut bench, task) = waiting(None);
    let kind = Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap();
    kind.needs.nodes = Some(vec![NodeId(5)]);
    bench.restart(5, bench.hosts[5].disk.clone());
    (0..5).for_each(|node| bench.cut(node, 5));
    bench.put(5, "raw/go", "go");
    assert_eq!([false, true].map(|is_cut| run(&mut bench, is_cut)), [5; 2]);
    assert!(!bench.run_until(|it| !it.hosts[5].jobs.is_empty()), "it makes a third run");
    bench.link_all();
    bench.slow_jobs = false;
    assert!(is_accepted_whole(&mut bench, task));
}

#[test]
fn an_unconfirmed_result_is_not_announced_while_a_mismatch_in_its_input_can_be_settled() {
    let mut bench = Bench::new();
    (bench.slow_jobs, bench.unsure) = (true, (0..NODES).collect());
    bench.link_all();
    let here = |it| BlockDef { near: Some("node-5".into()), deliver: vec!["node-5".into()], ..it };
    let reader = BlockDef { verify: true, ..block("u", 1, &["t/1"], false) };
    bench.submit(0, &plan(0..3, vec![here(block("t", 1, &["raw/go"], false)), here(reader)]));
    bench.drain();
    (0..5).for_each(|node| bench.cut(node, 5));
    bench.put(5, "raw/go", "go");
    run(&mut bench, true);
    while bench.run_until(|it| !it.hosts[5].jobs.is_empty()) {
        bench.finish(5, false);
    }
    assert!(bench.runs.len() >= 3, "the reader has not run");
    assert_eq!(bench.delivered, []);
}
