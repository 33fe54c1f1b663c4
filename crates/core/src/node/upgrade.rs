//! Replacing what earlier disk formats wrote, in a start's first commit.

use std::collections::BTreeMap;

use super::Node;
use crate::ids::{NameKey, NodeId};
use crate::ledger::pins::{Pin, Series};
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

    /// Cuts a node's pins into pages. An unpin that was a name's first order outranks no pin.
    pub(super) fn refile_pins(&mut self, node: NodeId, pins: &BTreeMap<String, Pin>) {
        let telling = pins.iter().filter(|&(_, &pin)| pin != Pin { revision: 1, keep: false });
        self.cx.ledger.add_pins(
            node,
            Series::Counted,
            telling.map(|(name, &pin)| (NameKey::of(name), pin)),
        );
    }
}
