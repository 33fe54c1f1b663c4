//! Unfinished tasks as a policy is asked about them, and what it expects of them.

use super::{LaneId, View};
use crate::ids::NodeId;
use crate::time::Millis;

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
    /// If only some nodes can run them, the slots of those at speed 1.
    pub fitting_slots: Option<u32>,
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
        self.losses.extend((lost != [0.0; FUTURES]).then_some((limit, lost)));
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
        // A node that offers fewer, and not for its last throttle, is taken to go on so.
        let usual =
            if last(self.now).is_some_and(|it| it.slots == offered) { all } else { offered };
        last(at).filter(|it| at < it.until).map_or(usual, |it| it.slots.min(usual))
    }
}
