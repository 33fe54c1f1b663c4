//! The settings of a simulation that a scenario does not hold.

use std::collections::BTreeMap;

use corvid_core::io::SizeLimits;
use corvid_core::io::mail::Allowance;
use corvid_core::time::{MINUTE, Millis};

#[derive(Clone, Debug)]
pub struct Options {
    /// One of `corvid_policy::NAMES`.
    pub policy: String,
    pub limits: SizeLimits,
    /// The longest that a sync takes. Each takes from a fifth of this to all of it.
    pub fsync: Millis,
    /// How long a node gathers events before it acts on them.
    pub gather: Millis,
    /// The time between checks of promise 5 within one long contact.
    pub recheck: Millis,
    /// Passes every message and restarted record through its encoding, compares hashes on every
    /// read, and has nodes check their invariants. A task's output then also takes a sync before the
    /// node hears of it, as in the daemon.
    pub thorough: bool,
    /// Holds each `crash` back until the node is writing, when it does the most harm.
    pub aim_crashes: bool,
    /// For some kinds, the share of runs that fail.
    pub failing: BTreeMap<String, f64>,
    /// For some nodes, by name, whose runs are all unsure: the share of outputs that are cut.
    pub unsure: BTreeMap<String, f64>,
    /// By the name of a kind whose runs give different bytes on sound nodes.
    pub varying: BTreeMap<String, Varying>,
    /// What else goes into the bytes of the tasks whose names begin so.
    pub stamps: Vec<(String, Stamp)>,
    /// By the name of a node whose processor is not number 0.
    pub processors: BTreeMap<String, u32>,
    /// A node that starts at this time or later runs another release.
    pub upgraded_at: Option<Millis>,
    pub mishaps: Mishaps,
    /// Every longer letter is lost, as where datagrams are lost in bursts.
    pub longest_surviving_letter: u64,
    /// What every carrier of letters can take.
    pub allowance: Option<Allowance>,
    /// The letters of each span of this length arrive in the next, the last first.
    pub reversed_post: Option<Millis>,
    /// Until then, no piece of a pack can be written to a spool.
    pub spools_fail_until: Millis,
    /// Two-way contacts of any delay hold sessions, as between real nodes that have no carrier.
    pub dials_far: bool,
    /// A plan may be refused if the scenario has retired the `home` that it names. By default that is an error.
    pub may_name_retired_homes: bool,
    /// Plans and data come through the API's handlers. The audit knows only a scenario's, so it is off,
    /// and the caller judges by the answers. A result then depends on its task's arguments, and not its name.
    pub serves_api: bool,
    /// Prints every event and effect of these nodes on standard error.
    pub trace: Vec<String>,
    /// Plays nodes that are out of touch with each other side by side, on rayon's threads. It
    /// changes no result.
    pub parallel: bool,
    /// Keeps a hash of every step, for [`Simulation::step_hash`](crate::Simulation::step_hash). It
    /// changes no result, and is off because it encodes every record that a node writes.
    pub hash_steps: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Varying {
    /// Of its runs, each of which gives bytes of its own.
    pub share: f64,
    /// That happens only on nodes with this processor, as when it takes several threads.
    pub only_on: Option<u32>,
    /// Each processor has its own answer.
    pub by_processor: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stamp {
    Random,
    Host,
    /// The number of whole spans that have passed, such as days.
    Date(Millis),
}

/// What goes wrong in the post, each for a share of the letters. By default, nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Mishaps {
    pub lost: f64,
    pub held: f64,
    /// The second copy is always held.
    pub repeated: f64,
    pub longest_hold: Millis,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            policy: corvid_policy::DEFAULT.into(),
            limits: SizeLimits::default(),
            fsync: 10,
            gather: 10,
            recheck: 30 * MINUTE,
            thorough: false,
            aim_crashes: false,
            failing: BTreeMap::new(),
            unsure: BTreeMap::new(),
            varying: BTreeMap::new(),
            stamps: Vec::new(),
            processors: BTreeMap::new(),
            upgraded_at: None,
            mishaps: Mishaps::default(),
            longest_surviving_letter: u64::MAX,
            allowance: None,
            reversed_post: None,
            spools_fail_until: 0,
            dials_far: false,
            may_name_retired_homes: false,
            serves_api: false,
            trace: Vec::new(),
            parallel: false,
            hash_steps: false,
        }
    }
}
