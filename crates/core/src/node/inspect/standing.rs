//! Finding repeats of a standing plan by name.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::Inspector;
use crate::ids::PlanId;
use crate::io::Refusal;
use crate::node::directory::Chain;
use crate::plan::Plan;

/// The repeats that a name stands for. They may not have been made yet.
pub struct NamedRepeats {
    pub numbers: RangeInclusive<u32>,
    /// The repeat that is under way, or the last before it that was made.
    pub current: (PlanId, Arc<Plan>),
    /// Those of the named repeats that have been made.
    pub made: Vec<PlanId>,
    pub are_all_made: bool,
    /// The standing plan has neither ended nor been stopped.
    pub is_going: bool,
}

impl Inspector<'_> {
    /// The standing plans that will read the name, or under the prefix, in a repeat yet to be made.
    pub fn later_readers(&self, text: &str) -> Vec<String> {
        let reads =
            if text.ends_with('/') { Plan::is_read_later_under } else { Plan::is_read_later };
        let readers = self.node.plans.later_readers(&self.node.cx, text, reads);
        readers.map(|repeat| repeat.name.clone()).collect()
    }

    /// The plan itself, unless it is a repeat that has given way to one that reads other results.
    pub fn as_remade(&self, id: PlanId) -> PlanId {
        self.node.plans.as_remade(id)
    }

    /// Refuses to tell which repeat of this standing plan is under way by a clock that is in doubt.
    pub fn check_current_repeat(&self, name: &str) -> Result<(), Refusal> {
        self.node.cx.check_clock(&format!("name the first repeat that you mean, as in {name}-N.."))
    }

    /// What a name stands for in each standing plan that it fits. The id of a repeat and `..` mean
    /// that repeat and all later ones.
    pub fn named_repeats(&self, name: &str) -> Vec<NamedRepeats> {
        let by_id = name.strip_suffix("..").and_then(PlanId::parse);
        let now = self.node.cx.mission_time();
        let named = |chain: &Chain| {
            let from_id = || chain.plans(0..=u32::MAX).find(|&(_, plan)| Some(plan) == by_id);
            let numbers = chain.latest.1.numbers_named(name, chain.number_at(now));
            let numbers = numbers.or_else(|| Some(from_id()?.0..=u32::MAX))?;
            let made = chain.plans(numbers.clone()).map(|(_, plan)| plan).collect();
            let current = self.node.plans.current_repeat(&self.node.cx, chain);
            let is_going = chain.is_going(&self.node.cx);
            let current = (current, self.plan(current)?.clone());
            let mut named = numbers.clone().take_while(|&it| chain.latest.1.has(it));
            let are_all_made = named.all(|it| chain.plans(it..=it).next().is_some());
            Some(NamedRepeats { numbers, current, made, are_all_made, is_going })
        };
        self.node.plans.standing.chains().filter_map(named).collect()
    }
}
