//! Orders for a file that has become two plans, under two versions of its kind.

use std::ops::Range;
use std::sync::Arc;

use corvid_core::ids::{PlanId, TaskId};
use corvid_core::io::{Command, Order};
use corvid_core::plan::{BlockDef, Values};

use crate::bench::{Bench, KIND, NODES};
use crate::{block, plan};

/// The plan of the witnesses' side, and that of node 5. The tasks read `raw/1` and `raw/2`.
fn apart() -> (Bench, [PlanId; 2]) {
    let mut bench = Bench::new();
    let plans = [(0..5, "1"), (5..NODES, "2")].map(|(nodes, version)| {
        Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap().version = version.into();
        nodes.clone().for_each(|node| bench.restart(node, bench.hosts[node].disk.clone()));
        let tasks = BlockDef { kind_version: version.into(), ..block("t", 2, &["raw/{i}"], false) };
        bench.submit(nodes.start, &plan(0..4, vec![tasks]))
    });
    (bench, plans)
}

fn give(bench: &mut Bench, plan: PlanId, tasks: Range<u32>, order: Order) {
    bench.command(5, Command::Order { plan, tasks: vec![tasks], order }).unwrap();
}

fn runs(bench: &mut Bench, plan: PlanId, index: u32) -> bool {
    bench.put(0, &format!("raw/{}", index + 1), "go");
    bench.run_until(|it| it.finals.contains(&TaskId { plan, index }))
}

fn meet(bench: &mut Bench) {
    bench.link_all();
    bench.run_until(|_| false);
}

#[test]
fn an_order_for_the_losing_id_of_a_file_reaches_the_plan_that_wins() {
    let (mut bench, [winner, loser]) = apart();
    give(&mut bench, loser, 1..2, Order::Cancel);
    give(&mut bench, loser, 1..2, Order::Priority(9));
    bench.link_among(0..5);
    assert!(runs(&mut bench, winner, 0));
    meet(&mut bench);
    assert_eq!(bench.hosts[5].node.inspect(0).plans_named("plan"), [winner]);
    assert!(!runs(&mut bench, winner, 1), "the cancel stays with the plan that lost");
    let cell = bench.hosts[0].node.ledger().task(TaskId { plan: winner, index: 1 }).unwrap();
    assert_eq!(cell.orders.as_ref().unwrap().priority.unwrap().1, 9);
    give(&mut bench, winner, 1..2, Order::Retry);
    assert!(runs(&mut bench, winner, 1));
}

#[test]
fn a_planner_who_sees_both_ids_cancels_one_alone_and_an_earlier_cancel_stands() {
    for is_interrupted in [false, true] {
        let (mut bench, [chosen, other]) = apart();
        give(&mut bench, other, 1..2, Order::Cancel);
        meet(&mut bench);
        if is_interrupted {
            let (tasks, order) = (std::iter::once(0..2).collect(), Order::Cancel);
            bench.command(5, Command::BeginOrder { plan: other, tasks, order }).unwrap();
        } else {
            give(&mut bench, other, 0..2, Order::Cancel);
        }
        bench.restart(5, bench.hosts[5].disk.clone());
        meet(&mut bench);
        assert!(runs(&mut bench, chosen, 0), "both are cancelled");
        assert!(!runs(&mut bench, chosen, 1), "the cancel stays with the plan that lost");
    }
}

/// One file, whose `each` keys are in another order on node 5. That cancels `t/1/2`.
#[test]
fn a_file_with_reordered_keys_is_one_plan_and_its_orders_go_by_name() {
    let mut bench = Bench::new();
    let [winner, loser] = [(0, ["i", "j"]), (5, ["j", "i"])].map(|(node, keys)| {
        let each = keys.map(|key| (key.into(), Values::range(1, 2))).into();
        let tasks = BlockDef { name: "t/{i}/{j}".into(), each, ..block("", 1, &["raw"], false) };
        bench.submit(node, &plan(0..4, vec![tasks]))
    });
    let index = bench.hosts[5].node.inspect(0).producer("t/1/2").unwrap().index;
    give(&mut bench, loser, index..index + 1, Order::Cancel);
    meet(&mut bench);
    bench.put(0, "raw", "go");
    meet(&mut bench);
    let node = bench.hosts[0].node.inspect(0);
    let name = |task: &TaskId| node.plan(task.plan).unwrap().name(task.index);
    let mut accepted = Vec::from_iter(bench.accepted.keys().map(name));
    accepted.sort();
    assert_ne!(winner, loser);
    assert_eq!(accepted, ["t/1/1", "t/2/1", "t/2/2"], "the file is two plans");
}

#[test]
fn a_cancel_for_the_losing_id_reaches_a_revision_of_the_winner() {
    let (mut bench, [winner, loser]) = apart();
    give(&mut bench, loser, 1..2, Order::Cancel);
    bench.link_among(0..5);
    assert!(runs(&mut bench, winner, 0));
    let mut file = bench.hosts[0].node.inspect(0).plan(winner).unwrap().def().clone();
    file.blocks[0].args.push("other".into());
    bench.hosts[0].node.revise(bench.now, winner, file).unwrap();
    meet(&mut bench);
    let revision = bench.hosts[0].node.inspect(0).plans_named("plan@r1")[0];
    assert!(!runs(&mut bench, revision, 1), "the cancel stays with the plan that lost");
    give(&mut bench, revision, 1..2, Order::Retry);
    assert!(runs(&mut bench, revision, 1));
}

/// Node 5 gives the order, which reaches the winner, and then revises the plan that it has not heard to have lost.
fn revised_after(order: Order) -> (Bench, PlanId) {
    let (mut bench, [winner, loser]) = apart();
    give(&mut bench, loser, 1..2, order);
    bench.link(4, 5);
    bench.run_until(|_| false);
    bench.cut(4, 5);
    bench.link_among(0..4);
    assert!(runs(&mut bench, winner, 0));
    bench.link(0, 4);
    bench.run_until(|_| false);
    let mut file = bench.hosts[5].node.inspect(0).plan(loser).unwrap().def().clone();
    file.blocks[0].args.push("other".into());
    bench.hosts[5].node.revise(bench.now, loser, file).unwrap();
    meet(&mut bench);
    let revision = bench.hosts[0].node.inspect(0).plans_named("plan@r1")[0];
    (bench, revision)
}

#[test]
fn a_cancel_for_the_losing_id_does_not_stop_a_later_revision_of_it() {
    let (mut bench, revision) = revised_after(Order::Cancel);
    assert!(runs(&mut bench, revision, 1), "the cancel comes back from the winner");
}

#[test]
fn nor_does_an_earlier_amendment_override_that_revision() {
    let (bench, plan) = revised_after(Order::Priority(9));
    let cell = bench.hosts[0].node.ledger().task(TaskId { plan, index: 1 }).unwrap();
    assert_eq!(cell.orders.as_ref().and_then(|it| it.priority), None);
}
