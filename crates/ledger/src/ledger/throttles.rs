//! What planners have asked of a node's slots, for now or for later.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::runs::Lattice;
use super::{Ledger, Shard, ShardKey};
use crate::ids::NodeId;
use crate::time::Millis;

/// The last [`Self::KEPT`] that were set for one node, in the order in which they were set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Throttles(pub BTreeSet<Throttle>);

/// Times are mission times. As it begins, it replaces the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Throttle {
    pub revision: u32,
    pub from: Millis,
    pub until: Millis,
    pub slots: u32,
}

impl Throttle {
    /// Of those that have begun, the one with the highest rank holds.
    pub fn rank(&self) -> (Millis, Self) {
        (self.from, *self)
    }
}

impl Lattice for Throttles {
    fn join(&mut self, other: &Self) {
        self.0.extend(&other.0);
        while self.0.len() > Self::KEPT {
            self.0.pop_first();
        }
    }
}

impl Throttles {
    pub const KEPT: usize = 100;

    /// One of no length withdraws all that were set earlier to begin after it.
    pub fn standing(&self) -> impl Iterator<Item = &Throttle> {
        let mut withdrawn_from = Millis::MAX;
        self.0.iter().rev().filter(move |throttle| {
            let stands = throttle.from < withdrawn_from;
            if throttle.from == throttle.until {
                withdrawn_from = withdrawn_from.min(throttle.from);
            }
            stands
        })
    }

    /// The last that has begun by `now`, which may be over, and when the next begins.
    pub fn at(&self, now: Millis) -> (Option<Throttle>, Option<Millis>) {
        let begun = self.standing().filter(|it| it.from <= now).max_by_key(|it| it.rank());
        (begun.copied(), self.standing().map(|it| it.from).filter(|&from| from > now).min())
    }
}

impl Ledger {
    pub fn throttles(&self, node: NodeId) -> Option<&Throttles> {
        match self.unfolded(ShardKey::Throttles(node))? {
            Shard::Throttles(throttles) => Some(throttles),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(spans: &[(Millis, Millis)]) -> Throttles {
        let throttle = |(revision, &(from, until))| Throttle { revision, from, until, slots: 0 };
        Throttles((0..).zip(spans).map(throttle).collect())
    }

    #[test]
    fn each_replaces_the_one_before_and_an_empty_one_withdraws_later_ones() {
        let at = |spans, now| {
            let (current, next) = set(spans).at(now);
            (current.map(|it| it.revision), next)
        };
        let spans = [(50, 60), (10, 90), (20, 20), (70, 80)];
        assert_eq!(at(&spans[..2], 5), (None, Some(10)));
        assert_eq!(at(&spans[..2], 30), (Some(1), Some(50)));
        assert_eq!(at(&spans[..2], 65), (Some(0), None));
        assert_eq!(at(&spans, 55), (Some(2), Some(70)));
    }

    #[test]
    fn the_latest_are_kept_in_any_order_of_joining() {
        let all = set(&[(1, 2); Throttles::KEPT + 30]);
        let (even, odd) = all.0.iter().partition(|it| it.revision % 2 == 0);
        let [mut a, mut b] = [Throttles(even), Throttles(odd)];
        a.join(&b.clone());
        b.join(&a);
        assert_eq!((&a, a.0.first().unwrap().revision), (&b, 30));
    }
}
