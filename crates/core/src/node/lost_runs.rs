//! Runs that end with no verdict: the node went down, or could not carry them out.
//!
//! That happens to sound tasks too, so a lost run is excused until its task has a record of them. The
//! task then runs alone, so that no neighbour can share the blame.
//!
//! To know at a start what was running, a node keeps a list on its disk. Jobs do not wait for that
//! list to be durable, so one that takes the node down at once is missed. But the node then knows
//! that it did not stop cleanly, and for a while its jobs do wait.

use super::Node;
use crate::ids::{NodeId, RunId, TaskId};
use crate::io::Write;
use crate::ledger::task::{Marks, TaskCell};
use crate::record::{Record, RecordKey};

/// A task that has lost this many runs is under suspicion.
const INNOCENT_LOSSES: usize = 2;
/// So many jobs wait for the disk after a crash. Their results are durable by the next crash, so
/// the task that causes it is among them sooner or later.
const CAREFUL_JOBS: u32 = 1024;

/// The list on disk.
#[derive(Debug, Default)]
pub struct Roster {
    /// `None` if there is no record, as after a clean stop.
    written: Option<Vec<TaskId>>,
    careful_jobs: u32,
    closed: bool,
}

impl Roster {
    pub fn load(&mut self, tasks: Vec<TaskId>) {
        (self.written, self.careful_jobs) = (Some(tasks), CAREFUL_JOBS);
    }

    /// Whether the next job must wait until the list names it. The first always does, or a crash
    /// could leave no sign that the node had started.
    pub fn must_wait(&mut self, cell: &TaskCell) -> bool {
        let careful = self.careful_jobs > 0;
        self.careful_jobs -= u32::from(careful);
        careful || losses(cell).next().is_some()
    }

    pub fn update(&mut self, tasks: impl Iterator<Item = TaskId> + Clone) -> Option<Write> {
        let is_current = |written: &Vec<TaskId>| written.iter().copied().eq(tasks.clone());
        if self.closed || self.written.as_ref().is_some_and(is_current) {
            return None;
        }
        Some(Write::Put(Record::Running(self.written.insert(tasks.collect()).clone())))
    }

    pub fn close(&mut self) -> Write {
        self.closed = true;
        Write::Delete(RecordKey::Running)
    }
}

fn losses(cell: &TaskCell) -> impl Iterator<Item = NodeId> {
    cell.runs.iter().filter(|run| run.marks.has(Marks::LOST)).map(|run| run.id.start.node)
}

pub fn must_run_alone(cell: &TaskCell) -> bool {
    losses(cell).count() >= INNOCENT_LOSSES
}

impl Node {
    pub(super) fn run_lost(&mut self, task: TaskId, run: RunId, alone: bool) {
        let Some(cell) = self.ledger.task(task).filter(|cell| !cell.closed) else { return };
        // Any node can go down once, whatever it runs.
        let counts = alone && must_run_alone(cell) && losses(cell).any(|node| node == self.me);
        self.run_failed(
            task,
            run,
            if counts { Marks::LOST } else { Marks::LOST | Marks::EXCUSED },
            0,
        );
    }

    /// Writes down the runs that the last start took with it.
    pub(super) fn count_lost_runs(&mut self) {
        self.roster.careful_jobs = self.roster.careful_jobs.max(self.spec().slots);
        let tasks = self.roster.written.clone().unwrap_or_default();
        for &task in &tasks {
            // Under this start's name: if the disk is old, the run itself may have given a result.
            self.run_lost(task, RunId { start: self.start, attempt: 0 }, tasks.len() == 1);
        }
    }
}
