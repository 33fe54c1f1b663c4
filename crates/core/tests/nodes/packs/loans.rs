//! A home whose results outgrow its disk lends them to a client, one pack at a time.

use std::sync::Arc;

use corvid_core::ids::{Hash, NameKey};
use corvid_core::io::{Command, Event, Staged};
use corvid_core::pack::Blob;
use corvid_core::plan::BlockDef;
use corvid_core::time::{Millis, SECOND};

use crate::bench::{Bench, Disk, NODES, Outcome};
use crate::{block, plan};

const HOME: usize = 5;
const RESULTS: usize = 12;
const RESULT_BYTES: u64 = 20_000_000;

fn pass(bench: &mut Bench, span: Millis) {
    bench.wait(span);
    bench.drain();
}

fn has(bench: &Bench, name: &str) -> bool {
    bench.hosts[HOME].node.locate(name).is_some()
}

/// All results are accepted. Gives those that the home has no room for.
fn outgrown_home() -> (Bench, Vec<String>) {
    let mut bench = Bench::new();
    let home = &mut Arc::make_mut(&mut bench.fleet).nodes[HOME];
    (home.storage_bytes, home.slots, bench.slow_jobs) = (5 * RESULT_BYTES, 0, true);
    for node in 0..NODES {
        bench.restart(node, Disk::new());
    }
    bench.link_all();
    let large = BlockDef { output_bytes: RESULT_BYTES, ..block("t", RESULTS as u64, &[], false) };
    bench.submit(HOME, &plan(0..4, vec![large]));
    for _ in 0..120 {
        pass(&mut bench, SECOND);
        for node in 0..NODES {
            let Some(job) = bench.hosts[node].jobs.pop() else { continue };
            let blob =
                Blob { hash: Hash::of(job.name.as_bytes()), size: RESULT_BYTES, tree: false };
            let outcome = Outcome { hash: blob.hash, inputs: Vec::new(), wrong: false };
            bench.runs.insert((job.task, job.run), outcome);
            bench.handle(
                node,
                Event::Finished { job: job.id, output: Staged(0), blob, unsure: false },
            );
        }
    }
    assert_eq!(bench.accepted.len(), RESULTS);
    let away = (1..=RESULTS).map(|k| format!("t/{k}")).filter(|it| !has(&bench, it)).collect();
    (bench, away)
}

#[test]
fn a_request_that_crosses_with_its_result_does_not_have_it_lent_twice() {
    let (mut bench, mut away) = outgrown_home();
    assert!(away.len() > RESULTS / 2);
    bench.command(HOME, Command::Fetch(away.clone())).unwrap();
    for _ in 0..3000 {
        pass(&mut bench, 10);
        // The client found all of them absent, and asks again just after one has come.
        bench.command(HOME, Command::Fetch(away.clone())).unwrap();
        for name in Vec::from_iter(away.extract_if(.., |name| has(&bench, name))) {
            bench.handle(HOME, Event::Read(NameKey::of(&name)));
        }
    }
    assert!(away.is_empty(), "{away:?} wait behind a loan that nobody reads");
}
