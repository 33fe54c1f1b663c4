//! Putting new datasets into packs, and closing the packs so that they can travel.

mod unoffered;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::repeats::{Admission, Earlier};
use super::room::Tenant;
use super::{Storage, StorageMut};
use crate::ids::{NodeId, PackId};
use crate::io::{Effect, Refusal, Staged, Write};
use crate::node::context::{Context, check_priority};
use crate::node::signals::Signal;
use crate::pack::{Blob, Item, LISTED_BYTES, Label, Manifest, Origin};
use crate::plan::check_name;
use crate::policy;
use crate::policy::Usage;
use crate::record::{Record, RecordKey};
use crate::time::Millis;

pub const PACK_ITEMS: usize = 512;

#[derive(Debug, Default)]
pub struct Packing {
    open: BTreeMap<Stream, PackId>,
    /// When each open pack must be closed if a peer is in reach, however busy this node is.
    pub(super) close_by: BTreeMap<Stream, Millis>,
    /// For raw data, and for results.
    next_seqs: [u32; 2],
    /// The first pack of each standby, with its part.
    standbys: BTreeMap<PackId, (PackId, u32)>,
    unoffered: BTreeSet<PackId>,
    /// Those that are in no record yet, and when they will be.
    unlisted: BTreeMap<PackId, Millis>,
}

impl Packing {
    /// Forgets a pack that was lost while open.
    pub fn abandon(&mut self, lost: PackId) {
        match self.standbys.remove(&lost) {
            Some((first, part)) => _ = self.open.remove(&Stream::Standby(first, part)),
            None => self.open.retain(|_, pack| *pack != lost),
        }
    }

    pub fn open_packs(&self) -> impl Iterator<Item = PackId> {
        self.open.values().copied()
    }

    /// The open packs but for standbys.
    fn filling(&self) -> impl Iterator<Item = (&Stream, &PackId)> {
        self.open.iter().take_while(|(stream, _)| !matches!(stream, Stream::Standby(..)))
    }

    /// Each with its first pack.
    pub(super) fn standbys(&self) -> impl ExactSizeIterator<Item = (PackId, PackId)> {
        self.standbys.iter().map(|(&standby, &(first, _))| (standby, first))
    }

    pub(super) fn standbys_of(&self, first: PackId) -> impl Iterator<Item = PackId> {
        let parts = Stream::Standby(first, 0)..=Stream::Standby(first, u32::MAX);
        self.open.range(parts).map(|(_, &pack)| pack)
    }

    /// The pack of which this one is a standby.
    pub(super) fn first_of(&self, standby: PackId) -> Option<PackId> {
        self.standbys.get(&standby).map(|&(first, _)| first)
    }
}

/// Datasets that go the same way, and so can share a pack.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stream {
    Raw {
        priority: u8,
    },
    Results {
        to: Vec<NodeId>,
        grade: u64,
    },
    /// What is moved out of this rotten pack. A pack goes only once all of it is released, so other
    /// data would keep these from their release.
    Salvage(PackId),
    /// [Repeated](super::repeats) puts of what is in this pack, which has left. This start adds to part 0.
    /// There can be many, so they come last.
    Standby(PackId, u32),
}

/// An item of a pack that an earlier start left open.
pub struct Leftover {
    pub pack: PackId,
    pub index: u32,
    pub label: Label,
    pub item: Item,
}

impl Storage {
    /// Whether the item is known to be due for deletion, here or in another pack that has held it.
    pub fn dooms_item(&self, cx: &Context, item: &Item, pack: PackId) -> bool {
        self.dooms(cx, &item.name, pack, item.born)
    }

    /// The same, of an item that need not be here.
    pub fn dooms(&self, cx: &Context, name: &str, pack: PackId, born: Option<PackId>) -> bool {
        self.releases.dooms_among(cx, name, &cx.book.packs_of(name, pack, born))
    }

    /// The pack whose tokens speak for what lies in this one.
    pub fn pack_behind(&self, pack: PackId) -> PackId {
        self.packing.first_of(pack).unwrap_or(pack)
    }
}

impl StorageMut<'_> {
    /// Makes room for a raw dataset and stores it, unless it was refused or an earlier put stands for it.
    pub fn put(
        &mut self,
        name: String,
        bytes: Staged,
        blob: Blob,
        admitted: Result<(Admission, Origin, u8), Refusal>,
    ) -> Result<(), Refusal> {
        let admitted = admitted.and_then(|it| {
            let needed = self.cx.full_size(blob.size);
            if matches!(it.0, Admission::Store) {
                let refusal = |free| Refusal::Full { name: name.clone(), needed, free };
                self.evict_for(needed, Tenant::Instrument).map_err(refusal)?;
            } else if !self.make_room_for_repeat(it.0, needed) {
                return Err(Refusal::FullForRepeat(name.clone()));
            }
            Ok(it)
        });
        let Ok((
            admission @ (Admission::Store | Admission::Copy | Admission::StandBy(_)),
            origin,
            priority,
        )) = admitted
        else {
            self.cx.effect(Effect::Discard(bytes));
            if let (Admission::Renew(pack), ..) = admitted? {
                self.renew(pack);
            }
            return Ok(());
        };
        let item = Item { made: self.cx.wall.stamp(self.cx.now), ..Item::new(name, blob, origin) };
        let label = Label { to: Vec::new(), priority, due: None };
        if let Admission::StandBy(first) = admission {
            self.add_to_open(&Stream::Standby(first, 0), item, label, Some(bytes));
            self.renew(first);
        } else {
            self.append(item, label, bytes);
        }
        Ok(())
    }

    /// A repeat keeps the attributes of a copy that is here, so that must have all that it gives.
    fn origin_of_put(
        &self,
        name: &str,
        blob: Blob,
        given: Vec<(String, String)>,
        earlier: &[Earlier],
    ) -> Result<Origin, Refusal> {
        let here = Vec::from_iter(self.storage.unreleased_copies(self.cx, name).filter_map(
            |(_, item)| match &item.origin {
                Origin::Raw { attributes } if item.blob == blob => Some(attributes),
                _ => None,
            },
        ));
        let mut known = earlier.iter().map(|it| &it.attributes).chain(here.iter().copied());
        match known
            .find(|attributes| given.iter().all(|(key, value)| attributes.contains(key, value)))
        {
            Some(attributes) => Ok(Origin::Raw { attributes: attributes.clone() }),
            None if here.is_empty() => Ok(Origin::Raw { attributes: given.into_iter().collect() }),
            None => Err(Refusal::OtherAttributes(name.into())),
        }
    }

    /// What a put takes, by the earlier ones. Gives its origin and priority too.
    pub fn admit_raw(
        &mut self,
        name: &str,
        blob: Blob,
        priority: u8,
        attributes: Vec<(String, String)>,
    ) -> Result<(Admission, Origin, u8), Refusal> {
        check_name(name)?;
        check_priority(priority)?;
        if blob.is_empty_result() {
            return Err(Refusal::Invalid(format!(
                "{name} has the bytes that mark an empty result, so no task would read it"
            )));
        }
        let earlier = self.storage.earlier_puts(self.cx, name, blob);
        let origin = self.origin_of_put(name, blob, attributes, &earlier)?;
        let priority = earlier.iter().map(|it| it.priority).fold(priority, u8::max);
        Ok((self.admission_of((name, &origin, priority), &earlier), origin, priority))
    }

    /// Adds a dataset that was made here to the open pack of its stream.
    pub fn append(&mut self, item: Item, label: Label, bytes: Staged) {
        if label.is_results() {
            self.storage.note_output(self.cx, self.cx.full_size(item.blob.size));
        }
        self.append_from(None, item, label, bytes);
    }

    fn append_from(&mut self, rotten: Option<PackId>, item: Item, label: Label, bytes: Staged) {
        let size = self.cx.full_size(item.blob.size);
        let policy::Packing { grade, limit, patience } =
            self.cx.policy.borrow_mut().pack(&self.summary().view(), &label, size);
        let stream = match rotten {
            Some(pack) => Stream::Salvage(pack),
            None if label.is_results() => Stream::Results { to: label.to.clone(), grade },
            None => Stream::Raw { priority: label.priority },
        };
        let listed = item.listed_bytes();
        // The others' lines cannot fill the manifest, unless some have more than their share.
        let is_wide = listed > LISTED_BYTES / PACK_ITEMS;
        if size >= limit || listed >= LISTED_BYTES {
            self.close_pack(&stream);
        }
        let urgent = label.is_urgent_raw() && self.neighbours.is_in_touch();
        let pack = self.add_to_open(&stream, item, label, Some(bytes));
        let stored = self.storage.shelf.get(pack).expect("an open pack is on the shelf");
        let full = stored.usage.bytes >= limit
            || stored.manifest.items.len() == PACK_ITEMS
            || is_wide && stored.manifest.listed_bytes() >= LISTED_BYTES;
        if full || urgent {
            self.close_pack(&stream);
        } else if let Some(patience) = patience {
            let by = self.storage.packing.close_by.entry(stream).or_insert(Millis::MAX);
            *by = self.cx.now.saturating_add(patience).min(*by);
        }
    }

    /// With no `bytes`, the pack has them already.
    fn add_to_open(
        &mut self,
        stream: &Stream,
        item: Item,
        label: Label,
        bytes: Option<Staged>,
    ) -> PackId {
        let (pack, blob) = (self.open_pack(stream, &label), item.blob);
        let size = self.cx.full_size(blob.size);
        let (index, offset) = self.storage.shelf.append(pack, item.clone(), size);
        let stored = self.storage.shelf.get_mut(pack).expect("an open pack is on the shelf");
        Arc::make_mut(&mut stored.manifest).label.hasten(&label);
        if let Some(bytes) = bytes {
            self.cx.write(Write::Append { pack, offset, bytes, blob });
        }
        self.cx.write(Write::Put(Record::OpenItem {
            pack,
            index: index as u32,
            offset,
            label,
            item,
        }));
        self.item_arrived(pack, index);
        pack
    }

    /// Results have destinations and raw data has none, so their cells never come to be equal.
    /// Numbered apart, each kind settles into long runs.
    fn new_pack_id(&mut self, label: &Label) -> PackId {
        let of_results = label.is_results();
        let start = if of_results { self.cx.start.twin() } else { self.cx.start };
        let next = &mut self.storage.packing.next_seqs[usize::from(of_results)];
        PackId { start, seq: std::mem::replace(next, *next + 1) }
    }

    fn open_pack(&mut self, stream: &Stream, label: &Label) -> PackId {
        if let Some(&pack) = self.storage.packing.open.get(stream) {
            return pack;
        }
        let id = self.new_pack_id(label);
        let manifest = Manifest { id, label: label.clone(), items: Vec::new() };
        self.storage.shelf.insert(
            Arc::new(manifest),
            Usage { arrived: self.cx.now, ..Usage::default() },
            true,
        );
        self.storage.packing.open.insert(stream.clone(), id);
        if let Stream::Standby(first, part) = *stream {
            self.storage.packing.standbys.insert(id, (first, part));
            self.cx.write(Write::Put(Record::Standby { pack: id, first }));
        }
        id
    }

    pub(super) fn close_pack(&mut self, stream: &Stream) {
        self.storage.packing.close_by.remove(stream);
        let Some(pack) = self.storage.packing.open.remove(stream) else { return };
        let stored = self.storage.shelf.get_mut(pack).expect("an open pack is on the shelf");
        stored.open = false;
        Arc::make_mut(&mut stored.manifest).items.shrink_to_fit();
        if let Stream::Standby(first, _) = *stream
            && (self.cx.ledger.pack(first))
                .is_some_and(|it| it.released && !it.is_renewed_by(self.cx.me))
        {
            // The mark has ended every renewal, so the release came after these puts and must cover them.
            let page = self.cx.book.page(first);
            for item in &mut Arc::make_mut(&mut stored.manifest).items {
                item.born = Some(page.as_ref().and_then(|it| it.born(&item.name)).unwrap_or(first));
            }
        }
        let manifest = stored.manifest.clone();
        self.delete_open_items(pack, 0..manifest.items.len() as u32);
        self.cx.signal(Signal::PackClosed(manifest.clone()));
        self.cx.write(Write::Put(Record::Pack(manifest.clone())));
        match *stream {
            Stream::Raw { .. } => {}
            Stream::Results { .. } => self.note_unoffered(pack),
            Stream::Standby(first, _) => {
                self.carry_renewals(first, &manifest);
                self.storage.packing.standbys.remove(&pack);
                self.cx.write(Write::Delete(RecordKey::Standby(pack)));
            }
            Stream::Salvage(rotten) => self.carry_renewals(rotten, &manifest),
        }
        self.review_pack(pack, true);
    }

    /// A standby stays open.
    pub fn close_packs(&mut self) {
        let streams = Vec::from_iter(self.storage.packing.filling().map(|it| it.0.clone()));
        for stream in &streams {
            self.close_pack(stream);
        }
    }

    /// Whether results wait for more, though the node has no task left. A trickle of tasks always has
    /// such results, so this has a pace of its own.
    fn has_last_results(&self) -> bool {
        self.agenda.len() == 0
            && self.storage.packing.filling().any(|it| matches!(it.0, Stream::Results { .. }))
            && self.cx.pace.last_results.ready_at(false) <= self.cx.now
    }

    /// Out of contact a pack may as well fill up. In contact, waiting leaves its items unsaved.
    pub fn close_packs_in_time(&mut self) {
        let waiting =
            self.storage.packing.filling().next().is_some() && self.neighbours.is_in_touch();
        // A node that has asked for a dataset may be idle until it comes.
        let is_wanted =
            |&pack: &PackId| self.requests.wanters(pack).iter().any(|&n| n != self.cx.me);
        let wanted = self.storage.packing.filling().any(|(_, pack)| is_wanted(pack));
        if waiting
            && (wanted || self.cx.is_due(self.cx.pace.packing.ready_at(self.agenda.is_busy())))
        {
            self.cx.pace.packing.spend(self.cx.now);
            self.close_packs();
        } else if waiting && self.has_last_results() {
            self.cx.pace.last_results.spend(self.cx.now);
            self.close_packs();
        }
        if self.neighbours.is_in_touch() {
            self.close_wanted_standbys();
            let due = self.storage.packing.close_by.iter().filter(|&(_, &by)| by <= self.cx.now);
            let due: Vec<_> = due.map(|(stream, _)| stream.clone()).collect();
            for stream in &due {
                self.close_pack(stream);
            }
            self.cx.wake_at(
                self.storage.packing.close_by.values().copied().min().unwrap_or(Millis::MAX),
            );
        }
    }

    /// Closes the packs that an earlier start left open, but for standbys, given their items in order. Each
    /// gets a new id: if this disk is old, the pack may since have grown and travelled under its first.
    pub fn close_leftovers(&mut self, leftovers: Vec<Leftover>) {
        let standbys = std::mem::take(&mut self.storage.repeats.standbys.left);
        for &pack in standbys.keys() {
            self.cx.write(Write::Delete(RecordKey::Standby(pack)));
        }
        for leftovers in leftovers.chunk_by(|a, b| a.pack == b.pack) {
            let (old, mut label) = (leftovers[0].pack, leftovers[0].label.clone());
            for left in leftovers {
                label.hasten(&left.label);
            }
            self.delete_open_items(old, leftovers.iter().map(|left| left.index));
            // Damage to the store can leave a gap, past which the offsets are unknown.
            let whole = leftovers.iter().zip(0..).take_while(|(left, index)| left.index == *index);
            let items: Vec<Item> = whole.map(|(left, _)| left.item.clone()).collect();
            if self.storage.shelf.has(old) {
                continue;
            } else if items.is_empty() {
                self.cx.write(Write::DropPack(old));
                continue;
            }
            // Damage may have taken the renewal, and a standby would then be deleted unconfirmed.
            let is_renewed = |&first: &PackId| {
                self.cx.ledger.pack(first).is_some_and(|it| it.is_renewed_by(self.cx.me))
            };
            match standbys.get(&old).copied().filter(is_renewed) {
                Some(first) => self.reopen_standby(first, Manifest { id: old, label, items }),
                None => self.reissue(Manifest { id: old, label, items }),
            }
        }
    }

    fn reopen_standby(&mut self, first: PackId, old: Manifest) {
        let part = self.storage.packing.standbys_of(first).count() as u32 + 1;
        let stream = Stream::Standby(first, part);
        let to = self.open_pack(&stream, &old.label);
        self.cx.write(Write::Rename { from: old.id, to });
        for item in &old.items {
            self.add_to_open(&stream, item.moved_from(old.id), old.label.clone(), None);
        }
    }

    /// Makes a new pack of this node's own out of the bytes of one that has no record any more.
    pub(super) fn reissue(&mut self, old: Manifest) {
        let (from, id) = (old.id, self.new_pack_id(&old.label));
        let items = old.items.iter().map(|item| item.moved_from(from)).collect();
        let manifest = Arc::new(Manifest { id, label: old.label, items });
        self.cx.write(Write::Rename { from, to: id });
        self.cx.write(Write::Put(Record::Pack(manifest.clone())));
        self.cx.signal(Signal::PackClosed(manifest.clone()));
        self.carry_renewals(from, &manifest);
        self.shelve(manifest, true);
    }

    /// Moves an intact item out of a rotten pack.
    pub fn salvage(&mut self, pack: PackId, index: u32, bytes: Staged) {
        self.close_if_open(pack);
        let manifest = self.storage.shelf.get(pack).map(|stored| stored.manifest.clone());
        let index = index as usize;
        let Some(manifest) = manifest.filter(|it| index < it.items.len()) else {
            return self.cx.effect(Effect::Discard(bytes));
        };
        let item = manifest.items[index].moved_from(pack);
        self.append_from(Some(pack), item, manifest.label.clone(), bytes);
    }

    pub(super) fn close_if_open(&mut self, pack: PackId) {
        let packing = &self.storage.packing;
        let standby =
            packing.standbys.get(&pack).map(|&(first, part)| Stream::Standby(first, part));
        let other = || packing.filling().find(|(_, open)| **open == pack).map(|it| it.0.clone());
        if let Some(stream) = standby.or_else(other) {
            self.close_pack(&stream);
        }
    }
}
