//! What a peer had of this node's ledger, and so what to list and send to it.
//!
//! The higher node sends, unseen, whatever it has changed since the lower was last level with it
//! and the lower does not list. The lower lists what it has changed since the higher was level. A
//! cut can leave only the higher level, and the list then leaves out what that node has already
//! sent. So after an unfinished exchange, the list goes back to what the higher had when the last
//! finished one began. It then shows all that the higher would send in vain.

use std::collections::BTreeSet;

use crate::ledger::{Ledger, Shard, ShardKey};
use crate::limits::SizeLimits;

/// A list must cross whole, so it grows by no more than this of what [narrowing](super::narrowing)
/// has left. Pins and releases, which can be large, are listed first.
const MOST_RELISTED: usize = 2 * SizeLimits::REAL.message_keys;

/// What the peer need not be sent in this session.
#[derive(Debug, Default)]
pub struct Known {
    /// The version up to which it had this ledger when the session began.
    pub had: u64,
    /// Folded shards that are listed again. A peer that differs in one may hold back its own
    /// changes until it is sent it, so they count as unknown.
    folded: BTreeSet<ShardKey>,
}

impl Known {
    pub fn new(had: u64) -> Self {
        Self { had, folded: BTreeSet::new() }
    }

    /// Adds the `earlier` changes to a list. Those that are not folded cost only their lines.
    pub fn relist(
        &mut self,
        ledger: &Ledger,
        mut listed: Vec<(ShardKey, u64)>,
        mut earlier: Vec<(ShardKey, u64)>,
    ) -> Vec<(ShardKey, u64)> {
        earlier
            .sort_by_key(|&(key, _)| !matches!(key, ShardKey::PinPage(..) | ShardKey::Release(_)));
        earlier.truncate(MOST_RELISTED);
        self.folded
            .extend(earlier.iter().map(|&(key, _)| key).filter(|&key| ledger.is_folded(key)));
        listed.append(&mut earlier);
        listed.sort_unstable();
        listed
    }

    /// The version up to which the peer had all of this shard.
    pub fn version_of(&self, key: ShardKey) -> u64 {
        if self.folded.contains(&key) { 0 } else { self.had }
    }

    /// The parts of these shards that the peer may lack.
    pub fn news(&self, ledger: &Ledger, keys: &[ShardKey]) -> Vec<(ShardKey, Shard)> {
        let news = |&key: &ShardKey| Some((key, ledger.shard_since(key, self.version_of(key))?));
        keys.iter().filter_map(news).collect()
    }
}
