//! Where the shards of finished work lie, once they have left memory.
//!
//! They are *filed* a *dossier* at a time. A dossier is one batch of tasks, all *plain*: accepted,
//! and never flagged, skipped or withdrawn. That of a plan's first batch also has its header and
//! definition, and is filed only once all the others are. Dossiers share a record, their *volume*.
//! A start reads only its *cards*, and its body is read through the [`Vault`] when a question needs it.
//!
//! A volume is never rewritten. Records of single shards, and later volumes, override it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{BatchId, Shard, ShardKey};
use crate::io::mail::Bytes;
use crate::vault::{NoVault, Vault};

/// A volume ends with the dossier that takes it past this. Each lookup reads a whole one.
const VOLUME_BYTES: usize = 16_000;

pub type Dossier = Vec<(ShardKey, Shard)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Volume {
    /// An encoded [`Card`] for each dossier, end to end.
    cards: Bytes,
    /// The encoded dossiers, end to end.
    body: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct Card<'a> {
    pub batch: BatchId,
    /// Of the batch's own shard.
    digest: [u8; 8],
    offset: u32,
    /// What the node must know of the dossier without reading it.
    pub note: &'a [u8],
}

impl Volume {
    /// For a driver whose vault gives the volume whole.
    pub fn without_body(&self) -> Self {
        Self { cards: self.cards.clone(), body: Bytes::default() }
    }

    pub(super) fn add(&mut self, batch: BatchId, digest: u64, note: &[u8], dossier: &Dossier) {
        let card =
            Card { batch, digest: digest.to_le_bytes(), offset: self.body.0.len() as u32, note };
        self.cards.0.extend(postcard::to_stdvec(&card).expect("a card is plain data"));
        self.body.0.extend(postcard::to_stdvec(dossier).expect("every shard has an encoding"));
    }

    pub(super) fn is_full(&self) -> bool {
        self.body.0.len() >= VOLUME_BYTES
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
    slots: FxHashMap<BatchId, Slot>,
    spines: BTreeMap<u32, Spine>,
    next_volume: u32,
    /// The volumes that the vault is not known to give.
    unwritten: BTreeMap<u32, Arc<Volume>>,
    last_read: Option<(u32, Arc<Volume>)>,
    /// Those taken out in this step. The directory needs them until it has heard of that.
    taken: FxHashMap<BatchId, Dossier>,
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    volume: u32,
    offset: u32,
    digest: [u8; 8],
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
    pub fn can_read(&self, batch: BatchId) -> bool {
        let drawers = self.drawers();
        drawers.slots.contains_key(&batch) || drawers.taken.contains_key(&batch)
    }

    /// A dossier that is filed, or was when this step began.
    pub fn read(&self, batch: BatchId) -> Option<Dossier> {
        let mut drawers = self.drawers();
        let Some(&slot) = drawers.slots.get(&batch) else {
            return drawers.taken.get(&batch).cloned();
        };
        let volume = drawers.volume(slot.volume)?;
        Some(
            postcard::from_bytes(&volume.body.0[slot.offset as usize..])
                .expect("it was encoded here"),
        )
    }

    /// The cards of a volume that no later one overrides.
    pub fn current_cards<'v>(
        &'v self,
        number: u32,
        volume: &'v Volume,
    ) -> impl Iterator<Item = Card<'v>> {
        let is_current =
            move |batch| self.drawers().slots.get(&batch).is_some_and(|it| it.volume == number);
        volume.cards().filter(move |card| is_current(card.batch))
    }

    /// If it is filed, a version of the ledger at or after its last change.
    pub(super) fn version(&self, batch: BatchId) -> Option<u64> {
        let drawers = self.drawers();
        Some(drawers.spines[&drawers.slots.get(&batch)?.volume].version)
    }

    pub(super) fn has(&self, batch: BatchId) -> bool {
        self.drawers().slots.contains_key(&batch)
    }

    pub(super) fn next_volume(&self) -> u32 {
        self.drawers().next_volume
    }

    /// Gives the volumes that this leaves with nothing current.
    pub(super) fn add(&self, number: u32, volume: &Arc<Volume>, version: u64) -> Vec<u32> {
        let (mut drawers, mut spent, mut current) = (self.drawers(), Vec::new(), 0);
        for Card { batch, digest, offset, .. } in volume.cards() {
            current += 1;
            if let Some(earlier) =
                drawers.slots.insert(batch, Slot { volume: number, offset, digest })
            {
                spent.extend(drawers.vacate(earlier));
            }
        }
        drawers.spines.insert(number, Spine { version, current });
        drawers.next_volume = number + 1;
        if !volume.body.0.is_empty() {
            drawers.unwritten.insert(number, volume.clone());
        }
        spent
    }

    /// Gives its volume too, if that is left with nothing current.
    pub(super) fn take(&self, batch: BatchId) -> Option<(Dossier, Option<u32>)> {
        let (dossier, mut drawers) = (self.read(batch)?, self.drawers());
        let slot = drawers.slots.remove(&batch)?;
        drawers.taken.insert(batch, dossier.clone());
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

    /// The batches that may have changed after `version`, with their digests, as they lie on disk.
    pub(super) fn since(&self, version: u64) -> Vec<(BatchId, u64)> {
        let drawers = self.drawers();
        let later =
            drawers.slots.iter().filter(|(_, slot)| drawers.spines[&slot.volume].version > version);
        let mut later = Vec::from_iter(later);
        later.sort_unstable_by_key(|(_, slot)| (slot.volume, slot.offset));
        later.into_iter().map(|(&batch, slot)| (batch, u64::from_le_bytes(slot.digest))).collect()
    }

    /// The batches that another node's cabinet lacks, or has otherwise.
    pub(super) fn beyond(&self, other: &Self) -> Vec<BatchId> {
        if Arc::ptr_eq(&self.0, &other.0) {
            return Vec::new();
        }
        let (mine, theirs) = (self.drawers(), other.drawers());
        let differs = |(batch, slot): &(&BatchId, &Slot)| {
            theirs.slots.get(batch).is_none_or(|it| it.digest != slot.digest)
        };
        mine.slots.iter().filter(differs).map(|(&batch, _)| batch).collect()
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
