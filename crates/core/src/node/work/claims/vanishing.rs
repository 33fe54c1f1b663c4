//! Claiming from a node that has [vanished](crate::ledger::steadiness), without waiting for the chores.

use std::collections::BTreeMap;

use crate::ids::NodeId;
use crate::node::work::WorkMut;
use crate::time::{Millis, SECOND};

/// A node that has only moved has this long, and this many beats, to get word of that through.
const GRACE: Millis = 5 * SECOND;
const GRACE_BEATS: u64 = 3;

#[derive(Default)]
pub struct Vanishings {
    /// For each node, the word of its latest loss, and when its grace ends.
    graces: BTreeMap<NodeId, (Option<u64>, Millis)>,
    next_claims: Option<Millis>,
}

impl WorkMut<'_> {
    pub fn profile_changed(&mut self, teller: NodeId) {
        let (ledger, Vanishings { graces, next_claims }) =
            (&self.cx.ledger, &mut self.work.vanishings);
        let end = self.cx.now + GRACE + GRACE_BEATS * self.cx.pace.tempo();
        for node in ledger.lost_peers(teller).chain([teller]).filter(|&it| ledger.has_vanished(it))
        {
            let word = ledger.word_of_loss(node);
            if graces.get(&node).is_none_or(|&(known, _)| known != word) {
                graces.insert(node, (word, end));
                *next_claims = Some(end);
            }
        }
    }

    pub fn claim_from_vanished_in_time(&mut self) {
        if self.work.vanishings.next_claims.take_if(|at| self.cx.is_due(*at)).is_some() {
            self.claim_orphans();
        }
    }

    pub(super) fn has_vanished(&self, node: NodeId) -> bool {
        let grace = self.work.vanishings.graces.get(&node);
        grace.is_some_and(|&(_, end)| end <= self.cx.now) && self.cx.ledger.has_vanished(node)
    }
}
