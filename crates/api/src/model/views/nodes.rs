//! How each node stands, and what only it keeps.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Peer;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub node: String,
    /// `rover`, `lander` or `archive`.
    pub role: String,
    /// The answering node is in contact with it now.
    pub linked: bool,
    /// Why the answering node's last call to it failed, while they are not in contact.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failed_call: Option<String>,
    /// An operator has given up on it.
    pub retired: bool,
    /// How many packs went with it, if it is retired.
    #[serde(default)]
    pub lost_packs: u32,
    /// The age of the newest word from it.
    pub heard_s: Option<f64>,
    /// Fewer than it has, while it is throttled.
    pub slots: u32,
    /// Its devices by name, each with how many tasks may have it at once.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub devices: BTreeMap<String, u32>,
    /// Only while it is out of contact and asleep by its `awake` hours.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wakes_in_s: Option<f64>,
    /// The slot time that it may spend in a sol, if it has `slot_hours`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub budget_s: Option<f64>,
    /// What is left of that. Only for the answering node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub budget_left_s: Option<f64>,
    /// Tasks that it last said it has yet to run.
    pub queue: Option<u32>,
    pub storage_bytes: u64,
    /// What it last said that its datasets take, less the released ones that are reclaimable.
    pub used_bytes: Option<u64>,
    /// What its records and all else take. They count toward `storage_bytes` too.
    #[serde(default)]
    pub record_bytes: Option<u64>,
    /// How long until it must refuse raw data. Only a rover whose backlog has grown for days has one.
    #[serde(default)]
    pub runway_s: Option<f64>,
    /// Its runway is so short that it leaves tasks below priority 9 with bulky results to other nodes.
    #[serde(default)]
    pub short_of_links: bool,
    /// The age of `slots`, `queue` and those four. A node tells its neighbours at each
    /// contact, and the rest of the fleet every three hours.
    pub reported_s: Option<f64>,
    /// The kinds whose tasks it fails though other nodes finish them. It tries one now and then.
    #[serde(default)]
    pub failing: Vec<String>,
    /// The kinds whose program it lacks, so that it leaves their tasks to others.
    #[serde(default)]
    pub lacking: Vec<String>,
    /// It cannot tell that nothing disturbed a run, so a second run must confirm its scripts' results.
    #[serde(default)]
    pub unsure: bool,
    /// Only if it does not serve all that it has stored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<StoreTrouble>,
    /// Only if it is faulty, or an operator has ruled on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trust: Option<crate::Trust>,
    /// Only for a node with which the answering node exchanges letters.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub letters: Option<Letters>,
    /// Only for the answering node, if it has refused any since it started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refused_letters: Option<RefusedLetters>,
}

/// Where data lies that a node has confirmed and does not serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StoreTrouble {
    /// On its data disk, which is away, fails or is full. It runs on a spare store.
    OffDisk,
    /// In a spare store that its data disk has yet to take in.
    Leftover,
    /// Perhaps beneath a disk that was mounted over its data folder.
    Covered,
}

impl StoreTrouble {
    /// It follows the node's name.
    pub fn text(self) -> &'static str {
        match self {
            Self::OffDisk => {
                "runs on a spare store, and does not serve what is on its data disk; see its log"
            }
            Self::Leftover => {
                "does not serve what is left in its spare store; make room on its data disk, or see its log"
            }
            Self::Covered => {
                "may have a store hidden beneath its data disk; unmount the disk until it runs on a spare store, or delete keys/mount if nothing is there"
            }
        }
    }
}

impl NodeStatus {
    /// That of a retired node matters only while it has results in doubt.
    pub fn notable_trust(&self) -> Option<&crate::Trust> {
        self.trust.as_ref().filter(|it| !self.retired || it.in_doubt > 0)
    }
}

/// The letters between the answering node and another, since it started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Letters {
    /// `folder`, `bundles`, `datagrams` or `radio`.
    pub carrier: String,
    /// The carrier works, and a pass is under way.
    pub open: bool,
    pub sent: u64,
    pub received: u64,
    /// How long ago the last new one came. It may have been written long before.
    pub arrived_s: Option<f64>,
    /// What the other node has been sent, and has yet to confirm.
    pub unconfirmed_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RefusedLetters {
    pub count: u64,
    pub last_cause: String,
}

/// A node that the answering node has been in contact with since it started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Contact {
    pub peer: String,
    /// How many times.
    pub contacts: u32,
    /// How long ago the last contact ended. Absent while it lasts.
    pub ended_s: Option<f64>,
}

/// Data of which only one copy is known, or none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Unsaved {
    /// How much of it is on the answering node.
    pub datasets: u64,
    pub bytes: u64,
    /// Every node that is known to have some, most first. Their sizes are not known from afar.
    pub keepers: Vec<SoleKeeper>,
    /// The nodes out of contact that keep one of a pack's two copies, longest silent first. If one has
    /// been lost, so many packs have a single copy.
    #[serde(default)]
    pub away: Vec<SoleKeeper>,
    /// The retired nodes that had the last known copy of some packs, most first.
    #[serde(default)]
    pub lost: Vec<SoleKeeper>,
    /// The saved packs of which both keepers are rovers of one team, most first.
    #[serde(default)]
    pub teams: Vec<TeamPacks>,
    /// Absent if the fleet file turns them off.
    pub third_copies: Option<ThirdCopies>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TeamPacks {
    pub team: String,
    pub packs: u32,
}

/// What the loss of two landers or archives could destroy, by the latest word from each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ThirdCopies {
    /// The data that rests on two of them, and on no third. Absent in a fleet that never had three.
    pub lacking_bytes: Option<u64>,
    /// Those whose share that leaves out, because they have yet to tell it.
    pub uncounted: Vec<String>,
    /// The packs that do not rest on two of them, as when a keeper is a rover, a relay or overdue.
    pub unsettled_packs: u32,
    /// Why data stays without a third copy, if it does.
    pub warning: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SoleKeeper {
    pub keeper: Peer,
    pub packs: u32,
}
