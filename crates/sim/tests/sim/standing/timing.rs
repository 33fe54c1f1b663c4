//! Standing plans and throttles across cuts and wrong wall clocks.

use std::ops::{Range, RangeInclusive};

use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Order, Refusal};
use corvid_core::time::{HOUR, MINUTE, SECOND, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::set_cut;
use crate::{FAST, Outcome, audited};

/// `beat/N/1` and so on, at this period. All nodes are linked, and know the plan.
fn beats(home: &str, every: &str, tasks: u32) -> Result<Simulation, corvid_sim::Error> {
    let plan = format!(
        "repeat = {{ every = '{every}', variable = 'n' }}\n[[tasks]]\nname = 'beat/{{n}}/{{1..{tasks}}}'\n\
         kind = 'work'\nruntime = '10s'\noutput_size = '1 kB'\ndeadline = '1h'\nnear = 'lander-1'"
    );
    let mut world = Script::new().rovers(3, "64 GB").landers(2).submit(home, &plan).start();
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world.run_for(2 * MINUTE)?;
    Ok(world)
}

fn order(
    world: &mut Simulation,
    at: NodeId,
    (numbers, tasks): (RangeInclusive<u32>, Range<u32>),
    order: Order,
) -> Result<(), Refusal> {
    let plan = world.plan_id(0).unwrap();
    world
        .command(
            at,
            Command::OrderRepeats { plan, numbers, tasks: vec![tasks], orders: vec![order] },
        )
        .map(drop)
}

#[test]
fn many_quick_orders_do_not_make_the_next_outrank_a_later_one() -> Outcome {
    let mut world = beats("lander-1", "1 sol", 200)?;
    let [home, rover] = world.ids(["lander-1", "rover-3"]);
    set_cut(&mut world, &[rover], true);
    for task in 0..200 {
        order(&mut world, home, (1..=u32::MAX, task..task + 1), Order::Priority(7))?;
    }
    order(&mut world, home, (1..=u32::MAX, 0..200), Order::Cancel)?;
    world.run_for(30 * SECOND)?;
    order(&mut world, rover, (1..=u32::MAX, 0..200), Order::Retry)?;
    set_cut(&mut world, &[rover], false);
    world.run_until(SOL + 2 * HOUR)?;
    assert!(world.audit().is_final("beat/1/200"));
    Ok(())
}

#[test]
fn a_retry_goes_by_when_it_was_given_and_is_refused_once_it_could_have_no_effect() -> Outcome {
    let mut world = beats("lander-1", "10m", 1)?;
    let [home, rover] = world.ids(["lander-1", "rover-3"]);
    order(&mut world, home, (52..=54, 0..1), Order::Cancel)?;
    world.run_until(480 * MINUTE)?;
    set_cut(&mut world, &[rover], true);
    order(&mut world, rover, (52..=52, 0..1), Order::Retry)?;
    world.run_until(600 * MINUTE)?;
    let late = order(&mut world, home, (53..=54, 0..1), Order::Retry);
    assert!(late.is_err_and(|refusal| refusal.to_string().contains("is over")));
    set_cut(&mut world, &[rover], false);
    world.run_for(HOUR)?;
    let made = [52, 53, 54].map(|n| world.audit().is_final(&format!("beat/{n}/1")));
    assert_eq!(made, [true, false, false]);
    audited(world);
    Ok(())
}

#[test]
fn a_standing_plan_goes_on_without_the_rover_that_took_it() -> Outcome {
    let mut world = beats("rover-3", "5m", 1)?;
    let rover = world.ids(["rover-3"]);
    set_cut(&mut world, &rover, true);
    world.run_until(10 * HOUR)?;
    assert_eq!((0..110).find(|n| !world.audit().was_accepted(&format!("beat/{n}/1"))), None);
    set_cut(&mut world, &rover, false);
    world.run_for(HOUR)?;
    audited(world);
    Ok(())
}

/// The node comes back ten sols ahead, and meets one other node or none for a while.
#[test]
fn a_wrong_wall_clock_gets_no_repeat_accepted_before_it_begins() -> Outcome {
    for meets_one in [true, false] {
        let mut world = beats("lander-1", "1 sol", 1)?;
        let [home, other] = world.ids(["lander-1", "lander-2"]);
        set_cut(&mut world, &[home], true);
        world.inject(home, FaultKind::ClockJump { by_ms: 10 * SOL as i64 });
        world.inject(home, FaultKind::Crash { lasting: MINUTE });
        if meets_one {
            world.connect(home, other, FAST);
        }
        world.run_for(2 * HOUR)?;
        set_cut(&mut world, &[home], false);
        world.run_for(2 * HOUR)?;
        assert!(!world.audit().was_accepted("beat/1/1"));
        assert!(!meets_one || world.audit().runners("beat/1/1").is_empty());
        world.run_until(SOL + HOUR)?;
        assert!(world.audit().is_final("beat/1/1"));
    }
    Ok(())
}

#[test]
fn a_slow_rover_runs_no_repeat_early_for_meeting_a_fast_lander() -> Outcome {
    let plan = "repeat = { every = '6h', variable = 'n' }\n[[tasks]]\nname = 'beat/{n}'\nkind = 'work'\n\
                runtime = '10s'\noutput_size = '1 kB'\ndeadline = '1h'\nnodes = ['rover-1']";
    for seed in 0..8 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut world =
            Script::new().rovers(3, "64 GB").landers(2).submit("lander-1", plan).start();
        let all = Vec::from_iter(world.scenario().fleet.ids());
        world.connect_all(&all, FAST);
        world.run_for(2 * MINUTE)?;
        let [slow, fast] = world.ids(["rover-1", ["lander-1", "lander-2"][seed as usize % 2]]);
        for (node, by_ms) in [(slow, -(SOL as i64)), (fast, SOL as i64)] {
            world.inject(node, FaultKind::ClockJump { by_ms });
            world.inject(node, FaultKind::Crash { lasting: MINUTE });
        }
        while world.now() < 6 * HOUR - 10 * MINUTE {
            let [a, b] = all.choose_multiple_array(&mut rng).unwrap();
            match rng.random_range(0..10) {
                0 => world.inject(a, FaultKind::Crash { lasting: MINUTE }),
                1 => world.inject(a, FaultKind::Pause { lasting: 40 * MINUTE }),
                2..5 => world.connect(a, b, FAST),
                _ => world.cut(a, b),
            }
            world.run_for(3 * MINUTE)?;
        }
        assert!(world.audit().runners("beat/1").is_empty(), "seed {seed}");
        world.connect_all(&all, FAST);
        world.run_until(8 * HOUR)?;
        assert_eq!(world.audit().runners("beat/1")[..1], [slow], "seed {seed}");
    }
    Ok(())
}

#[test]
fn wall_clocks_that_are_outvoted_mislead_no_node_that_meets_only_them() -> Outcome {
    for by_ms in [-2 * SOL as i64, 2 * SOL as i64, 50 * MINUTE as i64] {
        let mut world = beats("lander-1", "1 sol", 1)?;
        let (landers, rovers) =
            (world.ids(["lander-1", "lander-2"]), world.ids(["rover-1", "rover-2", "rover-3"]));
        world.run_until(3 * SOL + 2 * HOUR)?;
        world.cut_all(&rovers);
        // A start forgets the clocks of those that it no longer meets.
        for &rover in &rovers {
            world.inject(rover, FaultKind::Crash { lasting: MINUTE });
        }
        for lander in landers {
            world.inject(lander, FaultKind::ClockJump { by_ms });
            world.inject(lander, FaultKind::Crash { lasting: MINUTE });
        }
        world.run_for(HOUR)?;
        let [lander, rover] = [landers[0], rovers[0]].map(|node| world.node(node).unwrap());
        let gap = lander.inspect(0).mission_time().abs_diff(rover.inspect(0).mission_time());
        assert!(gap < 30 * MINUTE, "they are {} minutes apart", gap / MINUTE);
        assert!(!world.audit().was_accepted("beat/4/1"));
        world.run_until(4 * SOL + HOUR)?;
        assert!(world.audit().is_final("beat/4/1"));
    }
    Ok(())
}

#[test]
fn a_wall_clock_that_is_set_back_does_not_prolong_a_throttle() -> Outcome {
    let plan = "[[tasks]]\nname = 't'\nkind = 'work'\nruntime = '10s'\noutput_size = '1 kB'\n\
                deadline = '9 sols'\ninputs = ['raw/go']";
    let mut world = Script::new().rovers(1, "64 GB").submit("rover-1", plan).start();
    let [rover] = world.ids(["rover-1"]);
    world.run_until(5 * SOL)?;
    world.stand_still(rover, 3 * MINUTE)?;
    world.put_now(rover, "raw/go", 10)?;
    world.run_for(SECOND)?;
    world.inject(rover, FaultKind::ClockJump { by_ms: -4 * SOL as i64 });
    world.inject(rover, FaultKind::Crash { lasting: SECOND });
    world.run_for(2 * MINUTE)?;
    assert_eq!(world.audit().runners("t"), []);
    world.run_for(5 * MINUTE)?;
    assert_eq!(world.audit().runners("t"), [rover]);
    Ok(())
}
