//! A corrected file runs only what it changes, and what is built on that.

mod derived;
mod followers;
mod named;
mod orders;
mod times;
mod turns;

use std::collections::BTreeMap;

use corvid_core::ids::{NodeId, PlanId, TaskId};
use corvid_core::io::{Command, Order, Reply};
use corvid_core::node::inspect::{Latest, Stage};
use corvid_core::plan::{BlockDef, Plan, PlanDef, PlanKey, Values};
use corvid_core::time::{HOUR, MINUTE};

use crate::bench::{Bench, NODES};
use crate::{block, plan};

/// A class for each of 24 frames, and a mesh for each class. The first 8 meshes take the argument.
fn survey(frames: &[(u64, &str)], argument: &str) -> PlanDef {
    let class = |i| {
        let frame = frames.iter().find(|it| it.0 == i).map_or("raw/frame", |it| it.1);
        BlockDef { name: format!("class/{i}"), ..block("", 1, &[frame], false) }
    };
    let mesh = |first, last, argument: &str| BlockDef {
        each: vec![("i".into(), Values::range(first, last))],
        args: vec![argument.into()],
        ..block("mesh", 1, &["class/{i}"], false)
    };
    plan(0..4, (1..=24).map(class).chain([mesh(1, 8, argument), mesh(9, 24, "fine")]).collect())
}

fn given() -> (Bench, [PlanId; 2]) {
    let mut bench = Bench::new();
    bench.link_all();
    for name in ["raw/frame", "raw/clean"] {
        bench.put(2, name, name);
    }
    let maps = PlanDef {
        name: "maps".into(),
        ..plan(0..4, vec![block("mosaic", 1, &["mesh/{1..24}"], false)])
    };
    let ids = [bench.submit(0, &survey(&[], "fine")), bench.submit(1, &maps)];
    (bench, ids)
}

fn latest(bench: &Bench, plan: PlanId) -> Vec<Latest> {
    let kin = bench.hosts[0].node.inspect(0).kin(plan, None).unwrap();
    let (latest, ranges) = (kin.latest().unwrap(), kin.latest_by_plan().unwrap());
    let is_listed = |task: TaskId| ranges[&task.plan].iter().any(|it| it.contains(&task.index));
    assert!(latest.iter().all(|it| is_listed(it.task)));
    assert_eq!(ranges.values().flatten().map(|it| it.len()).sum::<usize>(), latest.len());
    for it in &latest {
        for name in [&*it.plain, &it.name].into_iter().chain(it.process()) {
            let meant = kin.latest_meant(&[name.into()]).unwrap();
            assert!(meant.contains(it) && meant.iter().all(|it| latest.contains(it)), "{name}");
        }
    }
    latest
}

/// Runs both plans to their end, and checks that each latest result was built on latest ones alone.
fn finish(bench: &mut Bench, ids: [PlanId; 2]) {
    bench.wait(MINUTE);
    bench.drain();
    let all = |bench: &Bench| Vec::from_iter(ids.into_iter().flat_map(|id| latest(bench, id)));
    assert!(bench.run_until(|bench| all(bench).iter().all(|it| it.stage == Stage::Accepted)));
    let tasks = BTreeMap::from_iter(all(bench).into_iter().map(|it| (it.name, it.task)));
    for (input, hash) in tasks.values().flat_map(|task| &bench.accepted[task].inputs) {
        assert!(
            input.starts_with("raw/") || bench.accepted[&tasks[input]].hash == *hash,
            "{input}"
        );
    }
    let ledger = bench.hosts[0].node.ledger();
    assert!(bench.runs.keys().all(|&(task, _)| !ledger.task(task).unwrap().flagged()));
}

/// Gives how many tasks are kept, to run and dropped.
fn revise(bench: &mut Bench, node: usize, plan: PlanId, file: PlanDef) -> Result<[u32; 3], String> {
    let parsed = Plan::new(file.clone(), &bench.fleet).unwrap();
    let kin = bench.hosts[node].node.inspect(0).kin(plan, Some(&parsed)).unwrap();
    let revised = kin.revise(&parsed).map_err(|error| error.cause)?;
    let reply = bench.hosts[node].node.revise(bench.now, plan, file).unwrap();
    assert_eq!(reply == Reply::Done, revised.to_run + revised.dropped == 0);
    Ok([revised.kept, revised.to_run, revised.dropped])
}

#[test]
fn one_input_runs_3_of_49_tasks_and_an_argument_of_8_runs_9() {
    let (mut bench, ids) = given();
    finish(&mut bench, ids);
    for (file, to_run) in [
        (survey(&[], "fine"), 0),
        (survey(&[(3, "raw/clean")], "fine"), 3),
        (survey(&[(3, "raw/clean")], "fine"), 0),
        (survey(&[(3, "raw/clean")], "coarse"), 9),
        (survey(&[], "coarse"), 3),
    ] {
        let before = bench.accepted.len();
        assert_eq!(
            revise(&mut bench, 0, ids[0], file),
            Ok([49 - to_run - u32::from(to_run == 0), to_run, 0])
        );
        finish(&mut bench, ids);
        assert_eq!(bench.accepted.len() - before, to_run as usize);
        let mosaic = bench.hosts[1].node.inspect(0).latest("mosaic/1").unwrap();
        assert_eq!(mosaic, latest(&bench, ids[1])[0].name);
        assert!(bench.run_until(|it| it.hosts[1].node.inspect(0).choose(&mosaic, None).is_ok()));
    }
}

#[test]
fn a_rover_that_is_cut_off_finishes_the_old_version_without_harm() {
    let (mut bench, ids) = given();
    bench.slow_jobs = true;
    while bench.hosts[2].jobs.is_empty() {
        bench.wait(MINUTE);
        bench.drain();
    }
    for peer in 0..NODES {
        bench.cut(2, peer);
    }
    assert_eq!(
        revise(&mut bench, 0, ids[0], survey(&[(1, "raw/clean")], "coarse")),
        Ok([39, 10, 0])
    );
    while bench.finish(2, false) {}
    assert!(bench.runs.keys().any(|it| it.0 == TaskId { plan: ids[0], index: 0 }));
    bench.slow_jobs = false;
    bench.link_all();
    finish(&mut bench, ids);
}

#[test]
fn revisions_made_apart_fork_a_name_until_a_third_joins_them() {
    let (mut bench, ids) = given();
    finish(&mut bench, ids);
    assert_eq!(revise(&mut bench, 0, ids[0], survey(&[(3, "raw/clean")], "fine")), Ok([46, 3, 0]));
    assert_eq!(revise(&mut bench, 1, ids[0], survey(&[(4, "raw/clean")], "fine")), Ok([46, 3, 0]));
    assert!(bench.run_until(|it| it.hosts[0].node.inspect(0).latest("mosaic/1").is_err()));
    let both = survey(&[(3, "raw/clean"), (4, "raw/clean")], "fine");
    assert_eq!(revise(&mut bench, 0, ids[0], both), Ok([48, 1, 0]));
    finish(&mut bench, ids);
}

#[test]
fn stopped_tasks_run_again_and_replaced_ones_are_cancelled() {
    let mut bench = Bench::new();
    let file = |count, deadline| {
        let late = BlockDef { deadline, ..block("late", 1, &["raw/none"], false) };
        plan(0..4, vec![late, block("a", count, &["raw/none"], false)])
    };
    let id = bench.submit(0, &file(3, HOUR));
    let tasks = std::iter::once(1..2).collect();
    bench.command(0, Command::Order { plan: id, tasks, order: Order::Cancel }).unwrap();
    assert_eq!(revise(&mut bench, 0, id, file(2, 2 * HOUR)), Ok([1, 2, 1]));
    let stage = |index| bench.hosts[0].node.inspect(0).stage(TaskId { plan: id, index });
    assert_eq!([0, 2, 3].map(stage), [Stage::Cancelled, Stage::Waiting, Stage::Cancelled]);
    assert_eq!(revise(&mut bench, 0, id, file(4, 2 * HOUR)), Ok([3, 2, 0]));
    let names = Vec::from_iter(latest(&bench, id).into_iter().map(|it| it.plain));
    assert_eq!(names, ["late/1", "a/1", "a/2", "a/3", "a/4"]);
}

#[test]
fn a_file_may_neither_strand_a_reader_nor_take_another_plans_name() {
    let (mut bench, ids) = given();
    finish(&mut bench, ids);
    let mut file = survey(&[], "coarse");
    file.blocks.push(block("mosaic", 1, &[], false));
    let refusal = revise(&mut bench, 0, ids[0], file.clone()).unwrap_err();
    assert!(refusal.contains("made by plan maps"), "{refusal}");
    file.blocks.truncate(25);
    let refusal = revise(&mut bench, 0, ids[0], file).unwrap_err();
    assert!(refusal.contains("mosaic/1 reads mesh/9"), "{refusal}");
}

fn small(name: &str, tasks: &[(&str, &str, &[&str])]) -> PlanDef {
    let task = |&(name, argument, inputs): &(&str, &str, &[&str])| BlockDef {
        name: name.into(),
        args: vec![argument.into()],
        ..block("", 1, inputs, false)
    };
    PlanDef { name: name.into(), ..plan(0..4, tasks.iter().map(task).collect()) }
}

/// Lets every node hear all, and then cuts every link.
fn meet(bench: &mut Bench) {
    bench.link_all();
    for _ in 0..3 {
        bench.wait(MINUTE);
        bench.drain();
    }
    for (a, b) in Vec::from_iter(bench.lanes.keys().copied()) {
        bench.cut(a, b);
    }
}

/// For the plan's first task.
fn order(bench: &mut Bench, node: usize, plan: PlanId, order: Order) {
    let tasks = std::iter::once(0..1).collect();
    bench.command(node, Command::Order { plan, tasks, order }).unwrap();
}

#[test]
fn a_reader_that_the_revision_did_not_know_is_told_to_be_outdated_at_any_depth() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &small("p", &[("a", "old", &[])]));
    revise(&mut bench, 0, p, small("p", &[("a", "new", &[])])).unwrap();
    let reader = small("q", &[("b", "", &["a"])]);
    let q = bench.submit(0, &reader);
    let (mut r, mut input) = (q, "b".to_owned());
    for name in ('c'..='n').map(String::from) {
        r = bench.submit(0, &small(&name, &[(&name, "", &[&input])]));
        input = name;
    }
    let check = |bench: &Bench| {
        let task = latest(bench, r)[0].task;
        bench.hosts[0].node.inspect(0).taint().validity(task).outdated.map(|it| it.reader)
    };
    assert_eq!(check(&bench), Some(TaskId { plan: q, index: 0 }));
    assert_eq!(revise(&mut bench, 0, q, reader), Ok([0, 13, 0]));
    assert_eq!(check(&bench), None);
}

#[test]
fn a_name_can_be_dropped_and_added_again_and_a_new_one_is_bound_as_in_any_plan() {
    let mut bench = Bench::new();
    let file = |word| small("p", &[("a", word, &[]), ("b", "", &["a"])]);
    let latest = |bench: &Bench, name| bench.hosts[0].node.inspect(0).latest(name);
    let p = bench.submit(0, &file("1"));
    revise(&mut bench, 0, p, file("2")).unwrap();
    revise(&mut bench, 0, p, small("p", &[("a", "3", &[]), ("x", "", &[])])).unwrap();
    assert!(latest(&bench, "b").unwrap_err().to_string().contains("was dropped"));
    assert!(bench.command(0, Command::Submit(small("q", &[("x", "", &[])]))).is_err());
    assert!(bench.try_put(0, "x", "raw").is_err());
    revise(&mut bench, 0, p, file("3")).unwrap();
    assert!(latest(&bench, "b").unwrap().starts_with("b@"));
    let refusal = revise(&mut bench, 0, p, small("other", &[("z", "", &[])])).unwrap_err();
    assert!(refusal.contains("neither the name of plan p"), "{refusal}");
}

#[test]
fn another_plans_task_keeps_its_amendment() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &small("p", &[("a", "old", &[])]));
    let q = bench.submit(0, &small("q", &[("b", "", &["a"])]));
    bench.wait(MINUTE);
    let tasks = std::iter::once(0..1).collect();
    bench.command(0, Command::Order { plan: q, tasks, order: Order::Priority(9) }).unwrap();
    revise(&mut bench, 0, p, small("p", &[("a", "new", &[])])).unwrap();
    let task = latest(&bench, q)[0].task;
    assert_eq!(
        bench.hosts[0].node.inspect(0).plan(task.plan).unwrap().block(task.index).priority,
        9
    );
}

#[test]
fn an_input_that_was_released_and_deleted_is_made_again() {
    let mut bench = Bench::new();
    bench.link_all();
    let file = |word| small("p", &[("m/1", "", &[]), ("map", word, &["m/1"])]);
    let p = bench.submit(0, &file("old"));
    finish(&mut bench, [p, p]);
    bench.command(0, Command::Release { prefixes: vec!["m/".into()], names: Vec::new() }).unwrap();
    assert!(
        bench.run_until(|it| it.hosts.iter().all(|host| host
            .node
            .inspect(0)
            .copies("m/1")
            .is_empty()))
    );
    assert_eq!(revise(&mut bench, 0, p, file("old")), Ok([2, 0, 0]));
    assert_eq!(revise(&mut bench, 0, p, file("new")), Ok([0, 2, 0]));
    finish(&mut bench, [p, p]);
}

#[test]
fn an_unchanged_file_runs_a_withdrawn_task_again_and_all_under_a_new_version() {
    let mut bench = Bench::new();
    bench.link_all();
    let mut file = small("p", &[("a", "", &[]), ("b", "", &[])]);
    let p = bench.submit(0, &file);
    finish(&mut bench, [p, p]);
    let order = Order::Withdraw { reason: "dust".into(), successor: None };
    bench
        .command(0, Command::Order { plan: p, tasks: std::iter::once(0..1).collect(), order })
        .unwrap();
    assert_eq!(revise(&mut bench, 0, p, file.clone()), Ok([1, 1, 0]));
    finish(&mut bench, [p, p]);

    let kinds = &mut std::sync::Arc::make_mut(&mut bench.fleet).kinds;
    kinds.get_mut("step").unwrap().version = "2".into();
    bench.restart(0, bench.hosts[0].disk.clone());
    for block in file.blocks.iter_mut() {
        block.kind_version = "2".into();
    }
    assert_eq!(revise(&mut bench, 0, p, file), Ok([0, 2, 0]));
}

#[test]
fn a_redo_keeps_the_home_that_the_file_names_until_that_is_retired() {
    let (mut bench, home) = (Bench::new(), NodeId(1));
    let file = PlanDef { keys: [PlanKey::Home(home)].into(), ..small("p", &[("a", "", &[])]) };
    let p = bench.submit(0, &file);
    for (name, expected) in [("q", Some(home)), ("r", None)] {
        if expected.is_none() {
            bench.command(0, Command::Retire(home)).unwrap();
        }
        let kin = bench.hosts[0].node.inspect(0).kin_to_redo(p, &[]).unwrap();
        let redo = kin.redo((p, 0..1), name, &[], Vec::new()).unwrap();
        bench.submit(0, redo.def());
        assert_eq!(redo.def().home(), expected);
    }
}

#[test]
fn a_corrected_file_adds_a_tag_to_an_input_or_takes_it_away() {
    for is_added in [false, true] {
        let mut bench = Bench::new();
        let survey = |word| small("p", &[("map", word, &[])]);
        let reader = |input: &str| small("q", &[("route", "", &[input])]);
        let current = |bench: &Bench, name| bench.hosts[0].node.inspect(0).latest(name).unwrap();
        let p = bench.submit(0, &survey("1"));
        let q = is_added.then(|| bench.submit(0, &reader("map")));
        revise(&mut bench, 0, p, survey("2")).unwrap();
        let second = current(&bench, "map");
        let q = q.unwrap_or_else(|| bench.submit(0, &reader(&second)));
        let file = reader(if is_added { &second } else { "map" });
        assert_eq!(revise(&mut bench, 0, q, file.clone()), Ok([0, 1, 0]));
        assert_eq!(revise(&mut bench, 0, q, file), Ok([1, 0, 0]));
        revise(&mut bench, 0, p, survey("3")).unwrap();
        let node = bench.hosts[0].node.inspect(0);
        let task = node.producer(&current(&bench, "route")).unwrap();
        let expected = if is_added { second } else { current(&bench, "map") };
        assert_eq!(node.plan(task.plan).unwrap().inputs(task.index), [expected]);
    }
}
