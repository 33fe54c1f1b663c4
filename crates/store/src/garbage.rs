//! Keeping the room of deleted packs from piling up.

use crate::{Result, Store};

impl Store {
    /// As [`Self::sweep`], if that would give back more than so many bytes. Otherwise it is cheap.
    pub fn sweep_if_over(&self, most_bytes: u64) -> Result<()> {
        if self.0.heap.garbage_bytes() > most_bytes { self.sweep() } else { Ok(()) }
    }
}
