use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why a call, or one item of a batch, was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    pub code: Code,
    /// Names the item and the cause.
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request is malformed, or names a node or kind that the fleet lacks.
    Invalid,
    /// The credential is missing or wrong.
    Unauthorized,
    /// The credential is read-only.
    Forbidden,
    /// This node knows nothing by that name.
    Unknown,
    /// The dataset is not on this node. Fetch it first.
    NotHere,
    /// The name is bound to other bytes.
    NameTaken,
    /// The name stands for several things, and none is final. Or it rests on a seal's short list.
    Ambiguous,
    /// The result, or one that it was built on, is withdrawn.
    Withdrawn,
    /// The request is past a limit.
    TooLarge,
    /// The node has no room.
    Full,
    /// The node has not synced with a peer since it started, so its disk could be old.
    CatchingUp,
    /// The node may have lost some of the names that a seal must list, and waits to hear from its peers.
    Incomplete,
    /// The stored bytes do not match their hash. The node is repairing them.
    Damaged,
    /// The node is stopping, or its disk failed. A change may or may not have been stored.
    Unavailable,
}

impl Problem {
    pub fn new(code: Code, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }
}

impl Code {
    pub fn http_status(self) -> u16 {
        match self {
            Self::Invalid => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::Unknown | Self::NotHere => 404,
            Self::NameTaken | Self::Ambiguous => 409,
            Self::Withdrawn => 410,
            Self::TooLarge => 413,
            Self::Damaged => 500,
            Self::CatchingUp | Self::Incomplete | Self::Unavailable => 503,
            Self::Full => 507,
        }
    }
}
