//! Tasks that have slots enough, and still cannot be on time.

use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Sealing};
use corvid_core::node::inspect::Outlook;
use corvid_core::policy::Limit;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, Outcome, audited};

const NO_SLOTS: &str = "storage = '8 TB'\nslots = 0";

fn tasks(name: &str, runtime: &str, deadline: &str, rest: &str) -> String {
    format!(
        "[[tasks]]\nname = '{name}'\nkind = 'work'\nruntime = '{runtime}'\n\
         output_size = '1 kB'\ndeadline = '{deadline}'\n{rest}\n"
    )
}

fn foreseen(rows: &str) -> Script {
    let contacts = format!("start,end,a,b,rate,rate_back,delay\n{rows}");
    Script::new().with("forecast = 'contacts.csv'").file("contacts.csv", &contacts)
}

/// Of the last plan.
fn outlook(world: &Simulation, node: &str) -> Outlook {
    let plan = world.plan_id(world.scenario().submissions.len() - 1).unwrap();
    world.node(world.ids([node])[0]).unwrap().inspect(0).outlook(plan).unwrap()
}

fn lost(outlook: &Outlook, limit: Limit) -> f64 {
    outlook.all.losses.get(&limit).map_or(0.0, |tasks| tasks.round())
}

#[test]
fn a_gather_and_its_reader_are_late_if_a_source_is_cut_off_past_the_deadline() -> Outcome {
    for (back_s, on_time) in [(3_600, 2), (36_000, 0)] {
        let mut rows = format!("{back_s},43200,rover-4,lander-1,2000000,,\n");
        for k in 1..=3 {
            rows += &format!("0,43200,rover-{k},lander-1,2000000,,\n");
        }
        let plan = tasks("map", "1m", "2h", "gather = true\ninputs = ['raw/rover-{1..4}/0']")
            + &tasks("route", "1m", "2h", "inputs = ['map']");
        let script = foreseen(&rows).rovers(4, "64 GB").landers(1);
        let mut world = script.submit("lander-1", &plan).start();
        for k in 0..4 {
            world.put_now(NodeId(k), &format!("raw/rover-{}/0", k + 1), 1000)?;
        }
        world.run_until(20 * MINUTE)?;
        let outlook = outlook(&world, "lander-1");
        assert_eq!(outlook.all.on_time.round(), on_time as f64, "{outlook:?}");
        let blamed = outlook.by_node.iter().filter(|it| it.0.1 == NodeId(3) && !it.0.0.is_doubt());
        assert_eq!(blamed.map(|it| it.1).sum::<f64>().round(), 2.0 - on_time as f64);
        world.run_until(2 * HOUR)?;
        assert_eq!(audited(world).on_time, on_time);
    }
    Ok(())
}

/// Of maps that read so many frames of `rover-1`, and then one of `rover-4`, which is away until then.
fn with_one_far_input(
    maps: u32,
    frames: u32,
    back_s: u32,
) -> Result<Outlook, Box<dyn std::error::Error>> {
    let mut rows = format!("{back_s},43200,rover-4,lander-1,2000000,,\n");
    for k in 1..=3 {
        rows += &format!("0,43200,rover-{k},lander-1,2000000,,\n");
    }
    let rest =
        format!("inputs = ['raw/rover-1/{{1..{frames}}}', 'raw/rover-4/0']\nnear = 'rover-1'");
    let plan = tasks(&format!("map/{{1..{maps}}}"), "1s", "2h", &rest);
    let mut world = foreseen(&rows).rovers(4, "64 GB").landers(1).submit("lander-1", &plan).start();
    world.run_until(MINUTE)?;
    Ok(outlook(&world, "lander-1"))
}

#[test]
fn gathers_with_too_many_inputs_to_trace_are_in_doubt_only_while_a_node_is_cut_off() -> Outcome {
    // Too many gathers, and then too many inputs for one.
    for (maps, frames, back_s) in [(20, 999, 36_000), (1, 9001, 36_000), (20, 999, 0)] {
        let outlook = with_one_far_input(maps, frames, back_s)?;
        let in_doubt = if back_s == 0 { 0.0 } else { f64::from(maps) };
        assert_eq!(outlook.all.on_time.round(), f64::from(maps) - in_doubt, "{outlook:?}");
        let blamed = outlook.by_node.get(&(Limit::UntracedInputs, NodeId(3)));
        assert_eq!(blamed.map_or(0.0, |tasks| tasks.round()), in_doubt, "{outlook:?}");
    }
    Ok(())
}

/// Ten tasks from Earth that are due in four hours, with these passes up and one down that ends then.
fn from_earth(up: &str, down_end_s: u32) -> Simulation {
    let rows = format!(
        "0,{down_end_s},rover-1,lander-1,2000000,,\n0,{down_end_s},lander-1,archive-1,2000000,0,1200\n{up}"
    );
    let script = foreseen(&rows).rovers(1, "64 GB").landers(1).nodes("archive", 1, NO_SLOTS);
    let plan = format!("home = 'lander-1'\n{}", tasks("t/{1..10}", "1m", "4h", ""));
    script.submit("archive-1", &plan).start()
}

#[test]
fn a_plan_that_no_pass_carries_in_time_is_late() -> Outcome {
    let passes = [("3600,7200", 64_000, 10), ("3600,3610", 10, 0), ("13400,14400", 64_000, 0)];
    for (span, bps, on_time) in passes {
        let mut world = from_earth(&format!("{span},archive-1,lander-1,{bps},0,1200\n"), 86_400);
        world.run_until(MINUTE)?;
        let outlook = outlook(&world, "archive-1");
        assert_eq!(outlook.all.on_time.round(), on_time as f64, "{span}: {outlook:?}");
        assert_eq!(lost(&outlook, Limit::Uplink), 10.0 - on_time as f64);
        world.run_until(4 * HOUR)?;
        assert_eq!(audited(world).on_time, on_time);
    }
    Ok(())
}

#[test]
fn a_forecast_that_ends_before_any_pass_up_leaves_the_plan_in_doubt() -> Outcome {
    let mut world = from_earth("", 3_600);
    world.run_until(MINUTE)?;
    let outlook = outlook(&world, "archive-1");
    assert_eq!(lost(&outlook, Limit::BeyondForecast), 10.0, "{outlook:?}");
    assert_eq!((outlook.all.on_time, outlook.all.high), (0.0, 10.0));
    Ok(())
}

#[test]
fn a_task_that_every_shutdown_restarts_is_late_unless_another_host_stays_up() -> Outcome {
    for (runtime, landers, late) in
        [("3h", NO_SLOTS, 9.0), ("100m", NO_SLOTS, 0.0), ("3h", "storage = '8 TB'\nslots = 1", 0.0)]
    {
        let script = Script::new().rovers(1, "64 GB").nodes("lander", 3, landers);
        let plan = tasks("t/{1..9}", runtime, "90h", "near = 'rover-1'");
        let mut world = script.submit("lander-1", &plan).start();
        world.connect_all(&[0, 1, 2, 3].map(NodeId), FAST);
        for _ in 0..2 {
            world.run_for(2 * HOUR)?;
            world.inject(NodeId(0), FaultKind::Crash { lasting: HOUR });
            world.run_for(HOUR)?;
        }
        world.run_for(10 * MINUTE)?;
        for node in ["lander-1", "rover-1"] {
            assert_eq!(lost(&outlook(&world, node), Limit::Restarts), late, "{runtime} {node}");
        }
    }
    Ok(())
}

#[test]
fn tasks_of_one_rover_get_only_what_is_left_of_its_slot_hours() -> Outcome {
    for earlier in [1, 18] {
        let tied = |name: &str| tasks(name, "10m", "12h", "nodes = ['rover-1']");
        let rover = "storage = '64 GB'\nslots = 1\nslot_hours = 4";
        let script = Script::new().nodes("rover", 1, rover).landers(3);
        let mut world = (script.submit("lander-1", &tied(&format!("a/{{1..{earlier}}}"))))
            .file("b.toml", &format!("name = 'b'\n{}", tied("b/{1..40}")))
            .with("[[submit]]\nat = '4h'\nnode = 'lander-1'\nplan = 'b.toml'")
            .start();
        world.connect_all(&[0, 1, 2, 3].map(NodeId), FAST);
        world.run_until(4 * HOUR + MINUTE)?;
        let expected = ["lander-1", "rover-1"].map(|node| outlook(&world, node).all.on_time);
        world.run_until(16 * HOUR)?;
        let truth = (audited(world).on_time - earlier) as f64;
        assert!(expected.iter().all(|it| (it - truth).abs() < 4.0), "{expected:?} {truth}");
    }
    Ok(())
}

#[test]
fn many_tasks_that_each_need_one_input_of_an_absent_rover_are_not_expected() -> Outcome {
    for (maps, back_s, on_time) in
        [(500, 36_000, 0), (600, 36_000, 0), (6000, 36_000, 0), (600, 0, 600)]
    {
        let outlook = with_one_far_input(maps, 1, back_s)?;
        assert_eq!(outlook.all.on_time.round(), f64::from(on_time), "{maps}: {outlook:?}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "expected on time")]
fn known_issue_nor_are_those_among_many_that_need_one() {
    let rows = (1..=4).map(|k| format!("{},43200,rover-{k},lander-1,2000000,,\n", k / 4 * 36_000));
    let rest = "each = { i = '1..200', k = '2..4' }\nnear = 'rover-1'\n\
                inputs = ['raw/rover-1/0', 'raw/rover-{k}/{i}']";
    let script = foreseen(&String::from_iter(rows)).rovers(4, "64 GB").landers(1);
    let mut world = script.submit("lander-1", &tasks("map/{i}/{k}", "1s", "2h", rest)).start();
    world.run_until(MINUTE).unwrap();
    assert_eq!(outlook(&world, "lander-1").all.on_time.round(), 400.0, "expected on time");
}

/// The fleet has been linked for that long when `lander-1` takes the plan.
fn submitted_at(minutes: u64, rovers: u32, plan: &str) -> Simulation {
    let submit = format!("[[submit]]\nat = '{minutes}m'\nnode = 'lander-1'\nplan = 'p.toml'");
    let script = Script::new().rovers(rovers, "1 GB").landers(1).with(&submit);
    let mut world = script.file("p.toml", &format!("name = 'p'\n{plan}")).start();
    world.connect_all(&Vec::from_iter((0..=rovers as u16).map(NodeId)), FAST);
    world
}

/// The first term of five witnesses takes four.
#[test]
fn nothing_is_expected_on_time_without_enough_of_its_witnesses() -> Outcome {
    for (stopped, on_time) in [(1, 2), (2, 0), (3, 0)] {
        let plan = "witnesses = ['rover-1', 'rover-2', 'rover-3', 'rover-4', 'lander-1']\n"
            .to_owned()
            + &tasks("t/{1..2}", "5s", "5m", "near = 'rover-4'");
        let mut world = submitted_at(60, 4, &plan);
        world.run_until(50 * MINUTE)?;
        (0..stopped).for_each(|k| world.inject(NodeId(k), FaultKind::Crash { lasting: HOUR }));
        world.run_until(HOUR + 2 * SECOND)?;
        let all = outlook(&world, "lander-1").all;
        assert_eq!((all.on_time.round(), all.high.round()), (on_time as f64, 2.0), "{all:?}");
        world.run_until(3 * HOUR)?;
        assert_eq!(audited(world).on_time, on_time);
    }
    Ok(())
}

#[test]
fn nothing_is_put_down_to_the_silence_of_a_retired_holder() -> Outcome {
    for (inputs, on_time) in [("inputs = ['raw/a']", 0), ("", 4)] {
        let plan = tasks("t/{1..4}", "5m", "1h", &format!("near = 'rover-3'\n{inputs}"));
        let mut world = submitted_at(60, 3, &plan);
        let [lost, home] = world.ids(["rover-3", "lander-1"]);
        world.run_until(HOUR + 10 * SECOND)?;
        world.inject(lost, FaultKind::Destroy);
        world.run_for(MINUTE)?;
        world.command(home, Command::Retire(lost))?;
        for restarts in [false, true] {
            if restarts {
                world.inject(home, FaultKind::Crash { lasting: SECOND });
            }
            world.run_for(10 * SECOND)?;
            let outlook = outlook(&world, "lander-1");
            let awaited = [Limit::SilentHolder, Limit::Unaware].map(|it| self::lost(&outlook, it));
            let expected = outlook.all.on_time.round();
            assert_eq!((awaited, expected), ([0.0; 2], on_time as f64), "{restarts}: {outlook:?}");
        }
        world.run_until(3 * HOUR)?;
        assert_eq!(audited(world).on_time, on_time);
    }
    Ok(())
}

/// Nodes tell whom they meet at different times, so for a while one of them seems to be all that joins the rest.
#[test]
fn a_node_in_contact_has_a_way_home_though_the_only_known_one_led_through_a_lost_rover() -> Outcome
{
    for (lost_min, later_min) in (10..200).step_by(20).flat_map(|it| [(it, 1), (it, 16)]) {
        for is_retired in [true, false] {
            let plan = tasks("t/{1..4}", "1s", "1h", "near = 'rover-1'\ninputs = ['raw/a']");
            let submitted = lost_min + later_min;
            let submit =
                format!("[[submit]]\nat = '{submitted}m'\nnode = 'lander-1'\nplan = 'p.toml'");
            let script = Script::new().rovers(3, "1 GB").landers(1).with(&submit);
            let mut world = script.file("p.toml", &format!("name = 'p'\n{plan}")).start();
            let all @ [_, restarted, lost, home] =
                world.ids(["rover-1", "rover-2", "rover-3", "lander-1"]);
            world.connect_all(&all, FAST);
            world.run_until(lost_min * MINUTE)?;
            world.inject(lost, FaultKind::Destroy);
            if is_retired {
                world.command(home, Command::Retire(lost))?;
            }
            world.inject(restarted, FaultKind::Crash { lasting: SECOND });
            world.run_until(submitted * MINUTE + 2 * SECOND)?;
            let all = outlook(&world, "lander-1").all;
            assert!(all.on_time > 3.9, "{lost_min} {later_min} {is_retired}: {all:?}");
        }
    }
    Ok(())
}

#[test]
fn skipped_tasks_are_neither_on_time_nor_missed() -> Outcome {
    let plan = tasks("t/{i}", "1s", "1h", "each = { i = '1..8' }\ninputs = ['raw/{i}']");
    let mut world = Script::new().rovers(4, "1 GB").submit("rover-1", &plan).start();
    world.connect_all(&[0, 1, 2, 3].map(NodeId), FAST);
    world.run_for(MINUTE)?;
    (1..=3).for_each(|i| world.put_now(NodeId(0), &format!("raw/{i}"), 100).unwrap());
    let sealing = Sealing { prefix: "raw/".into(), empty: false, partial: false };
    world.command(NodeId(0), Command::Seal(sealing))?;
    world.run_for(10 * MINUTE)?;
    let all = outlook(&world, "rover-1").all;
    assert_eq!((all.tasks, all.on_time, all.losses.len()), (3.0, 3.0, 0), "{all:?}");
    Ok(())
}

/// Another lander has all the frames, and the home has none.
#[test]
fn the_work_of_a_lost_rover_is_in_doubt_if_it_has_saved_data_on_other_nodes() -> Outcome {
    for has_saved in [true, false] {
        let keys = "each = { i = '1..40' }\nnear = 'rover-4'\ninputs = ['raw/rover-4/{i}']";
        let script = Script::new().rovers(4, "1 GB").landers(3);
        let mut world = script.submit("lander-1", &tasks("t/{i}", "60s", "2h", keys)).start();
        let [lost, home, near, far] = world.ids(["rover-4", "lander-1", "lander-2", "lander-3"]);
        world.connect_all(&[NodeId(0), NodeId(1), NodeId(2), home, near, far], FAST);
        world.connect(lost, near, FAST);
        world.run_for(2 * MINUTE)?;
        world.cut(home, near);
        world.cut(home, far);
        for i in (1..=40).filter(|_| has_saved) {
            world.put_now(lost, &format!("raw/rover-4/{i}"), 100_000).unwrap();
        }
        world.run_for(MINUTE)?;
        world.inject(lost, FaultKind::Destroy);
        let mut least = f64::MAX;
        while world.now() < 2 * HOUR {
            world.run_for(2 * MINUTE)?;
            least = least.min(outlook(&world, "lander-1").all.high);
        }
        assert_eq!(audited(world).on_time, if has_saved { 40 } else { 0 });
        assert_eq!(least > 36.0, has_saved, "at most {least:.0} of 40");
    }
    Ok(())
}
