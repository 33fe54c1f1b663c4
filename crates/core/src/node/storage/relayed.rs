//! Deleting the results that a rover only carried for others, once they have arrived.
//!
//! A rover carries ten times as many results as it makes. Their bytes hardly count, but each takes
//! memory and a record for as long as it is cached.

use std::collections::BTreeSet;

use super::StorageMut;
use crate::fleet::Role;
use crate::ids::PackId;
use crate::pack::Manifest;
use crate::time::{HOUR, Millis};

/// Tasks that build on a result mostly run within this long of it.
const KEPT_FOR: Millis = 4 * HOUR;

/// One that still has a use is looked at again after this long.
const LOOK_AGAIN: Millis = HOUR;

/// Packs of results that came in this start, and that this node neither awaited nor asked for, each
/// after the time at which it may next be deleted.
pub type Relayed = BTreeSet<(Millis, PackId)>;

impl StorageMut<'_> {
    pub(super) fn note_relayed(&mut self, manifest: &Manifest) {
        // Under a flood, peers would only send them again.
        if self.cx.spec().role == Role::Rover
            && manifest.label.is_results()
            && !self.cx.habits.flood
        {
            self.storage.relayed.insert((self.cx.now + KEPT_FOR, manifest.id));
        }
    }

    pub(super) fn drop_relayed(&mut self) {
        let due = self.storage.relayed.extract_if(..(self.cx.now, PackId::default()), |_| true);
        let due: BTreeSet<_> = due.map(|(_, pack)| pack).collect();
        let is_done = |pack: &PackId| {
            !self.storage.custody.outbound.contains(pack)
                && !self.storage.custody.popular.contains(pack)
                && self.requests.wanters(*pack).is_empty()
        };
        self.evict_unused(KEPT_FOR, due.iter().copied().filter(is_done).collect());
        let left = due.into_iter().filter(|&pack| self.storage.shelf.has(pack));
        self.storage.relayed.extend(left.map(|pack| (self.cx.now + LOOK_AGAIN, pack)));
    }
}
