//! How far off planners' estimates have proved to be.
//!
//! Corrections belong to a *class* of tasks and not to a plan: a kind's version, with estimates that
//! are alike. So the next plan starts with what the last one taught, a plan of a single task gains
//! too, and the state does not grow with the mission. Estimates that hold leave no trace.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::runs::{Lattice, Shared, digest_of};
use super::{Ledger, Shard, ShardKey};
use crate::plan::{Block, MAX_OUTPUT_BYTES, MAX_SPAN};
use crate::time::Millis;

/// Only the classes that were corrected last are kept, in under 4 kB.
const MOST_CLASSES: usize = 256;

/// What a task is expected to take and to give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Estimate {
    /// At speed 1.
    pub runtime: Millis,
    pub output_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Class(u32);

impl Class {
    pub fn of(block: &Block) -> Self {
        let sizes = [block.runtime, block.output_bytes].map(|estimate| estimate.max(1).ilog2());
        let class = digest_of(&(&block.kind, &block.kind_version, sizes));
        Self(block.output().map_or(class, |output| digest_of(&(class, &output.file))) as u32)
    }
}

/// The true mean over the estimate, as a logarithm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Factor(i16);

impl Factor {
    const STEPS_A_DOUBLING: f64 = 32.0;

    pub fn near(ratio: f64) -> Self {
        Self((ratio.log2() * Self::STEPS_A_DOUBLING).round() as i16)
    }

    pub fn ratio(self) -> f64 {
        (f64::from(self.0) / Self::STEPS_A_DOUBLING).exp2()
    }

    fn apply(self, estimate: u64, most: u64) -> u64 {
        ((estimate.max(1) as f64 * self.ratio()).round() as u64).min(most)
    }
}

/// The latest wins, and of two that did not know each other, the one that rests on more runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Correction {
    revision: u32,
    pub runs: u8,
    /// On the runtime, and on the output's size.
    pub factors: [Factor; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Estimates(BTreeMap<Class, Correction>);

impl Lattice for Estimates {
    fn join(&mut self, other: &Self) {
        for (&class, &theirs) in &other.0 {
            self.0.entry(class).and_modify(|mine| *mine = theirs.max(*mine)).or_insert(theirs);
        }
        if self.0.len() > MOST_CLASSES {
            let mut all: Vec<_> = self.0.iter().map(|(&class, &it)| (it, class)).collect();
            all.sort_unstable();
            self.0 = all.iter().rev().take(MOST_CLASSES).map(|&(it, class)| (class, it)).collect();
        }
    }
}

impl Ledger {
    /// What to expect of each task of a block: the planner's estimates, corrected by finished runs.
    /// Everything that schedules asks this, and not the block.
    pub fn expected(&self, block: &Block) -> Estimate {
        let Block { runtime, output_bytes, .. } = *block;
        match self.estimates().and_then(|estimates| estimates.0.get(&Class::of(block))) {
            None => Estimate { runtime, output_bytes },
            Some(Correction { factors: [time, size], .. }) => Estimate {
                runtime: time.apply(runtime, MAX_SPAN),
                output_bytes: size.apply(output_bytes, MAX_OUTPUT_BYTES),
            },
        }
    }

    pub fn correction(&self, class: Class) -> Option<Correction> {
        self.estimates()?.0.get(&class).copied()
    }

    pub fn correct(&mut self, class: Class, runs: u8, factors: [Factor; 2]) {
        let known = self.estimates().into_iter().flat_map(|estimates| estimates.0.values());
        let revision = known.map(|it| it.revision.saturating_add(1)).max().unwrap_or(0);
        let fact = Estimates([(class, Correction { revision, runs, factors })].into());
        self.add(ShardKey::Estimates, Shard::Estimates(Shared::new(fact)));
    }

    fn estimates(&self) -> Option<&Estimates> {
        match self.unfolded(ShardKey::Estimates)? {
            Shard::Estimates(estimates) => Some(estimates),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_classes_are_kept_in_whatever_order_they_come() {
        let part = |first: u32| {
            let entry = |k| (Class(k % 400), Correction { revision: k, ..Correction::default() });
            Estimates((first..first + 200).map(entry).collect())
        };
        let joined = |order: [u32; 3]| {
            let mut all = Estimates::default();
            for &first in &order {
                all.join(&part(first));
            }
            all
        };
        let all = joined([0, 150, 300]);
        assert!(all.0.len() == MOST_CLASSES && all.0.values().all(|it| it.revision >= 244));
        assert!(all == joined([300, 0, 150]) && all == joined([150, 300, 0]));
    }
}
