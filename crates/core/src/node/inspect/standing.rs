//! Finding repeats of a standing plan by name.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::Inspector;
use crate::ids::PlanId;
use crate::plan::Plan;

/// The repeats that a name stands for. They may not have been made yet.
pub struct NamedRepeats {
    pub numbers: RangeInclusive<u32>,
    /// The repeat that is under way, or the last before it that was made.
    pub current: (PlanId, Arc<Plan>),
    /// Those of the named repeats that have been made.
    pub made: Vec<PlanId>,
}

impl Inspector<'_> {
    /// The standing plans that will read the name, or under the prefix, in a repeat yet to be made.
    pub fn later_readers(&self, text: &str) -> Vec<String> {
        let reads =
            if text.ends_with('/') { Plan::is_read_later_under } else { Plan::is_read_later };
        let readers = self.node.plans.later_readers(&self.node.cx, text, reads);
        readers.map(|repeat| repeat.name.clone()).collect()
    }

    /// Of two standing plans with one name, the later is meant.
    pub fn named_repeats(&self, name: &str) -> Option<NamedRepeats> {
        let now = self.node.cx.mission_time();
        self.node.plans.standing().chains().into_iter().find_map(|chain| {
            let numbers = chain.latest.1.numbers_named(name, chain.number_at(now))?;
            let made = chain.plans(numbers.clone()).map(|(_, plan)| plan).collect();
            let current = chain.current(now);
            Some(NamedRepeats { numbers, current: (current, self.plan(current)?.clone()), made })
        })
    }
}
