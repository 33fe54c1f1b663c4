//! How far this node has read the deltas of one correspondent, and the leaves that came early.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use super::Leaf;
use crate::ids::StartId;
use crate::packed::Bytes;
use crate::planted::Bug;
use crate::time::Millis;
use crate::wire::MAX_MESSAGE_BYTES;

/// Starts have no order, so a late letter of an ended one is read like any other. Past this many,
/// the one that wrote longest ago is forgotten, which can only cost a repeat.
const MOST_STARTS: usize = 16;
/// Twice the longest chapter. Leaves that find no room are reported missing.
pub const MOST_EARLY_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// What an early leaf is taken to cost besides its bytes.
const LEAF_OVERHEAD: usize = 128;
/// Past this many gaps among a start's letters, the oldest counts as read.
const MOST_GAPS: usize = 1024;
const MOST_REPORTED_RANGES: usize = 256;
const MOST_REPORTED_GAPS: usize = 8;

/// How far one start's deltas have been merged. It is written in the same step as their facts, so
/// a restart keeps it and an old disk takes it back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The last whole delta.
    level: u64,
    /// The last leaf.
    leaf: u64,
    /// The mission time of the start's latest letter, by its own clock.
    written: Millis,
}

/// What a reader tells one start of the writer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub(super) level: u64,
    leaf: u64,
    early: Vec<RangeInclusive<u64>>,
    /// The last letter whose bulletin it took in. What it lacks of the letters so far is taken for lost.
    pub heard: u64,
    /// The last letters that this start of the reader has read.
    read: Vec<RangeInclusive<u64>>,
}

impl Report {
    /// `None` if the letter is older than the report can tell.
    pub fn has_read(&self, serial: u64) -> Option<bool> {
        let is_covered = self.read.iter().any(|range| *range.start() <= serial);
        is_covered.then(|| self.read.iter().any(|range| range.contains(&serial)))
    }
    pub(super) fn has(&self, leaf: u64) -> bool {
        let next = self.early.partition_point(|range| *range.end() < leaf);
        leaf <= self.leaf || self.early.get(next).is_some_and(|range| range.contains(&leaf))
    }
}

#[derive(Debug, Default)]
pub struct Reading {
    starts: BTreeMap<StartId, Start>,
}

#[derive(Debug, Default)]
struct Start {
    bookmark: Bookmark,
    serials: RangeInclusiveSet<u64>,
    heard: u64,
    early: BTreeMap<u64, Leaf>,
    early_bytes: usize,
}

impl Reading {
    pub fn resume(bookmarks: Vec<(StartId, Bookmark)>) -> Self {
        let start = |(id, bookmark)| (id, Start { bookmark, ..Start::default() });
        Self { starts: bookmarks.into_iter().map(start).collect() }
    }

    pub fn bookmarks(&self) -> Vec<(StartId, Bookmark)> {
        self.starts.iter().map(|(&id, start)| (id, start.bookmark)).collect()
    }

    /// The last delta of that start that has been merged whole.
    pub fn level(&self, writer: StartId) -> u64 {
        self.starts.get(&writer).map_or(0, |start| start.bookmark.level)
    }

    pub fn reports(&self) -> Vec<(StartId, Report)> {
        self.starts.iter().map(|(&id, start)| (id, start.report())).collect()
    }

    /// Notes a letter, and tells whether it is new to this start.
    pub fn open(&mut self, writer: StartId, serial: u64, written: Millis) -> bool {
        if !self.starts.contains_key(&writer) && self.starts.len() >= MOST_STARTS {
            let oldest = self.starts.iter().min_by_key(|(_, start)| start.bookmark.written);
            let oldest = oldest.map(|(&id, _)| id);
            self.starts.retain(|&id, _| Some(id) != oldest);
        }
        let Start { serials, bookmark, .. } = self.starts.entry(writer).or_default();
        if serials.contains(&serial) {
            return false;
        }
        serials.insert(serial..=serial);
        if let Some(second) = serials.iter().nth(1).filter(|_| serials.len() > MOST_GAPS) {
            serials.insert(0..=*second.start());
        }
        bookmark.written = bookmark.written.max(written);
        true
    }

    /// Notes that this letter's bulletin is taken in, unless a later one of its start has been.
    pub fn take_bulletin(&mut self, writer: StartId, serial: u64) -> bool {
        let start = self.starts.get_mut(&writer).filter(|start| start.heard < serial);
        start.map(|start| start.heard = serial).is_some()
    }

    /// Takes the leaves of an [opened](Self::open) letter, and gives the messages whose turn has come.
    pub fn read(&mut self, writer: StartId, mut leaves: Vec<Leaf>) -> Vec<Bytes> {
        leaves.retain(|leaf| leaf.inherits.is_none_or(|(start, it)| it <= self.level(start)));
        let Some(start) = self.starts.get_mut(&writer) else { return Vec::new() };
        let mut messages = Vec::new();
        for leaf in leaves {
            let mut next = Some(leaf.first);
            start.keep(leaf);
            while let Some(chapter) = next.and_then(|first| start.take_chapter(first)) {
                messages.extend(chapter);
                next = start.early.keys().copied().find(|&first| start.whole(first).is_some());
            }
        }
        self.shed(writer);
        messages
    }

    pub fn early_bytes(&self) -> usize {
        self.starts.values().map(|start| start.early_bytes).sum()
    }

    /// Drops other starts' early leaves, then those that a readable delta replaces, then the last.
    fn shed(&mut self, writer: StartId) {
        if self.early_bytes() <= MOST_EARLY_BYTES {
            return;
        }
        for (&id, start) in &mut self.starts {
            let readable = start.early.values().rev().find(|leaf| start.may_follow(leaf));
            let replaced = readable.map_or(0, |leaf| leaf.first - 1);
            start.remove(0..=if id == writer { replaced } else { u64::MAX });
            while let Some((&last, _)) = start.early.last_key_value()
                && start.early_bytes > MOST_EARLY_BYTES
            {
                start.remove(last..=last);
            }
        }
    }
}

impl Start {
    fn report(&self) -> Report {
        let early = RangeInclusiveSet::from_iter(self.early.keys().map(|&leaf| leaf..=leaf));
        let early = early.into_iter().take(MOST_REPORTED_RANGES).collect();
        let read = self.serials.iter().rev().take(MOST_REPORTED_GAPS).cloned().collect();
        Report {
            level: self.bookmark.level,
            leaf: self.bookmark.leaf,
            early,
            heard: self.heard,
            read,
        }
    }

    fn keep(&mut self, leaf: Leaf) {
        if self.bookmark.leaf < leaf.first
            && (leaf.first..=leaf.last).contains(&leaf.number)
            && !self.early.contains_key(&leaf.number)
        {
            self.early_bytes += leaf.bytes.0.len() + LEAF_OVERHEAD;
            self.early.insert(leaf.number, leaf);
        }
    }

    fn remove(&mut self, leaves: RangeInclusive<u64>) -> Vec<Vec<u8>> {
        let removed = self.early.extract_if(leaves, |_, _| true).map(|(_, leaf)| leaf.bytes.0);
        let removed = Vec::from_iter(removed);
        self.early_bytes -= removed.iter().map(|bytes| bytes.len() + LEAF_OVERHEAD).sum::<usize>();
        removed
    }

    /// Whether all that must precede the leaf's chapter has been merged. Safety rests on this.
    fn may_follow(&self, leaf: &Leaf) -> bool {
        match leaf.base {
            Some(base) => base <= self.bookmark.level || Bug::MergePastGap.is_planted(),
            None => leaf.first - 1 == self.bookmark.leaf,
        }
    }

    /// The leaf of this number, if it begins a chapter that is all here and may follow.
    fn whole(&self, first: u64) -> Option<&Leaf> {
        let leaf = self.early.get(&first).filter(|it| it.first == first && self.may_follow(it))?;
        (first..=leaf.last).rev().all(|number| self.early.contains_key(&number)).then_some(leaf)
    }

    fn take_chapter(&mut self, first: u64) -> Option<Vec<Bytes>> {
        let &Leaf { last, ends_edition, .. } = self.whole(first)?;
        let messages = postcard::from_bytes(&self.remove(first..=last).concat()).ok()?;
        self.remove(0..=last);
        self.bookmark.leaf = last;
        if ends_edition {
            self.bookmark.level = last;
        }
        Some(messages)
    }
}

impl Reading {
    /// Forgets how far a start was read, because a message of its could not be decoded.
    pub fn spoil(&mut self, writer: StartId) {
        if let Some(Start { bookmark, .. }) = self.starts.get_mut(&writer) {
            (bookmark.level, bookmark.leaf) = (0, 0);
        }
    }
}
