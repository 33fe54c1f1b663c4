//! Where in the heap a pack's bytes lie.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::heap::Span;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Each span with its offset in the pack, in order.
    pieces: Vec<(u64, Span)>,
    /// The backup copy of the pack's manifest.
    pub backup: Option<Span>,
}

impl Layout {
    pub fn end(&self) -> u64 {
        self.pieces.last().map_or(0, |(at, span)| at + span.len)
    }

    pub fn spans(&self) -> impl Iterator<Item = Span> + '_ {
        self.pieces.iter().map(|&(_, span)| span).chain(self.backup)
    }

    /// The highest file that holds some of the items.
    pub fn last_file(&self) -> Option<u64> {
        self.pieces.iter().map(|(_, span)| span.file).max()
    }

    /// Adds a later slice of the same pack.
    pub fn append(&mut self, slice: &Self) {
        for &(at, span) in &slice.pieces {
            self.push(at, span);
        }
    }

    /// Places a span at `at`, which is not before the end.
    pub fn push(&mut self, at: u64, span: Span) {
        let continues = at == self.end();
        match self.pieces.last_mut() {
            _ if span.len == 0 => {}
            Some((_, last)) if continues && (last.file, last.end()) == (span.file, span.offset) => {
                last.len += span.len;
            }
            _ => self.pieces.push((at, span)),
        }
    }

    /// Forgets the bytes from `at` on, and returns their spans.
    pub fn truncate(&mut self, at: u64) -> Vec<Span> {
        if at >= self.end() {
            return Vec::new();
        }
        let cut = self.slice(at..u64::MAX).spans().chain(self.backup).collect();
        *self = self.slice(0..at);
        cut
    }

    /// Puts a span of their length in the place of these bytes, or leaves a gap. Gives where they lay.
    pub fn replace(&mut self, range: Range<u64>, new: Option<Span>) -> Self {
        let (old, rest) = (self.slice(range.clone()), self.slice(range.end..u64::MAX));
        self.pieces = self.slice(0..range.start).pieces;
        if let Some(span) = new {
            self.push(range.start, span);
        }
        self.append(&rest);
        old
    }

    /// The layout of just these bytes, at their offsets in the pack.
    pub fn slice(&self, range: Range<u64>) -> Self {
        let clip = |&(at, span): &(u64, Span)| {
            let (start, end) = (at.max(range.start), (at + span.len).min(range.end));
            (start < end).then(|| {
                (start, Span { offset: span.offset + (start - at), len: end - start, ..span })
            })
        };
        let pieces = self.pieces[self.first_past(range.start)..].iter().map_while(clip).collect();
        Self { pieces, backup: None }
    }

    /// The bytes from `offset` to the end of the span that holds it.
    pub fn find(&self, offset: u64) -> Option<Span> {
        let &(at, span) = self.pieces.get(self.first_past(offset))?;
        let skip = offset.checked_sub(at)?;
        Some(Span { offset: span.offset + skip, len: span.len - skip, ..span })
    }

    /// Whether files of these lengths hold every byte of the range.
    pub fn covers(&self, range: Range<u64>, files: &BTreeMap<u64, u64>) -> bool {
        let present = |span: &Span| span.is_in(files);
        let held: u64 = self.slice(range.clone()).spans().filter(present).map(|s| s.len).sum();
        held == range.end - range.start
    }

    pub fn has_backup(&self, files: &BTreeMap<u64, u64>) -> bool {
        self.backup.is_some_and(|span| span.is_in(files))
    }

    pub fn backup_bytes(&self) -> u64 {
        self.backup.map_or(0, |span| span.len)
    }

    /// The index of the first piece that ends after `offset`.
    fn first_past(&self, offset: u64) -> usize {
        self.pieces.partition_point(|(at, span)| at + span.len <= offset)
    }
}
