//! Jobs whose process makes several outputs, each a task of its own.
//!
//! A job is started for one of them. Which of the others it makes is decided only when it ends, so a
//! token that comes or goes meanwhile needs no care.

use std::collections::BTreeSet;

use super::End;
use crate::ids::{Hash, JobId, RunId, TaskId};
use crate::io::{Effect, Job, JobOutput, Yield};
use crate::ledger::posts::{Post, Print};
use crate::node::demand::Running;
use crate::node::work::WorkMut;
use crate::pack::Lineage;

fn seeming_tag(name: &str) -> Option<&str> {
    let tag = &name[name.rfind('@')?..];
    (tag.len() == "@5c1f09ab".len() && tag[1..].bytes().all(|it| it.is_ascii_hexdigit()))
        .then_some(tag)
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

    /// Those of its plan, and of the plans that made its inputs. Any other `@` is a part of a name.
    fn tags_in(&self, job: &Job) -> BTreeSet<String> {
        let (mut tags, mut asked) = (self.plans[&job.task.plan].plan.tags(), BTreeSet::new());
        for name in job.inputs.iter().map(|it| &it.0).filter(|it| it.contains('@')) {
            let place = self.lookup().input_copy(job.task.plan, name).ok();
            let maker =
                place.and_then(|it| Some(self.storage.shelf().item(it).lineage()?.task.plan));
            match maker.map(|plan| (plan, self.plans.get(&plan))) {
                Some((plan, Some(known))) if asked.insert(plan) => tags.extend(known.plan.tags()),
                // A result can arrive before its plan, and one that seems to have a tag mostly does.
                Some((_, None)) => tags.extend(seeming_tag(name).map(String::from)),
                _ => {}
            }
        }
        tags
    }

    /// Makes a job the same whichever output or revision it is for, as its results and checkpoints must be.
    pub(super) fn for_all_outputs(&self, mut job: Job) -> Job {
        let (all, plan) = (self.outputs_with(job.task), &self.plans[&job.task.plan].plan);
        let is_synthetic =
            self.cx.fleet.kinds.get(&job.kind).is_some_and(|it| it.command.is_none());
        // The audit knows a synthetic result by the names as they are bound.
        if let Some(tags) = (!is_synthetic).then(|| self.tags_in(&job)).filter(|it| !it.is_empty())
        {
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
    ///
    /// Outputs of different runs belong together only if the program gave the same each time. So each
    /// of the others leaves a fingerprint, which is compared with the accepted result. So does one that
    /// an earlier run gave and this one leaves out.
    pub fn job_yielded(&mut self, id: JobId, yields: Vec<Yield>, unsure: bool) {
        if self.check_ended(id, &yields, unsure) {
            return;
        }
        self.slots.vacate(id, self.cx.now);
        let (job, mut prints) = (self.slots.jobs.get(&id).cloned(), Vec::new());
        let has_ended_well = !unsure && yields.iter().any(|it| !it.failed);
        for (place, Yield { bytes, blob, failed }) in yields.into_iter().enumerate() {
            let output =
                job.as_ref().and_then(|job| self.as_job(job, *job.outputs.get(place)?, failed));
            let Some(output) = output else {
                prints.extend(job.as_ref().and_then(|job| {
                    let task = *job.outputs.get(place)?;
                    let is_left_out = || has_ended_well && self.cx.has_result(task);
                    let hash =
                        if failed { is_left_out().then_some(Hash::VOID)? } else { blob.hash };
                    Some((task, Post::Discarded(Print::of(hash, &job.lineage))))
                }));
                self.cx.effect(Effect::Discard(bytes));
                continue;
            };
            let own_id = JobId(self.slots.started);
            self.slots.started += 1;
            self.slots.jobs.insert(own_id, output);
            let end = if failed { End::Failed } else { End::Finished { unsure } };
            self.job_ended(own_id, bytes, blob, end);
        }
        self.cx.ledger.post(prints);
        for task in self.slots.jobs.remove(&id).into_iter().flat_map(|job| job.outputs) {
            self.review_duties(task.plan, task.alone());
        }
    }

    /// An id that no known run of any output of the task's process has.
    pub(super) fn next_run(&self, task: TaskId) -> RunId {
        let tasks = self.outputs_with(task).into_iter().chain([task]);
        let cells = tasks.filter_map(|task| self.cx.ledger.task(task));
        let runs = cells.flat_map(|it| it.runs.iter().map(|run| &run.id).chain(&it.accepted));
        let last = runs.filter(|run| run.start == self.cx.start).map(|run| run.number()).max();
        RunId { start: self.cx.start, attempt: last.map_or(0, |last| last + 1) }
    }

    /// `None` if what the job gave for this task is of no use.
    fn as_job(&self, job: &Running, task: TaskId, failed: bool) -> Option<Running> {
        let (known, cell) = (self.plans.get(&task.plan)?, self.cx.ledger.task(task)?);
        let block = known.plan.block(task.index);
        let is_due = match cell.is_spent(self.cx.attempts()) {
            // It takes no attempt to keep what has been made.
            true => !failed && !cell.has_had_say(self.cx.me, block.verify),
            false => !self.has_had_turn(self.cx.me, block, cell),
        };
        let is_needed = is_due
            && cell.needs_run(block.verify, usize::MAX)
            && (job.lineage.provisional.is_empty() || !cell.needs_final_inputs(self.cx.attempts()));
        // A second result can still keep a wrong one from being accepted, and this is no larger than
        // what the job has to send anyway.
        let is_a_check = !failed
            && !cell.closed
            && self.cx.has_result(task)
            && cell.results().all(|run| run.id.start != self.cx.start)
            && block.output_bytes <= known.plan.block(job.lineage.task.index).output_bytes;
        if !is_needed && is_a_check {
            crate::cover!("an output is stored again, to compare two runs of its process");
        }
        (is_needed || is_a_check).then(|| Running {
            name: known.plan.name(task.index),
            lineage: Lineage { task, ..job.lineage.clone() },
            label: self.label(task, cell),
            epoch: cell.epoch(),
            outputs: Vec::new(),
            ..job.clone()
        })
    }

    /// Stops the job of these outputs, once none of them is this node's duty.
    pub(in crate::node::work) fn stop_unless_wanted(&mut self, outputs: &[TaskId]) {
        if outputs.iter().all(|&task| self.agenda.get(task).is_none()) {
            for &task in outputs {
                self.slots.stop(task, &mut self.cx.step.effects);
            }
        }
    }
}
