//! What a node has seen never changes a plan's first witnesses, and so never its id.

mod teams;

use corvid_core::ids::{NodeId, PlanId};
use corvid_core::io::{Command, Refusal, Reply};
use corvid_core::plan::Plan;
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, Outcome};

const TEAM: [&str; 4] = ["rover-4", "rover-5", "rover-6", "rover-7"];

/// A linked fleet, an hour old. The nodes that are `lost` never meet another.
fn fleet(lost: &[&str]) -> Simulation {
    fleet_with(&[], lost)
}

/// The same, with a forecast that makes a team of `rover-4` and these.
fn fleet_with(mates: &[&str], lost: &[&str]) -> Simulation {
    let rows = mates.iter().map(|peer| format!("0,864000,rover-4,{peer},{FAST}\n"));
    let plan = "name = 'p'\n[[tasks]]\nname = 'out'\nkind = 'work'\ninputs = []\nruntime = '1m'\n\
        output_size = '1 kB'\ndeadline = '2d'\nnear = 'rover-4'\n\
        [[tasks]]\nname = 'more'\nkind = 'work'\ninputs = []\nruntime = '1m'\n\
        output_size = '1 kB'\ndeadline = '2d'\nnear = 'rover-7'";
    // The scenario only parses the plan. Tests submit it themselves.
    let mut world = (Script::new().rovers(8, "1 GB").landers(3))
        .file("forecast.csv", &format!("start,end,a,b,rate\n{}", String::from_iter(rows)))
        .file("p.toml", plan)
        .with("forecast = 'forecast.csv'\n[[submit]]\nat = '9d'\nnode = 'rover-4'\nplan = 'p.toml'")
        .start();
    let fleet = &world.scenario().fleet;
    let living = Vec::from_iter(fleet.ids().filter(|&id| !lost.contains(&&*fleet.node(id).name)));
    world.connect_all(&living, FAST);
    world.run_for(HOUR).unwrap();
    world
}

fn submit(
    world: &mut Simulation,
    node: NodeId,
    witnesses: &[NodeId],
) -> Result<(PlanId, Vec<String>), Refusal> {
    let mut def = world.scenario().submissions[0].plan.def().clone();
    def.witnesses = witnesses.into();
    match world.command(node, Command::Submit(def))? {
        Reply::Submitted { plan, warnings, .. } => Ok((plan, warnings)),
        other => panic!("{other:?}"),
    }
}

/// The nodes in the line with which a warning or a refusal ends.
fn witnesses_in(world: &Simulation, text: &str) -> Vec<NodeId> {
    let (_, line) = text.split_once("witnesses = ").expect(text);
    line.split('"').skip(1).step_by(2).map(|name| world.ids([name])[0]).collect()
}

/// The witnesses that the node offers in place of some that are retired, two of which it retires.
pub fn advised(world: &mut Simulation, node: NodeId, named: [&str; 4]) -> Vec<NodeId> {
    let named = world.ids(named);
    for &lost in &named[..2] {
        world.command(node, Command::Retire(lost)).unwrap();
    }
    let mut def = world.scenario().submissions[0].plan.def().clone();
    def.witnesses = named.into();
    def.blocks[0].name.insert_str(0, "new/");
    let refusal = world.command(node, Command::Submit(def)).unwrap_err().to_string();
    witnesses_in(world, &refusal)
}

fn witnesses_of_redo(world: &Simulation, node: NodeId, named: &[NodeId]) -> Vec<NodeId> {
    let mut def = world.scenario().submissions[0].plan.def().clone();
    def.witnesses = named.into();
    let plan = Plan::new(def, &world.scenario().fleet).unwrap();
    world.node(node).unwrap().inspect(0).witnesses_of_redo(&plan)
}

fn is_accepted(world: &Simulation) -> bool {
    let mut nodes = world.scenario().fleet.ids().filter_map(|id| world.node(id));
    nodes.any(|node| node.inspect(0).choose("out", None).is_ok_and(|out| !out.provisional()))
}

fn accepts(world: &mut Simulation) -> bool {
    world.wait_for(HOUR, is_accepted).unwrap()
}

#[test]
fn one_file_is_one_plan_on_both_sides_of_a_cut_and_the_team_accepts_it_alone() -> Outcome {
    let mut world = fleet_with(&TEAM[1..], &[]);
    let ([rover, lander], all) =
        (world.ids(["rover-4", "lander-1"]), Vec::from_iter(world.scenario().fleet.ids()));
    world.cut_all(&all);
    world.connect_all(&world.ids(TEAM), FAST);
    let (team_s, warnings) = submit(&mut world, rover, &[])?;
    assert_eq!(submit(&mut world, lander, &[])?.0, team_s);
    assert_eq!(warnings, [""; 0]);
    assert!(accepts(&mut world));
    Ok(())
}

#[test]
fn a_team_that_names_its_witnesses_accepts_alone() -> Outcome {
    let mut world = fleet(&[]);
    let team = world.ids(TEAM);
    world.cut_all(&Vec::from_iter(world.scenario().fleet.ids()));
    world.connect_all(&team, FAST);
    assert_eq!(submit(&mut world, team[0], &team)?.1, [""; 0]);
    assert!(accepts(&mut world));
    Ok(())
}

#[test]
fn a_rover_whose_neighbours_have_just_died_still_has_its_plan_accepted() -> Outcome {
    for mates in [&[], &TEAM[1..]] {
        let mut world = fleet_with(mates, &[]);
        let [home, first, second, _] = world.ids(TEAM);
        for node in [first, second] {
            world.inject(node, FaultKind::Destroy);
        }
        world.run_for(MINUTE)?;
        submit(&mut world, home, &[])?;
        assert!(accepts(&mut world));
    }
    Ok(())
}

#[test]
fn witnesses_that_can_never_open_a_term_are_refused_with_a_line_that_works() -> Outcome {
    for (lost, is_named) in [(["rover-1", "rover-2"], true), (["lander-2", "lander-3"], false)] {
        let mut world = fleet(&lost);
        let ([home, rover], lost) = (world.ids(["lander-1", "rover-3"]), world.ids(lost));
        for node in lost {
            world.command(home, Command::Retire(node))?;
        }
        let named = if is_named { vec![lost[0], lost[1], rover, home] } else { Vec::new() };
        let refusal = submit(&mut world, home, &named).unwrap_err().to_string();
        let advised = witnesses_in(&world, &refusal);
        let of_redo = witnesses_of_redo(&world, home, &named);
        assert_eq!(of_redo, if is_named { &[][..] } else { &advised });
        submit(&mut world, home, &advised)?;
        assert!(accepts(&mut world));
    }
    Ok(())
}

#[test]
fn the_plans_of_a_team_that_is_lost_whole_are_refused_and_redone_with_other_witnesses() -> Outcome {
    let mut world = fleet_with(&TEAM[1..], &[]);
    let [home] = world.ids(["lander-1"]);
    for node in world.ids(TEAM) {
        world.inject(node, FaultKind::Destroy);
        world.command(home, Command::Retire(node))?;
    }
    let refusal = submit(&mut world, home, &[]).unwrap_err().to_string();
    let advised = witnesses_in(&world, &refusal);
    assert_eq!(witnesses_of_redo(&world, home, &[]), advised);
    submit(&mut world, home, &advised)?;
    assert!(accepts(&mut world));
    Ok(())
}

#[test]
fn witnesses_that_have_opened_a_term_outlast_the_retirement_of_two() -> Outcome {
    let mut world = fleet(&[]);
    let [home, first, second] = world.ids(["lander-1", "lander-2", "lander-3"]);
    for node in [first, second] {
        world.inject(node, FaultKind::Destroy);
        world.command(home, Command::Retire(node))?;
        world.run_for(HOUR)?;
    }
    submit(&mut world, home, &[])?;
    assert!(accepts(&mut world));
    Ok(())
}

/// As in seed 1000750159. The second loss comes two days after the first, before any plan.
#[test]
fn rovers_open_the_default_panel_whose_only_lander_they_never_met() -> Outcome {
    let plan = "name = 'p'\n[[tasks]]\nname = 't'\nkind = 'work'\nruntime = '1s'\n\
                output_size = '1 kB'\ndeadline = '1h'";
    let submit = "[[submit]]\nat = '50h'\nnode = 'rover-2'\nplan = 'p.toml'";
    for is_retired in [true, false] {
        let script = Script::new().rovers(6, "1 GB").landers(1).file("p.toml", plan);
        let mut world = script.with(submit).start();
        let [first, lander] = world.ids(["rover-1", "lander-1"]);
        let rovers = Vec::from_iter(world.scenario().fleet.ids().filter(|&it| it != lander));
        world.inject(lander, FaultKind::Destroy);
        world.connect_all(&rovers, FAST);
        world.run_for(HOUR)?;
        if is_retired {
            world.command(first, Command::Retire(lander))?;
        }
        world.run_until(48 * HOUR)?;
        world.inject(first, FaultKind::Destroy);
        world.run_until(56 * HOUR)?;
        assert!(world.audit().is_final("t"), "retired: {is_retired}");
    }
    Ok(())
}
