//! The inputs that this node's short tasks lack.
//!
//! Each name is kept once, however many tasks read it, and is looked at again only when it is about
//! to be asked for. So neither memory nor the cost of asking grows with the inputs of a task.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

use crate::ids::{NameKey, PlanId, TaskId};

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
    /// The turn in which names were last picked, the name that they came after, and the last of them.
    window: (u64, Option<NameKey>, Option<NameKey>),
}

impl Missing {
    /// Forgets the tasks that are no longer short, and gives those that are new.
    pub fn unnoted(&mut self, short: &BTreeSet<TaskId>, most: usize) -> Vec<TaskId> {
        for task in Vec::from_iter(self.noted.difference(short).copied()) {
            self.noted.remove(&task);
        }
        if short.is_empty() {
            *self = Self::default();
        }
        short.difference(&self.noted).take(most).copied().collect()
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
            None => _ = self.askable.insert(name, reader),
        }
    }

    /// Moves on the results of those of these tasks that are `done`, and tells whether any were.
    pub fn made(&mut self, tasks: Range<TaskId>, done: impl Fn(TaskId) -> bool) -> bool {
        let before = self.unmade.len();
        self.askable.extend(self.unmade.extract_if(tasks, |&task, _| done(task)).map(|(_, it)| it));
        self.unmade.len() < before
    }

    pub fn reader(&self, name: NameKey) -> Option<Reader> {
        self.askable.get(&name).copied()
    }

    /// Up to `most` names that are `still_wanted`. Each turn goes on from where the last stopped, so
    /// that names which will never exist cannot crowd out the rest.
    pub fn pick(
        &mut self,
        most: usize,
        turn: u64,
        still_wanted: impl Fn(NameKey, Reader) -> bool,
    ) -> Vec<NameKey> {
        let (last_turn, after, last) = self.window;
        let after = if turn == last_turn { after } else { last };
        let later =
            self.askable.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let earlier = self.askable.iter().take_while(|&(&name, _)| Some(name) <= after);
        let (mut picked, mut met) = (Vec::new(), Vec::new());
        for (&name, &reader) in later.chain(earlier) {
            if still_wanted(name, reader) { &mut picked } else { &mut met }.push(name);
            if picked.len() == most {
                break;
            }
        }
        for name in &met {
            self.askable.remove(name);
        }
        self.window = (turn, after, picked.last().copied());
        picked
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_name_has_its_turn_and_is_looked_at_only_then() {
        let task = TaskId { plan: PlanId([0; 8]), index: 0 };
        let mut missing = Missing::default();
        let names: BTreeSet<_> = (0..100).map(|k| NameKey::of(&k.to_string())).collect();
        for &name in &names {
            missing.add(name, Reader { task, position: 0 }, None);
        }
        let looks = std::cell::Cell::new(0);
        let wanted = |_, _| looks.replace(looks.get() + 1) < u32::MAX;
        assert_eq!(missing.pick(30, 0, wanted), missing.pick(30, 0, wanted));
        let picked: BTreeSet<_> = (1..=4).flat_map(|turn| missing.pick(30, turn, wanted)).collect();
        assert_eq!((picked, looks.get()), (names, 6 * 30));
    }
}
