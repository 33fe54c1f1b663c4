//! Escrowed room: who may fill how much of the disk, and what is deleted to make way.

use std::collections::BTreeSet;

use super::Node;
use super::inspect::Chances;
use super::shelf::Stored;
use super::shortage::{Shortage, Shortages};
use crate::fleet::Role;
use crate::ids::{NameKey, PackId, PlanId};
use crate::io::Notice;
use crate::ledger::BatchId;
use crate::ledger::copies::Arrived;
use crate::ledger::task::{Marks, TaskCell};
use crate::pack::Lineage;
use crate::policy::Usage;
use crate::time::{MINUTE, Millis, SECOND};

/// An instrument works in bursts, so a cut of 30 hours can span two days' data.
const DAYS_KEPT_FREE: u64 = 2;
/// A rover that does not say what it `produces` is taken to fill one part in this many of its disk a day.
const UNDECLARED_SHARE: u64 = 8;
/// At most one part in this many of a disk is kept for the results that its plans have yet to make.
const AWAITED_SHARE: u64 = 2;
/// A node that has had to turn a pack of its own away keeps room for this many like it.
const LIKE_PACKS: u64 = 16;
/// One part in this many of a disk is kept for results, which are small and have deadlines.
const RESULTS_SHARE: u64 = 20;
/// One part in this many is left for the metadata store, which grows between measurements.
const GROWTH_SHARE: u64 = 200;
/// An eviction frees one part in this many extra, so that the shelf is not searched for every item.
const EXTRA_SHARE: u64 = 50;
/// A rover's memory follows the items on its shelf, so it caches no more than this many.
const ROVER_ITEMS: usize = 30_000;

/// Clients have this long to read a result that they were told of.
const TIME_TO_READ: Millis = 10 * MINUTE;
/// Room for raw data that has yet to come leaves only this long, in which the notice gets out.
const TIME_TO_TELL: Millis = 5 * SECOND;

/// How far an eviction goes among the copies that may be deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    Cached,
    /// Also those that this node has a use for.
    Needed,
    /// Also those that a planner has pinned here.
    Pinned,
    /// Also results that clients may be about to read.
    Announced,
    /// Also those that were announced a moment ago, as all are by a start, but not in this step.
    Told,
}

#[derive(Debug, Default)]
pub struct Disk {
    metadata_bytes: u64,
    /// The most that the file system can hold of packs, at full scale, once it has been measured.
    file_system_bytes: Option<u64>,
    /// The estimated size of the results that have yet to come home to this node.
    awaited_bytes: u64,
    shortages: Shortages,
    /// The packs with a result that the step in the making announces.
    pub untold: BTreeSet<PackId>,
}

/// Who asks for room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tenant {
    /// A pack that this node will have to keep for others.
    Guest,
    /// The same, of results.
    GuestResult,
    /// A copy that this node can delete again at any time.
    Cache,
    /// A guest that is raw data, and has lost one of its two copies.
    Repair,
    /// A dataset that this node has asked for.
    Asked,
    /// A result made here or awaited here.
    Output,
    Instrument,
}

impl Tenant {
    /// Whether the data is for this node itself.
    pub fn is_own(self) -> bool {
        matches!(self, Self::Asked | Self::Output | Self::Instrument)
    }

    fn reach(self) -> Reach {
        match self {
            Self::Guest | Self::GuestResult | Self::Cache => Reach::Cached,
            Self::Repair | Self::Asked => Reach::Needed,
            Self::Output => Reach::Pinned,
            Self::Instrument => Reach::Told,
        }
    }
}

impl Node {
    pub(super) fn full_size(&self, stored_bytes: u64) -> u64 {
        stored_bytes.saturating_mul(self.data_scale)
    }

    pub(super) fn measure(&mut self, metadata_bytes: u64, free_bytes: u64) {
        let file_system_bytes = self.shelf.used_bytes.saturating_add(self.full_size(free_bytes));
        self.disk.metadata_bytes = metadata_bytes;
        self.disk.file_system_bytes = Some(file_system_bytes);
        if self.taken_bytes().saturating_add(self.full_size(free_bytes)) < self.allowance() {
            self.clear_file_system(file_system_bytes);
        }
    }

    /// New bytes reach the disk before the node hears of them. So where the file system runs out
    /// before the allowance does, their room has to be made ahead of time.
    fn clear_file_system(&mut self, file_system_bytes: u64) {
        let ample = self.reserve().clamp(file_system_bytes / 4, file_system_bytes / 2);
        for (reach, free) in [
            (Reach::Cached, ample),
            (Reach::Needed, ample / 4),
            (Reach::Pinned, ample / 4),
            (Reach::Announced, ample / 16),
        ] {
            let short = |node: &Self| node.shelf.used_bytes + free > file_system_bytes;
            if short(self) {
                self.evict_while(reach, short);
            }
        }
    }

    /// What the fleet file leaves for packs.
    fn allowance(&self) -> u64 {
        let storage = self.spec().storage_bytes;
        (storage - storage / GROWTH_SHARE).saturating_sub(self.disk.metadata_bytes)
    }

    pub(super) fn capacity(&self) -> u64 {
        self.allowance().min(self.disk.file_system_bytes.unwrap_or(u64::MAX))
    }

    /// The room that is kept for this node's own instrument and outputs.
    fn reserve(&self) -> u64 {
        let spec = self.spec();
        // A share of the fleet file's figure could be more than a smaller file system has in all.
        let storage = spec.storage_bytes.min(self.disk.file_system_bytes.unwrap_or(u64::MAX));
        let is_undeclared = spec.role == Role::Rover && spec.produces_bytes == 0;
        let daily = if is_undeclared { storage / UNDECLARED_SHARE } else { spec.produces_bytes };
        let raw = daily.saturating_mul(DAYS_KEPT_FREE);
        // Refused raw data is lost for good, so guests get only a sliver of a disk that can just
        // hold it all. One that cannot depends on trading copies with its neighbours.
        let for_guests = if raw <= storage { storage / 32 } else { storage / 8 };
        raw.saturating_add(storage / RESULTS_SHARE).min(storage - for_guests)
    }

    /// Adds up the outputs that are still to come for the plans whose home this is.
    pub(super) fn count_awaited_results(&mut self) {
        self.disk.awaited_bytes = 0;
        self.plans.open_ids().into_iter().for_each(|plan| self.await_results_of(plan));
    }

    pub(super) fn await_results_of(&mut self, plan: PlanId) {
        let (known, bytes) = (&self.plans[&plan], &mut self.disk.awaited_bytes);
        if !known.header.homes.contains(&self.me) {
            return;
        }
        let batches = known.open_batches.iter().map(|&number| BatchId { plan, number });
        let cells = batches.flat_map(|batch| self.ledger.tasks(plan, batch.tasks()));
        let open = cells.filter(|(_, cell)| !cell.is_over() && !cell.cancelled());
        for (tasks, block) in open.flat_map(|(tasks, _)| known.plan.by_block(tasks)) {
            *bytes = bytes.saturating_add(
                self.ledger.expected(block).output_bytes.saturating_mul(tasks.len() as u64),
            );
        }
    }

    /// A result that is accepted before it gets here is no longer counted, and shows only as a shortage.
    /// No room would help one that is larger than the disk.
    fn awaited_room(&self) -> u64 {
        let refused = self.disk.shortages.recent(self.now).map(|it| it.needed_bytes);
        let refused = refused.filter(|&bytes| bytes < self.capacity()).unwrap_or(0);
        let bytes = self.disk.awaited_bytes.max(refused.saturating_mul(LIKE_PACKS));
        bytes.min(self.capacity() / AWAITED_SHARE)
    }

    /// Whether this is a lander or archive whose duties fill the room that its own results need.
    /// Duties drain to it, so nothing else would ever take them off it.
    pub(super) fn is_crowded_out(&self) -> bool {
        self.spec().role > Role::Rover
            && self.awaited_room() > 0
            && !self.is_roomy()
            && self.room_for(Tenant::Guest) == 0
    }

    /// Whether a pack that is here would fit among the guests, if it could no longer be deleted.
    pub(super) fn has_room_to_keep(&self, pack: PackId) -> bool {
        let spare = self.shelf.get(pack).filter(|stored| stored.spare);
        self.is_roomy()
            || self.room_for(Tenant::Guest) > spare.map_or(0, |stored| stored.usage.bytes)
    }

    /// A quick answer for the usual lander, which is far from full.
    fn is_roomy(&self) -> bool {
        self.shelf.used_bytes + self.reserve() < self.capacity() / 4
    }

    fn taken_bytes(&self) -> u64 {
        self.shelf.used_bytes + self.incoming.values().map(|incoming| incoming.bytes).sum::<u64>()
    }

    /// What a tenant can have if everything that may be deleted is.
    pub(super) fn room_for(&self, tenant: Tenant) -> u64 {
        let (mut stuck, mut caching) = (self.shelf.used_bytes - self.custody.spare_bytes, 0);
        for incoming in self.incoming.values().filter(|incoming| incoming.from.is_some()) {
            *if incoming.is_cache { &mut caching } else { &mut stuck } += incoming.bytes;
        }
        let free = self.capacity().saturating_sub(stuck);
        // Results may reach into the reserve, the further the less of their share they have used.
        let (results, share) = (self.custody.stuck_result_bytes, self.capacity() / RESULTS_SHARE);
        let kept_free = match tenant {
            Tenant::GuestResult if results < share / 2 => self.reserve() / 4,
            Tenant::GuestResult | Tenant::Repair => self.reserve(),
            // The reserve has a share for results already.
            Tenant::Guest => self.reserve() + self.awaited_room().saturating_sub(share),
            Tenant::Asked | Tenant::Output if results < share => self.reserve() / 32,
            Tenant::Asked | Tenant::Output => self.reserve() / 4,
            // Cache cannot be deleted while it arrives, and peers may send it without end.
            Tenant::Cache if caching > 0 => return (free / 2).saturating_sub(caching),
            Tenant::Cache | Tenant::Instrument => 0,
        };
        // Arriving cache soon gives its room back, so it borrows up to half of what is kept free.
        free.saturating_sub(kept_free + caching.saturating_sub(kept_free / 2))
    }

    /// Frees `bytes` for the tenant, or gives the most that could be freed.
    pub(super) fn make_room(&mut self, bytes: u64, tenant: Tenant) -> Result<(), u64> {
        let outcome = self.evict_for(bytes, tenant);
        // A put is refused to its client's face, and a guest can go elsewhere.
        if matches!(tenant, Tenant::Asked | Tenant::Output) {
            self.disk.shortages.note(bytes, outcome, self.now);
        }
        outcome
    }

    /// Why results or inputs that this node waits for are not coming, if its disk is the reason.
    pub fn shortage(&self) -> Option<Shortage> {
        self.disk.shortages.current(self.now)
    }

    /// Whether the results still to come for this node's plans are more than it can make room for.
    pub fn shortage_ahead(&mut self) -> Option<Shortage> {
        // Between counts the figure only grows, so only a shortage is worth counting again.
        if self.disk.awaited_bytes > self.room_for(Tenant::Output) {
            self.count_awaited_results();
        }
        let (needed_bytes, free_bytes) = (self.disk.awaited_bytes, self.room_for(Tenant::Output));
        (needed_bytes > free_bytes).then_some(Shortage { needed_bytes, free_bytes })
    }

    fn evict_for(&mut self, bytes: u64, tenant: Tenant) -> Result<(), u64> {
        if bytes > self.room_for(tenant) {
            self.free_stowed_room(bytes);
        }
        let most = self.room_for(tenant);
        if bytes > most {
            return Err(most);
        }
        let short = |node: &Self, bytes: u64| node.taken_bytes() + bytes > node.capacity();
        if short(self, bytes) {
            self.drop_partials_while(Self::is_needless, |node| short(node, bytes));
        }
        if short(self, bytes) {
            let ample = bytes + self.capacity() / EXTRA_SHARE;
            self.evict_while(Reach::Cached, |node| short(node, ample));
        }
        if short(self, bytes) {
            self.drop_partials_while(|_, _| true, |node| short(node, bytes));
        }
        // What this node has a use for comes back, so it must not go unless that makes the room.
        let would_do = |node: &Self| {
            let spares = node.unread_spares(tenant.reach());
            let within = spares.filter(|stored| node.is_within(tenant.reach(), stored));
            let freed: u64 = within.map(|stored| stored.usage.bytes).sum();
            node.taken_bytes() - freed + bytes <= node.capacity()
        };
        if short(self, bytes) && tenant.reach() > Reach::Cached && would_do(self) {
            for reach in [Reach::Needed, Reach::Pinned, Reach::Announced, Reach::Told] {
                if short(self, bytes) && reach <= tenant.reach() {
                    self.evict_while(reach, |node| short(node, bytes));
                }
            }
        }
        if short(self, bytes) {
            Err(self.capacity().saturating_sub(self.taken_bytes()))
        } else {
            Ok(())
        }
    }

    /// Shrinks the cache if the disk has shrunk, or if the node knows too many names.
    pub(super) fn trim(&mut self) {
        self.free_stowed_room(0);
        let over = |node: &Self| node.taken_bytes() > node.capacity();
        // A copy that is being read, or may be about to be, can go soon. Pins wait for that.
        let only_pins =
            |node: &Self| node.shelf.packs().all(|stored| !stored.spare || node.is_pinned(stored));
        for reach in [Reach::Cached, Reach::Needed, Reach::Pinned] {
            if over(self) && (reach < Reach::Pinned || only_pins(self)) {
                self.evict_while(reach, over);
            }
        }
        if self.spec().role == Role::Rover && self.shelf.item_count > ROVER_ITEMS {
            self.evict_while(Reach::Cached, |node| node.shelf.item_count > ROVER_ITEMS / 10 * 8);
        }
    }

    /// Deletes the chosen packs that are only cached, and have lain unread for `age`.
    pub(super) fn evict_unused(&mut self, age: Millis, chosen: Vec<PackId>) {
        let stored = chosen.into_iter().filter_map(|pack| self.shelf.in_memory(pack));
        let unused = stored.filter(|stored| {
            let Usage { arrived, last_read, .. } = stored.usage;
            stored.spare
                && self.is_secure(stored)
                && arrived.max(last_read) + age < self.now
                && !self.slots.reads(stored.manifest.id)
                && !self.needs(stored)
        });
        let unused: Vec<_> = unused.map(|stored| stored.manifest.id).collect();
        unused.into_iter().for_each(|pack| self.evict(pack));
    }

    /// Whether the pack has two keepers that are in touch, so that no repair will need this copy.
    fn is_secure(&self, stored: &Stored) -> bool {
        let cell = self.ledger.pack(stored.manifest.id);
        cell.is_some_and(|cell| self.custody.suspects().is_secure(cell))
    }

    fn evict_while(&mut self, reach: Reach, pressed: impl Fn(&Self) -> bool) {
        let policy = self.policy.borrow();
        let value = |stored: &Stored| (!self.is_secure(stored), policy.cache_value(&stored.usage));
        let mut spare: Vec<_> =
            self.unread_spares(reach).map(|stored| (value(stored), stored.manifest.id)).collect();
        drop(policy);
        spare.sort_unstable();
        for (_, pack) in spare {
            if !pressed(self) {
                break;
            } else if self.shelf.get(pack).is_some_and(|stored| self.is_within(reach, stored)) {
                self.evict(pack);
            }
        }
    }

    /// The copies that may be deleted, and that nobody is reading or about to read.
    fn unread_spares(&self, reach: Reach) -> impl Iterator<Item = &Stored> {
        let grace = match reach {
            Reach::Cached | Reach::Needed | Reach::Pinned => TIME_TO_READ,
            Reach::Announced => TIME_TO_TELL,
            Reach::Told => 0,
        };
        self.shelf.packs().filter(move |stored| {
            stored.spare
                && stored.announced.is_none_or(|at| at + grace <= self.now)
                && !self.disk.untold.contains(&stored.manifest.id)
                && !self.slots.reads(stored.manifest.id)
        })
    }

    fn is_within(&self, reach: Reach, stored: &Stored) -> bool {
        match reach {
            Reach::Cached => !self.needs(stored),
            Reach::Needed => !self.is_pinned(stored),
            Reach::Pinned | Reach::Announced | Reach::Told => true,
        }
    }

    fn is_pinned(&self, stored: &Stored) -> bool {
        stored.manifest.items.iter().any(|item| self.requests.is_pinned(NameKey::of(&item.name)))
    }

    /// Whether this node has a use for a pack that it is allowed to delete.
    pub(super) fn needs(&self, stored: &Stored) -> bool {
        let manifest = &stored.manifest;
        let awaited = |&node: &_| {
            let own = manifest.id.start.node == self.me;
            node == self.me
                || own && self.ledger.pack(manifest.id).is_some_and(|c| c.awaited_by(node))
        };
        self.addressees(manifest).iter().any(awaited)
            || self.is_pinned(stored)
            || manifest.items.iter().any(|item| self.is_input_of_duty(&item.name))
    }

    /// Whether the pack has a result of a plan submitted here that may yet be accepted. Planners
    /// hear of a result only once it is both accepted and here, so such a pack must come back.
    fn has_yet_to_announce(&self, pack: PackId) -> bool {
        let items = self.shelf.get(pack).into_iter().flat_map(|stored| &stored.manifest.items);
        items.filter_map(|item| item.lineage()).any(|Lineage { task, run, .. }| {
            let is_open = |cell: &TaskCell| {
                !cell.closed
                    && !cell.marked(*run, Marks::REFUSED)
                    && !Chances::of(self).deadlocked(cell)
            };
            self.ledger.header(task.plan).is_some_and(|header| header.homes.contains(&self.me))
                && self.ledger.task(*task).is_none_or(|cell| is_open(cell))
        })
    }

    /// The only place where a sound copy is deleted.
    pub(super) fn evict(&mut self, pack: PackId) {
        let Some(cell) = self.ledger.pack(pack).cloned() else { return };
        let Some(keepers) = self.custody.suspects().releases(&cell, self.me) else { return };
        if cell.arrival(self.me) == Some(Arrived::Here) {
            let state =
                if self.has_yet_to_announce(pack) { Arrived::Lost } else { Arrived::Evicted };
            self.ledger.add_to_pack(pack, cell.report(self.me, state));
        }
        self.notice(Notice::Evicted { pack, keepers });
        self.unshelve(pack);
    }
}
