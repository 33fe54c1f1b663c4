//! Runs that end without a result, and who is held to blame.

use std::sync::Arc;

use corvid_core::ids::{Hash, NodeId, PlanId, TaskId};
use corvid_core::io::{Command, Event, Job, Order, Staged};
use corvid_core::needs::Needs;
use corvid_core::node::inspect::{Stage, Wait};
use corvid_core::pack::Blob;
use corvid_core::plan::BlockDef;
use corvid_core::record::{Record, RecordKey};
use corvid_core::time::{HOUR, SECOND};

use crate::bench::{Bench, KIND, NODES};
use crate::{block, plan};

#[derive(Clone, Copy)]
enum End {
    Well,
    Fails,
    Lost,
    TooLarge,
    /// It takes the node down, and nothing that was written since it began survives.
    Kills,
}

fn linked(blocks: Vec<BlockDef>) -> (Bench, PlanId) {
    let mut bench = Bench::new();
    bench.slow_jobs = true;
    bench.link_all();
    bench.drain();
    let id = bench.submit(0, &plan(0..4, blocks));
    (bench, id)
}

/// Plays this many runtimes. Sound runs take one, and the others no time. Gives how many went ill.
fn play(bench: &mut Bench, rounds: u32, end: impl Fn(usize, &Job) -> End) -> u32 {
    let mut ill = 0;
    for _ in 0..rounds {
        loop {
            bench.drain();
            let doomed = (0..NODES).find_map(|node| {
                let mut jobs = bench.hosts[node].jobs.iter();
                Some((node, jobs.position(|job| !matches!(end(node, job), End::Well))?))
            });
            let Some((node, at)) = doomed else { break };
            let job = bench.hosts[node].jobs.remove(at);
            let blob = |size| Blob { hash: Hash::of(job.name.as_bytes()), size, tree: false };
            let (id, bytes) = (job.id, Staged(0));
            ill += 1;
            assert!(ill < 2_000, "{} is run again and again", job.name);
            match end(node, &job) {
                End::Well | End::Fails => {
                    bench.handle(node, Event::Failed { job: id, log: bytes, blob: blob(100) })
                }
                End::Lost => bench.handle(node, Event::Lost(id)),
                End::TooLarge => bench.handle(
                    node,
                    Event::Finished { job: id, output: bytes, blob: blob(1 << 40), unsure: false },
                ),
                End::Kills => {
                    let mut disk = bench.hosts[node].disk.clone();
                    if !job.after_sync {
                        let unlisted = Record::Running(Vec::new());
                        disk.insert(unlisted.key(), unlisted);
                    }
                    bench.restart(node, disk);
                    bench.link_all();
                }
            }
        }
        bench.wait(20 * SECOND);
        for node in 0..NODES {
            for _ in 0..bench.hosts[node].jobs.len() {
                if matches!(end(node, &bench.hosts[node].jobs[0]), End::Well) {
                    bench.finish(node, false);
                }
            }
        }
    }
    ill
}

fn play_for_hours(bench: &mut Bench, hours: u32, end: impl Fn(usize, &Job) -> End) -> u32 {
    let play_one = |_| {
        bench.wait(HOUR);
        play(bench, 3, &end)
    };
    (0..hours).map(play_one).sum()
}

fn count(bench: &Bench, id: PlanId, stage: Stage) -> u32 {
    let progress = bench.hosts[0].node.inspect(0).plan_state(id).unwrap().progress();
    progress.counts.get(&stage).copied().unwrap_or(0)
}

fn failing(bench: &Bench) -> Vec<u16> {
    let view = bench.hosts[0].node.inspect(0);
    (0..NODES as u16).filter(|&node| view.failing_kinds(NodeId(node)) == [KIND]).collect()
}

#[test]
fn nodes_that_fail_what_others_finish_say_so_and_cost_no_attempts() {
    let (mut bench, id) = linked(vec![block("t", 300, &[], false)]);
    let end = |node, _: &Job| if node < 3 { End::Well } else { End::Fails };
    play(&mut bench, 1, end);
    let ill = play(&mut bench, 120, end);
    assert_eq!((count(&bench, id, Stage::Accepted), failing(&bench)), (300, vec![3, 4, 5]));
    // They fail the lots that they were dealt, and after that only what they try now and then.
    assert!(ill < 60, "{ill} runs failed");

    let id = bench.submit(0, &plan(0..4, vec![block("u", 3_000, &[], false)]));
    play(&mut bench, 400, |_, _| End::Well);
    assert_eq!((count(&bench, id, Stage::Accepted), failing(&bench)), (3_000, vec![]));
}

#[test]
fn tasks_that_fail_everywhere_use_three_attempts_and_blame_no_node() {
    let (mut bench, id) = linked(vec![block("bad", 40, &[], false), block("t", 40, &[], false)]);
    let end = |_, job: &Job| if job.name.starts_with("bad") { End::Fails } else { End::Well };
    assert_eq!(play(&mut bench, 100, end), 3 * 40);
    assert_eq!([Stage::Failed, Stage::Accepted].map(|stage| count(&bench, id, stage)), [40, 40]);
    assert_eq!(failing(&bench), []);
}

#[test]
fn a_task_that_never_gives_a_verdict_fails_and_its_neighbours_finish() {
    for (end, most, retrial_waits, most_retried) in
        [(End::Lost, 7, 2, 3), (End::TooLarge, 3, 0, 0), (End::Kills, 12, 2, 6)]
    {
        let here = |block| BlockDef { near: Some("node-2".into()), ..block };
        let blocks =
            [block("t", 9, &[], false), block("bad", 1, &[], false), block("u", 9, &[], false)];
        let (mut bench, id) = linked(blocks.map(here).into());
        let end = |_, job: &Job| if job.name == "bad/1" { end } else { End::Well };
        let ill = play(&mut bench, 300, end);
        assert!(ill <= most, "{ill} runs");
        assert_eq!(count(&bench, id, Stage::Accepted), 18);
        let play_later = |_| {
            bench.wait(3 * HOUR);
            play(&mut bench, 40, end)
        };
        let retried: u32 = (0..retrial_waits).map(play_later).sum();
        assert!(retried <= most_retried, "{retried} runs in the retrial");
        assert_eq!([Stage::Failed, Stage::Accepted].map(|stage| count(&bench, id, stage)), [1, 18]);
        assert_eq!(play_for_hours(&mut bench, 30, end), 0, "it runs after it has failed");
        let view = bench.hosts[0].node.inspect(0);
        assert!(view.failures(TaskId { plan: id, index: 9 }, "bad/1").len() >= 3);
    }
}

#[test]
fn a_task_that_was_lost_too_often_gets_one_more_round_hours_later() {
    for (end, stage, most) in [(End::Well, Stage::Accepted, 0), (End::Kills, Stage::Failed, 6)] {
        let (mut bench, id) = linked(vec![block("t", 1, &[], false)]);
        play(&mut bench, 100, |_, _| End::Kills);
        let task = TaskId { plan: id, index: 0 };
        assert_eq!(bench.hosts[0].node.ledger().task(task).unwrap().failures().count(), 3);
        assert_eq!(count(&bench, id, Stage::Waiting), 1, "it is given up on, but will run again");
        assert_eq!(bench.hosts[0].node.inspect(0).wait(task), Wait::Retrial);
        let mut deaths = 0;
        for _ in 0..8 {
            bench.wait(3 * HOUR);
            deaths += play(&mut bench, 40, |_, _| end);
        }
        assert!(deaths <= most && count(&bench, id, stage) == 1, "{deaths} deaths");
    }
}

#[test]
fn it_gets_that_round_though_every_node_restarts_more_than_hourly() {
    let (mut bench, id) = linked(vec![block("t", 1, &[], false)]);
    play(&mut bench, 100, |_, _| End::Kills);
    let has_finished = |_: &u32| {
        bench.wait(3 * HOUR / 4);
        for node in 0..NODES {
            bench.handle(node, Event::Stopping);
            bench.restart(node, bench.hosts[node].disk.clone());
        }
        bench.link_all();
        play(&mut bench, 3, |_, _| End::Well);
        count(&bench, id, Stage::Accepted) == 1
    };
    let hours = (1..=36).find(has_finished).map(|restarts| 3 * restarts / 4);
    assert!(matches!(hours, Some(23..=25)), "it finished after {hours:?} hours");
}

#[test]
fn that_round_is_kept_until_the_nodes_have_stopped_going_down() {
    let (mut bench, id) = linked(vec![block("t", 1, &[], false)]);
    for _ in 0..20 {
        play(&mut bench, 5, |_, _| End::Kills);
        bench.wait(HOUR / 2);
        for node in 1..NODES {
            bench.restart(node, bench.hosts[node].disk.clone());
        }
        bench.link_all();
    }
    for _ in 0..2 {
        bench.wait(3 * HOUR);
        play(&mut bench, 40, |_, _| End::Well);
    }
    assert_eq!(count(&bench, id, Stage::Accepted), 1, "it failed for the fault of its nodes");
}

/// A task for node 2 alone, which has lost the first round, and has just begun the second.
fn in_its_second_round() -> (Bench, TaskId) {
    let keys = Needs { nodes: Some(vec![NodeId(2)]), ..Needs::default() }.into_keys();
    let (mut bench, plan) = linked(vec![BlockDef { keys, ..block("t", 1, &[], false) }]);
    play(&mut bench, 100, |_, _| End::Kills);
    let task = TaskId { plan, index: 0 };
    assert_eq!(bench.hosts[2].node.inspect(0).wait(task), Wait::Retrial);
    assert!(bench.run_until(|bench| !bench.hosts[2].jobs.is_empty()));
    (bench, task)
}

/// Node 2 goes down this often, each ten minutes. Runs end well if `may_finish`, and else last.
fn storm(bench: &mut Bench, crashes: u32, may_finish: bool) {
    for _ in 0..crashes {
        bench.restart(2, bench.hosts[2].disk.clone());
        bench.link_all();
        bench.drain();
        bench.wait(HOUR / 6);
        if may_finish {
            bench.finish(2, false);
        }
        bench.drain();
    }
}

#[test]
fn a_second_storm_does_not_use_up_that_round() {
    let (mut bench, task) = in_its_second_round();
    storm(&mut bench, 12, false);
    assert_eq!(bench.hosts[2].node.inspect(0).wait(task), Wait::Retrial);
    play_for_hours(&mut bench, 2, |_, _| End::Well);
    assert_eq!(count(&bench, task.plan, Stage::Accepted), 1);
}

#[test]
fn nor_does_it_after_a_retry() {
    let (mut bench, task) = in_its_second_round();
    let retry = Command::Order { plan: task.plan, tasks: vec![task.alone()], order: Order::Retry };
    bench.command(2, retry).unwrap();
    storm(&mut bench, 12, false);
    play_for_hours(&mut bench, 2, |_, _| End::Well);
    assert_eq!(count(&bench, task.plan, Stage::Accepted), 1);
}

/// Node 2 goes down, and its disk is as after starts that were all too short to write down their time.
fn crash_before_time_is_written(bench: &mut Bench) {
    let mut disk = bench.hosts[2].disk.clone();
    let Some(Record::Clocks(beacons)) = disk.get_mut(&RecordKey::Clocks) else { panic!() };
    for beacon in beacons {
        (beacon.reading_s, beacon.age_s) = (0, 0);
    }
    bench.restart(2, disk);
}

#[test]
fn a_storm_of_short_starts_puts_that_round_off_until_peers_say_that_a_day_has_passed() {
    let (mut bench, task) = in_its_second_round();
    for _ in 0..12 {
        crash_before_time_is_written(&mut bench);
        assert!(bench.hosts[2].jobs.is_empty(), "it uses up an attempt");
    }
    bench.now += 24 * HOUR;
    crash_before_time_is_written(&mut bench);
    bench.link_all();
    play(&mut bench, 10, |_, _| End::Well);
    assert_eq!(count(&bench, task.plan, Stage::Accepted), 1);
}

#[test]
fn so_does_one_whose_starts_leave_no_clock_behind() {
    let (mut bench, task) = in_its_second_round();
    let mut crash = |after| {
        bench.wait(after);
        let mut disk = bench.hosts[2].disk.clone();
        if after == 0 {
            disk.remove(&RecordKey::Clocks);
        }
        bench.restart(2, disk);
        bench.hosts[2].jobs.len()
    };
    assert_eq!([0; 12].map(&mut crash), [0; 12], "it uses up an attempt");
    assert!((0..60).any(|_| crash(HOUR / 2) > 0), "{task:?} is put off for good");
}

/// Node 2 goes down every two hours for so many days, and no run lasts long enough. With `has_others`,
/// it runs a task of another plan whenever it is idle, which finishes after the restart.
fn outlast_a_node(days: u32, has_others: bool) -> (Bench, PlanId) {
    let keys = Needs { nodes: Some(vec![NodeId(2)]), ..Needs::default() }.into_keys();
    let on_it = |name: &str| BlockDef { keys: keys.clone(), ..block(name, 1, &[], false) };
    let (mut bench, id) = linked(vec![on_it("t")]);
    for crash in 0..12 * days {
        for _ in 0..4 {
            bench.wait(HOUR / 2);
            bench.drain();
            if bench.hosts[2].jobs.first().is_some_and(|job| job.task.plan != id) {
                bench.finish(2, false);
            }
        }
        if has_others && bench.hosts[2].jobs.is_empty() {
            bench.submit(2, &plan(0..4, vec![on_it(&format!("other-{crash}"))]));
            bench.drain();
        }
        bench.restart(2, bench.hosts[2].disk.clone());
        bench.link_all();
    }
    (bench, id)
}

#[test]
fn a_task_does_not_fail_for_a_node_that_goes_down_without_it_too() {
    for has_others in [false, true] {
        let (mut bench, id) = outlast_a_node(3, has_others);
        play_for_hours(&mut bench, 8, |_, _| End::Well);
        assert_eq!(count(&bench, id, Stage::Accepted), 1, "it failed for the fault of its node");
    }
}

#[test]
fn but_it_does_not_wait_for_ever_for_that_node_to_be_mended() {
    let (bench, id) = outlast_a_node(16, false);
    assert_eq!(count(&bench, id, Stage::Failed), 1);
}

#[test]
fn a_long_uptime_before_a_loss_puts_the_next_round_off_by_a_day_at_most() {
    let (mut bench, task) = lost_with_estimate(1_000, 1_000_000_000, 0);
    bench.wait(10 * 24 * HOUR);
    for losses in [3, 2] {
        for _ in 0..losses {
            assert!(bench.run_until(|bench| !bench.hosts[2].jobs.is_empty()));
            let job = bench.hosts[2].jobs.remove(0);
            bench.handle(2, Event::Lost(job.id));
        }
        if losses == 3 {
            bench.handle(2, Event::Stopping);
            bench.restart(2, bench.hosts[2].disk.clone());
            bench.link_all();
        }
    }
    assert_eq!(bench.hosts[2].node.inspect(0).wait(task), Wait::Retrial);
    play_for_hours(&mut bench, 30, |_, _| End::Well);
    assert_eq!(count(&bench, task.plan, Stage::Accepted), 1, "it waits for weeks");
}

#[test]
fn tasks_that_kill_their_only_host_do_not_excuse_each_other() {
    let keys = Needs { nodes: Some(vec![NodeId(2)]), ..Needs::default() }.into_keys();
    let (mut bench, id) = linked(vec![BlockDef { keys, ..block("t", 3, &[], false) }]);
    let deaths = play_for_hours(&mut bench, 30, |_, _| End::Kills);
    assert!(count(&bench, id, Stage::Failed) == 3 && deaths <= 3 * 8, "{deaths} deaths");
}

#[test]
fn a_storm_that_never_ends_puts_that_round_off_by_a_day_at_most() {
    let (mut bench, task) = in_its_second_round();
    storm(&mut bench, 24 * 6, true);
    assert_eq!(count(&bench, task.plan, Stage::Accepted), 1);
}

#[test]
fn a_task_that_kills_its_only_host_fails_in_that_round() {
    let (mut bench, task) = in_its_second_round();
    assert_eq!(play_for_hours(&mut bench, 6, |_, _| End::Kills), 3);
    assert_eq!(count(&bench, task.plan, Stage::Failed), 1);
}

#[test]
fn a_retry_does_not_wait_for_the_node_to_stay_up() {
    let (mut bench, task) = in_its_second_round();
    storm(&mut bench, 1, false);
    let retry = Command::Order { plan: task.plan, tasks: vec![task.alone()], order: Order::Retry };
    bench.command(2, retry).unwrap();
    play(&mut bench, 10, |_, _| End::Well);
    assert_eq!(count(&bench, task.plan, Stage::Accepted), 1);
}

#[test]
#[should_panic(expected = "it failed for the fault of its nodes")]
fn a_sound_task_finishes_though_its_nodes_went_down_under_both_rounds() {
    let (mut bench, id) = linked(vec![block("t", 1, &[], false)]);
    for end in [[End::Kills; 8], [End::Well; 8]].concat() {
        play(&mut bench, 40, |_, _| end);
        bench.wait(3 * HOUR);
    }
    assert_eq!(count(&bench, id, Stage::Accepted), 1, "it failed for the fault of its nodes");
}

/// Starts the node again, with or without the program.
fn install(bench: &mut Bench, node: usize, is_installed: bool) {
    Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap().absent = !is_installed;
    bench.restart(node, bench.hosts[node].disk.clone());
}

fn link_in_a_chain(bench: &mut Bench) {
    for node in 1..NODES {
        bench.link(node - 1, node);
    }
}

#[test]
fn a_task_fails_though_fewer_than_three_nodes_have_its_program() {
    let cases = [(false, &[2][..]), (false, &[2, 3]), (false, &[0, 5]), (true, &[2])];
    for link in [Bench::link_all, link_in_a_chain] {
        for (is_large, hosts) in cases {
            let mut bench = if is_large { Bench::in_a_large_fleet() } else { Bench::new() };
            bench.slow_jobs = true;
            for node in 0..NODES {
                install(&mut bench, node, hosts.contains(&node));
            }
            link(&mut bench);
            let id = bench.submit(0, &plan(0..4, vec![block("t", 1, &[], false)]));
            let runs = play_for_hours(&mut bench, 24, |_, _| End::Fails);
            assert_eq!((runs, count(&bench, id, Stage::Failed)), (3, 1), "on {hosts:?}");
            let cell = bench.hosts[0].node.ledger().task(TaskId { plan: id, index: 0 }).unwrap();
            assert!(hosts.iter().all(|&host| cell.tried_on(NodeId(host as u16))));
        }
    }
}

#[test]
fn a_retry_waits_for_a_node_only_until_that_says_that_it_lacks_the_program() {
    let mut bench = Bench::new();
    bench.slow_jobs = true;
    for node in 0..NODES {
        install(&mut bench, node, node == 2 || node == 5);
    }
    bench.link_all();
    bench.drain();
    install(&mut bench, 5, false);
    let id = bench.submit(0, &plan(0..4, vec![block("t", 1, &[], false)]));
    assert_eq!(play_for_hours(&mut bench, 4, |_, _| End::Fails), 1);
    bench.link(4, 5);
    play_for_hours(&mut bench, 1, |_, _| End::Fails);
    assert_eq!(count(&bench, id, Stage::Failed), 1);
}

#[test]
fn a_node_that_has_got_the_program_since_has_its_turn() {
    let mut bench = Bench::new();
    bench.slow_jobs = true;
    for node in 0..NODES {
        install(&mut bench, node, node == 2);
    }
    bench.link_all();
    bench.drain();
    install(&mut bench, 3, true);
    bench.link_all();
    let near = Some("node-2".into());
    let id = bench.submit(0, &plan(0..4, vec![BlockDef { near, ..block("t", 1, &[], false) }]));
    let runs =
        play_for_hours(&mut bench, 6, |node, _| if node == 2 { End::Fails } else { End::Well });
    assert_eq!((runs, count(&bench, id, Stage::Accepted)), (1, 1));
}

/// A task for node 2 or 3 that has had its turn on the first, when the `absent` one is cut off.
fn tried_on_one_of_two(absent: usize, end: End) -> (Bench, PlanId) {
    let keys = Needs { nodes: Some(vec![NodeId(2), NodeId(3)]), ..Needs::default() }.into_keys();
    let near = Some("node-2".into());
    let (mut bench, id) = linked(vec![BlockDef { keys, near, ..block("t", 1, &["go"], false) }]);
    bench.drain();
    for peer in 0..NODES {
        bench.cut(absent, peer);
    }
    bench.put(2, "go", "go");
    play(&mut bench, 100, |_, _| end);
    let cell = bench.hosts[2].node.ledger().task(TaskId { plan: id, index: 0 }).unwrap();
    assert_eq!(cell.failures().count(), 1);
    (bench, id)
}

#[test]
fn a_retry_does_not_wait_for_a_host_that_is_gone() {
    for (later, stage) in [(End::Well, Stage::Accepted), (End::Fails, Stage::Failed)] {
        let (mut bench, id) = tried_on_one_of_two(3, End::Fails);
        assert_eq!(play_for_hours(&mut bench, 40, |_, _| later), 0);
        assert_eq!(count(&bench, id, Stage::Waiting), 1, "the other host may be back soon");
        play_for_hours(&mut bench, 20, |_, _| later);
        assert_eq!(count(&bench, id, stage), 1, "it waits for good");
    }
}

#[test]
fn nor_does_one_after_a_second_round_of_losses() {
    let (mut bench, id) = tried_on_one_of_two(3, End::Lost);
    play_for_hours(&mut bench, 40, |_, _| End::Lost);
    play_for_hours(&mut bench, 20, |_, _| End::Well);
    assert_eq!(count(&bench, id, Stage::Accepted), 1, "it waits for good");
}

#[test]
fn a_host_that_is_cut_off_itself_leaves_the_other_attempts_to_the_other_host() {
    let (mut bench, id) = tried_on_one_of_two(2, End::Fails);
    let end = |node, _: &Job| if node == 2 { End::Fails } else { End::Well };
    assert_eq!(play_for_hours(&mut bench, 100, end), 0);
    bench.link_all();
    play_for_hours(&mut bench, 6, end);
    assert_eq!(count(&bench, id, Stage::Accepted), 1);
}

#[test]
fn but_not_for_good_if_it_only_went_down_under_its_run() {
    let (mut bench, plan) = tried_on_one_of_two(2, End::Lost);
    let has_run = |bench: &Bench| bench.runs.keys().any(|(task, _)| task.plan == plan);
    play_for_hours(&mut bench, 40, |_, _| End::Lost);
    play_for_hours(&mut bench, 4, |_, _| End::Well);
    assert!(!has_run(&bench), "the other host may be back soon");
    play_for_hours(&mut bench, 16, |_, _| End::Well);
    assert!(has_run(&bench), "it waits for an absent rover");
}

/// Evidence against a node can come at any time, from any later plan.
#[test]
fn a_task_that_failed_only_on_broken_nodes_does_not_fail_and_then_finish() {
    let mut bench = Bench::new();
    bench.slow_jobs = true;
    bench.link_among(0..3);
    bench.drain();
    let here = |block| BlockDef { near: Some("node-0".into()), ..block };
    let id = bench.submit(0, &plan(0..4, vec![here(block("t", 1, &[], false))]));
    let end = |node, _: &Job| if node < 3 { End::Fails } else { End::Well };
    play(&mut bench, 20, end);
    assert_eq!(count(&bench, id, Stage::Failed), 1);
    bench.link_all();
    bench.submit(0, &plan(0..4, vec![block("u", 30, &[], false)]));
    play(&mut bench, 120, end);
    assert_eq!(count(&bench, id, Stage::Failed), 1, "it was reported as failed, and then ran");
    let task = TaskId { plan: id, index: 0 };
    assert_eq!(bench.hosts[0].node.inspect(0).wait(task), Wait::Reprieve);
    let retry = Command::Order { plan: id, tasks: vec![task.alone()], order: Order::Retry };
    bench.command(0, retry).unwrap();
    play(&mut bench, 120, end);
    assert_eq!(count(&bench, id, Stage::Accepted), 1);
}

#[test]
fn a_clean_stop_or_a_crash_now_and_then_costs_a_task_nothing() {
    let (mut bench, id) =
        linked(vec![BlockDef { near: Some("node-0".into()), ..block("t", 1, &[], false) }]);
    for clean in [true, true, true, false, false, true] {
        assert_eq!(bench.hosts[0].jobs.len(), 1);
        if clean {
            bench.handle(0, Event::Stopping);
        }
        bench.restart(0, bench.hosts[0].disk.clone());
    }
    let cell = bench.hosts[0].node.ledger().task(TaskId { plan: id, index: 0 }).unwrap();
    assert_eq!((cell.runs.len(), cell.failures().count()), (2, 0));
}

#[test]
fn failures_on_an_input_that_is_then_refused_do_not_count() {
    let (mut bench, id) =
        linked(vec![block("mesh", 1, &[], true), block("map", 1, &["mesh/1"], false)]);
    let has_job = |bench: &Bench, name: &str| {
        (0..NODES).find(|&node| bench.hosts[node].jobs.first().is_some_and(|job| job.name == name))
    };
    assert!(bench.run_until(|bench| has_job(bench, "mesh/1").is_some()));
    bench.finish(has_job(&bench, "mesh/1").unwrap(), true);
    let garbage = bench.runs.values().next().unwrap().hash;
    let is_fed_garbage = |job: &Job| job.inputs.iter().any(|(_, at)| at.blob.hash == garbage);
    // The second run of the mesh takes until the map has used up its attempts.
    let has_failed = |bench: &Bench| {
        let cell = bench.hosts[0].node.ledger().task(TaskId { plan: id, index: 1 });
        cell.is_some_and(|cell| cell.failures().count() == 3)
    };
    for _ in 0..200 {
        for node in 0..NODES {
            let waits = |job: &mut Job| job.name == "mesh/1" && !has_failed(&bench);
            let mut jobs = bench.hosts[node].jobs.clone();
            for job in Vec::from_iter(jobs.extract_if(.., |job| !waits(job))) {
                bench.hosts[node].jobs.retain(|other| other.id != job.id);
                if is_fed_garbage(&job) {
                    let blob = Blob { hash: garbage, size: 100, tree: false };
                    bench.handle(node, Event::Failed { job: job.id, log: Staged(0), blob });
                } else {
                    bench.hosts[node].jobs.insert(0, job);
                    bench.finish(node, false);
                }
            }
        }
        bench.wait(20 * SECOND);
        bench.drain();
    }
    assert!(bench.finals.contains(&TaskId { plan: id, index: 0 }));
    assert!(bench.finals.contains(&TaskId { plan: id, index: 1 }));
}

#[test]
fn a_job_carries_the_runtime_that_was_learned_beside_the_planner_s() {
    let (mut bench, _) = linked(vec![BlockDef { runtime: SECOND, ..block("t", 200, &[], false) }]);
    play(&mut bench, 6, |_, _| End::Well);
    bench.drain();
    let job = bench.hosts.iter().find_map(|host| host.jobs.last()).unwrap();
    assert!(job.runtime == SECOND && job.learned.runtime > 10 * SECOND, "{job:?}");
}

/// A task for node 2, which has 10 GB, whose runs have been lost this often while its file system
/// had so much free.
fn lost_with_estimate(output_bytes: u64, free_bytes: u64, losses: usize) -> (Bench, TaskId) {
    let keys = Needs { nodes: Some(vec![NodeId(2)]), ..Needs::default() }.into_keys();
    let (mut bench, plan) =
        linked(vec![BlockDef { keys, output_bytes, ..block("t", 1, &[], false) }]);
    bench.handle(2, Event::Disk { metadata_bytes: 0, free_bytes });
    for _ in 0..losses {
        assert!(bench.run_until(|bench| !bench.hosts[2].jobs.is_empty()), "it is not run again");
        let job = bench.hosts[2].jobs.remove(0);
        bench.handle(2, Event::Lost(job.id));
    }
    bench.drain();
    (bench, TaskId { plan, index: 0 })
}

#[test]
fn the_first_lost_runs_are_excused_whatever_the_estimate_of_the_output() {
    for (estimate, free) in [(20_000_000_000, 10_000_000_000), (3_000_000_000, 1_000_000_000)] {
        let (mut bench, task) = lost_with_estimate(estimate, free, 2);
        assert_eq!(bench.hosts[2].node.ledger().task(task).unwrap().failures().count(), 0);
        play(&mut bench, 20, |_, _| End::Well);
        assert_eq!(count(&bench, task.plan, Stage::Accepted), 1);
    }
}

#[test]
fn a_task_that_is_often_lost_finishes_whatever_its_estimate() {
    for estimate in [1_000, 3_000_000_000, 20_000_000_000] {
        let (mut bench, task) = lost_with_estimate(estimate, 1_000_000_000, 5);
        assert_eq!(bench.hosts[2].node.inspect(0).wait(task), Wait::Retrial);
        play_for_hours(&mut bench, 24, |_, _| End::Well);
        assert_eq!(count(&bench, task.plan, Stage::Accepted), 1, "{estimate}");
    }
}

#[test]
fn a_retry_counts_though_an_earlier_one_that_it_had_not_heard_of_has_failed() {
    retry_on_both_sides_of_a_cut(false);
}

#[test]
#[should_panic(expected = "it is never Accepted")]
fn known_issue_it_counts_though_its_node_s_clock_is_slow() {
    retry_on_both_sides_of_a_cut(true);
}

fn retry_on_both_sides_of_a_cut(is_slow: bool) {
    let (mut bench, plan) = linked(vec![block("a", 1, &[], false)]);
    let task = TaskId { plan, index: 0 };
    let play_until = |bench: &mut Bench, node: usize, stage, end| {
        let is_there = |it: &Bench| it.hosts[node].node.inspect(0).stage(task) == stage;
        while !is_there(bench) {
            assert!(bench.now < 100 * HOUR, "it is never {stage:?}");
            bench.wait(HOUR / 12);
            play(bench, 1, |_, _| end);
        }
    };
    let retry = || Command::Order { plan, tasks: vec![task.alone()], order: Order::Retry };
    play_until(&mut bench, 4, Stage::Failed, End::Fails);
    for (near, far) in (0..4).flat_map(|near| [(near, 4), (near, 5)]) {
        bench.cut(near, far);
    }
    let cut_at = bench.now;
    bench.wait(u64::from(is_slow) * 5 * HOUR);
    bench.command(0, retry()).unwrap();
    play_until(&mut bench, 0, Stage::Failed, End::Fails);
    if is_slow {
        for node in [4, 5] {
            bench.restart_with_wall(node, bench.hosts[node].disk.clone(), cut_at);
        }
        bench.link(4, 5);
        bench.drain();
    }
    bench.command(4, retry()).unwrap();
    play_until(&mut bench, 4, Stage::Saved, End::Well);
    bench.link_all();
    play_until(&mut bench, 0, Stage::Accepted, End::Well);
}

#[test]
fn a_result_that_verify_does_not_trust_excuses_no_failure() {
    let near = Some("node-0".into());
    let (mut bench, id) = linked(vec![BlockDef { near, ..block("t", 8, &[], true) }]);
    let end = |node, _: &Job| if node == 0 { End::Well } else { End::Fails };
    let ill = play(&mut bench, 30, end) + play_for_hours(&mut bench, 24, end);
    assert_eq!((count(&bench, id, Stage::Failed), ill, failing(&bench)), (8, 3 * 8, vec![]));
}
