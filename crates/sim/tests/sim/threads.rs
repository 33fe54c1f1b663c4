//! Playing groups side by side changes nothing.

use corvid_core::time::HOUR;
use corvid_formats::Scenario;
use corvid_sim::swarm::Case;
use corvid_sim::{Options, Simulation};

use crate::Outcome;

fn outcome(world: Simulation) -> (Option<u64>, String) {
    (world.step_hash(), format!("{:?}", world.stop()))
}

#[test]
fn the_step_hash_tells_apart_runs_that_differ_only_in_timing() -> Outcome {
    let Case { files, options, .. } = Case::new(1);
    let hash = |fsync| -> Result<_, Box<dyn std::error::Error>> {
        let options = Options { hash_steps: true, fsync, ..options.clone() };
        let mut world = Simulation::new(Scenario::from_files(&files)?, options)?;
        world.run_until(6 * HOUR)?;
        Ok(world.step_hash().expect("it was asked for"))
    };
    assert_eq!(hash(10)?, hash(10)?);
    assert_ne!(hash(10)?, hash(11)?);
    Ok(())
}

/// With no number of threads, it takes one event at a time.
fn play(seed: u64, threads: Option<usize>) -> (Option<u64>, String) {
    let Case { files, options, .. } = Case::new(seed);
    let parallel = threads.map_or(options.parallel, |threads| threads > 1);
    let scenario = Scenario::from_files(&files).unwrap();
    let end = scenario.duration.min(24 * HOUR);
    let mut world =
        Simulation::new(scenario, Options { hash_steps: true, parallel, ..options }).unwrap();
    match threads {
        None => while world.step(end).unwrap() {},
        Some(threads) => {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
            pool.install(|| world.run_until(end)).unwrap();
        }
    }
    outcome(world)
}

fn any_number_of_threads_gives_the_report_of_one_event_at_a_time(seed: u64) {
    let expected = play(seed, None);
    assert_eq!(play(seed, Some(1)), expected, "1 thread");
    assert_eq!(play(seed, Some(4)), expected, "4 threads");
}

macro_rules! seeds {
    ($($name:ident $seed:literal)*) => {$(
        #[test]
        fn $name() {
            any_number_of_threads_gives_the_report_of_one_event_at_a_time($seed);
        }
    )*};
}

seeds! { seed_1 1 seed_2 2 seed_3 3 seed_4 4 seed_5 5 seed_6 6 }
