//! Leaving a released pack alone while it has a hold that may last for the rest of the mission.
//!
//! Every lost frame and every lost node leaves some, and to judge one again reads it from disk. Its
//! keepers also call it *spent*, or it would keep its whole series in every node's memory.

use std::collections::BTreeMap;

use crate::ids::{NodeId, PackId, PlanId};
use crate::ledger::copies::PackCell;
use crate::node::directory::may_run;
use crate::node::storage::StorageMut;
use crate::vault::PackSet;

pub type Parked = BTreeMap<Obstacle, PackSet>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// A task of this stalled plan reads the pack.
    Reader(PlanId),
    /// This node, which is long gone, awaits the pack.
    Addressee(NodeId),
}

impl StorageMut<'_> {
    /// Takes a pack that has just been judged.
    pub(super) fn park_if_stuck(&mut self, pack: PackId) {
        if self.storage.releases.held_back.contains(pack)
            && let Some(obstacle) = self.obstacle_of(pack)
        {
            self.storage.releases.held_back.remove(pack);
            self.storage.releases.parked.entry(obstacle).or_default().insert(pack);
            let is_at_rest = |cell: &PackCell| {
                self.cx.suspects.is_secure(cell)
                    && self.storage.custody.is_drained(&self.cx.fleet, cell)
            };
            if self.cx.ledger.pack(pack).is_some_and(|cell| !cell.spent && is_at_rest(cell)) {
                self.cx.ledger.add_to_pack(pack, PackCell { spent: true, ..PackCell::default() });
            }
        }
    }

    pub(super) fn review_parked(&mut self) {
        let ended = self.storage.releases.parked.keys().filter(|&&it| !self.lasts(it));
        for obstacle in Vec::from_iter(ended.copied()) {
            let releases = &mut self.storage.releases;
            for pack in releases.parked.remove(&obstacle).iter().flat_map(PackSet::iter) {
                releases.judge_soon(pack);
            }
        }
    }

    fn lasts(&self, obstacle: Obstacle) -> bool {
        match obstacle {
            Obstacle::Reader(plan) => self.plans.filed.is_stalled(plan),
            Obstacle::Addressee(node) => self.cx.is_long_gone(node) && !self.cx.is_retired(node),
        }
    }

    /// Whether a hold on the pack may never end, so that it is enough for its keepers to have it.
    pub(in crate::node::storage) fn is_held_for_good(&self, pack: PackId) -> bool {
        self.obstacle_of(pack).is_some()
    }

    fn obstacle_of(&self, pack: PackId) -> Option<Obstacle> {
        let (manifest, cell) =
            (&self.storage.shelf.get(pack)?.manifest, self.cx.ledger.pack(pack)?);
        let mut awaiting = self.storage.addressees(self.cx, manifest);
        awaiting.retain(|node| cell.awaited_by(*node));
        let uses = manifest.items.iter().flat_map(|item| self.plans.all_uses_of(&item.name));
        let readers = uses.filter_map(|(plan, tasks, _)| {
            let is_open = !self.cx.ledger.all_tasks(plan, tasks, |cell| !may_run(cell));
            is_open.then_some(Obstacle::Reader(plan))
        });
        let mut obstacles = awaiting.into_iter().map(Obstacle::Addressee).chain(readers);
        // A marked pack is held only until it can be rescued.
        if cell.released { None } else { obstacles.find(|&it| self.lasts(it)) }
    }
}
