//! Task processes.

use corvid_audit::evidence::{Evidence, Run};
use corvid_core::ids::{Hash, JobId, NodeId};
use corvid_core::io::{Event, Job};
use corvid_core::time::Millis;
use corvid_kinds::synthetic::runtime_factor;
use rand::Rng;

use super::World;
use super::host::Host;
use super::process::Stimulus;
use crate::agenda::{Micros, micros};
use crate::bytes::{answer, blob};

const LOG_BYTES: u64 = 500;

pub struct Running {
    job: Job,
    began: Millis,
    /// A pause puts it back.
    pub ends: Micros,
}

impl World {
    pub(super) fn start_job(&mut self, id: NodeId, job: Job) {
        let Host { disk, process, .. } = &self.hosts[id];
        let unreadable = job.inputs.iter().find(|(_, at)| {
            !disk.can_read(at, self.setting.options.thorough)
                && !process.as_ref().is_some_and(|process| process.writer.is_writing(at))
        });
        if let Some((name, extent)) = unreadable {
            if !disk.is_rotten(extent.pack) {
                return self.breach(id, format!("ran {} without the bytes of {name}", job.name));
            }
            self.report_rot(id, extent.pack);
            return self.handle(id, Event::Aborted(job.id));
        }
        let spec = self.setting.scenario.fleet.node(id);
        let (speed, slots) = (spec.speed, spec.slots as usize);
        if self.process(id).jobs.len() >= slots {
            // A step takes no time here, so a job gains nothing by waiting for a slot.
            if job.ahead {
                return self.handle(id, Event::Aborted(job.id));
            }
            return self.breach(id, format!("ran {} with all {slots} slots in use", job.name));
        }
        let factor = runtime_factor(
            self.setting.scenario.seed,
            &job.name,
            self.setting.scenario.runtime_noise,
        );
        let runtime = (micros(job.runtime) as f64 * factor / speed) as Micros;
        let (began, ends) = (self.now(), self.time.saturating_add(runtime));
        self.later(id, runtime, Stimulus::JobEnds(job.id));
        self.process(id).jobs.insert(job.id, Running { job, began, ends });
    }

    pub(super) fn end_job(&mut self, id: NodeId, job: JobId) {
        let time = self.time;
        let jobs = &mut self.process(id).jobs;
        let Some(ends) = jobs.get(&job).map(|running| running.ends) else { return };
        if ends > time {
            return self.later(id, ends - time, Stimulus::JobEnds(job));
        }
        let running = jobs.remove(&job).expect("just found");
        let Job { name, kind, inputs, output_bytes, .. } = &running.job;

        let failing = self.setting.options.failing.get(kind);
        let fails = failing.is_some_and(|&share| self.hosts[id].rng.random_bool(share));
        let (event, output) = if fails {
            let blob = blob(Hash(self.hosts[id].rng.random()), LOG_BYTES);
            (Event::Failed { job, log: self.stage(id), blob }, None)
        } else if *output_bytes > self.free_bytes(id) {
            (Event::Aborted(job), None)
        } else {
            let (until, share) = self.hosts[id].wrong_results;
            let hash = if time < until && self.hosts[id].rng.random_bool(share) {
                Hash(self.hosts[id].rng.random())
            } else {
                answer(name, inputs.iter().map(|(_, extent)| extent.blob.hash))
            };
            let blob = blob(hash, *output_bytes);
            (Event::Finished { job, output: self.stage(id), blob }, Some(hash))
        };
        self.record_run(id, running, output);
        self.handle(id, event);
    }

    pub(super) fn stop_job(&mut self, id: NodeId, job: JobId) {
        if let Some(running) = self.process(id).jobs.remove(&job) {
            self.record_run(id, running, None);
            self.handle(id, Event::Aborted(job));
        }
    }

    pub(super) fn kill_jobs(&mut self, id: NodeId) {
        for running in std::mem::take(&mut self.process(id).jobs).into_values() {
            self.record_run(id, running, None);
        }
    }

    fn record_run(&mut self, id: NodeId, running: Running, output: Option<Hash>) {
        let Running { job, began, .. } = running;
        self.observe(id, Evidence::Ran(Run { name: job.name, began, output }));
    }
}
