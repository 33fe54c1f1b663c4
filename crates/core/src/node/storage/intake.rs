//! The receiving end of a transfer.

use super::StorageMut;
use super::packing::PACK_ITEMS;
use super::room::Tenant;
use crate::ids::{NodeId, PackId};
use crate::io::{Effect, Write};
use crate::ledger::copies::{Arrived, PackCell};
use crate::ledger::task::Marks;
use crate::node::signals::{Signal, TooLarge};
use crate::pack::{Lineage, Manifest, SharedManifest};
use crate::policy::Carry;
use crate::record::{Record, RecordKey};
use crate::time::Millis;
use crate::wire::{Holding, Message, Outcome};

/// A pack that has room set aside, and of which a part may be stored.
#[derive(Debug)]
pub struct Incoming {
    pub manifest: SharedManifest,
    /// At full scale.
    pub bytes: u64,
    /// The part of those that has yet to come.
    pub(super) to_come: u64,
    /// The same, if no room has been cleared for it, and otherwise 0.
    pub(super) promised: u64,
    /// What sessions have brought. The spool may have the same bytes again.
    pub(super) fetched: u64,
    /// Once that has been deleted for the spool's sake: when it last was, or last grew.
    pub(super) last_fetched: Option<Millis>,
    /// How much more than `bytes` the two take together.
    pub(super) surplus: u64,
    /// The peer that it is being fetched from right now.
    pub from: Option<NodeId>,
    custody: bool,
    /// It can be deleted as soon as it is here.
    pub is_cache: bool,
    pub(super) is_passing: bool,
    /// It will not make way for raw data.
    pub(super) stays: bool,
    /// It has results, or is for this node itself.
    pub(super) is_urgent: bool,
    /// When the fetch began, or when the last one ended.
    pub(super) since: Millis,
    /// The peer that takes the fetch over, once the driver has stopped it.
    pub(super) next: Option<Source>,
    /// Its room is taken, and its bytes go as soon as the driver has stopped the fetch.
    pub(super) is_abandoned: bool,
}

impl Incoming {
    fn idle(manifest: SharedManifest, bytes: u64) -> Self {
        let (from, custody, is_cache, is_urgent, since, next, is_abandoned) = Default::default();
        Self {
            manifest,
            bytes,
            to_come: bytes,
            promised: 0,
            fetched: 0,
            last_fetched: None,
            surplus: 0,
            from,
            custody,
            is_cache,
            is_passing: false,
            stays: false,
            is_urgent,
            since,
            next,
            is_abandoned,
        }
    }
}

/// A peer that has consigned a pack, and its terms.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    pub peer: NodeId,
    pub custody: bool,
    pub repair: bool,
    pub rank: u64,
    /// Its bytes come unasked, and [wait](super::spool) until all are here.
    pub by_letter: bool,
}

impl StorageMut<'_> {
    pub fn answer_offer(&mut self, peer: NodeId, packs: &[PackId]) {
        let holding = |pack| match self.storage.shelf.has(pack) {
            true => Holding::Whole,
            false if self.storage.incoming.contains_key(&pack) => Holding::Manifest,
            false => self.storage.piecing.holding(pack),
        };
        self.cx.send(peer, Message::Lacks(packs.iter().copied().map(holding).collect()));
    }

    pub(super) fn manifest_at_hand(&self, pack: PackId) -> Option<SharedManifest> {
        let stored = self.storage.shelf.get(pack).map(|stored| &stored.manifest);
        stored.or_else(|| Some(&self.storage.incoming.get(&pack)?.manifest)).cloned()
    }

    /// Takes up a consignment that came without its manifest.
    pub fn entrusted(&mut self, source: Source, pack: PackId, cell: PackCell) {
        match self.manifest_at_hand(pack).or_else(|| self.join_pieces(pack)) {
            Some(manifest) => self.consigned(source, manifest, cell),
            // It has been deleted since, and the peer will ask about it again.
            None => self.cx.send(source.peer, Message::Receipt { pack, outcome: Outcome::NotNow }),
        }
    }

    pub fn consigned(&mut self, source: Source, manifest: SharedManifest, cell: PackCell) {
        self.cx.ledger.add_to_pack(manifest.id, cell);
        self.take_up(source, manifest);
    }

    pub(super) fn take_up(&mut self, source: Source, manifest: SharedManifest) {
        let pack = manifest.id;
        if let Some(outcome) = self.admit(source, manifest).filter(|_| !source.by_letter) {
            self.cx.send(source.peer, Message::Receipt { pack, outcome });
        }
    }

    /// Gives the outcome, unless the pack's bytes are now awaited.
    pub(super) fn admit(&mut self, source: Source, manifest: SharedManifest) -> Option<Outcome> {
        let (Source { peer, custody, repair, rank, by_letter }, pack) = (source, manifest.id);
        let custody = custody && !self.would_crowd_instrument(&manifest);
        if self.storage.shelf.stowed.has(pack) && self.storage.repairs.is_crowded(&self.cx.limits) {
            // Peers that repair the same loss in another order must not wake more than its share.
            return Some(Outcome::NotNow);
        } else if self.storage.shelf.has(pack) {
            self.review_pack(pack, custody);
            return Some(self.outcome_of(pack, false));
        }
        let busy = self.storage.incoming.get(&pack).is_some_and(|incoming| incoming.from.is_some());
        let well_formed = (1..=PACK_ITEMS).contains(&manifest.items.len());
        let released = self.cx.ledger.pack(pack).is_some_and(|cell| cell.released);
        if busy && !by_letter && self.take_over_fetch(source, pack) {
            return None;
        } else if busy || released || !well_formed {
            return Some(self.outcome_of(pack, false));
        } else if self.would_churn(&manifest)
            || Carry::is_idle(rank)
                && self.cx.full_size(manifest.size()) > self.storage.room_for_thirds(self.cx)
        {
            return Some(Outcome::NotNow);
        }
        let partial = self.storage.incoming.remove(pack);
        let bytes = self.cx.full_size(manifest.size());
        let room = |tenant| self.storage.room_for(self.cx, tenant);
        let tenant = match self.tenant(&manifest, custody) {
            Tenant::Guest if self.shares_reserve_with(peer) => Tenant::Overflow,
            Tenant::Guest => {
                let kept = if repair { Tenant::Repair } else { Tenant::Guest };
                let passage = (bytes > room(kept)).then(|| self.passage_for(&manifest, repair));
                passage.flatten().unwrap_or(kept)
            }
            it @ Tenant::GuestResult if repair && room(Tenant::Repair) > room(it) => Tenant::Repair,
            tenant => tenant,
        };
        let is_urgent = tenant.is_own() || manifest.label.is_results();
        if by_letter && partial.is_none() && self.would_crowd_spool(&manifest, tenant)
            || !is_urgent && tenant == Tenant::Cache && self.would_displace_transit(bytes)
        {
            self.storage.incoming.extend(partial);
            return Some(Outcome::NotNow);
        } else if self.must_queue(bytes, tenant, is_urgent) {
            self.storage.incoming.extend(partial);
            return self.enqueue(source, manifest, is_urgent);
        }
        let may_promise = self.storage.reclaimable_bytes() > 0;
        let to_come = partial.as_ref().map_or(bytes, |it| it.to_come);
        let promised = if may_promise { to_come } else { 0 };
        let has_a_turn = tenant.is_own() && self.is_bound_here(&manifest);
        let (stays, is_results) =
            (custody || !self.could_make_way(pack), manifest.label.is_results());
        let to_keep = self.storage.room_to_keep(self.cx, tenant, is_results);
        // What this node asks for is its second copy if it has no other, and so takes a guest's room.
        let cannot_keep = tenant == Tenant::Asked && stays && bytes > to_keep;
        let is_passing = matches!(tenant, Tenant::Passing | Tenant::Requested)
            || cannot_keep
                && !is_results
                && self.passage_for(&manifest, false).is_some_and(|it| bytes <= room(it));
        let cannot_stay = cannot_keep && !is_passing;
        let room = match has_a_turn && !self.storage.loans.is_lent(pack) {
            _ if cannot_stay => self.note_shortage(bytes, tenant, Err(to_keep)),
            true => self.make_room_to_announce(bytes, tenant),
            false if self.would_crowd_repairs(pack, bytes, tenant) => Err(0),
            false if may_promise && self.fit_over_released(bytes, tenant) => Ok(()),
            false if self.is_unsaved_guest(pack, tenant) => self.make_room_to_save(bytes, tenant),
            false => self.make_room(bytes, tenant),
        };
        if let Err(free_bytes) = room {
            if !tenant.is_own() && self.is_requested(&manifest) {
                self.note_blockage(bytes, free_bytes);
            }
            if has_a_turn {
                self.keep_waiting(source, manifest.clone());
            }
            self.storage.incoming.extend(partial);
            for name in self.wanted_names(&manifest).collect::<Vec<_>>() {
                self.cx
                    .signal(Signal::TurnedAway(name, TooLarge { pack, bytes, offered_by: peer }));
            }
            // The room that this node tells of will not change, so only a pack that is put off comes again soon.
            let is_soon = tenant == Tenant::Asked && !cannot_stay && self.fits_soon(bytes);
            if is_soon {
                // Asked for all at once, such inputs would only drive each other out.
                self.cx.signal(Signal::Displaced(manifest));
            }
            // Nor does it change when the pack is saved elsewhere, or when copies here lose their tokens.
            let fits_if_saved = cannot_stay && bytes <= self.storage.room_for_fetches(self.cx);
            return Some(if is_soon || fits_if_saved { Outcome::NotNow } else { Outcome::NoRoom });
        }
        if partial.is_none() {
            if stays && is_results {
                self.storage.note_output(self.cx, bytes);
            } else if stays && tenant == Tenant::Asked && !is_passing {
                self.storage.note_input(self.cx, bytes);
            }
            self.cx.write(Write::Put(Record::Partial(manifest.clone())));
        }
        if !by_letter {
            self.cx.effect(Effect::Fetch(peer, manifest.clone(), rank));
        }
        let (from, is_cache) = ((!by_letter).then_some(peer), tenant == Tenant::Cache);
        let (fetched, last_fetched, surplus) =
            partial.map_or((0, None, 0), |it| (it.fetched, it.last_fetched, it.surplus));
        let idle = Incoming { fetched, last_fetched, surplus, ..Incoming::idle(manifest, bytes) };
        let incoming = Incoming {
            to_come,
            promised,
            from,
            custody: custody && !is_passing,
            is_cache,
            is_passing,
            stays,
            is_urgent,
            since: self.cx.now,
            ..idle
        };
        self.storage.incoming.extend([incoming]);
        self.book_both_ways(pack);
        None
    }

    /// Whether raw data could displace a copy here that has no token.
    fn could_make_way(&self, pack: PackId) -> bool {
        self.cx.ledger.pack(pack).is_some_and(|cell| self.cx.suspects.lets_go(cell, self.cx.me))
    }

    fn is_unsaved_guest(&self, pack: PackId, tenant: Tenant) -> bool {
        use Tenant::{Guest, GuestResult, Overflow, Passing, Requested};
        matches!(tenant, Guest | GuestResult | Overflow | Passing | Requested)
            && !self.cx.ledger.pack(pack).is_some_and(|cell| self.cx.is_saved(cell))
    }

    /// Stops a fetch that has taken far longer than `source` would need. Tells whether it did.
    fn take_over_fetch(&mut self, source: Source, pack: PackId) -> bool {
        let Incoming { from, bytes, since, next, .. } = self.storage.incoming[&pack];
        let is_slow = self.cx.now - since > self.neighbours.patience(source.peer, bytes);
        let Some(from) = from.filter(|&from| is_slow && next.is_none() && from != source.peer)
        else {
            return false;
        };
        self.storage.incoming.update(pack, |incoming| incoming.next = Some(source));
        self.cx.effect(Effect::StopFetch(from, pack));
        true
    }

    /// A token makes a copy that this node has, or asked for, impossible to delete. The peer judged
    /// by the room that it last heard of, which other peers may have filled since.
    fn would_crowd_instrument(&self, manifest: &Manifest) -> bool {
        let is_own_copy =
            self.storage.shelf.has(manifest.id) || self.tenant(manifest, true).is_own();
        let room = || match manifest.label.due {
            None => self.storage.room_for(self.cx, Tenant::Guest),
            Some(_) => self.storage.room_to_keep(self.cx, Tenant::GuestResult, true),
        };
        is_own_copy && self.cx.full_size(manifest.size()) > room()
    }

    fn shares_reserve_with(&self, peer: NodeId) -> bool {
        let load = self.neighbours.peers.get(&peer).and_then(|peer| peer.load.as_ref());
        let room = self.storage.room_for(self.cx, Tenant::Instrument);
        load.is_some_and(|load| load.overflows_to(&self.cx.fleet, self.storage.runway(), room))
    }

    /// Whether it is only running tasks, and fetches under way, that leave no room for another fetch.
    fn fits_soon(&self, bytes: u64) -> bool {
        let spares = self.storage.shelf.packs().filter(|stored| stored.spare);
        let read = spares.filter(|stored| self.slots.reads(stored.manifest.id));
        let read: u64 = read.map(|stored| stored.usage.bytes).sum();
        let arriving = self.storage.incoming.values().filter(|it| it.from.is_some() && !it.custody);
        let arriving: u64 = arriving.map(|it| it.bytes).sum();
        read + arriving > 0
            && bytes <= self.storage.room_for_fetches(self.cx) + arriving
            && bytes <= self.freeable_bytes(Tenant::Asked) + read + arriving
    }

    /// Whether a guest that has lost no copy would take the room of those that this node has lost.
    fn would_crowd_repairs(&self, pack: PackId, bytes: u64, tenant: Tenant) -> bool {
        let held = self.storage.room_held_for_repairs(self.cx, self.neighbours);
        held > 0
            && matches!(
                tenant,
                Tenant::Guest | Tenant::GuestResult | Tenant::Repair | Tenant::Overflow
            )
            && !self.cx.ledger.pack(pack).is_some_and(|cell| cell.was_saved() && !cell.saved())
            && bytes.saturating_add(held) > self.storage.room_for(self.cx, tenant)
    }

    /// Whether these results were here before, and wait for nothing that this node could do with them.
    /// Until they are accepted, they would only push out others that are in the same case.
    fn can_wait_elsewhere(&self, manifest: &Manifest) -> bool {
        let waits_for_votes = |&Lineage { task, run, .. }: &Lineage| {
            let Some(known) = self.plans.plan_of(task) else { return true };
            let cell = self.cx.ledger.task(task);
            // It is the homes that compare runs, and check what they were built on.
            if !known.header.homes.contains(&self.cx.me) {
                return cell.is_none_or(|cell| !cell.closed);
            }
            let cell = cell.filter(|cell| !known.plan.block(task.index).verify && !cell.flagged());
            cell.is_some_and(|cell| cell.marked(run, Marks::GROUNDED))
        };
        self.cx
            .ledger
            .pack(manifest.id)
            .is_some_and(|c| c.arrival(self.cx.me) == Some(Arrived::Lost))
            && manifest.items.iter().all(|item| item.lineage().is_some_and(waits_for_votes))
    }

    fn tenant(&self, manifest: &Manifest, custody: bool) -> Tenant {
        let cell = self.cx.ledger.pack(manifest.id);
        let sound = cell.is_some_and(|cell| self.cx.suspects.is_sound(cell));
        // Results that were here and gave up their room would only push out others in turn.
        let has_been_here = cell.is_some_and(|it| it.arrival(self.cx.me) == Some(Arrived::Evicted));
        if self.is_bound_here(manifest) && !has_been_here && !self.can_wait_elsewhere(manifest) {
            Tenant::Output
        } else if self.storage.loans.is_lent(manifest.id)
            || self.wanted_names(manifest).next().is_some()
        {
            Tenant::Asked
        } else if sound && !custody {
            Tenant::Cache
        } else if manifest.label.is_results() {
            Tenant::GuestResult
        } else {
            Tenant::Guest
        }
    }

    pub fn fetched(&mut self, manifest: SharedManifest) {
        let pack = manifest.id;
        self.arriving(pack, 0);
        if self.storage.incoming.get(&pack).is_some_and(|incoming| incoming.is_abandoned) {
            return self.drop_partial(pack);
        }
        let Some(Incoming { from, custody, next, is_passing, .. }) =
            self.storage.incoming.remove(pack)
        else {
            return;
        };
        if is_passing {
            self.storage.custody.passage.insert(pack, self.cx.full_size(manifest.size()));
        }
        self.cx.write(Write::Delete(RecordKey::Partial(pack)));
        self.cx.write(Write::Put(Record::Pack(manifest.clone())));
        if let Some(peer) = from {
            self.cx.signal(Signal::PackFetched(peer, pack));
        }
        if !self.tenant(&manifest, custody).is_own() {
            self.note_relayed(&manifest);
        }
        self.storage.repairs.losses.note_arrival(pack, self.cx.full_size(manifest.size()));
        self.shelve(manifest.clone(), custody);
        if let Some(peer) = from.filter(|&peer| peer != self.cx.me) {
            self.send_outcome(peer, pack, true);
        }
        if let Some(source) = next {
            self.take_up(source, manifest.clone());
        }
    }

    pub fn fetch_failed(&mut self, peer: NodeId, pack: PackId) {
        if let Some(incoming) = self.storage.incoming.get(&pack).filter(|i| i.from == Some(peer)) {
            if incoming.is_abandoned {
                return self.drop_partial(pack);
            }
            let next = incoming.next.map(|source| (source, incoming.manifest.clone()));
            let idle = (None, None, self.cx.now);
            self.storage.incoming.update(pack, |it| (it.from, it.next, it.since) = idle);
            if self.neighbours.peers.contains_key(&peer) {
                self.send_receipt(peer, pack);
            }
            if let Some((source, manifest)) = next {
                self.take_up(source, manifest);
            }
        }
    }

    pub fn suspend_fetches(&mut self, peer: NodeId) {
        self.storage.queue.forget(peer);
        let mut cut = Vec::new();
        self.storage.incoming.update_all(|incoming| {
            incoming.next.take_if(|next| next.peer == peer);
            if incoming.from == Some(peer) {
                cut.push(incoming.manifest.id);
            }
        });
        for pack in cut {
            self.fetch_failed(peer, pack);
        }
    }

    pub fn resume_partial(&mut self, manifest: SharedManifest) {
        let bytes = self.cx.full_size(manifest.size());
        self.storage.incoming.extend([Incoming::idle(manifest, bytes)]);
    }
}
