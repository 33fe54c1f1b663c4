//! What planners and operators declare for the whole fleet. None of it can be taken back.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::rolls::Roll;
use super::runs::{Lattice, Shared};
use super::{Ledger, Shard, ShardKey};
use crate::ids::{Hash, NameKey, NodeId, PackId, StartId};
use crate::packed;
use crate::plan::MAX_NAME_BYTES;
use crate::time::{Millis, SECOND};

/// The most names that one seal lists. It travels as one message.
pub const SEALED_NAMES: usize = 20_000;
const LIST: &str = ".sealed";

/// The nodes that are lost for good, each with when that was declared, in mission time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Retired(pub BTreeMap<NodeId, Millis>);

impl Lattice for Retired {
    fn join(&mut self, other: &Self) {
        for (&node, &at) in &other.0 {
            self.0.entry(node).and_modify(|known| *known = at.min(*known)).or_insert(at);
        }
    }
}

pub type Horizon = BTreeMap<StartId, u32>;
/// The digest of a release's shard.
pub type ReleaseId = [u8; 8];

/// Datasets that the fleet need no longer keep.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    pub prefixes: Vec<String>,
    pub names: Vec<NameKey>,
    /// For each start, the number after the last of its packs that the releasing node had heard of.
    pub horizon: Horizon,
}

/// No node has this start. Under it, a horizon has the second before which all plans began of whose
/// results the release matches any. That is all that a node which never had a result can go by.
const PLANS: StartId = StartId { node: NodeId(u16::MAX), nonce: [0; 6] };

fn second(time: Millis) -> u32 {
    (time / SECOND).try_into().unwrap_or(u32::MAX)
}

impl Release {
    /// Takes the beginning of the latest such plan.
    pub fn reach_plans_until(&mut self, begun: Option<Millis>) {
        self.horizon.insert(PLANS, begun.map_or(0, |it| second(it).saturating_add(1)));
    }

    /// Whether it may cover results of a plan that began then. `None` if its base tells, or if it is of
    /// disk format 1.7 or earlier.
    pub fn reaches_plan(&self, begun: Millis) -> Option<bool> {
        self.horizon.get(&PLANS).map(|&end| second(begun) < end)
    }

    pub fn spans(&self, pack: PackId) -> bool {
        self.horizon.get(&pack.start).is_some_and(|&packs| pack.seq < packs)
    }

    /// What a later horizon adds to this one, unless it lacks something of it.
    pub fn advance_to(&self, later: &Horizon) -> Option<Horizon> {
        let is_within =
            |(start, packs): (_, &u32)| start == &PLANS || later.get(start) >= Some(packs);
        let added = later.iter().filter(|&(start, packs)| self.horizon.get(start) != Some(packs));
        self.horizon.iter().all(is_within).then(|| added.map(|(&start, &n)| (start, n)).collect())
    }
}

/// A release of exactly the packs that its node had heard of. A pack is heard of only once it is
/// sealed, so nothing that is put later can be in one. Its key is its digest, so it never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExactRelease {
    /// The earlier release to whose horizon this one's adds, if any. A whole horizon names every
    /// start in the fleet, and every node keeps every release.
    pub base: Option<ReleaseId>,
    pub release: Release,
    /// The packs below the horizon that the node had not heard of, as the first and the last of
    /// each run. A node fills several packs at once, so these may have been open.
    pub unheard: Vec<[PackId; 2]>,
}

impl ExactRelease {
    pub fn had_heard_of(&self, pack: PackId) -> bool {
        !self.unheard.iter().any(|&[first, last]| (first..=last).contains(&pack))
    }
}

/// All the names that there will ever be under a prefix.
///
/// Should two cut-off nodes seal one prefix, the longer list wins.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seal {
    count: u32,
    pub prefix: String,
    /// Every node keeps every seal, so the list stays packed.
    packed: Vec<u8>,
}

impl Seal {
    /// `names` must be sorted.
    pub fn new(prefix: String, names: &[String]) -> Self {
        Self { count: names.len() as u32, prefix, packed: packed::pack(&names) }
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// Sorted. `None` if a peer sent a list that cannot be read.
    pub fn names(&self) -> Option<Vec<String>> {
        packed::unpack(&self.packed, (SEALED_NAMES + 1) * (MAX_NAME_BYTES + 2)).ok()
    }

    /// The name of the dataset that lists what is under a sealed prefix.
    pub fn list_name(prefix: &str) -> String {
        format!("{prefix}{LIST}")
    }

    pub fn prefix_of_list(name: &str) -> Option<&str> {
        name.strip_suffix(LIST).filter(|prefix| prefix.ends_with('/'))
    }

    /// That dataset's bytes: one name a line.
    pub fn list_text(names: &[String]) -> String {
        names.iter().flat_map(|name| [name, "\n"]).collect()
    }
}

macro_rules! greater_wins {
    ($($value:ty),*) => {$(
        impl Lattice for $value {
            fn join(&mut self, other: &Self) {
                if other > self {
                    *self = other.clone();
                }
            }
        }
    )*};
}

greater_wins!(ExactRelease, Roll, Seal);

/// One published forecast. The greatest that a node has whole is the one that it uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Edition {
    /// Above any that the publisher knew, and no less than the mission's time in seconds.
    pub revision: u32,
    pub digest: [u8; 8],
    pub parts: u32,
}

/// The largest file that travels. Every node keeps every one for good.
pub const FILE_BYTES: usize = 1_000_000;

/// An operator's file that every node gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub kind: FileKind,
    pub hash: Hash,
    pub parts: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileKind {
    /// A signed fleet file.
    Charter,
    /// A program that one names by its hash.
    Program,
}

impl Ledger {
    pub fn retired(&self) -> impl Iterator<Item = (NodeId, Millis)> {
        let retired = match self.unfolded(ShardKey::Retired) {
            Some(Shard::Retired(retired)) => Some(&retired.0),
            _ => None,
        };
        retired.into_iter().flatten().map(|(&node, &at)| (node, at))
    }

    pub fn is_destroyed(&self, node: NodeId) -> bool {
        let destroyed = self.unfolded(ShardKey::Destroyed);
        matches!(destroyed, Some(Shard::Destroyed(nodes)) if nodes.0.contains_key(&node))
    }

    pub fn retired_at(&self, node: NodeId) -> Option<Millis> {
        self.retired().find_map(|(retired, at)| (retired == node).then_some(at))
    }

    pub fn seal(&self, prefix: NameKey) -> Option<&Shared<Seal>> {
        match self.unfolded(ShardKey::Seal(prefix))? {
            Shard::Seal(seal) => Some(seal),
            _ => None,
        }
    }

    /// Whether this is part of a forecast that a later one has replaced.
    pub fn is_superseded(&self, key: ShardKey) -> bool {
        matches!(key, ShardKey::Forecast(edition, _) if Some(edition) < self.edition)
    }

    /// Forgets the forecasts before this one, and gives the keys that they had.
    pub fn supersede_with(&mut self, edition: Edition) -> Vec<ShardKey> {
        self.edition = self.edition.max(Some(edition));
        let mut old: Vec<_> =
            self.shards.keys().copied().filter(|&key| self.is_superseded(key)).collect();
        old.sort_unstable();
        for key in &old {
            self.shards.remove(key);
        }
        old
    }
}

#[test]
fn a_release_may_reach_fewer_plans_than_its_base() {
    let reaching = |begun| {
        let mut release = Release::default();
        release.reach_plans_until(begun);
        release
    };
    let base = reaching(Some(9 * SECOND));
    let reached = |begun| {
        let horizon = base.advance_to(&reaching(begun).horizon).unwrap();
        [0, 9 * SECOND]
            .map(|it| Release { horizon: horizon.clone(), ..Release::default() }.reaches_plan(it))
    };
    assert_eq!(reached(None), [Some(false); 2]);
    assert_eq!(reached(Some(0)), [Some(true), Some(false)]);
    assert_eq!(reached(Some(9 * SECOND)), [None; 2], "the base tells");
}
