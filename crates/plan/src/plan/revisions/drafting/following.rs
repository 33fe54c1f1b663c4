//! Which tasks a revision takes along, though its file does not change them.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;

use super::Drafting;
use crate::ids::TaskId;
use crate::plan::revisions::{Health, Version};
use crate::plan::{Plan, PlanError};

impl<'p> Drafting<'p> {
    /// The tasks of other plans that read the dataset, and that are still meant to count.
    pub(super) fn readers(&self, dataset: &str) -> Vec<(TaskId, &'p Plan)> {
        let mut readers = self.versions.readers(dataset);
        readers.retain(|&(task, plan)| {
            !self.is_cancelled(task) && !self.is_former(&plan.plain_name(task.index))
        });
        readers
    }

    fn is_cancelled(&self, task: TaskId) -> bool {
        matches!(self.health(task), Some(Health::Cancelled | Health::Halted))
    }

    /// Takes along all that is built on a fresh task.
    pub(super) fn follow_fresh(&mut self) {
        while let Some(name) = self.unfollowed.pop() {
            self.file.consumers(&name, |tasks, _| tasks.for_each(|task| self.remake_own(task)));
            for version in self.versions.all(&name) {
                self.follow(&version.name);
            }
            self.unsupplied.push(name);
        }
    }

    pub(super) fn follow(&mut self, dataset: &str) {
        for (task, plan) in self.readers(dataset) {
            let written = self.versions.written(&Version::of(task, plan));
            let is_ahead =
                written.plan.def.is_timed() && self.now < self.relatives[&written.task.plan].begins;
            if is_ahead && plan.def.repeat().is_some() {
                // Its home makes it again.
            } else if is_ahead || self.health(task).is_none() {
                self.left_behind.insert(&written.plan.def.name);
            } else if self.health(task) == Some(Health::Withdrawn) {
                self.left_withdrawn.insert(&self.origin(task).def.name);
            } else {
                self.take_along(task, plan);
            }
        }
    }

    fn take_along(&mut self, task: TaskId, plan: &Plan) {
        if self.remake(plan, task.index) {
            self.followers.insert(task);
        }
    }

    /// Makes those of a fresh task's inputs again whose results are gone. An edition lies within one
    /// plan, so the open inputs through which the task gets its editions come along too, unless the
    /// revision would hold them back.
    pub(super) fn restore_inputs(&mut self, plain: &str) -> Result<(), PlanError> {
        let own = self.file.producer(plain).map(|task| (None, self.file, task));
        let other = |it: Version<'p>| (Some(it.task.plan), it.plan, it.task.index);
        let Some((id, plan, task)) = own.or_else(|| self.versions.live(plain).pop().map(other))
        else {
            return Ok(());
        };
        let written = match id {
            Some(id) => self.versions.inputs_as_written(TaskId { plan: id, index: task }, plan),
            None => plan.inputs(task),
        };
        for (input, written) in plan.inputs(task).into_iter().zip(written) {
            let with_editions = self
                .with_editions
                .entry(id)
                .or_insert_with(|| plan.with_editions().unwrap_or_default());
            let has_editions = plan.producer(&input).is_some_and(|it| with_editions.contains(&it));
            let own = self.file.producer(&written);
            for version in self.versions.live(&written) {
                let begins = self.relatives[&version.task.plan].begins.max(self.now);
                let is_in_time = self.start().is_none_or(|start| start <= begins);
                match (self.health(version.task), own) {
                    (Some(Health::Gone | Health::Lost), Some(task)) => self.restore(task, plain)?,
                    (Some(Health::Gone | Health::Lost), None) => {
                        self.take_along(version.task, version.plan)
                    }
                    (Some(Health::Open), _) if has_editions && is_in_time => {
                        self.take_along(version.task, version.plan)
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Gives up the followers for which it would have to choose one side of a fork, with all that is
    /// built on them. Returns the names of their plans.
    pub(super) fn leave_forks(&mut self) -> BTreeSet<&'p str> {
        let with_plan = |&task: &TaskId| (task, &*self.relatives[&task.plan].plan);
        let followers = self.followers.iter().map(with_plan);
        let mut open = Vec::from_iter(followers.filter(|it| self.needs_a_choice(it.1, it.0)));
        let (mut plans, mut names) = (BTreeSet::new(), FxHashSet::default());
        while let Some((task, plan)) = open.pop() {
            let plain = plan.plain_name(task.index);
            if self.is_former(&plain) || !names.insert(plain.clone()) {
                continue;
            }
            plans.insert(&*self.origin(task).def.name);
            self.fresh.remove(&plain);
            for version in self.versions.all(&plain) {
                self.followers.remove(&version.task);
                self.replaced.remove(&version.task);
                open.extend(self.readers(&version.name));
            }
        }
        plans
    }

    /// The sides of a fork can be joined only if all are copies of one task that a planner wrote, and
    /// none is cancelled or withdrawn.
    fn needs_a_choice(&self, plan: &'p Plan, task: TaskId) -> bool {
        let differ = |pair: &[Version<'p>]| {
            self.versions.written(&pair[0]).task != self.versions.written(&pair[1]).task
                || pair.iter().any(|it| {
                    self.is_cancelled(it.task) || self.health(it.task) == Some(Health::Withdrawn)
                })
        };
        let stays_forked =
            |plain: &String| !self.fresh.contains(plain) && self.versions.latest(plain).is_err();
        self.versions.live(&plan.plain_name(task.index)).windows(2).any(differ)
            || self.versions.inputs_as_written(task, plan).iter().any(stays_forked)
    }
}
