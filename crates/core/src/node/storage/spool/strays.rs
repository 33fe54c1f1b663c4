//! Pieces that have come ahead of their consignment. No room is set aside for them, so they wait in memory.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::PackId;
use crate::io::mail::{Bytes, Piece};
use crate::time::{HOUR, Millis};

const MOST_BYTES: u64 = 64_000_000;
/// What a piece is taken to cost besides its bytes.
const OVERHEAD: u64 = 256;
/// By then the sender is likely to have been told that they are missing.
const KEPT_FOR: Millis = HOUR;

#[derive(Debug, Default)]
pub struct Strays {
    /// With when the first of each pack came.
    packs: BTreeMap<PackId, (Millis, Vec<(Piece, Bytes)>)>,
    by_age: BTreeSet<(Millis, PackId)>,
    bytes: u64,
}

fn cost(piece: &Piece) -> u64 {
    piece.length.min(MOST_BYTES) + OVERHEAD
}

impl Strays {
    pub fn keep(&mut self, piece: Piece, bytes: Bytes, now: Millis) {
        let (since, pieces) = self.packs.entry(piece.pack).or_insert((now, Vec::new()));
        pieces.push((piece, bytes));
        self.by_age.insert((*since, piece.pack));
        self.bytes += cost(&piece);
        self.shed(now);
    }

    pub fn take(&mut self, pack: PackId) -> Vec<(Piece, Bytes)> {
        let (since, pieces) = self.packs.remove(&pack).unwrap_or_default();
        self.by_age.remove(&(since, pack));
        self.bytes -= pieces.iter().map(|(piece, _)| cost(piece)).sum::<u64>();
        pieces
    }

    pub fn shed(&mut self, now: Millis) {
        while let Some(&(since, pack)) = self.by_age.first()
            && (self.bytes > MOST_BYTES || since + KEPT_FOR <= now)
        {
            self.take(pack);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_go_for_room_and_all_with_age() {
        let (mut strays, pack) = (Strays::default(), |seq| PackId { seq, ..PackId::default() });
        for seq in 0..1_000 {
            strays.keep(Piece::of(pack(seq), 0..1_000_000), Bytes::default(), seq.into());
        }
        assert_eq!([936, 937].map(|seq| strays.take(pack(seq)).len()), [0, 1]);
        strays.shed(KEPT_FOR + 999);
        assert_eq!((strays.bytes, strays.packs.len(), strays.by_age.len()), (0, 0, 0));
    }
}
