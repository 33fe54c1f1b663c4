//! Claiming a chain as a whole. A step is of no use without those before it, and those behind it
//! would each wait for a claim of their own.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::ids::{NodeId, PlanId, TaskId};
use crate::ledger::runs::ranges_of;
use crate::node::directory::Inputs;
use crate::node::work::WorkMut;

impl WorkMut<'_> {
    /// The other steps of these tasks' chains that wait for the `holder`, or for a node that fell
    /// silent at about the same time or before.
    pub(super) fn rest_of_chains(
        &self,
        plan: PlanId,
        tasks: Range<u32>,
        holder: NodeId,
    ) -> Vec<Range<u32>> {
        let (cx, known) = (&*self.cx, &self.plans[&plan]);
        if !known.has_chains {
            return Vec::new();
        }
        let silence = |node| cx.clocks.silence(node, cx.now);
        let is_away = |node| {
            node != cx.me
                && holder != cx.me
                && (node == holder || silence(node) > silence(holder) / 2)
        };
        let is_orphan = |index: u32| {
            let block = known.plan.block(index);
            cx.ledger.task(TaskId { plan, index }).is_some_and(|cell| {
                cell.worth_claiming(block.verify, cx.attempts())
                    && cx.clocks.overdue(cell, cx.now).is_some()
                    && self.debtor(cell).is_some_and(is_away)
                    && self.slots.can_run(cx, block)
                    && !self.has_had_turn(cx.me, block, cell)
            })
        };
        let inputs = |index| known.inputs(index, known.plan.block(index));
        let (mut open, mut rest) = (Vec::from_iter(tasks.clone()), BTreeSet::new());
        while let Some(task) = open.pop().filter(|_| rest.len() < cx.limits.step_tasks as usize) {
            let before = known.step_before(task).filter(|_| inputs(task) != Inputs::All);
            // A later step's raw data may exist only beyond the cut.
            let after = known.steps_after(task).filter(|&(index, at)| {
                at == known.plan.block(index).lead || inputs(index) != Inputs::NoLead
            });
            for (index, _) in after.chain(before) {
                if !tasks.contains(&index) && is_orphan(index) && rest.insert(index) {
                    open.push(index);
                }
            }
        }
        ranges_of(rest)
    }
}
