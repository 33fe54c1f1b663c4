//! Counting, on a plan's home, the tasks that are accepted after their deadline.

use std::ops::Range;

use rangemap::RangeSet;

use crate::ids::PlanId;
use crate::ledger::Header;
use crate::ledger::task::TaskCell;
use crate::node::access::PlansMut;
use crate::plan::Block;
use crate::time::Millis;

impl PlansMut<'_> {
    pub fn count_late_tasks(&mut self, plan: PlanId, tasks: Range<u32>) {
        let now = self.cx.mission_time();
        let Some(known) = self.plans.directory.get_mut(&plan) else { return };
        if known.home != self.cx.me {
            known.judged = None;
            return;
        }
        let accepted = |tasks| self.cx.ledger.tasks(plan, tasks).filter(|(_, cell)| cell.closed);
        // What was accepted before this node started, or took the lead, has been counted or never will be.
        let before = || accepted(0..known.plan.task_count()).map(|(tasks, _)| tasks).collect();
        let judged: &mut RangeSet<u32> = known.judged.get_or_insert_with(before);
        let mut late = 0;
        for (tasks, cell) in accepted(tasks) {
            let parts = judged.gaps(&tasks).flat_map(|tasks| known.plan.by_block(tasks));
            let overdue = parts.filter(|(_, block)| due(&known.header, block, Some(cell)) < now);
            late += overdue.map(|(tasks, _)| tasks.len() as u32).sum::<u32>();
            judged.insert(tasks);
        }
        if late > 0 {
            self.cx.ledger.add_late_tasks(plan, late);
        }
    }
}

/// The deadline that the planner set, which can be later than the one that the scheduler works to.
pub fn due(header: &Header, block: &Block, cell: Option<&TaskCell>) -> Millis {
    let amended = cell.and_then(|cell| cell.orders.as_ref()?.deadline);
    header.submitted.saturating_add(amended.map_or(block.deadline, |(_, span)| span))
}
