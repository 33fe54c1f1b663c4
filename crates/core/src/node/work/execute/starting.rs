//! Which jobs get the slots that are free, and which give theirs up.
//!
//! The policy picks a lane. If its task does not fit yet, the node reserves what comes free for it,
//! and meanwhile starts only work that is more urgent, or should be over before then. A suspended
//! job waits for its cores in the same way. So neither is starved by a stream of narrow tasks.
//! No cores are kept for a task whose device is taken, since they could stand idle for a whole run.

use std::array;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::BRIEF_JOBS_A_SLOT;
use crate::ids::{JobId, TaskId};
use crate::needs::Share;
use crate::node::demand::{Capacity, Curfew, State};
use crate::node::work::WorkMut;
use crate::node::work::lost_runs::must_run_alone;
use crate::policy::{Lane, LaneId, Urgency};
use crate::time::Millis;

/// The policy is asked about a waiting lane again after this share of the time to its deadline.
const ASKING_SHARE: u64 = 32;
const LEAST_ASKING_GAP: Millis = 100;
/// A job is no obstacle to a lane if it ends within this share of the time to the lane's deadline,
/// and within so many of the lane's own runtimes.
const BRIEF_SHARE: u64 = 64;
const BRIEF_RUNTIMES: u64 = 8;
/// With more lanes than this, looking through them at every step would cost more than the step.
const FEW_LANES: usize = 64;
/// Each input of a job takes about 700 bytes of the node's own memory. So its slots share this many.
const OPEN_INPUTS: u64 = 400_000;

#[derive(Debug, Default)]
pub struct Waiting {
    /// The task for which slots are kept as they come free.
    reserved: Option<TaskId>,
    /// When to ask again whether each lane should pre-empt.
    ask_at: BTreeMap<LaneId, Millis>,
    look_at: Millis,
}

/// What is next in line for cores, but does not fit yet.
#[derive(Clone, Copy)]
struct Blocked {
    urgency: Urgency,
    /// In how long it should fit.
    wait: Millis,
}

impl WorkMut<'_> {
    /// Gives a free slot to a job, or makes one free. Tells whether there may be more to do.
    pub fn fill_slot(&mut self) -> bool {
        let blocked = self.serve_those_who_wait();
        let may_start = self.agenda.has_ready() && self.cx.is_due(self.slots.resting_until);
        let may_check = |it: &mut Self, is_idle| blocked.is_none() && it.start_check(is_idle);
        may_start && (may_check(self, false) || self.start_another(blocked) || self.preempt())
            || may_check(self, !self.agenda.has_ready())
    }

    /// Tells the driver which jobs have been suspended or resumed, and the disk which are running.
    pub fn report_jobs(&mut self) {
        for suspended in [true, false] {
            self.slots.occupancy.announce(suspended, self.cx.now, &mut self.cx.step.effects);
        }
        self.set_meter();
        let write = match self.is_bedtime() {
            true => match self.overlong_tasks() {
                tasks if tasks.is_empty() => self.work.roster.put_away(),
                tasks => self.work.roster.update(tasks.into_iter()),
            },
            false => self.work.roster.update(self.slots.listed()),
        };
        self.cx.step.writes.extend(write);
    }

    pub(super) fn room_for_jobs(&self) -> Capacity {
        let memory_bytes = self.cx.spec().memory_bytes.unwrap_or(u64::MAX);
        let is_spent = self.slots.budget_left(self.cx) == Some(0);
        let cores = if is_spent { 0 } else { self.slots.slot_count(self.cx) };
        let devices = array::from_fn(|at| self.cx.spec().devices.get(at).map_or(0, |it| it.tasks));
        Capacity { cores, memory_bytes, devices }
    }

    /// What a task's job keeps from others, which is every slot if it must run alone.
    pub(super) fn share_of(&self, task: TaskId) -> Share {
        let block = self.plans[&task.plan].plan.block(task.index);
        let (share, slots) =
            (block.demand(&self.cx.fleet).share_of(self.cx.me), self.slots.slot_count(self.cx));
        let alone = self.cx.ledger.task(task).is_some_and(|cell| must_run_alone(cell));
        let by_inputs = (u64::from(slots) * u64::from(block.input_count)).div_ceil(OPEN_INPUTS);
        let taken = if alone { slots } else { by_inputs.min(slots.into()) as u32 };
        Share { cores: share.cores.max(taken), ..share }
    }

    /// Starts the reserved task and resumes suspended jobs, as far as they fit.
    fn serve_those_who_wait(&mut self) -> Option<Blocked> {
        let (room, now) = (self.room_for_jobs(), self.cx.now);
        if let Some(task) = self.work.waiting.reserved.take()
            && let Some(duty) = self.agenda.get(task).filter(|duty| duty.state == State::Ready)
            && self.curfew(task).is_none()
            && let share = self.share_of(task)
            && let Some(wait) = self.slots.occupancy.wait_for(share, room, now)
        {
            if !(self.slots.occupancy.fits(share, room) && self.cx.is_due(self.slots.resting_until))
            {
                self.work.waiting.reserved = Some(task);
                return Some(Blocked { urgency: duty.urgency, wait });
            }
            self.give_slot(task, duty.urgency);
        }
        loop {
            let (job, urgency, cores) =
                self.slots.occupancy.next_to_resume(room, self.cx.mission_time())?;
            if !self.slots.occupancy.fits(cores, room) {
                let wait = self.slots.occupancy.wait_for(cores, room, now)?;
                return Some(Blocked { urgency, wait });
            }
            self.slots.occupancy.resume(job);
        }
    }

    /// Starts a task, or reserves room for one. Tells whether it did either.
    fn start_another(&mut self, blocked: Option<Blocked>) -> bool {
        let (room, used) = (self.room_for_jobs(), self.slots.occupancy.used());
        // The driver knows nothing of a throttle, so it would run the jobs that are ahead at once.
        let brief = self.slots.last_was_brief && self.slots.throttle.is_none() && blocked.is_none();
        if used.cores >= room.cores.saturating_mul(if brief { BRIEF_JOBS_A_SLOT } else { 1 }) {
            return false;
        }
        let Some(lane) = self.cx.policy.borrow_mut().pick(&self.summary().view()) else {
            return false;
        };
        let lane = self.lane_for_idle_device(lane.urgency, room).unwrap_or(lane);
        let Some(task) = self.next_in_lane(lane) else { return false };
        let next = blocked.unwrap_or(Blocked { urgency: lane.urgency, wait: Millis::MAX });
        if let Some(curfew) = self.curfew(task) {
            let has_started = self.fill_in(next.wait, next.urgency);
            if curfew == Curfew::Budget && !has_started {
                self.note_lack_of_budget();
            }
            return has_started;
        }
        let (share, occupancy, now) =
            (self.share_of(task), &self.slots.occupancy, self.cx.mission_time());
        if let Some(Blocked { urgency, wait }) = blocked
            && lane.urgency.rank(now) <= urgency.rank(now)
        {
            return self.fill_in(wait, urgency);
        }
        if occupancy.fits(share, room) || brief && occupancy.are_interchangeable(share, room) {
            self.give_slot(task, lane.urgency);
        } else if !occupancy.is_device_taken(share, room)
            && occupancy.wait_for(share, room, self.cx.now).is_some()
        {
            self.work.waiting.reserved = Some(task);
        } else {
            return self.fill_in(next.wait, next.urgency);
        }
        true
    }

    /// A task that is wide by its device looks dear to the policy, but leaves slots to others, while
    /// time that the device stands idle is lost. So it goes before other work of its priority.
    fn lane_for_idle_device(&self, picked: Urgency, room: Capacity) -> Option<LaneId> {
        let (spec, now) = (self.cx.spec(), self.cx.mission_time());
        spec.devices.first()?;
        let standing = |it: Urgency| (it.due > now, it.priority);
        let suits = |lane: &LaneId| {
            let task = self.next_in_lane(*lane).filter(|&task| self.curfew(task).is_none());
            task.map(|task| self.share_of(task)).is_some_and(|share| {
                share.most_on_device(spec).is_some_and(|runs| runs * share.cores < room.cores)
                    && self.slots.occupancy.fits(share, room)
            })
        };
        let lanes = self.agenda.lanes().map(|lane| lane.id);
        let lanes = lanes.filter(|it| it.width > 1 && standing(it.urgency) >= standing(picked));
        lanes.filter(suits).max_by_key(|it| it.urgency.rank(now))
    }

    /// Starts the most urgent task that fits now, and should end `within` this time or outranks the
    /// work that is kept waiting.
    fn fill_in(&mut self, within: Millis, waiting: Urgency) -> bool {
        let (room, now) = (self.room_for_jobs(), self.cx.mission_time());
        let suits = |lane: Lane| {
            let task = self.next_in_lane(lane.id)?;
            let may = self.local_runtime(lane.runtime) <= within
                || lane.id.urgency.rank(now) > waiting.rank(now);
            (may && self.curfew(task).is_none()
                && self.slots.occupancy.fits(self.share_of(task), room))
            .then_some((task, lane.id.urgency))
        };
        let best =
            self.agenda.lanes().filter_map(suits).max_by_key(|(_, urgency)| urgency.rank(now));
        best.map(|(task, urgency)| self.give_slot(task, urgency)).is_some()
    }

    fn give_slot(&mut self, task: TaskId, urgency: Urgency) {
        self.slots.occupancy.announce(true, self.cx.now, &mut self.cx.step.effects);
        // A job that is handed over ahead would take the slot that a resumed one is about to have.
        if self.slots.running() >= self.slots.slot_count(self.cx) {
            self.slots.occupancy.announce(false, self.cx.now, &mut self.cx.step.effects);
        }
        if self.start_job(task, urgency).is_none() {
            self.rest();
        }
        self.cx.pace.status_wanted |= !self.agenda.has_ready();
    }

    pub(super) fn local_runtime(&self, runtime: Millis) -> Millis {
        (runtime as f64 / self.cx.spec().speed) as Millis
    }

    /// Makes room for the most urgent lane that the policy finds endangered. Tells whether it did.
    fn preempt(&mut self) -> bool {
        let lanes = self.lanes_in_the_queue_too_long();
        if lanes.is_empty() {
            return false;
        }
        let (jobs, occupants): (Vec<_>, Vec<_>) =
            self.slots.occupancy.occupants(self.cx.now).unzip();
        for lane in lanes {
            let victims =
                self.cx.policy.borrow_mut().preempt(&self.summary().view(), &lane, &occupants);
            let victims: Vec<_> =
                victims.into_iter().filter_map(|k| jobs.get(k).copied()).collect();
            if self.clear_the_way(lane.id, &victims) {
                return true;
            }
            let gap = (lane.id.urgency.due - self.cx.mission_time()) / ASKING_SHARE;
            let at = self.cx.now + gap.max(LEAST_ASKING_GAP);
            self.work.waiting.ask_at.insert(lane.id, at);
            self.cx.wake_at(at);
        }
        false
    }

    /// The ready lanes, most urgent first, that a long job of less urgency may be holding up.
    fn lanes_in_the_queue_too_long(&mut self) -> Vec<Lane> {
        let (now, mission) = (self.cx.now, self.cx.mission_time());
        // Jobs that were handed over ahead are brief, and some have no slot to give up.
        if self.slots.occupancy.used().cores > self.cx.spec().slots
            || !self.cx.is_due(self.work.waiting.look_at)
        {
            return Vec::new();
        }
        let Waiting { ask_at, reserved, .. } = &mut self.work.waiting;
        ask_at.retain(|_, &mut at| at > now);
        let first = reserved.and_then(|task| self.agenda.get(task)).map(|duty| duty.lane());
        let (mut lanes, mut count, mut wake_at) = (Vec::new(), 0, Millis::MAX);
        for lane in self.agenda.lanes().inspect(|_| count += 1).filter(|lane| lane.ready > 0) {
            let (rank, left) =
                (lane.id.urgency.rank(mission), lane.id.urgency.due.saturating_sub(mission));
            let lesser =
                self.slots.occupancy.occupants(now).filter(|(_, it)| it.rank(mission) < rank);
            let longest = lesser.map(|(_, it)| it.left).max();
            let is_next =
                first.is_none_or(|first| first == lane.id || first.urgency.rank(mission) < rank);
            let Some(longest) = longest.filter(|_| left > 0 && is_next) else { continue };
            let brief = (left / BRIEF_SHARE).min(self.local_runtime(lane.runtime) * BRIEF_RUNTIMES);
            match self.work.waiting.ask_at.get(&lane.id) {
                None if longest > brief => lanes.push(lane),
                // The job may turn out longer than expected.
                None => wake_at = wake_at.min(now + (left / ASKING_SHARE).max(LEAST_ASKING_GAP)),
                Some(&at) => wake_at = wake_at.min(at),
            }
        }
        self.cx.wake_at(wake_at);
        if count > FEW_LANES && lanes.is_empty() {
            self.work.waiting.look_at = now + LEAST_ASKING_GAP;
        }
        lanes.sort_by_key(|lane| Reverse(lane.id.urgency.rank(mission)));
        lanes
    }

    /// Reserves room for the lane's next task, if these jobs can give up enough.
    fn clear_the_way(&mut self, lane: LaneId, victims: &[JobId]) -> bool {
        let can_start = |&task: &TaskId| !victims.is_empty() && self.curfew(task).is_none();
        let Some(task) = self.next_in_lane(lane).filter(can_start) else {
            return false;
        };
        let may_stop = |job| self.may_stop(job);
        let (share, room) = (self.share_of(task), self.room_for_jobs());
        let Some(clearance) = self.slots.occupancy.clear(share, room, victims, may_stop) else {
            return false;
        };
        let is_new = self.work.waiting.reserved.replace(task) != Some(task);
        for &job in &clearance.suspend {
            self.slots.occupancy.suspend(job);
        }
        for &job in &clearance.stop {
            self.stop_for_now(job);
        }
        is_new || !clearance.suspend.is_empty() || !clearance.stop.is_empty()
    }
}
