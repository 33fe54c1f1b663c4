//! What a planner's calls come to when they are cut short, repeated, or given apart under wrong clocks.

mod rivals;

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::{Command, Order, Reply};
use corvid_core::plan::{BlockDef, PlanKey, Repeat, StandingId, Values};
use corvid_core::record::RecordKey;
use corvid_core::time::{HOUR, MINUTE, Millis, SOL};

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
    for rover in 2..6 {
        for peer in 0..rover {
            bench.cut(peer, rover);
        }
    }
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
fn an_unpin_across_a_cut_ends_just_the_pins_that_its_node_had_heard_of() {
    for (has_company, is_pinned_again) in
        [(false, true), (true, true), (false, false), (true, false)]
    {
        let mut bench = with_pinned_data();
        bench.restart(5, bench.hosts[5].disk.clone());
        if has_company {
            bench.link(4, 5);
            bench.drain();
        }
        if is_pinned_again {
            pin(&mut bench, 0, true);
        }
        pin(&mut bench, 5, false);
        assert_eq!(outlives_a_release(bench), is_pinned_again, "{has_company}");
    }
}

#[test]
fn a_pin_under_a_slow_clock_outranks_an_earlier_unpin() {
    let mut bench = with_pinned_data();
    let wall = bench.now - 3 * HOUR;
    pin(&mut bench, 0, false);
    set_wall(&mut bench, 5, wall);
    pin(&mut bench, 5, true);
    assert!(outlives_a_release(bench), "the pinned data is deleted");
}

#[test]
fn a_later_pin_outranks_the_unpin_of_a_pin_under_a_fast_clock() {
    let mut bench = with_pinned_data();
    let wall = bench.now + 3 * HOUR;
    set_wall(&mut bench, 5, wall);
    pin(&mut bench, 5, true);
    pin(&mut bench, 5, false);
    pin(&mut bench, 0, true);
    assert!(outlives_a_release(bench), "the pinned data is deleted");
}

/// Nodes 0 and 5 have a plan of one task, or a standing one, and are then apart. Node 5's clock is fast.
struct Apart {
    bench: Bench,
    task: TaskId,
    repeats: bool,
}

impl Apart {
    fn new(repeats: bool) -> Self {
        let mut bench = Bench::new();
        let mut def = plan(0..4, vec![block("t/{sol}", 1, &["raw"], false)]);
        def.blocks[0].each.push(("sol".into(), Values::range(0, 0)));
        if repeats {
            def.keys = [PlanKey::Repeat(Repeat {
                standing: STANDING,
                name: "t".into(),
                variable: "sol".into(),
                number: 0,
                first: 0,
                last: None,
                period: SOL,
                start: None,
            })]
            .into();
        }
        let task = TaskId { plan: bench.submit(0, &def), index: 0 };
        let mut apart = Self { bench, task, repeats };
        apart.meet();
        let wall = apart.bench.now + 3 * HOUR;
        set_wall(&mut apart.bench, 5, wall);
        apart
    }

    fn give(&mut self, at: usize, order: Order) {
        let (plan, tasks) = (self.task.plan, vec![self.task.alone()]);
        let command = match self.repeats {
            true => Command::OrderRepeats { plan, numbers: 0..=99, tasks, orders: vec![order] },
            false => Command::Order { plan, tasks, order },
        };
        self.bench.wait(10 * MINUTE);
        self.bench.command(at, command).unwrap();
    }

    /// Tells whether the task is then cancelled, and how many cancels `status` calls overridden.
    fn meet(&mut self) -> (bool, u32) {
        self.bench.link(0, 5);
        self.bench.drain();
        self.bench.cut(0, 5);
        let [first, second] = [0, 5].map(|at| {
            let node = &self.bench.hosts[at].node;
            let is_cancelled = node.ledger().task(self.task).unwrap().cancelled();
            let is_called_off = node.ledger().standing_orders(STANDING).called_off(1).contains(&50);
            assert_eq!(is_called_off, is_cancelled && self.repeats);
            let plan = node.inspect(self.bench.now).plan_state(self.task.plan).unwrap();
            (is_cancelled, plan.progress().overridden)
        });
        assert_eq!(first, second);
        first
    }
}

const STANDING: StandingId = [1; 8];

#[test]
fn a_later_order_outranks_one_that_was_given_under_a_fast_clock() {
    for repeats in [false, true] {
        let mut apart = Apart::new(repeats);
        apart.give(5, Order::Cancel);
        apart.give(0, Order::Retry);
        assert_eq!(apart.meet(), (false, 1), "the earlier order holds");
    }
}

#[test]
fn a_cancel_overrides_just_the_retries_that_its_node_had_heard_of() {
    for (repeats, retrier, canceller) in [(false, 0, 5), (false, 5, 0), (true, 0, 5), (true, 5, 0)]
    {
        let mut apart = Apart::new(repeats);
        apart.give(canceller, Order::Cancel);
        assert_eq!(apart.meet(), (true, 0));
        apart.give(retrier, Order::Retry);
        assert_eq!(apart.meet(), (false, 0));
        apart.give(canceller, Order::Cancel);
        assert_eq!(apart.meet(), (true, 0));
        apart.give(retrier, Order::Retry);
        apart.give(canceller, Order::Cancel);
        assert_eq!(apart.meet(), (false, 1));
        apart.give(canceller, Order::Cancel);
        assert_eq!(apart.meet(), (true, 0));
    }
}

#[test]
fn a_retry_on_a_restored_disk_outranks_the_cancel_that_the_disk_forgot() {
    for repeats in [false, true] {
        let mut apart = Apart::new(repeats);
        let backup = apart.bench.hosts[5].disk.clone();
        apart.give(5, Order::Retry);
        apart.give(5, Order::Cancel);
        assert_eq!(apart.meet(), (true, 0));
        apart.bench.restart(5, backup);
        apart.give(5, Order::Retry);
        assert_eq!(apart.meet(), (false, 1));
    }
}

#[test]
fn each_pause_of_a_standing_plan_names_only_the_retry_before_it() {
    let mut apart = Apart::new(true);
    for order in (0..20).flat_map(|_| [Order::Retry, Order::Cancel]) {
        apart.bench.restart(0, apart.bench.hosts[0].disk.clone());
        apart.give(0, order);
    }
    assert_eq!(apart.meet(), (true, 0));
    assert_eq!(apart.bench.hosts[0].node.ledger().standing_orders(STANDING).range_count(), 40);
}

#[test]
fn a_node_that_has_not_heard_of_a_cancel_confirms_no_retry_that_comes_too_late() {
    let mut apart = Apart::new(true);
    let (plan, tasks) = (apart.task.plan, vec![apart.task.alone()]);
    let give = |order| Command::OrderRepeats {
        plan,
        numbers: 8..=8,
        tasks: tasks.clone(),
        orders: vec![order],
    };
    apart.bench.command(0, give(Order::Cancel)).unwrap();
    apart.bench.wait(10 * SOL);
    let refusal = apart.bench.command(5, give(Order::Retry)).unwrap_err();
    assert!(refusal.to_string().contains("its period is over"), "{refusal}");
}
