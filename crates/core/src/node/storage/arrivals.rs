//! The packs that have room set aside. A hub has thousands, and asks for their size at each decision.

use std::collections::BTreeMap;
use std::ops::Deref;

use super::intake::Incoming;
use crate::ids::PackId;
use crate::recount::{Outcome, agrees};

#[derive(Default)]
pub struct Arrivals {
    packs: BTreeMap<PackId, Incoming>,
    totals: Totals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Totals {
    pub bytes: u64,
    /// What no room has been cleared for.
    pub promised: u64,
    /// The bytes of those that a peer is sending, and the parts of them that are cache and that only pass.
    pub fetching: u64,
    pub caching: u64,
    pub passing: u64,
    /// The part of them that is results which will not make way once they are here.
    pub staying_results: u64,
    /// The part that is neither of those, and will make way all the same.
    pub yielding: u64,
}

impl Totals {
    fn apply(&mut self, it: &Incoming, by: fn(u64, u64) -> u64) {
        self.bytes = by(self.bytes, it.bytes + it.surplus);
        self.promised = by(self.promised, it.promised.min(it.bytes));
        if it.from.is_some() {
            self.fetching = by(self.fetching, it.bytes);
            self.caching = by(self.caching, if it.is_cache { it.bytes } else { 0 });
            self.passing = by(self.passing, if it.is_passing { it.bytes } else { 0 });
            let yields = !it.stays && !it.is_cache && !it.is_passing;
            self.yielding = by(self.yielding, if yields { it.bytes } else { 0 });
            let is_counted = it.stays && it.manifest.label.is_results();
            self.staying_results = by(self.staying_results, if is_counted { it.bytes } else { 0 });
        }
    }

    fn follow<T>(&mut self, it: &mut Incoming, change: impl FnOnce(&mut Incoming) -> T) -> T {
        self.apply(it, u64::wrapping_sub);
        let outcome = change(it);
        self.apply(it, u64::wrapping_add);
        outcome
    }
}

impl Deref for Arrivals {
    type Target = BTreeMap<PackId, Incoming>;

    fn deref(&self) -> &Self::Target {
        &self.packs
    }
}

impl Extend<Incoming> for Arrivals {
    fn extend<I: IntoIterator<Item = Incoming>>(&mut self, all: I) {
        for it in all {
            self.remove(it.manifest.id);
            self.totals.apply(&it, u64::wrapping_add);
            self.packs.insert(it.manifest.id, it);
        }
    }
}

impl Arrivals {
    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn remove(&mut self, pack: PackId) -> Option<Incoming> {
        self.packs.remove(&pack).inspect(|it| self.totals.apply(it, u64::wrapping_sub))
    }

    pub fn update<T>(
        &mut self,
        pack: PackId,
        change: impl FnOnce(&mut Incoming) -> T,
    ) -> Option<T> {
        Some(self.totals.follow(self.packs.get_mut(&pack)?, change))
    }

    pub fn update_all(&mut self, mut change: impl FnMut(&mut Incoming)) {
        for it in self.packs.values_mut() {
            self.totals.follow(it, &mut change);
        }
    }

    pub fn check_invariants(&self) -> Outcome {
        let mut totals = Totals::default();
        for it in self.packs.values() {
            totals.apply(it, u64::wrapping_add);
        }
        agrees("the size of its arriving packs", self.totals, totals)
    }
}
