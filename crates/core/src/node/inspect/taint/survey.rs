//! Noting what the filed plans read, before the first revision is traced.
//!
//! A plan of rows takes a tenth of a second and 15 MB to read. So each is let go at once, and the trace
//! reads again only those that a revision bears on.

use std::sync::Arc;

use super::Taint;
use super::outdating::Outdating;
use crate::ids::PlanId;
use crate::node::inspect::Inspector;

/// A turn ends once it has read so many tasks. A plan counts for at least a fiftieth of that.
const TASKS_A_TURN: u32 = 100_000;

pub struct Survey {
    rest: Vec<PlanId>,
    noted: Outdating,
}

impl Survey {
    pub fn is_over(&self) -> bool {
        self.rest.is_empty()
    }

    /// What the next trace starts from.
    pub fn into_taint(self) -> Taint {
        Taint { outdating: Arc::new(self.noted).into(), ..Taint::default() }
    }
}

impl Taint {
    pub fn is_surveyed(&self) -> bool {
        self.outdating().has_begun
    }
}

impl Inspector<'_> {
    /// One that is needed, if a trace from `taint` would otherwise read all filed plans at once.
    pub fn survey_for(&self, taint: &Taint) -> Option<Survey> {
        let plans = &self.node.plans;
        let is_needed = plans.has_revisions() && !taint.is_surveyed();
        is_needed.then(|| {
            let mut noted = Outdating::default();
            noted.has_begun = true;
            Survey { rest: plans.filed.ids().copied().collect(), noted }
        })
    }

    /// Takes one turn.
    pub fn survey(&self, mut survey: Survey) -> Survey {
        let mut tasks = 0;
        while tasks < TASKS_A_TURN
            && let Some(id) = survey.rest.pop()
        {
            let Some(known) = self.node.plans.filed.read(id) else { continue };
            tasks += known.plan.task_count().max(TASKS_A_TURN / 50);
            // The revisions stay new to the trace, which follows them to all that they touch.
            if known.plan.def().revision().is_none() {
                survey.noted.cover(id, &known.plan);
            }
        }
        survey
    }
}
