//! What a client may ask of each read-only route.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::TaskState;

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
pub struct LatestQuery {
    /// A plan's id or name.
    pub plan: String,
    /// Take the tasks that now stand for the plan's, after all revisions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub latest: bool,
    /// Answer even while the node is catching up.
    #[serde(default)]
    pub stale: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PlansQuery {
    /// Take the tasks that now stand for each plan's, after all revisions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub latest: bool,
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
    /// Take the tasks that now stand for the plan's, after all revisions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub latest: bool,
    /// Only tasks whose names start with this.
    #[serde(default)]
    pub prefix: String,
    /// Only the task of this name.
    pub name: Option<String>,
    /// Only tasks in this state.
    pub state: Option<TaskState>,
    /// Only tasks whose run token this node holds.
    pub holder: Option<String>,
    /// Only tasks whose result this node made, and no other is known to have made too.
    pub ran_on: Option<String>,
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
