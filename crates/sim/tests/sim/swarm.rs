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
