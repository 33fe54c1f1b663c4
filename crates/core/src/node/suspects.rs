//! What a keeper's absence means for the copies that it keeps.
//!
//! Making a further copy is always safe, so a guess is reason enough. Refusing to delete one can
//! cost new raw data, so that takes evidence which a node's own isolation does not give.

use std::collections::BTreeSet;

use crate::absence::Absences;
use crate::fleet::Fleet;
use crate::ids::NodeId;
use crate::ledger::copies::PackCell;
use crate::time::Millis;

#[derive(Debug, Default, PartialEq)]
pub struct Suspects {
    /// Missed by their neighbours for longer than usual.
    overdue: BTreeSet<NodeId>,
    /// Unheard of for the fleet's `silence`, though perhaps only because this node is cut off.
    silent: BTreeSet<NodeId>,
    /// Missed by their neighbours for the fleet's `silence`.
    gone: BTreeSet<NodeId>,
}

impl Suspects {
    /// `ages` is as in [`News`](crate::absence::News). A retired node is suspect in every way.
    pub fn new(fleet: &Fleet, absences: &Absences, ages: &[Option<Millis>]) -> Self {
        let those = |test: &dyn Fn(NodeId) -> bool| fleet.ids().filter(|&it| test(it)).collect();
        Self {
            overdue: those(&|node| absences.is_overdue(node)),
            silent: those(&|node| ages[node.index()].is_none_or(|age| age > fleet.silence)),
            gone: those(&|node| absences.missed_for(node) > fleet.silence),
        }
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.silent.contains(&node)
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.overdue.contains(&node) || self.is_silent(node)
    }

    /// Whether two nodes keep the pack, and neither is silent.
    pub fn is_sound(&self, cell: &PackCell) -> bool {
        cell.saved() && !cell.keepers().any(|keeper| self.is_silent(keeper))
    }

    /// Whether two nodes keep the pack, and neither is even overdue. If not, it needs a further copy.
    pub fn is_secure(&self, cell: &PackCell) -> bool {
        cell.saved() && !cell.keepers().any(|keeper| self.is_suspect(keeper))
    }

    /// The two acknowledgments on which `me` may delete its copy.
    pub fn releases(&self, cell: &PackCell, me: NodeId) -> Option<[NodeId; 2]> {
        cell.releases(me, |keeper| self.gone.contains(&keeper))
    }

    /// Whether `me`, which has the bytes, should take a new token. That would make a cached copy
    /// impossible to delete, so mere silence calls only on a node that keeps the pack anyway.
    pub fn calls_on(&self, cell: &PackCell, me: NodeId, fleet: &Fleet) -> bool {
        let keeps = cell.kept_by(me);
        let is_lost = |node| self.overdue.contains(&node) || keeps && self.is_silent(node);
        cell.calls_on(me, |node| fleet.role(node), is_lost)
    }
}
