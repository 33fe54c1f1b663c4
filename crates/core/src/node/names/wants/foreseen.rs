//! Raw data that a node's tasks read, while that node lacks more names than it can ask for.
//!
//! A name that comes to exist after its trial would wait hours for its turn. So each node that gets
//! such data takes it for wanted.

use super::NamesMut;
use crate::ids::{NameKey, NodeId, TaskId};
use crate::node::context::Context;
use crate::node::demand::{Asker, List};
use crate::node::shelf::Place;

fn waits_on(cx: &Context, task: TaskId, node: NodeId) -> bool {
    !super::is_made_or_stopped(cx, task)
        && cx.ledger.task(task).is_some_and(|cell| cell.holder() == Some(node))
}

impl NamesMut<'_> {
    /// Call when the node has published so many wants.
    pub(super) fn review_foreseen(&mut self, node: NodeId, wants: usize) {
        // Inputs have over half of the places in a list that is full.
        if node != self.cx.me && 2 * wants > self.cx.limits.wants {
            let names = self.requests.foreseen.entry(node).or_default();
            names.retain(|&(_, task)| waits_on(self.cx, task, node));
            self.note_foreseen(node);
        } else if self.requests.foreseen.remove(&node).is_some() {
            self.requests.unlink(Asker { node, list: List::Foreseen });
        }
    }

    pub(super) fn foresee_wants(&mut self, name: NameKey, place: Place) {
        let (item, shelf) = (self.storage.shelf().item(place), self.storage.shelf());
        if self.requests.foreseen.is_empty() || !item.is_raw() {
            return;
        }
        let (pack, mut askers) = (shelf.pack_at(place).manifest.id, Vec::new());
        for (plan, tasks, _) in self.plans.uses_of(&item.name, None) {
            for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
                let task = TaskId { plan, index: tasks.start };
                if let Some(node) = cell.holder()
                    && node != pack.start.node
                    && !self.requests.wanters(pack).contains(&node)
                    && !askers.contains(&node)
                    && waits_on(self.cx, task, node)
                    && let Some(names) = self.requests.foreseen.get_mut(&node)
                {
                    names.push_front((name, task));
                    names.truncate(self.cx.limits.wants);
                    askers.push(node);
                }
            }
        }
        for node in askers {
            self.note_foreseen(node);
        }
    }

    fn note_foreseen(&mut self, node: NodeId) {
        let names = self.requests.foreseen[&node].iter().map(|&(name, _)| name).collect();
        self.note_asked(Asker { node, list: List::Foreseen }, names);
    }
}
