//! Which released or lost results a revision makes again.
//!
//! No node can tell that such a result is deleted everywhere. Making it again ends its readers' hold on it,
//! so that is done only if nothing holds it and all that it is made of can be had. Any other is read as it
//! is, and a [search](crate::node::seeking) shows if it is lost. All that is built on it is replaced too, so
//! one of another plan is also left as it is if an accepted result among those could not be made again.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use crate::ids::{PlanId, TaskId};
use crate::node::inspect::Inspector;
use crate::plan::{Health, Plan};

impl Inspector<'_> {
    /// The tasks of these plans that are [`Health::Gone`], [`Health::Lost`] or [`Health::Irreplaceable`].
    /// A lost one that cannot be made again counts as broken.
    pub(super) fn gone_of(&self, plans: &BTreeSet<PlanId>, file: &Plan) -> Vec<(TaskId, Health)> {
        let is_any_gone = self.may_any_be_gone();
        let plans = plans.iter().take_while(|_| is_any_gone);
        let plans = Vec::from_iter(plans.filter_map(|&id| Some((id, self.plan(id)?))));
        let (mut gone, mut lost) = (BTreeMap::new(), Vec::new());
        for &(id, plan) in &plans {
            for (tasks, block) in plan.by_block(0..plan.task_count()) {
                let can_run = !self.chances.may_strand(block);
                for task in tasks.map(|index| TaskId { plan: id, index }) {
                    let name = plan.name(task.index);
                    if self.is_deleted(&name, Self::is_taken_for_released) {
                        gone.extend(can_run.then_some((task, plan)));
                        lost.extend(self.node.lookup().is_nowhere(&name).then_some(task));
                    }
                }
            }
        }
        // A mere doubt replaces nothing, but it does spare what could then not be made again.
        let lacks = |name: &String| {
            self.is_deleted(name, Self::may_be_released)
                && !self.is_void(name)
                && !self.node.plans.producers(name).any(|it| gone.contains_key(&it))
        };
        let (mut lacking, mut relied_on) = (Vec::new(), BTreeSet::new());
        let mut irreplaceable = BTreeSet::new();
        for &(id, plan) in &plans {
            let tasks = (0..plan.task_count()).filter(|&it| plan.inputs(it).iter().any(lacks));
            lacking.extend(tasks.map(|index| TaskId { plan: id, index }));
        }
        while let Some(task) = lacking.pop() {
            if self.node.cx.ledger.task(task).is_none_or(|it| it.closed && !it.is_replaced()) {
                irreplaceable.insert(task);
                lacking.extend(self.built_on(task, &mut relied_on).into_iter().filter(|it| {
                    gone.get(it)
                        .is_some_and(|plan| file.producer(&plan.plain_name(it.index)).is_none())
                }));
            }
            let name = gone.remove(&task).map(|plan| plan.name(task.index));
            let Some(name) = name.filter(|it| !self.is_void(it)) else { continue };
            for &(id, plan) in &plans {
                plan.consumers(&name, |readers, _| {
                    lacking.extend(readers.map(|index| TaskId { plan: id, index }));
                });
            }
        }
        let health = |task| if gone.contains_key(&task) { Health::Lost } else { Health::Broken };
        let lost = lost.into_iter().map(|task| (task, health(task)));
        irreplaceable.retain(|task| {
            let name = self.plan(task.plan).map(|it| it.name(task.index));
            name.is_some_and(|name| !self.is_deleted(&name, Self::is_taken_for_released))
        });
        let irreplaceable = irreplaceable.into_iter().map(|task| (task, Health::Irreplaceable));
        irreplaceable.chain(gone.keys().map(|&task| (task, Health::Gone))).chain(lost).collect()
    }

    fn may_any_be_gone(&self) -> bool {
        !self.node.storage.releases().known.is_empty()
            || !self.node.lookup().names_nowhere().is_empty()
    }

    /// The plans beyond those `known` that could make deleted inputs of the reader again.
    pub(super) fn makers_of_deleted_inputs(
        &self,
        reader: &Plan,
        known: &BTreeSet<PlanId>,
        can_be_had: &mut FxHashMap<String, bool>,
    ) -> BTreeSet<PlanId> {
        let (plans, mut makers) = (&self.node.plans, BTreeSet::new());
        let others = || plans.makers_under(reader.inputs_outline().prefixes());
        if !self.may_any_be_gone() || others().iter().all(|id| known.contains(id)) {
            return makers;
        }
        for input in (0..reader.task_count()).flat_map(|task| reader.inputs(task)) {
            let is_news = |id: &PlanId| !known.contains(id) && !makers.contains(id);
            if let Some(maker) = plans.producer_of(&input).map(|it| it.plan).filter(is_news)
                && self.is_deleted(&input, Self::is_taken_for_released)
                && self.can_be_had(input, can_be_had)
            {
                makers.insert(maker);
            }
        }
        makers
    }

    /// Whether the name is not deleted, or can be made of such. `known` remembers the answers.
    fn can_be_had(&self, name: String, known: &mut FxHashMap<String, bool>) -> bool {
        let mut path = vec![(name.clone(), vec![name])];
        while let Some((_, inputs)) = path.last_mut() {
            let Some(input) = inputs.pop() else {
                path.pop();
                continue;
            };
            let is_there =
                || !self.is_deleted(&input, Self::may_be_released) || self.is_void(&input);
            let maker = self.node.plans.producer_of(&input).filter(|_| !known.contains_key(&input));
            if known.get(&input).copied().unwrap_or_else(is_there) {
                known.insert(input, true);
            } else if let Some((task, plan)) = maker.and_then(|it| Some((it, self.plan(it.plan)?)))
            {
                known.insert(input.clone(), true);
                path.push((input, plan.inputs(task.index)));
            } else {
                known.extend(path.into_iter().map(|(name, _)| (name, false)));
                return false;
            }
        }
        true
    }

    /// The tasks on which this one is built, at any depth, but for those that were `seen` before.
    fn built_on(&self, task: TaskId, seen: &mut BTreeSet<TaskId>) -> Vec<TaskId> {
        let (mut open, mut found) = (vec![task], Vec::new());
        while let Some(task) = open.pop() {
            for input in self.plan(task.plan).into_iter().flat_map(|it| it.inputs(task.index)) {
                for maker in self.node.plans.producers(&input).filter(|&it| seen.insert(it)) {
                    open.push(maker);
                    found.push(maker);
                }
            }
        }
        found
    }

    /// Whether no node has it, or it `is_released` and nothing keeps its last copies.
    fn is_deleted(&self, name: &str, is_released: fn(&Self, &str) -> bool) -> bool {
        self.node.lookup().is_nowhere(name)
            || is_released(self, name)
                && self.copies(name).iter().all(|it| it.released)
                && !self.node.plans.is_open_input(&self.node.cx, name)
    }
}
