//! Held tasks whose duties have yet to be brought up to date.
//!
//! A node can hold millions, and one plan, input or corrected estimate can change them all. It would
//! answer nobody while it went through them at once. A duty that has ended never waits here.

use std::ops::Range;

use rangemap::RangeSet;

use crate::ids::{PlanId, TaskId};
use crate::io::SizeLimits;

/// Fewer than this never wait, so that a job or a small plan is not held up behind a huge one.
const FEW_TASKS: usize = 64;

#[derive(Debug, Default)]
pub struct Arrears {
    waiting: RangeSet<TaskId>,
    reviewed: u32,
}

impl Arrears {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether these tasks must wait for a later step. They are then kept for it. Each is reviewed with
    /// all `outputs` of its process.
    pub fn defer(
        &mut self,
        plan: PlanId,
        tasks: Range<u32>,
        outputs: usize,
        limits: &SizeLimits,
    ) -> bool {
        let must_wait = self.reviewed >= limits.step_tasks && tasks.len() >= FEW_TASKS;
        match must_wait {
            true => self.waiting.insert(TaskId::range(plan, tasks)),
            false => self.reviewed = self.reviewed.saturating_add((tasks.len() * outputs) as u32),
        }
        must_wait
    }

    /// The next tasks to review, while this step has room for more.
    pub fn next(&mut self, limits: &SizeLimits) -> Option<(PlanId, Range<u32>)> {
        let room = limits.step_tasks.checked_sub(self.reviewed).filter(|&room| room > 0)?;
        let Range { start, end } = self.waiting.first()?.clone();
        crate::cover!("a review of tasks takes several steps");
        let tasks = start.index..end.index.min(start.index + room);
        self.waiting.remove(TaskId::range(start.plan, tasks.clone()));
        Some((start.plan, tasks))
    }

    /// Tells whether any tasks still wait.
    pub fn end_step(&mut self) -> bool {
        self.reviewed = 0;
        !self.is_empty()
    }
}
