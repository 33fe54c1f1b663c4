//! `deployment.toml`, in which one run leaves its choices for the next.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use corvid_core::fleet::Fleet;
use corvid_daemon::settings::{Rehearsal, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Request;

/// What a later run has to know of the earlier ones.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Record {
    /// A node's number is its place here, and is in every store.
    pub nodes: Vec<String>,
    /// How many of them the first run had.
    pub founders: Option<usize>,
    pub mission_epoch: Timestamp,
    pub radio: bool,
    /// Its name in each node's folder, which keeps the extension of the original.
    pub forecast: Option<PathBuf>,
    pub rehearsal: Option<Rehearsal>,
    /// By node. A node may be using one that is no longer in its folder.
    #[serde(default)]
    pub certificates: BTreeMap<String, Certificates>,
    /// By kind and version, the hash of the program that was last signed. A version may come back.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub programs: Hashes,
    /// The same for its command and environment.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub commands: Hashes,
}

type Hashes = BTreeMap<String, BTreeMap<String, String>>;

/// Gives the kinds whose version had another hash.
pub fn note(known: &mut Hashes, fleet: &Fleet, hashes: &BTreeMap<String, String>) -> Vec<String> {
    let mut changed = Vec::new();
    for (name, kind) in &fleet.kinds {
        let Some(hash) = hashes.get(name) else { continue };
        let versions = known.entry(name.clone()).or_default();
        if versions.insert(kind.version.clone(), hash.clone()).is_some_and(|old| old != *hash) {
            changed.push(name.clone());
        }
    }
    changed
}

/// All that one node has been given.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificates {
    pub fingerprints: BTreeSet<String>,
    /// It also got one from a release that kept no record, and no run has seen that since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_one: bool,
}

impl Record {
    pub fn new(mission_epoch: Option<Timestamp>) -> Self {
        let mission_epoch = mission_epoch.unwrap_or_else(Timestamp::now);
        Self {
            nodes: Vec::new(),
            founders: None,
            mission_epoch,
            radio: false,
            forecast: None,
            rehearsal: None,
            certificates: BTreeMap::new(),
            programs: Hashes::new(),
            commands: Hashes::new(),
        }
    }

    pub fn update(&mut self, fleet: &Fleet, request: &Request) -> Result<(), String> {
        let names: Vec<_> = fleet.nodes.iter().map(|node| node.name.clone()).collect();
        if let Some(k) = (0..self.nodes.len()).find(|&k| names.get(k) != Some(&self.nodes[k])) {
            return Err(format!(
                "node number {} must stay {}: list new nodes after all others, and keep retired ones",
                k + 1,
                self.nodes[k]
            ));
        }
        self.founders.get_or_insert(if self.nodes.is_empty() {
            names.len()
        } else {
            self.nodes.len()
        });
        for (k, name) in names.iter().enumerate() {
            let unseen = Certificates { lacks_one: k < self.nodes.len(), ..Default::default() };
            self.certificates.entry(name.clone()).or_insert(unseen);
        }
        self.nodes = names;
        self.radio |= request.radio;
        if request.time_scale.is_some() || request.data_scale.is_some() {
            let rehearsal = self.rehearsal.get_or_insert_default();
            rehearsal.time_scale = request.time_scale.unwrap_or(rehearsal.time_scale);
            rehearsal.data_scale = request.data_scale.unwrap_or(rehearsal.data_scale);
            if !(0.001..=1e6).contains(&rehearsal.time_scale) || rehearsal.data_scale == 0 {
                return Err(
                    "time_scale must be from 0.001 to 1000000, and data_scale above 0".into()
                );
            }
        }
        match request.mission_epoch {
            Some(epoch) if epoch != self.mission_epoch && self.rehearsal.is_none() => Err(format!(
                "the mission's epoch is {}, and deadlines count from it",
                self.mission_epoch
            )),
            epoch => {
                self.mission_epoch = epoch.unwrap_or(self.mission_epoch);
                Ok(())
            }
        }
    }
}
