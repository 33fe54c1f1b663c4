//! The tokens of a link's two ends at the start and the end of a watched minute.

use std::borrow::Cow;
use std::sync::Arc;

use corvid_core::ledger::{Ledger, Shard, ShardKey};
use corvid_core::node::TokenSnapshot;
use rustc_hash::{FxBuildHasher, FxHashSet};

type Shards = Vec<(ShardKey, Shard)>;

/// Most shards are alike on both ends and stay untouched, and those can show no gap. The audit is
/// given all the others.
#[derive(Debug, Default)]
pub struct Minute {
    /// The shards that only one end had, or that differed. For each end, those that it had.
    differing: [Shards; 2],
    /// One end's copy stands for both, since a shard that is held here is copied when it changes.
    alike: Vec<(ShardKey, u64, Shard)>,
    thorough: bool,
}

impl Minute {
    /// Most of a long mission's shards are folded alike on both ends from the start of the minute,
    /// so only a `thorough` run goes on to look at those.
    pub fn begin(ledgers @ [a, b]: [&Ledger; 2], thorough: bool) -> Self {
        let mut minute = Self { thorough, ..Self::default() };
        if thorough {
            minute.differing = ledgers.map(|ledger| ledger.tokens().shards);
            return minute;
        }
        let mut keys = FxHashSet::with_capacity_and_hasher(a.shards().size_hint().0, FxBuildHasher);
        keys.extend(a.tokens_beyond(b).chain(b.tokens_beyond(a)));
        for key in keys {
            match ledgers.map(|ledger| ledger.shard(key)) {
                [Some(a), Some(b)] if a.digest() == b.digest() => {
                    minute.alike.push((key, a.digest(), a.into_owned()))
                }
                shards => minute.keep(key, shards.map(|shard| shard.map(Cow::into_owned))),
            }
        }
        minute
    }

    fn keep(&mut self, key: ShardKey, shards: [Option<Shard>; 2]) {
        for (kept, shard) in self.differing.iter_mut().zip(shards) {
            kept.extend(shard.map(|shard| (key, shard)));
        }
    }

    /// What this end had at the start that the other may have lacked.
    pub fn differing(&self, end: usize) -> &[(ShardKey, Shard)] {
        &self.differing[end]
    }

    /// Both ends' tokens before, and after.
    pub fn end(mut self, ledgers: [&Ledger; 2]) -> [[Arc<TokenSnapshot>; 2]; 2] {
        for (key, digest, shard) in std::mem::take(&mut self.alike) {
            if ledgers.iter().any(|ledger| ledger.digest(key) != Some(digest)) {
                self.keep(key, [Some(shard.clone()), Some(shard)]);
            }
        }
        let mut keys: Vec<_> = self.differing.iter().flatten().map(|(key, _)| *key).collect();
        keys.sort_unstable();
        keys.dedup();
        let before = self.differing.map(|mut shards| {
            shards.sort_unstable_by_key(|(key, _)| *key);
            TokenSnapshot { shards }
        });
        let after = ledgers.map(|it| if self.thorough { it.tokens() } else { it.tokens_of(&keys) });
        [before, after].map(|tokens| tokens.map(Arc::new))
    }
}
