//! Deciding whether a released pack may go, and deleting it.
//!
//! A keeper cannot know what planners have pinned, submitted or retried elsewhere. So a released
//! pack that nothing seems to hold stays, as [reclaimable](super::reclaimable), until two
//! [sweeps](crate::sync::sweeps) have passed or its room is needed. The keeper then *marks* it in its
//! tokens, so that nobody repairs it. Other copies go on that word only if the mark says *swept*.
//! Otherwise each is reclaimable in its turn, since one node's lack of room says nothing of what is held.

mod tickets;

pub use self::tickets::Tickets;
use super::eviction::TIME_TO_READ;
use super::holds::Hold;
use super::reclaimable::{Bytes, Class, Entry};
use super::room::Tenant;
use super::{Storage, StorageMut};
use crate::fleet::Role;
use crate::ids::{NodeId, PackId};
use crate::ledger::copies::{Arrived, CopyToken, PackCell};
use crate::node::context::Context;
use crate::node::shelf::Stored;
use crate::pack::{Item, Manifest};

/// Stands for the rank of a hold's end until that has come.
const STILL_HELD: u32 = u32::MAX;

/// What is to become of a stored pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    /// It is not released, or it is for its keepers to mark it.
    Ordinary,
    /// The next turn can tell.
    Early,
    Held,
    /// It is marked, and must not go. No marked pack is sent or kept, so its bytes go on as a new one.
    Rescued,
    /// Another node has waited for the sweeps.
    Deleted,
    Reclaimable(Class),
}

impl Storage {
    /// What may be deleted for its room right now.
    pub(super) fn reclaimable(&self) -> Bytes {
        match self.releases.is_blind {
            true => Bytes::default(),
            false => self.releases.reclaimable.bytes(),
        }
    }

    /// The part of that which counts as free for all.
    pub fn reclaimable_bytes(&self) -> u64 {
        self.reclaimable().done + self.reclaimable().undrained
    }

    pub fn is_reclaimable(&self, pack: PackId) -> bool {
        self.releases.reclaimable.contains(pack)
    }

    /// The marked packs that were only cached here, with their sizes, as far as their room does not count
    /// as free. A hold may be on its way, but raw data cannot wait to hear of it.
    pub(super) fn marked_copies(&self, cx: &Context) -> impl Iterator<Item = (PackId, u64)> {
        let index = &self.releases.reclaimable;
        let filed = index.packs().take_while(|_| self.releases.is_blind);
        let filed = filed.filter_map(|(_, pack)| Some((pack, index.get(pack)?.bytes)));
        let others = self
            .shelf
            .packs()
            .filter(|it| !(it.open || it.spare || it.stranded || index.contains(it.manifest.id)));
        filed.chain(others.map(|it| (it.manifest.id, it.usage.bytes))).filter(|&(pack, _)| {
            cx.ledger.pack(pack).is_some_and(|it| it.is_unswept() && it.was_acknowledged_to(cx.me))
        })
    }

    /// What packs take, and would not give up at once.
    pub fn used_bytes(&self) -> u64 {
        self.shelf.used_bytes - self.reclaimable_bytes()
    }

    /// Whether the pack only waits to be deleted, and so is worth no further journey. A lost copy is
    /// still repaired, since a hold may yet come.
    pub(super) fn is_written_off(&self, cx: &Context, pack: PackId, cell: &PackCell) -> bool {
        let has_landed = || {
            cx.suspects.is_secure(cell)
                && cell.keepers().all(|keeper| !is_rover(cx, keeper))
                && cell
                    .arrivals
                    .iter()
                    .all(|it| it.state != Arrived::Lost || cx.is_retired(it.node))
        };
        self.releases.reclaimable.contains(pack)
            && cell.rests_on(cx.me)
            && (cell.released || has_landed())
    }
}

impl StorageMut<'_> {
    /// Files the pack by its fate, or carries that out. Tells whether it has left the shelf.
    pub(super) fn judge(&mut self, pack: PackId) -> bool {
        let Some(manifest) = self.storage.shelf.get(pack).map(|it| it.manifest.clone()) else {
            self.storage.releases.reclaimable.remove(pack);
            return true;
        };
        match self.fate(pack) {
            Fate::Ordinary => self.withdraw(pack),
            Fate::Early => self.storage.releases.judge_next_turn(pack),
            Fate::Held => {
                self.withdraw(pack);
                self.set_last_held(pack, STILL_HELD);
                self.storage.releases.judge_later(pack);
            }
            Fate::Rescued => {
                self.forget_pack(pack);
                self.reissue(Manifest::clone(&manifest));
            }
            Fate::Deleted => self.delete_released(pack, true),
            Fate::Reclaimable(class) => self.file_reclaimable(&manifest, class),
        }
        !self.storage.shelf.has(pack)
    }

    fn fate(&self, pack: PackId) -> Fate {
        let stored = self.storage.shelf.get(pack).filter(|stored| !stored.open);
        let (Some(stored), Some(cell)) = (stored, self.cx.ledger.pack(pack)) else {
            return Fate::Ordinary;
        };
        let (manifest, is_keeper) = (&stored.manifest, cell.kept_by(self.cx.me));
        let rank = self.storage.releases.rank_of_pack(self.cx, manifest);
        // Promise 2 holds for released data too.
        let needs_acknowledgments = is_rover(self.cx, self.cx.me) && has_raw(manifest);
        if !cell.released && (rank.is_none() || !is_keeper || needs_acknowledgments) {
            return Fate::Ordinary;
        } else if self.slots.reads(pack) {
            return Fate::Held;
        }
        // Whatever lets the pack go just now may have overtaken a hold that is known to be on its way.
        let may_be_held = self.storage.releases.announced.is_any_awaited(self.cx)
            && !self.storage.is_reclaimable(pack);
        if cell.released {
            let is_stuck = needs_acknowledgments && !cell.was_acknowledged_to(self.cx.me);
            if is_stuck || self.is_wanted_after_all(manifest, cell) {
                // This node may have yet to hear that the need has ended, or of a better mark.
                return if self.cx.sync.is_level() { Fate::Rescued } else { Fate::Held };
            } else if may_be_held {
                return Fate::Held;
            } else if cell.swept && (!is_keeper || !self.is_sweeper()) {
                let waits = self.storage.releases.is_blind || self.is_fresh(stored);
                return match (waits, is_keeper) {
                    // A pin may be on its way behind the mark, and this may be the last copy.
                    (false, _) if self.cx.sync.is_hearing_out() => Fate::Early,
                    (false, _) => Fate::Deleted,
                    (true, true) => Fate::Reclaimable(Class::Announced),
                    (true, false) => Fate::Held,
                };
            }
        } else if may_be_held || self.is_held(manifest, &Hold::OF_THE_DATA) {
            return Fate::Held;
        } else if !self.storage.releases.was_stored(stored) {
            // A mark would say for good that this node's disk has had it.
            return Fate::Early;
        }
        Fate::Reclaimable(if self.is_fresh(stored) {
            Class::Announced
        } else if !cell.released && self.is_undrained(stored, cell) {
            Class::Undrained
        } else {
            // What ended a hold may have overtaken another, so the pack then waits its turn anew.
            let last_held = self.end_of_hold(pack).unwrap_or(0);
            // A mark can get here before its release.
            Class::Done(rank.unwrap_or(u32::MAX).max(last_held))
        })
    }

    /// The rank at which the pack's last hold ended, given that it has.
    fn end_of_hold(&self, pack: PackId) -> Option<u32> {
        let releases = &self.storage.releases;
        let rank = *releases.last_held.get(&pack)?;
        Some(if rank == STILL_HELD { releases.known.next_rank() } else { rank })
    }

    /// Whether a rover may keep this raw data too. A retracted token can hide that of the rover which
    /// has just handed it over, until that hears of it and takes another.
    fn is_undrained(&self, stored: &Stored, cell: &PackCell) -> bool {
        let is_hidden = |token: &CopyToken| token.retracted && !self.cx.is_retired(token.node);
        has_raw(&stored.manifest)
            && (cell.keepers().any(|keeper| is_rover(self.cx, keeper))
                || cell.top.iter().any(is_hidden)
                    && stored.waited(self.cx.now) < self.cx.fleet.silence)
    }

    /// Rovers leave it to the landers and archives where they can, so that few nodes begin sweeps.
    pub(super) fn is_sweeper(&self) -> bool {
        !is_rover(self.cx, self.cx.me) || self.storage.custody.highest_role() == Role::Rover
    }

    /// Whether clients still have time to read a result in it, and have not released it here.
    fn is_fresh(&self, stored: &Stored) -> bool {
        stored.announced.is_some_and(|at| self.cx.now < at + TIME_TO_READ)
            && !self.storage.releases.was_given_here(self.cx, &stored.manifest)
    }

    fn file_reclaimable(&mut self, manifest: &Manifest, class: Class) {
        let pack = manifest.id;
        let Some(cell) = self.cx.ledger.pack(pack).cloned() else { return };
        let earlier = self.storage.releases.reclaimable.get(pack).map(|entry| entry.ticket);
        let mut ticket = earlier.flatten();
        if ticket.is_none() && (self.is_sweeper() || cell.is_unswept()) {
            ticket = Some(self.storage.tickets.issue(pack, &mut self.cx.sync.sweeps));
        }
        let entry = Entry {
            class,
            bytes: self.cx.full_size(manifest.size()),
            ticket,
            // The two tokens stay with a marked pack, as the acknowledgments on which rovers delete.
            awaits_only_sweeps: matches!(class, Class::Done(_)) && (cell.released || cell.saved()),
        };
        self.storage.releases.reclaimable.insert(pack, entry);
        self.storage.custody.thirds.note(self.cx, pack, Some(&cell), true);
        if let Some(rank) = self.end_of_hold(pack) {
            self.set_last_held(pack, rank);
        }
        self.note_revivable_tasks(manifest);
        if class == Class::Announced {
            self.storage.releases.judge_later(pack);
        }
        if self.storage.is_written_off(self.cx, pack, &cell) {
            self.storage.custody.outbound.remove(&pack);
            self.storage.repairs.cancel(pack);
            self.storage.stowing.write_off(pack);
        }
        if earlier.is_none() && !self.storage.is_roomy(self.cx) {
            self.cx.pace.status_wanted = true;
        }
    }

    /// Makes the pack an ordinary one again, with whatever repair that calls for.
    fn withdraw(&mut self, pack: PackId) {
        self.storage.tickets.void(pack);
        if !self.storage.releases.reclaimable.remove(pack) {
            return;
        }
        match self.storage.shelf.in_memory(pack) {
            Some(_) => self.review_pack(pack, false),
            None => self.sort_stowed([pack]),
        }
    }

    /// The next pack that the sweeps have let go.
    pub(super) fn next_swept(&self) -> Option<PackId> {
        let (ticket, pack) = self.storage.releases.reclaimable.next_due()?;
        (self.cx.sync.sweeps.has_passed(ticket) && !self.storage.releases.is_blind).then_some(pack)
    }

    /// Deletes that pack, unless the sweeps have brought a hold.
    pub(super) fn delete_swept(&mut self, pack: PackId) {
        if !self.judge(pack) && self.next_swept() == Some(pack) {
            self.delete_released(pack, true);
        }
    }

    /// Deletes reclaimable packs up to this class, for their room.
    pub(super) fn reclaim_while(&mut self, last: Class, pressed: impl Fn(&Self) -> bool) {
        self.review_definitions();
        while pressed(self) && !self.storage.releases.is_blind {
            let first = self.storage.releases.reclaimable.packs().next();
            let Some((class, pack)) = first.filter(|&(class, _)| class <= last) else { return };
            match self.fate(pack) {
                Fate::Reclaimable(now) if now <= last && (now == class || class == last) => {
                    self.delete_released(pack, false)
                }
                Fate::Reclaimable(_) | Fate::Deleted => _ = self.judge(pack),
                // Whoever asked for room may count on the packs that are held, so a rescue must wait.
                _ => {
                    self.withdraw(pack);
                    self.storage.releases.judge_soon(pack);
                }
            }
        }
    }

    /// Deletes this pack out of its turn, if it is still reclaimable.
    pub(super) fn reclaim(&mut self, pack: PackId) {
        self.review_definitions();
        if !self.storage.releases.is_blind
            && matches!(self.fate(pack), Fate::Reclaimable(class) if class <= Class::Undrained)
        {
            self.delete_released(pack, false);
        }
    }

    /// Those of the [marked copies](Storage::marked_copies) that nothing is known to need.
    pub(super) fn unwanted_marked_copies(&self) -> impl Iterator<Item = (PackId, u64)> {
        self.storage.marked_copies(self.cx).filter(|&(pack, _)| {
            let found = self.storage.shelf.get(pack).zip(self.cx.ledger.pack(pack));
            !self.slots.reads(pack)
                && found.is_some_and(|(it, cell)| !self.is_wanted_after_all(&it.manifest, cell))
        })
    }

    pub(super) fn delete_marked_copies_while(&mut self, pressed: impl Fn(&Self) -> bool) {
        while pressed(self)
            && let Some((pack, _)) = { self.unwanted_marked_copies().next() }
        {
            self.delete_released(pack, false);
        }
    }

    /// The only place where the last copies of a pack are deleted.
    fn delete_released(&mut self, pack: PackId, is_swept: bool) {
        let stored = self.storage.shelf.get(pack).expect("it was judged just now");
        let (manifest, me) = (stored.manifest.clone(), self.cx.me);
        let cell = self.cx.ledger.pack(pack).expect("it was judged just now").clone();
        let is_raw = has_raw(&manifest);
        assert!(!stored.open && !self.slots.reads(pack), "pack {pack} is in use");
        assert!(
            cell.released || self.storage.releases.rank_of_pack(self.cx, &manifest).is_some(),
            "pack {pack} is not released"
        );
        assert!(
            !is_raw || !is_rover(self.cx, me) || cell.was_acknowledged_to(me),
            "pack {pack} is not acknowledged"
        );
        if !cell.released {
            // A mark would leave the rover one acknowledgment short for good.
            let is_undrained = self.is_undrained(stored, &cell);
            let fact =
                if is_undrained { cell.drop_for_room(me) } else { Some(cell.release(is_swept)) };
            self.cx.ledger.add_to_pack(pack, fact.expect("only a keeper deletes an unmarked pack"));
        }
        if !is_swept && self.has_yet_to_announce(&manifest) {
            // A retry may yet have a cancelled result accepted.
            self.cx.ledger.add_to_pack(pack, cell.report(me, Arrived::Lost));
        }
        self.storage.tickets.forget(pack);
        self.unshelve(pack);
    }

    /// Whether taking in this pack would only move released raw data about. A lander that dropped
    /// one undrained pack for another would be offered the first again, and so on for ever.
    pub(super) fn would_churn(&self, manifest: &Manifest) -> bool {
        let Some(cell) = self.cx.ledger.pack(manifest.id) else { return false };
        let is_worthless = || {
            has_raw(manifest)
                && self.storage.releases.rank_of_pack(self.cx, manifest).is_some()
                && !self.is_held(manifest, &Hold::OF_THE_DATA)
        };
        if is_rover(self.cx, self.cx.me) {
            // What a full lander has dropped gets a second rover only if that is half empty.
            let room = || self.storage.room_for(self.cx, Tenant::Guest);
            return cell.was_dropped()
                && room() < self.storage.capacity(self.cx) / 2
                && is_worthless();
        }
        let Bytes { done, undrained, .. } = self.storage.reclaimable();
        // What is kept free on a small file system would be cleared again.
        let capacity = self.storage.capacity(self.cx) - self.storage.fetch_margin(self.cx);
        let to_be_had = capacity + self.storage.custody.spare_bytes + done;
        let mut lacking = self
            .taken_bytes()
            .saturating_add(self.cx.full_size(manifest.size()))
            .saturating_sub(to_be_had);
        if lacking == 0 || undrained == 0 || !is_worthless() {
            return false;
        }
        // A second lander's copy lets the pack go. Of two that would swap packs, one gives way.
        if cell.keepers().any(|it| it != self.cx.me && !is_rover(self.cx, it)) {
            for bytes in self.storage.releases.reclaimable.undrained_before(manifest.id) {
                lacking = lacking.saturating_sub(bytes);
                if lacking == 0 {
                    return false;
                }
            }
        }
        true
    }
}

pub(super) fn is_rover(cx: &Context, node: NodeId) -> bool {
    cx.fleet.contains(node) && cx.fleet.role(node) == Role::Rover
}

fn has_raw(pack: &Manifest) -> bool {
    pack.items.iter().any(Item::is_raw)
}
