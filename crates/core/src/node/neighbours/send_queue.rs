//! One session's outgoing packs: what the peer is known to have, and what is in line for it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use super::room::PeerRoom;
use super::window::Window;
use crate::ids::{NodeId, PackId};
use crate::policy::Load;
use crate::time::{HOUR, MINUTE, Millis, SECOND};
use crate::wire::{Holding, Outcome};

/// A queue shorter than this is about to run out.
const SHORT_QUEUE: usize = 64;
/// So many pieces of manifests may be on their way: 8 s of a link of 250 kbit/s.
const PIECES_AHEAD: usize = 2;
/// How long it is remembered that the peer took a pack as cache.
const CACHED_MEMORY: Millis = 2 * HOUR;
/// A pack that the peer keeps putting off is still offered this often.
const LONGEST_PAUSE: Millis = 20 * MINUTE;

#[derive(Debug, Default)]
pub struct SendQueue {
    pub window: Window,
    stock: FxHashMap<PackId, Stock>,
    /// Those that are unanswered, each with when it was made, and its packs with their ranks.
    offers: VecDeque<(Millis, Vec<(PackId, u64)>)>,
    /// By rank. The policy is asked again when a pack's turn comes.
    queue: BTreeSet<(u64, PackId)>,
    /// Those that no offer has had room for yet, by rank.
    unasked: BTreeSet<(u64, PackId)>,
    /// Packs to consider before more are sent.
    pending: Vec<PackId>,
    /// The packs that the peer has put off, each with when it may be offered again.
    declined: Vec<(PackId, Millis)>,
    /// How long each was last left for. It doubles, since every try costs a manifest.
    pauses: FxHashMap<PackId, Millis>,
    /// When the peer took each pack that it has lately taken as cache.
    cached: FxHashMap<PackId, Millis>,
    room: PeerRoom,
    unheard_pieces: usize,
    /// Every pressing pack has been considered.
    scanned: bool,
    /// How many more of the other packs that may have to travel are to be.
    backlog: usize,
}

/// What is known of a pack on the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stock {
    Asked,
    /// It has only so many pieces of the manifest, which for most is none.
    Lacks(u32),
    /// It has the manifest, and perhaps some of the bytes.
    Begun,
    Has,
    /// It has the pack, and has been asked to take a token if that was wanted.
    Receipted,
    Declined,
}

pub fn longer_pause(pause: Millis) -> Millis {
    (2 * pause).clamp(SECOND, LONGEST_PAUSE)
}

impl SendQueue {
    pub fn expecting(bytes_per_s: u64) -> Self {
        Self { window: Window::expecting(bytes_per_s), ..Self::default() }
    }

    pub fn lacks(&mut self, pack: PackId) {
        self.stock.insert(pack, Stock::Lacks(0));
    }

    pub fn has(&mut self, pack: PackId) {
        self.stock.insert(pack, Stock::Has);
    }

    pub fn known_to_have(&self, pack: PackId) -> bool {
        matches!(self.stock.get(&pack), Some(Stock::Has | Stock::Receipted))
    }

    pub fn known_to_lack(&self, pack: PackId) -> bool {
        matches!(self.stock.get(&pack), Some(Stock::Lacks(_) | Stock::Begun))
    }

    pub fn has_manifest(&self, pack: PackId) -> bool {
        self.known_to_have(pack) || self.stock.get(&pack) == Some(&Stock::Begun)
    }

    /// How many pieces of the pack's manifest the peer has.
    pub fn pieces(&self, pack: PackId) -> usize {
        if let Some(&Stock::Lacks(count)) = self.stock.get(&pack) { count as usize } else { 0 }
    }

    pub fn has_declined(&self, pack: PackId) -> bool {
        self.stock.get(&pack) == Some(&Stock::Declined)
    }

    pub fn lately_cached(&self, pack: PackId) -> bool {
        self.cached.contains_key(&pack)
    }

    /// Whether the pack is neither on its way, nor asked about, nor done with for now.
    pub fn is_open(&self, pack: PackId) -> bool {
        matches!(self.stock.get(&pack), None | Some(Stock::Lacks(_) | Stock::Begun | Stock::Has))
            && self.window.since(pack).is_none()
    }

    pub fn is_too_large(&self, bytes: u64) -> bool {
        self.room.is_too_large(bytes)
    }

    /// For how long the peer has owed an answer or a receipt.
    pub fn quiet_for(&self, now: Millis) -> Millis {
        self.window.quiet_for(now).max(self.offers.front().map_or(0, |(at, _)| now - at))
    }

    pub fn consider(&mut self, pack: PackId) {
        self.pending.push(pack);
    }

    /// Starts over, because the peer may have lost or evicted what it had.
    pub fn forget(&mut self, now: Millis) {
        self.cached.retain(|_, at| now - *at < CACHED_MEMORY);
        // A pack that it has got since costs only a manifest, and asking again costs a round trip.
        let is_far = self.window.is_far();
        self.stock.retain(|_, stock| *stock == Stock::Asked || is_far && *stock == Stock::Lacks(0));
        // What it has put off stays put off, or each round would begin the quick tries again.
        self.stock.extend(self.declined.iter().map(|&(pack, _)| (pack, Stock::Declined)));
        self.pauses.retain(|pack, _| self.stock.contains_key(pack));
        self.room.forget();
        self.scanned = false;
    }

    pub fn scan_again(&mut self) {
        self.scanned = false;
    }

    /// Takes up again what the peer has put off, or has had no room for.
    pub fn hear_load(&mut self, load: &Load, now: Millis) {
        if self.room.hear(load, now) {
            self.forget(now);
        }
        self.retry_declined(now);
    }

    fn retry_declined(&mut self, now: Millis) {
        for (pack, _) in self.declined.extract_if(.., |&mut (_, at)| at <= now) {
            self.stock.remove(&pack);
            self.pending.push(pack);
        }
    }

    /// The packs that are on their way, or in line to be.
    pub fn workload(&self) -> impl Iterator<Item = PackId> {
        let offered = self.offers.iter().flat_map(|(_, packs)| packs).map(|&(pack, _)| pack);
        let in_line = self.queue.iter().chain(&self.unasked).map(|&(_, pack)| pack);
        offered.chain(in_line).chain(self.window.packs())
    }

    /// Whether it has considered all that it was given, and has little left to send.
    pub fn is_running_out(&self) -> bool {
        self.pending.is_empty()
            && self.unasked.is_empty()
            && self.offers.is_empty()
            && self.queue.len() < SHORT_QUEUE
    }

    /// Whether it has nothing in line, and nothing left to consider.
    pub fn is_idle(&self) -> bool {
        self.is_running_out() && self.queue.is_empty() && self.scanned && self.backlog == 0
    }

    pub fn has_work(&self) -> bool {
        !self.scanned
            || !self.pending.is_empty()
            || self.is_offer_due()
            || self.wants_backlog()
            || self.can_consign()
    }

    /// Whether the last offer is answered, and few packs in line go before the next one's first.
    fn is_offer_due(&self) -> bool {
        let is_next = |first| self.queue.range(..first).nth(SHORT_QUEUE).is_none();
        self.offers.is_empty() && self.unasked.first().copied().is_some_and(is_next)
    }

    pub fn wants_backlog(&self) -> bool {
        self.backlog > 0 && self.is_running_out()
    }

    /// Has this many packs of the backlog considered, as the link runs out of others.
    pub fn allow_backlog(&mut self, packs: usize) {
        self.backlog = packs;
    }

    /// How many packs of the backlog to consider now. A scan always begins with some.
    pub fn take_backlog(&mut self, scans: bool, most: usize) -> usize {
        let packs = if scans || self.wants_backlog() { self.backlog.min(most) } else { 0 };
        self.backlog -= packs;
        packs
    }

    fn can_consign(&self) -> bool {
        self.pieces_that_fit() > 0
            && self.queue.first().is_some_and(|&(rank, _)| self.window.admits(rank))
    }

    /// A link is one queue, and token state must not wait in it.
    pub fn pieces_that_fit(&self) -> usize {
        if self.window.is_far() {
            usize::MAX
        } else {
            PIECES_AHEAD.saturating_sub(self.unheard_pieces)
        }
    }

    pub fn sent_pieces(&mut self, count: usize) {
        self.unheard_pieces += count;
    }

    pub fn piece_heard(&mut self) {
        self.unheard_pieces = self.unheard_pieces.saturating_sub(1);
    }

    /// Puts a pack back in line, of whose manifest so many pieces have been sent.
    pub fn resume_after(&mut self, rank: u64, pack: PackId, pieces: usize) {
        self.stock.insert(pack, Stock::Lacks(pieces as u32));
        self.queue.insert((rank, pack));
    }

    /// The packs to consider, and whether every pressing one must be too.
    pub fn take_pending(&mut self, offer_packs: usize) -> (Vec<PackId>, bool) {
        let scans = !std::mem::replace(&mut self.scanned, true);
        if scans {
            self.queue.clear();
            self.unasked.clear();
        }
        if self.is_offer_due() {
            let lot = std::iter::from_fn(|| self.unasked.pop_first()).take(offer_packs);
            self.pending.extend(lot.map(|(_, pack)| pack));
        }
        (std::mem::take(&mut self.pending), scans)
    }

    /// Queues the ranked packs, but for those that the peer must first be asked about.
    pub fn enqueue(
        &mut self,
        mut ranked: Vec<(u64, PackId)>,
        offer_packs: usize,
        now: Millis,
    ) -> Vec<PackId> {
        ranked.sort_unstable();
        let mut unknown = Vec::new();
        for (rank, pack) in ranked {
            match self.stock.entry(pack) {
                Entry::Occupied(_) => _ = self.queue.insert((rank, pack)),
                Entry::Vacant(slot) if unknown.len() < offer_packs => {
                    slot.insert(Stock::Asked);
                    unknown.push((pack, rank));
                }
                Entry::Vacant(_) => _ = self.unasked.insert((rank, pack)),
            }
        }
        unknown.sort_unstable();
        let packs = unknown.iter().map(|&(pack, _)| pack).collect();
        if !unknown.is_empty() {
            self.offers.push_back((now, unknown));
        }
        packs
    }

    /// The next pack in line, if the window has room for it.
    pub fn next(&mut self) -> Option<PackId> {
        self.can_consign().then(|| self.queue.pop_first())?.map(|(_, pack)| pack)
    }

    /// The next pack in line for a letter, if it goes before one of this rank.
    pub fn next_before(&mut self, rank: Option<u64>) -> Option<PackId> {
        self.queue.first().filter(|(first, _)| rank.is_none_or(|rank| *first < rank))?;
        self.queue.pop_first().map(|(_, pack)| pack)
    }

    /// Gives the packs that were asked about.
    pub fn answered(&mut self, holdings: &[Holding]) -> Vec<PackId> {
        let (_, packs) = self.offers.pop_front().unwrap_or_default();
        for (&(pack, rank), holding) in packs.iter().zip(holdings) {
            let stock = match holding {
                Holding::Nothing => Stock::Lacks(0),
                &Holding::Pieces(count) => Stock::Lacks(count),
                Holding::Manifest => Stock::Begun,
                Holding::Whole => Stock::Has,
            };
            self.stock.insert(pack, stock);
            self.queue.insert((rank, pack));
        }
        packs.into_iter().map(|(pack, _)| pack).collect()
    }

    /// Tells whether the pack was on its way to `peer`.
    pub fn receipted(
        &mut self,
        peer: NodeId,
        pack: PackId,
        outcome: &Outcome,
        now: Millis,
    ) -> bool {
        let crossed = matches!(outcome, Outcome::Stored { fetched: true, .. });
        let Some(bytes) = self.window.end(pack, crossed, now) else { return false };
        self.note_outcome(peer, pack, bytes, outcome, now);
        true
    }

    pub fn note_outcome(
        &mut self,
        peer: NodeId,
        pack: PackId,
        bytes: u64,
        outcome: &Outcome,
        now: Millis,
    ) {
        let stock = match outcome {
            Outcome::Stored { cell, fetched } => {
                if *fetched || cell.kept_by(peer) {
                    self.room.note_taken(bytes);
                }
                if !cell.kept_by(peer) {
                    self.cached.insert(pack, now);
                }
                Stock::Receipted
            }
            Outcome::NoRoom => {
                self.room.note_refusal(bytes);
                Stock::Declined
            }
            Outcome::NotNow => {
                let pause = self.pauses.entry(pack).and_modify(|it| *it = longer_pause(*it));
                self.declined.push((pack, now + *pause.or_default()));
                Stock::Declined
            }
        };
        self.stock.insert(pack, stock);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pack_that_is_always_put_off_is_tried_ever_more_rarely() {
        let (mut send_queue, pack, mut tries) = (SendQueue::expecting(1), PackId::default(), 0);
        for now in (0..2 * HOUR).step_by(100) {
            if now % (10 * MINUTE) == 0 {
                send_queue.forget(now);
            }
            send_queue.retry_declined(now);
            if send_queue.is_open(pack) {
                tries += 1;
                send_queue.window.send(pack, 1, 0, 0, now);
                send_queue.receipted(NodeId(1), pack, &Outcome::NotNow, now);
            }
        }
        // Thirteen tries take the pause to its longest, in 34 minutes.
        assert_eq!(tries, 13 + 4);
    }
}
