//! Room that is set aside ahead of a program in its standard output. No write within it can fail,
//! even if others fill the disk between two checks.

use std::fs::File;
use std::io;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use super::room;

/// Estimates are rough, and a program that prints more than there is room for runs again.
const ESTIMATE_SLACK: u64 = 2;
const LEAST_WANTED_BYTES: u64 = 32 << 20;
/// Scratch files and other runs need room too, so a step takes one part in this many of it at most.
const FREE_SHARE: u64 = 8;
/// A write fails by whole folios. So the room ends where one does, and a write that fails has filled it.
const FOLIO_BYTES: u64 = 2 << 20;

pub struct Reserve {
    wanted_bytes: u64,
    end: u64,
    /// The size of the file when it was last found to have filled its room.
    outrun_at: Option<u64>,
}

impl Reserve {
    /// Sets aside room for more than `known_bytes` in an empty file.
    pub fn new(file: &File, expected_bytes: u64, known_bytes: u64) -> io::Result<Self> {
        let wanted_bytes = expected_bytes.saturating_mul(ESTIMATE_SLACK).max(LEAST_WANTED_BYTES);
        let mut reserve = Self { wanted_bytes, end: 0, outrun_at: None };
        reserve.extend(file, 0, reserve.step_bytes().max(known_bytes + 1))?;
        Ok(reserve)
    }

    /// Moves the end on once less than half of a step is left.
    pub fn keep_ahead(&mut self, file: &File) -> io::Result<()> {
        let (bytes, step_bytes, end) = (file.metadata()?.len(), self.step_bytes(), self.end);
        if bytes + step_bytes / 2 >= end {
            self.extend(file, bytes, step_bytes)?;
            let bytes = file.metadata()?.len();
            self.outrun_at = self.outrun_at.max((bytes >= end).then_some(bytes));
        }
        Ok(())
    }

    /// If a write may have gone past the room, the size for which another try must have it.
    pub fn shortfall(&self, final_bytes: u64) -> Option<u64> {
        let outrun_at = self.outrun_at.or((final_bytes >= self.end).then_some(0));
        outrun_at.map(|bytes| bytes.max(final_bytes))
    }

    fn step_bytes(&self) -> u64 {
        self.wanted_bytes.min(room::free_bytes() / FREE_SHARE).max(1)
    }

    fn extend(&mut self, file: &File, from: u64, bytes: u64) -> io::Result<()> {
        let end = (from + bytes).next_multiple_of(FOLIO_BYTES);
        self.end = match fallocate(file, FallocateFlags::KEEP_SIZE, from, end - from) {
            Ok(()) => end,
            // Another try would fare no better.
            Err(Errno::OPNOTSUPP) => u64::MAX,
            Err(errno) => return Err(errno.into()),
        };
        Ok(())
    }
}
