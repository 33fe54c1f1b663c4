//! Letting a node settle a difference between its own runs, if no other node can run the task.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::ids::{NodeId, PlanId, TaskId};
use crate::ledger::BatchId;
use crate::ledger::task::{Marks, TaskCell};
use crate::node::access::AcceptanceMut;
use crate::node::plans::Known;

impl AcceptanceMut<'_> {
    /// The mark is for good. So it is left to the run's node and the plan's minters, since a
    /// bystander's fleet file may be older than the plan.
    pub(super) fn mark_sole_hosts(&mut self, plan: PlanId, tasks: Range<u32>) {
        let (me, mut marks) = (self.cx.me, Vec::new());
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
            let Some(run) = cell.run_without_arbiter() else { continue };
            let Some(known) = self.plans.get(&plan) else { return };
            if run.start.node == me || known.minters().any(|it| it == me) {
                let tasks = tasks.map(|index| TaskId { plan, index });
                let tied = tasks.filter(|&task| self.is_sole_host(run.start.node, known, task));
                marks.extend(tied.map(|task| (task, run)));
            }
        }
        for (task, run) in marks {
            self.cx.ledger.add_to_task(task, TaskCell::run(run, 0, Marks::SOLE_HOST));
        }
    }

    /// Hosts drop out with no change of a task.
    pub(super) fn review_sole_hosts(&mut self) {
        let mut open = Vec::new();
        for (plan, known) in self.plans.open_in_turn(self.cx.mission_time()) {
            for &number in &known.open_batches {
                let tasks = BatchId { plan, number }.tasks();
                open.push((plan, tasks.start..tasks.end.min(known.header.tasks)));
            }
        }
        for (plan, tasks) in open {
            self.mark_sole_hosts(plan, tasks);
        }
    }

    /// Whether every other host lacks the program, by its last word, or a disk that holds the inputs.
    fn is_sole_host(&self, node: NodeId, known: &Known, task: TaskId) -> bool {
        let (fleet, block) = (&self.cx.fleet, known.plan.block(task.index));
        let sizes: BTreeMap<_, _> = (known.real_inputs(task.index))
            .filter_map(|(name, _)| self.lookup().input_copy(task.plan, &name).ok())
            .map(|place| self.storage.shelf().item(place).blob)
            .map(|blob| (blob.hash, blob.size))
            .collect();
        let input_bytes: u64 = sizes.values().sum();
        let is_able = |host| {
            let mut troubles = self.cx.ledger.troubles(host).into_iter().flat_map(|it| &it.value);
            input_bytes <= fleet.node(host).storage_bytes
                && !troubles.any(|it| it.is_lack_of_program() && it.kind == block.kind_in(fleet))
        };
        self.cx.hosts(block.demand(fleet)).filter(|&host| host == node || is_able(host)).eq([node])
    }
}
