//! What a node hands to its driver.

use std::sync::Arc;

use corvid_core::fleet::Fleet;
use corvid_core::ids::NodeId;
use corvid_core::io::Event;
use corvid_core::plan::{BlockDef, PlanDef};
use corvid_core::power::Rhythm;
use corvid_core::record::{Record, RecordKey};
use corvid_core::time::{HOUR, MINUTE};

use crate::bench::{Bench, Disk, KIND, NODES};
use crate::{block, plan};

/// Its kind is a real program, and only the first node has slots.
fn bench(slots: u32, adjust: impl FnOnce(&mut Fleet)) -> Bench {
    let mut bench = Bench::new();
    let fleet = Arc::make_mut(&mut bench.fleet);
    fleet.kinds.get_mut(KIND).unwrap().command = Some(vec!["cat".into()]);
    fleet.nodes.iter_mut().for_each(|it| it.slots = 0);
    fleet.nodes[0].slots = slots;
    adjust(fleet);
    (0..NODES).for_each(|node| bench.restart(node, Disk::new()));
    bench.link_all();
    bench
}

#[test]
fn an_input_loses_only_the_tag_that_a_revision_gave_it() {
    let mut bench = bench(2, |_| ());
    bench.put(0, "raw/wind@20270110", "4");
    let named = |name: &str, args: &[&str]| BlockDef {
        name: name.into(),
        each: Vec::new(),
        args: args.iter().map(|&it| it.into()).collect(),
        ..block("", 1, &["raw/wind@20270110"], false)
    };
    let file = |gain| plan(0..4, vec![named("a.png", &[gain]), named("model@1a2b3c4d", &[])]);
    let first = bench.submit(0, &file("1"));
    assert!(bench.run_until(|it| it.accepted.len() == 2));
    bench.hosts[0].node.revise(bench.now, first, file("2")).unwrap();
    assert!(bench.run_until(|it| it.accepted.len() == 3));
    let tagged = bench.hosts[0].node.inspect(0).latest("a.png").unwrap();
    assert_ne!(tagged, "a.png");

    let reader = block("reader", 1, &[&tagged, "model@1a2b3c4d", "raw/wind@20270110"], false);
    bench.slow_jobs = true;
    bench.submit(0, &PlanDef { name: "next".into(), ..plan(0..4, vec![reader]) });
    assert!(bench.run_until(|it| !it.hosts[0].jobs.is_empty()));
    let mut job = bench.hosts[0].jobs[0].clone();
    let tags = job.screen.take().unwrap_or_default().tags;
    job.take_off(&tags);
    let names = Vec::from_iter(job.inputs.iter().map(|it| &*it.0));
    assert_eq!(names, ["a.png", "model@1a2b3c4d", "raw/wind@20270110"]);
}

#[test]
fn the_jobs_of_a_node_have_a_bounded_number_of_inputs_however_many_its_slots() {
    for (frames, at_once) in [(10, 250), (2_000, 125)] {
        let mut bench = bench(250, |_| ());
        (0..frames).for_each(|k| bench.put(0, &format!("raw/{k}"), "frame"));
        let inputs = format!("raw/{{0..{}}}", frames - 1);
        bench.slow_jobs = true;
        bench.submit(0, &plan(0..4, vec![block("map", 250, &[&inputs], false)]));
        assert!(bench.run_until(|it| it.hosts[0].jobs.len() >= at_once));
        bench.drain();
        assert_eq!(bench.hosts[0].jobs.len(), at_once);
    }
}

/// The next start takes those that are listed for lost.
#[test]
fn sleep_excuses_a_run_of_a_whole_wake_only_if_it_has_made_a_checkpoint() {
    for (runtime, progresses) in [(MINUTE, false), (2 * HOUR, false), (MINUTE, true)] {
        let mut bench = bench(1, |fleet| {
            fleet.kinds.get_mut(KIND).unwrap().command = Some(vec!["{checkpoint}".into()]);
            fleet.power.state(NodeId(0), &fleet.nodes[0], Rhythm::new(&[(0, HOUR)], None).unwrap());
        });
        bench.slow_jobs = true;
        bench.submit(0, &plan(0..4, vec![BlockDef { runtime, ..block("t", 1, &[], false) }]));
        assert!(bench.run_until(|it| !it.hosts[0].jobs.is_empty()));
        if progresses {
            bench.handle(0, Event::Progressed(bench.hosts[0].jobs[0].id));
        }
        assert!(bench.run_until(|it| it.now >= HOUR));
        let list = bench.hosts[0].disk.get(&RecordKey::Running);
        let is_listed = matches!(list, Some(Record::Running(tasks)) if !tasks.is_empty());
        assert_eq!(is_listed, !progresses, "{runtime}");
    }
}
