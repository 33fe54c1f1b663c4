//! This node's part in a [handover](crate::ledger::handover).

use super::AcceptanceMut;
use super::selection::Selection;
use crate::fleet::Since;
use crate::ids::{NodeId, PlanId};
use crate::io::Refusal;
use crate::ledger::runs::Shared;
use crate::ledger::{Shard, ShardKey};
use crate::node::context::Context;
use crate::node::directory::Directory;
use crate::plan::Plan;

/// A refusal names no more of the nodes that it waits for.
const MOST_NAMED: usize = 8;

fn signers(cx: &Context) -> Vec<NodeId> {
    cx.fleet.ids().filter(|&node| !cx.is_retired(node)).collect()
}

/// Only the plans of the fleet's own panel could be given another.
fn old_plans(cx: &Context, plans: &Directory) -> Vec<PlanId> {
    let panel = cx.fleet.own_panel();
    let old = cx.ledger.shards().filter_map(|shard| match shard {
        (ShardKey::Header(plan), Shard::Header(it)) if it.witnesses == panel => Some(plan),
        _ => None,
    });
    let filed = plans.filed.ids().copied();
    old.chain(filed.filter(|&plan| cx.ledger.header(plan).is_some_and(|it| it.witnesses == panel)))
        .collect()
}

impl AcceptanceMut<'_> {
    pub(super) fn sign_handover(&mut self) {
        if self.cx.fleet.escrow.since != Since::Handover || self.cx.ledger.handover().is_complete()
        {
            return;
        }
        let cx = &*self.cx;
        let next = cx.ledger.handover().advanced(cx.me, &signers(cx), || old_plans(cx, self.plans));
        if let Some(next) = next {
            self.cx.ledger.add(ShardKey::Handover, Shard::Handover(Shared::new(next)));
            self.cx.push_soon();
        }
    }
}

impl Selection<'_> {
    /// The plan's first witnesses, unless another node might take others.
    pub(super) fn first_witnesses(&self, plan: &Plan) -> Result<Vec<NodeId>, Refusal> {
        let (fleet, named) = (&self.cx.fleet, &plan.def().witnesses);
        let (old, new) = (fleet.plain_witnesses(named), fleet.witnesses_for(named, &plan.nears()));
        let handover = self.cx.ledger.handover();
        if handover.lists(PlanId::of(plan.content_hash(), &old)) {
            return Ok(old);
        }
        if fleet.escrow.since != Since::Handover {
            if old == fleet.own_panel() && handover.has_signed(self.cx.me) {
                let cause = "this node has gone back to a fleet file from before the basins and \
                             teams, so one file could become two plans; copy the latest one to it";
                return Err(Refusal::Invalid(cause.into()));
            }
        } else if old != new && !handover.is_complete() {
            let (_, awaited) = handover.awaited(&signers(self.cx)).unwrap_or_default();
            return Err(Refusal::Invalid(format!(
                "the fleet is taking up its basins and teams, and this plan's witnesses are not \
                 settled until {} more nodes have answered, such as {:?}; wait for them, retire any \
                 that is lost, or name others at the top of the plan, such as: witnesses = {:?}",
                awaited.len(),
                self.names_of(awaited.iter().take(MOST_NAMED)),
                self.names_of(&self.nearest()),
            )));
        }
        Ok(new)
    }
}
