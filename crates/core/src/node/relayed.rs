//! Deleting the results that a rover only carried for others, once they have arrived.
//!
//! A rover carries ten times as many results as it makes. Their bytes hardly count, but each takes
//! memory and a record for as long as it is cached.

use std::collections::BTreeSet;

use super::Node;
use crate::fleet::Role;
use crate::ids::PackId;
use crate::pack::Manifest;
use crate::time::{HOUR, Millis};

/// Tasks that build on a result mostly run within this long of it.
const KEPT_FOR: Millis = 4 * HOUR;

/// Packs of results that came in this start, and that this node neither awaited nor asked for.
pub type Relayed = BTreeSet<PackId>;

impl Node {
    pub(super) fn note_relayed(&mut self, manifest: &Manifest) {
        // Under a flood, peers would only send them again.
        if self.spec().role == Role::Rover && manifest.label.is_results() && !self.habits.flood {
            self.relayed.insert(manifest.id);
        }
    }

    pub(super) fn drop_relayed(&mut self) {
        self.relayed.retain(|&pack| self.shelf.has(pack));
        let is_done = |pack: &PackId| {
            !self.custody.outbound.contains(pack)
                && !self.custody.popular.contains(pack)
                && self.requests.wanters(*pack).is_empty()
        };
        let done: Relayed = self.relayed.iter().copied().filter(is_done).collect();
        if !done.is_empty() {
            self.evict_unused(KEPT_FOR, |manifest| done.contains(&manifest.id));
        }
    }
}
