//! A kind's version is raised on running nodes, in the middle of a plan.

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::node::inspect::Stage;
use corvid_core::time::{HOUR, MINUTE};
use corvid_sim::{Script, Simulation};

use crate::{FAST, Outcome, audited};

const ALL: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3)];

fn half_way_through_a_run() -> Result<Simulation, corvid_sim::Error> {
    let tasks = "[[tasks]]\nname = 't/{1..12}'\nkind = 'work'\nruntime = '30m'\n\
        output_size = '1 kB'\ndeadline = '9h'\nnear = 'rover-1'";
    let mut world = Script::new().rovers(1, "64 GB").landers(3).submit("lander-1", tasks).start();
    world.connect_all(&ALL, FAST);
    world.run_until(15 * MINUTE)?;
    Ok(world)
}

/// `kept` says whether the node has the earlier version's program, if the fleet keeps that version.
fn raise(world: &mut Simulation, node: NodeId, kept: Option<bool>) {
    let mut kinds = world.scenario().fleet.kinds.clone();
    let mut old = kinds["work"].clone();
    old.absent = kept == Some(false);
    kinds.extend(kept.map(|_| ("work@".into(), old)));
    kinds.get_mut("work").unwrap().version = "2".into();
    world.change_kinds(node, kinds);
}

#[test]
fn tasks_of_a_kept_version_each_run_once_though_their_holder_lacks_it() -> Outcome {
    let mut world = half_way_through_a_run()?;
    for &node in &ALL {
        raise(&mut world, node, Some(node != ALL[0]));
    }
    world.run_until(4 * HOUR)?;
    let on_rover = (1..=12).filter(|i| world.audit().runners(&format!("t/{i}")) == [ALL[0]]);
    assert_eq!(on_rover.count(), 1);
    let report = audited(world);
    assert_eq!((report.on_time, report.most_runs), (12, 1));
    Ok(())
}

#[test]
fn tasks_of_a_dropped_version_fail_unless_their_holder_has_not_heard() -> Outcome {
    let mut world = half_way_through_a_run()?;
    for &lander in &ALL[1..] {
        world.cut(ALL[0], lander);
    }
    world.run_for(MINUTE)?;
    for &lander in &ALL[1..] {
        raise(&mut world, lander, None);
    }
    world.run_for(HOUR)?;
    let (plan, home) = (world.plan_id(0).unwrap(), world.node(ALL[1]).unwrap());
    let mut seen = Vec::from_iter((0..12).map(|index| {
        let task = TaskId { plan, index };
        let is_away = home.ledger().task(task).unwrap().holder() == Some(ALL[0]);
        (is_away, home.inspect(0).task(task).unwrap().stage)
    }));
    seen.retain(|&(_, stage)| stage != Stage::Accepted);
    seen.sort_unstable();
    seen.dedup();
    assert_eq!(seen, [(false, Stage::Failed), (true, Stage::Waiting)]);
    Ok(())
}
