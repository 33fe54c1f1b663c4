//! Jobs whose process makes several outputs, each a task of its own.
//!
//! A job is started for one of them. Which of the others it makes is decided only when it ends, so a
//! token that comes or goes meanwhile needs no care.

use std::collections::BTreeMap;

use rangemap::RangeSet;

use super::{End, Running};
use crate::ids::{JobId, PlanId, RunId, TaskId};
use crate::io::{Effect, Job, JobOutput, Yield};
use crate::node::access::WorkMut;
use crate::pack::Lineage;

/// The outputs of which this start has stored a run. A closed cell may forget that, and a second run
/// would then get the id of the first.
#[derive(Debug, Default)]
pub struct Made(BTreeMap<PlanId, RangeSet<u32>>);

impl Made {
    fn has(&self, task: TaskId) -> bool {
        self.0.get(&task.plan).is_some_and(|tasks| tasks.contains(&task.index))
    }
}

impl WorkMut<'_> {
    /// All outputs of the task's process, or none if it has just the one.
    pub(in crate::node::work) fn outputs_with(&self, task: TaskId) -> Vec<TaskId> {
        let Some(plan) = self.plans.get(&task.plan).map(|known| &known.plan) else {
            return Vec::new();
        };
        let all = plan.block(task.index).output().map(|_| plan.outputs_with(task.index));
        all.into_iter().flatten().map(|index| TaskId { index, ..task }).collect()
    }

    /// Makes a job the same whichever output or revision it is for, as its results and checkpoints must be.
    pub(super) fn for_all_outputs(&self, mut job: Job) -> Job {
        let (all, plan) = (self.outputs_with(job.task), &self.plans[&job.task.plan].plan);
        let is_synthetic =
            self.cx.fleet.kinds.get(&job.kind).is_some_and(|it| it.command.is_none());
        // The audit knows a synthetic result by the names as they are bound.
        if let Some(tags) = Some(plan.tags()).filter(|tags| !tags.is_empty() && !is_synthetic) {
            job.screen.get_or_insert_default().tags = tags;
        }
        let Some(&first) = all.first() else { return job };
        job.name.truncate(job.name.rfind('/').unwrap_or(job.name.len()));
        (job.task, job.output_bytes, job.learned.output_bytes) = (first, 0, 0);
        let mut outputs = Vec::new();
        for (place, task) in all.into_iter().enumerate() {
            let block = plan.block(task.index);
            let file = block.output().filter(|_| !is_synthetic).map(|output| output.file.clone());
            job.output_bytes += block.output_bytes;
            job.learned.output_bytes += self.cx.ledger.expected(block).output_bytes;
            outputs.push(JobOutput {
                name: plan.name(task.index),
                file: file.unwrap_or_else(|| place.to_string()),
                bytes: block.output_bytes,
            });
        }
        Job { outputs: outputs.into(), ..job }
    }

    /// Ends the job as if each output that is worth keeping had been a job of its own.
    pub fn job_yielded(&mut self, id: JobId, yields: Vec<Yield>, unsure: bool) {
        self.work.slots.vacate(id, self.cx.now);
        let job = self.work.slots.jobs.get(&id).cloned();
        for (place, Yield { bytes, blob, failed }) in yields.into_iter().enumerate() {
            let output =
                job.as_ref().and_then(|job| self.as_job(job, *job.outputs.get(place)?, failed));
            let Some(output) = output else {
                self.cx.effect(Effect::Discard(bytes));
                continue;
            };
            let (task, own_id) = (output.lineage.task, JobId(self.work.slots.started));
            self.work.slots.started += 1;
            self.work.slots.jobs.insert(own_id, output);
            self.note_made(task);
            let end = if failed { End::Failed } else { End::Finished { unsure } };
            self.job_ended(own_id, bytes, blob, end);
        }
        for task in self.work.slots.jobs.remove(&id).into_iter().flat_map(|job| job.outputs) {
            self.review_duties(task.plan, task.alone());
        }
    }

    fn note_made(&mut self, task: TaskId) {
        let Made(made) = &mut self.work.slots.made;
        if !made.contains_key(&task.plan) {
            let jobs = &self.work.slots.jobs;
            made.retain(|plan, _| {
                self.plans.get(plan).is_some_and(|known| !known.open_batches.is_empty())
                    || jobs.values().any(|job| job.lineage.task.plan == *plan)
            });
        }
        made.entry(task.plan).or_default().insert(task.alone());
    }

    /// `None` if what the job gave for this task is of no use.
    fn as_job(&self, job: &Running, task: TaskId, failed: bool) -> Option<Running> {
        let (known, cell) = (self.plans.get(&task.plan)?, self.cx.ledger.task(task)?);
        let (_, block, urgency) = known.by_urgency(task.alone(), cell).next()?;
        let is_needed = cell.needs_run(block.verify, self.cx.attempts())
            && !self.has_had_turn(self.cx.me, block, cell)
            && (job.lineage.provisional.is_empty() || !cell.needs_final_inputs(self.cx.attempts()));
        // Outputs of different runs belong together only if the program gave the same each time. A
        // second result of one shows whether it did, and at most doubles what the job has to send.
        let is_a_check = !failed
            && self.cx.has_result(task)
            && !self.work.slots.made.has(task)
            && block.output_bytes <= known.plan.block(job.lineage.task.index).output_bytes;
        if !is_needed && is_a_check {
            crate::cover!("an output is stored again, to compare two runs of its process");
        }
        let attempt = cell.runs.iter().filter(|run| run.id.start == self.cx.start).count() as u16;
        let run = RunId { start: self.cx.start, attempt };
        (is_needed || is_a_check).then(|| Running {
            name: known.plan.name(task.index),
            lineage: Lineage { task, run, ..job.lineage.clone() },
            label: self.label(task, cell, urgency),
            epoch: cell.epoch(),
            outputs: Vec::new(),
            ..job.clone()
        })
    }

    /// Stops the job of these outputs, once none of them is this node's duty.
    pub(in crate::node::work) fn stop_unless_wanted(&mut self, outputs: &[TaskId]) {
        if outputs.iter().all(|&task| self.work.agenda.get(task).is_none()) {
            for &task in outputs {
                self.work.slots.stop(task, &mut self.cx.step.effects);
            }
        }
    }
}
