//! A set of packs that stays small whether they are in long runs, or scattered over several keepers.

use std::iter::from_fn;
use std::ops::Range;

use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::ids::{PackId, StartId};

const WORD: u32 = u128::BITS;

/// A start, and the number of a word among those for its packs.
type Place = (StartId, u32);

/// A bit for each pack. Equal words in a row cost one entry, and empty ones none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Words>", into = "Vec<Words>")]
pub struct PackSet(RangeMap<Place, u128>);

/// An entry as it is encoded: a start, its first word and their number, and the halves of each.
type Words = (StartId, u32, u32, [u64; 2]);

impl From<PackSet> for Vec<Words> {
    fn from(set: PackSet) -> Self {
        let words = |(Range { start, end }, bits): (Range<Place>, u128)| {
            (start.0, start.1, end.1 - start.1, [bits as u64, (bits >> u64::BITS) as u64])
        };
        set.0.into_iter().map(words).collect()
    }
}

/// Words that can stand for no pack are left out.
impl From<Vec<Words>> for PackSet {
    fn from(all: Vec<Words>) -> Self {
        let entry = |(start, first, count, [low, high]): Words| {
            let end = first.saturating_add(count).min(u32::MAX / WORD + 1);
            let bits = u128::from(high) << u64::BITS | u128::from(low);
            (first < end && bits != 0).then_some(((start, first)..(start, end), bits))
        };
        Self(all.into_iter().filter_map(entry).collect())
    }
}

fn place(pack: PackId) -> (Place, u128) {
    ((pack.start, pack.seq / WORD), 1 << (pack.seq % WORD))
}

/// The runs of ones in a word.
fn ones(mut bits: u128) -> impl Iterator<Item = Range<u32>> {
    from_fn(move || {
        let first = Some(bits.trailing_zeros()).filter(|&it| it < WORD)?;
        let end = first + (bits >> first).trailing_ones();
        bits &= u128::MAX.unbounded_shl(end);
        Some(first..end)
    })
}

impl PackSet {
    fn word(&self, at: Place) -> u128 {
        self.0.get(&at).copied().unwrap_or(0)
    }

    /// Tells whether it changed.
    fn change(&mut self, at: Place, change: impl FnOnce(u128) -> u128) -> bool {
        let (before, places) = (self.word(at), at..(at.0, at.1 + 1));
        match change(before) {
            same if same == before => return false,
            0 => self.0.remove(places),
            bits => self.0.insert(places, bits),
        }
        true
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, pack: PackId) -> bool {
        let (at, bit) = place(pack);
        self.word(at) & bit != 0
    }

    /// Tells whether it is new.
    pub fn insert(&mut self, pack: PackId) -> bool {
        let (at, bit) = place(pack);
        self.change(at, |bits| bits | bit)
    }

    pub fn insert_run(&mut self, start: StartId, seqs: Range<u32>) {
        let Some(last_seq) = seqs.clone().next_back() else { return };
        let (first, last) = (seqs.start / WORD, last_seq / WORD);
        let (head, tail) =
            (u128::MAX << (seqs.start % WORD), u128::MAX >> (WORD - 1 - last_seq % WORD));
        if first == last {
            self.change((start, first), |bits| bits | head & tail);
            return;
        }
        self.change((start, first), |bits| bits | head);
        self.change((start, last), |bits| bits | tail);
        if first + 1 < last {
            self.0.insert((start, first + 1)..(start, last), u128::MAX);
        }
    }

    /// Tells whether it was there.
    pub fn remove(&mut self, pack: PackId) -> bool {
        let (at, bit) = place(pack);
        self.change(at, |bits| bits & !bit)
    }

    /// The packs from `first` on, in order.
    pub fn from(&self, first: PackId) -> impl Iterator<Item = PackId> + '_ {
        let (at, bit) = place(first);
        let end = self.0.last_range_value().map_or(at, |(places, _)| places.end.max(at));
        let words = self.0.overlapping(at..end).flat_map(move |(places, &bits)| {
            let (start, number) = places.start.max(at);
            (number..places.end.1).map(move |number| ((start, number), bits))
        });
        words.flat_map(move |(own @ (start, number), bits)| {
            let bits = if own == at { bits & !(bit - 1) } else { bits };
            ones(bits).flatten().map(move |k| PackId { start, seq: number * WORD + k })
        })
    }

    /// Takes out the first pack from `first` on, or else the first of all.
    pub fn take_from(&mut self, first: PackId) -> Option<PackId> {
        let pack = self.from(first).next().or_else(|| self.iter().next())?;
        self.remove(pack);
        Some(pack)
    }

    pub fn iter(&self) -> impl Iterator<Item = PackId> + '_ {
        self.from(PackId::default())
    }

    pub fn runs(&self) -> impl Iterator<Item = (StartId, Range<u32>)> {
        let pieces = self.0.iter().flat_map(|(places, &bits)| {
            let (start, numbers) = (places.start.0, places.start.1..places.end.1);
            let words = if bits == u128::MAX { numbers.end - numbers.start } else { 1 };
            numbers.step_by(words as usize).flat_map(move |number| {
                let (first, last) = (number * WORD, (number + words - 1) * WORD);
                ones(bits).map(move |run| (start, first + run.start..last.saturating_add(run.end)))
            })
        });
        let mut pieces = pieces.peekable();
        from_fn(move || {
            let (start, mut seqs) = pieces.next()?;
            while let Some((_, more)) = pieces.next_if(|it| (it.0, it.1.start) == (start, seqs.end))
            {
                seqs.end = more.end;
            }
            Some((start, seqs))
        })
    }

    /// The runs from the one that reaches `first` on, and then those before it.
    pub fn runs_around(&self, first: PackId) -> impl Iterator<Item = (StartId, Range<u32>)> {
        let is_before = move |(start, seqs): &(StartId, Range<u32>)| {
            (*start, seqs.end) <= (first.start, first.seq)
        };
        self.runs().skip_while(is_before).chain(self.runs().take_while(is_before))
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut rest = RangeMap::new();
        for (places, &bits) in self.0.iter() {
            rest.extend(other.0.gaps(places).map(|gap| (gap, bits)));
            for (shared, theirs) in other.0.overlapping(places).filter(|it| bits & !it.1 != 0) {
                rest.insert(
                    places.start.max(shared.start)..places.end.min(shared.end),
                    bits & !theirs,
                );
            }
        }
        Self(rest)
    }

    pub fn within(&self, other: &Self) -> Self {
        self.without(&self.without(other))
    }

    pub fn with(mut self, other: &Self) -> Self {
        for (places, &bits) in other.0.iter() {
            let both = self.0.overlapping(places).map(|(own, mine)| {
                (places.start.max(own.start)..places.end.min(own.end), bits | mine)
            });
            let both = Vec::from_iter(both);
            self.0.insert(places.clone(), bits);
            self.0.extend(both);
        }
        self
    }

    /// What it costs to keep, or to go through.
    pub fn entries(&self) -> usize {
        self.0.len()
    }

    pub fn len(&self) -> usize {
        let words = |places: &Range<Place>| (places.end.1 - places.start.1) as usize;
        self.0.iter().map(|(places, bits)| words(places) * bits.count_ones() as usize).sum()
    }
}

impl Extend<PackId> for PackSet {
    fn extend<I: IntoIterator<Item = PackId>>(&mut self, packs: I) {
        let mut places = packs.into_iter().map(place).peekable();
        while let Some((at, mut added)) = places.next() {
            while let Some((_, bit)) = places.next_if(|it| it.0 == at) {
                added |= bit;
            }
            self.change(at, |bits| bits | added);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::ids::NodeId;
    use crate::ledger::dossier::mix;

    fn start(node: u32) -> StartId {
        StartId { node: NodeId(node as u16), ..StartId::default() }
    }

    fn drawn(seed: u64) -> (PackSet, BTreeSet<PackId>) {
        let (mut set, mut model) = (PackSet::default(), BTreeSet::new());
        for step in 0..seed % 40 {
            let draw = |k: u64, below: u64| (mix(seed, 4 * step + k) % below) as u32;
            // Mostly near the end of a word.
            let seq = |k| (draw(k, 5) * WORD + draw(k, 7)).saturating_sub(3);
            let pack = PackId { start: start(draw(0, 2)), seq: seq(1) };
            let run = (pack.seq..seq(2)).map(|seq| PackId { seq, ..pack });
            match draw(3, 4) {
                0 => assert_eq!(set.insert(pack), model.insert(pack)),
                1 => assert_eq!(set.remove(pack), model.remove(&pack)),
                2 => set.insert_run(pack.start, pack.seq..seq(2)),
                _ => set.extend(run.clone()),
            }
            model.extend(run.filter(|_| draw(3, 4) > 1));
        }
        (set, model)
    }

    #[test]
    fn it_agrees_with_a_plain_set() {
        for seed in 0..300 {
            let ((set, model), (other, theirs)) = (drawn(seed), drawn(seed + 1007));
            let first = PackId { start: start(0), seq: seed as u32 };
            assert!(set.from(first).eq(model.range(first..).copied()), "seed {seed}");
            assert!(set.without(&other).iter().eq(&model - &theirs), "seed {seed}");
            assert!(set.within(&other).iter().eq(&model & &theirs), "seed {seed}");
            assert!(set.clone().with(&other).iter().eq(&model | &theirs), "seed {seed}");
            assert_eq!(set, Vec::from(set.clone()).into());
            assert_eq!(set.len(), model.len());
            let packs = Vec::from_iter(model);
            let runs = packs.chunk_by(|a, b| (a.start, a.seq + 1) == (b.start, b.seq));
            let runs = runs.map(|run| (run[0].start, run[0].seq..run[0].seq + run.len() as u32));
            assert!(set.runs().eq(runs), "seed {seed}");
        }
    }

    #[test]
    fn a_peers_words_that_stand_for_no_pack_are_left_out() {
        let words = [(3, 0, [1, 1]), (3, 1, [0, 0]), (u32::MAX, u32::MAX, [1, 1])];
        let words = words.map(|(first, count, bits)| (start(1), first, count, bits));
        assert_eq!(PackSet::default(), words.to_vec().into());
    }

    #[test]
    fn the_longest_run_that_a_peer_can_name_takes_three_entries() {
        let mut set = PackSet::default();
        set.insert_run(start(1), 1..u32::MAX);
        assert_eq!((set.0.len(), Vec::from_iter(set.runs())), (3, vec![(start(1), 1..u32::MAX)]));
    }
}
