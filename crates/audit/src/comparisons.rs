//! Comparing two nodes' shards, without repeating the work at every contact.
//!
//! A lander's batch of an old plan never equals a rover's abridged one, so telling that neither is
//! behind takes a join for each run. But neither changes again, and all contacts meet the same pairs.

use std::cell::RefCell;

use corvid_core::ledger::Shard;
use rustc_hash::FxHashSet;

/// Most pairs are of live shards and never recur, so all are forgotten when there are this many.
const MOST_PAIRS: usize = 100_000;

thread_local! {
    /// The digests of pairs in which the first was not behind. No answer depends on what is here.
    static LEVEL: RefCell<FxHashSet<[u64; 2]>> = RefCell::default();
}

/// Whether `theirs` has a fact that `mine` lacks.
pub fn is_behind(mine: &Shard, theirs: &Shard) -> bool {
    let pair = [mine.digest(), theirs.digest()];
    if pair[0] == pair[1] || LEVEL.with_borrow(|level| level.contains(&pair)) {
        return false;
    } else if mine.facts_new_in(theirs).is_some() {
        return true;
    }
    LEVEL.with_borrow_mut(|level| {
        if level.len() == MOST_PAIRS {
            level.clear();
        }
        level.insert(pair);
    });
    false
}

#[cfg(test)]
mod tests {
    use corvid_core::ledger::runs::Runs;
    use corvid_core::ledger::task::TaskCell;

    use super::*;

    #[test]
    fn a_remembered_answer_holds_for_no_other_pair() {
        let cell = TaskCell { mismatches: 2, ..TaskCell::default() };
        let [one, two, three] =
            [1, 2, 3].map(|tasks| Shard::Tasks(Runs::single(0..tasks, cell.clone()).into()));
        for _ in 0..2 {
            assert!(!is_behind(&two, &one) && is_behind(&one, &two) && is_behind(&two, &three));
        }
    }
}
