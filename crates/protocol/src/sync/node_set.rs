//! A set of nodes that costs a bit for each.

use std::iter::repeat_n;

use serde::{Deserialize, Serialize};

use crate::ids::NodeId;

/// Enough for every node number.
const MOST_BYTES: usize = (u16::MAX as usize + 1) / 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Sparse", into = "Sparse")]
pub struct NodeSet(Vec<u8>);

/// A set as it is sent: the bytes that are not zero, each after the number of zeros before it. A
/// basin's nodes mostly have neighbouring numbers, so this does not grow with the fleet.
#[derive(Serialize, Deserialize)]
struct Sparse(Vec<(u16, u8)>);

impl From<NodeSet> for Sparse {
    fn from(set: NodeSet) -> Self {
        let stretches = set.0.split_inclusive(|&byte| byte != 0);
        Self(stretches.map(|bytes| (bytes.len() as u16 - 1, bytes[bytes.len() - 1])).collect())
    }
}

impl From<Sparse> for NodeSet {
    fn from(sparse: Sparse) -> Self {
        let stretch = |(zeros, byte)| repeat_n(0, usize::from(zeros)).chain([byte]);
        Self(sparse.0.into_iter().flat_map(stretch).take(MOST_BYTES).collect())
    }
}

impl NodeSet {
    pub fn contains(&self, node: NodeId) -> bool {
        self.0.get(node.index() / 8).is_some_and(|byte| byte >> (node.0 % 8) & 1 == 1)
    }

    /// Returns whether it is new.
    pub fn insert(&mut self, node: NodeId) -> bool {
        let is_new = !self.contains(node);
        self.0.resize(self.0.len().max(node.index() / 8 + 1), 0);
        self.0[node.index() / 8] |= 1 << (node.0 % 8);
        is_new
    }

    pub fn iter(&self) -> impl Iterator<Item = NodeId> {
        let ids = (0..=u16::MAX).take(self.0.len() * 8).map(NodeId);
        ids.filter(|&node| self.contains(node))
    }
}

impl Extend<NodeId> for NodeSet {
    fn extend<I: IntoIterator<Item = NodeId>>(&mut self, nodes: I) {
        for node in nodes {
            self.insert(node);
        }
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        let mut set = Self::default();
        set.extend(nodes);
        set
    }
}
