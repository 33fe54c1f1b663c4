use std::ops::RangeInclusive;

use corvid_sim::swarm::{Case, FIRST_TWISTED_SEED, replay_command};
use rayon::prelude::*;

#[test]
fn random_fleets_keep_the_promises_and_finish_their_work() {
    check(1..=200);
}

#[test]
fn so_do_fleets_with_more_ways_for_work_to_get_stuck() {
    check(FIRST_TWISTED_SEED..=FIRST_TWISTED_SEED + 49);
}

/// The power is cut between a repeat's takeover and the notice that says which repeat it is.
#[test]
fn a_takeover_counts_though_its_node_crashes_as_it_makes_the_repeat() {
    check(1_085_013_055..=1_085_013_055);
}

fn check(seeds: RangeInclusive<u64>) {
    let failure = |seed| {
        let case = Case::new(seed);
        let failure = match std::panic::catch_unwind(|| case.run()) {
            Ok(outcome) => outcome.err()?.to_string(),
            Err(_) => "panic".into(),
        };
        Some(format!("{failure}\n  replay: {}", replay_command(seed, None)))
    };
    let failures: Vec<_> = seeds.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
