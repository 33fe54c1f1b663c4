//! The size of a set of stored packs. Stowed ones have theirs on disk, so each is looked up only as it
//! joins or leaves the set.

use crate::ids::PackId;
use crate::vault::PackSet;

#[derive(Debug, Default)]
pub struct Tally {
    packs: PackSet,
    bytes: u64,
}

impl Tally {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add(&mut self, pack: PackId, bytes: u64) {
        if self.packs.insert(pack) {
            self.bytes += bytes;
        }
    }

    pub fn forget(&mut self, pack: PackId, bytes: u64) {
        if self.packs.remove(pack) {
            self.bytes = self.bytes.saturating_sub(bytes);
        }
    }

    /// Takes up to `most` steps towards the `goal`, and tells whether it is there.
    pub fn approach(&mut self, goal: &PackSet, size: impl Fn(PackId) -> u64, most: usize) -> bool {
        let (gone, new) = (self.packs.without(goal), goal.without(&self.packs));
        for pack in gone.iter().chain(new.iter()).take(most) {
            match self.packs.insert(pack) {
                true => self.bytes += size(pack),
                false => self.forget(pack, size(pack)),
            }
        }
        gone.len() + new.len() <= most
    }
}
