//! What a reader confirmed to an earlier start, so that a restart need not send the whole ledger.
//!
//! Versions end with their start, so this goes by content. It speaks only of what the reader had, and
//! stays true whatever has happened to the writer's disk since.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Mark;
use crate::ids::StartId;
use crate::ledger::runs::digest_of;
use crate::ledger::{Ledger, ShardKey};
use crate::time::Millis;

/// Past this many shards, neighbours share a digest, and are sent again together.
const MOST_DIGESTS: usize = 32_768;

type Listed = (ShardKey, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResumePoint {
    /// A reader that has merged this delta of that start has it all.
    pub delta: (StartId, u64),
    /// The mission time at which it was drawn up.
    pub dated: Millis,
    /// The mean number of shards in a stretch.
    stride: u64,
    /// The digests of the stretches that the reader had whole.
    stretches: BTreeSet<[u8; 8]>,
}

/// The keys decide where a stretch ends, so that a new shard changes only its own.
fn stretches(shards: &[Listed], stride: u64) -> impl Iterator<Item = ([u8; 8], &[Listed])> {
    let stretches = shards.chunk_by(move |_, (key, _)| !digest_of(key).is_multiple_of(stride));
    stretches.map(|stretch| (digest_of(&stretch).to_le_bytes(), stretch))
}

impl ResumePoint {
    pub fn of(ledger: &Ledger, delta: (StartId, u64), Mark(had): &Mark, dated: Millis) -> Self {
        let (all, changed) = (ledger.changed_since(0), ledger.changed_since(*had));
        let was_had = |shard: &Listed| changed.binary_search(shard).is_err();
        let stride = all.len().div_ceil(MOST_DIGESTS).max(1) as u64;
        let whole = stretches(&all, stride).filter(|(_, stretch)| stretch.iter().all(was_had));
        Self { delta, dated, stride, stretches: whole.map(|(digest, _)| digest).collect() }
    }

    /// About how many shards it stands for.
    pub fn shards(&self) -> u64 {
        self.stretches.len() as u64 * self.stride
    }

    /// The shards that the reader has as they are now, sorted.
    pub(super) fn unchanged(&self, ledger: &Ledger) -> Vec<ShardKey> {
        let all = ledger.changed_since(0);
        let had = stretches(&all, self.stride).filter(|(it, _)| self.stretches.contains(it));
        had.flat_map(|(_, stretch)| stretch).map(|&(key, _)| key).collect()
    }
}
