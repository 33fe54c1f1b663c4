//! The input of a standing plan is revised or redone.

mod latest;
mod rounds;

use std::collections::BTreeSet;
use std::sync::Arc;

use corvid_core::ids::TaskId;
use corvid_core::io::Reply;
use corvid_core::ledger::deeds::{Act, Deed};
use corvid_core::node::inspect::Taint;
use corvid_core::plan::{PlanDef, TimeOfDay};
use corvid_core::time::{HOUR, MINUTE};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// The argument is that of the second of two tables.
fn tables(argument: &str) -> PlanDef {
    let table = |name: &str, argument: &str| BlockDef {
        name: name.into(),
        args: vec![argument.into()],
        ..block("", 1, &[], false)
    };
    let blocks = vec![table("table/1", ""), table("table/2", argument)];
    PlanDef { name: "tables".into(), ..plan(0..4, blocks) }
}

fn daily(bench: &Bench) -> PlanDef {
    let blocks = [block("map/{sol}", 2, &["table/{i}"], false)];
    standing(bench, "daily", blocks.into_iter()).def().clone()
}

/// Gives the plan of the tables. Sol 12 is over, and sol 13 is made.
fn given() -> (Bench, PlanId) {
    let mut bench = Bench::new();
    bench.link_all();
    let tables = bench.submit(0, &tables("wrong"));
    bench.submit(0, &daily(&bench));
    assert!(bench.run_until(|it| is_accepted(it, "map/12/1") && is_accepted(it, "map/12/2")));
    assert_eq!(input(&bench, "map/13/2"), "table/2");
    (bench, tables)
}

fn maker(bench: &Bench, name: &str) -> Option<TaskId> {
    bench.hosts[0].node.inspect(0).producer(name)
}

fn is_accepted(bench: &Bench, name: &str) -> bool {
    maker(bench, name).is_some_and(|task| bench.accepted.contains_key(&task))
}

fn input(bench: &Bench, name: &str) -> String {
    let task = maker(bench, name).unwrap();
    bench.hosts[0].node.inspect(0).plan(task.plan).unwrap().input(task.index, 0)
}

/// Gives the new name of the second table.
fn revise(bench: &mut Bench, node: usize, plan: PlanId, argument: &str) -> String {
    bench.hosts[node].node.revise(bench.now, plan, tables(argument)).unwrap();
    bench.hosts[node].node.inspect(0).latest("table/2").unwrap()
}

fn pass(bench: &mut Bench, hours: u64) {
    for _ in 0..hours * 2 {
        bench.wait(HOUR / 2);
        bench.drain();
        while (0..NODES).any(|node| bench.finish(node, false)) {
            bench.drain();
        }
    }
}

fn isolate(bench: &mut Bench, side: &[usize]) {
    for (a, b) in Vec::from_iter(bench.lanes.keys().copied()) {
        if side.contains(&a) != side.contains(&b) {
            bench.cut(a, b);
        }
    }
}

/// Both maps of the sol are accepted in one plan, and in no other. Gives what the second has read.
fn read_on(bench: &Bench, sol: u32) -> String {
    let node = bench.hosts[0].node.inspect(0);
    let name = |task: &TaskId| node.plan(task.plan).unwrap().name(task.index);
    let is_map = |task: &&TaskId| name(task).starts_with(&format!("map/{sol}/"));
    let accepted = Vec::from_iter(bench.accepted.keys().filter(is_map));
    let plans = BTreeSet::from_iter(accepted.iter().map(|task| task.plan));
    assert_eq!((accepted.len(), plans.len()), (2, 1), "sol {sol}");
    assert_eq!(node.plans_named(&format!("daily-{sol}")), Vec::from_iter(plans));
    let is_flagged = |it| bench.hosts.iter().any(|host| host.node.inspect(0).has_flag(&name(it)));
    assert!(!accepted.iter().copied().any(is_flagged), "sol {sol} is flagged");
    let dataset = node.choose(&format!("map/{sol}/2"), None);
    assert!(dataset.is_ok_and(|it| !it.provisional()), "sol {sol}");
    assert_eq!(bench.accepted[accepted[0]].inputs[0].0, "table/1");
    bench.accepted[accepted[1]].inputs[0].0.clone()
}

#[test]
fn coming_repeats_read_each_revision_and_keep_their_names() {
    let (mut bench, tables) = given();
    let second = revise(&mut bench, 1, tables, "better");
    pass(&mut bench, 30);
    assert_eq!(read_on(&bench, 13), second);
    let third = revise(&mut bench, 1, tables, "right");
    pass(&mut bench, 1);
    bench.restart(0, bench.hosts[0].disk.clone());
    bench.link_all();
    assert_eq!(maker(&bench, "map/21/2"), None, "the last two are made after the revision");
    pass(&mut bench, 9 * 24);
    for sol in 14..=22 {
        assert_eq!(read_on(&bench, sol), third);
        let (node, task) = (bench.hosts[0].node.inspect(0), maker(&bench, &format!("map/{sol}/2")));
        assert_eq!(node.ancestry(task.iter().map(|it| it.plan)).check(task.into_iter()), Ok(()));
    }
    let revised = bench.hosts[0].node.inspect(0).latest("map/13/2").unwrap();
    assert_eq!(input(&bench, &revised), third, "a revision takes the past repeats along");
    assert_eq!(bench.submit(2, &daily(&bench)), maker(&bench, "map/12/1").unwrap().plan);
}

#[test]
fn a_standing_plan_that_comes_after_a_revision_reads_it_from_the_first() {
    let mut bench = Bench::new();
    bench.link_all();
    let tables = bench.submit(0, &tables("wrong"));
    let right = revise(&mut bench, 0, tables, "right");
    let first = bench.submit(0, &daily(&bench));
    pass(&mut bench, 1);
    assert_eq!(read_on(&bench, 12), right);
    assert_eq!(maker(&bench, "map/12/2").unwrap().plan, first);
}

#[test]
fn coming_repeats_read_a_redo_until_it_is_withdrawn() {
    let (mut bench, tables) = given();
    let mut redo = |plan, task, name: &str| {
        let kin = bench.hosts[0].node.inspect(0).kin_to_redo(plan, &[]).unwrap();
        let redo = kin.redo((plan, task..task + 1), name, &[], Vec::new()).unwrap();
        let id = bench.submit(0, redo.def());
        pass(&mut bench, 25);
        id
    };
    let second = redo(tables, 1, "b");
    let third = redo(second, 0, "c");
    let order = Order::Withdraw { reason: "worse".into(), successor: None };
    let tasks = Vec::from_iter(Some(0..1));
    bench.command(0, Command::Order { plan: third, tasks, order }).unwrap();
    pass(&mut bench, 25);
    let read = [13, 14, 15].map(|sol| read_on(&bench, sol));
    assert_eq!(read, ["b/table/2", "c/b/table/2", "b/table/2"]);
    let (repeat, file) = (maker(&bench, "map/15/2").unwrap().plan, daily(&bench));
    let reply = bench.hosts[0].node.revise(bench.now, repeat, file);
    assert_eq!(reply, Ok(Reply::Done), "its own file changes nothing in it");
}

#[test]
fn an_order_for_a_repeat_holds_when_that_is_made_again() {
    let (mut bench, tables) = given();
    let (plan, tasks) = (maker(&bench, "map/13/1").unwrap().plan, Vec::from_iter(Some(0..1)));
    bench.command(0, Command::Order { plan, tasks, order: Order::Cancel }).unwrap();
    let right = revise(&mut bench, 0, tables, "right");
    pass(&mut bench, 26);
    assert_eq!(input(&bench, "map/13/2"), right);
    assert_eq!(["map/13/1", "map/13/2"].map(|it| is_accepted(&bench, it)), [false, true]);
}

#[test]
fn a_revised_input_is_held_for_the_repeats_of_a_paused_plan() {
    let (mut bench, tables) = given();
    let right = revise(&mut bench, 0, tables, "right");
    pass(&mut bench, 1);
    assert_eq!(bench.hosts[0].node.inspect(0).later_readers(&right), ["daily"]);
}

/// The repeat begins while the fleet is split, and one side has not heard of the revision.
#[test]
fn one_plan_of_a_repeat_is_accepted_whoever_misses_the_revision() {
    let mut read = BTreeSet::new();
    for seed in 0..16 {
        let (mut bench, tables) = given();
        let mut rng = StdRng::seed_from_u64(seed);
        let unaware = Vec::from_iter((1..NODES).filter(|_| rng.random_bool(0.6)));
        pass(&mut bench, 23);
        isolate(&mut bench, &unaware);
        let right = revise(&mut bench, 0, tables, "right");
        pass(&mut bench, 2);
        for _ in 0..seed % 4 {
            (0..NODES).for_each(|node| isolate(&mut bench, &[node]));
            let (a, step) = (rng.random_range(0..NODES), rng.random_range(1..NODES));
            bench.link(a, (a + step) % NODES);
            bench.wait(MINUTE);
            bench.drain();
        }
        bench.link_all();
        pass(&mut bench, 30);
        read.insert(read_on(&bench, 13) == right);
        assert_eq!(read_on(&bench, 14), right, "seed {seed}");
    }
    assert_eq!(read.len(), 2, "each side must win at times");
}

#[test]
fn two_homes_that_know_different_revisions_have_one_plan_of_each_repeat_accepted() {
    let (mut bench, tables) = given();
    revise(&mut bench, 0, tables, "better");
    pass(&mut bench, 1);
    isolate(&mut bench, &[1, 3]);
    let latest = (13..20).rev().find_map(|sol| maker(&bench, &format!("map/{sol}/1"))).unwrap();
    bench.command(1, Command::TakeOver(latest.plan)).unwrap();
    let right = revise(&mut bench, 1, tables, "right");
    let made = |it: &Bench| [0, 1].map(|at| it.hosts[at].node.inspect(0).plans_named("daily-20"));
    assert_eq!(made(&bench), [[], []]);
    pass(&mut bench, 8 * 24 + 8);
    let rivals = BTreeSet::from_iter(made(&bench).concat());
    assert_eq!(rivals.len(), 2, "each home makes its own");
    assert!(rivals.iter().all(|&plan| bench.runs.keys().any(|it| it.0.plan == plan)), "both run");
    bench.link_all();
    pass(&mut bench, 3 * 24);
    let read = Vec::from_iter((13..=23).map(|sol| read_on(&bench, sol)));
    assert_eq!(read[8..], [&*right; 3]);
}

/// Submits a redo of the second table, and lets it finish.
fn redo_second_table(bench: &mut Bench, tables: PlanId) -> PlanId {
    let kin = bench.hosts[0].node.inspect(0).kin_to_redo(tables, &[]).unwrap();
    let redo = kin.redo((tables, 1..2), "b", &[], Vec::new()).unwrap();
    let id = bench.submit(0, redo.def());
    pass(bench, 1);
    id
}

/// Only sol 22 reads the second table.
fn with_a_table_for_each_sol(start: Option<TimeOfDay>) -> (Bench, PlanId) {
    let mut bench = Bench::new();
    bench.link_all();
    let blocks = ["table/12", "table/22"].map(|name| block(name, 1, &[], false));
    let tables = bench.submit(0, &PlanDef { name: "tables".into(), ..plan(0..4, blocks.into()) });
    let repeat =
        Repeat { variable: "sol".into(), first: 12, period: SOL, start, ..Repeat::default() };
    let draft = Draft::from_iter([block("map/{sol}", 1, &["table/{sol}/1"], false)]);
    let daily = draft.into_standing("daily".into(), vec![], repeat, &bench.fleet).unwrap();
    let daily = bench.submit(0, daily.def());
    bench.hosts[0].node.note_deed(daily, Deed::new("", Act::Submit, &[]));
    pass(&mut bench, 1);
    (bench, tables)
}

fn restart_home_and_read_sol_22(bench: &mut Bench) -> String {
    assert_eq!(maker(bench, "map/22/1"), None);
    bench.restart(0, bench.hosts[0].disk.clone());
    bench.link_all();
    while maker(bench, "map/22/1").is_none() {
        assert!(bench.now < 30 * SOL, "the repeat is never made");
        pass(bench, 6);
    }
    input(bench, "map/22/1")
}

#[test]
fn a_restarted_home_follows_a_redo_that_is_filed() {
    let (mut bench, tables) = with_a_table_for_each_sol(None);
    let redo = redo_second_table(&mut bench, tables);
    while !bench.hosts[0].node.ledger().is_filed(ShardKey::Header(redo)) {
        assert!(bench.now < 20 * SOL, "the redo is never filed");
        pass(&mut bench, 1);
    }
    assert_eq!(restart_home_and_read_sol_22(&mut bench), "b/table/22/1");
}

#[test]
fn a_restarted_home_follows_a_redo_from_before_the_first_repeat() {
    let (mut bench, tables) = with_a_table_for_each_sol(Some(TimeOfDay::once(3 * SOL)));
    redo_second_table(&mut bench, tables);
    assert_eq!(restart_home_and_read_sol_22(&mut bench), "b/table/22/1");
}

#[test]
fn what_a_lone_home_ran_of_the_old_plan_flags_no_result_of_the_new() {
    for restarts in [false, true] {
        let (mut bench, tables) = given();
        pass(&mut bench, 22);
        isolate(&mut bench, &[0]);
        bench.command(1, Command::TakeOver(maker(&bench, "map/13/1").unwrap().plan)).unwrap();
        let right = revise(&mut bench, 1, tables, "right");
        pass(&mut bench, 12);
        if restarts {
            (0..NODES).for_each(|node| bench.restart(node, bench.hosts[node].disk.clone()));
        }
        bench.link_all();
        pass(&mut bench, 2);
        assert_eq!(read_on(&bench, 13), right);
    }
}

/// Submits a plan that reads the second map of sol 13.
fn atlas(bench: &mut Bench) -> TaskId {
    let blocks = vec![block("atlas", 1, &["map/13/2"], false)];
    let plan = bench.submit(0, &PlanDef { name: "atlas".into(), ..plan(0..4, blocks) });
    TaskId { plan, index: 0 }
}

/// Whether it is withdrawn, and outdated. An earlier trace is brought up to date, and must agree with a fresh one.
fn validity(bench: &Bench, kept: &mut Arc<Taint>, task: TaskId) -> (bool, bool) {
    let node = bench.hosts[0].node.inspect(0);
    if let Some(untraced) = node.outdates(kept) {
        *kept = Arc::new(untraced.trace());
    }
    assert_eq!(kept.validity(task), node.taint().validity(task));
    (kept.validity(task).withdrawn, kept.validity(task).outdated.is_some())
}

#[test]
fn what_the_old_plan_of_a_repeat_would_have_read_taints_no_reader_of_the_new() {
    for is_withdrawn in [false, true] {
        let (mut bench, tables) = given();
        let (atlas, mut kept) = (atlas(&mut bench), Arc::default());
        if is_withdrawn {
            let order = Order::Withdraw { reason: "wrong".into(), successor: None };
            let tasks = Vec::from_iter(Some(1..2));
            bench.command(0, Command::Order { plan: tables, tasks, order }).unwrap();
            assert_eq!(validity(&bench, &mut kept, atlas), (true, false));
            redo_second_table(&mut bench, tables);
        } else {
            revise(&mut bench, 0, tables, "right");
        }
        pass(&mut bench, 26);
        assert_ne!(read_on(&bench, 13), "table/2");
        let atlas = bench.hosts[0].node.inspect(0).latest("atlas/1").unwrap();
        assert!(is_accepted(&bench, &atlas), "{atlas} reads {}", input(&bench, &atlas));
        let atlas = maker(&bench, &atlas).unwrap();
        assert_eq!(validity(&bench, &mut kept, atlas), (false, false));
    }
}

#[test]
fn the_readers_of_a_repeat_are_outdated_once_its_old_plan_turns_out_to_have_won() {
    let (mut bench, tables) = given();
    pass(&mut bench, 22);
    isolate(&mut bench, &[0]);
    revise(&mut bench, 0, tables, "right");
    pass(&mut bench, 12);
    let (atlas, mut kept) = (atlas(&mut bench), Arc::default());
    assert_eq!(validity(&bench, &mut kept, atlas), (false, false));
    bench.link_all();
    while (1..NODES).any(|node| bench.deliver(node, 0) | bench.deliver(0, node)) {
        validity(&bench, &mut kept, atlas);
    }
    bench.drain();
    assert_eq!(validity(&bench, &mut kept, atlas), (false, true));
}
