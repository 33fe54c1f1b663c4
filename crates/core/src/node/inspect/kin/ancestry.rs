//! Whether tasks that nothing is known to replace may pass for the latest of their names.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use crate::ids::{PlanId, TaskId};
use crate::node::directory::KinWalk;
use crate::node::inspect::{Inspector, Taint};
use crate::plan::{Outdated, Series};

/// How all that some plans are built on stands. It is asked away from the node's thread.
pub struct Ancestry {
    taint: Arc<Taint>,
    /// The name of a revision of one of those, of which only the header has come.
    pub awaited: Option<String>,
}

impl Ancestry {
    /// Refuses a task that is outdated, unless only by a version that a planner has named. It leaves
    /// one that is withdrawn to be refused by itself, so that the rest of its plan can be read.
    pub fn check(&self, mut tasks: impl Iterator<Item = TaskId>) -> Result<(), (TaskId, Outdated)> {
        tasks.try_for_each(|task| {
            let validity = self.taint.validity(task);
            let cause = validity.outdated.filter(|it| !it.is_named && !validity.withdrawn);
            cause.map_or(Ok(()), |cause| Err((task, cause)))
        })
    }
}

impl Inspector<'_> {
    pub fn ancestry(&self, of: impl Iterator<Item = PlanId>) -> Ancestry {
        Ancestry { taint: self.taint().clone(), awaited: self.awaited_revision(of).map(Into::into) }
    }

    /// Whether a revision has replaced any of these tasks. Their tokens can say so before it comes.
    pub fn is_any_replaced(&self, plan: PlanId, tasks: &[Range<u32>]) -> bool {
        let mut cells = tasks.iter().flat_map(|it| self.node.cx.ledger.tasks(plan, it.clone()));
        cells.any(|(_, cell)| cell.is_replaced())
    }

    fn awaited_revision(&self, of: impl Iterator<Item = PlanId>) -> Option<&str> {
        let plans = &self.node.plans;
        let headers = plans.undefined().filter_map(|id| self.node.cx.ledger.header(id));
        let numbered = |name: &str| name.rsplit_once("@r")?.1.parse().ok();
        let awaited =
            Vec::from_iter(headers.filter_map(|it| Some((&*it.name, numbered(&it.name)?))));
        let (mut open, mut seen) =
            (Vec::from_iter(of.filter(|_| !awaited.is_empty())), BTreeSet::new());
        let mut walk = KinWalk::default();
        while let Some(id) = open.pop() {
            let Some(plan) = self.plan(id).filter(|_| seen.insert(id)) else { continue };
            let revises_it =
                |it: &&(&str, u32)| Series::Revisions.name(&plan.def().name, it.1) == it.0;
            if let Some((name, _)) = awaited.iter().find(revises_it) {
                return Some(name);
            }
            open.extend(walk.next_of_kin(plans, id));
            open.extend(plans.makers_under(plan.inputs_outline().prefixes()));
        }
        None
    }
}
