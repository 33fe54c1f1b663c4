//! The sending end of transfers: which packs each peer gets, and in what order.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::sweeps::Sweeps;
use super::waybills::{Holders, Waybills};
use crate::fleet::Role;
use crate::ids::{NodeId, PackId};
use crate::ledger::copies::PackCell;
use crate::node::Node;
use crate::node::addressees::Nodes;
use crate::node::peers::Peer;
use crate::node::sharing::Promises;
use crate::node::shelf::Stored;
use crate::pack::{Item, Label, Lineage, Manifest};
use crate::plan::DEFAULT_PRIORITY;
use crate::policy::{Cargo, Carry, Link, Links, Stake, View};
use crate::time::{Millis, SECOND};
use crate::wire::{Message, Outcome};

/// A transfer is left to one peer for this many times as long as another would need for it, and a
/// second more. So a frozen or slow peer delays nothing by more than a small factor.
const PATIENCE: u64 = 4;

/// What a node's couriers share.
#[derive(Debug, Default)]
pub struct Shipping {
    withheld: Withheld,
    pub(super) waybills: Waybills,
    sweeps: Sweeps,
    /// The packs to think again about at the next dispatch.
    changed: Vec<PackId>,
    renewed_at: Millis,
}

/// The packs that are kept from some peer because another is about to have them, each with when
/// that peer's patience ends.
#[derive(Debug, Default)]
struct Withheld {
    until: BTreeMap<PackId, Millis>,
}

impl Withheld {
    fn add(&mut self, pack: PackId, until: Millis) {
        self.until.entry(pack).and_modify(|first| *first = until.min(*first)).or_insert(until);
    }

    fn take_due(&mut self, now: Millis) -> Vec<PackId> {
        self.until.extract_if(.., |_, until| *until <= now).map(|(pack, _)| pack).collect()
    }

    fn next_due(&self) -> Millis {
        self.until.values().copied().min().unwrap_or(Millis::MAX)
    }
}

/// What is to become of one pack on one link.
#[derive(Default)]
struct Verdict {
    carry: Option<Carry>,
    /// It counted on another peer, which has until then.
    holds_until: Option<Millis>,
}

impl Links for Node {
    fn link(&self, peer: NodeId) -> Option<Link> {
        let Peer { courier, since, .. } = self.peers.get(&peer)?;
        Some(Link {
            bytes_per_s: courier.window.bytes_per_s(),
            left: self.contacts.links.likely_left(peer, self.now - since, self.mission_time()),
            queued_bytes: courier.window.queued_bytes(),
        })
    }

    fn usual_contact_bytes(&self) -> Option<u64> {
        self.contacts.links.usual_bytes()
    }

    fn forecast_share(&self) -> f64 {
        self.contacts.links.forecast_share()
    }

    fn awaited_bytes(&self) -> u64 {
        let awaited_bytes = |pack: PackId| {
            let (stored, cell) = (self.shelf.in_memory(pack)?, self.ledger.pack(pack)?);
            let Label { to, due, .. } = &stored.manifest.label;
            let is_awaited = to.iter().any(|&to| cell.awaited_by(to));
            (is_awaited && *due > Some(self.mission_time())).then_some(stored.usage.bytes)
        };
        self.shipping.sweeps.pressing().filter_map(awaited_bytes).sum()
    }
}

impl Node {
    pub(in crate::node) fn reconsider(&mut self, pack: PackId) {
        self.shipping.changed.push(pack);
    }

    /// No peer can have a pack that has only just been sealed.
    pub(in crate::node) fn note_new_pack(&mut self, pack: PackId) {
        self.peers.values_mut().for_each(|peer| peer.courier.lacks(pack));
    }

    pub(in crate::node) fn note_sender(&mut self, from: NodeId, pack: PackId) {
        self.peers.entry(from).and_modify(|peer| peer.courier.has(pack));
    }

    /// Has the inputs of the work that is promised to a peer considered for it.
    pub(in crate::node) fn consider_promised(&mut self, to: NodeId) {
        if let (Some(peer), Some(promises)) = (self.peers.get_mut(&to), self.promises.get(&to)) {
            promises.packs().for_each(|pack| peer.courier.consider(pack));
        }
    }

    /// Tells each courier of the changed packs that may concern its peer.
    fn pass_on_changes(&mut self, newly_wanted: Vec<PackId>) {
        let mut packs = newly_wanted;
        packs.iter().for_each(|&pack| self.shipping.waybills.forget_readers(pack));
        packs.append(&mut self.shipping.changed);
        packs.extend(self.shipping.withheld.take_due(self.now));
        packs.sort_unstable();
        packs.dedup();
        let role = self.spec().role;
        for pack in packs {
            let is_pressing = self.is_pressing(pack);
            self.shipping.sweeps.set_pressing(pack, is_pressing);
            let concerns_all = is_pressing
                || self.custody.popular.contains(&pack)
                || !self.requests.wanters(pack).is_empty();
            for (&id, peer) in &mut self.peers {
                if concerns_all || self.fleet.role(id) >= role {
                    peer.courier.consider(pack);
                }
            }
        }
    }

    pub(in crate::node) fn dispatch(&mut self, newly_wanted: Vec<PackId>) {
        self.pass_on_changes(newly_wanted);
        // What only one peer need have goes to the first, so those that are likely to be quick lead.
        let place = |(&id, Peer { courier, .. }): (&NodeId, &Peer)| {
            let is_stalled = courier.quiet_for(self.now) > self.patience(id, 0);
            (is_stalled, Reverse((self.fleet.role(id), courier.window.bytes_per_s())), id)
        };
        let ready = self.peers.iter().filter(|(_, it)| it.load.is_some() && it.courier.has_work());
        let mut ready: Vec<_> = ready.map(place).collect();
        ready.sort_unstable();
        for (.., peer) in ready {
            loop {
                self.offer(peer);
                // Token state goes first, and tells the peer of any pack that was released.
                if self.sync.has_told(peer) {
                    self.consign(peer);
                }
                if !self.peers[&peer].courier.wants_backlog() {
                    break;
                }
            }
        }
        self.is_due(self.shipping.withheld.next_due());
    }

    /// How long these bytes are left to another peer before `peer` is turned to.
    pub(in crate::node) fn patience(&self, peer: NodeId, bytes: u64) -> Millis {
        let Some(Peer { courier, .. }) = self.peers.get(&peer) else { return Millis::MAX };
        let window = &courier.window;
        // A pack can overtake a long queue, but should not be sent to one on that account.
        let bytes = bytes.saturating_add(window.queued_bytes().min(bytes.saturating_mul(2)));
        let sending = bytes.saturating_mul(SECOND) / window.bytes_per_s();
        let receipt =
            window.quickest_receipt().unwrap_or(0).min(self.contacts.links.receipt_time());
        sending.saturating_add(receipt).saturating_mul(PATIENCE).saturating_add(SECOND)
    }

    fn carry(&self, view: &View<'_>, to: NodeId, pack: PackId) -> Verdict {
        self.try_carry(view, to, pack).unwrap_or_default()
    }

    fn try_carry(&self, view: &View<'_>, to: NodeId, pack: PackId) -> Option<Verdict> {
        let peer = self.peers.get(&to).filter(|peer| peer.courier.is_open(pack))?;
        let cell = self.ledger.pack(pack).filter(|cell| !cell.kept_by(to))?;
        let stored = self.shelf.get(pack)?;
        let (bytes, is_pressing) = (stored.usage.bytes, self.shipping.sweeps.is_pressing(pack));
        let bound_for = if is_pressing { self.bound_for(&stored.manifest) } else { Nodes::new() };
        let label = &Label { to: bound_for.into_vec(), ..stored.manifest.label };
        let wanted_by = self.requests.wanters(pack);
        if peer.courier.is_too_large(bytes) && !label.to.contains(&to) && !wanted_by.contains(&to) {
            return None;
        }
        let end_of_patience = |since: Millis| {
            Some(since.saturating_add(self.patience(to, bytes))).filter(|&end| self.now < end)
        };
        let takers = self.peers.iter();
        let takers = takers.filter_map(|(&id, peer)| Some((id, peer.courier.window.since(pack)?)));
        let direct_until = self.goes_direct(pack, cell, &label.to).and_then(end_of_patience);
        let taken_until = takers.clone().map(|(_, since)| since).max().and_then(end_of_patience);
        // The destination gets the pack anyway, so a second copy on any other peer would be a third.
        let home_until = direct_until.filter(|_| !cell.saved() && !label.to.contains(&to));
        let leaving_until = taken_until.max(home_until);
        let direct_until = direct_until.filter(|_| self.contacts.well_connected);
        let mut holders = Holders::new();
        holders.extend(
            is_pressing.then(|| self.shipping.waybills.holders(pack)).into_iter().flatten(),
        );
        holders
            .extend(takers.filter(|&(_, since)| end_of_patience(since).is_some()).map(|it| it.0));
        let is_awaited = label.to.iter().any(|&node| cell.awaited_by(node));
        let is_live = is_awaited || !cell.saved();
        let results = if is_live { self.results_in(&stored.manifest) } else { Default::default() };
        let promised =
            self.promises.get(&to).and_then(|it| it.waiting_for(pack)).map(|(it, tasks)| Stake {
                node: to,
                due: it.due,
                priority: it.priority,
                tasks,
                work: 0,
            });
        let cargo = Cargo {
            pack,
            label,
            items: stored.manifest.items.len(),
            waited: self.now - stored.usage.arrived,
            bytes,
            cell,
            sound: self.suspects.is_sound(cell),
            repair: self.needs_repair(stored, cell),
            leaving: leaving_until.is_some(),
            lately_cached: peer.courier.lately_cached(pack),
            direct: direct_until.is_some(),
            bystander: self.is_bystander(to, &stored.manifest),
            wanted_by,
            popular: self.custody.popular.contains(&pack),
            promised,
            results: &results,
            readers: &self.readers_in(&stored.manifest),
            holders: &holders,
            link: self.link(to)?,
        };
        let carry = self.policy.borrow_mut().carry(view, to, peer.load.as_ref()?, &cargo);
        let carry = carry.filter(|carry| carry.custody || !peer.courier.known_to_have(pack));
        let holds_until = leaving_until.into_iter().chain(direct_until).min();
        Some(Verdict { carry, holds_until: holds_until.filter(|_| carry.is_none()) })
    }

    /// A keeper that was lost before its receipt came left no token here, so time counts too.
    fn needs_repair(&self, stored: &Stored, cell: &PackCell) -> bool {
        !self.suspects.is_sound(cell)
            && (cell.was_saved() || self.now - stored.usage.arrived > self.fleet.silence)
    }

    fn is_bystander(&self, peer: NodeId, manifest: &Manifest) -> bool {
        let Some(scope) = self.sync.scope_of(peer) else { return false };
        // A pack's results all go to the same nodes, so its first stands for the rest.
        manifest.items.first().and_then(Item::lineage).is_some_and(|Lineage { task, .. }| {
            let witnesses = self.ledger.header(task.plan).into_iter().flat_map(|h| &h.witnesses);
            let parties = self.addressees(manifest).into_iter().chain(witnesses.copied());
            scope.is_bystander(task.plan, parties.chain([manifest.id.start.node]))
        })
    }

    /// If every node that awaits the pack is linked and about to take it, gives when the slowest of
    /// them was last known to answer.
    fn goes_direct(&self, pack: PackId, cell: &PackCell, to: &[NodeId]) -> Option<Millis> {
        let answered = |node: &NodeId| {
            let Peer { courier, .. } = self.peers.get(node).filter(|peer| peer.load.is_some())?;
            let soon = courier.window.admits(u64::MAX) || courier.window.since(pack).is_some();
            (soon && !courier.has_declined(pack)).then(|| self.now - courier.quiet_for(self.now))
        };
        let awaiting = to.iter().filter(|&&to| to != self.me && cell.awaited_by(to));
        awaiting.map(answered).min().flatten()
    }

    /// Queues the packs that the peer should get, first asking about those that it may have.
    fn offer(&mut self, to: NodeId) {
        let Some(peer) = self.peers.get_mut(&to) else { return };
        let (mut packs, sweeps) = peer.courier.take_pending();
        if sweeps {
            packs.extend(self.shipping.sweeps.pressing().chain(self.custody.popular.clone()));
            packs.extend(
                self.requests
                    .wanted_packs()
                    .chain(self.promises.get(&to).into_iter().flat_map(Promises::packs)),
            );
            // Copies drain upwards, so a peer of a lower role takes none of the backlog.
            let takes_backlog = self.fleet.role(to) >= self.fleet.role(self.me);
            peer.courier.allow_backlog(if takes_backlog { self.custody.outbound.len() } else { 0 });
        }
        let count = peer.courier.take_backlog(sweeps);
        packs.extend(self.shipping.sweeps.backlog(to, &self.custody.outbound, count));
        if packs.is_empty() {
            return;
        }
        packs.sort_unstable();
        packs.dedup();
        let (view, mut ranked, mut withheld) = (self.view(), Vec::new(), Vec::new());
        for pack in packs {
            let Verdict { carry, holds_until } = self.carry(&view, to, pack);
            ranked.extend(carry.map(|carry| (carry.rank, pack)));
            withheld.extend(holds_until.map(|until| (pack, until)));
        }
        withheld.into_iter().for_each(|(pack, until)| self.shipping.withheld.add(pack, until));
        let Some(Peer { courier, .. }) = self.peers.get_mut(&to) else { return };
        // A rover takes a backlog only by exception, and the next sweep goes on from here.
        if count > 0 && ranked.is_empty() && self.fleet.role(to) == Role::Rover {
            courier.allow_backlog(0);
        }
        let unknown = courier.enqueue(ranked, self.now);
        if !unknown.is_empty() {
            self.send(to, Message::Offer(unknown));
        }
    }

    fn consign(&mut self, to: NodeId) {
        while let Some(pack) = self.peers.get_mut(&to).and_then(|peer| peer.courier.next()) {
            let Verdict { carry, holds_until } = self.carry(&self.view(), to, pack);
            holds_until.into_iter().for_each(|until| self.shipping.withheld.add(pack, until));
            let (Some(Carry { custody, rank }), Some(stored), Some(cell), Some(peer)) =
                (carry, self.shelf.get(pack), self.ledger.pack(pack), self.peers.get_mut(&to))
            else {
                continue;
            };
            let (manifest, cell) = (stored.manifest.clone(), PackCell::clone(cell));
            peer.courier.window.send(pack, stored.usage.bytes, rank, self.now);
            let mut holders = self.shipping.waybills.holders(pack).into_vec();
            holders.retain(|&node| !cell.kept_by(node));
            let repair = self.needs_repair(stored, &cell);
            self.send(to, Message::Consign { manifest, cell, custody, repair, rank, holders });
        }
    }

    pub(in crate::node) fn hear_of_holders(
        &mut self,
        pack: PackId,
        from: NodeId,
        others: &[NodeId],
    ) {
        for &node in others.iter().chain([&from]).filter(|&&node| self.fleet.contains(node)) {
            self.shipping.waybills.add_holder(pack, node);
        }
    }

    /// Has the couriers start over, on fresh knowledge of the packs.
    pub(in crate::node) fn renew_couriers(&mut self) {
        // A contact that began since the last time has had its sweep, and most end before the next.
        let last = std::mem::replace(&mut self.shipping.renewed_at, self.now);
        let lasting = self.peers.values_mut().filter(|peer| peer.since <= last);
        lasting.for_each(|peer| peer.courier.forget(self.now));
        self.shipping.sweeps.relax(|pack| self.custody.outbound.contains(&pack));
        let (outbound, incoming) = (&self.custody.outbound, &self.incoming);
        self.shipping
            .waybills
            .renew(|pack| outbound.contains(&pack) || incoming.contains_key(&pack));
    }

    /// Whether any peer may be one that the pack should not miss.
    fn is_pressing(&self, pack: PackId) -> bool {
        let (Some(stored), Some(cell)) = (self.shelf.in_memory(pack), self.ledger.pack(pack))
        else {
            return false;
        };
        let label = &stored.manifest.label;
        self.habits.flood
            || !self.suspects.is_secure(cell)
            || cell.kept_by(self.me) && self.is_crowded_out()
            || !label.is_results() && label.priority > DEFAULT_PRIORITY
            || self.bound_for(&stored.manifest).iter().any(|&node| cell.awaited_by(node))
    }

    pub(in crate::node) fn offer_answered(&mut self, from: NodeId, lacks: &[bool]) {
        let Some(Peer { courier, .. }) = self.peers.get_mut(&from) else { return };
        for (pack, &lacks) in courier.answered(lacks).into_iter().zip(lacks) {
            match lacks {
                true => self.shipping.waybills.remove_holder(pack, from),
                false => self.shipping.waybills.add_holder(pack, from),
            }
        }
    }

    /// Tells whether the peer now has the pack.
    pub(in crate::node) fn receipted(
        &mut self,
        from: NodeId,
        pack: PackId,
        outcome: Outcome,
    ) -> bool {
        let Some(Peer { courier, .. }) = self.peers.get_mut(&from) else { return false };
        if !courier.receipted(from, pack, &outcome, self.now) {
            return false;
        }
        courier
            .window
            .quickest_receipt()
            .into_iter()
            .for_each(|it| self.contacts.links.time_receipt(it));
        // Other peers may have been passed over for this one.
        if self.shipping.withheld.until.remove(&pack).is_some() || !courier.known_to_have(pack) {
            self.reconsider(pack);
        }
        let Outcome::Stored { cell, .. } = outcome else { return false };
        self.shipping.waybills.add_holder(pack, from);
        self.ledger.add_to_pack(pack, cell);
        true
    }
}
