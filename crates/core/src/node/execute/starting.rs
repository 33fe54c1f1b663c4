//! Which jobs get the slots that are free, and which give theirs up.
//!
//! The policy picks a lane. If its task does not fit yet, the node reserves what comes free for it,
//! and meanwhile starts only work that is more urgent, or should be over before then. A suspended
//! job waits for its cores in the same way. So neither is starved by a stream of narrow tasks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::occupancy::Capacity;
use super::{BRIEF_JOBS_A_SLOT, Node};
use crate::ids::{JobId, TaskId};
use crate::needs::Share;
use crate::node::agenda::State;
use crate::node::lost_runs::must_run_alone;
use crate::policy::{Lane, LaneId, Urgency};
use crate::time::Millis;

/// A task that has been stopped this often for the sake of others is left to finish.
const MOST_STOPS: u8 = 2;
/// The policy is asked about a waiting lane again after this share of the time to its deadline.
const ASKING_SHARE: u64 = 32;
const LEAST_ASKING_GAP: Millis = 100;
/// A job is no obstacle to a lane if it ends within this share of the time to the lane's deadline,
/// and within so many of the lane's own runtimes.
const BRIEF_SHARE: u64 = 64;
const BRIEF_RUNTIMES: u64 = 8;
/// With more lanes than this, looking through them at every step would cost more than the step.
const FEW_LANES: usize = 64;

#[derive(Debug, Default)]
pub struct Waiting {
    /// The task for which slots are kept as they come free.
    reserved: Option<TaskId>,
    /// When to ask again whether each lane should pre-empt.
    ask_at: BTreeMap<LaneId, Millis>,
    look_at: Millis,
    stops: BTreeMap<TaskId, u8>,
}

/// What is next in line for cores, but does not fit yet.
#[derive(Clone, Copy)]
struct Blocked {
    urgency: Urgency,
    /// In how long it should fit.
    wait: Millis,
}

impl Node {
    /// Gives a free slot to a job, or makes one free. Tells whether there may be more to do.
    pub(in crate::node) fn fill_slot(&mut self) -> bool {
        let blocked = self.serve_those_who_wait();
        let may_start = self.agenda.has_ready() && self.is_due(self.slots.resting_until);
        may_start && (self.start_another(blocked) || self.preempt())
    }

    /// Tells the driver which jobs have been suspended or resumed, and the disk which are running.
    pub(in crate::node) fn report_jobs(&mut self) {
        for suspended in [true, false] {
            self.slots.occupancy.announce(suspended, self.now, &mut self.step.effects);
        }
        self.step.writes.extend(self.roster.update(self.slots.listed()));
    }

    fn room_for_jobs(&self) -> Capacity {
        let memory_bytes = self.spec().memory_bytes.unwrap_or(u64::MAX);
        Capacity { cores: self.slot_count(), memory_bytes }
    }

    /// What a task's job keeps from others, which is every slot if it must run alone.
    pub(super) fn share_of(&self, task: TaskId) -> Share {
        let share =
            self.plans[&task.plan].plan.block(task.index).demand(&self.fleet).share_of(self.me);
        let alone = self.ledger.task(task).is_some_and(|cell| must_run_alone(cell));
        Share {
            cores: if alone { self.slot_count().max(share.cores) } else { share.cores },
            ..share
        }
    }

    /// Starts the reserved task and resumes suspended jobs, as far as they fit.
    fn serve_those_who_wait(&mut self) -> Option<Blocked> {
        let (room, now) = (self.room_for_jobs(), self.now);
        if let Some(task) = self.slots.waiting.reserved.take()
            && let Some(duty) = self.agenda.get(task).filter(|duty| duty.state == State::Ready)
            && let share = self.share_of(task)
            && let Some(wait) = self.slots.occupancy.wait_for(share, room, now)
        {
            if !(self.slots.occupancy.fits(share, room) && self.is_due(self.slots.resting_until)) {
                self.slots.waiting.reserved = Some(task);
                return Some(Blocked { urgency: duty.urgency, wait });
            }
            self.seat(task, duty.urgency);
        }
        loop {
            let (job, urgency, cores) = self.slots.occupancy.next_to_resume(self.mission_time())?;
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
        let Some(lane) = self.policy.borrow_mut().pick(&self.view()) else { return false };
        let Some(task) = self.next_in_lane(lane) else { return false };
        let (share, occupancy, now) =
            (self.share_of(task), &self.slots.occupancy, self.mission_time());
        if let Some(Blocked { urgency, wait }) = blocked
            && lane.urgency.rank(now) <= urgency.rank(now)
        {
            return self.fill_in(wait, urgency);
        }
        if occupancy.fits(share, room) || brief && occupancy.are_interchangeable(share, room) {
            self.seat(task, lane.urgency);
        } else if occupancy.wait_for(share, room, self.now).is_some() {
            self.slots.waiting.reserved = Some(task);
        } else {
            let Blocked { urgency, wait } =
                blocked.unwrap_or(Blocked { urgency: lane.urgency, wait: Millis::MAX });
            return self.fill_in(wait, urgency);
        }
        true
    }

    /// Starts the most urgent task that fits now, and should end `within` this time or outranks the
    /// work that is kept waiting.
    fn fill_in(&mut self, within: Millis, waiting: Urgency) -> bool {
        let (room, now) = (self.room_for_jobs(), self.mission_time());
        let suits = |lane: Lane| {
            let task = self.next_in_lane(lane.id)?;
            let may = self.local_runtime(lane.runtime) <= within
                || lane.id.urgency.rank(now) > waiting.rank(now);
            (may && self.slots.occupancy.fits(self.share_of(task), room))
                .then_some((task, lane.id.urgency))
        };
        let best =
            self.agenda.lanes().filter_map(suits).max_by_key(|(_, urgency)| urgency.rank(now));
        best.map(|(task, urgency)| self.seat(task, urgency)).is_some()
    }

    fn seat(&mut self, task: TaskId, urgency: Urgency) {
        self.slots.occupancy.announce(true, self.now, &mut self.step.effects);
        if self.start_job(task, urgency).is_none() {
            self.rest();
        }
        self.pace.status_wanted |= !self.agenda.has_ready();
    }

    /// The work at speed 1 that is left of the running jobs.
    pub(in crate::node) fn committed_work(&self) -> Millis {
        let left =
            self.slots.occupancy.occupants(self.now).map(|(_, it)| it.left * u64::from(it.width));
        (left.sum::<Millis>() as f64 * self.spec().speed) as Millis
    }

    pub(super) fn local_runtime(&self, runtime: Millis) -> Millis {
        (runtime as f64 / self.spec().speed) as Millis
    }

    /// Makes room for the most urgent lane that the policy finds endangered. Tells whether it did.
    fn preempt(&mut self) -> bool {
        let lanes = self.lanes_in_the_queue_too_long();
        if lanes.is_empty() {
            return false;
        }
        let (jobs, occupants): (Vec<_>, Vec<_>) = self.slots.occupancy.occupants(self.now).unzip();
        for lane in lanes {
            let victims = self.policy.borrow_mut().preempt(&self.view(), &lane, &occupants);
            let victims: Vec<_> =
                victims.into_iter().filter_map(|k| jobs.get(k).copied()).collect();
            if self.clear_the_way(lane.id, &victims) {
                return true;
            }
            let gap = (lane.id.urgency.due - self.mission_time()) / ASKING_SHARE;
            let at = self.now + gap.max(LEAST_ASKING_GAP);
            self.slots.waiting.ask_at.insert(lane.id, at);
            self.is_due(at);
        }
        false
    }

    /// The ready lanes, most urgent first, that a long job of less urgency may be holding up.
    fn lanes_in_the_queue_too_long(&mut self) -> Vec<Lane> {
        let (now, mission) = (self.now, self.mission_time());
        // Jobs that were handed over ahead are brief, and some have no slot to give up.
        if self.slots.occupancy.used().cores > self.spec().slots
            || !self.is_due(self.slots.waiting.look_at)
        {
            return Vec::new();
        }
        let Waiting { ask_at, reserved, .. } = &mut self.slots.waiting;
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
            match self.slots.waiting.ask_at.get(&lane.id) {
                None if longest > brief => lanes.push(lane),
                // The job may turn out longer than expected.
                None => wake_at = wake_at.min(now + (left / ASKING_SHARE).max(LEAST_ASKING_GAP)),
                Some(&at) => wake_at = wake_at.min(at),
            }
        }
        self.is_due(wake_at);
        if count > FEW_LANES && lanes.is_empty() {
            self.slots.waiting.look_at = now + LEAST_ASKING_GAP;
        }
        lanes.sort_by_key(|lane| Reverse(lane.id.urgency.rank(mission)));
        lanes
    }

    /// Reserves room for the lane's next task, if these jobs can give up enough.
    fn clear_the_way(&mut self, lane: LaneId, victims: &[JobId]) -> bool {
        let Some(task) = self.next_in_lane(lane).filter(|_| !victims.is_empty()) else {
            return false;
        };
        let task_of = |job| self.slots.jobs[&job].lineage.task;
        let stops = &self.slots.waiting.stops;
        let may_stop = |job| stops.get(&task_of(job)).is_none_or(|&stops| stops < MOST_STOPS);
        let (share, room) = (self.share_of(task), self.room_for_jobs());
        let Some(clearance) = self.slots.occupancy.clear(share, room, victims, may_stop) else {
            return false;
        };
        let stopped: Vec<_> = clearance.stop.iter().map(|&job| task_of(job)).collect();
        let is_new = self.slots.waiting.reserved.replace(task) != Some(task);
        clearance.suspend.iter().for_each(|&job| self.slots.occupancy.suspend(job));
        self.slots.waiting.stops.retain(|&task, _| self.agenda.get(task).is_some());
        for &task in &stopped {
            *self.slots.waiting.stops.entry(task).or_default() += 1;
            self.stop_job(task);
        }
        is_new || !clearance.suspend.is_empty() || !stopped.is_empty()
    }
}
