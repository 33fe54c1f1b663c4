//! How long packs have waited to move on, which must outlast a restart: several ways out open only
//! to a pack that has waited for hours.

use std::collections::BTreeMap;

use crate::ids::PackId;
use crate::io::Write;
use crate::node::access::StorageMut;
use crate::record::Record;
use crate::time::Millis;

impl StorageMut<'_> {
    /// Call at a start, once the packs are on the shelf. A pack counts as here since the first start
    /// that found it, so that one record a start is enough.
    pub fn resume_waits(&mut self, earlier: Vec<(PackId, Millis)>) {
        let (now, mut waits) = (self.cx.mission_time(), Vec::new());
        let found = BTreeMap::from_iter(earlier);
        for &pack in &self.storage.custody.outbound {
            let Some(stored) = self.storage.shelf.get_mut(pack) else { continue };
            let since = found.get(&pack).map_or(now, |&since| since.min(now));
            stored.waited_before = now - since;
            waits.push((pack, since));
        }
        if !waits.is_empty() || !found.is_empty() {
            self.cx.write(Write::Put(Record::Waits(waits)));
        }
    }
}
