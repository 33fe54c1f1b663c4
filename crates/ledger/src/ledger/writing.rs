//! Putting the ledger's changes on disk at a cost that follows the changes.
//!
//! A step changes two or three of the hundreds of runs in each of a dozen shards. It writes only
//! those, as one record of news. Once such records are a good part of the size of the shards that
//! they amend, those shards are written whole and the records are deleted. Facts merge by union, so
//! a start may read the records in any order, and one that is out of date does no harm.

use std::mem::{replace, take};
use std::ops::Range;
use std::sync::Arc;

use super::cabinet::Volume;
use super::entry::Entry;
use super::fold::FoldKey;
use super::{Ledger, Shard, ShardKey};

/// A change of more runs than this is written as a whole shard.
const MOST_RUNS: usize = 64;
/// The shards are written once the news has one run for this many of theirs.
const SHARD_RUNS_A_NEWS_RUN: usize = 4;
/// They wait for at least this many runs of news.
const FEWEST_RUNS: usize = 256;

/// A change to the ledger's records on disk. The node makes a write of each.
#[derive(Clone, Debug)]
pub enum Edit {
    PutShard(ShardKey, Shard),
    PutFold(FoldKey, Shard),
    PutNews(u64, Arc<[(ShardKey, Shard)]>),
    PutVolume(u32, Arc<Volume>),
    DeleteShard(ShardKey),
    DeleteFold(FoldKey),
    DeleteNews(u64),
    DeleteVolume(u32),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OnDisk {
    Whole,
    /// Its own record lacks facts that are in records of news.
    Amended,
    /// It is to be written whole in this step.
    Due,
}

#[derive(Debug, Default)]
pub struct Writing {
    due: Vec<ShardKey>,
    /// Deletions of the records that those replace.
    replaced: Vec<Edit>,
    /// This step's.
    news: Vec<(ShardKey, Shard)>,
    /// The numbers of the records of news that are on disk, and how many runs they hold.
    records: Range<u64>,
    news_runs: usize,
    /// The shards that those amend, and how many runs they hold.
    amended: Vec<ShardKey>,
    amended_runs: usize,
}

impl Writing {
    pub fn write_whole(&mut self, key: ShardKey, entry: &mut Entry) {
        if replace(&mut entry.on_disk, OnDisk::Due) != OnDisk::Due {
            self.due.push(key);
        }
    }

    /// Sees to it that `news`, which the entry has taken, is written in this step.
    pub fn write(&mut self, key: ShardKey, entry: &mut Entry, news: Shard) {
        let has_runs = matches!(news, Shard::Tasks(_) | Shard::Packs(_));
        if entry.on_disk == OnDisk::Due || !has_runs || news.run_count() > MOST_RUNS {
            return self.write_whole(key, entry);
        }
        if replace(&mut entry.on_disk, OnDisk::Amended) == OnDisk::Whole {
            self.amended.push(key);
            self.amended_runs += entry.shard.run_count();
        }
        self.news_runs += news.run_count();
        self.news.push((key, news));
    }

    /// Deletes a fold's record in the step that writes the shards which have come out of it.
    pub fn delete_fold(&mut self, key: FoldKey) {
        self.replaced.push(Edit::DeleteFold(key));
    }

    /// The same for a volume's.
    pub fn delete_volume(&mut self, number: u32) {
        self.replaced.push(Edit::DeleteVolume(number));
    }

    /// Has this step write every amended shard whole, and delete the records of news.
    pub fn tidy_soon(&mut self) {
        self.news_runs = usize::MAX / 2;
    }
}

impl Ledger {
    /// Takes in a shard from disk. The node acts on it as on any other change.
    pub fn load(&mut self, key: ShardKey, shard: &Shard) {
        // It has a record of its own, so it was taken out of any volume that still has it.
        self.take_out(key);
        let is_new = !self.shards.contains_key(&key);
        self.merge(key, shard, None);
        if let Some(entry) = self.shards.get_mut(&key).filter(|_| is_new) {
            entry.on_disk = OnDisk::Whole;
            self.writing.due.pop();
        }
    }

    /// Takes in a record of news from disk, after every shard and fold from there, and after the
    /// records with lower numbers.
    pub fn load_news(&mut self, number: u64, news: &[(ShardKey, Shard)]) {
        for (key, facts) in news {
            self.merge(*key, facts, None);
        }
        let records = &mut self.writing.records;
        *records = if Range::is_empty(records) { number } else { records.start }..number + 1;
        self.writing.tidy_soon();
    }

    /// Adds the writes that put all changes since the last call on disk.
    pub fn write_changes<W: From<Edit>>(&mut self, writes: &mut Vec<W>) {
        if !self.has_changes() {
            self.filed.end_step();
        }
        let Self { shards, writing, .. } = self;
        writes.extend(writing.replaced.drain(..).map(W::from));
        if writing.news_runs >= FEWEST_RUNS.max(writing.amended_runs / SHARD_RUNS_A_NEWS_RUN) {
            let Writing { records, amended, due, .. } = take(writing);
            *writing = Writing { due, records: records.end..records.end, ..Writing::default() };
            writes.extend(records.map(|number| Edit::DeleteNews(number).into()));
            for key in amended {
                let entry = shards.get_mut(&key).filter(|entry| entry.on_disk == OnDisk::Amended);
                if let Some(entry) = entry {
                    writing.write_whole(key, entry);
                }
            }
        } else if !writing.news.is_empty() {
            let news = writing.news.drain(..).collect();
            writes.push(Edit::PutNews(writing.records.end, news).into());
            writing.records.end += 1;
        }
        writes.extend(writing.due.drain(..).filter_map(|key| {
            let entry = shards.get_mut(&key)?;
            entry.on_disk = OnDisk::Whole;
            Some(Edit::PutShard(key, entry.shard.clone()).into())
        }));
    }
}
