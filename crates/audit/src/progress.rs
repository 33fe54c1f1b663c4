//! How far each task got and when, and what the slots were spent on.

use corvid_core::fleet::Fleet;
use corvid_core::ids::NodeId;
use corvid_core::plan::Block;
use corvid_core::time::{MINUTE, Millis};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::evidence::Run;
use crate::report::Cause;
use crate::tasks::{PerTask, Task, Tasks};

/// The grain of each node's record of slot use.
const PERIOD: Millis = 10 * MINUTE;

#[derive(Clone, Debug, Default)]
pub struct Journey {
    pub runs: SmallVec<[Attempt; 1]>,
    /// When a result first lay on the disk of the home at which the plan is counted.
    pub home_at: Option<Millis>,
    /// When that home first said that it was accepted and readable.
    pub final_at: Option<Millis>,
    /// When any home of the plan first said so.
    pub announced_at: Option<Millis>,
    /// Its `final_at` at a home that was destroyed after the plan had finished there.
    pub finished_at: Option<Millis>,
    /// How it stood when a home at which it was counted was destroyed.
    pub at_lost_home: Option<Cause>,
    /// When any node first accepted a result.
    pub accepted_at: Option<Millis>,
    /// Its result is sent on request, so it is done once it is accepted.
    pub stays: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub node: NodeId,
    pub began: Millis,
    pub ended: Millis,
    pub gave_output: bool,
}

#[derive(Debug)]
pub struct Progress {
    pub journeys: PerTask<Journey>,
    /// When an output first was readable on a `deliver` node.
    pub delivered: FxHashMap<(Task, NodeId), Millis>,
    /// The slot time that went into checks.
    pub checking: Millis,
    /// For each node, its slot time in each period.
    busy: Vec<Vec<Millis>>,
}

impl Journey {
    /// When planners had its result, as the report counts it.
    pub fn counted_at(&self) -> Option<Millis> {
        if self.stays { self.accepted_at } else { self.finished_at.or(self.final_at) }
    }

    /// The run that first gave an output.
    pub fn first_output(&self) -> Option<&Attempt> {
        self.runs.iter().filter(|run| run.gave_output).min_by_key(|run| run.ended)
    }

    /// All slot time, and the part spent after the first run. A `verify` task's second run is in
    /// neither.
    pub fn slot_time(&self, verify: bool) -> (Millis, Millis) {
        let mut runs = self.runs.clone();
        runs.sort_by_key(|run| run.began);
        let mut lengths = runs.iter().map(|run| run.ended.saturating_sub(run.began));
        let first = lengths.next().unwrap_or(0);
        let repeated: Millis = lengths.skip(usize::from(verify)).sum();
        (first + repeated, repeated)
    }
}

impl Progress {
    pub fn new(tasks: &Tasks, fleet: &Fleet) -> Self {
        let busy = vec![Vec::new(); fleet.nodes.len()];
        Self { journeys: PerTask::new(tasks), delivered: FxHashMap::default(), checking: 0, busy }
    }

    pub fn ran(&mut self, ended: Millis, node: NodeId, task: Task, run: &Run, block: &Block) {
        let (began, gave_output) = (run.began, run.output.is_some());
        self.journeys[task].runs.push(Attempt { node, began, ended, gave_output });
        self.journeys[task].stays = block.is_on_request();
        if !block.rides() {
            self.occupy(node, began, ended);
        }
    }

    pub fn checked(&mut self, ended: Millis, node: NodeId, run: &Run, block: &Block) {
        if !block.rides() {
            self.checking += ended.saturating_sub(run.began);
            self.occupy(node, run.began, ended);
        }
    }

    fn occupy(&mut self, node: NodeId, began: Millis, ended: Millis) {
        let busy = &mut self.busy[node.index()];
        busy.resize(busy.len().max((ended / PERIOD) as usize + 1), 0);
        for period in began / PERIOD..=ended / PERIOD {
            let (from, to) = (began.max(period * PERIOD), ended.min((period + 1) * PERIOD));
            busy[period as usize] += to.saturating_sub(from);
        }
    }

    /// How many of the node's slots were in use, on average, between two times.
    pub fn slots_in_use(&self, node: NodeId, from: Millis, to: Millis) -> f64 {
        let (first, last) = ((from / PERIOD) as usize, (to.max(from) / PERIOD) as usize);
        let periods = last - first + 1;
        let used: Millis = self.busy[node.index()].iter().skip(first).take(periods).sum();
        used as f64 / (periods as Millis * PERIOD) as f64
    }
}
