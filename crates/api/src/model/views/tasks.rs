//! How plans and their tasks stand.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Dataset, Lack, Peer};

/// Every task is in exactly one of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TaskState {
    /// No result is known. It may be running where this node cannot see.
    #[default]
    Waiting,
    /// It has a result that is not known to be on two nodes.
    Local,
    /// It has a result on two nodes, which is not yet final.
    Saved,
    Accepted,
    /// It seems unable to finish, and its witnesses have yet to vote on that.
    Failing,
    /// It seems unable to finish, but a result has votes, so it may yet be accepted.
    Disputed,
    /// Its witnesses have given up on it. It is never accepted without a retry.
    Failed,
    /// It gets no further run. One that was under way may still be accepted.
    Cancelled,
    /// It will never run, because a seal shows that an input will never exist.
    Skipped,
    /// This node does not follow it, since it concerns only other parts of the fleet.
    Unknown,
}

/// How many tasks are in each [`TaskState`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Counts {
    pub waiting: u32,
    pub local: u32,
    pub saved: u32,
    pub accepted: u32,
    #[serde(default)]
    pub failing: u32,
    #[serde(default)]
    pub disputed: u32,
    pub failed: u32,
    pub cancelled: u32,
    pub skipped: u32,
    pub unknown: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PlanStatus {
    pub plan: String,
    pub name: String,
    /// Where it was submitted.
    pub submitters: Vec<String>,
    /// Its submission and the latest 32 orders about it, oldest first. With `latest`, also those of its revisions.
    #[serde(default)]
    pub deeds: Vec<crate::Deed>,
    /// Where its results go: its submitters, and any node that took it over. The first leads it.
    #[serde(default)]
    pub homes: Vec<Peer>,
    /// Since the mission's start. For a repeat, or a plan with a `start`, it is when that begins.
    pub submitted_s: f64,
    /// If that is yet to come.
    pub begins_in_s: Option<f64>,
    pub repeat: Option<Repeat>,
    /// If it is a revision, the id of the plan that it corrects.
    #[serde(default)]
    pub revises: Option<String>,
    /// If it is an edition, the id of the plan whose gathers it runs on the inputs that had come.
    #[serde(default)]
    pub edition_of: Option<String>,
    /// It was asked for with `latest`, and revisions have changed which tasks it counts.
    #[serde(default)]
    pub revised: bool,
    pub tasks: u32,
    pub counts: Counts,
    /// Tasks with two results that differ, or one gathered from a short list, in any state.
    pub flagged: u32,
    /// Accepted results that only a faulty node has made and that are not flagged yet, and those built on them.
    #[serde(default)]
    pub in_doubt: u32,
    /// Those of its kinds whose bytes vary.
    #[serde(default)]
    pub varying: Vec<crate::Varying>,
    /// Tasks that are withdrawn, or derived from a result that is.
    pub withdrawn: u32,
    /// Tasks that a revision has replaced or dropped. With `latest` there are none.
    #[serde(default)]
    pub replaced: u32,
    /// Other tasks that are built on a replaced result, at any depth, or are editions of one.
    #[serde(default)]
    pub outdated: u32,
    /// Tasks that have a cancel in force, but are not `cancelled` as they have a result or are skipped.
    #[serde(default)]
    pub marked: u32,
    /// Tasks whose cancel has no effect, because a retry was given that its node had not heard of.
    #[serde(default)]
    pub overridden: u32,
    /// Tasks that were accepted after their deadline. It does not matter when the answering node heard of it.
    #[serde(default)]
    pub late: u32,
    /// Until the earliest deadline of a task that is still on its way. Negative when late.
    pub due_in_s: Option<f64>,
    /// The nodes that vote on its results now.
    pub witnesses: Vec<Peer>,
    /// Who holds the waiting tasks, most first.
    pub holders: Vec<Holding>,
    /// Who has the results of the `local` tasks, most first.
    #[serde(default)]
    pub local_on: Vec<Holding>,
}

/// A plan's place in a standing plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Repeat {
    /// The standing plan's name.
    pub of: String,
    pub number: u32,
    /// The number of the last repeat, if there is one.
    pub last: Option<u32>,
    pub every_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stuck {
    /// Waiting tasks that cannot run until a failed or cancelled one is retried, or lost data is put again.
    pub stuck: u32,
    /// Local results that cannot be accepted until then.
    pub local: u32,
    /// Saved results that cannot be accepted until then.
    pub saved: u32,
    /// The plan at the same moment.
    pub counts: Counts,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Holding {
    pub holder: Peer,
    pub tasks: u32,
    /// It is out of contact with the answering node.
    #[serde(default)]
    pub away: bool,
    /// It is away, but other nodes have brought newer word from it that is under half an hour old.
    #[serde(default)]
    pub relayed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Task {
    pub plan: String,
    pub index: u32,
    pub name: String,
    pub kind: String,
    pub state: TaskState,
    /// It is `accepted` or `failed`. In any other state it may still be accepted with no retry.
    #[serde(default, rename = "final")]
    pub is_final: bool,
    pub priority: u8,
    /// Negative once the deadline has passed.
    pub due_in_s: f64,
    /// Who holds its run token.
    pub holder: Option<Peer>,
    /// The lease ends within this time. Then another node may claim the token.
    pub lease_left_s: Option<f64>,
    /// The run token's place in its merge order: epoch, issuing node and start, handoffs, holder.
    /// Then comes the number of its results that were refused or deleted, if there are any.
    /// It compares lexicographically, and never falls as a node learns more. Empty once accepted.
    #[serde(default)]
    pub revision: Vec<u64>,
    /// It is `waiting`, and runs on the answering node, or for five minutes or more on one in contact.
    #[serde(default)]
    pub running: bool,
    /// Its result is readable on this node.
    pub here: bool,
    /// That result is empty, since it had nothing to do. Null if there is a result, and it is not here.
    #[serde(default)]
    pub empty: Option<bool>,
    pub flagged: bool,
    /// Only a faulty node has made its accepted result, or one that it was built on. A check will bear that out, or it will be flagged.
    #[serde(default)]
    pub in_doubt: bool,
    pub withdrawn: bool,
    /// Its result was not saved, and went with a retired node. It has to run again.
    #[serde(default)]
    pub lost: bool,
    /// A cancel is in force, whatever the state. It will not be run again unless it is retried.
    #[serde(default)]
    pub cancelled: bool,
    /// A cancel has no effect, because a retry was given that its node had not heard of.
    #[serde(default)]
    pub overridden: bool,
    /// A revision has replaced or dropped it. It never runs again, and a result is out of date.
    #[serde(default)]
    pub replaced: bool,
    /// It is not replaced, but is built on a result that is, or is an edition of one.
    #[serde(default)]
    pub outdated: Option<Outdated>,
    /// It can run without some inputs, and so can have editions.
    #[serde(default)]
    pub gather: bool,
    /// Its result is saved, but goes home only when it is asked for.
    #[serde(default)]
    pub on_request: bool,
}

/// Why a result that no revision has replaced is out of date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outdated {
    /// A replaced result on which it is built, at any depth, or of which it is an edition.
    pub input: String,
    /// A planner has named a version on the way, so no revision brings it up to date.
    pub named: bool,
    /// What to say of it after its name. Its wording may change.
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Why {
    pub name: String,
    /// For people. Its wording may change.
    pub sentence: String,
    pub task: Option<Task>,
    pub datasets: Vec<Dataset>,
    /// All outputs of the task with several that has this name, or makes it.
    #[serde(default)]
    pub outputs: Vec<String>,
    /// What revisions have put in its place. There are several if those were made apart.
    #[serde(default)]
    pub successors: Vec<String>,
    /// How many of a waiting task's first 10,000 inputs are not on the answering node.
    #[serde(default)]
    pub lacking: u32,
    /// Twelve of those at most, the furthest from existing first.
    #[serde(default)]
    pub lacks: Vec<Lack>,
    /// A failed or cancelled task, or lost raw data, on which a waiting task depends, however indirectly.
    #[serde(default)]
    pub stuck_behind: Option<String>,
    /// The retired node that had the last known copy.
    #[serde(default)]
    pub lost_with: Option<String>,
    /// It was released, so it may be gone from all nodes.
    #[serde(default)]
    pub released: bool,
    /// If it is an edition, the name of the full result.
    #[serde(default)]
    pub edition_of: Option<String>,
}

/// A run that ended well, and logged something. The end of that is the dataset `log`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GoodRun {
    pub kind: String,
    pub task: String,
    pub node: String,
    pub log: String,
}

/// A run that gave no result. Its log is the dataset `log`, unless there is a `reason`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    pub node: String,
    pub run: String,
    pub log: String,
    /// Why it ended, if the program itself did not fail and so left no log.
    #[serde(default)]
    pub reason: Option<String>,
    /// It costs the task no attempt, because the evidence points to the node or to chance.
    #[serde(default)]
    pub excused: bool,
}
