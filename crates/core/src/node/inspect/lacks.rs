//! The inputs that a waiting task may still lack.

use super::why::SEARCHED_INPUTS;
use super::{Inspector, Trail};
use crate::ids::{NodeId, PlanId, TaskId};
use crate::ledger::task::TaskCell;
use crate::node::context::Stage;

/// An input that is not on this node. The task's holder may have it all the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lack {
    pub name: String,
    /// That of the task which makes it. Raw data has none.
    pub stage: Option<Stage>,
    /// Whether this node has heard that it exists.
    pub exists: bool,
    /// Where it was made or seen, or else where it is expected.
    pub place: Option<NodeId>,
}

impl Inspector<'_> {
    /// How many inputs are not on this node, and the `most` that are furthest from existing.
    pub fn lacks(&self, task: TaskId, most: usize) -> (usize, Vec<Lack>) {
        let lead = self.node.plans[&task.plan].plan.block(task.index).lead;
        let seen_on = self.cell(task).and_then(|cell| cell.sites.lead_seen_on());
        let absent = self
            .inputs(task)
            .filter(|(_, it)| self.node.lookup().input_copy(task.plan, it).is_err());
        let mut lacks = Vec::from_iter(absent.map(|(position, name)| {
            let Some(maker) = self.supplier(task.plan, &name) else {
                let place = seen_on.filter(|_| position == lead);
                return Lack { name, stage: None, exists: place.is_some(), place };
            };
            let (cell, stage) = (self.cell(maker), self.stage(maker));
            let holder = cell.and_then(TaskCell::holder).filter(|_| stage == Stage::Waiting);
            let place = holder.or_else(|| Some(self.best_run(maker)?.0.start.node));
            Lack { name, stage: Some(stage), exists: stage >= Stage::Local, place }
        }));
        lacks.sort_by_key(|lack| (!lack.stage.is_some_and(Stage::is_stopped), lack.exists));
        let count = lacks.len();
        lacks.truncate(most);
        for lack in lacks.iter_mut().filter(|lack| lack.stage.is_none() && !lack.exists) {
            if let Some(Trail::Raw { expected_on }) = self.trail(&lack.name) {
                lack.place = expected_on;
            }
        }
        (count, lacks)
    }

    /// The task that makes an input of that plan. Of other plans' tasks, the one that has come furthest.
    pub(super) fn supplier(&self, plan: PlanId, name: &str) -> Option<TaskId> {
        let progress = |&task: &TaskId| {
            let stage = self.stage(task);
            (!stage.is_stopped() && stage != Stage::Skipped, stage != Stage::Failing, stage)
        };
        let others = || self.node.plans.producers(name).max_by_key(progress);
        self.node.plans.own_producer(plan, name).or_else(others)
    }

    /// A task's inputs with their positions, leaving out those that will never exist.
    pub fn inputs(&self, task: TaskId) -> impl Iterator<Item = (u32, String)> + Clone {
        let known = &self.node.plans[&task.plan];
        let count = known.plan.block(task.index).input_count.min(SEARCHED_INPUTS);
        let real = (0..count).filter(move |&position| !known.is_void(task.index, position));
        real.map(move |position| (position, known.plan.input(task.index, position)))
    }
}
