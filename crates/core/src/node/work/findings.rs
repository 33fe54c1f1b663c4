//! Acting on findings. A node cannot read bytes, so its driver does that for it.
//!
//! A gate is settled as a part of the job. A priority is needed sooner, so the holder asks for it and
//! writes it into the task as an order of revision 0, which any planner's outranks.

use std::collections::BTreeSet;

use super::WorkMut;
use crate::ids::TaskId;
use crate::io::screen::{Finding, Missing, Question, Screen};
use crate::io::{Effect, Job};
use crate::ledger::task::{Orders, TaskCell};
use crate::plan::Block;

/// The most findings that the driver reads at once.
const MOST_ASKED: usize = 32;

/// The held tasks whose priority is yet to be known.
#[derive(Debug, Default)]
pub struct Ratings {
    pub wanted: BTreeSet<TaskId>,
    asked: BTreeSet<TaskId>,
}

impl Ratings {
    pub fn is_pending(&self, task: TaskId) -> bool {
        self.wanted.contains(&task) || self.asked.contains(&task)
    }
}

/// Whether the task must not start before its finding has been read.
pub fn awaits_rating(block: &Block, cell: &TaskCell) -> bool {
    block.rating().is_some_and(|rating| rating.least < rating.most)
        && cell.orders.as_ref().is_none_or(|orders| orders.priority.is_none())
}

/// Takes the findings and the empty results out of a job's inputs.
fn screened(
    mut job: Job,
    block: &Block,
    is_rated: bool,
    is_synthetic: impl Fn(&str) -> bool,
) -> Job {
    let has_empty = |job: &Job| job.inputs.iter().any(|(_, extent)| extent.blob.is_empty_result());
    if !has_empty(&job) && block.shown_inputs() == block.input_count && !block.is_optional() {
        return job;
    }
    let mut take_last = || {
        let (name, extent) = job.inputs.pop()?;
        Some(Finding {
            is_synthetic: is_synthetic(&name),
            name,
            extent,
            file: job.files.remove(&job.inputs.len()),
        })
    };
    let rating =
        block.rating().filter(|_| is_rated).and_then(|rating| Some((take_last()?, rating.clone())));
    let gate = block.gate().and_then(|gate| Some((take_last()?, gate.clone())));
    // A priority decides when a task runs, and never whether.
    let rating = rating.filter(|(finding, _)| !finding.extent.blob.is_empty_result());
    let mut is_empty = !block.gather && has_empty(&job)
        || gate.as_ref().is_some_and(|(finding, _)| finding.extent.blob.is_empty_result());
    job.leave_out(|_, extent| extent.blob.is_empty_result());
    is_empty |= job.inputs.is_empty() && block.shown_inputs() > 0;
    let missing = if block.gather { Missing::IsLeftOut } else { Missing::Empties };
    let screen = Screen {
        is_empty,
        gate,
        rating,
        missing: block.is_optional().then_some(missing),
        ..Screen::default()
    };
    Job { screen: Some(screen.into()), ..job }
}

impl WorkMut<'_> {
    pub(super) fn screened(&self, job: Job, block: &Block) -> Job {
        let task = job.task;
        let is_rated = !self.plans[&task.plan].is_void(task.index, block.telling_inputs());
        screened(job, block, is_rated, |input| self.is_synthetic(input, task))
    }

    fn is_synthetic(&self, input: &str, reader: TaskId) -> bool {
        let task = self.plans.producer_of(input).unwrap_or(reader);
        let kind = self.plans.get(&task.plan).map(|known| &known.plan.block(task.index).kind);
        kind.and_then(|kind| self.cx.fleet.kinds.get(kind)).is_some_and(|it| it.command.is_none())
    }

    pub(super) fn ask_for_ratings(&mut self) {
        while self.work.ratings.asked.len() < MOST_ASKED
            && let Some(task) = self.work.ratings.wanted.pop_first()
        {
            if self.agenda.get(task).is_none() || !self.work.ratings.asked.insert(task) {
                continue;
            }
            match self.question(task) {
                Some(question) => self.cx.effect(Effect::Rate(question.into())),
                None => self.rated(task, None),
            }
        }
    }

    fn question(&self, task: TaskId) -> Option<Question> {
        let plan = &self.plans.plan_of(task)?.plan;
        let block = plan.block(task.index);
        let position = block.input_count.checked_sub(1)?;
        let name = plan.input(task.index, position);
        let (_, extent) =
            self.storage.shelf().open(self.lookup().input_copy(task.plan, &name).ok()?);
        if extent.blob.is_empty_result() {
            return None;
        }
        let is_synthetic = self.is_synthetic(&name, task);
        let finding =
            Finding { is_synthetic, name, extent, file: plan.files(task.index).remove(&position) };
        Some(Question { task, finding, rating: block.rating()?.clone() })
    }

    /// Without an answer the task keeps its least priority, and its job tells what is wrong.
    pub fn rated(&mut self, task: TaskId, priority: Option<u8>) {
        let known = self.plans.plan_of(task).filter(|_| self.work.ratings.asked.remove(&task));
        let Some(known) = known.filter(|_| !self.cx.is_closed(task)) else { return };
        let priority = Some((0, priority.unwrap_or(known.plan.block(task.index).priority)));
        let orders = Some(Box::new(Orders { priority, ..Orders::default() }));
        self.cx.ledger.add_to_task(task, TaskCell { orders, ..TaskCell::default() });
        self.work.ratings.wanted.remove(&task);
        self.review_duties(task.plan, task.alone());
    }
}
