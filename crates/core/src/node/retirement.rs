//! Giving up on a node for good: it gets no session, no token and no credit for its copies.
//!
//! Its leases still run their course. Nobody can tell a dead rover from one that is cut off, and
//! an operator can be wrong.

use super::Node;
use crate::ids::NodeId;
use crate::io::{Notice, Refusal};
use crate::ledger::decrees::Retired;
use crate::ledger::runs::Shared;
use crate::ledger::{Shard, ShardKey};

impl Node {
    pub(super) fn is_retired(&self, node: NodeId) -> bool {
        self.ledger.retired_at(node).is_some()
    }

    pub(super) fn retire(&mut self, node: NodeId) -> Result<(), Refusal> {
        if node == self.me {
            let cause = "a node cannot retire itself, since no other would hear of it";
            return Err(Refusal::Invalid(cause.into()));
        } else if !self.fleet.contains(node) {
            return Err(Refusal::Invalid(format!("the fleet has no node number {}", node.0)));
        }
        let fact = Retired([(node, self.mission_time())].into());
        self.ledger.add(ShardKey::Retired, Shard::Retired(Shared::new(fact)));
        self.push_soon();
        Ok(())
    }

    pub(super) fn retired_changed(&mut self) {
        let retired: Vec<_> = self.ledger.retired().map(|(node, _)| node).collect();
        for &node in &retired {
            self.link_down(node);
            self.notice(Notice::Retired(node));
        }
        self.note_retired(&retired);
        self.review_absences();
        self.review_every_pack();
        self.review_all_panels();
    }
}
