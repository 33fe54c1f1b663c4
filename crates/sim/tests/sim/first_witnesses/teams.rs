//! Teams and basins have their own witnesses, with none named.

use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Order};
use corvid_core::ledger::terms::TermId;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, Outcome, audited};

const TEAM: [&str; 5] = ["rover-6", "rover-7", "rover-8", "rover-9", "rover-10"];
const LANDERS: [&str; 3] = ["lander-1", "lander-2", "lander-3"];

/// Three teams of five, and three landers.
fn fleet() -> Script {
    let block = |(team, rovers)| {
        format!(
            "[[node]]\nname = 'rover-{{{rovers}}}'\nrole = 'rover'\nteam = '{team}'\n\
             storage = '1 GB'\nslots = 1\n"
        )
    };
    let teams = [("a", "1..5"), ("b", "6..10"), ("c", "11..15")].map(block).concat();
    // The landers' keys end with the other blocks.
    Script::new().nodes("lander", 3, &format!("storage = '8 TB'\nslots = 1\n{teams}"))
}

/// Submits a plan whose task `i` runs once `raw/NAME/i` is put. One more task is near a team mate.
fn submit(script: Script, name: &str, at: &str, home: &str, near: &str, tasks: u32) -> Script {
    let mate = if near == "rover-6" { "rover-5" } else { "rover-6" };
    let plan = format!(
        "name = '{name}'\n[[tasks]]\nname = '{name}/{{i}}'\neach = {{ i = '1..{tasks}' }}\n\
         kind = 'work'\ninputs = ['raw/{name}/{{i}}']\nruntime = '1m'\noutput_size = '1 kB'\n\
         deadline = '60d'\nnear = '{near}'\n\
         [[tasks]]\nname = '{name}/mate'\nkind = 'work'\ninputs = []\nruntime = '1m'\n\
         output_size = '1 kB'\ndeadline = '60d'\nnear = '{mate}'\n"
    );
    let block = format!("[[submit]]\nat = '{at}'\nnode = '{home}'\nplan = '{name}.toml'");
    script.file(&format!("{name}.toml"), &plan).with(&block)
}

fn everyone(world: &Simulation) -> Vec<NodeId> {
    world.scenario().fleet.ids().collect()
}

fn accepts(world: &mut Simulation, node: NodeId, task: &str, patience: Millis) -> bool {
    world.put_now(node, &format!("raw/{task}"), 1_000).unwrap();
    world.wait_for(patience, |world| world.audit().is_final(task)).unwrap()
}

fn keep_only(world: &mut Simulation, nodes: &[NodeId]) {
    world.cut_all(&everyone(world));
    world.connect_all(nodes, FAST);
}

fn voters(world: &Simulation, at: NodeId) -> Vec<NodeId> {
    world.node(at).unwrap().ledger().voters(world.plan_id(0).unwrap())
}

fn open_term(world: &Simulation, at: NodeId) -> Option<TermId> {
    let terms = world.node(at)?.ledger().terms_of(world.plan_id(0)?)?;
    terms.opened().filter(|_| terms.proposed.is_empty()).map(|term| term.id)
}

#[test]
fn a_team_that_has_never_met_anyone_else_accepts_its_own_plan() {
    let mut world = submit(fleet(), "own", "0s", "rover-9", "rover-10", 1).start();
    let team = world.ids(TEAM);
    world.connect_all(&team, FAST);
    assert!(accepts(&mut world, team[4], "own/1", HOUR));
    audited(world);
}

/// The team's own plan, by itself or with a line that names the team as its witnesses.
fn own_plan(names_team: bool, at: &str) -> Simulation {
    let line = if names_team { format!("witnesses = {TEAM:?}") } else { String::new() };
    let plan = format!(
        "name = 'own'\n{line}\n[[tasks]]\nname = 'own/{{r}}'\neach = {{ r = '9..10' }}\nkind = 'work'\n\
         inputs = ['raw/own/{{r}}']\nruntime = '1m'\noutput_size = '1 kB'\ndeadline = '60d'\n\
         near = 'rover-{{r}}'"
    );
    let block = format!("[[submit]]\nat = '{at}'\nnode = 'rover-10'\nplan = 'own.toml'");
    fleet().file("own.toml", &plan).with(&block).start()
}

#[test]
fn any_four_of_a_team_and_its_lander_open_its_first_term() {
    for names_team in [false, true] {
        for (first, second) in (0..5).flat_map(|it| (0..it).map(move |other| (it, other))) {
            let mut world = own_plan(names_team, "1m");
            let mut present = [&world.ids(["lander-1"])[..], &world.ids(TEAM)].concat();
            present.remove(first);
            present.remove(second);
            world.connect_all(&present, FAST);
            assert!(accepts(&mut world, present[3], "own/10", 10 * MINUTE), "{present:?}");
            audited(world);
        }
    }
}

#[test]
fn any_three_of_a_team_accept_after_three_have_driven_together() -> Outcome {
    for (names_team, returns) in [(false, 0), (false, 2), (true, 1)] {
        let mut world = own_plan(names_team, "1m");
        let team = world.ids(TEAM);
        world.connect_all(&everyone(&world), FAST);
        world.run_for(HOUR)?;
        keep_only(&mut world, &team[..3]);
        world.run_for(25 * MINUTE)?;
        let camp = [&world.ids(LANDERS)[..], &[team[returns]], &team[3..]].concat();
        keep_only(&mut world, &camp);
        assert!(accepts(&mut world, team[4], "own/10", 10 * MINUTE), "{names_team}, {returns}");
        audited(world);
    }
    Ok(())
}

#[test]
fn the_landers_go_on_with_the_rest_of_a_team_when_the_two_that_had_stayed_leave() -> Outcome {
    let mut world = own_plan(false, "1m");
    let (team, landers) = (world.ids(TEAM), world.ids(LANDERS));
    let mut camp = [&landers[..], &team].concat();
    world.connect_all(&camp, FAST);
    world.run_for(HOUR)?;
    for gone in &team[2..] {
        camp.retain(|node| node != gone);
        keep_only(&mut world, &camp);
        world.run_for(3 * HOUR)?;
    }
    keep_only(&mut world, &[&landers[..], &team[2..]].concat());
    assert!(accepts(&mut world, team[4], "own/10", 10 * MINUTE));
    audited(world);
    Ok(())
}

#[test]
fn a_team_that_left_one_by_one_accepts_the_first_plan_that_names_it() -> Outcome {
    let mut world = own_plan(true, "16h");
    let (team, mut camp) = (world.ids(TEAM), everyone(&world));
    world.connect_all(&camp, FAST);
    world.run_for(HOUR)?;
    for gone in 1..=team.len() {
        camp.retain(|node| !team[..gone].contains(node));
        keep_only(&mut world, &camp);
        world.connect_all(&team[..gone], FAST);
        world.run_for(3 * HOUR)?;
    }
    assert!(accepts(&mut world, team[4], "own/10", 10 * MINUTE));
    audited(world);
    Ok(())
}

#[test]
fn a_team_that_a_plan_names_needs_no_outsider_when_one_is_away_and_the_home_restarts() -> Outcome {
    let mut world = own_plan(true, "1m");
    let team = world.ids(TEAM);
    world.connect_all(&everyone(&world), FAST);
    world.run_for(HOUR)?;
    keep_only(&mut world, &team[1..]);
    world.inject(team[4], FaultKind::Crash { lasting: MINUTE });
    world.run_for(5 * MINUTE)?;
    assert!(accepts(&mut world, team[4], "own/10", 10 * MINUTE));
    audited(world);
    Ok(())
}

/// A plan of one task of priority 9, which the script knows and has not submitted yet.
fn urgent(near: &str) -> Script {
    let plan = format!(
        "name = 'map'\n[[tasks]]\nname = 'out'\nkind = 'work'\ninputs = []\n\
         runtime = '1m'\noutput_size = '1 kB'\ndeadline = '1d'\npriority = 9\n{near}"
    );
    let block = "[[submit]]\nat = '9d'\nnode = 'rover-9'\nplan = 'map.toml'";
    fleet().file("map.toml", &plan).with(block)
}

#[test]
fn a_landers_urgent_plan_for_one_rover_waits_for_no_absent_team() -> Outcome {
    for is_destroyed in [false, true] {
        let mut world = urgent("near = 'rover-9'").start();
        let (team, landers) = (world.ids(TEAM), world.ids(LANDERS));
        world.connect_all(&everyone(&world), FAST);
        world.run_for(HOUR)?;
        let others = Vec::from_iter(everyone(&world).into_iter().filter(|it| !team.contains(it)));
        keep_only(&mut world, &others);
        for &node in team.iter().filter(|_| is_destroyed) {
            world.inject(node, FaultKind::Destroy);
        }
        assert_eq!(super::submit(&mut world, landers[0], &[])?.1, [""; 0]);
        assert!(world.wait_for(24 * HOUR, super::is_accepted)?, "destroyed: {is_destroyed}");
    }
    Ok(())
}

#[test]
fn nor_does_it_take_the_votes_on_the_teams_own_plans_away() -> Outcome {
    let waiting = urgent(
        "near = 'rover-9'\n[[tasks]]\nname = 'later'\nkind = 'work'\ninputs = ['never']\n\
        runtime = '1m'\noutput_size = '1 kB'\ndeadline = '9d'",
    );
    let mut world = submit(waiting, "own", "40h", "rover-7", "rover-7", 1).start();
    let (team, [lander]) = (world.ids(TEAM), world.ids(["lander-1"]));
    world.connect_all(&everyone(&world), FAST);
    world.run_for(30 * HOUR)?;
    let map = world.scenario().submissions.iter().find(|it| it.plan.def().name == "map");
    world.command(lander, Command::Submit(map.ok_or("no plan")?.plan.def().clone()))?;
    world.run_until(39 * HOUR)?;
    keep_only(&mut world, &team);
    assert!(accepts(&mut world, team[1], "own/1", 3 * HOUR));
    Ok(())
}

#[test]
fn a_rovers_urgent_plan_is_given_the_line_that_keeps_its_votes_near() -> Outcome {
    for near in ["", "near = 'rover-9'"] {
        let start = || {
            let mut world = urgent(near).start();
            world.connect_all(&world.ids(TEAM), FAST);
            world.run_for(HOUR).map(|()| world)
        };
        let (mut warned, mut cured) = (start()?, start()?);
        let [rover] = warned.ids(["rover-9"]);
        let (_, warnings) = super::submit(&mut warned, rover, &[])?;
        assert!(!warned.wait_for(HOUR, super::is_accepted)?);
        let named = super::witnesses_in(&warned, &warnings.concat());
        assert_eq!(super::submit(&mut cured, rover, &named)?.1, [""; 0]);
        assert!(cured.wait_for(10 * MINUTE, super::is_accepted)?);
    }
    Ok(())
}

#[test]
fn a_cut_off_team_goes_on_when_any_one_is_destroyed_and_the_others_restart() -> Outcome {
    for lost in [0, 1, 2, 4] {
        let mut world = submit(fleet(), "own", "2h", "rover-9", "rover-9", 1).start();
        let team = world.ids(TEAM);
        world.connect_all(&everyone(&world), FAST);
        world.run_for(HOUR)?;
        keep_only(&mut world, &team);
        for (k, node) in team.into_iter().enumerate() {
            let restart = FaultKind::Crash { lasting: SECOND };
            world.inject(node, if k == lost { FaultKind::Destroy } else { restart });
        }
        world.run_for(HOUR)?;
        assert!(accepts(&mut world, team[3], "own/1", HOUR), "without number {lost}");
        audited(world);
    }
    Ok(())
}

#[test]
fn a_teams_seats_follow_a_landers_plan_and_then_stay_there() -> Outcome {
    let mut world = submit(fleet(), "sent", "1h", "lander-2", "rover-7", 2).start();
    let (landers, [rover]) = (world.ids(LANDERS), world.ids(["rover-7"]));
    world.connect_all(&everyone(&world), FAST);
    world.run_for(3 * HOUR)?;
    assert!(accepts(&mut world, rover, "sent/1", HOUR));
    let settled = open_term(&world, landers[1]);
    world.run_for(12 * HOUR)?;
    assert!(settled.is_some() && open_term(&world, landers[1]) == settled);
    keep_only(&mut world, &landers);
    assert!(accepts(&mut world, landers[1], "sent/2", 61 * 24 * HOUR));
    audited(world);
    Ok(())
}

#[test]
fn a_team_that_submits_plans_gets_its_seats_back_when_a_landers_plan_is_done() -> Outcome {
    let script = submit(fleet(), "first", "1h", "rover-7", "rover-7", 1);
    let script = submit(script, "sent", "30h", "lander-1", "rover-7", 1);
    let mut world = submit(script, "own", "40h", "rover-7", "rover-7", 1).start();
    let (team, [lander]) = (world.ids(TEAM), world.ids(["lander-1"]));
    world.connect_all(&everyone(&world), FAST);
    assert!(accepts(&mut world, team[1], "first/1", 2 * HOUR));
    world.run_until(33 * HOUR)?;
    assert_eq!(voters(&world, lander)[0], lander);
    assert!(accepts(&mut world, team[1], "sent/1", HOUR));
    world.run_until(39 * HOUR)?;
    keep_only(&mut world, &team);
    assert!(accepts(&mut world, team[1], "own/1", 2 * HOUR));
    audited(world);
    Ok(())
}

#[test]
fn it_gets_them_back_too_when_the_rest_of_that_plan_is_cancelled_or_overdue() -> Outcome {
    for order in [Order::Cancel, Order::Deadline(4 * HOUR)] {
        let script = submit(fleet(), "first", "1h", "rover-7", "rover-7", 1);
        let script = submit(script, "sent", "30h", "lander-1", "rover-7", 2);
        let mut world = submit(script, "own", "40h", "rover-7", "rover-7", 1).start();
        let (team, [lander]) = (world.ids(TEAM), world.ids(["lander-1"]));
        world.connect_all(&everyone(&world), FAST);
        assert!(accepts(&mut world, team[1], "first/1", 2 * HOUR));
        world.run_until(32 * HOUR)?;
        assert!(accepts(&mut world, team[1], "sent/1", HOUR));
        assert_eq!(voters(&world, lander)[0], lander);
        let (plan, tasks) = (world.plan_id(1).ok_or("no plan")?, Vec::from_iter(Some(1..2)));
        world.command(lander, Command::Order { plan, tasks, order: order.clone() })?;
        world.run_until(39 * HOUR)?;
        keep_only(&mut world, &team);
        assert!(accepts(&mut world, team[1], "own/1", 2 * HOUR), "{order:?}");
        audited(world);
    }
    Ok(())
}

/// A lander has submitted a plan with these `keys` on drained data. The team that it is near was
/// destroyed just before, and is retired.
fn after_a_team_is_lost(keys: &str) -> Simulation {
    let plan = "name = 'sent'\n[[tasks]]\nname = 'sent/{r}'\neach = { r = '6..7' }\nkind = 'work'\n\
        inputs = ['raw/1']\nruntime = '1m'\noutput_size = '1 kB'\ndeadline = '6h'\nnear = 'rover-{r}'";
    let block = "[[submit]]\nat = '1h'\nnode = 'lander-1'\nplan = 'sent.toml'";
    let mut world = fleet().file("sent.toml", &format!("{keys}\n{plan}")).with(block).start();
    let [lander] = world.ids(["lander-1"]);
    world.connect_all(&everyone(&world), FAST);
    world.put_now(lander, "raw/1", 1_000).unwrap();
    world.run_until(HOUR - MINUTE).unwrap();
    for node in world.ids(TEAM) {
        world.inject(node, FaultKind::Destroy);
    }
    world.run_until(2 * HOUR).unwrap();
    for node in world.ids(TEAM) {
        world.command(lander, Command::RetireDestroyed(node)).unwrap();
    }
    world.wait_for(24 * HOUR, |world| world.audit().is_final("sent/7")).unwrap();
    assert!(world.node(lander).unwrap().locate("sent/7").is_some());
    world
}

/// A known issue. The landers cannot rule out that the team took the same file, and accepted other results.
#[test]
#[should_panic(expected = "it waits for the team")]
fn a_landers_plan_on_drained_data_is_accepted_though_the_team_that_it_is_near_is_lost() {
    assert!(after_a_team_is_lost("").audit().is_final("sent/7"), "it waits for the team");
}

#[test]
fn that_plan_says_that_it_is_stuck() {
    let world = after_a_team_is_lost("");
    let [lander] = world.ids(["lander-1"]);
    let state = world.node(lander).unwrap().inspect(0).plan_state(world.plan_id(0).unwrap());
    assert_eq!(state.unwrap().stuck_tasks(), [0, 1]);
}

#[test]
fn it_is_accepted_if_it_names_the_lander_as_its_home() {
    assert!(after_a_team_is_lost("home = 'lander-1'").audit().is_final("sent/7"));
}

#[test]
fn one_file_is_one_plan_in_a_cut_off_team_and_at_a_lander() -> Outcome {
    let script = submit(fleet(), "twice", "1h", "rover-7", "rover-7", 1);
    let again = "[[submit]]\nat = '1h'\nnode = 'lander-1'\nplan = 'twice.toml'";
    let mut world = script.with(again).start();
    let (team, landers) = (world.ids(TEAM), world.ids(LANDERS));
    world.connect_all(&team, FAST);
    world.connect_all(&landers, FAST);
    assert!(accepts(&mut world, team[1], "twice/1", 2 * HOUR));
    world.connect_all(&everyone(&world), FAST);
    world.run_for(HOUR)?;
    assert_eq!(world.node(landers[0]).unwrap().inspect(0).headers().len(), 1);
    audited(world);
    Ok(())
}

#[test]
fn a_fleet_without_the_keys_takes_its_teams_from_the_forecast() {
    let pairs = [(1, 2), (1, 3), (2, 3), (4, 5), (4, 6), (5, 6)];
    let rows = pairs.map(|(a, b)| format!("0,864000,rover-{a},rover-{b},{FAST}\n")).concat();
    let script = (Script::new().rovers(6, "1 GB").landers(3))
        .file("forecast.csv", &format!("start,end,a,b,rate\n{rows}"))
        .with("forecast = 'forecast.csv'");
    let mut world = submit(script, "own", "0s", "rover-5", "rover-6", 1).start();
    let team = world.ids(["rover-4", "rover-5", "rover-6"]);
    world.connect_all(&team, FAST);
    assert!(accepts(&mut world, team[2], "own/1", HOUR));
    audited(world);
}

/// Each loss comes at dusk, so no member is left that could vouch for its own disk.
fn outlasts_losses_and_nights(home: &str, near: &str) -> Outcome {
    const NIGHT: Millis = 10 * HOUR;
    let mut world = submit(fleet().silence("20h"), "p", "0s", home, near, 5).start();
    let [home, near] = world.ids([home, near]);
    let mut living = world.ids(TEAM).into_iter().chain(world.ids(LANDERS)).collect::<Vec<_>>();
    world.connect_all(&living, FAST);
    for round in 1..=4 {
        assert!(accepts(&mut world, near, &format!("p/{round}"), 3 * HOUR), "loss {round}");
        let members = voters(&world, home);
        let lost = *members.iter().find(|&&node| node != home && node != near).unwrap();
        if round == 2 {
            world.inject(lost, FaultKind::Wipe { lasting: NIGHT });
        } else {
            world.inject(lost, FaultKind::Destroy);
            living.retain(|&node| node != lost);
        }
        for night in 0..2 {
            for (k, &node) in (0..).zip(&living).filter(|(_, it)| night > 0 || **it != lost) {
                world.inject(node, FaultKind::Crash { lasting: NIGHT + k * 7 * MINUTE });
            }
            world.run_for(24 * HOUR)?;
            assert!(open_term(&world, home).is_some(), "loss {round}");
        }
        assert!(voters(&world, home).iter().all(|node| living.contains(node)), "loss {round}");
        assert_eq!(world.audit().unrepaired(), [], "loss {round}");
        world.declare_repaired();
    }
    assert!(accepts(&mut world, near, "p/5", 3 * HOUR));
    audited(world);
    Ok(())
}

#[test]
fn a_teams_own_plan_outlasts_loss_after_loss_among_nodes_that_restart_every_night() -> Outcome {
    outlasts_losses_and_nights("rover-8", "rover-8")
}

#[test]
fn so_does_a_landers_plan_that_is_near_a_team() -> Outcome {
    outlasts_losses_and_nights("lander-1", "rover-8")
}

#[test]
fn so_does_a_plan_of_the_whole_fleet() -> Outcome {
    outlasts_losses_and_nights("lander-1", "lander-1")
}
