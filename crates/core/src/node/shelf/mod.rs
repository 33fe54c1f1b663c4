//! The packs that this node stores, and an index of the names in them.

mod logs;
mod stowed;
mod tally;

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

pub use self::logs::{LOGS, log_name, logged_task};
use self::stowed::Stowed;
pub use self::tally::Tally;
use crate::ids::{NameKey, PackId, StartId};
use crate::ledger::SeriesId;
use crate::ledger::shard::SERIES_PACKS;
use crate::pack::{Extent, Item, Manifest, PlanIds, SharedManifest};
use crate::policy::Usage;
use crate::recount::{Outcome, agrees};
use crate::time::Millis;
use crate::vault::{PackSet, Vault};

pub struct Shelf {
    slots: Vec<Option<Stored>>,
    vacant: Vec<u32>,
    /// Each pack's slot, to go through them in order, and again to find one quickly.
    packs: BTreeMap<PackId, u32>,
    slot_of: FxHashMap<PackId, u32>,
    names: FxHashMap<NameKey, SmallVec<[Place; 2]>>,
    pub stowed: Stowed,
    /// Packs that were woken, and are due for a review.
    pub to_recheck: PackSet,
    /// At full scale.
    pub used_bytes: u64,
    /// Of the packs in memory.
    pub item_count: usize,
    /// The [`Item::weight`] of those items, by which memory is bounded.
    pub weight: usize,
    /// In order, those that have yet to be taken.
    name_changes: VecDeque<NameChange>,
}

/// A name has got its first usable copy, or lost its last.
#[derive(Debug)]
pub enum NameChange {
    Arrived(Place),
    Left(Box<str>),
}

#[derive(Debug)]
pub struct Stored {
    pub manifest: SharedManifest,
    offsets: Vec<u64>,
    /// The [`Item::weight`] of its items.
    pub weight: usize,
    /// The items with the first and last of its raw names, once that has been asked.
    raw_ends: OnceCell<Option<[u16; 2]>>,
    /// As [`Manifest::plans`], which is asked for far more often than the items are read.
    pub plans: PlanIds,
    pub usage: Usage,
    /// How long it had been here when this start began.
    pub waited_before: Millis,
    /// It is still being filled, and no peer knows of it.
    pub open: bool,
    pub saved: bool,
    /// The number of this node's copy token, as last told.
    pub token: Option<u32>,
    /// The copy tokens allow this node to delete it.
    pub spare: bool,
    /// They would, but that its keepers seem to be gone together. Only raw data may displace it.
    pub stranded: bool,
    /// This node keeps it, and a higher role should.
    pub undrained: bool,
    /// When clients were last told that a result in it is readable.
    pub announced: Option<Millis>,
    pub stuck_result: bool,
}

/// One stored copy of a dataset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    slot: u32,
    index: u16,
    /// The slot is among the stowed packs that were read in this step.
    stowed: bool,
    /// It lost to an accepted result, and is kept for inspection only.
    pub refused: bool,
}

impl Stored {
    pub fn new(manifest: SharedManifest, usage: Usage, open: bool) -> Self {
        Self {
            offsets: manifest.extents().map(|(offset, _)| offset).collect(),
            weight: manifest.items.iter().map(Item::weight).sum(),
            raw_ends: OnceCell::new(),
            plans: manifest.plans(),
            manifest,
            usage,
            waited_before: 0,
            open,
            saved: false,
            token: None,
            spare: false,
            stranded: false,
            undrained: false,
            announced: None,
            stuck_result: false,
        }
    }

    /// False only if no raw name in it begins so. Each seal asks this of every pack.
    pub fn may_have_raw_under(&self, prefix: &str) -> bool {
        let name = |index: u16| &*self.manifest.items[usize::from(index)].name;
        let ends = self.raw_ends.get_or_init(|| {
            let raw = self.manifest.items.iter().enumerate().filter(|(_, item)| item.is_raw());
            let raw = raw.map(|(index, item)| (&item.name, index as u16));
            Some([raw.clone().min()?.1, raw.max()?.1])
        });
        ends.is_some_and(|[first, last]| {
            prefix <= name(last) && (name(first) < prefix || name(first).starts_with(prefix))
        })
    }

    /// How long it has been here, over all starts.
    pub fn waited(&self, now: Millis) -> Millis {
        (now - self.usage.arrived).saturating_add(self.waited_before)
    }
}

impl Place {
    /// Among its pack's items.
    pub fn index(self) -> usize {
        self.index.into()
    }

    pub fn stowed(slot: u32, index: u16) -> Self {
        Self { slot, index, stowed: true, refused: false }
    }
}

impl Shelf {
    pub fn new(vault: Arc<dyn Vault>, data_scale: u64) -> Self {
        let stowed = Stowed::new(vault, data_scale);
        let used_bytes = stowed.bytes();
        let (slots, vacant, packs, slot_of, names, to_recheck) = Default::default();
        Self {
            slots,
            vacant,
            packs,
            slot_of,
            names,
            stowed,
            to_recheck,
            used_bytes,
            item_count: 0,
            weight: 0,
            name_changes: VecDeque::new(),
        }
    }

    pub fn get(&self, pack: PackId) -> Option<&Stored> {
        self.in_memory(pack).or_else(|| self.stowed.get(pack))
    }

    /// Gives no stowed pack.
    pub fn get_mut(&mut self, pack: PackId) -> Option<&mut Stored> {
        self.slots[*self.slot_of.get(&pack)? as usize].as_mut()
    }

    pub fn in_memory(&self, pack: PackId) -> Option<&Stored> {
        self.slots[*self.slot_of.get(&pack)? as usize].as_ref()
    }

    /// At full scale, and 0 for a pack that is not here.
    pub fn size(&self, pack: PackId) -> u64 {
        self.in_memory(pack).map_or_else(|| self.stowed.size(pack), |stored| stored.usage.bytes)
    }

    pub fn has(&self, pack: PackId) -> bool {
        self.slot_of.contains_key(&pack) || self.stowed.has(pack)
    }

    /// The packs in memory, in the order of their ids.
    pub fn packs(&self) -> impl Iterator<Item = &Stored> {
        self.packs.values().filter_map(|&slot| self.slots[slot as usize].as_ref())
    }

    /// Those that have a pack in memory, in order.
    pub fn series(&self) -> impl Iterator<Item = SeriesId> {
        let after = |series: &SeriesId| {
            let last =
                PackId { start: series.start, seq: series.packs().start + (SERIES_PACKS - 1) };
            self.packs
                .range((Excluded(last), Unbounded))
                .next()
                .map(|(&pack, _)| SeriesId::of(pack))
        };
        std::iter::successors(self.packs.keys().next().copied().map(SeriesId::of), after)
    }

    /// Of the packs in memory. The numbers are of one series, and mostly one or two.
    pub fn packs_of(&self, start: StartId, seqs: Range<u32>) -> impl Iterator<Item = PackId> {
        seqs.map(move |seq| PackId { start, seq }).filter(|pack| self.slot_of.contains_key(pack))
    }

    pub fn copies(&self, name: NameKey) -> &[Place] {
        self.stowed.copies(name, self.copies_in_memory(name))
    }

    pub fn copies_in_memory(&self, name: NameKey) -> &[Place] {
        self.names.get(&name).map_or(&[], |places| places)
    }

    pub fn usable(&self, name: NameKey) -> impl Iterator<Item = Place> {
        self.copies(name).iter().copied().filter(|place| !place.refused)
    }

    pub fn holds(&self, name: NameKey) -> bool {
        self.usable(name).next().is_some()
    }

    pub fn pack_at(&self, place: Place) -> &Stored {
        if place.stowed {
            return self.stowed.at(place.slot);
        }
        self.slots[place.slot as usize].as_ref().expect("a place outlived its pack")
    }

    pub fn item(&self, place: Place) -> &Item {
        &self.pack_at(place).manifest.items[usize::from(place.index)]
    }

    pub fn open(&self, place: Place) -> (&Item, Extent) {
        let (stored, item) = (self.pack_at(place), self.item(place));
        let offset = stored.offsets[usize::from(place.index)];
        (item, Extent { pack: stored.manifest.id, offset, blob: item.blob })
    }

    /// Adds a pack. Its items are not found by name until each is passed to [`Self::index`].
    pub fn insert(&mut self, manifest: SharedManifest, usage: Usage, open: bool) {
        self.used_bytes += usage.bytes;
        self.put(Stored::new(manifest, usage, open));
    }

    fn put(&mut self, stored: Stored) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.weight += stored.weight;
        self.packs.insert(stored.manifest.id, slot);
        self.slot_of.insert(stored.manifest.id, slot);
        self.slots[slot as usize] = Some(stored);
    }

    /// Adds an item to an open pack, and returns its index and offset.
    pub fn append(&mut self, pack: PackId, item: Item, full_bytes: u64) -> (usize, u64) {
        self.used_bytes += full_bytes;
        self.weight += item.weight();
        let stored = self.get_mut(pack).expect("an open pack is on the shelf");
        let manifest = Arc::make_mut(&mut stored.manifest);
        let last = stored.offsets.last().zip(manifest.items.last());
        let offset = last.map_or(0, |(offset, item)| offset + item.blob.size);
        stored.usage.bytes += full_bytes;
        stored.weight += item.weight();
        stored.offsets.push(offset);
        stored.raw_ends.take();
        let plan = item.task().map(|task| task.plan).filter(|plan| !stored.plans.contains(plan));
        stored.plans.extend(plan);
        manifest.items.push(item);
        (stored.offsets.len() - 1, offset)
    }

    /// Files an item under its name.
    pub fn index(&mut self, pack: PackId, index: usize, name: NameKey) -> Place {
        self.wake_name(name);
        let (place, first) = self.file(pack, index, name);
        if first {
            self.name_changes.push_back(NameChange::Arrived(place));
        }
        place
    }

    pub fn next_name_change(&mut self) -> Option<NameChange> {
        self.name_changes.pop_front()
    }

    pub fn has_name_changes(&self) -> bool {
        !self.name_changes.is_empty()
    }

    /// Also tells whether the name had no usable copy before.
    fn file(&mut self, pack: PackId, index: usize, name: NameKey) -> (Place, bool) {
        self.stowed.forget_copies();
        let place =
            Place { slot: self.slot_of[&pack], index: index as u16, stowed: false, refused: false };
        let places = self.names.entry(name).or_default();
        let first = places.iter().all(|place| place.refused);
        places.push(place);
        self.item_count += 1;
        (place, first)
    }

    /// Marks a copy as one that lost.
    pub fn refuse(&mut self, name: NameKey, place: Place) {
        self.wake_name(name);
        self.stowed.forget_copies();
        let slot = self.slot_of.get(&self.pack_at(place).manifest.id).copied();
        let is_it = |p: &&mut Place| (Some(p.slot), p.index) == (slot, place.index);
        let found = self.names.get_mut(&name).and_then(|all| all.iter_mut().find(is_it));
        if found.is_some_and(|found| !std::mem::replace(&mut found.refused, true))
            && !self.holds(name)
        {
            self.name_changes.push_back(NameChange::Left(self.item(place).name.clone()));
        }
    }

    /// Whether an item of the pack has a copy that is refused, or that has other bytes.
    pub fn has_rivals(&self, pack: &Manifest) -> bool {
        pack.items.iter().any(|item| {
            let differs = |&place: &Place| place.refused || self.item(place).blob != item.blob;
            self.copies_in_memory(NameKey::of(&item.name)).iter().any(differs)
        })
    }

    pub fn remove(&mut self, pack: PackId) -> Option<Stored> {
        self.wake(pack);
        self.to_recheck.remove(pack);
        let (stored, mut gone) = self.take(pack)?;
        self.used_bytes -= stored.usage.bytes;
        gone.retain(|&index| {
            let name = NameKey::of(&stored.manifest.items[index].name);
            self.stowed.vault.is_only_in(pack, name) || !self.holds(name)
        });
        let names = gone.into_iter().map(|index| stored.manifest.items[index].name.clone());
        self.name_changes.extend(names.map(NameChange::Left));
        Some(stored)
    }

    /// Leaves a pack to the vault, which must have it.
    pub fn stow(&mut self, pack: PackId) -> Option<Stored> {
        let (stored, _) = self.take(pack)?;
        self.stowed.inventory.add(&stored.manifest);
        Some(stored)
    }

    /// Takes a pack back into memory, if it is stowed.
    pub fn wake(&mut self, pack: PackId) {
        let Some(stored) = self.stowed.load(pack) else { return };
        let manifest = stored.manifest.clone();
        self.stowed.inventory.remove(&manifest);
        self.stowed.cache.forget(pack, stored.usage.bytes);
        self.to_recheck.insert(pack);
        self.put(stored);
        for (index, item) in manifest.items.iter().enumerate() {
            self.file(pack, index, NameKey::of(&item.name));
        }
    }

    pub fn wake_name(&mut self, name: NameKey) {
        for pack in self.stowed.packs_with(name) {
            self.wake(pack);
        }
    }

    pub fn check_invariants(&self) -> Outcome {
        let stowed = self.stowed.bytes();
        let bytes = self.packs().map(|stored| stored.usage.bytes).sum::<u64>();
        agrees("the bytes on its shelf", self.used_bytes, bytes + stowed)?;
        let items = self.packs().map(|stored| stored.manifest.items.len()).sum();
        agrees("its number of items", self.item_count, items)?;
        let weight = self.packs().flat_map(|it| &it.manifest.items).map(Item::weight).sum();
        agrees("the weight of its items", self.weight, weight)?;
        agrees("its number of copies", self.names.values().map(SmallVec::len).sum(), items)?;
        agrees("its number of packs", self.slot_of.len(), self.slots.iter().flatten().count())?;
        for (&pack, &slot) in &self.packs {
            let stored = self.in_memory(pack).filter(|stored| stored.manifest.id == pack);
            let Stored { manifest, plans, .. } =
                stored.ok_or_else(|| format!("cannot find pack {pack}"))?;
            agrees("a pack's plans", plans, &manifest.plans())?;
            agrees("a pack in memory stowed", self.stowed.has(pack), false)?;
            for (item, index) in manifest.items.iter().zip(0..) {
                let places = self.copies_in_memory(NameKey::of(&item.name));
                if !places.iter().any(|place| (place.slot, place.index) == (slot, index)) {
                    return Err(format!("cannot find {} in pack {pack} by name", item.name));
                }
            }
        }
        Ok(())
    }

    /// Takes a pack out of memory, with the indices of the items that were their names' last
    /// usable copies there.
    fn take(&mut self, pack: PackId) -> Option<(Stored, Vec<usize>)> {
        let slot = self.slot_of.remove(&pack)?;
        self.packs.remove(&pack);
        let stored = self.slots[slot as usize].take()?;
        self.stowed.forget_copies();
        self.vacant.push(slot);
        self.item_count -= stored.manifest.items.len();
        self.weight -= stored.weight;
        let mut gone = Vec::new();
        for (index, item) in stored.manifest.items.iter().enumerate() {
            let name = NameKey::of(&item.name);
            let Some(places) = self.names.get_mut(&name) else { continue };
            let was_usable = places.iter().any(|place| !place.refused);
            places.retain(|place| place.slot != slot);
            if was_usable && places.iter().all(|place| place.refused) {
                gone.push(index);
            }
            if places.is_empty() {
                self.names.remove(&name);
            }
        }
        Some((stored, gone))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::Hash;
    use crate::pack::{Blob, Label, Origin};
    use crate::vault::NoVault;

    #[test]
    fn a_pack_is_searched_for_just_the_folders_among_its_raw_names_also_as_it_fills() {
        let blob = Blob { hash: Hash::VOID, size: 5, tree: false };
        let (id, label) = (PackId::default(), Label { to: Vec::new(), priority: 0, due: None });
        let mut shelf = Shelf::new(Arc::new(NoVault), 1);
        shelf.insert(Arc::new(Manifest { id, label, items: Vec::new() }), Usage::default(), true);
        for (name, right) in [("c/1", "c/"), ("d/x/1", "c/ d/ d/x/"), ("b/1", "b/ c/ d/ d/x/")] {
            shelf.append(id, Item::new(name, blob, Origin::Raw { attributes: [].into() }), 5);
            let mut folders = vec!["a/", "b/", "c/", "d/", "d/x/", "d/y/", "e/"];
            folders.retain(|it| shelf.get(id).unwrap().may_have_raw_under(it));
            assert_eq!(folders.join(" "), right);
        }
    }

    #[test]
    fn a_recount_finds_an_item_that_was_not_indexed_and_bytes_that_were_miscounted() {
        let blob = Blob { hash: Hash::VOID, size: 5, tree: false };
        let item = Item::new("a", blob, Origin::Raw { attributes: [].into() });
        let (id, label) = (PackId::default(), Label { to: Vec::new(), priority: 0, due: None });
        let mut shelf = Shelf::new(Arc::new(NoVault), 1);
        let usage = Usage { bytes: 5, ..Usage::default() };
        shelf.insert(Arc::new(Manifest { id, label, items: vec![item] }), usage, false);
        assert!(shelf.check_invariants().unwrap_err().contains("number of items"));
        shelf.index(id, 0, NameKey::of("a"));
        assert_eq!(shelf.check_invariants(), Ok(()));
        shelf.used_bytes += 1;
        assert!(shelf.check_invariants().unwrap_err().contains("bytes on its shelf"));
    }
}
