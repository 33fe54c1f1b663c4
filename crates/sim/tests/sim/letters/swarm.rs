//! The swarm with a hostile post, and the bugs that it must catch.

use corvid_sim::swarm::{Case, FIRST_MAILED_SEED, FIRST_RELAYED_SEED};

/// Some mailed seeds take minutes, so these are among the quickest of the first sixty.
const SEEDS: [[u64; 7]; 3] =
    [[0, 1, 4, 7, 8, 11, 12], [13, 14, 15, 16, 17, 21, 31], [32, 37, 38, 43, 51, 52, 55]];

/// In these, nodes lose power often.
const CRASHING_SEEDS: [u64; 3] = [294, 487, 532];

fn check(seeds: &[u64]) {
    for seed in seeds.iter().map(|seed| FIRST_MAILED_SEED + seed) {
        Case::new(seed).run().unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

#[test]
fn mailed_000() {
    check(&SEEDS[0]);
}

#[test]
fn mailed_013() {
    check(&SEEDS[1]);
}

#[test]
fn mailed_032() {
    check(&SEEDS[2]);
}

#[test]
fn mailed_with_many_crashes() {
    check(&CRASHING_SEEDS);
}

#[test]
fn a_piece_that_outlives_the_record_of_its_pack_is_deleted_before_it_comes_again() {
    check(&[134, 343]);
}

#[test]
fn a_pack_with_one_copy_does_not_wait_behind_those_that_a_rover_has() {
    check(&[109]);
}

#[test]
fn a_reader_that_skips_deltas_is_held_to_the_one_that_it_merged() {
    check(&[153, 180]);
}

#[test]
fn half_arrived_packs_do_not_push_out_what_an_unheard_pin_holds() {
    check(&[649]);
}

#[test]
fn terms_open_though_most_nodes_restart_within_a_few_round_trips() {
    check(&[492, 905, 944]);
}

#[test]
fn mailed_with_plans_that_have_a_start() {
    check(&[1_000_000, 1_000_001, 1_000_002]);
}

#[test]
fn mailed_with_relays_and_named_homes() {
    check(&[7, 10, 11, 12, 14].map(|seed| FIRST_RELAYED_SEED - FIRST_MAILED_SEED + seed));
}

#[cfg(debug_assertions)]
mod planted {
    use corvid_core::planted::Bug;
    use corvid_sim::swarm::Failure;

    use super::*;

    fn is_caught(bug: Bug, words: &str) {
        bug.plant();
        let shows_it = |seed| match Case::new(FIRST_MAILED_SEED + seed).run() {
            Err(Failure::Violations(found)) => found.iter().any(|it| it.contains(words)),
            _ => false,
        };
        let mut seeds = CRASHING_SEEDS.into_iter().chain(SEEDS.into_iter().flatten());
        assert!(seeds.any(shows_it), "no check found {bug:?}");
    }

    #[test]
    fn merging_past_a_gap_is_caught() {
        is_caught(Bug::MergePastGap, "state, and lacked some of");
    }

    #[test]
    fn crediting_light_time_to_a_lease_is_caught() {
        is_caught(Bug::CreditLightTime, "lease: ");
    }

    #[test]
    fn catching_up_on_a_replay_is_caught() {
        is_caught(Bug::CatchUpOnReplay, "caught up");
    }
}
