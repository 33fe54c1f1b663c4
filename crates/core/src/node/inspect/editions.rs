//! The editions of a result that has yet to come in full.

use std::cmp::Reverse;
use std::sync::Arc;

use super::Inspector;
use crate::ids::TaskId;
use crate::node::context::Stage;
use crate::plan::{Coverage, Plan, Series};
use crate::time::Millis;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EditionReport {
    /// The dataset to read.
    pub name: String,
    pub task: TaskId,
    /// When its inputs were listed, in mission time.
    pub as_of: Millis,
    pub stage: Stage,
    /// How many inputs it has. One that is itself of the edition counts as all of its own.
    pub has: u32,
    /// The inputs that it does without, sorted.
    pub lacks: Vec<String>,
}

/// A snapshot of one name's editions, to be counted away from the node's thread.
pub struct EditionList {
    /// Each without its counts, and with its plan and the one that it was made from.
    uncounted: Vec<(EditionReport, Arc<Plan>, Arc<Plan>)>,
}

impl EditionList {
    pub fn count(&self) -> usize {
        self.uncounted.len()
    }

    /// The fullest first, and of those the latest.
    pub fn reports(self) -> Vec<EditionReport> {
        let mut reports = Vec::new();
        for (report, edition, source) in self.uncounted {
            let Coverage { has, lacks } = edition.coverage(report.task.index, &source);
            let (has, lacks) = (has.len() as u32, lacks.into_iter().collect());
            reports.push(EditionReport { has, lacks, ..report });
        }
        reports.sort_by_key(|report| Reverse((report.has, report.as_of)));
        reports
    }
}

impl Inspector<'_> {
    pub fn edition_list(&self, name: &str) -> EditionList {
        let (plans, mut uncounted) = (&self.node.plans, Vec::new());
        for full in plans.producers(name) {
            let editions = plans.series(full.plan, Series::Editions).0;
            for (task, as_of) in self.node.editions_among(&editions, name.into()) {
                let [edition, source] =
                    [&plans[&task.plan], plans.source_of(task.plan)].map(|it| Arc::clone(&it.plan));
                let (name, stage) = (edition.name(task.index), self.stage(task));
                let report = EditionReport { name, task, as_of, stage, has: 0, lacks: Vec::new() };
                uncounted.push((report, edition, source));
            }
        }
        EditionList { uncounted }
    }

    /// Both steps, for a driver that has no other thread.
    pub fn editions(&self, name: &str) -> Vec<EditionReport> {
        self.edition_list(name).reports()
    }

    /// The mission time at which the next is due, if the gather may still need one.
    pub fn next_edition(&self, name: &str) -> Option<Millis> {
        let task = self.node.plans.producer_of(name)?;
        self.cell(task).filter(|cell| !cell.is_over() && !cell.cancelled())?;
        let known = &self.node.plans[&task.plan];
        let spans = known.plan.block(task.index).editions()?.at.iter();
        spans
            .map(|&span| known.header.submitted.saturating_add(span))
            .find(|&at| at > self.mission_time())
    }
}
