//! Tasks whose needs allow only some nodes, their *hosts*.
//!
//! Hosts may never meet each other, or the nodes that have the inputs. So such a token goes straight
//! to a host by any carrier, and the host asks for the inputs.

use crate::ids::NodeId;
use crate::ledger::task::{Cause, TaskCell};
use crate::ledger::values::Trouble;
use crate::needs::Demand;
use crate::node::context::kind_digest;
use crate::node::work::WorkMut;
use crate::plan::Block;
use crate::time::Millis;

/// Hosts that lack a task's program would pass its token round for ever.
const MOST_HOPS: u32 = 16;

impl WorkMut<'_> {
    /// Whether a node has had its turn at a task. Once all that can run it have, its remaining
    /// attempts are for those that failed, and an unsure run that differs is made again.
    pub(in crate::node::work) fn has_had_turn(
        &self,
        node: NodeId,
        block: &Block,
        cell: &TaskCell,
    ) -> bool {
        let has_failed = cell.failures().any(|run| run.id.start.node == node);
        match cell.has_had_say(node, block.verify) {
            true => !cell.may_try_again_on(node) || self.awaits_another_host(block, cell),
            false => has_failed && self.awaits_another_host(block, cell),
        }
    }

    /// Whether a host that has not tried the task is likely to. Only the token of a choosy task is
    /// sent to one that is in another basin.
    fn awaits_another_host(&self, block: &Block, cell: &TaskCell) -> bool {
        let demand = block.demand(&self.cx.fleet);
        let is_choosy = demand.is_choosy();
        let met = || self.neighbours.peers.keys().copied().chain([self.cx.me]);
        let has_failed = |host| cell.failures().any(|run| run.id.start.node == host);
        // Lost runs cast no doubt on their nodes, so a group that is cut off has no attempts to save.
        let were_lost = cell.failures().all(|run| run.cause() == Some(Cause::Lost));
        let is_given_up = |host| {
            let silence = || self.cx.clocks.silence_over_restarts(host, self.cx.now);
            self.cx.suspects.is_gone(host) || were_lost && silence() > self.cx.fleet.silence
        };
        self.cx.hosts(demand).any(|host| {
            !has_failed(host)
                && !cell.has_had_say(host, block.verify)
                && (is_choosy || !self.cx.is_far_from(host, met()))
                && !is_given_up(host)
                && !self.trouble(host, block).is_some_and(Trouble::is_lack_of_program)
        })
    }

    /// Where to send the token of a choosy task that this node cannot run, and that was given `span`.
    pub(in crate::node::work) fn next_host(
        &self,
        block: &Block,
        cell: &TaskCell,
        span: Millis,
    ) -> Option<NodeId> {
        let hop = cell.token?.hop;
        let kind = kind_digest(&block.kind, &block.kind_version);
        let demand = block.demand(&self.cx.fleet);
        // A node that only rests will run the task sooner than one that is gone.
        let will_run = self.slots.failures.is_resting(block.kind_in(&self.cx.fleet))
            && demand.fits(self.cx.me)
            && !self.has_had_turn(self.cx.me, block, cell);
        let others = (self.cx.hosts(demand))
            .filter(|&host| host != self.cx.me && !self.has_had_turn(host, block, cell))
            .filter(|&host| !(will_run && self.cx.suspects.is_gone(host)));
        // A faulty host comes last, but not after one that is missed.
        let is_faulty = |host| self.work.checks.is_faulty(host);
        let has_faulty = self.cx.hosts(demand).any(is_faulty);
        let summary = self.summary();
        let order = |&host: &NodeId| {
            let peer = self.neighbours.peers.get(&host).filter(|peer| peer.load.is_some());
            let has_kind = peer.map(|peer| peer.kinds.contains(&kind));
            // The hosts that are heard of most may be the very ones that lack the program.
            let is_missed = hop < MOST_HOPS / 2
                && self.cx.policy.borrow().suspects(&summary.view(), host, span);
            let absence = is_missed.then(|| self.cx.clocks.silence(host, self.cx.now));
            // Each takes the next after itself, so that all are tried in turn.
            let turn = (host < self.cx.me, host);
            (
                is_faulty(host) || has_faulty && self.cx.suspects.is_suspect(host),
                has_kind != Some(true),
                has_kind.is_some(),
                self.cx.absences.is_overdue(host),
                absence,
                turn,
            )
        };
        // No host sends the token back to one that has given its result, so that hop is in no circle.
        let is_done_here = cell.has_had_say(self.cx.me, block.verify);
        others.min_by_key(order).filter(|_| hop < MOST_HOPS || is_done_here)
    }

    /// The two hosts that are first in line to claim from a silent holder.
    pub(in crate::node::work) fn heirs(
        &self,
        demand: Demand,
        holder: NodeId,
    ) -> [Option<NodeId>; 2] {
        let is_present = |host| host == self.cx.me || !self.cx.absences.is_overdue(host);
        let mut heirs = self.cx.hosts(demand).filter(|&host| host != holder && is_present(host));
        [heirs.next(), heirs.next()]
    }
}
