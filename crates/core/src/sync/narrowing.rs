//! Striking out what two nodes have alike, before the list of a first contact.
//!
//! After a restart both sides count every shard as changed, and nearly all are old and equal. So the
//! lower node cuts its list into slices by a hash of the keys, and sends a digest of each. Both drop
//! the slices in which their lists are equal. Each round cuts what is left by another hash.
//!
//! The lines of a dossier share their slice, so one that is filed takes part without being read.
//!
//! A line is dropped only if the other list has it too, so no fact is kept from either side.

use super::listing::{ShortDigest, shorten};
use crate::ledger::cabinet::Stubs;
use crate::ledger::dossier::{Sums, mix};
use crate::ledger::{Ledger, ShardKey};
use crate::limits::SizeLimits;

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
    /// The filed dossiers whose lines are not among those.
    stubs: Stubs,
    round: u8,
    /// How many slices the next round needs at least.
    slices: usize,
    /// For each line and then each stub, its slice in the round that is under way.
    places: Vec<u32>,
}

impl Narrowing {
    pub fn of(lines: Vec<(ShardKey, u64)>) -> Self {
        Self { slices: lines.len() / LINES_A_SLICE, lines, ..Self::default() }
    }

    /// All that the ledger has.
    pub fn of_all(ledger: &Ledger) -> Self {
        let lines = ledger.changed_in_memory(0, |_, _| true);
        let stubs = ledger.cabinet().stubs();
        let slices = (lines.len() + stubs.iter().len()) / LINES_A_SLICE;
        Self { slices, stubs, ..Self::of(lines) }
    }

    /// Adds the lines of the filed dossiers that are left, and gives their keys. One that has changed
    /// since the list was made is pushed as well.
    pub fn spell_out(&mut self, ledger: &Ledger) -> Vec<ShardKey> {
        let mut ids = Vec::from_iter(std::mem::take(&mut self.stubs).iter().map(|it| it.id));
        ledger.cabinet().sort_as_on_disk(&mut ids);
        let lines = Vec::from_iter(ids.into_iter().flat_map(|id| ledger.lines_of(id)));
        if !lines.is_empty() {
            self.lines.extend_from_slice(&lines);
            self.lines.sort_unstable();
        }
        lines.into_iter().map(|(key, _)| key).collect()
    }

    /// The digests for another round, unless the list is now the cheaper thing to send.
    pub fn ask(&mut self, limits: &SizeLimits) -> Option<Vec<ShortDigest>> {
        let most = 2 * limits.message_keys;
        self.slices = self.slices.clamp(most.div_ceil(32), most);
        let length = self.lines.len() + self.stubs.iter().len();
        (self.round < MOST_ROUNDS && self.slices < length).then(|| self.cut(self.slices))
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
        let mut stays = || !places.next().is_some_and(|slice| is_equal(slice as usize));
        self.lines.retain(|_| stays());
        self.stubs.retain(stays);
        self.lines.shrink_to_fit();
        if 2 * (0..self.slices).filter(|&slice| is_equal(slice)).count() < self.slices {
            self.slices *= FINER;
        }
        self.round += 1;
    }

    fn cut(&mut self, slices: usize) -> Vec<ShortDigest> {
        let mut sums = vec![0_u64; slices];
        let lines = self.lines.iter().map(|&(key, digest)| Sums::of_line(key, digest));
        for Sums { place, content } in lines.chain(self.stubs.iter().map(|stub| stub.sums)) {
            let slice = (mix(place, self.round.into()) % slices as u64) as usize;
            sums[slice] = sums[slice].wrapping_add(content);
            self.places.push(slice as u32);
        }
        sums.into_iter().map(|sum| shorten([sum])).collect()
    }
}
