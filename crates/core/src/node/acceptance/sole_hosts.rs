//! Tasks whose runs differ, and that no other node can run to be their *arbiter*.
//!
//! A node may settle that by itself if the plan names no other host. Any one fleet file may be
//! outdated, so files rule the others out only once every node has said so of its own, knowing of
//! the mismatch. An absent node's word is waited for through any cut. A program or room may yet come, so
//! their lack only fails the task at its deadline.

use std::collections::BTreeMap;
use std::ops::Range;

use super::AcceptanceMut;
use crate::ids::{NodeId, PlanId, TaskId};
use crate::ledger::BatchId;
use crate::ledger::task::{Marks, TaskCell};
use crate::node::directory::{Known, due};

impl AcceptanceMut<'_> {
    pub(super) fn mark_sole_hosts(&mut self, plan: PlanId, tasks: Range<u32>) {
        let (me, mut facts) = (self.cx.me, Vec::new());
        let is_left = |node: &NodeId| !self.cx.is_retired(*node);
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
            let Some(run) = cell.run_without_arbiter() else { continue };
            let Some(known) = self.plans.get(&plan) else { return };
            let has_said = |node| cell.votes.contains(&cell.word_of_one_host(node));
            for (tasks, block) in known.plan.by_block(tasks) {
                let (demand, maker) = (block.demand(&self.cx.fleet), [run.start.node]);
                let is_alone = !cell.is_given_up() && self.cx.hosts(demand).eq(maker);
                if demand.named().filter(is_left).eq(maker)
                    || is_alone && self.cx.fleet.ids().filter(is_left).all(has_said)
                {
                    facts.push((tasks, TaskCell::run(run, 0, Marks::SOLE_HOST)));
                } else if is_alone && !has_said(me) && !cell.has_word_of(me) {
                    let votes = [cell.word_of_one_host(me)].into();
                    facts.push((tasks, TaskCell { votes, ..TaskCell::default() }));
                }
            }
        }
        for (tasks, fact) in facts {
            self.cx.ledger.add_to_tasks(plan, tasks, fact);
        }
    }

    /// Hosts are retired with no change of a task.
    pub(super) fn review_sole_hosts(&mut self) {
        let mut open = Vec::new();
        for (plan, known) in self.plans.open_in_turn(self.cx.mission_time()) {
            for &number in &known.open_batches {
                let tasks = BatchId { plan, number }.tasks();
                open.push((plan, tasks.start..tasks.end.min(known.header.tasks)));
            }
        }
        for (plan, tasks) in open {
            self.mark_sole_hosts(plan, tasks);
        }
    }

    /// Whether the deadline of these tasks of one block has passed, and still no other node can run them.
    pub(super) fn has_missed_arbiter(
        &self,
        known: &Known,
        plan: PlanId,
        mut tasks: Range<u32>,
        cell: &TaskCell,
    ) -> bool {
        let Some(maker) = cell.run_without_arbiter().map(|run| run.start.node) else {
            return false;
        };
        // The maker may be the only node that knows the size of the inputs.
        let is_alone = |index| {
            cell.has_word_of(maker) || self.is_only_able(maker, known, TaskId { plan, index })
        };
        let block = known.plan.block(tasks.start);
        let will_say = |node| {
            self.cx.is_retired(node)
                || cell.votes.contains(&cell.word_of_one_host(node))
                || !cell.has_word_of(node)
                    && self.cx.clocks.silence_over_restarts(node, self.cx.now)
                        < self.cx.fleet.silence
        };
        let may_be_marked = || {
            self.cx.hosts(block.demand(&self.cx.fleet)).eq([maker])
                && self.cx.fleet.ids().all(will_say)
        };
        due(&known.header, block, Some(cell)) < self.cx.mission_time()
            && !may_be_marked()
            && cell
                .results()
                .all(|run| run.marks.has(Marks::SAVED) && run.marks.has(Marks::GROUNDED))
            && tasks.all(is_alone)
    }

    /// Whether every other host lacks the program, by its last word, or room for the inputs.
    fn is_only_able(&self, node: NodeId, known: &Known, task: TaskId) -> bool {
        let (fleet, block) = (&self.cx.fleet, known.plan.block(task.index));
        let inputs: BTreeMap<_, _> = (known.real_inputs(task.index))
            .filter_map(|(name, _)| self.lookup().input_copy(task.plan, &name).ok())
            .map(|place| self.storage.shelf().open(place).1)
            .map(|extent| (extent.blob.hash, extent))
            .collect();
        let has_room = |host| {
            let peer = self.neighbours.peers.get(&host);
            let is_there = |pack| {
                peer.is_some_and(|peer| peer.send_queue.known_to_have(pack))
                    || self.cx.ledger.pack(pack).is_some_and(|cell| cell.kept_by(host))
            };
            let lacking = inputs.values().filter(|it| !is_there(it.pack));
            // Only a host that is in contact tells how much room it could make.
            let room = peer.and_then(|peer| peer.load.as_ref()).map(|it| it.result_room_bytes);
            lacking.map(|it| self.cx.full_size(it.blob.size)).sum::<u64>()
                <= room.unwrap_or(fleet.node(host).storage_bytes)
        };
        let is_able = |host| {
            let mut troubles = self.cx.ledger.troubles(host).into_iter().flat_map(|it| &it.value);
            has_room(host)
                && !troubles.any(|it| it.is_lack_of_program() && it.kind == block.kind_in(fleet))
        };
        self.cx.hosts(block.demand(fleet)).filter(|&host| host == node || is_able(host)).eq([node])
    }
}
