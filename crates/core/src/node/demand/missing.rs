//! The inputs that this node's short tasks lack.
//!
//! Each name is kept once, however many tasks read it, and is looked at again only when it is about
//! to be asked for. So neither memory nor the cost of asking grows with the inputs of a task.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use super::task_set::TaskSet;
use super::window::{Moment, Window};
use crate::ids::{NameKey, PlanId, TaskId};
use crate::policy::Urgency;
use crate::time::Millis;

/// The inputs of a plan's tasks with one priority and deadline are a group of the [`Window`].
pub type Rank = (Reverse<u8>, Millis, PlanId);

pub fn rank(plan: PlanId, Urgency { priority, due, .. }: Urgency) -> Rank {
    (Reverse(priority), due, plan)
}

/// A task has come to be short at this rank, or has ceased to be.
#[derive(Clone, Copy, Debug)]
pub struct ShortChange {
    pub task: TaskId,
    pub rank: Rank,
    pub is_short: bool,
}

/// One place where a name is an input, from which it can be spelt.
#[derive(Clone, Copy, Debug)]
pub struct Reader {
    pub task: TaskId,
    pub position: u32,
}

#[derive(Debug, Default)]
pub struct Missing {
    /// The tasks whose inputs have been gone through.
    noted: TaskSet,
    /// Those of them that are no longer short.
    left: TaskSet,
    /// The other short tasks. No set is empty.
    unnoted: BTreeMap<Rank, TaskSet>,
    /// Raw data, and results that exist. Some may have arrived, or lost their readers.
    askable: BTreeMap<NameKey, Reader>,
    /// Results that do not exist yet, by the task that makes each.
    unmade: BTreeMap<TaskId, (NameKey, Reader)>,
    /// The askable names that the window has yet to be told of, each with a task that reads it.
    ungrouped: Vec<(NameKey, TaskId)>,
    window: Window<Rank>,
}

impl Missing {
    /// It must be told of all, in their order.
    pub fn follow(&mut self, ShortChange { task, rank, is_short }: ShortChange) {
        match (self.noted.contains(&task), is_short) {
            (true, true) => _ = self.left.remove(&task),
            (true, false) => _ = self.left.insert(task),
            (false, true) => _ = self.unnoted.entry(rank).or_default().insert(task),
            (false, false) => self.unqueue(task, rank),
        }
    }

    fn unqueue(&mut self, task: TaskId, rank: Rank) {
        if self.unnoted.get_mut(&rank).is_some_and(|it| it.remove(&task) && it.is_empty()) {
            self.unnoted.remove(&rank);
        }
    }

    /// Forgets the tasks that are no longer short, and gives new ones, from each rank in turn. It adds
    /// the tasks that it has looked at to `effort`.
    pub fn unnoted(&mut self, most: usize, effort: &mut u64) -> Vec<(TaskId, Rank)> {
        *effort += self.left.len() as u64;
        for task in std::mem::take(&mut self.left).iter() {
            self.noted.remove(&task);
        }
        if self.noted.is_empty() && self.unnoted.is_empty() {
            *self = Self::default();
        }
        let mut turns =
            VecDeque::from_iter(self.unnoted.iter().map(|it| (*it.0, it.1.iter())).take(most));
        let mut tasks = Vec::new();
        while tasks.len() < most
            && let Some((rank, mut rest)) = turns.pop_front()
        {
            if let Some(task) = rest.next() {
                tasks.push((task, rank));
                turns.push_back((rank, rest));
            }
        }
        *effort += tasks.len() as u64;
        tasks
    }

    pub fn note(&mut self, task: TaskId, rank: Rank) {
        self.unqueue(task, rank);
        self.noted.insert(task);
    }

    /// `rank` gives one for each task that is short.
    pub fn forget(
        &mut self,
        plan: PlanId,
        tasks: Range<u32>,
        rank: impl Fn(TaskId) -> Option<Rank>,
    ) {
        for task in Vec::from_iter(self.noted.within(TaskId::range(plan, tasks))) {
            self.noted.remove(&task);
            self.left.remove(&task);
            if let Some(rank) = rank(task) {
                self.unnoted.entry(rank).or_default().insert(task);
            }
        }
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
    pub fn is_behind(&self) -> bool {
        !self.unnoted.is_empty() || self.window.is_behind()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Inputs can be lost while changes wait to be followed.
    #[test]
    fn it_gives_the_tasks_that_a_search_of_all_short_ones_would() {
        let (mut rng, plan) = (StdRng::seed_from_u64(1), PlanId([1; 8]));
        let (mut missing, mut changes) = (Missing::default(), Vec::new());
        let (mut short, mut noted) = (BTreeMap::<TaskId, Rank>::new(), BTreeSet::new());
        for _ in 0..20_000 {
            let task = TaskId { plan, index: rng.random_range(0..12) };
            match rng.random_range(0..8) {
                0 => {
                    missing.forget(plan, task.index..task.index + 3, |it| short.get(&it).copied());
                    noted.retain(|it: &TaskId| !(task.index..task.index + 3).contains(&it.index));
                }
                1 => {
                    changes.drain(..).for_each(|change| missing.follow(change));
                    noted.retain(|task| short.contains_key(task));
                    let new = Vec::from_iter(short.iter().filter(|it| !noted.contains(it.0)));
                    let turn =
                        |(task, rank)| new.iter().filter(|it| it.1 == rank && it.0 < task).count();
                    let mut right = Vec::from_iter(new.iter().map(|&it| (turn(it), *it.1, *it.0)));
                    right.sort_unstable();
                    let given = missing.unnoted(4, &mut 0);
                    assert_eq!(given, Vec::from_iter(right.iter().take(4).map(|it| (it.2, it.1))));
                    for (task, rank) in given.into_iter().take(rng.random_range(0..=4)) {
                        missing.note(task, rank);
                        noted.insert(task);
                    }
                    assert_eq!(missing.is_behind(), noted.len() < short.len());
                }
                _ => {
                    let change = |is_short| move |rank| ShortChange { task, rank, is_short };
                    changes.extend(short.remove(&task).map(change(false)));
                    if rng.random() {
                        short.insert(task, (Reverse(rng.random_range(0..3)), 0, plan));
                        changes.push(change(true)(short[&task]));
                    }
                }
            }
        }
    }
}
