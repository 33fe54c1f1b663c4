//! Tasks, as a policy sees them.

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, PlanId};
use crate::time::Millis;

/// What tasks in one lane have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Urgency {
    /// In mission time.
    pub due: Millis,
    pub priority: u8,
    /// Where the results must be by then.
    pub home: NodeId,
}

/// The tokens of one urgency that a node holds. Work is estimated slot time at speed 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lane {
    pub urgency: Urgency,
    pub ready: Millis,
    /// Work whose inputs are not all here.
    pub waiting: Millis,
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
#[derive(Clone, Copy, Debug)]
pub struct Orphan {
    pub plan: PlanId,
    /// The token's holder, or the node whose result has yet to be saved.
    pub holder: NodeId,
    pub urgency: Urgency,
    pub work: Millis,
    /// From the plan's submission to its deadline.
    pub span: Millis,
    /// How long ago the last lease ended.
    pub overdue: Millis,
    /// The lead inputs were made here, and the tokens never came: the holder cannot run them.
    pub misplaced: bool,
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
