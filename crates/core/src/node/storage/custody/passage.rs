//! Raw data that is short of a copy, and lies without a token on a node that has no room to keep it.
//!
//! A token would free the sender's copy and not this one. Without one, this copy can go once the next node
//! has the pack. Until then it cannot be deleted, so on a rover it counts against the share for results.

use std::collections::BTreeMap;

use crate::fleet::Role;
use crate::ids::{NameKey, PackId};
use crate::ledger::copies::PackCell;
use crate::node::storage::StorageMut;
use crate::node::storage::room::Tenant;
use crate::pack::Manifest;

#[derive(Debug, Default)]
pub struct Passage {
    /// With their sizes.
    packs: BTreeMap<PackId, u64>,
    bytes: u64,
    /// Those that two other nodes have come to keep since the last poll.
    passed: Vec<PackId>,
}

impl Passage {
    pub fn contains(&self, pack: PackId) -> bool {
        self.packs.contains_key(&pack)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn insert(&mut self, pack: PackId, bytes: u64) {
        self.remove(pack);
        self.packs.insert(pack, bytes);
        self.bytes += bytes;
    }

    pub(super) fn remove(&mut self, pack: PackId) -> bool {
        self.packs.remove(&pack).inspect(|bytes| self.bytes -= bytes).is_some()
    }
}

impl StorageMut<'_> {
    /// The room in which a guest that cannot be kept may cross this node, if there is any way on for it.
    pub(in crate::node::storage) fn passage_for(
        &self,
        manifest: &Manifest,
        is_repair: bool,
    ) -> Option<Tenant> {
        let cell = self.cx.ledger.pack(manifest.id).filter(|cell| self.lacks_a_copy(cell))?;
        if is_repair && self.cx.spec().role == Role::Rover {
            return self.leads_on(cell).then_some(Tenant::Passing);
        }
        (!cell.was_saved() && self.is_requested(manifest)).then_some(Tenant::Requested)
    }

    /// Whether a node asks for something in the pack, and does not keep it. A pin stands even then.
    pub(in crate::node::storage) fn is_requested(&self, manifest: &Manifest) -> bool {
        let cell = self.cx.ledger.pack(manifest.id);
        let names = manifest.items.iter().map(|item| NameKey::of(&item.name));
        let mut askers = names.filter_map(|name| self.requests.by_name.get(&name)).flatten();
        askers.any(|asker| cell.is_none_or(|cell| !cell.kept_by(asker.node)))
    }

    /// Whether it has just one keeper to count on, which is another node.
    fn lacks_a_copy(&self, cell: &PackCell) -> bool {
        let is_there = |node| {
            node != self.cx.me
                && !self.cx.is_retired(node)
                && !(cell.saved() && self.cx.suspects.is_silent(node))
        };
        !self.cx.suspects.is_sound(cell) && cell.keepers().any(is_there)
    }

    /// A repair would block the passage for good if the only node with room were its keeper.
    fn leads_on(&self, cell: &PackCell) -> bool {
        !cell.was_saved() || self.neighbours.ways_onward(self.cx).any(|it| !cell.kept_by(it))
    }

    /// A rover needs no record of what was never saved, so a restart costs it no room. Any other pack must
    /// have come to pass, since a copy that is here already is the quickest repair.
    fn is_crossed_by(&self, manifest: &Manifest, cell: &PackCell) -> bool {
        !manifest.label.is_results()
            && !cell.released
            && !cell.kept_by(self.cx.me)
            && self.lacks_a_copy(cell)
            // A silent keeper calls for no token, so such a pack would stay here and not be counted.
            && (cell.saved() || self.leads_on(cell))
            && (self.storage.custody.passage.contains(manifest.id)
                || self.cx.spec().role == Role::Rover && !cell.was_saved())
    }

    /// Whether this node takes no token for a stored pack, though that lacks a keeper.
    pub(super) fn only_passes(&self, manifest: &Manifest, cell: &PackCell) -> bool {
        let passage = &self.storage.custody.passage;
        let others = passage.bytes - passage.packs.get(&manifest.id).unwrap_or(&0);
        self.is_crossed_by(manifest, cell)
            // A start has yet to count what else is on its disk.
            && !(self.cx.has_recovered() && self.storage.leaves_reserve_but_for(self.cx, others))
    }

    pub(super) fn review_passage(&mut self, manifest: &Manifest, cell: &PackCell) {
        let (pack, is_crossed) = (manifest.id, self.is_crossed_by(manifest, cell));
        let passage = &mut self.storage.custody.passage;
        if is_crossed {
            passage.insert(pack, self.cx.full_size(manifest.size()));
        } else if passage.remove(pack) {
            passage.passed.push(pack);
        }
    }

    /// Takes tokens for what has found no way on, once there is room to keep it.
    pub(in crate::node::storage) fn settle_passage(&mut self) {
        let passage = &self.storage.custody.passage;
        let fits = |(&pack, bytes): (&PackId, &u64)| {
            self.storage.leaves_reserve_but_for(self.cx, passage.bytes - bytes).then_some(pack)
        };
        let packs = passage.packs.iter().filter_map(fits).take(self.cx.limits.backlog_packs);
        for pack in Vec::from_iter(packs) {
            self.review_pack(pack, false);
        }
    }

    /// Deletes what has crossed this rover by its reserve. Left as cache, it would take tokens once a
    /// keeper is lost, and so fill the reserve.
    pub fn drop_passed_packs(&mut self) {
        let mut packs = std::mem::take(&mut self.storage.custody.passage.passed);
        packs.retain(|&pack| {
            self.cx.spec().role == Role::Rover
                && !self.has_room_to_keep(pack)
                && self.requests.wanters(pack).is_empty()
                && !self.requests.fetched.contains_key(&pack)
                && self.storage.shelf.in_memory(pack).is_some_and(|it| it.usage.reads == 0)
        });
        self.evict_unused(0, packs);
    }
}
