//! What it would cost to hand each part of the ready work to a peer.

use std::cmp::Reverse;

use crate::ids::{NodeId, PackId, TaskId};
use crate::node::demand::Group;
use crate::node::work::WorkMut;
use crate::policy::{Freight, LaneId};

/// The most tasks whose inputs are looked up in one step.
const SORTED_TASKS: usize = 16_384;
/// A pack that leads this many ready tasks has enough for several peers.
const HOT_TASKS: usize = 128;

/// Ready work in the order in which a peer should get it: in each lane, the most work for the bytes
/// that must cross first, and then from the back.
pub struct Lading<'a>(Vec<(Freight, &'a Group)>);

impl Lading<'_> {
    /// Groups that cost about the same count as one.
    pub fn freight(&self) -> Vec<Freight> {
        let alike = self.0.chunk_by(|(a, _), (b, _)| (a.lane, a.class()) == (b.lane, b.class()));
        let sum = |groups: &[(Freight, _)]| Freight {
            lane: groups[0].0.lane,
            work: groups.iter().map(|(freight, _)| freight.work).sum(),
            bytes: groups.iter().map(|(freight, _)| freight.bytes).sum(),
        };
        alike.map(sum).collect()
    }

    pub fn tasks(&self, lane: LaneId) -> impl Iterator<Item = TaskId> {
        let first = self.0.partition_point(|(freight, _)| freight.lane < lane);
        let groups = self.0[first..].iter().take_while(move |(freight, _)| freight.lane == lane);
        groups.flat_map(|(_, group)| group.tasks.iter().rev())
    }
}

impl WorkMut<'_> {
    pub(super) fn sort_groups(&mut self) {
        let mut groups = std::mem::take(&mut self.agenda.groups);
        let with_size = |pack| Some((pack, self.storage.shelf().get(pack)?.usage.bytes));
        groups.sort(SORTED_TASKS, |task| self.lead_pack(task).and_then(with_size));
        self.agenda.groups = groups;
    }

    /// The pack here that holds the task's lead input.
    pub(in crate::node::work) fn lead_pack(&self, task: TaskId) -> Option<PackId> {
        let lead = self.plans.get(&task.plan)?.real_lead(task.index)?;
        Some(self.lookup().locate(&lead)?.1.pack)
    }

    /// Leaves out what is on its way to another peer, unless that is hot. Then the first to have it gets
    /// the tasks that both were to get, and the other gets some in its next round.
    pub(super) fn lading(&self, to: NodeId) -> Lading<'_> {
        let bytes = |pack: PackId, group: &Group| {
            // Its maker keeps a pack for as long as it has room.
            let has = pack.start.node == to || self.peer_has(to, pack);
            let is_earmarked =
                || self.work.earmarks.values().any(|it| it.waiting_for(pack).is_some());
            match has {
                true => Some(0),
                false if group.tasks.len() < HOT_TASKS && is_earmarked() => None,
                false => Some(
                    self.storage
                        .shelf()
                        .in_memory(pack)
                        .map_or(group.pack_bytes, |stored| stored.usage.bytes),
                ),
            }
        };
        let groups = self.agenda.groups.iter().filter_map(|(lane, pack, group)| {
            let bytes = pack.map_or(Some(0), |pack| bytes(pack, group))?;
            let depth = self.agenda.depth(lane);
            let [work, bytes] = [group.work, bytes].map(|it| (it as f64 * depth) as u64);
            Some((Freight { lane, work, bytes }, group))
        });
        let mut groups: Vec<_> = groups.collect();
        groups.sort_by_cached_key(|(it, group)| (it.lane, it.class(), Reverse(group.tasks.last())));
        Lading(groups)
    }
}
