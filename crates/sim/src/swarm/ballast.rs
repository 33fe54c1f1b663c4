//! Work that cannot go on and state in bulk, far above the small limits, and a probe that must pass them.

use std::ops::Range;

use corvid_core::fleet::Fleet;
use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::plan::DEFAULT_PRIORITY;
use corvid_core::time::{HOUR, MINUTE, Millis};
use corvid_formats::{Scenario, Source, parse_plan};

use super::case::Dice;
use super::fleet::STEADY;
use super::{Failure, run_safely, wait_until_awake, whims};
use crate::bytes::{answer, blob};
use crate::{Simulation, Whim};

/// Twenty times the names that a node with small limits asks for at once.
const ABSENT_NAMES: u32 = 640;
const STARVED_TASKS: u32 = 8;
const STUCK_TASKS: u32 = 80;
const SMALL_PLANS: u32 = 40;
const PINS: u32 = 2_000;
/// A window that only turned would need ten hours.
const PATIENCE: Millis = 30 * MINUTE;

fn submit(fleet: &Fleet, name: &str, tasks: u32, keys: &str) -> Command {
    let text = format!(
        "name = '{name}'\n[[tasks]]\nname = '{name}/{{i}}'\neach = {{ i = '1..{tasks}' }}\n\
         kind = '{STEADY}'\nruntime = '2s'\noutput_size = '100 B'\ndeadline = '1h'\n{keys}\n"
    );
    let plan = parse_plan(&Source::new("ballast.toml", &text), fleet).expect("the plan is valid");
    Command::Submit(plan.def().clone())
}

fn absent(folder: &str, count: u32) -> Vec<String> {
    (1..=count).map(|number| format!("absent/{folder}/{number}")).collect()
}

fn has_slots(fleet: &Fleet, node: NodeId) -> bool {
    fleet.node(node).slots > 0
}

/// Gives each worker tasks whose inputs never come, and tasks that wait for a node outside the `group`.
pub fn draw(dice: &mut Dice, scenario: &Scenario, group: &[NodeId], healed: Millis) -> Vec<Whim> {
    let fleet = &scenario.fleet;
    let (present, dark): (Vec<_>, Vec<_>) =
        fleet.ids().filter(|&it| has_slots(fleet, it)).partition(|it| group.contains(it));
    let mut commands = Vec::new();
    for &node in &present {
        let name = &fleet.node(node).name;
        let (at, each) = (dice.moment(&(0..healed)), ABSENT_NAMES / STARVED_TASKS);
        // A task asks for nothing until it has its lead input.
        for lead in (1..=STARVED_TASKS).map(|number| format!("lead/{name}/{number}")) {
            let blob = blob(answer(&lead, []), 1_000);
            commands.push((at, node, whims::put(lead, blob, DEFAULT_PRIORITY)));
        }
        let keys = format!(
            "inputs = ['lead/{name}/{{i}}', 'absent/{name}/{{i}}/{{1..{each}}}']\n\
             nodes = ['{name}']\npriority = 9"
        );
        commands.push((at, node, submit(fleet, &format!("starved-{name}"), STARVED_TASKS, &keys)));
        if !dark.is_empty() {
            let hosts = [name, &fleet.node(dice.pick(&dark)).name];
            let keys = format!("verify = true\nnodes = {hosts:?}\npriority = 9");
            commands.push((
                healed,
                node,
                submit(fleet, &format!("stuck-{name}"), STUCK_TASKS, &keys),
            ));
        }
    }
    let (at, node) = (dice.moment(&(0..healed)), dice.pick(group));
    for number in 0..SMALL_PLANS {
        let keys = format!("inputs = ['absent/small/{number}']");
        commands.push((at, node, submit(fleet, &format!("small-{number}"), 1, &keys)));
    }
    let pins = Command::Pin { node: dice.pick(group), names: absent("pin", PINS), keep: true };
    commands.push((dice.moment(&(0..healed)), dice.pick(group), pins));
    let whim =
        |(at, node, command)| Whim { during: at..at + HOUR, node, command, submission: None };
    commands.into_iter().map(whim).collect()
}

/// Puts each raw item again on its maker, within its storm.
pub fn put_twice<'a>(
    dice: &mut Dice,
    scenario: &Scenario,
    storms: impl Iterator<Item = &'a Range<Millis>>,
) -> Vec<Whim> {
    let mut whims = Vec::new();
    for storm in storms {
        let items = scenario.fleet.ids().flat_map(|node| scenario.production.items(node));
        for item in items.filter(|it| storm.contains(&it.at)) {
            let during = dice.moment(&(item.at..storm.end)).max(item.at)..storm.end;
            let blob = blob(answer(&item.name, []), item.size);
            let command = whims::put(item.name, blob, item.priority);
            whims.push(Whim { during, node: item.node, command, submission: None });
        }
    }
    whims
}

/// The `group` has finished what it can. A fetch and a task of less priority than the ballast must soon
/// get data that another member has.
pub fn probe(world: &mut Simulation, dice: &mut Dice, group: &[NodeId]) -> Result<(), Failure> {
    let fleet = world.scenario().fleet.clone();
    let members = Vec::from_iter(group.iter().copied().filter(|&it| !fleet.is_relay(it)));
    let workers = Vec::from_iter(members.iter().copied().filter(|&it| has_slots(&fleet, it)));
    if workers.is_empty() || members.len() < 2 {
        return Ok(());
    }
    let asker = dice.pick(&workers);
    let holder = dice.pick(&Vec::from_iter(members.into_iter().filter(|&it| it != asker)));
    let name = &fleet.node(asker).name;
    let refused = |refusal| Failure::Stuck(format!("the probe was refused: {refusal}"));

    wait_until_awake(world, group)?;
    world.command(asker, Command::Fetch(absent("fetch", ABSENT_NAMES))).map_err(refused)?;
    // Each has a pack of its own, or the fetch would bring the input.
    for item in ["probed/fetch", "probed/input"] {
        world.put_now(holder, item, 1_000).map_err(refused)?;
        world.command(holder, Command::Flush).map_err(refused)?;
    }
    let keys = format!("inputs = ['probed/input']\nnodes = ['{name}']\npriority = 3");
    let plan = submit(&fleet, "probe", 1, &keys);
    world.command(asker, plan.clone()).map_err(refused)?;
    // A crash can swallow what was not yet answered, and a client then repeats it.
    run_safely(world, world.now() + MINUTE)?;
    wait_until_awake(world, group)?;
    for item in ["probed/fetch", "probed/input"] {
        if world.node(holder).is_some_and(|node| node.locate(item).is_none()) {
            world.put_now(holder, item, 1_000).map_err(refused)?;
        }
    }
    if world.node(asker).is_some_and(|node| node.inspect(0).plans_named("probe").is_empty()) {
        world.command(asker, plan).map_err(refused)?;
    }

    let end = world.now() + PATIENCE;
    for (item, is_fetched) in [("probed/fetch", true), ("probe/1", false)] {
        while world.node(asker).is_none_or(|node| node.locate(item).is_none()) {
            if world.now() >= end {
                let holder = &fleet.node(holder).name;
                return Err(Failure::Stuck(format!(
                    "beside ballast, {name} lacks {item}, though {holder} has the data"
                )));
            }
            // A client asks again, since a restart forgets its fetch.
            if is_fetched && world.is_awake(asker) {
                world.command(asker, Command::Fetch(vec![item.into()])).map_err(refused)?;
            }
            run_safely(world, world.now() + MINUTE)?;
        }
    }
    Ok(())
}
