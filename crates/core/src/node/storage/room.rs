//! Escrowed room: who may fill how much of the disk.

use std::collections::BTreeSet;

use super::shortage::{Shortage, Shortages};
use super::{Storage, StorageMut};
use crate::fleet::Role;
use crate::ids::{NodeId, PackId, PlanId};
use crate::ledger::BatchId;
use crate::ledger::copies::PackCell;
use crate::node::context::Context;
use crate::policy::{Load, UNSHARED_SHARE};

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
/// Slight results, such as alerts, may overdraw that share by one part in this many of it.
const OVERDRAFT_SHARE: u64 = 8;
/// A result is slight if so many like it fit in what is left of the overdraft.
const SLIGHT_RESULTS: u64 = 16;
/// One part in this many of an archive is kept for deliveries and fetches.
const REQUESTS_SHARE: u64 = 4;
/// One part in this many of a relay is open to no repairs but those that an archive sends.
const ARCHIVES_SHARE: u64 = 8;
/// In a fleet with no lander or archive, a relay tries to keep one part in this many open to repairs.
const CRAMPED_RELAY_SHARE: u64 = 4;
/// One part in this many is left for the metadata store, which grows between measurements.
const GROWTH_SHARE: u64 = 200;
#[derive(Debug, Default)]
pub struct Disk {
    pub(super) metadata_bytes: u64,
    /// The most that the file system can hold of packs, at full scale, once it has been measured.
    pub(super) file_system_bytes: Option<u64>,
    /// What puts and outputs that are under way have on it besides.
    staged_bytes: u64,
    /// The estimated size of the results that have yet to come home to this node.
    awaited_bytes: u64,
    /// What slight results have taken since there was last room for others.
    overdrawn_bytes: u64,
    /// The same, of unsaved raw data that this node has asked for.
    borrowed_bytes: u64,
    shortages: Shortages,
    /// The same, of packs that other nodes ask for.
    blockages: Shortages,
    /// The packs with a result that the step in the making announces.
    pub untold: BTreeSet<PackId>,
}

/// Who asks for room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tenant {
    /// A pack that this node will have to keep for others.
    Guest,
    /// The same, of raw data that is short of a copy. It goes before any fetch that would cross this node.
    SecondCopy,
    /// A guest of results.
    GuestResult,
    /// The same, of raw data from a rover that is short of links and has less room.
    Overflow,
    /// A copy that this node can delete again at any time.
    Cache,
    /// A guest that is short of a copy, or drains from a node that needs the room.
    Repair,
    /// Raw data that has one keeper, and only crosses this rover, which has no room to keep it. It takes
    /// no token here, so it can go once the next node has it.
    Passing,
    /// The same on any node, of unsaved data that some node asks for. It leaves room for results.
    Requested,
    /// A put here of what two other nodes are known to keep.
    Repeat,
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
}

impl Storage {
    /// All on the disk that is not packs, as last measured.
    pub fn record_bytes(&self) -> u64 {
        self.disk.metadata_bytes
    }

    /// What the fleet file leaves for packs.
    pub(super) fn allowance(&self, cx: &Context) -> u64 {
        let storage = cx.spec().storage_bytes;
        (storage - storage / GROWTH_SHARE).saturating_sub(self.disk.metadata_bytes)
    }

    pub(super) fn capacity(&self, cx: &Context) -> u64 {
        self.allowance(cx).min(self.disk.file_system_bytes.unwrap_or(u64::MAX))
    }

    /// The same for one tenant. What is made here has taken some of its room already.
    pub(super) fn capacity_for(&self, cx: &Context, tenant: Tenant) -> u64 {
        let is_made_here = matches!(tenant, Tenant::Output | Tenant::Instrument | Tenant::Repeat);
        let staged = if is_made_here { self.disk.staged_bytes } else { 0 };
        self.allowance(cx).min(self.capacity(cx).saturating_add(staged))
    }

    /// What is kept free of cache, if the file system runs out before the allowance does. A quarter
    /// of it is kept free of all copies that may be deleted.
    pub(super) fn file_system_margin(&self, cx: &Context) -> Option<u64> {
        let bytes = self.disk.file_system_bytes.filter(|&bytes| bytes < self.allowance(cx))?;
        Some(self.reserve(cx).clamp(bytes / 4, bytes / 2))
    }

    /// What a fetch leaves free, or its copy would be deleted and fetched again without end.
    pub(super) fn fetch_margin(&self, cx: &Context) -> u64 {
        self.file_system_margin(cx).map_or(0, |ample| ample / 3)
    }

    pub(super) fn margin_for(&self, cx: &Context, tenant: Tenant) -> u64 {
        if tenant == Tenant::Asked { self.fetch_margin(cx) } else { 0 }
    }

    /// The least room that this node tells of. A lander that tells of none is relieved of its tokens, so
    /// after a start it must first count its released packs.
    pub fn least_room(&self, cx: &Context) -> u64 {
        u64::from(cx.spec().role > Role::Rover && !self.releases.is_counted)
    }

    /// The most that the datasets which this node asks for can take together.
    pub fn room_for_fetches(&self, cx: &Context) -> u64 {
        self.room_for(cx, Tenant::Asked).saturating_sub(self.fetch_margin(cx))
    }

    /// A share of the fleet file's figure could be more than a smaller file system has in all.
    fn disk_bytes(&self, cx: &Context) -> u64 {
        cx.spec().storage_bytes.min(self.disk.file_system_bytes.unwrap_or(u64::MAX))
    }

    /// The part of the reserve that is for raw data alone.
    fn reserve_for_raw(&self, cx: &Context) -> u64 {
        let for_results = self.disk_bytes(cx) / RESULTS_SHARE;
        if cx.fleet.is_relay(cx.me) { 0 } else { self.reserve(cx).saturating_sub(for_results) }
    }

    fn overdraft(&self, cx: &Context) -> u64 {
        self.capacity(cx) / RESULTS_SHARE / OVERDRAFT_SHARE
    }

    /// Call before a result or log takes room that it will not give back at once.
    pub(super) fn note_output(&mut self, cx: &Context, bytes: u64) {
        let (room, overdraft) = (self.room_for(cx, Tenant::Output), self.overdraft(cx));
        if room > overdraft {
            self.disk.overdrawn_bytes = 0;
        } else if room <= overdraft / SLIGHT_RESULTS {
            self.disk.overdrawn_bytes += bytes;
        }
    }

    /// Call before unsaved raw data that this node has asked for takes room.
    pub(super) fn note_input(&mut self, cx: &Context, bytes: u64) {
        let room = self.room_beside_reserve(cx, Tenant::Asked);
        if room < bytes {
            self.disk.borrowed_bytes += bytes;
        } else if room > self.overdraft(cx) {
            self.disk.borrowed_bytes = 0;
        }
    }

    fn room_beside_reserve(&self, cx: &Context, tenant: Tenant) -> u64 {
        let stuck = self.stuck_bytes(tenant).saturating_sub(self.incoming.totals().yielding);
        self.capacity_for(cx, tenant).saturating_sub(stuck + self.reserve(cx))
    }

    /// Whether the reserve would be free without these `passing` bytes, and those that are arriving to pass.
    pub(super) fn leaves_reserve_but_for(&self, cx: &Context, passing: u64) -> bool {
        let totals = self.incoming.totals();
        let stuck = self.stuck_bytes(Tenant::Guest);
        stuck.saturating_sub(passing + totals.passing + totals.yielding) + self.reserve(cx)
            <= self.capacity(cx)
    }

    /// The room that is kept for this node's own instrument and outputs.
    pub(super) fn reserve(&self, cx: &Context) -> u64 {
        let (spec, storage) = (cx.spec(), self.disk_bytes(cx));
        // Raw data would fill any relay, and what is awaited or asked for must still get through.
        if cx.fleet.is_relay(cx.me) {
            return storage / 2;
        }
        let is_undeclared = spec.role == Role::Rover && spec.produces_bytes == 0;
        let daily = if is_undeclared { storage / UNDECLARED_SHARE } else { spec.produces_bytes };
        let raw = daily.saturating_mul(DAYS_KEPT_FREE);
        // Refused raw data is lost for good, so guests get only a sliver of a disk that can just
        // hold it all. One that cannot depends on trading copies with its neighbours.
        let for_guests = if raw <= storage { storage / 32 } else { storage / 8 };
        raw.saturating_add(storage / RESULTS_SHARE).min(storage - for_guests)
    }

    /// What an output could have if there were nothing else on the disk. A file system with less
    /// may only have been filled by others for a while.
    pub fn most_for_an_output(&self, cx: &Context) -> u64 {
        let storage = cx.spec().storage_bytes;
        (storage - storage / GROWTH_SHARE).saturating_sub(self.reserve(cx) / 32)
    }

    /// A result that is accepted before it gets here is no longer counted, and shows only as a shortage.
    /// No room would help one that is larger than the disk.
    fn awaited_room(&self, cx: &Context, tenant: Tenant) -> u64 {
        let refused = |shortages: &Shortages| {
            shortages.recent(cx.now).map(|it| it.needed_bytes).filter(|&it| it < self.capacity(cx))
        };
        let own = refused(&self.disk.shortages).unwrap_or(0).saturating_mul(LIKE_PACKS);
        let share = self.capacity(cx) / RESULTS_SHARE;
        let blocked = refused(&self.disk.blockages).filter(|_| tenant != Tenant::SecondCopy);
        let crossing = blocked.map_or(0, |bytes| bytes + share);
        self.disk.awaited_bytes.max(own).max(crossing).min(self.capacity(cx) / AWAITED_SHARE)
    }

    /// Whether this is a lander or archive whose kept packs fill the room that its results or repairs need.
    /// Copy tokens drain to it, so nothing else would ever take them off it.
    pub fn is_crowded_out(&self, cx: &Context) -> bool {
        cx.spec().role > Role::Rover
            && self.awaited_room(cx, Tenant::Guest) > 0
            && !self.is_roomy(cx)
            && self.room_for(cx, Tenant::Repair) <= self.awaited_beyond_reserve(cx, Tenant::Guest)
            || self.is_cramped_relay(cx)
    }

    /// Whether this is a relay that has little room left for repairs, and on which tokens come to rest.
    fn is_cramped_relay(&self, cx: &Context) -> bool {
        cx.fleet.is_relay(cx.me)
            && self.custody.stations == 0
            && self.room_for(cx, Tenant::Repair) < self.capacity(cx) / CRAMPED_RELAY_SHARE
    }

    /// The reserve has a share for results already.
    fn awaited_beyond_reserve(&self, cx: &Context, tenant: Tenant) -> u64 {
        self.awaited_room(cx, tenant).saturating_sub(self.capacity(cx) / RESULTS_SHARE)
    }

    /// What an archive keeps free of data that is safe elsewhere, since it can hand none back. It takes
    /// no token for what it is sent within this room, so each delivery or fetch can make way for the next.
    fn kept_for_requests(&self, cx: &Context) -> u64 {
        if cx.spec().role == Role::Archive { self.capacity(cx) / REQUESTS_SHARE } else { 0 }
    }

    /// Whether what drains from here to that node may take the room that it keeps for other uses, lest
    /// new data be refused. A relay is always full, and the way to an archive can close for weeks.
    pub fn is_pressed_towards(&self, cx: &Context, node: NodeId) -> bool {
        let is_half_full = || self.room_for(cx, Tenant::Instrument) < self.capacity(cx) / 2;
        !cx.fleet.is_relay(cx.me)
            && (self.room_for(cx, Tenant::Guest) == 0
                || cx.fleet.role(node) == Role::Archive && is_half_full())
    }

    /// The part of a node's reserve that guests may take if they are short of a copy. With no archive to
    /// carry anything for, a relay keeps no more from them than a lander does.
    fn open_to_repairs(&self, cx: &Context, node: NodeId, reserve: u64) -> u64 {
        match cx.fleet.is_relay(node) {
            false => 0,
            true if self.hears_of_an_archive(cx) => reserve / 2,
            true => reserve - 2 * (reserve / RESULTS_SHARE),
        }
    }

    fn hears_of_an_archive(&self, cx: &Context) -> bool {
        let is_heard = |it| cx.fleet.role(it) == Role::Archive && !cx.suspects.is_silent(it);
        self.custody.highest_role() == Role::Archive && cx.fleet.ids().any(is_heard)
    }

    /// How much of the room that a node offers for repairs is closed to data that only presses its
    /// sender. With the reserve, it is half of what an archive keeps for deliveries and fetches.
    pub fn closed_to_relief(&self, cx: &Context, node: NodeId) -> u64 {
        let spec = cx.fleet.node(node);
        let bytes = if spec.role == Role::Archive { spec.storage_bytes } else { 0 };
        bytes / (2 * REQUESTS_SHARE) - bytes / RESULTS_SHARE
            + self.open_to_repairs(cx, node, spec.storage_bytes / 2)
    }

    /// How much of it is closed even to this node's repairs. A relay keeps what it gets until an archive
    /// takes it, which may be never. Only what an archive sends is sure to leave it again.
    pub fn closed_to_repairs(&self, cx: &Context, node: NodeId) -> u64 {
        let is_kept = cx.fleet.is_relay(node)
            && cx.spec().role != Role::Archive
            && self.hears_of_an_archive(cx);
        if is_kept { cx.fleet.node(node).storage_bytes / ARCHIVES_SHARE } else { 0 }
    }

    /// The room in which a peer would keep a pack that passes here. What a rover offers for repairs
    /// may be only a passage.
    pub fn room_onward(&self, cx: &Context, peer: NodeId, load: &Load) -> u64 {
        let for_repairs =
            if cx.fleet.role(peer) > Role::Rover { load.repair_room_bytes } else { 0 };
        let open = for_repairs.saturating_sub(self.closed_to_repairs(cx, peer));
        load.room_bytes.saturating_add(open)
    }

    /// A quick answer for the usual lander, which is far from full.
    pub(super) fn is_roomy(&self, cx: &Context) -> bool {
        self.shelf.used_bytes + self.reserve(cx) < self.capacity(cx) / 4
    }

    /// What does not make way for the tenant.
    fn stuck_bytes(&self, tenant: Tenant) -> u64 {
        let stuck = (self.shelf.used_bytes - self.custody.spare_bytes)
            .saturating_sub(self.reclaimable_bytes() + self.shelf.stowed.cache.bytes());
        match tenant {
            // Whatever is arriving is still on its sender, so it makes way for raw data.
            Tenant::Instrument => {
                stuck.saturating_sub(self.custody.stranded_bytes + self.reclaimable().announced)
            }
            _ => stuck + self.fetching_bytes() - self.incoming.totals().caching,
        }
    }

    /// The most that leaves the two days to raw data, of a pack that could not be deleted again. It must fit
    /// beside them, or else be slight, or be results that fit in the part of the reserve that is for those.
    pub(super) fn room_to_keep(&self, cx: &Context, tenant: Tenant, is_results: bool) -> u64 {
        let (stuck, share) = (self.stuck_bytes(tenant), self.capacity(cx) / RESULTS_SHARE);
        // An output that takes nearly the whole disk could be made at no other time than while that is empty.
        if self.reserve_for_raw(cx) == 0 || tenant == Tenant::Output && stuck <= share {
            return u64::MAX;
        }
        let slight = |taken| self.overdraft(cx).saturating_sub(taken) / SLIGHT_RESULTS;
        if !is_results {
            return self.room_beside_reserve(cx, tenant).max(slight(self.disk.borrowed_bytes));
        }
        self.room_in_share(cx, tenant).max(slight(self.disk.overdrawn_bytes))
    }

    /// The room beside the two days, or else what is left of the share that results and passing packs have.
    fn room_in_share(&self, cx: &Context, tenant: Tenant) -> u64 {
        let free = self.capacity_for(cx, tenant).saturating_sub(self.stuck_bytes(tenant));
        let beside_raw = free.saturating_sub(self.reserve_for_raw(cx) + self.overdraft(cx));
        let results = self.custody.stuck_result_bytes + self.incoming.totals().staying_results;
        let share = self.capacity(cx) / RESULTS_SHARE;
        beside_raw.max(share.saturating_sub(results + self.passing_bytes()))
    }

    /// What a tenant can have if everything that may be deleted is.
    pub fn room_for(&self, cx: &Context, tenant: Tenant) -> u64 {
        let caching = if tenant == Tenant::Instrument { 0 } else { self.incoming.totals().caching };
        let stuck = self.stuck_bytes(tenant);
        let free = self.capacity_for(cx, tenant).saturating_sub(stuck);
        // Results may reach into the reserve, the further the less of their share they have used.
        let (results, share) = (self.custody.stuck_result_bytes, self.capacity(cx) / RESULTS_SHARE);
        // A guest can never be deleted, so it must leave room for a fetch too.
        let above_guests = self.reserve(cx).max(self.fetch_margin(cx) + self.reserve(cx) / 2);
        let is_rover = cx.spec().role == Role::Rover;
        let is_passage_taken = self.passing_bytes() > self.overdraft(cx);
        let kept_free = match tenant {
            Tenant::GuestResult if results < share / 2 => {
                (self.reserve(cx) / 4).max(self.kept_for_requests(cx).saturating_sub(share))
            }
            Tenant::GuestResult => above_guests.max(self.kept_for_requests(cx)),
            Tenant::Repair => above_guests - self.open_to_repairs(cx, cx.me, above_guests),
            Tenant::Overflow => {
                above_guests.min(self.fetch_margin(cx) + cx.spec().storage_bytes / UNSHARED_SHARE)
            }
            // If the way onward ends, it has taken the room of little more than one pack.
            Tenant::Passing if !is_rover || is_passage_taken => return 0,
            Tenant::Requested if !is_rover && is_passage_taken => return 0,
            Tenant::Passing | Tenant::Requested => {
                let for_results = if tenant == Tenant::Requested { share / 2 } else { 0 };
                let least = if cx.fleet.is_relay(cx.me) { for_results } else { above_guests / 2 };
                let room = self.room_in_share(cx, tenant).saturating_sub(for_results);
                return room.min(free.saturating_sub(least.max(self.fetch_margin(cx)) + caching));
            }
            Tenant::Guest | Tenant::SecondCopy => (above_guests
                + self.awaited_beyond_reserve(cx, tenant))
            .max(self.kept_for_requests(cx)),
            Tenant::Repeat => self.reserve(cx),
            Tenant::Asked | Tenant::Output if results < share => self.reserve(cx) / 32,
            Tenant::Asked | Tenant::Output => self.reserve(cx) / 4,
            // Only raw data can displace cache while it arrives, and peers may send it without end.
            Tenant::Cache if caching > 0 => return (free / 2).saturating_sub(caching),
            Tenant::Cache | Tenant::Instrument => 0,
        };
        // Arriving cache soon gives its room back, so it borrows up to half of what is kept free.
        let room = free.saturating_sub(kept_free + caching.saturating_sub(kept_free / 2));
        match tenant {
            // A result that a peer has been offered cannot be deleted again.
            Tenant::Output | Tenant::GuestResult => room.min(self.room_to_keep(cx, tenant, true)),
            _ => room,
        }
    }

    fn passing_bytes(&self) -> u64 {
        self.custody.passage.bytes() + self.incoming.totals().passing
    }

    /// The stowed packs that may be deleted. Their room counts only in a fleet that makes third copies.
    pub(super) fn stowed_spares<'a>(
        &self,
        cx: &'a Context,
    ) -> impl Iterator<Item = (PackId, &'a PackCell)> {
        let packs = self.stowing.cached.iter().filter(|&pack| self.shelf.stowed.has(pack));
        let cells = packs.filter_map(|pack| Some((pack, &**cx.ledger.pack(pack)?)));
        cells.filter(|(_, cell)| cx.suspects.acknowledgments(cell, cx.me).is_some())
    }

    /// Room for raw data, which is under `wanted` only if that cannot be had. Stowed packs are read
    /// only as far as it takes to tell.
    pub fn room_for_raw(&self, cx: &Context, wanted: u64) -> u64 {
        let (mut room, mut spares) =
            (self.room_at_hand(cx, Tenant::Instrument), self.stowed_spares(cx));
        if room < wanted {
            room += self.marked_copies(cx).map(|(_, bytes)| bytes).sum::<u64>();
        }
        if self.releases.is_searching() {
            // Only the put itself can tell how much has been released.
            room = room.max(wanted.min(self.capacity(cx)));
        }
        let most = room.saturating_add(self.shelf.stowed.bytes());
        if wanted > most {
            return if spares.next().is_some() { most } else { room };
        }
        while room < wanted
            && let Some((pack, _)) = spares.next()
        {
            room += self.shelf.stowed.load(pack).map_or(0, |stored| stored.usage.bytes);
        }
        room
    }

    /// What only raw data can count on besides: results that can be made again, and confirmed standbys.
    /// There can be many of those, so they count only if something is `lacking`.
    pub fn expendable_bytes(&self, cx: &Context, lacking: u64) -> u64 {
        let standbys = (lacking > 0).then(|| self.confirmed_standbys(cx)).into_iter().flatten();
        self.unoffered(cx).chain(standbys).map(|(_, bytes)| bytes).sum()
    }

    /// Why results or inputs that this node waits for are not coming, if its disk is the reason.
    pub fn shortage(&self, cx: &Context) -> Option<Shortage> {
        self.disk.shortages.current(cx.now)
    }
}

impl StorageMut<'_> {
    pub fn note_staged(&mut self, bytes: u64) {
        self.storage.disk.staged_bytes = self.cx.full_size(bytes);
    }

    /// Adds up the outputs that are still to come for the plans whose home this is.
    pub(super) fn count_awaited_results(&mut self) {
        self.storage.disk.awaited_bytes = 0;
        for plan in self.plans.open_ids() {
            self.await_results_of(plan);
        }
    }

    pub fn await_results_of(&mut self, plan: PlanId) {
        let (known, bytes) = (&self.plans[&plan], &mut self.storage.disk.awaited_bytes);
        if !known.header.homes.contains(&self.cx.me) {
            return;
        }
        let batches = known.open_batches.iter().map(|&number| BatchId { plan, number });
        let cells = batches.flat_map(|batch| self.cx.ledger.tasks(plan, batch.tasks()));
        let open = cells.filter(|(_, cell)| !cell.is_over() && !cell.cancelled());
        for (tasks, block) in open.flat_map(|(tasks, _)| known.plan.by_block(tasks)) {
            *bytes = bytes.saturating_add(
                self.cx.ledger.expected(block).output_bytes.saturating_mul(tasks.len() as u64),
            );
        }
    }

    /// Whether a pack that is here would fit among the guests, if it could no longer be deleted.
    pub(super) fn has_room_to_keep(&self, pack: PackId) -> bool {
        let spare = self.storage.shelf.get(pack).filter(|stored| stored.spare);
        self.storage.is_roomy(self.cx)
            || self.storage.room_for(self.cx, Tenant::Guest)
                > spare.map_or(0, |stored| stored.usage.bytes)
    }

    /// The room at hand for guests that costs no released pack.
    pub(super) fn room_beside_released(&self) -> u64 {
        let room = self.storage.room_at_hand(self.cx, Tenant::Guest);
        room.saturating_sub(self.storage.reclaimable_bytes())
    }

    pub(super) fn taken_bytes(&self) -> u64 {
        self.storage.shelf.used_bytes + self.storage.incoming.totals().bytes
    }

    pub(super) fn note_shortage(
        &mut self,
        bytes: u64,
        tenant: Tenant,
        outcome: Result<(), u64>,
    ) -> Result<(), u64> {
        // A put is refused to its client's face, and a guest can go elsewhere.
        if matches!(tenant, Tenant::Asked | Tenant::Output) {
            self.storage.disk.shortages.note(bytes, outcome, self.cx.now);
        }
        outcome
    }

    /// A lander, relay or archive has turned away a pack that another node asks for. It may be the only way
    /// there, so it keeps that much room from saved data, and passes tokens on until it has it. Nothing is
    /// moved for a pack that is larger than the most that this would clear.
    pub(super) fn note_blockage(&mut self, bytes: u64, free_bytes: u64) {
        let (capacity, reserve) = (self.storage.capacity(self.cx), self.storage.reserve(self.cx));
        let closed = reserve - self.storage.open_to_repairs(self.cx, self.cx.me, reserve);
        let most = closed + capacity / AWAITED_SHARE - capacity / RESULTS_SHARE;
        if self.cx.spec().role > Role::Rover && bytes <= most {
            self.storage.disk.blockages.note(bytes, Err(free_bytes), self.cx.now);
        }
    }

    /// Whether the results still to come for this node's plans are more than it can make room for.
    pub fn shortage_ahead(&mut self) -> Option<Shortage> {
        // Between counts the figure only grows, so only a shortage is worth counting again.
        if self.storage.disk.awaited_bytes > self.storage.room_for(self.cx, Tenant::Output) {
            self.count_awaited_results();
        }
        let (needed_bytes, free_bytes) =
            (self.storage.disk.awaited_bytes, self.storage.room_for(self.cx, Tenant::Output));
        (needed_bytes > free_bytes).then_some(Shortage { needed_bytes, free_bytes })
    }
}
