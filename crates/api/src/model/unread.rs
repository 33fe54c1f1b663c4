//! What a plan's ranges leave out.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::words;

/// Data that exists and would continue a range of numbers in a plan's inputs, but that no task of any plan reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unread {
    /// How many names of sealed prefixes.
    pub sealed: u64,
    /// How many files of folders.
    pub files: u64,
    /// The first few of each, with files as `FOLDER//PATH`.
    pub examples: Vec<String>,
    /// The folders that are not on this node, so that their files could not be compared.
    pub unchecked: u32,
    /// Those of them that are results on their way here.
    pub coming: u32,
}

impl Unread {
    pub fn count(&self) -> u64 {
        self.sealed + self.files
    }

    /// What to tell a planner, if anything is unread.
    pub fn warning(&self) -> Option<String> {
        let counts = [(self.sealed, "sealed name"), (self.files, "file")];
        let counts =
            counts.into_iter().filter(|it| it.0 > 0).map(|(n, noun)| words::count(n, noun));
        let (counts, examples) = (words::list(counts), words::list(&self.examples));
        (self.count() > 0).then(|| {
            format!(
                "no task reads {counts} outside the plan's ranges, such as {examples}; widen the \
                 ranges and submit the file with `--revises`"
            )
        })
    }

    /// The same, if some folders could not be checked.
    pub fn caveat(&self) -> Option<String> {
        (self.unchecked > 0).then(|| {
            format!(
                "this node lacks {} of the plan, and cannot tell whether its ranges cover all \
                 their files; ask a node that has them",
                words::count(self.unchecked, "input folder")
            )
        })
    }
}
