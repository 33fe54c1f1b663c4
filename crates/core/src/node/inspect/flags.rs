//! Names for which different bytes were found.

use super::catalog::first_after;
use super::{Catalog, Firmness, Inspector, PlanState};
use crate::ids::{Hash, NameKey, NodeId, PlanId, RunId};
use crate::ledger::rolls::Fingerprint;
use crate::ledger::task::{Marks, TaskCell};

/// One run's result, or one node's raw data, under a flagged name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Side {
    pub node: NodeId,
    /// Two plans can make one name.
    pub plan: Option<PlanId>,
    pub run: Option<RunId>,
    /// Token state holds no hashes, so it is known only if the bytes are here.
    pub hash: Option<Hash>,
    pub firmness: Firmness,
    pub refused: bool,
}

/// The first `limit` names after `after` that may be flagged. [`Inspector::has_flag`] tells.
pub fn flagged_names(
    plans: &[PlanState],
    catalog: &Catalog,
    after: &str,
    limit: usize,
) -> Vec<String> {
    let tasks = plans.iter().flat_map(PlanState::flagged_names);
    first_after(tasks.chain(catalog.clashes()), after, limit)
}

impl Inspector<'_> {
    pub fn has_flag(&self, name: &str) -> bool {
        self.node.plans.producers(name).any(|task| self.cell(task).is_some_and(TaskCell::flagged))
            || self.node.names.rolls().clashes.contains(name)
            || self.node.lookup().is_short_list(name)
            || self.copies(name).iter().any(|copy| copy.flagged)
    }

    pub fn sides(&self, name: &str) -> Vec<Side> {
        let mut sides: Vec<Side> = Vec::new();
        let mut add = |side: Side| {
            let same = |known: &Side| match side.run {
                Some(_) => (known.plan, known.run) == (side.plan, side.run),
                None => (known.node, known.hash) == (side.node, side.hash),
            };
            if !sides.iter().any(same) {
                sides.push(side);
            }
        };
        for copy in self.copies(name) {
            let run = copy.item.lineage().map(|lineage| lineage.run);
            let node = run.map_or(copy.item.birth(copy.extent.pack).start, |run| run.start).node;
            add(Side {
                node,
                plan: copy.item.lineage().map(|lineage| lineage.task.plan),
                run,
                hash: Some(copy.item.blob.hash),
                firmness: copy.firmness,
                refused: copy.refused,
            });
        }
        let here = |bytes| {
            self.copies(name).iter().any(|c| Fingerprint::of_blob(c.item.blob).matches(bytes))
        };
        for (_, node) in
            self.node.names.rolls().bindings(NameKey::of(name)).filter(|&(b, _)| !here(b))
        {
            let firmness = Firmness::Local;
            add(Side { node, plan: None, run: None, hash: None, firmness, refused: false });
        }
        for task in self.node.plans.producers(name) {
            let Some(cell) = self.cell(task) else { continue };
            let finished = cell.runs.iter().filter(|run| run.failure().is_none());
            for run in cell.accepted.iter().copied().chain(finished.map(|run| run.id)) {
                let firmness = match (cell.accepts(run), cell.marked(run, Marks::SAVED)) {
                    (true, _) => Firmness::Accepted,
                    (false, true) => Firmness::Saved,
                    (false, false) => Firmness::Local,
                };
                let refused = cell.marked(run, Marks::REFUSED);
                let (node, plan) = (run.start.node, Some(task.plan));
                add(Side { node, plan, run: Some(run), hash: None, firmness, refused });
            }
        }
        sides
    }
}
