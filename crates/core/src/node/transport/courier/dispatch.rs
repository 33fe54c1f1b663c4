//! The sending end of transfers: which packs each peer gets, and in what order.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::sweeps::Sweeps;
use super::waybills::{Holders, Waybills};
use crate::fleet::Role;
use crate::ids::{NodeId, PackId};
use crate::ledger::copies::PackCell;
use crate::node::access::TransportMut;
use crate::node::storage::{Nodes, Stored};
use crate::node::transport::mail::Past;
use crate::node::transport::peers::Peer;
use crate::node::work::Earmarks;
use crate::pack::{Item, Label, Lineage, Manifest};
use crate::plan::DEFAULT_PRIORITY;
use crate::policy::{Cargo, Carry, Links, Stake, View};
use crate::time::Millis;
use crate::wire::{Brief, Holding, Message, Outcome};

/// No other peer has room for a second copy that has not been made in this share of the `silence`.
const ONE_COPY_SHARE: u64 = 24;

/// A result that is still here after this share of the `silence` is part of a jam.
const JAM_SHARE: u64 = 48;
/// A sample of the packs that are passed over is this share of a lot of the backlog.
const SAMPLE_SHARE: usize = 4;

/// Added to the rank of a pack that is in the post already, so that only idle time repeats it.
const REPEAT_RANK: u64 = 1 << 63;

/// What a node's couriers share.
#[derive(Debug, Default)]
pub struct Shipping {
    withheld: Withheld,
    pub(super) waybills: Waybills,
    pub(super) sweeps: Sweeps,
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
struct Decision {
    carry: Option<Carry>,
    /// It counted on another peer, which has until then.
    holds_until: Option<Millis>,
    /// It is to go, and no answer to an offer could change that.
    is_sure: bool,
    /// It is of no use to the peer, and is likely to be of none at the next contact either.
    may_pass_over: bool,
}

/// What is to become of several.
#[derive(Default)]
struct Decisions {
    ranked: Vec<(u64, PackId)>,
    withheld: Vec<(PackId, Millis)>,
    to_pass_over: Vec<PackId>,
    /// One that was passed over is now sure to go.
    has_surprise: bool,
}

impl TransportMut<'_> {
    pub fn reconsider(&mut self, pack: PackId) {
        self.transport.shipping.changed.push(pack);
    }

    /// The contact ended while the pack was on its way.
    pub fn note_cut(&mut self, to: NodeId, pack: PackId) {
        self.transport.shipping.sweeps.note_cut(to, pack);
        self.reconsider(pack);
    }

    /// No peer can have a pack that has only just been closed.
    pub fn note_new_pack(&mut self, pack: PackId) {
        self.transport.peers.values_mut().for_each(|peer| peer.courier.lacks(pack));
    }

    pub fn note_sender(&mut self, from: NodeId, pack: PackId) {
        self.transport.peers.entry(from).and_modify(|peer| peer.courier.has(pack));
    }

    /// Has the inputs of the work that is earmarked for a peer considered for it.
    pub fn consider_earmarked(&mut self, to: NodeId) {
        if let (Some(peer), Some(earmarks)) =
            (self.transport.peers.get_mut(&to), self.work.earmarks().get(&to))
        {
            earmarks.packs().for_each(|pack| peer.courier.consider(pack));
        }
    }

    /// Tells each courier of the changed packs that may concern its peer.
    fn pass_on_changes(&mut self, newly_wanted: Vec<PackId>) {
        let mut packs = newly_wanted;
        packs.iter().for_each(|&pack| self.transport.shipping.waybills.forget_readers(pack));
        packs.append(&mut self.transport.shipping.changed);
        packs.extend(self.transport.shipping.withheld.take_due(self.cx.now));
        packs.sort_unstable();
        packs.dedup();
        let role = self.cx.spec().role;
        for pack in packs {
            let is_pressing = self.is_pressing(pack);
            self.transport.shipping.sweeps.set_pressing(pack, is_pressing);
            let concerns_all = is_pressing
                || self.storage.custody().popular.contains(&pack)
                || !self.names.requests().wanters(pack).is_empty();
            for (&id, peer) in self.transport.receivers_mut() {
                if concerns_all || self.cx.fleet.role(id) >= role {
                    peer.courier.consider(pack);
                }
            }
        }
    }

    pub fn dispatch(&mut self, newly_wanted: Vec<PackId>) {
        self.pass_on_changes(newly_wanted);
        // What only one peer need have goes to the first, so those that are likely to be quick lead.
        let place = |(&id, Peer { courier, .. }): (&NodeId, &Peer)| {
            let is_stalled = courier.quiet_for(self.cx.now) > self.transport.patience(id, 0);
            (is_stalled, Reverse((self.cx.fleet.role(id), courier.window.bytes_per_s())), id)
        };
        let ready =
            self.transport.receivers().filter(|(_, it)| it.load.is_some() && it.courier.has_work());
        let mut ready: Vec<_> = ready.map(place).collect();
        ready.sort_unstable();
        for (.., peer) in ready {
            loop {
                self.offer(peer);
                // Token state goes first, and tells the peer of any pack that was released.
                if self.cx.sync.has_told(peer) {
                    self.consign(peer);
                }
                if !self.transport.receiver(peer).is_some_and(|it| it.courier.wants_backlog()) {
                    break;
                }
            }
        }
        self.cx.wake_at(self.transport.shipping.withheld.next_due());
    }

    fn carry(&self, view: &View<'_>, to: NodeId, pack: PackId) -> Decision {
        let mut decision = self.try_carry(view, to, pack).unwrap_or_default();
        if let Some(carry) = &mut decision.carry
            && self.transport.passes.contains_key(&to)
            && self.transport.correspondents.values().any(|it| it.shipments.is_in_the_post(pack))
        {
            carry.rank |= REPEAT_RANK;
        }
        decision
    }

    fn try_carry(&self, view: &View<'_>, to: NodeId, pack: PackId) -> Option<Decision> {
        let peer = self.transport.receiver(to).filter(|peer| peer.courier.is_open(pack))?;
        if self.transport.shipments_in_pass(to).is_some_and(|it| it.contains(pack)) {
            return None;
        }
        let cell = self.cx.ledger.pack(pack)?;
        if cell.kept_by(to) {
            return Some(Decision { may_pass_over: true, ..Decision::default() });
        }
        let stored = self.storage.shelf().get(pack)?;
        let (bytes, is_pressing) =
            (stored.usage.bytes, self.transport.shipping.sweeps.is_pressing(pack));
        let bound_for = if is_pressing {
            self.storage.bound_for(self.cx, &stored.manifest)
        } else {
            Nodes::new()
        };
        let label = &Label { to: bound_for.into_vec(), ..stored.manifest.label };
        let wanted_by = self.names.requests().wanters(pack);
        if peer.courier.is_too_large(bytes) && !label.to.contains(&to) && !wanted_by.contains(&to) {
            return None;
        }
        let end_of_patience = |since: Millis| {
            Some(since.saturating_add(self.transport.patience(to, bytes)))
                .filter(|&end| self.cx.now < end)
        };
        let takers = self.transport.peers.iter();
        let takers = takers.filter_map(|(&id, peer)| Some((id, peer.courier.window.since(pack)?)));
        let direct_until = self.goes_direct(pack, cell, &label.to).and_then(end_of_patience);
        let taken_until = takers.clone().map(|(_, since)| since).max().and_then(end_of_patience);
        // The destination gets the pack anyway, so a second copy on any other peer would be a third.
        let home_until = direct_until.filter(|_| !cell.saved() && !label.to.contains(&to));
        let leaving_until = taken_until.max(home_until);
        let direct_until = direct_until.filter(|_| self.transport.contacts.well_connected);
        let mut holders = Holders::new();
        holders.extend(
            is_pressing
                .then(|| self.transport.shipping.waybills.holders(pack))
                .into_iter()
                .flatten(),
        );
        holders
            .extend(takers.filter(|&(_, since)| end_of_patience(since).is_some()).map(|it| it.0));
        let is_awaited = label.to.iter().any(|&node| cell.awaited_by(node));
        let is_live = is_awaited || !cell.saved();
        let results = if is_live { self.results_in(&stored.manifest) } else { Default::default() };
        let earmarked =
            self.work.earmarks().get(&to).and_then(|it| it.waiting_for(pack)).map(|(it, tasks)| {
                Stake { node: to, due: it.due, priority: it.priority, tasks, work: 0 }
            });
        // Readers only set a pack's rank. A popular one has a whole plan's, and most peers have it.
        let popular = self.storage.custody().popular.contains(&pack);
        let is_ranked = !popular || peer.courier.known_to_lack(pack) || wanted_by.contains(&to);
        let readers =
            if is_ranked { self.readers_in(&stored.manifest) } else { Default::default() };
        let cargo = Cargo {
            pack,
            label,
            items: stored.manifest.items.len(),
            waited: stored.waited(self.cx.now),
            bytes,
            cell,
            sound: self.cx.suspects.is_sound(cell),
            repair: self.goes_before_results(to, stored, cell),
            leaving: leaving_until.is_some(),
            begun_by: self.transport.shipping.sweeps.begun_by(pack),
            lately_cached: peer.courier.lately_cached(pack),
            direct: direct_until.is_some(),
            bystander: self.is_bystander(to, &stored.manifest),
            wanted_by,
            asked_at: self.names.requests().priority_of(pack),
            popular,
            earmarked,
            results: &results,
            readers: &readers,
            holders: &holders,
            link: self.summary().link(to)?,
        };
        let carry = self.cx.policy.borrow_mut().carry(view, to, peer.load.as_ref()?, &cargo);
        let carry = carry.filter(|carry| carry.custody || !peer.courier.known_to_have(pack));
        let holds_until = leaving_until.into_iter().chain(direct_until).min();
        let is_news = carry.is_some_and(|carry| carry.custody || !holders.contains(&to));
        let is_jammed = is_awaited
            && !label.to.contains(&to)
            && cargo.waited > self.cx.fleet.silence / JAM_SHARE
            && self.cx.suspects.is_secure(cell);
        let may_pass_over = is_jammed && !is_news && holds_until.is_none();
        let holds_until = holds_until.filter(|_| carry.is_none());
        let needs_no_offer =
            peer.courier.known_to_lack(pack) || self.transport.passes.contains_key(&to);
        let is_sure = carry.is_some_and(|carry| carry.custody || needs_no_offer);
        Some(Decision { carry, holds_until, is_sure, may_pass_over })
    }

    fn weigh(&mut self, to: NodeId, packs: &[PackId], all: &mut Decisions) {
        self.cx.effort.weighed_packs += packs.len() as u64;
        let summary = self.summary();
        let (view, was_passed) =
            (summary.view(), self.transport.shipping.sweeps.is_passed_over(to));
        for &pack in packs {
            let decision = self.carry(&view, to, pack);
            all.ranked.extend(decision.carry.map(|carry| (carry.rank, pack)));
            all.withheld.extend(decision.holds_until.map(|until| (pack, until)));
            all.to_pass_over.extend(decision.may_pass_over.then_some(pack));
            all.has_surprise |= decision.is_sure && was_passed(pack);
        }
    }

    /// The ranks of those packs that the peer should get.
    fn rank(&mut self, to: NodeId, mut packs: Vec<PackId>) -> Vec<(u64, PackId)> {
        packs.sort_unstable();
        packs.dedup();
        let mut all = Decisions::default();
        self.weigh(to, &packs, &mut all);
        if all.has_surprise {
            let mut rest = self.transport.shipping.sweeps.take_passed_over(to);
            rest.retain(|pack| packs.binary_search(pack).is_err());
            self.weigh(to, &rest, &mut all);
        }
        let shipping = &mut self.transport.shipping;
        shipping.sweeps.pass_over(to, &all.to_pass_over);
        all.withheld.into_iter().for_each(|(pack, until)| shipping.withheld.add(pack, until));
        all.ranked
    }

    /// Whether raw data may take the room that the peer keeps for results, which may never come and
    /// can be made again. It may if it is in danger, or if new data would be refused for its sake.
    fn goes_before_results(&self, to: NodeId, stored: &Stored, cell: &PackCell) -> bool {
        let fleet = &self.cx.fleet;
        let drains = fleet.role(to) > fleet.role(self.cx.me);
        // A keeper that was lost before its receipt came left no token here, so time counts too.
        let patience = if drains { fleet.silence / ONE_COPY_SHARE } else { fleet.silence };
        let is_in_danger = !self.cx.suspects.is_sound(cell)
            && (cell.was_saved() || stored.waited(self.cx.now) > patience);
        is_in_danger
            || drains
                && cell.kept_by(self.cx.me)
                && self.storage.is_pressed_towards(self.cx, to)
                && self.leaves_room_for_requests(to, stored.usage.bytes)
    }

    /// The sender sees to this. The peer cannot tell relief from a repair, and one refusal would hold
    /// back both.
    fn leaves_room_for_requests(&self, to: NodeId, bytes: u64) -> bool {
        let closed = self.storage.closed_to_relief(self.cx, to);
        let Some(peer) = self.transport.receiver(to).filter(|_| closed > 0) else { return true };
        let (told, on_its_way) = match self.transport.shipments_in_pass(to) {
            Some(shipments) => (&shipments.load, shipments.bytes()),
            None => (&peer.load, peer.courier.window.queued_bytes()),
        };
        let room = told.as_ref().map_or(0, |load| load.room_bytes + load.repair_room_bytes);
        closed + on_its_way + bytes <= room
    }

    fn is_bystander(&self, peer: NodeId, manifest: &Manifest) -> bool {
        let Some(scope) = self.cx.sync.scope_of(peer) else { return false };
        // A pack's results all go to the same nodes, so its first stands for the rest.
        manifest.items.first().and_then(Item::lineage).is_some_and(|Lineage { task, .. }| {
            let witnesses = self.cx.ledger.header(task.plan).into_iter().flat_map(|h| &h.witnesses);
            let parties =
                self.storage.addressees(self.cx, manifest).into_iter().chain(witnesses.copied());
            scope.is_bystander(task.plan, parties.chain([manifest.id.start.node]))
        })
    }

    /// If every node that awaits the pack is linked and about to take it, gives when the slowest of
    /// them was last known to answer.
    fn goes_direct(&self, pack: PackId, cell: &PackCell, to: &[NodeId]) -> Option<Millis> {
        let answered = |node: &NodeId| {
            let Peer { courier, .. } =
                self.transport.peers.get(node).filter(|peer| peer.load.is_some())?;
            let soon = courier.window.admits(u64::MAX) || courier.window.since(pack).is_some();
            (soon && !courier.has_declined(pack))
                .then(|| self.cx.now - courier.quiet_for(self.cx.now))
        };
        let awaiting = to.iter().filter(|&&to| to != self.cx.me && cell.awaited_by(to));
        awaiting.map(answered).min().flatten()
    }

    /// Queues the packs that the peer should get, first asking about those that it may have.
    fn offer(&mut self, to: NodeId) {
        let peer = self.transport.peers.get_mut(&to).or(self.transport.passes.get_mut(&to));
        let Some(peer) = peer else { return };
        let (mut packs, sweeps) = peer.courier.take_pending();
        if sweeps {
            let sample = self.cx.limits.backlog_packs.div_ceil(SAMPLE_SHARE);
            packs.extend(self.transport.shipping.sweeps.pressing_for(to, sample));
            packs.extend(&self.storage.custody().popular);
            packs.extend(
                self.names
                    .requests()
                    .wanted_packs()
                    .chain(self.work.earmarks().get(&to).into_iter().flat_map(Earmarks::packs)),
            );
            packs.extend(self.transport.shipping.sweeps.begun(to));
            // Copies drain upwards, so a peer of a lower role takes the backlog only if no other can.
            let is_lower = |node| self.cx.fleet.role(node) < self.cx.spec().role;
            let mut met = self.transport.contacts.meetings.keys();
            let takes_backlog =
                !is_lower(to) || met.all(|&it| is_lower(it) || self.cx.absences.is_overdue(it));
            peer.courier.allow_backlog(if takes_backlog {
                self.storage.custody().outbound.len()
            } else {
                0
            });
        }
        let count = peer.courier.take_backlog(sweeps, self.cx.limits.backlog_packs);
        let mut lot =
            self.transport.shipping.sweeps.backlog(to, &self.storage.custody().outbound, count);
        if packs.is_empty() && count == 0 {
            return;
        }
        let is_last_lot = lot.len() < count;
        packs.append(&mut lot);
        let ranked = self.rank(to, packs);
        let Some(Peer { courier, .. }) = self.transport.receiver_mut(to) else { return };
        // A rover takes a backlog only by exception, and the next sweep goes on from here.
        if is_last_lot || count > 0 && ranked.is_empty() && self.cx.fleet.role(to) == Role::Rover {
            courier.allow_backlog(0);
        }
        let unknown = courier.enqueue(ranked, self.cx.now);
        if unknown.is_empty() {
            return;
        }
        let Some(shipments) = self.transport.shipments_in_pass(to) else {
            return self.cx.send(to, Message::Offer(unknown));
        };
        // A correspondent cannot be asked, so it lacks all that it is not known to have had.
        let holding = |&pack: &PackId| match shipments.past(pack) {
            Some(Past::Had) => Holding::Manifest,
            _ => Holding::Nothing,
        };
        let holdings = Vec::from_iter(unknown.iter().map(holding));
        self.transport.passes.entry(to).and_modify(|peer| _ = peer.courier.answered(&holdings));
    }

    fn consign(&mut self, to: NodeId) {
        while let Some(pack) =
            self.transport.peers.get_mut(&to).and_then(|peer| peer.courier.next())
        {
            if let Some((message, _)) = self.consignment(to, pack) {
                self.cx.send(to, message);
            }
        }
    }

    /// If the policy still wants the pack sent, counts it as on its way, and gives its message and rank.
    pub fn consignment(&mut self, to: NodeId, pack: PackId) -> Option<(Message, u64)> {
        let Decision { carry, holds_until, may_pass_over, .. } =
            self.carry(&self.summary().view(), to, pack);
        if may_pass_over {
            self.transport.shipping.sweeps.pass_over(to, &[pack]);
        }
        holds_until.into_iter().for_each(|until| self.transport.shipping.withheld.add(pack, until));
        let (Carry { custody, rank }, stored) = (carry?, self.storage.shelf().get(pack)?);
        let cell = PackCell::clone(self.cx.ledger.pack(pack)?);
        let repair = self.goes_before_results(to, stored, &cell);
        let Peer { courier, .. } = self.transport.receiver_mut(to)?;
        let has_manifest = courier.has_manifest(pack);
        let listed = if has_manifest { 0 } else { stored.manifest.listed_bytes() };
        courier.window.send(pack, stored.usage.bytes, listed, rank, self.cx.now);
        let mut holders = self.transport.shipping.waybills.holders(pack).into_vec();
        holders.retain(|&node| !cell.kept_by(node));
        let manifest = Brief::of(stored.manifest.clone());
        let message = match has_manifest {
            true => Message::Entrust { pack, cell, custody, repair, rank, holders },
            false => Message::Consign { manifest, cell, custody, repair, rank, holders },
        };
        Some((message, rank))
    }

    pub fn hear_of_holders(&mut self, pack: PackId, from: NodeId, others: &[NodeId]) {
        for &node in others.iter().chain([&from]).filter(|&&node| self.cx.fleet.contains(node)) {
            self.transport.shipping.waybills.add_holder(pack, node);
        }
    }

    /// Has the couriers start over, on fresh knowledge of the packs.
    pub fn renew_couriers(&mut self) {
        // A contact that began since the last time has had its sweep, and most end before the next.
        let last = std::mem::replace(&mut self.transport.shipping.renewed_at, self.cx.now);
        let lasting = self.transport.receivers_mut().filter(|(_, peer)| peer.since <= last);
        lasting.for_each(|(_, peer)| peer.courier.forget(self.cx.now));
        self.transport
            .shipping
            .sweeps
            .relax(|pack| self.storage.custody().outbound.contains(&pack));
        let (outbound, incoming) = (&self.storage.custody().outbound, self.storage.incoming());
        self.transport
            .shipping
            .waybills
            .renew(|pack| outbound.contains(&pack) || incoming.contains_key(&pack));
    }

    /// Whether any peer may be one that the pack should not miss.
    fn is_pressing(&self, pack: PackId) -> bool {
        let (Some(stored), Some(cell)) =
            (self.storage.shelf().in_memory(pack), self.cx.ledger.pack(pack))
        else {
            return false;
        };
        let label = &stored.manifest.label;
        self.cx.habits.flood
            || !self.cx.suspects.is_secure(cell)
            || cell.kept_by(self.cx.me) && self.storage.is_crowded_out(self.cx)
            || !label.is_results() && label.priority > DEFAULT_PRIORITY
            || self
                .storage
                .bound_for(self.cx, &stored.manifest)
                .iter()
                .any(|&node| cell.awaited_by(node))
    }

    pub fn offer_answered(&mut self, from: NodeId, holdings: &[Holding]) {
        let Some(Peer { courier, .. }) = self.transport.peers.get_mut(&from) else { return };
        for (pack, &holding) in courier.answered(holdings).into_iter().zip(holdings) {
            let lacks = holding != Holding::Whole;
            if lacks && self.storage.custody().popular.contains(&pack) {
                courier.consider(pack);
            }
            // If it has a use for this one after all, it may have for the others too.
            let sweeps = &mut self.transport.shipping.sweeps;
            if lacks && sweeps.is_passed_over(from)(pack) {
                sweeps.take_passed_over(from).into_iter().for_each(|pack| courier.consider(pack));
            }
            match lacks {
                true => self.transport.shipping.waybills.remove_holder(pack, from),
                false => self.transport.shipping.waybills.add_holder(pack, from),
            }
        }
    }

    /// Tells whether the peer now has the pack.
    pub fn receipted(&mut self, from: NodeId, pack: PackId, outcome: Outcome) -> bool {
        let Some(Peer { courier, .. }) = self.transport.peers.get_mut(&from) else { return false };
        if !courier.receipted(from, pack, &outcome, self.cx.now) {
            return false;
        }
        courier
            .window
            .quickest_receipt()
            .into_iter()
            .for_each(|it| self.transport.contacts.links.time_receipt(it));
        // Other peers may have been passed over for this one.
        if self.transport.shipping.withheld.until.remove(&pack).is_some()
            || !courier.known_to_have(pack)
        {
            self.reconsider(pack);
        }
        let Outcome::Stored { cell, .. } = outcome else { return false };
        self.transport.shipping.sweeps.note_stored(from, pack);
        self.transport.shipping.waybills.add_holder(pack, from);
        self.cx.ledger.add_to_pack(pack, cell);
        true
    }
}
