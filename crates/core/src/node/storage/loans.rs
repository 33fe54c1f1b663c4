//! Letting a client read results that this node has no room to announce yet.
//!
//! An announced result stays for ten minutes, so a node whose results outgrow its disk takes them in
//! turns. A client that asks for one by name need not wait for its turn. Announced results leave a
//! *gap* on the disk, where one pack at a time is on *loan*: it is not announced, and goes once it has
//! been read. Its keepers then still owe it to this node, and its turn comes later.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::StorageMut;
use super::eviction::TIME_TO_READ;
use super::holds::Hold;
use super::intake::Source;
use super::room::Tenant;
use crate::ids::{NameKey, PackId};
use crate::node::signals::Signal;
use crate::pack::{Manifest, SharedManifest};
use crate::time::{MINUTE, Millis, SECOND};

/// The gap is enough for a pack of usual results, but at most one part in this many of the disk.
const GAP_BYTES: u64 = 12_000_000;
const GAP_SHARE: u64 = 4;
/// The manifests of this many items are remembered. Peers offer the other packs again.
const WAITING_ITEMS: usize = 50_000;
/// A loan that lies unread holds up a later request for only this long. Its client may have gone.
const TIME_TO_BEGIN: Millis = MINUTE;
/// The pause after a loan that could not be had. It doubles, since the gap may never be large enough.
const FIRST_PAUSE: Millis = SECOND / 4;
const LONGEST_PAUSE: Millis = 10 * MINUTE;

#[derive(Debug, Default)]
pub struct Loans {
    /// The packs that were turned away, each with the peer that offered it last.
    waiting: BTreeMap<PackId, (Source, SharedManifest)>,
    waiting_items: usize,
    loan: Option<Loan>,
    /// When to look for a waiting pack that is asked for.
    look_at: Option<Millis>,
    pause: Millis,
}

#[derive(Debug)]
struct Loan {
    pack: PackId,
    /// The names in it that were asked for, and have yet to be read.
    unread: BTreeSet<NameKey>,
    /// How long after its arrival it ends all the same.
    life: Millis,
}

impl Loans {
    pub fn is_lent(&self, pack: PackId) -> bool {
        self.loan.as_ref().is_some_and(|loan| loan.pack == pack)
    }

    /// The pack on loan, if it was asked for by this name and has yet to be read by it.
    pub fn kept_for(&self, name: NameKey) -> Option<PackId> {
        self.loan.as_ref().filter(|loan| loan.unread.contains(&name)).map(|loan| loan.pack)
    }

    /// One that is only lent goes on waiting for its turn, and may be asked for again.
    pub fn note_shelved(&mut self, pack: PackId) {
        if !self.is_lent(pack) {
            self.forget(pack);
        }
    }

    fn forget(&mut self, pack: PackId) {
        self.waiting_items -= self.waiting.remove(&pack).map_or(0, |(_, it)| it.items.len());
    }

    fn put_off(&mut self, now: Millis) {
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        (self.loan, self.look_at) = (None, Some(now + self.pause));
    }

    fn look_now(&mut self, now: Millis) {
        (self.look_at, self.pause) = (Some(now), 0);
    }
}

impl StorageMut<'_> {
    /// Makes room for results that may be announced here, unless they would close the gap.
    pub fn make_room_to_announce(&mut self, bytes: u64, tenant: Tenant) -> Result<(), u64> {
        let capacity = self.storage.capacity(self.cx);
        let gap = GAP_BYTES.min(capacity / GAP_SHARE).max(bytes);
        let needed = bytes.saturating_add(gap);
        // Where it is other data that fills the disk, no turn is to be waited for.
        if self.taken_bytes().saturating_add(needed) > capacity && self.held_bytes() >= gap {
            // Partial packs that no peer is sending give way too, and may otherwise lie here for good.
            let idle = self.storage.incoming.values().filter(|it| it.from.is_none());
            let free = self.freeable_bytes(tenant) + idle.map(|it| it.bytes).sum::<u64>();
            if free < needed {
                return self.note_shortage(bytes, tenant, Err(free.saturating_sub(gap)));
            }
            // Results that could give way now no longer can once they are announced.
            if self.held_bytes().saturating_add(needed) > capacity {
                return self.make_room(needed, tenant).map_err(|free| free.saturating_sub(gap));
            }
        }
        self.make_room(bytes, tenant)
    }

    /// Notes a pack of results that was turned away, so that it can be fetched when it is asked for.
    pub(super) fn keep_waiting(&mut self, source: Source, manifest: SharedManifest) {
        let is_asked = self.asked_names(&manifest).next().is_some();
        let loans = &mut self.storage.loans;
        loans.forget(manifest.id);
        if loans.waiting_items + manifest.items.len() <= WAITING_ITEMS {
            loans.waiting_items += manifest.items.len();
            loans.waiting.insert(manifest.id, (Source { custody: false, ..source }, manifest));
            loans.look_at = loans.look_at.or(is_asked.then_some(self.cx.now));
        }
    }

    /// Call when a client has asked for datasets.
    pub fn review_loans(&mut self) {
        if let Some(loan) = &mut self.storage.loans.loan {
            loan.life = TIME_TO_BEGIN;
        }
        self.storage.loans.look_now(self.cx.now);
    }

    /// A peer that comes back offers its packs again.
    pub(super) fn forget_stale_offers(&mut self) {
        let stale = self.storage.loans.waiting.iter().filter(|&(&pack, (source, _))| {
            !self.neighbours.peers.contains_key(&source.peer)
                || self.cx.ledger.pack(pack).is_none_or(|cell| cell.released)
        });
        let stale: Vec<_> = stale.map(|(&pack, _)| pack).collect();
        for pack in stale {
            self.storage.loans.forget(pack);
        }
    }

    pub fn note_read_by_client(&mut self, name: NameKey) {
        if let Some(loan) = &mut self.storage.loans.loan {
            loan.unread.remove(&name);
        }
    }

    pub fn lend_in_time(&mut self) {
        self.end_loan_in_time();
        let Loans { loan, look_at, .. } = &self.storage.loans;
        if loan.is_none() && look_at.is_some_and(|at| self.cx.is_due(at)) {
            self.lend();
        }
        if let Some(at) = self.storage.loans.look_at.filter(|&at| at > self.cx.now) {
            self.cx.wake_at(at);
        }
    }

    fn asked_names(&self, manifest: &Manifest) -> impl Iterator<Item = NameKey> {
        let names = manifest.items.iter().map(|item| NameKey::of(&item.name));
        names.filter(|&name| self.requests.asked_until(name).is_some())
    }

    fn is_arriving(&self, pack: PackId) -> bool {
        self.storage.incoming.get(&pack).is_some_and(|incoming| incoming.from.is_some())
    }

    fn lend(&mut self) {
        self.storage.loans.look_at = None;
        let at_hand = self.storage.loans.waiting.values().filter(|(source, manifest)| {
            self.neighbours.peers.contains_key(&source.peer)
                && !self.is_arriving(manifest.id)
                && !self.storage.shelf.has(manifest.id)
        });
        // The latest request is the likeliest to have a client waiting, and the smallest pack to fit.
        let ranked = at_hand.filter_map(|offer @ (_, manifest)| {
            let asked = self.asked_names(manifest);
            let latest = asked.filter_map(|name| self.requests.asked_until(name)).max()?;
            Some(((latest, Reverse(manifest.size())), offer))
        });
        let Some((_, offer)) = ranked.max_by_key(|&(rank, _)| rank) else { return };
        let (source, manifest) = offer.clone();
        let (pack, unread) = (manifest.id, self.asked_names(&manifest).collect());
        self.storage.loans.loan = Some(Loan { pack, unread, life: TIME_TO_READ });
        self.take_up(source, manifest);
        self.end_loan_in_time();
    }

    fn end_loan_in_time(&mut self) {
        let Some(Loan { pack, ref unread, life }) = self.storage.loans.loan else { return };
        let is_read = unread.is_empty();
        let Some(stored) = self.storage.shelf.get(pack) else {
            if !self.is_arriving(pack) {
                self.storage.loans.put_off(self.cx.now);
            }
            return;
        };
        if !is_read && !self.cx.is_due(stored.usage.arrived + life) {
            return;
        }
        let (manifest, may_go) =
            (stored.manifest.clone(), stored.spare && !self.holds(Hold::PinHere, &stored.manifest));
        self.storage.loans.loan = None;
        self.storage.loans.look_now(self.cx.now);
        if may_go {
            self.evict(pack);
        } else {
            // It has to stay, so it has its turn now.
            self.storage.loans.forget(pack);
            let names = manifest.items.iter().map(|item| NameKey::of(&item.name));
            for name in names {
                self.cx.signal(Signal::OutputFound(name));
            }
            self.review_pack(pack, false);
        }
    }
}
