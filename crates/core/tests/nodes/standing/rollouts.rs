//! A standing plan's file is submitted on both sides of a rollout.

use std::sync::Arc;

use corvid_core::ids::PlanId;
use corvid_core::ledger::runs::Shared;
use corvid_core::ledger::standing::{Setting, StandingOrder, StandingOrders};
use corvid_core::ledger::undoing::OrderId;
use corvid_core::ledger::{Shard, ShardKey};
use corvid_core::record::Record;

use super::*;
use crate::bench::KIND;

fn submitted_twice() -> (Bench, [PlanId; 2]) {
    let mut bench = Bench::new();
    let plans = [(0, "1"), (1, "2")].map(|(node, version)| {
        Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap().version = version.into();
        for it in (node..NODES).step_by(2) {
            bench.restart(it, bench.hosts[it].disk.clone());
        }
        let task = BlockDef { kind_version: version.into(), ..block("m/{sol}", 1, &[], false) };
        let def = standing(&bench, "daily", [task].into_iter()).def().clone();
        bench.submit(node, &def)
    });
    (bench, plans)
}

#[test]
fn a_file_that_is_submitted_with_two_versions_is_one_standing_plan() {
    for (node, is_cut) in [(0, false), (0, true), (1, true)] {
        let (mut bench, plans) = submitted_twice();
        if !is_cut {
            bench.link_all();
            assert!(bench.run_until(|it| !it.finals.is_empty()));
        }
        let give = |bench: &mut Bench, node: usize, first, order| {
            let (tasks, orders) = (std::iter::once(0..1).collect(), vec![order]);
            let (plan, numbers) = (plans[node], first..=u32::MAX);
            bench.command(node, Command::OrderRepeats { plan, numbers, tasks, orders }).unwrap();
            bench.link_all();
            bench.run_until(|_| false);
        };
        give(&mut bench, node, 13, Order::Cancel);
        bench.restart(1, bench.hosts[1].disk.clone());
        for view in bench.hosts.iter().map(|host| host.node.inspect(0)) {
            let named = view.named_repeats("daily");
            assert_eq!(Vec::from_iter(named.iter().map(|it| it.is_going)), [false]);
            assert_eq!(view.plans_named("daily-12").len(), 1);
        }
        assert_eq!(bench.accepted.len(), 1);

        give(&mut bench, 1 - node, 14, Order::Retry);
        bench.run_until(|_| false);
        let view = bench.hosts[2].node.inspect(0);
        let mut names =
            Vec::from_iter(bench.accepted.keys().map(|&it| view.task(it).unwrap().name));
        names.sort();
        assert_eq!(names, [12, 14, 15, 16, 17].map(|sol| format!("m/{sol}/1")));
    }
}

/// These nodes start with an order for all repeats, as 0.5.0 kept it: under one id alone.
fn upgrade_with(
    bench: &mut Bench,
    nodes: std::ops::Range<usize>,
    (home, plan): (usize, PlanId),
    setting: Setting,
) {
    let view = bench.hosts[home].node.inspect(0);
    let standing = view.plan(plan).unwrap().def().repeat().unwrap().standing;
    let order = StandingOrder { revision: 1, repeats: (0, u32::MAX), tasks: vec![(0, 1)], setting };
    let orders = Shard::StandingOrders(Shared::new(StandingOrders([order].into())));
    let record = Record::Shard(ShardKey::StandingOrders(standing), orders);
    for node in nodes {
        let mut disk = bench.hosts[node].disk.clone();
        disk.insert(record.key(), record.clone());
        bench.restart(node, disk);
    }
}

/// Either twin has been cancelled, which these nodes know when they are upgraded.
fn assert_the_other_twin_goes_on(informed: std::ops::Range<usize>) {
    for home in [0, 1] {
        let (mut bench, plans) = submitted_twice();
        let id = OrderId { number: 1, ..bench.hosts[home].node.next_order() };
        let cancel = Setting::Cancel { id, retries: Vec::new() };
        upgrade_with(&mut bench, informed.clone(), (home, plans[home]), cancel);
        bench.link_all();
        let is_made = |it: &Bench| !it.hosts[2].node.inspect(0).plans_named("daily-20").is_empty();
        assert!(bench.run_until(is_made), "it stops with its twin");
        assert!(bench.now > SOL / 2, "that repeat was made before the cancel had spread");
    }
}

#[test]
fn an_upgrade_keeps_a_standing_plan_going_whose_twin_was_cancelled() {
    assert_the_other_twin_goes_on(0..NODES);
}

#[test]
fn so_it_does_if_the_home_hears_of_that_cancel_only_afterwards() {
    assert_the_other_twin_goes_on(5..NODES);
}

#[test]
fn an_amendment_from_before_the_upgrade_keeps_no_cancel_from_the_files_other_id() {
    let (mut bench, plans) = submitted_twice();
    upgrade_with(&mut bench, 0..NODES, (0, plans[0]), Setting::Priority(7));
    let (tasks, orders) = (std::iter::once(0..1).collect(), vec![Order::Cancel]);
    let (plan, numbers) = (plans[0], 12..=u32::MAX);
    bench.command(0, Command::OrderRepeats { plan, numbers, tasks, orders }).unwrap();
    bench.link_all();
    bench.run_until(|_| false);
    let named = bench.hosts[1].node.inspect(0).named_repeats("daily");
    assert_eq!(Vec::from_iter(named.iter().map(|it| it.is_going)), [false]);
}
