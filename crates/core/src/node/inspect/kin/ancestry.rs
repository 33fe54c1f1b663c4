//! Telling that a task is built on one that a revision has replaced. A revision takes along only the
//! readers that its node knew of, and that were not cancelled.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::ids::{PlanId, TaskId};
use crate::node::inspect::Inspector;
use crate::plan::{Outdated, Plan, Series, Versions};

/// Some plans, those that they read from, and the revisions of all. It is asked away from the node's thread.
pub struct Ancestry {
    plans: BTreeMap<PlanId, Arc<Plan>>,
    /// For each, those that may make its inputs.
    makers: BTreeMap<PlanId, Vec<PlanId>>,
    /// The name of a revision of one of them, of which only the header has come.
    pub awaited: Option<String>,
}

impl Inspector<'_> {
    pub fn ancestry(&self, of: impl Iterator<Item = PlanId>) -> Ancestry {
        let (plans, mut found) = (&self.node.plans, BTreeMap::new());
        let mut open = Vec::from_iter(of.filter(|_| plans.has_revisions()));
        let mut makers = BTreeMap::new();
        while let Some(id) = open.pop() {
            let Some(plan) = self.plan(id).filter(|_| !found.contains_key(&id)) else { continue };
            found.insert(id, plan.clone());
            let upstream = Vec::from_iter(plans.makers_under(plan.inputs_outline().prefixes()));
            open.extend(plans.next_of_kin(id).iter().chain(&upstream));
            makers.insert(id, upstream);
        }
        let revises_one = |name: &&String| {
            let number = name.rsplit_once("@r").and_then(|(_, digits)| digits.parse().ok());
            number.is_some_and(|n| {
                found.values().any(|it| Series::Revisions.name(&it.def().name, n) == **name)
            })
        };
        let headers = plans.undefined().filter_map(|id| self.node.cx.ledger.header(id));
        Ancestry {
            awaited: headers.map(|header| &header.name).find(revises_one).cloned(),
            plans: found,
            makers,
        }
    }
}

impl Ancestry {
    pub fn check(&self, tasks: impl Iterator<Item = TaskId>) -> Result<(), Outdated> {
        Versions::new(self.plans.iter().map(|(&id, plan)| (id, &**plan)).collect())
            .check(tasks, &self.makers)
    }
}
