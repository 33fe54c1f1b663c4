//! Recording who did what to a plan. What concerns the repeats of a standing plan is kept under its id,
//! since some of them have yet to be made.

use crate::ids::PlanId;
use crate::ledger::deeds::{Act, Deed, Deeds};
use crate::ledger::runs::Shared;
use crate::ledger::{Shard, ShardKey};
use crate::node::Node;
use crate::plan::Plan;

impl Node {
    /// A driver calls this right after the command, so that both are in one commit.
    pub fn note_deed(&mut self, mut plan: PlanId, mut deed: Deed) {
        if let Some(repeat) = self.plans.get(&plan).and_then(|known| known.plan.def().repeat())
            && (deed.act == Act::Submit || deed.repeats.is_some())
        {
            plan = PlanId(repeat.standing);
            deed.repeats.get_or_insert([0, u32::MAX]);
        }
        // It follows those that are known here, whatever the clocks say.
        let last = self.cx.ledger.deeds(plan).last().map_or(0, |last| last.at.saturating_add(1));
        let deed = Deed { at: last.max(self.cx.mission_time()), node: self.cx.me, ..deed };
        self.cx.ledger.add(ShardKey::Deeds(plan), Shard::Deeds(Shared::new(Deeds([deed].into()))));
        self.settle();
    }

    /// Oldest first.
    pub(in crate::node) fn deeds(&self, id: PlanId, plan: Option<&Plan>) -> Vec<Deed> {
        let rounds = [id].into_iter().chain(self.plans.other_rounds(id));
        let of_planners =
            rounds.flat_map(|it| self.cx.ledger.deeds(it)).filter(|it| it.act != Act::Ran);
        let mut deeds = Vec::from_iter(of_planners.cloned());
        if let Some(repeat) = plan.and_then(|plan| plan.def().repeat()) {
            let is_about_it =
                |deed: &&Deed| deed.repeats.is_some_and(|[a, b]| (a..=b).contains(&repeat.number));
            deeds
                .extend(self.cx.ledger.deeds(PlanId(repeat.standing)).filter(is_about_it).cloned());
            deeds.sort();
        }
        deeds
    }
}
