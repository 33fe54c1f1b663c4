use corvid_wishes::play;
use rayon::prelude::*;

#[test]
fn the_fleet_does_what_its_planners_wish() {
    let failure = |seed| play(seed).failure.map(|it| format!("seed {seed}: {it}"));
    let failures: Vec<_> = (0..24).into_par_iter().filter_map(failure).collect();
    assert_eq!(failures, [""; 0]);
}

#[test]
fn one_seed_gives_one_story() {
    let (once, again) = rayon::join(|| play(2), || play(2));
    assert_eq!(once, again);
}
