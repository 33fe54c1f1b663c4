//! Moving packs that have come to rest out of memory, and waking those that something concerns.
//!
//! A stowed pack is still found by its id and by its items' names. But the parts of the node that
//! go through the whole shelf see only what is in memory, so a pack is woken whenever one of them
//! could have work to do for it: when its turn for a repair comes, a new plan makes one of its names,
//! another copy of an item arrives, or an archive that lacks it has time for it.

mod spent;

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Storage, StorageMut, Tenant};
use crate::fleet::Role;
use crate::ids::{NodeId, PackId, StartId};
use crate::io::Write;
use crate::ledger::copies::{Arrived, PackCell};
use crate::node::context::Context;
use crate::node::shelf::Stored;
use crate::pack::{Item, Lineage};
use crate::time::{MINUTE, Millis, SECOND};
use crate::vault::{PackSet, STOWED_AFTER};

const SEARCH_GAP: Millis = 20 * MINUTE;
/// In haste, this is both the time between searches and how long a pack must have lain unused.
const HASTE: Millis = 30 * SECOND;
/// Haste does nothing for a pack that must stay, as when it waits for a link that cannot carry it. So
/// each such pack puts the next search off by this long.
const REST_A_PACK: Millis = 100;
pub const TURN_GAP: Millis = 2 * SECOND;
/// Stowed packs cannot be evicted on the spot, so cached ones make way once less than one part in
/// this many of the disk is at hand. A spare pack is stowed only if half of that is left, and
/// needed ones are woken, to be evictable, below a quarter.
const ROOM_SHARE: u64 = 16;

#[derive(Debug, Default)]
pub struct Stowing {
    last_search: Millis,
    /// How many packs it left in memory that had been there for a whole [`SEARCH_GAP`].
    staying: usize,
    next_turn: Millis,
    /// Packs to ask the driver to index.
    idle: Vec<PackId>,
    /// Those that it was asked for in haste. They leave memory as soon as it has them.
    indexing: Vec<PackId>,
    /// When the last turn was, if it left work to do in haste.
    cut_short: Option<Millis>,
    /// How many items were in memory after it.
    items_left: usize,
    /// Stowed packs that have yet to drain. It may hold others too.
    backlog: PackSet,
    /// Stowed packs that this node may delete. It may hold others too.
    pub(super) cached: PackSet,
    pub(super) spent: spent::Spent,
    /// For each archive since the last search, where in the backlog to go on, if any is left.
    next_for: BTreeMap<NodeId, Option<PackId>>,
    /// Where each relay led when the backlog was last sorted for it.
    ways: BTreeMap<NodeId, Ways>,
}

/// All that a relay's profile says of whether the packs which it keeps can rest.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Ways {
    /// It has met none for a long time, if ever.
    meets_no_lander: bool,
    meets_outlet: bool,
}

impl Stowing {
    /// The pack need drain no further.
    pub(super) fn write_off(&mut self, pack: PackId) {
        self.backlog.remove(pack);
    }

    pub(super) fn forget(&mut self, pack: PackId) {
        self.cached.remove(pack);
    }
}

impl Storage {
    pub(super) fn room_margin(&self, cx: &Context) -> u64 {
        self.capacity(cx) / ROOM_SHARE
    }

    /// What a tenant can have without any stowed pack being woken to make way.
    pub(super) fn room_at_hand(&self, cx: &Context, tenant: Tenant) -> u64 {
        self.room_for(cx, tenant).saturating_sub(self.shelf.stowed.cache.bytes())
    }
}

impl StorageMut<'_> {
    /// Finds the packs to stow, and lets go of those that the driver has indexed since last time.
    fn stow_idle_packs(&mut self) {
        self.storage.stowing.last_search = self.cx.now;
        let (mut idle, mut searched, mut staying) = (Vec::new(), 0, 0);
        for stored in self.storage.shelf.packs() {
            searched += 1;
            if self.may_stow(stored) {
                idle.push(stored);
            } else if stored.usage.arrived + SEARCH_GAP < self.cx.now {
                staying += 1;
            }
        }
        let (indexed, idle) = self.split_by_index(idle);
        self.cx.effort.searched_packs += searched;
        self.storage.stowing.staying = staying;
        self.storage.stowing.idle = idle;
        self.storage.stowing.next_for.clear();
        for pack in indexed {
            self.stow(pack);
        }
    }

    /// Of these packs, as far as the room allows their stowing, those that the driver has indexed, and the rest.
    fn split_by_index(&self, packs: Vec<&Stored>) -> (Vec<PackId>, Vec<PackId>) {
        let mut room = self.room_beside_released().saturating_sub(self.room_margin() / 2);
        let fits = |stored: &&Stored| {
            let left = room.checked_sub(if stored.spare { stored.usage.bytes } else { 0 });
            left.map(|left| room = left).is_some()
        };
        (packs.into_iter().filter(fits).map(|stored| stored.manifest.id))
            .partition(|&pack| self.storage.shelf.stowed.vault.has(pack))
    }

    /// One that a slow or full disk has yet to index is left to the next search.
    fn stow_indexed(&mut self) {
        let packs = std::mem::take(&mut self.storage.stowing.indexing);
        let stored = packs.into_iter().filter_map(|pack| self.storage.shelf.in_memory(pack));
        let idle = Vec::from_iter(stored.filter(|it| self.may_stow(it)));
        if !idle.is_empty() {
            for pack in self.split_by_index(idle).0 {
                self.stow(pack);
            }
        }
    }

    /// Takes a pack that the driver has indexed out of memory.
    pub(super) fn stow(&mut self, pack: PackId) {
        let Some(stored) = self.storage.shelf.stow(pack) else { return };
        self.storage.custody.count_out(&stored);
        self.storage.custody.outbound.remove(&pack);
        self.storage.custody.thirds.doubt();
        self.storage.releases.note_stowed(pack);
        self.note_awaited(pack, &self.storage.addressees(self.cx, &stored.manifest));
        self.sort_stowed([pack]);
    }

    fn is_crowded(&self) -> bool {
        self.storage.shelf.weight > self.cx.limits.crowd_items
    }

    /// Heavy items wait less, so that no more memory pours in meanwhile than with plain ones.
    fn haste(&self) -> Millis {
        let shelf = &self.storage.shelf;
        (HASTE * shelf.item_count.max(1) as Millis / shelf.weight.max(1) as Millis)
            .clamp(TURN_GAP, HASTE)
    }

    pub(super) fn room_margin(&self) -> u64 {
        self.storage.room_margin(self.cx)
    }

    fn may_stow(&self, stored: &Stored) -> bool {
        let Stored { manifest, usage, .. } = stored;
        let unused_for = if self.is_crowded() { self.haste() } else { STOWED_AFTER };
        let delivered = |cell: &PackCell| {
            self.storage.bound_for(self.cx, manifest).iter().all(|&node| !cell.awaited_by(node))
        };
        let has_settled = |cell: &PackCell| {
            self.storage.is_written_off(self.cx, manifest.id, cell)
                || self.is_at_rest(cell) && self.may_wait(cell) && delivered(cell)
        };
        usage.arrived.max(usage.last_read) + unused_for < self.cx.now
            && (self.cx.ledger.pack(manifest.id)).is_some_and(|cell| has_settled(cell))
            && self.is_done_with(stored)
    }

    /// Whether nothing but its tokens could keep the pack in memory.
    pub(super) fn is_done_with(&self, Stored { manifest, announced, .. }: &Stored) -> bool {
        // Nothing is left to judge or announce, and so nothing to take up again after a restart.
        let judged = |Lineage { task, .. }: &Lineage| {
            self.plans.contains_key(&task.plan)
                && self.cx.ledger.task(*task).is_some_and(|cell| !cell.accepted.is_empty())
        };
        let has_one_maker = |item: &Item| self.plans.producers(&item.name).nth(1).is_none();
        announced.is_none_or(|at| at + STOWED_AFTER < self.cx.now)
            && !self.storage.shelf.to_recheck.contains(manifest.id)
            && !self.cx.habits.flood
            && !self.storage.custody.popular.contains(&manifest.id)
            && !self.slots.reads(manifest.id)
            && manifest.items.iter().filter_map(|item| item.lineage()).all(judged)
            && !self.storage.shelf.has_rivals(manifest)
            && (self.plans.len() < 2 || manifest.items.iter().all(has_one_maker))
    }

    /// Whether the pack has drained, or can wait for an archive to come.
    fn may_wait(&self, cell: &PackCell) -> bool {
        !self.must_move_on(cell)
            && !self.neighbours.receivers().any(|(&peer, _)| self.drains_to(cell, peer))
    }

    /// Whether this keeper has to pass the pack to a node that is no outlet, and so wakes no backlog.
    /// A lander does if it meets none. So does either keeper of what a relay carries to no archive,
    /// and an archive whose relay has long met no lander.
    pub(super) fn must_move_on(&self, cell: &PackCell) -> bool {
        let (fleet, me) = (&self.cx.fleet, self.cx.me);
        let is_archive = |node| fleet.role(node) == Role::Archive;
        if !cell.kept_by(me) || self.storage.custody.is_drained(fleet, cell) {
            return false;
        } else if is_archive(me) {
            return cell.keepers().any(|it| fleet.is_relay(it) && self.ways(it).meets_no_lander);
        }
        let is_dark = |it| self.cx.suspects.is_silent(it) && self.cx.ledger.profile(it).is_some();
        let is_bound_for_archive = || {
            self.storage.custody.highest_role() == Role::Archive
                && !cell.keepers().any(is_archive)
                && !fleet.ids().filter(|&it| is_archive(it)).all(is_dark)
        };
        // The profile remembers the meetings of earlier starts.
        let earlier = self.cx.ledger.profile(me).into_iter().flat_map(|it| &it.value.neighbours);
        let mut met = self.neighbours.contacts.meetings.keys().chain(earlier.map(|(it, _)| it));
        let leads_on = |relay| relay == me || self.ways(relay).meets_outlet;
        cell.keepers().any(|it| fleet.is_relay(it) && !(is_bound_for_archive() && leads_on(it)))
            || !met.any(|&node| self.is_outlet(node) && !self.cx.is_retired(node))
    }

    fn ways(&self, relay: NodeId) -> Ways {
        let (fleet, met) =
            (&self.cx.fleet, self.cx.ledger.profile(relay).map(|it| &it.value.neighbours));
        let is_lander = |&(node, minutes): &(NodeId, u16)| {
            fleet.is_station(node)
                && fleet.role(node) != Role::Archive
                && Millis::from(minutes) * MINUTE <= fleet.silence
        };
        Ways {
            meets_no_lander: met.is_some_and(|met| !met.iter().any(is_lander)),
            meets_outlet: met.is_some_and(|met| met.iter().any(|it| self.is_outlet(it.0))),
        }
    }

    /// Wakes the stowed packs that must move on, now that a relay which keeps them leads elsewhere.
    pub fn profile_changed(&mut self, node: NodeId) {
        if !self.cx.fleet.contains(node) || !self.cx.fleet.is_relay(node) {
            return;
        }
        let ways = self.ways(node);
        if self.storage.stowing.ways.insert(node, ways) != Some(ways) {
            let is_kept = |&pack: &PackId| {
                self.storage.shelf.stowed.has(pack)
                    && self.cx.ledger.pack(pack).is_some_and(|it| it.kept_by(node))
            };
            self.sort_stowed(Vec::from_iter(self.storage.stowing.backlog.iter().filter(is_kept)));
        }
    }

    /// Whether it is an archive, or a relay that may lead to one.
    fn is_outlet(&self, node: NodeId) -> bool {
        self.cx.fleet.role(node) == Role::Archive || self.cx.fleet.is_relay(node)
    }

    fn drains_to(&self, cell: &PackCell, peer: NodeId) -> bool {
        let is_on_its_way =
            || self.cx.fleet.is_relay(peer) && cell.keepers().any(|keeper| self.is_outlet(keeper));
        self.is_outlet(peer)
            && !cell.kept_by(peer)
            && !is_on_its_way()
            && !self.storage.custody.is_drained(&self.cx.fleet, cell)
    }

    /// Whether these tokens leave a node that has the pack nothing to say, and nothing to send but
    /// to an archive.
    pub(super) fn is_at_rest(&self, cell: &PackCell) -> bool {
        let suspects = &self.cx.suspects;
        !cell.released
            && cell.saved()
            && cell.keepers().all(|keeper| self.cx.fleet.role(keeper) > Role::Rover)
            && (suspects.is_secure(cell) || !cell.kept_by(self.cx.me))
            && !cell.keepers().any(|keeper| self.cx.is_retired(keeper))
            && !suspects.calls_on(cell, self.cx.me, &self.cx.fleet)
            && cell.arrivals.iter().all(|arrival| match arrival.state {
                Arrived::Here | Arrived::Dropped => true,
                Arrived::Evicted => arrival.node != self.cx.me,
                Arrived::Lost => self.cx.suspects.is_overdue(arrival.node),
            })
    }

    /// Lines these stowed packs up for whatever their tokens call for.
    pub(super) fn recheck_among(&mut self, start: StartId, seqs: Range<u32>) {
        let stowed =
            self.storage.shelf.stowed.inventory.packs.from(PackId { start, seq: seqs.start });
        let stowed = stowed.take_while(|pack| pack.start == start && pack.seq < seqs.end);
        self.sort_stowed(Vec::from_iter(stowed));
    }

    /// The same, of all stowed packs.
    pub fn recheck_all(&mut self) {
        self.storage.custody.thirds.doubt();
        let packs = self.stowed_packs_to_recheck();
        self.sort_stowed(packs.iter());
    }

    pub(super) fn sort_stowed(&mut self, packs: impl IntoIterator<Item = PackId>) {
        for pack in packs {
            let cell = self.cx.ledger.pack(pack);
            let is_done = self.storage.is_reclaimable(pack);
            self.storage.custody.thirds.note(self.cx, pack, cell.map(|it| &**it), is_done);
            if let Some(cell) = cell {
                let is_written_off = self.storage.is_written_off(self.cx, pack, cell);
                self.storage.stowing.spent.review(self.cx.me, pack, cell, is_written_off);
                if is_written_off {
                    continue;
                }
            }
            self.storage.doubt_reclaimable(pack);
            match cell.and_then(|cell| self.cx.suspects.acknowledgments(cell, self.cx.me)) {
                Some(_) => self.storage.stowing.cached.insert(pack),
                None => self.storage.stowing.cached.remove(pack),
            };
            match cell {
                Some(cell) if cell.released => self.storage.releases.judge_soon(pack),
                Some(cell) if self.is_at_rest(cell) && !self.must_move_on(cell) => {
                    self.storage.repairs.cancel(pack);
                    match self.storage.custody.is_drained(&self.cx.fleet, cell) {
                        true => self.storage.stowing.backlog.remove(pack),
                        false => self.storage.stowing.backlog.insert(pack),
                    };
                }
                _ => self.storage.repairs.request(pack),
            }
        }
    }

    /// Wakes more of the backlog for each archive that is about to run out of packs to take.
    pub fn feed_archives(&mut self) {
        if self.storage.stowing.backlog.is_empty() {
            return;
        }
        self.storage.stowing.next_for.retain(|&peer, _| self.neighbours.receiver(peer).is_some());
        let hungry = self.neighbours.receivers().filter(|&(&id, peer)| {
            // One that took nothing of the last lot, as when it is full, waits for the next search.
            let takes = self.neighbours.is_sending_to(id)
                || !self.storage.stowing.next_for.contains_key(&id);
            self.is_outlet(id) && peer.load.is_some() && peer.send_queue.is_running_out() && takes
        });
        for peer in hungry.map(|(&id, _)| id).collect::<Vec<_>>() {
            let Some(first) =
                *self.storage.stowing.next_for.entry(peer).or_insert(Some(PackId::default()))
            else {
                continue;
            };
            let lacked = |&pack: &PackId| {
                self.cx.ledger.pack(pack).is_some_and(|cell| self.drains_to(cell, peer))
            };
            let mut packs = self.storage.stowing.backlog.from(first).filter(lacked);
            let lot: Vec<_> = packs.by_ref().take(self.cx.limits.backlog_packs).collect();
            let next = packs.next();
            drop(packs);
            self.storage.stowing.next_for.insert(peer, next);
            for pack in lot {
                self.storage.stowing.backlog.remove(pack);
                self.review_pack(pack, false);
            }
        }
    }

    /// Searches for idle packs when that is due, and takes a turn at indexing them and at reviewing
    /// those that were woken.
    pub fn stow_in_time(&mut self) {
        self.storage.shelf.stowed.forget_reads();
        let hurries = self.is_crowded() && self.storage.stowing.idle.is_empty();
        let rest =
            (self.storage.stowing.staying as Millis * REST_A_PACK).clamp(self.haste(), SEARCH_GAP);
        let next_search =
            self.storage.stowing.last_search + if hurries { rest } else { SEARCH_GAP };
        if self.cx.spec().role != Role::Rover && self.cx.is_due(next_search) {
            self.stow_idle_packs();
        }
        let has_work = |this: &Self| {
            let Stowing { idle, indexing, .. } = &this.storage.stowing;
            !(idle.is_empty() && indexing.is_empty() && this.storage.shelf.to_recheck.is_empty())
        };
        if !has_work(self) {
            self.storage.stowing.cut_short = None;
            return;
        }
        let Stowing { cut_short, next_turn, .. } = self.storage.stowing;
        if self.may_hurry(cut_short) || next_turn <= self.cx.now {
            self.take_turn_at_stowing();
        }
        if has_work(self) {
            self.cx.wake_at(self.storage.stowing.next_turn);
            self.wake_to_hurry(self.storage.stowing.cut_short);
        } else {
            self.storage.stowing.cut_short = None;
        }
    }

    fn take_turn_at_stowing(&mut self) {
        let Stowing { cut_short, items_left, .. } = self.storage.stowing;
        // However fast items come, and however slow the disk is, more go than came.
        let came = cut_short.map_or(0, |_| self.storage.shelf.weight.saturating_sub(items_left));
        self.stow_indexed();
        let mut items = 0;
        while items < self.cx.limits.turn_items + came {
            let to_recheck = self.storage.shelf.to_recheck.iter().next();
            let Some(pack) = to_recheck.or_else(|| self.storage.stowing.idle.pop()) else { break };
            if to_recheck.is_some() {
                self.review_pack(pack, false);
                self.storage.shelf.to_recheck.remove(pack);
            }
            let Some(stored) = self.storage.shelf.get(pack) else { continue };
            items += stored.weight;
            if to_recheck.is_none() && self.may_stow(stored) {
                self.cx.write(Write::Stow(pack));
                if self.is_crowded() {
                    self.storage.stowing.indexing.push(pack);
                }
            }
        }
        let hurries = self.is_crowded() && self.cx.spec().role != Role::Rover;
        self.storage.stowing.cut_short = self.end_turn(hurries);
        self.storage.stowing.next_turn = self.cx.now + TURN_GAP;
        self.storage.stowing.items_left = self.storage.shelf.weight;
    }
}
