//! Contacts, as a policy sees them.

use super::{Urgency, View};
use crate::ids::NodeId;
use crate::time::{Millis, SECOND};

/// A contact that is under way. Sizes are at full scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// Towards the peer: by the forecast or earlier contacts, and then as receipts show. At least 1.
    pub bytes_per_s: u64,
    /// How much longer it is likely to last.
    pub left: Millis,
    /// The packs that are on their way to the peer.
    pub queued_bytes: u64,
}

impl Link {
    pub fn time_for(&self, bytes: u64) -> Millis {
        bytes.saturating_mul(SECOND) / self.bytes_per_s
    }
}

/// What a node has seen of its own contacts.
pub trait Links {
    /// `None` if the peer is not in reach.
    fn link(&self, peer: NodeId) -> Option<Link>;

    /// For how long links that are up are likely to take a result home from this node or a peer in
    /// reach, and to get it accepted. It is 0 for any other node.
    fn open_for(&self, node: NodeId, home: NodeId) -> Millis;

    /// What one contact can carry on average, if anything tells.
    fn usual_contact_bytes(&self) -> Option<u64>;

    /// The share of its latest contacts that the forecast foretold, from 0 to 1.
    fn forecast_share(&self) -> f64;

    /// The slot time that this node or a peer in reach may still spend in this sol, if it has a budget.
    fn budget_left(&self, node: NodeId) -> Option<Millis>;

    /// The results here that other nodes await, and that can be on time. It takes time to count them.
    fn awaited_bytes(&self) -> u64;

    /// The delivery whose last pass has lent work this deadline, if one has.
    fn delivery(&self, urgency: Urgency) -> Option<Delivery>;
}

/// Results that are due both at their home and at an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub archive: NodeId,
    /// In mission time.
    pub due: Millis,
}

impl View<'_> {
    pub fn link(&self, peer: NodeId) -> Option<Link> {
        self.links.link(peer)
    }
}
