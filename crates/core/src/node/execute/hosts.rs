//! Tasks whose needs allow only some nodes, their *hosts*.
//!
//! Hosts may never meet each other, or the nodes that have the inputs. So such a token goes straight
//! to a host by any carrier, and the host asks for the inputs.

use super::Node;
use crate::ids::NodeId;
use crate::ledger::task::TaskCell;
use crate::needs::Demand;

/// Hosts that lack a task's program would pass its token round for ever.
const MOST_HOPS: u32 = 16;

impl Node {
    /// Whether this node has had its turn at a task. One that has failed on every node that can run
    /// it has its remaining attempts on those again.
    pub(in crate::node) fn has_had_turn(&self, demand: Demand, cell: &TaskCell) -> bool {
        cell.tried_on(self.me)
            && (cell.results().any(|run| run.id.start.node == self.me)
                || self.hosts(demand).any(|host| !cell.tried_on(host)))
    }

    pub(in crate::node) fn hosts<'a>(&'a self, demand: Demand<'a>) -> impl Iterator<Item = NodeId> {
        demand.hosts().filter(|&host| !self.is_retired(host))
    }

    /// Where to send the token of a choosy task that this node cannot run.
    pub(in crate::node) fn next_host(&self, demand: Demand, cell: &TaskCell) -> Option<NodeId> {
        let hop = cell.token?.hop;
        let others = self.hosts(demand).filter(|&host| host != self.me && !cell.tried_on(host));
        // Each takes the next after itself, so that all are tried in turn.
        let order = |&host: &NodeId| (self.absences.is_overdue(host), host < self.me, host);
        others.min_by_key(order).filter(|_| hop < MOST_HOPS)
    }

    /// The two hosts that are first in line to claim from a silent holder.
    pub(in crate::node) fn heirs(&self, demand: Demand, holder: NodeId) -> [Option<NodeId>; 2] {
        let is_present = |host| host == self.me || !self.absences.is_overdue(host);
        let mut heirs = self.hosts(demand).filter(|&host| host != holder && is_present(host));
        [heirs.next(), heirs.next()]
    }
}
