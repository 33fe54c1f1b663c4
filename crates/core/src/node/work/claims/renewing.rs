//! Keeping the token of an overdue task for as long as its run goes on.
//!
//! Any idle node claims such a task once its lease has ended, and that would stop the run. So the holder
//! claims it first. A holder that is lost, or whose run has met its time limit, claims no more.

use crate::node::access::WorkMut;

impl WorkMut<'_> {
    pub(in crate::node::work) fn renew_leases(&mut self) {
        let (now, is_busy) = (self.cx.now, self.work.agenda.has_ready());
        for (task, ran) in Vec::from_iter(self.overdue_runs()) {
            let cell = self.cx.ledger.task(task).filter(|it| it.holder() == Some(self.cx.me));
            let (Some(cell), Some(known)) = (cell, self.plans.get(&task.plan)) else { continue };
            let block = known.plan.block(task.index);
            let runtime = self.slot_time(block).max(block.runtime);
            // A lease for each task of a backlog would split its lots in every ledger.
            let patience = if is_busy { (2 * runtime).saturating_sub(ran) } else { 0 };
            let is_over = self.cx.clocks.overdue(cell, now).is_some();
            if is_over && patience == 0 && self.transport.is_in_touch() {
                let lease = self.cx.lease_for(self.cx.me, runtime, runtime + ran, 0);
                let epoch = cell.epoch().saturating_add(1);
                self.claim(task.plan, task.alone(), lease);
                self.carry_run_into(task, epoch);
                self.cx.push_soon();
            }
            let cell = self.cx.ledger.task(task);
            match cell.map_or(0, |it| self.cx.clocks.until_claimable(it, now)).max(patience) {
                0 => {}
                wait => self.cx.wake_at(now + wait),
            }
        }
    }
}
