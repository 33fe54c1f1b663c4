//! A brief that is too long for one message, cut into pieces.
//!
//! A result lists all its inputs, so its brief can outlast any contact. The receiver keeps the pieces
//! that it has, and the next contact brings the rest.

use serde::{Deserialize, Serialize};

use super::codec::Memory;
use super::{Brief, MAX_DECODED_BYTES};
use crate::ids::{Hash, PackId};
use crate::pack::{LISTED_BYTES, SharedManifest};

/// It is [stored](crate::record::Record::Piece) too, so its fields are part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestPiece {
    pub pack: PackId,
    pub index: u32,
    count: u32,
    /// The hash of all the pieces' bytes.
    whole: Hash,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl ManifestPiece {
    /// No manifest of more pieces could be decoded.
    pub const MOST: usize = MAX_DECODED_BYTES / LISTED_BYTES;

    /// The pieces of the manifest's brief, or none if one message will do. A pack is closed at
    /// [`LISTED_BYTES`], so only a single item can take it to twice that.
    pub fn cut(manifest: &SharedManifest) -> Vec<Self> {
        if manifest.listed_bytes() <= 2 * LISTED_BYTES {
            return Vec::new();
        }
        let bytes = Memory::default().encode(&Brief::of(manifest.clone()), 0, usize::MAX);
        let (pack, whole, chunks) = (manifest.id, Hash::of(&bytes), bytes.chunks(LISTED_BYTES));
        let count = chunks.len() as u32;
        let piece =
            |(index, bytes): (_, &[u8])| Self { pack, index, count, whole, bytes: bytes.into() };
        (0..).zip(chunks).map(piece).collect()
    }

    /// Adds it to the first pieces of its pack if it is the next. Any of other bytes are dropped.
    pub fn add_to(self, pieces: &mut Vec<Self>) {
        pieces.retain(|other| (self.whole, self.count) == (other.whole, other.count));
        if self.index as usize == pieces.len()
            && self.index < self.count
            && self.count as usize <= Self::MOST
            && self.bytes.len() <= LISTED_BYTES
        {
            pieces.push(self);
        }
    }

    /// The brief's manifest, if these are all its pieces and are intact.
    pub fn join(pieces: &[Self]) -> Option<SharedManifest> {
        let bytes = Vec::from_iter(pieces.iter().map(|piece| &piece.bytes[..])).concat();
        let first = pieces.first().filter(|first| first.whole == Hash::of(&bytes))?;
        let brief: Brief = Memory::default().decode(&bytes).ok()?;
        (brief.pack() == first.pack).then(|| brief.into_manifest())
    }
}
