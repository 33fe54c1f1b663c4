//! A plan that runs once, and is submitted before its `start`.

use corvid_core::time::HOUR;
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use super::set_cut;
use crate::{FAST, MB, Outcome, audited};

/// Four tasks near rover-4 share a map of lander-1. They begin after 6 hours, and are due after 9.
fn survey() -> Simulation {
    let plan = "start = 'day 0 06:00'\n[[tasks]]\nname = 'mesh/{i}'\neach = { i = '1..4' }\n\
                kind = 'work'\ninputs = ['raw/{i}', 'map']\nruntime = '10s'\n\
                output_size = '1 kB'\ndeadline = 'day 0 09:00'\nnear = 'rover-4'";
    let mut world = Script::new().rovers(4, "64 GB").landers(3).submit("lander-1", plan).start();
    let [home, rover] = world.ids(["lander-1", "rover-4"]);
    let all = Vec::from_iter(world.scenario().fleet.ids());
    world.connect_all(&world.ids(["lander-1", "lander-2", "lander-3"]), FAST);
    world.put_now(home, "map", 20 * MB).unwrap();
    world.run_until(HOUR).unwrap();
    world.connect_all(&all, FAST);
    world.put_now(rover, "raw/1", MB).unwrap();
    world
}

#[test]
fn no_task_runs_before_the_start_and_deadlines_count_from_it() -> Outcome {
    let mut world = survey();
    let [rover] = world.ids(["rover-4"]);
    world.run_until(3 * HOUR)?;
    world.inject(rover, FaultKind::Crash { lasting: HOUR });
    world.run_until(6 * HOUR - 1)?;
    assert_eq!(world.audit().runners("mesh/1"), []);
    world.run_until(8 * HOUR)?;
    world.put_now(rover, "raw/2", MB)?;
    world.run_until(9 * HOUR)?;
    world.put_now(rover, "raw/3", MB)?;
    world.run_until(10 * HOUR)?;
    assert!(world.audit().was_accepted("mesh/3"));
    assert_eq!(audited(world).by_plan["plan-0"].tally.on_time, 2);
    Ok(())
}

#[test]
fn a_rover_has_the_shared_input_though_it_is_cut_off_before_the_start() -> Outcome {
    let mut world = survey();
    let [rover] = world.ids(["rover-4"]);
    world.run_until(2 * HOUR)?;
    set_cut(&mut world, &[rover], true);
    world.run_until(7 * HOUR)?;
    world.put_now(rover, "raw/2", MB)?;
    world.run_until(8 * HOUR)?;
    assert_eq!(world.audit().runners("mesh/2"), [rover]);
    Ok(())
}

#[test]
fn a_scenario_can_cancel_a_plan_before_it_begins() -> Outcome {
    let plan = "start = 'day 0 06:00'\n[[tasks]]\nname = 'mesh/{1..2}'\nkind = 'work'\n\
                runtime = '10s'\noutput_size = '1 kB'\ndeadline = '1h'";
    let cancel = "[[cancel]]\nat = '1h'\nnode = 'lander-1'\nplan = 'plan-0'\ntasks = ['mesh/1']";
    let mut world = Script::new().landers(3).submit("lander-1", plan).with(cancel).start();
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world.run_until(7 * HOUR)?;
    assert!(world.audit().was_accepted("mesh/2") && world.audit().runners("mesh/1").is_empty());
    Ok(())
}
