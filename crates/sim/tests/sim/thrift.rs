//! Slots and links are not spent on what a cut or a storm only seems to call for.

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Error, Script, Simulation};

use crate::hauling::has;
use crate::{FAST, MB, Outcome, audited};

/// Tasks `t/1` and so on, which read `frame` on `rover-1`.
fn tasks(count: u32, keys: &str) -> String {
    format!(
        "[[tasks]]\nname = 't/{{i}}'\neach = {{ i = '1..{count}' }}\nkind = 'work'\n\
         inputs = ['frame']\nargs = ['{{i}}']\nnear = 'rover-1'\n{keys}\n"
    )
}

/// A storm has cut every link. `rover-1` is running the task, and `rover-2` has its input too.
fn stormbound() -> Result<(Simulation, Vec<NodeId>), Box<dyn std::error::Error>> {
    let plan = tasks(1, "runtime = '3h'\ndeadline = '1d'\noutput_size = '1 kB'");
    let mut world = Script::new().rovers(3, "64 GB").landers(2).submit("lander-1", &plan).start();
    let all = Vec::from_iter(world.scenario().fleet.ids());
    world.connect_all(&all, FAST);
    world.run_for(3 * HOUR)?;
    world.cut_all(&all);
    world.connect(all[0], all[1], FAST);
    world.put_now(all[0], "frame", MB)?;
    world.run_for(10 * MINUTE)?;
    assert!(has(&world, all[1], "frame"));
    world.cut_all(&all);
    Ok((world, all))
}

#[test]
fn a_storm_repeats_no_work_while_it_lasts_or_as_it_lifts() -> Outcome {
    let (mut world, all) = stormbound()?;
    world.run_for(72 * HOUR)?;
    world.connect_all(&all[1..], FAST);
    world.run_for(5 * HOUR)?;
    world.connect_all(&all, FAST);
    assert!(world.wait_for(HOUR, |world| world.audit().is_final("t/1"))?);
    assert_eq!(world.audit().runners("t/1"), [all[0]]);
    audited(world);
    Ok(())
}

#[test]
fn a_holder_that_a_storm_destroyed_is_claimed_from_even_by_the_last_node() -> Outcome {
    for (lifts, hours) in [(true, 40), (false, 130)] {
        let (mut world, all) = stormbound()?;
        world.inject(all[0], FaultKind::Destroy);
        world.run_for(72 * HOUR)?;
        if lifts {
            world.connect_all(&all[1..], FAST);
        }
        let is_made = |world: &Simulation| all.iter().any(|&node| has(world, node, "t/1"));
        assert!(world.wait_for(hours * HOUR, is_made)?, "lifts: {lifts}");
        audited(world);
    }
    Ok(())
}

/// The mean wait that a rover publishes for a lander that it has met after each of these gaps.
fn learned_wait(gaps: &[Millis]) -> Result<Millis, Error> {
    let mut world = Script::new().rovers(1, "64 GB").landers(2).start();
    let [rover, lander] = world.ids(["rover-1", "lander-1"]);
    for &gap in gaps {
        world.run_for(gap)?;
        world.connect(rover, lander, FAST);
        world.run_for(2 * MINUTE)?;
        world.cut(rover, lander);
    }
    let profile = world.node(rover).unwrap().ledger().profile(rover).unwrap();
    let wait = profile.value.neighbours.iter().find(|(node, _)| *node == lander);
    Ok(Millis::from(wait.unwrap().1) * MINUTE)
}

#[test]
fn one_storm_does_not_make_a_link_seem_slow_but_long_gaps_that_recur_do() -> Outcome {
    let spell = [[HOUR; 12].as_slice(), &[40 * HOUR], &[HOUR; 8]].concat();
    let (once, often) = (learned_wait(&spell)?, learned_wait(&spell.repeat(3))?);
    assert!(once < HOUR && often > 8 * HOUR, "{once} and {often} ms");
    Ok(())
}

#[test]
fn a_queue_that_fits_its_holder_is_left_to_it_through_a_foreseen_cut() -> Outcome {
    // The rover is back 90 minutes before the deadline.
    let contacts = "start,end,a,b,rate\n0,90000,lander-1,lander-2,10000000\n\
                    0,69000,rover-1,lander-1,10000000\n81000,90000,rover-1,lander-1,10000000\n";
    for (forecast, runs) in [("forecast = 'contacts.csv'\n", 1), ("", 2)] {
        let plan = tasks(1, "runtime = '1h'\ndeadline = '24h'\noutput_size = '1 kB'");
        let script = Script::new().with(forecast).file("contacts.csv", contacts);
        let mut world = script.rovers(1, "64 GB").landers(2).submit("lander-1", &plan).start();
        let [rover] = world.ids(["rover-1"]);
        world.run_until(19 * HOUR)?;
        world.put_now(rover, "frame", MB)?;
        world.run_until(24 * HOUR)?;
        assert_eq!(world.audit().runners("t/1").len(), runs, "{forecast}");
        assert_eq!(audited(world).on_time, 1);
    }
    Ok(())
}

#[test]
fn a_small_result_of_the_highest_priority_takes_a_way_that_nobody_expected() -> Outcome {
    for (priority, size, arrives) in [(9, "2 kB", true), (8, "2 kB", false), (9, "20 MB", false)] {
        let keys = format!(
            "runtime = '5s'\ndeadline = '2d'\npriority = {priority}\noutput_size = '{size}'"
        );
        let script = Script::new().rovers(4, "64 GB").landers(2);
        let mut world = script.submit("lander-1", &tasks(1, &keys)).start();
        let [maker, home] = world.ids(["rover-1", "lander-1"]);
        let mates = world.ids(["rover-2", "rover-3", "rover-4"]);
        let all = Vec::from_iter(mates.into_iter().chain([maker, home]));
        world.connect_all(&all, FAST);
        world.run_for(6 * HOUR)?;
        for rover in mates.into_iter().chain([maker]) {
            world.cut(rover, home);
        }
        world.run_for(MINUTE)?;
        world.put_now(maker, "frame", MB)?;
        world.run_for(5 * MINUTE)?;
        assert_eq!(mates.iter().all(|&mate| has(&world, mate, "t/1")), arrives, "{keys}");
        audited(world);
    }
    Ok(())
}

#[test]
fn a_result_of_the_highest_priority_does_not_wait_for_its_pack_to_fill() -> Outcome {
    let alerts = "[[tasks]]\nname = 'alert/{i}'\neach = { i = '1..40' }\nkind = 'work'\n\
                  inputs = ['raw/{i}']\nruntime = '1s'\noutput_size = '1 kB'\ndeadline = '1d'\n\
                  priority = 9\nnear = 'rover-1'\n";
    let plan = tasks(1, "runtime = '2h'\ndeadline = '1d'\noutput_size = '1 kB'") + alerts;
    let mut world = Script::new()
        .nodes("rover", 1, "storage = '64 GB'\nslots = 2")
        .landers(2)
        .submit("lander-1", &plan)
        .start();
    let [rover, home] = world.ids(["rover-1", "lander-1"]);
    world.connect(rover, home, FAST);
    world.run_for(MINUTE)?;
    world.put_now(rover, "frame", MB)?;
    for i in 1..=40 {
        world.put_now(rover, &format!("raw/{i}"), MB)?;
        world.run_for(50 * SECOND)?;
        assert!(has(&world, home, &format!("alert/{i}")), "alert {i}");
    }
    audited(world);
    Ok(())
}

#[test]
fn tiny_tasks_that_wait_for_an_input_keep_no_link_busy() -> Outcome {
    let plan = tasks(10, "runtime = '30ms'\ndeadline = '1d'\noutput_size = '1 kB'");
    let mut world = Script::new().rovers(1, "64 GB").landers(1).submit("lander-1", &plan).start();
    let [rover, lander] = world.ids(["rover-1", "lander-1"]);
    world.connect(rover, lander, FAST);
    world.run_for(HOUR)?;
    let before = world.metadata_bytes();
    world.run_for(HOUR)?;
    let bytes = world.metadata_bytes() - before;
    println!("{bytes} bytes in an hour");
    assert!(bytes < MB / 2, "{bytes} bytes in an hour");
    world.put_now(rover, "frame", 1_000)?;
    let is_done = |world: &Simulation| (1..=10).all(|k| has(world, lander, &format!("t/{k}")));
    assert!(world.wait_for(3 * SECOND, is_done)?);
    audited(world);
    Ok(())
}
