//! The editions of a result that has yet to come in full.

use std::cmp::Reverse;

use super::{Inspector, Stage};
use crate::ids::TaskId;
use crate::plan::{Coverage, Series};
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

impl Inspector<'_> {
    /// The fullest first, and of those the latest.
    pub fn editions(&self, name: &str) -> Vec<EditionReport> {
        let (plans, mut reports) = (&self.node.plans, Vec::new());
        for full in plans.producers(name) {
            let editions = plans.series(full.plan, Series::Editions).0;
            for (task, as_of) in self.node.editions_among(&editions, name.into()) {
                let edition = &plans[&task.plan].plan;
                let Coverage { has, lacks } = edition.coverage(task.index, &plans[&full.plan].plan);
                reports.push(EditionReport {
                    name: edition.name(task.index),
                    task,
                    as_of,
                    stage: self.stage(task),
                    has: has.len() as u32,
                    lacks: lacks.into_iter().collect(),
                });
            }
        }
        reports.sort_by_key(|report| Reverse((report.has, report.as_of)));
        reports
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
