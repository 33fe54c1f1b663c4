//! The releases that a node has heard of, by the names that they match.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::execute::logged_task;
use crate::ids::{NameKey, PackId};
use crate::ledger::Shard;
use crate::ledger::decrees::{Release, ReleaseId, Sequel};
use crate::ledger::runs::Shared;

/// A release is written as a sequel if that leaves at most one in this many of its horizon's starts.
const SEQUEL_SHARE: usize = 3;

#[derive(Debug, Default)]
pub struct Released {
    by_prefix: FxHashMap<String, SmallVec<[Entry; 1]>>,
    prefix_lengths: BTreeSet<usize>,
    by_name: FxHashMap<NameKey, SmallVec<[Entry; 1]>>,
    bases: BTreeMap<ReleaseId, Shared<Release>>,
    /// Sequels that came before their base.
    early: Vec<Shared<Sequel>>,
}

/// A release with a whole horizon, or a sequel to one.
#[derive(Clone, Debug)]
pub struct Entry {
    base: Shared<Release>,
    sequel: Option<Shared<Sequel>>,
}

impl Entry {
    pub fn release(&self) -> &Release {
        self.sequel.as_ref().map_or(&self.base, |sequel| &sequel.release)
    }
}

impl Released {
    /// Gives the releases that this shard brings into force.
    pub fn hear(&mut self, id: ReleaseId, shard: &Shard) -> Vec<Entry> {
        let mut entries = Vec::new();
        match shard {
            Shard::Release(base) => {
                self.bases.insert(id, base.clone());
                entries.push(Entry { base: base.clone(), sequel: None });
            }
            Shard::Sequel(sequel) => self.early.push(sequel.clone()),
            _ => {}
        }
        for sequel in self.early.extract_if(.., |sequel| self.bases.contains_key(&sequel.base)) {
            entries.push(Entry { base: self.bases[&sequel.base].clone(), sequel: Some(sequel) });
        }
        for entry in &entries {
            for prefix in &entry.release().prefixes {
                self.prefix_lengths.insert(prefix.len());
                self.by_prefix.entry(prefix.clone()).or_default().push(entry.clone());
            }
            for &name in &entry.release().names {
                self.by_name.entry(name).or_default().push(entry.clone());
            }
        }
        entries
    }

    /// The shard for a new release: a sequel to the nearest known one, if that is much smaller.
    pub fn shard_for(&self, release: Release) -> Shard {
        let advance =
            |(&id, base): (_, &Shared<Release>)| Some((id, base.advance_to(&release.horizon)?));
        match self.bases.iter().filter_map(advance).min_by_key(|(_, added)| added.len()) {
            Some((base, horizon)) if horizon.len() * SEQUEL_SHARE <= release.horizon.len() => {
                Shard::Sequel(Shared::new(Sequel { base, release: Release { horizon, ..release } }))
            }
            _ => Shard::Release(Shared::new(release)),
        }
    }

    pub fn prefixes(&self) -> impl Iterator<Item = &String> {
        self.by_prefix.keys()
    }

    /// Whether a release matches the name, whichever packs it covers.
    pub fn matches(&self, name: &str) -> bool {
        self.of(name).next().is_some()
    }

    /// A failed run's log goes with its task.
    pub fn covers(&self, name: &str, pack: PackId) -> bool {
        let mut entries = self.of(logged_task(name).unwrap_or(name));
        entries.any(|entry| entry.release().covers(pack) || entry.base.covers(pack))
    }

    fn of(&self, name: &str) -> impl Iterator<Item = &Entry> {
        let prefixes = self.prefix_lengths.iter().filter_map(|&length| name.get(..length));
        let by_prefix = prefixes.filter_map(|prefix| self.by_prefix.get(prefix));
        by_prefix.chain(self.by_name.get(&NameKey::of(name))).flatten()
    }
}
