//! Letting go of which runs of old tasks were accepted.
//!
//! That detail is what keeps a finished batch at hundreds of runs, and only a node that holds one
//! of the results, or answers for the plan, has a use for it. Any other rover *abridges* the cell.
//! It stays closed, with its flags and orders, so nothing that is merged later can reopen it.
//!
//! An abridged cell absorbs the detail, so a peer that compares with it finds nothing to send. But
//! the mark describes one node's memory and not the task: it is never merged into another's cell.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::runs::{Lattice, Runs, Shared, ranges_of};
use super::task::{Closing, TaskCell};
use super::{BatchId, Change, Ledger, Shard, ShardKey};
use crate::ids::{NodeId, TaskId};

#[derive(Debug, Default)]
pub struct Abridging {
    /// This node, if it is one that abridges.
    node: Option<NodeId>,
    /// Abridged tasks whose detail is wanted back, each as a cell that is merely closed.
    recalled: BTreeMap<BatchId, Runs<TaskCell>>,
}

impl TaskCell {
    fn abridge(&self) -> Self {
        let closing = Closing { abridged: true, ..Closing::default() };
        let mut cell = Self { closing, ..Self::default() };
        cell.join(self);
        cell
    }
}

fn without_marks(runs: &Runs<TaskCell>) -> Runs<TaskCell> {
    let mut plain = Runs::with_capacity(runs.len());
    for (tasks, cell) in runs.iter() {
        let closing = Closing { abridged: false, ..cell.closing };
        let unmarked = || Shared::new(TaskCell { closing, ..TaskCell::clone(cell) });
        plain.push(tasks, if cell.closing.abridged { unmarked() } else { cell.clone() });
    }
    plain
}

impl Shard {
    fn is_abridged(&self) -> bool {
        matches!(self, Self::Tasks(runs) if runs.iter().any(|(_, cell)| cell.closing.abridged))
    }

    /// The same facts without the marks, or `None` if it has none.
    pub(super) fn unabridged(&self) -> Option<Self> {
        match self {
            Self::Tasks(runs) if self.is_abridged() => {
                Some(Self::Tasks(without_marks(runs).into()))
            }
            _ => None,
        }
    }

    /// [`Self::news_in`], for which it is no news that another node abridged a cell.
    pub fn facts_new_in(&self, other: &Self) -> Option<Self> {
        let news = self.news_in(other)?;
        match news.is_abridged().then(|| other.unabridged()).flatten() {
            Some(facts) => self.news_in(&facts),
            None => Some(news),
        }
    }
}

impl Ledger {
    /// Lets this ledger abridge the plans that `node` neither submitted nor witnesses.
    pub fn abridging(node: NodeId) -> Self {
        Self {
            abridging: Abridging { node: Some(node), ..Abridging::default() },
            ..Self::default()
        }
    }

    pub(super) fn may_abridge(&self, key: ShardKey) -> bool {
        let (ShardKey::Tasks(batch), Some(me)) = (key, self.abridging.node) else { return false };
        let header = self.header(batch.plan);
        header.is_some_and(|header| !header.homes.contains(&me) && !header.witnesses.contains(&me))
    }

    /// The batches that may be abridged, and that have not changed after `version`.
    pub fn quiet_batches(&self, version: u64) -> impl Iterator<Item = BatchId> {
        self.shards.iter().filter_map(move |(&key, entry)| match key {
            ShardKey::Tasks(batch) if entry.version <= version && self.may_abridge(key) => {
                Some(batch)
            }
            _ => None,
        })
    }

    /// Abridges the closed tasks of a batch, but for these sorted, disjoint ranges. Nothing is
    /// learned by that, so no peer is told. Returns those tasks as they were, if there are any.
    pub fn abridge(&mut self, batch: BatchId, kept: &[Range<u32>]) -> Option<(ShardKey, Shard)> {
        let key = ShardKey::Tasks(batch);
        let runs = self.batch(batch).filter(|_| self.may_abridge(key))?;
        let starts = [batch.tasks().start].into_iter().chain(kept.iter().map(|tasks| tasks.end));
        let ends = kept.iter().map(|tasks| tasks.start).chain([batch.tasks().end]);
        let (mut whole, mut brief) = (Runs::default(), Runs::default());
        for (tasks, cell) in starts.zip(ends).flat_map(|(start, end)| runs.within(start..end)) {
            if cell.closed && !cell.closing.abridged {
                whole.push(tasks.clone(), cell.clone());
                brief.push(tasks, Shared::new(cell.abridge()));
            }
        }
        self.rewrite(key, brief);
        (!whole.is_empty()).then(|| (key, Shard::Tasks(Arc::new(whole))))
    }

    fn rewrite(&mut self, key: ShardKey, cells: Runs<TaskCell>) {
        if let Some(entry) = self.shards.get_mut(&key).filter(|_| !cells.is_empty()) {
            entry.shard.overlay(&Shard::Tasks(Arc::new(cells)));
            self.writing.write_whole(key, entry);
        }
    }

    /// Asks for a task's detail back, and tells whether it was abridged.
    pub fn recall(&mut self, task: TaskId) -> bool {
        let abridged = self.task(task).is_some_and(|cell| cell.closing.abridged);
        if abridged {
            let closed = TaskCell { closed: true, ..TaskCell::default() };
            let recalled = self.abridging.recalled.entry(BatchId::of(task)).or_default();
            recalled.overlay(&Runs::single(task.index..task.index + 1, closed));
        }
        abridged
    }

    pub(super) fn is_recalled(&self, key: ShardKey) -> bool {
        matches!(key, ShardKey::Tasks(batch) if self.abridging.recalled.contains_key(&batch))
    }

    /// Shards to which a peer that has the recalled detail would add it.
    pub fn recalled(&self) -> Vec<(ShardKey, Shard)> {
        let shard = |(&batch, runs): (_, &Runs<TaskCell>)| {
            (ShardKey::Tasks(batch), Shard::Tasks(Arc::new(runs.clone())))
        };
        self.abridging.recalled.iter().map(shard).collect()
    }

    /// Counts as changed the accepted tasks that a peer had in full at this `version`, if its `facts`
    /// show that it now knows less of them. It has recalled them from a node that lacked something.
    pub fn renew_forgotten(&mut self, key: ShardKey, facts: &Shard, version: u64) {
        let (ShardKey::Tasks(batch), Shard::Tasks(theirs)) = (key, facts) else { return };
        let Some(mine) = self.batch(batch).filter(|_| version > 0) else { return };
        let mut lacked = Runs::default();
        for (tasks, told) in theirs.iter().filter(|(_, cell)| !cell.accepted.is_empty()) {
            let has_more = |cell: &TaskCell| {
                cell.accepted.iter().any(|run| !told.accepted.contains(run))
                    || cell.same.iter().any(|pair| !told.same.contains(pair))
            };
            let fuller = mine.within(tasks).filter(|(_, cell)| has_more(cell));
            fuller.for_each(|(tasks, cell)| lacked.push(tasks, cell.clone()));
        }
        if lacked.is_empty() {
            return;
        }
        let mut lacked = Shard::Tasks(Arc::new(lacked));
        if let Some(sent_anyway) = self.shard_since(key, version) {
            let Some(rest) = sent_anyway.news_in(&lacked) else { return };
            lacked = rest;
        }
        let Some(entry) = self.shards.get_mut(&key) else { return };
        entry.change(key, &lacked, self.version + 1);
        self.count_change(key);
        lacked.for_each_range(|range| self.changes.push(Change { key, range, source: None }));
    }

    /// Takes the mark off the recalled tasks whose detail is among these facts.
    pub(super) fn make_way_for_recalled(&mut self, key: ShardKey, facts: &Shard) {
        let (ShardKey::Tasks(batch), Shard::Tasks(facts)) = (key, facts) else { return };
        let Some(recalled) = self.abridging.recalled.remove(&batch) else { return };
        let tasks = recalled.iter().flat_map(|(tasks, _)| tasks);
        let (answered, rest): (Vec<_>, Vec<_>) =
            tasks.partition(|&task| facts.get(task).is_some_and(|cell| !cell.accepted.is_empty()));
        if !rest.is_empty() {
            self.abridging.recalled.insert(batch, recalled.slice(ranges_of(rest)));
        }
        if let Some(runs) = self.batch(batch) {
            self.rewrite(key, without_marks(&runs.slice(ranges_of(answered))));
        }
    }
}
