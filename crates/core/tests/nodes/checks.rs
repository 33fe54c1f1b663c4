//! Whether a check counts must not depend on what it finds, or a node that varies looks steadier than its like.

use corvid_core::ids::NodeId;
use corvid_core::ledger::checks::Tally;
use corvid_core::record::Record;
use corvid_core::time::MINUTE;

use crate::bench::{Bench, KIND};
use crate::{block, plan};

#[derive(Clone, Copy, Debug)]
enum Run {
    Agrees,
    Differs,
    /// It agrees or differs, and is unsure.
    Unsure(bool),
    PowerCut,
}

/// What is on a lone node's disk after these runs of its first check.
fn tally_after(runs: &[Run]) -> Tally {
    let mut bench = Bench::new();
    bench.slow_jobs = true;
    bench.submit(0, &plan(0..2, vec![block("t", 50, &[], false)]));
    for &run in runs {
        while bench.hosts[0].jobs.first().is_none_or(|it| !it.is_check()) {
            assert!(bench.now < 1000 * MINUTE, "no check comes");
            bench.finish(0, false);
            bench.wait(MINUTE);
        }
        bench.unsure.extend(matches!(run, Run::Unsure(_)).then_some(0));
        match run {
            Run::PowerCut => bench.restart(0, bench.hosts[0].disk.clone()),
            _ => assert!(bench.finish(0, matches!(run, Run::Differs | Run::Unsure(false)))),
        }
        bench.unsure.clear();
        bench.wait(2 * MINUTE);
    }
    let saved = bench.hosts[0].disk.values().find_map(|record| match record {
        Record::SavedChecks(saved) => saved.card.kinds[KIND].tallies.get(&NodeId(0)),
        _ => None,
    });
    saved.copied().unwrap_or_default()
}

#[test]
fn a_check_counts_once_however_its_runs_end() {
    use Run::*;
    for (runs, expected) in [
        (&[Agrees][..], [1, 0, 0, 0]),
        (&[Unsure(true)], [1, 0, 0, 0]),
        (&[Unsure(false)], [0, 0, 0, 1]),
        (&[Differs, Agrees], [0, 1, 0, 0]),
        (&[Differs, Unsure(true)], [0, 1, 0, 0]),
        (&[Differs, Differs], [0, 0, 1, 0]),
        (&[Differs, Unsure(false)], [0, 0, 0, 1]),
        (&[Differs, PowerCut], [0, 0, 0, 1]),
        (&[Differs], [0, 0, 0, 1]),
    ] {
        let Tally { agreed, wavered, contradicted, unclear, .. } = tally_after(runs);
        assert_eq!([agreed, wavered, contradicted, unclear], expected, "{runs:?}");
    }
}
