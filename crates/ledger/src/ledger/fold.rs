//! Keeping the settled series of a start's packs as one.
//!
//! A fleet makes hundreds of series a sol, and most end as a single run. Folded together they cost
//! a run for each change of cell, and nothing for each shard. This is only how one node stores
//! them: peers still see every shard, and news of one unfolds it.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Range;

use rangemap::RangeMap;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};

use super::copies::PackCell;
use super::dossier::DossierId;
use super::runs::{Runs, digest_of};
use super::shard::{BATCH_TASKS, SERIES_PACKS};
use super::writing::Edit;
use super::{BatchId, Change, Entry, Ledger, OnDisk, SeriesId, Shard, ShardKey};
use crate::ids::{PlanId, StartId};

/// A fold tells this many ages of its shards apart. A peer that was last level before the oldest
/// has more listed to it than it needs.
const AGES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FoldKey {
    /// Up to disk format 1.5. A start unfolds it.
    Tasks(PlanId),
    Packs(StartId),
}

impl FoldKey {
    /// The fold that a shard belongs in, and its number there.
    fn of(key: ShardKey) -> Option<(Self, u32)> {
        match key {
            ShardKey::Tasks(BatchId { plan, number }) => Some((Self::Tasks(plan), number)),
            ShardKey::Packs(SeriesId { start, number }) => Some((Self::Packs(start), number)),
            _ => None,
        }
    }

    fn shard(self, number: u32) -> (ShardKey, Range<u32>) {
        match self {
            Self::Tasks(plan) => {
                let batch = BatchId { plan, number };
                (ShardKey::Tasks(batch), batch.tasks())
            }
            Self::Packs(start) => {
                let series = SeriesId { start, number };
                (ShardKey::Packs(series), series.packs())
            }
        }
    }

    /// The shards that the runs of this fold stand for.
    pub fn shards(self, runs: &Shard) -> impl Iterator<Item = (ShardKey, Shard)> {
        let mut numbers = BTreeSet::new();
        runs.for_each_range(|indices| numbers.extend(self.numbers(indices)));
        numbers.into_iter().map(move |it| self.shard(it)).map(|(key, all)| (key, runs.slice([all])))
    }

    /// The numbers of the shards that these indices touch.
    fn numbers(self, indices: Range<u32>) -> Range<u32> {
        let length = if let Self::Tasks(_) = self { BATCH_TASKS } else { SERIES_PACKS };
        indices.start / length..indices.end.div_ceil(length)
    }
}

#[derive(Debug)]
pub struct Fold {
    /// The runs of every shard that was ever folded in. One that is unfolded overrides its part.
    runs: Shard,
    /// For each folded shard by number, a version of the ledger at or after its last change.
    versions: RangeMap<u32, u64>,
}

impl Fold {
    fn shard(&self, fold: FoldKey, number: u32) -> (ShardKey, Shard) {
        let (key, indices) = fold.shard(number);
        (key, self.runs.slice([indices]))
    }

    fn merge_old_ages(&mut self) {
        let ages: BTreeSet<u64> = self.versions.iter().map(|(_, &version)| version).collect();
        if let Some(&oldest) = ages.iter().nth_back(AGES) {
            let raised = self.versions.iter().map(|(numbers, &v)| (numbers.clone(), v.max(oldest)));
            self.versions = raised.collect();
        }
    }
}

/// The digests of the folds, added up in groups, so that two ledgers can pass over most of theirs.
#[derive(Debug, Default)]
pub struct Sums(Vec<u64>);

impl Sums {
    const GROUPS: usize = 1024;

    fn group(key: FoldKey) -> usize {
        FxBuildHasher.hash_one(key) as usize % Self::GROUPS
    }

    fn of(&self, key: FoldKey) -> u64 {
        self.0.get(Self::group(key)).copied().unwrap_or(0)
    }

    /// Adds a fold, or takes it out again.
    fn toggle(&mut self, key: FoldKey, runs: &Shard) {
        self.0.resize(Self::GROUPS, 0);
        self.0[Self::group(key)] ^= digest_of(&(key, runs.digest()));
    }
}

impl Shard {
    /// Whether no search of [`Ledger::shards`] for work or for trouble could find any in it.
    fn is_settled(&self) -> bool {
        match self {
            Self::Packs(runs) => runs.iter().all(|(_, cell)| cell.saved()),
            _ => false,
        }
    }
}

impl Ledger {
    /// Folds the settled shards that have not changed after `version`, and gives the writes that
    /// do the same on disk.
    pub fn fold(&mut self, version: u64) -> Vec<Edit> {
        let settled = |_: &ShardKey, e: &mut Entry| e.version <= version && e.shard.is_settled();
        let mut entries: Vec<_> = self.shards.extract_if(settled).collect();
        entries.sort_unstable_by_key(|(key, _)| *key);
        let mut writes = Vec::new();
        let fold_of = |key| FoldKey::of(key).expect("only series settle");
        for entries in entries.chunk_by(|a, b| fold_of(a.0).0 == fold_of(b.0).0) {
            let (key, first) = (fold_of(entries[0].0).0, &entries[0].1.shard);
            let empty = || Fold { runs: first.slice([]), versions: RangeMap::new() };
            if let Some(before) = self.folds.get(&key) {
                self.fold_sums.toggle(key, &before.runs);
            }
            let fold = self.folds.entry(key).or_insert_with(empty);
            let latest = entries.iter().map(|(_, entry)| entry.version).max().unwrap_or(version);
            for (key, entry) in entries {
                let number = fold_of(*key).1;
                fold.runs.overlay(&entry.shard);
                fold.versions.insert(number..number + 1, latest);
                writes.push(Edit::DeleteShard(*key));
            }
            self.folded_up_to = self.folded_up_to.max(latest);
            self.fold_sums.toggle(key, &fold.runs);
            fold.merge_old_ages();
            writes.push(Edit::PutFold(key, fold.runs.clone()));
        }
        self.share_cells(version);
        self.writing.tidy_soon();
        writes
    }

    /// Files the folded series whose packs are all released or spent, and gives the writes that do the same on
    /// disk. It leaves those with a cell that `stays`, and those that cost a fold nothing.
    pub fn file_released_series(&mut self, stays: impl Fn(&PackCell) -> bool) -> Vec<Edit> {
        let mut chosen = Vec::new();
        for (&key, fold) in &self.folds {
            let (FoldKey::Packs(start), Shard::Packs(runs)) = (key, &fold.runs) else { continue };
            for number in fold.versions.iter().flat_map(|(numbers, _)| numbers.clone()) {
                let series = SeriesId { start, number };
                let (packs, mut cells) = (series.packs(), runs.within(series.packs()));
                let first_run = runs.within(packs.start..packs.end.saturating_add(1)).next();
                if cells.all(|(_, cell)| cell.is_released_or_spent() && !stays(cell))
                    && first_run.is_none_or(|(run, _)| run.end <= packs.end)
                {
                    chosen.push(series);
                }
            }
        }
        chosen.sort_unstable();
        let mut writes = Vec::new();
        for all in chosen.chunk_by(|a, b| a.start == b.start) {
            for &series in all {
                self.unfold(ShardKey::Packs(series));
            }
            writes.push(self.trim_fold(FoldKey::Packs(all[0].start), all));
        }
        let dossiers = chosen.into_iter().map(|series| (DossierId::Series(series), Vec::new()));
        writes.extend(self.file(&Vec::from_iter(dossiers)));
        writes
    }

    /// Cuts these series, which are sorted, out of their fold. The part of any other stays, since that
    /// may be all that the disk has of one that is unfolded.
    fn trim_fold(&mut self, key: FoldKey, gone: &[SeriesId]) -> Edit {
        let mut fold = self.folds.remove(&key).expect("the series were in it");
        self.fold_sums.toggle(key, &fold.runs);
        let starts = [0].into_iter().chain(gone.iter().map(|it| it.packs().end));
        let ends = gone.iter().map(|it| it.packs().start).chain([u32::MAX]);
        let kept = starts.zip(ends).map(|(start, end)| start..end);
        fold.runs = fold.runs.slice(kept.filter(|it| !it.is_empty()));
        if fold.runs.run_count() == 0 {
            return Edit::DeleteFold(key);
        }
        self.fold_sums.toggle(key, &fold.runs);
        let write = Edit::PutFold(key, fold.runs.clone());
        self.folds.insert(key, fold);
        write
    }

    /// Equal cells that arrived apart take memory once each, and a cell is twenty times a run.
    fn share_cells(&mut self, version: u64) {
        let (mut tasks, mut packs) = (FxHashMap::default(), FxHashMap::default());
        let quiet = self.shards.values_mut().filter(|entry| entry.version <= version);
        let folds = self.folds.values_mut().map(|fold| &mut fold.runs);
        for shard in folds.chain(quiet.map(|entry| &mut entry.shard)) {
            match shard {
                Shard::Tasks(runs) => Runs::share_cells(runs, &mut tasks),
                Shard::Packs(runs) => Runs::share_cells(runs, &mut packs),
                _ => {}
            }
        }
    }

    /// Takes in a fold from disk, after every shard from there.
    pub fn load_fold(&mut self, key: FoldKey, runs: Shard) {
        if let FoldKey::Tasks(_) = key {
            for (key, tasks) in key.shards(&runs) {
                self.add(key, tasks);
            }
            return self.writing.delete_fold(key);
        }
        self.version += 1;
        self.folded_up_to = self.version;
        let mut versions = RangeMap::new();
        runs.for_each_range(|indices| {
            for number in key.numbers(indices.clone()) {
                let (key, all) = key.shard(number);
                if !self.shards.contains_key(&key) {
                    // It was taken out of any volume that still has it, and folded again.
                    self.override_filed(key);
                    versions.insert(number..number + 1, self.version);
                    let range = indices.start.max(all.start)..indices.end.min(all.end);
                    self.changes.push(Change { key, range, source: None });
                }
            }
        });
        self.fold_sums.toggle(key, &runs);
        self.folds.insert(key, Fold { runs, versions });
    }

    /// The shard as it is, or else the whole fold that it belongs in.
    pub(super) fn shard_or_fold(&self, key: ShardKey) -> Option<&Shard> {
        self.unfolded(key).or_else(|| Some(&self.folds.get(&FoldKey::of(key)?.0)?.runs))
    }

    /// A folded shard, with its version.
    pub(super) fn folded(&self, key: ShardKey) -> Option<(Shard, u64)> {
        let (key, number) = FoldKey::of(key)?;
        let fold = self.folds.get(&key)?;
        let version = *fold.versions.get(&number)?;
        Some((fold.shard(key, number).1, version))
    }

    /// The folded shards that may have changed after `version`.
    pub fn folded_since(&self, version: u64) -> impl Iterator<Item = (ShardKey, Shard)> {
        let folds = self.folds.iter().take_while(move |_| version < self.folded_up_to);
        folds.flat_map(move |(&key, fold)| {
            let later = fold.versions.iter().filter(move |&(_, &changed)| changed > version);
            later.flat_map(|(numbers, _)| numbers.clone()).map(move |n| fold.shard(key, n))
        })
    }

    pub(super) fn visit_folded_packs(&self, mut visit: impl FnMut(StartId, Range<u32>, &PackCell)) {
        for (&key, fold) in &self.folds {
            let (FoldKey::Packs(start), Shard::Packs(runs)) = (key, &fold.runs) else { continue };
            for (numbers, _) in fold.versions.iter() {
                let packs = key.shard(numbers.start).1.start..key.shard(numbers.end - 1).1.end;
                for (seqs, cell) in runs.within(packs) {
                    visit(start, seqs, cell);
                }
            }
        }
    }

    /// The batches and series in which this ledger may know more than the other: all but those
    /// that both have folded or filed alike.
    pub fn tokens_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = ShardKey> + 'a {
        let unlike = self
            .folds
            .iter()
            .filter(|(key, _)| self.fold_sums.of(**key) != other.fold_sums.of(**key));
        let folded = unlike.flat_map(|(&key, fold)| {
            let news = match other.folds.get(&key) {
                Some(theirs) if theirs.runs.digest() == fold.runs.digest() => None,
                Some(theirs) => theirs.runs.news_in(&fold.runs),
                None => Some(fold.runs.clone()),
            };
            let mut numbers = Vec::new();
            news.inspect(|news| {
                news.for_each_range(|indices| numbers.extend(key.numbers(indices)))
            });
            numbers.into_iter().map(move |number| key.shard(number).0)
        });
        self.shards
            .keys()
            .copied()
            .filter(|&key| FoldKey::of(key).is_some())
            .chain(folded)
            .chain(self.filed_beyond(other))
    }

    /// Gives a folded shard an entry of its own again, if these facts could change it. Tells
    /// whether they are worth merging.
    pub(super) fn unfold_for(&mut self, key: ShardKey, facts: &Shard) -> bool {
        let Some((shard, _)) = self.folded(key) else { return true };
        let is_news = shard.news_in(facts).is_some();
        if is_news {
            self.unfold(key);
        }
        is_news
    }

    fn unfold(&mut self, key: ShardKey) {
        let Some((shard, version)) = self.folded(key) else { return };
        self.shards.insert(key, Entry::new(shard, version, OnDisk::Whole));
        self.recount_change(key, version);
        if let Some((key, number)) = FoldKey::of(key)
            && let Some(fold) = self.folds.get_mut(&key)
        {
            fold.versions.remove(number..number + 1);
        }
    }
}
