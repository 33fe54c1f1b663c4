//! Telling that nothing can happen to an unfinished plan on this node, so that it may be filed.
//!
//! Lost rovers and lost frames leave such a plan every sol. Each of its tasks is accepted, has been
//! stopped, waits for another that is not, or waits for a lead input. So any progress begins with news
//! of the plan, or with such an input's arrival here, and both take the plan back into memory.

use std::collections::BTreeSet;

use super::PlansMut;
use crate::ids::{PlanId, TaskId};
use crate::io::Lease;
use crate::ledger::task::{TaskCell, is_result};
use crate::ledger::{BatchId, ShardKey};
use crate::node::context::Chances;
use crate::node::directory::{Inputs, Known, due};
use crate::node::shelf::Place;

/// A plan whose unfinished tasks have more inputs than this stays in memory.
const MOST_INPUTS: u64 = 100_000;

/// What the unfinished tasks of a stalled plan depend on.
#[derive(Default)]
pub struct Stall {
    /// The lead inputs that could set it going.
    pub awaited: BTreeSet<String>,
    /// The other inputs, which a release must leave alone.
    pub needed: BTreeSet<String>,
    /// All have ended.
    pub leases: BTreeSet<Lease>,
}

fn is_stopped(cell: &TaskCell) -> bool {
    cell.cancelled() || cell.is_given_up()
}

/// Whether it has no run or vote that a verdict could follow from.
fn is_at_rest(cell: &TaskCell) -> bool {
    let has_only_failed = cell.runs.iter().all(|run| run.failure().is_some())
        && cell.votes.iter().all(|vote| cell.is_given_up() && !is_result(&vote.run));
    cell.token.is_some()
        && !cell.closed
        && has_only_failed
        && (cell.runs.is_empty() || is_stopped(cell))
}

impl PlansMut<'_> {
    /// Takes the plan's batches that are in memory.
    pub(super) fn stall_of(&self, plan: PlanId, batches: &[BatchId]) -> Option<Stall> {
        if self.cx.habits.flood {
            return None;
        }
        let (known, mut open, mut inputs) = (&self.plans[&plan], Vec::new(), 0);
        for (tasks, cell) in batches.iter().flat_map(|it| self.cx.ledger.tasks(plan, it.tasks())) {
            if !cell.is_uneventful() {
                return None;
            }
            for (tasks, block) in known.plan.by_block(tasks).filter(|_| cell.accepted.is_empty()) {
                // A cancelled task holds nothing back, and a retry is news.
                let held = if cell.cancelled() { 0..0 } else { tasks };
                inputs += held.len() as u64 * u64::from(block.input_count);
                if !is_at_rest(cell)
                    || inputs > MOST_INPUTS
                    || !is_stopped(cell) && Chances::of(self.cx, [].into()).may_strand(block)
                    || self.cx.mission_time() <= due(&known.header, block, Some(cell))
                    || self.cx.clocks.overdue(cell, self.cx.now).is_none()
                {
                    return None;
                }
                open.push((held, cell));
            }
        }
        let mut all = BatchId::covering(plan, 0..known.header.tasks);
        let is_known = |tasks| self.cx.ledger.all_tasks(plan, tasks, |_| true);
        if !all.all(|(batch, tasks)| batches.binary_search(&batch).is_err() || is_known(tasks)) {
            return None;
        }
        let mut stall = Stall::default();
        for (tasks, cell) in open {
            stall.leases.extend(&cell.leases);
            for index in tasks {
                let mut names = known.plan.inputs(index);
                if self.waits_for_lead(TaskId { plan, index }) {
                    if !self.leaves_lead_to_come(known, index, cell) {
                        return None;
                    }
                    stall.awaited.insert(names.swap_remove(known.plan.block(index).lead as usize));
                }
                stall.needed.extend(names);
            }
        }
        Some(stall)
    }

    /// Whether a task of a stalled plan may yet run, and waits for no other such task.
    fn waits_for_lead(&self, task: TaskId) -> bool {
        let plan = &self.plans[&task.plan].plan;
        let may_run = |index| {
            let cell = self.cx.ledger.task(TaskId { index, ..task });
            cell.is_some_and(|cell| !cell.closed && !is_stopped(cell))
        };
        may_run(task.index)
            && !plan.inputs(task.index).iter().filter_map(|name| plan.producer(name)).any(may_run)
    }

    /// Whether this node lacks the task's lead input, and would neither fetch it nor claim without it.
    fn leaves_lead_to_come(&self, known: &Known, index: u32, cell: &TaskCell) -> bool {
        let block = known.plan.block(index);
        let is_as_minted = cell.sites.highest().is_none()
            && cell.token.is_some_and(|token| (token.epoch, token.hop) == (0, 0));
        let is_claimed_bare = cell.sites.is_stranded()
            || cell.sites.is_sure() && block.demand(&self.cx.fleet).is_choosy();
        known.inputs(index, block) == Inputs::NoLead
            && !block.gather
            && !is_claimed_bare
            && (is_as_minted || cell.holder() != Some(self.cx.me))
    }

    /// Has those taken back that were filed before the last retirement or fleet file. Their tasks may
    /// have no node left to run on, and the witnesses must then say so.
    pub fn review_stalls(&mut self) {
        for plan in self.plans.filed.stalled_in_other_fleets(&self.cx.ledger) {
            self.cx.ledger.take_out(ShardKey::Header(plan));
        }
    }

    /// Has the stalled plans taken back that wait for this item, which has arrived.
    pub(super) fn end_stalls(&mut self, place: Place) {
        let name = &self.storage.shelf().item(place).name;
        for plan in self.plans.filed.awaiting(name) {
            let is_awaited =
                self.plans.uses_of(name, Some(plan)).into_iter().any(|(_, mut tasks, position)| {
                    position == self.plans[&plan].plan.block(tasks.start).lead
                        && tasks.any(|index| self.waits_for_lead(TaskId { plan, index }))
                });
            if is_awaited {
                self.cx.ledger.take_out(ShardKey::Header(plan));
            }
        }
    }
}
