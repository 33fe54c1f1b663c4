//! Long manifests that arrive piece by piece, over as many contacts as it takes.

use std::collections::BTreeMap;

use super::StorageMut;
use crate::ids::PackId;
use crate::pack::SharedManifest;
use crate::time::{Millis, SOL};
use crate::wire::{Holding, ManifestPiece};

/// Pieces are kept for this long after the last came, since the next contact may be days away.
const PATIENCE: Millis = 30 * SOL;

#[derive(Debug, Default)]
pub struct Piecing {
    /// Each manifest's first pieces, and when the last of them came.
    manifests: BTreeMap<PackId, (Vec<ManifestPiece>, Millis)>,
}

impl Piecing {
    pub fn holding(&self, pack: PackId) -> Holding {
        let count = self.manifests.get(&pack).map(|(pieces, _)| pieces.len() as u32);
        count.map_or(Holding::Nothing, Holding::Pieces)
    }

    /// The manifest, if all its pieces are here. They stay until there is room for its pack.
    pub fn join(&mut self, pack: PackId) -> Option<SharedManifest> {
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
}

impl StorageMut<'_> {
    pub fn hear_manifest_piece(&mut self, piece: ManifestPiece) {
        self.drop_needless_pieces();
        self.storage.piecing.add(piece, self.cx.now, ManifestPiece::MOST);
    }

    pub(super) fn drop_needless_pieces(&mut self) {
        self.storage.piecing.manifests.retain(|&pack, (_, at)| {
            self.cx.now < *at + PATIENCE
                && !self.storage.shelf.has(pack)
                && !self.storage.incoming.contains_key(&pack)
                && !self.cx.ledger.pack(pack).is_some_and(|cell| cell.released)
        });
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
