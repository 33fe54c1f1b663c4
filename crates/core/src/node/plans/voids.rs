//! What becomes of the tasks whose inputs will never exist.
//!
//! A name is *void* if a seal leaves it out, or if the task that would make it is skipped. A task
//! with a void input is skipped, unless it gathers that or takes only its priority from it: then it runs on
//! the rest. A name that turns up all the same is *late*, and what was done for want of it is undone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;

use super::PlansMut;
use crate::ids::{NameKey, PlanId, TaskId};
use crate::ledger::task::{Marks, Skip, TaskCell};
use crate::node::directory::Backlog;
use crate::node::signals::Signal;
use crate::plan::Bookmark;

impl PlansMut<'_> {
    /// Voids the names that a new seal leaves out.
    pub fn apply_new_seal(&mut self, prefix: NameKey) {
        let Some(seal) = self.cx.ledger.seal(prefix) else { return };
        let prefixes = BTreeSet::from([seal.prefix.clone()]);
        let mut readers = self.plans.readers_under(&seal.prefix);
        readers.extend(self.plans.filed.readers_under(&seal.prefix));
        for plan in readers {
            self.apply_seals(prefixes.clone(), plan, Bookmark::default());
        }
    }

    /// Tells a plan that has just been taken up of the names that were void before it came.
    pub(super) fn recall_voids(&mut self, plan: PlanId) {
        if self.names.seals().is_empty() || self.plans[&plan].open_batches.is_empty() {
            return;
        }
        let prefixes = self.names.seals().around(self.plans[&plan].plan.inputs_outline());
        self.apply_seals(prefixes, plan, Bookmark::default());
        let suppliers = self.plans.makers_under(self.plans[&plan].plan.inputs_outline().prefixes());
        for other in suppliers.into_iter().filter(|&id| id != plan) {
            self.void_skipped(other, 0..self.plans[&other].plan.task_count(), Some(plan));
        }
    }

    /// Voids what earlier steps had no room for, while this one has.
    pub fn work_off_voids(&mut self) {
        while !self.plans.voiding.is_spent(&self.cx.limits) {
            match self.plans.voiding.backlogs.pop_front() {
                None => break,
                Some(Backlog::Inputs(plan, prefixes, from)) => {
                    self.apply_seals(prefixes, plan, from)
                }
                Some(Backlog::Outputs(tasks, only)) => {
                    for Range { start, end } in tasks {
                        // Some may have been revived meanwhile.
                        let cells = self.cx.ledger.tasks(start.plan, start.index..end.index);
                        let skipped = cells.filter(|it| it.1.skipped()).map(|it| it.0).collect();
                        self.void_outputs(start.plan, skipped, only);
                    }
                }
            }
            crate::cover!("names are voided over several steps");
        }
    }

    /// Asks for another step if any names are left to void.
    pub fn end_step_of_voids(&mut self) {
        self.plans.voiding.names = 0;
        if !self.plans.voiding.backlogs.is_empty() {
            self.cx.wake_at(self.cx.now + 1);
        }
    }

    fn apply_seals(&mut self, prefixes: BTreeSet<String>, plan: PlanId, from: Bookmark) {
        let known = self.plans.get(&plan).filter(|known| !known.open_batches.is_empty());
        let Some(known) = known else { return };
        let room = self.plans.voiding.room(&self.cx.limits);
        let (mut inputs, rest) = known.plan.inputs_in(&prefixes, from, room);
        self.plans.voiding.names += inputs.len();
        self.plans.voiding.backlogs.extend(rest.map(|from| Backlog::Inputs(plan, prefixes, from)));
        inputs.retain(|name| {
            self.lookup().sealed_out(name).is_some() && self.plans.producer_of(name).is_none()
        });
        self.void_all(&inputs, Some(plan));
    }

    /// Voids the outputs of those of these tasks that are skipped, for one plan or for all.
    pub fn void_skipped(&mut self, plan: PlanId, tasks: Range<u32>, only: Option<PlanId>) {
        self.skip_emptied(plan, tasks.clone());
        let Some(known) = self.plans.get(&plan) else { return };
        let end = tasks.end.min(known.plan.task_count());
        let tasks = tasks.start.min(end)..end;
        let (mut concerned, mut skipped) = (self.names.stand_ins(plan, tasks.clone()), Vec::new());
        for (tasks, cell) in
            self.cx.ledger.tasks(plan, tasks).filter(|it| it.1.skip() != Skip::NEVER)
        {
            if cell.skipped() { skipped.push(tasks) } else { concerned.push(tasks) }
        }
        for tasks in concerned {
            self.cx.signal(Signal::Unskipped(plan, tasks));
        }
        self.void_outputs(plan, skipped, only);
    }

    /// Takes tasks that are skipped, as far as this step has room.
    fn void_outputs(&mut self, plan: PlanId, skipped: Vec<Range<u32>>, only: Option<PlanId>) {
        let mut names = Vec::new();
        for tasks in skipped {
            let tasks = self.plans.voiding.share_of((plan, tasks), only, &self.cx.limits);
            if let Some(known) = self.plans.get(&plan).filter(|_| !tasks.is_empty()) {
                names.extend(tasks.clone().map(|task| known.plan.name(task)));
                self.pass_over_lost_runs(plan, tasks.clone());
                self.cx.signal(Signal::Unskipped(plan, tasks));
            }
        }
        if !names.is_empty() {
            self.cx.signal(Signal::DidWithoutInput);
        }
        self.void_all(&names, only);
    }

    /// Says which unsaved results of these tasks this node has lost, if they are skipped. Of any other
    /// task a claim does that.
    fn pass_over_lost_runs(&mut self, plan: PlanId, tasks: Range<u32>) {
        let (shelf, mut lost) = (self.storage.shelf(), Vec::new());
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks).filter(|it| it.1.skipped()) {
            let own = cell.results().filter(|run| run.id.start.node == self.cx.me);
            for run in own.filter(|run| !run.marks.has(Marks::SAVED | Marks::PASSED_OVER)) {
                for task in tasks.clone().map(|index| TaskId { plan, index }) {
                    let Some(known) = self.plans.plan_of(task) else { continue };
                    let copies = shelf.usable(NameKey::of(&known.plan.name(task.index)));
                    let mut here = copies.filter_map(|place| shelf.item(place).lineage());
                    if !here.any(|made| (made.task, made.run) == (task, run.id)) {
                        lost.push((task, run.id));
                    }
                }
            }
        }
        for (task, run) in lost {
            self.cx.ledger.add_to_task(task, TaskCell::run(run, 0, Marks::PASSED_OVER));
        }
    }

    /// Skips those of these gathers that have no input left. Their tokens can come later than the seal.
    fn skip_emptied(&mut self, plan: PlanId, tasks: Range<u32>) {
        for task in self.plans.get(&plan).map(|known| known.emptied(tasks)).unwrap_or_default() {
            self.cx.ledger.apply(plan, task..task + 1, skip);
        }
    }

    fn void_all<'n>(&mut self, names: impl IntoIterator<Item = &'n String>, only: Option<PlanId>) {
        let mut skips = BTreeMap::new();
        for name in names {
            self.void(name, only, &mut skips);
        }
        for (plan, tasks) in skips {
            self.cx.ledger.apply_to_all(plan, tasks, skip);
        }
    }

    /// Adds the tasks that cannot do without the name to `skips`.
    fn void(
        &mut self,
        name: &str,
        only: Option<PlanId>,
        skips: &mut BTreeMap<PlanId, RangeSet<u32>>,
    ) {
        // The shelf tells whether the name has been counted only if the counts are up to date.
        self.count_names();
        let counted = self.storage.shelf().holds(NameKey::of(name));
        let uses = match only {
            Some(_) => self.plans.uses_of(name, only),
            None => self.plans.all_uses_of(name).collect(),
        };
        for (plan, tasks, position) in uses {
            if self.plans.may_yet_be_made(self.cx, plan, name) {
                continue;
            }
            // Its inputs are counted when it is taken back.
            let is_filed = self.plans.filed.is_stalled(plan);
            let Some(known) = self.plans.get_mut(&plan) else { continue };
            let block = known.plan.block(tasks.start);
            if block.needed_inputs().contains(&position) {
                skips.entry(plan).or_default().insert(tasks);
            } else if !is_filed {
                known.do_without(tasks.clone(), position, counted);
                self.skip_emptied(plan, tasks.clone());
                self.cx.signal(Signal::DutiesStale(plan, tasks));
            }
        }
    }
}

/// This leaves a revived task as it is, since this node may have yet to hear why it was.
fn skip(_: Range<u32>, cell: &TaskCell) -> Option<TaskCell> {
    (!cell.is_over()).then(|| TaskCell::of_skip(Skip::FIRST))
}
