//! Where a task stands, as a planner is told.

use crate::ledger::task::{Marks, Phase, Run, TaskCell};
use crate::node::context::Context;

/// Unlike a [`Phase`], it counts a task that will be tried again as waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// This node does not have the task's batch.
    Unknown,
    Waiting,
    Failed,
    Cancelled,
    Skipped,
    Local,
    Saved,
    Accepted,
}

impl Stage {
    /// Whether only a retry makes it run.
    pub fn is_stopped(self) -> bool {
        matches!(self, Self::Failed | Self::Cancelled)
    }
}

/// The runs that gave a result which is not refused, those that a claim gave up on included.
pub(super) fn standing_runs(cell: &TaskCell) -> impl Iterator<Item = &Run> {
    cell.runs.iter().filter(|run| !run.marks.has(Marks::FAILED) && !run.marks.has(Marks::REFUSED))
}

/// What decides, in this fleet, that a task has failed for good.
#[derive(Clone, Copy)]
pub(in crate::node) struct Chances {
    attempts: usize,
    runners: usize,
}

impl Chances {
    pub fn of(cx: &Context) -> Self {
        let runners = cx.fleet.nodes.iter().filter(|node| node.slots > 0).count();
        Self { attempts: cx.attempts(), runners }
    }

    pub fn stage(self, cell: Option<&TaskCell>) -> Stage {
        let Some(cell) = cell else { return Stage::Unknown };
        match cell.phase() {
            Phase::Failed if cell.failures().count() >= self.attempts => Stage::Failed,
            // A claim has it run again, but the earlier result can still be saved and accepted.
            Phase::Held | Phase::Failed if standing_runs(cell).next().is_some() => Stage::Local,
            Phase::Held | Phase::Failed => Stage::Waiting,
            Phase::Cancelled => Stage::Cancelled,
            Phase::Skipped => Stage::Skipped,
            Phase::Local | Phase::Saved if self.deadlocked(cell) => Stage::Failed,
            Phase::Local => Stage::Local,
            Phase::Saved => Stage::Saved,
            Phase::Accepted => Stage::Accepted,
        }
    }

    /// Whether every run gave other bytes, and no further run will come to break the tie.
    pub fn deadlocked(self, cell: &TaskCell) -> bool {
        let outputs = usize::from(cell.mismatches);
        cell.flagged()
            && !cell.results().any(|run| cell.confirmed(run.id))
            && outputs >= cell.results().count()
            && (outputs >= self.runners || !cell.needs_run(true, self.attempts))
    }
}
