//! An archive hands tokens back to lesser nodes, to make room for a dataset that it has asked for.

use std::collections::BTreeSet;

use super::Storage;
use super::room::{AWAITED_SHARE, Tenant};
use crate::fleet::Role;
use crate::ids::PackId;
use crate::node::access::StorageMut;

#[derive(Debug, Default)]
pub struct Yielding {
    /// The room that is being made.
    pub(super) bytes: u64,
    /// Just enough kept packs to make it.
    packs: BTreeSet<PackId>,
}

impl Storage {
    /// Whether this node wants to be rid of its token for the pack.
    pub fn yields(&self, pack: PackId) -> bool {
        self.disk.yielding.packs.contains(&pack)
    }
}

impl StorageMut<'_> {
    /// What is handed back takes room that new data may need, so only a share of the disk is cleared.
    pub(super) fn yield_tokens(&mut self) {
        if self.cx.spec().role != Role::Archive {
            return;
        }
        let most = self.storage.capacity(self.cx) / AWAITED_SHARE;
        let asked = self.names.requests().refused_bytes().filter(|&bytes| bytes <= most).max();
        // Other fetches will give their room back.
        let passing = self.storage.incoming.values().filter(|it| it.from.is_some() && it.is_urgent);
        let room = self.storage.room_for_fetches(self.cx) + passing.map(|it| it.bytes).sum::<u64>();
        let (mut lacking, mut packs) = (asked.unwrap_or(0).saturating_sub(room), BTreeSet::new());
        let mut kept = self.kept_packs();
        while lacking > 0
            && let Some(pack) = kept.next()
        {
            let shelf = &self.storage.shelf;
            let bytes = shelf.in_memory(pack).map(|stored| stored.usage.bytes);
            let bytes = bytes.or_else(|| Some(shelf.stowed.load(pack)?.usage.bytes));
            lacking = lacking.saturating_sub(bytes.unwrap_or(0));
            packs.insert(pack);
        }
        drop(kept);
        let margin = self.storage.fetch_margin(self.cx) + self.storage.reserve(self.cx);
        let bytes = asked.map_or(0, |bytes| bytes + margin);
        self.storage.disk.yielding = Yielding { bytes, packs: packs.clone() };
        for pack in packs {
            self.review_pack(pack, false);
        }
    }

    /// Whether a guest that is safe elsewhere would take the room that is being made.
    pub(super) fn would_undo_yielding(&self, pack: PackId, bytes: u64, tenant: Tenant) -> bool {
        let (made, room) =
            (self.storage.disk.yielding.bytes, self.storage.room_for(self.cx, Tenant::Asked));
        made > 0
            && tenant == Tenant::Repair
            && bytes.saturating_add(made) > room
            && self.cx.ledger.pack(pack).is_some_and(|cell| self.cx.suspects.is_sound(cell))
    }
}
