//! What datasets take on the answering node. Bytes that lie in two packs count twice.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UsageQuery {
    /// Only datasets whose names start with this.
    #[serde(default)]
    pub prefix: String,
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    pub datasets: u64,
    pub bytes: u64,
    /// The folders next below the prefix, largest first, and 10,000 at most.
    pub folders: Vec<FolderUsage>,
    /// What is released and held by nothing, on the whole node. It counts as free room, and is deleted
    /// when that is needed, or once every node has confirmed twice that it has no use for it.
    #[serde(default)]
    pub reclaimable_bytes: u64,
    /// The nodes that have yet to confirm that.
    #[serde(default)]
    pub awaited: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FolderUsage {
    /// It ends in `/`.
    pub prefix: String,
    pub datasets: u64,
    pub bytes: u64,
}

/// What a release would cover on the answering node. Other nodes may have more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReleasePreview {
    pub datasets: u64,
    pub bytes: u64,
    /// The first ten names.
    pub examples: Vec<String>,
    /// The unfinished plans that read some of it. A copy stays for as long as a task needs it.
    pub read_by: Vec<String>,
}
