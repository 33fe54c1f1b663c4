//! What a driver settles before it starts a job's program, and how it reads findings for the node.

use std::collections::BTreeSet;

use crate::ids::TaskId;
use crate::pack::Extent;
use crate::plan::{Gate, Rating};

/// An input from which a field is read.
#[derive(Clone, Debug)]
pub struct Finding {
    pub name: String,
    pub extent: Extent,
    /// The file to read, if the dataset is a folder.
    pub file: Option<String>,
    /// A synthetic kind made it, or it is raw data that one reads. If it has no such field, one is drawn.
    pub is_synthetic: bool,
}

/// Unless the job passes this, no program starts, and each output is [`EMPTY_RESULT`](crate::pack::EMPTY_RESULT).
/// A finding that cannot be understood fails the job.
#[derive(Clone, Debug, Default)]
pub struct Screen {
    /// Its inputs are empty, so it does not pass.
    pub is_empty: bool,
    pub gate: Option<(Finding, Gate)>,
    /// It is only checked, once the gate is open.
    pub rating: Option<(Finding, Rating)>,
    /// What to do if one of the job's `files` is missing, other than fail.
    pub missing: Option<Missing>,
    /// Those of an edition or revision, which its program must not see.
    pub tags: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    /// The job does not pass.
    Empties,
    /// It runs without that input, if any other is left.
    IsLeftOut,
}

/// The node asks for a task's priority.
#[derive(Clone, Debug)]
pub struct Question {
    pub task: TaskId,
    pub finding: Finding,
    pub rating: Rating,
}

impl super::Job {
    /// Gives the job and its inputs the names that the planner wrote.
    pub fn take_off(&mut self, tags: &BTreeSet<String>) {
        for name in self.inputs.iter_mut().map(|(name, _)| name).chain([&mut self.name]) {
            while let Some(at) = name.rfind('@').filter(|&at| tags.contains(&name[at..])) {
                name.truncate(at);
            }
        }
    }

    /// Takes away the inputs at these places.
    pub fn leave_out(&mut self, is_gone: impl Fn(usize, &Extent) -> bool) {
        let mut files = std::mem::take(&mut self.files);
        for (place, input) in std::mem::take(&mut self.inputs).into_iter().enumerate() {
            if !is_gone(place, &input.1) {
                self.files.extend(files.remove(&place).map(|file| (self.inputs.len(), file)));
                self.inputs.push(input);
            }
        }
    }
}
