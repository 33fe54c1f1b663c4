//! Telling a token that waits in the wrong place where its lead input is. A holder that has the
//! input takes no notice, and one that lacks it hands the token to the site.

mod bids;

use std::ops::Range;

use super::PlansMut;
use crate::ids::PlanId;
use crate::ledger::shard::BATCH_TASKS;

/// How many tasks after one with a wrong hint are guessed to belong at the same site.
const GUESSED_TASKS: u32 = 512;

impl PlansMut<'_> {
    /// Has claims looked for among those of these tasks that are stranded.
    pub fn note_stranded(&mut self, plan: PlanId, tasks: Range<u32>) {
        let cells = self.cx.ledger.tasks(plan, tasks).filter(|(_, cell)| cell.sites.is_stranded());
        for (tasks, _) in cells {
            let known = self.plans.get_mut(&plan);
            if let Some(it) = known {
                it.bare_batches.insert(tasks.start / BATCH_TASKS);
            }
        }
    }

    /// Says that the lead input was made here. The tasks that follow under the same wrong hint
    /// will most likely find theirs here too.
    pub(super) fn announce_birthplace(&mut self, id: PlanId, tasks: Range<u32>) {
        if !self.cx.announce_site(id, tasks.clone(), true) {
            return;
        }
        let plan = &self.plans[&id].plan;
        if let Some(hint) = plan.near(tasks.start).filter(|&hint| hint != self.cx.me) {
            let limit = plan.block(tasks.start).tasks.end.min(tasks.end + GUESSED_TASKS);
            let end = (tasks.end..limit).find(|&task| plan.near(task) != Some(hint));
            self.cx.announce_site(id, tasks.end..end.unwrap_or(limit), false);
        }
    }
}
