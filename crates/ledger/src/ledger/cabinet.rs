//! Where the shards of finished work lie, once they have left memory.
//!
//! They are *filed* a *dossier* at a time. A dossier is a batch of tasks, a series of released packs
//! or a release. That of a plan's first batch also has its header and definition, and is filed only
//! once all the others are. Dossiers share a record, their *volume*.
//! A start reads only its *cards*, and its body is read through the [`Vault`] when a question needs it.
//!
//! A volume is never rewritten. Records of single shards, and later volumes, override it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::dossier::{Dossier, DossierId, Stub};
use super::{BatchId, Shard};
use crate::ids::PlanId;
use crate::packed::Bytes;
use crate::vault::{NoVault, Vault};

/// A volume ends with the dossier that takes it past this. Each lookup reads a whole one.
const VOLUME_BYTES: usize = 16_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Volume {
    /// An encoded [`Card`] for each dossier, end to end.
    cards: Bytes,
    /// The encoded dossiers, end to end.
    body: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct Card<'a> {
    pub id: DossierId,
    /// See [`DossierId::digest`].
    digest: [u8; 8],
    offset: u32,
    /// It is a batch with a task that is not accepted.
    is_unfinished: bool,
    /// What the node must know of the dossier without reading it.
    pub note: &'a [u8],
}

impl Volume {
    fn without_body(&self) -> Self {
        Self { cards: self.cards.clone(), body: Bytes::default() }
    }

    fn has_cards(&self) -> bool {
        !self.cards.0.is_empty()
    }

    pub(super) fn add(&mut self, id: DossierId, note: &[u8], dossier: &Dossier) {
        let digest = id.digest(dossier);
        let is_unfinished = matches!(&dossier[0].1, Shard::Tasks(runs) if runs.iter().any(|(_, cell)| !cell.closed));
        let card = Card {
            id,
            digest: digest.to_le_bytes(),
            offset: self.body.0.len() as u32,
            is_unfinished,
            note,
        };
        self.cards.0.extend(postcard::to_stdvec(&card).expect("a card is plain data"));
        self.body.0.extend(postcard::to_stdvec(dossier).expect("every shard has an encoding"));
    }

    pub(super) fn is_full(&self) -> bool {
        self.body.0.len() >= VOLUME_BYTES
    }

    pub fn dossiers(&self) -> impl Iterator<Item = Dossier> {
        self.cards().map(|card| self.dossier_at(card.offset))
    }

    fn dossier_at(&self, offset: u32) -> Dossier {
        postcard::from_bytes(&self.body.0[offset as usize..]).expect("it was encoded here")
    }

    pub fn cards(&self) -> impl Iterator<Item = Card<'_>> {
        let mut rest = &self.cards.0[..];
        std::iter::from_fn(move || {
            let (card, after) = postcard::take_from_bytes(rest).ok()?;
            rest = after;
            Some(card)
        })
    }
}

/// A handle. The ledger changes what is in it, and the node's directory of plans reads it too.
#[derive(Clone, Debug)]
pub struct Cabinet(Arc<Mutex<Drawers>>);

#[derive(Debug)]
struct Drawers {
    vault: Arc<dyn Vault>,
    slots: Arc<FxHashMap<DossierId, Slot>>,
    unfinished: BTreeSet<DossierId>,
    spines: BTreeMap<u32, Spine>,
    next_volume: u32,
    /// The volumes that the vault is not known to give.
    unwritten: BTreeMap<u32, Arc<Volume>>,
    last_read: Option<(u32, Arc<Volume>)>,
    /// Those taken out in this step. The directory needs them until it has heard of that.
    taken: FxHashMap<DossierId, Dossier>,
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    volume: u32,
    offset: u32,
    digest: [u8; 8],
}

/// What was filed at one moment. It takes no memory of its own until the cabinet changes.
#[derive(Debug, Default)]
pub struct Stubs(Arc<FxHashMap<DossierId, Slot>>);

impl Stubs {
    /// In no useful order, but the same one each time.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Stub> {
        self.0.iter().map(|(id, slot)| id.stub(u64::from_le_bytes(slot.digest)))
    }

    pub fn retain(&mut self, stays: impl Fn(Stub) -> bool) {
        // A table that grows while it is filled in the order of another is slow.
        let left =
            self.0.iter().zip(self.iter()).filter_map(|(it, stub)| stays(stub).then_some(it));
        let left = Vec::from_iter(left);
        self.0 = Arc::new(left.into_iter().map(|(&id, &slot)| (id, slot)).collect());
    }
}

#[derive(Debug)]
struct Spine {
    /// A version of the ledger at or after the last change of anything in the volume.
    version: u64,
    /// How many of its dossiers are still filed there.
    current: u32,
}

impl Default for Cabinet {
    fn default() -> Self {
        Self::new(Arc::new(NoVault))
    }
}

impl Cabinet {
    pub(super) fn new(vault: Arc<dyn Vault>) -> Self {
        let (slots, spines, next_volume, unwritten, last_read, taken) = Default::default();
        Self(Arc::new(Mutex::new(Drawers {
            vault,
            slots,
            unfinished: BTreeSet::new(),
            spines,
            next_volume,
            unwritten,
            last_read,
            taken,
        })))
    }

    fn drawers(&self) -> MutexGuard<'_, Drawers> {
        self.0.lock().expect("a panic stops the node")
    }

    /// Whether [`Self::read`] would give it.
    pub fn can_read(&self, id: DossierId) -> bool {
        let drawers = self.drawers();
        drawers.slots.contains_key(&id) || drawers.taken.contains_key(&id)
    }

    /// A dossier that is filed, or was when this step began.
    pub fn read(&self, id: DossierId) -> Option<Dossier> {
        let mut drawers = self.drawers();
        let Some(&slot) = drawers.slots.get(&id) else {
            return drawers.taken.get(&id).cloned();
        };
        Some(drawers.volume(slot.volume)?.dossier_at(slot.offset))
    }

    /// A driver whose vault gives a volume may start its node with an empty one. This reads its cards.
    pub fn with_cards(&self, number: u32, volume: Arc<Volume>) -> Arc<Volume> {
        if volume.has_cards() {
            return volume;
        }
        self.drawers().vault.volume(number).map_or(volume, |whole| whole.without_body().into())
    }

    /// The cards of a volume that no later one overrides.
    pub fn current_cards<'v>(
        &'v self,
        number: u32,
        volume: &'v Volume,
    ) -> impl Iterator<Item = Card<'v>> {
        let is_current =
            move |id| self.drawers().slots.get(&id).is_some_and(|it| it.volume == number);
        volume.cards().filter(move |card| is_current(card.id))
    }

    /// If it is filed, a version of the ledger at or after its last change.
    pub(super) fn version(&self, id: DossierId) -> Option<u64> {
        let drawers = self.drawers();
        Some(drawers.spines[&drawers.slots.get(&id)?.volume].version)
    }

    pub(super) fn digest(&self, id: DossierId) -> Option<u64> {
        Some(u64::from_le_bytes(self.drawers().slots.get(&id)?.digest))
    }

    /// The plan's filed batches that have a task which is not accepted.
    pub fn unfinished(&self, plan: PlanId) -> Vec<BatchId> {
        let [first, last] = [0, u32::MAX].map(|number| DossierId::Batch(BatchId { plan, number }));
        self.drawers().unfinished.range(first..=last).filter_map(|id| id.batch()).collect()
    }

    pub(super) fn has(&self, id: DossierId) -> bool {
        self.drawers().slots.contains_key(&id)
    }

    pub(super) fn next_volume(&self) -> u32 {
        self.drawers().next_volume
    }

    /// Gives the volumes that this leaves with nothing current.
    pub(super) fn add(&self, number: u32, volume: &Arc<Volume>, version: u64) -> Vec<u32> {
        let (mut drawers, mut spent, mut current) = (self.drawers(), Vec::new(), 0);
        for Card { id, digest, offset, is_unfinished, .. } in volume.cards() {
            if drawers.slots.get(&id).is_some_and(|it| it.volume > number) {
                continue;
            }
            match is_unfinished {
                true => drawers.unfinished.insert(id),
                false => drawers.unfinished.remove(&id),
            };
            current += 1;
            let slot = Slot { volume: number, offset, digest };
            if let Some(earlier) = Arc::make_mut(&mut drawers.slots).insert(id, slot) {
                spent.extend(drawers.vacate(earlier));
            }
        }
        drawers.next_volume = drawers.next_volume.max(number + 1);
        if current == 0 {
            // One without cards could not be read.
            return Vec::from_iter(volume.has_cards().then_some(number));
        }
        drawers.spines.insert(number, Spine { version, current });
        if !volume.body.0.is_empty() {
            drawers.unwritten.insert(number, volume.clone());
        }
        spent
    }

    /// Gives its volume too, if that is left with nothing current.
    pub(super) fn take(&self, id: DossierId) -> Option<(Dossier, Option<u32>)> {
        let (dossier, mut drawers) = (self.read(id)?, self.drawers());
        let slot = Arc::make_mut(&mut drawers.slots).remove(&id)?;
        drawers.unfinished.remove(&id);
        drawers.taken.insert(id, dossier.clone());
        Some((dossier, drawers.vacate(slot)))
    }

    pub(super) fn forget_taken(&self) {
        self.drawers().taken = FxHashMap::default();
    }

    /// Lets go of the volumes that the vault now gives.
    pub(super) fn forget_written(&self) {
        let Drawers { vault, unwritten, last_read, .. } = &mut *self.drawers();
        while let Some(first) =
            unwritten.first_entry().filter(|it| vault.volume(*it.key()).is_some())
        {
            first.remove();
        }
        *last_read = None;
    }

    /// The dossiers that may have changed after `version`, with their digests, as they lie on disk.
    pub(super) fn since(&self, version: u64) -> Vec<(DossierId, u64)> {
        let drawers = self.drawers();
        let later =
            drawers.slots.iter().filter(|(_, slot)| drawers.spines[&slot.volume].version > version);
        let mut later = Vec::from_iter(later);
        later.sort_unstable_by_key(|(_, slot)| (slot.volume, slot.offset));
        later.into_iter().map(|(&id, slot)| (id, u64::from_le_bytes(slot.digest))).collect()
    }

    /// Each volume is then read only once for them.
    pub fn sort_as_on_disk(&self, ids: &mut [DossierId]) {
        let drawers = self.drawers();
        ids.sort_by_cached_key(|id| drawers.slots.get(id).map(|slot| slot.volume));
    }

    pub fn stubs(&self) -> Stubs {
        Stubs(self.drawers().slots.clone())
    }

    /// The dossiers that another node's cabinet lacks, or has otherwise.
    pub(super) fn beyond(&self, other: &Self) -> Vec<DossierId> {
        if Arc::ptr_eq(&self.0, &other.0) {
            return Vec::new();
        }
        let (mine, theirs) = (self.drawers(), other.drawers());
        let differs = |(id, slot): &(&DossierId, &Slot)| {
            theirs.slots.get(id).is_none_or(|it| it.digest != slot.digest)
        };
        mine.slots.iter().filter(differs).map(|(&id, _)| id).collect()
    }
}

impl Drawers {
    fn volume(&mut self, number: u32) -> Option<Arc<Volume>> {
        if let Some(volume) = self.unwritten.get(&number) {
            return Some(volume.clone());
        }
        if self.last_read.as_ref().is_none_or(|(last, _)| *last != number) {
            self.last_read = Some((number, self.vault.volume(number)?));
        }
        self.last_read.as_ref().map(|(_, volume)| volume.clone())
    }

    fn vacate(&mut self, slot: Slot) -> Option<u32> {
        let spine = self.spines.get_mut(&slot.volume).expect("a slot's volume has a spine");
        spine.current -= 1;
        if spine.current > 0 {
            return None;
        }
        self.spines.remove(&slot.volume);
        self.unwritten.remove(&slot.volume);
        Some(slot.volume)
    }
}
