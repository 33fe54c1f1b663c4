//! Which nodes can tell that a task's version has gone, and not that it has yet to come.

use corvid_core::plan::PlanKey;
use corvid_core::time::HOUR;

use super::*;
use crate::known_issues::{isolate, on};

fn pass_hours(bench: &mut Bench) {
    let end = bench.now + 4 * HOUR;
    bench.run_until(|it| it.now >= end);
}

fn restart_all(bench: &mut Bench) {
    (0..NODES).for_each(|node| bench.restart(node, bench.hosts[node].disk.clone()));
}

/// Node 5 takes a plan of version 2, and node 0 becomes its home.
fn submit(bench: &mut Bench, names_home: bool) -> PlanId {
    let task = BlockDef { kind_version: "2".into(), ..block("t", 1, &["go"], false) };
    let mut file = plan(0..4, vec![on(2, task)]);
    file.keys.extend(names_home.then_some(PlanKey::Home(NodeId(0))));
    bench.link_all();
    let id = bench.submit(5, &file);
    pass_hours(bench);
    bench.command(0, Command::TakeOver(id)).unwrap();
    id
}

#[test]
fn a_home_that_never_had_the_version_does_not_fail_the_task() {
    for names_home in [false, true] {
        let mut bench = Bench::new();
        set_version(&mut bench, "2", false);
        bench.restart(5, bench.hosts[5].disk.clone());
        let id = submit(&mut bench, names_home);
        isolate(&mut bench, 5);
        pass_hours(&mut bench);
        assert_eq!(stages(&bench, id), [Stage::Failing]);
        restart_all(&mut bench);
        bench.link_all();
        bench.put(2, "go", "go");
        assert!(bench.run_until(|it| !it.finals.is_empty()));
    }
}

#[test]
fn the_word_of_its_submitter_counts_or_that_of_a_home_which_had_it_or_is_left_alone() {
    for case in ["submitter", "had it", "left alone"] {
        let mut bench = Bench::new();
        set_version(&mut bench, "2", false);
        restart_all(&mut bench);
        let id = submit(&mut bench, true);
        set_version(&mut bench, "3", false);
        if case == "had it" {
            (0..NODES).for_each(|it| bench.handle(it, Event::Kinds(bench.fleet.kinds.clone())));
        } else {
            restart_all(&mut bench);
            bench.link_all();
        }
        if case != "submitter" {
            isolate(&mut bench, 5);
        }
        if case == "left alone" {
            bench.command(0, Command::Retire(NodeId(5))).unwrap();
        }
        pass_hours(&mut bench);
        assert_eq!(stages(&bench, id), [Stage::Failed], "{case}");
    }
}

/// As in seed 2301980049. Nobody takes over so old a plan.
#[test]
fn the_witnesses_judge_alone_once_its_submitter_and_its_homes_are_gone() {
    let mut bench = Bench::new();
    bench.link_all();
    let id = bench.submit(5, &plan(0..4, vec![on(2, block("t", 1, &["go"], false))]));
    (0..60).for_each(|_| pass_hours(&mut bench));
    set_version(&mut bench, "3", false);
    restart_all(&mut bench);
    bench.link_all();
    isolate(&mut bench, 5);
    bench.command(0, Command::Retire(NodeId(5))).unwrap();
    pass_hours(&mut bench);
    assert_eq!(stages(&bench, id), [Stage::Failed]);
}

/// A group that is cut off takes its landers for gone, and takes no plan over.
#[test]
fn witnesses_that_are_cut_off_with_an_older_file_do_not_fail_the_task() {
    let mut bench = Bench::new();
    bench.link_all();
    pass_hours(&mut bench);
    set_version(&mut bench, "2", false);
    bench.restart(0, bench.hosts[0].disk.clone());
    bench.link_all();
    let task = BlockDef { kind_version: "2".into(), ..block("t", 1, &["go"], false) };
    let id = bench.submit(0, &plan(2..6, vec![on(2, task)]));
    (0..60).for_each(|_| pass_hours(&mut bench));
    (0..2).for_each(|lander| isolate(&mut bench, lander));
    (0..18).for_each(|_| pass_hours(&mut bench));
    restart_all(&mut bench);
    bench.link_all();
    bench.put(2, "go", "go");
    assert!(bench.run_until(|it| !it.finals.is_empty()), "{:?}", stages(&bench, id));
}
