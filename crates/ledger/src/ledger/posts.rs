//! The few fingerprints of results that must travel, since their bytes no longer can.
//!
//! A node keeps the fingerprints of the accepted results that it deletes to itself. It posts one
//! here only when asked, if another plan makes the name too, or if the run had not been judged when
//! it was released. An output that is never stored is always posted.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::rolls::Fingerprint;
use super::runs::{Lattice, Shared, digest_of};
use super::task::Marks;
use super::{BatchId, Ledger, Shard, ShardKey};
use crate::ids::{Hash, PlanId, RunId, TaskId};
use crate::pack::Lineage;
use crate::time::Millis;

/// What comparing a result takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Print {
    pub bytes: Fingerprint,
    pub inputs: u32,
}

impl Print {
    pub fn of(hash: Hash, made: &Lineage) -> Self {
        Self { bytes: Fingerprint::of(hash), inputs: digest_of(&made.inputs) as u32 }
    }

    pub fn matches(self, other: Self) -> bool {
        self.bytes.matches(other.bytes) && self.inputs == other.inputs
    }

    /// Whether the same inputs gave other bytes.
    pub fn contradicts(self, other: Self) -> bool {
        !self.bytes.matches(other.bytes) && self.inputs == other.inputs
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Post {
    /// Some node has bytes to compare with the accepted result.
    Asked,
    Accepted(Print),
    /// It was neither accepted nor refused when it was released.
    Deleted(RunId, Print),
    /// What such a run read of a task that was not accepted yet.
    Read {
        run: RunId,
        input: TaskId,
        bytes: Fingerprint,
    },
    /// Such a run may have done without the inputs from the `first` position up to the `end`.
    Lacked {
        run: RunId,
        first: u32,
        end: u32,
    },
    /// The [`digest_of_reads`] of such a run from the `first` position up to the `end`, if it read too
    /// many undecided results to post each. Tasks of its own plan make all of these inputs.
    ReadMany {
        run: RunId,
        first: u32,
        end: u32,
        digest: u64,
    },
    /// A run for another output of the task's process gave this, and it was not stored.
    Discarded(Print),
    /// A run gave these bytes, as the lineage of a result that was built on it shows.
    BuiltOn(Fingerprint),
    /// When a faulty node's run ended, for the nodes that do not store its result.
    Made(RunId, Millis),
}

/// `None` if the run did without one of these inputs.
pub fn digest_of_reads(made: &Lineage, positions: Range<u32>) -> Option<u64> {
    let read = made.inputs.get(positions.start as usize..positions.end as usize)?;
    let prints = Vec::from_iter(read.iter().copied().map(Fingerprint::short));
    (!read.contains(&Hash::VOID)).then(|| digest_of(&prints))
}

/// Those of one batch, by their tasks' indices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Posts(pub BTreeSet<(u32, Post)>);

impl Lattice for Posts {
    fn join(&mut self, other: &Self) {
        self.0.extend(&other.0);
    }
}

impl Ledger {
    fn posts_among(&self, plan: PlanId, tasks: Range<u32>) -> impl Iterator<Item = &(u32, Post)> {
        let posts =
            move |(batch, tasks): (_, Range<u32>)| match self.unfolded(ShardKey::Posts(batch))? {
                Shard::Posts(posts) if !tasks.is_empty() => {
                    Some(posts.0.range((tasks.start, Post::Asked)..(tasks.end, Post::Asked)))
                }
                _ => None,
            };
        BatchId::covering(plan, tasks).filter_map(posts).flatten()
    }

    pub fn posts(&self, task: TaskId) -> impl Iterator<Item = Post> {
        self.posts_among(task.plan, task.alone()).map(|&(_, post)| post)
    }

    /// Those of these tasks that have any which bear on comparisons.
    pub fn posted_tasks(&self, plan: PlanId, tasks: Range<u32>) -> BTreeSet<TaskId> {
        let posts = self.posts_among(plan, tasks).filter(|it| !matches!(it.1, Post::Made(..)));
        posts.map(|&(index, _)| TaskId { plan, index }).collect()
    }

    /// The latest, if nodes differ.
    pub fn posted_time(&self, task: TaskId, run: RunId) -> Option<Millis> {
        let time = |post| match post {
            Post::Made(made, at) if made == run => Some(at),
            _ => None,
        };
        self.posts(task).filter_map(time).max()
    }

    pub fn is_print_asked_for(&self, task: TaskId) -> bool {
        self.posts(task).any(|post| post == Post::Asked)
    }

    /// That of the task's accepted result.
    pub fn posted_print(&self, task: TaskId) -> Option<Print> {
        self.posts(task).find_map(|post| match post {
            Post::Asked | Post::Read { .. } | Post::Lacked { .. } | Post::ReadMany { .. } => None,
            Post::Discarded(_) | Post::BuiltOn(_) | Post::Made(..) => None,
            Post::Accepted(print) => Some(print),
            Post::Deleted(run, print) => self.task(task)?.accepts(run).then_some(print),
        })
    }

    pub fn deleted_runs(&self, task: TaskId) -> impl Iterator<Item = (RunId, Print)> {
        self.posts(task).filter_map(|post| match post {
            Post::Deleted(run, print) => Some((run, print)),
            _ => None,
        })
    }

    /// The deleted runs that may have done without this input, and that are or may yet be accepted.
    pub fn deleted_runs_without(&self, task: TaskId, position: u32) -> impl Iterator<Item = RunId> {
        self.posts(task).filter_map(move |post| {
            let Post::Lacked { run, first, end } = post else { return None };
            let cell = self.task(task)?;
            let stands = cell.accepts(run) || !cell.closed && !cell.marked(run, Marks::REFUSED);
            (stands && (first..end).contains(&position)).then_some(run)
        })
    }

    pub fn post(&mut self, posts: impl IntoIterator<Item = (TaskId, Post)>) {
        let mut posts = Vec::from_iter(posts);
        posts.sort_unstable();
        for batch in posts.chunk_by(|a, b| BatchId::of(a.0) == BatchId::of(b.0)) {
            let posts = Posts(batch.iter().map(|&(task, post)| (task.index, post)).collect());
            self.add(ShardKey::Posts(BatchId::of(batch[0].0)), Shard::Posts(Shared::new(posts)));
        }
    }
}
