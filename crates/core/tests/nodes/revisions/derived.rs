//! How far a withdrawal and a revision reach, in whatever order the plans come.

use std::sync::Arc;

use corvid_core::ledger::runs::Runs;
use corvid_core::ledger::task::{Orders, TaskCell, Withdrawal};
use corvid_core::ledger::{BatchId, Shard, ShardKey};
use corvid_core::node::inspect::Taint;
use corvid_core::record::Record;
use corvid_core::time::{SECOND, SOL};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::bench::KIND;
use crate::seals::cost::{exact_time_of, time_of};

fn withdraw(bench: &mut Bench, node: usize, plan: PlanId) {
    order(bench, node, plan, Order::Withdraw { reason: "steep".into(), successor: None });
}

/// Whether the task that now stands for the name is withdrawn, and whether it is outdated.
fn validity(bench: &Bench, name: &str) -> [bool; 2] {
    let node = bench.hosts[0].node.inspect(0);
    let found = node.taint().validity(node.producer(&node.latest(name).unwrap()).unwrap());
    [found.withdrawn, found.outdated.is_some()]
}

fn meshes(word: &str) -> PlanDef {
    small("meshes", &[("mesh", word, &[])])
}

fn routes() -> PlanDef {
    small("routes", &[("route", "", &["mesh"]), ("drive", "", &["route"])])
}

#[test]
fn a_withdrawal_that_crosses_a_revision_holds_for_the_copies_that_it_took_along() {
    let mut bench = Bench::new();
    let [p, q] = [meshes("1"), routes()].map(|plan| bench.submit(0, &plan));
    meet(&mut bench);
    withdraw(&mut bench, 1, q);
    for word in ["2", "3"] {
        assert_eq!(revise(&mut bench, 0, p, meshes(word)), Ok([0, 3, 0]));
    }
    meet(&mut bench);
    assert_eq!([validity(&bench, "route"), validity(&bench, "drive")], [[true, false]; 2]);
    assert_eq!(revise(&mut bench, 0, p, meshes("4")), Ok([0, 1, 0]));
    revise(&mut bench, 0, q, routes()).unwrap();
    assert_eq!(validity(&bench, "drive"), [false; 2]);
}

#[test]
fn a_withdrawal_of_a_result_that_is_known_to_be_replaced_spares_its_successor() {
    let mut bench = Bench::new();
    let [p, q] = [meshes("1"), routes()].map(|plan| bench.submit(0, &plan));
    revise(&mut bench, 0, p, meshes("2")).unwrap();
    withdraw(&mut bench, 0, q);
    assert_eq!(validity(&bench, "drive"), [false; 2]);
}

#[test]
fn of_two_withdrawals_that_are_given_apart_the_later_is_told_and_both_hold() {
    for is_revised in [false, true] {
        let mut bench = Bench::new();
        let [p, q] = [meshes("1"), routes()].map(|plan| bench.submit(0, &plan));
        if !is_revised {
            withdraw(&mut bench, 0, q);
        }
        meet(&mut bench);
        for (node, reason) in [(1, "wrong at first"), (0, "corrected")] {
            bench.wait(HOUR);
            if is_revised && node == 0 {
                revise(&mut bench, 0, p, meshes("2")).unwrap();
            }
            order(&mut bench, node, q, Order::Withdraw { reason: reason.into(), successor: None });
        }
        meet(&mut bench);
        let told = bench.hosts[1].node.inspect(0).withdrawal(TaskId { plan: q, index: 0 });
        assert_eq!(told.unwrap().1.reason, "corrected");
        assert_eq!(validity(&bench, "drive"), [true, false]);
    }
}

#[test]
fn a_withdrawal_that_a_start_finishes_reaches_as_far_as_any() {
    for knows_revision in [false, true] {
        let mut bench = Bench::new();
        let [p, plan] = [meshes("1"), routes()].map(|plan| bench.submit(0, &plan));
        meet(&mut bench);
        revise(&mut bench, 0, p, meshes("2")).unwrap();
        if knows_revision {
            meet(&mut bench);
        }
        bench.wait(HOUR);
        let order = Order::Withdraw { reason: "steep".into(), successor: None };
        bench
            .command(1, Command::BeginOrder { plan, tasks: std::iter::once(0..2).collect(), order })
            .unwrap();
        bench.restart(1, bench.hosts[1].disk.clone());
        meet(&mut bench);
        assert_eq!(validity(&bench, "drive"), [!knows_revision, false]);
    }
}

#[test]
fn a_withdrawal_of_disk_format_1_7_holds_for_the_copies_that_were_made_after_it() {
    for (hours, holds) in [(1, true), (3, false)] {
        let mut bench = Bench::new();
        let [p, plan] = [meshes("1"), routes()].map(|plan| bench.submit(0, &plan));
        bench.wait(2 * HOUR);
        revise(&mut bench, 0, p, meshes("2")).unwrap();
        let at = bench.hosts[0].node.ledger().header(plan).unwrap().submitted + hours * HOUR;
        let withdrawn = Some(Withdrawal::dated((at / SECOND) as u32, "steep".into(), None));
        let cell = TaskCell::of_orders(Orders { withdrawn, ..Orders::default() });
        let key = ShardKey::Tasks(BatchId { plan, number: 0 });
        let record = Record::Shard(key, Shard::Tasks(Runs::single(0..1, cell).into()));
        bench.restart(1, [(record.key(), record)].into());
        meet(&mut bench);
        assert_eq!(validity(&bench, "drive"), [holds, false]);
    }
}

#[test]
fn a_withdrawal_holds_for_a_rival_unless_its_planner_could_see_both() {
    for sees_both in [false, true] {
        let mut bench = Bench::new();
        let file = small("p", &[("route", "", &["raw/never"])]);
        let first = bench.submit(0, &file);
        Arc::make_mut(&mut bench.fleet).kinds.get_mut(KIND).unwrap().version = "2".into();
        bench.restart(1, bench.hosts[1].disk.clone());
        let blocks = vec![BlockDef { kind_version: "2".into(), ..file.blocks[0].clone() }];
        let rival = bench.submit(1, &PlanDef { blocks, ..file });
        if sees_both {
            meet(&mut bench);
        }
        withdraw(&mut bench, 0, first);
        meet(&mut bench);
        let withdrawal =
            bench.hosts[1].node.inspect(0).withdrawal(TaskId { plan: rival, index: 0 });
        assert_eq!(withdrawal.is_some(), !sees_both);
    }
}

/// Nodes that seldom meet submit, revise and withdraw a chain of plans, some of which name versions.
#[test]
fn a_trace_that_follows_the_news_equals_a_fresh_one_and_its_counts_add_up() {
    let mut seen = [false; 3];
    for seed in 0..24 {
        let (mut bench, mut rng) = (Bench::new(), StdRng::seed_from_u64(seed));
        let (mut files, mut taint) = (Vec::<(PlanId, PlanDef)>::new(), Arc::<Taint>::default());
        for step in 0..16 {
            let (node, earlier) = (rng.random_range(0..2), rng.random_range(0..files.len().max(1)));
            let known = files
                .get(earlier)
                .filter(|it| bench.hosts[node].node.inspect(0).plan(it.0).is_some());
            match (rng.random_range(0..8), known.cloned()) {
                (0, _) => meet(&mut bench),
                (1, Some((id, _))) => withdraw(&mut bench, node, id),
                (2..5, Some((id, mut file))) => {
                    file.blocks[0].args = vec![step.to_string()];
                    // It is refused if it would have to choose one side of a fork.
                    _ = bench.hosts[node].node.revise(bench.now, id, file);
                }
                _ => {
                    let plain = files.get(earlier).map_or("raw/never", |it| &it.1.blocks[1].name);
                    let version = bench.hosts[node].node.inspect(0).latest(plain).ok();
                    let input = version.filter(|_| rng.random()).unwrap_or(plain.into());
                    let [a, b] = ["a", "b"].map(|it| format!("{step}/{it}"));
                    let file = small(&a, &[(&a, "", &[&input]), (&b, "", &[&a])]);
                    files.push((bench.submit(node, &file), file));
                }
            }
            let fresh = bench.hosts[0].node.inspect(0);
            taint = fresh.outdates(&taint).map_or(taint, |it| it.trace().into());
            for (plan, definition) in fresh.definitions() {
                let mut sum = [0; 3];
                for task in (0..definition.task_count()).map(|index| TaskId { plan, index }) {
                    let [followed, fresh] = [&taint, fresh.taint()].map(|it| {
                        let it = it.validity(task);
                        (it.withdrawn, it.replaced, it.forked, it.outdated.map(|it| it.is_named))
                    });
                    assert_eq!(followed, fresh, "seed {seed}, step {step}");
                    sum[0] += u32::from(fresh.0);
                    sum[1] += u32::from(fresh.1);
                    sum[2] += u32::from(fresh.3.is_some());
                }
                let counted = taint.count([(plan, 0..definition.task_count())]);
                assert_eq!(
                    [counted.withdrawn, counted.replaced, counted.outdated],
                    sum,
                    "seed {seed}"
                );
                seen = [0, 1, 2].map(|it| seen[it] || sum[it] > 0);
            }
        }
    }
    assert_eq!(seen, [true; 3]);
}

#[test]
fn after_a_survey_the_trace_reads_only_the_filed_plans_that_a_revision_bears_on() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &meshes("1"));
    revise(&mut bench, 0, p, meshes("2")).unwrap();
    let mut ids = vec![p, bench.submit(0, &routes())];
    ids.push(bench.submit(0, &small("paper", &[("figure", "", &["drive"])])));
    for k in 0..4 {
        let row = |i| BlockDef { name: format!("other/{k}/{i}"), ..block("", 1, &[], false) };
        let name = format!("other-{k}");
        let plan =
            bench.submit(0, &PlanDef { name, ..plan(0..4, (0..100_000).map(row).collect()) });
        let tasks = std::iter::once(0..100_000).collect();
        bench.command(0, Command::Order { plan, tasks, order: Order::Cancel }).unwrap();
        ids.push(plan);
    }
    bench.link_all();
    let are_filed =
        |it: &Bench| ids.iter().all(|&id| it.hosts[0].node.ledger().is_filed(ShardKey::Header(id)));
    while !are_filed(&bench) {
        assert!(bench.now < 20 * SOL, "the plans are never filed");
        while (0..NODES).any(|node| bench.finish(node, false)) {}
        bench.wait(HOUR);
        bench.drain();
    }
    bench.restart(0, bench.hosts[0].disk.clone());
    let node = bench.hosts[0].node.inspect(0);
    let (mut survey, mut turns) = (node.survey_for(&Taint::default()).unwrap(), 0);
    while !survey.is_over() {
        (survey, turns) = (node.survey(survey), turns + 1);
    }
    assert!(turns >= 4, "{turns} turns");
    let mut taint = Arc::new(survey.into_taint());
    assert!(node.survey_for(&taint).is_none());
    let surveyed = exact_time_of(|| taint = node.outdates(&taint).unwrap().trace().into());
    let at_once = exact_time_of(|| _ = node.taint());
    assert!(2 * surveyed < at_once, "{surveyed} ns against {at_once}");
    let counts = |taint: &Taint| {
        taint.count([1, 2, 1].into_iter().zip(ids.clone()).map(|(n, id)| (id, 0..n)))
    };
    assert_eq!(counts(&taint), counts(node.taint()));
    assert_eq!((counts(&taint).replaced, counts(&taint).outdated), (1, 3));
}

#[test]
fn tracing_a_large_revision_costs_no_more_beside_many_plans() {
    const TASKS: u32 = 100_000;
    let [few, many] = [1, 400].map(|others| {
        let mut bench = Bench::new();
        let file = |word: &str| {
            let mesh = block("mesh", TASKS.into(), &["raw/{i}"], false);
            plan(0..4, vec![BlockDef { args: vec![word.into()], ..mesh }])
        };
        let p = bench.submit(0, &file("old"));
        bench.hosts[0].node.revise(bench.now, p, file("new")).unwrap();
        for name in (0..others).map(|k| format!("other/{k}")) {
            bench.submit(0, &small(&name, &[(&name, "", &["raw/1"])]));
        }
        let q =
            bench.submit(0, &plan(0..4, vec![block("map", TASKS.into(), &["mesh/{i}"], false)]));
        let node = bench.hosts[0].node.inspect(0);
        time_of(|| assert_eq!(node.taint().count([(q, 0..TASKS)]).outdated, TASKS))
    });
    assert!(many < 4 * few, "{many} ns against {few}");
}
