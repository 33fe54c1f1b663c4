//! Undoing what a seal did to the tasks of a *late* name: one that it left out, and that exists.
//!
//! No node can be sure that its disk has lost nothing, so a list can be short. The tasks that it
//! skipped run after all, unless another input is void. A result that was gathered without the name is flagged.
//! The same goes for the output of a skipped task that had run before its input was lost, and is accepted.

use std::collections::BTreeSet;

use super::lookup::maker;
use super::seals::Lists;
use crate::ids::{Hash, NameKey, PlanId, TaskId};
use crate::ledger::decrees::Seal;
use crate::ledger::rolls::Roll;
use crate::ledger::runs::Shared;
use crate::ledger::task::{Skip, TaskCell};
use crate::ledger::{BatchId, Shard, ShardKey};
use crate::node::access::{Lookup, NamesMut};
use crate::pack::Lineage;
use crate::planted::Bug;

#[derive(Debug, Default)]
pub struct Late {
    names: BTreeSet<Box<str>>,
    /// The outputs of tasks that were skipped, and accepted all the same.
    accepted: BTreeSet<Box<str>>,
    /// Something may have been done without one of them.
    stale: bool,
}

impl Late {
    pub fn contains(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub fn count(&self) -> usize {
        self.names.len()
    }

    pub fn suspect(&mut self) {
        self.stale |= !self.is_empty() || !self.accepted.is_empty();
    }

    pub fn add_accepted(&mut self, output: String) {
        self.stale |= self.accepted.insert(output.into());
    }
}

impl Lookup<'_> {
    /// Whether this is the list of a seal that has late names.
    pub fn is_short_list(self, name: &str) -> bool {
        let is_under =
            |prefix| self.names.seals.late.names.iter().any(|late| late.starts_with(prefix));
        Seal::prefix_of_list(name).is_some_and(is_under)
    }

    pub fn short_lists(self) -> impl Iterator<Item = String> {
        let seals = self.names.seals.late.names.iter().filter_map(move |name| self.seal_over(name));
        seals.map(|seal| Seal::list_name(&seal.prefix))
    }

    /// Whether the run did without an input that is no longer void.
    pub fn is_short(self, run: &Lineage) -> bool {
        let Some(known) = self.plans.plan_of(run.task) else { return false };
        let mut lists = Lists::default();
        let mut inputs = known.plan.inputs(run.task.index).into_iter().zip(&run.inputs);
        inputs.any(|(name, hash)| {
            *hash == Hash::VOID && !self.is_void(run.task.plan, &name, &mut lists)
        })
    }

    fn is_void(self, plan: PlanId, name: &str, lists: &mut Lists) -> bool {
        match self.plans.producer_of(name) {
            Some(_) => !self.plans.may_yet_be_made(self.cx, plan, name),
            None => self.is_sealed_out(name, lists),
        }
    }
}

impl NamesMut<'_> {
    pub(super) fn note_late(&mut self, roll: &Roll) {
        let mut lists = Lists::default();
        for name in roll.names() {
            if lists.leave_out(self.lookup(), name) {
                self.names.seals.late.stale |= self.names.seals.late.names.insert(name.into());
            }
        }
    }

    /// Only the nodes that applied the shorter of two seals can tell what it left out.
    pub(super) fn publish_omissions(&mut self, shorter: &Seal, longer: &Seal) {
        let (Some(listed), Some(mut names)) = (shorter.names(), longer.names()) else { return };
        names.retain(|name| listed.binary_search(name).is_err());
        if !names.is_empty() {
            let omitted = Shared::new(Seal::new(longer.prefix.clone(), &names));
            self.cx
                .ledger
                .add(ShardKey::Omitted(omitted.digest().to_le_bytes()), Shard::Seal(omitted));
        }
    }

    pub fn omitted_heard(&mut self, key: ShardKey) {
        if let Some(Shard::Seal(omitted)) = self.cx.ledger.shard(key).as_deref() {
            self.names
                .seals
                .late
                .names
                .extend(omitted.names().into_iter().flatten().map(Box::from));
            self.names.seals.late.suspect();
        }
    }

    pub fn note_accepted(&mut self, name: String) {
        self.names.seals.late.add_accepted(name);
    }

    pub fn recheck_late_names(&mut self) {
        self.names.seals.late.suspect();
    }

    /// Follows the late names through every plan, if anything may have been done without one. Gives
    /// the plans whose inputs must then be counted afresh.
    pub fn revive(&mut self) -> Option<BTreeSet<PlanId>> {
        if !std::mem::take(&mut self.names.seals.late.stale) {
            return None;
        }
        let Late { names, accepted, .. } = &self.names.seals.late;
        let mut names = Vec::from_iter(names.iter().chain(accepted).map(|n| n.to_string()));
        let (mut followed, mut misled) = (BTreeSet::new(), BTreeSet::new());
        while let Some(name) = names.pop() {
            for (task, position) in self.readers_of(&name) {
                let exists = !self.lookup().is_void(task.plan, &name, &mut Lists::default());
                let reversed = self.review_skip(task, exists);
                if exists && self.restore_input(task, position) {
                    misled.insert(task.plan);
                }
                // One that was skipped on one side of a cut can be accepted on the other.
                let came_back = self.cx.ledger.task(task).is_some_and(|cell| {
                    cell.skip() > if cell.closed { Skip::NEVER } else { Skip::FIRST }
                });
                if came_back && (followed.insert(task) || reversed) {
                    names.push(self.plans[&task.plan].plan.name(task.index));
                }
            }
        }
        Some(misled)
    }

    /// Each with the position of that input. Tasks that are over count too.
    fn readers_of(&self, name: &str) -> Vec<(TaskId, u32)> {
        let mut readers = Vec::new();
        for (&plan, known) in self.plans.iter() {
            known.plan.consumers(name, |tasks, position| {
                readers.extend(tasks.map(|index| (TaskId { plan, index }, position)));
            });
        }
        readers
    }

    /// Revives a skipped task that can run, or skips a revived one that cannot, and tells whether
    /// it did. `has_input` says that one of its inputs is not void.
    fn review_skip(&mut self, task: TaskId, has_input: bool) -> bool {
        let cell = self.cx.ledger.task(task).filter(|c| !c.closed && c.skip() != Skip::NEVER);
        let cell = cell.filter(|_| !Bug::StaySkipped.is_planted());
        let Some((skip, skipped)) = cell.map(|cell| (cell.skip(), cell.skipped())) else {
            return false;
        };
        let plan = &self.plans[&task.plan].plan;
        let mut lists = Lists::default();
        let is_void = |name: &String| self.lookup().is_void(task.plan, name, &mut lists);
        let can_run = match plan.block(task.index).gather {
            true => has_input || !plan.inputs(task.index).iter().all(is_void),
            false => has_input && !plan.inputs(task.index).iter().any(is_void),
        };
        if can_run == skipped {
            self.cx.ledger.add_to_task(task, TaskCell::of_skip(skip.reversed()));
        }
        can_run == skipped
    }

    /// Tells whether this node's count of the plan's inputs has left that one out.
    fn restore_input(&mut self, task: TaskId, position: u32) -> bool {
        let plan = &self.plans[&task.plan].plan;
        let gathers = plan.block(task.index).gather;
        if gathers && self.has_result_without(&plan.name(task.index), task, position) {
            self.cx.flag(task);
        }
        let known = &self.plans[&task.plan];
        self.cx.ledger.task(task).is_none_or(|cell| !cell.is_over())
            && (known.is_void(task.index, position)
                || !known.open_batches.contains(&BatchId::of(task).number))
    }

    fn has_result_without(&self, output: &str, task: TaskId, position: u32) -> bool {
        let items = self
            .storage
            .shelf()
            .usable(NameKey::of(output))
            .map(|place| self.storage.shelf().item(place));
        let mut runs = items.filter(|item| maker(item) == Some(task)).filter_map(|i| i.lineage());
        runs.any(|run| run.inputs.get(position as usize) == Some(&Hash::VOID))
    }
}
