//! What the migration leaves to a node that has read its disk.

use super::Node;
use crate::ledger::{Shard, ShardKey};

impl Node {
    /// Format 1.2 did not say which packs were forgotten, so it stands for all that are gone.
    pub(super) fn ask_for_own_names(&mut self) {
        for shard in self.cx.ledger.tokens().shards {
            if let (ShardKey::Packs(series), Shard::Packs(packs)) = shard
                && series.start.node == self.cx.me
            {
                self.cx.ledger.forget(series, &packs, |_, pack| !self.storage.shelf().has(pack));
            }
        }
    }
}
