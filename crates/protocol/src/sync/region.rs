//! The nodes within a few lander hops of a lander or archive: its own basin, and the next ones.
//!
//! Nothing in the fleet file names a basin, so it is found from the forecast and from whom nodes
//! say that they meet. A node that neither places lies outside, which only makes state travel
//! further than it needs to.

use std::sync::Arc;

use super::node_set::NodeSet;
use crate::fleet::{Fleet, Forecast, Role};
use crate::ids::NodeId;
use crate::ledger::Ledger;

/// Enough for every lander of the next basin: to the border, across it, and one more. Rovers on
/// either side of a border share work, and that must not count as far.
const LANDER_HOPS: usize = 3;

#[derive(Debug)]
pub struct Region {
    fleet: Arc<Fleet>,
    /// For each node, those that the forecast has it meet.
    expected: Vec<Vec<NodeId>>,
    /// It only grows.
    pub nodes: NodeSet,
}

impl Region {
    pub fn new(fleet: Arc<Fleet>, forecast: &Forecast) -> Self {
        let mut expected = vec![NodeSet::default(); fleet.nodes.len()];
        for contact in &forecast.contacts {
            expected[contact.a.index()].insert(contact.b);
            expected[contact.b.index()].insert(contact.a);
        }
        let expected = expected.iter().map(|nodes| nodes.iter().collect()).collect();
        Self { fleet, expected, nodes: NodeSet::default() }
    }

    pub fn is_lander(&self, node: NodeId) -> bool {
        self.fleet.role(node) == Role::Lander
    }

    /// Only landers pass on all that is in their regions, so only they count as hops. `met` are
    /// the nodes that `me` has met.
    pub fn survey(&mut self, me: NodeId, met: &NodeSet, ledger: &Ledger) {
        crate::cover!("a lander finds its region");
        let step_from = |nodes: &mut dyn Iterator<Item = NodeId>| {
            let expected = |node: NodeId| self.expected.get(node.index()).into_iter().flatten();
            let around = |node| expected(node).copied().chain(neighbours(ledger, node));
            nodes.flat_map(|node| around(node).chain([node])).collect::<NodeSet>()
        };
        let mut reached = step_from(&mut [me].into_iter());
        reached.extend(met.iter());
        let from_landers = |nodes: &NodeSet| {
            step_from(&mut nodes.iter().filter(|&node| node == me || self.is_lander(node)))
        };
        for _ in 1..LANDER_HOPS {
            reached.extend(from_landers(&reached).iter());
        }
        // Then the rovers of those landers, and teammates that meet no lander themselves.
        let is_rover = |&node: &NodeId| self.fleet.role(node) == Role::Rover;
        reached.extend(from_landers(&reached).iter().filter(is_rover));
        let teammates = step_from(&mut reached.iter().filter(is_rover));
        self.nodes.extend(reached.iter().chain(teammates.iter().filter(is_rover)));
    }
}

/// The nodes that this one says it meets.
pub fn neighbours(ledger: &Ledger, node: NodeId) -> impl Iterator<Item = NodeId> {
    let profile = ledger.profile(node).into_iter();
    profile.flat_map(|profile| &profile.value.neighbours).map(|&(node, _)| node)
}
