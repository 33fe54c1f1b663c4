//! A release deletes bytes, and hides no mismatch.

use std::sync::Arc;

use corvid_core::fleet::{Fleet, NodeSpec, Role};
use corvid_core::ids::TaskId;
use corvid_core::io::{Command, Event, Order, Reply, Sealing, Staged};
use corvid_core::node::inspect::{Stage, Unreadable};
use corvid_core::plan::BlockDef;
use corvid_core::record::{Record, RecordKey};
use corvid_core::time::{MINUTE, SOL};

use super::verdicts::run_on_both_sides;
use super::{HOMES, MAP, map, near, order, pass, read, release, split_fleet, stage, task};
use crate::bench::{Bench, Disk, NODES};
use crate::{block, plan};

fn fleet_of(role: Role) -> Bench {
    let mut bench = Bench::new();
    let nodes = bench.fleet.nodes.iter().map(|spec| NodeSpec { role, ..spec.clone() }).collect();
    bench.fleet = Arc::new(Fleet { nodes, ..Fleet::clone(&bench.fleet) });
    for node in 0..NODES {
        bench.restart(node, Disk::new());
    }
    bench
}

#[test]
fn raw_data_is_compared_with_raw_data_that_has_been_released() {
    for (text, sols) in [("second", 0), ("second", 40), ("first", 0)] {
        let mut bench = Bench::new();
        bench.put(5, "raw/1", text);
        bench.link_among(0..5);
        bench.put(2, "raw/1", "first");
        let id = bench.submit(0, &plan(0..4, vec![block("map", 1, &["raw/1"], false)]));
        assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 0))));
        release(&mut bench, "raw/1", 5);
        pass(&mut bench, 1);
        bench.wait(sols * SOL);
        pass(&mut bench, 1);
        bench.link_all();
        pass(&mut bench, 2);
        let differs = text != "first";
        for node in [0, 5] {
            assert_eq!(bench.hosts[node].node.inspect(0).has_flag("raw/1"), differs, "{text}");
            assert_eq!(read(&bench, node, "raw/1").is_err(), differs);
        }
        assert_eq!(read(&bench, 0, MAP).err(), differs.then_some(Unreadable::BuiltOnFlagged));
    }
}

#[test]
fn raw_data_is_compared_with_what_other_landers_have_released() {
    // The two makers get the same stem for the first name, and the earlier a shorter one for the second.
    for name in ["raw/x", "raw/node-5/x"] {
        let mut bench = fleet_of(Role::Lander);
        bench.link_among(0..3);
        bench.link_among(3..6);
        bench.put(0, "raw/other", "other");
        pass(&mut bench, 1);
        bench.put(0, name, "first");
        bench.put(5, name, "second");
        pass(&mut bench, 1);
        release(&mut bench, name, 3);
        bench.link(2, 3);
        pass(&mut bench, 2);
        assert!(bench.hosts[0].node.locate(name).is_none());
        assert_eq!(read(&bench, 5, name), Err(Unreadable::Ambiguous), "{name}");
    }
}

#[test]
fn a_lander_refuses_a_plan_that_makes_the_name_of_raw_data_that_it_has_released() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(5, MAP, "raw");
    pass(&mut bench, 1);
    release(&mut bench, MAP, NODES);
    let refusal = bench.command(0, Command::Submit(plan(0..4, vec![map("")]))).unwrap_err();
    assert!(refusal.to_string().contains("is raw data"), "{refusal}");
}

#[test]
fn a_result_is_compared_with_raw_data_that_has_been_released() {
    let mut bench = Bench::new();
    let id = bench.submit(5, &plan(0..4, vec![near(5, map(""))]));
    assert!(bench.finish(5, false));
    bench.link_among(0..5);
    bench.put(2, MAP, "by hand");
    pass(&mut bench, 1);
    release(&mut bench, MAP, 5);
    bench.link_all();
    pass(&mut bench, 2);
    assert!(bench.hosts[5].node.inspect(0).is_flagged(task(id, 0)));
    assert_eq!(read(&bench, 5, MAP), Err(Unreadable::Ambiguous));
}

#[test]
fn a_duplicate_is_compared_after_any_absence() {
    let mut bench = Bench::new();
    let id = run_on_both_sides(&mut bench, true);
    release(&mut bench, MAP, 5);
    pass(&mut bench, 1);
    bench.wait(100 * SOL);
    pass(&mut bench, 1);
    bench.link_all();
    pass(&mut bench, 2);
    assert!(bench.hosts[0].node.inspect(0).is_flagged(task(id, 0)));
}

#[test]
fn a_wrong_wall_clock_deletes_no_fingerprint() {
    let mut bench = Bench::new();
    let id = run_on_both_sides(&mut bench, true);
    release(&mut bench, MAP, 5);
    for (lander, rover) in [(0, 2), (1, 3)] {
        let disk = bench.hosts[lander].disk.clone();
        bench.restart_with_wall(lander, disk, bench.now + 40 * SOL);
        bench.link(lander, rover);
        pass(&mut bench, 1);
        bench.restart(lander, bench.hosts[lander].disk.clone());
    }
    bench.link(0, 5);
    pass(&mut bench, 2);
    assert!(bench.hosts[0].node.inspect(0).is_flagged(task(id, 0)));
}

#[test]
fn a_home_that_has_lost_its_disk_has_a_duplicate_compared_with_a_released_result() {
    for (wrong, is_released_too) in [(false, false), (true, false), (true, true)] {
        let mut bench = fleet_of(Role::Rover);
        let id = run_on_both_sides(&mut bench, wrong);
        pass(&mut bench, 1);
        release(&mut bench, MAP, 5);
        bench.restart(0, Disk::new());
        bench.link(0, 5);
        pass(&mut bench, 2);
        if is_released_too {
            // They hear of the acceptance, and no pack moves.
            bench.messages_of_a_meeting(0, 1);
            bench.cut(0, 1);
            let names = vec![MAP.into()];
            bench.command(0, Command::Release { prefixes: vec![], names }).unwrap();
            assert!(
                bench.run_until_full(|it| it.hosts.iter().all(|it| it.node.locate(MAP).is_none()))
            );
        }
        bench.link_among(0..5);
        pass(&mut bench, 2);
        assert_eq!(bench.hosts[0].node.inspect(0).is_flagged(task(id, 0)), wrong);
        assert_eq!(read(&bench, 0, MAP).is_ok(), !wrong);
    }
}

#[test]
fn a_task_that_is_retried_after_its_first_run_was_released_finishes() {
    for wrong in [false, true] {
        let mut bench = Bench::new();
        let id = bench.submit(0, &plan(0..4, vec![near(0, block("map", 1, &[], true))]));
        assert!(bench.finish(0, wrong));
        order(&mut bench, task(id, 0), Order::Cancel);
        bench.link_all();
        pass(&mut bench, 1);
        release(&mut bench, MAP, NODES);
        order(&mut bench, task(id, 0), Order::Retry);
        assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 0))), "wrong: {wrong}");
        assert!(!bench.accepted[&task(id, 0)].wrong);
        assert_eq!(bench.hosts[0].node.inspect(0).is_flagged(task(id, 0)), wrong);
    }
}

#[test]
fn a_retried_task_finishes_though_its_run_was_released_before_its_input_was_accepted() {
    let mut bench = Bench::new();
    let route = near(0, block("route", 1, &[MAP], false));
    let blocks: Vec<BlockDef> = vec![near(0, block("map", 1, &[], true)), route];
    let id = bench.submit(0, &plan(0..4, blocks));
    assert!(bench.finish(0, false) && bench.finish(0, false));
    for index in 0..2 {
        order(&mut bench, task(id, index), Order::Cancel);
    }
    bench.link_all();
    pass(&mut bench, 1);
    let names = vec![MAP.into(), "route/1".into()];
    bench.command(0, Command::Release { prefixes: vec![], names }).unwrap();
    assert!(bench.run_until(|it| it.hosts.iter().all(|it| it.node.locate("route/1").is_none())));
    for index in 0..2 {
        order(&mut bench, task(id, index), Order::Retry);
    }
    assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 1))));
}

fn release_everywhere(bench: &mut Bench, homes: &[usize], name: &str) {
    for &home in homes {
        let release = Command::Release { prefixes: vec![], names: vec![name.into()] };
        bench.command(home, release).unwrap();
    }
    assert!(bench.run_until_full(|it| it.hosts.iter().all(|it| it.node.locate(name).is_none())));
}

#[test]
fn twins_that_differ_are_flagged_though_each_was_released_on_its_own_side() {
    for (second, restarts) in [("new", false), ("new", true), ("old", false)] {
        let (mut bench, plans) = split_fleet(vec![map("old")], vec![map(second)]);
        release_everywhere(&mut bench, &HOMES, MAP);
        for node in (0..NODES).filter(|_| restarts) {
            bench.restart(node, bench.hosts[node].disk.clone());
        }
        bench.link_all();
        bench.drain();
        pass(&mut bench, 1);
        let [a, b] = plans.map(|id| task(id, 0));
        for node in bench.hosts.iter().map(|host| &host.node) {
            let flags = [a, b].map(|it| node.inspect(0).is_flagged(it));
            assert_eq!(flags, [second == "new"; 2], "the mismatch is hidden");
            assert_eq!(node.ledger().are_twins(a, b), second == "old");
        }
    }
}

#[test]
fn twins_are_compared_though_their_plans_met_before_both_were_released() {
    let (mut bench, plans) = split_fleet(vec![map("old")], vec![map("new")]);
    bench.messages_of_a_meeting(2, 3);
    bench.cut(2, 3);
    pass(&mut bench, 1);
    release_everywhere(&mut bench, &HOMES, MAP);
    bench.link_all();
    pass(&mut bench, 1);
    assert!(plans.iter().all(|&id| bench.hosts[0].node.inspect(0).is_flagged(task(id, 0))));
}

/// Restarts the node without its book, as earlier releases left it.
fn forget_prints(bench: &mut Bench, node: usize) {
    let mut disk = bench.hosts[node].disk.clone();
    disk.retain(|_, record| !matches!(record, Record::Page(..)));
    bench.restart(node, disk);
}

#[test]
fn twins_that_differ_are_flagged_though_both_were_deleted_before_an_upgrade() {
    for have_met in [false, true] {
        let (mut bench, plans) = split_fleet(vec![map("old")], vec![map("new")]);
        release_everywhere(&mut bench, &HOMES, MAP);
        for node in 0..NODES {
            forget_prints(&mut bench, node);
        }
        bench.link_all();
        bench.drain();
        let flags =
            |bench: &Bench| plans.map(|id| bench.hosts[0].node.inspect(0).is_flagged(task(id, 0)));
        for node in (0..NODES).filter(|_| have_met) {
            assert_eq!(flags(&bench), [false; 2]);
            // Any old record makes the next start an upgrade.
            let old = Record::OldLoss(0);
            let mut disk = bench.hosts[node].disk.clone();
            disk.insert(old.key(), old);
            bench.restart(node, disk);
        }
        bench.link_all();
        pass(&mut bench, 1);
        assert_eq!(flags(&bench), [true; 2], "the mismatch is hidden");
    }
}

#[test]
fn equal_twins_are_not_flagged_while_the_one_node_with_a_fingerprint_is_away() {
    let (mut bench, plans) = split_fleet(vec![map("old")], vec![map("old")]);
    release_everywhere(&mut bench, &HOMES, MAP);
    for node in (0..NODES).filter(|it| !HOMES.contains(it)) {
        forget_prints(&mut bench, node);
    }
    let (away, [a, b]) = (HOMES[1], plans.map(|id| task(id, 0)));
    bench.link_all();
    for peer in (0..NODES).filter(|&it| it != away) {
        bench.cut(away, peer);
    }
    pass(&mut bench, 30);
    assert!(bench.hosts[0].node.ledger().is_print_asked_for(b));
    bench.link_all();
    pass(&mut bench, 1);
    let node = &bench.hosts[0].node;
    assert!(node.ledger().are_twins(a, b) && !node.inspect(0).is_flagged(b));
}

#[test]
fn a_retried_task_finishes_though_the_last_of_many_inputs_of_its_released_run_lost() {
    for inputs in [64, 65, 200] {
        assert_eq!(finishes_after_a_lost_input(inputs, false, 0), Ok(true), "{inputs} inputs");
    }
}

#[test]
fn that_retry_is_refused_if_too_many_of_them_lie_between_other_inputs() {
    assert_eq!(finishes_after_a_lost_input(64, true, 0), Ok(true));
    for inputs in [65, 200] {
        let outcome = finishes_after_a_lost_input(inputs, true, 0);
        assert!(outcome.is_err_and(|it| it.to_string().contains("`redo` it")), "it stays saved");
    }
}

#[test]
#[should_panic(expected = "it stays saved")]
fn known_issue_so_it_is_on_a_node_that_has_not_heard_of_the_release() {
    assert_eq!(finishes_after_a_lost_input(64, true, NODES - 1), Ok(true));
    assert!(finishes_after_a_lost_input(65, true, NODES - 1) != Ok(false), "it stays saved");
}

/// A route of so many maps, of which the last is wrong, is cancelled, released and retried. Any
/// `retrier` but the first node misses the release.
fn finishes_after_a_lost_input(
    inputs: u32,
    has_gaps: bool,
    retrier: usize,
) -> Result<bool, corvid_core::io::Refusal> {
    let mut bench = Bench::new();
    let mut route = near(0, block("route", 1, &[&format!("map/{{1..{inputs}}}")], false));
    if has_gaps {
        route.inputs.clear();
        for i in 1..=inputs {
            route.inputs.extend([format!("map/{i}"), format!("raw/{i}")]);
            bench.put(0, &format!("raw/{i}"), "frame");
        }
    }
    let maps = near(0, block("map", inputs.into(), &[], true));
    let plan = bench.submit(0, &plan(0..4, vec![maps, route]));
    let give = |bench: &mut Bench, node, order| {
        let tasks = Vec::from_iter(std::iter::once(0..inputs + 1));
        bench.command(node, Command::Order { plan, tasks, order })
    };
    while let Some(job) = bench.hosts[0].jobs.first() {
        let is_last = job.task.index + 1 == inputs;
        bench.finish(0, is_last);
    }
    assert!(bench.hosts[0].node.locate("route/1").is_some());
    give(&mut bench, 0, Order::Cancel).unwrap();
    let informed = if retrier == 0 { NODES } else { retrier };
    bench.messages_of_a_meeting(0, NODES - 1);
    bench.cut(0, NODES - 1);
    bench.link_among(0..informed);
    pass(&mut bench, 1);
    bench.command(0, Command::Release { prefixes: vec!["map/".into()], names: vec![] }).unwrap();
    release(&mut bench, "route/1", informed);
    give(&mut bench, retrier, Order::Retry)?;
    bench.link_all();
    Ok(bench.run_until(|bench| bench.finals.contains(&task(plan, inputs))))
}

#[test]
fn a_run_that_confirms_a_released_one_is_accepted_only_once_it_is_saved() {
    for is_lost in [false, true] {
        let mut bench = Bench::new();
        let map = task(bench.submit(0, &plan(0..4, vec![near(0, block("map", 1, &[], true))])), 0);
        assert!(bench.finish(0, false));
        order(&mut bench, map, Order::Cancel);
        bench.link_all();
        pass(&mut bench, 1);
        release(&mut bench, MAP, NODES);
        bench.slow_jobs = true;
        order(&mut bench, map, Order::Retry);
        let runner = |bench: &Bench| bench.hosts.iter().position(|it| !it.jobs.is_empty());
        assert!(bench.run_until(|bench| runner(bench).is_some()));
        let before = stage(&bench, map);
        let runner = runner(&bench).unwrap();
        bench.finish(runner, false);
        // All news travels, and no pack does.
        for _ in 0..12 {
            bench.wait(5 * MINUTE);
            let lanes = Vec::from_iter(bench.lanes.keys().copied());
            while lanes.iter().filter(|&&(from, to)| bench.deliver(from, to)).count() > 0 {}
        }
        assert_eq!([before, stage(&bench, map)], [Stage::Waiting, Stage::Local]);
        if is_lost {
            bench.restart(runner, Disk::new());
            bench.link_all();
        }
        bench.slow_jobs = false;
        assert!((0..5).any(|_| bench.run_until(|it| it.finals.contains(&map))), "lost: {is_lost}");
        assert!(bench.hosts.iter().filter(|it| it.node.locate(MAP).is_some()).count() > 1);
    }
}

#[test]
fn a_retried_task_finishes_though_its_released_run_was_built_on_an_input_that_lost() {
    let mut bench = Bench::new();
    let route = near(0, block("route", 1, &[MAP], false));
    let id = bench.submit(0, &plan(0..4, vec![near(0, block("map", 1, &[], true)), route]));
    assert!(bench.finish(0, true) && bench.finish(0, false));
    for index in 0..2 {
        order(&mut bench, task(id, index), Order::Cancel);
    }
    bench.link_all();
    pass(&mut bench, 1);
    // The two results share a pack.
    bench.command(0, Command::Release { prefixes: vec![], names: vec![MAP.into()] }).unwrap();
    release(&mut bench, "route/1", NODES);
    for task in [task(id, 0), task(id, 1)] {
        order(&mut bench, task, Order::Retry);
        assert!(bench.run_until(|bench| bench.finals.contains(&task)), "{task:?}");
    }
    assert_eq!(bench.accepted[&task(id, 1)].inputs[0].1, bench.accepted[&task(id, 0)].hash);
}

#[test]
fn a_result_is_compared_with_raw_data_that_other_landers_have_released() {
    // The plan has as many names as were released, or more.
    for tasks in [1, 3] {
        let mut bench = fleet_of(Role::Lander);
        bench.link_among(0..3);
        bench.link_among(3..6);
        bench.put(0, MAP, "by hand");
        let id = bench.submit(5, &plan(3..6, vec![block("map", tasks, &[], false)]));
        assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 0))));
        pass(&mut bench, 1);
        release(&mut bench, MAP, 3);
        bench.link(2, 3);
        pass(&mut bench, 2);
        assert_eq!(read(&bench, 5, MAP), Err(Unreadable::Ambiguous), "{tasks} tasks");
    }
}

#[test]
fn failures_on_a_wrong_run_do_not_count_though_it_was_released() {
    let mut bench = Bench::new();
    bench.slow_jobs = true;
    let blocks = vec![near(0, block("map", 1, &[], true)), block("route", 1, &[MAP], false)];
    let plan = bench.submit(0, &plan(0..4, blocks));
    let [map, route] = [0, 1].map(|index| task(plan, index));
    // This node later gives the retry, and has not heard of the failures by then.
    bench.messages_of_a_meeting(0, 5);
    bench.cut(0, 5);
    assert!(bench.finish(0, true));
    order(&mut bench, map, Order::Cancel);
    bench.link_among(0..5);
    for _ in 0..50 {
        for node in 0..NODES {
            for job in std::mem::take(&mut bench.hosts[node].jobs) {
                let blob = job.inputs[0].1.blob;
                bench.handle(node, Event::Failed { job: job.id, log: Staged(0), blob });
            }
        }
        bench.wait(MINUTE);
        bench.drain();
    }
    assert_eq!(bench.hosts[0].node.ledger().task(route).unwrap().failures().count(), 3);
    order(&mut bench, route, Order::Cancel);
    release(&mut bench, MAP, 5);
    pass(&mut bench, 1);
    let tasks = vec![map.alone(), route.alone()];
    bench.command(5, Command::Order { plan, tasks, order: Order::Retry }).unwrap();
    bench.slow_jobs = false;
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&map)));
    assert!(bench.run_until(|bench| bench.finals.contains(&route)), "{:?}", stage(&bench, route));
}

#[test]
fn a_retry_does_not_hold_up_a_released_result_whose_input_is_gone_too() {
    let mut bench = Bench::new();
    bench.put(0, "raw/1", "frame");
    let blocks = vec![near(0, block("map", 1, &["raw/1"], false))];
    let map = task(bench.submit(0, &plan(2..6, blocks)), 0);
    // This node later gives the retry, and has not heard of the deletion by then.
    bench.messages_of_a_meeting(0, 5);
    bench.cut(0, 5);
    assert!(bench.finish(0, false));
    order(&mut bench, map, Order::Cancel);
    bench.link(0, 1);
    pass(&mut bench, 1);
    for name in ["raw/1", MAP] {
        release(&mut bench, name, 2);
    }
    // It is not stopped, so the answer to a retry does not count it.
    assert_eq!(stage(&bench, map), Stage::Waiting);
    retry(&mut bench, 5, map).unwrap();
    bench.link_all();
    assert!(bench.run_until(|bench| stage(bench, map) == Stage::Accepted));
}

fn retry(bench: &mut Bench, at: usize, task: TaskId) -> Result<(), String> {
    let order = Command::Order { plan: task.plan, tasks: vec![task.alone()], order: Order::Retry };
    bench.command(at, order).map(drop).map_err(|refusal| refusal.to_string())
}

#[test]
fn a_retry_keeps_a_released_result_or_else_says_that_it_is_gone() {
    for is_deleted in [false, true] {
        let mut bench = Bench::new();
        let map = task(bench.submit(0, &plan(2..6, vec![near(0, map(""))])), 0);
        assert!(bench.finish(0, false));
        order(&mut bench, map, Order::Cancel);
        bench.link(0, 1);
        pass(&mut bench, 1);
        if is_deleted {
            release(&mut bench, MAP, 2);
            assert!(retry(&mut bench, 0, map).unwrap_err().contains("`redo` it"));
            continue;
        }
        bench.command(1, Command::Release { prefixes: vec![], names: vec![MAP.into()] }).unwrap();
        pass(&mut bench, 1);
        retry(&mut bench, 0, map).unwrap();
        bench.link_all();
        assert!(bench.run_until(|bench| bench.finals.contains(&map)));
        assert!(read(&bench, 0, MAP).is_ok(), "it is accepted, and has no bytes");
    }
}

#[test]
fn a_retried_task_with_many_inputs_from_another_plan_finishes_unless_the_retry_is_refused() {
    for (inputs, is_deleted) in [(64, true), (65, true), (65, false)] {
        let mut bench = Bench::new();
        let maps = near(0, block("map", u64::from(inputs), &[], true));
        let maps = bench.submit(0, &plan(0..4, vec![maps]));
        let route = near(0, block("route", 1, &[&format!("map/{{1..{inputs}}}")], false));
        let route = task(bench.submit(0, &plan(0..4, vec![route])), 0);
        let give = |bench: &mut Bench, order: Order| {
            let tasks = Vec::from_iter(Some(0..inputs));
            bench.command(0, Command::Order { plan: maps, tasks, order }).unwrap();
        };
        while let Some(job) = bench.hosts[0].jobs.first() {
            bench.finish(0, job.task == task(maps, inputs - 1));
        }
        assert!(bench.hosts[0].node.locate("route/1").is_some());
        give(&mut bench, Order::Cancel);
        order(&mut bench, route, Order::Cancel);
        bench.link_among(0..5);
        pass(&mut bench, 1);
        let prefixes = vec!["map/".into(), "route/".into()];
        bench.command(0, Command::Release { prefixes, names: vec![] }).unwrap();
        match is_deleted {
            true => release(&mut bench, "route/1", 5),
            false => pass(&mut bench, 1),
        }
        give(&mut bench, Order::Retry);
        let answer = retry(&mut bench, 0, route);
        assert_eq!(answer.is_err(), (inputs, is_deleted) == (65, true), "{answer:?}");
        bench.link_all();
        assert!(answer.is_err() || bench.run_until(|it| it.finals.contains(&route)), "{inputs}");
    }
}

#[test]
fn a_loss_from_before_the_list_began_is_found_again_after_a_restore() {
    const ROVER: usize = 5;
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(ROVER, "raw/1", "one");
    pass(&mut bench, 1);
    release(&mut bench, "raw/1", NODES);
    let mut backup = bench.hosts[ROVER].disk.clone();
    backup.retain(|key, _| !matches!(key, RecordKey::Sent(_) | RecordKey::Page(_)));
    // No start of a release without a list had a generation.
    backup.remove(&RecordKey::Clocks);
    for node in 0..ROVER {
        let mut disk = bench.hosts[node].disk.clone();
        disk.remove(&RecordKey::Clocks);
        bench.restart(node, disk);
    }
    bench.restart(ROVER, backup.clone());
    let upgraded = bench.hosts[ROVER].disk.clone();
    backup.extend(upgraded.into_iter().filter(|(key, _)| matches!(key, RecordKey::Sent(_))));
    bench.restart(ROVER, backup);
    bench.link_all();
    bench.put(ROVER, "raw/2", "two");
    let sealed = (0..2).find_map(|_| {
        pass(&mut bench, 1);
        let seal = Sealing { prefix: "raw/".into(), empty: false, partial: false };
        bench.command(ROVER, Command::Seal(seal)).ok()
    });
    let Some(Reply::Sealed(names)) = sealed else { panic!("{sealed:?}") };
    assert_eq!(names, ["raw/1", "raw/2"]);
}
