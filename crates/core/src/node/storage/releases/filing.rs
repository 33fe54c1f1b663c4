//! Letting old releases leave memory, and taking note of them again at a start.

use crate::ledger::cabinet::Card;
use crate::node::shelf::LOGS;
use crate::node::storage::StorageMut;

impl StorageMut<'_> {
    /// Files those that had been heard of at this version of the ledger.
    pub fn file_old_releases(&mut self, version: u64) {
        let releases = &mut self.storage.releases;
        self.cx.step.writes.extend(releases.known.file(&mut self.cx.ledger, version));
        // Those given here matter only to a result that was announced lately.
        releases.given_here.keep_only_new();
    }

    /// Takes the current cards of a start's volumes. The packs that they release must be found again.
    pub fn load_cards<'c>(&mut self, cards: impl Iterator<Item = Card<'c>>) {
        let releases = &mut self.storage.releases;
        releases.known.load_cards(self.cx.ledger.cabinet(), cards);
        releases.stale = !releases.known.is_empty();
        if releases.stale && !self.storage.shelf.stowed.inventory.packs.is_empty() {
            let prefixes = releases.known.filed_prefixes().chain([(u32::MAX, LOGS.into())]);
            releases.unsearched.extend(prefixes.map(|prefix| (prefix, "".into())));
        }
    }

    pub fn forget_lookups(&mut self) {
        self.storage.releases.known.forget_lookups();
    }
}
