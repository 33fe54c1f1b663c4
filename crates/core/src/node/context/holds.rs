//! Numbering the pins, retries and plans that are given on this node, so that keepers can tell when one is missing.

use super::Context;
use crate::ledger::runs::Shared;
use crate::ledger::values::{Latest, hybrid_timestamp};
use crate::ledger::{Shard, ShardKey};

impl Context {
    /// Call in the step in which a hold is given on this node.
    pub fn announce_hold(&mut self) {
        let keys = [ShardKey::HoldsAnnounced(self.me), ShardKey::HoldsTold(self.me)];
        let revision = hybrid_timestamp(self.ledger.last_hold(keys[0]), self.mission_time());
        for key in keys {
            self.ledger.add(key, Shard::LastHold(Shared::new(Latest { revision, value: () })));
        }
    }
}
