//! Striking out what two nodes have alike, before a long list.
//!
//! After a restart or a cut, a side can count nearly every shard as changed, though few differ. So the
//! lower node cuts all that it has for the other into slices by a hash of the keys, and sends a digest
//! of each. Both drop their lines in the slices that are equal. Each round cuts what is left by another hash.
//! Digests of just the lists would not do, since one may go back much further than the other.
//!
//! The lines of a dossier share their slice, so one that is filed takes part without being read.
//!
//! A line is dropped only if the other side has it too, so no fact is kept from either side.

use rustc_hash::FxHashSet;

use super::listing::{ShortDigest, shorten};
use super::sieve::is_tokens;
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
/// A small plan's shards take about 60 bytes each, a run one or two, and a filed batch about 500.
const RUNS_A_LINE: usize = 32;
const LINES_A_DOSSIER: usize = 8;

/// One side's changed shards, sorted, each with its digest.
#[derive(Debug, Default)]
pub struct Narrowing {
    pub lines: Vec<(ShardKey, u64)>,
    /// The filed dossiers whose lines are not among those.
    stubs: Stubs,
    /// Further lines, which are [listed again](super::known) after an unfinished exchange.
    pub earlier: Vec<(ShardKey, u64)>,
    /// Whether those three are all that this side has for the peer.
    is_whole: bool,
    /// What is left of all that, from the first round on.
    compared: Vec<Sums>,
    is_prepared: bool,
    /// The last round left one slice in so many, or fewer.
    pub gain: Option<usize>,
    round: u8,
    /// How many slices the next round needs at least, or the one under way has.
    slices: usize,
}

impl Narrowing {
    /// What a peer that had this version may lack.
    pub fn since(had: u64, ledger: &Ledger) -> Self {
        let is_whole = had == 0;
        let (lines, stubs) = match is_whole {
            true => (ledger.changed_in_memory(0, |_, _| true), ledger.cabinet().stubs()),
            false => (ledger.changed_since(had), Stubs::default()),
        };
        Self { lines, stubs, is_whole, ..Self::default() }
    }

    pub fn go_back_to(&mut self, had: u64, ledger: &Ledger) {
        self.earlier = ledger.changed_since(had);
        self.earlier.retain(|line| self.lines.binary_search(line).is_err());
        self.is_whole = had == 0;
    }

    pub fn len(&self) -> usize {
        self.lines.len() + self.stubs.iter().len() + self.earlier.len()
    }

    /// Or that of all that is compared, once that is known. It bounds what the peer would send unseen.
    pub fn len_of_all(&self) -> usize {
        self.len().max(self.compared.len())
    }

    /// Whether its shards take more of a link than so many lines of small plans.
    pub fn outweighs(&self, lines: usize, had: u64, ledger: &Ledger) -> bool {
        let weigh = |runs_of: &dyn Fn(ShardKey) -> usize| {
            let weight = |&(key, _): &(ShardKey, u64)| match is_tokens(key) {
                true if ledger.is_filed(key) => LINES_A_DOSSIER,
                true => 1 + runs_of(key) / RUNS_A_LINE,
                false => 1,
            };
            self.lines.iter().map(weight).sum::<usize>() + self.stubs.iter().len() * LINES_A_DOSSIER
        };
        self.lines.len() + self.stubs.iter().len() > lines
            || weigh(&|key| ledger.shard(key).map_or(0, |it| it.run_count())) > lines
                && weigh(&|key| ledger.shard_since(key, had).map_or(0, |it| it.run_count())) > lines
    }

    /// Leaves only the tokens that have these [places](Sums::place), before any round.
    pub fn keep_tokens(&mut self, ledger: &Ledger, places: &FxHashSet<u64>) {
        let reduce = |it: &mut Self| {
            it.retain(|sums| places.contains(&sums.place));
            it.spell_out(ledger);
            for lines in [&mut it.lines, &mut it.earlier] {
                lines.retain(|&(key, _)| is_tokens(key));
            }
            it.sums()
        };
        let own = reduce(self);
        self.compared = if self.is_whole { own } else { reduce(&mut Self::since(0, ledger)) };
        // The contact has spent some round trips by now, so there are fewer and finer rounds.
        (self.slices, self.round) = (FINER * self.compared.len() / LINES_A_SLICE, 1);
        self.is_prepared = true;
    }

    fn sums(&self) -> Vec<Sums> {
        let lines = self.lines.iter().chain(&self.earlier);
        let lines = lines.map(|&(key, digest)| Sums::of_line(key, digest));
        lines.chain(self.stubs.iter().map(|stub| stub.sums)).collect()
    }

    /// Call before each round.
    pub fn prepare(&mut self, ledger: &Ledger) -> &mut Self {
        if !std::mem::replace(&mut self.is_prepared, true) {
            self.compared = match self.is_whole {
                true => self.sums(),
                false => Self::since(0, ledger).sums(),
            };
            self.slices = self.compared.len() / LINES_A_SLICE;
        }
        self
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

    /// The digests for another round, unless a list of so many lines is now the cheaper thing to send.
    pub fn ask(&mut self, lines: usize, limits: &SizeLimits) -> Option<Vec<ShortDigest>> {
        let most = 2 * limits.message_keys;
        self.slices = self.slices.clamp(most.div_ceil(32), most);
        (self.round < MOST_ROUNDS && self.slices < lines).then(|| self.cut())
    }

    /// Compares the peer's digests with its own, and gives a bit for each slice that is equal.
    pub fn answer(&mut self, theirs: &[ShortDigest]) -> Vec<u8> {
        let mut equal = vec![0; theirs.len().div_ceil(8)];
        if self.round < MOST_ROUNDS && !theirs.is_empty() {
            self.slices = theirs.len();
            for (slice, (mine, theirs)) in self.cut().iter().zip(theirs).enumerate() {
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
        let slice_of = self.slicer();
        self.retain(|sums| !is_equal(slice_of(sums)));
        let struck = (0..self.slices).filter(|&slice| is_equal(slice)).count();
        self.gain = Some(self.slices / (self.slices - struck).max(1));
        if 2 * struck < self.slices {
            self.slices *= FINER;
        }
        self.round += 1;
    }

    fn retain(&mut self, stays: impl Fn(Sums) -> bool) {
        for lines in [&mut self.lines, &mut self.earlier] {
            lines.retain(|&(key, digest)| stays(Sums::of_line(key, digest)));
            lines.shrink_to_fit();
        }
        self.stubs.retain(|stub| stays(stub.sums));
        self.compared.retain(|&sums| stays(sums));
        self.compared.shrink_to_fit();
    }

    /// Gives each line its slice in this round.
    fn slicer(&self) -> impl Fn(Sums) -> usize + use<> {
        let (round, slices) = (self.round.into(), self.slices as u64);
        move |sums| (mix(sums.place, round) % slices) as usize
    }

    fn cut(&self) -> Vec<ShortDigest> {
        let (mut sums, slice_of) = (vec![0_u64; self.slices], self.slicer());
        for &line in &self.compared {
            let sum = &mut sums[slice_of(line)];
            *sum = sum.wrapping_add(line.content);
        }
        sums.into_iter().map(|sum| shorten([sum])).collect()
    }
}
