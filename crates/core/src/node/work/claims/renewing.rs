//! Keeping the token of an overdue task for as long as its run goes on.
//!
//! Any idle node claims such a task once its leases have ended, and that would stop the run. So the holder
//! adds one of its own, which binds whoever hears of it. A holder that is lost, or whose run has met its
//! time limit, adds no more.

use crate::io::Notice;
use crate::ledger::clocks::CLAIM_MARGIN;
use crate::ledger::task::TaskCell;
use crate::node::work::WorkMut;

impl WorkMut<'_> {
    pub(in crate::node::work) fn renew_leases(&mut self) {
        let (now, is_busy) = (self.cx.now, self.agenda.has_ready());
        for (task, ran) in Vec::from_iter(self.overdue_runs()) {
            let cell = self.cx.ledger.task(task).filter(|it| it.holder() == Some(self.cx.me));
            let (Some(cell), Some(known)) = (cell, self.plans.get(&task.plan)) else { continue };
            let runtime = self.slot_time(known.plan.block(task.index));
            // A lease for each task of a backlog would split its lots in every ledger.
            let patience = if is_busy { (2 * runtime).saturating_sub(ran) } else { 0 };
            let left = self.cx.clocks.until_claimable(cell, now).saturating_sub(CLAIM_MARGIN);
            let mut wait = left.max(patience);
            if wait == 0 {
                wait = runtime + ran + CLAIM_MARGIN;
                let lease = self.cx.clocks.lease(wait, now);
                let fact = TaskCell { leases: [lease].into(), ..TaskCell::default() };
                self.cx.ledger.add_to_task(task, fact);
                self.cx.notice(Notice::Renewed { task, lease });
                self.cx.push_soon();
            }
            self.cx.wake_at(now + wait);
        }
    }
}
