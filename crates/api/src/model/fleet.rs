use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A node that answers this is ready for data and plans.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    pub api_version: u32,
    /// The program's version.
    pub version: String,
    pub fleet: String,
    pub node: String,
    /// Names this life of the node's process.
    pub start: String,
    /// It has synced with a peer since it started.
    pub caught_up: bool,
}

/// Runs at most `slots` tasks at a time for a while, as when power is low. As it begins, it replaces
/// the one before.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Throttle {
    pub slots: u32,
    /// With 0, it also withdraws the throttles that were set to begin later.
    pub lasting_s: f64,
    /// It begins this long from now.
    #[serde(default)]
    pub after_s: f64,
    /// The default is the node that is asked. Another follows once it hears of it.
    #[serde(default)]
    pub node: Option<String>,
}

/// The answer to a change that has nothing else to report. The change is fsynced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Done {}

/// One version of a kind's program, and what each node that may run it last said of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KindVersion {
    pub kind: String,
    pub version: String,
    /// A plan that is submitted to the answering node gets this version.
    pub latest: bool,
    pub ready: Vec<String>,
    /// These lack the program, or the fleet file that names this version.
    pub lacking: Vec<String>,
    pub unheard: Vec<String>,
    /// Only if checks show that its bytes vary.
    #[serde(default)]
    pub varying: Option<super::Varying>,
}
