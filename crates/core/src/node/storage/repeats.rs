//! Puts of bytes that were put on this node before.
//!
//! Such a put [renews](crate::ledger::copies::Renewal) the pack that has them, and nothing travels. The
//! node keeps its copy until two keepers have confirmed that. If the pack has left it, the bytes wait in a
//! [standby](standbys).

mod confirming;
mod standbys;

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use self::confirming::Checks;
use self::standbys::Standbys;
use super::room::Tenant;
use super::{Storage, StorageMut};
use crate::book::Fact;
use crate::ids::{NameKey, PackId};
use crate::io::Refusal;
use crate::ledger::copies::{PackCell, Renewal};
use crate::ledger::rolls::Fingerprint;
use crate::node::context::Context;
use crate::pack::{Attributes, Blob, Item, Manifest, Origin};
use crate::plan::DEFAULT_PRIORITY;

#[derive(Debug, Default)]
pub struct Repeats {
    /// How many renewals this start has given.
    renewals: u32,
    /// For the packs that were asked about since the releases had that rank, whether none covers an item.
    untouched: (u32, FxHashMap<PackId, bool>),
    checks: Checks,
    /// The pack whose repeat last took room that is kept for new data.
    borrower: Option<PackId>,
    pub(super) standbys: Standbys,
}

/// What a put takes.
#[derive(Clone, Copy)]
pub enum Admission {
    Store,
    /// The same, though two other nodes are known to keep an earlier put. That cannot be renewed.
    Copy,
    /// A copy in the standby of this pack, and its renewal.
    StandBy(PackId),
    Renew(PackId),
    /// Nothing: its bytes are in an open pack, which no release can cover.
    Had,
}

/// A put on this node that no known release covers, in a pack that is here or has left.
pub(super) struct Earlier {
    pack: PackId,
    pub priority: u8,
    pub attributes: Attributes,
}

impl Storage {
    /// Whether the item is sure to have been put here again since it was born, and no known release
    /// covers that copy. Starts have no order, and packs of two priorities fill side by side, but no
    /// repeat lowers a priority.
    pub fn has_made_since(&self, cx: &Context, item: &Item, pack: PackId) -> bool {
        let Some(old) = self.shelf.get(pack) else { return false };
        let birth = item.birth(pack);
        self.shelf.usable(NameKey::of(&item.name)).any(|place| {
            let (new, other) = (&self.shelf.pack_at(place).manifest, self.shelf.item(place));
            let theirs = other.birth(new.id);
            let is_later = match theirs.start == birth.start {
                true => (new.label.priority, theirs.seq) > (old.manifest.label.priority, birth.seq),
                false => theirs.start == cx.start,
            };
            is_later
                && theirs != birth
                && (other.blob, &other.origin) == (item.blob, &item.origin)
                && !self.dooms_item(cx, other, new.id)
        })
    }

    pub(super) fn earlier_puts(&self, cx: &Context, name: &str, blob: Blob) -> Vec<Earlier> {
        let mut found = Vec::new();
        for place in self.shelf.usable(NameKey::of(name)) {
            let (manifest, item) = (&self.shelf.pack_at(place).manifest, self.shelf.item(place));
            if let Origin::Raw { attributes } = &item.origin
                && (manifest.id.start.node, item.blob) == (cx.me, blob)
                && !self.dooms_item(cx, item, manifest.id)
            {
                let (pack, priority) = (manifest.id, manifest.label.priority);
                found.push(Earlier { pack, priority, attributes: attributes.clone() });
            }
        }
        for (pack, bytes) in cx.book.raw(name) {
            let is_saved = cx.ledger.pack(pack).is_some_and(|it| cx.live_keepers(it).count() == 2);
            if pack.start.node == cx.me
                && bytes == Fingerprint::of_blob(blob)
                && is_saved
                && !self.shelf.has(pack)
                && let Some(page) = cx.book.page(pack)
                && !self.dooms(cx, name, pack, page.born(name))
            {
                let given = page.facts_of(name).find_map(|fact| match fact {
                    Fact::Given { priority, attributes } => Some((*priority, attributes.clone())),
                    _ => None,
                });
                let (priority, attributes) = given.unwrap_or((DEFAULT_PRIORITY, [].into()));
                found.push(Earlier { pack, priority, attributes });
            }
        }
        found
    }

    /// A repeat that gives no priority keeps the one that it has. A copy that is on its way cannot be slowed.
    pub fn priority_of_put(
        &self,
        cx: &Context,
        name: &str,
        blob: Blob,
        given: Option<u8>,
    ) -> Result<u8, Refusal> {
        let earlier = self.earlier_puts(cx, name, blob);
        match (given, earlier.iter().map(|it| it.priority).max()) {
            (Some(given), Some(has))
                if given < has && earlier.iter().all(|it| it.priority != given) =>
            {
                Err(Refusal::HigherPriority(name.into(), has))
            }
            (given, has) => Ok(given.or(has).unwrap_or(DEFAULT_PRIORITY)),
        }
    }
}

impl StorageMut<'_> {
    /// Finds the earlier put that can stand for one of this priority and origin.
    pub(super) fn admission_of(
        &mut self,
        (name, origin, priority): (&str, &Origin, u8),
        earlier: &[Earlier],
    ) -> Admission {
        let Origin::Raw { attributes } = origin else { return Admission::Store };
        let (mut found, mut otherwise) = (Vec::new(), Admission::Store);
        for &Earlier { pack, .. } in
            earlier.iter().filter(|it| it.priority >= priority && it.attributes == *attributes)
        {
            let shelf = &self.storage.shelf;
            let mut copies = shelf.usable(NameKey::of(name)).map(|place| shelf.open(place));
            let item = copies.find(|(_, extent)| extent.pack == pack).map(|(item, _)| item);
            let is_open = shelf.get(pack).is_some_and(|it| it.open);
            let cell = self.cx.ledger.pack(pack);
            if item.is_none() {
                otherwise = Admission::Copy;
            }
            let (rank, admission) = match (item, self.storage.packing.first_of(pack)) {
                (_, Some(first)) => (3, Admission::Renew(first)),
                // A release of the pack in which it was born would cover a moved item.
                (Some(item), _) if is_open && item.born.is_none() => return Admission::Had,
                (Some(item), _) if is_open || self.storage.has_made_since(self.cx, item, pack) => {
                    continue;
                }
                // The pack that an item was moved out of may be unreadable.
                (Some(item), _) => (1 + u8::from(item.born.is_some()), Admission::Renew(pack)),
                (None, _) if cell.is_some_and(|it| self.is_kept_elsewhere(it)) => {
                    (0, Admission::StandBy(pack))
                }
                (None, _) => continue,
            };
            found.push((rank, admission));
        }
        found.sort_by_key(|&(rank, _)| rank);
        let mut best_first = found.into_iter().rev().map(|(_, admission)| admission);
        let best = best_first.find(|&admission| match admission {
            Admission::Renew(pack) | Admission::StandBy(pack) => self.is_untouched(pack),
            _ => true,
        });
        best.unwrap_or(otherwise)
    }

    /// Whether no known release covers an item of the pack. A renewal would undo that.
    fn is_untouched(&mut self, pack: PackId) -> bool {
        let (cx, rank) = (&*self.cx, self.storage.releases.known.next_rank());
        if self.storage.repeats.untouched.0 != rank {
            self.storage.repeats.untouched = (rank, FxHashMap::default());
        }
        let storage = &*self.storage;
        let is_any_doomed = || match (storage.shelf.get(pack), cx.book.page(pack)) {
            (Some(it), _) => it.manifest.raw().any(|item| storage.dooms_item(cx, item, pack)),
            (_, Some(page)) => page.raw().any(|(it, _)| storage.dooms(cx, it, pack, page.born(it))),
            _ => true,
        };
        let known = storage.repeats.untouched.1.get(&pack).copied();
        let is_untouched = known.unwrap_or_else(|| !is_any_doomed());
        self.storage.repeats.untouched.1.insert(pack, is_untouched);
        is_untouched
    }

    fn is_kept_elsewhere(&self, cell: &PackCell) -> bool {
        let keepers = self.cx.live_keepers(cell);
        keepers.filter(|&it| it != self.cx.me && !self.cx.suspects.is_gone(it)).count() == 2
    }

    /// A repeat can be had again, so it leaves the room that is kept for new data. Those of one pack at a
    /// time may borrow that while a lander or archive is there to take them on.
    pub(super) fn make_room_for_repeat(&mut self, admission: Admission, bytes: u64) -> bool {
        let (storage, cx) = (&*self.storage, &*self.cx);
        let is_spare = |pack| {
            cx.ledger.pack(pack).is_some_and(|it| cx.suspects.acknowledgments(it, cx.me).is_some())
        };
        // A renewed pack stays until that is confirmed, so it is as if the cache were stored anew.
        let (first, new_bytes, held_bytes) = match admission {
            Admission::Renew(pack) if storage.shelf.has(pack) && is_spare(pack) => {
                (Some(pack), 0, storage.shelf.size(pack))
            }
            // Only raw data may take the room of one whose keepers are gone, so no other room counts it.
            Admission::Renew(pack) if storage.shelf.get(pack).is_some_and(|it| it.stranded) => {
                let room = storage.room_for(cx, Tenant::Instrument);
                return storage.reserve(cx) + storage.shelf.size(pack) <= room;
            }
            Admission::StandBy(first) => (Some(first), bytes, bytes),
            Admission::Copy => (None, bytes, bytes),
            _ => return true,
        };
        let room = storage.room_for(cx, Tenant::Repeat);
        if new_bytes == 0 && held_bytes <= room {
            return true;
        }
        let is_awaited = |pack| {
            !storage.is_confirmed(cx, pack)
                && (storage.shelf.has(pack) || storage.packing.standbys_of(pack).next().is_some())
        };
        let is_its_turn = first.is_some()
            && storage.repeats.borrower.is_none_or(|it| Some(it) == first || !is_awaited(it));
        let may_borrow = (is_its_turn || first.is_none() && room > 0)
            && self.neighbours.peers.keys().any(|&it| cx.fleet.is_station(it));
        if new_bytes > 0 && self.evict_for(new_bytes, Tenant::Repeat).is_ok() {
            return true;
        }
        let has_borrowed =
            may_borrow && (new_bytes == 0 || self.evict_for(new_bytes, Tenant::Cache).is_ok());
        if has_borrowed && first.is_some() {
            self.storage.repeats.borrower = first;
        }
        has_borrowed
    }

    pub(super) fn renew(&mut self, pack: PackId) {
        crate::cover!("a put is repeated, and renews its pack");
        if self.cx.ledger.pack(pack).is_some_and(|it| !it.was_saved()) {
            crate::cover!("a put is repeated while its first copy is on its way");
        }
        let id =
            PackId { start: Renewal::start_of(self.cx.start), seq: self.storage.repeats.renewals };
        self.storage.repeats.renewals += 1;
        // Damage may have taken the clocks, and left the tokens.
        let known = self.cx.ledger.pack(pack).into_iter().flat_map(|it| &it.renewals);
        let earlier = known.filter(|it| it.id.start.node == self.cx.me && it.id.start != id.start);
        let after_those = earlier.map(|it| it.generation.saturating_add(1));
        let generation = after_those.fold(self.cx.clocks.generation(), u32::max);
        self.cx.ledger.add_to_pack(pack, PackCell::renew(id, generation));
        self.cx.push_soon();
    }

    /// Takes a new pack with items of an old one. A node that never had the packs between knows only the
    /// one in which they were born, and would delete them on a release that came before their renewal.
    pub(super) fn carry_renewals(&mut self, from: PackId, to: &Manifest) {
        let kin = to.raw().flat_map(|item| self.cx.book.packs_of(&item.name, from, item.born));
        let cells = BTreeSet::from_iter(kin).into_iter().filter_map(|it| self.cx.ledger.pack(it));
        let renewals = cells.flat_map(|it| it.standing_renewals());
        for fact in Vec::from_iter(renewals.map(|it| PackCell::renew(it.id, it.generation))) {
            self.cx.ledger.add_to_pack(to.id, fact);
        }
    }

    /// Takes a renewed pack whose tokens have changed. It need not be here.
    pub(super) fn review_renewed(&mut self, pack: PackId) {
        self.confirm_renewals(pack);
        self.storage.doubt_reclaimable(pack);
        for standby in Vec::from_iter(self.storage.packing.standbys_of(pack)) {
            self.review_standby(standby, pack);
        }
    }
}
