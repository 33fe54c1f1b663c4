//! Which pairs of nodes write letters, and which hold sessions.

use std::collections::BTreeSet;

use super::Contact;
use crate::ids::NodeId;

/// The pairs with a contact that is not [interactive](Contact::is_interactive). Such a contact carries
/// letters and any other a session, so one pair may have both.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LetterPairs(BTreeSet<(NodeId, NodeId)>);

impl LetterPairs {
    pub fn of(contacts: &[Contact]) -> Self {
        let ends = |contact: &Contact| pair(contact.a, contact.b);
        Self(contacts.iter().filter(|it| !it.is_interactive()).map(ends).collect())
    }

    /// Whether these two, in either order, use letters.
    pub fn contains(&self, a: NodeId, b: NodeId) -> bool {
        self.0.contains(&pair(a, b))
    }

    /// Each pair, the lower node first.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.0.iter().copied()
    }

    /// The nodes with which this one uses letters.
    pub fn correspondents(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let with_node = self.iter().filter(move |&(a, b)| a == node || b == node);
        with_node.map(move |(a, b)| if a == node { b } else { a })
    }
}

fn pair(a: NodeId, b: NodeId) -> (NodeId, NodeId) {
    (a.min(b), a.max(b))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_writes_letters_unless_it_is_always_near_and_two_way() {
        let contact = |b, b_to_a_bps, delay| {
            let (a, b) = (NodeId(0), NodeId(b));
            Contact { start: 0, end: 1, a, b, a_to_b_bps: 1, b_to_a_bps, delay, loss: 0.0 }
        };
        let pairs = LetterPairs::of(&[
            contact(1, 1, Contact::NEAR),
            contact(2, 1, Contact::NEAR + 1),
            contact(3, 0, 5),
            contact(4, 0, 5),
            contact(4, 1, 5),
        ]);
        assert_eq!(Vec::from_iter(pairs.correspondents(NodeId(0))), [2, 3, 4].map(NodeId));
        assert!(pairs.contains(NodeId(3), NodeId(0)) && !pairs.contains(NodeId(2), NodeId(3)));
    }
}
