//! Corrections of a plan, which run only what they change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Stuck, Submitted, Task};

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReviseQuery {
    /// The id or name of the plan, or of one of its revisions.
    pub plan: String,
    /// The name of the corrected file.
    pub file: String,
}

/// What a corrected file comes to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Revised {
    /// The plan of the tasks that run. Absent for a dry run, or if there are none.
    pub revision: Option<Submitted>,
    /// In the file, and in the plans that follow it.
    pub kept: u32,
    pub to_run: u32,
    /// Tasks that the file no longer has. They are cancelled.
    pub dropped: u32,
    /// The other plans that have tasks among those to run.
    pub followers: Vec<Follower>,
    pub warnings: Vec<String>,
    /// The counts in words.
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Follower {
    pub name: String,
    pub tasks: u32,
}

/// A plan as it stands after all revisions, its own and those of the plans that it reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Revisions {
    /// The plan itself, and the revisions that have any of those tasks.
    pub parts: Vec<Part>,
    /// Every revision of the plan, with the tasks that it took from the file, whether or not they still stand.
    #[serde(default)]
    pub history: Vec<Part>,
    pub tasks: u32,
    /// Of those tasks, as in a plan's status.
    #[serde(default)]
    pub withdrawn: u32,
    #[serde(default)]
    pub outdated: u32,
    pub progress: Stuck,
}

/// Some tasks of a plan or a revision.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Part {
    pub plan: String,
    pub name: String,
    /// What its tasks' names have after those in the planner's file. Empty unless it is a revision.
    pub tag: String,
    /// By index: from the first of each pair up to, but not including, the second.
    pub ranges: Vec<[u32; 2]>,
    /// By plan, the ranges of the tasks that a revision replaces or drops.
    #[serde(default)]
    pub replaces: BTreeMap<String, Vec<[u32; 2]>>,
}

impl Revisions {
    /// Of the revisions that are in force.
    pub fn names(&self) -> Vec<&str> {
        self.parts.iter().filter(|part| !part.tag.is_empty()).map(|part| &*part.name).collect()
    }
}

impl Part {
    pub fn has(&self, task: &Task) -> bool {
        self.has_index(task.index)
    }

    pub fn has_index(&self, index: u32) -> bool {
        let next = self.ranges.partition_point(|&[_, end]| end <= index);
        self.ranges.get(next).is_some_and(|&[start, _]| start <= index)
    }

    /// The tasks of the other's plan that this revision replaces or drops.
    pub fn replaced_of(&self, other: &Self) -> Option<Self> {
        Some(Self { ranges: self.replaces.get(&other.plan)?.clone(), ..other.clone() })
    }
}
