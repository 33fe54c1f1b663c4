//! What is needed to find the data that a plan's ranges leave out.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use super::Inspector;
use crate::ids::{NameKey, PlanId, TaskId};
use crate::ledger::decrees::Seal;
use crate::ledger::runs::Shared;
use crate::node::context::Stage;
use crate::pack::Extent;
use crate::plan::Plan;

/// How a folder stands of which a plan reads single files.
#[derive(Clone, Copy, Debug)]
pub enum Folder {
    Here(Extent),
    /// It is a result that this node is to get.
    Coming,
    Elsewhere,
    /// It has yet to be made, never will be, or is no folder.
    None,
}

impl Inspector<'_> {
    /// Every seal over an input of the plan is among these.
    pub fn seals_around(&self, plan: &Plan) -> Vec<Shared<Seal>> {
        let prefixes = self.node.names.seals().around(plan.inputs_outline());
        let seals = prefixes.iter().filter_map(|it| self.node.cx.ledger.seal(NameKey::of(it)));
        seals.cloned().collect()
    }

    pub fn folder(&self, plan: PlanId, name: &str) -> Folder {
        if let Ok(dataset) = self.choose_provisional(name) {
            let is_folder = dataset.item.blob.tree;
            return if is_folder { Folder::Here(dataset.extent) } else { Folder::None };
        }
        let is_gathered_here = |task: TaskId| {
            let known = &self.node.plans[&task.plan];
            known.header.homes.contains(&self.node.cx.me)
                && !known.plan.block(task.index).is_on_request()
        };
        match self.node.plans.supplier(plan, name).map(|task| (task, self.stage(task))) {
            Some((task, Stage::Local | Stage::Saved | Stage::Accepted)) => {
                if is_gathered_here(task) { Folder::Coming } else { Folder::Elsewhere }
            }
            Some((_, Stage::Unknown)) => Folder::Elsewhere,
            None if !self.is_void(name) => Folder::Elsewhere,
            _ => Folder::None,
        }
    }

    /// The plan as it was first submitted, if this is a revision.
    pub fn revised_by(&self, id: PlanId) -> Option<PlanId> {
        Some(self.node.plans.first_of(id)).filter(|&first| first != id)
    }

    /// The plan, and those of its tasks that are neither replaced nor cancelled before their acceptance.
    pub fn reading_tasks(&self, id: PlanId) -> Option<(Arc<Plan>, Vec<Range<u32>>)> {
        let plan = self.plan(id)?.clone();
        let (all, mut idle) = (0..plan.task_count(), self.replaced(id));
        let cells = self.node.cx.ledger.tasks(id, all.clone());
        let stopped = cells.filter(|(tasks, it)| !tasks.is_empty() && it.cancelled() && !it.closed);
        idle.extend(stopped.map(|(tasks, _)| tasks));
        Some((plan, idle.gaps(&all).collect()))
    }

    /// Those in memory come first, and then the filed ones from the latest back.
    pub fn plan_ids(&self) -> Vec<PlanId> {
        let plans = &self.node.plans;
        let filed = Vec::from_iter(plans.filed.stalled().chain(plans.filed.since(0)));
        let all = plans.in_memory().map(|(&id, _)| id).chain(filed.into_iter().rev());
        let mut seen = BTreeSet::new();
        all.filter(|&id| seen.insert(id)).collect()
    }
}
