//! How often one kind of news may be written to a correspondent.

use crate::time::{MINUTE, Millis, SECOND};

/// So much of a pass goes to each kind of metadata at most, one part in this many.
pub const SHARE: u64 = 32;
/// Whatever has changed, and whatever it costs, each kind is sent this often.
pub const ROUND: Millis = 10 * MINUTE;
/// A quiet node writes so many times at once, and a busy one settles to the period.
const BURST: u64 = 16;
const PERIOD: Millis = 20 * SECOND;
const LEAST_REST: Millis = SECOND / 4;

#[derive(Debug, Default)]
pub struct Ration {
    paid_until: Millis,
    rests_until: Millis,
}

impl Ration {
    pub fn ready_at(&self) -> Millis {
        self.paid_until.saturating_sub(BURST * PERIOD).max(self.rests_until)
    }

    pub fn spend(&mut self, now: Millis, bytes: usize, bytes_per_s: u64) {
        let rest = bytes as u64 * SHARE * SECOND / bytes_per_s;
        self.rests_until = now + rest.clamp(LEAST_REST, ROUND);
        self.paid_until = self.paid_until.max(now) + PERIOD;
    }
}
