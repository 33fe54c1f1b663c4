//! Where a task stands, as a planner is told.

use std::cell::LazyCell;
use std::sync::Arc;

use super::Context;
use super::tasks::kind_digest;
use crate::fleet::Fleet;
use crate::ids::{NodeId, RunId, TaskId};
use crate::ledger::findings::Finding;
use crate::ledger::runs::Lattice;
use crate::ledger::task::{Cause, Failure, Marks, Phase, Run, TaskCell};
use crate::ledger::terms::{Base, Term};
use crate::plan::{Block, same_version};

/// A node may go down for ever, and a task may kill it besides. Each lost run stays in every ledger.
const MOST_RETRIALS: usize = 10;

/// Unlike a [`Phase`], it counts a task that will be tried again as waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// This node does not have the task's batch.
    Unknown,
    Waiting,
    /// It seems to have come to a dead end, and its witnesses have yet to vote on that.
    Failing,
    /// The same, but no vote can make that final: a result has votes, or may have had those of
    /// witnesses that are retired.
    Disputed,
    /// Its witnesses have given up on it. It is never accepted without a retry.
    Failed,
    Cancelled,
    Skipped,
    Local,
    Saved,
    Accepted,
}

impl Stage {
    /// A task that has given way to a rival is still to run, until the node has the plan that runs it.
    pub fn or_of_heir(self, cell: Option<&TaskCell>, has_rival: impl FnOnce() -> bool) -> Self {
        let heir = cell.filter(|it| self == Self::Cancelled && !it.is_replaced());
        let is_to_run = heir.and_then(TaskCell::heir).is_some_and(|it| !it.cancelled());
        if is_to_run && !has_rival() { Self::Waiting } else { self }
    }

    /// Whether it cannot finish unless somebody steps in.
    pub fn is_stopped(self) -> bool {
        matches!(self, Self::Disputed | Self::Failed | Self::Cancelled)
    }

    /// Whether it is stopped, or about to be.
    pub fn is_ailing(self) -> bool {
        self.is_stopped() || self == Self::Failing
    }

    /// The stage in a plan that may have too few witnesses left for any vote.
    pub fn among(self, has_lost_witnesses: impl FnOnce() -> bool) -> Self {
        if self == Self::Failing && has_lost_witnesses() { Self::Disputed } else { self }
    }

    pub fn is_on_its_way(self) -> bool {
        matches!(self, Self::Waiting | Self::Local | Self::Saved)
    }
}

/// The runs that gave a result which is not refused or deleted, those that a claim gave up on included.
pub fn live_runs(cell: &TaskCell) -> impl Iterator<Item = &Run> {
    cell.runs.iter().filter(|run| run.stands() && !run.is_deleted())
}

/// Those of them on which a claim gave up.
pub fn abandoned_runs(cell: &TaskCell) -> impl Iterator<Item = &Run> {
    live_runs(cell).filter(|run| cell.has_abandoned(run))
}

/// The cell as it will be once the fleet has added this fact.
fn after(cell: &TaskCell, mut fact: Option<TaskCell>) -> Option<TaskCell> {
    if let Some(fact) = &mut fact {
        fact.join(cell);
    }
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
    /// Witnesses voted to give up on it, for a cause that has since gone.
    GivenUp,
}

/// What is known of a task besides its cell.
#[derive(Clone, Copy)]
pub struct Case<'a> {
    /// Without it, it is taken for a task that any node can run, and that needs one run.
    pub block: Option<&'a Block>,
    /// That of its plan's open term, and the task to look up there.
    pub base: Option<(&'a Base, TaskId)>,
}

impl Case<'_> {
    /// Whether the task's stage can depend on its block.
    pub fn needs_block(cell: &TaskCell) -> bool {
        !cell.is_over() || cell.skipped() && !cell.runs.is_empty()
    }

    /// Puts a question to the open term, and to what its base has found of the task.
    fn holds(self, test: impl Fn(&Term, Option<&Finding>) -> bool) -> bool {
        self.base.is_some_and(|(base, task)| test(&base.term, base.findings.of_task(task)))
    }
}

/// What decides, in this fleet, whether a task can still finish.
#[derive(Clone)]
pub struct Chances {
    fleet: Arc<Fleet>,
    attempts: usize,
    retired: Arc<[NodeId]>,
    /// Those that have been unheard of for the fleet's `silence`.
    silent: Arc<[NodeId]>,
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
                && cx.clocks.silence(node, cx.now) >= cx.now - cx.kinds_since
                && !cx.suspects.is_gone(node)
                && cx.sync.start_of(node).is_none()
        };
        let unheard = cx.fleet.ids().filter(is_unheard).collect();
        let heard = cx.clocks.beacons(cx.now).map(|beacon| beacon.start.node);
        let added = heard.filter(|&node| !cx.fleet.contains(node)).collect();
        let silent = cx.fleet.ids().filter(|&node| cx.suspects.is_silent(node)).collect();
        let (fleet, attempts) = (cx.fleet.clone(), cx.attempts());
        Self { fleet, attempts, retired, silent, unheard, added, offered }
    }

    pub fn stage(&self, case: Case<'_>, cell: Option<&TaskCell>) -> Stage {
        let Some(cell) = cell else { return Stage::Unknown };
        let is_lost = |run: &Run| {
            !run.marks.has(Marks::SAVED)
                && (run.marks.has(Marks::PASSED_OVER) || self.retired.contains(&run.id.start.node))
        };
        if cell.ends_skipped(case.block.is_some_and(|block| block.verify))
            || cell.skipped() && cell.results().all(is_lost)
        {
            return Stage::Skipped;
        }
        if !cell.closed && cell.orders.as_ref().is_some_and(|it| it.stops.is_outvoted()) {
            return Stage::Cancelled;
        }
        match (self.dead_end(case, cell), cell.phase()) {
            (Some(DeadEnd::Cancelled), _) | (None, Phase::Cancelled) => Stage::Cancelled,
            (Some(_), _) if cell.is_given_up() => Stage::Failed,
            (Some(_), _) if case.holds(|term, it| cell.is_held_by_results(term, it)) => {
                Stage::Disputed
            }
            (Some(_), _) => Stage::Failing,
            // It runs again, but a result that was given up on or passed over can still be accepted.
            (_, Phase::Held | Phase::Failed) => live_runs(cell)
                .map(|run| if run.marks.has(Marks::SAVED) { Stage::Saved } else { Stage::Local })
                .max()
                .unwrap_or(Stage::Waiting),
            (_, Phase::Skipped) => Stage::Skipped,
            (_, Phase::Local) => Stage::Local,
            (_, Phase::Saved) => Stage::Saved,
            (_, Phase::Accepted) => Stage::Accepted,
        }
    }

    pub fn needs_final_inputs(&self, cell: &TaskCell) -> bool {
        cell.needs_final_inputs(self.attempts)
    }

    /// Whether it needs a run, and has no attempt left.
    pub fn lacks_attempts(&self, cell: &TaskCell, verify: bool) -> bool {
        !cell.is_over() && cell.is_spent(self.attempts) && cell.lacks_result(verify)
    }

    /// Whether it has no attempt left until the fleet gives it back those that its nodes lost.
    pub fn awaits_retrial(&self, cell: &TaskCell) -> bool {
        cell.is_spent(self.attempts) && retrial(cell, self.attempts).is_some()
    }

    /// Whether it has no attempt left until a node that lacked room for its output has that.
    pub fn awaits_room(&self, cell: &TaskCell) -> bool {
        let may_come = |run: &&Run| {
            run.cause() == Some(Cause::NoRoom) && !self.retired.contains(&run.id.start.node)
        };
        let others = cell.failures().filter(|run| !may_come(run));
        cell.is_spent(self.attempts) && !TaskCell::are_too_many(others, self.attempts)
    }

    /// Whether a task of this block can come to a dead end with no run going wrong.
    pub fn may_strand(&self, block: &Block) -> bool {
        let mut hosts = block.demand(&self.fleet).hosts().filter(|it| !self.retired.contains(it));
        !self.has_program(block) || hosts.nth(usize::from(block.verify)).is_none()
    }

    pub fn dead_end(&self, case: Case<'_>, cell: &TaskCell) -> Option<DeadEnd> {
        if cell.is_over() {
            None
        } else if cell.is_given_up() || case.holds(|term, it| cell.is_held_by_giving_up(term, it)) {
            let cause = self.cause(Case { base: None, ..case }, cell).unwrap_or(DeadEnd::GivenUp);
            Some(if cell.cancelled() { DeadEnd::Cancelled } else { cause })
        } else {
            self.cause(case, cell)
        }
    }

    /// What a witness gives up for. It is a forecast, so a mistake in it costs a retry.
    fn cause(&self, case: Case<'_>, cell: &TaskCell) -> Option<DeadEnd> {
        let retried = after(cell, retrial(cell, self.attempts));
        let (cell, block) = (retried.as_ref().unwrap_or(cell), case.block);
        let verify = block.is_some_and(|block| block.verify);
        let is_left = |node: &NodeId| !self.retired.contains(node);
        // Only a claim gives up on a lost run, and nobody claims a task that gets no more runs.
        let is_awaited = |run: &Run| {
            is_left(&run.id.start.node)
                && (!cell.has_had_all_results() || cell.suffices(run, verify))
        };
        let results =
            || cell.possible_results().filter(|run| run.marks.has(Marks::SAVED) || is_awaited(run));
        // Runs that differ are all refused if an input of theirs loses, and their votes are then free.
        let is_unfounded = |run: &Run| !run.marks.has(Marks::GROUNDED | Marks::PASSED_OVER);
        let may_begin_afresh = cell.flagged() && results().any(is_unfounded);
        if cell.flagged()
            && !may_begin_afresh
            && case.holds(|term, it| cell.is_split(term, it, verify))
        {
            return Some(DeadEnd::SplitVotes);
        }
        // With more classes than outputs, some have yet to be found the same.
        let may_do = cell.classes(results().map(|run| run.id))
            > usize::from(cell.mismatches.max(1))
            || results().any(|run| cell.suffices(run, verify));
        if may_do {
            return None;
        } else if cell.cancelled() {
            return Some(DeadEnd::Cancelled);
        } else if may_begin_afresh {
            return None;
        } else if cell.is_spent(self.attempts) {
            // News is quicker than bytes. A node that has lost its result says so.
            let may_come = |run: &Run| {
                let maker = run.id.start.node;
                cell.suffices(run, verify) && is_left(&maker) && !self.silent.contains(&maker)
            };
            let waits = self.awaits_room(cell) || abandoned_runs(cell).any(may_come);
            return (!waits).then_some(DeadEnd::Attempts);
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
        // The run of its only host will be marked so, unless the deadline comes first.
        let is_sole =
            |run: &RunId| demand.is_none_or(|it| it.hosts().filter(is_left).eq([run.start.node]));
        let sole = cell.run_without_arbiter().filter(is_sole);
        let mark = sole.map(|run| TaskCell::run(run, 0, Marks::SOLE_HOST));
        let marked = after(cell, mark);
        let may_settle = |node| {
            !cell.has_had_say(node, verify)
                || cell.may_try_again_on(node)
                || marked.as_ref().is_some_and(|it| {
                    it.may_repeat_on(node, verify)
                        || it.results().any(|run| it.suffices(run, verify))
                })
        };
        let has_host = has_stranger
            || runners
                .filter(is_left)
                .any(|node| demand.is_none_or(|demand| demand.fits(node)) && may_settle(node));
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
        let digest = LazyCell::new(|| kind_digest(&block.kind, &block.kind_version));
        self.fleet
            .kinds
            .get(block.kind_in(&self.fleet))
            .is_some_and(|kind| same_version(&kind.version, &block.kind_version))
            || self.offered.iter().any(|&offered| offered == *digest || offered == !*digest)
    }
}

pub fn lost_runs(cell: &TaskCell) -> impl Iterator<Item = (&Run, Failure)> {
    let failures = cell.runs.iter().filter_map(|run| Some((run, run.failure()?)));
    failures.filter(|(_, failure)| failure.cause == Cause::Lost)
}

/// The fact that gives a task its attempts back, until it has had a whole round of them back. So a
/// stray loss long ago does not use up the retrial, and nor do losses by chance.
pub fn retrial(cell: &TaskCell, attempts: usize) -> Option<TaskCell> {
    let given_back = || lost_runs(cell).filter(|(_, loss)| loss.retried);
    if given_back().filter(|(_, loss)| !loss.by_chance).count() >= attempts
        || given_back().count() >= MOST_RETRIALS * attempts
    {
        return None;
    }
    let runs = lost_runs(cell).filter(|(_, loss)| loss.counts()).filter_map(|it| it.0.retried());
    Some(TaskCell { runs: runs.collect(), ..TaskCell::default() }).filter(|it| !it.runs.is_empty())
}
