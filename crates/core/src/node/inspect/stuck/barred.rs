//! The names that no task will be able to read, though no task that makes them has stopped.

use std::collections::BTreeSet;

use super::{Bar, Obstacle};
use crate::ids::PlanId;
use crate::node::inspect::why::SEARCHED_INPUTS;
use crate::node::inspect::{Inspector, Unreadable};

impl Inspector<'_> {
    /// Of results that are at odds with another source, it has only those of the `suppliers`.
    pub(in crate::node::inspect) fn barred_names(
        &self,
        suppliers: &BTreeSet<PlanId>,
    ) -> Vec<Obstacle> {
        let refused = self.disputed_names().into_iter().chain(self.results_at_odds(suppliers));
        let nowhere = self.node.lookup().names_nowhere().into_iter().filter_map(|name| {
            Some(Obstacle { bar: self.bar_to_absent(&name)?, name: name.into() })
        });
        refused.map(|name| Obstacle { name, bar: Bar::Refused }).chain(nowhere).collect()
    }

    /// Takes a name that no node has. A plan that makes it may have come since it was sought.
    fn bar_to_absent(&self, name: &str) -> Option<Bar> {
        let (cx, plans) = (&self.node.cx, &self.node.plans);
        if plans.producer_of(name).is_some() {
            let bar = if self.is_released(name) { Bar::Deleted } else { Bar::Gone };
            plans.producers(name).all(|task| cx.is_closed(task)).then_some(bar)
        } else if plans.is_of_unmade_repeat(cx, name, true) || self.is_void(name) {
            None
        } else {
            Some(if plans.is_of_unmade_repeat(cx, name, false) { Bar::Unmade } else { Bar::Lost })
        }
    }

    fn results_at_odds(&self, suppliers: &BTreeSet<PlanId>) -> impl Iterator<Item = String> {
        // No plan with a flag is filed.
        let plans = self.node.plans.in_memory().filter(|(id, _)| suppliers.contains(id));
        let flagged = plans.flat_map(|(&id, known)| {
            let cells = self.node.cx.ledger.tasks(id, 0..known.header.tasks);
            let decided = cells.filter(|(_, cell)| cell.closed && cell.flagged());
            decided.flat_map(|(tasks, _)| tasks).map(|task| known.plan.name(task))
        });
        flagged.take(SEARCHED_INPUTS as usize).filter(|name| {
            self.node.lookup().input_copy(PlanId([0; 8]), name).err() == Some(Unreadable::Ambiguous)
        })
    }
}
