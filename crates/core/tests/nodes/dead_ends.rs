//! A task that can never finish says so.

mod obstacles;
mod versions;

use std::sync::Arc;

use corvid_core::ids::{Hash, NodeId, PlanId, TaskId};
use corvid_core::io::{Command, Event, Order, Staged};
use corvid_core::needs::Needs;
use corvid_core::node::inspect::{DeadEnd, Firmness, Stage, Unreadable, Wait};
use corvid_core::pack::Blob;
use corvid_core::plan::{BlockDef, PlanDef};
use corvid_core::time::MINUTE;

use crate::bench::{Bench, KIND, NODES};
use crate::known_issues::{isolate, waiting};
use crate::{block, plan};

fn stages(bench: &Bench, plan: PlanId) -> Vec<Stage> {
    let state = bench.hosts[0].node.inspect(bench.now).plan_state(plan).unwrap();
    state.stages(state.all()).map(|(_, stage)| stage).collect()
}

/// A `verify` task that has had one run, which is saved.
fn half_verified(readers: Vec<BlockDef>) -> (Bench, PlanId) {
    let mut bench = Bench::new();
    bench.link_all();
    bench.slow_jobs = true;
    let blocks =
        [vec![BlockDef { near: Some("node-0".into()), ..block("mesh", 1, &[], true) }], readers]
            .concat();
    let id = bench.submit(0, &plan(0..4, blocks));
    assert!(bench.run_until(|bench| bench.hosts.iter().any(|host| !host.jobs.is_empty())));
    assert!((0..NODES).any(|node| bench.finish(node, true)));
    bench.drain();
    assert_eq!(stages(&bench, id)[0], Stage::Saved);
    (bench, id)
}

/// Tells whether the node had a job to fail.
fn fail(bench: &mut Bench, node: usize) -> bool {
    let Some(job) = bench.hosts[node].jobs.pop() else { return false };
    let blob = Blob { hash: Hash::of(b"log"), size: 3, tree: false };
    bench.handle(node, Event::Failed { job: job.id, log: Staged(0), blob });
    true
}

/// Ends all runs for a while, each with other bytes.
fn disagree(bench: &mut Bench) {
    for _ in 0..2 * NODES {
        for node in 0..NODES {
            bench.finish(node, true);
        }
        bench.wait(MINUTE);
        bench.drain();
    }
}

#[test]
fn a_task_that_is_cancelled_before_its_second_run_is_cancelled() {
    let (mut bench, id) = half_verified(vec![]);
    let tasks = std::iter::once(0..1).collect();
    bench.command(0, Command::Order { plan: id, tasks, order: Order::Cancel }).unwrap();
    bench.drain();
    assert_eq!(stages(&bench, id), [Stage::Cancelled], "it is not shown as cancelled");
}

/// The stages of a task whose runs differ, once all but its two runners are retired. After each
/// retirement, the fleet goes on until the node has lost its seat if the operator `waits`.
fn after_all_others_are_retired(waits: bool) -> Vec<Stage> {
    let (mut bench, id) = half_verified(vec![]);
    let idle = |&node: &usize| {
        bench.hosts[node].jobs.is_empty()
            && bench.runs.keys().all(|(_, run)| run.start.node != NodeId(node as u16))
    };
    let retired = (1..NODES).rev().filter(idle).take(NODES - 2).map(|node| NodeId(node as u16));
    for node in Vec::from_iter(retired) {
        bench.command(0, Command::Retire(node)).unwrap();
        if waits {
            let parties = |it: &Bench| it.hosts[0].node.ledger().terms_of(id).unwrap().parties();
            assert!(bench.run_until(|bench| !parties(bench).contains(&node)));
        }
    }
    disagree(&mut bench);
    stages(&bench, id)
}

#[test]
fn a_task_fails_once_all_nodes_that_are_not_retired_disagree() {
    assert_eq!(after_all_others_are_retired(true), [Stage::Failed]);
}

/// Those may have accepted a result, so it cannot fail for good.
#[test]
fn it_is_disputed_if_most_witnesses_were_retired_at_once() {
    assert_eq!(after_all_others_are_retired(false), [Stage::Disputed]);
}

#[test]
fn a_plan_has_lost_its_witnesses_exactly_if_it_can_accept_nothing_more() {
    let mut outcomes = Vec::new();
    for (left, restarts) in (2..=NODES).flat_map(|left| [(left, false), (left, true)]) {
        let mut bench = Bench::new();
        bench.link_all();
        let id = bench.submit(0, &plan(0..4, vec![block("t", 1, &["go"], false)]));
        bench.run_until(|bench| bench.now > 60 * MINUTE);
        for gone in left..NODES {
            for peer in 0..NODES {
                bench.cut(gone, peer);
            }
        }
        for node in (0..left).filter(|_| restarts) {
            bench.restart(node, bench.hosts[node].disk.clone());
        }
        for gone in left..NODES {
            bench.command(0, Command::Retire(NodeId(gone as u16))).unwrap();
        }
        bench.link_among(0..left);
        bench.drain();
        let says_so = |it: &Bench| it.hosts[0].node.inspect(0).has_lost_witnesses(id);
        let at_first = says_so(&bench);
        bench.put(0, "go", "go");
        let is_lost = !bench.run_until(|bench| !bench.finals.is_empty());
        assert_eq!([at_first, says_so(&bench)], [is_lost; 2], "{left} left, restarts: {restarts}");
        let state = bench.hosts[0].node.inspect(0).plan_state(id).unwrap();
        assert_eq!(state.stuck_tasks().len(), usize::from(is_lost));
        outcomes.push(is_lost);
    }
    assert_eq!(outcomes[..5], [true, true, false, true, false]);
}

/// The witness that is left may have seated others as each was retired.
#[test]
fn witnesses_count_as_lost_only_after_word_from_those_that_are_left() {
    let mut bench = Bench::new();
    bench.link_all();
    let id = bench.submit(5, &plan(0..4, vec![block("t", 1, &["go"], false)]));
    bench.run_until(|bench| bench.now > 60 * MINUTE);
    for peer in 0..NODES {
        for node in 0..peer {
            bench.cut(node, peer);
        }
    }
    bench.wait(10 * MINUTE);
    for gone in 1..5 {
        bench.command(5, Command::Retire(NodeId(gone))).unwrap();
    }
    let says_so = |it: &Bench| it.hosts[5].node.inspect(it.now).has_lost_witnesses(id);
    assert!(!says_so(&bench));
    bench.link(0, 5);
    bench.run_until(|_| false);
    bench.cut(0, 5);
    assert!(says_so(&bench));
}

/// If that run were never saved, a claim would give up on it and the task would run again.
#[test]
fn a_task_whose_runs_all_differ_has_not_failed_until_the_last_is_saved() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.slow_jobs = true;
    let keys = Needs { nodes: Some(vec![NodeId(0), NodeId(1)]), ..Needs::default() }.into_keys();
    let task = BlockDef { keys, near: Some("node-1".into()), ..block("mesh", 1, &[], true) };
    let plan = bench.submit(0, &plan(0..4, vec![task]));
    for node in [1, 0] {
        assert!(bench.run_until(|bench| !bench.hosts[node].jobs.is_empty()));
        bench.drain();
        bench.finish(node, true);
    }
    bench.wait(MINUTE);
    assert!(bench.hosts[0].node.ledger().task(TaskId { plan, index: 0 }).unwrap().flagged());
    assert_eq!(stages(&bench, plan), [Stage::Saved]);
    bench.run_until(|_| false);
    assert_eq!(stages(&bench, plan), [Stage::Failed]);
}

#[test]
fn a_result_that_was_built_on_a_failed_task_is_stuck() {
    let (mut bench, id) = half_verified(vec![block("hazard", 1, &["mesh/1"], false)]);
    disagree(&mut bench);
    assert_eq!(stages(&bench, id), [Stage::Failed, Stage::Saved]);
    let state = bench.hosts[0].node.inspect(bench.now).plan_state(id).unwrap();
    assert_eq!(state.stuck_tasks(), [1], "the reader is not stuck");
}

#[test]
fn a_task_fails_once_the_fleet_no_longer_has_its_version() {
    let mut bench = Bench::new();
    bench.link_all();
    let id = bench.submit(0, &plan(0..4, vec![block("t", 1, &["raw/go"], false)]));
    bench.drain();
    Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap().version = "2".into();
    let upgrade = |bench: &mut Bench, node: usize| {
        bench.restart(node, bench.hosts[node].disk.clone());
        bench.link_all();
        bench.drain();
    };
    upgrade(&mut bench, 0);
    assert_eq!(stages(&bench, id), [Stage::Waiting], "its peers can still run it");
    for node in 1..NODES {
        upgrade(&mut bench, node);
    }
    assert!(stages(&bench, id)[0].is_ailing());
    bench.wait(10 * MINUTE);
    bench.drain();
    assert_eq!(stages(&bench, id), [Stage::Failed]);
    let wait = bench.hosts[0].node.inspect(bench.now).wait(TaskId { plan: id, index: 0 });
    assert_eq!(wait, Wait::Replacement(DeadEnd::Version));
}

#[test]
fn a_task_fails_if_all_nodes_but_one_fail_to_verify_it() {
    let (mut bench, id) = half_verified(vec![]);
    for _ in 0..2 * NODES {
        for node in 0..NODES {
            fail(&mut bench, node);
        }
        bench.wait(MINUTE);
        bench.drain();
    }
    assert_eq!(stages(&bench, id), [Stage::Failed]);
}

#[test]
fn a_task_whose_votes_are_split_for_good_is_disputed() {
    let (bench, task) = crate::known_issues::split_votes();
    assert_eq!(stages(&bench, task.plan), [Stage::Disputed]);
    let wait = bench.hosts[0].node.inspect(bench.now).wait(task);
    assert_eq!(wait, Wait::Replacement(DeadEnd::SplitVotes));
}

#[test]
fn a_task_that_only_two_nodes_may_verify_ends_whichever_runs_fail() {
    for (first, failures, end) in [
        (2, 1, Stage::Accepted),
        (2, 2, Stage::Accepted),
        (2, 99, Stage::Failed),
        (3, 1, Stage::Accepted),
        (3, 99, Stage::Failed),
    ] {
        let mut bench = Bench::new();
        bench.link_all();
        bench.slow_jobs = true;
        let keys =
            Needs { nodes: Some(vec![NodeId(2), NodeId(3)]), ..Needs::default() }.into_keys();
        let near = Some(format!("node-{first}"));
        let id =
            bench.submit(0, &plan(0..4, vec![BlockDef { keys, near, ..block("t", 1, &[], true) }]));
        let mut failed = 0;
        for _ in 0..200 {
            bench.wait(5 * MINUTE);
            bench.drain();
            bench.finish(3, false);
            match failed < failures {
                true => failed += u32::from(fail(&mut bench, 2)),
                false => _ = bench.finish(2, false),
            }
        }
        assert_eq!((stages(&bench, id), failed), (vec![end], failures.min(3)), "first on {first}");
    }
}

#[test]
fn a_task_is_stuck_behind_the_stopped_tasks_of_other_plans() {
    let mut bench = Bench::new();
    let mut submit = |node, name: &str, made, input| {
        let def =
            PlanDef { name: name.into(), ..plan(0..4, vec![block(made, 1, &[input], false)]) };
        bench.submit(node, &def)
    };
    let makers = [submit(0, "p", "mesh", "raw/go"), submit(5, "twin", "mesh", "raw/go")];
    let [_, reader] = [submit(0, "q", "map", "mesh/1"), submit(0, "r", "route", "map/1")];
    bench.link_all();
    bench.run_until(|_| false);
    for (plan, expected) in makers.into_iter().zip([&[][..], &[0]]) {
        let tasks = std::iter::once(0..1).collect();
        bench.command(0, Command::Order { plan, tasks, order: Order::Cancel }).unwrap();
        let view = bench.hosts[0].node.inspect(bench.now);
        assert_eq!(view.with_suppliers(view.plan_state(reader).unwrap()).stuck_tasks(), expected);
    }
}

fn set_version(bench: &mut Bench, version: &str, absent: bool) {
    let kind = Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap();
    (kind.version, kind.absent) = (version.into(), absent);
}

#[test]
fn a_task_of_an_old_version_has_not_failed_while_its_holder_may_be_running_it() {
    let mut bench = Bench::new();
    bench.link_all();
    let near = Some("node-5".into());
    let id = bench.submit(0, &plan(0..4, vec![BlockDef { near, ..block("t", 1, &["go"], false) }]));
    bench.drain();
    set_version(&mut bench, "2", false);
    for node in 0..5 {
        bench.restart(node, bench.hosts[node].disk.clone());
    }
    bench.put(5, "go", "go");
    assert!(bench.finish(5, false));
    bench.link_among(0..5);
    bench.wait(60 * MINUTE);
    bench.drain();
    assert_eq!(stages(&bench, id), [Stage::Waiting]);
    bench.run_until(|_| false);
    assert_eq!(stages(&bench, id), [Stage::Failed], "a holder that is gone is not waited for");
}

#[test]
fn a_task_of_a_newer_version_has_not_failed_where_a_peer_has_only_its_fleet_file() {
    let mut bench = Bench::new();
    set_version(&mut bench, "2", true);
    bench.restart(1, bench.hosts[1].disk.clone());
    let newer = BlockDef { kind_version: "2".into(), ..block("t", 1, &["go"], false) };
    let id = bench.submit(1, &plan(0..4, vec![BlockDef { near: Some("node-1".into()), ..newer }]));
    bench.link(0, 1);
    bench.run_until(|_| false);
    assert_eq!(stages(&bench, id), [Stage::Waiting]);
}

#[test]
fn witnesses_whose_fleet_file_is_older_than_a_task_do_not_give_up_on_it() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.run_until(|_| false);
    set_version(&mut bench, "2", false);
    bench.restart(5, bench.hosts[5].disk.clone());
    bench.link_all();
    let newer = BlockDef { kind_version: "2".into(), ..block("t", 1, &["go"], false) };
    let newer = BlockDef { near: Some("node-5".into()), ..newer };
    let task = TaskId { plan: bench.submit(5, &plan(0..4, vec![newer])), index: 0 };
    bench.drain();
    for node in 0..5 {
        bench.cut(node, 5);
    }
    for _ in 0..6 {
        bench.wait(10 * MINUTE);
        bench.drain();
    }
    assert_eq!(stages(&bench, task.plan), [Stage::Failing]);
    bench.put(5, "go", "go");
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
}

/// What a node's records take, and what its file system has free.
type Space = (u64, u64);

const EMPTY: Space = (0, u64::MAX / 2);
const FULL_OF_RECORDS: Space = (9_000_000_000, u64::MAX / 2);

fn measure(bench: &mut Bench, (metadata_bytes, free_bytes): Space) {
    let disk = || Event::Disk { metadata_bytes, free_bytes };
    for node in 0..NODES {
        bench.handle(node, disk());
    }
}

/// A task for these nodes, whose output of this size has found no room three times.
fn cramped(nodes: Option<Vec<NodeId>>, size: u64, space: Space) -> (Bench, TaskId) {
    let mut bench = Bench::new();
    bench.link_all();
    bench.slow_jobs = true;
    measure(&mut bench, space);
    let keys = Needs { nodes, ..Needs::default() }.into_keys();
    let id = bench.submit(0, &plan(0..4, vec![BlockDef { keys, ..block("t", 1, &[], false) }]));
    for _ in 0..100 {
        bench.wait(5 * MINUTE);
        bench.drain();
        for node in 0..NODES {
            let Some(job) = bench.hosts[node].jobs.pop() else { continue };
            let blob = Blob { hash: Hash::of(b"t"), size, tree: false };
            bench.handle(
                node,
                Event::Finished { job: job.id, output: Staged(0), blob, unsure: false },
            );
        }
    }
    let task = TaskId { plan: id, index: 0 };
    assert_eq!(bench.hosts[0].node.ledger().task(task).unwrap().failures().count(), 3);
    (bench, task)
}

#[test]
fn a_task_that_lacked_only_room_waits_for_it() {
    let rovers = Some((2..5).map(NodeId).collect());
    let filled_by_others = (0, 1_000_000_000);
    for (nodes, size, space) in [
        (None, 2_000_000_000, FULL_OF_RECORDS),
        (rovers, 9_500_000_000, FULL_OF_RECORDS),
        (None, 3_000_000_000, filled_by_others),
    ] {
        let (mut bench, task) = cramped(nodes, size, space);
        assert_eq!(stages(&bench, task.plan), [Stage::Waiting], "{size}");
        measure(&mut bench, EMPTY);
        bench.slow_jobs = false;
        assert!(bench.run_until(|bench| bench.finals.contains(&task)));
    }
}

#[test]
fn a_task_fails_by_itself_once_its_only_host_has_room() {
    let (mut bench, task) = cramped(Some(vec![NodeId(2)]), 2_000_000_000, FULL_OF_RECORDS);
    measure(&mut bench, EMPTY);
    for _ in 0..100 {
        bench.wait(5 * MINUTE);
        bench.drain();
        fail(&mut bench, 2);
    }
    bench.drain();
    assert_eq!(stages(&bench, task.plan), [Stage::Failed]);
}

#[test]
fn a_task_that_can_read_its_input_is_not_stuck_behind_the_cancelled_plan_that_makes_it() {
    for is_raw in [true, false] {
        let (mut bench, maker) = if is_raw {
            let mut bench = Bench::new();
            bench.put(5, "mesh/1", "raw");
            let maker = bench.submit(0, &plan(0..4, vec![block("mesh", 1, &["never"], false)]));
            bench.link_all();
            bench.run_until(|_| false);
            (bench, maker)
        } else {
            half_verified(vec![])
        };
        let tasks = std::iter::once(0..1).collect();
        bench.command(0, Command::Order { plan: maker, tasks, order: Order::Cancel }).unwrap();
        let map = vec![block("map", 1, &["mesh/1"], false)];
        let reader = bench.submit(0, &PlanDef { name: "reader".into(), ..plan(0..4, map) });
        let view = bench.hosts[0].node.inspect(bench.now);
        let stuck = view.with_suppliers(view.plan_state(reader).unwrap()).stuck_tasks();
        assert!(stuck.is_empty(), "raw: {is_raw}");
    }
}

/// A plan of its own with one task, which has failed three times on that provisional input.
fn failed_reader(bench: &mut Bench, input: &str) -> TaskId {
    failed_reader_of(bench, 0, input)
}

fn failed_reader_of(bench: &mut Bench, home: usize, input: &str) -> TaskId {
    let map = vec![block("map", 1, &[input], false)];
    let plan = bench.submit(home, &PlanDef { name: "reader".into(), ..plan(0..4, map) });
    for _ in 0..60 {
        for node in 0..NODES {
            if bench.hosts[node].jobs.last().is_some_and(|job| job.name == "map/1") {
                fail(bench, node);
            }
        }
        bench.wait(MINUTE);
        bench.drain();
    }
    let task = TaskId { plan, index: 0 };
    assert_eq!(bench.hosts[home].node.ledger().task(task).unwrap().failures().count(), 3);
    task
}

#[test]
fn a_task_has_not_failed_while_the_input_that_it_failed_on_may_lose() {
    let (mut bench, _) = half_verified(vec![]);
    let task = failed_reader(&mut bench, "mesh/1");
    assert_eq!(stages(&bench, task.plan), [Stage::Waiting], "it reads failed, but will run again");
    assert_eq!(bench.hosts[0].node.inspect(bench.now).wait(task), Wait::Verdict("mesh/1".into()));
    bench.slow_jobs = false;
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
}

#[test]
fn it_has_failed_once_it_fails_on_the_accepted_input_too() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.slow_jobs = true;
    bench.submit(0, &plan(0..4, vec![block("mesh", 1, &[], true)]));
    assert!(bench.run_until(|bench| bench.hosts.iter().any(|host| !host.jobs.is_empty())));
    assert!((0..NODES).any(|node| bench.finish(node, false)));
    let task = failed_reader(&mut bench, "mesh/1");
    assert_eq!(stages(&bench, task.plan), [Stage::Waiting]);
    let mut failures = 0;
    for _ in 0..60 {
        for node in 0..NODES {
            match bench.hosts[node].jobs.first() {
                Some(job) if job.task == task => failures += u32::from(fail(&mut bench, node)),
                _ => _ = bench.finish(node, false),
            }
        }
        bench.wait(MINUTE);
        bench.drain();
    }
    assert_eq!((failures, stages(&bench, task.plan)), (1, vec![Stage::Failed]));
}

#[test]
fn it_is_stuck_once_that_input_can_get_no_verdict() {
    for input in ["mesh/1", "hazard/1"] {
        let (mut bench, maker) = half_verified(vec![block("hazard", 1, &["mesh/1"], false)]);
        let runs_hazard = |bench: &Bench, node: usize| {
            bench.hosts[node].jobs.first().is_some_and(|job| job.name == "hazard/1")
        };
        assert!(bench.run_until(|bench| (0..NODES).any(|node| runs_hazard(bench, node))));
        bench.finish((0..NODES).find(|&node| runs_hazard(&bench, node)).unwrap(), false);
        let task = failed_reader(&mut bench, input);
        let tasks = std::iter::once(0..1).collect();
        bench.command(0, Command::Order { plan: maker, tasks, order: Order::Cancel }).unwrap();
        let view = bench.hosts[0].node.inspect(bench.now);
        let state = view.with_suppliers(view.plan_state(task.plan).unwrap());
        assert_eq!(
            (stages(&bench, task.plan), state.stuck_tasks()),
            (vec![Stage::Waiting], vec![0])
        );
    }
}

#[test]
fn a_task_whose_runs_all_differ_has_not_failed_while_their_input_may_lose() {
    for (is_garbage, end) in [(true, Stage::Accepted), (false, Stage::Failed)] {
        let mut bench = Bench::new();
        bench.link_all();
        bench.slow_jobs = true;
        let blocks = vec![block("mesh", 1, &[], true), block("map", 1, &["mesh/1"], true)];
        let id = bench.submit(0, &plan(0..4, blocks));
        assert!(bench.run_until(|bench| bench.hosts.iter().any(|host| !host.jobs.is_empty())));
        assert!((0..NODES).any(|node| bench.finish(node, is_garbage)));
        for _ in 0..60 {
            for node in 0..NODES {
                let jobs = &mut bench.hosts[node].jobs;
                if let Some(at) = jobs.iter().position(|job| job.name == "map/1") {
                    jobs.swap(0, at);
                    bench.finish(node, true);
                }
            }
            bench.wait(MINUTE);
            bench.drain();
        }
        let map = TaskId { plan: id, index: 1 };
        assert_eq!(bench.hosts[0].node.ledger().task(map).unwrap().mismatches, 5);
        assert_eq!(stages(&bench, id), [Stage::Saved; 2], "it reads failed, but may run again");
        let wait = bench.hosts[0].node.inspect(bench.now).wait(map);
        assert_eq!(wait, Wait::Verdict("mesh/1".into()));
        bench.slow_jobs = false;
        bench.run_until(|bench| bench.finals.contains(&map));
        assert_eq!(stages(&bench, id), [Stage::Accepted, end]);
    }
}

/// Nodes 0 to 2 have accepted a result of `mesh/1`. Cut off from them, nodes 3 to 5 have saved another
/// run, which is `wrong` or not. Node 3 has then told node 0 all that it knows, but no bytes have crossed.
fn accepted_beside_a_duplicate(
    wrong: bool,
    deliver: &[&str],
    meanwhile: impl FnOnce(&mut Bench),
) -> Bench {
    let mut bench = Bench::new();
    bench.link_all();
    let near = Some("node-0".into());
    let deliver = deliver.iter().map(|&node| node.into()).collect();
    let blocks = vec![BlockDef { near, deliver, ..block("mesh", 1, &["raw/go"], false) }];
    let mesh = TaskId { plan: bench.submit(0, &plan(0..3, blocks)), index: 0 };
    bench.run_until(|_| false);
    for a in 0..3 {
        for b in 3..NODES {
            bench.cut(a, b);
        }
    }
    bench.put(0, "raw/go", "go");
    assert!(bench.run_until(|bench| bench.finals.contains(&mesh)));
    bench.slow_jobs = true;
    bench.put(3, "raw/go", "go");
    assert!(bench.run_until(|bench| bench.hosts.iter().any(|host| !host.jobs.is_empty())));
    assert!((3..NODES).any(|node| bench.finish(node, wrong)));
    bench.run_until(|_| false);
    meanwhile(&mut bench);
    bench.messages_of_a_meeting(3, 0);
    bench.cut(3, 0);
    bench
}

#[test]
fn a_team_reads_its_duplicate_of_a_result_that_was_accepted_elsewhere_until_they_are_compared() {
    for wrong in [false, true] {
        let can_read = |bench: &Bench, is_asked: bool| {
            let mut views = bench.hosts[3..].iter().map(|host| host.node.inspect(bench.now));
            views.any(|view| match is_asked {
                true => view.choose_provisional("mesh/1").is_ok_and(|it| it.provisional()),
                false => view.choose("mesh/1", None).is_ok(),
            })
        };
        let mut bench = accepted_beside_a_duplicate(wrong, &[], |it| assert!(can_read(it, false)));
        bench.run_until(|_| false);
        assert_eq!([false, true].map(|is_asked| can_read(&bench, is_asked)), [false, true]);
        bench.link_all();
        bench.run_until(|_| false);
        assert!(!can_read(&bench, true) && (wrong || can_read(&bench, false)));
    }
}

#[test]
fn a_delivered_run_is_read_for_ten_minutes_though_another_was_accepted() {
    let mut bench = Bench::new();
    bench.link_all();
    let (near, deliver) = (Some("node-3".into()), vec!["node-3".into()]);
    let blocks = vec![BlockDef { near, deliver, ..block("mesh", 1, &["raw/go"], false) }];
    let mesh = TaskId { plan: bench.submit(0, &plan(0..3, blocks)), index: 0 };
    bench.run_until(|_| false);
    for peer in 0..NODES {
        for node in [3, 4] {
            bench.cut(node, peer);
        }
    }
    bench.put(0, "raw/go", "go");
    assert!(bench.run_until(|bench| bench.finals.contains(&mesh)));
    // Node 4 carries the news of that, and no bytes.
    bench.messages_of_a_meeting(4, 0);
    bench.cut(4, 0);
    bench.put(3, "raw/go", "go");
    assert!(bench.finish(3, false));
    bench.messages_of_a_meeting(4, 3);
    assert!(bench.hosts[3].node.ledger().task(mesh).unwrap().closed);
    let read = |minutes| {
        let view = bench.hosts[3].node.inspect(bench.now + minutes * MINUTE);
        view.choose("mesh/1", None).map(|it| it.provisional())
    };
    assert_eq!([read(9), read(10)], [Ok(true), Err(Unreadable::Superseded)]);
}

#[test]
fn a_delivered_duplicate_is_judged_in_a_contact_that_is_too_short_for_the_accepted_bytes() {
    for wrong in [false, true] {
        let read = |bench: &Bench| {
            let view = bench.hosts[3].node.inspect(bench.now);
            view.choose("mesh/1", None).map(|it| it.firmness == Firmness::Accepted).ok()
        };
        let is_served = |bench: &mut Bench| assert_eq!(read(bench), Some(false));
        let bench = accepted_beside_a_duplicate(wrong, &["node-3"], is_served);
        assert_eq!(read(&bench), (!wrong).then_some(true), "wrong: {wrong}");
        let view = bench.hosts[3].node.inspect(bench.now);
        assert_eq!(view.is_flagged(view.producer("mesh/1").unwrap()), wrong);
    }
}

#[test]
fn a_task_has_not_failed_while_the_run_that_it_read_is_uncompared() {
    let mut reader = None;
    let mut bench = accepted_beside_a_duplicate(true, &[], |bench| {
        reader = Some(failed_reader_of(bench, 3, "mesh/1"));
    });
    let reader = reader.unwrap();
    assert_eq!(bench.hosts[3].node.inspect(bench.now).task(reader).unwrap().stage, Stage::Waiting);
    bench.slow_jobs = false;
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&reader)));
}

fn retry(bench: &mut Bench, task: TaskId) {
    let retry = Command::Order { plan: task.plan, tasks: vec![task.alone()], order: Order::Retry };
    bench.command(0, retry).unwrap();
}

#[test]
fn a_late_run_settles_a_failed_task_only_after_a_retry() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.slow_jobs = true;
    let mesh = BlockDef { near: Some("node-5".into()), ..block("mesh", 1, &[], true) };
    let task = TaskId { plan: bench.submit(0, &plan(0..3, vec![mesh])), index: 0 };
    assert!(bench.run_until(|bench| !bench.hosts[5].jobs.is_empty()));
    for node in 0..5 {
        bench.cut(node, 5);
    }
    assert!(bench.finish(5, false));
    for run in 0..5 {
        assert!(bench.run_until(|bench| bench.hosts.iter().any(|host| !host.jobs.is_empty())));
        assert!((0..5).any(|node| bench.finish(node, run > 0)));
        bench.drain();
    }
    bench.run_until(|_| false);
    assert_eq!(stages(&bench, task.plan), [Stage::Failed]);
    bench.link_all();
    assert!(!bench.run_until(|bench| bench.accepted.contains_key(&task)));
    assert_eq!(stages(&bench, task.plan), [Stage::Failed]);
    assert_eq!(bench.hosts[0].node.inspect(bench.now).wait(task), Wait::Reprieve);
    retry(&mut bench, task);
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
    assert_eq!(bench.runs.len(), 6);
}

/// Nodes 3 to 5 are cut off from most witnesses, and a task has failed on each of them.
fn failed_in_a_minority() -> (Bench, TaskId) {
    let mut bench = Bench::new();
    bench.link_all();
    bench.slow_jobs = true;
    let mesh = BlockDef { near: Some("node-5".into()), ..block("mesh", 1, &["raw/go"], false) };
    let task = TaskId { plan: bench.submit(0, &plan(0..4, vec![mesh])), index: 0 };
    bench.run_until(|_| false);
    for a in 0..3 {
        for b in 3..NODES {
            bench.cut(a, b);
        }
    }
    bench.put(5, "raw/go", "go");
    for _ in 0..30 {
        for node in 3..NODES {
            fail(&mut bench, node);
        }
        bench.wait(MINUTE);
        bench.drain();
    }
    let view = bench.hosts[5].node.inspect(bench.now);
    assert_eq!(view.task(task).unwrap().stage, Stage::Failing);
    assert!(!bench.hosts[5].node.ledger().task(task).unwrap().votes.is_empty());
    (bench, task)
}

#[test]
fn a_task_is_only_failing_until_most_of_its_witnesses_have_heard() {
    let (mut bench, task) = failed_in_a_minority();
    bench.link_all();
    bench.wait(MINUTE);
    bench.drain();
    for host in &bench.hosts {
        assert_eq!(host.node.inspect(bench.now).task(task).unwrap().stage, Stage::Failed);
    }
    retry(&mut bench, task);
    bench.slow_jobs = false;
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
}

#[test]
fn a_minority_that_sees_a_dead_end_keeps_no_sound_run_from_being_accepted() {
    let (mut bench, task) = failed_in_a_minority();
    bench.put(0, "raw/go", "go");
    assert!(bench.run_until(|bench| bench.hosts[..3].iter().any(|host| !host.jobs.is_empty())));
    for node in 0..3 {
        bench.finish(node, false);
    }
    // The next term must then respect all that the minority has said.
    for node in 0..3 {
        bench.restart(node, bench.hosts[node].disk.clone());
    }
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
}

#[test]
fn a_failed_task_can_be_cancelled_and_one_retry_undoes_both() {
    let (mut bench, task) = failed_in_a_minority();
    bench.link_all();
    bench.run_until(|bench| stages(bench, task.plan) == [Stage::Failed]);
    let tasks = vec![task.alone()];
    bench.command(0, Command::Order { plan: task.plan, tasks, order: Order::Cancel }).unwrap();
    assert_eq!(stages(&bench, task.plan), [Stage::Cancelled]);
    retry(&mut bench, task);
    bench.slow_jobs = false;
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
}

/// Node 2 has just made a result, and three nodes that are cut off from it and the witnesses have each failed the task.
fn result_beside_three_failures(holder: usize) -> (Bench, TaskId) {
    let (mut bench, task) = waiting(0..3, holder);
    (0..NODES).for_each(|node| isolate(&mut bench, node));
    bench.slow_jobs = true;
    bench.link_among(3..NODES);
    bench.put(3, "raw/go", "go");
    while bench.hosts[3].node.ledger().task(task).unwrap().failures().count() < 3 {
        assert!(bench.run_until(|it| it.hosts[3..].iter().any(|host| !host.jobs.is_empty())));
        assert!((3..NODES).any(|node| fail(&mut bench, node)));
        bench.drain();
    }
    bench.put(2, "raw/go", "go");
    assert!(bench.run_until(|bench| !bench.hosts[2].jobs.is_empty()));
    bench.finish(2, false);
    bench.slow_jobs = false;
    (bench, task)
}

/// The task's stage two days after node 2 has deleted its result for raw data, and has met all others.
fn stage_after_making_way(mut bench: Bench, task: TaskId) -> Stage {
    let room = bench.hosts[2].node.inspect(bench.now).room_to_put("raw/large", 1);
    bench.put_sized(2, "raw/large", "large", room).unwrap();
    assert!(bench.hosts[2].node.locate("t/1").is_none());
    bench.link_all();
    bench.run_until(|_| false);
    stages(&bench, task.plan)[0]
}

#[test]
fn a_task_without_attempts_fails_once_its_result_has_made_way() {
    let (bench, task) = result_beside_three_failures(0);
    assert_eq!(stage_after_making_way(bench, task), Stage::Failed, "it stays local");
}

#[test]
fn a_cancelled_task_is_cancelled_once_its_result_has_made_way() {
    let (mut bench, task) = waiting(0..3, 2);
    isolate(&mut bench, 2);
    bench.put(2, "raw/go", "go");
    assert!(bench.run_until(|bench| !bench.hosts[2].jobs.is_empty()));
    bench.finish(2, false);
    let tasks = std::iter::once(0..1).collect();
    bench.command(2, Command::Order { plan: task.plan, tasks, order: Order::Cancel }).unwrap();
    assert_eq!(stage_after_making_way(bench, task), Stage::Cancelled, "it stays local");
}

/// All meet for ten minutes, in which news crosses and no pack does.
fn exchange_news(bench: &mut Bench) {
    bench.link_all();
    for _ in 0..10 {
        let lanes = Vec::from_iter(bench.lanes.keys().copied());
        while lanes.iter().filter(|&&(from, to)| bench.deliver(from, to)).count() > 0 {}
        bench.wait(MINUTE);
    }
}

#[test]
fn a_result_on_its_way_outweighs_the_failures_of_a_later_claim() {
    let (mut bench, task) = result_beside_three_failures(2);
    exchange_news(&mut bench);
    let is_final = bench.run_until(|bench| bench.finals.contains(&task));
    assert!(is_final, "it fails beside its sound result");
}

#[test]
fn it_is_awaited_while_its_node_is_away_for_up_to_the_silence() {
    for returns in [true, false] {
        let (mut bench, task) = result_beside_three_failures(2);
        exchange_news(&mut bench);
        isolate(&mut bench, 2);
        let until = bench.now + bench.fleet.silence / 2;
        bench.run_until(|it| it.now >= until);
        assert_eq!(stages(&bench, task.plan), [Stage::Local]);
        if returns {
            bench.link_all();
        }
        let end = if returns { Stage::Accepted } else { Stage::Failed };
        assert!(bench.run_until(|it| stages(it, task.plan) == [end]), "{end:?}");
    }
}

#[test]
fn meanwhile_its_failures_are_told_and_a_retry_counts_it() {
    let (mut bench, task) = result_beside_three_failures(2);
    exchange_news(&mut bench);
    isolate(&mut bench, 2);
    let view = bench.hosts[0].node.inspect(0);
    let counted = view.plan_state(task.plan).unwrap().changes(&[task.alone()], &Order::Retry);
    assert_eq!(counted, (1, 0), "the retry seems to do nothing");
    assert_eq!(view.wait(task), Wait::AbsentResult(NodeId(2), [3, 4, 5].map(NodeId).into()));
    retry(&mut bench, task);
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
}

/// The map's only result is on a mesh that can never be accepted, and its other runs failed on that.
#[test]
fn a_result_that_is_built_on_five_differing_runs_is_stuck() {
    let mut bench = Bench::new();
    (bench.slow_jobs, bench.unsure) = (true, (0..NODES).collect());
    bench.link_all();
    let blocks = vec![block("mesh", 1, &[], true), block("map", 1, &["mesh/1"], false)];
    let plan = bench.submit(0, &plan(0..4, blocks));
    let map = TaskId { plan, index: 1 };
    let cell = |it: &Bench| it.hosts[0].node.ledger().task(map).unwrap().clone();
    let ran = |it: &Bench, index| it.runs.keys().any(|(task, _)| task.index == index);
    while cell(&bench).failures().count() < 3 {
        assert!(bench.now < 48 * 60 * MINUTE, "{:?}", cell(&bench));
        for node in 0..NODES {
            // The mesh's second run lasts all this time.
            bench.hosts[node].jobs.sort_by_key(|job| job.task.index);
            match bench.hosts[node].jobs.last().map(|job| job.task.index) {
                Some(1) if ran(&bench, 1) => _ = fail(&mut bench, node),
                Some(index) if !ran(&bench, index) => {
                    bench.hosts[node].jobs.reverse();
                    bench.finish(node, true);
                }
                _ => {}
            }
        }
        bench.wait(5 * MINUTE);
        bench.drain();
    }
    disagree(&mut bench);
    assert_eq!(stages(&bench, plan), [Stage::Failed, Stage::Saved]);
    let view = bench.hosts[0].node.inspect(0);
    assert_eq!(view.with_suppliers(view.plan_state(plan).unwrap()).stuck_tasks(), [1]);
}

#[test]
fn it_is_not_awaited_once_its_node_has_lost_it() {
    let (bench, task) = result_beside_three_failures(2);
    assert_eq!(stage_after_making_way(bench, task), Stage::Failed);

    let (mut bench, task) = result_beside_three_failures(2);
    exchange_news(&mut bench);
    bench.restart(2, Default::default());
    bench.link_all();
    let until = bench.now + 60 * MINUTE;
    bench.run_until(|it| it.now >= until);
    assert_eq!(stages(&bench, task.plan), [Stage::Failed]);
    let tasks = vec![task.alone()];
    bench.command(0, Command::Order { plan: task.plan, tasks, order: Order::Cancel }).unwrap();
    retry(&mut bench, task);
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
}
