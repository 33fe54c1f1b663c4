//! Which released results a revision makes again.
//!
//! No node can tell that such a result is deleted everywhere. Making it again ends its readers' hold on it,
//! so that is done only if nothing holds it and all that it is made of can be had. Any other is read as it
//! is, and a [search](crate::node::seeking) shows if it is lost.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::{PlanId, TaskId};
use crate::node::inspect::Inspector;
use crate::plan::Health;

impl Inspector<'_> {
    /// The tasks of these plans that are [`Health::Gone`] or [`Health::Lost`].
    pub(super) fn gone_of(&self, plans: &BTreeSet<PlanId>) -> Vec<(TaskId, Health)> {
        let plans = plans.iter().take_while(|_| !self.node.storage.releases().known.is_empty());
        let plans = Vec::from_iter(plans.filter_map(|&id| Some((id, self.plan(id)?))));
        let (mut gone, mut lost) = (BTreeMap::new(), Vec::new());
        for &(id, plan) in &plans {
            for (tasks, block) in plan.by_block(0..plan.task_count()) {
                let can_run = !self.chances.may_strand(block);
                for task in tasks.map(|index| TaskId { plan: id, index }) {
                    let name = plan.name(task.index);
                    if self.may_be_deleted(&name) {
                        gone.extend(can_run.then_some((task, plan)));
                        lost.extend(self.node.lookup().is_nowhere(&name).then_some(task));
                    }
                }
            }
        }
        let lacks = |name: &String| {
            self.may_be_deleted(name)
                && !self.is_void(name)
                && !self.node.plans.producers(name).any(|it| gone.contains_key(&it))
        };
        let lacking = gone.iter().filter(|(task, plan)| plan.inputs(task.index).iter().any(lacks));
        let mut lacking = Vec::from_iter(lacking.map(|(&task, _)| task));
        while let Some(task) = lacking.pop() {
            let name = gone.remove(&task).map(|plan| plan.name(task.index));
            let Some(name) = name.filter(|it| !self.is_void(it)) else { continue };
            for &(id, plan) in &plans {
                plan.consumers(&name, |readers, _| {
                    lacking.extend(readers.map(|index| TaskId { plan: id, index }));
                });
            }
        }
        let gone = gone.into_keys().map(|task| (task, Health::Gone));
        gone.chain(lost.into_iter().map(|task| (task, Health::Lost))).collect()
    }

    fn may_be_deleted(&self, name: &str) -> bool {
        let is_held = || self.node.plans.is_open_input(&self.node.cx, name, |_| true);
        self.is_released(name)
            && self.copies(name).iter().all(|it| it.released)
            && (self.node.lookup().is_nowhere(name) || !is_held())
    }
}
