//! What a planner's calls come to when they are cut short, or repeated.

use corvid_core::ids::TaskId;
use corvid_core::io::{Command, Order, Reply};
use corvid_core::plan::{BlockDef, Values};
use corvid_core::record::RecordKey;
use corvid_core::time::HOUR;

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

mod known_issues {
    use super::*;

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
