//! Long manifests that arrive piece by piece, over as many contacts and starts as it takes.

use std::collections::BTreeMap;

use super::StorageMut;
use crate::ids::PackId;
use crate::io::Write;
use crate::pack::SharedManifest;
use crate::record::{Record, RecordKey};
use crate::time::{Millis, SOL};
use crate::wire::{Holding, ManifestPiece, WIRE_VERSION};

/// Pieces are kept for this long after the last came, since the next contact may be days away.
const PATIENCE: Millis = 30 * SOL;

#[derive(Debug, Default)]
pub struct Piecing {
    /// Each manifest's first pieces, and when the last of them came in mission time.
    manifests: BTreeMap<PackId, (Vec<ManifestPiece>, Millis)>,
    /// How many pieces of each have records.
    stored: BTreeMap<PackId, usize>,
}

impl Piecing {
    pub fn holding(&self, pack: PackId) -> Holding {
        let count = self.manifests.get(&pack).map(|(pieces, _)| pieces.len() as u32);
        count.map_or(Holding::Nothing, Holding::Pieces)
    }

    /// The manifest, if all its pieces are here. They stay until there is room for its pack.
    fn join(&mut self, pack: PackId) -> Option<SharedManifest> {
        let manifest = ManifestPiece::join(&self.manifests.get(&pack)?.0);
        if manifest.is_none() {
            self.manifests.remove(&pack);
        }
        manifest
    }

    /// Past the `most` pieces, the manifests with the fewest give way. So however many senders take
    /// turns, those that are furthest on get through.
    fn add(&mut self, piece: ManifestPiece, now: Millis, most: usize) {
        let pack = piece.pack;
        let (mut pieces, _) = self.manifests.remove(&pack).unwrap_or_default();
        piece.add_to(&mut pieces);
        while self.manifests.values().map(|(it, _)| it.len()).sum::<usize>() + pieces.len() > most
            && let Some((&least, _)) = self.manifests.iter().min_by_key(|(_, (it, _))| it.len())
        {
            self.manifests.remove(&least);
        }
        if !pieces.is_empty() {
            self.manifests.insert(pack, (pieces, now));
        }
    }

    /// The writes that delete the records of the pieces that have been dropped.
    fn deletions(&mut self) -> Vec<Write> {
        let mut writes = Vec::new();
        self.stored.retain(|&pack, stored| {
            let kept = self.manifests.get(&pack).map_or(0, |(pieces, _)| pieces.len());
            writes
                .extend((kept..*stored).map(|at| Write::Delete(RecordKey::Piece(pack, at as u32))));
            *stored = kept.min(*stored);
            *stored > 0
        });
        writes
    }
}

impl StorageMut<'_> {
    pub fn hear_manifest_piece(&mut self, piece: ManifestPiece) {
        self.drop_needless_pieces();
        let (piecing, pack, now) = (&mut self.storage.piecing, piece.pack, self.cx.mission_time());
        let index = piece.index as usize;
        piecing.add(piece, now, ManifestPiece::MOST);
        // A piece of other bytes may have taken the place of the first.
        let pieces = piecing.manifests.get(&pack).map_or(&[][..], |(pieces, _)| pieces);
        if let Some(last) = pieces.last().filter(|_| pieces.len() == index + 1) {
            let stored = piecing.stored.entry(pack).or_default();
            *stored = pieces.len().max(*stored);
            self.cx.write(Write::Put(Record::Piece(last.clone().into(), WIRE_VERSION, now)));
        }
        self.delete_dropped_pieces();
    }

    pub(super) fn join_pieces(&mut self, pack: PackId) -> Option<SharedManifest> {
        let manifest = self.storage.piecing.join(pack);
        self.delete_dropped_pieces();
        manifest
    }

    /// Keeps those that follow each other, and that this release can decode.
    pub fn load_pieces(&mut self, mut all: Vec<(ManifestPiece, u32, Millis)>) {
        all.sort_by_key(|(piece, ..)| (piece.pack, piece.index));
        for (piece, wire, at) in all {
            self.storage.piecing.stored.insert(piece.pack, piece.index as usize + 1);
            if wire == WIRE_VERSION {
                self.storage.piecing.add(piece, at, ManifestPiece::MOST);
            }
        }
        self.delete_dropped_pieces();
    }

    pub(super) fn drop_needless_pieces(&mut self) {
        self.storage.piecing.manifests.retain(|&pack, (_, at)| {
            self.cx.mission_time() < *at + PATIENCE
                && !self.storage.shelf.has(pack)
                && !self.storage.incoming.contains_key(&pack)
                && !self.cx.ledger.pack(pack).is_some_and(|cell| cell.released)
        });
        self.delete_dropped_pieces();
    }

    fn delete_dropped_pieces(&mut self) {
        for write in self.storage.piecing.deletions() {
            self.cx.write(write);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::Hash;
    use crate::pack::{Blob, Item, LISTED_BYTES, Label, Manifest, Origin, Stamp};

    fn long_manifest(seq: u32) -> SharedManifest {
        let noise = |k: usize| (k.to_string(), Hash::of(&k.to_le_bytes()).to_string());
        let item = Item {
            name: "wide".into(),
            blob: Blob { hash: Hash::of(b""), size: 1, tree: false },
            origin: Origin::Raw { attributes: (0..LISTED_BYTES / 10).map(noise).collect() },
            born: None,
            made: Stamp::at(0),
        };
        let label = Label { to: Vec::new(), priority: 0, due: None };
        Manifest { id: PackId { seq, ..PackId::default() }, label, items: [item].into() }.into()
    }

    #[test]
    fn the_records_of_dropped_pieces_are_deleted_once() {
        let (mut piecing, pieces) = (Piecing::default(), ManifestPiece::cut(&long_manifest(0)));
        let pack = pieces[0].pack;
        piecing.add(pieces[0].clone(), 0, ManifestPiece::MOST);
        piecing.stored.insert(pack, 3);
        let deleted = |piecing: &mut Piecing| {
            let index = |write| match write {
                Write::Delete(RecordKey::Piece(_, index)) => index,
                other => panic!("{other:?}"),
            };
            Vec::from_iter(piecing.deletions().into_iter().map(index))
        };
        assert_eq!(deleted(&mut piecing), [1, 2]);
        assert!(piecing.join(pack).is_none());
        assert_eq!(deleted(&mut piecing), [0]);
        assert!(deleted(&mut piecing).is_empty() && piecing.stored.is_empty());
    }

    #[test]
    fn senders_that_take_turns_all_get_through_though_few_fit_at_once() {
        let mut left = Vec::from_iter((0..20).map(|seq| ManifestPiece::cut(&long_manifest(seq))));
        let (mut piecing, count) = (Piecing::default(), left[0].len());
        assert!(count > 2);
        for _ in 0..left.len() * count {
            left.retain(|pieces| {
                let pack = pieces[0].pack;
                let had = if let Holding::Pieces(had) = piecing.holding(pack) { had } else { 0 };
                for piece in pieces.iter().skip(had as usize).take(2) {
                    piecing.add(piece.clone(), 0, 2 * count);
                }
                assert!(
                    piecing.manifests.values().map(|it| it.0.len()).sum::<usize>() <= 2 * count
                );
                let is_whole = had as usize + 2 >= count;
                if is_whole {
                    assert_eq!(piecing.join(pack).unwrap().id, pack);
                    piecing.manifests.remove(&pack);
                }
                !is_whole
            });
        }
        assert!(left.is_empty());
    }
}
