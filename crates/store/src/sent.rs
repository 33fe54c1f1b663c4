//! The list of the node's own packs that it has offered to peers.
//!
//! It lies outside the data directory, so it tells what a wiped or restored store has lost. Each slot
//! holds a run of packs. The last is overwritten while its run grows.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use corvid_core::ids::{PackId, StartId};
use corvid_core::record::Record;
use xxhash_rust::xxh3::xxh3_64;

use crate::directory;
use crate::error::{At, Result};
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

pub struct SentFile {
    file: File,
    slots: u64,
    /// What this start has written to the last slot.
    last: Option<Run>,
    unwritten: Vec<PackId>,
}

impl SentFile {
    /// Also gives the packs in it. A damaged slot is passed over.
    pub fn open(path: &Path) -> Result<(Self, Vec<Record>)> {
        let mut options = File::options();
        let mut file = options.read(true).write(true).create(true).open(path).at(path)?;
        directory::sync(std::path::absolute(path).at(path)?.parent().unwrap_or(path))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).at(path)?;
        let record =
            |(start, seqs): Run| Record::Sent(PackId { start, seq: seqs.start }, seqs.len() as u32);
        let packs = bytes.chunks(SLOT_BYTES).filter_map(run_in).map(record).collect();
        let slots = (bytes.len() / SLOT_BYTES) as u64;
        Ok((Self { file, slots, last: None, unwritten: Vec::new() }, packs))
    }

    /// Makes these durable. A full disk must not keep raw data from leaving it, so what cannot be
    /// written is tried again with the next.
    pub fn add(&mut self, packs: Vec<PackId>) {
        self.unwritten.extend(packs);
        if !self.unwritten.is_empty() && self.write().is_ok() {
            self.unwritten.clear();
        }
    }

    fn write(&mut self) -> std::io::Result<()> {
        let (mut slots, mut last) = (self.slots, self.last.clone());
        self.unwritten.sort_unstable();
        for &PackId { start, seq } in &self.unwritten {
            let first = match last {
                Some((same, ref seqs)) if (same, seqs.end) == (start, seq) => seqs.start,
                _ => {
                    slots += 1;
                    seq
                }
            };
            let run = last.insert((start, first..seq.saturating_add(1)));
            self.file.write_all_at(&slot_of(run), (slots - 1) * SLOT_BYTES as u64)?;
        }
        self.file.sync_data()?;
        (self.slots, self.last) = (slots, last);
        Ok(())
    }
}
