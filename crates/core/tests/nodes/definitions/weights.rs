//! Plans stay within their common limit of memory, wherever they come from.

use corvid_core::ids::{PlanId, TaskId};
use corvid_core::io::{Command, Order};
use corvid_core::plan::{BlockDef, Draft, PlanDef, Repeat};
use corvid_core::time::{HOUR, MINUTE, SOL};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::bench::{Bench, Disk, NODES};
use crate::{block, plan, torment};

/// Two of the plans here fit, and three do not.
const LIMIT: usize = 1_200_000;
const ALL: usize = LIMIT + LIMIT / 6;

fn with_little_memory() -> Bench {
    let mut bench = Bench::new();
    bench.limits.plan_bytes = LIMIT;
    (0..NODES).for_each(|node| bench.restart(node, Disk::new()));
    bench
}

fn heavy_block(name: &str, inputs: &[&str]) -> BlockDef {
    BlockDef { args: vec!["x".repeat(50_000); 5], ..block(name, 2, inputs, false) }
}

fn heavy(name: &str, inputs: &[&str]) -> PlanDef {
    PlanDef { name: name.into(), ..plan(0..3, vec![heavy_block(&format!("out/{name}"), inputs)]) }
}

fn awake(bench: &Bench, node: usize) -> usize {
    bench.hosts[node].node.inspect(0).plan_bytes_awake()
}

/// Tells whether `done` came to hold. One open plan and one idle one may be awake beyond the limit.
fn run_within_limit(bench: &mut Bench, done: impl Fn(&Bench) -> bool) -> bool {
    bench.run_until(|bench| {
        (0..NODES).for_each(|it| assert!(awake(bench, it) <= 2 * LIMIT, "node {it}"));
        done(bench)
    })
}

/// Each of these nodes takes two while it is alone.
fn submit_apart(bench: &mut Bench, nodes: std::ops::Range<usize>, input: &str) -> Vec<PlanId> {
    let places = nodes.flat_map(|node| [(node, "a"), (node, "b")]);
    places.map(|(node, it)| bench.submit(node, &heavy(&format!("{it}{node}"), &[input]))).collect()
}

#[test]
fn plans_of_cut_off_nodes_take_turns_and_all_finish() {
    let mut bench = with_little_memory();
    let plans = submit_apart(&mut bench, 2..NODES, "raw");
    // The witnesses hear of the same ones first.
    bench.link_among(0..3);
    bench.drain();
    bench.link_all();
    bench.drain();
    assert!(awake(&bench, 0) <= LIMIT);
    bench.restart(3, bench.hosts[3].disk.clone());
    assert!(awake(&bench, 3) <= LIMIT);
    bench.link_all();
    bench.put(0, "raw", "frame");
    assert!(run_within_limit(&mut bench, |it| it.finals.len() == 2 * plans.len()));
    bench.restart(0, bench.hosts[0].disk.clone());
    assert!(awake(&bench, 0) <= ALL + LIMIT / 2);
    assert!(plans.iter().all(|&id| bench.hosts[0].node.inspect(0).plan(id).is_some()));
}

#[test]
fn so_do_those_of_witnesses_that_are_each_full_of_their_own() {
    let mut bench = with_little_memory();
    let plans = submit_apart(&mut bench, 0..NODES, "raw");
    bench.put(0, "raw", "frame");
    bench.link_all();
    assert!(run_within_limit(&mut bench, |it| it.finals.len() == 2 * plans.len()));
}

/// A start may leave a plan waiting of which the node has jobs, results and votes.
#[test]
fn they_keep_to_the_limit_under_faults() {
    for seed in 0..12 {
        let mut bench = with_little_memory();
        submit_apart(&mut bench, 0..NODES, "raw");
        (0..NODES).for_each(|node| bench.put(node, "raw", "frame"));
        let watch = |bench: &Bench| assert!((0..NODES).all(|it| awake(bench, it) <= 2 * LIMIT));
        torment(&mut bench, &mut StdRng::seed_from_u64(seed), watch);
        (0..NODES).for_each(|node| bench.restart(node, bench.hosts[node].disk.clone()));
        bench.link_all();
        assert!(run_within_limit(&mut bench, |it| !it.finals.is_empty()), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "it waits behind plans that cannot go on")]
fn known_issue_stuck_plans_keep_their_room() {
    let mut bench = with_little_memory();
    submit_apart(&mut bench, 3..5, "never");
    bench.link_among(0..5);
    bench.run_until(|it| it.now > 2 * HOUR);
    bench.submit(5, &heavy("urgent", &[]));
    bench.link_all();
    bench.run_until(|it| it.now > 12 * HOUR);
    assert_eq!(bench.finals.len(), 2, "it waits behind plans that cannot go on");
}

#[test]
fn a_small_plan_runs_beside_those_that_wait() {
    let mut bench = with_little_memory();
    submit_apart(&mut bench, 3..NODES, "never");
    bench.link_all();
    bench.drain();
    bench.submit(4, &plan(0..3, vec![block("small", 2, &[], false)]));
    assert!(run_within_limit(&mut bench, |it| it.finals.len() == 2));
}

#[test]
fn released_data_stays_for_a_plan_that_waits_for_memory() {
    let mut bench = with_little_memory();
    submit_apart(&mut bench, 0..1, "never");
    bench.put(0, "old", "old");
    bench.link_among(0..5);
    bench.drain();
    // It passes the limit in the reader's place.
    bench.submit(5, &heavy("older", &["never"]));
    bench.wait(MINUTE);
    bench.submit(5, &heavy("reader", &["old", "never"]));
    bench.link_all();
    bench.drain();
    bench.command(0, Command::Retire(corvid_core::ids::NodeId(5))).unwrap();
    bench.command(0, Command::Release { prefixes: Vec::new(), names: vec!["old".into()] }).unwrap();
    let until = bench.now + 12 * HOUR;
    bench.run_until_full(|bench| bench.now > until);
    assert_eq!(super::copies(&bench), 2);
}

/// One step can wake them all. These have a withdrawn result, and so are never filed.
#[test]
fn finished_plans_leave_a_planner_no_room_for_two_sols() {
    let mut bench = with_little_memory();
    bench.link_all();
    for turn in 1..=2 {
        let plan = bench.submit(0, &heavy(&format!("p{turn}"), &[]));
        assert!(run_within_limit(&mut bench, |it| it.finals.len() == 2 * turn));
        let tasks = vec![TaskId { plan, index: 0 }.alone()];
        let order = Order::Withdraw { reason: "-".into(), successor: None };
        bench.command(0, Command::Order { plan, tasks, order }).unwrap();
        bench.wait(10 * MINUTE);
    }
    assert!(bench.command(0, Command::Submit(heavy("p3", &[]))).is_err());
    (0..50).for_each(|_| bench.wait(HOUR));
    bench.submit(0, &heavy("p3", &[]));
}

#[test]
fn a_start_takes_up_the_plans_that_it_had_and_no_others() {
    // After an hour one is open beyond the limit.
    for (span, count) in [(MINUTE, 2), (3 * HOUR, 3)] {
        let mut bench = with_little_memory();
        let plans = submit_apart(&mut bench, 0..NODES, "never");
        bench.link_all();
        bench.drain();
        bench.run_until(|it| it.now > span);
        for node in 0..NODES {
            let open = |bench: &Bench| {
                let node = bench.hosts[node].node.inspect(0);
                Vec::from_iter(plans.iter().copied().filter(|&id| node.plan(id).is_some()))
            };
            let before = open(&bench);
            assert_eq!(before.len(), count);
            bench.restart(node, bench.hosts[node].disk.clone());
            assert_eq!(open(&bench), before, "node {node}");
        }
    }
}

#[test]
fn a_cancelled_plan_of_many_inputs_makes_room_once_it_is_old() {
    let mut bench = with_little_memory();
    for name in ["a", "b"] {
        let plan = bench.submit(0, &heavy(name, &["raw/{1..60000}"]));
        let tasks = (0..2).map(|index| TaskId { plan, index }.alone()).collect();
        bench.command(0, Command::Order { plan, tasks, order: Order::Cancel }).unwrap();
    }
    assert!(bench.command(0, Command::Submit(heavy("c", &[]))).is_err());
    (0..100).for_each(|_| bench.wait(HOUR));
    bench.submit(0, &heavy("c", &[]));
}

#[test]
fn a_heavy_standing_plan_makes_fewer_repeats_ahead_and_misses_none() {
    let mut bench = with_little_memory();
    bench.link_all();
    let repeat = Repeat { variable: "sol".into(), period: SOL, ..Repeat::default() };
    let draft = Draft::from_iter([heavy_block("out/{sol}", &[])]);
    let first = draft.into_standing("daily".into(), vec![], repeat, &bench.fleet).unwrap();
    bench.submit(0, first.def());
    for sol in 1..=5 {
        assert!(run_within_limit(&mut bench, |it| it.finals.len() == 2 * sol));
        assert!(bench.now < (sol as u64 - 1) * SOL + 3 * HOUR, "repeat {sol} is late");
    }
}

#[test]
fn early_repeats_of_any_weight_leave_room_for_a_planners_plan() {
    for text_bytes in [2_000, 4_000] {
        let mut bench = with_little_memory();
        bench.link_all();
        for name in ["a", "b", "c", "d"] {
            let repeat = Repeat { variable: "n".into(), period: HOUR, ..Repeat::default() };
            let args = vec!["x".repeat(text_bytes)];
            let draft = Draft::from_iter([BlockDef {
                args,
                ..block(&format!("{name}/{{n}}"), 1, &[], false)
            }]);
            let first = draft.into_standing(name.into(), vec![], repeat, &bench.fleet).unwrap();
            bench.submit(0, first.def());
        }
        bench.wait(10 * MINUTE);
        bench.submit(0, &heavy("late", &[]));
    }
}

/// Rows whose names have no part in common that tells one plan from the next.
fn rows(sol: u32) -> PlanDef {
    let row = |k| BlockDef {
        args: vec!["x".repeat(700)],
        ..block(&format!("mesh/{k}-{sol}"), 1, &[], false)
    };
    PlanDef { name: format!("sol-{sol}"), ..plan(0..3, (0..600).map(row).collect()) }
}

fn with_many_finished_tables() -> Bench {
    let mut bench = with_little_memory();
    (0..NODES).for_each(|node| _ = bench.submit(node, &rows(node as u32 + 1)));
    bench.link_all();
    assert!(bench.run_until(|it| it.finals.len() == 600 * NODES));
    bench.wait(10 * MINUTE);
    bench
}

#[test]
fn questions_about_a_name_or_all_plans_wake_few_of_the_finished_ones_at_once() {
    let mut bench = with_many_finished_tables();
    assert_eq!(bench.hosts[0].node.inspect(0).producer("mesh/7-7/1"), None);
    assert!(awake(&bench, 0) <= ALL + LIMIT / 2);
    let mut rest = bench.hosts[0].node.inspect(0).all_plans();
    while !rest.is_empty() {
        let node = bench.hosts[0].node.inspect(0);
        assert!(node.take_turn_of(&mut rest).into_iter().all(|id| node.plan(id).is_some()));
        assert!(awake(&bench, 0) <= ALL + LIMIT);
        bench.wait(0);
    }
}

#[test]
#[should_panic(expected = "the trace has all plans in memory")]
fn known_issue_a_withdrawal_wakes_every_plan() {
    let mut bench = with_many_finished_tables();
    let plan = bench.hosts[0].node.inspect(0).all_plans()[0];
    let (tasks, reason) = (vec![TaskId { plan, index: 0 }.alone()], "-".into());
    let order = Order::Withdraw { reason, successor: None };
    bench.command(0, Command::Order { plan, tasks, order }).unwrap();
    bench.hosts[0].node.inspect(0).taint();
    assert!(awake(&bench, 0) <= ALL + LIMIT / 2, "the trace has all plans in memory");
}

#[test]
#[should_panic(expected = "it has all their plans in memory")]
fn known_issue_a_gather_wakes_every_plan_that_it_reads() {
    let bench = with_many_finished_tables();
    assert!(awake(&bench, 0) <= ALL + LIMIT / 2);
    let draft = Draft::from_iter([block("all", 1, &["mesh/7-{1..6}/1"], false)]);
    let gather = draft.into_compact("all".into(), vec![], &bench.fleet).unwrap();
    let node = &bench.hosts[0].node;
    node.check_submission(&corvid_core::node::Submission::new(gather)).unwrap();
    assert!(awake(&bench, 0) <= ALL + LIMIT / 2, "it has all their plans in memory");
}
