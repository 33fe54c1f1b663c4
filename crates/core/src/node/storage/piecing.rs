//! Long manifests that arrive piece by piece, over as many contacts and starts as it takes.

use std::collections::BTreeMap;

use crate::ids::PackId;
use crate::io::Write;
use crate::node::access::StorageMut;
use crate::pack::SharedManifest;
use crate::record::{Record, RecordKey};
use crate::time::Millis;
use crate::wire::{Holding, Piece};

/// The most manifests that are kept in pieces. A sender finishes one before it begins a lesser one.
const MOST_MANIFESTS: usize = 16;

#[derive(Debug, Default)]
pub struct Piecing {
    /// Each manifest's first pieces, and when the last of them came.
    manifests: BTreeMap<PackId, (Vec<Piece>, Millis)>,
}

impl Piecing {
    pub fn holding(&self, pack: PackId) -> Holding {
        match self.manifests.get(&pack).and_then(|(pieces, _)| pieces.last()) {
            None => Holding::Nothing,
            Some(piece) if piece.is_last() => Holding::Manifest,
            Some(piece) => Holding::Pieces(piece.index + 1),
        }
    }

    /// Tells whether it was the one that was needed next.
    fn add(&mut self, piece: Piece, now: Millis) -> bool {
        let had = self.manifests.get(&piece.pack).map_or(0, |(pieces, _)| pieces.len());
        let is_next = piece.follows(had);
        if is_next {
            let (pieces, at) = self.manifests.entry(piece.pack).or_default();
            pieces.push(piece);
            *at = now;
        }
        is_next
    }
}

impl StorageMut<'_> {
    pub fn hear_piece(&mut self, piece: Piece) {
        let kept = self.storage.piecing.manifests.get(&piece.pack);
        if kept.is_some_and(|(pieces, _)| !pieces[0].is_akin(&piece)) {
            self.drop_pieces(piece.pack);
        }
        if !self.has_manifest(piece.pack) && self.storage.piecing.add(piece.clone(), self.cx.now) {
            self.cx.write(Write::Put(Record::Piece(piece)));
        }
        let manifests = &self.storage.piecing.manifests;
        if manifests.len() > MOST_MANIFESTS
            && let Some((&idlest, _)) = manifests.iter().min_by_key(|(_, (_, at))| at)
        {
            self.drop_pieces(idlest);
        }
    }

    pub fn load_piece(&mut self, piece: Piece) {
        let key = RecordKey::Piece(piece.pack, piece.index);
        if !self.storage.piecing.add(piece, self.cx.now) {
            self.cx.write(Write::Delete(key));
        }
    }

    /// The manifest, once all its pieces are here. They stay until there is room for its pack.
    pub(super) fn join_pieces(&mut self, pack: PackId) -> Option<SharedManifest> {
        if self.storage.piecing.holding(pack) != Holding::Manifest {
            return None;
        }
        let manifest = Piece::join(&self.storage.piecing.manifests[&pack].0);
        if manifest.is_none() {
            self.drop_pieces(pack);
        }
        manifest
    }

    /// Time alone costs no pieces, because the next contact may be days away.
    pub(super) fn drop_needless_pieces(&mut self) {
        let is_needless = |&pack: &PackId| {
            self.has_manifest(pack) || self.cx.ledger.pack(pack).is_some_and(|cell| cell.released)
        };
        let packs = self.storage.piecing.manifests.keys().copied();
        for pack in Vec::from_iter(packs.filter(is_needless)) {
            self.drop_pieces(pack);
        }
    }

    fn has_manifest(&self, pack: PackId) -> bool {
        self.storage.shelf.has(pack) || self.storage.incoming.contains_key(&pack)
    }

    fn drop_pieces(&mut self, pack: PackId) {
        let pieces = self.storage.piecing.manifests.remove(&pack).into_iter().flat_map(|it| it.0);
        pieces.for_each(|piece| self.cx.write(Write::Delete(RecordKey::Piece(pack, piece.index))));
    }
}
