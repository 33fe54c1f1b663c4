//! The pieces of packs that have come by letter, as they lie on a node's disk.

use std::collections::BTreeMap;

use corvid_core::ids::PackId;
use corvid_core::io::mail::Piece;
use rand::Rng;

/// Pieces are not synced, so a power cut can take a pack's last, or garble it.
const LOST_CHANCE: f64 = 0.25;
const TORN_CHANCE: f64 = 0.05;

#[derive(Clone, Debug, Default)]
pub struct Spool {
    /// Each pack's pieces in the order of their arrival, and whether any has wrong bytes.
    packs: BTreeMap<PackId, (Vec<Piece>, bool)>,
    bytes: u64,
}

impl Spool {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn pieces(&self) -> Vec<Piece> {
        self.packs.values().flat_map(|(pieces, _)| pieces).copied().collect()
    }

    /// An error is a request against the contract.
    pub fn keep(&mut self, piece: Piece, is_wrong: bool) -> Result<(), String> {
        let (pieces, has_wrong) = self.packs.entry(piece.pack).or_default();
        if pieces.iter().any(|it| it.offset < piece.range().end && piece.offset < it.range().end) {
            return Err(format!("spooled {piece:?} over another piece"));
        }
        pieces.push(piece);
        *has_wrong |= is_wrong;
        self.bytes += piece.length;
        Ok(())
    }

    /// Deletes a pack's pieces, and gives how many bytes they had if all were right.
    pub fn take(&mut self, pack: PackId) -> Option<u64> {
        let (pieces, has_wrong) = self.packs.remove(&pack).unwrap_or_default();
        let bytes = pieces.iter().map(|piece| piece.length).sum();
        self.bytes -= bytes;
        (!has_wrong).then_some(bytes)
    }

    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        for (pieces, has_wrong) in self.packs.values_mut() {
            self.bytes -= pieces.pop_if(|_| rng.random_bool(LOST_CHANCE)).map_or(0, |it| it.length);
            *has_wrong |= rng.random_bool(TORN_CHANCE);
        }
        self.packs.retain(|_, (pieces, _)| !pieces.is_empty());
    }
}
