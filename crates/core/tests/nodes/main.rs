//! The rules together: real nodes under hostile schedules, lost disks and wrong results.
//!
//! Unlike the simulator, the schedule obeys no physics. One link may stand still for hours while
//! another races ahead. `CORVID_DEEP=1` runs many more seeds.

mod absences;
mod bench;
mod checks;
mod dead_ends;
mod definitions;
mod editions;
mod failures;
mod fetches;
mod founders;
mod jobs;
mod known_issues;
mod large;
mod lateness;
mod manifests;
mod mismatches;
mod names;
mod on_request;
mod orders;
mod packs;
mod pins;
mod puts;
mod revisions;
mod room;
mod seals;
mod standing;
mod trades;
mod unsure;
mod upgrades;
mod urgency;
mod wall_clocks;
mod withdrawals;

use std::thread::Builder;

use corvid_core::ids::{NodeId, PlanId, TaskId};
use corvid_core::io::Command;
use corvid_core::node::inspect::Stage;
use corvid_core::plan::{BlockDef, Plan, PlanDef, Values};
use corvid_core::time::{HOUR, MINUTE, SECOND};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::bench::{Bench, Disk, KIND, NODES};

fn block(name: &str, count: u64, inputs: &[&str], verify: bool) -> BlockDef {
    BlockDef {
        name: format!("{name}/{{i}}"),
        each: vec![("i".into(), Values::range(1, count))],
        kind: KIND.into(),
        inputs: inputs.iter().map(|&input| input.into()).collect(),
        runtime: 20 * SECOND,
        output_bytes: 1000,
        deadline: 3 * HOUR,
        priority: 5,
        verify,
        ..BlockDef::default()
    }
}

fn plan(witnesses: std::ops::Range<u16>, blocks: Vec<BlockDef>) -> PlanDef {
    PlanDef {
        name: "plan".into(),
        witnesses: witnesses.map(NodeId).collect(),
        blocks,
        ..PlanDef::default()
    }
}

/// Chains three deep, a task that joins two chains, and tasks that need a second opinion.
fn chains() -> PlanDef {
    let blocks = vec![
        block("a", 3, &[], false),
        block("b", 3, &["a/{i}"], false),
        block("c", 3, &["b/{i}", "a/1"], false),
        block("checked", 2, &["a/{i}"], true),
    ];
    plan(0..4, blocks)
}

/// Restarts nodes at will, and gives one of them an old or empty disk.
fn torment(bench: &mut Bench, rng: &mut StdRng, mut watch: impl FnMut(&Bench)) {
    let wrong_share = [0.0, 0.1, 0.3][rng.random_range(0..3)];
    let (victim, backup_at) = (rng.random_range(0..NODES), rng.random_range(0..1500));
    let loss_at = backup_at + rng.random_range(0..1500);
    let mut backup = Disk::new();
    for step in 0..3000 {
        if step == backup_at && rng.random() {
            backup = bench.hosts[victim].disk.clone();
        }
        if step == loss_at {
            bench.restart(victim, std::mem::take(&mut backup));
        }
        let (a, b) = (rng.random_range(0..NODES), rng.random_range(0..NODES));
        let (from, to) = bench.lanes.keys().copied().choose(rng).unwrap_or((a, b));
        match rng.random_range(0..200) {
            0 => bench.restart(a, bench.hosts[a].disk.clone()),
            1..3 => bench.wait(rng.random_range(0..3 * HOUR)),
            3..8 => bench.link(a, b),
            8..14 => bench.cut(from, to),
            14..30 => bench.wait(rng.random_range(0..3 * MINUTE)),
            30..50 => _ = bench.finish(a, rng.random_bool(wrong_share)),
            50..80 => _ = bench.transfer(from, to),
            _ => (0..rng.random_range(1..4)).for_each(|_| _ = bench.deliver(from, to)),
        }
        watch(bench);
    }
}

/// Whether the task, or one that it is built on, has one of the two excuses for staying open: its
/// runs differ, and either a wrong one got a vote or no two nodes agree.
fn is_disputed(bench: &Bench, plan: &Plan, task: TaskId) -> bool {
    let cell = bench.hosts[0].node.ledger().task(task).unwrap();
    let undecidable =
        cell.votes.iter().any(|vote| bench.runs.get(&(task, vote.run)).is_some_and(|it| it.wrong))
            || !cell.results().any(|run| cell.confirmed(run.id));
    let mut sources = plan.inputs(task.index).into_iter().filter_map(|name| plan.producer(&name));
    !cell.closed && cell.flagged() && undecidable
        || sources.any(|index| is_disputed(bench, plan, TaskId { index, ..task }))
}

fn check_accepted(bench: &Bench, plan: &Plan, id: PlanId) {
    for (task, outcome) in bench.accepted.iter().filter(|(task, _)| task.plan == id) {
        assert!(!(outcome.wrong && plan.block(task.index).verify), "{task:?} is not verified");
        let mut equal = bench.runs.iter().filter(|(it, run)| it.0 == *task && *run == outcome);
        let is_confirmed = equal.clone().count() > 1 || equal.any(|(it, _)| !it.1.is_unsure());
        assert!(is_confirmed, "{task:?} rests on one unsure run");
        for (name, hash) in &outcome.inputs {
            let source = TaskId { plan: id, index: plan.producer(name).unwrap() };
            let accepted = bench.accepted.get(&source).map(|outcome| outcome.hash);
            assert_eq!(accepted, Some(*hash), "{task:?} is built on a result that is not accepted");
        }
    }
}

fn all_agree(bench: &Bench) -> bool {
    let all: Vec<_> = bench.hosts.iter().map(|host| host.node.tokens()).collect();
    all.iter().all(|tokens| *tokens == all[0])
}

/// Counts the tasks, their runs, the flagged tasks, and those that are left unaccepted.
fn play(seed: u64, twins: bool, unsure: &[usize]) -> [usize; 4] {
    let mut bench = Bench::new();
    bench.unsure.extend(unsure);
    let (id, plan) = (bench.submit(0, &chains()), Plan::new(chains(), &bench.fleet).unwrap());
    let mut ids = vec![id];
    if twins {
        // A node that knew only one of them would refuse the other, so neither may be lost.
        ids.push(bench.submit(5, &PlanDef { witnesses: (2..6).map(NodeId).collect(), ..chains() }));
        for (home, neighbour) in [(0, 1), (5, 4)] {
            bench.link(home, neighbour);
            while bench.deliver(home, neighbour) | bench.deliver(neighbour, home) {}
        }
    }
    torment(&mut bench, &mut StdRng::seed_from_u64(seed), |_| ());

    if !twins {
        // The plan may have been lost with the only disk that had it.
        assert_eq!(bench.submit(0, &chains()), id);
    }
    bench.link_all();
    let of_plan = |&id| (0..plan.task_count()).map(move |index| TaskId { plan: id, index });
    let tasks = || ids.iter().flat_map(of_plan);
    bench.run_until(|bench| all_agree(bench) && tasks().all(|task| bench.finals.contains(&task)));

    for &id in &ids {
        check_accepted(&bench, &plan, id);
    }
    assert!(all_agree(&bench), "the nodes disagree on their tokens");
    let cell = |task| bench.hosts[0].node.ledger().task(task).unwrap();
    let open: Vec<_> = tasks().filter(|task| !bench.finals.contains(task)).collect();
    for &task in &open {
        assert!(is_disputed(&bench, &plan, task), "{task:?} hangs: {:?}", cell(task));
        let state = bench.hosts[0].node.inspect(bench.now).plan_state(task.plan).unwrap();
        let says_so = state.stuck_tasks().contains(&task.index)
            || state
                .stages(task.index..task.index + 1)
                .all(|(_, stage)| matches!(stage, Stage::Failed | Stage::Disputed));
        assert!(says_so, "{task:?} does not say that it cannot finish: {:?}", cell(task));
    }
    let flagged = tasks().filter(|&task| cell(task).flagged()).count();
    [tasks().count(), bench.runs.len(), flagged, open.len()]
}

fn play_many(twins: bool, unsure: &'static [usize]) {
    let count = if std::env::var_os("CORVID_DEEP").is_some() { 10_000 } else { 64 };
    let (mut totals, mut failed) = ([0; 4], Vec::new());
    for seeds in Vec::from_iter(0..count).chunks(16) {
        // A panic names its thread, and so its seed.
        let spawn = |&seed| {
            Builder::new().name(format!("seed {seed}")).spawn(move || play(seed, twins, unsure))
        };
        for (seed, game) in seeds.iter().zip(Vec::from_iter(seeds.iter().map(spawn))) {
            match game.unwrap().join() {
                Ok(counts) => totals = std::array::from_fn(|k| totals[k] + counts[k]),
                Err(_) => failed.push(*seed),
            }
        }
    }
    let [tasks, runs, flagged, open] = totals;
    println!("{tasks} tasks, {runs} runs, {flagged} flagged, {open} left unaccepted");
    assert!(failed.is_empty(), "seeds {failed:?} fail");
    assert!(flagged > 0, "the schedules are too tame to bring rival results together");
}

#[test]
fn hostile_schedules_accept_one_result_and_finish_what_is_undisputed() {
    play_many(false, &[]);
}

#[test]
fn so_do_nodes_whose_runs_are_unsure() {
    play_many(false, &[0, 2, 3, 4, 5]);
}

#[test]
fn so_do_two_plans_with_the_same_names_and_each_builds_on_its_own_results() {
    play_many(true, &[]);
}

#[test]
fn a_delivered_result_stays_readable_under_hostile_schedules() {
    let mut reads = 0;
    for seed in 0..32 {
        let (mut bench, mut plan) = (Bench::new(), chains());
        bench.unsure.extend(0..seed as usize % NODES);
        plan.blocks.iter_mut().for_each(|block| block.deliver = vec!["node-4".into()]);
        bench.submit(0, &plan);
        let mut told = Vec::new();
        torment(&mut bench, &mut StdRng::seed_from_u64(seed), |bench| {
            let host = &bench.hosts[4];
            told.resize(bench.delivered.len(), bench.now);
            let is_sound = bench.runs.values().all(|run| !run.wrong);
            for (task, &at) in bench.delivered.iter().zip(&told) {
                if is_sound && host.born < at && bench.now < at + 10 * MINUTE {
                    let node = host.node.inspect(bench.now - host.born);
                    let name = node.plan(task.plan).unwrap().name(task.index);
                    let read = node.choose(&name, None);
                    let read = read.map(|it| !node.is_unconfirmed(it.item.lineage().unwrap()));
                    assert!(matches!(read, Ok(true)), "seed {seed}, {name}: {read:?}");
                    reads += 1;
                }
            }
        });
    }
    assert!(reads > 100, "{reads}");
    println!("{reads} reads");
}

#[test]
fn a_changed_plan_may_not_reuse_a_known_plan_s_names() {
    let mut bench = Bench::new();
    bench.submit(0, &chains());
    let mut submit =
        |block| bench.hosts[0].node.command(0, Command::Submit(plan(0..4, vec![block])));
    for count in [1, 100] {
        let refusal = submit(block("b", count, &[], false)).unwrap_err().to_string();
        assert!(refusal.contains("already makes b/1"), "{refusal}");
    }
    let rest = vec![("i".into(), Values::range(4, 100))];
    assert!(submit(BlockDef { each: rest, ..block("b", 1, &[], false) }).is_ok());
}

#[test]
fn submitting_again_revives_a_plan_whose_definition_was_lost() {
    // Only a large definition travels apart from its header.
    let mut plan = chains();
    let noise = |k: u32| corvid_core::ids::Hash::of(&k.to_le_bytes()).to_string();
    for (block, first) in plan.blocks.iter_mut().zip([0, 700]) {
        block.args = vec![(first..first + 700).map(noise).collect()];
    }
    let mut bench = Bench::new();
    let id = bench.submit(0, &plan);
    bench.link(0, 1);
    while bench.hosts[1].node.ledger().header(id).is_none() {
        assert!(bench.deliver(0, 1) || bench.deliver(1, 0));
    }
    assert_eq!(bench.hosts[1].node.ledger().definitions(id).next(), None);
    bench.restart(0, Disk::new());
    bench.link_all();
    bench.drain();
    bench.submit(0, &plan);
    let tasks = Plan::new(plan, &bench.fleet).unwrap().task_count();
    assert!(bench.run_until(|bench| bench.finals.len() == tasks as usize));
}
