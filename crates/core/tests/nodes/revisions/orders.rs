//! Orders that meet a revision.

use corvid_core::ledger::runs::Runs;
use corvid_core::ledger::task::{Orders, TaskCell};
use corvid_core::ledger::undoing::{OrderId, Stops};
use corvid_core::ledger::{BatchId, Shard, ShardKey};
use corvid_core::plan::{Draft, Repeat};
use corvid_core::record::Record;

use super::*;

fn waiting(word: &str) -> PlanDef {
    small("p", &[("mesh", word, &["raw/none"])])
}

fn stages(bench: &Bench, task: TaskId) -> [Stage; NODES] {
    std::array::from_fn(|node| bench.hosts[node].node.inspect(0).stage(task))
}

#[test]
fn no_retry_starts_a_replaced_task() {
    for (node, of_repeats) in [(0, true), (1, true), (0, false), (1, false)] {
        let mut bench = Bench::new();
        let fleet = bench.fleet.clone();
        let daily = |word| {
            let repeat = Repeat { variable: "sol".into(), period: 24 * HOUR, ..Repeat::default() };
            let blocks = small("", &[("mesh/{sol}", word, &["raw/none"])]).blocks;
            let plan = Draft::from_iter(blocks).into_standing("p".into(), vec![], repeat, &fleet);
            plan.unwrap().def().clone()
        };
        let plan = bench.submit(0, &daily("wrong"));
        meet(&mut bench);
        revise(&mut bench, 0, plan, daily("right")).unwrap();
        if of_repeats {
            let (tasks, orders) = (std::iter::once(0..1).collect(), vec![Order::Retry]);
            let retry = Command::OrderRepeats { plan, numbers: 0..=u32::MAX, tasks, orders };
            bench.command(node, retry).unwrap();
        } else {
            order(&mut bench, node, plan, Order::Retry);
        }
        meet(&mut bench);
        assert_eq!(stages(&bench, TaskId { plan, index: 0 }), [Stage::Cancelled; NODES]);
        assert_eq!(latest(&bench, plan)[0].stage, Stage::Waiting);
    }
}

#[test]
fn an_order_that_crosses_revisions_reaches_the_task_that_stands() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &waiting("1"));
    let q = bench.submit(1, &small("q", &[("map", "", &["mesh"])]));
    meet(&mut bench);
    for (plan, word) in [(p, "2"), (q, "3")] {
        order(&mut bench, 1, plan, Order::Cancel);
        order(&mut bench, 1, plan, Order::Priority(9));
        revise(&mut bench, 0, p, waiting(word)).unwrap();
    }
    meet(&mut bench);
    for task in [p, q].map(|plan| latest(&bench, plan)[0].task) {
        assert_eq!(stages(&bench, task), [Stage::Cancelled; NODES]);
        let orders = bench.hosts[2].node.ledger().task(task).unwrap().orders.clone();
        assert_eq!(orders.unwrap().priority.unwrap().1, 9);
        let (plan, tasks) = (task.plan, vec![task.alone()]);
        bench.command(0, Command::Order { plan, tasks, order: Order::Retry }).unwrap();
        bench.restart(1, bench.hosts[1].disk.clone());
        meet(&mut bench);
        assert_eq!(stages(&bench, task), [Stage::Waiting; NODES]);
    }
}

#[test]
fn a_file_overrides_the_orders_that_its_node_has_heard_of() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &waiting("1"));
    order(&mut bench, 0, p, Order::Cancel);
    order(&mut bench, 0, p, Order::Priority(9));
    meet(&mut bench);
    revise(&mut bench, 1, p, waiting("1")).unwrap();
    meet(&mut bench);
    let cell = bench.hosts[0].node.ledger().task(latest(&bench, p)[0].task).unwrap();
    assert!(!cell.cancelled() && cell.orders.as_ref().is_none_or(|it| it.priority.is_none()));
}

#[test]
fn a_withdrawn_result_runs_again_though_a_cancel_came_too_late_for_it() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &waiting("1"));
    meet(&mut bench);
    order(&mut bench, 0, p, Order::Cancel);
    bench.link_among(1..NODES);
    bench.put(2, "raw/none", "frame");
    assert!(bench.run_until(|it| !it.accepted.is_empty()));
    meet(&mut bench);
    order(&mut bench, 0, p, Order::Withdraw { reason: "dust".into(), successor: None });
    assert_eq!(revise(&mut bench, 0, p, waiting("1")), Ok([0, 1, 0]));
}

#[test]
fn a_cancel_reaches_the_successor_of_a_task_that_was_accepted_meanwhile() {
    for is_heard_first in [false, true] {
        let mut bench = Bench::new();
        let p = bench.submit(0, &waiting("1"));
        meet(&mut bench);
        order(&mut bench, 0, p, Order::Cancel);
        bench.link_among(1..NODES);
        bench.put(2, "raw/none", "frame");
        assert!(bench.run_until(|it| !it.accepted.is_empty()));
        if is_heard_first {
            meet(&mut bench);
        }
        revise(&mut bench, 1, p, small("p", &[("mesh", "2", &["raw/later"])])).unwrap();
        meet(&mut bench);
        let stage = if is_heard_first { Stage::Waiting } else { Stage::Cancelled };
        assert_eq!(stages(&bench, latest(&bench, p)[0].task), [stage; NODES]);
        assert_eq!(stages(&bench, TaskId { plan: p, index: 0 }), [Stage::Accepted; NODES]);
    }
}

#[test]
fn the_cancel_by_which_an_earlier_release_replaced_a_task_does_not_stop_its_successor() {
    let mut bench = Bench::new();
    let plan = bench.submit(0, &waiting("1"));
    meet(&mut bench);
    let id = OrderId { number: 1, ..bench.hosts[1].node.next_order() };
    let cell = TaskCell::of_orders(Orders { stops: Stops::cancel(id, []), ..Orders::default() });
    let key = ShardKey::Tasks(BatchId { plan, number: 0 });
    let record = Record::Shard(key, Shard::Tasks(Runs::single(0..1, cell).into()));
    bench.restart(1, [(record.key(), record)].into());
    revise(&mut bench, 0, plan, waiting("2")).unwrap();
    meet(&mut bench);
    let replaced = bench.hosts[0].node.ledger().task(TaskId { plan, index: 0 }).unwrap();
    assert!(replaced.orders.as_ref().unwrap().stops.has_cancel(id));
    assert_eq!(stages(&bench, latest(&bench, plan)[0].task), [Stage::Waiting; NODES]);
}

#[test]
fn a_retry_that_crosses_a_revision_of_an_earlier_release_revives_no_replaced_task() {
    let mut bench = Bench::new();
    let plan = bench.submit(0, &waiting("1"));
    meet(&mut bench);
    order(&mut bench, 1, plan, Order::Retry);
    revise(&mut bench, 0, plan, waiting("2")).unwrap();
    bench.wait(MINUTE);
    let id = OrderId { number: 1, ..bench.hosts[0].node.next_order() };
    let cell = TaskCell::of_orders(Orders { stops: Stops::cancel(id, []), ..Orders::default() });
    let key = ShardKey::Tasks(BatchId { plan, number: 0 });
    let record = Record::Shard(key, Shard::Tasks(Runs::single(0..1, cell).into()));
    let mut disk = bench.hosts[0].disk.clone();
    disk.retain(|_, it| matches!(it, Record::Shard(..)));
    disk.insert(record.key(), record);
    bench.restart(0, disk);
    meet(&mut bench);
    assert_ne!(latest(&bench, plan)[0].task.plan, plan);
    assert_eq!(stages(&bench, TaskId { plan, index: 0 }), [Stage::Cancelled; NODES]);
}

/// Node 1 has the tokens that a revision has replaced, and nothing else of it.
fn behind_a_revision() -> (Bench, PlanId) {
    let mut bench = Bench::new();
    let plan = bench.submit(0, &waiting("1"));
    meet(&mut bench);
    revise(&mut bench, 0, plan, waiting("2")).unwrap();
    bench.wait(MINUTE);
    let batch = BatchId { plan, number: 0 };
    let tokens = Shard::Tasks(bench.hosts[0].node.ledger().batch(batch).unwrap().clone());
    let (record, mut disk) =
        (Record::Shard(ShardKey::Tasks(batch), tokens), bench.hosts[1].disk.clone());
    disk.insert(record.key(), record);
    bench.restart(1, disk);
    (bench, plan)
}

#[test]
fn orders_reach_a_revision_of_which_only_the_tokens_have_come() {
    for is_retried in [false, true] {
        let (mut bench, plan) = behind_a_revision();
        let changes = |bench: &Bench, order| {
            let state = bench.hosts[1].node.inspect(0).plan_state(plan).unwrap();
            state.changes(&[state.all()], &order)
        };
        assert_eq!(changes(&bench, Order::Cancel), (1, 0));
        order(&mut bench, 1, plan, Order::Cancel);
        order(&mut bench, 1, plan, Order::Priority(9));
        assert_eq!([Order::Cancel, Order::Retry].map(|it| changes(&bench, it).0), [0, 1]);
        if is_retried {
            order(&mut bench, 1, plan, Order::Retry);
        }
        meet(&mut bench);
        let task = latest(&bench, plan)[0].task;
        let stage = if is_retried { Stage::Waiting } else { Stage::Cancelled };
        assert_eq!(stages(&bench, task), [stage; NODES]);
        assert_eq!(stages(&bench, TaskId { plan, index: 0 }), [Stage::Cancelled; NODES]);
        let orders = bench.hosts[2].node.ledger().task(task).unwrap().orders.clone();
        assert_eq!(orders.unwrap().priority.unwrap().1, 9);
    }
}

#[test]
fn replaced_tasks_do_not_pass_for_the_latest_while_their_revision_is_on_its_way() {
    let (mut bench, plan) = behind_a_revision();
    let is_awaited = |it: &Bench| {
        let node = it.hosts[1].node.inspect(0);
        let latest = node.kin(plan, None).unwrap().latest_by_plan().unwrap();
        latest.iter().any(|(&plan, tasks)| node.is_any_replaced(plan, tasks))
    };
    assert!(is_awaited(&bench));
    meet(&mut bench);
    assert!(!is_awaited(&bench));
}
