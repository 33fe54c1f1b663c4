//! What a planner's calls come to when they are cut short, repeated, or dated by a wrong clock.

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::{Command, Order, Reply};
use corvid_core::plan::{BlockDef, Values};
use corvid_core::record::RecordKey;
use corvid_core::time::{HOUR, Millis};

use crate::bench::Bench;
use crate::{block, plan};

#[test]
fn a_start_finishes_an_order_that_was_begun_and_a_later_one_still_outranks_it() {
    let mut bench = Bench::new();
    let plan = bench.submit(0, &plan(0..4, vec![block("t", 5000, &["raw"], false)]));
    bench.link(0, 1);
    bench.drain();
    bench.cut(0, 1);
    let give = |tasks, order| Command::Order { plan, tasks: vec![tasks], order };
    let (tasks, order) = (vec![0..4000, 4500..5000], Order::Cancel);
    bench.command(0, Command::BeginOrder { plan, tasks, order }).unwrap();
    bench.command(0, give(0..2048, Order::Cancel)).unwrap();
    let disk = bench.hosts[0].disk.clone();
    bench.wait(HOUR);
    bench.command(1, give(4999..5000, Order::Retry)).unwrap();
    bench.wait(HOUR);

    bench.restart(0, disk);
    bench.link(0, 1);
    bench.drain();
    let ledger = bench.hosts[1].node.ledger();
    let cancelled =
        (0..5000).filter(|&index| ledger.task(TaskId { plan, index }).unwrap().cancelled());
    assert!(cancelled.eq((0..4000).chain(4500..4999)));
    assert!(!bench.hosts[0].disk.contains_key(&RecordKey::Order));
}

#[test]
fn a_plan_is_known_whatever_the_order_of_its_variables() {
    let mut bench = Bench::new();
    let mut submit = |each: [(&str, u64); 2]| {
        let each = each.map(|(key, last)| (key.into(), Values::range(1, last))).into();
        let block = BlockDef { each, ..block("t/{k}", 1, &["raw"], false) };
        match bench.command(0, Command::Submit(plan(0..4, vec![block]))) {
            Ok(Reply::Submitted { plan, known_before, .. }) => Some((plan, known_before)),
            _ => None,
        }
    };
    let (id, _) = submit([("k", 2), ("i", 3)]).unwrap();
    assert_eq!(submit([("i", 3), ("k", 2)]), Some((id, true)));
    assert_eq!(submit([("i", 2), ("k", 3)]), None);
}

/// The landers keep a dataset that has been pinned on one. No rover has a link.
fn with_pinned_data() -> Bench {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(0, "raw/1", "one");
    pin(&mut bench, 0, true);
    bench.run_until(|_| false);
    (2..6).for_each(|rover| (0..rover).for_each(|peer| bench.cut(peer, rover)));
    bench
}

fn pin(bench: &mut Bench, at: usize, keep: bool) {
    bench.wait(HOUR);
    bench.command(at, Command::Pin { node: NodeId(1), names: vec!["raw/1".into()], keep }).unwrap();
    bench.drain();
}

fn set_wall(bench: &mut Bench, node: usize, wall: Millis) {
    bench.restart_with_wall(node, bench.hosts[node].disk.clone(), wall);
}

/// Lets all meet, and then releases the dataset.
fn outlives_a_release(mut bench: Bench) -> bool {
    bench.link_all();
    bench.wait(HOUR);
    bench.drain();
    bench.command(0, Command::Release { prefixes: vec!["raw/".into()], names: vec![] }).unwrap();
    !bench.run_until(|bench| bench.hosts.iter().all(|host| host.node.locate("raw/1").is_none()))
}

#[test]
fn an_unpin_under_a_fast_clock_ends_the_pin_before_it_and_not_the_one_after() {
    for (has_company, is_pinned_again) in
        [(false, true), (true, true), (false, false), (true, false)]
    {
        let mut bench = with_pinned_data();
        let wall = bench.now + 24 * HOUR;
        // The second start finds the wrong time on its disk too.
        for _ in 0..2 {
            set_wall(&mut bench, 5, wall);
            bench.wait(5 * HOUR);
        }
        if has_company {
            bench.link(4, 5);
            bench.drain();
        }
        pin(&mut bench, 5, false);
        if is_pinned_again {
            pin(&mut bench, 0, true);
        }
        assert_eq!(outlives_a_release(bench), is_pinned_again, "{has_company}");
    }
}

#[test]
fn an_unpin_ends_an_earlier_pin_across_a_cut_once_its_node_has_met_another() {
    for has_company in [false, true] {
        let mut bench = with_pinned_data();
        bench.restart(5, bench.hosts[5].disk.clone());
        if has_company {
            bench.link(4, 5);
            bench.drain();
        }
        pin(&mut bench, 0, true);
        pin(&mut bench, 5, false);
        assert_eq!(outlives_a_release(bench), !has_company);
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the pinned data is deleted")]
    fn a_pin_under_a_slow_clock_outranks_an_earlier_unpin() {
        let mut bench = with_pinned_data();
        let wall = bench.now - 3 * HOUR;
        pin(&mut bench, 0, false);
        set_wall(&mut bench, 5, wall);
        pin(&mut bench, 5, true);
        assert!(outlives_a_release(bench), "the pinned data is deleted");
    }

    #[test]
    #[should_panic(expected = "the pinned data is deleted")]
    fn a_later_pin_outranks_the_unpin_of_a_pin_under_a_fast_clock() {
        let mut bench = with_pinned_data();
        let wall = bench.now + 3 * HOUR;
        set_wall(&mut bench, 5, wall);
        pin(&mut bench, 5, true);
        pin(&mut bench, 5, false);
        pin(&mut bench, 0, true);
        assert!(outlives_a_release(bench), "the pinned data is deleted");
    }

    #[test]
    #[should_panic(expected = "the earlier order holds")]
    fn a_later_order_outranks_one_that_was_given_under_a_fast_clock() {
        let mut bench = Bench::new();
        let plan = bench.submit(0, &plan(0..4, vec![block("t", 1, &["raw"], false)]));
        let task = TaskId { plan, index: 0 };
        let give = |order| Command::Order { plan, tasks: vec![task.alone()], order };
        bench.link(0, 5);
        bench.drain();
        bench.restart_with_wall(5, bench.hosts[5].disk.clone(), bench.now + 3 * HOUR);
        bench.command(5, give(Order::Cancel)).unwrap();
        bench.wait(HOUR);
        bench.command(0, give(Order::Retry)).unwrap();
        bench.link(0, 5);
        bench.drain();
        let cell = bench.hosts[0].node.ledger().task(task).unwrap();
        assert!(!cell.cancelled(), "the earlier order holds");
    }
}
