//! What a node knows of a travelling pack beyond its label: who else has it, and which tasks it serves.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::TransportMut;
use crate::ids::{NameKey, NodeId, PackId};
use crate::ledger::runs::join_sorted;
use crate::pack::{Item, Manifest};
use crate::policy::Stake;

/// Further holders of a pack would hardly change what one more copy is worth.
const MOST_HOLDERS: usize = 8;

pub type Holders = SmallVec<[NodeId; MOST_HOLDERS]>;
type Stakes = SmallVec<[Stake; 1]>;

#[derive(Debug, Default)]
pub struct TransferRecords {
    /// The latest heard of is last. They may have deleted their copies since.
    holders: FxHashMap<PackId, Holders>,
    /// How many packs had holders when those that no longer travel were last forgotten.
    travelling: usize,
    /// The peers to which each pack is on its way, in order. It may hold others too.
    takers: FxHashMap<PackId, SmallVec<[NodeId; 2]>>,
    /// Worked out when first asked for, and again after each round of chores.
    results: RefCell<FxHashMap<PackId, Stakes>>,
    readers: RefCell<FxHashMap<PackId, Stakes>>,
}

impl TransferRecords {
    pub fn holders(&self, pack: PackId) -> Holders {
        self.holders.get(&pack).cloned().unwrap_or_default()
    }

    pub fn add_holder(&mut self, pack: PackId, node: NodeId) {
        let holders = self.holders.entry(pack).or_default();
        holders.retain(|holder| *holder != node);
        if holders.len() == MOST_HOLDERS {
            holders.remove(0);
        }
        holders.push(node);
    }

    pub fn remove_holder(&mut self, pack: PackId, node: NodeId) {
        self.holders.entry(pack).and_modify(|holders| holders.retain(|holder| *holder != node));
    }

    pub fn takers(&self, pack: PackId) -> impl Iterator<Item = NodeId> + Clone {
        self.takers.get(&pack).into_iter().flatten().copied()
    }

    pub fn add_taker(&mut self, pack: PackId, node: NodeId) {
        join_sorted(self.takers.entry(pack).or_default(), &[node], |&it| it, |_, _| {});
    }

    pub fn retain_takers(&mut self, is_on_its_way: impl Fn(PackId, NodeId) -> bool) {
        self.takers.retain(|&pack, takers| takers.iter().any(|&to| is_on_its_way(pack, to)));
    }

    pub fn forget_readers(&mut self, pack: PackId) {
        self.readers.get_mut().remove(&pack);
    }

    /// Forgets the packs that no longer travel, and what may have changed about the others.
    pub fn renew(&mut self, travels: impl Fn(PackId) -> bool) {
        // A backlog is gone through only once enough has been added to pay for that.
        if self.holders.len() > self.travelling + self.travelling / 4 {
            self.holders.retain(|&pack, _| travels(pack));
            self.travelling = self.holders.len();
        }
        self.results.get_mut().clear();
        self.readers.get_mut().clear();
    }
}

fn add(stakes: &mut Stakes, more: Stake) {
    let key = |stake: &Stake| (stake.node, stake.due, stake.priority);
    match stakes.iter_mut().rfind(|stake| key(stake) == key(&more)) {
        Some(stake) => {
            stake.tasks = stake.tasks.saturating_add(more.tasks);
            stake.work = stake.work.saturating_add(more.work);
        }
        None => stakes.push(more),
    }
}

impl TransportMut<'_> {
    /// A pack's results by their present urgency. The label has only the greatest at their making,
    /// and stands in for those whose plan is not known here.
    pub(super) fn results_in(&self, manifest: &Manifest) -> Stakes {
        let Some(due) = manifest.label.due.filter(|_| !manifest.is_on_request()) else {
            return Stakes::new();
        };
        let count = || {
            let (node, priority) = (manifest.id.start.node, manifest.label.priority);
            let mut stakes = Stakes::new();
            for task in manifest.items.iter().filter_map(Item::task) {
                let urgency = self
                    .plans
                    .plan_of(task)
                    .zip(self.cx.ledger.task(task))
                    .map(|(known, cell)| known.homeward(task.index, cell));
                let (due, priority) = urgency.map_or((due, priority), |it| (it.due, it.priority));
                add(&mut stakes, Stake { node, due, priority, tasks: 1, work: 0 });
            }
            stakes
        };
        self.transport
            .transfer_records
            .results
            .borrow_mut()
            .entry(manifest.id)
            .or_insert_with(count)
            .clone()
    }

    /// The tasks yet to run that read what is shared or asked for in a pack, by who holds them.
    pub(super) fn readers_in(&self, manifest: &Manifest) -> Stakes {
        let (popular, wanters) = (
            self.storage.custody().popular.contains(&manifest.id),
            self.requests.wanters(manifest.id),
        );
        if !popular && wanters.is_empty() {
            return Stakes::new();
        }
        let count = || {
            let mut stakes = Stakes::new();
            let is_sought = |item: &&Item| {
                let name = NameKey::of(&item.name);
                popular || wanters.iter().any(|&node| self.requests.is_wanted(name, node))
            };
            let uses = manifest.items.iter().filter(is_sought);
            for (plan, tasks, _) in uses.flat_map(|item| self.plans.uses_of(&item.name, None)) {
                let known = &self.plans[&plan];
                for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
                    let holder = cell.holder().filter(|_| cell.results().next().is_none());
                    let Some(node) = holder else { continue };
                    for (tasks, block, urgency) in known.by_urgency(tasks, cell) {
                        let tasks = tasks.len() as u32;
                        let work =
                            self.cx.ledger.expected(block).runtime.saturating_mul(tasks.into());
                        let (urgency, _) =
                            self.plans.scheduled((known, block), urgency, self.cx.mission_time());
                        let (due, priority) = (urgency.due, urgency.priority);
                        add(&mut stakes, Stake { node, due, priority, tasks, work });
                    }
                }
            }
            stakes
        };
        self.transport
            .transfer_records
            .readers
            .borrow_mut()
            .entry(manifest.id)
            .or_insert_with(count)
            .clone()
    }
}
