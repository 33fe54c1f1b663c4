use corvid_wishes::{play, play_redos};
use rayon::prelude::*;

#[test]
fn the_fleet_does_what_its_planners_wish() {
    let failure = |seed| play(seed).failure.map(|it| format!("seed {seed}: {it}"));
    let failures: Vec<_> = (0..24).into_par_iter().filter_map(failure).collect();
    assert_eq!(failures, [""; 0]);
}

#[test]
fn a_repeat_reads_the_redos_that_came_before_it_ran() {
    let failure = |seed| {
        let played = play_redos(seed);
        played.failure.map(|it| format!("seed {seed}: {it}\n{}", played.lines.join("\n")))
    };
    let failures: Vec<_> = (0..48).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

#[test]
fn one_seed_gives_one_story() {
    let (once, again) = rayon::join(|| play(2), || play(2));
    assert_eq!(once, again);
}
