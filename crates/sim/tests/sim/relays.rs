//! What a rover keeps of the results that pass through it.

mod earth;
mod passes;
mod wide;

use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::{FaultKind, RawItem};
use corvid_sim::{Script, Simulation};

use crate::{FAST, Outcome, audited};

const TASK: &str = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = []\nruntime = '60s'\n\
    output_size = '10 kB'\ndeadline = '2d'\nnear = 'rover-1'\ndeliver = ['rover-3']";

#[test]
fn a_rover_drops_a_result_that_it_only_carried_and_not_before_it_has_arrived() -> Outcome {
    let mut world = Script::new().rovers(4, "64 GB").landers(2).submit("lander-1", TASK).start();
    let [maker, relay, addressee, asker] = world.ids(["rover-1", "rover-2", "rover-3", "rover-4"]);
    let [home, other] = world.ids(["lander-1", "lander-2"]);
    world.command(asker, Command::Fetch(vec!["t".into()]))?;
    for (a, b) in [(maker, relay), (relay, home), (home, other), (asker, home)] {
        world.connect(a, b, FAST);
    }
    let holders = |world: &Simulation| {
        [maker, relay, addressee, asker].map(|it| world.node(it).unwrap().locate("t").is_some())
    };
    world.run_for(10 * HOUR)?;
    assert_eq!(holders(&world), [true, true, false, true]);

    world.connect(relay, addressee, FAST);
    world.run_for(10 * HOUR)?;
    assert_eq!(holders(&world), [true, false, true, true]);
    audited(world);
    Ok(())
}

#[test]
fn a_home_that_is_slow_in_a_new_fleet_costs_a_second_copy_and_no_more() -> Outcome {
    let plan = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['raw']\nruntime = '1s'\n\
                output_size = '10 kB'\ndeadline = '2d'\nnear = 'rover-2'";
    let mut world = Script::new().rovers(6, "64 GB").submit("rover-1", plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    world.connect_all(&nodes, FAST);
    world.run_for(5 * SECOND)?;
    world.inject(nodes[0], FaultKind::Pause { lasting: 10 * SECOND });
    world.put_now(nodes[1], "raw", 100)?;
    world.run_for(MINUTE)?;
    let has_it = |&&node: &&_| world.node(node).unwrap().locate("t").is_some();
    // Its maker, the second keeper, and the home.
    assert_eq!(nodes.iter().filter(has_it).count(), 3);
    audited(world);
    Ok(())
}

/// The maker of a result has lost its link to the home, and restarts with this gap.
fn gets_home_over_a_relay(gap: Millis, is_way_new: bool) -> Outcome {
    let plan = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['raw']\nruntime = '1m'\n\
                output_size = '10 kB'\ndeadline = '1h'\nnodes = ['rover-1']";
    let mut world = Script::new().rovers(4, "64 GB").submit("rover-4", plan).start();
    let nodes = world.ids(["rover-1", "rover-2", "rover-3", "rover-4"]);
    let [maker, keeper, relay, home] = nodes;
    world.connect_all(&nodes, FAST);
    if is_way_new {
        world.cut(relay, home);
    }
    world.run_for(25 * HOUR)?;
    world.cut_all(&nodes);
    for (a, b) in [(keeper, maker), (maker, relay), (relay, home)] {
        world.connect(a, b, FAST);
    }
    world.inject(relay, FaultKind::Pause { lasting: 15 * MINUTE });
    world.run_for(MINUTE)?;
    world.put_now(maker, "raw", 100)?;
    for _ in 0..12 * HOUR / gap {
        world.run_for(gap)?;
        world.inject(maker, FaultKind::Crash { lasting: SECOND });
    }
    assert!(world.audit().is_final("t"), "it is not home, with restarts every {gap} ms");
    audited(world);
    Ok(())
}

#[test]
fn a_rover_that_restarts_often_stops_counting_on_a_link_that_is_gone() -> Outcome {
    gets_home_over_a_relay(20 * MINUTE, false)?;
    gets_home_over_a_relay(2 * HOUR, false)
}

#[test]
fn a_rover_that_restarts_often_takes_a_way_that_is_new() -> Outcome {
    gets_home_over_a_relay(2 * HOUR, true)?;
    gets_home_over_a_relay(20 * MINUTE, true)
}

#[test]
fn tasks_finish_though_their_inputs_are_more_than_their_only_host_holds() {
    let plan = "[[tasks]]\nname = 't/{i}'\neach = { i = '1..54' }\nkind = 'work'\n\
                inputs = ['raw/{i}', 'map']\nruntime = '1m'\noutput_size = '100 B'\n\
                deadline = '1h'\nnodes = ['rover-1']";
    let mut world = Script::new().rovers(2, "1300 MB").landers(2).submit("lander-1", plan).start();
    let [host, relay, near, far] = world.ids(["rover-1", "rover-2", "lander-1", "lander-2"]);
    for (a, b) in [(host, relay), (relay, near), (near, far)] {
        world.connect(a, b, 20_000_000);
    }
    for i in 1..=54 {
        world.put_now(near, &format!("raw/{i}"), 40_000_000).unwrap();
    }
    world.run_for(3 * HOUR).unwrap();
    let map =
        RawItem { at: world.now(), node: near, name: "map".into(), size: 30_000_000, priority: 0 };
    world.put(map).unwrap();
    world.run_for(24 * HOUR).unwrap();
    let is_done = (1..=54).all(|i| world.audit().is_final(&format!("t/{i}")));
    assert!(is_done, "its host fetches for ever");
}
