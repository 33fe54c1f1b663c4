//! The record: one JSON object a line, for each call and each fault.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use corvid_api::{Code, State, TaskState};
use serde::{Deserialize, Serialize};

use crate::work::Job;
use crate::{Error, read_lines};

pub const VERSION: u32 = 3;

/// Real milliseconds since 1970, on the recorder's clock.
pub type Ms = u64;

/// The end of what does not end. It leaves room to add to, and JSON readers keep it exact.
pub const NEVER: Ms = 1 << 52;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Header(Header),
    Call(Call),
    Fault(Fault),
    /// A node's process ended by itself.
    Exited {
        node: String,
        at: Ms,
        status: String,
    },
    /// Load and faults are over, and the fleet has had its time. Every copy is read after this.
    Settled(Ms),
    /// A second history begins, in which a node is retired. Its polls start from nothing.
    Epilogue(Ms),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub version: u32,
    pub began: Ms,
    pub time_scale: f64,
    pub nodes: Vec<Member>,
}

impl Header {
    /// Each node's place, by its name.
    pub fn numbers(&self) -> BTreeMap<String, usize> {
        self.nodes.iter().map(|member| member.name.clone()).zip(0..).collect()
    }

    /// How long so many mission seconds take.
    pub fn real(&self, mission_s: f64) -> Ms {
        (mission_s * 1e3 / self.time_scale) as Ms
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub rover: bool,
    /// The nodes that it has a link with, by their place in the header.
    pub peers: Vec<usize>,
}

/// Whatever a call did or saw, it did at some moment from `sent` to `got`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub node: String,
    pub sent: Ms,
    pub got: Ms,
    #[serde(flatten)]
    pub exchange: Exchange,
}

impl Call {
    /// Whether it is a change that the node acknowledged.
    pub fn is_done(&self) -> bool {
        use Exchange::*;
        matches!(
            &self.exchange,
            Put { outcome, .. } | Submit { outcome, .. } | Order { outcome, .. }
                if outcome.done().is_some()
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exchange {
    Put {
        item: Item,
        size: usize,
        outcome: Outcome<()>,
    },
    /// What filled the node just after it refused a put of that name as `full`.
    Disk {
        name: String,
        usage: Usage,
    },
    /// A put of other bytes, after the node acknowledged a put of that name.
    Rebind {
        item: Item,
        outcome: Outcome<()>,
    },
    Submit {
        job: Job,
        outcome: Outcome<()>,
    },
    Order {
        order: Order,
        /// Of a task, dataset or node, or for a seal, the prefix.
        name: String,
        outcome: Outcome<()>,
    },
    /// `where` answered that it is saved.
    Saved(Item),
    /// `where` listed these bytes as on the node. It is asked of rovers that are named as keepers, and
    /// of all nodes in reach just before a release.
    Look {
        name: String,
        found: Vec<Item>,
    },
    /// The list that an acknowledged seal stored.
    Sealed {
        prefix: String,
        names: BTreeSet<String>,
    },
    Read {
        name: String,
        /// By name alone, and without asking for what is withdrawn.
        plain: bool,
        outcome: Outcome<Reading>,
    },
    /// The feed gave the events that follow. They all arose after its last answer was asked for.
    Feed {
        since: Ms,
    },
    /// The feed announced an accepted result.
    Final(Item),
    Poll(Box<Poll>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    Cancel,
    Retry,
    Priority(u8),
    Withdraw,
    Release,
    Pin,
    /// On another node, by its place in the header.
    PinOn(usize),
    Unpin,
    Seal,
    Retire,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome<T> {
    Done(T),
    Refused(Code),
    /// No whole answer came, so a change may or may not have been made.
    Silence,
}

impl<T> Outcome<T> {
    pub fn done(&self) -> Option<&T> {
        match self {
            Self::Done(value) => Some(value),
            _ => None,
        }
    }
}

/// A name, and the first 64 bits of the hash of some bytes under it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Item(pub String, pub String);

impl Item {
    pub fn new(name: &str, hash: &str) -> Self {
        Self(name.into(), hash.chars().take(16).collect())
    }

    pub fn of(name: &str, bytes: &[u8]) -> Self {
        Self::new(name, &blake3::hash(bytes).to_hex())
    }

    pub fn name(&self) -> &str {
        &self.0
    }
}

impl std::fmt::Display for Item {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} ({})", self.0, self.1)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// By the hash that the node gave.
    pub claimed: Item,
    /// By the hash of the bytes that came.
    pub received: Item,
    pub state: State,
    pub provisional: bool,
    pub withdrawn: bool,
    pub flagged: bool,
}

/// In bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub storage: u64,
    /// The database and the reserve.
    pub records: u64,
    /// The datasets that two other nodes do not keep. Pins and inputs that they do are left out.
    pub duty: u64,
}

/// All of a node's listings, as changes since its last poll that was answered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Poll {
    pub start: String,
    pub caught_up: bool,
    /// The share of its `storage` that a rover said it uses. It is asked only if a copy is gone.
    #[serde(default)]
    pub used: Option<f64>,
    pub copies: Changes<Item, Copy>,
    pub packs: Changes<String, Pack>,
    pub tokens: Changes<String, Token>,
    pub flags: Changes<String, ()>,
}

/// Rows that are new or different, and keys that are no longer listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Changes<K, V>(pub Vec<(K, V)>, pub Vec<K>);

impl<K, V> Default for Changes<K, V> {
    fn default() -> Self {
        Self(Vec::new(), Vec::new())
    }
}

impl<K: Ord + Clone, V: PartialEq + Clone> Changes<K, V> {
    pub fn between(old: &BTreeMap<K, V>, new: &BTreeMap<K, V>) -> Self {
        let changed = new.iter().filter(|&(key, row)| old.get(key) != Some(row));
        let gone = old.keys().filter(|key| !new.contains_key(key));
        Self(
            changed.map(|(key, row)| (key.clone(), row.clone())).collect(),
            gone.cloned().collect(),
        )
    }
}

/// A dataset on the node that listed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Copy {
    pub state: State,
    pub keepers: BTreeSet<String>,
    #[serde(default)]
    pub packs: BTreeSet<String>,
}

/// A pack on the node that listed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pack {
    /// Highest first.
    pub tokens: Vec<CopyToken>,
    /// Every copy is to be deleted.
    pub released: bool,
}

/// Ordered as the API orders them.
#[derive(Clone, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct CopyToken {
    pub number: u32,
    /// Its keeper's place in the header.
    pub node: usize,
    pub retracted: bool,
}

/// A task, as a node that follows it listed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Token {
    pub state: TaskState,
    pub holder: Option<String>,
    /// Rises with each claim and handoff.
    pub revision: Vec<u64>,
    pub lease_ends: Option<Ms>,
    #[serde(default)]
    pub priority: u8,
    pub flagged: bool,
    pub withdrawn: bool,
}

/// A fault that is sure not to reach outside `from..to`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    /// For a cut, one of its two sides.
    pub nodes: BTreeSet<String>,
    pub from: Ms,
    pub to: Ms,
    /// It was surely in force from this long after `from` until this long before `to`.
    pub doubt_ms: Ms,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    Crash,
    Pause,
    Cut,
    ClockJump,
    FullDisk,
    Wipe,
    Rollback,
    Rot,
    Destroy,
}

impl FaultKind {
    /// The promises allow for one of these at a time.
    pub fn loses_data(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback | Self::Rot | Self::Destroy)
    }

    pub fn stops_the_node(self) -> bool {
        self.loses_data() || matches!(self, Self::Crash | Self::Pause)
    }
}

impl Fault {
    pub fn hits(&self, node: &str) -> bool {
        self.nodes.contains(node)
    }

    pub fn overlaps(&self, from: Ms, to: Ms) -> bool {
        self.from <= to && from <= self.to
    }

    /// Whether it was surely in force all that time.
    pub fn spans(&self, from: Ms, to: Ms) -> bool {
        self.from + self.doubt_ms < from && to + self.doubt_ms < self.to
    }

    pub fn separates(&self, a: &str, b: &str) -> bool {
        match self.kind {
            FaultKind::Cut => self.hits(a) != self.hits(b),
            kind => kind.stops_the_node() && (self.hits(a) || self.hits(b)),
        }
    }
}

pub fn read(path: &Path) -> Result<Vec<Entry>, Error> {
    read_lines(path, |line| serde_json::from_str(line))
}

/// Reads a file of the faults that were made from outside, one a line.
pub fn read_faults(path: &Path) -> Result<Vec<Entry>, Error> {
    read_lines(path, |line| serde_json::from_str(line).map(Entry::Fault))
}
