//! A put that is repeated while its first copy is on its way to a peer.
//!
//! The peer may have stored that pack already, and a release may have covered it. So the repeat goes into a
//! *standby*: an open pack, which no release can cover, and which stays open while the peer is asked.
//! It is deleted if the first pack was still unsaved after the put. In any other event, a restart
//! included, it is closed and travels like any pack.

use super::packing::Stream;
use crate::ids::{NodeId, PackId};
use crate::ledger::copies::PackCell;
use crate::ledger::runs::digest_of;
use crate::node::access::StorageMut;
use crate::time::{MINUTE, Millis};
use crate::wire::Message;

/// An answer that was held up says nothing of the link's delay, and the put is unsaved meanwhile.
const LONGEST_DELAY: Millis = MINUTE;

impl StorageMut<'_> {
    /// The peers that have been asked to fetch the pack, and have yet to say how that ended.
    pub(super) fn fetchers_of(&self, pack: PackId) -> impl Iterator<Item = NodeId> {
        let peers = self.transport.peers().iter();
        peers.filter(move |(_, peer)| peer.send_queue.window.since(pack).is_some()).map(|it| *it.0)
    }

    /// Call for each put that rests on the standby of `pack`.
    pub(super) fn inquire_after(&mut self, pack: PackId) {
        for peer in Vec::from_iter(self.fetchers_of(pack)) {
            *self.storage.packing.inquiries.entry(pack).or_default() += 1;
            self.cx.send(peer, Message::Inquiry(pack));
        }
    }

    pub fn answer_inquiry(&mut self, peer: NodeId, pack: PackId) {
        let cell = self.cx.ledger.pack(pack).map(|it| PackCell::clone(it)).unwrap_or_default();
        self.cx.send(peer, Message::Standing { pack, cell });
    }

    pub fn inquiry_answered(&mut self, pack: PackId, cell: PackCell) {
        crate::cover!("a put is repeated while its first copy is on its way");
        let Some(open) = self.storage.packing.inquiries.get_mut(&pack) else { return };
        self.cx.ledger.add_to_pack(pack, cell);
        *open -= 1;
        if *open > 0 {
            return;
        }
        self.storage.packing.inquiries.remove(&pack);
        let stream = Stream::Standby(pack);
        let Some(standby) = self.storage.packing.open_of(&stream) else { return };
        let is_needless = self.storage.shelf.get(standby).is_some_and(|stored| {
            let has_it = |name| self.unreleased_copies(name).any(|(other, _)| other == pack);
            stored.manifest.items.iter().all(|item| has_it(&item.name))
        });
        if is_needless && self.is_unsaved(pack) && !self.work.slots().reads(standby) {
            self.unshelve_unseen(standby);
        } else if let Some(stored) = self.storage.shelf.get(standby) {
            // A script repeats its put at a fixed period, and on a steady link every copy takes as
            // long. With a fixed delay here, each put could again just miss the acknowledgment.
            let round_trip = self.cx.now - stored.usage.arrived;
            let delay = digest_of(&standby) % (2 * round_trip + 1).min(LONGEST_DELAY);
            self.storage.packing.close_by.entry(stream).or_insert(self.cx.now + delay);
        }
    }
}
