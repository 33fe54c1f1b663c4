//! Scripts on nodes that cannot make sure runs.

use corvid_core::ids::TaskId;
use corvid_core::node::inspect::Stage;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_sim::{Options, Script, Simulation};

use crate::{FAST, MB, Outcome};

const ALL: &str = "'rover-1', 'rover-2', 'rover-3'";

/// Three rovers with a slot each, and three landers with none. The plan's home is a lander.
fn fleet(unsure: &str, plan: &str) -> Simulation {
    let mut world = Script::new()
        .with(&format!("unsure = [{unsure}]"))
        .rovers(3, "64 GB")
        .nodes("lander", 3, "storage = '1 TB'\nslots = 0")
        .nodes("archive", 1, "storage = '1 TB'\n[kind.script]\ncommand = ['job']")
        .submit("lander-1", plan)
        .start();
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world
}

fn block(name: &str, rest: &str) -> String {
    format!(
        "[[tasks]]\nname = '{name}'\nkind = 'script'\nruntime = '1m'\noutput_size = '1 kB'\n\
         near = 'rover-1'\n{rest}\n"
    )
}

fn isolate(world: &mut Simulation, name: &str) {
    let [node] = world.ids([name]);
    for other in world.scenario().fleet.ids().filter(|&it| it != node).collect::<Vec<_>>() {
        world.cut(node, other);
    }
}

#[test]
fn a_script_runs_twice_only_where_the_scenario_says_so() -> Outcome {
    for (unsure, kind, runs) in [("", "script", 1), (ALL, "script", 2), (ALL, "work", 1)] {
        let plan = block("t/{1..10}", "deadline = '2h'").replace("script", kind);
        let mut world = fleet(unsure, &plan);
        world.run_for(HOUR)?;
        let report = world.stop();
        assert_eq!((report.on_time, report.tasks_by_runs), (10, [(runs, 10)].into()));
    }
    Ok(())
}

#[test]
fn every_node_hears_which_are_unsure_and_what_that_costs() -> Outcome {
    let mut world = fleet("'rover-2'", &block("t/{1..30}", "deadline = '2h'"));
    world.run_for(MINUTE)?;
    let [home, unsure] = world.ids(["lander-1", "rover-2"]);
    let view = world.node(home).unwrap().inspect(0);
    assert_eq!(view.unsure_nodes().nodes(), [unsure]);
    let cost = view.second_runs(&world.scenario().submissions[0].plan);
    assert!(cost.abs_diff(10 * MINUTE) < SECOND, "{cost}");
    Ok(())
}

#[test]
fn a_node_does_not_claim_its_own_task_between_its_two_runs() -> Outcome {
    let plan = block("t/{1..100}", "deadline = '1h'\ninputs = ['raw']");
    let mut world = fleet(ALL, &plan.replace("'1m'", "'10m'"));
    world.run_for(MINUTE)?;
    isolate(&mut world, "rover-1");
    world.put_now(world.ids(["rover-1"])[0], "raw", 1_000).unwrap();
    world.run_for(72 * HOUR)?;
    assert_eq!(world.stop().tasks_by_runs, [(2, 100)].into());
    Ok(())
}

#[test]
fn urgent_work_is_not_put_off_as_if_it_took_one_run() -> Outcome {
    let tasks = |name, priority, deadline| {
        block(name, &format!("inputs = ['raw']\npriority = {priority}\ndeadline = '{deadline}'"))
    };
    let plan = tasks("high/{1..100}", 3, "4h") + &tasks("low/{1..100}", 2, "2h");
    let mut world = fleet(ALL, &plan);
    isolate(&mut world, "rover-2");
    isolate(&mut world, "rover-3");
    world.put_now(world.ids(["rover-1"])[0], "raw", 1_000).unwrap();
    world.run_for(4 * HOUR)?;
    let done = (1..=100).filter(|k| world.audit().is_final(&format!("high/{k}")));
    let done = done.count();
    assert!(done >= 95, "{done}");
    Ok(())
}

#[test]
fn an_idle_neighbour_begins_the_second_run_at_once() -> Outcome {
    for (unsure, keys) in [(ALL, ""), ("", "verify = true")] {
        for delay in [0, 30 * SECOND, MINUTE] {
            let plan = block("t", &format!("deadline = '2h'\ninputs = ['raw']\n{keys}"));
            let mut world = fleet(unsure, &plan);
            world.run_for(10 * MINUTE + delay)?;
            world.put_now(world.ids(["rover-1"])[0], "raw", 1_000).unwrap();
            let is_final =
                world.wait_for(2 * MINUTE + 15 * SECOND, |it| it.audit().is_final("t"))?;
            assert!(is_final, "{keys} {delay}");
            let runners = world.audit().runners("t");
            assert!(runners.len() == 2 && runners[0] != runners[1], "{runners:?}");
        }
    }
    Ok(())
}

#[test]
fn a_rover_that_is_cut_off_from_its_second_run_makes_it_once_the_lease_has_ended() -> Outcome {
    for keys in ["deliver = ['rover-1']", ""] {
        let mut world =
            fleet(ALL, &block("t", &format!("deadline = '1 sol'\ninputs = ['raw']\n{keys}")));
        let [rover] = world.ids(["rover-1"]);
        world.run_for(MINUTE)?;
        world.put_now(rover, "raw", 1_000).unwrap();
        let task = TaskId { plan: world.plan_id(0).unwrap(), index: 0 };
        assert!(world.wait_for(HOUR, |it| {
            let cell = it.node(rover).unwrap().ledger().task(task);
            it.audit().was_saved("t") && cell.is_some_and(|cell| cell.holder() != Some(rover))
        })?);
        world.run_for(10 * SECOND)?;
        isolate(&mut world, "rover-1");
        let is_readable = |world: &Simulation| {
            let view = world.node(rover).unwrap().inspect(0);
            view.choose("t", None).is_ok_and(|it| !view.is_unconfirmed(it.item.lineage().unwrap()))
        };
        assert!(!is_readable(&world));
        assert!(world.wait_for(4 * HOUR, is_readable)?, "{keys}");
    }
    Ok(())
}

#[test]
fn runs_that_differ_fail_at_the_deadline_if_the_only_other_host_is_too_full() -> Outcome {
    let plan = block("t", "deadline = '2h'\ninputs = ['raw']").replace("script", "work");
    let options = Options { unsure: [("rover-1".into(), 1.0)].into(), ..Options::default() };
    let mut world = Script::new()
        .rovers(2, "100 MB")
        .nodes("lander", 3, "storage = '10 MB'\nslots = 0")
        .submit("rover-1", &plan)
        .start_with(options);
    let [maker, full] = world.ids(["rover-1", "rover-2"]);
    world.put_now(maker, "raw", 60 * MB).unwrap();
    world.put_now(full, "other", 60 * MB).unwrap();
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world.run_for(HOUR)?;
    let task = TaskId { plan: world.plan_id(0).unwrap(), index: 0 };
    let stage = |it: &Simulation| it.node(maker).unwrap().inspect(0).task(task).unwrap().stage;
    assert!(world.audit().was_flagged("t") && stage(&world) == Stage::Saved);
    world.run_for(3 * HOUR)?;
    assert_eq!(stage(&world), Stage::Failed);
    Ok(())
}

#[test]
fn a_maker_leaves_the_second_run_to_a_neighbour_though_its_own_result_is_unsaved() -> Outcome {
    let long = block("long", "deadline = '8h'\nnodes = ['rover-2']").replace("script", "work");
    let task = block("t", "deadline = '8h'\ninputs = ['raw']\nnodes = ['rover-1', 'rover-2']");
    let plan = task.replace("1 kB", "50 GB") + &long.replace("'1m'", "'2h'").replace("-1", "-2");
    let mut world = fleet(ALL, &plan);
    world.run_for(10 * MINUTE)?;
    let [maker, neighbour] = world.ids(["rover-1", "rover-2"]);
    world.put_now(maker, "raw", 1_000).unwrap();
    world.run_for(100 * MINUTE)?;
    let task = TaskId { plan: world.plan_id(0).unwrap(), index: 0 };
    let cell = world.node(maker).unwrap().ledger().task(task).unwrap();
    assert!(!world.audit().was_saved("t"));
    assert_eq!((cell.holder(), cell.runs.len()), (Some(neighbour), 1));
    Ok(())
}

#[test]
fn a_busy_rover_that_is_cut_off_repeats_only_what_is_for_a_reader_on_its_side() -> Outcome {
    for (keys, runs) in [("deliver = ['rover-1']", 2), ("", 1)] {
        let task =
            block("t", &format!("deadline = '1 sol'\ninputs = ['raw']\npriority = 9\n{keys}"));
        let rest = block("rest/{1..300}", "deadline = '1 sol'\ninputs = ['later']");
        let mut world = fleet(ALL, &(task + &rest));
        let [rover] = world.ids(["rover-1"]);
        world.run_for(MINUTE)?;
        world.put_now(rover, "raw", 1_000).unwrap();
        let task = TaskId { plan: world.plan_id(0).unwrap(), index: 0 };
        let cell = |it: &Simulation| it.node(rover).unwrap().ledger().task(task).unwrap().clone();
        assert!(world.wait_for(HOUR, |it| cell(it).holder() != Some(rover))?);
        world.run_for(10 * SECOND)?;
        isolate(&mut world, "rover-1");
        world.put_now(rover, "later", 1_000).unwrap();
        world.run_for(6 * HOUR)?;
        assert_eq!(cell(&world).runs.len(), runs, "{keys}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "of the 18 that fit")]
fn busy_nodes_finish_tasks_instead_of_running_each_once() {
    let plan = block("t/{1..24}", "deadline = '62s'").replace("'1m'", "'5s'");
    let mut world = fleet(ALL, &plan.replace("near = 'rover-1'", ""));
    world.run_for(10 * MINUTE).unwrap();
    let on_time = world.stop().on_time;
    assert!(on_time >= 15, "{on_time} of the 18 that fit");
}
