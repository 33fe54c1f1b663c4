//! Keeping one copy of each cell that recurs.
//!
//! Nearly every task and pack ends in one of a few hundred states, but each comes to it by a fact
//! of its own. With a copy for each, those cells were a quarter of a rover's ledger, and going
//! through a shard missed the processor's cache at every run. No answer depends on what is here.

use std::cell::RefCell;

use super::runs::Shared;

const SLOTS: usize = 1024;

/// The latest cell whose digest fell in this slot, with that digest.
type Slot<T> = Option<(u64, Shared<T>)>;

pub struct Recurring<T>(RefCell<Vec<Slot<T>>>);

impl<T> Default for Recurring<T> {
    fn default() -> Self {
        Self(RefCell::new(vec![None; SLOTS]))
    }
}

impl<T> Recurring<T> {
    /// The known cell with this digest, or else the one that `make` gives.
    pub(super) fn get_or(&self, digest: u64, make: impl FnOnce() -> Shared<T>) -> Shared<T> {
        let slot = &mut self.0.borrow_mut()[digest as usize % SLOTS];
        slot.take_if(|(known, _)| *known != digest);
        slot.get_or_insert_with(|| (digest, make())).1.clone()
    }
}
