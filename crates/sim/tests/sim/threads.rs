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

fn compare_threads(seed: u64) -> Outcome {
    let Case { files, options, .. } = Case::new(seed);
    let options = Options { hash_steps: true, ..options };
    let scenario = Scenario::from_files(&files)?;
    let end = scenario.duration.min(24 * HOUR);
    let mut plain = Simulation::new(scenario.clone(), options.clone())?;
    while plain.step(end)? {}
    let expected = outcome(plain);

    for threads in [1, 4] {
        let options = Options { parallel: threads > 1, ..options.clone() };
        let mut world = Simulation::new(scenario.clone(), options)?;
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
        pool.install(|| world.run_until(end))?;
        assert_eq!(outcome(world), expected, "seed {seed}, {threads} threads");
    }
    Ok(())
}

#[test]
fn any_number_of_threads_gives_the_report_of_one_event_at_a_time() {
    std::thread::scope(|scope| {
        for seed in 1..=6 {
            scope.spawn(move || compare_threads(seed).unwrap());
        }
    });
}
