//! Which nodes cannot make sure runs, and what that costs a plan.

use super::Inspector;
use crate::ids::NodeId;
use crate::needs::UnsureNodes;
use crate::plan::Plan;
use crate::policy::Figure;
use crate::time::Millis;

impl Inspector<'_> {
    /// Whether the node's runs of a script need a second, by its last word.
    pub fn is_unsure(&self, node: NodeId) -> bool {
        let cx = &self.node.cx;
        match node == cx.me {
            true => cx.is_unsure,
            false => (cx.ledger.profile(node))
                .is_some_and(|it| it.value.figures.get(Figure::Unsure).is_some()),
        }
    }

    pub fn unsure_nodes(&self) -> UnsureNodes {
        UnsureNodes::of(self.fleet(), |node| self.is_unsure(node) && !self.is_retired(node))
    }

    /// The runtime that those nodes are expected to add to the plan's, by its own estimates.
    pub fn second_runs(&self, plan: &Plan) -> Millis {
        let unsure = self.unsure_nodes();
        let processes = plan.blocks().iter().filter(|block| !block.rides());
        let added = processes.map(|block| {
            let runtime = block.runtime as f64 * block.tasks.len() as f64;
            runtime * unsure.share_repeated(block, self.fleet())
        });
        added.sum::<f64>() as Millis
    }
}
