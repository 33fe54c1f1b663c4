//! A running hash of all that a node has asked of its driver.
//!
//! A report holds only totals, so two programs can behave differently and still give the same one.
//! Equal hashes show that a change of the code changed no step of any node.

use corvid_core::io::{Effect, Step, Write};
use corvid_core::ledger::runs::digest_of;

use crate::agenda::Micros;

#[derive(Clone, Copy, Debug, Default)]
pub struct StepHash(u64);

impl StepHash {
    /// Records and messages count by their content, so that a cache in a type's `Debug` does not.
    pub fn add(&mut self, at: Micros, step: &Step) {
        let write = |write: &Write| match write {
            Write::Put(record) => digest_of(record),
            other => digest_of(&format!("{other:?}")),
        };
        let effect = |effect: &Effect| match effect {
            Effect::Send(peer, message) => digest_of(&(peer, message)),
            Effect::Fetch(peer, manifest, rank) => digest_of(&(peer, manifest, rank)),
            Effect::Notice(notice) => digest_of(notice),
            other => digest_of(&format!("{other:?}")),
        };
        let writes: Vec<_> = step.writes.iter().map(write).collect();
        let effects: Vec<_> = step.effects.iter().map(effect).collect();
        self.0 = digest_of(&(self.0, at, writes, effects, step.wake_at));
    }

    /// One hash for a fleet, given its nodes' in order.
    pub fn of_fleet(nodes: impl Iterator<Item = Self>) -> u64 {
        digest_of(&nodes.map(|node| node.0).collect::<Vec<_>>())
    }
}
