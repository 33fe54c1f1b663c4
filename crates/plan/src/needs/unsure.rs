//! How many runs a task takes, given the nodes that cannot make sure ones.

use crate::fleet::{Fleet, Kind};
use crate::ids::NodeId;
use crate::plan::Block;

/// The nodes with slots that cannot tell whether a run was disturbed. By default there are none.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct UnsureNodes {
    /// Sorted.
    nodes: Vec<NodeId>,
    /// Their part of the whole fleet's computing.
    share: f64,
}

impl UnsureNodes {
    pub fn of(fleet: &Fleet, is_unsure: impl Fn(NodeId) -> bool) -> Self {
        let nodes = fleet.ids().filter(|&it| fleet.node(it).slots > 0 && is_unsure(it)).collect();
        let unsure = Self { nodes, share: 0.0 };
        Self { share: unsure.share_among(fleet, fleet.ids()), ..unsure }
    }

    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }

    /// The mean number of runs for one result, if the block's hosts share the work by their power.
    pub fn runs(&self, block: &Block, fleet: &Fleet) -> f64 {
        if block.verify { 2.0 } else { 1.0 + self.share_repeated(block, fleet) }
    }

    /// The share of the block's tasks that take a second run only because of these nodes.
    pub fn share_repeated(&self, block: &Block, fleet: &Fleet) -> f64 {
        if self.nodes.is_empty() || !block.repeats_if_unsure(fleet) {
            return 0.0;
        }
        let demand = block.demand(fleet);
        if demand.is_plain() { self.share } else { self.share_among(fleet, demand.hosts()) }
    }

    fn share_among(&self, fleet: &Fleet, hosts: impl Iterator<Item = NodeId>) -> f64 {
        let (mut unsure, mut all) = (0.0, 0.0);
        for host in hosts {
            let power = f64::from(fleet.node(host).slots) * fleet.node(host).speed;
            all += power;
            unsure += if self.contains(host) { power } else { 0.0 };
        }
        if all > 0.0 { unsure / all } else { 0.0 }
    }
}

impl Block {
    /// Whether a run on an unsure node costs a second, which the task would not otherwise have.
    pub fn repeats_if_unsure(&self, fleet: &Fleet) -> bool {
        !self.verify && !self.checks_itself(fleet)
    }

    /// Whether its runs are sure on any node.
    pub fn checks_itself(&self, fleet: &Fleet) -> bool {
        fleet.kinds.get(self.kind_in(fleet)).is_none_or(Kind::checks_itself)
    }
}
