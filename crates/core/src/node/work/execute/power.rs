//! Keeping jobs within this node's wakes, its budget and its throttle.
//!
//! A node never switches itself off. It only avoids starting what its sleep would cut short.

use std::ops::Range;

use crate::ids::{JobId, TaskId};
use crate::io::Write;
use crate::node::context::LEEWAY;
use crate::node::demand::Curfew;
use crate::node::work::WorkMut;
use crate::policy::Occupant;
use crate::power::Spending;
use crate::record::Record;
use crate::time::{MINUTE, Millis, SECOND, SOL};

/// A power cut makes a node forget what it has spent in at most this time.
const SAVING_GAP: Millis = 5 * MINUTE;
/// A job that should end within this time is left to.
const LAST_STRETCH: Millis = MINUTE;

impl WorkMut<'_> {
    pub fn resume_spending(&mut self, spending: Spending) {
        self.slots.meter.spending = spending;
    }

    /// A task that gets further in each run will finish however often it is cut short.
    pub fn job_progressed(&mut self, id: JobId) {
        if let Some(job) = self.slots.jobs.get_mut(&id) {
            (job.listed, job.has_progressed) = (false, true);
            let task = job.lineage.task;
            self.forget_stops(task);
        }
    }

    pub(super) fn curfew(&self, task: TaskId) -> Option<Curfew> {
        self.slots.curfew(self.cx, self.plans[&task.plan].plan.block(task.index))
    }

    /// No task could start for lack of budget. If none runs either, peers are to take the queue.
    pub(super) fn note_lack_of_budget(&mut self) {
        if self.slots.running() == 0 && !self.slots.meter.is_short {
            self.slots.meter.is_short = true;
            self.cx.pace.status_wanted = true;
        }
    }

    /// Charges the time since the last step, and begins a new budget if a sol has passed.
    pub(super) fn read_meter(&mut self) {
        let (rhythm, meter) = (self.cx.fleet.power.of(self.cx.me), &mut self.slots.meter);
        let Some(budget) = rhythm.budget else { return };
        let passed = self.cx.now - std::mem::replace(&mut meter.read_at, self.cx.now);
        // A node with a budget takes a step in every gap, unless its machine is suspended.
        let passed = passed.min(2 * SAVING_GAP);
        let Spending { sol, used, up } = &mut meter.spending;
        *used = used.saturating_add(passed * u64::from(meter.cores));
        *up = up.saturating_add(passed);
        let today = self.cx.knows_time_of_sol().then(|| self.cx.mission_time() / SOL);
        let a_sol = if today.is_some() { SOL } else { rhythm.awake_in(0..SOL) };
        if *up >= a_sol || today.is_some_and(|today| today != *sol) {
            // A run that overran was left to finish, and is paid for now.
            let debt = used.saturating_sub(budget).min(budget);
            meter.spending = Spending { sol: today.unwrap_or(*sol + 1), used: debt, up: 0 };
            meter.is_short = false;
            self.cx.pace.status_wanted = true;
        }
    }

    /// Notes the cores that are in use from this step on.
    pub(super) fn set_meter(&mut self) {
        let Some(left) = self.slots.budget_left(self.cx) else { return };
        let cores = self.slots.running();
        let has_stopped = std::mem::replace(&mut self.slots.meter.cores, cores) > cores;
        if has_stopped || self.slots.meter.saved_at + SAVING_GAP <= self.cx.now {
            self.slots.meter.saved_at = self.cx.now;
            self.cx.write(Write::Put(Record::Spending(self.slots.meter.spending)));
        }
        self.cx.wake_at(self.slots.meter.saved_at + SAVING_GAP);
        if cores > 0 {
            self.cx.wake_at(self.cx.now + left.div_ceil(cores.into()));
        }
    }

    /// Whether a power cut would now be the node's stated sleep.
    pub(in crate::node::work) fn is_bedtime(&mut self) -> bool {
        let Some(bedtime) = self.cx.bedtime() else { return false };
        self.cx.wake_at(bedtime.saturating_add(LEEWAY));
        self.cx.is_due(bedtime.saturating_sub(LEEWAY))
    }

    /// The tasks that sleep would not excuse: they have overrun, and have had most of the longest wake
    /// without a checkpoint. They would be cut alike in every wake.
    pub(in crate::node::work) fn overlong_tasks(&self) -> Vec<TaskId> {
        let (slots, longest) = (&self.slots, self.cx.fleet.power.of(self.cx.me).longest_wake());
        // Wakes that are stated alike can differ by rounding.
        let is_shorter = |wake: Range<Millis>| Some(wake.end - wake.start + SECOND) < longest;
        if self.cx.stated_wake().is_some_and(is_shorter) {
            return Vec::new();
        }
        let is_overlong = |&(id, job): &(JobId, Occupant)| {
            let (running, longest) = (&slots.jobs[&id], longest.unwrap_or(Millis::MAX));
            // With checkpoints, an estimate may be longer than any wake.
            let enough = if running.keeps_checkpoints { longest / 4 * 3 } else { Millis::MAX };
            !running.has_progressed
                && job.ran > slots.occupancy.runtime(id).min(enough).max(longest / 2)
        };
        let jobs = slots.occupancy.occupants(self.cx.now).filter(is_overlong);
        jobs.filter_map(|(id, _)| slots.jobs[&id].task()).collect()
    }

    /// Halts the least urgent jobs that a throttle has no slots for. A spent budget halts only
    /// those whose work will outlast the night.
    pub(super) fn shed_jobs(&mut self) {
        let (throttle, is_spent) =
            (self.slots.throttle, self.slots.budget_left(self.cx) == Some(0));
        if throttle.is_none() && !is_spent {
            return;
        }
        let mut jobs = Vec::from_iter(self.slots.occupancy.occupants(self.cx.now));
        if jobs.extract_if(.., |(_, job)| job.left <= LAST_STRETCH).count() > 0 {
            self.cx.wake_at(self.cx.now + LAST_STRETCH);
        }
        jobs.sort_by_key(|(_, job)| (job.rank(self.cx.mission_time()), job.at_stake()));
        let mut lasting: u32 = jobs.iter().map(|&(id, _)| self.slots.occupancy.cores(id)).sum();
        for (id, job) in jobs {
            let is_halted = match throttle.filter(|&(slots, _)| lasting > slots) {
                Some((_, until)) if self.is_better_elsewhere(id, job, until) => {
                    self.stop_for_now(id);
                    true
                }
                Some(_) => self.halt(id, job),
                None => is_spent && self.slots.jobs[&id].keeps_checkpoints && self.halt(id, job),
            };
            if is_halted {
                lasting -= self.slots.occupancy.cores(id);
                self.cx.pace.status_wanted = true;
            }
        }
    }

    /// Tells whether the job could be suspended or stopped.
    fn halt(&mut self, id: JobId, job: Occupant) -> bool {
        if job.suspendable {
            self.slots.occupancy.suspend(id);
        } else if self.may_stop(id) {
            self.stop_for_now(id);
        } else {
            return false;
        }
        true
    }

    /// A suspended job cannot be handed on. So one is given up if only another node can be in time.
    fn is_better_elsewhere(&self, id: JobId, job: Occupant, until: Millis) -> bool {
        let task = self.slots.jobs[&id].lineage.task;
        let slack = job.urgency.due.saturating_sub(self.cx.mission_time().saturating_add(job.left));
        let demand = self.plans[&task.plan].plan.block(task.index).demand(&self.cx.fleet);
        let has_stand_in = self.cx.hosts(demand).any(|host| host != self.cx.me);
        has_stand_in && job.ran < slack && slack < until.saturating_sub(self.cx.now)
    }
}
