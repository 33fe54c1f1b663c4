//! The sending end of transfers: which packs each peer gets, and in what order.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use super::Node;
use super::peers::Peer;
use crate::ids::{NodeId, PackId};
use crate::ledger::copies::PackCell;
use crate::pack::{Item, Label, Lineage, Manifest};
use crate::policy::{Cargo, Carry, View};
use crate::time::{HOUR, Millis, SECOND};
use crate::wire::{Message, Outcome};

/// A peer fetches in order, so an urgent pack can wait behind this many bytes. Fewer would leave
/// the link idle while a receipt travels.
const WINDOW_BYTES: u64 = 40_000_000;
const WINDOW_PACKS: usize = 64;
/// On a far link a receipt takes minutes, and a contact may have time for only one window.
const FAR_WINDOWS: usize = 16;
/// A receipt waits for both disks, as the answer to an offer does. So each time that this fits in
/// the last offer's round trip adds a window, up to a few.
const WINDOW_TIME: Millis = 3 * SECOND;
const SLOW_WINDOWS: usize = 4;
/// The most packs in one offer, which then takes a second or two at 250 kbit/s.
const OFFER_PACKS: usize = 2048;
/// How long it is remembered that the peer took a pack as cache.
const CACHED_MEMORY: Millis = 2 * HOUR;

/// One session's outgoing transfers.
#[derive(Debug, Default)]
pub struct Courier {
    stock: FxHashMap<PackId, Stock>,
    /// Those that are unanswered, each with when it was made.
    offers: VecDeque<(Millis, Vec<PackId>)>,
    round_trip: Millis,
    /// By rank. The policy is asked again when a pack's turn comes.
    queue: BTreeSet<(u64, PackId)>,
    in_flight: BTreeMap<PackId, u64>,
    /// Packs to consider before the next dispatch.
    pending: Vec<PackId>,
    declined: Vec<PackId>,
    /// When the peer took each pack that it has lately taken as cache.
    cached: FxHashMap<PackId, Millis>,
    /// The smallest pack that the peer has lately had no room for.
    no_room_for: Option<u64>,
    /// Every pack that may have to travel has been considered.
    swept: bool,
    receipts: Receipts,
    pub is_far: bool,
}

/// The bytes that the peer has lately receipted.
#[derive(Clone, Copy, Debug, Default)]
struct Receipts {
    second_began: Millis,
    this_second: u64,
    last_second: u64,
}

impl Receipts {
    fn add(&mut self, bytes: u64, now: Millis) {
        let seconds = (now - self.second_began) / SECOND;
        if seconds > 0 {
            let last_second = if seconds == 1 { self.this_second } else { 0 };
            *self = Self { second_began: now, this_second: 0, last_second };
        }
        self.this_second += bytes;
    }

    fn per_second(self) -> u64 {
        self.this_second.max(self.last_second)
    }
}

/// What is known of a pack on the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stock {
    Asked,
    Lacks,
    Has,
    /// It has the pack, and has been asked to take a token if that was wanted.
    Receipted,
    Declined,
}

impl Courier {
    pub fn lacks(&mut self, pack: PackId) {
        self.stock.insert(pack, Stock::Lacks);
    }

    pub fn has(&mut self, pack: PackId) {
        self.stock.insert(pack, Stock::Has);
    }

    pub fn known_to_have(&self, pack: PackId) -> bool {
        matches!(self.stock.get(&pack), Some(Stock::Has | Stock::Receipted))
    }

    pub fn consider(&mut self, pack: PackId) {
        self.pending.push(pack);
    }

    /// Starts over, because the peer may have lost or evicted what it had.
    pub fn forget(&mut self, now: Millis) {
        self.cached.retain(|_, at| now - *at < CACHED_MEMORY);
        // A pack that it has got since costs only a manifest, and asking again costs a round trip.
        self.stock
            .retain(|_, stock| *stock == Stock::Asked || self.is_far && *stock == Stock::Lacks);
        (self.swept, self.no_room_for) = (false, None);
    }

    pub fn sweep_again(&mut self) {
        self.swept = false;
    }

    pub fn retry_declined(&mut self) {
        for pack in self.declined.drain(..) {
            self.stock.remove(&pack);
            self.pending.push(pack);
        }
    }

    pub fn in_flight(&self) -> impl Iterator<Item = PackId> {
        self.in_flight.keys().copied()
    }

    /// The packs that are on their way, or in line to be.
    pub fn workload(&self) -> impl Iterator<Item = PackId> {
        let queued = self.queue.iter().map(|&(_, pack)| pack);
        self.offers
            .iter()
            .flat_map(|(_, packs)| packs)
            .copied()
            .chain(queued)
            .chain(self.in_flight())
    }

    /// Whether it has considered all that it was given, and has little left to send.
    pub fn is_running_out(&self) -> bool {
        self.pending.is_empty() && self.offers.is_empty() && self.queue.len() < WINDOW_PACKS
    }

    /// The window grows with the link's real rate. One pack that is larger than all of it does not
    /// count, so that others can travel while the peer verifies that one.
    fn has_window(&self) -> bool {
        let near_windows = SLOW_WINDOWS.min(1 + (self.round_trip / WINDOW_TIME) as usize);
        let windows = if self.is_far { FAR_WINDOWS } else { near_windows };
        let window = (WINDOW_BYTES * windows as u64).max(self.receipts.per_second());
        let huge = self.in_flight.values().max().filter(|&&bytes| bytes > window).unwrap_or(&0);
        self.in_flight.len() < WINDOW_PACKS * windows
            && self.in_flight.values().sum::<u64>() - huge < window
    }
}

impl Node {
    pub(super) fn reconsider(&mut self, pack: PackId) {
        self.peers.values_mut().for_each(|peer| peer.courier.consider(pack));
    }

    pub(super) fn dispatch(&mut self) {
        for pack in self.requests.take_newly_wanted() {
            self.reconsider(pack);
        }
        let has_work = |peer: &Peer| {
            let courier = &peer.courier;
            !courier.swept
                || !courier.pending.is_empty()
                || !courier.queue.is_empty() && courier.has_window()
        };
        let ready = self.peers.iter().filter(|(_, peer)| peer.load.is_some() && has_work(peer));
        for peer in ready.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.offer(peer);
            // Token state goes first, and tells the peer of any pack that was released.
            if self.sync.has_told(peer) {
                self.consign(peer);
            }
        }
    }

    fn carry(&self, view: &View<'_>, to: NodeId, pack: PackId) -> Option<Carry> {
        let peer = &self.peers[&to];
        let stock = peer.courier.stock.get(&pack).copied();
        if matches!(stock, Some(Stock::Asked | Stock::Receipted | Stock::Declined)) {
            return None;
        }
        let cell = self.ledger.pack(pack).filter(|cell| !cell.kept_by(to))?;
        let stored =
            self.shelf.get(pack).filter(|_| !peer.courier.in_flight.contains_key(&pack))?;
        let label =
            Label { to: self.bound_for(&stored.manifest).into_vec(), ..stored.manifest.label };
        let for_peer = label.to.contains(&to) || self.requests.wanters(pack).contains(&to);
        if !for_peer
            && peer.courier.no_room_for.is_some_and(|bytes| stored.usage.bytes >= bytes / 2)
        {
            return None;
        }
        let cargo = Cargo {
            pack,
            label: &label,
            items: stored.manifest.items.len(),
            waited: self.now - stored.usage.arrived,
            bytes: stored.usage.bytes,
            cell,
            sound: self.custody.is_sound(cell),
            leaving: self.peers.values().any(|peer| peer.courier.in_flight.contains_key(&pack)),
            lately_cached: peer.courier.cached.contains_key(&pack),
            direct: self.goes_direct(pack, cell, &label.to),
            bystander: self.is_bystander(to, &stored.manifest),
            wanted_by: self.requests.wanters(pack),
            popular: self.custody.popular.contains(&pack),
            promised: peer.promises.urgency_of(pack),
        };
        let carry = self.policy.borrow_mut().carry(view, to, peer.load.as_ref()?, &cargo)?;
        (carry.custody || stock != Some(Stock::Has)).then_some(carry)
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

    fn goes_direct(&self, pack: PackId, cell: &PackCell, to: &[NodeId]) -> bool {
        let takes = |peer: &Peer| {
            let Peer { load, courier, .. } = peer;
            let soon = courier.has_window() || courier.in_flight.contains_key(&pack);
            load.is_some() && soon && courier.stock.get(&pack) != Some(&Stock::Declined)
        };
        let mut awaiting = to.iter().filter(|&&to| to != self.me && cell.awaited_by(to)).peekable();
        self.contacts.well_connected
            && awaiting.peek().is_some()
            && awaiting.all(|to| self.peers.get(to).is_some_and(takes))
    }

    /// Queues the packs that the peer should get, first asking about those that it may have.
    fn offer(&mut self, to: NodeId) {
        let Some(peer) = self.peers.get_mut(&to) else { return };
        let mut packs = std::mem::take(&mut peer.courier.pending);
        if !std::mem::replace(&mut peer.courier.swept, true) {
            peer.courier.queue.clear();
            packs.extend(self.custody.outbound.iter().chain(&self.custody.popular));
            packs.extend(self.requests.wanted_packs().chain(peer.promises.packs()));
        }
        packs.sort_unstable();
        packs.dedup();
        let view = self.view();
        let ranked = packs.into_iter().filter_map(|p| Some((self.carry(&view, to, p)?.rank, p)));
        let mut ranked: Vec<_> = ranked.collect();
        ranked.sort_unstable();

        let Some(Peer { courier, .. }) = self.peers.get_mut(&to) else { return };
        let mut unknown = Vec::new();
        for (rank, pack) in ranked {
            match courier.stock.entry(pack) {
                Entry::Occupied(_) => _ = courier.queue.insert((rank, pack)),
                Entry::Vacant(slot) if unknown.len() < OFFER_PACKS => {
                    slot.insert(Stock::Asked);
                    unknown.push(pack);
                }
                Entry::Vacant(_) => {}
            }
        }
        if !unknown.is_empty() {
            unknown.sort_unstable();
            courier.offers.push_back((self.now, unknown.clone()));
            self.send(to, Message::Offer(unknown));
        }
    }

    fn consign(&mut self, to: NodeId) {
        while let Some(pack) = self.next_in_queue(to) {
            let Some(Carry { custody, .. }) = self.carry(&self.view(), to, pack) else { continue };
            let (Some(stored), Some(cell)) = (self.shelf.get(pack), self.ledger.pack(pack)) else {
                continue;
            };
            let (manifest, cell) = (stored.manifest.clone(), PackCell::clone(cell));
            if let Some(peer) = self.peers.get_mut(&to) {
                peer.courier.in_flight.insert(pack, stored.usage.bytes);
            }
            self.send(to, Message::Consign { manifest, cell, custody });
        }
    }

    fn next_in_queue(&mut self, to: NodeId) -> Option<PackId> {
        let courier = &mut self.peers.get_mut(&to)?.courier;
        courier.has_window().then(|| courier.queue.pop_first())?.map(|(_, pack)| pack)
    }

    pub(super) fn offer_answered(&mut self, from: NodeId, lacks: &[bool]) {
        let Some(Peer { courier, .. }) = self.peers.get_mut(&from) else { return };
        let Some((offered, packs)) = courier.offers.pop_front() else { return };
        courier.round_trip = self.now - offered;
        for (pack, &lacks) in packs.into_iter().zip(lacks) {
            courier.stock.insert(pack, if lacks { Stock::Lacks } else { Stock::Has });
            courier.consider(pack);
        }
        self.keep_promises(from);
    }

    pub(super) fn receipted(&mut self, from: NodeId, pack: PackId, outcome: Outcome) {
        let Some(Peer { courier, .. }) = self.peers.get_mut(&from) else { return };
        let Some(bytes) = courier.in_flight.remove(&pack) else { return };
        let Outcome::Stored(cell) = outcome else {
            courier.stock.insert(pack, Stock::Declined);
            match outcome {
                Outcome::NoRoom => {
                    courier.no_room_for = Some(courier.no_room_for.map_or(bytes, |b| b.min(bytes)))
                }
                _ => courier.declined.push(pack),
            }
            return self.reconsider(pack);
        };
        courier.stock.insert(pack, Stock::Receipted);
        courier.receipts.add(bytes, self.now);
        if !cell.kept_by(from) {
            courier.cached.insert(pack, self.now);
        }
        self.ledger.add_to_pack(pack, cell);
        self.keep_promises(from);
    }
}
