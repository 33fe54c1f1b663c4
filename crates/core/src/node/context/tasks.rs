//! What any component may ask the ledger about tasks, or say of them.

use std::ops::Range;

use super::Context;
use crate::fleet::Role;
use crate::ids::{NodeId, PlanId, TaskId};
use crate::io::{Lease, Notice, Refusal};
use crate::ledger::guards;
use crate::ledger::runs::digest_of;
use crate::ledger::sites::Site;
use crate::ledger::task::TaskCell;
use crate::needs::Demand;
use crate::pack::Lineage;
use crate::plan::{Block, MAX_PRIORITY};
use crate::time::{Millis, SECOND, SOL};

/// A task may fail on this many nodes before it is given up on.
const ATTEMPTS: usize = 3;
/// A slot that gives less than this makes under 100 MB of results a day.
const SLIGHT_BYTES_PER_S: f64 = 1000.0;
/// Results are slight too if rovers that made nothing else would add this share to their raw data.
const SLIGHT_SHARE: f64 = 0.25;
/// The most inputs that are posted of one run. They stay in every ledger.
pub const MOST_READS: usize = 64;

impl Context {
    pub fn attempts(&self) -> usize {
        self.fleet.nodes.iter().filter(|node| node.slots > 0).take(ATTEMPTS).count().max(1)
    }

    pub fn hosts<'a>(&'a self, demand: Demand<'a>) -> impl Iterator<Item = NodeId> {
        demand.hosts().filter(|&host| !self.is_retired(host))
    }

    /// Whether a task of the block stays with a rover that is short of links: it needs every node that
    /// may run it, or its results come too slowly to take much from raw data.
    pub fn is_tied(&self, block: &Block) -> bool {
        let expected = self.ledger.expected(block);
        let bytes_per_s = expected.output_bytes as f64 * SECOND as f64 / expected.runtime as f64;
        bytes_per_s < SLIGHT_BYTES_PER_S
            || bytes_per_s < SLIGHT_SHARE * self.raw_bytes_a_slot_second()
            || self.hosts(block.demand(&self.fleet)).nth(if block.verify { 2 } else { 1 }).is_none()
    }

    /// What the rovers say that their instruments make, for each second of their slots at speed 1.
    fn raw_bytes_a_slot_second(&self) -> f64 {
        let rovers = self.fleet.nodes.iter().filter(|it| it.role == Role::Rover);
        let (bytes, power) = rovers.fold((0.0, 0.0), |(bytes, power), it| {
            (bytes + it.produces_bytes as f64, power + f64::from(it.slots) * it.speed)
        });
        bytes / (power * (SOL / SECOND) as f64)
    }

    pub fn is_closed(&self, task: TaskId) -> bool {
        self.ledger.task(task).is_some_and(|cell| cell.closed)
    }

    /// Whether any run of the task is known to have given a result.
    pub fn has_result(&self, task: TaskId) -> bool {
        self.ledger.task(task).is_some_and(|cell| cell.closed || cell.results().next().is_some())
    }

    pub fn is_accepted(&self, lineage: &Lineage) -> bool {
        self.ledger.task(lineage.task).is_some_and(|cell| cell.accepts(lineage.run))
    }

    pub fn flag(&mut self, task: TaskId) {
        self.publish_comparison(task, TaskCell { mismatches: 2, ..TaskCell::default() });
    }

    pub fn publish_comparison(&mut self, task: TaskId, facts: TaskCell) {
        if facts.flagged() && self.ledger.task(task).is_none_or(|cell| !cell.flagged()) {
            self.notice(Notice::Flagged(task));
        }
        if facts != TaskCell::default() {
            self.ledger.add_to_task(task, facts);
        }
    }

    /// A lease of the length that the policy asks for, but never too short to run the lot. It is
    /// not cut at the deadline, which a node knows only by its wall clock.
    pub fn lease_for(&self, holder: NodeId, work: Millis, longest: Millis, asked: Millis) -> Lease {
        let spec = self.fleet.node(holder);
        let run_time = (work / u64::from(spec.slots.max(1))).saturating_add(longest);
        self.clocks.lease(asked.max((run_time as f64 / spec.speed) as Millis), self.now)
    }

    pub fn hand_off(&mut self, plan: PlanId, tasks: Range<u32>, to: NodeId) {
        if self.is_retired(to) {
            return;
        }
        let (clocks, now, me) = (&self.clocks, self.now, self.me);
        self.ledger.apply(plan, tasks, |_, cell| {
            let fact = clocks.hand_off(cell, to, now)?;
            guards::assert_may_hand_off(cell, &fact, me);
            Some(fact)
        });
    }

    pub fn tokens_follow_data_here(&self) -> bool {
        self.spec().role >= self.habits.tokens_follow_data_to && !self.habits.flood
    }

    /// Says that the lead input is here or, if not `sure`, will be. Tells whether that was news.
    pub fn announce_site(&mut self, plan: PlanId, tasks: Range<u32>, sure: bool) -> bool {
        let (me, before) = (self.me, self.ledger.version());
        if self.tokens_follow_data_here() {
            self.ledger.apply(plan, tasks, |_, cell| {
                let told = cell.sites.named().is_some_and(|known| known.is_sure() || !sure);
                (cell.holder().is_some_and(|holder| holder != me) && !told)
                    .then(|| TaskCell::of_site(Site::of_lead(sure, me)))
            });
        }
        self.ledger.version() > before
    }
}

pub fn kind_digest(kind: &str, version: &str) -> u64 {
    digest_of(&(kind, version))
}

pub fn check_priority(priority: u8) -> Result<(), Refusal> {
    let cause = || format!("priority {priority} is not from 0 to {MAX_PRIORITY}");
    if priority <= MAX_PRIORITY { Ok(()) } else { Err(Refusal::Invalid(cause())) }
}
