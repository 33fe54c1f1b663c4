//! The inputs that this node's short tasks lack.
//!
//! Each name is kept once, however many tasks read it, and is looked at again only when it is about
//! to be asked for. So neither memory nor the cost of asking grows with the inputs of a task.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::window::{Moment, Window};
use crate::ids::{NameKey, PlanId, TaskId};
use crate::time::Millis;

/// The inputs of a plan's tasks with one priority and deadline are a group of the [`Window`].
pub type Rank = (Reverse<u8>, Millis, PlanId);

/// One place where a name is an input, from which it can be spelt.
#[derive(Clone, Copy, Debug)]
pub struct Reader {
    pub task: TaskId,
    pub position: u32,
}

#[derive(Debug, Default)]
pub struct Missing {
    /// The tasks whose inputs have been gone through.
    noted: BTreeSet<TaskId>,
    /// Raw data, and results that exist. Some may have arrived, or lost their readers.
    askable: BTreeMap<NameKey, Reader>,
    /// Results that do not exist yet, by the task that makes each.
    unmade: BTreeMap<TaskId, (NameKey, Reader)>,
    /// The askable names that the window has yet to be told of, each with a task that reads it.
    ungrouped: Vec<(NameKey, TaskId)>,
    window: Window<Rank>,
}

impl Missing {
    /// Forgets the tasks that are no longer short, and gives new ones, from each rank in turn.
    pub fn unnoted(
        &mut self,
        short: &BTreeSet<TaskId>,
        most: usize,
        rank: impl Fn(TaskId) -> Rank,
    ) -> Vec<TaskId> {
        for task in Vec::from_iter(self.noted.difference(short).copied()) {
            self.noted.remove(&task);
        }
        if short.is_empty() {
            *self = Self::default();
        }
        let (mut counts, mut tasks) = (BTreeMap::<_, usize>::new(), Vec::new());
        for &task in short.difference(&self.noted) {
            let rank = rank(task);
            let count = counts.entry(rank).or_default();
            *count += 1;
            tasks.extend((*count <= most).then_some((*count, rank, task)));
        }
        tasks.sort_unstable();
        tasks.into_iter().take(most).map(|(.., task)| task).collect()
    }

    pub fn note(&mut self, task: TaskId) {
        self.noted.insert(task);
    }

    pub fn forget(&mut self, plan: PlanId, tasks: Range<u32>) {
        self.noted.extract_if(TaskId::range(plan, tasks), |_| true).for_each(drop);
    }

    /// `maker` is the task that has yet to make the name, if there is one.
    pub fn add(&mut self, name: NameKey, reader: Reader, maker: Option<TaskId>) {
        match maker {
            Some(maker) => _ = self.unmade.insert(maker, (name, reader)),
            None => {
                self.askable.insert(name, reader);
                self.ungrouped.push((name, reader.task));
            }
        }
    }

    /// Moves on the results of those of these tasks that are `done`, and tells whether any were.
    pub fn made(&mut self, tasks: Range<TaskId>, done: impl Fn(TaskId) -> bool) -> bool {
        let made = Vec::from_iter(self.unmade.extract_if(tasks, |&task, _| done(task)));
        for &(_, (name, reader)) in &made {
            self.add(name, reader, None);
        }
        !made.is_empty()
    }

    pub fn reader(&self, name: NameKey) -> Option<Reader> {
        self.askable.get(&name).copied()
    }

    /// Up to `most` names that are `still_wanted`.
    pub fn pick(
        &mut self,
        most: usize,
        moment: Moment,
        rank: impl Fn(TaskId) -> Rank,
        still_wanted: impl Fn(NameKey, Reader) -> bool,
    ) -> BTreeSet<NameKey> {
        for (name, reader) in std::mem::take(&mut self.ungrouped) {
            self.window.insert(rank(reader), name);
        }
        self.window.pick(most, moment, |_, name| {
            let is_wanted = self.askable.get(&name).is_some_and(|&it| still_wanted(name, it));
            if !is_wanted {
                self.askable.remove(&name);
            }
            is_wanted
        })
    }

    /// Whether tasks wait to be gone through, or names for their trial.
    pub fn is_behind(&self, short: &BTreeSet<TaskId>) -> bool {
        self.noted.len() < short.len() || self.window.is_behind()
    }
}
