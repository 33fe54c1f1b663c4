//! Which nodes can tell that the fleet no longer has a plan's version, or a node for it. To one whose
//! fleet file is older than the plan, it looks the same.

use super::known::Known;
use crate::fleet::Fleet;
use crate::ids::NodeId;
use crate::ledger::task::TaskCell;
use crate::node::context::Context;
use crate::plan::Plan;

pub(super) fn fits(plan: &Plan, fleet: &Fleet) -> bool {
    plan.blocks().iter().all(|block| {
        fleet.kinds.get(block.kind_in(fleet)).is_some_and(|it| it.version == block.kind_version)
            && block.demand(fleet).hosts().nth(usize::from(block.verify)).is_some()
    })
}

impl Known {
    /// The nodes whose fleet files gave the plan its versions.
    pub fn minters(&self) -> impl Iterator<Item = NodeId> {
        self.header.leases.iter().map(|lease| lease.clock.node)
    }

    /// Whether this node may take a task for stranded, if its fleet file says so. A later file is no
    /// longer awaited from a node that is gone.
    pub fn may_judge_by_fleet_file(&self, cx: &Context, cell: &TaskCell) -> bool {
        let (homes, is_gone) =
            (&self.header.homes, |it| cx.is_retired(it) || cx.suspects.is_gone(it));
        self.minters().any(|it| it == cx.me)
            || homes.contains(&cx.me) && (self.has_fitted || self.minters().all(is_gone))
            // Nobody takes over an old plan. But to a group that is cut off, all others look gone.
            || self.minters().chain(homes.iter().copied()).all(|it| cx.is_retired(it))
            || self.minters().chain(homes.iter().copied()).any(|it| cell.has_word_of(it))
    }
}
