//! Plans that repeat, and whose tokens are out before their frames are taken.

mod start;
mod timing;

use corvid_audit::Report;
use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Order};
use corvid_core::node::inspect::Wait;
use corvid_core::time::{HOUR, MINUTE, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_formats::{Source, parse_plan};
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

const FRAMES: u64 = 4;
const TEAM: [&str; 2] = ["rover-3", "rover-4"];

fn frames_of(sol: u64) -> String {
    let (from, to) = (sol * SOL / 1000, (sol * SOL + HOUR) / 1000);
    format!(
        "[[produce]]\nnode = 'rover-4'\nname = 'raw/sol-{sol}/{{i}}'\nsize = '1 MB'\n\
         each = {{ i = '1..{FRAMES}' }}\nfrom = '{from}s'\nto = '{to}s'"
    )
}

/// `plan-0` meshes the frames that rover-4 takes in the first hour of each sol. All nodes are linked.
fn survey(repeat: &str, deadline: &str, blocks: &str) -> Simulation {
    let plan = format!(
        "repeat = {{ every = '1 sol', {repeat} }}\n\
         [[tasks]]\nname = 'mesh/sol-{{sol}}/{{i}}'\neach = {{ i = '1..{FRAMES}' }}\nkind = 'work'\n\
         inputs = ['raw/sol-{{sol}}/{{i}}']\nruntime = '10s'\noutput_size = '1 kB'\n\
         deadline = '{deadline}'\nnear = 'rover-4'"
    );
    let mut script =
        Script::new().lasting("20 sol").rovers(4, "64 GB").landers(3).submit("lander-1", &plan);
    for sol in 0..14 {
        script = script.with(&frames_of(sol));
    }
    let mut world = script.with(blocks).start();
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world
}

fn on_time<const N: usize>(report: &Report) -> [u64; N] {
    std::array::from_fn(|sol| report.by_plan[&format!("plan-0-{sol}")].tally.on_time)
}

/// The names of the plans that the node knows, sorted.
fn plans(world: &Simulation, node: NodeId) -> Vec<String> {
    let headers = world.node(node).expect("it is up").inspect(0).headers();
    let mut names = Vec::from_iter(headers.iter().map(|(_, it)| it.name.clone()));
    names.sort_by_key(|name| (name.len(), name.clone()));
    names
}

fn set_cut(world: &mut Simulation, side: &[NodeId], is_cut: bool) {
    for other in world.scenario().fleet.ids().filter(|node| !side.contains(node)) {
        for &member in side {
            if is_cut { world.cut(member, other) } else { world.connect(member, other, FAST) }
        }
    }
}

#[test]
fn a_team_that_is_cut_off_when_a_repeat_begins_runs_it_all_the_same() -> Outcome {
    let mut world = survey("", "20h", "");
    let team = world.ids(TEAM);
    world.run_until(SOL - 10 * HOUR)?;
    set_cut(&mut world, &team, true);
    world.run_until(SOL + 2 * HOUR)?;
    assert!((1..=FRAMES).all(|i| world.audit().was_saved(&format!("mesh/sol-1/{i}"))));
    world.run_until(SOL + 19 * HOUR)?;
    set_cut(&mut world, &team, false);
    world.run_until(3 * SOL)?;
    let report = audited(world);
    assert_eq!((on_time(&report), report.leases.claimed), ([FRAMES; 3], 0));
    Ok(())
}

#[test]
fn so_does_one_that_has_been_cut_off_for_six_sols() -> Outcome {
    let mut world = survey("", "20h", "");
    let team = world.ids(TEAM);
    world.run_until(HOUR)?;
    set_cut(&mut world, &team, true);
    world.run_until(6 * SOL + 2 * HOUR)?;
    assert!((1..=FRAMES).all(|i| world.audit().was_saved(&format!("mesh/sol-6/{i}"))));
    audited(world);
    Ok(())
}

/// Ten frames of 10 MB a sol, each with a result of 3 MB. The frames alone just fit for six sols.
#[test]
fn the_results_of_repeats_cost_a_rover_no_frame_in_a_storm() -> Outcome {
    let block = |name, size, priority| {
        format!(
            "[[tasks]]\nname = '{name}/{{sol}}/{{i}}'\neach = {{ i = '0..9' }}\nkind = 'work'\n\
             inputs = ['raw/{{sol}}/{{i}}']\nruntime = '10s'\noutput_size = '{size}'\n\
             deadline = '20h'\nnear = 'rover-1'\npriority = {priority}\n"
        )
    };
    let blocks = block("mesh", "3 MB", 5) + &block("alert", "1 kB", 9);
    let plan = format!("repeat = {{ every = '1 sol', last = 5 }}\n{blocks}");
    let script =
        Script::new().nodes("rover", 1, "storage = '700 MB'\nslots = 1\nproduces = '100 MB'");
    let mut world = script.landers(2).submit("lander-1", &plan).start();
    let all @ [rover, ..] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&all, FAST);
    world.run_until(HOUR)?;
    set_cut(&mut world, &[rover], true);
    for sol in 0..6 {
        world.run_until(sol * SOL + 2 * HOUR)?;
        for i in 0..10 {
            world.put_now(rover, &format!("raw/{sol}/{i}"), 10 * MB)?;
            world.run_for(10 * MINUTE)?;
        }
        if sol == 2 {
            let view = world.node(rover).ok_or("it is down")?.inspect(0);
            assert_eq!(view.producer("mesh/2/9").map(|it| view.wait(it)), Some(Wait::EndOfCut));
        }
    }
    assert_eq!(world.audit().runners("alert/4/9"), [rover]);
    set_cut(&mut world, &[rover], false);
    world.run_for(6 * HOUR)?;
    assert_eq!(audited(world).accepted, 120);
    Ok(())
}

#[test]
fn orders_reach_all_seven_repeats_that_are_made_and_those_after_them() -> Outcome {
    let order = |verb: &str, at: &str, plan: &str| {
        format!("[[{verb}]]\nat = '{at}'\nnode = 'rover-1'\nplan = '{plan}'\n")
    };
    let blocks = [order("cancel", "2h", "plan-0-1.."), order("cancel", "3 sol", "plan-0-6")];
    let mut world = survey("", "20h", &blocks.concat());
    world.run_until(2 * SOL)?;
    let (plan, tasks) =
        (world.plan_id(0).ok_or("no plan")?, Vec::from([const { 0..FRAMES as u32 }]));
    let retry =
        Command::OrderRepeats { plan, numbers: 4..=u32::MAX, tasks, orders: vec![Order::Retry] };
    world.command(world.ids(["rover-2"])[0], retry)?;
    world.run_until(4 * SOL + 10 * HOUR)?;
    world.inject(world.ids(["lander-1"])[0], FaultKind::Destroy);
    world.run_until(9 * SOL + 10 * HOUR)?;
    assert_eq!(on_time(&audited(world)), [1, 0, 0, 0, 1, 1, 0, 1, 1, 1].map(|it| it * FRAMES));
    Ok(())
}

#[test]
fn nodes_hold_only_the_repeats_of_the_next_week_however_many_there_will_be() -> Outcome {
    for (repeat, known) in [("last = 1", 2), ("last = 4000000", 8), ("", 8)] {
        let mut world = survey(repeat, "20h", "");
        world.run_until(5 * HOUR)?;
        let [rover] = world.ids(["rover-1"]);
        assert_eq!(plans(&world, rover), Vec::from_iter((0..known).map(|n| format!("plan-0-{n}"))));
    }
    Ok(())
}

#[test]
fn no_task_runs_before_its_repeat_begins() -> Outcome {
    let plan = "repeat = { every = '2h', variable = 'n', first = 7, last = 9 }\n[[tasks]]\n\
                name = 'beat/{n}'\nkind = 'work'\nruntime = '10s'\noutput_size = '1 kB'\ndeadline = '10m'";
    let mut world = Script::new().rovers(2, "64 GB").landers(2).submit("lander-1", plan).start();
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    for (name, begins) in [("beat/8", 2 * HOUR), ("beat/9", 4 * HOUR)] {
        world.run_until(begins - MINUTE)?;
        assert_eq!(world.audit().runners(name), []);
    }
    world.run_until(9 * HOUR)?;
    let report = audited(world);
    assert_eq!((report.tasks, report.on_time, report.most_runs), (3, 3, 1));
    Ok(())
}

#[test]
fn a_deadline_can_be_a_time_of_day() -> Outcome {
    // The link home is down from before each sol's frames until 05:00, or until 07:00.
    let mut world = survey("start = '02:00'", "06:00", "");
    let team = world.ids(TEAM);
    for (sol, back) in [(1, 5), (2, 7)] {
        world.run_until(sol * SOL - HOUR)?;
        set_cut(&mut world, &team, true);
        world.run_until(sol * SOL + back * SOL / 24)?;
        set_cut(&mut world, &team, false);
    }
    world.run_for(HOUR)?;
    let report = audited(world);
    assert_eq!((on_time(&report), report.accepted), ([FRAMES, FRAMES, 0], 3 * FRAMES));
    Ok(())
}

#[test]
fn orders_reach_one_repeat_or_all_from_then_on_also_those_not_yet_made() -> Outcome {
    let order = |verb: &str, at: &str, keys: &str| {
        format!("[[{verb}]]\nat = '{at}'\nnode = 'rover-1'\n{keys}\n")
    };
    let blocks = [
        order("cancel", "2h", "plan = 'plan-0-1'"),
        order("cancel", "2h", "plan = 'plan-0-9'"),
        order("cancel", "3h", "plan = 'plan-0-2..'\ntasks = ['mesh/sol-2/1']"),
        order("amend", "4h", "plan = 'plan-0-10'\ndeadline = '20m'"),
        order("cancel", "11.5 sol", "plan = 'plan-0'"),
    ];
    let mut world = survey("", "20h", &blocks.concat());
    world.run_until(13 * SOL + 2 * HOUR)?;
    let [home] = world.ids(["lander-1"]);
    // A repeat that is cancelled before it is made is never made.
    let made = (0..=18).filter(|&sol| sol != 9).map(|sol| format!("plan-0-{sol}"));
    assert_eq!(plans(&world, home), Vec::from_iter(made));
    let report = audited(world);
    assert_eq!(
        (on_time(&report), report.accepted),
        ([4, 0, 3, 3, 3, 3, 3, 3, 3, 0, 1, 3, 0, 0], 31)
    );
    Ok(())
}

#[test]
fn an_order_that_the_home_hears_late_holds_for_a_repeat_that_it_made_meanwhile() -> Outcome {
    let mut world = survey("", "20h", "");
    let team @ [planner, _] = world.ids(TEAM);
    world.run_until(SOL - HOUR)?;
    set_cut(&mut world, &team, true);
    let (plan, tasks) =
        (world.plan_id(0).ok_or("no plan")?, Vec::from([const { 0..FRAMES as u32 }]));
    let order = |numbers, order| Command::OrderRepeats {
        plan,
        numbers,
        tasks: tasks.clone(),
        orders: vec![order],
    };
    world.command(planner, order(2..=u32::MAX, Order::Cancel))?;
    world.run_until(SOL + 10 * HOUR)?;
    set_cut(&mut world, &team, false);
    world.run_until(4 * SOL + 10 * HOUR)?;
    world.command(planner, order(9..=u32::MAX, Order::Retry))?;
    world.run_until(10 * SOL)?;
    assert_eq!(on_time(&audited(world)), [FRAMES, FRAMES, 0, 0, 0, 0, 0, 0, 0, FRAMES]);
    Ok(())
}

#[test]
fn a_standing_plan_outlives_its_home() -> Outcome {
    let mut world = survey("", "20h", "");
    world.run_until(5 * HOUR)?;
    world.inject(world.ids(["lander-1"])[0], FaultKind::Destroy);
    world.run_until(10 * SOL)?;
    let report = audited(world);
    assert_eq!(on_time(&report), [FRAMES; 10]);
    assert_eq!(report.by_plan["plan-0-9"].home.as_deref(), Some("lander-2"));
    Ok(())
}

#[test]
fn a_standing_plan_goes_on_after_a_pause_in_which_its_home_was_lost() -> Outcome {
    let pause = "[[cancel]]\nat = '1m'\nnode = 'lander-1'\nplan = 'plan-0-8..17'";
    let mut world = survey("", "20h", &format!("{pause}\n{}", frames_of(18)));
    world.run_until(10 * SOL)?;
    world.inject(world.ids(["lander-1"])[0], FaultKind::Destroy);
    world.run_until(12 * SOL)?;
    assert_eq!(plans(&world, world.ids(["lander-2"])[0])[7..9], ["plan-0-7", "plan-0-18"]);
    world.run_until(19 * SOL)?;
    assert_eq!(on_time::<19>(&audited(world))[7..], [FRAMES, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, FRAMES]);
    Ok(())
}

#[test]
fn a_home_that_is_cut_off_and_its_stand_in_make_the_same_repeats() -> Outcome {
    let mut world = survey("", "9 sol", "");
    let [home, heir] = world.ids(["lander-1", "lander-2"]);
    world.run_until(5 * HOUR)?;
    set_cut(&mut world, &[home], true);
    let ninth = |world: &Simulation| {
        [home, heir].map(|it| world.node(it).expect("it is up").inspect(0).plans_named("plan-0-8"))
    };
    assert_eq!(ninth(&world), [[], []]);
    world.run_until(8 * SOL + 5 * HOUR)?;
    let [by_home, by_heir] = ninth(&world);
    assert_eq!((by_home.len(), by_home), (1, by_heir));
    set_cut(&mut world, &[home], false);
    world.run_until(12 * SOL - HOUR)?;
    let made = Vec::from_iter((0..=18).map(|sol| format!("plan-0-{sol}")));
    assert!(plans(&world, home) == made && plans(&world, heir) == made);
    // Once the home is back, the later repeats are its alone.
    assert!(world.node(heir).is_some_and(|it| it.locate("mesh/sol-9/1").is_some()));
    let headers = world.node(heir).ok_or("it is up")?.inspect(0).headers();
    let last = headers.into_iter().map(|(_, it)| it).find(|it| it.name == "plan-0-18");
    assert_eq!(last.map(|header| &header.homes[..]), Some(&[home][..]));
    let report = audited(world);
    assert_eq!((on_time(&report), report.most_runs), ([FRAMES; 12], 1));
    Ok(())
}

#[test]
fn a_repeat_that_was_called_off_is_made_on_a_retry_though_later_ones_have_been() -> Outcome {
    let mut world = survey("", "20h", "");
    let [home] = world.ids(["lander-1"]);
    world.run_until(HOUR)?;
    let (plan, tasks) =
        (world.plan_id(0).ok_or("no plan")?, Vec::from([const { 0..FRAMES as u32 }]));
    let order = |numbers, order| Command::OrderRepeats {
        plan,
        numbers,
        tasks: tasks.clone(),
        orders: vec![order],
    };
    world.command(home, order(8..=9, Order::Cancel))?;
    world.run_until(8 * SOL + 10 * HOUR)?;
    let made = (0..=7).chain(10..=15).map(|sol| format!("plan-0-{sol}"));
    assert_eq!(plans(&world, home), Vec::from_iter(made));
    world.command(home, order(9..=9, Order::Retry))?;
    world.run_until(11 * SOL)?;
    assert_eq!(on_time::<11>(&audited(world))[7..], [FRAMES, 0, FRAMES, FRAMES]);
    Ok(())
}

#[test]
fn a_retry_is_not_confirmed_for_a_repeat_whose_period_is_over() {
    let mut world = survey("", "20h", "");
    let [home] = world.ids(["lander-1"]);
    world.run_until(HOUR).unwrap();
    let (plan, tasks) = (world.plan_id(0).unwrap(), Vec::from([const { 0..FRAMES as u32 }]));
    let order = |numbers, order| Command::OrderRepeats {
        plan,
        numbers,
        tasks: tasks.clone(),
        orders: vec![order],
    };
    world.command(home, order(8..=10, Order::Cancel)).unwrap();
    world.run_until(9 * SOL + 10 * HOUR).unwrap();
    assert!(world.command(home, order(8..=8, Order::Retry)).is_err());
    let reply = world.command(home, order(7..=10, Order::Retry)).unwrap();
    world.run_until(11 * SOL).unwrap();
    let made = plans(&world, home);
    let unmade = (7..=10).filter(|number| !made.contains(&format!("plan-0-{number}")));
    assert_eq!(Vec::from_iter(unmade), [8]);
    assert_eq!(reply, corvid_core::io::Reply::LeftOut(Vec::from([8..=8])));
}

#[test]
fn nor_is_it_on_a_node_that_knows_no_later_repeat() {
    for (node, last_cancelled) in [("rover-1", 10), ("lander-1", u32::MAX)] {
        let mut world = survey("", "20h", "");
        let [home, node] = world.ids(["lander-1", node]);
        world.run_until(HOUR).unwrap();
        let (plan, tasks) = (world.plan_id(0).unwrap(), Vec::from([const { 0..FRAMES as u32 }]));
        let order = |numbers, order| Command::OrderRepeats {
            plan,
            numbers,
            tasks: tasks.clone(),
            orders: vec![order],
        };
        world.command(home, order(8..=last_cancelled, Order::Cancel)).unwrap();
        world.run_for(HOUR).unwrap();
        set_cut(&mut world, &[node], node != home);
        world.run_until(10 * SOL + 10 * HOUR).unwrap();
        assert!(world.command(node, order(8..=8, Order::Retry)).is_err(), "it is confirmed");
        let reply = world.command(node, order(7..=u32::MAX, Order::Retry)).unwrap();
        assert_eq!(reply, corvid_core::io::Reply::LeftOut(Vec::from([8..=9])));
        set_cut(&mut world, &[node], false);
        world.run_for(HOUR).unwrap();
        let made = plans(&world, home);
        let unmade = (7..=11).filter(|number| !made.contains(&format!("plan-0-{number}")));
        assert_eq!(Vec::from_iter(unmade), [8, 9]);
    }
}

#[test]
fn a_standing_plan_goes_on_after_any_number_of_repeats_that_another_plan_stood_in_for() -> Outcome {
    let block = |name: &str| {
        format!(
            "[[tasks]]\nname = '{name}'\nkind = 'work'\nruntime = '1s'\noutput_size = '1 kB'\n\
             deadline = '1h'"
        )
    };
    let standing = format!("repeat = {{ every = '1m', last = 61 }}\n{}", block("beat/{sol}"));
    let mut world = Script::new().landers(4).submit("lander-1", &standing).start();
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    let [home] = world.ids(["lander-1"]);
    // A scenario takes no two plans with the same output, so this one is submitted by hand.
    let text = format!("name = 'by-hand'\n{}", block("beat/{1..60}"));
    let by_hand = parse_plan(&Source::new("plan.toml", &text), &world.scenario().fleet)?;
    world.command(home, Command::Submit(by_hand.into_def()))?;
    world.run_until(HOUR)?;
    assert_eq!(plans(&world, home), ["by-hand", "plan-0-0", "plan-0-61"]);
    Ok(())
}

#[test]
fn a_standing_plan_that_takes_no_more_orders_can_still_be_stopped() -> Outcome {
    let plan = "repeat = { every = '1 sol' }\n[[tasks]]\nname = 'a/{sol}/{0..19999}'\nkind = 'work'\n\
                inputs = ['never']\nruntime = '1s'\noutput_size = '1 kB'\ndeadline = '1h'";
    let mut world = Script::new().landers(1).submit("lander-1", plan).start();
    let [home] = world.ids(["lander-1"]);
    world.run_until(MINUTE)?;
    let plan = world.plan_id(0).ok_or("no plan")?;
    let mut order = |tasks: Vec<_>, order| {
        world.command(
            home,
            Command::OrderRepeats { plan, numbers: 9..=u32::MAX, tasks, orders: vec![order] },
        )
    };
    order((0..10_000).map(|k| 2 * k..2 * k + 1).collect(), Order::Priority(9))?;
    assert!(order(Vec::from([const { 0..20_000 }]), Order::Priority(1)).is_err());
    order(Vec::from([const { 0..20_000 }]), Order::Cancel)?;
    Ok(())
}

/// If each item's turn worked the orders out afresh, this would take hours.
#[test]
fn a_release_is_carried_out_though_a_standing_plan_has_had_many_pauses() -> Outcome {
    let plan = "repeat = { every = '2m' }\n[[tasks]]\nname = 'daily/{sol}'\nkind = 'work'\n\
                inputs = []\nruntime = '1s'\noutput_size = '1 kB'\ndeadline = '1h'";
    let mut world = Script::new().silence("4m").landers(2).submit("lander-1", plan).start();
    let [home, other] = world.ids(["lander-1", "lander-2"]);
    world.connect(home, other, FAST);
    world.run_until(MINUTE)?;
    let plan = world.plan_id(0).ok_or("no plan")?;
    for _ in 0..150 {
        for (order, minutes) in [(Order::Cancel, 8), (Order::Retry, 2)] {
            let (tasks, orders) = (Vec::from([const { 0..1 }]), vec![order]);
            let numbers = (world.now() / (2 * MINUTE)) as u32..=u32::MAX;
            world.command(home, Command::OrderRepeats { plan, numbers, tasks, orders })?;
            world.run_for(minutes * MINUTE)?;
        }
    }
    (0..10_000).try_for_each(|k| world.put_now(home, &format!("raw/{k}"), 100))?;
    world.run_for(10 * MINUTE)?;
    world.command(home, Command::Release { prefixes: vec!["raw/".into()], names: vec![] })?;
    let is_gone = |world: &Simulation| world.node(home).unwrap().locate("raw/9999").is_none();
    assert!(!is_gone(&world) && world.wait_for(HOUR, is_gone)?);
    Ok(())
}
