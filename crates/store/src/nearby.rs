//! The names of the stowed packs in which searches keep ending.
//!
//! A plan mostly reads names that were put together, and one manifest answers for hundreds of them.

use corvid_protocol::ids::{NameKey, PackId};
use corvid_protocol::pack::Manifest;
use rustc_hash::FxHashMap;

/// So many searches cost more than reading a full manifest, so names in no order lose little by that.
const SEARCHES_A_READ: u32 = 16;
const MOST_PACKS: usize = 256;
/// They take about 1.5 MB.
const MOST_NAMES: usize = 50_000;

#[derive(Default)]
pub struct Nearby {
    searches: FxHashMap<PackId, u32>,
    /// A pack has the same names for ever, but it may have been deleted, and others may have one too.
    names: FxHashMap<NameKey, PackId>,
}

impl Nearby {
    pub fn pack_with(&self, name: NameKey) -> Option<PackId> {
        self.names.get(&name).copied()
    }

    /// Counts a search that has found this pack, and tells whether to [add](Self::add) it.
    pub fn is_worth_reading(&mut self, pack: PackId) -> bool {
        if self.searches.len() > MOST_PACKS {
            self.searches.clear();
        }
        let searches = self.searches.entry(pack).or_default();
        *searches += 1;
        searches.is_multiple_of(SEARCHES_A_READ)
    }

    pub fn add(&mut self, pack: &Manifest) {
        if self.names.len() > MOST_NAMES {
            self.names.clear();
        }
        self.names.extend(pack.items.iter().map(|item| (NameKey::of(&item.name), pack.id)));
    }
}
