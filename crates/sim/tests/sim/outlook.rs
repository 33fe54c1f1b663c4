//! What a plan's home expects, against what then happens.

mod hindrances;

use corvid_core::ids::NodeId;
use corvid_core::node::inspect::Outlook;
use corvid_core::policy::Limit;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, Outcome, audited};

fn block(name: &str, count: u32, rest: &str) -> String {
    format!(
        "[[tasks]]\nname = '{name}/{{1..{count}}}'\nkind = 'work'\nruntime = '60s'\n\
         output_size = '1 kB'\ndeadline = '2h'\n{rest}\n"
    )
}

/// Four linked rovers with a slot each, which can run 480 of these tasks in time.
fn fleet(plan: &str) -> Simulation {
    let mut world = Script::new().rovers(4, "64 GB").submit("rover-1", plan).start();
    world.connect_all(&[0, 1, 2, 3].map(NodeId), FAST);
    world.run_for(MINUTE).unwrap();
    world
}

fn outlook(world: &Simulation) -> Outlook {
    let home = world.node(NodeId(0)).unwrap().inspect(0);
    home.outlook(world.plan_id(0).unwrap()).unwrap()
}

#[test]
fn five_times_too_much_work_shows_at_once_and_costs_the_low_priority() -> Outcome {
    let mut world =
        fleet(&(block("high", 200, "priority = 8") + &block("low", 2200, "priority = 2")));
    let early = outlook(&world);
    assert!(early.by_priority[&8].on_time > 190.0, "{early:?}");
    assert!(early.by_priority[&2].losses[&Limit::Slots] > 1800.0, "{early:?}");
    world.run_until(2 * HOUR + MINUTE)?;
    let (end, report) = (outlook(&world).all, audited(world));
    let truth = report.on_time as f64;
    assert!((early.all.low..=early.all.high).contains(&truth), "{truth} {early:?}");
    assert!(early.all.high - early.all.low < 240.0, "{early:?}");
    assert!((end.on_time - truth).abs() <= 4.0 && end.low == end.high, "{truth} {end:?}");
    let halfway = report.by_plan.values().next().unwrap().outlook.as_ref().unwrap();
    assert!(halfway.on_time.abs_diff(report.on_time) < 48, "{truth} {halfway:?}");
    Ok(())
}

#[test]
fn a_plan_that_fits_is_expected_whole() {
    let all = outlook(&fleet(&block("t", 200, ""))).all;
    assert!(all.low > 195.0, "{all:?}");
}

#[test]
fn a_kind_that_does_not_check_its_writes_takes_two_runs_on_unsure_nodes() {
    let all = "'rover-{1..3}', 'lander-1'";
    for (checks_writes, unsure, expected) in
        [(true, all, 380.0..=400.0), (false, "", 380.0..=400.0), (false, all, 180.0..=260.0)]
    {
        let keys = format!(
            "storage = '64 GB'\nslots = 1\n[kind.script]\ncommand = ['job']\nchecks_writes = {checks_writes}"
        );
        let plan = block("t", 400, "").replace("'work'", "'script'");
        let mut world = Script::new()
            .with(&format!("unsure = [{unsure}]"))
            .rovers(3, "64 GB")
            .nodes("lander", 1, &keys)
            .submit("rover-1", &plan)
            .start();
        world.connect_all(&[0, 1, 2, 3].map(NodeId), FAST);
        world.run_for(MINUTE).unwrap();
        let all = outlook(&world).all;
        assert!(expected.contains(&all.on_time.round()), "{all:?}");
    }
}

#[test]
fn a_silent_holder_is_named() -> Outcome {
    let mut world = fleet(&block("t", 40, "near = 'rover-4'\ninputs = ['raw/rover-4/a']"));
    for other in 0..3 {
        world.cut(NodeId(other), NodeId(3));
    }
    world.run_for(HOUR + 20 * MINUTE)?;
    let outlook = outlook(&world);
    assert!(outlook.by_node[&(Limit::SilentHolder, NodeId(3))] > 15.0, "{outlook:?}");
    assert_eq!(outlook.all.low.round(), 0.0);
    Ok(())
}

#[test]
fn inputs_that_do_not_come_are_named_before_the_deadline() -> Outcome {
    let mut world = fleet(&block("t", 40, "near = 'rover-2'\ninputs = ['raw/never']"));
    assert_eq!(outlook(&world).awaiting_inputs, 40);
    assert!(outlook(&world).all.on_time > 36.0);
    world.run_for(105 * MINUTE)?;
    assert!(outlook(&world).all.losses[&Limit::MissingInputs] > 28.0);
    Ok(())
}

#[test]
fn results_that_home_has_no_room_for_are_not_expected() {
    let all = outlook(&fleet(&block("t", 100, "").replace("1 kB", "2 GB"))).all;
    assert!(all.losses[&Limit::FullDisk] > 60.0, "{all:?}");
}

#[test]
fn a_holder_that_never_heard_of_the_plan_is_named_as_that() -> Outcome {
    let plan = block("t", 100, "near = 'rover-4'\ninputs = ['raw/rover-4/a']");
    let mut world = Script::new().rovers(4, "64 GB").submit("rover-1", &plan).start();
    world.connect_all(&[0, 1, 2].map(NodeId), FAST);
    world.run_for(HOUR)?;
    let outlook = outlook(&world);
    assert!(outlook.by_node[&(Limit::Unaware, NodeId(3))] > 80.0, "{outlook:?}");
    Ok(())
}

#[test]
fn a_holder_that_was_in_contact_since_is_not_taken_for_unaware() -> Outcome {
    let plan = block("t", 100, "near = 'rover-4'\ninputs = ['raw/rover-4/a']");
    // Some of these contacts end before the next reading of its clock is sent.
    for stay_s in [3, 10, 30, 60] {
        let script =
            Script::new().rovers(4, "64 GB").file("p.toml", &format!("name = 'p'\n{plan}"));
        let mut world =
            script.with("[[submit]]\nat = '430s'\nnode = 'rover-1'\nplan = 'p.toml'").start();
        world.connect_all(&[0, 1, 2, 3].map(NodeId), FAST);
        world.run_for((430 + stay_s) * SECOND)?;
        for other in 0..3 {
            world.cut(NodeId(other), NodeId(3));
        }
        world.run_for(HOUR + 20 * MINUTE)?;
        let outlook = outlook(&world);
        assert!(!outlook.all.losses.contains_key(&Limit::Unaware), "{stay_s}: {outlook:?}");
        assert!(outlook.by_node[&(Limit::SilentHolder, NodeId(3))] > 15.0, "{outlook:?}");
    }
    Ok(())
}

#[test]
fn a_rover_behind_another_lander_is_relayed_until_it_falls_silent() -> Outcome {
    let mut world = Script::new().rovers(1, "64 GB").landers(3).start();
    let [rover, far, between, near] = [0, 1, 2, 3].map(NodeId);
    for (a, b) in [(rover, far), (far, between), (between, near)] {
        world.connect(a, b, FAST);
    }
    let is_relayed = |world: &Simulation| world.node(near).unwrap().inspect(0).is_relayed(rover);
    for step in 0..60 {
        world.run_for(7 * MINUTE)?;
        assert!(
            is_relayed(&world),
            "{step}: {:?}",
            world.node(near).unwrap().inspect(0).heard(rover)
        );
    }
    world.cut(rover, far);
    world.run_for(2 * HOUR)?;
    assert!(!is_relayed(&world));
    Ok(())
}

#[test]
fn tasks_that_only_one_node_can_run_have_only_its_slots() {
    let all = outlook(&fleet(&block("t", 400, "nodes = ['rover-2']"))).all;
    assert!((95.0..120.0).contains(&all.on_time) && all.losses[&Limit::Slots] > 270.0, "{all:?}");
}

/// The frames are saved, and the others claim the work in time.
#[test]
fn the_work_of_a_lost_rover_is_expected_while_its_leases_run() {
    let step = |name, input: &str| {
        let keys =
            format!("each = {{ i = '1..40' }}\nnear = 'rover-4'\ninputs = ['{input}/{{i}}']");
        block(name, 40, &keys).replace("{1..40}", "{i}").replace("60s", "20s")
    };
    let plan = step("t", "raw/rover-4") + &step("u", "t");
    let mut world = Script::new().rovers(4, "1 GB").landers(3).submit("lander-1", &plan).start();
    let [lost, home] = world.ids(["rover-4", "lander-1"]);
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world.run_for(2 * MINUTE).unwrap();
    (1..=40).for_each(|i| world.put_now(lost, &format!("raw/rover-4/{i}"), 100_000).unwrap());
    world.run_for(MINUTE).unwrap();
    world.inject(lost, FaultKind::Destroy);
    let mut least = f64::MAX;
    while world.now() < 2 * HOUR {
        world.run_for(2 * MINUTE).unwrap();
        let outlook = world.node(home).unwrap().inspect(0).outlook(world.plan_id(0).unwrap());
        least = least.min(outlook.unwrap().all.high);
    }
    assert_eq!(audited(world).on_time, 80);
    assert!(least > 72.0, "too gloomy: at most {least:.0} of 80");
}
