//! A task that is reported as failed must not finish. The swarm never orders a retry.

use std::collections::BTreeMap;

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::ledger::runs::Lattice;
use corvid_core::ledger::task::TaskCell;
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
pub struct DeadEnds(BTreeMap<TaskId, Verdict>);

/// The first report that a task has failed.
struct Verdict {
    at: Millis,
    by: NodeId,
    wait: Wait,
    kind: String,
}

impl Verdict {
    /// By the manual, the failures of a node that is found to be at fault are excused. Those that
    /// it excused before the last look were known to the reporter, and did not count.
    fn is_excused(&self, world: &Simulation) -> bool {
        let is_at_fault = |&node: &NodeId| {
            world.last_unfit(node, &self.kind).is_some_and(|last| last + LOOK_EVERY >= self.at)
        };
        matches!(&self.wait, Wait::Retry(failed) if failed.iter().any(is_at_fault))
    }

    /// Whether the report is of this instant, and the cell holds nothing that its reporter lacks.
    /// A task with one of two runs reads `saved` until the news of its last failure comes.
    fn is_ahead_of(&self, world: &Simulation, task: TaskId, cell: &TaskCell) -> bool {
        let known = world.node(self.by).and_then(|node| node.ledger().task(task));
        let includes = |known: &TaskCell| {
            let mut both = known.clone();
            both.join(cell);
            !both.closed && both.runs == known.runs
        };
        self.at == world.now() && known.is_some_and(|known| includes(known))
    }
}

impl DeadEnds {
    /// When the latest was first reported.
    pub fn latest(&self) -> Option<Millis> {
        self.0.values().map(|verdict| verdict.at).max()
    }

    pub fn look(&mut self, world: &Simulation, linked: &[NodeId]) -> Result<(), Failure> {
        for (place, submission) in world.scenario().submissions.iter().enumerate() {
            let Some(plan) = plan_id(world, linked, place) else { continue };
            for (id, node) in linked.iter().filter_map(|&id| Some((id, world.node(id)?))) {
                let inspector = node.inspect(0);
                let cells = node.ledger().tasks(plan, 0..submission.plan.task_count());
                let is_open = cells.into_iter().any(|(_, cell)| !cell.is_over());
                let is_watched = self.0.keys().any(|task| task.plan == plan);
                let state = (is_open || is_watched).then(|| inspector.plan_state(plan)).flatten();
                let Some(state) = state.filter(|state| state.definition.is_some()) else {
                    continue;
                };
                for (tasks, stage) in state.stages(state.all()) {
                    if stage == Stage::Failed {
                        for task in tasks.map(|index| TaskId { plan, index }) {
                            self.0.entry(task).or_insert_with(|| Verdict {
                                at: world.now(),
                                by: id,
                                wait: inspector.wait(task),
                                kind: submission.plan.block(task.index).kind.clone(),
                            });
                        }
                    } else if stage >= Stage::Saved {
                        for (&task, verdict) in self.0.range(TaskId::range(plan, tasks)) {
                            let Some(cell) = node.ledger().task(task) else { continue };
                            if verdict.is_excused(world) || verdict.is_ahead_of(world, task, cell) {
                                continue;
                            }
                            let Verdict { at, by, wait, .. } = verdict;
                            let reporter = &world.scenario().fleet.node(*by).name;
                            return Err(Failure::Revived(format!(
                                "at {at} ms {reporter} said that {} needs {wait:?}, but at {} ms it is {cell:?}",
                                submission.plan.name(task.index),
                                world.now(),
                            )));
                        }
                    }
                }
            }
        }
        Ok(())
    }
}
