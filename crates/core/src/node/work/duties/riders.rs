//! Outputs that *ride* on another of their process: one run makes both, so only that one is queued.
//!
//! This is only thrift. A rider that is parted from the others runs the whole program by itself.

use crate::ids::TaskId;
use crate::ledger::runs::ranges_of;
use crate::node::demand::{Duty, State};
use crate::node::work::WorkMut;

impl WorkMut<'_> {
    /// Sets the duty of one of these outputs, and settles which of them ride.
    pub(super) fn set_duty_among(&mut self, outputs: &[TaskId], task: TaskId, duty: Option<Duty>) {
        let now = self.cx.mission_time();
        let held = |&it: &TaskId| Some((it, if it == task { duty } else { self.agenda.get(it) }?));
        let duties = Vec::from_iter(outputs.iter().filter_map(held));
        if duty.is_none() {
            self.agenda.set(task, None, now);
        }
        for &(task, duty) in &duties {
            let carries = |&&(other, its): &&(TaskId, Duty)| {
                let (theirs, own) = (its.urgency, duty.urgency);
                (its.state, its.is_relayed) == (duty.state, duty.is_relayed)
                    && (theirs.priority >= own.priority && theirs.due <= own.due)
                    && (theirs != own || other < task)
                    // Late work waits behind all that can be on time.
                    && (now < theirs.due || own.due <= now)
            };
            let carrier = duties.iter().find(carries).filter(|_| duty.state != State::PutOff);
            let end = carrier.map(|(_, its)| its.urgency.due);
            if let Some(end) = end.filter(|&end| now < end && end < duty.urgency.due) {
                self.agenda.ride_ends.insert((end, task.plan));
            }
            if self.plans[&task.plan].has_chains {
                self.agenda.chains.mark_stale(task);
            }
            self.agenda.set(task, Some(Duty { rides: carrier.is_some(), ..duty }), now);
        }
    }

    pub(super) fn end_rides(&mut self) {
        while let Some(&(end, plan)) = self.agenda.ride_ends.first()
            && end <= self.cx.mission_time()
        {
            self.agenda.ride_ends.pop_first();
            let count = self.plans.get(&plan).map_or(1, |known| known.header.tasks);
            let riders = self.agenda.within(plan, 0..count).filter(|(_, duty)| duty.rides);
            for tasks in ranges_of(riders.map(|(task, _)| task.index)) {
                self.review_duties(plan, tasks);
            }
        }
    }

    /// The other outputs of its process that go with a task when it is handed on.
    pub(in crate::node::work) fn companions(&self, task: TaskId, duty: Duty) -> Vec<TaskId> {
        let is_alike = |other| self.agenda.get(other).is_some_and(|it| it.state == duty.state);
        let mut outputs = self.outputs_with(task);
        outputs.retain(|&other| other != task && is_alike(other));
        outputs
    }
}
