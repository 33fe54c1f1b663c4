//! Whether a node is taken to compute rightly: the verdict of [checks](super::checks), and an
//! operator's word above it.

use serde::{Deserialize, Serialize};

use super::runs::{Lattice, Shared};
use super::task::TaskCell;
use super::values::Latest;
use super::{Ledger, Shard, ShardKey};
use crate::ids::{NodeId, RunId};
use crate::time::Millis;

/// Any node may write it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// How often the node has been forgiven. Checks from before the last time count for nothing.
    pub pardons: u32,
    pub fault: Option<Fault>,
}

/// Times are mission times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    pub found: Millis,
    /// What the node has made since then is in doubt.
    pub since: Millis,
    /// Its wrong bytes differ from run to run, so two equal runs of its own are right.
    pub wavers: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ruling {
    /// Checks decide.
    #[default]
    Judged,
    Trusted,
    Distrusted,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trust {
    pub verdict: Verdict,
    /// With the mission time at which it was given.
    pub ruling: Latest<(Ruling, Millis)>,
}

impl Fault {
    fn joined(self, other: Self) -> Self {
        Self {
            found: self.found.min(other.found),
            since: self.since.min(other.since),
            wavers: self.wavers || other.wavers,
        }
    }
}

impl Lattice for Trust {
    fn join(&mut self, other: &Self) {
        self.ruling.join(&other.ruling);
        let (mine, theirs) = (&mut self.verdict, other.verdict);
        if theirs.pardons > mine.pardons {
            *mine = theirs;
        } else if theirs.pardons == mine.pardons {
            mine.fault = mine.fault.into_iter().chain(theirs.fault).reduce(Fault::joined);
        }
    }
}

impl Trust {
    pub fn ruling(&self) -> Ruling {
        self.ruling.value.0
    }

    /// With the ruling applied.
    pub fn fault(&self) -> Option<Fault> {
        match self.ruling.value {
            (Ruling::Judged, _) => self.verdict.fault,
            (Ruling::Trusted, _) => None,
            (Ruling::Distrusted, at) => {
                self.verdict.fault.or(Some(Fault { found: at, since: at, wavers: false }))
            }
        }
    }
}

impl TaskCell {
    /// The fact that a check gave this run's bytes again. A run that equals itself bears on no vote.
    pub fn reproduction(run: RunId) -> Self {
        Self { same: [(run, run)].into(), ..Self::default() }
    }

    /// The result of this faulty node that stands or may yet, with no flag and nothing to vouch for it.
    pub fn unvouched_run(&self, node: NodeId, fault: Fault) -> Option<RunId> {
        let mut runs = self.accepted.iter().copied().chain(self.results().map(|it| it.id));
        let run = runs.find(|&it| it.start.node == node && (!self.closed || self.accepts(it)))?;
        let equals = self.equals_of(run);
        let is_vouched_for = self.confirmed(run)
            || self.accepted.iter().any(|it| it.start.node != node)
            || fault.wavers && equals.len() > 1
            || equals.iter().any(|&it| self.same.contains(&(it, it)));
        (!is_vouched_for && !self.flagged() && self.withdrawn().is_none()).then_some(run)
    }
}

impl Ledger {
    pub fn trust(&self, node: NodeId) -> Trust {
        match self.unfolded(ShardKey::Trust(node)) {
            Some(Shard::Trust(trust)) => Trust::clone(trust),
            _ => Trust::default(),
        }
    }

    /// `None` for a node that is taken to compute rightly.
    pub fn fault(&self, node: NodeId) -> Option<Fault> {
        self.trust(node).fault()
    }

    pub fn add_trust(&mut self, node: NodeId, trust: Trust) {
        self.add(ShardKey::Trust(node), Shard::Trust(Shared::new(trust)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(pardons: u32, fault: Option<(Millis, bool)>) -> Trust {
        let fault = fault.map(|(since, wavers)| Fault { found: 9, since, wavers });
        Trust { verdict: Verdict { pardons, fault }, ..Trust::default() }
    }

    #[test]
    fn verdicts_add_up_in_either_order_until_a_pardon() {
        for (a, b, both) in [
            (
                verdict(0, Some((5, true))),
                verdict(0, Some((3, false))),
                verdict(0, Some((3, true))),
            ),
            (verdict(0, Some((5, true))), verdict(1, None), verdict(1, None)),
            (verdict(1, Some((5, true))), verdict(1, None), verdict(1, Some((5, true)))),
        ] {
            for (mut first, second) in [(a.clone(), &b), (b.clone(), &a)] {
                first.join(second);
                assert_eq!(first, both);
            }
        }
    }
}
