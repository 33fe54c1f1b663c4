//! Packs that come by letter.
//!
//! Such a pack is admitted like any other, and then waits as a partial pack that no peer is sending.
//! So its pieces lie within room that was set aside, and go when that room is needed.

mod strays;

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;

use self::strays::Strays;
use super::intake::{Incoming, Source};
use super::room::Tenant;
use super::{Storage, StorageMut};
use crate::ids::{NodeId, PackId};
use crate::io::mail::{Bytes, MailEffect, Piece};
use crate::io::{Effect, Write};
use crate::ledger::copies::PackCell;
use crate::pack::{Manifest, SharedManifest};
use crate::time::{HOUR, Millis};
use crate::wire::{Fate, Outcome};

/// A pack that its sender no longer asks about counts as coming for this long after its last consignment.
const LAST_WORD: Millis = HOUR;
/// A pack that cannot be stored is still tried this often.
const LONGEST_PAUSE: Millis = 12 * HOUR;

#[derive(Debug, Default)]
pub struct Spool {
    /// What the driver holds of each pack.
    ranges: BTreeMap<PackId, RangeSet<u64>>,
    strays: Strays,
    /// For each pack that could not be stored, from its first failure to its next try.
    pauses: BTreeMap<PackId, Range<Millis>>,
}

type Urgency = (bool, u8);

fn urgency(manifest: &Manifest) -> Urgency {
    (manifest.label.is_results(), manifest.label.priority)
}

impl Storage {
    pub fn fate_of(&self, pack: PackId, now: Millis) -> Fate {
        if self.shelf.has(pack) {
            Fate::Whole
        } else if self.spool.pauses.get(&pack).is_some_and(|pause| pause.contains(&now)) {
            Fate::NotNow
        } else if let Some(incoming) = self.incoming.get(&pack) {
            let spooled =
                self.spool.ranges.get(&pack).into_iter().flat_map(RangeSet::iter).cloned();
            let coming = incoming.from.map(|_| 0..incoming.manifest.size());
            Fate::Begun(spooled.chain(coming).collect())
        } else {
            Fate::Unknown
        }
    }
}

impl StorageMut<'_> {
    /// Gives the refusal, if there is one.
    pub fn consigned_by_letter(
        &mut self,
        source: Source,
        pack: PackId,
        manifest: Option<SharedManifest>,
        cell: PackCell,
    ) -> Option<Fate> {
        let manifest = self.manifest_at_hand(pack).or(manifest)?;
        self.cx.ledger.add_to_pack(pack, cell);
        let strays = self.storage.spool.strays.take(pack);
        if self.storage.spool.pauses.get(&pack).is_some_and(|pause| pause.contains(&self.cx.now)) {
            return Some(Fate::NotNow);
        }
        let outcome = self.admit(source, manifest);
        for (piece, bytes) in &strays {
            self.spool_piece(*piece, bytes);
        }
        self.assemble_if_whole(pack);
        match outcome? {
            Outcome::Stored { .. } => None,
            Outcome::NoRoom => Some(Fate::NoRoom),
            Outcome::NotNow => Some(Fate::NotNow),
        }
    }

    /// Whether the pack fits only in place of its like that are still coming. Such packs would drive
    /// each other out before any was whole.
    pub(super) fn would_crowd_spool(&self, manifest: &Manifest, tenant: Tenant) -> bool {
        let (mut alike, mut lesser) = (0, 0);
        for idle in self.storage.incoming.values().filter(|it| it.from.is_none()) {
            let is_alike = self.urgency_in_post(idle) >= Some(urgency(manifest));
            *if is_alike { &mut alike } else { &mut lesser } += idle.bytes;
        }
        let (bytes, room) =
            (self.cx.full_size(manifest.size()), self.storage.room_for(self.cx, tenant));
        if alike == 0 || bytes > room {
            return false;
        } else if alike + bytes > room {
            return true;
        } else if self.taken_bytes() + bytes <= self.storage.capacity(self.cx) {
            return false;
        }
        // That room counts copies that are deleted only after partial packs.
        let is_ample = self.storage.reclaimable_bytes() > 0
            && alike + bytes > self.storage.share_of_partials(self.cx);
        let spared = if is_ample { self.spared_bytes() } else { 0 };
        bytes + spared > self.freeable_bytes(Tenant::Guest) + lesser
    }

    /// `None` unless letters have brought some of the pack, and the rest is to be expected.
    pub(super) fn urgency_in_post(&self, incoming: &Incoming) -> Option<Urgency> {
        let (pack, idle_for) = (incoming.manifest.id, self.cx.now - incoming.since);
        let is_coming = self.storage.spool.ranges.contains_key(&pack)
            && idle_for < self.cx.fleet.silence
            && (idle_for < LAST_WORD || self.neighbours.is_asked_about(pack))
            && !self.is_needless(&incoming.manifest);
        is_coming.then(|| urgency(&incoming.manifest))
    }

    /// The parts of a piece that are awaited and not here yet.
    fn gaps_in(&self, piece: Piece) -> Vec<Range<u64>> {
        let incoming = self.storage.incoming.get(&piece.pack).filter(|it| it.from.is_none());
        if !incoming.is_some_and(|it| piece.is_cut_from(it.manifest.size(), self.cx.data_scale)) {
            return Vec::new();
        }
        let none = RangeSet::new();
        self.storage.spool.ranges.get(&piece.pack).unwrap_or(&none).gaps(&piece.range()).collect()
    }

    pub fn piece_arrived(&mut self, from: NodeId, piece: Piece, bytes: Bytes) {
        if self.storage.incoming.contains_key(&piece.pack) {
            self.spool_piece(piece, &bytes);
            self.assemble_if_whole(piece.pack);
        } else if !self.storage.shelf.has(piece.pack)
            && !self.neighbours.has_refused(from, piece.pack)
        {
            self.storage.spool.strays.keep(piece, bytes, self.cx.now);
        }
    }

    fn spool_piece(&mut self, piece: Piece, bytes: &Bytes) {
        for gap in self.gaps_in(piece) {
            let within = (gap.start - piece.offset) as usize..(gap.end - piece.offset) as usize;
            let bytes = Bytes(bytes.0.get(within).unwrap_or_default().into());
            if self.note_spooled(piece.pack, [gap.clone()]) {
                return self.put_off_pieces(piece.pack, gap);
            }
            self.cx.effect(Effect::Mail(MailEffect::Spool(Piece::of(piece.pack, gap), bytes)));
        }
    }

    /// A crash can have cut it short, and the others still count then.
    pub fn resume_piece(&mut self, piece: Piece) {
        let Some(incoming) = self.storage.incoming.get(&piece.pack) else {
            return self.cx.effect(Effect::Mail(MailEffect::Unspool(piece.pack)));
        };
        if incoming.from.is_some() {
            return;
        }
        let gaps = self.gaps_in(piece.whole_grains(incoming.manifest.size(), self.cx.data_scale));
        self.note_spooled(piece.pack, gaps);
        self.assemble_if_whole(piece.pack);
    }

    /// Tells whether the parts must give way to what sessions have brought.
    fn note_spooled(&mut self, pack: PackId, parts: impl IntoIterator<Item = Range<u64>>) -> bool {
        self.storage.spool.ranges.entry(pack).or_default().extend(parts);
        // Pieces are stored with no pause in which to delete, so a small file system is cleared ahead.
        if self.storage.file_system_margin(self.cx).is_some() {
            self.arriving(pack, 0);
        }
        self.make_room_for_parts(pack)
    }

    /// The size of an awaited pack, and what sessions and letters have brought of it together.
    fn size_and_parts(&self, pack: PackId) -> Option<(u64, u64)> {
        let incoming = self.storage.incoming.get(&pack)?;
        let ranges = self.storage.spool.ranges.get(&pack).into_iter().flat_map(RangeSet::iter);
        let spooled = self.cx.full_size(ranges.map(|it| it.end - it.start).sum());
        Some((incoming.bytes, incoming.fetched + spooled))
    }

    pub(super) fn make_room_for_parts(&mut self, pack: PackId) -> bool {
        let Some((size, parts)) = self.size_and_parts(pack) else { return false };
        self.arriving(pack, size.saturating_sub(parts));
        self.book_both_ways(pack)
    }

    /// A pack's two parts can take up to twice its size. If no room can be made for that, the part goes
    /// that is not growing. But what sessions bring after such a loss stays while they go on, or the two could
    /// undo each other for ever. Tells whether the spool must not grow.
    pub(super) fn book_both_ways(&mut self, pack: PackId) -> bool {
        let Some((size, parts)) = self.size_and_parts(pack) else { return false };
        self.storage.incoming.update(pack, |it| it.surplus = parts.saturating_sub(size));
        if parts <= size {
            return false;
        }
        self.clear_for_arrivals();
        let Some(incoming) = self.storage.incoming.get(&pack).filter(|_| self.is_over()) else {
            return false;
        };
        if incoming.from.is_some() {
            self.storage.spool.ranges.remove(&pack);
            self.cx.effect(Effect::Mail(MailEffect::Unspool(pack)));
        } else if incoming.last_fetched.is_some_and(|at| self.cx.now - at < self.cx.fleet.silence) {
            return true;
        } else {
            let undone = (0, Some(self.cx.now));
            self.storage.incoming.update(pack, |it| (it.fetched, it.last_fetched) = undone);
            self.cx.write(Write::DropPack(pack));
        }
        self.storage.incoming.update(pack, |it| it.surplus = 0);
        false
    }

    /// Forgets a part that was not spooled after all, and has the sender wait.
    fn put_off_pieces(&mut self, pack: PackId, part: Range<u64>) {
        let Storage { spool, .. } = self.storage;
        spool.ranges.entry(pack).or_default().remove(part);
        spool.pauses.insert(pack, self.cx.now..self.cx.now + LONGEST_PAUSE);
        if let Some((size, parts)) = self.size_and_parts(pack) {
            self.storage.incoming.update(pack, |it| it.surplus = parts.saturating_sub(size));
        }
    }

    /// Until the driver answers, the pack counts as being fetched from this node itself.
    fn assemble_if_whole(&mut self, pack: PackId) {
        let Storage { incoming, spool, .. } = self.storage;
        let Some(idle) = incoming.get(&pack).filter(|it| it.from.is_none()) else { return };
        let first = spool.ranges.get(&pack).and_then(|ranges| ranges.get(&0));
        if first.map_or(0, |range| range.end) >= idle.manifest.size() {
            spool.ranges.remove(&pack);
            self.cx.effect(Effect::Mail(MailEffect::Assemble(idle.manifest.clone())));
            incoming.update(pack, |it| (it.from, it.since) = (Some(self.cx.me), self.cx.now));
        }
    }

    /// Each try costs the link the whole pack. So the next waits as long as the trouble has lasted.
    pub fn assembly_failed(&mut self, pack: PackId) {
        let (me, now) = (self.cx.me, self.cx.now);
        let pause = self.storage.spool.pauses.entry(pack).or_insert(now..now);
        pause.end = now + LONGEST_PAUSE.min(now - pause.start);
        self.fetch_failed(me, pack);
    }

    /// Deletes the pieces of the packs that have been given up, or have come another way.
    pub fn clear_spool(&mut self) {
        let Storage { incoming, spool, .. } = self.storage;
        spool.strays.shed(self.cx.now);
        spool.pauses.retain(|pack, _| incoming.contains_key(pack));
        for (pack, _) in spool.ranges.extract_if(.., |pack, _| !incoming.contains_key(pack)) {
            self.cx.effect(Effect::Mail(MailEffect::Unspool(pack)));
        }
    }
}
