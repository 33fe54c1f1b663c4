//! What is declared for the whole fleet. Each answer means that the declaration is fsynced on the
//! answering node, and spreads from there.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Stored;

/// Datasets that the fleet may delete. Data that the node has not yet heard of is left alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Release {
    #[serde(default)]
    pub names: Vec<String>,
    /// Every name that starts with one of these.
    #[serde(default)]
    pub prefixes: Vec<String>,
}

/// What a release did on the answering node. Other nodes may have more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Released {
    /// The stored copies that match.
    pub datasets: u64,
    /// How many of them it deleted at once.
    pub deleted: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    /// It ends in `/`.
    pub prefix: String,
    /// Seal it even if this node has never had anything under it.
    #[serde(default)]
    pub empty: bool,
    /// Seal it even if this node's disk may have lost some of the names.
    #[serde(default)]
    pub partial: bool,
    /// How many datasets were put under it on this node. The seal is refused unless the node knows
    /// of just so many, and then waits for no other node. It cannot go with `partial`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub count: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sealed {
    /// How many names are under the prefix.
    pub datasets: u32,
    /// The raw dataset that lists them, one a line.
    pub list: Stored,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PublishQuery {
    /// The name of the forecast's file, which errors cite.
    pub file: String,
    /// A JSON object from the trace's labels or numbers to the names of nodes, where they differ.
    pub ids: Option<String>,
}

/// The forecast that a node uses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Forecast {
    pub contacts: u32,
    /// When its last contact ends, since the mission's start.
    pub until_s: f64,
    /// Higher for each publication. `None` for the forecast that the node's settings name.
    pub revision: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Published {
    pub forecast: Forecast,
    /// Rows of the file that gave no contact.
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Retire {
    pub node: String,
    /// Retire it even if the answering node is in contact with it.
    #[serde(default)]
    pub linked: bool,
    /// Also vouch that its disk is gone, which lets the two that are left of three witnesses go on
    /// after a restart. If that is untrue, one lost disk can undo an acceptance.
    #[serde(default)]
    pub destroyed: bool,
}
