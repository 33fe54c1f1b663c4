//! Replacing what earlier disk formats wrote, in a start's first commit.

use std::collections::BTreeMap;

use super::Node;
use super::submit::plan_id;
use crate::ids::{NameKey, NodeId, PlanId};
use crate::io::Write;
use crate::ledger::pins::{OldPins, Pin, Series};
use crate::ledger::{Shard, ShardKey};
use crate::plan::Plan;
use crate::record::{Record, RecordKey};

impl Node {
    /// A [`Record::Loss`] does not say which packs were forgotten, so it stands for all that are gone.
    pub(super) fn ask_for_own_names(&mut self) {
        self.cx.write(Write::Delete(RecordKey::Loss));
        for shard in self.cx.ledger.tokens().shards {
            if let (ShardKey::Packs(series), Shard::Packs(packs)) = shard
                && series.start.node == self.cx.me
            {
                self.cx.ledger.forget(series, &packs, |_, pack| !self.storage.shelf().has(pack));
            }
        }
    }

    /// Cuts a node's pins into pages. An unpin that was a name's first order outranks no pin.
    pub(super) fn refile_pins(&mut self, node: NodeId, pins: &OldPins) {
        self.cx.write(Write::Delete(RecordKey::Shard(ShardKey::OldPins(node))));
        let telling = pins.0.iter().filter(|&(_, &pin)| pin != Pin { revision: 1, keep: false });
        self.cx.ledger.add_pins(
            node,
            Series::Counted,
            telling.map(|(name, &pin)| (NameKey::of(name), pin)),
        );
    }

    /// Files the parts of plans under their digests, given the records in the order of their keys.
    ///
    /// Nothing tells which encoding an old part is of. So parts that do not make up their plan are
    /// dropped, and come again from a node that has it whole.
    pub(super) fn refile_parts(&mut self, records: Vec<Record>) {
        let mut plans: BTreeMap<PlanId, Vec<u8>> = BTreeMap::new();
        for record in records {
            self.cx.write(Write::Delete(record.key()));
            if let Record::Shard(ShardKey::OldPart(id, _), Shard::Part(part)) = record {
                plans.entry(id).or_default().extend_from_slice(&part.0);
            }
        }
        for (id, bytes) in plans {
            let is_it = |plan: Plan| {
                let header = self.cx.ledger.header(id);
                header.is_none_or(|header| plan_id(plan.content_hash(), &header.witnesses) == id)
            };
            if Plan::from_bytes(&bytes, &self.cx.fleet).is_ok_and(is_it) {
                self.cx.ledger.add_definition(id, &bytes);
            }
        }
    }
}
