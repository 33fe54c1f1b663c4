//! The deltas that one reader has not confirmed, and which of their leaves to send next.

use std::collections::{BTreeMap, BTreeSet};

use super::{Leaf, Mark, Report, ResumePoint};
use crate::ids::StartId;
use crate::packed::Bytes;
use crate::sync::SyncMessage;
use crate::wire::Message;

/// Leaves are shorter only where letters are.
const LEAF_BYTES: usize = 4000;
const LEAST_LEAF_BYTES: usize = 500;
/// A chapter ends with the message that takes it past this. The reader holds it until it is whole.
const CHAPTER_BYTES: usize = 64_000;
/// Past this, every other mark is dropped. An earlier one can stand in for it.
const MOST_MARKS: usize = 256;
/// A backlog of less than this is not worth cutting afresh.
const SMALL_BACKLOG: usize = 4 * LEAF_BYTES;

#[derive(Debug, Default)]
pub struct Deltas {
    /// By number, each with the last letter that carried it.
    backlog: BTreeMap<u64, (Leaf, u64)>,
    backlog_bytes: usize,
    /// The size of the backlog when it last had nothing twice.
    compact_bytes: usize,
    unsent: BTreeSet<u64>,
    /// The last leaf that was repeated unasked.
    repeated: u64,
    numbered: u64,
    /// The delta that the reader last said it has.
    level: u64,
    /// Of that delta and the later ones.
    marks: BTreeMap<u64, Mark>,
    /// What the reader is taken to have from an earlier start.
    pub resume_point: Option<ResumePoint>,
    /// How long a letter could be when a pass last began, if one has.
    pub letter_bytes: Option<usize>,
}

impl Deltas {
    /// The delta that the next one follows.
    pub fn latest(&self) -> (u64, Mark) {
        self.at_or_before(u64::MAX)
    }

    pub fn confirmed(&self) -> (u64, Mark) {
        self.at_or_before(self.level)
    }

    fn at_or_before(&self, delta: u64) -> (u64, Mark) {
        let found = self.marks.range(..=delta).next_back();
        found.map(|(&number, mark)| (number, mark.clone())).unwrap_or_default()
    }

    /// Adds a delta that follows the [latest](Self::latest).
    pub fn add(&mut self, messages: &[Message], mark: Mark) {
        self.append(self.latest().0, chapters(messages), mark);
    }

    /// Whether one delta might say what the backlog does in half the bytes.
    pub fn is_bloated(&self) -> bool {
        self.backlog_bytes > 2 * self.compact_bytes + SMALL_BACKLOG
    }

    /// Puts a delta that follows the [confirmed](Self::confirmed) one in place of the backlog, if
    /// that halves it. Otherwise it is not worth losing the leaves that are on their way.
    pub fn compact(&mut self, messages: &[Message], mark: Mark) {
        let chapters = chapters(messages);
        if 2 * chapters.iter().map(Vec::len).sum::<usize>() <= self.backlog_bytes {
            self.drop_up_to(u64::MAX);
            self.append(self.confirmed().0, chapters, mark);
        }
        self.compact_bytes = self.backlog_bytes;
    }

    fn append(&mut self, base: u64, chapters: Vec<Vec<u8>>, mark: Mark) {
        let was_empty = self.backlog.is_empty();
        let leaf_bytes =
            self.letter_bytes.map_or(LEAF_BYTES, |it| (it / 2).clamp(LEAST_LEAF_BYTES, LEAF_BYTES));
        for (place, chapter) in chapters.iter().enumerate() {
            let (base, ends_edition) = ((place == 0).then_some(base), place + 1 == chapters.len());
            let inherits =
                self.resume_point.as_ref().filter(|_| base == Some(0)).map(|it| it.delta);
            let first = self.numbered + 1;
            self.numbered += chapter.len().div_ceil(leaf_bytes) as u64;
            self.backlog_bytes += chapter.len();
            for (number, bytes) in (first..).zip(chapter.chunks(leaf_bytes)) {
                let (last, bytes) = (self.numbered, Bytes(bytes.into()));
                let leaf = Leaf { number, first, last, base, inherits, ends_edition, bytes };
                self.backlog.insert(number, (leaf, u64::MAX));
                self.unsent.insert(number);
            }
        }
        if was_empty {
            self.compact_bytes = self.backlog_bytes;
        }
        if self.marks.len() == MOST_MARKS {
            self.marks = std::mem::take(&mut self.marks).into_iter().step_by(2).collect();
        }
        self.marks.insert(self.numbered, mark);
    }

    fn drop_up_to(&mut self, number: u64) {
        for (number, (leaf, _)) in self.backlog.extract_if(..=number, |_, _| true) {
            self.backlog_bytes -= leaf.bytes.0.len();
            self.unsent.remove(&number);
        }
        self.compact_bytes = self.compact_bytes.min(self.backlog_bytes);
    }

    /// Takes the reader to have nothing, so that the next delta has everything.
    pub fn start_over(&mut self) {
        *self =
            Self { numbered: self.numbered, letter_bytes: self.letter_bytes, ..Self::default() };
    }

    /// Starts over if these reports show that the reader cannot read what builds on the resume point.
    pub fn check_resume_point(&mut self, reports: &[(StartId, Report)]) {
        let Some((start, delta)) = self.resume_point.as_ref().map(|it| it.delta) else { return };
        if self.level == 0 && !reports.iter().any(|(of, it)| *of == start && it.level >= delta) {
            self.start_over();
        }
    }

    /// Takes in the reader's latest report, and lines up again what that shows to be lost.
    pub fn hear(&mut self, report: &Report) {
        if report.level < self.level {
            return self.start_over();
        }
        self.level = report.level.min(self.numbered);
        self.drop_up_to(self.level);
        self.marks = self.marks.split_off(&self.confirmed().0);
        for (&number, &(_, serial)) in &self.backlog {
            if report.has(number) {
                self.unsent.remove(&number);
            } else if serial <= report.heard {
                self.unsent.insert(number);
            }
        }
    }

    /// Lines up again the leaves of the letters after this one.
    pub fn take_back(&mut self, left: u64) {
        let cut = self.backlog.iter().filter(|&(_, &(_, serial))| serial > left);
        self.unsent.extend(cut.map(|(&number, _)| number));
    }

    /// Lines up about this much of the backlog again, going round, since no report may ever come.
    pub fn repeat(&mut self, bytes: usize) {
        let round =
            self.backlog.range(self.repeated + 1..).chain(self.backlog.range(..=self.repeated));
        let mut taken = 0;
        for (&number, (leaf, _)) in round {
            if taken >= bytes {
                break;
            }
            taken += leaf.bytes.0.len();
            self.unsent.insert(number);
            self.repeated = number;
        }
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    /// The size of the next leaf in line.
    pub fn next_bytes(&self) -> u64 {
        let next = self.unsent.first().and_then(|number| self.backlog.get(number));
        next.map_or(0, |(leaf, _)| leaf.bytes.0.len() as u64)
    }

    /// The next leaf in line, for the letter with this serial number.
    pub fn next(&mut self, serial: u64) -> Option<Leaf> {
        let (leaf, carried_by) = self.backlog.get_mut(&self.unsent.pop_first()?)?;
        *carried_by = serial;
        Some(leaf.clone())
    }
}

/// There is always one, and none is empty.
fn chapters(messages: &[Message]) -> Vec<Vec<u8>> {
    let (mut chapters, mut bytes) = (vec![Vec::new()], 0);
    for message in messages {
        // Sweeps stay with the scope that precedes them.
        if bytes >= CHAPTER_BYTES && !matches!(message, Message::Sync(SyncMessage::Sweeps(_))) {
            chapters.push(Vec::new());
            bytes = 0;
        }
        let encoded = message.encode();
        bytes += encoded.len();
        chapters.last_mut().expect("there is one from the start").push(Bytes(encoded));
    }
    chapters.iter().map(|it| postcard::to_stdvec(it).expect("bytes have an encoding")).collect()
}
