//! Seeded property tests of the structures that the ledger is made of.

mod cells;
mod folds;
mod guards;
mod runs;
mod stops;

use proptest::test_runner::{Config, RngSeed};

fn seeded() -> Config {
    let rng_seed = RngSeed::Fixed(1);
    Config { cases: 1000, rng_seed, failure_persistence: None, ..Config::default() }
}
