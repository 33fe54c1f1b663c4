//! The part of the shelf that is not in memory.

use std::cell::{OnceCell, RefCell};
use std::sync::Arc;

use elsa::{FrozenMap, FrozenVec};
use rustc_hash::FxHashMap;

pub use super::tally::Tally;
use super::{Place, Stored};
use crate::ids::{NameKey, PackId};
use crate::policy::Usage;
use crate::vault::{Inventory, Vault};

pub struct Stowed {
    pub vault: Arc<dyn Vault>,
    /// The vault's packs, less those that the node has taken back into memory or deleted.
    pub inventory: Inventory,
    /// Those that are known to be deletable, at full scale. Their room counts as free.
    pub cache: Tally,
    data_scale: u64,
    /// What has been looked up in this step. Lookups lend it out, so it is only ever added to.
    read: FrozenVec<Box<Read>>,
    slots: RefCell<FxHashMap<PackId, u32>>,
    copies: FrozenMap<NameKey, Vec<Place>>,
}

struct Read {
    stored: Stored,
    /// Of its items' names, sorted, with their indices. A step that looks one up often looks up all.
    keys: OnceCell<Vec<(NameKey, u16)>>,
}

impl Stowed {
    pub fn new(vault: Arc<dyn Vault>, data_scale: u64) -> Self {
        let (cache, read, slots, copies) = Default::default();
        Self { inventory: vault.inventory(), vault, cache, data_scale, read, slots, copies }
    }

    /// At full scale.
    pub fn bytes(&self) -> u64 {
        self.inventory.bytes.saturating_mul(self.data_scale)
    }

    pub fn has(&self, pack: PackId) -> bool {
        self.inventory.packs.contains(pack)
    }

    pub fn size(&self, pack: PackId) -> u64 {
        self.vault.size(pack).map_or(0, |it| it.saturating_mul(self.data_scale))
    }

    pub fn load(&self, pack: PackId) -> Option<Stored> {
        let manifest = self.has(pack).then(|| self.vault.manifest(pack))??;
        let bytes = manifest.size().saturating_mul(self.data_scale);
        let mut stored = Stored::new(manifest, Usage { bytes, ..Usage::default() }, false);
        stored.saved = true;
        Some(stored)
    }

    pub fn get(&self, pack: PackId) -> Option<&Stored> {
        self.slot(pack).map(|slot| self.at(slot))
    }

    pub fn at(&self, slot: u32) -> &Stored {
        &self.read[slot as usize].stored
    }

    fn slot(&self, pack: PackId) -> Option<u32> {
        let known = self.slots.borrow().get(&pack).copied();
        known.filter(|_| self.has(pack)).or_else(|| {
            self.read.push(Box::new(Read { stored: self.load(pack)?, keys: OnceCell::new() }));
            let slot = self.read.len() as u32 - 1;
            self.slots.borrow_mut().insert(pack, slot);
            Some(slot)
        })
    }

    pub fn packs_with(&self, name: NameKey) -> Vec<PackId> {
        if self.inventory.packs.is_empty() {
            return Vec::new();
        }
        let mut packs = self.vault.find(name);
        packs.retain(|&pack| self.has(pack));
        packs
    }

    /// The copies of a name: those in memory, and then any that are stowed.
    pub fn copies<'a>(&'a self, name: NameKey, in_memory: &'a [Place]) -> &'a [Place] {
        if let Some(places) = self.copies.get(&name) {
            return places;
        }
        let packs = self.packs_with(name);
        if packs.is_empty() {
            return in_memory;
        }
        let mut places = in_memory.to_vec();
        for slot in packs.into_iter().filter_map(|pack| self.slot(pack)) {
            let Read { stored, keys } = &self.read[slot as usize];
            let keys = keys.get_or_init(|| {
                let hashes = stored.manifest.items.iter().map(|item| NameKey::of(&item.name));
                let mut keys = Vec::from_iter(hashes.zip(0..));
                keys.sort_unstable();
                keys
            });
            let named = keys[keys.partition_point(|it| it.0 < name)..].iter();
            places.extend(named.take_while(|it| it.0 == name).map(|it| Place::stowed(slot, it.1)));
        }
        self.copies.insert(name, places)
    }

    /// Call when the copies of any name change.
    pub fn forget_copies(&mut self) {
        if !self.copies.is_empty() {
            self.copies = FrozenMap::new();
        }
    }

    /// Ends the life of every place that [`Self::copies`] has given.
    pub fn forget_reads(&mut self) {
        if !self.read.is_empty() {
            (self.read, self.slots, self.copies) = Default::default();
        }
    }
}
