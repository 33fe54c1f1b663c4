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

#[test]
fn any_number_of_threads_gives_the_report_of_one_event_at_a_time() {
    std::thread::scope(|scope| {
        let start = |seed| [None, Some(1), Some(4)].map(|it| scope.spawn(move || play(seed, it)));
        for (seed, runs) in Vec::from_iter((1..=6).map(|seed| (seed, start(seed)))) {
            let [expected, one, four] = runs.map(|run| run.join().unwrap());
            assert_eq!(one, expected, "seed {seed}, 1 thread");
            assert_eq!(four, expected, "seed {seed}, 4 threads");
        }
    });
}
