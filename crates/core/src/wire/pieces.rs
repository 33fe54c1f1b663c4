//! A brief that is too long for one message, cut into pieces.
//!
//! A result lists all its inputs, so its brief can outlast any contact. The pieces cross one at a
//! time, so that other messages pass between them, and the receiver keeps those that it has.

use serde::{Deserialize, Serialize};

use super::codec::Memory;
use super::{Brief, MAX_DECODED_BYTES};
use crate::ids::{Hash, PackId};
use crate::pack::{LISTED_BYTES, SharedManifest};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub pack: PackId,
    pub index: u32,
    count: u32,
    /// The hash of all the pieces' bytes.
    whole: Hash,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl Piece {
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

    /// Whether the two are cut from the same bytes.
    pub fn is_akin(&self, other: &Self) -> bool {
        (self.whole, self.count) == (other.whole, other.count)
    }

    /// Whether it is the next after so many others, and all of them keep within the limits.
    pub fn follows(&self, others: usize) -> bool {
        self.index as usize == others
            && self.index < self.count
            && self.count as usize <= MAX_DECODED_BYTES / LISTED_BYTES
            && self.bytes.len() <= LISTED_BYTES
    }

    pub fn is_last(&self) -> bool {
        self.index + 1 == self.count
    }

    /// The brief's manifest, if these are its pieces and are intact.
    pub fn join(pieces: &[Self]) -> Option<SharedManifest> {
        let bytes = Vec::from_iter(pieces.iter().map(|piece| &piece.bytes[..])).concat();
        let first = pieces.first().filter(|first| first.whole == Hash::of(&bytes))?;
        let brief: Brief = Memory::default().decode(&bytes).ok()?;
        (brief.pack() == first.pack).then(|| brief.into_manifest())
    }
}
