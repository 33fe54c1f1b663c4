//! A task that is reported as failed must not finish. The swarm never orders a retry.

use std::collections::BTreeMap;

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::node::inspect::{Stage, Wait};
use corvid_core::time::{MINUTE, Millis};

use super::Failure;
use super::progress::plan_id;
use crate::Simulation;

/// The nodes are asked this often. By the first time, each has heard what the others knew.
pub const LOOK_EVERY: Millis = 10 * MINUTE;

/// What nodes have reported since they were linked. Before that, a node cannot know what others
/// are running.
#[derive(Default)]
pub struct DeadEnds(BTreeMap<TaskId, (Millis, NodeId, Wait)>);

impl DeadEnds {
    /// When the latest was first reported.
    pub fn latest(&self) -> Option<Millis> {
        self.0.values().map(|&(at, ..)| at).max()
    }

    pub fn look(&mut self, world: &Simulation, linked: &[NodeId]) -> Result<(), Failure> {
        for (id, node) in linked.iter().filter_map(|&id| Some((id, world.node(id)?))) {
            let inspector = node.inspect(0);
            for (&task, (at, reporter, wait)) in &self.0 {
                let Some(report) = inspector.task(task) else { continue };
                // By the manual, such a node's failures are excused.
                let is_excused = matches!(wait, Wait::Retry(failed) if failed.iter().any(|&it| world.was_unfit(it)));
                if report.stage >= Stage::Saved && !is_excused {
                    let reporter = &world.scenario().fleet.node(*reporter).name;
                    return Err(Failure::Revived(format!(
                        "at {at} ms {reporter} said that {} needs {wait:?}, but at {} ms it is {:?}",
                        report.name,
                        world.now(),
                        node.ledger().task(task),
                    )));
                }
            }
            for (place, submission) in world.scenario().submissions.iter().enumerate() {
                let Some(plan) = plan_id(world, linked, place) else { continue };
                let cells = node.ledger().tasks(plan, 0..submission.plan.task_count());
                let open = cells.filter(|(_, cell)| !cell.is_over()).flat_map(|(tasks, _)| tasks);
                for task in open.map(|index| TaskId { plan, index }) {
                    if inspector.task(task).is_some_and(|it| it.stage == Stage::Failed) {
                        let report = || (world.now(), id, inspector.wait(task));
                        self.0.entry(task).or_insert_with(report);
                    }
                }
            }
        }
        Ok(())
    }
}
