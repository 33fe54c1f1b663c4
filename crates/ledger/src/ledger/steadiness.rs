//! Telling a node that has stopped from one that is cut off, where links do not come and go.
//!
//! A node lists its *steady* links in its profile, and each of those peers says so if the link breaks.
//! A node that lives through that writes a new profile, which voids their word. So a node has
//! *vanished* only if all of them have lost it, and all have got that news through. That is a guess, so
//! no promise may rest on it.

use super::Ledger;
use crate::figures::Figure;
use crate::ids::NodeId;

impl Ledger {
    /// The peers to which the node says that it has steady links.
    pub fn steady_peers(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.told(node, Figure::SteadyPeer).filter_map(|id| id.try_into().ok().map(NodeId))
    }

    pub fn has_steady_links(&self, node: NodeId) -> bool {
        self.steady_peers(node).next().is_some()
    }

    /// What a peer that has lost the node tells as a [`Figure::LostPeer`].
    pub fn word_of_loss(&self, node: NodeId) -> Option<u64> {
        Some(u64::from(self.profile(node)?.revision) << u16::BITS | u64::from(node.0))
    }

    pub fn has_vanished(&self, node: NodeId) -> bool {
        let word = self.word_of_loss(node);
        let has_lost_it = |peer| self.told(peer, Figure::LostPeer).any(|it| Some(it) == word);
        self.has_steady_links(node) && self.steady_peers(node).all(has_lost_it)
    }

    /// The peers that the node says it has lost, though they may be back.
    pub fn lost_peers(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.told(node, Figure::LostPeer).map(|word| NodeId(word as u16))
    }

    fn told(&self, node: NodeId, figure: Figure) -> impl Iterator<Item = u64> {
        self.profile(node).into_iter().flat_map(move |it| it.value.figures.all(figure))
    }
}
