//! A set of tasks whose memory follows its runs of neighbours, since a node can hold 20 million tokens.

use std::ops::Range;

use rangemap::RangeSet;

use crate::ids::{PlanId, TaskId};

const END: TaskId = TaskId { plan: PlanId([u8::MAX; 8]), index: u32::MAX };

#[derive(Debug, Default)]
pub struct TaskSet {
    runs: RangeSet<TaskId>,
    len: usize,
}

/// The range of just this task.
pub(super) fn only(task: TaskId) -> Range<TaskId> {
    TaskId::range(task.plan, task.alone())
}

/// The tasks of a range that lies in one plan.
pub(super) fn each(run: &Range<TaskId>) -> impl DoubleEndedIterator<Item = TaskId> + use<> {
    let plan = run.start.plan;
    (run.start.index..run.end.index).map(move |index| TaskId { plan, index })
}

impl TaskSet {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn contains(&self, task: &TaskId) -> bool {
        self.runs.contains(task)
    }

    /// Tells whether it is new.
    pub fn insert(&mut self, task: TaskId) -> bool {
        let is_new = !self.contains(&task);
        if is_new {
            self.turn(only(task), true);
        }
        is_new
    }

    /// Tells whether it was there.
    pub fn remove(&mut self, task: &TaskId) -> bool {
        let was_there = self.contains(task);
        if was_there {
            self.turn(only(*task), false);
        }
        was_there
    }

    /// Takes a run of one plan of which it has no task, or else drops one of which it has all.
    pub fn turn(&mut self, run: Range<TaskId>, is_present: bool) {
        let count = (run.end.index - run.start.index) as usize;
        if is_present {
            self.runs.insert(run);
            self.len += count;
        } else {
            self.runs.remove(run);
            self.len -= count;
        }
    }

    pub fn first(&self) -> Option<TaskId> {
        self.iter().next()
    }

    pub fn last(&self) -> Option<TaskId> {
        self.iter().next_back()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = TaskId> {
        self.runs.iter().flat_map(each)
    }

    pub fn within(&self, tasks: Range<TaskId>) -> impl Iterator<Item = TaskId> {
        let Range { start, end } = tasks;
        self.runs
            .overlapping(tasks)
            .flat_map(move |run| each(&(run.start.max(start)..run.end.min(end))))
    }

    pub fn from(&self, first: TaskId) -> impl Iterator<Item = TaskId> {
        self.within(first..END)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_set_of_single_tasks() {
        let (mut rng, mut set, mut naive) =
            (StdRng::seed_from_u64(1), TaskSet::default(), BTreeSet::new());
        for _ in 0..3_000 {
            let mut draw = || TaskId {
                plan: PlanId([rng.random_range(0..3); 8]),
                index: rng.random_range(0..12),
            };
            let [task, a, b] = [draw(), draw(), draw()];
            match rng.random() {
                true => assert_eq!(set.insert(task), naive.insert(task)),
                false => assert_eq!(set.remove(&task), naive.remove(&task)),
            }
            assert_eq!((set.len(), set.last()), (naive.len(), naive.last().copied()));
            assert!(
                set.iter().eq(naive.iter().copied()) && set.from(a).eq(naive.range(a..).copied())
            );
            assert!(set.within(a.min(b)..a.max(b)).eq(naive.range(a.min(b)..a.max(b)).copied()));
        }
    }
}
