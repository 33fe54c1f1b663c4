//! Mission time, which a node takes from its own wall clock unless its neighbours outvote that.

use std::collections::BTreeMap;

use crate::ids::NodeId;
use crate::time::{MINUTE, Millis};

/// Wall clocks that differ by less than this are left alone. Links have delays, too.
const TOLERATED_SKEW: i64 = 5 * MINUTE as i64;

#[derive(Debug)]
pub struct WallClock {
    /// Mission time at this start, by the wall clock.
    wall: Millis,
    correction: i64,
    /// How far each neighbour's wall clock is ahead of this one.
    skews: BTreeMap<NodeId, i64>,
}

impl WallClock {
    pub fn new(wall: Millis) -> Self {
        Self { wall, correction: 0, skews: BTreeMap::new() }
    }

    /// Mission time by this node's own wall clock, which its neighbours may outvote.
    pub fn wall_time(&self, now: Millis) -> Millis {
        self.wall + now
    }

    pub fn mission_time(&self, now: Millis) -> Millis {
        self.wall_time(now).saturating_add_signed(self.correction)
    }

    /// Follows the majority of its neighbours if this node started with a wrong wall clock.
    pub fn compare_walls(&mut self, peer: NodeId, their_wall: Millis, now: Millis) {
        let skew = their_wall.wrapping_sub(self.wall_time(now)) as i64;
        self.skews.insert(peer, skew);
        let mut skews: Vec<i64> = self.skews.values().copied().chain([0]).collect();
        skews.sort_unstable();
        let middle = [skews[(skews.len() - 1) / 2], skews[skews.len() / 2]];
        let median = middle.into_iter().min_by_key(|skew| skew.unsigned_abs()).unwrap_or(0);
        self.correction = if median.saturating_abs() > TOLERATED_SKEW { median } else { 0 };
    }
}
