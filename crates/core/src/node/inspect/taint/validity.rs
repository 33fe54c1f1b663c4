//! How a result stands after all withdrawals and revisions. Every read and every count asks here.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeSet;

use super::Taint;
use crate::ids::{PlanId, TaskId};
use crate::node::inspect::{Dataset, Inspector};
use crate::plan::Outdated;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Validity {
    /// It is, or is derived from a result that is. [`Inspector::withdrawal`] tells why.
    pub withdrawn: bool,
    /// A withdrawal names it, or a task of which it is an edition or a copy.
    pub withdrawn_itself: bool,
    /// A revision has replaced or dropped it.
    pub replaced: bool,
    /// It is one side of a fork.
    pub forked: bool,
    /// Never if it is replaced.
    pub outdated: Option<Outdated>,
}

/// How many tasks have each [`Validity`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Invalid {
    pub withdrawn: u32,
    pub replaced: u32,
    pub outdated: u32,
}

impl Taint {
    pub fn validity(&self, task: TaskId) -> Validity {
        let (revised, replaced) = (self.outdating(), self.outdating().replaced.contains(&task));
        Validity {
            withdrawn: self.named.contains(&task) || self.on_withdrawn.tasks.contains_key(&task),
            withdrawn_itself: self.named.contains(&task),
            replaced,
            forked: revised.forked.contains(&task),
            outdated: revised.outdated.get(&task).copied().filter(|_| !replaced),
        }
    }

    /// Adds up the [`validity`](Self::validity) of these tasks, a run at a time.
    pub fn count(&self, runs: impl IntoIterator<Item = (PlanId, Range<u32>)>) -> Invalid {
        let (revised, mut sum) = (self.outdating(), Invalid::default());
        let size = |tasks: Range<TaskId>| tasks.end.index - tasks.start.index;
        for tasks in runs.into_iter().map(|(plan, tasks)| TaskId::range(plan, tasks)) {
            let (mut sound, mut standing, mut current) = (0, 0, 0);
            for unnamed in self.named.gaps(&tasks) {
                sound += self.on_withdrawn.tasks.gaps(&unnamed).map(size).sum::<u32>();
            }
            for unreplaced in revised.replaced.gaps(&tasks) {
                current += revised.outdated.gaps(&unreplaced).map(size).sum::<u32>();
                standing += size(unreplaced);
            }
            sum.withdrawn += size(tasks.clone()) - sound;
            sum.replaced += size(tasks) - standing;
            sum.outdated += standing - current;
        }
        sum
    }

    /// Those that have a task which is withdrawn or outdated.
    pub(in crate::node::inspect) fn invalid_plans(&self) -> BTreeSet<PlanId> {
        let mut plans = BTreeSet::new();
        let next = |after: &TaskId| {
            let rest = *after..TaskId { plan: PlanId([u8::MAX; 8]), index: u32::MAX };
            let withdrawn = self.on_withdrawn.tasks.overlapping(&rest).next().map(|it| it.0.start);
            let outdated = self.outdating().outdated.overlapping(&rest).next().map(|it| it.0.start);
            let named = self.named.overlapping(&rest).next().map(|it| it.start);
            [withdrawn, outdated, named].into_iter().flatten().min()
        };
        let mut after = TaskId { plan: PlanId([0; 8]), index: 0 };
        while let Some(TaskId { plan, .. }) = next(&after) {
            plans.insert(plan);
            after = TaskId { plan, index: u32::MAX };
        }
        plans
    }

    /// The revisions' tasks that read what their repeats have given up.
    pub(in crate::node::inspect) fn left_behind(&self) -> &RangeSet<TaskId> {
        &self.outdating().left_behind
    }

    /// The tasks that a withdrawal names, with their editions and copies.
    pub(in crate::node::inspect) fn named(&self) -> &RangeSet<TaskId> {
        &self.named
    }
}

impl Inspector<'_> {
    /// The [validity](Taint::validity) of stored bytes, which several plans may make.
    pub fn validity_of(&self, dataset: &Dataset) -> Validity {
        let own = dataset.item.lineage().map(|made| self.taint().validity(made.task));
        let mut validity = own.unwrap_or_default();
        validity.withdrawn = self.withdrawal_of(dataset).is_some();
        validity.replaced |= self.node.plans.has_revisions()
            && self
                .node
                .plans
                .producers(&dataset.item.name)
                .any(|it| self.taint().validity(it).replaced);
        validity.outdated.take_if(|_| validity.replaced);
        validity
    }
}
