//! The numbered files that hold pack bytes.
//!
//! Small regions share a file, so that many items cost one fsync and no directory entry. A large
//! region gets a file of its own. No place is ever used twice: freeing punches a hole, and a file
//! goes when all of it is free. The newest file is only emptied, until there is a newer one, so that
//! a start knows which numbers have been used.

mod folder;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rangemap::RangeSet;
use rustix::fs::{FallocateFlags, OFlags};
use serde::{Deserialize, Serialize};

pub use self::folder::{Folder, Stat, lengths};
use crate::durable::{OpenFile, Written};
use crate::error::{At, Error, Result};

/// A region up to this size goes in the shared file.
pub const SMALL_BYTES: u64 = 1 << 20;
/// Bounds what one live item can pin on a file system that cannot punch holes.
const SHARED_FILE_BYTES: u64 = 64 << 20;
pub const BLOCK_BYTES: u64 = 4096;
/// Every file is accounted for as if it were this long, so a growing file is no special case.
const ENDLESS: u64 = 1 << 62;

/// A file's number and an offset in it.
pub type Place = (u64, u64);

/// A stretch of one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub file: u64,
    pub offset: u64,
    pub len: u64,
}

impl Span {
    pub fn end(&self) -> u64 {
        self.offset + self.len
    }

    pub fn places(&self) -> Range<Place> {
        (self.file, self.offset)..(self.file, self.end())
    }

    /// Whether files of these lengths hold it.
    pub fn is_in(&self, files: &BTreeMap<u64, u64>) -> bool {
        files.get(&self.file).is_some_and(|&len| len >= self.end())
    }

    fn of(file: u64, range: Range<u64>) -> Self {
        Self { file, offset: range.start, len: range.end - range.start }
    }
}

impl From<Range<Place>> for Span {
    /// The places are in one file.
    fn from(places: Range<Place>) -> Self {
        Self::of(places.start.0, places.start.1..places.end.1)
    }
}

/// All of `files` that lies outside the `claimed` spans, in order.
pub fn unclaimed(files: &BTreeMap<u64, u64>, claimed: impl Iterator<Item = Span>) -> Vec<Span> {
    let mut claimed = Vec::from_iter(claimed.filter(|span| span.len > 0));
    claimed.sort_unstable_by_key(|span| (span.file, span.offset));
    let (mut claimed, mut gaps) = (claimed.into_iter().peekable(), Vec::new());
    for &file in files.keys() {
        let mut at = 0;
        while let Some(span) = claimed.next_if(|span| span.file <= file) {
            if span.file == file {
                if at < span.offset {
                    gaps.push(Span::of(file, at..span.offset));
                }
                at = at.max(span.end());
            }
        }
        if at < ENDLESS {
            gaps.push(Span::of(file, at..ENDLESS));
        }
    }
    gaps
}

pub struct Heap {
    pub dir: Folder,
    /// What bytes must leave free, so that the records can always be written.
    headroom: u64,
    /// What regions have written, and nothing has claimed.
    loose_bytes: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    next_file: u64,
    /// The highest file that is there, and whether all of it is free.
    newest: Option<(u64, bool)>,
    /// The shared file, and where its next region starts.
    shared: Option<(Written, u64)>,
    garbage: Vec<Span>,
    /// What has been swept, in the files that are still there.
    free: RangeSet<Place>,
    /// How much of that shares a block with bytes in use, and so still takes room.
    slack_bytes: u64,
    /// The backups of deleted packs, which are zeroed even where they share a block.
    obsolete: Vec<Span>,
    /// The files that may still be written or synced.
    open: BTreeMap<u64, Weak<OpenFile>>,
}

impl State {
    /// Gives the span widened to its free neighbours.
    fn note_free(&mut self, span: Span) -> Range<Place> {
        let slack = |hole: &Range<Place>| {
            let blocks = whole_blocks(hole.start.1..hole.end.1);
            hole.end.1 - hole.start.1 - blocks.end.saturating_sub(blocks.start)
        };
        let around = (span.file, span.offset.saturating_sub(1))..(span.file, span.end() + 1);
        self.slack_bytes -= self.free.overlapping(&around).map(slack).sum::<u64>();
        self.free.insert(span.places());
        let hole = self.free.get(&span.places().start).expect("just inserted").clone();
        self.slack_bytes += slack(&hole);
        hole
    }
}

fn whole_blocks(range: Range<u64>) -> Range<u64> {
    range.start.next_multiple_of(BLOCK_BYTES)..range.end / BLOCK_BYTES * BLOCK_BYTES
}

impl Heap {
    /// Everything in `files` but the `claimed` spans becomes garbage.
    pub fn new(
        dir: Folder,
        headroom: u64,
        files: &BTreeMap<u64, u64>,
        claimed: impl Iterator<Item = Span>,
    ) -> Self {
        // A file that is claimed and lost must not lend its number to a new one.
        let mut last_file = files.keys().next_back().copied();
        let newest = last_file.map(|file| (file, false));
        let claimed = claimed.inspect(|span| last_file = last_file.max(Some(span.file)));
        let gaps = unclaimed(files, claimed);
        let mut state =
            State { next_file: last_file.map_or(0, |last| last + 1), newest, ..State::default() };
        for gap in gaps {
            // Most gaps lie past the end of a full file, and need no visit to it.
            if gap.offset > 0 && gap.offset >= files[&gap.file] {
                state.note_free(gap);
            } else {
                state.garbage.push(gap);
            }
        }
        Self { dir, headroom, loose_bytes: 0.into(), state: Mutex::new(state) }
    }

    /// How many more bytes the heap would take.
    pub fn room(&self) -> Result<u64> {
        Ok(self.dir.available()?.saturating_sub(self.headroom))
    }

    fn require_room(&self, bytes: u64) -> Result<()> {
        if self.room()? < bytes { Err(Error::Full(self.dir.path().into())) } else { Ok(()) }
    }

    /// Sets aside a place for `len` bytes, or for any number.
    pub fn allocate(self: &Arc<Self>, len: Option<u64>) -> Result<Region> {
        let mut state = self.state.lock();
        let (bytes, start, end) = match len {
            Some(len) if len <= SMALL_BYTES => {
                if let Some((full, end)) = state.shared.take_if(|s| s.1 > SHARED_FILE_BYTES) {
                    state.garbage.push(Span::of(full.file.number, end..ENDLESS));
                }
                let (file, start) = match state.shared.take() {
                    Some(shared) => shared,
                    None => (self.create(&mut state, true)?, 0),
                };
                state.shared = Some((file.clone(), start + len));
                (file, start, start + len)
            }
            _ => {
                self.require_room(len.unwrap_or(1))?;
                (self.create(&mut state, false)?, 0, ENDLESS)
            }
        };
        Ok(Region { heap: self.clone(), bytes, start, written: start, end })
    }

    fn create(&self, state: &mut State, is_shared: bool) -> Result<Written> {
        let number = state.next_file;
        state.next_file += 1;
        let written = Written::create(&self.dir, number, is_shared)?;
        if let Some((emptied, true)) = state.newest.replace((number, false)) {
            state.garbage.push(Span::of(emptied, 0..ENDLESS));
        }
        state.open.retain(|_, file| file.strong_count() > 0);
        state.open.insert(number, Arc::downgrade(&written.file));
        Ok(written)
    }

    /// The files that stay even if all their bytes are freed.
    pub fn lasting_files(&self) -> [Option<u64>; 2] {
        let state = self.state.lock();
        [state.newest.map(|(file, _)| file), state.shared.as_ref().map(|(it, _)| it.file.number)]
    }

    /// Gives up spans that no durable record claims and no reader uses.
    pub fn free(&self, spans: impl IntoIterator<Item = Span>) {
        self.state.lock().garbage.extend(spans.into_iter().filter(|span| span.len > 0));
    }

    /// Has these backups zeroed, so that no repair brings their packs back.
    pub fn erase(&self, backups: Vec<Span>) {
        self.state.lock().obsolete.extend(backups);
    }

    pub fn loose_bytes(&self) -> u64 {
        self.loose_bytes.load(SeqCst)
    }

    pub fn slack_bytes(&self) -> u64 {
        self.state.lock().slack_bytes
    }

    /// What the next sweep gives back, but for the unwritten ends of files.
    pub fn garbage_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.garbage.iter().filter(|span| span.end() < ENDLESS).map(|span| span.len).sum()
    }

    pub fn has_garbage(&self) -> bool {
        let state = self.state.lock();
        !state.garbage.is_empty() || !state.obsolete.is_empty()
    }

    /// Returns freed spans to the file system. What fails here is tried again by the next start.
    pub fn sweep(&self) -> Result<()> {
        let mut holes: BTreeMap<u64, RangeSet<u64>> = BTreeMap::new();
        let newest = {
            let mut state = self.state.lock();
            for span in std::mem::take(&mut state.garbage) {
                // Only whole blocks can be given back.
                let hole = state.note_free(span);
                let blocks = whole_blocks(hole.start.1..hole.end.1);
                if blocks == (0..ENDLESS) {
                    state.free.remove(hole);
                    if let Some((newest, is_free)) = &mut state.newest {
                        *is_free |= *newest == span.file;
                    }
                    if let Some(file) = state.open.get(&span.file).and_then(Weak::upgrade) {
                        file.is_freed.store(true, SeqCst);
                    }
                }
                if !blocks.is_empty() {
                    holes.entry(span.file).or_default().insert(blocks);
                }
            }
            for span in std::mem::take(&mut state.obsolete) {
                holes.entry(span.file).or_default().insert(span.offset..span.end());
            }
            state.newest.map(|(file, _)| file)
        };
        let results =
            holes.iter().map(|(&file, holes)| punch(&self.dir, file, holes, Some(file) == newest));
        results.fold(Ok(()), Result::and)
    }
}

fn punch(dir: &Folder, number: u64, holes: &RangeSet<u64>, is_newest: bool) -> Result<()> {
    let is_free = holes.get(&0) == Some(&(0..ENDLESS));
    if is_free && !is_newest {
        return dir.remove_if_present(number);
    }
    let path = &dir.path_of(number);
    let file = match dir.open(number, OFlags::WRONLY) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        other => other.at(path)?,
    };
    if is_free {
        return file.set_len(0).at(path);
    }
    let file_end = file.metadata().at(path)?.len().next_multiple_of(BLOCK_BYTES);
    for hole in holes.iter() {
        let (start, end) = (hole.start, hole.end.min(file_end));
        if start < end {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            match rustix::fs::fallocate(&file, flags, start, end - start) {
                Err(rustix::io::Errno::OPNOTSUPP) => return Ok(()),
                other => other.at(path)?,
            }
        }
    }
    Ok(())
}

/// A place being filled. Whatever of it has not been claimed is freed when it is dropped.
pub struct Region {
    heap: Arc<Heap>,
    pub bytes: Written,
    start: u64,
    written: u64,
    end: u64,
}

impl Region {
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.heap.require_room(bytes.len() as u64)?;
        self.write_into_headroom(bytes)
    }

    /// For backups, which have the same right to the last of the disk as records.
    pub fn write_into_headroom(&mut self, bytes: &[u8]) -> Result<()> {
        let len = bytes.len() as u64;
        assert!(self.written + len <= self.end, "a write past its region would hit a neighbour");
        self.bytes.write(bytes, self.written)?;
        self.written += len;
        self.heap.loose_bytes.fetch_add(len, SeqCst);
        Ok(())
    }

    /// Flushes a file of its own now. A failure then costs only its bytes.
    pub fn flush(&self) -> Result<()> {
        assert_eq!(self.end, ENDLESS, "a shared file that fails to sync must fail the store");
        self.bytes.sync_bytes()
    }

    /// Makes a region of their own of the first `len` bytes, which are written.
    pub fn split_off_front(&mut self, len: u64) -> Self {
        let (start, end) = (self.start, self.start + len);
        assert!(end <= self.written, "only what is written can be split off");
        self.start = end;
        Self { heap: self.heap.clone(), bytes: self.bytes.clone(), start, written: end, end }
    }

    /// Takes over what was written since the last claim.
    pub fn claim(&mut self) -> Span {
        let span = Span::of(self.bytes.file.number, self.start..self.written);
        self.start = self.written;
        self.heap.loose_bytes.fetch_sub(span.len, SeqCst);
        span
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        self.heap.loose_bytes.fetch_sub(self.written - self.start, SeqCst);
        self.heap.free([Span::of(self.bytes.file.number, self.start..self.end)]);
    }
}

#[test]
fn overlapping_and_stray_claims_leave_the_right_gaps() {
    let files = BTreeMap::from([(1, 50), (3, 50), (4, 0)]);
    let claimed =
        [(3, 30..40), (2, 0..99), (1, 12..15), (1, 10..20), (3, 0..30), (4, 5..5), (9, 0..9)];
    let gaps = [(1, 0..10), (1, 20..ENDLESS), (3, 40..ENDLESS), (4, 0..ENDLESS)];
    let span = |(file, range)| Span::of(file, range);
    assert_eq!(unclaimed(&files, claimed.map(span).into_iter()), gaps.map(span));
}
