//! Giving up packs that have only partly arrived, and telling their senders.

use super::intake::Incoming;
use super::{Storage, StorageMut};
use crate::ids::{NameKey, NodeId, PackId};
use crate::io::{Effect, Write};
use crate::ledger::copies::PackCell;
use crate::node::context::Context;
use crate::pack::Manifest;
use crate::record::RecordKey;
use crate::time::{HOUR, Millis};
use crate::wire::{Message, Outcome};

/// A result that nobody here has asked for within this long of its delivery will not be asked for.
const RESULT_PATIENCE: Millis = 2 * HOUR;
/// Packs that may never be whole take at most one part in this many of a disk from released data.
const WORKING_SHARE: u64 = 32;

impl Storage {
    pub(super) fn share_of_partials(&self, cx: &Context) -> u64 {
        self.capacity(cx) / WORKING_SHARE
    }
}

impl StorageMut<'_> {
    /// Whether the partial packs that no peer is sending must give way to released ones. A single one
    /// need not, or a large pack would never get onto a disk that is full of those.
    pub(super) fn has_ample_partials(&self) -> bool {
        let idle = self.storage.incoming.values().filter(|it| it.from.is_none()).map(|it| it.bytes);
        let most = idle.clone().fold(self.storage.share_of_partials(self.cx), u64::max);
        self.storage.reclaimable_bytes() > 0 && idle.sum::<u64>() > most
    }

    pub(super) fn drop_partial(&mut self, pack: PackId) {
        if let Some(incoming) = self.storage.incoming.remove(pack) {
            self.cx.write(Write::Delete(RecordKey::Partial(pack)));
            self.cx.write(Write::DropPack(pack));
            let peers = incoming.from.into_iter().chain(incoming.next.map(|next| next.peer));
            let linked: Vec<_> =
                peers.filter(|peer| self.neighbours.peers.contains_key(peer)).collect();
            for peer in linked {
                self.send_receipt(peer, pack);
            }
        }
    }

    /// Whether the pack has come to rest without this node. Its part is then worth no more than cache.
    pub(super) fn is_needless(&self, manifest: &Manifest) -> bool {
        self.cx.ledger.pack(manifest.id).is_some_and(|cell| {
            cell.released
                || self.cx.suspects.is_secure(cell)
                    && self.storage.custody.is_drained(&self.cx.fleet, cell)
                    && !self
                        .storage
                        .addressees(self.cx, manifest)
                        .iter()
                        .any(|&node| cell.awaited_by(node))
                    && self.wanted_names(manifest).next().is_none()
                    // Its sender is still at it, perhaps for a node that lies beyond this one.
                    && !self.neighbours.is_asked_about(manifest.id)
        })
    }

    /// Time alone never costs a part that is of use, because the next contact may be days away.
    /// Needless raw data is given long too, since it may be coming as a shared input.
    pub(super) fn drop_needless_partials(&mut self) {
        let is_stale = |incoming: &&Incoming| {
            let is_results = incoming.manifest.label.is_results();
            let patience = if is_results { RESULT_PATIENCE } else { self.cx.fleet.silence };
            incoming.from.is_none()
                && self.cx.now - incoming.since >= patience
                && self.is_needless(&incoming.manifest)
        };
        let stale = self.storage.incoming.values().filter(is_stale);
        let packs: Vec<_> = stale.map(|incoming| incoming.manifest.id).collect();
        for pack in packs {
            self.drop_partial(pack);
        }
    }

    /// Takes the room of the chosen packs that peers are sending, the latest to begin first, and urgent
    /// ones last. Each stays on the list until the driver answers, so that its answer cannot be taken for a
    /// later fetch's.
    pub(super) fn abandon_fetches_while(
        &mut self,
        chosen: impl Fn(&Incoming) -> bool,
        pressed: impl Fn(&Self) -> bool,
    ) {
        while pressed(self)
            && let Some((peer, incoming)) = (self.storage.incoming.values())
                .filter(|it| !it.is_abandoned && chosen(it))
                .filter_map(|it| Some((it.from?, it)))
                .max_by_key(|(_, it)| (!it.is_urgent, it.since))
        {
            let pack = incoming.manifest.id;
            self.storage.incoming.update(pack, |it| (it.bytes, it.is_abandoned) = (0, true));
            self.cx.effect(Effect::StopFetch(peer, pack));
        }
    }

    /// Gives up the chosen partial packs that no peer is sending, the longest idle first. Those that
    /// letters are bringing go last, by their urgency.
    pub(super) fn drop_partials_while(
        &mut self,
        chosen: impl Fn(&Self, &Manifest) -> bool,
        pressed: impl Fn(&Self) -> bool,
    ) {
        let idle = self
            .storage
            .incoming
            .values()
            .filter(|it| it.from.is_none() && chosen(self, &it.manifest));
        let mut packs: Vec<_> =
            idle.map(|it| (self.urgency_in_post(it), it.since, it.manifest.id)).collect();
        packs.sort_unstable();
        for (.., pack) in packs {
            if !pressed(self) {
                break;
            }
            self.drop_partial(pack);
        }
    }

    pub(super) fn wanted_names(&self, manifest: &Manifest) -> impl Iterator<Item = NameKey> {
        let names = manifest.items.iter().map(|item| NameKey::of(&item.name));
        names.filter(|&name| self.requests.is_wanted(name, self.cx.me))
    }

    pub(super) fn send_receipt(&mut self, peer: NodeId, pack: PackId) {
        self.send_outcome(peer, pack, false);
    }

    pub(super) fn send_outcome(&mut self, peer: NodeId, pack: PackId, fetched: bool) {
        let outcome = self.outcome_of(pack, fetched);
        self.cx.send(peer, Message::Receipt { pack, outcome });
    }

    pub(super) fn outcome_of(&self, pack: PackId, fetched: bool) -> Outcome {
        let cell = self.cx.ledger.pack(pack).filter(|_| self.storage.shelf.has(pack));
        let stored = cell.map(|cell| Outcome::Stored { cell: PackCell::clone(cell), fetched });
        stored.unwrap_or(Outcome::NotNow)
    }
}
