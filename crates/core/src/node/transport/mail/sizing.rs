//! How long a letter may be, so that its pass and its carrier can take it whole.

use crate::io::mail::{Allowance, MAX_LETTER_BYTES};
use crate::time::{Millis, SECOND};

/// A letter takes the link for about this long, so that urgent news waits no longer.
const LETTER_SECONDS: u64 = 2;
const LEAST_WANTED_BYTES: u64 = 16_000;
const MOST_WANTED_BYTES: u64 = MAX_LETTER_BYTES as u64 - MOST_CONSIGNMENT_BYTES - SLACK_BYTES;
/// For a letter's head, and the grain that goes with a consignment in any case.
const SLACK_BYTES: u64 = 8000;
const MOST_CONSIGNMENT_BYTES: u64 = 64_000;
/// Leaves would not make a consignment any shorter than this.
const SHORT_CONSIGNMENT_BYTES: u64 = 1000;
/// Its envelope and its parity can make a short letter so many times as long.
const OVERHEAD: u64 = 2;

#[derive(Clone, Copy)]
pub struct Sizes {
    /// A letter is filled until it has this much, at full scale.
    pub wanted: u64,
    /// Nothing is added that would take it past this, as stored.
    pub most: u64,
}

impl Sizes {
    pub fn of(bytes_per_s: u64, left_of_pass: Millis, allowance: Allowance) -> Self {
        let timely = bytes_per_s.saturating_mul(LETTER_SECONDS);
        let mut wanted = timely.clamp(LEAST_WANTED_BYTES, MOST_WANTED_BYTES);
        let mut most = allowance.letter_bytes.saturating_sub(SLACK_BYTES);
        if timely < wanted {
            let left = left_of_pass / SECOND;
            let in_pass = (left.saturating_mul(bytes_per_s) / OVERHEAD).max(1);
            (wanted, most) = (wanted.min(in_pass), most.min(in_pass));
        }
        Self { wanted, most }
    }

    pub fn up_to(self, stored: u64) -> Self {
        Self { most: self.most.min(stored), ..self }
    }

    /// An empty letter takes anything, since a pass can last longer than was foretold.
    pub fn fits(self, stored: u64, more: u64) -> bool {
        stored == 0 || stored + more <= self.most
    }

    /// A longer consignment goes in a delta, which is cut into leaves.
    pub fn consignment(self) -> u64 {
        self.most.clamp(SHORT_CONSIGNMENT_BYTES, MOST_CONSIGNMENT_BYTES)
    }
}
