//! The ready tasks by the pack that holds their lead input, which is what it costs to move them.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use crate::ids::{PackId, TaskId};
use crate::policy::LaneId;
use crate::time::Millis;

/// The tasks of one lane whose lead inputs lie in one pack, or that have none.
#[derive(Debug, Default)]
pub struct Group {
    pub tasks: BTreeSet<TaskId>,
    pub work: Millis,
    /// The size of the pack when a task was last sorted. Asking the vault would read its manifest.
    pub pack_bytes: u64,
}

#[derive(Debug, Default)]
pub struct Groups {
    /// Most tasks run before any peer asks, so their inputs are looked up only when one does.
    unsorted: BTreeMap<TaskId, (LaneId, Millis)>,
    packs: FxHashMap<TaskId, Option<PackId>>,
    groups: BTreeMap<(LaneId, Option<PackId>), Group>,
}

impl Groups {
    pub fn add(&mut self, task: TaskId, lane: LaneId, work: Millis) {
        self.unsorted.insert(task, (lane, work));
    }

    pub fn remove(&mut self, task: TaskId, lane: LaneId, work: Millis) {
        if self.unsorted.remove(&task).is_some() {
            return;
        }
        let key = (lane, self.packs.remove(&task).expect("a ready task is sorted or not"));
        let group = self.groups.get_mut(&key).expect("a sorted task is in its group");
        group.tasks.remove(&task);
        group.work -= work;
        if group.tasks.is_empty() {
            self.groups.remove(&key);
        }
    }

    /// Sorts up to so many of the tasks that have become ready since the last call, the last first.
    pub fn sort(&mut self, most: usize, lead_pack: impl Fn(TaskId) -> Option<(PackId, u64)>) {
        for (task, (lane, work)) in std::iter::from_fn(|| self.unsorted.pop_last()).take(most) {
            let (pack, bytes) = lead_pack(task).unzip();
            self.packs.insert(task, pack);
            let group = self.groups.entry((lane, pack)).or_default();
            group.tasks.insert(task);
            group.work += work;
            group.pack_bytes = bytes.unwrap_or(0);
        }
    }

    /// Sorted or not.
    pub fn tasks(&self) -> impl Iterator<Item = TaskId> {
        self.unsorted.keys().chain(self.groups.values().flat_map(|group| &group.tasks)).copied()
    }

    /// In the order of their lanes.
    pub fn iter(&self) -> impl Iterator<Item = (LaneId, Option<PackId>, &Group)> {
        self.groups.iter().map(|(&(lane, pack), group)| (lane, pack, group))
    }
}
