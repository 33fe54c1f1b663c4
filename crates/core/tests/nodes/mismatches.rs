//! Differing runs whose bytes do not meet by themselves.

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::{Command, Sealing};
use corvid_core::ledger::task::Marks;
use corvid_core::needs::Needs;
use corvid_core::node::inspect::Stage;
use corvid_core::plan::{BlockDef, BlockKey, Output};
use corvid_core::record::Record;
use corvid_core::time::MINUTE;

use crate::bench::{Bench, NODES};
use crate::known_issues::{isolate, on};
use crate::{block, plan};

fn is_flagged(bench: &Bench, task: TaskId) -> bool {
    bench.hosts[0].node.ledger().task(task).unwrap().flagged()
}

/// Which of a mesh and its note are flagged, once only the note of a second run has come home.
/// A seal may list so many of the mesh's two inputs under `raw/`.
fn flags_by_lineage(differs: bool, gather: bool, sealed: Option<usize>) -> [bool; 2] {
    let mut bench = Bench::new();
    bench.link_all();
    let mesh = BlockDef { gather, ..block("mesh", 1, &["frame", "raw/1", "raw/2"], false) };
    let blocks = [mesh, block("note", 1, &["mesh/1"], false)];
    let plan = bench.submit(0, &plan(0..4, blocks.map(|it| on(5, it)).into()));
    for name in ["raw/1", "raw/2"].into_iter().take(sealed.unwrap_or(2)) {
        bench.put(0, name, "raw");
        bench.put(5, name, "raw");
    }
    bench.drain();
    if sealed.is_some() {
        let seal = Sealing { prefix: "raw/".into(), empty: false, partial: true };
        bench.command(0, Command::Seal(seal)).unwrap();
    }
    bench.run_until(|bench| bench.now > 10 * MINUTE);
    isolate(&mut bench, 5);
    bench.slow_jobs = true;
    bench.put(5, "frame", "frame");
    assert!(bench.run_until(|bench| !bench.hosts[5].jobs.is_empty()));
    bench.finish(5, differs);
    // The note then goes into another pack.
    bench.link(5, 4);
    bench.cut(5, 4);
    assert!(bench.run_until(|bench| !bench.hosts[5].jobs.is_empty()));
    bench.finish(5, false);
    bench.slow_jobs = false;
    bench.put(0, "frame", "frame");
    assert!(bench.run_until(|bench| bench.finals.len() == 2));
    let has_mesh = |record: &Record| matches!(record, Record::Pack(pack) if pack.items.iter().any(|it| &*it.name == "mesh/1"));
    bench.hosts[5].disk.retain(|_, record| !has_mesh(record));
    bench.restart(5, bench.hosts[5].disk.clone());
    bench.link(5, 0);
    assert!(bench.run_until(|it| it.hosts[0].node.inspect(0).copies("note/1").len() == 2));
    [0, 1].map(|index| is_flagged(&bench, TaskId { plan, index }))
}

#[test]
fn a_differing_run_is_flagged_when_only_a_result_that_read_it_arrives() {
    for (differs, gather) in [(true, false), (false, false), (true, true)] {
        assert_eq!(flags_by_lineage(differs, gather, None), [differs, false]);
    }
}

#[test]
fn so_is_that_of_a_gather_whose_inputs_a_seal_lists() {
    for differs in [true, false] {
        assert_eq!(flags_by_lineage(differs, true, Some(2)), [differs, false]);
    }
}

#[test]
#[should_panic(expected = "not flagged")]
fn known_issue_so_is_that_of_a_gather_with_an_input_that_a_seal_leaves_out() {
    assert!(flags_by_lineage(true, true, Some(1))[0], "not flagged");
}

#[test]
fn runs_that_are_sent_on_request_are_compared_if_they_split_the_votes() {
    for differs in [false, true] {
        let output =
            Output { names: vec!["cloud".into()], own: 0, file: "cloud".into(), on_request: true };
        let (name, keys) = ("mesh/cloud".into(), [BlockKey::Output(output)].into());
        let cloud = BlockDef { name, keys, ..block("", 1, &["frame"], false) };
        let mut bench = Bench::new();
        bench.link_among(2..NODES);
        let task = TaskId { plan: bench.submit(2, &plan(2..6, vec![on(3, cloud)])), index: 0 };
        bench.run_until(|bench| bench.now > 30 * MINUTE);
        (2..NODES).for_each(|node| isolate(&mut bench, node));
        bench.slow_jobs = true;
        for pair in [[2, 3], [4, 5]] {
            bench.link(pair[0], pair[1]);
            bench.put(pair[1], "frame", "frame");
            assert!(
                bench.run_until(|bench| pair.iter().any(|&it| !bench.hosts[it].jobs.is_empty()))
            );
            assert!(pair.into_iter().any(|node| bench.finish(node, differs)));
        }
        let cell = |bench: &Bench, node: usize| {
            bench.hosts[node].node.ledger().task(task).unwrap().clone()
        };
        assert!(bench.run_until(|bench| [2, 4].iter().all(|&it| cell(bench, it).votes.len() == 2)));
        assert!(cell(&bench, 2).runs[0].marks.has(Marks::SAVED));
        bench.link_among(2..NODES);
        assert!(bench.run_until(|bench| cell(bench, 2).closed || cell(bench, 2).flagged()));
        assert_eq!(cell(&bench, 2).flagged(), differs);
    }
}

#[test]
fn a_gather_that_is_known_to_be_short_runs_again_though_two_nodes_agree_on_it() {
    let mut bench = Bench::new();
    bench.unsure.extend(0..NODES);
    bench.link_all();
    let map = BlockDef { gather: true, ..block("map", 1, &["raw/{1..2}"], false) };
    let task = TaskId { plan: bench.submit(0, &plan(0..3, vec![on(5, map)])), index: 0 };
    bench.run_until(|bench| bench.now > 10 * MINUTE);
    (3..NODES).for_each(|node| isolate(&mut bench, node));
    bench.link(4, 5);
    bench.put(5, "raw/1", "one");
    bench.put(3, "raw/2", "two");
    bench.drain();
    let seal = Sealing { prefix: "raw/".into(), empty: false, partial: true };
    bench.command(5, Command::Seal(seal)).unwrap();
    assert!(bench.run_until(|it| !it.hosts[5].node.ledger().task(task).unwrap().same.is_empty()));
    bench.link_among(3..NODES);
    assert!(bench.run_until(|it| it.hosts[5].node.ledger().task(task).unwrap().flagged()));
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
    assert_eq!(bench.accepted[&task].inputs.len(), 2);
}

/// A run has two of its three votes, and an unheard one differs. The home meets a voter, the contact
/// ends after so many messages, and one of the two loses its disk.
#[test]
fn one_lost_disk_takes_no_acceptance_back_though_a_differing_run_turns_up() {
    let mut told = 0;
    for (lost, messages) in (0..2).flat_map(|lost| (0..40).map(move |it| (lost, it))) {
        let mut bench = Bench::new();
        bench.link_all();
        let plan = bench.submit(0, &plan(0..4, vec![on(2, block("t", 1, &["raw/go"], false))]));
        let task = TaskId { plan, index: 0 };
        bench.run_until(|bench| bench.now > 180 * MINUTE);
        (0..NODES).for_each(|node| isolate(&mut bench, node));
        bench.slow_jobs = true;
        for node in [2, 3] {
            bench.put(node, "raw/go", "go");
            assert!(bench.run_until(|bench| !bench.hosts[node].jobs.is_empty()));
            bench.finish(node, node == 2);
        }
        bench.link(1, 2);
        assert!(
            bench.run_until(|it| it.hosts[1].node.ledger().task(task).unwrap().votes.len() == 2)
        );
        bench.cut(1, 2);
        bench.link(0, 1);
        for _ in 0..messages {
            if !(bench.deliver(1, 0) || bench.deliver(0, 1)) {
                bench.wait(MINUTE / 6);
            }
        }
        let says_so =
            |node: usize| bench.hosts[node].node.inspect(0).stage(task) == Stage::Accepted;
        if !(says_so(0) || says_so(1)) {
            continue;
        }
        told += 1;
        bench.restart(lost, Default::default());
        bench.restart(3, bench.hosts[3].disk.clone());
        bench.link(2, 3);
        assert!(bench.run_until(|it| it.hosts[2].node.ledger().task(task).unwrap().flagged()));
        bench.slow_jobs = false;
        bench.link_all();
        let is_final = bench.run_until(|it| it.finals.contains(&task));
        assert!(is_final, "it is taken back if node {lost} is lost after {messages} messages");
        assert!(is_flagged(&bench, task));
    }
    assert!(told > 2);
}

#[test]
fn a_task_that_goes_back_to_waiting_with_the_same_token_counts_a_setback() {
    let mut bench = Bench::new();
    (bench.slow_jobs, bench.unsure) = (true, [5].into());
    bench.link_all();
    let keys = Needs { nodes: Some(vec![NodeId(5)]), ..Needs::default() }.into_keys();
    let blocks = [block("roll", 1, &[], false), block("sum", 1, &["roll/1"], false)];
    let blocks = blocks.map(|it| on(5, BlockDef { keys: keys.clone(), ..it }));
    let sum = TaskId { plan: bench.submit(0, &plan(0..4, blocks.into())), index: 1 };
    let report = |it: &Bench| it.hosts[0].node.inspect(0).task(sum).unwrap();
    let finish = |bench: &mut Bench, index, wrong| {
        let place = |it: &Bench| it.hosts[5].jobs.iter().position(|job| job.task.index == index);
        assert!(bench.run_until(|it| place(it).is_some()));
        let place = place(bench).unwrap();
        bench.hosts[5].jobs.swap(0, place);
        bench.finish(5, wrong);
    };
    finish(&mut bench, 0, true);
    bench.unsure.clear();
    finish(&mut bench, 1, false);
    assert!(bench.run_until(|it| report(it).stage == Stage::Saved));
    let before = report(&bench);
    (0..2).for_each(|_| finish(&mut bench, 0, false));
    assert!(bench.run_until(|it| report(it).stage == Stage::Waiting));
    assert_eq!(report(&bench).token, before.token);
    assert_eq!([before.setbacks, report(&bench).setbacks], [0, 1]);
}
