//! What other nodes have told of the programs that they have, and of their runs.

use super::Inspector;
use crate::figures::Figure;
use crate::ids::{NodeId, TaskId};
use crate::ledger::task::TaskCell;
use crate::needs::Demand;
use crate::node::context::kind_digest;
use crate::plan::{Block, BlockKeys};

impl<'a> Inspector<'a> {
    /// The kinds whose latest program the node lacks, by its last word.
    pub fn lacking_kinds(&self, node: NodeId) -> impl Iterator<Item = &'a str> + use<'a> {
        let kinds = &self.fleet().kinds;
        self.lacking_versions(node)
            .filter(|&key| kinds.get(key).is_none_or(|it| it.name(key) == key))
    }

    /// The same with the earlier versions, which a node has only while tasks need them.
    fn lacking_versions(&self, node: NodeId) -> impl Iterator<Item = &'a str> + use<'a> {
        let troubles = self.node.cx.ledger.troubles(node).into_iter().flat_map(|card| &card.value);
        troubles.filter(|it| it.is_lack_of_program()).map(|it| it.kind.as_str())
    }

    /// The nodes that may run the kind with this key. Each comes with whether it has that version's
    /// program, by its last word, or with `None` if no word has come.
    pub fn hosts_of_version(&self, key: &str) -> Vec<(NodeId, Option<bool>)> {
        let (cx, no_keys) = (&self.node.cx, BlockKeys::default());
        let Some(kind) = cx.fleet.kinds.get(key) else { return Vec::new() };
        let digest = kind_digest(kind.name(key), &kind.version);
        let has = |host| {
            if host == cx.me {
                return Some(!kind.absent);
            }
            Some(cx.ledger.profile(host)?.value.figures.all(Figure::Program).any(|it| it == digest))
        };
        cx.hosts(Demand::new(&cx.fleet, key, &no_keys)).map(|host| (host, has(host))).collect()
    }

    /// The hosts of a block that lack its program, if that leaves too few to run it.
    pub(super) fn hosts_without_program(&self, block: &Block) -> Option<Vec<NodeId>> {
        let (mut lacking, mut needed) = (Vec::new(), 1 + u32::from(block.verify));
        for host in self.node.cx.hosts(block.demand(self.fleet())) {
            if self.lacking_versions(host).any(|kind| kind == block.kind_in(self.fleet())) {
                lacking.push(host);
            } else {
                needed -= 1;
            }
            if needed == 0 {
                return None;
            }
        }
        (!lacking.is_empty()).then_some(lacking)
    }

    /// Whether it runs on this node, or is a long run of which its holder has told in this contact.
    pub fn is_running(&self, task: TaskId) -> bool {
        let slots = &self.node.slots;
        let holder = self.cell(task).and_then(TaskCell::holder);
        let peer = holder.and_then(|holder| self.node.neighbours.peers.get(&holder));
        peer.is_some_and(|peer| peer.running.contains(&task))
            || slots.runs(task) && !slots.is_suspended(task)
    }
}
