//! Keeping a ledger level with another by letters.
//!
//! The writer cuts *deltas*: all that changed since an earlier delta, as the messages that a
//! session would push, with its sweeps behind them. The reader merges a delta only if it has the
//! earlier one, and in order. So facts reach it in no order that a session could not bring.
//!
//! A delta is made of *chapters*, which are merged one at a time, and those of numbered
//! [leaves](Leaf), which fit in any letter. A delta goes by the number of its last leaf.

mod reading;
mod resume_point;
#[cfg(test)]
mod tests;
mod writing;

use serde::{Deserialize, Serialize};

pub use self::reading::{Bookmark, Reading, Report};
pub use self::resume_point::ResumePoint;
pub use self::writing::Deltas;
use super::known::Known;
use super::{Parcel, Sync, SyncMessage, ordering};
use crate::ids::StartId;
use crate::ledger::Ledger;
use crate::packed::Bytes;
use crate::planted::Bug;

/// One of the parts into which the writer's state is [cut](Deltas).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaf {
    pub number: u64,
    /// The numbers of its chapter's leaves.
    pub first: u64,
    pub last: u64,
    /// If the chapter begins a delta, the delta that it follows. With 0 it has everything.
    pub base: Option<u64>,
    /// Everything, that is, but what came up to this delta of an earlier start of the writer.
    pub inherits: Option<(StartId, u64)>,
    /// Whether its chapter is the last of a delta.
    pub ends_edition: bool,
    pub bytes: Bytes,
}

/// What the reader of some delta has of this node's ledger. By default, nothing.
#[derive(Clone, Debug, Default)]
pub struct Mark(u64);

impl Sync {
    /// The facts that a reader lacks, and what it has with them.
    pub fn facts_since(
        &self,
        ledger: &Ledger,
        &Mark(had): &Mark,
        resume_point: Option<&ResumePoint>,
    ) -> (Vec<SyncMessage>, Mark) {
        let mut keys = Vec::from_iter(ledger.changed_since(had).into_iter().map(|(key, _)| key));
        if let Some(unchanged) = resume_point.filter(|_| had == 0).map(|it| it.unchanged(ledger)) {
            keys.retain(|key| unchanged.binary_search(key).is_err());
        }
        let mut shards = Known::new(had).news(ledger, &keys);
        let cancels = ordering::cancels_among(&shards);
        ordering::arrange(&mut shards, cancels);
        let parcels = Parcel::cut_at(shards, self.limits.parcel_bytes);
        let facts = parcels.map(|parcel| SyncMessage::Facts { parcel, level: None }).collect();
        (facts, Mark(ledger.version()))
    }

    /// Takes in a message of a delta whose turn has come, and gives what to write back.
    pub fn read_mailed(&mut self, ledger: &mut Ledger, message: SyncMessage) -> Vec<SyncMessage> {
        let mut lacked = Vec::new();
        match message {
            // They have no source: their writer may have lost them since, and must hear of its own tokens.
            SyncMessage::Facts { parcel, .. } => {
                for (key, shard) in parcel.shards() {
                    ledger.merge(*key, shard, None);
                }
            }
            SyncMessage::Compare(parcel) => {
                for (key, theirs) in parcel.shards() {
                    let news = ledger.shard(*key).and_then(|mine| theirs.news_in(&mine));
                    lacked.extend(news.map(|news| (*key, news)));
                }
            }
            SyncMessage::Sweeps(sweeps) => {
                for sweep in &sweeps {
                    self.mailed_sweeps.join(sweep);
                }
            }
            SyncMessage::WrittenFor(start) => {
                self.is_level_by_mail |= start == self.me || Bug::CatchUpOnReplay.is_planted();
                self.caught_up |= self.is_level_by_mail;
            }
            _ => {}
        }
        let parcels = Parcel::cut_at(lacked, self.limits.parcel_bytes);
        parcels.map(|parcel| SyncMessage::Facts { parcel, level: None }).collect()
    }
}
