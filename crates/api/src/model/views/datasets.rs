//! Where a dataset is, what it was made from, and what is wrong with it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Outdated, Peer, State, TaskState};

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
    /// A revision has replaced or dropped it.
    #[serde(default)]
    pub replaced: bool,
    /// It is not replaced, but is built on a result that is, or is an edition of one.
    #[serde(default)]
    pub outdated: Option<Outdated>,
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
    /// Releases cover every copy that the answering node knows of.
    pub released: bool,
    /// It is released, or a release matches its name and the node cannot tell which came first.
    #[serde(default)]
    pub may_be_gone: bool,
    /// Though it may be gone or was lost, a peer is sending it to the answering node.
    #[serde(default)]
    pub still_arriving: bool,
    /// Present for raw data that was put on the answering node, and that two others now keep.
    #[serde(default)]
    pub saved: Option<SavedElsewhere>,
    /// The retired node that had the last known copy.
    #[serde(default)]
    pub lost_with: Option<String>,
    /// These three are the marks of the task that makes it.
    #[serde(default)]
    pub withdrawn: bool,
    #[serde(default)]
    pub replaced: bool,
    #[serde(default)]
    pub outdated: bool,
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
