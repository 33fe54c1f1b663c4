//! Stopping a job that has to give way and cannot be suspended, so that it begins again later.
//!
//! That loses what it has done since its last checkpoint. Once a task has lost as much as it takes, its
//! run is left to finish. So it ends however often it is in the way.

use crate::ids::JobId;
use crate::node::access::WorkMut;

/// Each stop costs at least one part in this many of the task's runtime, so stops are few too.
const MOST_STOPS: u64 = 16;

impl WorkMut<'_> {
    pub(super) fn may_stop(&self, id: JobId) -> bool {
        let slots = &self.work.slots;
        let lost = slots.lost_to_stops.get(&slots.jobs[&id].lineage.task);
        lost.is_none_or(|&lost| lost < slots.occupancy.runtime(id))
    }

    pub(super) fn stop_for_now(&mut self, id: JobId) {
        let (slots, agenda) = (&mut self.work.slots, &self.work.agenda);
        let task = slots.jobs[&id].lineage.task;
        let least = slots.occupancy.runtime(id).div_ceil(MOST_STOPS);
        slots.lost_to_stops.retain(|&task, _| agenda.get(task).is_some());
        *slots.lost_to_stops.entry(task).or_default() +=
            slots.occupancy.ran(id, self.cx.now).max(least);
        slots.stop(task, &mut self.cx.step.effects);
    }
}
