//! Packs that come by letter.
//!
//! Such a pack is admitted like any other, and then waits as a partial pack that no peer is sending.
//! So its pieces lie within room that was set aside, and go when that room is needed.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;

use super::Storage;
use super::intake::Source;
use super::room::Tenant;
use crate::ids::PackId;
use crate::io::Effect;
use crate::io::mail::{Bytes, MailEffect, Piece};
use crate::ledger::copies::PackCell;
use crate::node::access::StorageMut;
use crate::pack::{Manifest, SharedManifest};
use crate::wire::{Fate, Outcome};

/// The ranges of each pack that the driver holds.
pub type Spool = BTreeMap<PackId, RangeSet<u64>>;

impl Storage {
    pub fn fate_of(&self, pack: PackId) -> Fate {
        if self.shelf.has(pack) {
            Fate::Whole
        } else if let Some(incoming) = self.incoming.get(&pack) {
            let spooled = self.spool.get(&pack).into_iter().flat_map(RangeSet::iter).cloned();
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
        let outcome = self.admit(source, manifest);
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
        let urgency = |it: &Manifest| (it.label.is_results(), it.label.priority);
        let begun = self.storage.spool.keys().filter_map(|pack| self.storage.incoming.get(pack));
        let alike = begun.filter(|it| {
            self.cx.now - it.since < self.cx.fleet.silence
                && urgency(&it.manifest) >= urgency(manifest)
        });
        let room = self.storage.room_for(self.cx, tenant);
        let left = room.checked_sub(self.cx.full_size(manifest.size()));
        left.is_some_and(|left| left < alike.map(|it| it.bytes).sum())
    }

    /// The parts of a piece that are awaited and not here yet.
    fn gaps_in(&self, piece: Piece) -> Vec<Range<u64>> {
        let incoming = self.storage.incoming.get(&piece.pack).filter(|it| it.from.is_none());
        if !incoming.is_some_and(|it| piece.is_cut_from(it.manifest.size(), self.cx.data_scale)) {
            return Vec::new();
        }
        let none = RangeSet::new();
        self.storage.spool.get(&piece.pack).unwrap_or(&none).gaps(&piece.range()).collect()
    }

    pub fn piece_arrived(&mut self, piece: Piece, bytes: &Bytes) {
        for gap in self.gaps_in(piece) {
            let within = (gap.start - piece.offset) as usize..(gap.end - piece.offset) as usize;
            let bytes = Bytes(bytes.0.get(within).unwrap_or_default().into());
            self.storage.spool.entry(piece.pack).or_default().insert(gap.clone());
            self.cx.effect(Effect::Mail(MailEffect::Spool(Piece::of(piece.pack, gap), bytes)));
        }
        self.assemble_if_whole(piece.pack);
    }

    pub fn resume_piece(&mut self, piece: Piece) {
        let gaps = self.gaps_in(piece);
        if gaps.is_empty() {
            self.storage.spool.remove(&piece.pack);
            return self.cx.effect(Effect::Mail(MailEffect::Unspool(piece.pack)));
        }
        self.storage.spool.entry(piece.pack).or_default().extend(gaps);
        self.assemble_if_whole(piece.pack);
    }

    /// Until the driver answers, the pack counts as being fetched from this node itself.
    fn assemble_if_whole(&mut self, pack: PackId) {
        let Storage { incoming, spool, .. } = self.storage;
        let Some(incoming) = incoming.get_mut(&pack).filter(|it| it.from.is_none()) else { return };
        let first = spool.get(&pack).and_then(|ranges| ranges.get(&0));
        if first.map_or(0, |range| range.end) >= incoming.manifest.size() {
            spool.remove(&pack);
            (incoming.from, incoming.since) = (Some(self.cx.me), self.cx.now);
            self.cx.effect(Effect::Mail(MailEffect::Assemble(incoming.manifest.clone())));
        }
    }

    /// Deletes the pieces of the packs that have been given up, or have come another way.
    pub fn clear_spool(&mut self) {
        let Storage { incoming, spool, .. } = self.storage;
        for (pack, _) in spool.extract_if(.., |pack, _| !incoming.contains_key(pack)) {
            self.cx.effect(Effect::Mail(MailEffect::Unspool(pack)));
        }
    }
}
