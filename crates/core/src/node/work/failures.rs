//! Whose fault it is that a run gave no result.
//!
//! Every such run that this node did not stop itself is written down as failed, and counts against
//! its task until this node *excuses* it. It does so when the evidence points away from the task:
//!
//! - It has failed several tasks of one kind in a row, and another node finishes one of them.
//! - It had no room for the output, and now has.
//! - The run was [lost](super::lost_runs), and the task has no record of that.

mod takers;

use std::ops::Range;

use super::WorkMut;
use crate::fleet::Fleet;
use crate::ids::{PlanId, RunId, TaskId};
use crate::io::Notice;
use crate::ledger::runs::Shared;
use crate::ledger::task::{Cause, Failure, Run, TaskCell};
use crate::ledger::values::{Appetite, Troubles, next_revision};
use crate::ledger::{Shard, ShardKey};
use crate::node::demand::Excused;
use crate::node::storage::Tenant;

fn lacked_room(run: &Run) -> bool {
    run.cause().is_some_and(Cause::is_lack_of_room)
}

impl WorkMut<'_> {
    /// Writes down a run that ended without a result. `needed` is the room that it lacked, if any.
    pub(super) fn run_failed(&mut self, task: TaskId, run: RunId, failure: Failure, needed: u64) {
        let epoch = self.cx.ledger.task(task).map_or(0, |cell| cell.epoch());
        self.cx.ledger.add_to_task(task, TaskCell::run(run, epoch, failure.into()));
        if failure.cause.is_lack_of_room() {
            self.slots.failures.cramped.insert(task, needed);
        }
        let Some(known) = self.plans.get(&task.plan).filter(|_| !failure.excused) else {
            return;
        };
        let block = known.plan.block(task.index);
        let kind = block.kind_in(&self.cx.fleet).to_owned();
        let before = self.slots.failures.appetite(&kind);
        let is_to_blame = |node| self.trouble(node, block).is_some_and(|trouble| trouble.to_blame);
        let mut failures = self.cx.ledger.task(task).into_iter().flat_map(|cell| cell.failures());
        // That says nothing new of this node, if the task has failed on one that is not to blame too.
        let is_still_broken = failures.all(|run| is_to_blame(run.id.start.node));
        drop(failures);
        let appetite = if is_still_broken { Appetite::Nothing } else { Appetite::Leftovers };
        let newly_long =
            self.slots.failures.add((&kind, block), (task, run), appetite, self.cx.now);
        if is_still_broken && before != Appetite::Nothing {
            self.review_all_duties();
        }
        // Others may have finished the first of a streak before it was long.
        for task in &newly_long {
            self.weigh_failures(task.plan, task.alone());
        }
        self.publish_troubles();
        // Failing takes no time, so this node looks idle, and peers must hear why before they see that.
        if self.slots.failures.appetite(&kind) > before {
            self.cx.push_soon();
        }
    }

    /// Another program gets a fresh trial.
    pub fn forget_failures_of_changed_kinds(&mut self, old: &Fleet) {
        self.slots
            .failures
            .streaks
            .retain(|kind, _| self.cx.fleet.kinds.get(kind) == old.kinds.get(kind));
        self.publish_troubles();
    }

    pub(super) fn run_finished(&mut self, task: TaskId) {
        if self.slots.failures.streaks.is_empty() {
            return;
        }
        let plan = self.plans[&task.plan].plan.clone();
        let kind = plan.block(task.index).kind_in(&self.cx.fleet);
        let was_resting = self.slots.failures.is_resting(kind);
        if let Some(excused) = self.slots.failures.recover(kind) {
            self.excuse(excused);
            self.publish_troubles();
            if was_resting {
                self.review_all_duties();
            }
        }
    }

    /// Takes the blame for a streak, if another node has finished one of these tasks of it.
    pub fn weigh_failures(&mut self, plan: PlanId, tasks: Range<u32>) {
        let finished = |task| self.is_shown_sound(task);
        let Some(task) = self.slots.failures.evidence(TaskId::range(plan, tasks), finished) else {
            return;
        };
        let block = self.plans[&plan].plan.block(task.index).clone();
        let kind = block.kind_in(&self.cx.fleet);
        let was_resting = self.slots.failures.is_resting(kind);
        let excused = self.slots.failures.take_blame(kind, &block, self.cx.now);
        self.excuse(excused);
        self.publish_troubles();
        if !was_resting {
            self.cx.notice(Notice::Unfit(block.kind));
            self.review_all_duties();
        }
    }

    /// Whether a run has shown that the task can finish. Where two nodes must agree, one's result
    /// shows nothing: that node may be the faulty one.
    fn is_shown_sound(&self, task: TaskId) -> bool {
        self.cx.ledger.task(task).is_some_and(|cell| {
            let needs_two =
                || cell.flagged() || self.plans[&task.plan].plan.block(task.index).verify;
            cell.closed || cell.results().any(|run| cell.confirmed(run.id) || !needs_two())
        })
    }

    fn excuse(&mut self, runs: Excused) {
        for (task, run) in runs {
            let mut known = self.cx.ledger.task(task).into_iter().flat_map(|cell| &cell.runs);
            let Some(cause) = known.find(|it| it.id == run).and_then(Run::cause) else { continue };
            let excused = Failure { excused: true, ..Failure::of(cause) };
            self.cx.ledger.add_to_task(task, TaskCell::run(run, 0, excused.into()));
        }
    }

    /// Tries a kind again once its rest is over.
    fn end_rests(&mut self) {
        let rests = self.slots.failures.streaks.values().filter_map(|streak| streak.resting_until);
        if rests.min().is_some_and(|end| self.cx.is_due(end)) {
            let now = self.cx.now;
            for streak in self.slots.failures.streaks.values_mut() {
                if streak.resting_until.take_if(|end| *end <= now).is_some() {
                    (streak.appetite, streak.rests) = (Appetite::Probes, streak.rests + 1);
                }
            }
            self.publish_troubles();
            self.review_all_duties();
            self.end_rests();
        }
    }

    /// Tries kinds and tasks again whose time has come.
    pub fn review_failures(&mut self) {
        self.end_rests();
        self.end_offers();
        self.weigh_last_crash();
        self.retry_lost_tasks();
        self.take_up_put_off_tasks();
    }

    /// Excuses the runs that lacked room, and would now fit.
    pub fn excuse_cramped(&mut self) {
        if self.slots.failures.cramped.is_empty() {
            return;
        }
        let (room, ledger) = (self.storage.room_for(self.cx, Tenant::Output), &self.cx.ledger);
        self.slots.failures.cramped.retain(|&task, _| ledger.task(task).is_some_and(|c| !c.closed));
        let fitting = self.slots.failures.cramped.extract_if(.., |_, needed| *needed <= room);
        let is_ours = |run: &&Run| run.id.start.node == self.cx.me && lacked_room(run);
        let runs = fitting.flat_map(|(task, _)| {
            let failures = ledger.task(task).into_iter().flat_map(|cell| cell.failures());
            failures.filter(is_ours).map(move |run| (task, run.id))
        });
        let runs = runs.collect();
        self.excuse(runs);
    }

    /// Takes up the runs that lacked room. Streaks end with their start, since the node may have been mended.
    pub fn recall_failures(&mut self) {
        for (plan, known) in self.plans.open() {
            for (tasks, cell) in self.cx.ledger.tasks(plan, 0..known.plan.task_count()) {
                let is_ours = |run: &Run| run.id.start.node == self.cx.me;
                if cell.failures().any(|run| is_ours(run) && lacked_room(run)) {
                    let needs =
                        |index| (TaskId { plan, index }, known.plan.block(index).output_bytes);
                    self.slots.failures.cramped.extend(tasks.map(needs));
                }
            }
        }
        self.publish_troubles();
    }

    /// Also replaces a card from before a rollback that has come back.
    pub fn publish_troubles(&mut self) {
        let (value, published) =
            (self.slots.failures.troubles(&self.cx.fleet), self.cx.ledger.troubles(self.cx.me));
        if published.map_or(&[][..], |troubles| &troubles.value) != value {
            let revision = next_revision(published.map(|troubles| troubles.revision));
            let troubles = Shard::Troubles(Shared::new(Troubles { revision, value }));
            self.cx.ledger.add(ShardKey::Troubles(self.cx.me), troubles);
        }
    }
}
