//! How old the news of a node is even while its letters keep coming.
//!
//! Nodes that have once been close know each other's clocks, and so the time that news spends in
//! the post counts towards its age. That time is no sign of absence.

use crate::time::Millis;

#[derive(Clone, Copy, Debug, Default)]
pub struct Lag {
    reading_s: Option<u32>,
    /// The age of the news when that reading came.
    latest: Millis,
    /// The lesser of the last two of those. A single piece of old news may be a lost node's last.
    pub usual: Millis,
}

impl Lag {
    /// `reading_s` is of the node's clock in the latest news, if that came by letter.
    pub fn review(&mut self, reading_s: Option<u32>, age: Millis) {
        self.latest = self.latest.min(age);
        if reading_s.is_some() && reading_s != self.reading_s {
            *self = Self { reading_s, latest: age, usual: self.latest };
        }
        self.usual = self.usual.min(age);
    }
}
