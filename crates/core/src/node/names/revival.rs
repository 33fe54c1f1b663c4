//! Undoing what a seal did to the tasks of a *late* name: one that it left out, and that exists.
//!
//! No node can be sure that its disk has lost nothing, so a list can be short. The tasks that it
//! skipped run after all, unless another input is void. A result that was gathered without the name is flagged.
//! The same goes for the output of a skipped task that had run before its input was lost, and is accepted,
//! and for an output under a prefix that was sealed by a node which had not heard of its plan.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::NamesMut;
use super::lookup::Lookup;
use crate::ids::{Hash, NameKey, PlanId, RunId, TaskId};
use crate::ledger::decrees::Seal;
use crate::ledger::posts::Post;
use crate::ledger::rolls::Roll;
use crate::ledger::runs::Shared;
use crate::ledger::task::{Marks, Skip, TaskCell};
use crate::ledger::{BatchId, Shard, ShardKey};
use crate::pack::Lineage;
use crate::planted::Bug;

#[derive(Debug, Default)]
pub struct Late {
    names: BTreeSet<Box<str>>,
    /// The outputs of tasks that may be made, though their readers may have done without them.
    outputs: BTreeSet<Box<str>>,
    /// Anything may have been done without one of them.
    stale: bool,
    /// The outputs that have yet to be followed to their readers.
    fresh: Vec<String>,
    /// Tasks that are no longer skipped, and whose cells have changed.
    changed: Vec<(PlanId, Range<u32>)>,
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
        self.stale |= self.has_any();
    }

    fn has_any(&self) -> bool {
        !self.is_empty() || !self.outputs.is_empty()
    }

    pub fn add_output(&mut self, name: String) {
        if self.outputs.insert(name.as_str().into()) {
            self.fresh.push(name);
        }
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
        let seals = self.names.seals.late.names.iter().flat_map(move |name| self.seals_over(name));
        seals.map(|seal| Seal::list_name(&seal.prefix))
    }

    /// Whether the run did without an input that is no longer void.
    pub fn is_short(self, run: &Lineage) -> bool {
        let Some(known) = self.plans.plan_of(run.task) else { return false };
        let telling = known.plan.block(run.task.index).telling_inputs() as usize;
        let mut inputs =
            known.plan.inputs(run.task.index).into_iter().zip(&run.inputs).take(telling);
        inputs.any(|(name, hash)| *hash == Hash::VOID && !self.is_void(run.task.plan, &name))
    }

    /// The accepted run of a gather that has a late input, unless it is known to be short.
    pub fn doubtful_gather(self, task: TaskId) -> Option<RunId> {
        let (plan, late) = (&self.plans.plan_of(task)?.plan, &self.names.seals.late);
        let cell = self.cx.ledger.task(task).filter(|cell| !cell.is_short())?;
        let run = *cell.accepted.first().filter(|_| plan.block(task.index).gather)?;
        let is_late = |name: &String| {
            (late.names.contains(&**name) || late.outputs.contains(&**name))
                && !self.is_void(task.plan, name)
        };
        (late.has_any() && plan.inputs(task.index).iter().any(is_late)).then_some(run)
    }

    fn is_void(self, plan: PlanId, name: &str) -> bool {
        match self.plans.producer_of(name) {
            Some(_) => !self.plans.may_yet_be_made(self.cx, plan, name),
            None => self.sealed_out(name).is_some(),
        }
    }
}

impl NamesMut<'_> {
    pub(super) fn note_late(&mut self, roll: &Roll) {
        for name in roll.names() {
            if self.lookup().left_out(name).is_some() {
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

    pub fn note_unskipped(&mut self, plan: PlanId, tasks: Range<u32>) {
        self.review_other_sources(plan, tasks.clone());
        let late = &mut self.names.seals.late;
        let came_back = |cell: &TaskCell| cell.skip() != Skip::NEVER && !cell.skipped();
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks).filter(|(_, cell)| came_back(cell)) {
            if cell.closed {
                for index in tasks.clone() {
                    late.add_output(self.plans[&plan].plan.name(index));
                }
            }
            if late.has_any() {
                late.changed.push((plan, tasks));
            }
        }
    }

    pub fn recheck_late_names(&mut self) {
        self.names.seals.late.suspect();
    }

    /// Follows the late names through every plan, as far as anything may have been done without one.
    /// Gives the plans whose inputs must then be counted afresh.
    pub fn revive(&mut self) -> Option<BTreeSet<PlanId>> {
        let late = &mut self.names.seals.late;
        if std::mem::take(&mut late.stale) {
            late.fresh = late.names.iter().chain(&late.outputs).map(|it| it.to_string()).collect();
        }
        if late.fresh.is_empty() && late.changed.is_empty() {
            return None;
        }
        let mut misled = BTreeSet::new();
        for (task, inputs) in self.take_readers() {
            let mut has_input = false;
            for (position, name) in inputs {
                let exists = !self.lookup().is_void(task.plan, &name);
                if exists && self.restore_input(task, position) {
                    misled.insert(task.plan);
                }
                has_input |= exists;
            }
            let reversed = self.review_skip(task, has_input);
            // One that was skipped on one side of a cut can be accepted on the other.
            let came_back = self.cx.ledger.task(task).is_some_and(|cell| {
                cell.skip() > if cell.closed { Skip::NEVER } else { Skip::FIRST }
            });
            if came_back {
                let (name, late) =
                    (self.plans[&task.plan].plan.name(task.index), &mut self.names.seals.late);
                if reversed {
                    late.fresh.push(name.clone());
                }
                late.add_output(name);
            }
        }
        Some(misled)
    }

    /// The tasks to look at again, each with the late names among its inputs, by their positions.
    fn take_readers(&mut self) -> BTreeMap<TaskId, BTreeMap<u32, String>> {
        let mut readers = BTreeMap::<_, BTreeMap<_, _>>::new();
        for name in std::mem::take(&mut self.names.seals.late.fresh) {
            for (task, position) in self.readers_of(&name) {
                readers.entry(task).or_default().insert(position, name.clone());
            }
        }
        let late = &mut self.names.seals.late;
        for (plan, tasks) in std::mem::take(&mut late.changed) {
            for index in tasks {
                let inputs = (0..).zip(self.plans[&plan].plan.inputs(index));
                let is_late = |name: &str| late.names.contains(name) || late.outputs.contains(name);
                for (position, name) in inputs.filter(|(_, name)| is_late(name)) {
                    readers.entry(TaskId { plan, index }).or_default().insert(position, name);
                }
            }
        }
        readers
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
        let exists = |at| !self.lookup().is_void(task.plan, &plan.input(task.index, at));
        let block = plan.block(task.index);
        let mut needed = block.needed_inputs();
        let can_run = (has_input || needed != (0..block.input_count))
            && (needed.start == 0 || (0..needed.start).any(exists))
            && needed.all(exists);
        if can_run == skipped {
            self.cx.ledger.add_to_task(task, TaskCell::of_skip(skip.reversed()));
        }
        can_run == skipped
    }

    /// Tells whether this node's count of the plan's inputs has left that one out.
    fn restore_input(&mut self, task: TaskId, position: u32) -> bool {
        for run in self.runs_without(task, position) {
            self.cx.ledger.add_to_task(task, TaskCell::run(run, 0, Marks::SHORT));
            self.cx.flag(task);
        }
        self.ask_if_deleted(task);
        let known = &self.plans[&task.plan];
        self.cx.ledger.task(task).is_none_or(|cell| !cell.is_over())
            && (known.is_void(task.index, position)
                || !known.open_batches.contains(&BatchId::of(task).number))
    }

    /// A node that has a gather's fingerprint knows what it lacked. There may be no such node.
    fn ask_if_deleted(&mut self, task: TaskId) {
        let plan = &self.plans[&task.plan].plan;
        let cell = self.cx.ledger.task(task).filter(|_| plan.block(task.index).gather);
        if cell.is_some_and(|cell| !cell.accepted.is_empty() && !cell.is_short()) {
            let name = plan.name(task.index);
            if self.storage.releases().known.matches(&name)
                && self.lookup().accepted_print(NameKey::of(&name), task).is_none()
            {
                self.cx.ledger.post([(task, Post::Asked)]);
            }
        }
    }

    /// The runs that did without this input, among those that are here or posted, and the one that was accepted.
    fn runs_without(&self, task: TaskId, position: u32) -> Vec<RunId> {
        let (plan, shelf) = (&self.plans[&task.plan].plan, self.storage.shelf());
        if position >= plan.block(task.index).needed_inputs().start {
            return Vec::new();
        }
        let here = shelf.usable(NameKey::of(&plan.name(task.index)));
        let here =
            here.filter_map(|place| shelf.item(place).lineage()).filter(|run| run.task == task);
        let short = here.filter(|run| run.inputs.get(position as usize) == Some(&Hash::VOID));
        let cell = self
            .cx
            .ledger
            .task(task)
            .filter(|_| self.lookup().deleted_result_lacked(task, position));
        short
            .map(|made| made.run)
            .chain(self.cx.ledger.deleted_runs_without(task, position))
            .chain(cell.and_then(|cell| cell.accepted.first().copied()))
            .collect()
    }
}
