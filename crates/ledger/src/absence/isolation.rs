//! The time in which an observer heard of nobody, as in a storm. No node's silence tells anything then.

use crate::fleet::Fleet;
use crate::time::Millis;

/// A node is isolated once it has had no news for this share of the fleet's `silence`.
const ISOLATED_SHARE: u64 = 4;
/// That explains at most this many times the `silence`, since it may be the last node left.
const MOST_SILENCES: u64 = 3;

/// Only the latest. With earlier ones added, a node that is seldom met would wait for ever.
#[derive(Debug, Default)]
pub struct Isolation {
    length: Millis,
    /// 0 while it lasts.
    over_for: Millis,
}

impl Isolation {
    /// Some time has `passed`, and the latest news of any other node has this `age`.
    pub fn review(&mut self, fleet: &Fleet, passed: Millis, age: Millis) {
        if age > fleet.silence / ISOLATED_SHARE {
            self.length = age.min(fleet.silence.saturating_mul(MOST_SILENCES));
            self.over_for = 0;
        } else {
            self.over_for = self.over_for.saturating_add(passed);
        }
    }

    pub fn unexplained(&self, wait: Millis) -> Millis {
        wait - wait.saturating_sub(self.over_for).min(self.length)
    }
}
