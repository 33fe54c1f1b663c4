//! Work that is in no hurry does not wait for a node that has stopped, is slow, or has a hot input.

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

/// By then the nodes have told what their links are like.
const SUBMITTED: Millis = 4 * HOUR;

/// Tasks `t/1` and so on, with these other keys, which the node submits after four hours.
fn with_plan(fleet: Script, node: &str, count: u32, keys: &str) -> Simulation {
    let plan = format!(
        "name = 'lax'\n[[tasks]]\nname = 't/{{i}}'\neach = {{ i = '1..{count}' }}\n\
         kind = 'work'\noutput_size = '1 kB'\n{keys}"
    );
    let submit = format!("[[submit]]\nat = '4h'\nnode = '{node}'\nplan = 'lax.toml'");
    fleet.with(&submit).file("lax.toml", &plan).start()
}

fn connect_fleet(world: &mut Simulation) -> Vec<NodeId> {
    let all = Vec::from_iter(world.scenario().fleet.ids());
    world.connect_all(&all, FAST);
    all
}

/// From the submission until all tasks are accepted, or a day if they are not by then.
fn time_for_all(world: &mut Simulation, count: u32) -> Result<Millis, corvid_sim::Error> {
    let is_over =
        |world: &Simulation| (1..=count).all(|i| world.audit().is_final(&format!("t/{i}")));
    world.wait_for(24 * HOUR, is_over)?;
    Ok(world.now() - SUBMITTED)
}

const NEAR_ROVER_1: &str = "runtime = '60s'\ndeadline = '1d'\nnear = 'rover-1'";

fn six_nodes(count: u32) -> Simulation {
    with_plan(Script::new().rovers(4, "64 GB").landers(2), "lander-1", count, NEAR_ROVER_1)
}

#[test]
fn the_tasks_of_a_rover_that_stops_among_steady_links_wait_for_no_deadline() -> Outcome {
    let faults = [FaultKind::Destroy, FaultKind::Pause { lasting: 48 * HOUR }];
    for (count, fault) in [150, 600].into_iter().zip(faults) {
        let mut world = six_nodes(count);
        let rover = connect_fleet(&mut world)[0];
        world.run_for(SUBMITTED + 5 * MINUTE)?;
        world.inject(rover, fault);
        let (took, limit) = (time_for_all(&mut world, count)?, u64::from(count) * MINUTE / 5);
        assert!(took < 2 * limit, "{count} tasks took {took} ms, for {limit}");
        assert!(audited(world).leases.claimed > 0);
    }
    Ok(())
}

/// Cuts these nodes off together from five minutes after the submission, and for longer than the
/// others have work.
fn claims_in_a_cut(mut world: Simulation, group: &[NodeId]) -> Result<u64, corvid_sim::Error> {
    world.run_for(SUBMITTED + 5 * MINUTE - world.now())?;
    for other in Vec::from_iter(world.scenario().fleet.ids().filter(|it| !group.contains(it))) {
        for &node in group {
            world.cut(node, other);
        }
    }
    world.run_for(2 * HOUR)?;
    connect_fleet(&mut world);
    assert!(time_for_all(&mut world, 300)? < 3 * HOUR);
    Ok(audited(world).leases.claimed)
}

#[test]
fn rovers_that_are_cut_off_together_keep_their_tasks() -> Outcome {
    let mut world = six_nodes(300);
    let all = connect_fleet(&mut world);
    assert_eq!(claims_in_a_cut(world, &all[..2])?, 0);
    Ok(())
}

#[test]
fn a_rover_that_has_been_cut_off_before_keeps_its_tasks() -> Outcome {
    let mut world = six_nodes(300);
    let all = connect_fleet(&mut world);
    world.run_for(10 * MINUTE)?;
    for &other in &all[1..] {
        world.cut(all[0], other);
    }
    world.run_for(10 * MINUTE)?;
    connect_fleet(&mut world);
    assert_eq!(claims_in_a_cut(world, &all[..1])?, 0);
    Ok(())
}

/// Each rover's only link is to the lander, which so seems to have lost them all.
#[test]
fn rovers_keep_their_tasks_in_a_storm_that_breaks_every_steady_link() -> Outcome {
    let keys = "runtime = '60s'\ndeadline = '1d'";
    let mut world = with_plan(Script::new().rovers(4, "64 GB").landers(1), "lander-1", 300, keys);
    let all = Vec::from_iter(world.scenario().fleet.ids());
    all[..4].iter().for_each(|&rover| world.connect(rover, all[4], FAST));
    assert_eq!(claims_in_a_cut(world, &all[..4])?, 0);
    Ok(())
}

#[test]
fn a_slow_rover_keeps_no_longer_a_queue_than_its_fast_peers() -> Outcome {
    for count in [60, 300, 1200] {
        let slow = Script::new().nodes("rover", 1, "storage = '64 GB'\nslots = 1\nspeed = 0.1");
        let keys = NEAR_ROVER_1.replace("60s", "1s");
        let mut world = with_plan(slow.landers(3), "lander-1", count, &keys);
        connect_fleet(&mut world);
        let (took, limit) = (time_for_all(&mut world, count)?, u64::from(count) * SECOND * 10 / 31);
        // The slow rover may have just begun a task, which takes it ten seconds.
        assert!(took < limit + 12 * SECOND, "{count} tasks took {took} ms, for {limit}");
        audited(world);
    }
    Ok(())
}

#[test]
fn an_input_that_all_tasks_read_goes_to_all_idle_peers_at_once() -> Outcome {
    for rovers in [8, 16] {
        let (count, keys) = (20 * rovers, "runtime = '60s'\ndeadline = '1d'\ninputs = ['hot']");
        let fleet = Script::new().rovers(rovers, "64 GB").landers(1);
        let mut world = with_plan(fleet, "lander-1", count, keys);
        let [lander] = world.ids(["lander-1"]);
        for rover in Vec::from_iter(world.scenario().fleet.ids().filter(|&it| it != lander)) {
            world.connect(rover, lander, FAST);
        }
        world.run_for(SUBMITTED - SECOND)?;
        world.put_now(lander, "hot", 100 * MB)?;
        let took = time_for_all(&mut world, count)?;
        assert!(took < 2 * 20 * MINUTE, "{rovers} rovers took {took} ms");
        audited(world);
    }
    Ok(())
}

/// The rover deals some tokens to nodes that it heard of just before.
#[test]
fn a_home_that_took_a_plan_alone_waits_for_no_holder() -> Outcome {
    for (deadline, lease, has_visit) in
        [("2h", HOUR / 4, false), ("1d", 3 * HOUR, false), ("2h", HOUR / 4, true)]
    {
        let keys = format!("runtime = '60s'\ndeadline = '{deadline}'");
        let mut world =
            with_plan(Script::new().rovers(3, "64 GB").landers(2), "rover-1", 60, &keys);
        let all = connect_fleet(&mut world);
        world.run_for(SUBMITTED - 10 * MINUTE)?;
        for &other in &all[1..] {
            world.cut(all[0], other);
        }
        if has_visit {
            world.cut_all(&all);
            world.run_for(11 * MINUTE)?;
            world.connect(all[0], all[1], crate::FAST);
            world.run_for(MINUTE)?;
            world.cut(all[0], all[1]);
        }
        let has_run_all = |world: &Simulation| {
            (1..=60).all(|i| !world.audit().runners(&format!("t/{i}")).is_empty())
        };
        assert!(world.wait_for(lease + HOUR + 30 * MINUTE, has_run_all)?, "due in {deadline}");
        assert!(audited(world).leases.claimed > 0);
    }
    Ok(())
}

/// The visitor runs its share out of sight.
#[test]
fn a_lone_home_waits_for_a_visitor_only_until_the_deadline() -> Outcome {
    let keys = "runtime = '60s'\ndeadline = '2h'";
    let mut world = with_plan(Script::new().rovers(3, "64 GB").landers(2), "rover-1", 60, keys);
    let all = connect_fleet(&mut world);
    world.run_for(SUBMITTED - 10 * MINUTE)?;
    world.cut_all(&all);
    world.run_for(11 * MINUTE)?;
    world.connect(all[0], all[1], FAST);
    world.run_for(MINUTE)?;
    world.cut(all[0], all[1]);
    let has_all = |world: &Simulation| {
        (1..=60).all(|i| world.node(all[0]).unwrap().locate(&format!("t/{i}")).is_some())
    };
    assert!(!world.wait_for(2 * HOUR - 5 * MINUTE, has_all)?, "it does not wait for the visitor");
    assert!(world.wait_for(HOUR, has_all)?, "it waits beside an idle slot");
    audited(world);
    Ok(())
}
