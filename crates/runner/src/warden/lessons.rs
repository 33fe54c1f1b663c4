//! What the earlier tries of a task ask of the next. A checkpoint keeps them, so they outlast a shutdown.

use serde::{Deserialize, Serialize};

use super::joins::Joins;
use super::places::Survey;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lessons {
    pub habits: Habits,
    pub survey: Survey,
    /// Whether this run has made a try.
    #[serde(skip)]
    pub are_own: bool,
}

/// How the program must be started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Habits {
    pub joins: Joins,
    /// The bounds of its heaps are out of reach, so that only its memory limit can end it.
    pub fills_heap: bool,
    /// It has Node.js deny itself files, and so the hook that tells of a full heap.
    pub shuns_hook: bool,
}
