//! Recounting what a node keeps counted and indexed, so that a slip shows where it is made.

use crate::node::Node;
use crate::node::plans::Known;
use crate::recount::Outcome;

impl Node {
    /// Describes a counter or an index that is out of line with what it stands for. Call it after
    /// [`Self::poll`]. It goes through all that is in memory, so it is for tests.
    pub fn check_invariants(&self) -> Outcome {
        if !self.cx.signals.is_empty() || self.storage.shelf().has_name_changes() {
            return Err(format!("ended a step with signals undelivered: {:?}", self.cx.signals));
        }
        self.cx.ledger.check_invariants()?;
        self.storage.shelf().check_invariants()?;
        self.storage.check_custody(&self.cx)?;
        let tasks =
            |(&plan, known): (_, &Known)| self.work.agenda().within(plan, 0..known.header.tasks);
        let duties: Vec<_> = self.plans.iter().flat_map(tasks).collect();
        self.work.check_lanes(&duties)?;
        duties.iter().try_for_each(|&(task, duty)| {
            self.work.check_duty(&self.storage, &self.plans, task, duty)
        })
    }
}
