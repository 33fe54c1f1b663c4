//! Held tasks that have yet to be put on the agenda.
//!
//! A node can be given millions at once, and would answer nobody while it queued them all.

use std::collections::VecDeque;
use std::ops::Range;

use crate::ids::PlanId;

/// About so many tasks are queued in one step, which takes a few hundredths of a second.
const TASKS_A_STEP: usize = 200_000;
/// Fewer than this never wait, so that a small plan is not held up behind a huge one.
const FEW_TASKS: usize = 64;

#[derive(Debug, Default)]
pub struct Arrears {
    waiting: VecDeque<(PlanId, Range<u32>)>,
    queued: usize,
}

impl Arrears {
    /// Whether these tasks must wait for a later step. They are then kept for it.
    pub fn defer(&mut self, plan: PlanId, tasks: Range<u32>) -> bool {
        let must_wait = self.queued >= TASKS_A_STEP && tasks.len() >= FEW_TASKS;
        match must_wait {
            true => self.waiting.push_back((plan, tasks)),
            false => self.queued += tasks.len(),
        }
        must_wait
    }

    /// The next tasks to queue, while this step has room for more.
    pub fn next(&mut self) -> Option<(PlanId, Range<u32>)> {
        (self.queued < TASKS_A_STEP).then(|| self.waiting.pop_front())?
    }

    /// Tells whether any tasks still wait.
    pub fn end_step(&mut self) -> bool {
        self.queued = 0;
        !self.waiting.is_empty()
    }
}
