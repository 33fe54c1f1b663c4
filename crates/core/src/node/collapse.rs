//! Keeping a long mission's state small: letting old plans doze, abridging their batches, recalling
//! the detail when a result turns up, folding settled shards, and dropping the clocks of ended starts.

use std::collections::{BTreeMap, BTreeSet};

use super::Node;
use super::storage::Place;
use super::transport::sender;
use crate::fleet::Role;
use crate::ids::{NodeId, PlanId, StartId, TaskId};
use crate::ledger::runs::ranges_of;
use crate::ledger::{BatchId, Shard, ShardKey};
use crate::sync::{Parcel, SyncMessage};
use crate::time::{HOUR, MINUTE, Millis, SOL};
use crate::wire::Message;

/// The time between sweeps. A batch must stay unchanged from one to the next, so that a rover
/// carries a late acceptance to others before it lets go of it.
const SWEEP: Millis = 12 * HOUR;
/// Plans, relayed results and clocks are left alone until they are this old.
pub const OLD: Millis = 2 * SOL;
/// The least time between searches for plans that can doze, which go through them all.
const DOZE_GAP: Millis = 10 * MINUTE;
/// A contact that began before a sweep has this long at most to bring all that was known then.
const PARTING: Millis = MINUTE;

#[derive(Debug, Default)]
pub struct Collapse {
    /// The local time and the ledger's version at the last sweep.
    swept: (Millis, u64),
    /// What that sweep abridged, as it was before. It is only kept to be passed on.
    parting: Vec<(ShardKey, Shard)>,
    /// Something was recalled that the peers in reach have not been asked for.
    unasked: bool,
    next_doze: Millis,
}

impl Node {
    pub(super) fn collapse(&mut self) {
        let (last, version) = self.collapse.swept;
        let sweeps = self.cx.now >= last + SWEEP;
        self.forget_parting_in_time();
        if sweeps || self.cx.now >= self.collapse.next_doze {
            self.collapse.next_doze = self.cx.now + DOZE_GAP;
            self.plans_mut().doze_old_plans(sweeps);
        }
        if !sweeps {
            return;
        }
        self.collapse.swept = (self.cx.now, self.cx.ledger.version());
        if self.cx.spec().role == Role::Rover {
            // Other nodes' results were only passing through, and each holds a cell unabridged.
            let packs = self.storage.shelf().packs().map(|stored| &stored.manifest);
            let relayed =
                packs.filter(|it| it.label.is_results() && it.id.start.node != self.cx.me);
            let relayed = relayed.map(|pack| pack.id).collect();
            self.storage_mut().evict_unused(OLD, relayed);
        }
        let mut batches: Vec<_> = self.cx.ledger.quiet_batches(version).collect();
        batches.retain(|batch| self.is_past(batch.plan));
        batches.sort_unstable();
        if !batches.is_empty() {
            let mut held = self.held_results();
            for batch in batches {
                let held = held.remove(&batch).unwrap_or_default();
                // A batch can have come abridged, after the result did.
                held.iter().for_each(|&index| self.recall(TaskId { plan: batch.plan, index }));
                self.collapse.parting.extend(self.cx.ledger.abridge(batch, &ranges_of(held)));
            }
        }
        self.cx.step.writes.extend(self.cx.ledger.fold(version));
        let leased = self.lease_clocks();
        self.cx.clocks.forget_old(OLD, self.cx.now, |start| leased.contains(&start));
    }

    /// A sweep can fall between the start of a contact and its first exchange. It cannot wait for
    /// that, since a node knows nothing of a contact until the handshake is over.
    pub(super) fn pass_on_parting(&mut self, peer: NodeId) {
        self.forget_parting_in_time();
        self.cx.sync.tell(peer, &self.collapse.parting, &mut sender(&mut self.cx.step.effects));
    }

    fn forget_parting_in_time(&mut self) {
        if self.cx.now >= self.collapse.swept.0 + PARTING {
            self.collapse.parting = Vec::new();
        }
    }

    /// While a home is cut off, this node may be the one to bring it the acceptances.
    fn is_past(&self, plan: PlanId) -> bool {
        let in_touch = |&home: &NodeId| {
            self.cx.clocks.silence(home, self.cx.now) < SWEEP || self.cx.is_retired(home)
        };
        self.cx.ledger.header(plan).is_some_and(|header| {
            header.submitted.saturating_add(OLD) < self.cx.mission_time()
                && header.homes.iter().all(in_touch)
        })
    }

    fn held_results(&self) -> BTreeMap<BatchId, BTreeSet<u32>> {
        let mut held: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        let items = self.storage.shelf().packs().flat_map(|stored| &stored.manifest.items);
        for task in items.filter_map(|item| Some(item.lineage()?.task)) {
            held.entry(BatchId::of(task)).or_default().insert(task.index);
        }
        held
    }

    fn lease_clocks(&self) -> BTreeSet<StartId> {
        let batches = self.cx.ledger.shards().filter_map(|(_, shard)| match shard {
            Shard::Tasks(runs) => Some(runs),
            _ => None,
        });
        let cells = batches.flat_map(|runs| runs.iter());
        cells.flat_map(|(_, cell)| &cell.leases).map(|lease| lease.clock).collect()
    }

    /// A result cannot be read by name, or built on for good, until it is known to be accepted.
    pub(super) fn recall_acceptance(&mut self, place: Place) {
        if let Some(lineage) = self.storage.shelf().item(place).lineage() {
            self.recall(lineage.task);
        }
    }

    fn recall(&mut self, task: TaskId) {
        self.collapse.unasked |= self.cx.ledger.recall(task);
    }

    pub(super) fn ask_peers_to_recall(&mut self) {
        if std::mem::take(&mut self.collapse.unasked) {
            let level = self.transport.peers().iter().filter(|(_, peer)| peer.level);
            let level: Vec<_> = level.map(|(&id, _)| id).collect();
            level.into_iter().for_each(|peer| self.ask_to_recall(peer));
        }
    }

    pub(super) fn ask_to_recall(&mut self, peer: NodeId) {
        for parcel in Parcel::cut(self.cx.ledger.recalled()) {
            self.cx.send(peer, Message::Sync(SyncMessage::Compare(parcel)));
        }
    }
}
