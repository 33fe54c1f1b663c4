//! What repeated runs have shown of nodes and kinds, and an operator's word on a node.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// It holds on each node that has heard of it, until a later one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetTrust {
    pub node: String,
    pub trust: Ruling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Ruling {
    /// Checks decide. Giving this forgets those so far, and ends all doubt of the node's results.
    ByChecks,
    /// The same, but no check can make it faulty.
    Always,
    /// It is faulty from now on, whatever checks show.
    Never,
}

/// Of a node that is faulty, or on which an operator has ruled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Trust {
    /// It is taken to compute wrongly, so it gets only work that no other node can do.
    pub faulty: bool,
    pub ruling: Ruling,
    /// Its accepted results that have been neither made again nor flagged. The count is up to half an hour old.
    pub in_doubt: u64,
    /// For people. Its wording may change.
    pub text: String,
}

/// A kind that gives other bytes for the same inputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Varying {
    /// `name`, or `name@version`.
    pub kind: String,
    /// Its bytes differ only between processors.
    pub by_processor: bool,
    /// A task, with the file and offset at which two of its runs differed, if a node had both.
    pub difference: Option<String>,
    /// For people. Its wording may change.
    pub text: String,
}
