//! What a plan's tasks took and gave, to set beside the planner's estimates.
//!
//! Each result carries its runtime, so nothing is kept for this. A sample of those here is read.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use super::{Inspector, PlanState};
use crate::ids::TaskId;
use crate::ledger::estimates::{Class, Estimate};
use crate::ledger::runs::digest_of;
use crate::node::context::Stage;

/// The results that are read for one plan, and for one class of its tasks. Runtimes that differ by
/// a third then have a mean that is good to 2%.
const MOST_SAMPLES: usize = 1024;
const MOST_OF_CLASS: usize = 256;
const MOST_CLASSES: usize = 32;

/// Accepted tasks of one kind whose estimates are alike.
pub struct Sample {
    pub accepted: u32,
    /// Spread evenly over those, and rising.
    pub tasks: Vec<u32>,
}

impl PlanState {
    /// The classes with the most accepted tasks, in the order of the plan.
    pub fn samples(&self) -> Vec<Sample> {
        let Some(plan) = &self.definition else { return Vec::new() };
        let mut classes = BTreeMap::<Class, Vec<Range<u32>>>::new();
        let accepted = self.stages(self.all()).filter(|&(_, stage)| stage == Stage::Accepted);
        for (tasks, block) in accepted.flat_map(|(tasks, _)| plan.by_block(tasks)) {
            classes.entry(Class::of(block)).or_default().push(tasks);
        }
        let most = (MOST_SAMPLES / classes.len().clamp(1, MOST_CLASSES)).min(MOST_OF_CLASS);
        let mut samples = Vec::from_iter(classes.into_values().map(|runs| Sample::of(runs, most)));
        samples.sort_by_key(|sample| Reverse(sample.accepted));
        samples.truncate(MOST_CLASSES);
        samples.sort_by_key(|sample| sample.tasks[0]);
        samples
    }
}

impl Sample {
    fn of(runs: Vec<Range<u32>>, most: usize) -> Self {
        let accepted: usize = runs.iter().map(Range::len).sum();
        let (stride, mut tasks) = (accepted.div_ceil(most), runs.into_iter().flatten());
        // A fixed place in each stride could fall on the same value of a variable every time.
        let pick = |start: usize| {
            let length = stride.min(accepted - start);
            let place = digest_of(&start) as usize % length;
            let task = tasks.nth(place);
            (length - place).checked_sub(2).map(|rest| tasks.nth(rest));
            task
        };
        Self {
            accepted: accepted as u32,
            tasks: (0..accepted).step_by(stride).filter_map(pick).collect(),
        }
    }
}

impl Inspector<'_> {
    /// What the accepted run of a task took and gave, if its result is here and tells.
    pub fn measured(&self, task: TaskId, name: &str) -> Option<Estimate> {
        self.copies(name).iter().find_map(|copy| {
            let lineage = copy.item.lineage().filter(|it| it.task == task && !copy.refused)?;
            let runtime = lineage.runtime?.ratio().round() as u64;
            Some(Estimate { runtime, output_bytes: self.node.cx.full_size(copy.item.blob.size) })
        })
    }
}
