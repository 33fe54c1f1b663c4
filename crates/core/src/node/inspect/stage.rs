//! Where a task stands, as a planner is told.

use std::sync::Arc;

use crate::fleet::Fleet;
use crate::ids::NodeId;
use crate::ledger::task::{Marks, Phase, Run, TaskCell};
use crate::node::context::Context;
use crate::node::transport::kind_digest;
use crate::plan::Block;

/// Unlike a [`Phase`], it counts a task that will be tried again as waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// This node does not have the task's batch.
    Unknown,
    Waiting,
    Failed,
    Cancelled,
    Skipped,
    Local,
    Saved,
    Accepted,
}

impl Stage {
    /// Whether it needs a run that will not come unless somebody steps in.
    pub fn is_stopped(self) -> bool {
        matches!(self, Self::Failed | Self::Cancelled)
    }

    pub fn is_on_its_way(self) -> bool {
        matches!(self, Self::Waiting | Self::Local | Self::Saved)
    }
}

/// The runs that gave a result which is not refused, those that a claim gave up on included.
pub(super) fn standing_runs(cell: &TaskCell) -> impl Iterator<Item = &Run> {
    cell.runs.iter().filter(|run| !run.marks.has(Marks::FAILED) && !run.marks.has(Marks::REFUSED))
}

/// Why the run that a task needs will not come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeadEnd {
    Cancelled,
    /// It has failed as often as it may.
    Attempts,
    /// Every run gave other bytes.
    Disagreement,
    /// The fleet no longer has that version of its program.
    Version,
    /// No node is left that may run it, or give it a second run.
    Hosts,
}

/// What decides, in this fleet, whether a task can still finish.
#[derive(Clone)]
pub(in crate::node) struct Chances {
    fleet: Arc<Fleet>,
    attempts: usize,
    retired: Arc<[NodeId]>,
    /// The programs of linked peers, whose fleet files may differ from this node's.
    offered: Arc<[u64]>,
}

impl Chances {
    pub fn of(cx: &Context, offered: Arc<[u64]>) -> Self {
        let retired = cx.ledger.retired().map(|(node, _)| node).collect();
        Self { fleet: cx.fleet.clone(), attempts: cx.attempts(), retired, offered }
    }

    pub fn stage(&self, block: Option<&Block>, cell: Option<&TaskCell>) -> Stage {
        let Some(cell) = cell else { return Stage::Unknown };
        match (self.dead_end(block, cell), cell.phase()) {
            (Some(DeadEnd::Cancelled), _) | (None, Phase::Cancelled) => Stage::Cancelled,
            (Some(_), _) => Stage::Failed,
            // A claim has it run again, but the earlier result can still be saved and accepted.
            (_, Phase::Held | Phase::Failed) if standing_runs(cell).next().is_some() => {
                Stage::Local
            }
            (_, Phase::Held | Phase::Failed) => Stage::Waiting,
            (_, Phase::Skipped) => Stage::Skipped,
            (_, Phase::Local) => Stage::Local,
            (_, Phase::Saved) => Stage::Saved,
            (_, Phase::Accepted) => Stage::Accepted,
        }
    }

    /// Without its block, it is taken for a task that any node can run, and that needs one run.
    pub fn dead_end(&self, block: Option<&Block>, cell: &TaskCell) -> Option<DeadEnd> {
        if cell.is_over() {
            return None;
        }
        let is_left = |node: &NodeId| !self.retired.contains(node);
        let results = || {
            cell.results().filter(|run| run.marks.has(Marks::SAVED) || is_left(&run.id.start.node))
        };
        let needs_two = cell.flagged() || block.is_some_and(|block| block.verify);
        // Runs that outnumber the outputs have yet to be compared.
        let may_do = results().count() > usize::from(cell.mismatches.max(1))
            || results().any(|run| !needs_two || cell.confirmed(run.id));
        if may_do {
            return None;
        } else if cell.cancelled() {
            return Some(DeadEnd::Cancelled);
        } else if cell.failures().count() >= self.attempts {
            return Some(DeadEnd::Attempts);
        } else if block.is_some_and(|block| !self.has_program(block)) {
            return Some(DeadEnd::Version);
        }
        let demand = block.map(|block| block.demand(&self.fleet));
        let mut runners = self.fleet.ids().filter(|&id| self.fleet.node(id).slots > 0).peekable();
        // A fleet with no slots at all is waiting for more nodes.
        runners.peek()?;
        let has_host = runners.filter(is_left).any(|node| {
            demand.is_none_or(|demand| demand.fits(node))
                && !cell.results().any(|run| run.id.start.node == node)
        });
        if cell.flagged() {
            (!has_host || !cell.needs_run(true, self.attempts)).then_some(DeadEnd::Disagreement)
        } else {
            (!has_host).then_some(DeadEnd::Hosts)
        }
    }

    fn has_program(&self, block: &Block) -> bool {
        self.fleet.kinds.get(&block.kind).is_some_and(|kind| kind.version == block.kind_version)
            || self.offered.contains(&kind_digest(&block.kind, &block.kind_version))
    }
}
