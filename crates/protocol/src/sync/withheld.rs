//! Terms, answers and releases, which a peer is sent only after all that was known before them.
//!
//! [Sweeps](super::sweeps) make releases safe in any order. But a full keeper cannot wait for those,
//! and should still have the pins and plans that came before the release.
//!
//! Findings say that a task is accepted, and not by which run, and no term accepts such a task
//! again. If they got ahead of that run and its only knower were lost, the task would never be final.

use std::collections::BTreeMap;

use crate::ledger::shard::Rank;
use crate::ledger::{Ledger, Shard, ShardKey};

pub fn comes_last(key: ShardKey) -> bool {
    key.rank() == Rank::Last
}

/// The ledger's own versions would not do: they can be ahead of what has been pushed.
#[derive(Debug, Default)]
pub struct Withheld {
    listed: BTreeMap<ShardKey, Shard>,
    pushed: BTreeMap<ShardKey, Shard>,
}

impl Withheld {
    /// Keeps those among the `listed` shards as they are now.
    pub fn keep(&mut self, ledger: &Ledger, listed: impl IntoIterator<Item = ShardKey>) {
        let copy = |key| Some((key, ledger.shard(key)?.into_owned()));
        self.listed.extend(listed.into_iter().filter(|&key| comes_last(key)).filter_map(copy));
    }

    /// Takes them out of a push.
    pub fn take_from(&mut self, news: &mut Vec<(ShardKey, Shard)>) {
        self.pushed.extend(news.extract_if(.., |(key, _)| comes_last(*key)));
    }

    /// Those that were pushed, and those that it takes out of the `owed`.
    pub fn release(
        self,
        owed: &mut Vec<ShardKey>,
    ) -> impl Iterator<Item = (ShardKey, Shard)> + use<> {
        let Self { mut listed, pushed } = self;
        let asked = owed.extract_if(.., |key| comes_last(*key));
        let mut all: BTreeMap<_, _> = asked.filter_map(|key| listed.remove_entry(&key)).collect();
        all.extend(pushed);
        all.into_iter()
    }
}
