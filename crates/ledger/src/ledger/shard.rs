//! The units in which the ledger is stored, compared and sent.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::runs::{Lattice, Runs, Shared};
use crate::ids::{PackId, PlanId, StartId, TaskId};

pub const BATCH_TASKS: u32 = 2048;
pub const SERIES_PACKS: u32 = 128;

/// About what a shard's key takes in a message.
pub const KEY_BYTES: usize = 20;

/// About what a cell takes in a message, where it has much in common with those around it.
pub fn cell_bytes<C>(cell: &Shared<C>) -> usize {
    (cell.plain_bytes() / 8).max(10)
}

/// [`BATCH_TASKS`] consecutive tasks of a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId {
    pub plan: PlanId,
    pub number: u32,
}

/// [`SERIES_PACKS`] consecutive packs of a start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SeriesId {
    pub start: StartId,
    pub number: u32,
}

impl BatchId {
    pub fn of(task: TaskId) -> Self {
        Self { plan: task.plan, number: task.index / BATCH_TASKS }
    }

    pub fn tasks(self) -> Range<u32> {
        nth(self.number, BATCH_TASKS)
    }

    /// The batches that `tasks` touch, each with its share of them.
    pub fn covering(plan: PlanId, tasks: Range<u32>) -> impl Iterator<Item = (Self, Range<u32>)> {
        (tasks.start / BATCH_TASKS..tasks.end.div_ceil(BATCH_TASKS)).map(move |number| {
            let all = nth(number, BATCH_TASKS);
            (Self { plan, number }, all.start.max(tasks.start)..all.end.min(tasks.end))
        })
    }
}

impl SeriesId {
    pub fn of(pack: PackId) -> Self {
        Self { start: pack.start, number: pack.seq / SERIES_PACKS }
    }

    pub fn packs(self) -> Range<u32> {
        nth(self.number, SERIES_PACKS)
    }
}

fn nth(number: u32, length: u32) -> Range<u32> {
    let start = number.saturating_mul(length);
    start..start.saturating_add(length)
}

/// When a contact sends a shard, since it may be cut between any two parcels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// Nothing that was known after it may get ahead of it. It is small, and is sent unasked.
    First,
    /// Tokens are of no use without it.
    Definition,
    Ordinary,
    /// There can be so many that tokens must not wait for them.
    Bulky,
    /// It must not get ahead of anything that was known before it.
    Last,
}

/// What a shard can hold. [`Shard`](super::Shard) describes the methods.
pub(super) trait Content: Sized {
    fn most_bytes(&self) -> usize;
    fn digest(&self) -> u64;
    fn news_in(&self, other: &Self) -> Option<Self>;
    fn overlay(&mut self, news: &Self);
    fn for_each_range(&self, visit: impl FnMut(Range<u32>));
    fn slice(&self, ranges: impl IntoIterator<Item = Range<u32>>) -> Self;
}

/// One value, which travels whole.
impl<T: Lattice> Content for Shared<T> {
    fn most_bytes(&self) -> usize {
        self.plain_bytes()
    }

    fn digest(&self) -> u64 {
        Shared::digest(self)
    }

    fn news_in(&self, other: &Self) -> Option<Self> {
        self.joined(other)
    }

    fn overlay(&mut self, news: &Self) {
        *self = news.clone();
    }

    fn for_each_range(&self, mut visit: impl FnMut(Range<u32>)) {
        visit(0..1);
    }

    fn slice(&self, _: impl IntoIterator<Item = Range<u32>>) -> Self {
        self.clone()
    }
}

/// Numbered cells, of which only those that changed travel.
impl<C: Lattice> Content for Arc<Runs<C>> {
    fn most_bytes(&self) -> usize {
        self.iter().map(|(_, cell)| 1 + cell_bytes(cell)).sum()
    }

    fn digest(&self) -> u64 {
        Runs::digest(self)
    }

    fn news_in(&self, other: &Self) -> Option<Self> {
        let news = (!Arc::ptr_eq(self, other)).then(|| Runs::news_in(self, other))?;
        (!news.is_empty()).then(|| Arc::new(news))
    }

    fn overlay(&mut self, news: &Self) {
        Arc::make_mut(self).overlay(news);
    }

    fn for_each_range(&self, visit: impl FnMut(Range<u32>)) {
        self.iter().map(|(range, _)| range).for_each(visit);
    }

    fn slice(&self, ranges: impl IntoIterator<Item = Range<u32>>) -> Self {
        Arc::new(Runs::slice(self, ranges))
    }
}
