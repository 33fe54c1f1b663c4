//! The names that have yet to be [voided](crate::node::plans).
//!
//! One seal can void millions, and a node would answer nobody while it went through them. To get to them
//! some steps later is no different from hearing of the seal or the skip later.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use rangemap::RangeSet;

use crate::ids::{PlanId, TaskId};
use crate::io::SizeLimits;
use crate::plan::Bookmark;

/// So many never wait, so that a small plan is not held up behind a huge one.
const FEW_NAMES: usize = 64;

#[derive(Debug)]
pub enum Backlog {
    /// The plan's inputs under these sealed prefixes.
    Inputs(PlanId, BTreeSet<String>, Bookmark),
    /// The outputs of these tasks, if they are still skipped, for one plan or for all.
    Outputs(RangeSet<TaskId>, Option<PlanId>),
}

#[derive(Debug, Default)]
pub struct Voiding {
    /// They take turns.
    pub backlogs: VecDeque<Backlog>,
    /// In this step.
    pub names: usize,
}

impl Voiding {
    /// How many more names may be voided at once.
    pub fn room(&self, limits: &SizeLimits) -> usize {
        (limits.step_tasks as usize).saturating_sub(self.names).max(FEW_NAMES)
    }

    pub fn is_spent(&self, limits: &SizeLimits) -> bool {
        self.names >= limits.step_tasks as usize
    }

    /// Gives those of these skipped tasks whose outputs are voided now, and keeps the others.
    pub fn share_of(
        &mut self,
        (plan, tasks): (PlanId, Range<u32>),
        only: Option<PlanId>,
        limits: &SizeLimits,
    ) -> Range<u32> {
        let room =
            if self.is_spent(limits) && tasks.len() > FEW_NAMES { 0 } else { self.room(limits) };
        let cut = tasks.start + tasks.len().min(room) as u32;
        self.names += (cut - tasks.start) as usize;
        if cut < tasks.end {
            self.keep_outputs(TaskId::range(plan, cut..tasks.end), only);
        }
        tasks.start..cut
    }

    fn keep_outputs(&mut self, tasks: Range<TaskId>, only: Option<PlanId>) {
        let alike = self.backlogs.iter_mut().find_map(|backlog| match backlog {
            Backlog::Outputs(kept, of) if *of == only => Some(kept),
            _ => None,
        });
        match alike {
            Some(kept) => kept.insert(tasks),
            None => self.backlogs.push_back(Backlog::Outputs([tasks].into_iter().collect(), only)),
        }
    }
}
