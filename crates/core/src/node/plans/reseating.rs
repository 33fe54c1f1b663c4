//! A node that is restored from before a [handover](crate::ledger::handover) gives a file its
//! witnesses by the old rule, and so an id that no other node would. Such a plan is *misseated*. It gets no
//! vote, and its home launches the file again under the right id, which outvotes it.

use super::PlansMut;
use crate::ids::PlanId;
use crate::ledger::Header;
use crate::node::signals::Signal;
use crate::plan::Plan;

impl PlansMut<'_> {
    fn open_by_old_rule(&self) -> Vec<PlanId> {
        self.plans.open().filter(|it| it.1.by_new_rule.is_some()).map(|it| it.0).collect()
    }

    /// Votes that were withheld may now be cast.
    pub fn handover_changed(&mut self) {
        for plan in self.open_by_old_rule() {
            self.cx.signal(Signal::TasksChanged(plan, 0..self.plans[&plan].header.tasks));
        }
    }

    pub fn reseat_plans(&mut self) {
        if !self.cx.ledger.handover().is_complete() {
            return;
        }
        for plan in self.open_by_old_rule() {
            let known = &self.plans[&plan];
            let Some((witnesses, right)) = self.plans.right_seating(self.cx, plan).cloned() else {
                continue;
            };
            if !self.plans.contains_key(&right) && known.home == self.cx.me && self.cx.caught_up() {
                let bytes = known.plan.to_bytes();
                let Ok(again) = Plan::from_bytes(&bytes, &self.cx.fleet) else { continue };
                let header = Header { witnesses, ..Header::clone(&known.header) };
                self.launch(right, again, &bytes, header);
                self.cx.push_soon();
            }
            self.note_if_reseated(plan);
        }
    }
}
