//! The ready tasks by the pack that holds their lead input, which is what it costs to move them.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;

use super::task_set::{TaskSet, each, only};
use crate::ids::{PackId, TaskId};
use crate::policy::LaneId;
use crate::time::Millis;

/// The tasks of one lane whose lead inputs lie in one pack, or that have none.
#[derive(Debug, Default)]
pub struct Group {
    pub tasks: TaskSet,
    pub work: Millis,
    /// The size of the pack when a task was last sorted. Asking the vault would read its manifest.
    pub pack_bytes: u64,
}

#[derive(Debug, Default)]
pub struct Groups {
    /// Most tasks run before any peer asks, so their inputs are looked up only when one does.
    unsorted: RangeMap<TaskId, (LaneId, Millis)>,
    packs: RangeMap<TaskId, Option<PackId>>,
    groups: BTreeMap<(LaneId, Option<PackId>), Group>,
}

impl Groups {
    /// Each of the tasks has that much `work`.
    pub fn add(&mut self, run: Range<TaskId>, lane: LaneId, work: Millis) {
        self.unsorted.insert(run, (lane, work));
    }

    pub fn remove(&mut self, run: Range<TaskId>, lane: LaneId, work: Millis) {
        for (sorted, &pack) in self.packs.overlapping(&run) {
            let tasks = sorted.start.max(run.start)..sorted.end.min(run.end);
            let group = self.groups.get_mut(&(lane, pack)).expect("a sorted task is in its group");
            group.work -= work * u64::from(tasks.end.index - tasks.start.index);
            group.tasks.turn(tasks, false);
            if group.tasks.is_empty() {
                self.groups.remove(&(lane, pack));
            }
        }
        self.packs.remove(run.clone());
        self.unsorted.remove(run);
    }

    /// Sorts up to so many of the tasks that have become ready since the last call, the last first.
    pub fn sort(&mut self, most: usize, lead_pack: impl Fn(TaskId) -> Option<(PackId, u64)>) {
        let unsorted =
            self.unsorted.iter().flat_map(|(run, &duty)| each(run).map(move |it| (it, duty)));
        for (task, (lane, work)) in Vec::from_iter(unsorted.rev().take(most)) {
            self.unsorted.remove(only(task));
            let (pack, bytes) = lead_pack(task).unzip();
            self.packs.insert(only(task), pack);
            let group = self.groups.entry((lane, pack)).or_default();
            group.tasks.insert(task);
            group.work += work;
            group.pack_bytes = bytes.unwrap_or(0);
        }
    }

    /// Sorted or not.
    pub fn tasks(&self) -> impl Iterator<Item = TaskId> {
        let unsorted = self.unsorted.iter().flat_map(|(run, _)| each(run));
        unsorted.chain(self.groups.values().flat_map(|group| group.tasks.iter()))
    }

    /// In the order of their lanes.
    pub fn iter(&self) -> impl Iterator<Item = (LaneId, Option<PackId>, &Group)> {
        self.groups.iter().map(|(&(lane, pack), group)| (lane, pack, group))
    }
}
