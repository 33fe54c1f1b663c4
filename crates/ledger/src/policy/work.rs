//! Tasks, as a policy sees them.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, PlanId};
use crate::time::Millis;

/// When and where a result is wanted, and how much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Urgency {
    /// In mission time.
    pub due: Millis,
    pub priority: u8,
    /// Where the results must be by then.
    pub home: NodeId,
}

impl Urgency {
    /// Higher for work that others should give way to: any that is not yet late, and then by priority
    /// and by deadline.
    pub fn rank(self, now: Millis) -> (bool, u8, Reverse<Millis>) {
        (self.due > now, self.priority, Reverse(self.due))
    }
}

/// Tasks of one urgency whose runtimes and needs are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LaneId {
    pub urgency: Urgency,
    /// The binary logarithm of a task's runtime, rounded down.
    pub length: u8,
    /// How many slots each task takes. Its work is that many times its runtime.
    pub width: u16,
    /// No other node may run its tasks in their holder's place.
    pub is_tied: bool,
}

impl LaneId {
    pub fn new(urgency: Urgency, runtime: Millis) -> Self {
        Self { urgency, length: runtime.max(1).ilog2() as u8, width: 1, is_tied: false }
    }
}

/// The tokens of one [`LaneId`] that a node holds. Work is estimated slot time at speed 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lane {
    pub id: LaneId,
    /// The mean of its tasks.
    pub runtime: Millis,
    pub ready: Millis,
    /// Work whose inputs are not all here.
    pub waiting: Millis,
    /// The work whose lead inputs have appeared while it waited here.
    pub fed: Millis,
    /// When the first of those appeared, in mission time.
    pub fed_since: Millis,
}

impl Lane {
    pub fn of_ready(urgency: Urgency, runtime: Millis, ready: Millis) -> Self {
        Self { id: LaneId::new(urgency, runtime), runtime, ready, waiting: 0, fed: 0, fed_since: 0 }
    }
}

/// Ready work of one lane, with the bytes that a peer would need for it.
#[derive(Clone, Copy, Debug)]
pub struct Freight {
    pub lane: LaneId,
    pub work: Millis,
    /// At full scale.
    pub bytes: u64,
}

impl Freight {
    /// 0 if it needs next to no bytes, and one more for each threefold of the bytes for its work.
    pub fn class(&self) -> u32 {
        (self.bytes / self.work.max(1) + 1).ilog(3)
    }
}

/// A job that is running. Times are on this node, at its speed.
#[derive(Clone, Copy, Debug)]
pub struct Occupant {
    pub urgency: Urgency,
    /// How many slots it takes.
    pub width: u16,
    pub ran: Millis,
    /// How much longer it is expected to take.
    pub left: Millis,
    /// If not, it gives way by beginning again later.
    pub suspendable: bool,
}

impl Occupant {
    /// The work that it may have to do again if it gives way.
    pub fn at_stake(&self) -> Millis {
        if self.suspendable { 0 } else { self.ran }
    }

    /// As [`Urgency::rank`], but a job that will end after its deadline is late already.
    pub fn rank(&self, now: Millis) -> (bool, u8, Reverse<Millis>) {
        self.urgency.rank(now.saturating_add(self.left))
    }
}

/// Tasks that are about to be minted under one lease.
#[derive(Clone, Copy, Debug)]
pub struct Lot {
    pub urgency: Urgency,
    pub work: Millis,
    /// Where their lead inputs are expected, if anything tells.
    pub site: Option<NodeId>,
    pub has_inputs: bool,
}

/// Tasks whose leases have ended with no saved result, and whose lead inputs are here.
#[derive(Clone, Debug)]
pub struct Orphan {
    pub plan: PlanId,
    /// The token's holder, or the node whose result has yet to be saved.
    pub holder: NodeId,
    pub urgency: Urgency,
    /// As in a [`LaneId`].
    pub is_tied: bool,
    pub work: Millis,
    /// Of one task.
    pub runtime: Millis,
    /// The nodes that keep the lead input, and so could claim it too. None if there is no input.
    pub keepers: [Option<NodeId>; 2],
    /// The nodes that have had their turn at them, and so cannot give them the run that they need.
    pub spent: Vec<NodeId>,
    /// They have been run, and need a retry or a second run.
    pub is_rerun: bool,
    /// This node has made their results, which nobody can read until it or another makes them again.
    pub is_unconfirmed_here: bool,
    /// From the plan's submission to its deadline.
    pub span: Millis,
    /// How long ago the last lease ended.
    pub overdue: Millis,
    /// All the holder's [steady links](crate::ledger::steadiness) have broken, and no word of it has followed.
    pub has_vanished: bool,
    /// The lead inputs were made here, and the tokens never came: the holder cannot run them.
    pub misplaced: bool,
    /// Of the nodes to which the results are to be delivered, the one that was last heard of.
    pub reader: Option<NodeId>,
    /// They are steps of chains, which more slots cannot hurry.
    pub is_step: bool,
    /// Every input is here.
    pub complete: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// An index into the orphans.
    pub orphan: usize,
    /// How much of it, from the back.
    pub work: Millis,
    pub lease: Millis,
}
