//! The index of a simulated disk's stowed packs, and its book of names.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard};

use corvid_core::book::{Book, Pages, SharedPage};
use corvid_core::ids::{NameKey, PackId};
use corvid_core::io::Write;
use corvid_core::ledger::cabinet::Volume;
use corvid_core::pack::SharedManifest;
use corvid_core::record::{Record, RecordKey};
use corvid_core::vault::{Entry, Inventory, PackSet, Vault};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::disk::Disk;

/// Short, so that small tests read more than one page.
const PAGE: usize = 16;

#[derive(Debug, Default)]
pub struct Index(Mutex<Tables>);

#[derive(Debug, Default)]
struct Tables {
    manifests: FxHashMap<PackId, SharedManifest>,
    /// Each in the order of the packs' ids.
    by_key: FxHashMap<NameKey, SmallVec<[PackId; 1]>>,
    by_name: BTreeSet<Entry>,
    /// Packs that are added to `by_name` when it is next read, which is seldom.
    unsorted: Vec<PackId>,
    pages: Pages,
    volumes: FxHashMap<u32, Arc<Volume>>,
    /// How often a manifest or a page of names has been read.
    reads: u64,
    /// The steps that stow or delete a pack, and are not durable.
    behind: usize,
}

impl Tables {
    fn by_name(&mut self) -> &BTreeSet<Entry> {
        for pack in self.unsorted.drain(..).filter_map(|pack| self.manifests.get(&pack)) {
            self.by_name.extend(pack.items.iter().map(|item| (item.name.clone(), pack.id)));
        }
        &self.by_name
    }
}

impl Disk {
    /// What a start is given: the index, and a `copy` of each record that is not in it.
    ///
    /// It takes over the book of an `earlier` index that has the same pages, as a real start does.
    pub fn open(
        &self,
        earlier: Option<&Index>,
        copy: impl Fn(&Record) -> Record,
    ) -> (Arc<Index>, Vec<Record>) {
        let (index, mut records, mut pages) = (Index::default(), Vec::new(), Vec::new());
        for record in self.records().filter(|record| !self.is_stowed(record)) {
            match copy(record) {
                Record::Page(pack, page) => pages.push((pack, page)),
                Record::Volume(number, volume) => {
                    index.set_volume(number, Some(&volume));
                    records.push(Record::Volume(number, Arc::default()));
                }
                record => records.push(record),
            }
        }
        match earlier.filter(|it| it.has_just(&pages)) {
            Some(earlier) => index.tables().pages = std::mem::take(&mut earlier.tables().pages),
            None => {
                for (pack, page) in &pages {
                    index.add_page(*pack, page);
                }
            }
        }
        for pack in self.stowed_packs() {
            index.add(pack);
        }
        (index.into(), records)
    }
}

impl Index {
    fn tables(&self) -> MutexGuard<'_, Tables> {
        self.0.lock().expect("nothing panics while it holds the tables")
    }

    pub fn reads(&self) -> u64 {
        self.tables().reads
    }

    /// Takes a step's writes when they begin to wait for the disk, and when that ends.
    pub fn note_unsynced(&self, writes: &[Write], waits: bool) {
        if writes.iter().any(|it| matches!(it, Write::Stow(_) | Write::Delete(RecordKey::Pack(_))))
        {
            let behind = &mut self.tables().behind;
            *behind = if waits { *behind + 1 } else { behind.saturating_sub(1) };
        }
    }

    fn has_just(&self, pages: &[(PackId, SharedPage)]) -> bool {
        let own = &self.tables().pages;
        own.packs().len() == pages.len()
            && pages
                .iter()
                .all(|(pack, page)| own.page(*pack).is_some_and(|it| Arc::ptr_eq(&it, page)))
    }

    pub fn add_page(&self, pack: PackId, page: &SharedPage) {
        self.tables().pages.insert(pack, page.clone());
    }

    pub fn set_volume(&self, number: u32, volume: Option<&Arc<Volume>>) {
        match volume {
            Some(volume) => self.tables().volumes.insert(number, volume.clone()),
            None => self.tables().volumes.remove(&number),
        };
    }

    pub fn add(&self, pack: &SharedManifest) {
        let mut tables = self.tables();
        tables.manifests.insert(pack.id, pack.clone());
        for item in &pack.items {
            let packs = tables.by_key.entry(NameKey::of(&item.name)).or_default();
            if let Err(at) = packs.binary_search(&pack.id) {
                packs.insert(at, pack.id);
            }
        }
        tables.unsorted.push(pack.id);
    }

    pub fn remove(&self, pack: PackId) {
        let mut tables = self.tables();
        let Some(manifest) = tables.manifests.remove(&pack) else { return };
        for item in &manifest.items {
            let key = NameKey::of(&item.name);
            if let Some(mut packs) = tables.by_key.remove(&key) {
                packs.retain(|other| *other != pack);
                if !packs.is_empty() {
                    tables.by_key.insert(key, packs);
                }
            }
            tables.by_name.remove(&(item.name.clone(), pack));
        }
    }
}

impl Vault for Index {
    fn inventory(&self) -> Inventory {
        let mut inventory = Inventory::default();
        for pack in self.tables().manifests.values() {
            inventory.add(pack);
        }
        inventory
    }

    fn has(&self, pack: PackId) -> bool {
        self.tables().manifests.contains_key(&pack)
    }

    fn is_behind(&self) -> bool {
        self.tables().behind > 0
    }

    fn manifest(&self, pack: PackId) -> Option<SharedManifest> {
        self.tables().reads += 1;
        self.tables().manifests.get(&pack).cloned()
    }

    fn find(&self, name: NameKey) -> Vec<PackId> {
        self.tables().by_key.get(&name).map_or_else(Vec::new, |packs| packs.to_vec())
    }

    fn entries(&self, (name, pack): (&str, Option<PackId>)) -> Vec<Entry> {
        self.tables().reads += 1;
        let from = match pack {
            Some(pack) => Bound::Excluded((name.into(), pack)),
            None => Bound::Included((name.into(), PackId::default())),
        };
        self.tables()
            .by_name()
            .range::<Entry, _>((from, Bound::Unbounded))
            .take(PAGE)
            .cloned()
            .collect()
    }

    fn volume(&self, number: u32) -> Option<Arc<Volume>> {
        self.tables().volumes.get(&number).cloned()
    }

    fn book(&self) -> &dyn Book {
        self
    }
}

impl Book for Index {
    fn is_empty(&self) -> bool {
        self.tables().pages.is_empty()
    }

    fn packs(&self) -> PackSet {
        self.tables().pages.packs()
    }

    fn has(&self, pack: PackId) -> bool {
        self.tables().pages.has(pack)
    }

    fn page(&self, pack: PackId) -> Option<SharedPage> {
        self.tables().pages.page(pack)
    }

    fn find(&self, key: &str) -> Vec<PackId> {
        self.tables().pages.find(key)
    }

    fn entries(&self, after: (&str, Option<PackId>)) -> Vec<Entry> {
        self.tables().pages.entries(after)
    }
}
