//! A plan whose definition has come without its tokens.

use corvid_core::ids::{PlanId, TaskId};
use corvid_core::io::{Command, Order, SizeLimits};
use corvid_core::ledger::clocks::CLAIM_MARGIN;
use corvid_core::ledger::runs::Shared;
use corvid_core::ledger::{Header, Shard};
use corvid_core::plan::{BlockDef, PlanDef};
use corvid_core::record::Record;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND, SOL};

use crate::bench::{Bench, Disk, NODES};
use crate::{block, plan};

const MINTER: usize = 5;
const TASKS: u32 = 5;

fn survey(deadline: Millis) -> PlanDef {
    let blocks = [
        block("a", 2, &["raw/{i}"], false),
        block("b", 2, &["a/{i}"], false),
        block("bare", 1, &[], false),
    ];
    let near = Some(format!("node-{MINTER}"));
    plan(0..4, blocks.map(|it| BlockDef { near: near.clone(), deadline, ..it }).into())
}

fn has_tokens(bench: &Bench, node: usize, plan: PlanId) -> bool {
    let mut cells = bench.hosts[node].node.ledger().tasks(plan, 0..TASKS);
    cells.any(|(_, cell)| cell.token.is_some())
}

fn submit_with_small_parcels(bench: &mut Bench, def: &PlanDef) -> PlanId {
    bench.limits = SizeLimits { parcel_bytes: 1, ..SizeLimits::REAL };
    (0..NODES).for_each(|node| bench.restart(node, Disk::new()));
    bench.submit(MINTER, def)
}

/// Node 0 gets the definition, and the minter's only contact ends. Gives the end of its last lease.
fn cut_before_the_tokens(bench: &mut Bench, plan: PlanId) -> Millis {
    bench.link(MINTER, 0);
    while bench.hosts[0].node.inspect(0).plan(plan).is_none() {
        assert!(bench.deliver(0, MINTER) || bench.deliver(MINTER, 0));
    }
    bench.cut(MINTER, 0);
    assert!(!has_tokens(bench, 0, plan));
    bench.hosts[MINTER].jobs.clear();
    bench.put(2, "raw/1", "one");
    bench.put(2, "raw/2", "two");
    let cells = bench.hosts[MINTER].node.ledger().tasks(plan, 0..TASKS);
    let end_s = cells.map(|(_, cell)| cell.lease().unwrap().end_s).max().unwrap();
    Millis::from(end_s) * SECOND
}

/// The longer lease outlasts the time for which the clock of an ended start is kept.
#[test]
fn a_group_runs_it_once_the_unseen_leases_are_over_and_no_sooner() {
    for (deadline, step) in [(24 * HOUR, MINUTE), (60 * SOL, HOUR)] {
        let mut bench = Bench::new();
        let mut def = survey(deadline);
        def.blocks[1].runtime = deadline / 12;
        let plan = submit_with_small_parcels(&mut bench, &def);
        let end = cut_before_the_tokens(&mut bench, plan);
        // It is met once more, with a new start and an empty disk.
        bench.wait(step);
        bench.restart(MINTER, Disk::new());
        bench.link(MINTER, 0);
        bench.drain();
        bench.cut(MINTER, 0);
        for round in 2..(end + CLAIM_MARGIN).div_ceil(step) {
            if round % 20 == 0 {
                (0..MINTER).for_each(|node| bench.restart(node, bench.hosts[node].disk.clone()));
            }
            bench.link_among(0..MINTER);
            bench.wait(step);
            bench.drain();
            assert!(!(0..MINTER).any(|node| has_tokens(&bench, node, plan)));
        }
        assert!(bench.runs.is_empty());
        assert!(
            bench.run_until(|it| it.accepted.len() == TASKS as usize),
            "it waits for the minter"
        );
    }
}

#[test]
fn a_real_token_replaces_a_presumed_one() {
    let mut bench = Bench::new();
    let waiting = BlockDef { near: Some("node-3".into()), ..block("t", 1, &["never"], false) };
    let plan = submit_with_small_parcels(&mut bench, &plan(0..4, vec![waiting]));
    cut_before_the_tokens(&mut bench, plan);
    let token = |bench: &Bench, node: usize| {
        bench.hosts[node].node.ledger().task(TaskId { plan, index: 0 }).unwrap().token
    };
    let real = token(&bench, MINTER);
    assert!(bench.run_until(|it| has_tokens(it, 0, plan)));
    bench.link(0, MINTER);
    bench.drain();
    assert_eq!([token(&bench, 0), token(&bench, MINTER)], [real; 2]);
}

#[test]
fn in_a_large_fleet_the_inputs_keepers_take_the_plan_up_once_its_minter_is_silent() {
    let mut bench = Bench::in_a_large_fleet();
    let def = PlanDef { blocks: survey(3 * HOUR).blocks, ..plan(5..7, Vec::new()) };
    let plan = bench.submit(MINTER, &def);
    // This is all that reaches a node which has met none of the plan's homes, witnesses and holders.
    let mut disk = bench.hosts[MINTER].disk.clone();
    disk.retain(|_, record| super::defines_a_plan(record));
    bench.restart(2, disk);
    bench.put(2, "raw/1", "one");
    bench.put(2, "raw/2", "two");
    bench.link(2, 3);
    assert!(bench.run_until(|it| it.now >= 47 * HOUR));
    assert!(!has_tokens(&bench, 2, plan));
    let has_run = |bench: &Bench, index| bench.runs.keys().any(|it| it.0 == TaskId { plan, index });
    assert!(bench.run_until(|it| (0..TASKS).all(|index| has_run(it, index))));
}

#[test]
fn in_a_large_fleet_a_node_that_only_follows_a_distant_plan_presumes_nothing() {
    let mut bench = Bench::in_a_large_fleet();
    let distant = bench.submit(MINTER, &plan(5..7, vec![block("bare", 1, &[], false)]));
    let mut disk = bench.hosts[MINTER].disk.clone();
    disk.retain(|_, record| super::defines_a_plan(record));
    bench.restart(2, disk);
    bench.link(2, 3);
    let reader = plan(2..4, vec![block("reader", 1, &["bare/{i}"], false)]);
    bench.submit(2, &PlanDef { name: "reader".into(), ..reader });
    assert!(bench.run_until(|it| it.now >= 47 * HOUR));
    assert!(!has_tokens(&bench, 2, distant));
    assert!(bench.runs.is_empty());
}

#[test]
fn tasks_that_were_cancelled_before_the_plan_left_its_minter_never_run() {
    let mut bench = Bench::new();
    let plan = submit_with_small_parcels(&mut bench, &survey(3 * HOUR));
    let tasks = std::iter::once(0..TASKS).collect();
    bench.command(MINTER, Command::Order { plan, tasks, order: Order::Cancel }).unwrap();
    cut_before_the_tokens(&mut bench, plan);
    bench.link_among(0..MINTER);
    assert!(!bench.run_until(|it| !it.runs.is_empty()), "cancelled tasks run");
}

#[test]
#[should_panic(expected = "it needs its tokens")]
fn a_group_runs_a_plan_of_release_0_4_0_without_its_tokens() {
    let mut bench = Bench::new();
    bench.submit(MINTER, &survey(3 * HOUR));
    let mut disk = bench.hosts[MINTER].disk.clone();
    disk.retain(|_, record| super::defines_a_plan(record));
    for record in disk.values_mut() {
        if let Record::Shard(_, Shard::Header(header)) = record {
            *header = Shared::new(Header { leases: Default::default(), ..Header::clone(header) });
        }
    }
    bench.restart(0, disk);
    bench.link_among(0..MINTER);
    assert!(bench.run_until(|it| !it.runs.is_empty()), "it needs its tokens");
}
