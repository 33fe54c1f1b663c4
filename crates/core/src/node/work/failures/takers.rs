//! Which peers may be handed a task, given its failures and theirs.

use super::lacked_room;
use crate::ids::{NodeId, TaskId};
use crate::ledger::task::TaskCell;
use crate::ledger::values::{Appetite, Trouble};
use crate::node::context::kind_digest;
use crate::node::demand::State;
use crate::node::work::WorkMut;
use crate::plan::Block;

/// How welcome a task would be on a peer, worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Welcome {
    None,
    /// It has failed several tasks of the kind in a row, computes wrongly, has too little room for the
    /// output, or made the run that is to be confirmed.
    Doubtful,
    Good,
}

impl WorkMut<'_> {
    /// Whether to hand a task to that peer. `probes` counts the tasks earmarked for it in
    /// this round only so that it can show that it works again.
    pub(in crate::node::work) fn may_hand(
        &self,
        task: TaskId,
        state: State,
        to: NodeId,
        probes: &mut u32,
    ) -> bool {
        let Some(cell) = self.cx.ledger.task(task) else { return false };
        let block = self.plans[&task.plan].plan.block(task.index);
        match self.welcome(task, block, cell, to) {
            Welcome::Good => true,
            Welcome::None => false,
            // Where nothing can run it, the task has to use up its attempts, so that it is seen to fail.
            Welcome::Doubtful if state != State::Ready => {
                !self.has_taker(task) && !self.has_larger_runner(task, block, cell, to)
            }
            Welcome::Doubtful => {
                let is_hungry = |trouble: &Trouble| trouble.appetite == Appetite::Probes;
                // One that is running something may be running the last probe.
                let is_idle =
                    self.neighbours.peers[&to].load.as_ref().is_some_and(|load| load.running == 0);
                let is_probe = is_idle
                    && cell.failures().next().is_none()
                    && self.trouble(to, block).is_some_and(is_hungry);
                *probes += u32::from(is_probe);
                is_probe && *probes == 1
            }
        }
    }

    /// Whether a peer seems fit to take the task now.
    pub(in crate::node::work) fn has_taker(&self, task: TaskId) -> bool {
        let Some(cell) = self.cx.ledger.task(task) else { return false };
        let block = self.plans[&task.plan].plan.block(task.index);
        let mut peers = self.neighbours.peers.keys();
        peers.any(|&peer| self.welcome(task, block, cell, peer) == Welcome::Good)
    }

    fn welcome(&self, task: TaskId, block: &Block, cell: &TaskCell, node: NodeId) -> Welcome {
        let Some((peer, load)) =
            self.neighbours.peers.get(&node).and_then(|p| Some((p, p.load.as_ref()?)))
        else {
            return Welcome::None;
        };
        let trouble = self.trouble(node, block);
        if load.slots == 0
            || self.has_had_turn(node, block, cell)
            || block.demand(&self.cx.fleet).rules_out(node)
            || trouble.is_some_and(|trouble| trouble.appetite == Appetite::Nothing)
            || !peer.kinds.contains(&kind_digest(&block.kind, &block.kind_version))
        {
            Welcome::None
        } else if trouble.is_some_and(|trouble| trouble.streak >= Trouble::STREAK)
            || self.work.checks.is_faulty(node)
            || self.room_needed(task, block, cell) > load.result_room_bytes
            || cell.may_repeat_on(node, block.verify)
        {
            Welcome::Doubtful
        } else {
            Welcome::Good
        }
    }

    pub(in crate::node::work) fn trouble(&self, node: NodeId, block: &Block) -> Option<&Trouble> {
        self.cx
            .ledger
            .troubles(node)?
            .value
            .iter()
            .find(|trouble| trouble.kind == block.kind_in(&self.cx.fleet))
    }

    /// Nothing, until a run has shown that the output can be too large.
    pub(super) fn room_needed(&self, task: TaskId, block: &Block, cell: &TaskCell) -> u64 {
        let seen = self.slots.failures.cramped.get(&task).copied();
        let was_cramped = cell.failures().any(lacked_room);
        seen.unwrap_or(if was_cramped { block.output_bytes } else { 0 })
    }

    /// Whether an output that is too large for that peer is worth keeping for a larger disk.
    fn has_larger_runner(&self, task: TaskId, block: &Block, cell: &TaskCell, to: NodeId) -> bool {
        let needed = self.room_needed(task, block, cell);
        let room =
            self.neighbours.peers[&to].load.as_ref().map_or(0, |load| load.result_room_bytes);
        needed > room
            && self.cx.fleet.ids().any(|node| {
                let spec = self.cx.fleet.node(node);
                block.demand(&self.cx.fleet).fits(node)
                    && spec.storage_bytes > needed.max(self.cx.fleet.node(to).storage_bytes)
                    && !cell.tried_on(node)
                    && !self.cx.suspects.is_silent(node)
            })
    }
}
