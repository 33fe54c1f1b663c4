use corvid_sim::swarm::{Case, replay_command};
use rayon::prelude::*;

#[test]
fn random_fleets_keep_the_promises_and_finish_their_work() {
    let failure = |seed| {
        let case = Case::new(seed);
        let failure = match std::panic::catch_unwind(|| case.run()) {
            Ok(outcome) => outcome.err()?.to_string(),
            Err(_) => "panic".into(),
        };
        Some(format!("{failure}\n  replay: {}", replay_command(seed, None)))
    };
    let failures: Vec<_> = (1..=200).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// A jam of full rovers between two landers, a repair that needs the room of unused inputs, a
/// result that rots on a node which is cut off from home, two repairs across a flooded hub, and a
/// second run whose holder is destroyed when only the first runner and an archive have the input.
#[test]
fn cases_that_once_stalled_finish() {
    for seed in [4_056_465, 4_074_372, 4_065_360, 4_011_457, 5_095_787, 6_018_087] {
        assert_eq!(Case::new(seed).run().err().map(|e| e.to_string()), None, "seed {seed}");
    }
}
