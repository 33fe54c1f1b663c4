//! Nodes that do not run on all that they have stored.

use super::Context;
use crate::figures::StoreTrouble;
use crate::ids::NodeId;

impl Context {
    /// By the node's last word.
    pub fn store_trouble_of(&self, node: NodeId) -> Option<StoreTrouble> {
        if node == self.me { self.store_trouble } else { self.told_store_trouble(node) }
    }

    pub fn told_store_trouble(&self, node: NodeId) -> Option<StoreTrouble> {
        StoreTrouble::told_in(&self.ledger.profile(node)?.value.figures)
    }

    /// Such a node cannot say that it has told all it knows. So it signs no sweep and answers for no term, like an absent one.
    pub fn has_hidden_facts(&self, node: NodeId) -> bool {
        self.store_trouble_of(node).is_some_and(StoreTrouble::hides_facts)
    }
}
