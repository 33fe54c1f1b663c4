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
    /// The least time since a letter came from the correspondent, in this start or an earlier one.
    pub fn last_letter(&self, node: NodeId) -> Option<Millis> {
        let (cx, read) = (&self.node.cx, self.node.neighbours.correspondents.get(&node)?.last_read);
        // A clock's age leaves out the time in the post.
        let earlier = || cx.postmark(node).map(|_| cx.clocks.silence(node, self.now));
        read.map(|at| self.now - at).or_else(earlier)
    }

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
