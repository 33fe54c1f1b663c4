//! Whether a node is taken to compute rightly: the verdict of [checks](super::checks), and an
//! operator's word above it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::runs::{Lattice, Shared};
use super::task::TaskCell;
use super::values::{Latest, hybrid_timestamp};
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
    /// Its wrong bytes differ from run to run, so it shows its recovery by repeating itself.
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

/// A ruling, with the mission time at which it was given.
type Given = Latest<(Ruling, Millis)>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trust {
    pub verdict: Verdict,
    /// The last holds. Distrusts in a row hold from the earliest, so some of those before it are kept,
    /// with the ruling that they followed.
    rulings: BTreeSet<Given>,
}

/// A [`Trust`] of disk format 1.8, which had only the last ruling.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OldTrust(pub Verdict, pub Given);

impl Lattice for OldTrust {
    /// It is converted before any ledger sees it.
    fn join(&mut self, _: &Self) {}
}

impl From<&OldTrust> for Trust {
    fn from(OldTrust(verdict, ruling): &OldTrust) -> Self {
        Self { verdict: *verdict, rulings: [ruling.clone()].into() }
    }
}

impl From<Verdict> for Trust {
    fn from(verdict: Verdict) -> Self {
        Self { verdict, ..Self::default() }
    }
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
        let all = Vec::from_iter(std::mem::take(&mut self.rulings).union(&other.rulings).cloned());
        for given in all.into_iter().rev() {
            let is_distrust = given.value.0 == Ruling::Distrusted;
            if !is_distrust || self.distrusted_since().is_none_or(|it| given.value.1 < it) {
                self.rulings.insert(given);
            }
            if !is_distrust {
                break;
            }
        }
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
        self.rulings.last().map_or(Ruling::Judged, |it| it.value.0)
    }

    /// The fact that overrides the rulings in this one.
    pub fn overruled(&self, ruling: Ruling, now: Millis) -> Self {
        let revision = hybrid_timestamp(self.rulings.last().map(|it| it.revision), now);
        // Saying it again must not end any doubts, even across a `trust` that this node has not heard of.
        let since = self.distrusted_since().filter(|_| ruling == Ruling::Distrusted);
        let value = (ruling, since.map_or(now, |it| it.min(now)));
        Self { rulings: [Latest { revision, value }].into(), ..Self::default() }
    }

    fn distrusted_since(&self) -> Option<Millis> {
        self.rulings.iter().find(|it| it.value.0 == Ruling::Distrusted).map(|it| it.value.1)
    }

    /// With the rulings applied.
    pub fn fault(&self) -> Option<Fault> {
        let ordered =
            self.distrusted_since().map(|at| Fault { found: at, since: at, wavers: false });
        let found = self.verdict.fault.filter(|_| self.ruling() != Ruling::Trusted);
        found.into_iter().chain(ordered).reduce(Fault::joined)
    }
}

impl TaskCell {
    /// The fact that a check gave this run's bytes again. A run that equals itself bears on no vote.
    pub fn reproduction(run: RunId) -> Self {
        Self { same: [(run, run)].into(), ..Self::default() }
    }

    /// The runs that gave its accepted result, or until then all its results, and their equals.
    pub fn standing_runs(&self) -> impl Iterator<Item = RunId> {
        let open = self.results().filter(|_| !self.closed).map(|run| run.id);
        self.accepted.iter().copied().chain(open).flat_map(|run| self.equals_of(run))
    }

    /// Those, if only faulty nodes made them, and no check, flag or withdrawal has settled the matter.
    pub fn unvouched_runs(&self, is_faulty: impl Fn(NodeId) -> bool) -> SmallVec<[RunId; 2]> {
        let vouches = |run: RunId| !is_faulty(run.start.node) || self.same.contains(&(run, run));
        let is_settled =
            self.standing_runs().any(vouches) || self.flagged() || self.withdrawn().is_some();
        if is_settled { SmallVec::new() } else { self.standing_runs().collect() }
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
        let Shard::Trust(trust) = self.unfolded(ShardKey::Trust(node))? else { return None };
        trust.fault()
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
        Verdict { pardons, fault }.into()
    }

    /// Each subset of five rulings, given on nodes that have heard of no other, in each order and grouping.
    #[test]
    fn distrusts_in_a_row_hold_from_the_earliest_however_they_meet() {
        use Ruling::{Distrusted, Judged, Trusted};
        let given = [Distrusted, Trusted, Distrusted, Distrusted, Judged];
        let at = |k: usize| (k as Millis + 1) * 1000;
        let joined = |mut a: Trust, b: Trust| {
            a.join(&b);
            a
        };
        for code in 0..5_usize.pow(5) {
            let order = [0, 1, 2, 3, 4].map(|place| code / 5_usize.pow(place) % 5);
            let [a, b, c, d, e] = order.map(|k| Trust::default().overruled(given[k], at(k)));
            let all = joined(joined(a.clone(), b.clone()), joined(c.clone(), d.clone()));
            let all = joined(all, e.clone());
            assert_eq!(all, [d, c, b, a].into_iter().fold(e, joined));
            let heard = (0..5).rev().filter(|k| order.contains(k));
            let first = heard.take_while(|&k| given[k] == Distrusted).last();
            assert_eq!(all.fault().map(|it| it.since), first.map(at), "{order:?}");
        }
    }

    #[test]
    fn a_later_verdict_does_not_hide_a_distrust() {
        let mut trust = verdict(0, Some((5, false)));
        trust.join(&trust.overruled(Ruling::Distrusted, 2));
        assert_eq!(trust.fault().map(|it| it.since), Some(2));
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
