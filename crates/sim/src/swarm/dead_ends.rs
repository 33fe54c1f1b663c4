//! A task that any node has called failed is never accepted without a retry, and none stays
//! failing among enough witnesses.

use std::collections::BTreeMap;

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::node::inspect::{Stage, Wait};
use corvid_core::time::{MINUTE, Millis};

use super::Failure;
use super::progress::plan_id;
use crate::Simulation;

/// The nodes are asked this often. A failure stays on a node's disk, so it is seen after a storm.
pub const LOOK_EVERY: Millis = 10 * MINUTE;

/// What nodes have reported, linked or not.
#[derive(Default)]
pub struct DeadEnds {
    failed: BTreeMap<TaskId, Verdict>,
    /// A task that was failing on a linked node at the last look.
    failing: Option<String>,
}

/// The first report that a task has failed after so many retries.
struct Verdict {
    at: Millis,
    by: NodeId,
    wait: Wait,
    retries: u32,
}

impl DeadEnds {
    /// When the latest was first reported.
    pub fn latest(&self) -> Option<Millis> {
        self.failed.values().map(|verdict| verdict.at).max()
    }

    pub fn check_settled(&self) -> Result<(), Failure> {
        self.failing.clone().map_or(Ok(()), |what| Err(Failure::Stuck(what)))
    }

    pub fn look(&mut self, world: &Simulation, linked: &[NodeId]) -> Result<(), Failure> {
        let fleet = &world.scenario().fleet;
        self.failing = None;
        for (place, submission) in world.scenario().submissions.iter().enumerate() {
            let Some(plan) = plan_id(world, linked, place) else { continue };
            for (id, node) in fleet.ids().filter_map(|id| Some((id, world.node(id)?))) {
                let inspector = node.inspect(0);
                let cells = node.ledger().tasks(plan, 0..submission.plan.task_count());
                let is_open = cells.into_iter().any(|(_, cell)| !cell.is_over());
                let is_watched = self.failed.keys().any(|task| task.plan == plan);
                let state = (is_open || is_watched).then(|| inspector.plan_state(plan)).flatten();
                let Some(state) = state.filter(|state| state.definition.is_some()) else {
                    continue;
                };
                let retries = |task| node.ledger().task(task).map_or(0, |it| it.round().number());
                for (tasks, stage) in state.stages(state.all()) {
                    if stage == Stage::Failing && linked.contains(&id) {
                        let (name, task) =
                            (&fleet.node(id).name, submission.plan.name(tasks.start));
                        let cell = node.ledger().task(TaskId { plan, index: tasks.start });
                        self.failing = Some(format!("{task} stays failing on {name}: {cell:?}"));
                    } else if stage == Stage::Failed {
                        for task in tasks.map(|index| TaskId { plan, index }) {
                            let retries = retries(task);
                            if self.failed.get(&task).is_none_or(|it| it.retries < retries) {
                                let (at, wait) = (world.now(), inspector.wait(task));
                                self.failed.insert(task, Verdict { at, by: id, wait, retries });
                            }
                        }
                    } else if stage == Stage::Accepted {
                        let mut failed = self.failed.range(TaskId::range(plan, tasks));
                        let revived = failed.find(|(task, it)| retries(**task) <= it.retries);
                        if let Some((task, Verdict { at, by, wait, .. })) = revived {
                            return Err(Failure::Revived(format!(
                                "at {at} ms {} said that {} needs {wait:?}, but {} has it as {:?}",
                                fleet.node(*by).name,
                                submission.plan.name(task.index),
                                fleet.node(id).name,
                                node.ledger().task(*task),
                            )));
                        }
                    }
                }
            }
        }
        Ok(())
    }
}
