//! Read-only answers. Each is one node's knowledge, and says how old that is.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Lack, State};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct View<T> {
    pub as_of: AsOf,
    pub answer: T,
}

/// Whose knowledge an answer is, and how old.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AsOf {
    pub node: String,
    /// Since the mission's start, by the node's wall clock.
    pub mission_s: f64,
    /// `false`: it has not synced since it started, so its disk could be old.
    pub caught_up: bool,
    /// How many nodes it is in contact with now.
    pub links: u32,
    /// How many nodes it exchanges letters with.
    #[serde(default)]
    pub correspondents: u32,
    /// How long ago it last heard from any other node, if it has.
    pub heard_s: Option<f64>,
    /// Set if it has lately had no room for a result or an input that it waits for.
    pub disk_full: Option<DiskFull>,
}

/// At full scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskFull {
    /// The size of what it last turned away.
    pub needed_bytes: u64,
    /// The most that it could make free for that.
    pub free_bytes: u64,
}

/// A node, and the age of the newest word from it, direct or carried.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Peer {
    pub node: String,
    pub heard_s: Option<f64>,
    /// An operator has given up on it.
    #[serde(default)]
    pub retired: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub rows: Vec<T>,
    /// Pass it as `after` for more. A page can be short, or empty, and still have a next.
    pub next: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ViewQuery {
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct NameQuery {
    pub name: String,
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LineageQuery {
    pub name: String,
    /// Answer, without hashes, for a result that is only on other nodes too.
    #[serde(default)]
    pub elsewhere: bool,
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PlanQuery {
    /// A plan's id or name.
    pub plan: String,
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TasksQuery {
    /// A plan's id or name.
    pub plan: String,
    /// Only tasks whose names start with this.
    #[serde(default)]
    pub prefix: String,
    /// Only the task of this name.
    pub name: Option<String>,
    /// Only tasks in this state.
    pub state: Option<TaskState>,
    /// Only tasks whose run token this node holds.
    pub holder: Option<String>,
    /// Only the waiting tasks that depend on a failed or cancelled one of the plan, or only the others.
    pub stuck: Option<bool>,
    /// Only tasks for which this order has something to do.
    #[param(inline)]
    pub open_to: Option<Switch>,
    /// `next` of the page before.
    pub after: Option<String>,
    /// At most this many rows. The default is 1,000.
    pub limit: Option<usize>,
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

/// An order that stops tasks, or sets them going.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Switch {
    /// It is for tasks that are not accepted, and have no cancel in force.
    Cancel,
    /// It is for tasks that have one in any state, or are failing, disputed or failed.
    Retry,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DatasetsQuery {
    /// Only datasets whose names start with this.
    #[serde(default)]
    pub prefix: String,
    /// A JSON object of strings: only datasets that have all these attributes.
    pub attributes: Option<String>,
    /// Only datasets whose `made_s` is this or later.
    pub since_s: Option<f64>,
    /// Only datasets whose `made_s` is earlier than this.
    pub before_s: Option<f64>,
    /// Only datasets that are not known to be on two nodes.
    #[serde(default)]
    pub unsaved: bool,
    /// `next` of the page before.
    pub after: Option<String>,
    /// At most this many rows. The default is 1,000.
    pub limit: Option<usize>,
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FlagsQuery {
    /// `next` of the page before.
    pub after: Option<String>,
    /// At most this many rows. The default is 1,000.
    pub limit: Option<usize>,
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Lookup {
    pub names: Vec<String>,
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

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
    /// Its submission and the latest 32 orders about it, oldest first.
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
    pub tasks: u32,
    pub counts: Counts,
    /// Tasks with two results that differ, or one gathered from a short list, in any state.
    pub flagged: u32,
    /// Tasks that were withdrawn themselves, leaving out what was built on them.
    pub withdrawn: u32,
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
    /// It compares lexicographically, and never falls as a node learns more. Empty once accepted.
    #[serde(default)]
    pub revision: Vec<u64>,
    /// It is `waiting`, and runs on the answering node, or for five minutes or more on one in contact.
    #[serde(default)]
    pub running: bool,
    /// Its result is readable on this node.
    pub here: bool,
    /// That result is empty, since it had nothing to do.
    #[serde(default)]
    pub empty: bool,
    pub flagged: bool,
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
    /// It can run without some inputs, and so can have editions.
    #[serde(default)]
    pub gather: bool,
    /// Its result is saved, but goes home only when it is asked for.
    #[serde(default)]
    pub on_request: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    Raw,
    Result,
    Log,
}

/// Bytes on the answering node that a name is bound to. A flagged name can have several.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Dataset {
    pub name: String,
    pub hash: String,
    pub size: u64,
    pub tree: bool,
    /// Its task had nothing to do, as when its gate was closed. The bytes are only a marker.
    #[serde(default)]
    pub empty: bool,
    pub origin: Origin,
    /// When it was put or its run ended, in whole seconds since the mission's start by that node's
    /// wall clock. Absent if the clock had lost its time, or if a release up to 0.4.0 stored it.
    #[serde(default)]
    pub made_s: Option<f64>,
    /// The ids of the plans whose tasks made the copies on the answering node.
    #[serde(default)]
    pub plans: BTreeSet<String>,
    pub state: State,
    /// The nodes, two at most, whose duty it is to keep its first pack. Others may have it in
    /// their caches.
    pub keepers: Vec<Peer>,
    /// Each pack on the answering node that has these bytes, the one that gives `state` first. There
    /// are several if they were put twice, or made by two runs.
    #[serde(default)]
    pub packs: Vec<Pack>,
    pub priority: u8,
    pub attributes: BTreeMap<String, String>,
    pub flagged: bool,
    /// It can never be accepted, and is kept for inspection only.
    pub refused: bool,
    pub withdrawn: Option<Withdrawal>,
}

/// Datasets are kept, moved and deleted in packs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Pack {
    /// Opaque, and the same on every node.
    pub pack: String,
    pub state: State,
    /// The fleet is deleting it. That overrides all else, and its tokens' numbers fall to 0.
    pub released: bool,
    /// The highest two that the node knows, highest first: by number, then by the keeper's place
    /// in the fleet's file, then retracted before not.
    pub tokens: Vec<CopyToken>,
    /// Those of their holders that still have it.
    #[serde(default)]
    pub keepers: Vec<Peer>,
}

/// A node's duty to keep a pack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CopyToken {
    pub keeper: Peer,
    pub number: u32,
    /// The node found that it lacks the bytes.
    pub retracted: bool,
}

/// What the answering node knows of a name that it has no bytes for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Elsewhere {
    /// The state of the task that makes it. Absent for raw data.
    pub state: Option<TaskState>,
    /// The node that made the result, or at which a plan expects the raw data to appear.
    pub source: Option<Peer>,
    /// The nodes to which the result is sent.
    pub destinations: Vec<Peer>,
    /// It may be gone from all nodes.
    pub released: bool,
    /// Present for raw data that was put on the answering node, and that two others now keep.
    #[serde(default)]
    pub saved: Option<SavedElsewhere>,
    /// The retired node that had the last known copy.
    #[serde(default)]
    pub lost_with: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SavedElsewhere {
    /// The first digits of its hash.
    pub hash: String,
    pub keepers: Vec<Peer>,
}

/// All the bytes on the answering node that a name is bound to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Binding {
    pub name: String,
    pub datasets: Vec<Dataset>,
    /// Present if there are no `datasets`, and a plan or a release mentions the name, or it has left
    /// this node and is known to be saved or lost.
    pub elsewhere: Option<Elsewhere>,
}

impl Binding {
    /// Whether the bytes with this hash are saved under the name, on this node or on others.
    pub fn is_saved(&self, hash: &str) -> bool {
        let mut left = self.elsewhere.iter().flat_map(|elsewhere| &elsewhere.saved);
        self.datasets.iter().any(|it| it.hash == hash && it.state >= State::Saved)
            || left.any(|it| hash.starts_with(&it.hash))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Withdrawal {
    /// The result that was withdrawn: this one, or one that it was built on.
    pub result: String,
    pub reason: String,
    pub successor: Option<String>,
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
}

/// Which program, node and inputs made a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Lineage {
    /// Absent only with `elsewhere=true`, for a result that is not on the answering node.
    pub dataset: Option<Dataset>,
    pub state: State,
    pub plan: String,
    pub kind: String,
    pub kind_version: String,
    pub args: Vec<String>,
    pub node: String,
    pub run: String,
    pub inputs: Vec<Input>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Input {
    pub name: String,
    /// Absent when `dataset` is, since hashes travel with the result.
    pub hash: Option<String>,
}

/// A name for which different bytes were found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Flag {
    pub name: String,
    /// Absent when no known task has that name.
    pub plan: Option<String>,
    pub sides: Vec<Side>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Side {
    /// Who ran the task, or took the raw data.
    pub node: String,
    /// Absent for raw data. Plans that were submitted out of each other's reach can share a name.
    pub plan: Option<String>,
    pub run: Option<String>,
    /// Absent until these bytes reach the answering node.
    pub hash: Option<String>,
    pub state: State,
    /// It can never be accepted.
    pub refused: bool,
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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub node: String,
    /// `rover`, `lander` or `archive`.
    pub role: String,
    /// The answering node is in contact with it now.
    pub linked: bool,
    /// An operator has given up on it.
    pub retired: bool,
    /// How many packs went with it, if it is retired.
    #[serde(default)]
    pub lost_packs: u32,
    /// The age of the newest word from it.
    pub heard_s: Option<f64>,
    /// Fewer than it has, while it is throttled.
    pub slots: u32,
    /// Only while it is out of contact and asleep by its `awake` hours.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wakes_in_s: Option<f64>,
    /// The slot time that it may spend in a sol, if it has `slot_hours`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub budget_s: Option<f64>,
    /// What is left of that. Only for the answering node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub budget_left_s: Option<f64>,
    /// Tasks that it last said it has yet to run.
    pub queue: Option<u32>,
    pub storage_bytes: u64,
    /// What it last said that its datasets take, less the released ones that are reclaimable.
    pub used_bytes: Option<u64>,
    /// What its records and all else take. They count toward `storage_bytes` too.
    #[serde(default)]
    pub record_bytes: Option<u64>,
    /// How long until it must refuse raw data. Only a rover whose backlog has grown for days has one.
    #[serde(default)]
    pub runway_s: Option<f64>,
    /// Its runway is so short that it leaves tasks below priority 9 to other nodes.
    #[serde(default)]
    pub short_of_links: bool,
    /// The age of `slots`, `queue` and those four. A node tells its neighbours at each
    /// contact, and the rest of the fleet every three hours.
    pub reported_s: Option<f64>,
    /// The kinds whose tasks it fails though other nodes finish them. It tries one now and then.
    #[serde(default)]
    pub failing: Vec<String>,
    /// The kinds whose program it lacks, so that it leaves their tasks to others.
    #[serde(default)]
    pub lacking: Vec<String>,
    /// Only for a node with which the answering node exchanges letters.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub letters: Option<Letters>,
    /// Only for the answering node, if it has refused any since it started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refused_letters: Option<RefusedLetters>,
}

/// The letters between the answering node and another, since it started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Letters {
    /// `folder`, `bundles`, `datagrams` or `radio`.
    pub carrier: String,
    /// The carrier works, and a pass is under way.
    pub open: bool,
    pub sent: u64,
    pub received: u64,
    /// How long ago the last new one came. It may have been written long before.
    pub arrived_s: Option<f64>,
    /// What the other node has been sent, and has yet to confirm.
    pub unconfirmed_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RefusedLetters {
    pub count: u64,
    pub last_cause: String,
}

/// A node that the answering node has been in contact with since it started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Contact {
    pub peer: String,
    /// How many times.
    pub contacts: u32,
    /// How long ago the last contact ended. Absent while it lasts.
    pub ended_s: Option<f64>,
}

/// Data of which only one copy is known, or none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Unsaved {
    /// How much of it is on the answering node.
    pub datasets: u64,
    pub bytes: u64,
    /// Every node that is known to have some, most first. Their sizes are not known from afar.
    pub keepers: Vec<SoleKeeper>,
    /// The nodes out of contact that keep one of a pack's two copies, longest silent first. If one has
    /// been lost, so many packs have a single copy.
    #[serde(default)]
    pub away: Vec<SoleKeeper>,
    /// The retired nodes that had the last known copy of some packs, most first.
    #[serde(default)]
    pub lost: Vec<SoleKeeper>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SoleKeeper {
    pub keeper: Peer,
    pub packs: u32,
}

impl<T> View<Vec<T>> {
    pub fn into_page(self, next: Option<String>) -> View<Page<T>> {
        View { as_of: self.as_of, answer: Page { rows: self.answer, next } }
    }
}
