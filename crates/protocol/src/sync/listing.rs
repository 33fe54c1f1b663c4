//! The summary of one side's changed shards, and the other's choice of who sends each.

use std::collections::BTreeMap;
use std::iter::successors;

use serde::{Deserialize, Serialize};

use super::pacing::is_bulk;
use super::{SyncMessage, progress};
use crate::ledger::{BatchId, Ledger, SeriesId, ShardKey};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Listing {
    key: ShardKey,
    /// It stands for this many of the next shards too. Only folded shards are listed together: a
    /// long mission has thousands, and they are so small that any difference can send them all.
    more: u8,
    digest: ShortDigest,
    progress: u16,
}

/// Two versions of a shard share one once in 2^48, and then stay apart until either changes.
pub type ShortDigest = [u8; 6];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Choice {
    Skip,
    Compare,
    Send,
}

/// `changed` are sorted, each with its digest. Progress is measured only for the shards that
/// `go_whole`, since it hardly matters who sends first when each side sends only its changes.
pub fn summarise(
    ledger: &Ledger,
    changed: &[(ShardKey, u64)],
    go_whole: impl Fn(ShardKey) -> bool,
) -> Vec<Listing> {
    let progress = |key| {
        let shard = (go_whole(key) && !ledger.is_filed(key)).then(|| ledger.shard(key)).flatten();
        shard.as_deref().map_or(0, progress::of)
    };
    let together = |&(a, _): &(ShardKey, u64), &(b, _): &(ShardKey, u64)| {
        ledger.is_folded(a) && ledger.is_folded(b) && next(&a) == Some(b)
    };
    let listing = |shards: &[(ShardKey, u64)]| Listing {
        key: shards[0].0,
        more: (shards.len() - 1) as u8,
        digest: shorten(shards.iter().map(|&(_, digest)| digest)),
        progress: progress(shards[0].0),
    };
    let most = usize::from(u8::MAX) + 1;
    changed.chunk_by(together).flat_map(|shards| shards.chunks(most)).map(listing).collect()
}

/// Sends a summary of any length, in messages that a peer can take.
pub fn send_summary(summary: &[Listing], message_keys: usize, send: &mut impl FnMut(SyncMessage)) {
    let mut parts = summary.chunks(message_keys).map(<[_]>::to_vec);
    let last = parts.next_back().unwrap_or_default();
    for part in parts {
        send(SyncMessage::SummaryPart(part));
    }
    send(SyncMessage::Summary(last));
}

impl Listing {
    pub fn keys(&self) -> impl Iterator<Item = ShardKey> + use<> {
        successors(Some(self.key), next).take(usize::from(self.more) + 1)
    }

    /// Decides who sends what the peer has listed: returns its duty, and amends this side's.
    /// `changed` are sorted, each with its digest, which spares the reading of filed shards.
    pub fn choose(
        &self,
        ledger: &Ledger,
        changed: &[(ShardKey, u64)],
        duties: &mut BTreeMap<ShardKey, Choice>,
    ) -> Choice {
        let changed_here = self.keys().filter_map(|key| duties.remove(&key)).count() > 0;
        let digest = |key| match changed.binary_search_by_key(&key, |&(key, _)| key) {
            Ok(at) if ledger.is_filed(key) => Some(changed[at].1),
            _ => ledger.digest(key),
        };
        let mut digests = self.keys().filter_map(digest).peekable();
        let is_ahead = || {
            self.progress == 0
                || ledger.shard(self.key).is_some_and(|it| progress::of(&it) >= self.progress)
        };
        if digests.peek().is_none() {
            Choice::Send
        } else if shorten(digests) == self.digest {
            Choice::Skip
        } else if is_bulk(self.key) {
            // What is compared cannot be paced, since tokens wait for the last of it.
            if changed_here {
                duties.insert(self.key, Choice::Send);
            }
            Choice::Send
        } else if self.more == 0 && changed_here && is_ahead() {
            duties.insert(self.key, Choice::Compare);
            Choice::Skip
        } else {
            Choice::Compare
        }
    }
}

/// A sum will do, because the digest of a batch or series covers the indices in it.
pub fn shorten(digests: impl IntoIterator<Item = u64>) -> ShortDigest {
    let sum = digests.into_iter().fold(0, u64::wrapping_add);
    std::array::from_fn(|k| sum.to_le_bytes()[k])
}

fn next(key: &ShardKey) -> Option<ShardKey> {
    match *key {
        ShardKey::Tasks(BatchId { plan, number }) => {
            Some(ShardKey::Tasks(BatchId { plan, number: number.checked_add(1)? }))
        }
        ShardKey::Packs(SeriesId { start, number }) => {
            Some(ShardKey::Packs(SeriesId { start, number: number.checked_add(1)? }))
        }
        _ => None,
    }
}
