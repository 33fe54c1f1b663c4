//! Maps that a rover waits for come in minutes, beside bulk work that has all day.

use std::error::Error;

use corvid_core::io::{Command, Order};
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use super::everyone;
use crate::{FAST, MB, Outcome, audited};

const STOPS: u64 = 24;

/// Nodes of these speeds. The scout is `rover-1`.
fn team(scout: f64, others: f64) -> Script {
    let keys = |speed| format!("storage = '64 GB'\nslots = 1\nspeed = {speed:?}");
    Script::new().nodes("rover", 1, &keys(scout)).nodes("lander", 3, &keys(others))
}

fn task(name: &str, input: &str, runtime_s: u64, due: Millis, priority: u8) -> String {
    format!(
        "[[tasks]]\nname = '{name}'\nkind = 'work'\ninputs = ['{input}']\nruntime = '{runtime_s}s'\n\
         output_size = '50 kB'\ndeadline = '{due}ms'\npriority = {priority}\nnear = 'rover-1'\n"
    )
}

fn chain(stop: u64, due: Millis) -> String {
    task(&format!("mesh/{stop}"), &format!("frame/{stop}"), 30, due, 8)
        + &task(&format!("terrain/{stop}"), &format!("mesh/{stop}"), 45, due, 8)
        + &task(&format!("map/{stop}"), &format!("terrain/{stop}"), 30, due, 9)
}

/// Links the team, and gives it more bulk work than it can do by that deadline.
fn beside_bulk(team: Script, drive: &str, due: Millis) -> Result<Simulation, Box<dyn Error>> {
    let bulk = task("rocks/{1..1500}", "image", 300, due, 3);
    let mut world = team.submit("lander-1", drive).submit("lander-1", &bulk).start();
    let nodes = everyone(&world);
    world.connect_all(&nodes, FAST);
    world.put_now(nodes[0], "image", MB)?;
    Ok(world)
}

fn stop_at(stop: u64) -> Millis {
    2 * HOUR + stop * 1_307 * SECOND
}

/// Takes the stop's frame now, and tells whether its map is final within that time.
fn has_map(world: &mut Simulation, stop: u64, within: Millis) -> Result<bool, Box<dyn Error>> {
    world.put_now(everyone(world)[0], &format!("frame/{stop}"), MB)?;
    Ok(world.wait_for(within, |world| world.audit().is_final(&format!("map/{stop}")))?)
}

fn every_map_comes(mut world: Simulation, stops: u64, within: Millis) -> Outcome {
    for stop in 0..stops {
        world.run_until(stop_at(stop))?;
        assert!(has_map(&mut world, stop, within)?, "stop {stop}");
    }
    audited(world);
    Ok(())
}

fn drive(stops: u64, within: Millis) -> String {
    (0..stops).map(|stop| chain(stop, stop_at(stop) + within)).collect()
}

#[test]
fn each_of_many_deadlines_holds_though_the_plan_came_hours_before() -> Outcome {
    // Of priority 8, for which a miss would not be forgiven.
    let drive = drive(STOPS, 10 * MINUTE).replace("priority = 9", "priority = 8");
    every_map_comes(beside_bulk(team(1.0, 1.0), &drive, 20 * HOUR)?, STOPS, 10 * MINUTE)
}

#[test]
fn so_does_each_of_many_that_were_amended() -> Outcome {
    let drive = String::from_iter((0..STOPS).map(|stop| chain(stop, 100 * HOUR + stop)));
    let drive = drive.replace("priority = 9", "priority = 8");
    let mut world = beside_bulk(team(1.0, 1.0), &drive, 20 * HOUR)?;
    world.run_for(MINUTE)?;
    let ([home], plan) = (world.ids(["lander-1"]), world.plan_id(0).ok_or("no plan")?);
    for stop in 0..STOPS {
        let map = 3 * stop as u32 + 2;
        let order = Order::Deadline(stop_at(stop) + 10 * MINUTE);
        let tasks = Vec::from_iter(Some(map..map + 1));
        world.command(home, Command::Order { plan, tasks, order })?;
    }
    every_map_comes(world, STOPS, 10 * MINUTE)
}

#[test]
fn a_slow_scout_leaves_its_chain_to_a_fast_neighbour_at_once() -> Outcome {
    // The scout alone needs seven minutes, and statuses are two minutes apart.
    let mut world = team(0.25, 5.0).submit("lander-1", &drive(8, 10 * MINUTE)).start();
    world.connect_all(&everyone(&world), FAST);
    every_map_comes(world, 8, 100 * SECOND)
}

#[test]
fn slow_rovers_share_urgent_work_that_one_fast_node_cannot_finish() -> Outcome {
    for rovers in [4, 6] {
        let keys = |speed| format!("storage = '64 GB'\nslots = 1\nspeed = {speed}");
        let fleet = Script::new().nodes("rover", rovers, &keys("1.0"));
        let (tasks, due) = (2 * rovers, 75 * MINUTE);
        let maps = task(&format!("map/{{1..{tasks}}}"), "frame", 22 * 60, due, 5);
        let mut world = fleet.nodes("lander", 1, &keys("2.0")).submit("lander-1", &maps).start();
        world.connect_all(&everyone(&world), FAST);
        world.run_until(15 * MINUTE)?;
        world.put_now(everyone(&world)[0], "frame", 1_000)?;
        world.run_until(due)?;
        let late = (1..=tasks).filter(|k| !world.audit().is_final(&format!("map/{k}")));
        assert_eq!(late.count(), 0, "{rovers} rovers");
        audited(world);
    }
    Ok(())
}

#[test]
fn a_task_does_not_wait_for_a_faster_peer_that_may_not_run_it() -> Outcome {
    let map = task("map/0", "frame/0", 50 * 60, 75 * MINUTE, 5) + "nodes = ['rover-1']\n";
    let mut world = team(1.0, 2.0).submit("rover-1", &map).start();
    world.connect_all(&everyone(&world), FAST);
    world.run_until(15 * MINUTE)?;
    assert!(has_map(&mut world, 0, 53 * MINUTE)?);
    audited(world);
    Ok(())
}

#[test]
fn a_near_miss_of_the_highest_priority_does_not_wait_for_the_bulk() -> Outcome {
    let long = task("map/0", "frame/0", 1_200, 2 * HOUR, 9);
    for (drive, within) in [(chain(0, 2 * HOUR), 15 * MINUTE), (long, 35 * MINUTE)] {
        let mut world = beside_bulk(team(1.0, 1.0), &drive, 20 * HOUR)?;
        world.run_until(2 * HOUR + MINUTE)?;
        assert!(has_map(&mut world, 0, within)?);
        audited(world);
    }
    Ok(())
}

#[test]
fn nor_does_one_that_is_sure_to_come_wait_for_its_deadline() -> Outcome {
    // No run of it can end in time, and the bulk's slots come free every few seconds.
    let map = task("map/0", "frame/0", 600, 2 * HOUR + 9 * MINUTE, 9);
    let bulk = task("rocks/{1..3000}", "image", 20, 20 * HOUR, 3);
    let mut world = team(1.0, 1.0).submit("lander-1", &map).submit("lander-1", &bulk).start();
    let nodes = everyone(&world);
    world.connect_all(&nodes, FAST);
    world.put_now(nodes[0], "image", MB)?;
    world.run_until(2 * HOUR)?;
    assert!(has_map(&mut world, 0, 15 * MINUTE)?);
    Ok(())
}

#[test]
fn one_that_is_hours_late_waits_for_the_bulk() -> Outcome {
    let mut world = beside_bulk(team(1.0, 1.0), &chain(0, 2 * HOUR), 20 * HOUR)?;
    world.run_until(4 * HOUR)?;
    assert!(!has_map(&mut world, 0, HOUR)?);
    Ok(())
}

/// The scout starts alone with a clock that is weeks ahead, takes these frames, and is then outvoted.
fn start_ahead(world: &mut Simulation, frames: &[&str]) -> Outcome {
    let nodes = everyone(world);
    world.run_until(30 * MINUTE)?;
    world.cut_all(&nodes);
    world.inject(nodes[0], FaultKind::ClockJump { by_ms: 1_000 * HOUR as i64 });
    world.inject(nodes[0], FaultKind::Crash { lasting: SECOND });
    world.run_for(MINUTE)?;
    for frame in frames {
        world.put_now(nodes[0], frame, MB)?;
    }
    world.run_for(MINUTE)?;
    world.connect_all(&nodes, FAST);
    Ok(())
}

#[test]
fn deadlines_hold_again_once_a_clock_that_was_ahead_is_put_right() -> Outcome {
    let map =
        |k: u64| task(&format!("map/{k}"), "frame", 300, MINUTE + (2 * HOUR + k) * k.min(1), 8);
    let mut world = beside_bulk(team(1.0, 1.0), &String::from_iter((0..20).map(map)), 20 * HOUR)?;
    start_ahead(&mut world, &["frame"])?;
    world.run_until(2 * HOUR)?;
    assert_eq!((1..20).filter(|k| world.audit().is_final(&format!("map/{k}"))).count(), 19);
    Ok(())
}

#[test]
fn so_do_those_that_are_lent() -> Outcome {
    let drive = task("mesh/0", "frame/0", 300, 900 * HOUR, 4)
        + &task("map/0", "mesh/0", 300, 2 * HOUR + 40 * MINUTE, 4);
    let mut world = beside_bulk(team(1.0, 1.0), &drive, 20 * HOUR)?;
    start_ahead(&mut world, &[])?;
    every_map_comes(world, 1, 40 * MINUTE)
}

#[test]
fn a_map_comes_though_the_fast_neighbour_has_no_room_or_dies_with_it() -> Outcome {
    // Its tokens can be claimed only when their lease has ended.
    for (storage, dies, within) in [("100 kB", false, 10 * MINUTE), ("64 GB", true, 20 * MINUTE)] {
        let keys = |storage, speed| format!("storage = '{storage}'\nslots = 1\nspeed = {speed:?}");
        let script = Script::new().nodes("rover", 3, &keys("64 GB", 1.0));
        let script = script.nodes("lander", 1, &keys(storage, 5.0));
        let mut world = script.submit("rover-1", &drive(1, 10 * MINUTE)).start();
        let [scout, fast] = world.ids(["rover-1", "lander-1"]);
        world.connect_all(&everyone(&world), FAST);
        world.run_until(stop_at(0))?;
        world.put_now(scout, "frame/0", MB)?;
        world.run_for(4 * SECOND)?;
        if dies {
            world.inject(fast, FaultKind::Destroy);
        }
        assert!(world.wait_for(within, |world| world.audit().is_final("map/0"))?, "{storage}");
        audited(world);
    }
    Ok(())
}

#[test]
fn maps_come_at_once_for_a_driver_that_is_back_from_a_long_cut() -> Outcome {
    let stops = 8..12;
    for priority in ["priority = 8", "priority = 9"] {
        let drive = stops.clone().map(|stop| chain(stop, stop_at(stop) + 10 * MINUTE));
        let drive = String::from_iter(drive).replace("priority = 9", priority);
        let bulk = task("rocks/{1..1500}", "image", 300, 20 * HOUR, 3);
        let script = team(1.0, 1.0).submit("lander-3", &drive).submit("lander-1", &bulk);
        let mut world = script.start();
        let (nodes, [driver]) = (everyone(&world), world.ids(["lander-3"]));
        world.connect_all(&nodes, FAST);
        world.put_now(nodes[0], "image", MB)?;
        world.run_until(30 * MINUTE)?;
        world.cut_all(&nodes);
        world.connect_all(&Vec::from_iter(nodes.iter().copied().filter(|&it| it != driver)), FAST);
        world.run_until(stop_at(stops.start) - 20 * MINUTE)?;
        world.cut_all(&nodes);
        world.connect_all(&nodes, FAST);
        for stop in stops.clone() {
            world.run_until(stop_at(stop))?;
            assert!(has_map(&mut world, stop, 10 * MINUTE)?, "{priority}, stop {stop}");
        }
        audited(world);
    }
    Ok(())
}
