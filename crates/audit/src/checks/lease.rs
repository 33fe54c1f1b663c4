//! Promise 4: no claim comes before the true end of the lease that it replaces, and no lease is
//! too short to run its lot.

use std::ops::Range;

use corvid_core::fleet::NodeSpec;
use corvid_core::ids::{NodeId, StartId};
use corvid_core::io::Lease;
use corvid_core::time::{Millis, SECOND};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::clock::Clock;
use crate::findings::{Findings, Promise};
use crate::report::Leases;
use crate::tasks::{PerTask, Task, Tasks};

/// One mint or claim.
#[derive(Clone, Debug)]
pub struct Grant {
    pub plan: usize,
    pub tasks: Range<u32>,
    pub epoch: u32,
    pub holder: NodeId,
    pub lease: Lease,
    /// The writer's clock when it wrote the lease.
    pub written: Millis,
}

#[derive(Debug)]
pub struct LeaseCheck {
    slack: Millis,
    drift_ppm: FxHashMap<NodeId, f64>,
    /// A start's clock runs on after the start has ended, as the leases on it do.
    clocks: FxHashMap<StartId, Clock>,
    grants: Vec<Grant>,
    /// Each task's places in `grants`.
    tasks: PerTask<SmallVec<[u32; 4]>>,
    /// The last lease that each start added as the task's holder.
    renewals: FxHashMap<(Task, StartId), Lease>,
    pub totals: Leases,
}

impl LeaseCheck {
    pub fn new(tasks: &Tasks, slack: Millis) -> Self {
        Self {
            slack,
            drift_ppm: FxHashMap::default(),
            clocks: FxHashMap::default(),
            grants: Vec::new(),
            tasks: PerTask::new(tasks),
            renewals: FxHashMap::default(),
            totals: Leases::default(),
        }
    }

    pub fn grow(&mut self, tasks: &Tasks) {
        self.tasks.grow(tasks);
    }

    pub fn started(&mut self, at: Millis, start: StartId) {
        let ppm = self.drift_ppm.get(&start.node).copied().unwrap_or(0.0);
        self.clocks.insert(start, Clock::start(at, ppm));
    }

    pub fn drift(&mut self, at: Millis, node: NodeId, ppm: f64) {
        self.drift_ppm.insert(node, ppm);
        let own = self.clocks.iter_mut().filter(|(start, _)| start.node == node);
        for (_, clock) in own {
            clock.set_drift(at, ppm);
        }
    }

    pub fn grant(
        &mut self,
        at: Millis,
        grant: Grant,
        holder: &NodeSpec,
        tasks: &Tasks,
        findings: &mut Findings,
    ) {
        let at = self.decided(at, grant.lease.clock, grant.written);
        let count = grant.tasks.len() as u64;
        if grant.epoch == 0 {
            self.totals.minted += count;
        } else {
            self.totals.claimed += count;
            self.check_claim(at, &grant, tasks, findings);
        }
        self.check_length(at, &grant, holder, tasks, findings);
        for index in grant.tasks.clone() {
            self.tasks[Task { plan: grant.plan, index }].push(self.grants.len() as u32);
        }
        self.grants.push(grant);
    }

    /// A notice waits for the disk, or through a pause. What counts is when it was decided.
    pub fn decided(&self, at: Millis, clock: StartId, written: Millis) -> Millis {
        self.clocks.get(&clock).map_or(at, |it| it.when(written).min(at))
    }

    pub fn renew(&mut self, task: Task, lease: Lease) {
        self.totals.renewed += 1;
        self.renewals.insert((task, lease.clock), lease);
    }

    /// Every lease that a claimant had heard of must have ended, also those that holders added.
    pub fn check_heard(
        &self,
        at: Millis,
        first: Task,
        heard: &[Lease],
        tasks: &Tasks,
        findings: &mut Findings,
    ) {
        let early = heard.iter().map(|&lease| self.left(at, lease)).max().unwrap_or(0);
        if early > self.slack {
            findings.broke(Promise::Lease, |_| {
                let (name, early) = (tasks.name(first), early as f64 / 1e3);
                format!("claimed {name} {early} s before the end of a lease that it had heard of")
            });
        }
    }

    /// Rival claims leave several leases in an epoch, and a claimant may know of just one. So one
    /// of them must have ended, and so must every earlier lease that this start wrote itself.
    fn check_claim(&mut self, at: Millis, claim: &Grant, tasks: &Tasks, findings: &mut Findings) {
        let (mut worst, mut unchecked) = (None, 0);
        for index in claim.tasks.clone() {
            let task = Task { plan: claim.plan, index };
            let earlier = self.grants_of(task).filter(|grant| grant.epoch < claim.epoch);
            let replaced = earlier.clone().filter(|grant| grant.epoch + 1 == claim.epoch);
            let own = earlier.map(|it| it.lease).filter(|it| it.clock == claim.lease.clock);
            let own = own.chain(self.renewals.get(&(task, claim.lease.clock)).copied());
            let left = |lease| self.left(at, lease);
            match replaced.map(|it| left(it.lease)).min() {
                Some(least) => {
                    worst = worst.max(Some((own.map(left).fold(least, u64::max), index)))
                }
                None => unchecked += 1,
            }
        }
        self.totals.unchecked += unchecked;
        if let Some((early, index)) = worst.filter(|&(early, _)| early > self.slack) {
            findings.broke(Promise::Lease, |_| {
                let name = tasks.name(Task { plan: claim.plan, index });
                let (epoch, early) = (claim.epoch, early as f64 / 1e3);
                format!("claimed {name} for epoch {epoch}, {early} s before its lease ended")
            });
        }
    }

    fn check_length(
        &self,
        at: Millis,
        grant: &Grant,
        holder: &NodeSpec,
        tasks: &Tasks,
        findings: &mut Findings,
    ) {
        let lot = grant.tasks.clone().map(|index| Task { plan: grant.plan, index });
        let Some(due) = lot.clone().map(|task| tasks.urgent_due(task)).min() else { return };
        let work: Millis = lot.map(|task| tasks.block(task).runtime).sum();
        let estimate = (work as f64 / holder.speed / f64::from(holder.slots.max(1))) as Millis;
        let needed = estimate.min(due.saturating_sub(at));
        let length = (Millis::from(grant.lease.end_s) * SECOND).saturating_sub(grant.written);
        // A lease ends on a whole second, of a clock that may be a thousandth slow.
        if length + SECOND + needed / 1_000 + self.slack < needed {
            findings.broke(Promise::Lease, |_| {
                let first = tasks.name(Task { plan: grant.plan, index: grant.tasks.start });
                format!(
                    "leased {} tasks from {first} to {} for {} s, though they need {} s",
                    grant.tasks.len(),
                    holder.name,
                    length / SECOND,
                    needed / SECOND
                )
            });
        }
    }

    fn left(&self, at: Millis, lease: Lease) -> Millis {
        let end = Millis::from(lease.end_s) * SECOND;
        self.clocks.get(&lease.clock).map_or(0, |clock| end.saturating_sub(clock.read(at)))
    }

    pub fn grants_of(&self, task: Task) -> impl Iterator<Item = &Grant> + Clone {
        self.tasks[task].iter().map(|&place| &self.grants[place as usize])
    }
}
