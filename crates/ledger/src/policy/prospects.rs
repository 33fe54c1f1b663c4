//! Unfinished tasks as a policy is asked about them, and what it expects of them.

use std::ops::Range;

use super::{LaneId, View};
use crate::ids::NodeId;
use crate::time::{Millis, SOL};

/// What unfinished tasks must share to have the same chance of being on time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pending {
    /// With the deadline that the planner set.
    pub lane: LaneId,
    /// Of one task.
    pub runtime: Millis,
    /// From the plan's submission to the deadline.
    pub span: Millis,
    /// The token's holder, or the node that made the result.
    pub node: NodeId,
    pub step: NextStep,
    /// The node has not been heard of since the plan was made, so it may not know of it.
    pub unaware: bool,
    pub put_off: Option<PutOff>,
    /// For one task, at full scale: what must move for it to run elsewhere, and what it gives.
    pub lead_bytes: u64,
    pub output_bytes: u64,
    /// If only some nodes can run them, what those have to give.
    pub hosts: Option<Hosts>,
    /// If their process has several outputs, its planned runtime, which tells it from most others.
    pub process: Option<Millis>,
    /// Their place among those outputs.
    pub output: u8,
    /// A finding may spare them their run.
    pub may_be_empty: bool,
    /// The mission time before which no node with slots has the plan.
    pub arrival: Millis,
    /// If they need data from other nodes than their holder, a number that stands for those.
    pub sources: Option<u32>,
}

/// The only nodes that can run some tasks. Both figures are at speed 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hosts {
    pub slots: u32,
    /// What their wakes and slot-hours allow by the deadline.
    pub work: Millis,
}

/// Which nodes leave tasks to others, since they are short of links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PutOff {
    ByHolder,
    ByAllHosts,
}

/// What tasks wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NextStep {
    /// Their holder is idle, so it lacks an input.
    Inputs,
    /// A run, for which perhaps only their holder has the lead input.
    RunThere,
    /// A run, for which this node has the lead input, or none is needed.
    RunAnywhere,
    /// Their results are made, and have yet to get home.
    Trip,
}

/// Why tasks are expected to miss their deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    Slots,
    /// One of them takes longer than the time that is left.
    Runtime,
    SilentHolder,
    /// Their holder is out of touch, and has not heard of the plan.
    Unaware,
    NoWayHome,
    /// The links from their holder, or to their home, cannot carry the inputs or the results.
    Links,
    /// Their holder is short of links, and leaves them to others.
    Runway,
    MissingInputs,
    /// Their holders may yet be cut off by surprise.
    UnforeseenCuts,
    FullDisk,
    /// They failed or were cancelled.
    Stopped,
    /// Their deadline has passed.
    Overdue,
    /// No node that may run them has their program.
    NoProgram,
    /// Every node that may run them is switched off before a run can end.
    Restarts,
    /// The forecast's passes cannot carry the plan to a node with slots in time.
    Uplink,
    /// No node with slots is known to have the plan, and the forecast does not say when one will.
    BeyondForecast,
    /// They need data from nodes that are out of reach, unless their holder has it already.
    UnseenInputs,
    /// Slots, links or room would be short if all their gates opened.
    Gates,
    /// They gather too many inputs to trace, and some node has no way home in time.
    UntracedInputs,
    /// Their holder is silent, and has saved data on other nodes, which may be their inputs.
    UnseenCopies,
    /// Their holder is retired, and no node is known to have their inputs.
    RetiredHolder,
    /// Too few of the plan's witnesses may be heard in time.
    AbsentWitnesses,
}

impl Limit {
    /// Whether this node cannot tell what becomes of such tasks.
    pub fn is_doubt(self) -> bool {
        matches!(
            self,
            Self::BeyondForecast
                | Self::UnseenInputs
                | Self::Gates
                | Self::UntracedInputs
                | Self::UnseenCopies
                | Self::RetiredHolder
                | Self::AbsentWitnesses
        )
    }
}

/// How many equally likely futures an outlook is worked out for.
pub const FUTURES: usize = 64;

/// A figure for each future.
pub type Shares = [f32; FUTURES];

/// The share of some tasks that will be on time. All prospects of one answer have the same futures,
/// so tasks that would be lost together are.
#[derive(Clone, Debug, PartialEq)]
pub struct Prospect {
    pub on_time: Shares,
    /// The shares that make up the rest.
    pub losses: Vec<(Limit, Shares)>,
}

impl Prospect {
    pub fn certain() -> Self {
        Self { on_time: [1.0; FUTURES], losses: Vec::new() }
    }

    /// Keeps only this share in each future, and puts the rest down to the limit.
    pub fn narrow(&mut self, limit: Limit, kept: impl Fn(usize) -> f64) {
        let mut lost = [0.0; FUTURES];
        for (future, (on_time, lost)) in self.on_time.iter_mut().zip(&mut lost).enumerate() {
            *lost = *on_time * (1.0 - kept(future).clamp(0.0, 1.0) as f32);
            *on_time -= *lost;
        }
        if lost != [0.0; FUTURES] {
            self.losses.push((limit, lost));
        }
    }
}

/// Works out a prospect for each kind of task that was asked about. That can take a tenth of a second,
/// which a driver can spend on another thread.
pub type Reckoning = Box<dyn FnOnce() -> Vec<Prospect> + Send>;

impl View<'_> {
    /// The slots that a node is expected to have at some mission time from now on.
    pub fn slots_at(&self, node: NodeId, at: Millis) -> u32 {
        let last = |at| self.ledger.throttles(node).and_then(|throttles| throttles.at(at).0);
        let all = self.fleet.node(node).slots;
        let offered = match node == self.me {
            true => self.load.slots,
            false => self.profile(node).map_or(all, |profile| profile.slots),
        };
        // A node that offers fewer, and not for its last throttle or its budget, is taken to go on so.
        let is_passing = last(self.now).is_some_and(|it| it.slots == offered)
            || offered == 0 && self.fleet.power.of(node).budget.is_some();
        let usual = if is_passing { all } else { offered };
        last(at).filter(|it| at < it.until).map_or(usual, |it| it.slots.min(usual))
    }

    /// The most work at speed 1 that so many of a node's slots can do in what is left of a span of mission time.
    pub fn work_in(&self, node: NodeId, slots: u32, span: Range<Millis>) -> f64 {
        let start = span.start.max(self.now);
        let left = self.links.budget_left(node).filter(|_| start / SOL == self.now / SOL);
        let time =
            self.fleet.power.of(node).slot_time_with(left, slots, start..span.end.max(start));
        time as f64 * self.fleet.node(node).speed
    }
}
