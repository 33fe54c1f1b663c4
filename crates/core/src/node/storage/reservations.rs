//! How much released data may go for packs that have yet to come.
//!
//! A transfer has all its room set aside when it is asked for. It may then queue for hours, or be cut
//! for good. A released pack may be the last copy of something that is pinned out of reach. So one goes
//! only as bytes arrive, and only while the room that is set aside is *modest*:
//! that of one pack, and a small share of the disk.
//!
//! That alone could undo the same transfers for ever. So one that it has undone twice is *shielded*.

use std::cmp::Reverse;
use std::collections::VecDeque;

use super::intake::{Incoming, Source};
use super::room::Tenant;
use super::{Storage, StorageMut};
use crate::ids::{NodeId, PackId};
use crate::io::Write;
use crate::node::context::Context;
use crate::pack::SharedManifest;
use crate::record::Record;
use crate::wire::Outcome;

/// Further consignments are put off.
const MOST_QUEUED: usize = 1024;
/// So many packs that were given up are remembered.
const MOST_SETBACKS: usize = 1024;
/// A pack that was given up only once mostly had no bytes here.
const SETBACKS_TO_SHIELD: u8 = 2;

/// The consignments that wait for fetches to end, in the order of their turns. They have no answer yet,
/// so to their senders the link only seems slow.
#[derive(Debug, Default)]
pub struct Queue {
    waiting: VecDeque<(Turn, Source, SharedManifest)>,
    /// The size of the packs that were being fetched when the first was last tried.
    tried_behind: Option<u64>,
    /// How often each pack was given up to spare released data, in the order of the first times.
    setbacks: VecDeque<(PackId, u8)>,
}

/// Whether the pack is urgent, and its rank.
type Turn = (Reverse<bool>, u64);

impl Queue {
    pub fn forget(&mut self, peer: NodeId) {
        self.waiting.retain(|(_, source, _)| source.peer != peer);
    }

    fn note_setback(&mut self, pack: PackId) {
        match self.setbacks.iter_mut().find(|(known, _)| *known == pack) {
            Some((_, count)) => *count = count.saturating_add(1),
            None => self.setbacks.push_back((pack, 1)),
        }
        if self.setbacks.len() > MOST_SETBACKS {
            self.setbacks.pop_front();
        }
    }
}

impl Storage {
    pub fn resume_setbacks(&mut self, setbacks: Vec<(PackId, u8)>) {
        self.queue.setbacks = setbacks.into();
    }

    pub(super) fn fetching_bytes(&self) -> u64 {
        self.incoming.totals().fetching
    }

    /// Whether the room for the chosen packs, and for one more of these `bytes`, is modest.
    fn is_modest(&self, cx: &Context, bytes: u64, chosen: impl Fn(&Incoming) -> bool) -> bool {
        let sizes = self.incoming.values().filter(|it| chosen(it)).map(|it| it.bytes);
        let (sum, largest) =
            sizes.fold((bytes, bytes), |(sum, most), it| (sum.saturating_add(it), most.max(it)));
        sum - largest <= self.share_of_partials(cx)
    }

    /// Whether the pack has room set aside, and has been sent lately.
    fn is_coming(&self, cx: &Context, pack: PackId) -> bool {
        self.incoming.get(&pack).is_some_and(|it| {
            !it.is_abandoned && (it.from.is_some() || cx.now - it.since < cx.fleet.silence)
        })
    }

    /// There is one at a time, and no later one takes its place while it is coming.
    fn shielded(&self, cx: &Context) -> Option<PackId> {
        let undone = self.queue.setbacks.iter().filter(|(_, count)| *count >= SETBACKS_TO_SHIELD);
        undone.map(|&(pack, _)| pack).find(|&pack| self.is_coming(cx, pack))
    }
}

impl StorageMut<'_> {
    /// What is taken, less the bytes still to come for which released data can make way when they do.
    pub(super) fn booked_bytes(&self) -> u64 {
        self.taken_bytes() - self.storage.incoming.totals().promised
    }

    /// Frees the room that was cleared ahead while nothing here was released, or before this start.
    pub(super) fn promise_all_to_come(&mut self) {
        if self.storage.reclaimable_bytes() > 0 {
            self.storage.incoming.update_all(|it| it.promised = it.to_come);
        }
    }

    /// Gives up the fetches whose promised room these `bytes` of raw data are about to take.
    pub(super) fn break_promises(&mut self, bytes: u64) {
        self.promise_all_to_come();
        self.abandon_fetches_while(
            |it| it.promised > 0,
            |this| {
                let storage = &*this.storage;
                storage.used_bytes() + storage.fetching_bytes() + bytes
                    > storage.capacity_for(this.cx, Tenant::Instrument)
                        + storage.custody.spare_bytes
            },
        );
    }

    /// Whether the pack fits in place of released data. Idle cache makes up what that lacks.
    pub(super) fn fit_over_released(&mut self, bytes: u64, tenant: Tenant) -> bool {
        let needed = bytes.saturating_add(self.storage.margin_for(self.cx, tenant));
        if needed > self.storage.room_for(self.cx, tenant) {
            return false;
        }
        let short = |this: &Self| {
            this.taken_bytes() + needed
                > this.storage.capacity(this.cx) + this.storage.reclaimable_bytes()
        };
        if short(self) && needed <= self.freeable_bytes(Tenant::Guest) {
            self.evict_idle_while(short);
        }
        !short(self)
    }

    /// Sessions have brought all but so many bytes.
    pub fn note_progress(&mut self, pack: PackId, to_come: u64) {
        let to_come = self.cx.full_size(to_come);
        self.storage.incoming.update(pack, |it| {
            let fetched = it.bytes.saturating_sub(to_come);
            if it.last_fetched.is_some() && fetched > it.fetched {
                it.last_fetched = Some(self.cx.now);
            }
            (it.to_come, it.fetched) = (it.to_come.min(to_come), fetched);
        });
    }

    pub fn fetching(&mut self, pack: PackId, to_come: u64) {
        self.note_progress(pack, to_come);
        self.make_room_for_parts(pack);
    }

    /// Makes room for the bytes that have come. The rest is at full scale.
    pub(super) fn arriving(&mut self, pack: PackId, to_come: u64) {
        self.storage.incoming.update(pack, |it| it.to_come = it.to_come.min(to_come));
        if self.storage.incoming.get(&pack).is_some_and(|it| it.promised > to_come) {
            self.storage.incoming.update(pack, |it| it.promised = to_come);
            self.clear_for_arrivals();
        }
    }

    /// Whether the pack needs the room of released data, and must let other fetches end first. One that
    /// is urgent waits only for its like.
    pub(super) fn must_queue(&self, bytes: u64, tenant: Tenant, is_urgent: bool) -> bool {
        let is_ahead = |it: &Incoming| {
            it.from.is_some_and(|from| it.is_urgent >= is_urgent || from == self.cx.me)
        };
        let needed = bytes.saturating_add(self.storage.margin_for(self.cx, tenant));
        self.storage.reclaimable_bytes() > 0
            && self.taken_bytes().saturating_add(needed) > self.storage.capacity(self.cx)
            && !self.storage.is_modest(self.cx, bytes, is_ahead)
            && needed <= self.storage.room_for(self.cx, tenant)
            && needed + self.spared_bytes() > self.freeable_bytes(Tenant::Guest)
    }

    /// Gives the outcome, unless the pack now waits for its turn. The bytes in a letter cannot wait.
    pub(super) fn enqueue(
        &mut self,
        source: Source,
        manifest: SharedManifest,
        is_urgent: bool,
    ) -> Option<Outcome> {
        let (waiting, turn) = (&mut self.storage.queue.waiting, (Reverse(is_urgent), source.rank));
        if source.by_letter || waiting.len() >= MOST_QUEUED {
            return Some(Outcome::NotNow);
        }
        waiting.insert(waiting.partition_point(|it| it.0 <= turn), (turn, source, manifest));
        None
    }

    /// Takes up the queued consignments, as far as the first that must still wait.
    pub fn take_up_queued(&mut self) {
        let Queue { waiting, tried_behind, .. } = &self.storage.queue;
        if waiting.is_empty() || *tried_behind == Some(self.storage.fetching_bytes()) {
            return;
        }
        let mut waiting = std::mem::take(&mut self.storage.queue.waiting);
        while let Some((_, source, manifest)) = waiting.front() {
            self.take_up(*source, manifest.clone());
            if !self.storage.queue.waiting.is_empty() {
                break;
            }
            waiting.pop_front();
        }
        let tried_behind = (!waiting.is_empty()).then(|| self.storage.fetching_bytes());
        (self.storage.queue.waiting, self.storage.queue.tried_behind) = (waiting, tried_behind);
    }

    /// The released packs, and the part of the cache that goes only after them.
    pub(super) fn spared_bytes(&self) -> u64 {
        self.storage.reclaimable_bytes() + self.storage.custody.spare_bytes.min(self.room_margin())
    }

    /// Gives up transfers until their room, with `bytes` more, is modest. Fetches go first, since the
    /// latest has most likely yet to begin.
    pub(super) fn cut_reservations(&mut self, bytes: u64, pressed: impl Fn(&Self) -> bool + Copy) {
        self.promise_all_to_come();
        if !pressed(self) {
            return;
        }
        let (me, shielded) = (self.cx.me, self.storage.shielded(self.cx));
        let may_go = |it: &Incoming| Some(it.manifest.id) != shielded;
        let is_fetch = |it: &Incoming| may_go(it) && it.from.is_some();
        let packs = self.storage.incoming.keys().copied();
        let mut coming = Vec::from_iter(packs.filter(|&it| self.storage.is_coming(self.cx, it)));
        self.abandon_fetches_while(
            |it| may_go(it) && it.from != Some(me),
            |this| pressed(this) && !this.storage.is_modest(this.cx, bytes, is_fetch),
        );
        self.drop_partials_while(
            |_, manifest| Some(manifest.id) != shielded,
            |this| {
                let is_modest = || this.storage.is_modest(this.cx, bytes, may_go);
                pressed(this) && (this.has_ample_partials() || !is_modest())
            },
        );
        coming.retain(|&pack| !self.storage.is_coming(self.cx, pack));
        if !coming.is_empty() {
            let Storage { queue, shelf, .. } = self.storage;
            queue.setbacks.retain(|&(pack, _)| !shelf.has(pack));
            for pack in coming {
                queue.note_setback(pack);
            }
            self.cx.write(Write::Put(Record::Setbacks(queue.setbacks.clone().into())));
        }
    }
}
