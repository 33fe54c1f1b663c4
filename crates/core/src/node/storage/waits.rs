//! How long packs have waited to move on, which must outlast a restart: several ways out open only
//! to a pack that has waited for hours.

use std::collections::BTreeMap;

use super::StorageMut;
use crate::ids::PackId;
use crate::io::Write;
use crate::record::Record;
use crate::time::Millis;

/// As in [`Record::Waited`].
pub type Waits = (Millis, Vec<(PackId, Millis)>);

impl StorageMut<'_> {
    /// Reads a [`Record::Waits`].
    pub fn waits_since(&self, old: Vec<(PackId, Millis)>) -> Waits {
        let last = old.iter().map(|&(_, since)| since).max().unwrap_or(0);
        (last, old.into_iter().map(|(pack, since)| (pack, last - since)).collect())
    }

    /// Call at a start, once the packs are on the shelf. A pack counts as here since the first start
    /// that found it, so that one record a start is enough.
    pub fn resume_waits(&mut self, (then, earlier): Waits) {
        let (now, mut waits) = (self.cx.mission_time(), Vec::new());
        // A wall clock may be set back by every restart.
        let passed = now.saturating_sub(then).max(self.cx.clocks.last_uptime());
        let found = BTreeMap::from_iter(earlier);
        for &pack in &self.storage.custody.outbound {
            let Some(stored) = self.storage.shelf.get_mut(pack) else { continue };
            stored.waited_before = found.get(&pack).map_or(0, |it| it.saturating_add(passed));
            waits.push((pack, stored.waited_before));
        }
        if !waits.is_empty() || !found.is_empty() {
            self.cx.write(Write::Put(Record::Waited(now, waits)));
        }
    }
}
