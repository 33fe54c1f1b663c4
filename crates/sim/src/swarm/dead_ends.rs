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
        for (id, node) in linked.iter().filter_map(|&id| Some((id, world.node(id)?))) {
            let inspector = node.inspect(0);
            for (&task, verdict @ Verdict { at, by, wait, .. }) in &self.0 {
                let Some((report, cell)) = inspector.task(task).zip(node.ledger().task(task))
                else {
                    continue;
                };
                if report.stage >= Stage::Saved
                    && !verdict.is_excused(world)
                    && !verdict.is_ahead_of(world, task, cell)
                {
                    let reporter = &world.scenario().fleet.node(*by).name;
                    return Err(Failure::Revived(format!(
                        "at {at} ms {reporter} said that {} needs {wait:?}, but at {} ms it is {cell:?}",
                        report.name,
                        world.now(),
                    )));
                }
            }
            for (place, submission) in world.scenario().submissions.iter().enumerate() {
                let Some(plan) = plan_id(world, linked, place) else { continue };
                let cells = node.ledger().tasks(plan, 0..submission.plan.task_count());
                let open = cells.filter(|(_, cell)| !cell.is_over()).flat_map(|(tasks, _)| tasks);
                for task in open.map(|index| TaskId { plan, index }) {
                    if inspector.task(task).is_some_and(|it| it.stage == Stage::Failed) {
                        self.0.entry(task).or_insert_with(|| Verdict {
                            at: world.now(),
                            by: id,
                            wait: inspector.wait(task),
                            kind: submission.plan.block(task.index).kind.clone(),
                        });
                    }
                }
            }
        }
        Ok(())
    }
}
