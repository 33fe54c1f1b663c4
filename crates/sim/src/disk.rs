//! What is durable on one node.

use corvid_core::ids::{Hash, PackId, TaskId};
use corvid_core::io::Write;
use corvid_core::pack::{Blob, Extent, SharedManifest};
use corvid_core::record::{Record, RecordKey};
use corvid_core::vault::PackSet;
use postcard::experimental::serialized_size;
use rand::Rng;
use rustc_hash::FxHashMap;

use crate::agenda::Micros;
use crate::spool::Spool;

/// How much of a fetch can be waiting for a sync when the power goes.
const UNSYNCED_FETCH_BYTES: u64 = 4_000_000;
/// How often a power cut garbles the end of a partly fetched pack rather than only shortening it.
const TORN_CHANCE: f64 = 0.25;
/// What the metadata store spends on a record besides its encoding.
const RECORD_OVERHEAD_BYTES: u64 = 32;

#[derive(Clone, Debug, Default)]
pub struct Disk {
    /// Each record, with its size once that has been measured.
    records: FxHashMap<RecordKey, (Box<Record>, Option<u64>)>,
    packs: FxHashMap<PackId, PackBytes>,
    stowed: PackSet,
    pub spool: Spool,
    /// How much of its run each task need not do again.
    pub checkpoints: FxHashMap<TaskId, Micros>,
    pack_bytes: u64,
    metadata_bytes: u64,
    /// Spares the scrub a search of the disks that no fault has touched.
    has_rotted: bool,
}

#[derive(Clone, Debug, Default)]
struct PackBytes {
    len: u64,
    content: Content,
    /// The offsets of items with a flipped bit.
    rotten: Vec<u64>,
    /// The manifest is on disk too, and describes these bytes.
    whole: bool,
}

#[derive(Clone, Debug)]
enum Content {
    /// Written here, an item at a time.
    Appended(Vec<(u64, Blob)>),
    Fetching {
        torn: bool,
    },
    Fetched(SharedManifest),
}

impl Default for Content {
    fn default() -> Self {
        Self::Fetching { torn: false }
    }
}

/// What a step did to the packs that are whole on this disk.
#[derive(Debug, Default)]
pub struct Changes {
    pub stored: Vec<SharedManifest>,
    /// Those of `stored` that rot had already hit.
    pub rotten: Vec<PackId>,
    pub dropped: Vec<PackId>,
}

impl PackBytes {
    fn items(&self) -> Box<dyn Iterator<Item = (u64, Blob)> + '_> {
        match &self.content {
            Content::Appended(items) => Box::new(items.iter().copied()),
            Content::Fetching { .. } => Box::new(std::iter::empty()),
            Content::Fetched(manifest) => Box::new(layout(manifest)),
        }
    }
}

fn layout(manifest: &SharedManifest) -> impl Iterator<Item = (u64, Blob)> {
    manifest.extents().map(|(offset, item)| (offset, item.blob))
}

impl Disk {
    /// Makes one step's writes durable. An error is a write that no real store could carry out.
    pub fn apply(&mut self, writes: Vec<Write>) -> Result<Changes, String> {
        let mut touched = Vec::new();
        let mut changes = Changes::default();
        for write in writes {
            match write {
                Write::Put(record) => {
                    if let Record::Pack(manifest) = &record {
                        touched.push(manifest.id);
                    }
                    self.records.insert(record.key(), (record.into(), None));
                }
                Write::Delete(key) => {
                    if let RecordKey::Pack(pack) = key {
                        touched.push(pack);
                        self.stowed.remove(pack);
                    }
                    self.records.remove(&key);
                }
                Write::Append { pack, offset, blob, .. } => self.append(pack, offset, blob)?,
                Write::Rename { from, to } => {
                    if let Some(bytes) = self.packs.remove(&from) {
                        if bytes.whole {
                            changes.dropped.push(from);
                        }
                        self.packs.insert(to, PackBytes { whole: false, ..bytes });
                        touched.push(to);
                    }
                }
                Write::Stow(pack) if self.manifest(pack).is_some() => _ = self.stowed.insert(pack),
                Write::Stow(pack) => return Err(format!("stowed pack {pack}, which is not whole")),
                Write::DropPack(pack) => {
                    if self.free(pack) {
                        changes.dropped.push(pack);
                    }
                }
            }
        }
        for pack in touched {
            let manifest = self.manifest(pack).cloned();
            let Some(bytes) = self.packs.get_mut(&pack) else { continue };
            let manifest = manifest.filter(|manifest| bytes.items().eq(layout(manifest)));
            match (std::mem::replace(&mut bytes.whole, manifest.is_some()), manifest) {
                (false, Some(manifest)) => {
                    changes.stored.push(manifest);
                    if !bytes.rotten.is_empty() {
                        changes.rotten.push(pack);
                    }
                }
                (true, None) => changes.dropped.push(pack),
                _ => {}
            }
        }
        Ok(changes)
    }

    fn append(&mut self, pack: PackId, offset: u64, blob: Blob) -> Result<(), String> {
        let fresh = || PackBytes { content: Content::Appended(Vec::new()), ..PackBytes::default() };
        match self.packs.entry(pack).or_insert_with(fresh) {
            PackBytes { len, content: Content::Appended(items), whole: false, .. }
                if *len == offset =>
            {
                items.push((offset, blob));
                *len += blob.size;
                self.pack_bytes += blob.size;
                Ok(())
            }
            _ => Err(format!("appended to pack {pack} at {offset}, which is not its open end")),
        }
    }

    /// Returns whether the pack was whole.
    fn free(&mut self, pack: PackId) -> bool {
        let Some(bytes) = self.packs.remove(&pack) else { return false };
        self.pack_bytes -= bytes.len;
        bytes.whole
    }

    /// Stores more bytes of a pack being fetched, and returns how many it now has.
    pub fn receive(&mut self, pack: PackId, bytes: u64) -> u64 {
        let stored = self.packs.entry(pack).or_default();
        stored.len += bytes;
        self.pack_bytes += bytes;
        stored.len
    }

    /// Checks a fetch that has all its bytes, and throws them away if they are wrong.
    pub fn verify(&mut self, manifest: &SharedManifest, source_is_rotten: bool) -> bool {
        let bytes = self.packs.entry(manifest.id).or_default();
        let torn = matches!(bytes.content, Content::Fetching { torn: true });
        let good = !torn && !source_is_rotten && bytes.rotten.is_empty();
        if good {
            bytes.content = Content::Fetched(manifest.clone());
        } else {
            self.free(manifest.id);
        }
        good
    }

    /// Takes over from the disk that it replaces what a real node keeps beside its keys.
    pub fn keep_sent_of(&mut self, old: &Self) {
        let sent = old.records.iter().filter(|(key, _)| matches!(key, RecordKey::Sent(_)));
        self.records.extend(sent.map(|(&key, record)| (key, record.clone())));
    }

    /// A power cut: fetches lose their unsynced ends, and bytes that no record names are collected.
    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        self.spool.lose_power(rng);
        for pack in self.pack_ids() {
            let keys =
                [RecordKey::Pack(pack), RecordKey::OpenItem(pack, 0), RecordKey::Partial(pack)];
            let [closed, open, partial] = keys.map(|key| self.records.contains_key(&key));
            if closed || open {
                continue;
            }
            let kept = self.len(pack).saturating_sub(rng.random_range(0..UNSYNCED_FETCH_BYTES));
            self.free(pack);
            if partial && kept > 0 {
                let content = Content::Fetching { torn: rng.random_bool(TORN_CHANCE) };
                self.packs.insert(pack, PackBytes { len: kept, content, ..PackBytes::default() });
                self.pack_bytes += kept;
            }
        }
    }

    /// Flips a bit in that share of the datasets, and returns the packs that this spoils.
    pub fn rot(&mut self, share: f64, rng: &mut impl Rng) -> Vec<PackId> {
        self.has_rotted = true;
        let mut spoiled = self.pack_ids();
        spoiled.retain(|pack| {
            let bytes = self.packs.get_mut(pack).expect("the id was just listed");
            let hit = bytes.items().filter(|(_, blob)| blob.size > 0 && rng.random_bool(share));
            let hit: Vec<_> = hit.map(|(offset, _)| offset).collect();
            bytes.rotten.extend(&hit);
            !hit.is_empty()
        });
        spoiled
    }

    pub fn rotten_packs(&self) -> Vec<PackId> {
        let packs = self.has_rotted.then(|| self.pack_ids()).into_iter().flatten();
        packs.filter(|&pack| self.is_rotten(pack)).collect()
    }

    /// The places of a pack's items that still verify.
    pub fn intact_items(&self, pack: PackId) -> Vec<u32> {
        let Some(bytes) = self.packs.get(&pack) else { return Vec::new() };
        let intact = (0..).zip(bytes.items()).filter(|(_, (at, _))| !bytes.rotten.contains(at));
        intact.map(|(index, _)| index).collect()
    }

    /// Whether these bytes are intact in an open pack, on a disk that may have had to salvage them.
    pub fn has_salvaged(&self, hash: Hash) -> bool {
        let holds = |bytes: &PackBytes| {
            bytes.items().any(|(at, blob)| blob.hash == hash && !bytes.rotten.contains(&at))
        };
        let is_open = |pack| self.records.contains_key(&RecordKey::OpenItem(pack, 0));
        self.has_rotted && self.packs.iter().any(|(&pack, bytes)| is_open(pack) && holds(bytes))
    }

    /// The hashes of the pack's items, in their order.
    pub fn hashes(&self, pack: PackId) -> Vec<Hash> {
        let items = self.packs.get(&pack).into_iter().flat_map(|bytes| bytes.items());
        items.map(|(_, blob)| blob.hash).collect()
    }

    pub fn is_rotten(&self, pack: PackId) -> bool {
        self.packs.get(&pack).is_some_and(|bytes| !bytes.rotten.is_empty())
    }

    /// Whether the extent's bytes are here and intact. Only a thorough read compares the hash.
    pub fn can_read(&self, extent: &Extent, thorough: bool) -> bool {
        self.packs.get(&extent.pack).is_some_and(|bytes| {
            !bytes.rotten.contains(&extent.offset)
                && extent.offset + extent.blob.size <= bytes.len
                && (!thorough || bytes.items().any(|item| item == (extent.offset, extent.blob)))
        })
    }

    /// Whether the pack's manifest and all its bytes are here, rotten or not.
    pub fn has_whole(&self, pack: PackId) -> bool {
        self.packs.get(&pack).is_some_and(|bytes| bytes.whole)
    }

    /// How many of the pack's bytes are here.
    pub fn len(&self, pack: PackId) -> u64 {
        self.packs.get(&pack).map_or(0, |bytes| bytes.len)
    }

    pub fn pack_ids(&self) -> Vec<PackId> {
        let mut packs: Vec<_> = self.packs.keys().copied().collect();
        packs.sort_unstable();
        packs
    }

    /// The packs that are whole and intact.
    pub fn good_packs(&self) -> Vec<SharedManifest> {
        let good = |&pack: &PackId| self.has_whole(pack) && !self.is_rotten(pack);
        let packs = self.pack_ids().into_iter().filter(good);
        packs.filter_map(|pack| self.manifest(pack).cloned()).collect()
    }

    pub fn is_stowed(&self, record: &Record) -> bool {
        matches!(record, Record::Pack(manifest) if self.stowed.contains(manifest.id))
    }

    pub fn stowed_packs(&self) -> impl Iterator<Item = &SharedManifest> {
        self.stowed.iter().filter_map(|pack| self.manifest(pack))
    }

    pub(crate) fn manifest(&self, pack: PackId) -> Option<&SharedManifest> {
        match &*self.records.get(&RecordKey::Pack(pack))?.0 {
            Record::Pack(manifest) => Some(manifest),
            _ => None,
        }
    }

    /// In no useful order, but the same one in every run.
    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.records.values().map(|(record, _)| &**record)
    }

    /// Measures the records that changed since the last call, and returns the size of them all.
    pub fn measure_metadata(&mut self) -> u64 {
        let size = |(record, size): &mut (Box<Record>, Option<u64>)| {
            let encoded = || serialized_size(record).expect("every record has an encoding");
            *size.get_or_insert_with(|| encoded() as u64 + RECORD_OVERHEAD_BYTES)
        };
        self.metadata_bytes = self.records.values_mut().map(size).sum();
        self.metadata_bytes
    }

    /// What the packs take that have yet to arrive whole, or are about to go.
    pub fn passing_bytes(&self, is_going: impl Fn(PackId) -> bool) -> u64 {
        let is_coming = |it: &PackBytes| !it.whole && !matches!(it.content, Content::Appended(_));
        let passing = self.packs.iter().filter(|&(&pack, it)| is_coming(it) || is_going(pack));
        self.spool.bytes() + passing.map(|(_, it)| it.len).sum::<u64>()
    }

    /// Whether a start would find the dataset here, in a whole pack or an open one.
    pub fn has_item(&self, name: &str) -> bool {
        self.records().any(|record| match record {
            Record::Pack(it) => {
                self.has_whole(it.id) && it.items.iter().any(|it| &*it.name == name)
            }
            Record::OpenItem { pack, offset, item, .. } => {
                &*item.name == name && offset + item.blob.size <= self.len(*pack)
            }
            _ => false,
        })
    }

    /// Pack bytes, and metadata as last measured.
    pub fn used_bytes(&self) -> u64 {
        self.pack_bytes + self.spool.bytes() + self.metadata_bytes
    }
}

pub fn encode(record: &Record) -> Vec<u8> {
    postcard::to_stdvec(record).expect("every record has an encoding")
}
