//! How long a letter to one correspondent may be, and still arrive.
//!
//! Datagrams that are lost in bursts spoil every long letter, while short ones get through. Loss that
//! strikes all lengths alike shortens nothing, since a length that has lately arrived is always allowed.

use std::collections::VecDeque;

use crate::sync::Report;
use crate::time::{HOUR, Millis};

/// So many lost letters, each over twice as long as any that arrived, make the next ones shorter.
const LOSSES: usize = 3;
const SHORTER: u64 = 4;
/// A leaf must fit.
const LEAST_BYTES: u64 = 5_000;
/// After this long, letters may be twice as long again, and what has arrived no longer counts.
const TERM: Millis = 6 * HOUR;
/// A route that never answers would keep them all.
const MOST_UNJUDGED: usize = 4096;

#[derive(Debug, Default)]
pub struct Survival {
    /// The serial numbers and stored bytes of the letters of which no report has told.
    unjudged: VecDeque<(u64, u64)>,
    longest_read: u64,
    lost: Vec<u64>,
    limit: Option<u64>,
    term_ends: Millis,
}

impl Survival {
    pub fn longest(&self) -> u64 {
        self.limit.unwrap_or(u64::MAX)
    }

    pub fn note_posted(&mut self, serial: u64, bytes: u64) {
        if self.unjudged.len() == MOST_UNJUDGED {
            self.unjudged.pop_front();
        }
        self.unjudged.push_back((serial, bytes));
    }

    pub fn hear(&mut self, report: &Report, now: Millis) {
        if now >= self.term_ends {
            self.limit = self.limit.and_then(|it| it.checked_mul(2));
            (self.longest_read, self.term_ends) = (0, now + TERM);
            self.lost.clear();
        }
        let judged = self.unjudged.partition_point(|&(serial, _)| serial <= report.heard);
        for (serial, bytes) in self.unjudged.drain(..judged) {
            match report.has_read(serial) {
                Some(true) => self.longest_read = self.longest_read.max(bytes),
                Some(false) => self.lost.push(bytes),
                None => {}
            }
        }
        self.lost.retain(|&bytes| bytes > LEAST_BYTES.max(2 * self.longest_read));
        if self.lost.len() >= LOSSES {
            let shortest = self.lost.drain(..).min().unwrap_or(0);
            self.limit = Some((shortest / SHORTER).clamp(LEAST_BYTES, self.longest()));
        }
        self.limit = self.limit.map(|it| it.max(self.longest_read));
    }
}
