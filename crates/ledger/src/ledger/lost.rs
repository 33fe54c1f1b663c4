//! Datasets of which no copy may be left, as after rot.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::runs::{Lattice, Shared};
use super::{Ledger, Shard, ShardKey};
use crate::ids::{NodeId, PackId};

/// Each outranks those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Search {
    Begun,
    /// Every node has heard of it, and none had a copy.
    Lost,
    /// A node had a copy, or it was put again.
    Found,
}

/// The names of one pack.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sought(pub BTreeMap<Box<str>, Search>);

impl Lattice for Sought {
    fn join(&mut self, other: &Self) {
        for (name, &theirs) in &other.0 {
            let mine = self.0.entry(name.clone()).or_insert(theirs);
            *mine = theirs.max(*mine);
        }
    }
}

impl Ledger {
    pub fn sought(&self, pack: PackId, by: NodeId) -> impl Iterator<Item = (&str, Search)> {
        let sought = match self.unfolded(ShardKey::Sought(pack, by)) {
            Some(Shard::Sought(sought)) => Some(&sought.0),
            _ => None,
        };
        sought.into_iter().flatten().map(|(name, &search)| (&**name, search))
    }

    /// The packs of which some node has found all the data that it missed. It takes a pass over the shards.
    pub fn packs_made_good(&self) -> BTreeSet<PackId> {
        let found = self.shards().filter_map(|shard| match shard {
            (ShardKey::Sought(pack, _), Shard::Sought(sought)) => {
                sought.0.values().all(|&it| it == Search::Found).then_some(pack)
            }
            _ => None,
        });
        found.collect()
    }

    pub fn add_sought(&mut self, pack: PackId, by: NodeId, names: Vec<Box<str>>, search: Search) {
        if !names.is_empty() {
            let sought = Sought(names.into_iter().map(|name| (name, search)).collect());
            self.add(ShardKey::Sought(pack, by), Shard::Sought(Shared::new(sought)));
        }
    }
}
