//! In a large fleet, a node takes the plans that its own tasks and copies depend on.

use super::PlansMut;
use crate::ids::{NameKey, PlanId};
use crate::node::directory::Known;
use crate::node::names::maker;

impl PlansMut<'_> {
    /// Takes the plans that make the inputs of one whose tokens are here. Only their tokens tell
    /// that an input is skipped, and will never come.
    pub fn follow_suppliers(&mut self, id: PlanId) {
        let known = self.plans.get_mut(&id).filter(|_| self.cx.sync.is_scoped());
        let Some(known) = known.filter(|it| !it.follows_suppliers && !it.open_batches.is_empty())
        else {
            return;
        };
        known.follows_suppliers = true;
        let reader = &self.plans[&id].plan;
        for other in self.plans.makers_under(reader.inputs_outline().prefixes()) {
            if !self.cx.sync.takes_plan(other) && reader.may_read_from(&self.plans[&other].plan) {
                self.cx.sync.take_plan(other);
            }
        }
    }

    /// The same when a definition comes, which may be after its own tokens or its readers'.
    pub fn follow_around(&mut self, id: PlanId) {
        let supplies = |(_, reader): (_, &Known)| {
            reader.follows_suppliers && reader.plan.may_read_from(&self.plans[&id].plan)
        };
        if self.cx.sync.takes_plan(id) || self.plans.open().any(supplies) {
            self.cx.sync.take_plan(id);
            self.follow_suppliers(id);
        }
    }

    /// Takes the plans that give this name another source than a copy here has.
    pub fn follow_rivals(&mut self, name: NameKey) {
        if !self.cx.sync.is_scoped() {
            return;
        }
        for place in self.storage.shelf().usable(name) {
            let item = self.storage.shelf().item(place);
            let rivals = self.plans.producers(&item.name).filter(|&task| Some(task) != maker(item));
            for task in rivals {
                self.cx.sync.take_plan(task.plan);
            }
        }
    }
}
