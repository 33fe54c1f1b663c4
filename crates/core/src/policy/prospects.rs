//! Unfinished tasks as a policy is asked about them, and what it expects of them.

use super::LaneId;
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
    SilentHolder,
    NoWayHome,
    MissingInputs,
    /// Their holders may yet be cut off by surprise.
    UnforeseenCuts,
    FullDisk,
    /// They failed or were cancelled.
    Stopped,
    /// Their deadline has passed.
    Overdue,
}

/// The share of some tasks that will be on time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Prospect {
    pub low: f64,
    pub expected: f64,
    pub high: f64,
    /// The shares that make up the rest of `expected`.
    pub losses: Vec<(Limit, f64)>,
}

impl Prospect {
    pub fn certain() -> Self {
        Self { low: 1.0, expected: 1.0, high: 1.0, losses: Vec::new() }
    }

    pub fn lost_to(limit: Limit) -> Self {
        Self { losses: vec![(limit, 1.0)], ..Self::default() }
    }

    /// Keeps only these shares of the low, the expected and the high figure.
    pub fn narrow(&mut self, limit: Limit, kept: [f64; 3]) {
        let [low, expected, high] = kept.map(|share| share.clamp(0.0, 1.0));
        self.losses.push((limit, self.expected * (1.0 - expected)));
        self.low *= low.min(expected);
        self.expected *= expected;
        self.high *= high.max(expected);
    }
}
