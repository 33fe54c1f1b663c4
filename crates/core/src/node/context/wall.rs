//! Mission time, which a node takes from its own wall clock unless its neighbours outvote that.

use std::collections::BTreeMap;

use crate::ids::NodeId;
use crate::time::{HOUR, MINUTE, Millis};

/// Wall clocks that differ by less than this are left alone. Links have delays, too.
const TOLERATED_SKEW: i64 = 5 * MINUTE as i64;
/// A node renews its profile more often than this, so a start that reads no later was down only briefly.
const SHORT_STOP: Millis = 4 * HOUR;
/// A start that meets nobody waits this long before it trusts its disk and its clock.
pub const ALONE: Millis = 30 * MINUTE;

#[derive(Debug)]
pub struct WallClock {
    /// Mission time at this start, by the wall clock.
    wall: Millis,
    correction: i64,
    /// The same, but siding with the slower clocks if the vote is tied.
    least_correction: i64,
    /// When an earlier start last wrote its profile.
    on_disk: Option<Millis>,
    /// How far each neighbour's wall clock is ahead of this one.
    skews: BTreeMap<NodeId, i64>,
}

impl WallClock {
    pub fn new(wall: Millis) -> Self {
        Self { wall, correction: 0, least_correction: 0, on_disk: None, skews: BTreeMap::new() }
    }

    /// Mission time by this node's own wall clock, which its neighbours may outvote.
    pub fn wall_time(&self, now: Millis) -> Millis {
        self.wall + now
    }

    pub fn mission_time(&self, now: Millis) -> Millis {
        self.wall_time(now).saturating_add_signed(self.correction)
    }

    pub fn recall(&mut self, written: Millis) {
        self.on_disk = Some(written);
    }

    /// Mission time as far as the disk or the neighbours bear it out, for what cannot be undone.
    pub fn sure_time(&self, now: Millis) -> Millis {
        let by_disk = self.on_disk.map_or(Millis::MAX, |written| written + SHORT_STOP + now);
        let by_others = match self.skews.is_empty() && now < ALONE {
            true => 0,
            false => self.wall_time(now).saturating_add_signed(self.least_correction),
        };
        self.mission_time(now).min(by_disk.max(by_others))
    }

    /// Follows the majority of its neighbours if this node started with a wrong wall clock.
    pub fn compare_walls(&mut self, peer: NodeId, their_wall: Millis, now: Millis) {
        let skew = their_wall.wrapping_sub(self.wall_time(now)) as i64;
        self.skews.insert(peer, skew);
        let mut skews: Vec<i64> = self.skews.values().copied().chain([0]).collect();
        skews.sort_unstable();
        let middle = [skews[(skews.len() - 1) / 2], skews[skews.len() / 2]];
        let median = middle.into_iter().min_by_key(|skew| skew.unsigned_abs()).unwrap_or(0);
        let beyond = |skew: i64| if skew.saturating_abs() > TOLERATED_SKEW { skew } else { 0 };
        (self.correction, self.least_correction) = (beyond(median), beyond(middle[0]));
    }
}
