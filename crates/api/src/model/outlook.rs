//! What a node expects of a plan.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Action, Peer, Selection};
use crate::words;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Outlook {
    pub total: Expected,
    /// Highest first.
    pub by_priority: Vec<PriorityOutlook>,
    /// The 100 blocks that are expected to lose the most tasks, in that order.
    pub by_block: Vec<BlockOutlook>,
    /// Why the other tasks are expected to miss their deadline, the largest loss first.
    pub limits: Vec<Loss>,
    /// Why the node cannot tell about some, the most tasks first.
    #[serde(default)]
    pub doubts: Vec<Loss>,
    /// Tasks whose holder is idle for want of their inputs. They may still be expected on time.
    pub awaiting_inputs: u32,
    /// Of a plan that is only checked, the tasks that miss because nodes hear of it late. The early spread
    /// of shared inputs, which submitting ahead gains too, is not counted.
    #[serde(default)]
    pub more_if_ahead: u32,
}

/// How many tasks are expected to be accepted at home by their deadline, with those that were.
/// Skipped and replaced tasks are left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Expected {
    pub tasks: u32,
    pub on_time: u32,
    pub low: u32,
    pub high: u32,
    /// Those of which the node cannot tell. They count toward `high` only.
    #[serde(default)]
    pub unknown: u32,
    /// How many would have to be dropped or postponed for the slots to suffice for the rest.
    pub without_slot: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PriorityOutlook {
    pub priority: u8,
    pub expected: Expected,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BlockOutlook {
    pub first_task: String,
    pub expected: Expected,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    pub limit: Limit,
    pub tasks: u32,
    /// For a silent or unaware holder, no way home, the links or a runway, up to five nodes that lose the most.
    pub nodes: Vec<Peer>,
    /// The same in a sentence, with what would help.
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    Slots,
    Runtime,
    SilentHolder,
    Unaware,
    NoWayHome,
    Links,
    Runway,
    MissingInputs,
    UnforeseenCuts,
    FullDisk,
    Stopped,
    Overdue,
    NoProgram,
    Restarts,
    Uplink,
    BeyondForecast,
    UnseenInputs,
    Gates,
    UntracedInputs,
    UnseenCopies,
    RetiredHolder,
    AbsentWitnesses,
}

impl Limit {
    /// Whether it is a guess at what a node that is out of contact has, or at when that returns.
    pub fn is_guess(self) -> bool {
        matches!(self, Self::SilentHolder | Self::Unaware | Self::NoWayHome | Self::UnforeseenCuts)
    }
}

impl fmt::Display for Expected {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {} on time", self.on_time, words::count(self.tasks, "task"))?;
        if self.low < self.high {
            write!(f, " (between {} and {})", self.low, self.high)?;
        }
        if self.unknown > 0 {
            write!(f, "; cannot tell of {}", self.unknown)?;
        }
        Ok(())
    }
}

/// Accepted tasks of one kind whose estimates are alike, and what their runs took and gave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Measured {
    pub kind: String,
    /// The name of one of them.
    pub example: String,
    pub accepted: u32,
    /// The figures are of this many: an even sample of the results on the answering node.
    pub sampled: u32,
    /// In seconds, at speed 1.
    pub runtime_s: Figures,
    pub output_bytes: Figures,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Figures {
    /// The mean of the planner's estimates.
    pub estimated: f64,
    pub mean: f64,
    pub most: f64,
}

/// Orders to ask about, without giving them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Supposed {
    pub tasks: Selection,
    /// Taken in turn.
    pub actions: Vec<Action>,
}

/// What orders would do to a plan's outlook.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OrderPreview {
    /// Its id. Of several repeats of a standing plan, the first stands for all.
    pub plan: String,
    pub name: String,
    /// How many of the named tasks are not yet accepted. For a lone cancel or retry, how many it would change.
    pub tasks: u32,
    pub before: Outlook,
    pub outlook: Outlook,
    pub others: Vec<OtherPlan>,
}

/// One of the ten other plans that a change would bear on most, since they share the slots.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OtherPlan {
    pub plan: String,
    pub name: String,
    /// How many more of its tasks would be on time. Below zero, how many fewer.
    pub change: i32,
    /// The same in a sentence.
    pub text: String,
}
