//! Which jobs have this node's cores, memory and devices.

use std::collections::BTreeMap;

use crate::fleet::MAX_DEVICES;
use crate::ids::JobId;
use crate::io::Effect;
use crate::needs::Share;
use crate::policy::{Occupant, Urgency};
use crate::time::Millis;

/// Each suspended job keeps its processes and its files, so only this many wait for each slot.
const SUSPENDED_A_SLOT: usize = 2;

/// What a node has, or what jobs take.
#[derive(Clone, Copy, Debug, Default)]
pub struct Capacity {
    pub cores: u32,
    pub memory_bytes: u64,
    /// Runs on each.
    pub devices: [u32; MAX_DEVICES],
}

impl Capacity {
    fn plus(mut self, share: Share) -> Self {
        let memory_bytes = self.memory_bytes.saturating_add(share.memory_bytes.unwrap_or(0));
        if let Some(at) = share.device {
            self.devices[usize::from(at)] += 1;
        }
        Self { cores: self.cores + share.cores, memory_bytes, ..self }
    }

    fn minus(mut self, share: Share) -> Self {
        let memory_bytes = self.memory_bytes - share.memory_bytes.unwrap_or(0);
        if let Some(at) = share.device {
            self.devices[usize::from(at)] -= 1;
        }
        Self { cores: self.cores - share.cores, memory_bytes, ..self }
    }

    pub fn holds(self, share: Share) -> bool {
        self.covers(Self::default().plus(share))
    }

    fn covers(self, used: Self) -> bool {
        used.cores <= self.cores
            && used.memory_bytes <= self.memory_bytes
            && self.has_devices_for(used)
    }

    fn has_devices_for(self, used: Self) -> bool {
        used.devices.iter().zip(self.devices).all(|(&used, most)| used <= most)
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
struct Grant {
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

impl Grant {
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
    /// Their memory or device is needed too, or they bear no pause, so their progress is lost.
    pub stop: Vec<JobId>,
}

#[derive(Debug, Default)]
pub struct Occupancy {
    grants: BTreeMap<JobId, Grant>,
}

impl Occupancy {
    pub fn occupy(&mut self, id: JobId, share: Share, job: Occupant, now: Millis) {
        let (state, is_still) = (State::Active, false);
        self.grants.insert(id, Grant { share, job, state, is_still, ran: 0, since: now });
    }

    /// Returns for how long the job ran, leaving out the time that it was suspended.
    pub fn leave(&mut self, job: JobId, now: Millis) -> Millis {
        self.grants.remove(&job).map_or(0, |grant| grant.ran(now))
    }

    /// How long the job was expected to take at its start.
    pub fn runtime(&self, job: JobId) -> Millis {
        self.grants[&job].job.left
    }

    pub fn ran(&self, job: JobId, now: Millis) -> Millis {
        self.grants[&job].ran(now)
    }

    pub fn cores(&self, job: JobId) -> u32 {
        self.grants[&job].share.cores
    }

    pub fn stop(&mut self, job: JobId) {
        self.grants.entry(job).and_modify(|grant| grant.state = State::Stopping);
    }

    pub fn suspend(&mut self, job: JobId) {
        self.grants.entry(job).and_modify(|grant| grant.state = State::Suspended);
    }

    pub fn is_suspended(&self, job: JobId) -> bool {
        self.grants.get(&job).is_some_and(|grant| grant.state == State::Suspended)
    }

    pub fn used(&self) -> Capacity {
        self.used_by(|_| true)
    }

    fn used_by(&self, counts: impl Fn(&Grant) -> bool) -> Capacity {
        let holds = self.grants.values().filter(|grant| counts(grant));
        holds.map(Grant::taken).fold(Capacity::default(), Capacity::plus)
    }

    pub fn fits(&self, share: Share, room: Capacity) -> bool {
        room.covers(self.used().plus(share))
    }

    pub fn is_device_taken(&self, share: Share, room: Capacity) -> bool {
        share.device.is_some() && !room.has_devices_for(self.used().plus(share))
    }

    /// Whether any jobs that the driver picks from these and one more, one for each slot, fit together.
    pub fn are_interchangeable(&self, share: Share, room: Capacity) -> bool {
        let a_slot = room.memory_bytes / u64::from(room.cores.max(1));
        let a_slot = Capacity { cores: 1, memory_bytes: a_slot, ..Capacity::default() };
        a_slot.holds(share)
            && self.grants.values().all(|s| s.state == State::Active && a_slot.holds(s.share))
    }

    /// In how long a share is expected to fit if no more jobs start. `None` if that takes the memory
    /// or device of a suspended job, or more than there is.
    pub fn wait_for(&self, share: Share, room: Capacity, now: Millis) -> Option<Millis> {
        let lasts = |grant: &Grant, wait| grant.state == State::Suspended || grant.left(now) > wait;
        let waits = self.grants.values().map(|grant| grant.left(now)).chain([0]);
        waits
            .filter(|&wait| room.covers(self.used_by(|grant| lasts(grant, wait)).plus(share)))
            .min()
    }

    /// The most urgent of the suspended jobs that the room could hold, with the cores that it waits for.
    pub fn next_to_resume(&self, room: Capacity, now: Millis) -> Option<(JobId, Urgency, Share)> {
        let suspended = self.grants.iter().filter(|(_, grant)| grant.state == State::Suspended);
        let suspended = suspended.filter(|(_, grant)| grant.share.cores <= room.cores);
        let (&job, grant) = suspended.rev().max_by_key(|(_, grant)| grant.job.rank(now))?;
        Some((job, grant.job.urgency, Share { cores: grant.share.cores, ..Share::default() }))
    }

    pub fn resume(&mut self, job: JobId) {
        self.grants.entry(job).and_modify(|grant| grant.state = State::Active);
    }

    /// The jobs that are running.
    pub fn occupants(&self, now: Millis) -> impl Iterator<Item = (JobId, Occupant)> {
        let active = self.grants.iter().filter(|(_, grant)| grant.state == State::Active);
        active.map(move |(&job, grant)| {
            let (ran, left) = (grant.ran(now), grant.left(now));
            (job, Occupant { ran, left, ..grant.job })
        })
    }

    /// The fewest of the `victims`, taken in order, that make room for a share. Those that `may_stop`
    /// are stopped where their memory or device is needed or they cannot be suspended.
    pub fn clear(
        &self,
        share: Share,
        room: Capacity,
        victims: &[JobId],
        may_stop: impl Fn(JobId) -> bool,
    ) -> Option<Clearance> {
        let mut used = self.used_by(|grant| grant.state != State::Stopping).plus(share);
        let mut clearance = Clearance::default();
        let mut suspended = self.grants.values().filter(|s| s.state == State::Suspended).count();
        for &job in victims {
            let held = self.grants[&job].share;
            if held.device == share.device && !room.has_devices_for(used) && may_stop(job) {
                used = used.minus(held);
                clearance.stop.push(job);
            }
        }
        for &job in victims {
            if used.memory_bytes > room.memory_bytes
                && !clearance.stop.contains(&job)
                && may_stop(job)
            {
                used = used.minus(self.grants[&job].share);
                clearance.stop.push(job);
            }
        }
        for &job in victims {
            if used.cores <= room.cores || clearance.stop.contains(&job) {
                continue;
            }
            let grant = &self.grants[&job];
            if grant.job.suspendable && suspended < SUSPENDED_A_SLOT * room.cores as usize {
                used.cores -= grant.share.cores;
                suspended += 1;
                clearance.suspend.push(job);
            } else if !grant.job.suspendable && may_stop(job) {
                used.cores -= grant.share.cores;
                clearance.stop.push(job);
            }
        }
        room.covers(used).then_some(clearance)
    }

    /// Tells the driver of the jobs that have been suspended, or else resumed, since it was last told.
    /// A job that gets its cores back and loses them again within one step is never woken.
    pub fn announce(&mut self, suspended: bool, now: Millis, effects: &mut Vec<Effect>) {
        let wanted = if suspended { State::Suspended } else { State::Active };
        for (&job, grant) in &mut self.grants {
            if grant.state == wanted && grant.is_still != suspended {
                (grant.ran, grant.since, grant.is_still) = (grant.ran(now), now, suspended);
                effects.push(if suspended { Effect::Suspend(job) } else { Effect::Resume(job) });
            }
        }
    }
}
