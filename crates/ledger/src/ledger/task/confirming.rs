//! Which results may be believed, and how many runs that takes.
//!
//! One run is enough, unless the task has `verify`, its runs differ, or the run is
//! [unsure](RunId::is_unsure). The first two take equal runs on two nodes. An unsure run is better
//! confirmed by another node too, but its own may be the only one in reach. Only a task's
//! [sole host](Marks::SOLE_HOST) may also settle a difference by itself.

use smallvec::SmallVec;

use super::{Marks, Run, TaskCell};
use crate::ids::{NodeId, RunId};

/// A task whose runs keep differing is given up on after so many nodes, and by one node after so many runs.
const MOST_RESULTS: usize = 5;

impl TaskCell {
    /// Whether two nodes produced this result.
    pub fn confirmed(&self, run: RunId) -> bool {
        self.equals_of(run).iter().any(|other| other.start.node != run.start.node)
    }

    /// Whether this result is known to be gathered without an input that exists.
    fn lacks_input(&self, run: RunId) -> bool {
        let mut short = self.runs.iter().filter(|it| it.marks.has(Marks::SHORT));
        !self.closed && short.any(|it| self.equals_of(it.id).contains(&run))
    }

    /// Whether enough runs gave this result for it to be accepted.
    pub fn is_trusted(&self, run: RunId, verify: bool) -> bool {
        let is_repeated = || self.equals_of(run).len() > 1;
        if !self.closed && self.is_decided_for(run) {
            true
        } else if self.lacks_input(run) {
            false
        } else if verify {
            self.confirmed(run)
        } else if self.flagged() {
            // By repeating itself, a node outvotes only unsure runs of its own.
            let equals = self.equals_of(run);
            let may_outvote = self.lone_unsure_maker().is_some()
                && self.results().all(|it| it.id.is_unsure() || equals.contains(&it.id));
            self.confirmed(run) || may_outvote && is_repeated()
        } else {
            !run.is_unsure() || is_repeated()
        }
    }

    /// Whether this result is kept from readers until another run has given it too.
    pub fn awaits_second_run(&self, run: RunId, verify: bool) -> bool {
        !self.closed && (verify || run.is_unsure()) && !self.is_trusted(run, verify)
    }

    /// Whether it has results, of which none is trusted yet.
    pub fn lacks_confirmation(&self, verify: bool) -> bool {
        self.results().next().is_some() && !self.results().any(|it| self.is_trusted(it.id, verify))
    }

    /// An unsure run, if its node made all the results.
    fn lone_unsure_run(&self) -> Option<RunId> {
        let unsure = self.results().find(|run| run.id.is_unsure())?.id;
        self.results().all(|run| run.id.start.node == unsure.start.node).then_some(unsure)
    }

    fn needs_another_host(&self) -> bool {
        self.flagged() && !self.results().any(|run| run.marks.has(Marks::SOLE_HOST))
    }

    /// The node of such a run, if it may confirm its own results.
    fn lone_unsure_maker(&self) -> Option<NodeId> {
        Some(self.lone_unsure_run().filter(|_| !self.needs_another_host())?.start.node)
    }

    /// The run to mark as [`Marks::SOLE_HOST`], should that be true of its node.
    pub fn run_without_arbiter(&self) -> Option<RunId> {
        (!self.closed && self.needs_another_host()).then(|| self.lone_unsure_run()).flatten()
    }

    /// Whether this result spares the task another run.
    pub fn suffices(&self, run: &Run, verify: bool) -> bool {
        self.is_trusted(run.id, verify) && !(run.is_deleted() && self.awaits_saving(run.id))
    }

    /// Whether it needs another result, and not just a comparison of those that it has.
    pub fn lacks_result(&self, verify: bool) -> bool {
        if self.results().any(|run| self.suffices(run, verify)) {
            return false;
        } else if !verify && !self.flagged() && !self.lacks_confirmation(verify) {
            return true;
        }
        let whole = self.results().filter(|it| !self.lacks_input(it.id));
        let mut makers: SmallVec<[NodeId; 4]> = whole.map(|it| it.id.start.node).collect();
        let wanted = (usize::from(self.mismatches) + 1).max(2);
        if !verify && self.lone_unsure_maker().is_some() {
            return makers.len() < wanted;
        }
        makers.dedup();
        makers.len() < wanted.min(MOST_RESULTS)
    }

    /// Whether it is skipped, and none of its earlier runs can do in place of those that it will not get.
    pub fn ends_skipped(&self, verify: bool) -> bool {
        self.skipped() && self.lacks_result(verify)
    }

    /// Whether so many nodes' results are saved that no more are ever asked for.
    pub fn has_had_all_results(&self) -> bool {
        let saved = self.results().filter(|run| run.marks.has(Marks::SAVED));
        let mut makers: SmallVec<[NodeId; 4]> = saved.map(|run| run.id.start.node).collect();
        makers.dedup();
        makers.len() >= MOST_RESULTS
    }

    /// Whether this node has given a result, and one more from it would count.
    pub fn may_repeat_on(&self, node: NodeId, verify: bool) -> bool {
        !verify
            && self.lone_unsure_maker() == Some(node)
            && usize::from(self.mismatches) < MOST_RESULTS
            && self.lacks_result(verify)
    }

    /// Whether this node's one result is unsure and differs from another node's, which its next may equal.
    pub fn may_try_again_on(&self, node: NodeId) -> bool {
        let (own, others): (SmallVec<[&Run; 2]>, SmallVec<[&Run; 2]>) =
            self.results().partition(|run| run.id.start.node == node);
        self.flagged() && !others.is_empty() && matches!(own[..], [run] if run.id.is_unsure())
    }

    /// Whether a result of this node's is in the way of another run there.
    pub fn has_had_say(&self, node: NodeId, verify: bool) -> bool {
        self.results().any(|run| run.id.start.node == node) && !self.may_repeat_on(node, verify)
    }
}
