//! What a driver must know to keep the right programs at hand.

use super::Inspector;
use crate::ids::NameKey;
use crate::ledger::task::TaskCell;

impl Inspector<'_> {
    /// Whether a task that may yet run names that version of the kind.
    pub fn has_open_task_of(&self, kind: &str, version: &str) -> bool {
        let may_run = |cell: &TaskCell| !(cell.is_over() || cell.cancelled() || cell.is_given_up());
        self.node.plans.open().any(|(id, known)| {
            let blocks = known.plan.by_block(0..known.header.tasks);
            let blocks = blocks.filter(|(_, it)| it.kind == kind && it.kind_version == version);
            blocks
                .flat_map(|(tasks, _)| self.node.cx.ledger.tasks(id, tasks))
                .any(|(_, cell)| may_run(cell))
        })
    }

    /// Whether a node that this one is linked to, or writes letters to, asks for the dataset.
    pub fn is_asked_for_nearby(&self, name: &str) -> bool {
        let (neighbours, name) = (&self.node.neighbours, NameKey::of(name));
        let mut nearby = neighbours.peers.keys().chain(neighbours.correspondents.keys());
        nearby.any(|&node| self.node.requests.is_wanted(name, node))
    }
}
