//! Which of some equally urgent tasks a node should run itself.
//!
//! What it leaves for later may yet be handed to a peer, and a link carries more of that work the
//! fewer bytes it needs. So the node first runs the work that would cost the most to move.

use std::cmp::Reverse;

use crate::ids::TaskId;
use crate::node::demand::TaskSet;
use crate::node::work::WorkMut;

/// The most blocks that are compared for one free slot.
const MOST_BLOCKS: usize = 8;

impl WorkMut<'_> {
    /// Of one lane's `ready` tasks. Plans keep their order, and so do tasks that cost about the same.
    pub(in crate::node::work) fn costliest_to_move(&self, ready: &TaskSet) -> Option<TaskId> {
        let first = ready.first()?;
        let plan = &self.plans[&first.plan].plan;
        let of_next_block = |task: &TaskId| {
            let index = plan.block(task.index).tasks.end;
            ready.from(TaskId { index, ..first }).next().filter(|it| it.plan == first.plan)
        };
        if of_next_block(&first).is_none() {
            return Some(first);
        }
        let firsts = std::iter::successors(Some(first), of_next_block).take(MOST_BLOCKS);
        firsts.min_by_key(|&task| Reverse(self.bytes_to_move(task).and_then(u64::checked_ilog2)))
    }

    /// The task's share of its lead input, which other tasks of its block may read too.
    fn bytes_to_move(&self, task: TaskId) -> Option<u64> {
        let plan = &self.plans[&task.plan].plan;
        let block = plan.block(task.index);
        let lead = (block.input_count > 0).then(|| plan.input(task.index, block.lead))?;
        let mut readers = 0;
        plan.consumers(&lead, |tasks, _| {
            readers += if block.tasks.contains(&tasks.start) { tasks.len() as u64 } else { 0 };
        });
        Some(self.lookup().locate(&lead)?.0.blob.size / readers.max(1))
    }
}
