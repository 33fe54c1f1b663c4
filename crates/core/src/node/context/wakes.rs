//! When this node expects to be switched off.

use std::ops::Range;

use super::Context;
use crate::plan::Block;
use crate::time::{MINUTE, Millis};

/// A node may start, or be switched off, this long before or after the stated time.
pub const LEEWAY: Millis = 10 * MINUTE;

impl Context {
    /// A wrong clock could put the end of the wake too near in every start, and so keep the node idle.
    pub fn knows_time_of_sol(&self) -> bool {
        let started = self.wall.mission_time(0);
        let wake = self.fleet.power.of(self.me).wake_at(started);
        let woke_on_time = wake.is_some_and(|wake| wake.start.abs_diff(started) <= LEEWAY);
        !self.wall.is_reset() && (woke_on_time || self.wall.is_seconded())
    }

    /// The wake that it is in. `None` if it cannot tell the time, or is up when it should not be.
    pub fn stated_wake(&self) -> Option<Range<Millis>> {
        let (rhythm, time) = (self.fleet.power.of(self.me), self.mission_time());
        let wake = rhythm.wake_at(time.saturating_sub(LEEWAY.min(self.now)))?;
        (self.knows_time_of_sol() && wake.start <= time.saturating_add(LEEWAY)).then_some(wake)
    }

    /// When the node expects to be switched off, on the local clock. That is at most the leeway ago.
    /// Outside a stated wake, its start counts as its longest wake's.
    pub fn bedtime(&self) -> Option<Millis> {
        if let Some(wake) = self.stated_wake() {
            return Some(self.now.saturating_add(wake.end).saturating_sub(self.mission_time()));
        }
        let longest = self.fleet.power.of(self.me).longest_wake()?;
        Some(self.now - self.now % (longest + LEEWAY) + longest)
    }

    pub fn keeps_checkpoints(&self, block: &Block) -> bool {
        self.fleet
            .kinds
            .get(block.kind_in(&self.fleet))
            .is_some_and(|kind| kind.keeps_checkpoints())
    }
}
