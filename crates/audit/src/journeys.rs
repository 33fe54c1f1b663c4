//! The way of every task, for a planner who wants more than the report's totals.

use corvid_core::time::{Millis, SECOND};
use serde::Serialize;

use crate::auditor::Auditor;
use crate::progress::Attempt;
use crate::report::Cause;

/// One run of a task, or a task that never ran. Times are whole seconds of the mission.
#[derive(Debug, Serialize)]
pub struct Row<'a> {
    task: &'a str,
    priority: u8,
    due_s: u64,
    /// When the plan and all the raw data behind the task existed.
    ready_s: Option<u64>,
    node: Option<&'a str>,
    began_s: Option<u64>,
    ended_s: Option<u64>,
    home_s: Option<u64>,
    accepted_s: Option<u64>,
    late: Option<Cause>,
}

impl Auditor {
    /// Visits every task's rows, after those of the tasks that it needs.
    pub fn journeys(&self, mut visit: impl FnMut(Row<'_>)) {
        let seconds = |at: Millis| at / SECOND;
        self.review_tasks(|task, ready, late| {
            let (mut name, journey) = (self.tasks.name(task), &self.progress.journeys[task]);
            // A spreadsheet would take such a name for a formula.
            if name.starts_with(['=', '+', '-', '@']) {
                name.insert(0, '\'');
            }
            let row = |run: Option<&Attempt>| Row {
                task: &name,
                priority: self.tasks.priority(task),
                due_s: seconds(self.tasks.due(task)),
                ready_s: ready.map(seconds),
                node: run.map(|run| self.fleet.node(run.node).name.as_str()),
                began_s: run.map(|run| seconds(run.began)),
                ended_s: run.map(|run| seconds(run.ended)),
                home_s: journey.home_at.map(seconds),
                accepted_s: journey.final_at.map(seconds),
                late,
            };
            visit(row(journey.runs.first()));
            for run in journey.runs.iter().skip(1) {
                visit(row(Some(run)));
            }
        });
    }
}
