//! A node that is restored from before a [handover](crate::ledger::handover) gives a file its
//! witnesses by the old rule, and so an id that no other node would. Such a plan is *misseated*. It gets no
//! vote, and its home launches the file again under the right id, which outvotes it.

use super::{Known, Plans};
use crate::fleet::{Fleet, Since};
use crate::ids::{NodeId, PlanId};
use crate::ledger::Header;
use crate::node::access::PlansMut;
use crate::node::context::Context;
use crate::node::signals::Signal;
use crate::plan::Plan;

/// The witnesses and id that the new rule gives a plan which has those of the old one.
pub(super) fn by_new_rule(
    plan: &Plan,
    header: &Header,
    fleet: &Fleet,
) -> Option<(Vec<NodeId>, PlanId)> {
    let named = &plan.def().witnesses;
    let is_by_old_rule = fleet.escrow.since == Since::Handover
        && plan.def().edition().is_none()
        && header.witnesses == fleet.plain_witnesses(named);
    let new = is_by_old_rule.then(|| fleet.witnesses_for(named, &plan.nears()))?;
    let id = PlanId::of(plan.content_hash(), &new);
    (new != header.witnesses).then_some((new, id))
}

impl Plans {
    /// Until the handover is complete, a plan may yet turn out to be listed.
    pub fn is_misseated(&self, cx: &Context, plan: PlanId, known: &Known) -> bool {
        let handover = || cx.ledger.handover();
        // Every repeat has the witnesses of the one before it.
        let is_unlisted = || match known.plan.def().repeat() {
            None => !handover().lists(plan),
            Some(repeat) => self.standing.chain(repeat.standing).is_some_and(|chain| {
                chain.plans(repeat.first..=repeat.first).next().is_some()
                    && chain.plans(0..=u32::MAX).all(|(_, it)| !handover().lists(it))
            }),
        };
        known.by_new_rule.is_some()
            && handover().has_ended_old_rule()
            && is_unlisted()
            && !cx.ledger.tasks(plan, 0..known.header.tasks).any(|(_, cell)| cell.closed)
    }

    /// The witnesses and id that a plan should have had, once it is certain to be misseated.
    pub(super) fn right_seating(
        &self,
        cx: &Context,
        plan: PlanId,
    ) -> Option<&(Vec<NodeId>, PlanId)> {
        let known = self.get(&plan).filter(|it| self.is_misseated(cx, plan, it))?;
        known
            .by_new_rule
            .as_ref()
            .filter(|_| cx.ledger.handover().is_complete() && !self.is_outvoted(plan))
    }
}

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
                self.cx.sync.take_plan(right);
                self.launch(right, again, &bytes, header);
                self.cx.push_soon();
            }
            self.note_if_reseated(plan);
        }
    }
}
