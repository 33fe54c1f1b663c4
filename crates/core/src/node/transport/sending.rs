//! The sending end of transfers: offering packs, consigning them, and hearing what became of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::TransportMut;
use super::weighing::Decision;
use crate::fleet::Role;
use crate::ids::{NodeId, PackId};
use crate::ledger::copies::PackCell;
use crate::node::neighbours::{Past, Peer};
use crate::node::work::Earmarks;
use crate::plan::DEFAULT_PRIORITY;
use crate::policy::Carry;
use crate::time::Millis;
use crate::wire::{Brief, Holding, ManifestPiece, Message, Outcome};

/// A sample of the packs that are passed over is this share of a lot of the backlog.
const SAMPLE_SHARE: usize = 4;

/// A node with more peers than this is a hub.
const HUB_PEERS: usize = 12;
/// A hub has this many rounds in a beat, in which it weighs changed packs for the peers of lower roles.
const ROUNDS_A_BEAT: u64 = 4;

/// The packs that are kept from some peer because another is about to have them, each with when
/// that peer's patience ends.
#[derive(Debug, Default)]
pub(super) struct Withheld {
    until: BTreeMap<PackId, Millis>,
}

impl Withheld {
    pub fn add(&mut self, pack: PackId, until: Millis) {
        self.until.entry(pack).and_modify(|first| *first = until.min(*first)).or_insert(until);
    }

    fn take_due(&mut self, now: Millis) -> Vec<PackId> {
        self.until.extract_if(.., |_, until| *until <= now).map(|(pack, _)| pack).collect()
    }

    fn next_due(&self) -> Millis {
        self.until.values().copied().min().unwrap_or(Millis::MAX)
    }
}

impl TransportMut<'_> {
    pub fn reconsider(&mut self, pack: PackId) {
        self.transport.changed.push(pack);
    }

    /// The contact ended while the pack was on its way.
    pub fn note_cut(&mut self, to: NodeId, pack: PackId) {
        self.neighbours.scans.note_cut(to, pack);
        self.reconsider(pack);
    }

    /// No peer can have a pack that has only just been closed.
    pub fn note_new_pack(&mut self, pack: PackId) {
        for peer in self.neighbours.peers.values_mut() {
            peer.send_queue.lacks(pack);
        }
    }

    pub fn note_sender(&mut self, from: NodeId, pack: PackId) {
        self.neighbours.peers.entry(from).and_modify(|peer| peer.send_queue.has(pack));
    }

    /// Has the inputs of the work that is earmarked for a peer considered for it.
    pub fn consider_earmarked(&mut self, to: NodeId) {
        let earmarks = self.work.earmarks().get(&to);
        self.consider_for(to, earmarks.into_iter().flat_map(Earmarks::packs));
    }

    pub fn consider_for(&mut self, to: NodeId, packs: impl IntoIterator<Item = PackId>) {
        let Some(peer) = self.neighbours.receiver_mut(to) else { return };
        for pack in packs {
            peer.send_queue.consider(pack);
        }
    }

    /// Tells each send queue of the changed packs that may concern its peer.
    ///
    /// A pack changes several times as it passes a hub, and soon concerns no rover. So it is weighed for
    /// those only in rounds, unless they wait for it.
    fn pass_on_changes(&mut self, newly_wanted: Vec<PackId>) {
        let mut packs = newly_wanted;
        for &pack in &packs {
            self.transport.transfer_records.forget_readers(pack);
        }
        packs.append(&mut self.transport.changed);
        packs.extend(self.transport.withheld.take_due(self.cx.now));
        packs.sort_unstable();
        packs.dedup();
        let role = self.cx.spec().role;
        for &pack in &packs {
            let is_pressing = self.is_pressing(pack);
            self.neighbours.scans.set_pressing(pack, is_pressing);
        }
        self.transport.for_lower_roles.extend(&packs);
        let is_hub = self.neighbours.peers.len() > HUB_PEERS;
        let mut for_all = BTreeSet::new();
        if !self.transport.for_lower_roles.is_empty()
            && (!is_hub || self.cx.is_due(self.transport.next_round))
        {
            self.transport.next_round = self.cx.now + self.cx.pace.tempo() / ROUNDS_A_BEAT;
            for_all = std::mem::take(&mut self.transport.for_lower_roles);
        }
        for_all.retain(|&pack| {
            // No change is told of a pack that has come to rest.
            self.neighbours.scans.is_pressing(pack) && (!is_hub || self.is_pressing(pack))
                || self.storage.custody().popular.contains(&pack)
                || !self.requests.wanters(pack).is_empty()
        });
        if packs.is_empty() && for_all.is_empty() {
            return;
        }
        for &pack in packs.iter().filter(|_| is_hub) {
            for node in self.waiting_for(pack) {
                self.consider_for(node, [pack]);
            }
        }
        let for_all = Vec::from_iter(for_all);
        for (&id, peer) in self.neighbours.receivers_mut() {
            for &pack in if self.cx.fleet.role(id) >= role { &packs } else { &for_all } {
                peer.send_queue.consider(pack);
            }
        }
    }

    /// The nodes that have asked for the pack, or that it is bound for and has yet to reach.
    fn waiting_for(&self, pack: PackId) -> Vec<NodeId> {
        let mut nodes = self.requests.wanters(pack).to_vec();
        if let (Some(stored), Some(cell)) =
            (self.storage.shelf().in_memory(pack), self.cx.ledger.pack(pack))
        {
            let bound_for = self.storage.bound_for(self.cx, &stored.manifest);
            nodes.extend(bound_for.into_iter().filter(|&node| cell.awaited_by(node)));
        }
        nodes
    }

    pub fn send_packs(&mut self, newly_wanted: Vec<PackId>) {
        self.pass_on_changes(newly_wanted);
        // What only one peer need have goes to the first, so those that are likely to be quick lead.
        let place = |(&id, Peer { send_queue, .. }): (&NodeId, &Peer)| {
            let is_stalled = send_queue.quiet_for(self.cx.now) > self.neighbours.patience(id, 0);
            (is_stalled, Reverse((self.cx.fleet.role(id), send_queue.window.bytes_per_s())), id)
        };
        let ready = self
            .neighbours
            .receivers()
            .filter(|(_, it)| it.load.is_some() && it.send_queue.has_work());
        let mut ready: Vec<_> = ready.map(place).collect();
        ready.sort_unstable();
        for (.., peer) in ready {
            loop {
                self.offer(peer);
                // Token state goes first, and tells the peer of any pack that was released.
                if self.cx.sync.has_told(peer) {
                    self.consign(peer);
                }
                if !self.neighbours.receiver(peer).is_some_and(|it| it.send_queue.wants_backlog()) {
                    break;
                }
            }
        }
        self.cx.wake_at(self.transport.withheld.next_due());
    }

    /// Queues the packs that the peer should get, first asking about those that it may have.
    fn offer(&mut self, to: NodeId) {
        let peer = self.neighbours.peers.get_mut(&to).or(self.neighbours.passes.get_mut(&to));
        let Some(peer) = peer else { return };
        let (mut packs, scans) = peer.send_queue.take_pending(self.cx.limits.offer_packs);
        if scans {
            let sample = self.cx.limits.backlog_packs.div_ceil(SAMPLE_SHARE);
            packs.extend(self.neighbours.scans.pressing_for(to, sample));
            packs.extend(&self.storage.custody().popular);
            packs.extend(
                self.requests
                    .wanted_packs()
                    .chain(self.work.earmarks().get(&to).into_iter().flat_map(Earmarks::packs)),
            );
            packs.extend(self.neighbours.scans.begun(to));
            // Copies drain upwards, so a peer of a lower role takes the backlog only if no other can.
            let is_lower = |node| self.cx.fleet.role(node) < self.cx.spec().role;
            let mut met = self.neighbours.contacts.meetings.keys();
            let takes_backlog =
                !is_lower(to) || met.all(|&it| is_lower(it) || self.cx.absences.is_overdue(it));
            peer.send_queue.allow_backlog(if takes_backlog {
                self.storage.custody().outbound.len()
            } else {
                0
            });
        }
        let count = peer.send_queue.take_backlog(scans, self.cx.limits.backlog_packs);
        let mut lot = self.neighbours.scans.backlog(to, &self.storage.custody().outbound, count);
        if packs.is_empty() && count == 0 {
            return;
        }
        let is_last_lot = lot.len() < count;
        packs.append(&mut lot);
        let ranked = self.rank(to, packs);
        let Some(Peer { send_queue, .. }) = self.neighbours.receiver_mut(to) else { return };
        // A rover takes a backlog only by exception, and the next scan goes on from here.
        if is_last_lot || count > 0 && ranked.is_empty() && self.cx.fleet.role(to) == Role::Rover {
            send_queue.allow_backlog(0);
        }
        let unknown = send_queue.enqueue(ranked, self.cx.limits.offer_packs, self.cx.now);
        if unknown.is_empty() {
            return;
        }
        let Some(shipments) = self.neighbours.shipments_in_pass(to) else {
            return self.cx.send(to, Message::Offer(unknown));
        };
        // A correspondent cannot be asked, so it lacks all that it is not known to have had.
        let holding = |&pack: &PackId| match shipments.past(pack) {
            Some(Past::Had) => Holding::Manifest,
            _ => Holding::Nothing,
        };
        let holdings = Vec::from_iter(unknown.iter().map(holding));
        self.neighbours.passes.entry(to).and_modify(|peer| _ = peer.send_queue.answered(&holdings));
    }

    fn consign(&mut self, to: NodeId) {
        while let Some(pack) =
            self.neighbours.peers.get_mut(&to).and_then(|peer| peer.send_queue.next())
        {
            let Some(pieces) = self.send_pieces(to, pack) else { continue };
            let Some((message, _)) = self.consignment(to, pack) else { continue };
            self.cx.send(to, if pieces > 0 { message.without_manifest() } else { message });
        }
    }

    /// Sends what fits of a long manifest that the peer lacks. Once all has gone, gives how many pieces it has.
    fn send_pieces(&mut self, to: NodeId, pack: PackId) -> Option<usize> {
        if self.neighbours.peers[&to].send_queue.has_manifest(pack) {
            return Some(0);
        }
        let pieces = ManifestPiece::cut(&self.storage.shelf().get(pack)?.manifest);
        if pieces.is_empty() {
            return Some(0);
        }
        let rank = self.carry(&self.summary().view(), to, pack).carry?.rank;
        let send_queue = &mut self.neighbours.peers.get_mut(&to)?.send_queue;
        let (all, had) = (pieces.len(), send_queue.pieces(pack).min(pieces.len()));
        let count = send_queue.pieces_that_fit().min(all - had);
        send_queue.sent_pieces(count);
        for piece in pieces.into_iter().skip(had).take(count) {
            self.cx.send(to, Message::Piece(piece));
        }
        if had + count < all {
            send_queue.resume_after(rank, pack, had + count);
            return None;
        }
        Some(all)
    }

    pub fn piece_heard(&mut self, from: NodeId) {
        self.neighbours.peers.entry(from).and_modify(|peer| peer.send_queue.piece_heard());
    }

    /// If the policy still wants the pack sent, counts it as on its way, and gives its message and rank.
    pub fn consignment(&mut self, to: NodeId, pack: PackId) -> Option<(Message, u64)> {
        let Decision { carry, holds_until, may_pass_over, .. } =
            self.carry(&self.summary().view(), to, pack);
        if may_pass_over {
            self.neighbours.scans.pass_over(to, &[pack]);
        }
        if let Some(until) = holds_until {
            self.transport.withheld.add(pack, until);
        }
        let (Carry { custody, rank }, stored) = (carry?, self.storage.shelf().get(pack)?);
        let cell = PackCell::clone(self.cx.ledger.pack(pack)?);
        let repair = self.goes_before_results(to, stored, &cell);
        let Peer { send_queue, .. } = self.neighbours.receiver_mut(to)?;
        let has_manifest = send_queue.has_manifest(pack);
        let listed = if has_manifest { 0 } else { stored.manifest.listed_bytes() };
        send_queue.window.send(pack, stored.usage.bytes, listed, rank, self.cx.now);
        self.transport.transfer_records.add_taker(pack, to);
        let mut holders = self.transport.transfer_records.holders(pack).into_vec();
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
            self.transport.transfer_records.add_holder(pack, node);
        }
    }

    /// Has the send queues start over, on fresh knowledge of the packs.
    pub fn renew_send_queues(&mut self) {
        // A contact that began since the last time has had its scan, and most end before the next.
        let last = std::mem::replace(&mut self.transport.renewed_at, self.cx.now);
        let lasting = self.neighbours.receivers_mut().filter(|(_, peer)| peer.since <= last);
        for (_, peer) in lasting {
            peer.send_queue.forget(self.cx.now);
        }
        self.neighbours.scans.relax(|pack| self.storage.custody().outbound.contains(&pack));
        let (outbound, incoming) = (&self.storage.custody().outbound, self.storage.incoming());
        self.transport
            .transfer_records
            .renew(|pack| outbound.contains(&pack) || incoming.contains_key(&pack));
        let window = |to| Some(&self.neighbours.peers.get(&to)?.send_queue.window);
        let is_on_its_way = |pack, to| window(to).is_some_and(|it| it.since(pack).is_some());
        self.transport.transfer_records.retain_takers(is_on_its_way);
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
        let Some(Peer { send_queue, .. }) = self.neighbours.peers.get_mut(&from) else { return };
        for (pack, &holding) in send_queue.answered(holdings).into_iter().zip(holdings) {
            let lacks = holding != Holding::Whole;
            if lacks && self.storage.custody().popular.contains(&pack) {
                send_queue.consider(pack);
            }
            let scans = &mut self.neighbours.scans;
            // The peer's word also covers what an earlier start began, or another holder.
            if holding == Holding::Manifest {
                scans.note_cut(from, pack);
                send_queue.consider(pack);
            } else if holding == Holding::Nothing {
                scans.note_no_part(from, pack);
            }
            // If it has a use for this one after all, it may have for the others too.
            if lacks && scans.is_passed_over(from)(pack) {
                for pack in scans.take_passed_over(from) {
                    send_queue.consider(pack);
                }
            }
            match lacks {
                true => self.transport.transfer_records.remove_holder(pack, from),
                false => self.transport.transfer_records.add_holder(pack, from),
            }
        }
    }

    /// Tells whether the peer now has the pack.
    pub fn receipted(&mut self, from: NodeId, pack: PackId, outcome: Outcome) -> bool {
        let Some(Peer { send_queue, .. }) = self.neighbours.peers.get_mut(&from) else {
            return false;
        };
        if !send_queue.receipted(from, pack, &outcome, self.cx.now) {
            return false;
        }
        if let Some(it) = send_queue.window.quickest_receipt() {
            self.neighbours.contacts.links.time_receipt(it);
        }
        // Other peers may have been passed over for this one.
        if self.transport.withheld.until.remove(&pack).is_some() || !send_queue.known_to_have(pack)
        {
            self.reconsider(pack);
        }
        let Outcome::Stored { cell, .. } = outcome else { return false };
        self.neighbours.scans.note_no_part(from, pack);
        self.transport.transfer_records.add_holder(pack, from);
        self.cx.ledger.add_to_pack(pack, cell);
        true
    }
}
