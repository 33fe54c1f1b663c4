//! Promise 1: when a node says "saved", two disks have the pack, and from then on two always do,
//! except between a fault and its repair.

use corvid_core::ids::PackId;
use rustc_hash::FxHashSet;

use crate::copies::{Copies, PackCopies};
use crate::findings::{Findings, Promise, names};

#[derive(Debug, Default)]
pub struct SavedCheck {
    saved: FxHashSet<PackId>,
}

impl SavedCheck {
    pub fn said_saved(&mut self, pack: PackId, copies: &Copies, findings: &mut Findings) {
        if !self.saved.insert(pack) {
            return;
        }
        // News of the second copy may arrive after a fault took it, but there must have been one.
        let copies = copies.of(pack);
        if copies.is_none_or(|copies| copies.keepers().count() + copies.bereft.len() < 2) {
            findings.broke(Promise::Saved, |fleet| {
                let holders = names(fleet, copies.map_or(&[], |copies| &copies.holders));
                format!("said that pack {pack} was saved while it was on {holders}")
            });
        }
    }

    pub fn dropped_second_copy(&self, pack: PackId, left: &PackCopies, findings: &mut Findings) {
        if self.saved.contains(&pack) {
            findings.broke(Promise::Saved, |fleet| {
                format!("deleted saved pack {pack}, and left it on {}", names(fleet, &left.holders))
            });
        }
    }

    pub fn lost(&self, pack: PackId, left: &PackCopies, findings: &mut Findings) {
        if self.saved.contains(&pack) && left.keepers().next().is_none() {
            findings.broke(Promise::Saved, |fleet| {
                let losers = names(fleet, &left.bereft);
                format!("lost the last copy of saved pack {pack}; faults hit it on {losers}")
            });
        }
    }

    /// The saved packs that are on fewer than two disks.
    pub fn unrepaired(&self, copies: &Copies) -> Vec<PackId> {
        let short = |&pack: &PackId| {
            copies.of(pack).is_none_or(|c| c.holders.len() < 2 && c.discharged.is_empty())
        };
        let mut packs: Vec<_> = self.saved.iter().copied().filter(short).collect();
        packs.sort_unstable();
        packs
    }

    /// In no order.
    pub fn packs(&self) -> impl Iterator<Item = PackId> {
        self.saved.iter().copied()
    }

    pub fn is_saved(&self, pack: PackId) -> bool {
        self.saved.contains(&pack)
    }
}
