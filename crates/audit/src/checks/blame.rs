//! No node is found faulty that has only ever computed rightly.

use std::collections::{BTreeMap, BTreeSet};

use corvid_core::ids::NodeId;
use corvid_core::time::Millis;

use crate::findings::{Findings, Promise, names};

#[derive(Default)]
pub struct BlameCheck {
    /// The nodes that a fault has made compute wrongly.
    pub spoilt: BTreeSet<NodeId>,
    /// When each node was first found faulty.
    pub blamed: BTreeMap<NodeId, Millis>,
    pub varying: BTreeSet<String>,
}

impl BlameCheck {
    pub fn blame(&mut self, at: Millis, node: NodeId, findings: &mut Findings) {
        self.blamed.entry(node).or_insert(at);
        if !self.spoilt.contains(&node) {
            findings.broke(Promise::RightAnswer, |fleet| {
                format!("found {} faulty, which is sound", names(fleet, &[node]))
            });
        }
    }
}
