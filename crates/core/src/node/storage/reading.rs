//! What the other components may do to the shelf: they find, read and judge its items, but never
//! add or delete one.

use super::Storage;
use super::eviction::TIME_TO_READ;
use crate::ids::{NameKey, PackId};
use crate::io::Notice;
use crate::node::context::Context;
use crate::node::shelf::{NameChange, Place};
use crate::time::Millis;

impl Storage {
    pub fn next_name_change(&mut self) -> Option<NameChange> {
        self.shelf.next_name_change()
    }

    /// Takes the stowed packs with this name back into memory.
    pub fn wake_name(&mut self, name: NameKey) {
        self.shelf.wake_name(name);
    }

    /// Frees the stowed manifests that lookups have read. No [`Place`] in one may be used afterwards.
    pub fn forget_reads(&mut self) {
        self.shelf.stowed.forget_reads();
    }

    /// Keeps a copy that lost for inspection only.
    pub fn put_aside(&mut self, name: NameKey, place: Place) {
        self.shelf.refuse(name, place);
    }

    /// Call once the driver has the step with this poll's notices.
    pub fn note_told(&mut self) {
        self.disk.untold.clear();
    }

    pub fn note_read(&mut self, cx: &Context, pack: PackId) {
        self.shelf.wake(pack);
        if let Some(stored) = self.shelf.get_mut(pack) {
            stored.usage.last_read = cx.now;
            stored.usage.reads = stored.usage.reads.saturating_add(1);
        }
    }

    /// Tells clients that a result is readable. The notice waits for the disk, and the result must
    /// not be evicted before it is out. One that is on loan goes too soon for that.
    pub fn announce(&mut self, cx: &mut Context, place: Place, notice: Notice) {
        let pack = self.shelf.pack_at(place).manifest.id;
        if self.loans.is_lent(pack) {
            return;
        }
        if let Some(stored) = self.shelf.get_mut(pack) {
            stored.announced = Some(cx.now);
            self.disk.untold.insert(pack);
        }
        cx.notice(notice);
    }

    /// Whether clients may yet come for a result in the pack that they were told of.
    pub fn is_announced(&self, pack: PackId, now: Millis) -> bool {
        let announced = self.shelf.in_memory(pack).and_then(|stored| stored.announced);
        announced.is_some_and(|at| now < at + TIME_TO_READ)
    }
}
