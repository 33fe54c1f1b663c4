//! How a running fleet comes to use the places that its nodes have gained.
//!
//! A file that any node took before it had the places must keep its id everywhere. So each node
//! signs twice, and lists the plans that it knows. It signs first once it has the places, and then
//! takes no more plans by the old rule. It signs again once all have, which lists any plan that it
//! got meanwhile from a node that then lost its disk, or was retired.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::runs::Lattice;
use super::{Ledger, Shard, ShardKey};
use crate::ids::{NodeId, PlanId};

/// It always travels whole, so no signature comes without its list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    /// The nodes that have signed once, and twice.
    rounds: [BTreeSet<NodeId>; 2],
    /// Nodes that are added afterwards need not sign.
    is_complete: bool,
    plans: BTreeSet<PlanId>,
}

impl Lattice for Handover {
    fn join(&mut self, other: &Self) {
        for (mine, theirs) in self.rounds.iter_mut().zip(&other.rounds) {
            mine.extend(theirs);
        }
        self.is_complete |= other.is_complete;
        self.plans.extend(&other.plans);
    }
}

impl Handover {
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn has_signed(&self, node: NodeId) -> bool {
        self.rounds[0].contains(&node)
    }

    /// Whether every node has been known to have the places.
    pub fn has_ended_old_rule(&self) -> bool {
        !self.rounds[1].is_empty()
    }

    /// Whether the plan was taken by the old rule.
    pub fn lists(&self, plan: PlanId) -> bool {
        self.plans.contains(&plan)
    }

    /// The first round that some of these nodes have yet to sign, and which of them.
    pub fn awaited(&self, nodes: &[NodeId]) -> Option<(usize, Vec<NodeId>)> {
        let missing = |signed: &BTreeSet<NodeId>| {
            Vec::from_iter(nodes.iter().copied().filter(|node| !signed.contains(node)))
        };
        self.rounds.iter().map(missing).enumerate().find(|(_, missing)| !missing.is_empty())
    }

    /// This with the next step of `me`, if it has one. `nodes` are all that are not retired.
    pub fn advanced(
        &self,
        me: NodeId,
        nodes: &[NodeId],
        known_plans: impl FnOnce() -> Vec<PlanId>,
    ) -> Option<Self> {
        if self.is_complete {
            return None;
        }
        let Some((round, missing)) = self.awaited(nodes) else {
            return Some(Self { is_complete: true, ..self.clone() });
        };
        missing.contains(&me).then(|| {
            let mut next = self.clone();
            next.rounds[round].insert(me);
            next.plans.extend(known_plans());
            next
        })
    }
}

impl Ledger {
    pub fn handover(&self) -> &Handover {
        static NONE: Handover = Handover {
            rounds: [BTreeSet::new(), BTreeSet::new()],
            is_complete: false,
            plans: BTreeSet::new(),
        };
        match self.unfolded(ShardKey::Handover) {
            Some(Shard::Handover(handover)) => handover,
            _ => &NONE,
        }
    }
}
