//! The tokens of a link's two ends at the start and the end of a watched minute.

use std::sync::Arc;

use corvid_core::ledger::{Ledger, Shard, ShardKey};
use corvid_core::node::TokenSnapshot;
use rustc_hash::FxHashSet;

type Shards = Vec<(ShardKey, Shard)>;

/// Most shards are alike on both ends and stay untouched, and those can show no gap. The audit is
/// given all the others.
#[derive(Debug, Default)]
pub struct Minute {
    /// The shards that only one end had, or that differed. For each end, those that it had.
    differing: [Shards; 2],
    alike: Vec<(ShardKey, [Shard; 2])>,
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
        for key in FxHashSet::from_iter(a.tokens_beyond(b).chain(b.tokens_beyond(a))) {
            match ledgers.map(|ledger| Some(ledger.shard(key)?.into_owned())) {
                [Some(a), Some(b)] if a.digest() == b.digest() => minute.alike.push((key, [a, b])),
                shards => minute.keep(key, shards),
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
        for (key, shards) in std::mem::take(&mut self.alike) {
            if !(0..2).all(|end| is_untouched(ledgers[end], key, &shards[end])) {
                self.keep(key, shards.map(Some));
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

/// Runs cannot change in place while a snapshot shares them.
fn is_untouched(ledger: &Ledger, key: ShardKey, before: &Shard) -> bool {
    match (ledger.shard(key).as_deref(), before) {
        (Some(Shard::Tasks(now)), Shard::Tasks(before)) => Arc::ptr_eq(now, before),
        (Some(Shard::Packs(now)), Shard::Packs(before)) => Arc::ptr_eq(now, before),
        _ => false,
    }
}
