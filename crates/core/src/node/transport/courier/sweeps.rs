//! Which of the stored packs a contact looks at.
//!
//! A rover can hold thousands of saved packs that only wait to drain, and a contact carries dozens.
//! So a contact begins with the *pressing* packs, and takes the rest, the *backlog*, a lot at a time
//! and only as its link runs out of others.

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
}

impl Sweeps {
    pub fn set_pressing(&mut self, pack: PackId, is_pressing: bool) {
        _ = if is_pressing { self.pressing.insert(pack) } else { self.pressing.remove(&pack) };
    }

    pub fn is_pressing(&self, pack: PackId) -> bool {
        self.pressing.contains(&pack)
    }

    pub fn relax(&mut self, is_pressing: impl Fn(PackId) -> bool) {
        self.pressing.retain(|&pack| is_pressing(pack));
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
