//! This node's streaks of failed runs, which make it rest from a kind.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::fleet::Fleet;
use crate::ids::{RunId, TaskId};
use crate::ledger::values::{Appetite, Trouble};
use crate::plan::Block;
use crate::time::{HOUR, Millis, SECOND};

/// A node with a long streak waits for a task's runtime before it tries the kind again, but at least
/// this long, and twice as long each time.
const SHORTEST_REST: Millis = 10 * SECOND;
const LONGEST_REST: Millis = 2 * HOUR;

/// This node's failed runs that it may yet excuse.
#[derive(Debug, Default)]
pub struct Failures {
    /// By kind.
    pub streaks: BTreeMap<String, Streak>,
    /// The tasks whose runs it had no room for, with the bytes that each needed.
    pub cramped: BTreeMap<TaskId, u64>,
}

/// The failures of one kind since this node last finished a task of it.
#[derive(Debug, Default)]
pub struct Streak {
    length: u8,
    runs: BTreeMap<TaskId, RunId>,
    /// Another node has finished one of them.
    to_blame: bool,
    pub appetite: Appetite,
    /// When it takes probes again, and how often it has done so.
    pub resting_until: Option<Millis>,
    pub rests: u32,
}

impl Streak {
    fn rest(&mut self, appetite: Appetite, block: &Block, now: Millis) {
        if appetite > self.appetite {
            let rest = block.runtime.clamp(SHORTEST_REST, LONGEST_REST) << self.rests.min(16);
            (self.appetite, self.resting_until) = (appetite, Some(now + rest.min(LONGEST_REST)));
        }
    }
}

pub type Excused = Vec<(TaskId, RunId)>;

impl Failures {
    pub fn is_resting(&self, kind: &str) -> bool {
        self.appetite(kind) == Appetite::Nothing
    }

    pub fn appetite(&self, kind: &str) -> Appetite {
        self.streaks.get(kind).map_or(Appetite::Probes, |streak| streak.appetite)
    }

    /// Gives the streak's tasks if this failure has made it long.
    pub fn add(
        &mut self,
        (kind, block): (&str, &Block),
        (task, run): (TaskId, RunId),
        appetite: Appetite,
        now: Millis,
    ) -> Vec<TaskId> {
        let streak = self.streaks.entry(kind.into()).or_default();
        // One task that fails again and again says nothing of the node.
        let is_another = streak.runs.insert(task, run).is_none();
        let is_news = is_another && streak.length + 1 == Trouble::STREAK;
        streak.length = (streak.length + u8::from(is_another)).min(Trouble::STREAK);
        if streak.length == Trouble::STREAK {
            streak.rest(appetite, block, now);
        }
        streak.runs.keys().copied().take_while(|_| is_news).collect()
    }

    /// Ends a streak. A node that was to blame for its start was to blame for the rest too.
    pub fn recover(&mut self, kind: &str) -> Option<Excused> {
        let streak = self.streaks.remove(kind)?;
        Some(streak.runs.into_iter().filter(|_| streak.to_blame).collect())
    }

    /// One of these tasks that is part of a long streak, and that another node has finished.
    pub fn evidence(
        &self,
        tasks: Range<TaskId>,
        finished: impl Fn(TaskId) -> bool,
    ) -> Option<TaskId> {
        let long = self.streaks.values().filter(|streak| streak.length >= Trouble::STREAK);
        long.flat_map(|streak| streak.runs.range(tasks.clone()))
            .map(|(&t, _)| t)
            .find(|&t| finished(t))
    }

    pub fn take_blame(&mut self, kind: &str, block: &Block, now: Millis) -> Excused {
        let streak = self.streaks.entry(kind.into()).or_default();
        streak.to_blame = true;
        streak.rest(Appetite::Nothing, block, now);
        std::mem::take(&mut streak.runs).into_iter().collect()
    }

    pub fn troubles(&self, fleet: &Fleet) -> Vec<Trouble> {
        let trouble = |(kind, streak): (&String, &Streak)| Trouble {
            kind: kind.clone(),
            streak: streak.length,
            to_blame: streak.to_blame,
            appetite: streak.appetite,
        };
        let absent = fleet.kinds.iter().filter(|(_, kind)| kind.absent);
        let lacks = absent.map(|(name, _)| Trouble::lack_of_program(name.clone()));
        let all = self.streaks.iter().map(trouble).chain(lacks);
        BTreeMap::from_iter(all.map(|it| (it.kind.clone(), it))).into_values().collect()
    }
}
