use std::ops::RangeInclusive;

use corvid_sim::swarm::{Case, FIRST_TWISTED_SEED, replay_command};

/// Each test takes ten seeds, so that a test runner can spread them over its cores.
macro_rules! tens {
    ($first:expr; $($name:ident $ten:literal)*) => {$(
        #[test]
        fn $name() {
            check($first + 10 * $ten..=$first + 10 * $ten + 9);
        }
    )*};
}

tens! { 1;
    seeds_001 0
    seeds_011 1
    seeds_021 2
    seeds_031 3
    seeds_041 4
    seeds_051 5
    seeds_061 6
    seeds_071 7
    seeds_081 8
    seeds_091 9
    seeds_101 10
    seeds_111 11
    seeds_121 12
    seeds_131 13
    seeds_141 14
    seeds_151 15
    seeds_161 16
    seeds_171 17
    seeds_181 18
    seeds_191 19
}

tens! { FIRST_TWISTED_SEED;
    twisted_000 0
    twisted_010 1
    twisted_020 2
    twisted_030 3
    twisted_040 4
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
    let failures: Vec<_> = seeds.filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
