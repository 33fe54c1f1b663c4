//! Striking out what two nodes have alike, before the list of a first contact.
//!
//! After a restart both sides count every shard as changed, and nearly all are old and equal. So the
//! lower node cuts its list into slices by a hash of the keys, and sends a digest of each. Both drop
//! the slices in which their lists are equal. Each round cuts what is left by another hash.
//!
//! A line is dropped only if the other list has it too, so no fact is kept from either side.

use super::listing::{ShortDigest, shorten};
use crate::io::Limits;
use crate::ledger::ShardKey;
use crate::ledger::runs::digest_of;

/// Each costs a round trip.
const MOST_ROUNDS: u8 = 4;
/// The first round has a slice for this many lines, or more slices.
const LINES_A_SLICE: usize = 64;
/// A round has this many times the slices of the last, if most of those differed.
const FINER: usize = 4;

/// One side's changed shards, sorted, each with its digest.
#[derive(Debug, Default)]
pub struct Narrowing {
    pub lines: Vec<(ShardKey, u64)>,
    round: u8,
    /// How many slices the next round needs at least.
    slices: usize,
    /// For each line, its slice in the round that is under way.
    places: Vec<u32>,
}

impl Narrowing {
    pub fn of(lines: Vec<(ShardKey, u64)>) -> Self {
        Self { slices: lines.len() / LINES_A_SLICE, lines, ..Self::default() }
    }

    /// The digests for another round, unless the list is now the cheaper thing to send.
    pub fn ask(&mut self, limits: &Limits) -> Option<Vec<ShortDigest>> {
        let most = 2 * limits.message_keys;
        self.slices = self.slices.clamp(most.div_ceil(32), most);
        (self.round < MOST_ROUNDS && self.slices < self.lines.len()).then(|| self.cut(self.slices))
    }

    /// Compares the peer's digests with its own, and gives a bit for each slice that is equal.
    pub fn answer(&mut self, theirs: &[ShortDigest]) -> Vec<u8> {
        let mut equal = vec![0; theirs.len().div_ceil(8)];
        if self.round < MOST_ROUNDS && !theirs.is_empty() {
            for (slice, (mine, theirs)) in self.cut(theirs.len()).iter().zip(theirs).enumerate() {
                equal[slice / 8] |= u8::from(mine == theirs) << (slice % 8);
            }
            self.strike_out(&equal);
        }
        equal
    }

    /// Ends the round.
    pub fn strike_out(&mut self, equal: &[u8]) {
        let is_equal =
            |slice: usize| equal.get(slice / 8).is_some_and(|it| (it >> (slice % 8)) & 1 == 1);
        let mut places = std::mem::take(&mut self.places).into_iter();
        self.lines.retain(|_| !places.next().is_some_and(|slice| is_equal(slice as usize)));
        self.lines.shrink_to_fit();
        if 2 * (0..self.slices).filter(|&slice| is_equal(slice)).count() < self.slices {
            self.slices *= FINER;
        }
        self.round += 1;
    }

    fn cut(&mut self, slices: usize) -> Vec<ShortDigest> {
        let mut sums = vec![0_u64; slices];
        for line in &self.lines {
            let slice = (digest_of(&(self.round, line.0)) % slices as u64) as usize;
            sums[slice] = sums[slice].wrapping_add(digest_of(line));
            self.places.push(slice as u32);
        }
        sums.into_iter().map(|sum| shorten([sum])).collect()
    }
}
