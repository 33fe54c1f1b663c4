//! Which tasks of a plan cannot make their deadline, told before the plan is submitted.

use std::collections::BTreeMap;

use corvid_core::fleet::{Fleet, Forecast};
use corvid_core::ids::NodeId;
use corvid_core::plan::{MAX_SPAN, Plan};
use corvid_core::time::Millis;

use super::NEVER;
use super::capacity::{self, Counts};
use super::reach::Groups;
use super::walk::Walk;

/// Everything not named here is taken as free, so other tasks can be late too.
#[derive(Debug)]
pub struct Outlook {
    /// By block and obstacle.
    pub doomed: Vec<Doomed>,
    /// The deadline for which the fleet is shortest of slots, if it is short at all.
    pub overload: Option<Overload>,
}

/// Tasks of one block that are late for one reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doomed {
    pub obstacle: Obstacle,
    pub count: u32,
    pub first_task: u32,
    /// When the first task can be done, from submission. `None` if that is never, or depends on
    /// which tasks are given up.
    pub earliest: Option<Millis>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// The task and those it needs take too long one after another, even on the fastest node.
    Runtime,
    /// Data from a `near` node reaches the submitting node only after the deadline.
    LatePath,
    /// The forecast has no path from a `near` node to the submitting node.
    NoPath,
    /// The slots cannot run all that is due.
    Slots,
    /// The submitting node can neither run all that is due nor take in the outputs.
    Links,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Overload {
    pub deadline: Millis,
    /// The work due by then, over what all slots can do in that time.
    pub load: f64,
}

impl Outlook {
    /// `route` is a forecast, the submitting node and the mission time of submission. A task's
    /// first input, if no task makes it, is taken to appear at its `near` node at that time.
    pub fn of(plan: &Plan, fleet: &Fleet, route: Option<(&Forecast, NodeId, Millis)>) -> Self {
        let route =
            route.map(|(forecast, from, at)| (forecast, plan.def().home().unwrap_or(from), at));
        let paths = route.map(|(forecast, home, at)| {
            let groups =
                Groups::new(fleet.nodes.len(), &forecast.contacts, [].into_iter(), MAX_SPAN);
            (groups.arrivals(home), at)
        });
        let travel = |task, position, _: &str| match (&paths, position) {
            (Some((arrivals, at)), 0) if let Some(near) = plan.near(task) => {
                [arrivals.earliest(near, *at).map_or(NEVER, |arrival| arrival - at), 0]
            }
            _ => [0, 0],
        };
        let working = fleet.nodes.iter().filter(|node| node.slots > 0);
        let fastest = working.map(|node| node.speed).reduce(f64::max).unwrap_or(1.0);
        let run = |task, [travel, chain]: [Millis; 2]| {
            [travel, chain.saturating_add((plan.block(task).runtime as f64 / fastest) as Millis)]
        };

        let mut walk = Walk::new(plan);
        let mut doomed = BTreeMap::new();
        let mut hopeful: Counts = vec![0; plan.blocks().len()];
        for (k, block) in plan.blocks().iter().enumerate() {
            for task in block.tasks.clone() {
                let [travel, chain] = walk.times(task, travel, run);
                let travel = if block.is_on_request() { 0 } else { travel };
                let obstacle = match () {
                    () if travel == NEVER => Obstacle::NoPath,
                    () if chain > block.deadline => Obstacle::Runtime,
                    () if travel > block.deadline => Obstacle::LatePath,
                    () => {
                        hopeful[k] += 1;
                        continue;
                    }
                };
                let earliest = (travel != NEVER).then_some(travel.max(chain));
                let none_yet = Doomed { obstacle, count: 0, first_task: task, earliest };
                doomed.entry((k, obstacle)).or_insert(none_yet).count += 1;
            }
        }
        // One task may be given up for both, so only the greater of the two shortfalls is certain.
        let on_links = route.map(|route| capacity::at_home(plan.blocks(), &hopeful, fleet, route));
        let on_slots = capacity::on_slots(plan.blocks(), &hopeful, fleet);
        let (obstacle, fitting) = match on_links {
            Some(on_links) if on_links.iter().sum::<u32>() < on_slots.iter().sum() => {
                (Obstacle::Links, on_links)
            }
            _ => (Obstacle::Slots, on_slots),
        };
        for (k, block) in plan.blocks().iter().enumerate().filter(|&(k, _)| fitting[k] < hopeful[k])
        {
            let count = hopeful[k] - fitting[k];
            let first_task = block.tasks.end - count;
            doomed.insert((k, obstacle), Doomed { obstacle, count, first_task, earliest: None });
        }
        Self { doomed: doomed.into_values().collect(), overload: overload(plan, fleet) }
    }
}

fn overload(plan: &Plan, fleet: &Fleet) -> Option<Overload> {
    let mut due: BTreeMap<Millis, f64> = BTreeMap::new();
    for block in plan.blocks() {
        let runs = block.tasks.len() * if block.verify { 2 } else { 1 };
        *due.entry(block.deadline).or_default() += capacity::slot_time(block) as f64
            * runs as f64
            * f64::from(block.demand(fleet).cores());
    }
    let power = capacity::power(&fleet.nodes);
    let loads = due.into_iter().scan(0.0, |work, (deadline, more)| {
        *work += more;
        Some(Overload { deadline, load: *work / (power * deadline as f64).max(1.0) })
    });
    loads.filter(|due| due.load > 1.0).max_by(|a, b| a.load.total_cmp(&b.load))
}
