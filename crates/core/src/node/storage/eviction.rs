//! Deleting copies that others keep: when room is made, and which copies of a [rung](super::ladder) go first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::StorageMut;
use super::custody::thirds::Worth;
use super::holds::Hold;
use super::ladder::{Claim, Rung};
use super::reclaimable::{Class, Entry};
use super::room::Tenant;
use crate::fleet::Role;
use crate::ids::PackId;
use crate::io::{Effect, Notice, PacksToClear};
use crate::ledger::copies::{Arrived, PackCell};
use crate::ledger::guards::assert_may_evict;
use crate::node::shelf::Stored;
use crate::pack::{Manifest, SharedManifest};
use crate::policy::Usage;
use crate::time::{MINUTE, Millis, SECOND};

/// An eviction frees one part in this many extra, so that the shelf is not searched for every item.
const EXTRA_SHARE: u64 = 50;
/// Files that take one part in this many of the room that is left may reach into the reserve.
const SLIVER: u64 = 16;
/// A rover's memory follows the items on its shelf, so it caches no more than this many.
const ROVER_ITEMS: usize = 30_000;

/// Clients have this long to read a result that they were told of.
pub const TIME_TO_READ: Millis = 10 * MINUTE;
/// Room for raw data that has yet to come leaves only this long, in which the notice gets out.
const TIME_TO_TELL: Millis = 5 * SECOND;

/// How far an eviction goes among the copies that may be deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EvictionLevel {
    Cached,
    /// Also results that were delivered here, and that clients have had their time to read.
    Delivered,
    /// Also those that this node has a use for.
    Needed,
    /// Also those that a planner has pinned here.
    Pinned,
    /// Also results that clients may be about to read.
    Announced,
    /// Also those that were announced a moment ago, as all are by a start, but not in this step.
    Told,
    /// Also those that a running task has opened, one on loan, and results whose notice has yet to leave.
    InUse,
    /// Also those whose keepers are both beyond a long cut, or else are both lost.
    Stranded,
}

impl StorageMut<'_> {
    /// New bytes reach the disk before the node hears of them. So where the file system runs out
    /// before the allowance does, their room has to be made ahead of time.
    fn clear_file_system(&mut self) {
        let Some(ample) = self.storage.file_system_margin(self.cx) else { return };
        self.promise_all_to_come();
        let file_system_bytes = self.storage.capacity(self.cx);
        if self.taken_bytes() + ample > file_system_bytes {
            self.free_stowed_room(ample);
        }
        let short = |free| move |this: &Self| this.booked_bytes() + free > file_system_bytes;
        if short(ample)(self) {
            self.evict_while(EvictionLevel::Cached, short(ample));
        }
        for (top, free) in [(Rung::Pinned, ample / 4), (Rung::Announced, ample / 16)] {
            self.climb(top, None, short(free), short(free));
        }
    }

    pub(super) fn is_over(&self) -> bool {
        self.booked_bytes() > self.storage.capacity(self.cx)
    }

    fn clear_excess(&mut self, top: Rung) {
        self.climb(top, None, Self::is_over, Self::is_over);
    }

    pub(super) fn clear_for_arrivals(&mut self) {
        self.clear_excess(Rung::Undrained);
        self.clear_file_system();
    }

    /// Makes what room it can for puts whose bytes have yet to come, if the file system needs that.
    pub fn clear_for_puts(&mut self, bytes: u64) {
        if self.storage.file_system_margin(self.cx).is_some()
            && self.evict_for(bytes, Tenant::Instrument).is_err()
        {
            let most = self.storage.room_for_raw(self.cx, bytes);
            _ = self.evict_for(bytes.min(most), Tenant::Instrument);
        }
    }

    /// Frees a file for new data that finds no inode. Nothing goes unless that frees one.
    pub fn clear_files(&mut self, PacksToClear { files, arriving }: PacksToClear) {
        use EvictionLevel::{Cached, Needed, Pinned};
        let stowed = BTreeSet::from_iter(self.storage.stowed_spares(self.cx).map(|(pack, _)| pack));
        let is_spare = |pack| self.storage.shelf.in_memory(pack).is_some_and(|it| it.spare);
        let may_go =
            |&it: &PackId| stowed.contains(&it) || is_spare(it) || self.storage.is_reclaimable(it);
        let files = Vec::from_iter(files.into_iter().filter(|packs| packs.iter().all(may_go)));
        // Only a pack in memory can be weighed.
        let asleep = files.iter().find(|packs| packs.iter().any(|pack| stowed.contains(pack)));
        for &pack in asleep.into_iter().flatten() {
            self.review_pack(pack, false);
        }
        let levels: &[_] = match arriving.map(|pack| self.storage.incoming.get(&pack)) {
            None => &[Cached, Needed, Pinned],
            Some(Some(incoming)) if !incoming.is_cache => &[Cached],
            Some(_) => &[],
        };
        let releases = &self.storage.releases;
        let cheapest = levels.iter().find_map(|&level| {
            let spares = self.spares(level).filter(|stored| self.is_within(level, stored));
            let spares = BTreeMap::from_iter(spares.map(|stored| (stored.manifest.id, stored)));
            // Spare copies go before released packs, and those in their usual order.
            let cost = |&pack: &PackId| match releases.reclaimable.get(pack) {
                Some(Entry { class, .. }) => (!releases.is_blind && class <= Class::Undrained)
                    .then_some((Some(class), false)),
                None => spares.get(&pack).map(|stored| (None, !self.is_secure(stored))),
            };
            let priced = files.iter().filter_map(|packs| {
                let costs: Option<Vec<_>> = packs.iter().map(cost).collect();
                Some((costs?.into_iter().max(), packs))
            });
            priced.min_by_key(|&(dearest, packs)| (dearest, packs.len())).map(|(_, packs)| packs)
        });
        for &pack in cheapest.into_iter().flatten() {
            match self.storage.is_reclaimable(pack) {
                true => self.reclaim(pack),
                false => self.evict(pack),
            }
        }
    }

    /// Whether other files may take `bytes` of the file system's `free_bytes`, in place of idle cache and
    /// perhaps of released data. Like guests, they must leave the room that is kept for this node's own data.
    pub fn can_spare(&self, bytes: u64, free_bytes: u64, may_reclaim: bool) -> bool {
        let (storage, cx) = (&*self.storage, &*self.cx);
        let mut room =
            storage.room_for(cx, Tenant::Repair).max(storage.room_for(cx, Tenant::Asked) / SLIVER);
        room = room.saturating_sub(self.spare_bytes_in_use());
        room = room.saturating_sub(if may_reclaim { 0 } else { storage.reclaimable_bytes() });
        let all = storage.shelf.used_bytes.saturating_add(cx.full_size(free_bytes));
        cx.full_size(bytes).saturating_add(storage.capacity(cx) - room) <= all
    }

    /// Deletes what the tenant may displace until `bytes` are free, or gives the most that could be.
    pub fn evict_for(&mut self, bytes: u64, tenant: Tenant) -> Result<(), u64> {
        let margin = self.storage.margin_for(self.cx, tenant);
        let bytes = bytes.saturating_add(margin);
        if bytes > self.storage.room_at_hand(self.cx, tenant) {
            self.free_stowed_room(bytes);
        }
        if tenant == Tenant::Instrument && bytes > self.storage.room_for(self.cx, tenant) {
            // Raw data cannot wait for the turn that follows a release or a start.
            self.take_turn();
        }
        let mut most = self.storage.room_for(self.cx, tenant);
        if tenant == Tenant::Instrument && bytes > most {
            most += self.storage.expendable_bytes(self.cx, bytes - most);
            let mut marked = self.unwanted_marked_copies();
            while bytes > most
                && let Some((_, size)) = marked.next()
            {
                most += size;
            }
        }
        if bytes > most {
            return Err(most.saturating_sub(margin));
        } else if tenant == Tenant::Instrument {
            self.break_promises(bytes);
        }
        let short = |this: &Self, bytes: u64| {
            this.booked_bytes() + bytes > this.storage.capacity_for(this.cx, tenant)
        };
        let ample = bytes + self.storage.capacity(self.cx) / EXTRA_SHARE;
        let claim = Some(Claim { tenant, bytes: bytes - margin });
        self.climb(tenant.top(), claim, |it| short(it, ample), |it| short(it, bytes));
        if short(self, bytes) {
            let capacity = self.storage.capacity_for(self.cx, tenant);
            Err(capacity.saturating_sub(self.taken_bytes() + margin))
        } else {
            Ok(())
        }
    }

    /// What would be free if the copies that the tenant may displace right now were deleted.
    pub(super) fn freeable_bytes(&self, tenant: Tenant) -> u64 {
        let level = match tenant.top() {
            Rung::Needed => EvictionLevel::Needed,
            Rung::Pinned => EvictionLevel::Pinned,
            Rung::Unoffered => EvictionLevel::Stranded,
            _ => EvictionLevel::Cached,
        };
        self.freeable_within(level, tenant)
    }

    fn freeable_within(&self, level: EvictionLevel, tenant: Tenant) -> u64 {
        let within = self.spares(level).filter(|it| self.is_within(level, it));
        let freed: u64 = within.map(|stored| stored.usage.bytes).sum();
        let freed = freed + self.storage.reclaimable_bytes();
        self.storage.capacity_for(self.cx, tenant).saturating_sub(self.taken_bytes() - freed)
    }

    /// Whether cache of this size fits only in place of copies that are on their way to a node which has
    /// asked for them. Such copies would drive each other out before any had gone on.
    pub(super) fn would_displace_transit(&self, bytes: u64) -> bool {
        if self.taken_bytes().saturating_add(bytes) <= self.storage.capacity(self.cx) {
            return false;
        }
        let in_transit = self.spares(EvictionLevel::Cached).filter(|stored| {
            !self.requests.wanters(stored.manifest.id).is_empty()
                && stored.waited(self.cx.now) < self.cx.fleet.silence
                && self.is_within(EvictionLevel::Cached, stored)
        });
        let in_transit: u64 = in_transit.map(|stored| stored.usage.bytes).sum();
        let go_later = if self.has_ample_cache() { self.storage.reclaimable_bytes() } else { 0 };
        in_transit > 0
            && bytes <= self.storage.room_for(self.cx, Tenant::Cache)
            && bytes + in_transit + go_later > self.freeable_bytes(Tenant::Cache)
    }

    /// Whether even awaited cache goes before released packs.
    pub(super) fn has_ample_cache(&self) -> bool {
        self.storage.custody.spare_bytes > self.room_margin()
    }

    /// The most that fetches can take without driving out a copy that this node has a use for.
    pub fn room_to_spare(&self) -> u64 {
        self.storage.room_for_fetches(self.cx).saturating_sub(self.spare_bytes_in_use())
    }

    fn spare_bytes_in_use(&self) -> u64 {
        let is_idle = |it: &&Stored| {
            !self.is_held(&it.manifest, &Hold::OF_A_COPY)
                && self.wanted_names(&it.manifest).count() == 0
        };
        let idle: u64 =
            self.spares(EvictionLevel::Cached).filter(is_idle).map(|it| it.usage.bytes).sum();
        self.storage.custody.spare_bytes.saturating_sub(idle)
    }

    /// The size of the results that clients still have time to read, or have yet to be told of.
    pub(super) fn held_bytes(&self) -> u64 {
        let comes_here = |manifest: &Manifest| manifest.label.to.contains(&self.cx.me);
        let held = self.storage.shelf.packs().filter(|stored| match stored.announced {
            Some(at) => self.cx.now < at + TIME_TO_READ,
            None => comes_here(&stored.manifest),
        });
        let arriving = self.storage.incoming.values().filter(|it| comes_here(&it.manifest));
        held.map(|stored| stored.usage.bytes).chain(arriving.map(|it| it.bytes)).sum()
    }

    /// Shrinks the cache if the disk has shrunk, or if the node knows too many names.
    pub(super) fn trim(&mut self) {
        self.free_stowed_room(0);
        self.clear_excess(Rung::Needed);
        // A copy that is being read, or may be about to be, can go soon. Pins wait for that.
        let is_pin = |stored: &Stored| !stored.spare || self.holds(Hold::PinHere, &stored.manifest);
        if self.is_over() && self.storage.shelf.packs().all(is_pin) {
            self.clear_excess(Rung::Pinned);
        }
        if self.cx.spec().role == Role::Rover && self.storage.shelf.weight > ROVER_ITEMS {
            self.trim_idle_items();
        }
    }

    /// Only what may go counts against the limit, or a rover that must keep many items would have no cache.
    fn trim_idle_items(&mut self) {
        let level = EvictionLevel::Cached;
        // This count takes a look at each pack, and the next at each name.
        if self.spares(level).map(|it| it.weight).sum::<usize>() <= ROVER_ITEMS {
            return;
        }
        let idle = Vec::from_iter(self.spares(level).filter(|it| {
            self.is_within(level, it)
                && !self.requests.awaits_reader(it.manifest.id, it.usage.reads, self.cx.now)
        }));
        let items: usize = idle.iter().map(|stored| stored.weight).sum();
        if items > ROVER_ITEMS {
            let goal = self.storage.shelf.weight.saturating_sub(items) + ROVER_ITEMS / 10 * 8;
            let packs = self.least_valuable_first(idle.into_iter());
            self.evict_among(packs, level, |this| this.storage.shelf.weight > goal);
        }
    }

    /// Deletes the chosen packs that are only cached, and have lain unread for `age`.
    pub fn evict_unused(&mut self, age: Millis, chosen: Vec<PackId>) {
        let stored = chosen.into_iter().filter_map(|pack| self.storage.shelf.in_memory(pack));
        let unused = stored.filter(|stored| {
            let Usage { arrived, last_read, .. } = stored.usage;
            stored.spare
                && self.is_secure(stored)
                && arrived.max(last_read) + age < self.cx.now
                && !self.slots.reads(stored.manifest.id)
                && !self.is_held(&stored.manifest, &Hold::OF_A_COPY)
        });
        let unused: Vec<_> = unused.map(|stored| stored.manifest.id).collect();
        for pack in unused {
            self.evict(pack);
        }
    }

    /// Whether the pack has two keepers that are in touch, so that no repair will need this copy.
    fn is_secure(&self, stored: &Stored) -> bool {
        let cell = self.cx.ledger.pack(stored.manifest.id);
        cell.is_some_and(|cell| self.cx.suspects.is_secure(cell))
    }

    pub(super) fn evict_idle_while(&mut self, pressed: impl Fn(&Self) -> bool) {
        self.evict_while(EvictionLevel::Cached, pressed);
    }

    /// Gives the packs that it deleted.
    pub(super) fn evict_while(
        &mut self,
        level: EvictionLevel,
        pressed: impl Fn(&Self) -> bool,
    ) -> Vec<SharedManifest> {
        self.evict_chosen_while(level, |_, _| true, pressed)
    }

    pub(super) fn evict_chosen_while(
        &mut self,
        level: EvictionLevel,
        is_chosen: impl Fn(&Self, &Stored) -> bool,
        pressed: impl Fn(&Self) -> bool,
    ) -> Vec<SharedManifest> {
        let packs = self.least_valuable_first(self.spares(level).filter(|it| is_chosen(self, it)));
        self.evict_among(packs, level, pressed)
    }

    fn least_valuable_first<'a>(&self, packs: impl Iterator<Item = &'a Stored>) -> Vec<PackId> {
        let policy = self.cx.policy.borrow();
        let value = |Stored { manifest, usage, .. }: &Stored| {
            let cell = self.cx.ledger.pack(manifest.id);
            let rarity =
                cell.map(|cell| self.rarity(manifest.id, cell, manifest.label.is_results()));
            (rarity, policy.cache_value(usage))
        };
        let mut packs = Vec::from_iter(packs.map(|stored| (value(stored), stored.manifest.id)));
        packs.sort_unstable();
        packs.into_iter().map(|(_, pack)| pack).collect()
    }

    /// The fewer keepers a pack has in touch, the likelier this copy is the last.
    fn rarity(&self, pack: PackId, cell: &PackCell, is_results: bool) -> (Reverse<usize>, Worth) {
        let present = cell.keepers().filter(|&it| !self.cx.suspects.is_suspect(it)).count();
        (Reverse(present), self.storage.thirds().worth(self.cx, pack, cell, is_results))
    }

    fn evict_among(
        &mut self,
        packs: Vec<PackId>,
        level: EvictionLevel,
        pressed: impl Fn(&Self) -> bool,
    ) -> Vec<SharedManifest> {
        let mut gone = Vec::new();
        for pack in packs {
            if !pressed(self) {
                break;
            } else if let Some(stored) = self.storage.shelf.get(pack)
                && self.is_within(level, stored)
            {
                let manifest = stored.manifest.clone();
                self.evict(pack);
                if !self.storage.shelf.has(pack) {
                    gone.push(manifest);
                }
            }
        }
        gone
    }

    /// The copies that may be deleted, but for those whose readers this level leaves alone.
    fn spares(&self, level: EvictionLevel) -> impl Iterator<Item = &Stored> {
        let grace = match level {
            EvictionLevel::Cached
            | EvictionLevel::Delivered
            | EvictionLevel::Needed
            | EvictionLevel::Pinned => TIME_TO_READ,
            EvictionLevel::Announced => TIME_TO_TELL,
            EvictionLevel::Told | EvictionLevel::InUse | EvictionLevel::Stranded => 0,
        };
        let is_in_use = |pack| {
            self.storage.disk.untold.contains(&pack)
                || self.slots.reads(pack)
                || self.storage.loans.is_lent(pack)
        };
        self.storage.shelf.packs().filter(move |stored| {
            (stored.spare || stored.stranded && level == EvictionLevel::Stranded)
                && stored.announced.is_none_or(|at| at + grace <= self.cx.now)
                && (level >= EvictionLevel::InUse || !is_in_use(stored.manifest.id))
        })
    }

    fn is_within(&self, level: EvictionLevel, stored: &Stored) -> bool {
        match level {
            EvictionLevel::Cached => !self.is_held(&stored.manifest, &Hold::OF_A_COPY),
            EvictionLevel::Delivered => {
                self.is_within(EvictionLevel::Cached, stored)
                    || !self.is_held(&stored.manifest, &[Hold::PinHere, Hold::Duty])
                        && !self.has_yet_to_announce(&stored.manifest)
            }
            EvictionLevel::Needed => !self.holds(Hold::PinHere, &stored.manifest),
            _ => true,
        }
    }

    /// Takes back what the step in the making says of the pack's results. Tells whether it said anything.
    fn take_back_notices(&mut self, manifest: &Manifest) -> bool {
        let was_untold = self.storage.disk.untold.remove(&manifest.id);
        if was_untold {
            self.cx.step.effects.retain(|effect| match effect {
                Effect::Notice(Notice::Final { task, .. } | Notice::Delivered { task, .. }) => {
                    manifest.items.iter().all(|item| item.task() != Some(*task))
                }
                _ => true,
            });
        }
        was_untold
    }

    /// Deletes a copy on the word of two keepers.
    pub(super) fn evict(&mut self, pack: PackId) {
        let Some(cell) = self.cx.ledger.pack(pack).cloned() else { return };
        let Some(stored) = self.storage.shelf.get(pack) else { return };
        let keepers = match stored.stranded {
            true => self.cx.suspects.across_cut(&cell, self.cx.me),
            false => self.cx.suspects.acknowledgments(&cell, self.cx.me),
        };
        // The keepers of a released pack have none to give back, so a pin may hold the last copy.
        let is_last = cell.released && self.holds(Hold::PinHere, &stored.manifest);
        let Some(keepers) = keepers.filter(|_| !is_last) else { return };
        let manifest = stored.manifest.clone();
        let has_arrived = cell.arrival(self.cx.me) == Some(Arrived::Here);
        // A maker reports no arrival of what it delivers to itself, unless it has to ask for it back.
        let may_be_awaited = has_arrived || pack.start.node == self.cx.me;
        if self.take_back_notices(&manifest)
            || may_be_awaited && self.has_yet_to_announce(&manifest)
        {
            self.cx.ledger.add_to_pack(pack, cell.report(self.cx.me, Arrived::Lost));
        } else if has_arrived {
            self.cx.ledger.add_to_pack(pack, cell.report(self.cx.me, Arrived::Evicted));
        }
        assert_may_evict(&cell, self.cx.me);
        self.cx.notice(Notice::Evicted { pack, keepers });
        self.unshelve(pack);
    }

    pub fn measure(&mut self, metadata_bytes: u64, free_bytes: u64) {
        let file_system_bytes =
            self.storage.shelf.used_bytes.saturating_add(self.cx.full_size(free_bytes));
        self.storage.disk.metadata_bytes = metadata_bytes;
        self.storage.disk.file_system_bytes = Some(file_system_bytes);
        if self.taken_bytes().saturating_add(self.cx.full_size(free_bytes))
            < self.storage.allowance(self.cx)
        {
            self.clear_file_system();
        }
        // Released packs fill the disk to the brim, so the records must be able to push them out.
        if self.storage.reclaimable_bytes() > 0 {
            self.clear_excess(Rung::Undrained);
        }
    }

    /// Frees `bytes` for the tenant, or gives the most that could be freed.
    pub fn make_room(&mut self, bytes: u64, tenant: Tenant) -> Result<(), u64> {
        let outcome = self.evict_for(bytes, tenant);
        self.note_shortage(bytes, tenant, outcome)
    }

    /// The same for a guest that is on one disk only.
    pub(super) fn make_room_to_save(&mut self, bytes: u64, tenant: Tenant) -> Result<(), u64> {
        let outcome = self.make_room(bytes, tenant);
        if outcome.is_ok()
            || bytes > self.storage.room_for(self.cx, tenant)
            || bytes > self.freeable_within(EvictionLevel::Delivered, tenant)
        {
            return outcome;
        }
        self.evict_while(EvictionLevel::Delivered, |this| {
            this.taken_bytes() + bytes > this.storage.capacity(this.cx)
        });
        self.make_room(bytes, tenant)
    }

    /// Brings room on offer to guests up to the margin and `bytes` more, as far as stowed packs
    /// that may be deleted allow. What is only cached goes. What is needed stays, evictable.
    pub(super) fn free_stowed_room(&mut self, bytes: u64) {
        if self.storage.stowing.cached.is_empty()
            || self.room_beside_released() >= self.room_margin().saturating_add(bytes)
        {
            return;
        }
        // Some more, so that the next search is not soon.
        let ample = |was_delivered| self.room_margin() / 4 * if was_delivered { 1 } else { 5 };
        let ample = [false, true].map(|it| ample(it).saturating_add(bytes));
        self.evict_stowed_while(EvictionLevel::Cached, |this, was_delivered| {
            this.room_beside_released() < ample[usize::from(was_delivered)]
        });
    }

    /// Wakes stowed copies that may be deleted, and deletes those within the level. `pressed` is told
    /// whether the next was delivered here. Such ones come last.
    pub(super) fn evict_stowed_while(
        &mut self,
        level: EvictionLevel,
        pressed: impl Fn(&Self, bool) -> bool,
    ) {
        // A pack's number is the best sign of its age that is at hand.
        let rank = |(pack, cell): (PackId, &PackCell)| {
            let rarity = self.rarity(pack, cell, cell.has_destination());
            (cell.arrival(self.cx.me).is_some(), rarity, pack.seq, pack)
        };
        let mut packs: Vec<_> = self.storage.stowed_spares(self.cx).map(rank).collect();
        packs.sort_unstable();
        for (was_delivered, .., pack) in packs {
            if !pressed(self, was_delivered) {
                break;
            }
            self.review_pack(pack, false);
            if !self.slots.reads(pack) {
                self.evict_among(vec![pack], level, |_| true);
            }
        }
    }

    fn is_only_cached(&self, pack: PackId) -> bool {
        self.storage.shelf.get(pack).is_some_and(|it| !self.is_held(&it.manifest, &Hold::OF_A_COPY))
    }

    /// Deletes stowed copies that are the fourth, while they keep third copies out.
    pub(super) fn evict_fourth_copies(&mut self) {
        if self.storage.custody.stations <= 3
            || self.storage.room_for_thirds(self.cx) > self.room_margin() / 4
        {
            return;
        }
        let fourth = self.storage.stowed_spares(self.cx).filter(|&(pack, cell)| {
            cell.arrival(self.cx.me).is_none()
                && self.rarity(pack, cell, false) == (Reverse(2), Worth::Cache)
        });
        let fourth = fourth.map(|(pack, _)| pack).filter(|&pack| self.is_only_cached(pack));
        for pack in Vec::from_iter(fourth.take(self.cx.limits.backlog_packs)) {
            self.review_pack(pack, false);
            self.evict(pack);
        }
    }
}
