//! Where a task stands, as a planner is told.

use std::sync::Arc;

use crate::fleet::Fleet;
use crate::ids::{NodeId, TaskId};
use crate::ledger::runs::Lattice;
use crate::ledger::task::{Cause, Marks, Phase, Run, TaskCell};
use crate::ledger::terms::Base;
use crate::node::context::Context;
use crate::node::transport::kind_digest;
use crate::node::work::{pardon, retrial};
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
    /// Whether it cannot finish unless somebody steps in.
    pub fn is_stopped(self) -> bool {
        matches!(self, Self::Failed | Self::Cancelled)
    }

    pub fn is_on_its_way(self) -> bool {
        matches!(self, Self::Waiting | Self::Local | Self::Saved)
    }
}

/// The runs that gave a result which is not refused or deleted, those that a claim gave up on included.
pub(super) fn standing_runs(cell: &TaskCell) -> impl Iterator<Item = &Run> {
    cell.runs.iter().filter(|run| run.stands() && !run.is_deleted())
}

/// The cell as it will be once the fleet has added this fact.
fn after(cell: &TaskCell, mut fact: Option<TaskCell>) -> Option<TaskCell> {
    fact.iter_mut().for_each(|fact| fact.join(cell));
    fact
}

/// Why a task cannot finish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeadEnd {
    Cancelled,
    /// It has failed as often as it may.
    Attempts,
    /// Every run gave other bytes.
    Disagreement,
    /// Runs that differ have both got votes.
    SplitVotes,
    /// The fleet no longer has that version of its program.
    Version,
    /// No node is left that may run it, or give it a second run.
    Hosts,
}

/// What is known of a task besides its cell.
#[derive(Clone, Copy)]
pub(in crate::node) struct Case<'a> {
    /// Without it, it is taken for a task that any node can run, and that needs one run.
    pub block: Option<&'a Block>,
    /// That of its plan's open term, and the task to look up there.
    pub base: Option<(&'a Base, TaskId)>,
}

/// What decides, in this fleet, whether a task can still finish.
#[derive(Clone)]
pub(in crate::node) struct Chances {
    fleet: Arc<Fleet>,
    attempts: usize,
    retired: Arc<[NodeId]>,
    /// Those that are not gone, and have not been heard of since this node took up its fleet file.
    unheard: Arc<[NodeId]>,
    /// Those that were heard of, and that only a later fleet file has.
    added: Arc<[NodeId]>,
    /// The programs in the fleet files of linked peers, which may differ from this node's.
    offered: Arc<[u64]>,
}

impl Chances {
    pub fn of(cx: &Context, offered: Arc<[u64]>) -> Self {
        let retired = cx.ledger.retired().map(|(node, _)| node).collect();
        let is_unheard = |&node: &NodeId| {
            node != cx.me
                && cx.clocks.silence(node, cx.now) >= cx.now
                && !cx.suspects.is_gone(node)
                && cx.sync.start_of(node).is_none()
        };
        let unheard = cx.fleet.ids().filter(is_unheard).collect();
        let heard = cx.clocks.beacons(cx.now).map(|beacon| beacon.start.node);
        let added = heard.filter(|&node| !cx.fleet.contains(node)).collect();
        Self { fleet: cx.fleet.clone(), attempts: cx.attempts(), retired, unheard, added, offered }
    }

    pub fn stage(&self, case: Case<'_>, cell: Option<&TaskCell>) -> Stage {
        let Some(cell) = cell else { return Stage::Unknown };
        match (self.dead_end(case, cell), cell.phase()) {
            (Some(DeadEnd::Cancelled), _) | (None, Phase::Cancelled) => Stage::Cancelled,
            (Some(_), _) => Stage::Failed,
            // It runs again, but a result that was given up on or passed over can still be accepted.
            (_, Phase::Held | Phase::Failed) => standing_runs(cell)
                .map(|run| if run.marks.has(Marks::SAVED) { Stage::Saved } else { Stage::Local })
                .max()
                .unwrap_or(Stage::Waiting),
            (_, Phase::Skipped) => Stage::Skipped,
            (_, Phase::Local) => Stage::Local,
            (_, Phase::Saved) => Stage::Saved,
            (_, Phase::Accepted) => Stage::Accepted,
        }
    }

    /// Whether it has no attempt left, and spent some on inputs that were not yet accepted.
    pub fn needs_pardon(&self, cell: &TaskCell) -> bool {
        cell.failures().count() >= self.attempts && pardon(cell).is_some()
    }

    /// The stage that it has if those attempts do not count.
    pub fn stage_if_pardoned(&self, case: Case<'_>, cell: Option<&TaskCell>) -> Stage {
        self.stage(case, cell.and_then(|cell| after(cell, pardon(cell))).as_ref().or(cell))
    }

    /// Whether it has no attempt left until the fleet gives it back those that its nodes lost.
    pub fn awaits_retrial(&self, cell: &TaskCell) -> bool {
        cell.failures().count() >= self.attempts && retrial(cell, self.attempts).is_some()
    }

    /// Whether it has no attempt left until a node that lacked room for its output has that.
    pub fn awaits_room(&self, cell: &TaskCell) -> bool {
        let may_come = |run: &&Run| {
            run.cause() == Some(Cause::NoRoom) && !self.retired.contains(&run.id.start.node)
        };
        let (all, cramped) = (cell.failures().count(), cell.failures().filter(may_come).count());
        all >= self.attempts && all - cramped < self.attempts
    }

    pub fn dead_end(&self, case: Case<'_>, cell: &TaskCell) -> Option<DeadEnd> {
        let retried = after(cell, retrial(cell, self.attempts));
        let cell = retried.as_ref().unwrap_or(cell);
        let Case { block, base } = case;
        let verify = block.is_some_and(|block| block.verify);
        let is_split = |(base, task): (&Base, _)| {
            cell.is_split(&base.term, base.findings.of_task(task), verify)
        };
        if cell.is_over() {
            return None;
        } else if cell.flagged() && base.is_some_and(is_split) {
            return Some(DeadEnd::SplitVotes);
        }
        let is_left = |node: &NodeId| !self.retired.contains(node);
        let results = || {
            let runs = cell.possible_results();
            runs.filter(|run| run.marks.has(Marks::SAVED) || is_left(&run.id.start.node))
        };
        // With more classes than outputs, some have yet to be found the same.
        let may_do = cell.classes(results().map(|run| run.id))
            > usize::from(cell.mismatches.max(1))
            || results().any(|run| cell.suffices(run, verify));
        if may_do {
            return None;
        } else if cell.cancelled() {
            return Some(DeadEnd::Cancelled);
        } else if cell.failures().count() >= self.attempts {
            return (!self.awaits_room(cell)).then_some(DeadEnd::Attempts);
        }
        let demand = block.map(|block| block.demand(&self.fleet));
        // Nothing tells what a node can run that this node's fleet file lacks.
        let named = demand.iter().flat_map(|demand| demand.named());
        let mut known = named.chain(cell.holder()).chain(self.added.iter().copied());
        let has_stranger = known.any(|node| !self.fleet.contains(node) && is_left(&node));
        if !has_stranger && block.is_some_and(|block| !self.has_program(block)) {
            // Its holder may be running it on an earlier fleet file.
            let is_heard = cell.holder().is_none_or(|holder| !self.unheard.contains(&holder));
            return is_heard.then_some(DeadEnd::Version);
        }
        let mut runners = self.fleet.ids().filter(|&id| self.fleet.node(id).slots > 0).peekable();
        // A fleet with no slots at all is waiting for more nodes.
        runners.peek()?;
        let has_host = has_stranger
            || runners.filter(is_left).any(|node| {
                demand.is_none_or(|demand| demand.fits(node)) && !cell.has_had_say(node, verify)
            });
        if cell.flagged() {
            // A claim gives up on a run that is not saved, and its node may then run the task again.
            let is_settled = results().all(|run| run.marks.has(Marks::SAVED));
            (is_settled && (!has_host || !cell.needs_run(verify, self.attempts)))
                .then_some(DeadEnd::Disagreement)
        } else {
            (!has_host).then_some(DeadEnd::Hosts)
        }
    }

    fn has_program(&self, block: &Block) -> bool {
        let digest = kind_digest(&block.kind, &block.kind_version);
        self.fleet.kinds.get(&block.kind).is_some_and(|kind| kind.version == block.kind_version)
            || self.offered.iter().any(|&offered| offered == digest || offered == !digest)
    }
}
