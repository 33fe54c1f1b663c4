//! A finished run in the words of a node's API, for the console to show. Unlike a node's answers,
//! it is what really happened, and its size does not grow with the number of tasks.

mod fleet;
mod plans;

use std::collections::BTreeMap;

use corvid_api::{Flag, History, NodeStatus, PlanStatus, Side, State, Unsaved};
use corvid_core::ids::NodeId;
use corvid_core::time::Millis;
use corvid_formats::Scenario;
use corvid_formats::scenario::FaultKind;
use serde::Serialize;

pub(crate) use self::fleet::usable_contacts;
use crate::auditor::Auditor;
use crate::report::Cause;
use crate::tasks::Task;

const MOST_FLAGS: usize = 1_000;

#[derive(Clone, Debug, Serialize)]
pub struct Chronicle {
    pub end_s: f64,
    pub plans: Vec<PlanRecord>,
    pub nodes: Vec<NodeStatus>,
    /// When each node that was destroyed was, by its name.
    pub destroyed_s: BTreeMap<String, f64>,
    pub timeline: FleetTimeline,
    pub unsaved: Unsaved,
    pub flags: Vec<Flag>,
}

#[derive(Clone, Debug, Serialize)]
pub struct PlanRecord {
    pub status: PlanStatus,
    pub on_time: usize,
    pub history: History,
    /// The first few of each block and cause.
    pub late: Vec<LateTask>,
}

#[derive(Clone, Debug, Serialize)]
pub struct LateTask {
    #[serde(flatten)]
    pub task: corvid_api::Task,
    pub cause: Cause,
    pub ran_on: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct FleetTimeline {
    pub since_s: f64,
    pub lanes: Vec<FleetLane>,
}

#[derive(Clone, Debug, Serialize)]
pub struct FleetLane {
    /// The node's contacts with landers and archives.
    #[serde(flatten)]
    pub lane: corvid_api::Lane,
    pub with_rovers: Vec<[f64; 2]>,
}

impl Auditor {
    /// Call at the end of the run. Each stored byte stands for `data_scale` bytes.
    pub fn chronicle(&self, scenario: &Scenario, data_scale: u64) -> Chronicle {
        let (nodes, timeline, unsaved) = self.fleet_at_the_end(scenario, data_scale);
        let flagged = self.tasks.all().filter(|&task| self.accepted.is_flagged(task));
        let faults = scenario.faults.iter();
        let destroyed = faults.filter(|it| it.kind == FaultKind::Destroy && it.at <= self.end);
        Chronicle {
            end_s: seconds(self.end),
            plans: self.plan_records(),
            nodes,
            destroyed_s: destroyed.map(|it| (self.node_name(it.node), seconds(it.at))).collect(),
            timeline,
            unsaved,
            flags: flagged.take(MOST_FLAGS).map(|task| self.flag(task)).collect(),
        }
    }

    fn flag(&self, task: Task) -> Flag {
        let accepted = self.accepted.accepted(task);
        let sides = self.accepted.outputs(task).map(|(run, hash, pack)| Side {
            node: self.node_name(run.start.node),
            plan: Some(task.plan.to_string()),
            run: Some(run.to_string()),
            hash: Some(hash.to_string()),
            state: match self.copies.of(pack).and_then(|copies| copies.doubled_at) {
                _ if accepted == Some(hash) => State::Accepted,
                Some(_) => State::Saved,
                None => State::Local,
            },
            refused: accepted.is_some_and(|accepted| accepted != hash),
        });
        Flag {
            name: self.tasks.name(task),
            plan: Some(task.plan.to_string()),
            sides: sides.collect(),
        }
    }

    fn node_name(&self, node: NodeId) -> String {
        self.fleet.node(node).name.clone()
    }
}

fn seconds(at: Millis) -> f64 {
    at as f64 / 1e3
}
