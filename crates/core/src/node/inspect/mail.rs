//! How this node's letters stand.

use super::Inspector;
use crate::ids::NodeId;
use crate::time::Millis;

/// A node that this one writes letters to, or reads letters from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Correspondence {
    pub node: NodeId,
    /// How long ago this start last posted a letter to it, and last read a new one from it.
    pub posted: Option<Millis>,
    pub read: Option<Millis>,
    /// The state and the packs that it has been sent and has not confirmed, at full scale.
    pub unconfirmed_bytes: u64,
    /// Letters have gone to it for unusually long with no word that any arrived.
    pub is_unanswered: bool,
}

impl Inspector<'_> {
    pub fn correspondents(&self) -> Vec<Correspondence> {
        let all = self.node.neighbours.correspondents.iter();
        all.map(|(&node, it)| Correspondence {
            node,
            posted: it.last_posted.map(|at| self.now - at),
            read: it.last_read.map(|at| self.now - at),
            unconfirmed_bytes: it.shipments.bytes() + it.deltas.backlog_bytes() as u64,
            is_unanswered: it.unanswered(self.now).is_some(),
        })
        .collect()
    }
}
