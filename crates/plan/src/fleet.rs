//! What every node is told about the fleet and its expected contacts.

mod carriage;
mod departures;
mod escrow;
mod grouping;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

pub use self::carriage::LetterPairs;
pub use self::escrow::{Escrow, Place, Since};
use crate::ids::NodeId;
use crate::needs::Needs;
use crate::plan::Block;
use crate::power::Power;
use crate::time::{Millis, SECOND};

/// Any three of four can open the first term.
pub const WITNESSES: usize = 4;
/// Of one node.
pub const MAX_DEVICES: usize = 8;

/// Ordered by where copies drain to: from rovers to landers, and from landers to archives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Rover,
    Lander,
    Archive,
}

impl Role {
    /// Landers are the least often cut off, and rovers the most.
    fn rank_as_witness(self) -> u8 {
        match self {
            Self::Lander => 0,
            Self::Archive => 1,
            Self::Rover => 2,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeSpec {
    pub name: String,
    pub role: Role,
    pub storage_bytes: u64,
    pub slots: u32,
    /// What its tasks may use together.
    pub memory_bytes: Option<u64>,
    /// A task takes its runtime divided by this.
    pub speed: f64,
    /// The cap on all its links together, each way.
    pub radio_bps: Option<u64>,
    /// Its own raw data in 24 hours, for which room is kept.
    pub produces_bytes: u64,
    /// At most [`MAX_DEVICES`], with different names.
    pub devices: Vec<Device>,
}

/// An accelerator, such as a GPU.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Device {
    /// What kinds ask for.
    pub name: String,
    /// The files through which its driver is reached.
    pub paths: Vec<PathBuf>,
    /// How many runs may have it at once.
    pub tasks: u32,
}

/// A program installed on the fleet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kind {
    pub version: String,
    /// The program and its arguments, with `{inputs}`, `{args}` and `{output}` to fill in.
    /// `None` is the synthetic stand-in.
    pub command: Option<Vec<String>>,
    pub limits: Limits,
    pub needs: Needs,
    /// The name of the [`Device`] that each run has.
    pub device: Option<String>,
    /// What the program may read besides the system's folders.
    pub readable: Vec<PathBuf>,
    /// Added to the program's environment, or put in place of the usual values.
    pub environment: BTreeMap<String, String>,
    /// The program fails if a write of its fails, so one run will do wherever it had to write.
    pub checks_writes: bool,
    /// A pause cannot change its result, though its timers run on and a blocked write returns short.
    pub suspendable: bool,
    /// This node lacks the program. It takes plans that use the kind, and leaves their tasks to
    /// others.
    pub absent: bool,
}

impl Kind {
    /// Those of its device, if that is one of these.
    pub fn device_paths<'d>(&self, devices: &'d [Device]) -> &'d [PathBuf] {
        devices.iter().find(|it| Some(&it.name) == self.device.as_ref()).map_or(&[], |it| &it.paths)
    }

    /// What plans call the kind that has this key.
    pub fn name<'k>(&self, key: &'k str) -> &'k str {
        key.strip_suffix(&self.version).and_then(|it| it.strip_suffix('@')).unwrap_or(key)
    }

    /// Whether its program fails when it is disturbed. Otherwise each result takes two runs.
    pub fn checks_itself(&self) -> bool {
        self.checks_writes || self.command.is_none()
    }

    /// Whether a run can go on after a shutdown.
    pub fn keeps_checkpoints(&self) -> bool {
        self.mentions("{checkpoint}")
    }
}

/// Bounds on one run. The runner has a default for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub time: Option<Millis>,
    pub memory_bytes: Option<u64>,
    pub output_bytes: Option<u64>,
    pub log_bytes: Option<u64>,
}

/// What only carries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relays {
    /// Copies drain through these as through landers, whose [`Role`] they have. They run no tasks,
    /// witness nothing and take no plan over.
    pub nodes: BTreeSet<NodeId>,
    /// The labels in traces of relays that do not run Corvid.
    pub foreign: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    pub name: String,
    pub max_drift_ppm: u32,
    /// A node unheard of for this long no longer counts as holding its copies.
    pub silence: Millis,
    /// Each node reads all that it stores once in this time, to find rot.
    pub scrub: Millis,
    /// What rests on two landers or archives is also cached on a third.
    pub third_copies: bool,
    /// Indexed by [`NodeId`].
    pub nodes: Vec<NodeSpec>,
    /// How many of them the fleet began with.
    pub founders: usize,
    pub escrow: Escrow,
    pub relays: Relays,
    pub power: Power,
    /// By name. An earlier version that open tasks may still need is kept as `NAME@VERSION`.
    pub kinds: BTreeMap<String, Kind>,
}

impl Block {
    /// Its kind's name, or the key under which the fleet keeps the earlier version that it needs.
    pub fn kind_in<'a>(&'a self, fleet: &'a Fleet) -> &'a str {
        let later = fleet.kinds.range::<str, _>((Bound::Excluded(&*self.kind), Bound::Unbounded));
        let mut endings = later.map_while(|(key, _)| Some((key, key.strip_prefix(&self.kind)?)));
        let kept = endings.find(|(_, ending)| ending.strip_prefix('@') == Some(&self.kind_version));
        kept.map_or(&self.kind, |(key, _)| key)
    }
}

impl Fleet {
    pub fn node(&self, id: NodeId) -> &NodeSpec {
        &self.nodes[id.index()]
    }

    /// A node that only a newer fleet file names counts as a rover.
    pub fn role(&self, id: NodeId) -> Role {
        self.nodes.get(id.index()).map_or(Role::Rover, |node| node.role)
    }

    pub fn is_relay(&self, id: NodeId) -> bool {
        self.relays.nodes.contains(&id)
    }

    /// Whether it is a lander or an archive, on which copies come to rest.
    pub fn is_station(&self, id: NodeId) -> bool {
        self.role(id) > Role::Rover && !self.is_relay(id)
    }

    pub fn makes_third_copies(&self) -> bool {
        self.third_copies && self.ids().filter(|&it| self.is_station(it)).count() > 2
    }

    /// As the fleet file has it.
    pub fn role_name(&self, id: NodeId) -> &'static str {
        match self.role(id) {
            Role::Rover => "rover",
            Role::Lander if self.is_relay(id) => "relay",
            Role::Lander => "lander",
            Role::Archive => "archive",
        }
    }

    pub fn contains(&self, id: NodeId) -> bool {
        id.index() < self.nodes.len()
    }

    pub fn is_founder(&self, id: NodeId) -> bool {
        id.index() < self.founders
    }

    /// The same on every node: landers, then archives, then rovers, in the fleet file's order.
    /// Some nodes have yet to hear of one that was added, so that counts only beside a lone founder.
    pub fn first_witnesses(&self) -> Vec<NodeId> {
        let mut nodes: Vec<NodeId> = self.ids().filter(|&node| !self.is_relay(node)).collect();
        let founders = nodes.iter().filter(|&&node| self.is_founder(node)).count();
        nodes.sort_by_key(|&node| match self.is_founder(node) {
            true => self.role(node).rank_as_witness(),
            false => u8::MAX,
        });
        nodes.truncate(founders.clamp(2, WITNESSES));
        nodes
    }

    /// A misspelt program is absent everywhere, and its tasks would wait without a word.
    pub fn warn_of_absent<'k>(&self, kinds: impl Iterator<Item = &'k str>) -> Vec<String> {
        let is_absent = |name: &&str| self.kinds.get(*name).is_some_and(|kind| kind.absent);
        let warning = |name| {
            format!(
                "this node lacks the program of kind {name}, so those tasks wait for a node that has it"
            )
        };
        kinds.filter(is_absent).collect::<BTreeSet<_>>().into_iter().map(warning).collect()
    }

    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.ids().find(|&id| self.node(id).name == name)
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u16).map(NodeId)
    }
}

/// A span in which two nodes are linked, in time since the mission's start. A sender may transmit
/// from `start` to `end`, and is heard `delay` later. In a one-way contact, one rate is zero.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contact {
    pub start: Millis,
    pub end: Millis,
    pub a: NodeId,
    pub b: NodeId,
    pub a_to_b_bps: u64,
    pub b_to_a_bps: u64,
    /// One way.
    pub delay: Millis,
    /// The share of packets lost, from 0 to 1.
    pub loss: f32,
}

impl Contact {
    /// The longest one-way delay at which a session takes its steps one after another.
    pub const NEAR: Millis = 2 * SECOND;

    /// The rate from one of its ends to the other.
    pub fn bps_from(&self, sender: NodeId) -> u64 {
        if sender == self.a { self.a_to_b_bps } else { self.b_to_a_bps }
    }

    /// The sender, receiver and rate of each direction that carries anything.
    pub fn directions(&self) -> impl Iterator<Item = (NodeId, NodeId, u64)> + use<> {
        let both = [(self.a, self.b, self.a_to_b_bps), (self.b, self.a, self.b_to_a_bps)];
        both.into_iter().filter(|&(.., bps)| bps > 0)
    }

    pub fn is_two_way(&self) -> bool {
        self.a_to_b_bps > 0 && self.b_to_a_bps > 0
    }

    /// Whether an answer comes within seconds, as a session needs.
    pub fn is_interactive(&self) -> bool {
        self.is_two_way() && self.delay <= Self::NEAR
    }
}

/// The contacts that nodes are told to expect, sorted by start. It may be empty, or wrong.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    pub contacts: Vec<Contact>,
}
