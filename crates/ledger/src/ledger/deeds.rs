//! Who submitted a plan, and who gave orders about it. It is for people, apart from the dates by which
//! repeats choose among redos.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::runs::Lattice;
use super::{Ledger, Shard, ShardKey};
use crate::ids::{NodeId, PlanId};
use crate::time::Millis;

pub const MAX_AUTHOR_BYTES: usize = 64;
/// They travel as one message, so only the latest are kept, with the first submission and the first run.
const MOST_DEEDS: usize = 32;
/// Tasks in more runs than this are recorded by their first and last.
const MOST_RUNS: usize = 8;

/// What a planner asks of tasks that have been submitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    Cancel,
    /// Undoes a cancel, and gives failed tasks a fresh set of attempts.
    Retry,
    Priority(u8),
    /// Counted from the plan's submission.
    Deadline(Millis),
    Withdraw {
        reason: String,
        successor: Option<String>,
    },
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deeds(pub BTreeSet<Deed>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Deed {
    /// In mission time.
    pub at: Millis,
    pub node: NodeId,
    /// As the client gave it. It may be empty.
    pub author: String,
    pub act: Act,
    pub count: u32,
    /// How many of those tasks it left as they were, as far as its node knew.
    pub unchanged: u32,
    /// The start and end of runs that have all its tasks.
    pub runs: Vec<[u32; 2]>,
    /// The first and last, if it is about the repeats of a standing plan.
    pub repeats: Option<[u32; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Act {
    Submit,
    Cancel,
    Retry,
    Priority(u8),
    Deadline(Millis),
    Withdraw,
    TakeOver,
    /// A witness has voted for the first result of a repeat, or of a revision's copy of its task.
    Ran,
}

impl Act {
    pub fn of(order: &Order) -> Self {
        match *order {
            Order::Cancel => Self::Cancel,
            Order::Retry => Self::Retry,
            Order::Priority(priority) => Self::Priority(priority),
            Order::Deadline(deadline) => Self::Deadline(deadline),
            Order::Withdraw { .. } => Self::Withdraw,
        }
    }
}

impl Deed {
    /// `tasks` must be sorted. The node that [notes](crate::Node::note_deed) it adds when and where.
    pub fn new(author: &str, act: Act, tasks: &[Range<u32>]) -> Self {
        let runs = match tasks {
            [first, .., last] if tasks.len() > MOST_RUNS => vec![[first.start, last.end]],
            _ => tasks.iter().map(|run| [run.start, run.end]).collect(),
        };
        let count = tasks.iter().map(|run| run.len() as u32).sum();
        Self {
            at: 0,
            node: NodeId(0),
            author: author.into(),
            act,
            count,
            unchanged: 0,
            runs,
            repeats: None,
        }
    }

    pub fn may_be_about(&self, task: u32) -> bool {
        self.runs.iter().any(|&[start, end]| (start..end).contains(&task))
    }

    /// Whether it is about every task in its runs.
    pub fn is_exact(&self) -> bool {
        self.runs.iter().map(|&[start, end]| (start..end).len()).sum::<usize>()
            == self.count as usize
    }
}

impl Deeds {
    pub fn is_within_limits(&self) -> bool {
        let fits = |it: &Deed| it.author.len() <= MAX_AUTHOR_BYTES && it.runs.len() <= MOST_RUNS;
        self.0.len() <= MOST_DEEDS + 2 && self.0.iter().all(fits)
    }
}

impl Lattice for Deeds {
    fn join(&mut self, other: &Self) {
        self.0.extend(other.0.iter().cloned());
        let firsts =
            [Act::Submit, Act::Ran].map(|act| self.0.iter().find(|it| it.act == act).cloned());
        while self.0.len() > MOST_DEEDS {
            self.0.pop_first();
        }
        self.0.extend(firsts.into_iter().flatten());
    }
}

impl Ledger {
    pub fn deeds(&self, plan: PlanId) -> impl Iterator<Item = &Deed> {
        let deeds = match self.unfolded(ShardKey::Deeds(plan)) {
            Some(Shard::Deeds(deeds)) => Some(&deeds.0),
            _ => None,
        };
        deeds.into_iter().flatten()
    }
}

#[test]
fn the_latest_and_the_submission_are_kept_in_whatever_order_they_come() {
    let deed =
        |at| Deed { at, ..Deed::new("a", if at % 7 == 3 { Act::Submit } else { Act::Retry }, &[]) };
    for stride in [1, 37, 99] {
        let mut deeds = Deeds::default();
        for k in 0..100 {
            deeds.join(&Deeds([deed(k * stride % 100)].into()));
        }
        assert!(deeds.0.iter().map(|deed| deed.at).eq([3].into_iter().chain(68..100)));
    }
}
