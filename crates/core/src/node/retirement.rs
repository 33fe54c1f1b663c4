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
    pub(super) fn retire(&mut self, node: NodeId) -> Result<(), Refusal> {
        if node == self.cx.me {
            let cause = "a node cannot retire itself, since no other would hear of it";
            return Err(Refusal::Invalid(cause.into()));
        } else if !self.cx.fleet.contains(node) {
            return Err(Refusal::Invalid(format!("the fleet has no node number {}", node.0)));
        }
        let fact = Retired([(node, self.cx.mission_time())].into());
        self.cx.ledger.add(ShardKey::Retired, Shard::Retired(Shared::new(fact)));
        self.cx.push_soon();
        Ok(())
    }

    /// The operator also vouches that the node's disk is gone, so it is the one loss that the
    /// promises allow for. Only a term of three and contending rivals need to know that.
    pub(super) fn retire_destroyed(&mut self, node: NodeId) -> Result<(), Refusal> {
        self.retire(node)?;
        let fact = Retired([(node, self.cx.mission_time())].into());
        self.cx.ledger.add(ShardKey::Destroyed, Shard::Destroyed(Shared::new(fact)));
        Ok(())
    }

    pub(super) fn retired_changed(&mut self) {
        let retired: Vec<_> = self.cx.ledger.retired().map(|(node, _)| node).collect();
        for &node in &retired {
            self.link_down(node);
            self.transport_mut().end_correspondence(node);
            self.cx.notice(Notice::Retired(node));
        }
        let partial = self.storage.incoming().values().map(|it| it.manifest.clone());
        for pack in Vec::from_iter(partial.filter(|it| retired.contains(&it.id.start.node))) {
            self.names_mut().seek_if_last(&pack);
        }
        self.storage_mut().note_retired(&retired);
        self.review_absences();
        self.storage_mut().review_every_pack();
        self.names_mut().survey_pages_soon();
        self.acceptance_mut().review_all_panels();
    }
}
