//! Which of the stored packs a contact looks at.
//!
//! A rover can hold thousands of saved packs that only wait to drain, and a contact carries dozens.
//! So a contact begins with the *pressing* packs, and takes the rest, the *backlog*, a lot at a time
//! and only as its link runs out of others. It also looks at those that an earlier contact with the
//! same neighbour left unfinished.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use rustc_hash::FxHashSet;

use crate::ids::{NodeId, PackId};

#[derive(Debug, Default)]
pub struct Sweeps {
    /// The packs that are unsaved, awaited or urgent.
    pressing: FxHashSet<PackId>,
    /// The last pack of the backlog that was considered for each neighbour, in any contact.
    cursors: BTreeMap<NodeId, PackId>,
    /// The packs that were on their way when a contact ended, each with the latest such neighbour.
    cut: BTreeMap<PackId, NodeId>,
}

impl Sweeps {
    pub fn set_pressing(&mut self, pack: PackId, is_pressing: bool) {
        _ = if is_pressing { self.pressing.insert(pack) } else { self.pressing.remove(&pack) };
    }

    pub fn is_pressing(&self, pack: PackId) -> bool {
        self.pressing.contains(&pack)
    }

    /// Forgets the packs that need not travel any more.
    pub fn relax(&mut self, is_outbound: impl Fn(PackId) -> bool) {
        self.pressing.retain(|&pack| is_outbound(pack));
        self.cut.retain(|&pack, _| is_outbound(pack));
    }

    pub fn note_cut(&mut self, peer: NodeId, pack: PackId) {
        self.cut.insert(pack, peer);
    }

    pub fn note_stored(&mut self, peer: NodeId, pack: PackId) {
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
        self.pressing.iter().copied()
    }

    /// The next `count` of the packs for this neighbour, going round so that each has its turn.
    pub fn backlog(&mut self, peer: NodeId, packs: &BTreeSet<PackId>, count: usize) -> Vec<PackId> {
        if count == 0 {
            return Vec::new();
        }
        let cursor = self.cursors.entry(peer).or_default();
        let round = packs.range((Excluded(*cursor), Unbounded)).chain(packs.range(..=*cursor));
        let lot: Vec<_> = round.copied().take(count).collect();
        *cursor = lot.last().copied().unwrap_or(*cursor);
        lot
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_contacts_get_round_to_every_pack_of_a_backlog() {
        let packs: BTreeSet<_> = (0..10).map(|seq| PackId { seq, ..PackId::default() }).collect();
        let mut sweeps = Sweeps::default();
        let lots = [(); 4].map(|()| sweeps.backlog(NodeId(1), &packs, 3));
        assert!(lots.iter().all(|lot| lot.len() == 3));
        assert_eq!(lots.into_iter().flatten().collect::<BTreeSet<_>>(), packs);
    }
}
