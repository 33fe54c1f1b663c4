//! How many bytes a sender may have on their way.
//!
//! Bytes that are in a socket's buffers can no longer be overtaken, and on a slow link those hold
//! minutes' worth. So the sender has the receiver confirm chunks, and sends only so far ahead that
//! they are confirmed within moments.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use corvid_store::CHUNK_BYTES;

/// How long an urgent pack may wait behind the bytes already sent, in mission time.
const QUEUE_TIME: Duration = Duration::from_secs(2);
/// The same in real time, however fast the mission's clock runs. It covers a busy host's pauses.
const LEAST_QUEUE_TIME: Duration = Duration::from_millis(50);
const LEAST_WINDOW_BYTES: u64 = 16 << 10;
/// At full scale.
const FIRST_WINDOW_BYTES: u64 = 1 << 20;
const MOST_WINDOW_BYTES: u64 = 1 << 30;
/// A window is confirmed in this many parts, so that the link does not idle between them.
const PARTS: u64 = 4;

pub struct Credit {
    window: u64,
    /// The window shrinks while a confirmation takes longer than this.
    target: Duration,
    unconfirmed: u64,
    /// The bytes sent since a confirmation was last asked for.
    unasked: u64,
    /// The bytes that each awaited confirmation stands for, and when they were sent.
    asked: VecDeque<(u64, Instant)>,
}

impl Credit {
    /// A far link may not last for the round trips that a window needs to grow, so it starts wide.
    pub fn new(answer_time: Duration, is_far: bool, time_scale: f64, data_scale: u64) -> Self {
        let first = if is_far { MOST_WINDOW_BYTES } else { FIRST_WINDOW_BYTES / data_scale };
        Self {
            window: first.max(LEAST_WINDOW_BYTES),
            target: QUEUE_TIME.div_f64(time_scale).max(LEAST_QUEUE_TIME) + answer_time,
            unconfirmed: 0,
            unasked: 0,
            asked: VecDeque::new(),
        }
    }

    pub fn has_room(&self) -> bool {
        self.unconfirmed < self.window || self.asked.is_empty()
    }

    pub fn chunk_bytes(&self) -> usize {
        (self.window / PARTS).min(CHUNK_BYTES as u64) as usize
    }

    /// Counts a chunk as sent, and tells whether the receiver is to confirm it.
    pub fn spend(&mut self, bytes: u64, now: Instant) -> bool {
        self.unconfirmed += bytes;
        self.unasked += bytes;
        let ask = self.unasked >= self.window / PARTS;
        if ask {
            self.asked.push_back((std::mem::take(&mut self.unasked), now));
        }
        ask
    }

    pub fn confirm(&mut self, now: Instant) {
        let Some((bytes, sent)) = self.asked.pop_front() else { return };
        if now - sent > self.target {
            self.window = self.window.saturating_sub(bytes / 2).max(LEAST_WINDOW_BYTES);
        } else if self.unconfirmed >= self.window / 2 {
            self.window = (self.window + bytes).min(MOST_WINDOW_BYTES);
        }
        self.unconfirmed -= bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends for ten minutes over a link of this rate. Gives the share of the rate that was used,
    /// and how long the bytes on their way at the end still take.
    fn saturate(bytes_per_s: f64) -> (f64, Duration) {
        let round_trip = Duration::from_millis(40);
        let (mut credit, began) = (Credit::new(2 * round_trip, false, 1.0, 1), Instant::now());
        let (mut now, mut free_at, mut sent) = (began, began, 0);
        let mut confirmations = VecDeque::new();
        while now - began < Duration::from_secs(600) {
            while credit.has_room() {
                let bytes = credit.chunk_bytes() as u64;
                free_at = free_at.max(now) + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
                if credit.spend(bytes, now) {
                    confirmations.push_back(free_at + round_trip);
                }
                sent += bytes;
            }
            now = confirmations.pop_front().expect("a full window awaits a confirmation");
            credit.confirm(now);
        }
        let used = sent as f64 / bytes_per_s / (free_at - began).as_secs_f64();
        (used, free_at.saturating_duration_since(now))
    }

    #[test]
    fn a_link_of_any_rate_is_kept_full_with_only_seconds_on_their_way() {
        for bytes_per_s in [31_250.0, 250_000.0, 5e6, 1e8] {
            let (used, queued) = saturate(bytes_per_s);
            assert!(used > 0.99, "{used} of {bytes_per_s}");
            assert!(queued < 3 * QUEUE_TIME, "{queued:?} at {bytes_per_s}");
        }
    }
}
