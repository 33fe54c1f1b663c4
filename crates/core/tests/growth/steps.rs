//! No step of a node grows with the plan that an order is for, on that node, on a peer or at a start.
//!
//! A step is weighed by how often it allocates, which counts every name that it spells out.

use corvid_core::ids::{PlanId, TaskId};
use corvid_core::io::{Command, Order};
use corvid_core::plan::{BlockDef, BlockKey, Output};
use corvid_core::time::{HOUR, MINUTE};

use crate::bench::{Bench, Disk, NODES};
use crate::{allocated, block, check_growth, plan, seal};

const STEP_TASKS: u32 = 2_000;

struct Play {
    bench: Bench,
    plan: PlanId,
    size: u64,
    longest: u64,
}

impl Play {
    /// The first node holds all tokens, and the second follows it.
    fn new(size: u64, blocks: Vec<BlockDef>) -> Self {
        let mut bench = Bench::new();
        (bench.limits.step_tasks, bench.slow_jobs) = (STEP_TASKS, true);
        (0..NODES).for_each(|node| bench.restart(node, Disk::new()));
        bench.link(0, 1);
        bench.drain();
        let mut play = Self { bench, plan: PlanId([0; 8]), size, longest: 0 };
        play.plan = play.step(|bench| bench.submit(0, &plan(blocks)));
        play.rest();
        play
    }

    fn step<T>(&mut self, work: impl FnOnce(&mut Bench) -> T) -> T {
        let mut outcome = None;
        let cost = allocated(|| outcome = Some(work(&mut self.bench)));
        self.longest = self.longest.max(cost.allocations as u64);
        outcome.unwrap()
    }

    /// Takes enough steps to work off all that was put off, and then a round of chores.
    fn rest(&mut self) {
        let steps = 10 * self.size / u64::from(STEP_TASKS);
        for span in (0..steps).map(|_| 1).chain([10 * MINUTE, 1]) {
            self.step(|bench| bench.wait(span));
            while self.step(|it| it.deliver(0, 1)) | self.step(|it| it.deliver(1, 0)) {}
        }
    }

    fn order(&mut self, order: Order) {
        let (plan, tasks) = (self.plan, std::iter::once(0..self.size as u32).collect());
        self.step(|bench| bench.command(0, Command::Order { plan, tasks, order }).unwrap());
        self.rest();
    }

    fn seal(&mut self, prefix: &str) {
        self.step(|bench| seal(bench, prefix.into()));
        self.rest();
    }

    fn restart(&mut self) {
        let disk = self.bench.hosts[0].disk.clone();
        self.step(|bench| bench.restart(0, disk));
        self.bench.link(0, 1);
        self.rest();
    }

    fn is_all_skipped(&self) -> bool {
        let ledgers = [0, 1].map(|node| self.bench.hosts[node].node.ledger());
        ledgers.iter().all(|it| it.all_tasks(self.plan, 0..2 * self.size as u32, |it| it.skipped()))
    }
}

fn chain(size: u64) -> Vec<BlockDef> {
    vec![block("mesh", size, &["raw/{i}", "lib/gain"]), block("tile", size, &["mesh/{i}"])]
}

/// Weighs the steps of `play`, and of a start after it.
#[track_caller]
fn check_steps(blocks: fn(u64) -> Vec<BlockDef>, play: impl Fn(&mut Play)) {
    check_growth(2 * u64::from(STEP_TASKS), 3, |size| {
        let mut it = Play::new(size, blocks(size));
        it.longest = 0;
        play(&mut it);
        it.restart();
        it.longest
    });
}

#[test]
#[should_panic(expected = "at ten times that")]
fn known_issue_a_submission_places_all_its_tasks_in_one_step() {
    check_growth(2 * u64::from(STEP_TASKS), 3, |size| Play::new(size, chain(size)).longest);
}

#[test]
fn of_a_cancel_and_a_retry() {
    check_steps(chain, |it| [Order::Cancel, Order::Retry].into_iter().for_each(|o| it.order(o)));
}

#[test]
fn of_amendments() {
    let orders = [Order::Priority(9), Order::Deadline(2 * HOUR)];
    check_steps(chain, |it| orders.iter().for_each(|order| it.order(order.clone())));
}

/// Here it is the number of outputs that grows.
#[test]
fn of_tasks_with_many_outputs() {
    let longest = |count: u8| {
        let names = Vec::from_iter((0..count).map(|it| format!("o{it}")));
        let output = |(own, name): (u8, &String)| BlockDef {
            name: format!("mesh/{{i}}/{name}"),
            keys: [BlockKey::Output(Output {
                names: names.clone(),
                own,
                file: name.clone(),
                on_request: false,
            })]
            .into(),
            ..block("mesh", 128, &[])
        };
        let one = Vec::from_iter((0..).zip(&names).map(output));
        let renamed = |k: u32| {
            one.iter().map(move |it| BlockDef { name: format!("{k}/{}", it.name), ..it.clone() })
        };
        let mut play = Play::new(40_000, (0..64 / u32::from(count)).flat_map(renamed).collect());
        (play.longest, play.size) = (0, 64 * 128);
        play.order(Order::Priority(9));
        play.longest
    };
    let _turn = crate::take_turn();
    let [few, many] = [2, 16].map(longest);
    assert!(many <= few, "{few} with 2 outputs, and {many} with 16");
}

#[test]
fn of_a_withdrawal() {
    check_steps(chain, |it| it.order(Order::Withdraw { reason: "-".into(), successor: None }));
}

#[test]
fn of_a_shared_input_that_comes() {
    check_steps(chain, |it| {
        it.step(|bench| bench.put(0, "lib/gain", "gain"));
        it.rest();
    });
}

#[test]
fn of_a_release() {
    check_steps(chain, |it| {
        let release = Command::Release { prefixes: vec!["raw/".into()], names: Vec::new() };
        it.step(|bench| bench.command(0, release).unwrap());
        it.rest();
    });
}

#[test]
fn of_a_seal_that_leaves_out_an_input_of_each_task() {
    check_steps(chain, |it| {
        it.seal("raw/");
        assert!(it.is_all_skipped());
    });
}

#[test]
fn of_the_same_under_rows() {
    let rows = |size| {
        let row = |name: &str, input: &str, i| {
            block(&format!("{name}/{i}"), 1, &[&format!("{input}/{i}/1")])
        };
        let meshes = (1..=size).map(|i| row("mesh", "raw", i));
        meshes.chain((1..=size).map(|i| row("tile", "mesh", i))).collect()
    };
    check_steps(rows, |it| {
        it.seal("raw/");
        assert!(it.is_all_skipped());
    });
}

#[test]
fn of_a_seal_that_leaves_out_the_input_that_all_share() {
    check_steps(chain, |it| {
        it.seal("lib/");
        assert!(it.is_all_skipped());
    });
}

#[test]
#[should_panic(expected = "at ten times that")]
fn known_issue_a_step_goes_through_all_inputs_of_a_wide_gather() {
    let gather =
        |size| vec![BlockDef { gather: true, ..block("all", 1, &[&format!("raw/{{1..{size}}}")]) }];
    check_steps(gather, |it| {
        it.seal("raw/");
        let task = TaskId { plan: it.plan, index: 0 };
        assert!(it.bench.hosts[1].node.ledger().task(task).unwrap().skipped());
    });
}
