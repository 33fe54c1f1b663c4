//! A gather's finding is none of the inputs that it gathers.

use corvid_core::node::inspect::Stage;
use corvid_core::plan::{BlockKey, Gate, Rating, Test};

use super::*;

/// Its stage once a short seal has come, and once `raw/1` has turned up.
fn stages_of_gather(input: &str, finding: &str) -> [Stage; 2] {
    let mut bench = lose_a_frame_unnoticed();
    let mut map = BlockDef { gather: true, ..block("map", 1, &[input, finding], false) };
    map.keys.insert(BlockKey::When(Gate { field: "clear".into(), test: Test::Is("true".into()) }));
    let task = TaskId { plan: bench.submit(0, &plan(0..4, vec![map])), index: 0 };
    assert_eq!(seal(&mut bench).unwrap(), ["raw/2"]);
    [(); 2].map(|()| {
        rest(&mut bench);
        bench.link_all();
        bench.hosts[0].node.inspect(0).stage(task)
    })
}

#[test]
fn a_gather_that_has_only_its_finding_is_skipped_until_an_input_turns_up() {
    assert_eq!(stages_of_gather("raw/1", "raw/2"), [Stage::Skipped, Stage::Accepted]);
}

#[test]
fn a_gather_without_its_finding_stays_skipped_though_an_input_turns_up() {
    assert_eq!(stages_of_gather("raw/1", "raw/3"), [Stage::Skipped; 2]);
}

#[test]
fn a_task_runs_though_a_seal_rules_out_the_input_of_its_priority() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(ROVER, "raw/frame", "frame");
    let mut mesh = block("mesh", 1, &["raw/frame", "raw/score"], false);
    mesh.keys.insert(BlockKey::PriorityFrom(Rating { field: "score".into(), least: 5, most: 9 }));
    let task = TaskId { plan: bench.submit(0, &plan(0..4, vec![mesh])), index: 0 };
    rest(&mut bench);
    assert_eq!(seal(&mut bench).unwrap(), ["raw/frame"]);
    rest(&mut bench);
    let stage = bench.hosts[0].node.inspect(0).stage(task);
    assert_ne!(stage, Stage::Skipped, "a priority decides whether it runs");
    assert_eq!(stage, Stage::Accepted);
}

#[test]
fn runs_with_and_without_the_input_of_their_priority_confirm_each_other() {
    for gather in [false, true] {
        let mut bench = lose_a_frame_unnoticed();
        let mut mesh = BlockDef { gather, ..block("mesh", 1, &["raw/2", "raw/1"], true) };
        mesh.keys.insert(BlockKey::PriorityFrom(Rating {
            field: "score".into(),
            least: 5,
            most: 5,
        }));
        let task = TaskId { plan: bench.submit(0, &plan(0..4, vec![mesh])), index: 0 };
        bench.slow_jobs = true;
        assert_eq!(seal(&mut bench).unwrap(), ["raw/2"]);
        let runner = |it: &Bench| it.hosts.iter().position(|host| !host.jobs.is_empty());
        assert!(bench.run_until(|it| runner(it).is_some()), "it is skipped");
        let first = runner(&bench).unwrap();
        bench.link_all();
        bench.wait(corvid_core::time::MINUTE);
        bench.drain();
        bench.finish(first, false);
        bench.slow_jobs = false;
        assert!(bench.run_until(|it| it.finals.contains(&task)));
        rest(&mut bench);
        let view = bench.hosts[0].node.inspect(0);
        let last = Vec::from_iter(
            view.copies("mesh/1").iter().map(|it| it.item.lineage().unwrap().inputs[1]),
        );
        assert!(last.len() == 2 && last[0] != last[1], "{last:?}");
        assert!(!view.is_flagged(task) && view.choose("mesh/1", None).is_ok());
    }
}

#[test]
fn a_gather_gets_an_edition_without_the_input_of_its_priority() {
    use corvid_core::plan::{Occasion, Plan, Supply};

    let mut bench = Bench::new();
    let mut map = BlockDef { gather: true, ..block("map", 1, &["raw/1", "raw/2", "score"], false) };
    map.keys.insert(BlockKey::PriorityFrom(Rating { field: "worth".into(), least: 5, most: 5 }));
    let file = plan(0..4, vec![map]);
    let occasion = Occasion { of: bench.submit(0, &file), number: 1, as_of: 0, age: 0 };
    let source = Plan::new(file, &bench.fleet).unwrap();
    for score in [Supply::Void, Supply::Lacking] {
        let supply = |_, at: u32, _: &str| [Supply::Here, Supply::Lacking, score][at as usize];
        let edition = source.edition(0..1, occasion, |_| true, supply, &bench.fleet).unwrap();
        let edition = edition.expect("a priority decides whether it is made");
        assert_eq!(edition.inputs(0), ["raw/1"]);
        assert_eq!(edition.block(0).shown_inputs(), 1);
        assert_eq!(Vec::from_iter(edition.coverage(0, &source).lacks), ["raw/2"]);
    }
}
