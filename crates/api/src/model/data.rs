use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Problem;

/// How safe a dataset is, as far as the answering node knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Fsynced on one node.
    Local,
    /// Fsynced on at least two nodes.
    Saved,
    /// Saved, and final: a majority of its plan's witnesses voted for it. Results only.
    Accepted,
}

impl State {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Local => "local",
            Self::Saved => "saved",
            Self::Accepted => "accepted",
        }
    }
}

/// A raw dataset that is about to be stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewDataset {
    pub name: String,
    /// From 0 to 9, 9 first. The default is 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub priority: Option<u8>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub attributes: BTreeMap<String, String>,
}

impl NewDataset {
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), priority: None, attributes: BTreeMap::new() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PutQuery {
    pub name: String,
    /// From 0 to 9, 9 first. The default is 5.
    pub priority: Option<u8>,
    /// A JSON object of strings.
    pub attributes: Option<String>,
    /// The body is a tree of files, as a tar archive of files and folders in sorted order.
    #[serde(default)]
    pub tree: bool,
}

/// A dataset that is now fsynced on the answering node. That alone is not saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stored {
    pub name: String,
    /// BLAKE3, in hex.
    pub hash: String,
    pub size: u64,
}

/// What became of one item of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PutOutcome {
    Stored(Stored),
    Refused(Problem),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct GetQuery {
    pub name: String,
    /// Chooses among the bytes that the name is bound to, such as a refused result.
    pub hash: Option<String>,
    /// Read this node's run even if a second has yet to confirm it, or if another was accepted and
    /// the two have yet to be compared.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub provisional: bool,
    /// Read it even if it is withdrawn.
    #[serde(default)]
    pub withdrawn: bool,
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

impl GetQuery {
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), ..Self::default() }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadRequest {
    pub names: Vec<String>,
    /// Read this node's runs even if a second has yet to confirm them, or if another was accepted and
    /// the two have yet to be compared.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub provisional: bool,
    /// Read them even if they are withdrawn.
    #[serde(default)]
    pub withdrawn: bool,
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

/// Describes the bytes that a read returns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Content {
    pub hash: String,
    pub size: u64,
    /// The bytes are a tree of files, as a tar archive.
    pub tree: bool,
    pub state: State,
    /// Its task had nothing to do, as when its gate was closed. The bytes are only a marker.
    #[serde(default)]
    pub empty: bool,
    /// A result that is not yet accepted, and so may still be refused.
    pub provisional: bool,
    pub withdrawn: bool,
    /// Other bytes are known for the name, or it was gathered without an input that exists.
    #[serde(default)]
    pub flagged: bool,
    /// A result with this name was accepted elsewhere, and may prove to differ from this one.
    #[serde(default)]
    pub uncompared: bool,
    /// Only a faulty node has made it, or what it was built on. A check will bear that out, or it will be flagged.
    #[serde(default)]
    pub in_doubt: bool,
    /// A revision has replaced or dropped it, or revisions that were made apart both claim its place.
    #[serde(default)]
    pub revised: bool,
    /// It is built on a result that a revision has replaced, at any depth, or is an edition of one.
    #[serde(default)]
    pub outdated: bool,
}

/// What became of one name of a batch read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReadOutcome {
    Read(Content),
    Refused(Problem),
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Names {
    pub names: Vec<String>,
    /// From 0 to 9, with 9 first on every link.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub priority: Option<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Pin {
    pub names: Vec<String>,
    /// The node that should keep them. The default is the one that is asked.
    #[serde(default)]
    pub node: Option<String>,
    /// `false` takes away the pins that the node which is asked has heard of.
    pub keep: bool,
}

/// A pin or unpin that is now fsynced on the answering node, and spreads from there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Pinned {
    /// How many names it pinned or unpinned, as far as this node knows.
    pub changed: u32,
    /// How many were so already. An unpin does not end a pin of them that has yet to come here.
    pub unchanged: u32,
    /// How many more names of an unpin have never had a pin, as far as this node knows.
    pub unknown: u32,
    /// How many names of a pin a release matches, so that their data may be gone.
    pub released: u32,
    /// How many names of a pin a revision has replaced. The pin keeps the replaced result, and not the latest.
    pub revised: u32,
}
