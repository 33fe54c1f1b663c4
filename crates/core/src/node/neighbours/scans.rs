//! Which of the stored packs a contact looks at.
//!
//! A rover can hold thousands of saved packs that only wait to drain, and a contact carries dozens.
//! So a contact begins with the *pressing* packs, and takes the rest, the *backlog*, a lot at a time
//! and only as its link runs out of others. It also looks at those that an earlier contact with the
//! same neighbour left unfinished.
//!
//! Results that wait for a link which cannot carry them are pressing too, and by the ten thousand. Those
//! that were of no use to a neighbour are *passed over* for it until they change. A contact tries a
//! sample of them, and the rest only if that shows that the neighbour has become of use.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use rustc_hash::FxHashMap;

use crate::ids::{NodeId, PackId};

/// A bit for each.
type Neighbours = u128;

#[derive(Debug, Default)]
pub struct Scans {
    /// The packs that are unsaved, awaited or urgent, each with the neighbours for which it is passed over.
    pressing: FxHashMap<PackId, Neighbours>,
    /// In the order of their bits, each with where its next sample begins. Nothing is passed over for
    /// one that comes too late for a bit.
    neighbours: Vec<(NodeId, usize)>,
    /// The last pack of the backlog that was considered for each neighbour, in any contact.
    cursors: BTreeMap<NodeId, PackId>,
    /// The packs that were on their way when a contact ended, each with the latest such neighbour.
    cut: BTreeMap<PackId, NodeId>,
}

impl Scans {
    pub fn set_pressing(&mut self, pack: PackId, is_pressing: bool) {
        _ = if is_pressing { self.pressing.insert(pack, 0) } else { self.pressing.remove(&pack) };
    }

    pub fn is_pressing(&self, pack: PackId) -> bool {
        self.pressing.contains_key(&pack)
    }

    /// Forgets the packs that need not travel any more.
    pub fn relax(&mut self, is_outbound: impl Fn(PackId) -> bool) {
        self.pressing.retain(|&pack, _| is_outbound(pack));
        self.cut.retain(|&pack, _| is_outbound(pack));
    }

    pub fn note_cut(&mut self, peer: NodeId, pack: PackId) {
        self.cut.insert(pack, peer);
    }

    pub fn note_no_part(&mut self, peer: NodeId, pack: PackId) {
        if self.begun_by(pack) == Some(peer) {
            self.cut.remove(&pack);
        }
    }

    pub fn begun_by(&self, pack: PackId) -> Option<NodeId> {
        self.cut.get(&pack).copied()
    }

    /// The packs of which this neighbour may have a part.
    pub fn begun(&self, peer: NodeId) -> impl Iterator<Item = PackId> {
        self.cut.iter().filter(move |&(_, &to)| to == peer).map(|(&pack, _)| pack)
    }

    /// In no particular order.
    pub fn pressing(&self) -> impl Iterator<Item = PackId> {
        self.pressing.keys().copied()
    }

    fn place_of(&self, peer: NodeId) -> Option<usize> {
        self.neighbours.iter().position(|&(node, _)| node == peer)
    }

    fn bit_of(&self, peer: NodeId) -> Neighbours {
        self.place_of(peer).map_or(0, |place| 1 << place)
    }

    pub fn pass_over(&mut self, peer: NodeId, packs: &[PackId]) {
        let has_room = self.neighbours.len() < Neighbours::BITS as usize;
        if !packs.is_empty() && has_room && self.place_of(peer).is_none() {
            self.neighbours.push((peer, 0));
        }
        let bit = self.bit_of(peer);
        for &pack in packs {
            self.pressing.entry(pack).and_modify(|passed| *passed |= bit);
        }
    }

    pub fn is_passed_over(&self, peer: NodeId) -> impl Fn(PackId) -> bool {
        let bit = self.bit_of(peer);
        move |pack| bit != 0 && self.pressing.get(&pack).is_some_and(|passed| passed & bit != 0)
    }

    /// Gives the packs that were passed over for this neighbour, and no longer are.
    pub fn take_passed_over(&mut self, peer: NodeId) -> Vec<PackId> {
        let (bit, mut packs) = (self.bit_of(peer), Vec::new());
        for (&pack, passed) in self.pressing.iter_mut().filter(|(_, passed)| **passed & bit != 0) {
            *passed &= !bit;
            packs.push(pack);
        }
        packs
    }

    /// The pressing packs, but only the next `sample` of those that are passed over for this neighbour.
    pub fn pressing_for(&mut self, peer: NodeId, sample: usize) -> Vec<PackId> {
        let Some(place) = self.place_of(peer) else { return self.pressing().collect() };
        let those = |bit| {
            let packs = self.pressing.iter().filter(move |&(_, passed)| passed >> place & 1 == bit);
            packs.map(|(&pack, _)| pack)
        };
        let mut packs = Vec::from_iter(those(0));
        let (passed, next) = (self.pressing.len() - packs.len(), &mut self.neighbours[place].1);
        let first = *next % passed.max(1);
        packs.extend(those(1).skip(first).chain(those(1).take(first)).take(sample));
        *next = first + sample;
        packs
    }

    /// The next `count` of the packs for this neighbour, going round so that each has its turn.
    /// Pressing ones have had theirs, and thousands that are unsaved must not hide the few others.
    pub fn backlog(&mut self, peer: NodeId, packs: &BTreeSet<PackId>, count: usize) -> Vec<PackId> {
        if count == 0 {
            return Vec::new();
        }
        let cursor = self.cursors.entry(peer).or_default();
        let round = packs.range((Excluded(*cursor), Unbounded)).chain(packs.range(..=*cursor));
        let others = round.filter(|pack| !self.pressing.contains_key(pack));
        let lot: Vec<_> = others.copied().take(count).collect();
        *cursor = lot.last().copied().unwrap_or(*cursor);
        lot
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_get_round_to_every_pack_that_is_passed_over() {
        let packs = Vec::from_iter((0..10).map(|seq| PackId { seq, ..PackId::default() }));
        let (mut scans, peer) = (Scans::default(), NodeId(1));
        for &pack in &packs {
            scans.set_pressing(pack, true);
        }
        scans.pass_over(peer, &packs);
        let lots = [(); 4].map(|()| scans.pressing_for(peer, 3));
        assert!(lots.iter().all(|lot| lot.len() == 3));
        assert_eq!(BTreeSet::from_iter(lots.into_iter().flatten()).len(), 10);
        assert_eq!(scans.pressing_for(NodeId(2), 3).len(), 10);
        scans.set_pressing(packs[4], true);
        assert_eq!(scans.pressing_for(peer, 0), [packs[4]]);
    }

    #[test]
    fn pressing_packs_take_no_place_in_a_lot_of_the_backlog() {
        let pack = |seq| PackId { seq, ..PackId::default() };
        let (packs, mut scans) = (BTreeSet::from_iter((0..100).map(pack)), Scans::default());
        for &pack in &packs {
            scans.set_pressing(pack, pack.seq % 40 != 30);
        }
        for _ in 0..2 {
            assert_eq!(scans.backlog(NodeId(1), &packs, 3), [pack(30), pack(70)]);
        }
    }

    #[test]
    fn short_contacts_get_round_to_every_pack_of_a_backlog() {
        let packs: BTreeSet<_> = (0..10).map(|seq| PackId { seq, ..PackId::default() }).collect();
        let mut scans = Scans::default();
        let lots = [(); 4].map(|()| scans.backlog(NodeId(1), &packs, 3));
        assert!(lots.iter().all(|lot| lot.len() == 3));
        assert_eq!(lots.into_iter().flatten().collect::<BTreeSet<_>>(), packs);
    }
}
