//! The units in which shards are [filed](super::cabinet), and how two nodes compare them unread.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::decrees::ReleaseId;
use super::runs::digest_of;
use super::{BatchId, SeriesId, Shard, ShardKey};
use crate::ids::PlanId;

/// Its [main](DossierId::main_key) shard is first.
pub type Dossier = Vec<(ShardKey, Shard)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DossierId {
    Batch(BatchId),
    Series(SeriesId),
    Release(ReleaseId),
}

/// Stands for all lines of a dossier in a list of shards and their digests.
#[derive(Clone, Copy, Debug)]
pub struct Stub {
    pub id: DossierId,
    pub sums: Sums,
}

/// Of some lines that belong in one dossier, or of a single one.
#[derive(Clone, Copy, Debug)]
pub struct Sums {
    /// The same for all lines of a dossier, whether or not it is filed.
    pub place: u64,
    /// That of several lines is the sum of theirs.
    pub content: u64,
}

pub fn mix(a: u64, b: u64) -> u64 {
    xxh3_64_with_seed(&a.to_le_bytes(), b)
}

impl Sums {
    pub fn of_line(key: ShardKey, digest: u64) -> Self {
        let id = DossierId::of(key);
        let place = id.map_or_else(|| digest_of(&key), DossierId::place);
        let is_main = id.is_none_or(|id| id.main_key() == key);
        Self { place, content: mix(digest, if is_main { place } else { digest_of(&key) }) }
    }
}

impl DossierId {
    pub fn of_plan(plan: PlanId) -> Self {
        Self::Batch(BatchId { plan, number: 0 })
    }

    /// The one that a shard belongs in.
    pub fn of(key: ShardKey) -> Option<Self> {
        match key {
            ShardKey::Tasks(batch) => Some(Self::Batch(batch)),
            ShardKey::Packs(series) => Some(Self::Series(series)),
            ShardKey::Release(id) => Some(Self::Release(id)),
            ShardKey::Part(definition, _) => Some(Self::of_plan(definition.plan)),
            ShardKey::Header(plan)
            | ShardKey::Takeovers(plan)
            | ShardKey::Late(plan)
            | ShardKey::Gist(plan)
            | ShardKey::Deeds(plan) => Some(Self::of_plan(plan)),
            _ => None,
        }
    }

    pub fn main_key(self) -> ShardKey {
        match self {
            Self::Batch(batch) => ShardKey::Tasks(batch),
            Self::Series(series) => ShardKey::Packs(series),
            Self::Release(id) => ShardKey::Release(id),
        }
    }

    pub fn batch(self) -> Option<BatchId> {
        if let Self::Batch(batch) = self { Some(batch) } else { None }
    }

    /// The plan whose header and definition it has. Any other dossier is one shard.
    pub fn whole_plan(self) -> Option<PlanId> {
        self.batch().filter(|batch| batch.number == 0).map(|batch| batch.plan)
    }

    /// That of its only shard, or the [`Sums::content`] of a whole plan's.
    pub(super) fn digest(self, dossier: &Dossier) -> u64 {
        let lines = dossier.iter().map(|(key, shard)| Sums::of_line(*key, shard.digest()).content);
        match self.whole_plan() {
            Some(_) => lines.fold(0, u64::wrapping_add),
            None => dossier[0].1.digest(),
        }
    }

    /// Takes its [`Self::digest`].
    pub(super) fn stub(self, digest: u64) -> Stub {
        let place = self.place();
        let content = if self.whole_plan().is_some() { digest } else { mix(digest, place) };
        Stub { id: self, sums: Sums { place, content } }
    }

    fn place(self) -> u64 {
        let (bytes, number, kind) = match self {
            Self::Batch(BatchId { plan, number }) => (plan.0, number, 0),
            Self::Series(SeriesId { start, number }) => {
                let ([a, b], [c, d, e, f, g, h]) = (start.node.0.to_le_bytes(), start.nonce);
                ([a, b, c, d, e, f, g, h], number, 1)
            }
            Self::Release(id) => (id, 0, 2),
        };
        let all = u128::from(u64::from_le_bytes(bytes)) << 32 | u128::from(number);
        xxh3_64_with_seed(&all.to_le_bytes(), kind)
    }
}
