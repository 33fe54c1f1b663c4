//! What the other components may ask about the work in hand.

use super::{STALL_BEATS, STALL_SETBACKS};
use crate::ids::{NodeId, TaskId};
use crate::ledger::values::Appetite;
use crate::node::context::{BUSY_TASKS, Context};
use crate::node::plans::Plans;
use crate::node::storage::{Storage, Tenant};
use crate::node::work::Work;
use crate::plan::Block;
use crate::time::{MINUTE, Millis};

/// Word of a shorter run would mostly be out of date, since a load is told every two minutes.
const LONG_RUN: Millis = 5 * MINUTE;

impl Work {
    pub fn can_run(&self, cx: &Context, block: &Block) -> bool {
        self.is_able(cx, block) && self.stand_ins_for(cx, block).next().is_none()
    }

    /// The nodes that could run the block's tasks in place of this one, if it is faulty.
    pub(in crate::node::work) fn stand_ins_for(
        &self,
        cx: &Context,
        block: &Block,
    ) -> impl Iterator<Item = NodeId> {
        let is_willing = move |node| {
            let mut troubles = cx.ledger.troubles(node).into_iter().flat_map(|it| &it.value);
            !troubles
                .any(|it| it.kind == block.kind_in(&cx.fleet) && it.appetite == Appetite::Nothing)
        };
        let nodes = self.checks.stand_ins().iter().copied();
        nodes.filter(move |&it| block.demand(&cx.fleet).fits(it) && is_willing(it))
    }

    pub(in crate::node::work) fn is_able(&self, cx: &Context, block: &Block) -> bool {
        let key = block.kind_in(&cx.fleet);
        let kind = cx.fleet.kinds.get(key).filter(|kind| !kind.absent);
        // Most versions are empty, and `==` passes their dangling pointers to `memcmp`, whose masked
        // loads then take hundreds of cycles.
        kind.is_some_and(|kind| kind.version.bytes().eq(block.kind_version.bytes()))
            && block.demand(&cx.fleet).fits(cx.me)
            && !self.failures.is_resting(key)
    }

    /// Whether it has enough work in hand for a pause in its chatter to go unnoticed.
    pub fn is_busy(&self) -> bool {
        self.agenda.len() > BUSY_TASKS
    }

    pub fn is_input_of_duty(&self, plans: &Plans, name: &str) -> bool {
        let mut uses = plans.uses_of(name, None).into_iter();
        uses.any(|(plan, tasks, _)| self.agenda.within(plan, tasks).next().is_some())
    }

    pub fn slot_count(&self, cx: &Context) -> u32 {
        let throttle = self.slots.throttle.filter(|&(_, until)| cx.now < until);
        throttle.map_or(u32::MAX, |(slots, _)| slots).min(cx.spec().slots)
    }

    /// Whether this node's own disk or budget keeps it from running tasks. It then offers peers no slots,
    /// so that its queue goes to them, and goes on trying with whatever is left.
    pub fn is_stalled(&self, cx: &Context, storage: &Storage) -> bool {
        let until = self.slots.resting_until + STALL_BEATS * cx.pace.tempo();
        self.slots.setbacks >= STALL_SETBACKS && cx.now < until
            || storage.room_for(cx, Tenant::Output) == 0
            || self.is_tired(cx)
    }

    pub fn long_runs(&self, cx: &Context) -> Vec<TaskId> {
        let jobs = self.slots.occupancy.occupants(cx.now);
        let long = jobs.filter(|(_, job)| job.ran + job.left >= LONG_RUN);
        long.filter_map(|(id, _)| self.slots.jobs.get(&id)?.task()).collect()
    }

    /// The work at speed 1 that is left of the running jobs.
    pub fn committed_work(&self, cx: &Context) -> Millis {
        let left =
            self.slots.occupancy.occupants(cx.now).map(|(_, it)| it.left * u64::from(it.width));
        (left.sum::<Millis>() as f64 * cx.spec().speed) as Millis
    }
}
