//! What the links in use are likely to carry, and how soon.

use crate::ids::{NodeId, PackId};
use crate::node::access::Summary;
use crate::node::transport::Transport;
use crate::node::transport::peers::Peer;
use crate::pack::Label;
use crate::policy::{Delivery, Figure, Link, Links, Urgency};
use crate::time::{MINUTE, Millis, SECOND};

/// A transfer is left to one peer for this many times as long as another would need for it, and a
/// second more. So a frozen or slow peer delays nothing by more than a small factor.
const PATIENCE: u64 = 4;

impl Transport {
    /// How long these bytes are left to another peer before `peer` is turned to.
    pub fn patience(&self, peer: NodeId, bytes: u64) -> Millis {
        let Some(Peer { send_queue, .. }) = self.peers.get(&peer) else { return Millis::MAX };
        let window = &send_queue.window;
        // A pack can overtake a long queue, but should not be sent to one on that account.
        let bytes = bytes.saturating_add(window.queued_bytes().min(bytes.saturating_mul(2)));
        let sending = bytes.saturating_mul(SECOND) / window.bytes_per_s();
        let receipt =
            window.quickest_receipt().unwrap_or(0).min(self.contacts.links.receipt_time());
        sending.saturating_add(receipt).saturating_mul(PATIENCE).saturating_add(SECOND)
    }
}

impl Links for Summary<'_> {
    fn budget_left(&self, node: NodeId) -> Option<Millis> {
        if node == self.cx.me {
            return self.work.budget_left(self.cx);
        }
        let load = self.transport.peers().get(&node)?.load.as_ref()?;
        Some(load.figures.get(Figure::BudgetMinutes)?.saturating_mul(MINUTE))
    }

    fn link(&self, peer: NodeId) -> Option<Link> {
        let Peer { send_queue, since, .. } = self.transport.receiver(peer)?;
        Some(Link {
            bytes_per_s: send_queue.window.bytes_per_s(),
            left: self.transport.contacts.links.likely_left(
                peer,
                self.cx.now - since,
                self.cx.mission_time(),
            ),
            queued_bytes: send_queue.window.queued_bytes(),
        })
    }

    fn usual_contact_bytes(&self) -> Option<u64> {
        self.transport.contacts.links.usual_bytes()
    }

    fn forecast_share(&self) -> f64 {
        self.transport.contacts.links.forecast_share()
    }

    fn delivery(&self, urgency: Urgency) -> Option<Delivery> {
        self.plans.delivery(urgency)
    }

    fn awaited_bytes(&self) -> u64 {
        let awaited_bytes = |pack: PackId| {
            let (stored, cell) =
                (self.storage.shelf().in_memory(pack)?, self.cx.ledger.pack(pack)?);
            let Label { to, due, .. } = &stored.manifest.label;
            let is_awaited = to.iter().any(|&to| cell.awaited_by(to));
            (is_awaited && *due > Some(self.cx.mission_time())).then_some(stored.usage.bytes)
        };
        self.transport.shipping.scans.pressing().filter_map(awaited_bytes).sum()
    }
}
