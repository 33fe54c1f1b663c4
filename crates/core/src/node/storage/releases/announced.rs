//! Knowing that a pin, a retry or a new plan is on its way.
//!
//! Tokens must not wait for thousands of pins or plans, so a cut contact can bring a cancel without a pin that
//! was given before it. A full keeper cannot wait for sweeps to bring that. So a node numbers its holds,
//! and puts the last number in two shards: one goes first in every contact, and the other last. Wherever
//! the first is ahead, a hold may be missing, by whatever ways the facts came.

use std::collections::BTreeMap;

use crate::ids::NodeId;
use crate::ledger::ShardKey;
use crate::node::context::Context;
use crate::node::storage::StorageMut;
use crate::time::Millis;

/// The nodes of which a hold may be missing, each since when on the local clock.
#[derive(Debug, Default)]
pub struct Announced(BTreeMap<NodeId, Millis>);

impl Announced {
    /// Its node may have been lost with it, so no hold is awaited for longer than the `silence`.
    pub fn is_any_awaited(&self, cx: &Context) -> bool {
        let mut missing = self.0.iter();
        missing.any(|(&by, &since)| !cx.suspects.is_gone(by) && cx.now < since + cx.fleet.silence)
    }
}

impl StorageMut<'_> {
    pub fn announced_holds_changed(&mut self, by: NodeId) {
        let keys = [ShardKey::HoldsAnnounced(by), ShardKey::HoldsTold(by)];
        let [announced, told] = keys.map(|key| self.cx.ledger.last_hold(key));
        let missing = &mut self.storage.releases.announced.0;
        if announced > told {
            missing.entry(by).or_insert(self.cx.now);
        } else {
            missing.remove(&by);
        }
    }

    /// Ends the wait for holds that this node's disk has lost. Each start of a keeper would renew it.
    pub(super) fn give_up_lost_holds(&mut self) {
        let since = self.storage.releases.announced.0.get(&self.cx.me);
        if since.is_some() && self.cx.sync.is_level() {
            self.cx.announce_hold();
        }
    }
}
