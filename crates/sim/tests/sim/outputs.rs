//! Tasks whose process makes several outputs.

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::{Command, Order};
use corvid_core::node::inspect::Wait;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, Outcome, audited};

const ALL: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3)];
const ROVER: NodeId = ALL[0];
const HOME: NodeId = ALL[1];

fn meshes(count: u32, runtime: &str, keys: &str) -> String {
    format!(
        "[[tasks]]\nname = 'mesh/{{i}}'\neach = {{ i = '1..{count}' }}\nkind = 'work'\n\
         runtime = '{runtime}'\ndeadline = '12h'\nnear = 'rover-1'\n{keys}\n\
         outputs.cloud = {{ size = '24 MB' }}\n\
         outputs.preview = {{ size = '3 kB', priority = 9, deadline = '1h' }}\n"
    )
}

/// A rover, and three linked landers.
fn basin(plan: &str) -> Simulation {
    let mut world = Script::new().rovers(1, "64 GB").landers(3).submit("lander-1", plan).start();
    world.connect_all(&ALL[1..], FAST);
    world
}

fn cancel(world: &mut Simulation, name: &str) -> Outcome {
    give(world, name, Order::Cancel)
}

fn give(world: &mut Simulation, name: &str, order: Order) -> Outcome {
    let (plan, task) = (world.plan_id(0).unwrap(), world.scenario().producer(name).unwrap().1);
    let tasks = Vec::from_iter(std::iter::once(task..task + 1));
    world.command(ROVER, Command::Order { plan, tasks, order })?;
    Ok(())
}

#[test]
fn work_that_is_shared_out_runs_each_process_once_as_the_outlook_expects() -> Outcome {
    let mut world = basin(&meshes(150, "1m", ""));
    world.connect_all(&ALL, FAST);
    world.run_until(MINUTE)?;
    let outlook = world.node(HOME).unwrap().inspect(0).outlook(world.plan_id(0).unwrap()).unwrap();
    assert!(outlook.all.on_time > 290.0, "{outlook:?}");
    world.run_until(12 * HOUR)?;
    let report = audited(world);
    assert_eq!((report.on_time, report.most_runs, report.slot_s), (300, 1, 150.0 * 60.0));
    Ok(())
}

#[test]
fn under_overload_the_outlook_expects_the_other_output_of_each_preview_that_it_does() -> Outcome {
    let mut world = basin(&meshes(600, "1m", "").replace("12h", "1h").replace("24 MB", "9 kB"));
    world.connect_all(&ALL, FAST);
    world.run_until(MINUTE)?;
    let outlook = world.node(HOME).unwrap().inspect(0).outlook(world.plan_id(0).unwrap()).unwrap();
    world.run_until(HOUR)?;
    for (priority, truth) in audited(world).by_priority {
        let (expected, truth) =
            (outlook.by_priority[&priority].on_time, truth.tally.on_time as f64);
        assert!((expected - truth).abs() < 0.15 * truth, "{priority}: {expected} for {truth}");
    }
    Ok(())
}

/// One contact of 2.8 MB has brought the plan to the rover, and its preview back.
fn after_one_contact(fault: Option<FaultKind>) -> Result<Simulation, Box<dyn std::error::Error>> {
    let mut world = basin(&meshes(1, "10s", ""));
    ALL[1..].iter().try_for_each(|&lander| world.stand_still(lander, 10 * MINUTE))?;
    if let Some(fault) = fault {
        world.inject(ROVER, fault);
    }
    world.connect(ROVER, HOME, 250_000);
    world.run_for(90 * SECOND)?;
    world.cut(ROVER, HOME);
    assert!(world.audit().is_final("mesh/1/preview") && !world.audit().was_saved("mesh/1/cloud"));
    Ok(world)
}

#[test]
fn a_second_run_for_a_lost_output_flags_a_preview_that_it_does_not_match() -> Outcome {
    for fault in [None, Some(FaultKind::WrongResults { lasting: HOUR, share: 1.0 })] {
        let mut world = after_one_contact(fault)?;
        world.inject(ROVER, FaultKind::Destroy);
        assert!(world.wait_for(48 * HOUR, |world| world.audit().is_final("mesh/1/cloud"))?);
        world.run_for(HOUR)?;
        assert_eq!(world.audit().was_flagged("mesh/1/preview"), fault.is_some());
        audited(world);
    }
    Ok(())
}

#[test]
fn a_run_for_a_retried_output_flags_a_sibling_of_any_size_that_it_does_not_match() -> Outcome {
    let [cloud, preview] = ["mesh/1/cloud", "mesh/1/preview"];
    for (retried, sibling, differs) in
        [(cloud, preview, true), (preview, cloud, true), (cloud, preview, false)]
    {
        let mut world = basin(&meshes(1, "10m", "nodes = ['rover-1']"));
        world.connect_all(&ALL, FAST);
        world.run_until(5 * MINUTE)?;
        cancel(&mut world, retried)?;
        assert!(world.wait_for(HOUR, |world| world.audit().is_final(sibling))?);
        if differs {
            world.inject(ROVER, FaultKind::WrongResults { lasting: HOUR, share: 1.0 });
        }
        give(&mut world, retried, Order::Retry)?;
        assert!(world.wait_for(HOUR, |world| world.audit().is_final(retried))?);
        world.run_for(MINUTE)?;
        assert_eq!(world.audit().was_flagged(sibling), differs, "{retried} was retried");
        audited(world);
    }
    Ok(())
}

#[test]
fn no_output_fails_for_its_lost_runs_while_a_run_for_another_may_make_it() -> Outcome {
    for crashes in [5, 15, 16] {
        let mut world = basin(&meshes(1, "10m", "nodes = ['rover-1']"));
        world.connect_all(&ALL, FAST);
        let names = ["mesh/1/cloud", "mesh/1/preview"];
        let is_running = |world: &Simulation| {
            let (Some(plan), Some(rover)) = (world.plan_id(0), world.node(ROVER)) else {
                return false;
            };
            (0..2).any(|index| rover.inspect(0).wait(TaskId { plan, index }) == Wait::Run)
        };
        for _ in 0..crashes {
            assert!(world.wait_for(12 * HOUR, is_running)?);
            world.run_for(MINUTE)?;
            world.inject(ROVER, FaultKind::Crash { lasting: SECOND });
        }
        world.run_for(24 * HOUR)?;
        let accepted = names.map(|it| world.audit().is_final(it));
        assert_eq!(accepted, [crashes < 16; 2], "after {crashes} crashes");
    }
    Ok(())
}

#[test]
fn a_run_goes_on_until_all_its_outputs_are_cancelled() -> Outcome {
    for (names, slot_s) in
        [(&["preview"][..], 1800.0), (&["cloud"], 1800.0), (&["preview", "cloud"], 600.0)]
    {
        let mut world = basin(&meshes(1, "30m", "nodes = ['rover-1']"));
        world.connect_all(&ALL, FAST);
        world.run_until(10 * MINUTE)?;
        names.iter().try_for_each(|name| cancel(&mut world, &format!("mesh/1/{name}")))?;
        world.run_until(2 * HOUR)?;
        let report = audited(world);
        assert_eq!((report.accepted, report.most_runs), (2 - names.len() as u64, 1));
        assert!((report.slot_s - slot_s).abs() < 30.0, "{names:?}: {}", report.slot_s);
    }
    Ok(())
}

#[test]
fn a_late_preview_does_not_hold_its_cloud_behind_less_urgent_work() -> Outcome {
    let other = "[[tasks]]\nname = 'other/{1..200}'\nkind = 'work'\nruntime = '10m'\n\
        output_size = '1 kB'\ndeadline = '20h'\npriority = 1\nnodes = ['rover-1']\n";
    let mut world = basin(&(meshes(20, "10m", "nodes = ['rover-1']") + other));
    world.connect_all(&ALL, FAST);
    world.run_until(12 * HOUR)?;
    assert!((1..=20).all(|i| world.audit().is_final(&format!("mesh/{i}/cloud"))));
    assert_eq!(audited(world).most_runs, 1);
    Ok(())
}
