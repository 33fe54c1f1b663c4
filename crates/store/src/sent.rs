//! The list of the node's own packs that it has offered to peers.
//!
//! It lies outside the data directory, so it tells what a wiped or restored store has lost. Each slot
//! holds a run of packs. The last is overwritten while its run grows.
//!
//! It has two copies, and a start mends each file from the others. One lies beside it, for damage that
//! comes with a wipe. The other lies in the store, for when the list's whole folder is replaced.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use corvid_core::ids::{PackId, StartId};
use corvid_core::record::Record;
use corvid_core::vault::PackSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::directory::{self, SENT_COPY, with_suffix};
use crate::error::{At, Error, Result};
use crate::table::encode;

/// No slot lies across two sectors.
const SLOT_BYTES: usize = 32;
const RUN_BYTES: usize = SLOT_BYTES - size_of::<u64>();

type Run = (StartId, Range<u32>);

fn slot_of(run: &Run) -> Vec<u8> {
    let mut slot = encode(run);
    slot.resize(RUN_BYTES, 0);
    slot.extend(xxh3_64(&slot).to_le_bytes());
    slot
}

fn run_in(slot: &[u8]) -> Option<Run> {
    postcard::from_bytes(slot).ok().filter(|run: &Run| slot_of(run) == slot && !run.1.is_empty())
}

/// What a start found wrong with one file of the list.
#[derive(Debug, thiserror::Error)]
pub enum SentFlaw {
    #[error("{} had {slots} damaged entries and lacked {packs} packs; it was mended from its copies", path.display())]
    Mended { path: PathBuf, slots: usize, packs: usize },
    #[error(transparent)]
    Unusable(#[from] Error),
}

#[derive(Default)]
pub struct SentList(Vec<SentFile>);

impl SentList {
    /// Also gives the packs that any of its files has.
    pub fn open(path: &Path, store: &Path) -> (Self, Vec<Record>, Vec<SentFlaw>) {
        let (mut found, mut all, mut flaws) = (Vec::new(), PackSet::default(), Vec::new());
        for path in [path.into(), with_suffix(path, ".copy"), store.join(SENT_COPY)] {
            // A file that cannot be written may still be read.
            let bytes = std::fs::read(&path).unwrap_or_default();
            let slots = Vec::from_iter(bytes.chunks(SLOT_BYTES).map(run_in));
            for (start, seqs) in slots.iter().flatten() {
                all.insert_run(*start, seqs.clone());
            }
            found.push((path, slots));
        }
        let mut files = Vec::new();
        for (path, slots) in found {
            match SentFile::open(&path, slots.len() as u64) {
                Ok(mut file) => {
                    flaws.extend(file.mend(path, &slots, &all));
                    files.push(file);
                }
                Err(error) => flaws.push(error.into()),
            }
        }
        let record =
            |(start, seqs): Run| Record::Sent(PackId { start, seq: seqs.start }, seqs.len() as u32);
        (Self(files), all.runs().map(record).collect(), flaws)
    }

    /// Makes these durable in one file, since the next start mends the others.
    pub fn add(&mut self, packs: &[PackId]) {
        let mut is_durable = false;
        for file in &mut self.0 {
            is_durable |= file.add(packs.iter().copied(), !is_durable).is_ok();
        }
    }
}

struct SentFile {
    file: File,
    slots: u64,
    /// What this start has written to the last slot.
    last: Option<Run>,
    unwritten: PackSet,
}

impl SentFile {
    fn open(path: &Path, slots: u64) -> Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(path).at(path)?;
        directory::sync(std::path::absolute(path).at(path)?.parent().unwrap_or(path))?;
        Ok(Self { file, slots, last: None, unwritten: PackSet::default() })
    }

    /// Adds what its `slots` lack of `all`. A damaged slot then gets a run that is there already, so
    /// that it is reported only once.
    fn mend(&mut self, path: PathBuf, slots: &[Option<Run>], all: &PackSet) -> Option<SentFlaw> {
        let mut listed = PackSet::default();
        for (start, seqs) in slots.iter().flatten() {
            listed.insert_run(*start, seqs.clone());
        }
        let lacking = all.without(&listed);
        let damaged = Vec::from_iter((0..slots.len()).filter(|&slot| slots[slot].is_none()));
        if let Err(error) = self.add(lacking.iter(), true).at(&path) {
            return Some(error.into());
        }
        if let Some(run) = all.runs().next() {
            for slot in &damaged {
                _ = self.file.write_all_at(&slot_of(&run), (slot * SLOT_BYTES) as u64);
            }
        }
        let (slots, packs) = (damaged.len(), lacking.len());
        (slots + packs > 0).then_some(SentFlaw::Mended { path, slots, packs })
    }

    /// A full disk must not keep raw data from leaving it, so what cannot be written is tried again
    /// with the next.
    fn add(&mut self, packs: impl Iterator<Item = PackId>, sync: bool) -> std::io::Result<()> {
        self.unwritten.extend(packs);
        if self.unwritten.is_empty() {
            return Ok(());
        }
        let (mut slots, mut last) = (self.slots, self.last.clone());
        for (start, seqs) in self.unwritten.runs() {
            let first = match last {
                Some((same, ref run)) if (same, run.end) == (start, seqs.start) => run.start,
                _ => {
                    slots += 1;
                    seqs.start
                }
            };
            let run = last.insert((start, first..seqs.end));
            self.file.write_all_at(&slot_of(run), (slots - 1) * SLOT_BYTES as u64)?;
        }
        if sync {
            self.file.sync_data()?;
        }
        (self.slots, self.last, self.unwritten) = (slots, last, PackSet::default());
        Ok(())
    }
}
