//! Which nodes took a plan over, and so which of its homes leads.
//!
//! A home is only where results are gathered, and a plan can have any number. So no promise rests
//! on nodes agreeing about the lead, and a takeover needs nobody's consent.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::runs::Lattice;
use super::{Header, Ledger, Shard, ShardKey};
use crate::fleet::Fleet;
use crate::ids::{NodeId, PlanId};
use crate::time::Millis;

/// Each node's latest takeover of one plan.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Takeovers(BTreeMap<NodeId, Takeover>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Takeover {
    /// Above that of every takeover that its node knew of.
    number: u32,
    /// A planner asked for it.
    pub ordered: bool,
    /// The plan was also submitted at this node.
    pub submitter: bool,
    /// In mission time.
    pub at: Millis,
}

impl Lattice for Takeovers {
    fn join(&mut self, other: &Self) {
        for (&node, &theirs) in &other.0 {
            self.0.entry(node).and_modify(|mine| *mine = theirs.max(*mine)).or_insert(theirs);
        }
    }
}

impl Takeovers {
    pub fn of(&self, node: NodeId) -> Option<Takeover> {
        self.0.get(&node).copied()
    }

    pub fn is_submitter(&self, header: &Header, node: NodeId) -> bool {
        header.homes.contains(&node) && self.of(node).is_none_or(|takeover| takeover.submitter)
    }

    /// The fact that a plan which names another home was submitted at this node.
    pub fn submitted_at(node: NodeId, at: Millis) -> Self {
        Self([(node, Takeover { number: 0, ordered: false, submitter: true, at })].into())
    }

    /// Where the plan was submitted.
    pub fn submitters(&self, header: &Header) -> Vec<NodeId> {
        let is_away = |node: &NodeId| self.0[node].submitter && !header.homes.contains(node);
        let mut nodes = Vec::from_iter(self.0.keys().copied().filter(is_away));
        if nodes.is_empty() {
            nodes.extend(header.homes.iter().filter(|&&home| self.is_submitter(header, home)));
        }
        nodes
    }

    /// Whether a planner made this node a home, as opposed to its standing in for absent ones.
    pub fn is_chosen(&self, node: NodeId) -> bool {
        self.of(node).is_none_or(|takeover| takeover.submitter || takeover.ordered)
    }

    /// Those of these homes and of the submitters, if there are any.
    pub fn among(&self, header: &Header) -> Option<Self> {
        let mut kept = self.clone();
        kept.0.retain(|node, it| header.homes.contains(node) || it.submitter);
        (!kept.0.is_empty()).then_some(kept)
    }

    /// The fact by which `node` takes the plan over.
    pub fn take(&self, header: &Header, node: NodeId, ordered: bool, at: Millis) -> Self {
        let last = self.0.values().map(|takeover| takeover.number).max();
        let number = last.map_or(0, |last| last.saturating_add(1));
        let submitter = self.is_submitter(header, node);
        Self([(node, Takeover { number, ordered, submitter, at })].into())
    }

    /// The plan's homes, of which the first that is not absent leads: the planner's latest choice,
    /// then where it was submitted, then those that stood in, earliest first. Among equals, the one
    /// of the highest role is the least often cut off.
    pub fn precedence(&self, header: &Header, fleet: &Fleet) -> Vec<NodeId> {
        let mut homes = header.homes.to_vec();
        homes.sort_by_key(|&home| {
            let rank = match self.of(home) {
                Some(Takeover { ordered: true, number, .. }) => (0, u32::MAX - number),
                None => (1, 0),
                Some(Takeover { number, .. }) => (2, number),
            };
            (rank, Reverse(fleet.role(home)))
        });
        homes
    }
}

impl Ledger {
    pub fn takeovers(&self, plan: PlanId) -> &Takeovers {
        static NONE: Takeovers = Takeovers(BTreeMap::new());
        match self.unfolded(ShardKey::Takeovers(plan)) {
            Some(Shard::Takeovers(takeovers)) => takeovers,
            _ => &NONE,
        }
    }
}
