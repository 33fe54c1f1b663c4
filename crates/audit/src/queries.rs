//! What the evidence shows so far, for tests that wait on it.

use corvid_core::ids::{Hash, NameKey, NodeId, PackId, RunId};
use corvid_core::plan::Plan;
use corvid_core::time::Millis;

use crate::auditor::Auditor;

impl Auditor {
    /// The first few violations so far, in words.
    pub fn violations(&self) -> &[String] {
        &self.findings.first
    }

    /// The saved packs that are on fewer than two disks.
    pub fn unrepaired(&self) -> Vec<PackId> {
        self.saved.unrepaired(&self.copies)
    }

    /// The saved packs that are on some of these nodes, but on fewer than `copies` of them. It leaves out
    /// those that are released, or have rot that has yet to be found.
    pub fn short_of_copies(&self, among: &[NodeId], copies: usize) -> Vec<PackId> {
        let is_short = |&pack: &PackId| {
            let held = self.holders(pack).iter().filter(|it| among.contains(it)).count();
            (1..copies).contains(&held)
                && !self.is_released(pack)
                && self.copies.of(pack).is_some_and(|it| it.rotten.is_empty())
        };
        let mut packs = Vec::from_iter(self.saved.packs().filter(is_short));
        packs.sort_unstable();
        packs
    }

    /// Whether these nodes have all the good copies of any saved pack.
    pub fn have_last_copies(&self, nodes: &[NodeId]) -> bool {
        let mut holders = self.saved.packs().map(|pack| self.holders(pack));
        holders.any(|all| !all.is_empty() && all.iter().all(|it| nodes.contains(it)))
    }

    /// The nodes that have the whole pack intact.
    pub fn holders(&self, pack: PackId) -> &[NodeId] {
        self.copies.of(pack).map_or(&[], |copies| &copies.holders)
    }

    /// The packs that have held a dataset of this name.
    pub fn packs_of(&self, name: &str) -> Vec<PackId> {
        let raw = self.raw_packs.get(&NameKey::of(name)).into_iter().flatten().copied();
        let task = self.tasks.named(name);
        raw.chain(task.into_iter().flat_map(|task| self.accepted.packs(task, None))).collect()
    }

    /// Whether a dataset of this name has been stored, and releases cover every copy.
    pub fn was_released(&self, name: &str) -> bool {
        let packs = self.packs_of(name);
        !packs.is_empty() && packs.into_iter().all(|pack| self.is_released(pack))
    }

    /// Whether a release has had a copy of a dataset of this name deleted.
    pub fn was_deleted_on_release(&self, name: &str) -> bool {
        let mut copies = self.packs_of(name).into_iter().filter_map(|pack| self.copies.of(pack));
        copies.any(|copies| !copies.discharged.is_empty())
    }

    /// Whether a release has ever left no copy of a pack with a dataset of this name.
    pub fn was_purged(&self, name: &str) -> bool {
        self.packs_of(name).into_iter().any(|pack| self.holds.was_purged(pack))
    }

    /// Whether a release of the name was answered at or after that time, or has yet to be.
    pub fn was_released_since(&self, name: &str, since: Millis) -> bool {
        self.releases.of_name(name).any(|(_, during)| during.end >= since)
    }

    pub fn was_retired(&self, node: NodeId) -> bool {
        self.holds.is_retired(node, Millis::MAX)
    }

    /// Whether any node has said that the pack is saved.
    pub fn was_pack_saved(&self, pack: PackId) -> bool {
        self.saved.is_saved(pack)
    }

    /// Whether any node has said that a dataset of this name is saved.
    pub fn was_saved(&self, name: &str) -> bool {
        self.packs_of(name).into_iter().any(|pack| self.saved.is_saved(pack))
    }

    /// The node at which a submission is counted. `None` if that is destroyed, and none took over.
    pub fn home_of(&self, submission: usize) -> Option<NodeId> {
        Some(self.last_home_of(submission)).filter(|&home| !self.homes.is_destroyed(home))
    }

    /// The same, even if it is destroyed.
    pub fn last_home_of(&self, submission: usize) -> NodeId {
        self.tasks.plans[submission].home
    }

    /// Whether the plan's counted home has said that this task's result is accepted and readable.
    pub fn is_final(&self, name: &str) -> bool {
        self.tasks.named(name).is_some_and(|task| {
            let journey = &self.progress.journeys[task];
            journey.final_at.is_some() || journey.stays && journey.accepted_at.is_some()
        })
    }

    /// The task that makes the name, in the scenario or in a derived plan.
    pub fn producer(&self, name: &str) -> Option<(&Plan, u32)> {
        self.tasks.named(name).map(|task| (&*self.tasks.plans[task.plan].plan, task.index))
    }

    /// Whether any node has accepted a result of this task.
    pub fn was_accepted(&self, name: &str) -> bool {
        self.tasks.named(name).is_some_and(|task| self.accepted.accepted(task).is_some())
    }

    pub fn was_flagged(&self, name: &str) -> bool {
        self.tasks.named(name).is_some_and(|task| self.accepted.is_flagged(task))
    }

    /// Whether a planner cancels this task at some time.
    pub fn was_cancelled(&self, name: &str) -> bool {
        self.tasks.named(name).is_some_and(|task| self.tasks.cancelled.contains(&task))
    }

    /// The task's results that are on some disk.
    pub fn held_results(&self, name: &str) -> Vec<(RunId, Hash, PackId)> {
        let outputs = self.tasks.named(name).into_iter().flat_map(|it| self.accepted.outputs(it));
        outputs.filter(|&(.., pack)| !self.holders(pack).is_empty()).collect()
    }

    /// Where this task's ended runs took place.
    pub fn runners(&self, name: &str) -> Vec<NodeId> {
        let runs = self.tasks.named(name).into_iter().flat_map(|t| &self.progress.journeys[t].runs);
        runs.map(|run| run.node).collect()
    }

    /// The same for those that gave output.
    pub fn finishers(&self, name: &str) -> Vec<NodeId> {
        let runs = self.tasks.named(name).into_iter().flat_map(|t| &self.progress.journeys[t].runs);
        runs.filter(|run| run.gave_output).map(|run| run.node).collect()
    }

    /// Whether this task's output has been readable on one of its `deliver` nodes.
    pub fn was_delivered(&self, name: &str, node: NodeId) -> bool {
        self.tasks
            .named(name)
            .is_some_and(|task| self.progress.delivered.contains_key(&(task, node)))
    }

    /// Whether a node took a raw dataset of this name.
    pub fn was_produced(&self, name: &str) -> bool {
        self.tasks.raw.contains_key(&NameKey::of(name))
    }
}
