//! Comparing two nodes' shards.

use corvid_core::ledger::Shard;

/// Whether `theirs` has a fact that `mine` lacks.
pub fn is_behind(mine: &Shard, theirs: &Shard) -> bool {
    mine.digest() != theirs.digest() && mine.news_in(theirs).is_some()
}
