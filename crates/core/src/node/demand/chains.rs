//! The held tasks that wait for the result of one other task, and so are *steps* of a chain.
//!
//! A step is *queued* if the task before it is ready, running or queued on this node. It then waits
//! for nothing but slots, so it is sold with the chain's head as if it were ready.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;

use crate::ids::TaskId;
use crate::policy::LaneId;
use crate::time::Millis;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    pub before: TaskId,
    pub lane: LaneId,
    pub work: Millis,
}

/// What a held task is to a chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Front {
    Ready(LaneId),
    Running,
    Blocked,
}

#[derive(Debug, Default)]
pub struct Chains {
    /// Each with whether it is queued.
    steps: BTreeMap<TaskId, (Step, bool)>,
    /// Each step, behind the task before it.
    links: BTreeSet<(TaskId, u32)>,
    queued_work: BTreeMap<LaneId, Millis>,
    /// The steps that wait for a task which is not on this node's agenda.
    pub left_behind: BTreeSet<TaskId>,
    /// The ready tasks that have steps behind them, each with its place in `line`.
    heads: BTreeMap<TaskId, (LaneId, u64)>,
    /// The heads of each lane, in the order in which they became so.
    line: BTreeMap<(LaneId, u64), TaskId>,
    turns: u64,
    /// The tasks whose duties have been set since they were last filed here. In the midst of a node's
    /// step a task has ended and the next is not yet ready, which would unqueue all the rest.
    stale: RangeSet<TaskId>,
}

impl Chains {
    pub fn mark_stale(&mut self, task: TaskId) {
        self.stale.insert(TaskId::range(task.plan, task.alone()));
    }

    pub fn mark_all_stale(&mut self, run: Range<TaskId>) {
        self.stale.insert(run);
    }

    pub fn is_stale(&self) -> bool {
        !self.stale.is_empty()
    }

    pub fn next_stale(&mut self) -> Option<TaskId> {
        let task = self.stale.first()?.start;
        self.stale.remove(TaskId::range(task.plan, task.alone()));
        Some(task)
    }

    pub fn step(&self, task: TaskId) -> Option<Step> {
        self.steps.get(&task).map(|&(step, _)| step)
    }

    pub fn steps(&self) -> impl Iterator<Item = (TaskId, Step)> {
        self.steps.iter().map(|(&task, &(step, _))| (task, step))
    }

    pub fn is_queued(&self, task: TaskId) -> bool {
        self.steps.get(&task).is_some_and(|&(_, is_queued)| is_queued)
    }

    pub fn is_head(&self, task: TaskId) -> bool {
        self.heads.contains_key(&task)
    }

    /// The heads of a lane, from the one that has waited longest.
    pub fn heads(&self, lane: LaneId) -> impl Iterator<Item = TaskId> {
        self.line.range((lane, 0)..=(lane, u64::MAX)).map(|(_, &task)| task)
    }

    pub fn queued_work(&self, lane: LaneId) -> Millis {
        self.queued_work.get(&lane).copied().unwrap_or(0)
    }

    /// The steps that wait for this task.
    pub fn after(&self, task: TaskId) -> impl Iterator<Item = TaskId> {
        let links = self.links.range((task, 0)..=(task, u32::MAX));
        links.map(move |&(_, index)| TaskId { index, ..task })
    }

    /// Files a task anew, and brings the steps behind it in line.
    pub fn file(
        &mut self,
        task: TaskId,
        step: Option<Step>,
        front: impl Fn(TaskId) -> Option<Front>,
    ) {
        let old = self.step(task);
        if old != step {
            self.set_queued(task, false);
            if let Some(old) = old {
                self.steps.remove(&task);
                self.links.remove(&(old.before, task.index));
                self.left_behind.remove(&task);
            }
            if let Some(step) = step {
                self.steps.insert(task, (step, false));
                self.links.insert((step.before, task.index));
            }
        }
        for task in old.or(step).map(|it| it.before).into_iter().chain([task]) {
            self.file_head(task, &front);
        }
        let mut unsettled = Vec::from_iter(self.after(task).chain(step.map(|_| task)));
        while let Some(task) = unsettled.pop() {
            // One that has just become ready is yet to be filed, and the steps behind it stay queued.
            if front(task) != Some(Front::Blocked) {
                continue;
            }
            let before = self.steps[&task].0.before;
            let front = front(before);
            let is_queued = front.is_some_and(|it| it != Front::Blocked) || self.is_queued(before);
            if self.set_queued(task, is_queued) {
                unsettled.extend(self.after(task));
            }
            match front {
                None => self.left_behind.insert(task),
                Some(_) => self.left_behind.remove(&task),
            };
        }
    }

    fn file_head(&mut self, task: TaskId, front: impl Fn(TaskId) -> Option<Front>) {
        let lane = match self.after(task).next().and_then(|_| front(task)) {
            Some(Front::Ready(lane)) => Some(lane),
            _ => None,
        };
        if lane == self.heads.get(&task).map(|&(lane, _)| lane) {
            return;
        }
        if let Some(place) = self.heads.remove(&task) {
            self.line.remove(&place);
        }
        if let Some(lane) = lane {
            self.turns += 1;
            self.heads.insert(task, (lane, self.turns));
            self.line.insert((lane, self.turns), task);
        }
    }

    /// Tells whether that is a change.
    fn set_queued(&mut self, task: TaskId, is_queued: bool) -> bool {
        let step = self.steps.get_mut(&task).filter(|(_, was)| *was != is_queued);
        let Some((Step { lane, work, .. }, was)) = step else { return false };
        *was = is_queued;
        let sum = self.queued_work.entry(*lane).or_default();
        *sum = if is_queued { *sum + *work } else { *sum - *work };
        if *sum == 0 {
            self.queued_work.remove(lane);
        }
        true
    }
}
