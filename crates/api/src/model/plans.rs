use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Counts, OtherPlan, Outlook, Peer, TaskState};

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SubmitQuery {
    /// The name of the plan's file. It ends in `.toml`, `.json` or `.csv`, and errors cite it.
    pub file: String,
}

/// A plan that is now fsynced on the answering node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Submitted {
    pub plan: String,
    pub name: String,
    pub tasks: u32,
    /// The node already had a plan of equal content, and nothing changed.
    pub known_before: bool,
    pub warnings: Vec<String>,
}

/// Some of a plan's tasks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Selection {
    All,
    /// Those whose names start with this.
    Prefix(String),
    Names(Vec<String>),
    /// By index: from the first of each pair up to, but not including, the second. They must rise.
    Ranges(Vec<[u32; 2]>),
    /// Such ranges of a revised plan and of its revisions, by their ids.
    Parts(BTreeMap<String, Vec<[u32; 2]>>),
    /// For a withdrawal or a redo.
    RanOn(RanOn),
}

/// The tasks whose result one node made, and no other is known to have made too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RanOn {
    pub node: String,
    /// Only those whose names start with this.
    #[serde(default)]
    pub prefix: String,
}

/// The tasks that pass a filter now. An order for the `tasks` is for just these, even if they move on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Selected {
    pub counts: Counts,
    /// As an order takes them.
    pub tasks: Selection,
    /// Those that are of the plan itself. Without `latest`, that is all of them.
    pub ranges: Vec<[u32; 2]>,
    /// With `open_to`, the `tasks` that the order would answer now.
    #[serde(default)]
    pub changed: u32,
    /// With `open_to`, the `marked` that the order would answer now.
    #[serde(default)]
    pub marked: u32,
}

/// An input of a waiting task that is not on the answering node. Its holder may have it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Lack {
    pub name: String,
    /// That of the task which makes it. Absent for raw data.
    pub state: Option<TaskState>,
    /// The answering node has heard that it exists.
    pub exists: bool,
    /// Where it was made or seen, or else where it is expected.
    pub place: Option<Peer>,
}

/// A plan that the answering node would take. Nothing is stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Checked {
    pub name: String,
    pub tasks: u32,
    /// The node already has a plan of equal content.
    pub known_before: bool,
    pub warnings: Vec<String>,
    /// As if it were submitted now, beside the plans that are under way and by the node's forecast.
    /// Absent for a known plan whose tasks this node does not follow.
    pub outlook: Option<Outlook>,
    pub others: Vec<OtherPlan>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// Stops runs. A result that is accepted anyway stays accepted.
    Cancel,
    /// Undoes a cancel, and gives failed tasks a fresh set of attempts.
    Retry,
    /// From 0 to 9, 9 first.
    Priority(u8),
    /// Counted from the plan's submission.
    DeadlineS(f64),
    /// Marks results, and all that was built on them, as not to be used.
    Withdraw { reason: String, successor: Option<String> },
    /// A priority and a deadline in one order. A preview takes them as two actions.
    Amend { priority: u8, deadline_s: f64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub tasks: Selection,
    pub action: Action,
}

/// Tasks to run again as a new plan, with all in their plan that was built on them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Redo {
    pub tasks: Selection,
    /// The new plan's name. Its outputs have the old names after this and a `/`.
    pub name: String,
    /// Earlier redos of other plans, whose outputs it reads in place of the old ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reading: Vec<String>,
}

/// An order that is now fsynced on the answering node, and spreads from there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ordered {
    pub plan: String,
    /// How many tasks it applies to. For a cancel or a retry, those whose state it changes.
    pub tasks: u32,
    /// How many more a cancel or retry marked that have a result or are skipped. They stay as they are,
    /// and the order matters only if they have to run after all.
    #[serde(default)]
    pub marked: u32,
    /// How many more it named that were already accepted, which only a withdrawal affects.
    pub too_late: u32,
    /// The repeats that a retry named but does not make, since their periods are over: `daily-4..6`.
    #[serde(default)]
    pub left_out: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct OrderQuery {
    /// A plan's id or name.
    pub plan: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FeedQuery {
    /// From the last answer. Without one, or with one from before a restart, the feed begins again.
    pub cursor: Option<String>,
    /// If there is no news, wait this long for some.
    #[serde(default)]
    pub wait_ms: u64,
    /// Give events even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Feed {
    pub events: Vec<FeedEvent>,
    pub cursor: String,
    /// Events after the given cursor that the node no longer holds, and at least 1 if it has
    /// restarted since. List the tasks to make up.
    pub missed: u64,
}

/// A result became readable on this node. The same event may come again after a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FeedEvent {
    pub kind: FeedKind,
    pub plan: String,
    pub index: u32,
    pub name: String,
    pub hash: String,
    /// Its task had nothing to do, as when its gate was closed. The bytes are only a marker.
    #[serde(default)]
    pub empty: bool,
    /// Other bytes were found for the name, or it was gathered from a short list, so read it by
    /// this hash. A `final` event comes again when other bytes reach this node.
    pub flagged: bool,
    /// It is withdrawn by now, or was built on a result that is, so a plain read is refused.
    #[serde(default)]
    pub withdrawn: bool,
    /// A revision has replaced or dropped it by now.
    #[serde(default)]
    pub revised: bool,
    /// It is built on a result that a revision has replaced by now, or is an edition of one.
    #[serde(default)]
    pub outdated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FeedKind {
    /// It is accepted, and this node is one of the task's homes or `deliver` nodes.
    Final,
    /// It may not be accepted yet, and this node is one of its `deliver` nodes.
    Delivered,
}

/// A takeover that is now fsynced on the answering node, and spreads from there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TakenOver {
    /// The plan's id.
    pub plan: String,
}

/// Something that a client did to a plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Deed {
    /// `submit`, `revise`, `cancel`, `retry`, `priority`, `deadline`, `withdraw` or `takeover`.
    pub act: String,
    /// As the call's header `corvid-author` gave it.
    pub author: Option<String>,
    /// The node that took the call.
    pub node: String,
    /// Since the mission's start.
    pub at_s: f64,
    /// How many an order named.
    pub tasks: u32,
    /// For people. Its wording may change.
    pub text: String,
}
