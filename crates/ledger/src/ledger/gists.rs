//! What a node that lacks a bulky plan's definition needs to tell that other plans have nothing to do with it.

use serde::{Deserialize, Serialize};

use super::runs::{Lattice, Shared};
use super::{Ledger, Shard, ShardKey};
use crate::ids::PlanId;
use crate::plan::{Likeness, Outline, Plan};

/// It travels with the header. A plan may have none, and the default tells nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gist(Option<(Likeness, Vec<Vec<u8>>)>);

impl Lattice for Gist {
    /// Each is true by itself.
    fn join(&mut self, other: &Self) {
        if *other > *self {
            self.clone_from(other);
        }
    }
}

impl Ledger {
    pub fn add_gist(&mut self, id: PlanId, plan: &Plan) {
        let outputs = plan.outputs_outline().prefixes().map(Vec::from).collect();
        let gist = Gist(Some((plan.likeness(), outputs)));
        self.add(ShardKey::Gist(id), Shard::Gist(Shared::new(gist)));
    }

    fn gist(&self, plan: PlanId) -> Option<&(Likeness, Vec<Vec<u8>>)> {
        match self.unfolded(ShardKey::Gist(plan)) {
            Some(Shard::Gist(gist)) => gist.0.as_ref(),
            _ => None,
        }
    }

    pub fn likeness(&self, plan: PlanId) -> Option<Likeness> {
        Some(self.gist(plan)?.0)
    }

    /// False only if the plan makes no name in the outline.
    pub fn may_make(&self, plan: PlanId, names: &Outline) -> bool {
        self.gist(plan).is_none_or(|(_, outputs)| outputs.iter().any(|it| names.meets_prefix(it)))
    }
}
