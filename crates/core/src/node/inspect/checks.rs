//! What checks have shown of nodes, kinds and results.

use std::collections::BTreeMap;

use super::Inspector;
use crate::ids::{NodeId, PlanId, TaskId};
use crate::ledger::checks::{Evidence, Variation};
use crate::ledger::trust::Trust;

/// The checks that bear on one node: those that it made, and those of its results.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KindChecks {
    /// `name`, or `name@version`.
    pub kind: String,
    pub agreed: u32,
    pub differed: u32,
    pub difference: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Varying {
    pub kind: String,
    pub how: Variation,
    pub difference: Option<String>,
}

impl Inspector<'_> {
    fn evidence(&self) -> Evidence<'_> {
        Evidence::new(&self.node.cx.ledger, self.fleet(), self.mission_time())
    }

    pub fn trust(&self, node: NodeId) -> Trust {
        self.node.cx.ledger.trust(node)
    }

    pub fn is_faulty(&self, node: NodeId) -> bool {
        self.node.cx.ledger.fault(node).is_some()
    }

    /// For every node of which any are known.
    pub fn checks(&self) -> BTreeMap<NodeId, Vec<KindChecks>> {
        let mut all = BTreeMap::<_, Vec<KindChecks>>::new();
        for (node, kind, tally, sheet) in self.evidence().by_node() {
            let kinds = all.entry(node).or_default();
            if kinds.last().is_none_or(|it| it.kind != kind) {
                kinds.push(KindChecks { kind: kind.into(), ..KindChecks::default() });
            }
            let sum = kinds.last_mut().expect("it has just been added");
            sum.agreed += u32::from(tally.agreed);
            sum.differed += tally.differed();
            if tally.differed() > 0 && sum.difference.is_none() {
                sum.difference.clone_from(&sheet.difference);
            }
        }
        all
    }

    pub fn varying_kinds(&self) -> Vec<Varying> {
        let evidence = self.evidence();
        let found = evidence.variations().chain(evidence.standoffs());
        let mut all = Vec::from_iter(found.map(|(kind, how)| Varying {
            kind: kind.into(),
            how,
            difference: evidence.difference(kind).map(Into::into),
        }));
        all.sort_by(|a, b| a.kind.cmp(&b.kind));
        all.dedup_by(|a, b| a.kind == b.kind);
        all
    }

    /// Whether its accepted result is a faulty node's, and has been neither made again nor flagged.
    pub fn is_in_doubt(&self, task: TaskId) -> bool {
        self.node.cx.is_closed(task) && self.node.lookup().doubt(task).is_some()
    }

    /// Whether it is, or was built on one that is.
    pub fn rests_on_doubt(&self, task: TaskId) -> bool {
        self.is_in_doubt(task) || self.input_in_doubt(task).is_some()
    }

    pub fn results_in_doubt(&self, node: NodeId) -> u64 {
        self.node.work.checks().results_in_doubt().filter(|it| it.1 == node).count() as u64
    }

    /// The same for all nodes, by plan.
    pub fn plans_in_doubt(&self) -> BTreeMap<PlanId, u32> {
        let mut plans = BTreeMap::new();
        for (task, _) in self.node.work.checks().results_in_doubt() {
            *plans.entry(task.plan).or_default() += 1;
        }
        plans
    }
}
