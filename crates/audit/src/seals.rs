//! The raw data that the manual lets a seal leave out, so that tasks gather without it.

use corvid_core::ids::{NameKey, NodeId};
use corvid_core::time::Millis;
use corvid_formats::Scenario;
use corvid_formats::scenario::Ask;
use rustc_hash::FxHashMap;

/// Where a prefix is first sealed, and when.
#[derive(Clone, Copy, Debug)]
pub struct Seal {
    node: NodeId,
    at: Millis,
    /// The name that this is kept for may have rotted before a second disk had it.
    pub has_rotted: bool,
}

#[derive(Debug, Default)]
pub struct Seals(FxHashMap<NameKey, Seal>);

impl Seals {
    pub fn of(scenario: &Scenario) -> Self {
        let mut seals = FxHashMap::default();
        for request in &scenario.requests {
            if let Ask::Seal { prefix } = &request.ask {
                let seal = Seal { node: request.node, at: request.at, has_rotted: false };
                seals.entry(NameKey::of(prefix)).or_insert(seal);
            }
        }
        Self(seals)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn over(&self, name: &str) -> Option<Seal> {
        let mut ends = name.match_indices('/').take_while(|_| !self.is_empty());
        ends.find_map(|(at, _)| self.0.get(&NameKey::of(&name[..=at])).copied())
    }
}

impl Seal {
    /// Whether the list may lack what `node` put at that time: another node sealed, rot took the only
    /// copy, or a lost disk took the put or the seal with it.
    pub fn may_leave_out(self, node: NodeId, at: Millis, disk_losses: &[(NodeId, Millis)]) -> bool {
        let forgot = |&(loser, then): &(NodeId, Millis)| loser == node && then >= at.min(self.at);
        self.has_rotted || node != self.node || disk_losses.iter().any(forgot)
    }
}
