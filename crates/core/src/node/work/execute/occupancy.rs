//! Which jobs have this node's cores and memory.

use std::collections::BTreeMap;

use crate::ids::JobId;
use crate::io::Effect;
use crate::needs::Share;
use crate::policy::{Occupant, Urgency};
use crate::time::Millis;

/// Each suspended job keeps its processes and its files, so only this many wait for each slot.
const SUSPENDED_A_SLOT: usize = 2;

/// Cores and bytes of memory: what a node has, or what jobs take.
#[derive(Clone, Copy, Debug, Default)]
pub struct Capacity {
    pub cores: u32,
    pub memory_bytes: u64,
}

impl Capacity {
    fn plus(self, share: Share) -> Self {
        let memory_bytes = self.memory_bytes.saturating_add(share.memory_bytes.unwrap_or(0));
        Self { cores: self.cores + share.cores, memory_bytes }
    }

    pub fn holds(self, share: Share) -> bool {
        self.covers(Self::default().plus(share))
    }

    fn covers(self, used: Self) -> bool {
        used.cores <= self.cores && used.memory_bytes <= self.memory_bytes
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Active,
    Suspended,
    /// It keeps what it has until the driver says that it has ended.
    Stopping,
}

#[derive(Clone, Copy, Debug)]
struct Seat {
    share: Share,
    /// As it was at its start.
    job: Occupant,
    state: State,
    /// Whether the driver has been told to suspend it.
    is_still: bool,
    /// How long it had run at `since`.
    ran: Millis,
    since: Millis,
}

impl Seat {
    fn ran(&self, now: Millis) -> Millis {
        self.ran + if self.is_still { 0 } else { now - self.since }
    }

    /// A job that has overrun is expected to overrun by as much again.
    fn left(&self, now: Millis) -> Millis {
        if self.state == State::Stopping { 0 } else { self.job.left.abs_diff(self.ran(now)) }
    }

    fn taken(&self) -> Share {
        let has_cores =
            self.state == State::Active || self.state == State::Stopping && !self.is_still;
        Share { cores: if has_cores { self.share.cores } else { 0 }, ..self.share }
    }
}

/// The jobs that must give way so that another fits.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Clearance {
    pub suspend: Vec<JobId>,
    /// Their memory is needed too, so their progress is lost.
    pub stop: Vec<JobId>,
}

#[derive(Debug, Default)]
pub struct Occupancy {
    seats: BTreeMap<JobId, Seat>,
}

impl Occupancy {
    pub fn seat(&mut self, id: JobId, share: Share, job: Occupant, now: Millis) {
        let (state, is_still) = (State::Active, false);
        self.seats.insert(id, Seat { share, job, state, is_still, ran: 0, since: now });
    }

    /// Returns for how long the job ran, leaving out the time that it was suspended.
    pub fn leave(&mut self, job: JobId, now: Millis) -> Millis {
        self.seats.remove(&job).map_or(0, |seat| seat.ran(now))
    }

    pub fn stop(&mut self, job: JobId) {
        self.seats.entry(job).and_modify(|seat| seat.state = State::Stopping);
    }

    pub fn suspend(&mut self, job: JobId) {
        self.seats.entry(job).and_modify(|seat| seat.state = State::Suspended);
    }

    pub fn used(&self) -> Capacity {
        self.used_by(|_| true)
    }

    fn used_by(&self, counts: impl Fn(&Seat) -> bool) -> Capacity {
        let seats = self.seats.values().filter(|seat| counts(seat));
        seats.map(Seat::taken).fold(Capacity::default(), Capacity::plus)
    }

    pub fn fits(&self, share: Share, room: Capacity) -> bool {
        room.covers(self.used().plus(share))
    }

    /// Whether any jobs that the driver picks from these and one more, one for each slot, fit together.
    pub fn are_interchangeable(&self, share: Share, room: Capacity) -> bool {
        let a_slot = room.memory_bytes / u64::from(room.cores.max(1));
        let a_slot = Capacity { cores: 1, memory_bytes: a_slot };
        a_slot.holds(share)
            && self.seats.values().all(|s| s.state == State::Active && a_slot.holds(s.share))
    }

    /// In how long a share is expected to fit if no more jobs start. `None` if that takes the memory
    /// of a suspended job, or more than there is.
    pub fn wait_for(&self, share: Share, room: Capacity, now: Millis) -> Option<Millis> {
        let lasts = |seat: &Seat, wait| seat.state == State::Suspended || seat.left(now) > wait;
        let waits = self.seats.values().map(|seat| seat.left(now)).chain([0]);
        waits.filter(|&wait| room.covers(self.used_by(|seat| lasts(seat, wait)).plus(share))).min()
    }

    /// The most urgent of the suspended jobs, with the cores that it waits for.
    pub fn next_to_resume(&self, now: Millis) -> Option<(JobId, Urgency, Share)> {
        let suspended = self.seats.iter().filter(|(_, seat)| seat.state == State::Suspended);
        let (&job, seat) = suspended.rev().max_by_key(|(_, seat)| seat.job.rank(now))?;
        Some((job, seat.job.urgency, Share { memory_bytes: None, ..seat.share }))
    }

    pub fn resume(&mut self, job: JobId) {
        self.seats.entry(job).and_modify(|seat| seat.state = State::Active);
    }

    /// The jobs that are running.
    pub fn occupants(&self, now: Millis) -> impl Iterator<Item = (JobId, Occupant)> {
        let active = self.seats.iter().filter(|(_, seat)| seat.state == State::Active);
        active.map(move |(&job, seat)| {
            let (ran, left) = (seat.ran(now), seat.left(now));
            (job, Occupant { ran, left, ..seat.job })
        })
    }

    /// The fewest of the `victims`, taken in order, that make room for a share. Those that `may_stop`
    /// are stopped where their memory is needed, and the rest are suspended.
    pub fn clear(
        &self,
        share: Share,
        room: Capacity,
        victims: &[JobId],
        may_stop: impl Fn(JobId) -> bool,
    ) -> Option<Clearance> {
        let mut used = self.used_by(|seat| seat.state != State::Stopping).plus(share);
        let mut clearance = Clearance::default();
        let mut suspended = self.seats.values().filter(|s| s.state == State::Suspended).count();
        for &job in victims {
            let Share { cores, memory_bytes } = self.seats[&job].share;
            if used.memory_bytes > room.memory_bytes && may_stop(job) {
                used.memory_bytes -= memory_bytes.unwrap_or(0);
                used.cores -= cores;
                clearance.stop.push(job);
            }
        }
        for &job in victims.iter().filter(|job| !clearance.stop.contains(job)) {
            if used.cores > room.cores && suspended < SUSPENDED_A_SLOT * room.cores as usize {
                used.cores -= self.seats[&job].share.cores;
                suspended += 1;
                clearance.suspend.push(job);
            }
        }
        room.covers(used).then_some(clearance)
    }

    /// Tells the driver of the jobs that have been suspended, or else resumed, since it was last told.
    /// A job that gets its cores back and loses them again within one step is never woken.
    pub fn announce(&mut self, suspended: bool, now: Millis, effects: &mut Vec<Effect>) {
        let wanted = if suspended { State::Suspended } else { State::Active };
        for (&job, seat) in &mut self.seats {
            if seat.state == wanted && seat.is_still != suspended {
                (seat.ran, seat.since, seat.is_still) = (seat.ran(now), now, suspended);
                effects.push(if suspended { Effect::Suspend(job) } else { Effect::Resume(job) });
            }
        }
    }
}
