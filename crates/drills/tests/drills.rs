//! Small versions of the drills. Each run also has to pass the audit.

use anyhow::Result;
use corvid_core::time::{HOUR, Millis, SOL};
use corvid_drills::dead_rover::{DeadRover, Fate};
use corvid_drills::skewed_reads::SkewedReads;
use corvid_drills::storm::Storm;

const TOKENS: u64 = 1_000;

fn silent_rover(deadline: Millis, fate: Fate) -> DeadRover {
    DeadRover { seed: 1, rovers: 10, tokens: TOKENS as u32, deadline, fate }
}

#[test]
fn a_dead_rovers_tasks_are_still_on_time() -> Result<()> {
    let outcome = silent_rover(SOL, Fate::Dead).play("escrow")?;
    assert_eq!(outcome.held, TOKENS);
    assert!(outcome.on_time >= TOKENS * 99 / 100, "{outcome:?}");
    Ok(())
}

#[test]
fn a_small_fleet_claims_early_enough_for_its_slower_votes() -> Result<()> {
    let case =
        |seed| DeadRover { seed, rovers: 12, tokens: 5_000, deadline: SOL, fate: Fate::Dead };
    let on_time = |seed| Ok(case(seed).play("escrow")?.on_time);
    let basins: Vec<u64> = (1..=4).map(on_time).collect::<Result<_>>()?;
    assert!(basins.iter().sum::<u64>() >= 4 * 5_000 * 99 / 100, "{basins:?}");
    assert!(basins.iter().all(|&on_time| on_time >= 5_000 * 98 / 100), "{basins:?}");
    Ok(())
}

#[test]
fn a_dead_rovers_tasks_are_on_time_with_a_deadline_of_12_hours() {
    for seed in 1..=12 {
        let case =
            DeadRover { seed, rovers: 12, tokens: 5_000, deadline: 12 * HOUR, fate: Fate::Dead };
        assert!(case.play("escrow").unwrap().on_time >= 5_000 * 99 / 100, "claimed too late");
    }
}

/// In these basins the forecast has the rover's team cut off from its death until near the deadline.
#[test]
fn a_rover_that_dies_in_a_foreseen_cut_is_claimed_from_in_time() -> Result<()> {
    for (seed, rovers) in [(411_200, 60), (13, 12)] {
        let case = DeadRover { seed, rovers, tokens: 5_000, deadline: 12 * HOUR, fate: Fate::Dead };
        let outcome = case.play("escrow")?;
        assert!(outcome.on_time >= 5_000 * 99 / 100, "{outcome:?}");
    }
    Ok(())
}

#[test]
fn a_cut_that_outlasts_the_deadline_costs_one_more_run() -> Result<()> {
    let outcome = silent_rover(SOL, Fate::CutOff(30 * HOUR)).play("escrow")?;
    assert!(outcome.on_time >= TOKENS * 99 / 100, "{outcome:?}");
    assert!(outcome.wasted_hours > 0.0 && outcome.over_twice <= TOKENS / 100, "{outcome:?}");
    Ok(())
}

#[test]
fn a_shorter_cut_wastes_under_half_of_what_a_plain_lease_does() -> Result<()> {
    let case = silent_rover(SOL, Fate::CutOff(8 * HOUR));
    let (patient, plain) = (case.play("escrow")?, case.play("escrow,claims=on-expiry")?);
    assert_eq!(patient.on_time, TOKENS);
    assert!(patient.wasted_hours < plain.wasted_hours / 2.0, "{patient:?} {plain:?}");
    // The rover's tasks take over eight slot hours, and next to none of them may be repeated.
    assert!(patient.wasted_hours < 0.1, "{patient:?}");
    Ok(())
}

/// In these basins the home has little help, and doubts the rover just enough to claim from it.
#[test]
fn a_slight_doubt_does_not_claim_a_whole_queue_long_before_its_deadline() -> Result<()> {
    let case = |seed| DeadRover { seed, ..silent_rover(SOL, Fate::CutOff(8 * HOUR)) };
    let wasted = |seed| Ok(case(seed).play("escrow")?.wasted_hours);
    let hours: Vec<f64> = [11, 17, 20, 21].map(wasted).into_iter().collect::<Result<_>>()?;
    assert!(hours.iter().sum::<f64>() < 14.0, "{hours:?}");
    Ok(())
}

#[test]
fn work_that_its_holder_could_never_do_alone_is_claimed_on_less_doubt() -> Result<()> {
    let case =
        |seed| DeadRover { seed, rovers: 12, tokens: 5_000, deadline: 6 * HOUR, fate: Fate::Dead };
    let on_time = |seed| Ok(case(seed).play("escrow")?.on_time);
    let basins: Vec<u64> = [107, 114, 115].map(on_time).into_iter().collect::<Result<_>>()?;
    assert!(basins.iter().sum::<u64>() > 12_500, "{basins:?}");
    Ok(())
}

#[test]
fn a_storm_leaves_two_copies_and_refuses_no_raw_data() -> Result<()> {
    for together in [false, true] {
        let outcome = Storm { seed: 1, rovers: 12, together }.play("escrow")?;
        assert_eq!((outcome.copies[0], outcome.evicted_at_once), (12 * 12, 12), "{outcome:?}");
        assert_eq!((outcome.fewest_copies, outcome.refused), (2, 0), "{outcome:?}");
        assert_eq!(outcome.saved, outcome.raw_items);
    }
    Ok(())
}

#[test]
fn every_map_is_saved_in_a_ring_with_no_place_to_spare() {
    for seed in 2..=7 {
        let outcome = Storm { seed, rovers: 12, together: false }.play("escrow").unwrap();
        assert!(outcome.fewest_copies >= 2, "a map is on one disk");
    }
}

#[test]
fn the_default_cache_misses_least_on_skewed_reads() -> Result<()> {
    let reads = SkewedReads { seed: 1, rovers: 3, hours: 48, skew: 1.0, fashion: None };
    let misses = |policy| reads.play(policy).map(|outcome| outcome.misses);
    let all = [misses("escrow")?, misses("escrow,cache=lru")?, misses("escrow,cache=fifo")?];
    assert!(all[0] < all[1] && all[1] < all[2], "{all:?}");
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "hours of work are repeated")]
    fn a_shorter_cut_repeats_next_to_nothing_in_another_basin() {
        let case = DeadRover { seed: 14, ..silent_rover(SOL, Fate::CutOff(8 * HOUR)) };
        assert!(case.play("escrow").unwrap().wasted_hours < 0.1, "hours of work are repeated");
    }

    #[test]
    #[should_panic(expected = "some are late")]
    fn a_dead_rovers_tasks_are_on_time_in_a_small_basin_with_a_deadline_of_6_hours() {
        for seed in 101..=124 {
            let case =
                DeadRover { seed, rovers: 12, tokens: 5_000, deadline: 6 * HOUR, fate: Fate::Dead };
            assert!(case.play("escrow").unwrap().on_time >= 5_000 * 99 / 100, "some are late");
        }
    }
}
