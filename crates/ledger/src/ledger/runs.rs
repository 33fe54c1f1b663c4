//! A run-length map from dense indices to lattice cells.
//!
//! Neighbouring tasks, and neighbouring packs, mostly share their whole state. Keeping, merging
//! and sending runs instead of entries is what lets a rejoin fit a 90-second contact.

use std::ops::{Deref, DerefMut, Range};
use std::sync::{Arc, OnceLock};
use std::thread::LocalKey;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use thin_vec::ThinVec;
use xxhash_rust::xxh3::xxh3_64;

pub use crate::ids::{digest_of, ranges_of};

use super::recurring::Recurring;

/// Up to this many runs are put in place one by one, which leaves those between them alone.
const FEW_NEWS: usize = 32;

/// State that merges by union: `join` is commutative, associative and idempotent, and the
/// default value knows nothing.
pub trait Lattice: Clone + Default + PartialEq + Serialize + 'static {
    fn join(&mut self, other: &Self);

    /// Where an equal value may be found, if this is one that many cells come to have.
    fn recurs_in(&self) -> Option<&'static LocalKey<Recurring<Self>>> {
        None
    }
}

/// An immutable value with its digest, cheap to clone and to compare.
#[derive(Debug)]
pub struct Shared<T>(Arc<Digested<T>>);

/// The digest lies behind the pointer, which keeps a run at 16 bytes. It comes first, so that it
/// shares a cache line with the reference count.
#[derive(Debug)]
#[repr(C)]
struct Digested<T> {
    digest: u64,
    length: usize,
    value: T,
}

impl<T: Lattice> Shared<T> {
    pub fn new(value: T) -> Self {
        let ((digest, length), recurring) =
            (crate::ids::digest_and_length_of(&value), value.recurs_in());
        let make = || Self(Arc::new(Digested { digest, length, value }));
        match recurring {
            Some(known) => known.with(|known| known.get_or(digest, make)),
            None => make(),
        }
    }
}

impl<T> Shared<T> {
    pub fn digest(&self) -> u64 {
        self.0.digest
    }

    /// The length of its plain encoding.
    pub fn plain_bytes(&self) -> usize {
        self.0.length
    }
}

impl<T: Lattice> Shared<T> {
    /// The join of both, or `None` if `other` adds nothing.
    pub fn joined(&self, other: &Self) -> Option<Self> {
        if self == other {
            return None;
        }
        let mut value = T::clone(self);
        value.join(other);
        if value == **self {
            None
        } else if value == **other {
            Some(other.clone())
        } else {
            Some(Self::new(value))
        }
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.digest() == other.digest()
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.value
    }
}

impl<T: Serialize> Serialize for Shared<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        T::serialize(self, serializer)
    }
}

impl<'de, T: Lattice + Deserialize<'de>> Deserialize<'de> for Shared<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::new)
    }
}

/// The last few joins of one merge. Thousands of runs share a handful of cells, so most joins
/// recur, and their runs then share the outcome too.
#[derive(Default)]
struct Joins<'a, C> {
    recent: [Option<Join<'a, C>>; 8],
    made: usize,
}

struct Join<'a, C> {
    cells: [&'a Shared<C>; 2],
    outcome: Option<Shared<C>>,
}

impl<'a, C: Lattice> Joins<'a, C> {
    /// As [`Shared::joined`].
    fn of(&mut self, mine: &'a Shared<C>, theirs: &'a Shared<C>) -> Option<Shared<C>> {
        if mine == theirs {
            return None;
        }
        let cells = [mine, theirs];
        if let Some(join) = self.recent.iter().flatten().find(|join| join.cells == cells) {
            return join.outcome.clone();
        }
        let outcome = mine.joined(theirs);
        self.recent[self.made % self.recent.len()] = Some(Join { cells, outcome: outcome.clone() });
        self.made += 1;
        outcome
    }
}

#[derive(Clone, Debug, PartialEq)]
struct Run<C> {
    start: u32,
    end: u32,
    cell: Shared<C>,
}

impl<C> Run<C> {
    fn digest(&self) -> u64 {
        let bounds = u128::from(self.start) << 96 | u128::from(self.end) << 64;
        xxh3_64(&(bounds | u128::from(self.cell.digest())).to_le_bytes())
    }
}

/// Sorted, disjoint runs. Touching runs differ, so equal maps have equal digests.
#[derive(Clone, Debug, Default)]
pub struct Runs<C> {
    /// Most facts are of one or two runs, and take no allocation of their own.
    runs: SmallVec<[Run<C>; 2]>,
    /// The sum of the runs' digests, once asked for. A change then need not read the other runs.
    digest: OnceLock<u64>,
}

impl<C: Lattice> PartialEq for Runs<C> {
    fn eq(&self, other: &Self) -> bool {
        self.runs == other.runs
    }
}

impl<C: Lattice> Runs<C> {
    pub fn single(range: Range<u32>, cell: C) -> Self {
        let mut runs = Self::default();
        runs.push(range, Shared::new(cell));
        runs
    }

    /// Appends a run that starts at or after the end of the last.
    pub fn push(&mut self, range: Range<u32>, cell: Shared<C>) {
        debug_assert!(self.runs.last().is_none_or(|last| last.end <= range.start));
        self.digest.take();
        match self.runs.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if last.end == range.start && last.cell == cell => last.end = range.end,
            _ => self.runs.push(Run { start: range.start, end: range.end, cell }),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn len(&self) -> usize {
        self.runs.len()
    }

    /// From the first index with a cell to just past the last.
    pub fn span(&self) -> Range<u32> {
        self.runs.first().zip(self.runs.last()).map_or(0..0, |(first, last)| first.start..last.end)
    }

    pub fn get(&self, index: u32) -> Option<&Shared<C>> {
        let run = self.runs.get(ending_by(&self.runs, index))?;
        (run.start <= index).then_some(&run.cell)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Range<u32>, &Shared<C>)> {
        self.runs.iter().map(|run| (run.start..run.end, &run.cell))
    }

    /// The runs that overlap `range`, cut to it.
    pub fn within(&self, range: Range<u32>) -> impl Iterator<Item = (Range<u32>, &Shared<C>)> {
        self.runs[ending_by(&self.runs, range.start)..]
            .iter()
            .take_while(move |run| run.start < range.end)
            .map(move |run| (run.start.max(range.start)..run.end.min(range.end), &run.cell))
    }

    /// A copy of just these sorted, disjoint ranges.
    pub fn slice(&self, ranges: impl IntoIterator<Item = Range<u32>>) -> Self {
        let mut slice = Self::default();
        for (range, cell) in ranges.into_iter().flat_map(|range| self.within(range)) {
            slice.push(range, cell.clone());
        }
        slice
    }

    /// The runs that would change if `other` were joined in, as they would then be.
    pub fn news_in(&self, other: &Self) -> Self {
        let mut news = Self::default();
        if self.len() == other.len() && self.digest() == other.digest() {
            return news;
        }
        let (mut next, mut joins) = (0, Joins::default());
        for theirs in &other.runs {
            let mut at = theirs.start;
            while at < theirs.end {
                next = self.first_ending_after(at, next);
                let (end, cell) = match self.runs.get(next) {
                    Some(mine) if mine.start <= at => {
                        (mine.end, joins.of(&mine.cell, &theirs.cell))
                    }
                    Some(mine) => (mine.start, Some(theirs.cell.clone())),
                    None => (theirs.end, Some(theirs.cell.clone())),
                };
                let end = end.min(theirs.end);
                if let Some(cell) = cell {
                    news.push(at..end, cell);
                }
                at = end;
            }
        }
        news
    }

    /// The place of the first run that ends after `index`. It is at `from` or later, and mostly near.
    fn first_ending_after(&self, index: u32, from: usize) -> usize {
        let rest = &self.runs[from..];
        let near = rest.iter().take(2).position(|run| run.end > index);
        from + near.unwrap_or_else(|| ending_by(rest, index))
    }

    /// Puts the runs of `news` in place of this map's own.
    pub fn overlay(&mut self, news: &Self) {
        if news.len() <= FEW_NEWS {
            for runs in news.runs.chunk_by(|a, b| a.end == b.start) {
                self.rebuild_with(runs);
            }
        } else {
            self.rebuild_with(&news.runs);
        }
    }

    /// Rebuilds all from the first of these runs to the last, and those that touch them, as they
    /// may join up.
    fn rebuild_with(&mut self, news: &[Run<C>]) {
        let span = news[0].start..news[news.len() - 1].end;
        let first = span.start.checked_sub(1).map_or(0, |before| ending_by(&self.runs, before));
        let count = self.runs[first..].iter().take_while(|run| run.start <= span.end).count();
        let touched = first..first + count;
        let old = &self.runs[touched.clone()];
        let mut merged = SmallVec::<[Run<C>; 8]>::with_capacity(count + news.len() + 1);
        let mut add = |range: Range<u32>, cell: &Shared<C>| match merged.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if last.end == range.start && last.cell == *cell => last.end = range.end,
            _ => merged.push(Run { start: range.start, end: range.end, cell: cell.clone() }),
        };
        let (mut rest, mut at) = (old, 0);
        for new in news.iter().map(Some).chain([None]) {
            let until = new.map_or(u32::MAX, |new| new.start);
            for run in rest.iter().take_while(|run| run.start < until) {
                add(run.start.max(at)..run.end.min(until), &run.cell);
            }
            let Some(new) = new else { break };
            add(new.start..new.end, &new.cell);
            at = new.end;
            rest = &rest[rest.iter().take_while(|run| run.end <= at).count()..];
        }
        if let Some(digest) = self.digest.get_mut() {
            *digest = digest.wrapping_sub(sum(old)).wrapping_add(sum(&merged));
        }
        let mut merged = merged.into_iter();
        let replaced = self.runs[touched.clone()].iter_mut().zip(&mut merged);
        let end = first + replaced.map(|(old, new)| *old = new).count();
        self.runs.drain(end..touched.end);
        self.runs.insert_many(end, merged);
        // A shard that has settled into a few runs stays for good.
        if self.runs.len() * 4 < self.runs.capacity() {
            self.runs.grow(self.runs.len() * 2);
        }
    }

    pub fn digest(&self) -> u64 {
        *self.digest.get_or_init(|| sum(&self.runs))
    }

    /// Swaps each cell for the equal one among the `known`, and adds the others to those.
    pub fn share_cells(this: &mut Arc<Self>, known: &mut FxHashMap<u64, Shared<C>>) {
        for at in 0..this.len() {
            let cell = &this.runs[at].cell;
            let first = known.entry(cell.digest()).or_insert_with(|| cell.clone());
            if !Arc::ptr_eq(&first.0, &cell.0) {
                Arc::make_mut(this).runs[at].cell = first.clone();
            }
        }
    }

    pub fn with_capacity(runs: usize) -> Self {
        Self { runs: SmallVec::with_capacity(runs), digest: OnceLock::new() }
    }
}

/// How many runs end at or before `index`. Most shards are out of the processor's cache when they
/// are searched, so each round reads several places at once where a binary search waits for each.
fn ending_by<C>(runs: &[Run<C>], index: u32) -> usize {
    const WAYS: usize = 8;
    let (mut first, mut rest) = (0, runs);
    while rest.len() > WAYS {
        let step = rest.len().div_ceil(WAYS);
        let ended = |way: &usize| rest.get(way * step - 1).is_some_and(|run| run.end <= index);
        let passed = step * (1..WAYS).filter(ended).count();
        (first, rest) = (first + passed, &rest[passed..rest.len().min(passed + step)]);
    }
    first + rest.iter().filter(|run| run.end <= index).count()
}

fn sum<C>(runs: &[Run<C>]) -> u64 {
    runs.iter().fold(0, |sum, run| sum.wrapping_add(run.digest()))
}

/// Each distinct cell once, then for every run its gap, length and cell.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "C: Lattice + Deserialize<'de>"))]
struct Encoded<C> {
    cells: Vec<Shared<C>>,
    runs: Vec<(u32, u32, u32)>,
}

impl<C: Lattice> Serialize for Runs<C> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut places = FxHashMap::default();
        let mut encoded = Encoded { cells: Vec::new(), runs: Vec::with_capacity(self.len()) };
        let mut at = 0;
        for run in &self.runs {
            let place = *places.entry(run.cell.digest()).or_insert_with(|| {
                encoded.cells.push(run.cell.clone());
                encoded.cells.len() as u32 - 1
            });
            encoded.runs.push((run.start - at, run.end - run.start, place));
            at = run.end;
        }
        encoded.serialize(serializer)
    }
}

impl<'de, C: Lattice + Deserialize<'de>> Deserialize<'de> for Runs<C> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = Encoded::<C>::deserialize(deserializer)?;
        let mut runs = Self::with_capacity(encoded.runs.len());
        for (gap, length, place) in encoded.runs {
            let start = runs.span().end.checked_add(gap);
            let range = start.and_then(|start| Some(start..start.checked_add(length)?));
            match range.zip(encoded.cells.get(place as usize)) {
                Some((range, cell)) => runs.push(range, cell.clone()),
                None => return Err(serde::de::Error::custom("a run is out of bounds")),
            }
        }
        Ok(runs)
    }
}

/// A short list in a cell.
pub trait List<T>: DerefMut<Target = [T]> {
    fn insert_at(&mut self, place: usize, entry: T);
}

impl<A: smallvec::Array> List<A::Item> for SmallVec<A> {
    fn insert_at(&mut self, place: usize, entry: A::Item) {
        self.insert(place, entry);
    }
}

impl<T> List<T> for ThinVec<T> {
    fn insert_at(&mut self, place: usize, entry: T) {
        self.insert(place, entry);
    }
}

/// Merges `other` into a list that is sorted by `key`, with `join` for entries of equal key.
pub fn join_sorted<T: Clone, K: Ord>(
    list: &mut impl List<T>,
    other: &[T],
    key: impl Fn(&T) -> K,
    join: impl Fn(&mut T, &T),
) {
    for entry in other {
        match list.binary_search_by_key(&key(entry), &key) {
            Ok(at) => join(&mut list[at], entry),
            Err(at) => list.insert_at(at, entry.clone()),
        }
    }
}
