//! The pace of a backlog that is worked off in turns.
//!
//! A turn is short, so that no step or commit is long. The next follows as soon as the disk has taken it.

use super::StorageMut;
use crate::io::Effect;
use crate::time::Millis;

/// Leaves the node time for its other work.
const LEAST_GAP: Millis = 50;

impl StorageMut<'_> {
    /// Ends a turn, and gives the time if the next is to hurry.
    pub(super) fn end_turn(&mut self, hurries: bool) -> Option<Millis> {
        if hurries {
            self.cx.effect(Effect::Commit);
        }
        hurries.then_some(self.cx.now)
    }

    /// Whether the next turn need wait no longer, given when one was cut short.
    pub(super) fn may_hurry(&self, cut_short: Option<Millis>) -> bool {
        cut_short.is_some_and(|at| at + LEAST_GAP <= self.cx.now)
            && !self.storage.shelf.stowed.vault.is_behind()
    }

    /// Has the driver come back to ask that, the more seldom the slower the disk is.
    pub(super) fn wake_to_hurry(&mut self, cut_short: Option<Millis>) {
        if let Some(at) = cut_short {
            let now = self.cx.now;
            self.cx.wake_at((at + LEAST_GAP).max(now + (now - at).div_ceil(4)));
        }
    }
}
