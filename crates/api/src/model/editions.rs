//! What a gather gives from the inputs that have come so far.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{TaskState, Withdrawal};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Editions {
    /// The fullest first, and of those the latest.
    pub editions: Vec<Edition>,
    /// Until the plan's next time for one.
    pub next_in_s: Option<f64>,
    /// The dataset to wait for: the full result if there is one, or else the fullest sound edition
    /// that is made or on its way.
    pub best: Option<String>,
    /// The same among those that are on the answering node.
    pub best_here: Option<String>,
    /// The task itself is not to be used, and so neither are its editions.
    pub withdrawn: Option<Withdrawal>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Edition {
    /// Its own dataset: `NAME@TAG`.
    pub name: String,
    pub plan: String,
    pub state: TaskState,
    /// It was withdrawn, or built on a result that was.
    #[serde(default)]
    pub withdrawn: bool,
    /// A revision has replaced its full task, or a result that it was built on.
    #[serde(default)]
    pub outdated: bool,
    /// When its inputs were listed, since the mission's start.
    pub as_of_s: f64,
    /// How many inputs it was built on. One that is an edition itself counts as all of its own.
    pub has: u32,
    /// How many it does without, apart from those that will never exist.
    pub lacking: u32,
    /// The first 1,000 of those.
    pub lacks: Vec<String>,
    /// The same in words.
    pub text: String,
}

impl Editions {
    /// `None` for the full result.
    pub fn named(self, name: &str) -> Option<Edition> {
        self.editions.into_iter().find(|edition| edition.name == name)
    }
}
