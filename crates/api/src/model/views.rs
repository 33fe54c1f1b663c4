//! Read-only answers. Each is one node's knowledge, and says how old that is.

mod datasets;
mod nodes;
mod queries;
mod tasks;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::datasets::*;
pub use self::nodes::*;
pub use self::queries::*;
pub use self::tasks::*;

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

impl<T> View<Vec<T>> {
    pub fn into_page(self, next: Option<String>) -> View<Page<T>> {
        View { as_of: self.as_of, answer: Page { rows: self.answer, next } }
    }
}
