//! Work that crosses a relay, or a lander without slots.
//!
//! Such a *dealer* takes work for the sake of the nodes that it meets, and sells it to them as any
//! lander does. What none of them takes becomes a plain misfit, which goes to any node that can run it.

use crate::fleet::Role;
use crate::ids::{NodeId, TaskId};
use crate::ledger::task::TaskCell;
use crate::node::work::WorkMut;
use crate::plan::Block;
use crate::policy::LaneId;
use crate::time::{MINUTE, Millis};

/// A sale ends once nothing has been taken for this share of the plan's span, and for this many mean
/// waits for the nearest neighbour with slots that still comes.
const SPAN_SHARE: u64 = 8;
const WAITS: u64 = 4;

impl WorkMut<'_> {
    pub(super) fn is_dealer(&self, node: NodeId) -> bool {
        let spec = self.cx.fleet.nodes.get(node.index());
        spec.is_some_and(|spec| spec.slots == 0 && spec.role == Role::Lander)
    }

    /// Whether any node with slots will do for the task, as a relay's prices assume.
    pub(super) fn suits_a_relay(&self, block: &Block, cell: &TaskCell) -> bool {
        cell.runs.is_empty() && !block.demand(&self.cx.fleet).is_choosy()
    }

    /// Whether this node is a relay that sells the task. A sale that has ended does not begin again.
    pub(in crate::node::work) fn relays(
        &self,
        task: TaskId,
        block: &Block,
        cell: &TaskCell,
    ) -> bool {
        self.is_dealer(self.cx.me)
            && self.suits_a_relay(block, cell)
            && (self.agenda.get(task))
                .is_none_or(|duty| duty.is_relayed && !self.is_unsold(task, duty.lane()))
    }

    fn is_unsold(&self, task: TaskId, lane: LaneId) -> bool {
        let span = lane.urgency.due.saturating_sub(self.plans[&task.plan].header.submitted);
        let has_slots = |node| self.cx.fleet.contains(node) && self.cx.fleet.node(node).slots > 0;
        let met =
            self.cx.ledger.profile(self.cx.me).into_iter().flat_map(|it| &it.value.neighbours);
        // The wait for one that has left grows as fast as the sale ages.
        let may_come = |node| !self.neighbours.contacts.has_left(node, self.cx.now);
        let buyers = met.filter(|&&(node, _)| has_slots(node) && may_come(node));
        let minutes = buyers.map(|&(_, minutes)| minutes);
        let unsold_for = self.agenda.unsold_for(lane, self.cx.mission_time());
        unsold_for > span / SPAN_SHARE
            && unsold_for > WAITS * minutes.min().map_or(0, Millis::from) * MINUTE
    }

    pub(in crate::node::work) fn end_stale_sales(&mut self) {
        if !self.is_dealer(self.cx.me) {
            return;
        }
        let mut unsold: Vec<TaskId> = Vec::new();
        for lane in self.agenda.lanes() {
            let ready = self.agenda.ready(lane.id).into_iter().flat_map(|it| it.iter());
            unsold.extend(ready.take_while(|&task| self.is_unsold(task, lane.id)));
        }
        for span in unsold.chunk_by(|task, next| next.follows(*task)) {
            self.review_duties(span[0].plan, span[0].index..span[0].index + span.len() as u32);
        }
    }
}
