//! Runtimes and output sizes are learned from finished runs, and late tasks are counted.

use corvid_core::ids::NodeId;
use corvid_core::ledger::ShardKey;
use corvid_core::ledger::estimates::Estimate;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, Outcome, audited};

/// Four linked rovers, with tasks whose inputs are on the first. They are due in this long.
fn backlog(count: u32, runtime: &str, deadline: &str, truth: &str) -> Simulation {
    let plan = format!(
        "[[tasks]]\nname = 't/{{i}}'\neach = {{ i = '1..{count}' }}\nkind = 'work'\nnear = 'rover-1'\n\
         inputs = ['raw/{{i}}']\nruntime = '{runtime}'\noutput_size = '1 kB'\ndeadline = '{deadline}'\n"
    );
    let mut world = Script::new().with(truth).rovers(4, "64 GB").submit("rover-1", &plan).start();
    world.connect_all(&[0, 1, 2, 3].map(NodeId), FAST);
    for i in 1..=count {
        world.put_now(NodeId(0), &format!("raw/{i}"), 1_000).unwrap();
    }
    world
}

fn finishes(world: &mut Simulation, count: u32, within: u64) -> bool {
    let are_final =
        |world: &Simulation| (1..=count).all(|i| world.audit().is_final(&format!("t/{i}")));
    world.wait_for(within, are_final).unwrap()
}

fn expected(world: &Simulation, node: u16) -> Estimate {
    world.node(NodeId(node)).unwrap().ledger().expected(&world.scenario().all_tasks().blocks()[0])
}

#[test]
fn idle_nodes_take_over_a_queue_that_proves_slow() -> Outcome {
    let mut world = backlog(80, "600ms", "1d", "runtime_factor = 100\noutput_factor = 20");
    // One slot alone would need 80 minutes, and all four 20.
    assert!(finishes(&mut world, 80, 30 * MINUTE));
    world.inject(NodeId(3), FaultKind::Crash { lasting: SECOND });
    world.run_for(MINUTE)?;
    for node in 0..4 {
        let Estimate { runtime, output_bytes } = expected(&world, node);
        assert!(runtime.abs_diff(60_000) < 1_000 && output_bytes.abs_diff(20_000) < 300);
    }
    audited(world);
    Ok(())
}

#[test]
fn a_correction_does_not_wait_for_the_pace_that_other_estimates_set() {
    let block = |name, runtime, priority| {
        format!(
            "[[tasks]]\nname = '{name}/{{1..40}}'\nkind = 'work'\nnear = 'rover-1'\nruntime = '{runtime}'\n\
             output_size = '1 kB'\ndeadline = '9d'\npriority = {priority}\ninputs = ['raw/{name}']\n"
        )
    };
    let plan = block("t", "15ms", 9) + &block("never", "60s", 0);
    let script = Script::new().with("runtime_factor = 100").rovers(4, "64 GB");
    let mut world = script.submit("rover-1", &plan).start();
    world.connect_all(&[0, 1, 2, 3].map(NodeId), FAST);
    world.run_for(10 * MINUTE).unwrap();
    world.put_now(NodeId(0), "raw/t", 1_000).unwrap();
    world.run_for(35 * SECOND).unwrap();
    // One slot alone would need a minute.
    assert!((1..=40).all(|i| !world.audit().runners(&format!("t/{i}")).is_empty()));
}

#[test]
fn estimates_that_are_too_high_are_lowered_despite_noise() {
    let mut world = backlog(400, "3m", "1d", "runtime_factor = 0.333\nruntime_noise = 0.3");
    assert!(finishes(&mut world, 400, 4 * HOUR));
    assert!(expected(&world, 2).runtime.abs_diff(60_000) < 9_000, "{:?}", expected(&world, 2));
    audited(world);
}

#[test]
fn noise_and_a_frozen_node_leave_a_sound_estimate_alone() -> Outcome {
    let mut world = backlog(1_000, "1m", "1d", "runtime_noise = 0.3");
    world.run_for(30 * SECOND)?;
    world.inject(NodeId(0), FaultKind::Pause { lasting: HOUR });
    assert!(finishes(&mut world, 1_000, 12 * HOUR));
    let ledger = world.node(NodeId(0)).unwrap().ledger();
    assert!(ledger.shards().all(|(key, _)| key != ShardKey::Estimates));
    Ok(())
}

#[test]
fn every_node_hears_how_many_tasks_were_late_also_across_a_restart() -> Outcome {
    let mut world = backlog(40, "10m", "35m", "");
    world.run_for(HOUR)?;
    world.inject(NodeId(0), FaultKind::Crash { lasting: MINUTE });
    assert!(finishes(&mut world, 40, 48 * HOUR));
    world.run_for(10 * MINUTE)?;
    let plan = world.plan_id(0).unwrap();
    let state = |node| world.node(NodeId(node)).unwrap().inspect(0).plan_state(plan).unwrap();
    let late = [0, 1, 2, 3].map(|node| state(node).progress().late);
    let report = audited(world);
    assert!(report.on_time > 0 && late == [40 - report.on_time as u32; 4], "{late:?} {report}");
    Ok(())
}

#[test]
fn a_linked_holder_finishes_a_run_that_outlasts_its_lease() {
    for (runtime, factor, deadline) in [("3m", 15, "1h"), ("3s", 1000, "1h"), ("3s", 1000, "1m")] {
        let mut world = overdue_run(runtime, factor, deadline);
        assert!(finishes(&mut world, 1, 12 * HOUR));
        assert_eq!(audited(world).most_runs, 1, "the run is stopped");
    }
}

#[test]
fn its_task_is_claimed_all_the_same_if_it_is_lost_meanwhile() {
    let mut world = overdue_run("3m", 15, "1h");
    world.run_for(HOUR / 2).unwrap();
    world.inject(NodeId(3), corvid_formats::scenario::FaultKind::Destroy);
    assert!(finishes(&mut world, 1, 3 * HOUR));
    assert_eq!(audited(world).most_runs, 2);
}

/// The input of a task that takes `factor` times its estimate has just come, long after its deadline.
fn overdue_run(runtime: &str, factor: u32, deadline: &str) -> corvid_sim::Simulation {
    let plan = format!(
        "[[tasks]]\nname = 't/1'\nkind = 'work'\ninputs = ['raw/1']\nruntime = '{runtime}'\n\
         output_size = '1 MB'\ndeadline = '{deadline}'\n"
    );
    let script = Script::new().with(&format!("runtime_factor = {factor}"));
    let mut world = script.landers(3).rovers(3, "64 GB").submit("lander-1", &plan).start();
    world.connect_all(&[0, 1, 2, 3, 4, 5].map(NodeId), FAST);
    world.run_for(3 * HOUR).unwrap();
    world.put_now(NodeId(3), "raw/1", 1_000).unwrap();
    world
}
