//! Stopping a job that has to give way and cannot be suspended, so that it begins again later.
//!
//! That loses what it has done since its last checkpoint. Once a task has lost as much as it takes, its
//! run is left to finish. So it ends however often it is in the way.

use crate::ids::{JobId, TaskId};
use crate::io::{Effect, Write};
use crate::node::work::WorkMut;
use crate::record::Record;
use crate::time::Millis;

/// Each stop costs at least one part in this many of the task's runtime, so stops are few too.
const MOST_STOPS: u64 = 16;

impl WorkMut<'_> {
    pub(super) fn may_stop(&self, id: JobId) -> bool {
        let slots = &self.slots;
        let lost = slots.jobs[&id].task().and_then(|task| slots.lost_to_stops.get(&task));
        lost.is_none_or(|&lost| lost < slots.occupancy.runtime(id))
    }

    pub(super) fn stop_for_now(&mut self, id: JobId) {
        let (slots, agenda) = (&mut self.slots, &self.agenda);
        let Some(task) = slots.jobs[&id].task() else {
            slots.jobs.entry(id).and_modify(|check| check.stopping = true);
            slots.occupancy.stop(id);
            return self.cx.effect(Effect::Stop(id));
        };
        let least = slots.occupancy.runtime(id).div_ceil(MOST_STOPS);
        slots.lost_to_stops.retain(|&task, _| agenda.get(task).is_some());
        *slots.lost_to_stops.entry(task).or_default() +=
            slots.occupancy.ran(id, self.cx.now).max(least);
        slots.stop(task, &mut self.cx.step.effects);
        self.save_stops();
    }

    pub(super) fn forget_stops(&mut self, task: TaskId) {
        if self.slots.lost_to_stops.remove(&task).is_some() {
            self.save_stops();
        }
    }

    /// A node may restart as often as it is throttled.
    fn save_stops(&mut self) {
        let stops = self.slots.lost_to_stops.clone().into_iter().collect();
        self.cx.write(Write::Put(Record::Stops(stops)));
    }

    pub fn load_stops(&mut self, stops: Vec<(TaskId, Millis)>) {
        self.slots.lost_to_stops.extend(stops);
    }
}
