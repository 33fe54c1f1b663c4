//! Remembering that a node had no room for results or inputs of its own, so that it can say so.

use crate::time::{MINUTE, Millis};

/// Peers offer a refused pack again at least every ten minutes, so a lasting shortage is renewed.
const REMEMBERED_FOR: Millis = 30 * MINUTE;

/// Sizes are at full scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortage {
    /// What was last turned away.
    pub needed_bytes: u64,
    /// The most that could be made free for it.
    pub free_bytes: u64,
}

#[derive(Debug, Default)]
pub struct Shortages {
    /// With when it was, on the local clock.
    last: Option<(Shortage, Millis)>,
    /// As much has been found since.
    is_over: bool,
}

impl Shortages {
    /// Takes the outcome of making room.
    pub fn note(&mut self, needed_bytes: u64, outcome: Result<(), u64>, now: Millis) {
        match outcome {
            Ok(()) => {
                self.is_over |= self.last.is_some_and(|(it, _)| it.needed_bytes <= needed_bytes)
            }
            Err(free_bytes) => {
                *self = Self {
                    last: Some((Shortage { needed_bytes, free_bytes }, now)),
                    is_over: false,
                }
            }
        }
    }

    /// The last one, even if it is over.
    pub fn recent(&self, now: Millis) -> Option<Shortage> {
        self.last.filter(|&(_, at)| now < at + REMEMBERED_FOR).map(|(shortage, _)| shortage)
    }

    pub fn current(&self, now: Millis) -> Option<Shortage> {
        self.recent(now).filter(|_| !self.is_over)
    }
}
