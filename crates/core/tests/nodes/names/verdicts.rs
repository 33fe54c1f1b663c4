//! A verdict does not depend on which node happens to hold the bytes.

use corvid_core::ids::{NodeId, PlanId};
use corvid_core::io::{Command, Order, Sealing};
use corvid_core::node::inspect::Unreadable;
use corvid_core::plan::{BlockDef, PlanDef};
use corvid_core::time::SOL;

use super::{MAP, map, near, pass, read, release, split_fleet, task};
use crate::bench::{Bench, NODES};
use crate::seals::cost::{least_times, time_of};
use crate::{block, plan};

fn seal(bench: &mut Bench, node: usize, prefix: &str) {
    let sealing = Sealing { prefix: prefix.into(), empty: true, partial: true };
    bench.command(node, Command::Seal(sealing)).unwrap();
}

fn withdraw(bench: &mut Bench, plan: PlanId, index: u32, reason: &str) {
    let order = Order::Withdraw { reason: reason.into(), successor: None };
    bench
        .command(0, Command::Order { plan, tasks: vec![task(plan, index).alone()], order })
        .unwrap();
}

/// Node 5 runs the map while it is cut off, and the others claim it and accept their own run.
pub fn run_on_both_sides(bench: &mut Bench, wrong: bool) -> PlanId {
    bench.link_all();
    bench.slow_jobs = true;
    let id = bench.submit(0, &plan(0..4, vec![near(5, map("a"))]));
    assert!(bench.run_until(|bench| !bench.hosts[5].jobs.is_empty()));
    for peer in 0..NODES {
        bench.cut(5, peer);
    }
    bench.finish(5, wrong);
    bench.slow_jobs = false;
    assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 0))));
    id
}

#[test]
fn a_duplicate_is_compared_with_a_result_that_has_been_released() {
    for wrong in [false, true] {
        let mut bench = Bench::new();
        let id = run_on_both_sides(&mut bench, wrong);
        release(&mut bench, MAP, 5);
        bench.wait(8 * SOL);
        pass(&mut bench, 1);
        bench.link_all();
        pass(&mut bench, 2);
        for node in [0, 5] {
            assert_eq!(bench.hosts[node].node.inspect(0).is_flagged(task(id, 0)), wrong);
            assert_eq!(read(&bench, node, MAP).is_ok(), !wrong);
        }
    }
}

/// `route/1` is built on `mosaic/1`, which is gathered without the frame that node 4 has.
fn gather_short(bench: &mut Bench) {
    bench.put(4, "raw/2", "two");
    bench.put(0, "raw/1", "one");
    seal(bench, 0, "raw/");
    let mosaic = BlockDef { gather: true, ..near(0, block("mosaic", 1, &["raw/{1..2}"], false)) };
    let route = near(0, block("route", 1, &["mosaic/1"], false));
    let route = BlockDef { deliver: vec!["node-3".into()], ..route };
    let id = bench.submit(0, &plan(0..4, vec![mosaic, route]));
    assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 1))));
    pass(bench, 1);
}

#[test]
fn work_on_a_short_gather_is_refused_where_its_bytes_are_not() {
    for is_released in [false, true] {
        let mut bench = Bench::new();
        for (a, b) in [(0, 1), (0, 2), (0, 3)] {
            bench.link(a, b);
        }
        gather_short(&mut bench);
        assert!(read(&bench, 3, "route/1").is_ok());
        if is_released {
            release(&mut bench, "mosaic/1", 4);
        }
        bench.link(0, 4);
        pass(&mut bench, 2);
        assert!(bench.hosts[3].node.locate("mosaic/1").is_none());
        for node in [0, 3] {
            assert_eq!(read(&bench, node, "route/1"), Err(Unreadable::BuiltOnFlagged));
        }
    }
}

#[test]
fn work_on_two_flagged_results_is_refused_if_either_is() {
    let mut bench = Bench::new();
    bench.link_among(0..4);
    bench.slow_jobs = true;
    bench.link(0, 5);
    // Flags are traced in the order of the tasks.
    let first = near(5, map("a"));
    bench.put(4, "raw/2", "two");
    bench.put(0, "raw/1", "one");
    let mosaic = BlockDef { gather: true, ..near(0, block("mosaic", 1, &["raw/{1..2}"], false)) };
    let route = near(0, block("route", 1, &["mosaic/1", MAP], false));
    let id = bench.submit(0, &plan(0..4, vec![first, mosaic, route]));
    assert!(bench.run_until(|bench| !bench.hosts[5].jobs.is_empty()));
    bench.cut(0, 5);
    bench.finish(5, true);
    bench.slow_jobs = false;
    seal(&mut bench, 0, "raw/");
    assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 2))));
    bench.link_all();
    pass(&mut bench, 2);
    assert!(bench.hosts[0].node.inspect(0).is_flagged(task(id, 0)) && read(&bench, 0, MAP).is_ok());
    assert_eq!(read(&bench, 0, "route/1"), Err(Unreadable::BuiltOnFlagged));
}

#[test]
fn a_result_stays_readable_though_its_equal_twin_has_been_released() {
    let (mut bench, _) = split_fleet(vec![map("same")], vec![map("same")]);
    release(&mut bench, MAP, 3);
    bench.link_all();
    pass(&mut bench, 2);
    assert!(read(&bench, 5, MAP).is_ok());
}

#[test]
fn a_pinned_result_stays_readable_when_an_equal_twin_turns_up() {
    let (mut bench, _) = split_fleet(vec![map("same")], vec![map("same")]);
    bench
        .command(2, Command::Pin { node: NodeId(2), names: vec![MAP.into()], keep: true })
        .unwrap();
    assert!(bench.run_until(|bench| read(bench, 2, MAP).is_ok()));
    for peer in 0..2 {
        bench.cut(2, peer);
    }
    for peer in 3..6 {
        bench.link(0, peer);
    }
    pass(&mut bench, 2);
    bench.link(0, 2);
    pass(&mut bench, 1);
    assert!(read(&bench, 2, MAP).is_ok());
}

#[test]
fn a_result_is_announced_only_once_its_name_can_be_read() {
    let mut bench = Bench::new();
    bench.link_among(0..3);
    let first = bench.submit(0, &plan(0..3, vec![map("same")]));
    assert!(bench.run_until(|bench| bench.finals.contains(&task(first, 0))));
    bench.link_among(3..6);
    bench.slow_jobs = true;
    let second = task(bench.submit(5, &plan(3..6, vec![map("same")])), 0);
    bench.messages_of_a_meeting(0, 5);
    bench.cut(0, 5);
    bench.slow_jobs = false;
    assert!(bench.run_until(|bench| bench.accepted.contains_key(&second)));
    pass(&mut bench, 1);
    assert_eq!(
        (read(&bench, 5, MAP), bench.finals.contains(&second)),
        (Err(Unreadable::Uncompared), false)
    );
    bench.link(0, 5);
    assert!(bench.run_until(|bench| bench.finals.contains(&second)));
    assert!(read(&bench, 5, MAP).is_ok());
}

#[test]
fn a_gather_does_not_stand_on_the_inputs_of_a_task_that_was_skipped() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(0, "raw/1", "one");
    seal(&mut bench, 0, "raw/");
    let class = block("class", 2, &["raw/{i}", "calib/{i}"], false);
    let mosaic = BlockDef { gather: true, ..block("mosaic", 1, &["class/{1..2}"], false) };
    let id = bench.submit(0, &plan(0..4, vec![block("calib", 2, &[], false), class, mosaic]));
    assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 4))));
    // The input of the skipped task, that task itself, and the input of the other.
    for (index, reaches) in [(1, false), (3, false), (0, true)] {
        withdraw(&mut bench, id, index, "bad gain");
        assert_eq!(bench.hosts[0].node.inspect(0).withdrawal(task(id, 4)).is_some(), reaches);
    }
}

#[test]
fn the_later_of_two_withdrawals_holds() {
    let mut bench = Bench::new();
    let id = bench.submit(0, &plan(0..4, vec![map("a")]));
    for reason in ["wrong build", "bad gain"] {
        withdraw(&mut bench, id, 0, reason);
        bench.restart(0, bench.hosts[0].disk.clone());
        assert_eq!(
            bench.hosts[0].node.inspect(0).withdrawal(task(id, 0)).unwrap().1.reason,
            reason
        );
    }
}

#[test]
fn a_task_asks_for_its_input_though_one_plan_that_makes_it_is_cancelled() {
    for cancelled in 0..2 {
        let mut bench = Bench::new();
        bench.slow_jobs = true;
        let plans = [0, 1]
            .map(|node| bench.submit(node, &plan(node as u16..4, vec![near(node, map("a"))])));
        let order = Command::Order {
            plan: plans[cancelled],
            tasks: vec![task(plans[0], 0).alone()],
            order: Order::Cancel,
        };
        bench.command(cancelled, order).unwrap();
        bench.hosts[cancelled].jobs.clear();
        bench.link_all();
        bench.put(5, "raw/frame", "frame");
        let reader = near(5, block("route", 1, &["raw/frame", MAP], false));
        let route =
            task(bench.submit(5, &PlanDef { name: "drive".into(), ..plan(0..4, vec![reader]) }), 0);
        pass(&mut bench, 1);
        bench.slow_jobs = false;
        pass(&mut bench, 1);
        assert!(bench.finals.contains(&route), "with plan {cancelled} cancelled");
    }
}

#[test]
fn a_fetch_is_not_used_up_by_a_run_that_loses() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.slow_jobs = true;
    let id = bench.submit(0, &plan(0..4, vec![near(5, map("a"))]));
    assert!(bench.run_until(|bench| !bench.hosts[5].jobs.is_empty()));
    for peer in 0..NODES {
        bench.cut(5, peer);
    }
    bench.slow_jobs = false;
    bench.command(5, Command::Fetch(vec![MAP.into()])).unwrap();
    bench.finish(5, true);
    assert!(bench.run_until(|bench| bench.finals.contains(&task(id, 0))));
    bench.link_all();
    pass(&mut bench, 1);
    assert_eq!(read(&bench, 5, MAP), Ok(bench.accepted[&task(id, 0)].hash));
}

#[test]
fn a_fetch_outlasts_restarts_until_it_is_met() {
    let mut bench = Bench::new();
    bench.command(5, Command::Fetch(vec!["raw/1".into()])).unwrap();
    for _ in 0..2 {
        bench.restart(5, bench.hosts[5].disk.clone());
    }
    bench.link_among(0..3);
    bench.put(0, "raw/1", "one");
    pass(&mut bench, 1);
    bench.link(0, 5);
    pass(&mut bench, 1);
    assert!(read(&bench, 5, "raw/1").is_ok());
    assert!(!format!("{:?}", bench.hosts[5].disk.keys()).contains("Fetches"));
}

#[test]
fn tracing_withdrawals_costs_little_more_for_plans_that_do_not_read_them() {
    const WITHDRAWN: u32 = 20_000;
    let [few, many] = least_times([1, 200], |others| {
        let mut bench = Bench::new();
        let id = bench.submit(0, &plan(0..4, vec![block("t", WITHDRAWN.into(), &["raw"], false)]));
        let order = Order::Withdraw { reason: "dust".into(), successor: None };
        let tasks = std::iter::once(0..WITHDRAWN).collect();
        bench.command(0, Command::Order { plan: id, tasks, order }).unwrap();
        for k in 0..others {
            bench.submit(0, &plan(0..4, vec![block(&format!("u{k}"), 1, &["raw"], false)]));
        }
        let last = bench.submit(0, &plan(0..4, vec![block("map", 1, &["t/7"], false)]));
        let view = bench.hosts[0].node.inspect(0);
        time_of(|| assert_eq!(view.withdrawal(task(last, 0)).unwrap().0, task(id, 6)))
    });
    assert!(many < 4 * few, "{many} ns against {few}");
}
