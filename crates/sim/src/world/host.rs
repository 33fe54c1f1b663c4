//! A node's machine, which outlives its processes.
//!
//! All that changes in a simulation belongs to some host, down to the random numbers. So what
//! happens to a host cannot depend on which others are played beside it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use corvid_audit::Clock;
use corvid_audit::costs::Cost;
use corvid_core::fleet::Contact;
use corvid_core::ids::{NodeId, PackId, StartId};
use corvid_core::node::TokenSnapshot;
use corvid_core::pack::SharedManifest;
use corvid_core::time::Millis;
use corvid_formats::scenario::Items;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use super::clients::Request;
use super::links::Link;
use super::process::Process;
use super::{Happening, Setting};
use crate::agenda::{Agenda, Micros};
use crate::disk::Disk;
use crate::network::{LinkId, Radio};
use crate::step_hash::StepHash;

pub struct Host {
    pub id: NodeId,
    pub(super) agenda: Agenda<Happening>,
    pub(super) rng: SmallRng,
    numbers_used: u64,
    pub(super) polls: u64,
    pub tally: Tally,
    pub step_hash: Option<StepHash>,

    pub process: Option<Process>,
    pub last_index: Option<Arc<crate::vault::Index>>,
    pub disk: Disk,
    pub(super) old_disks: BTreeMap<Millis, Disk>,
    pub(super) items: Items,
    /// The whole manifests of the briefs that it has decoded. A real store hashes the bytes instead.
    pub(super) consigned: FxHashMap<PackId, SharedManifest>,
    /// The packs whose pieces it has just been sent from a rotten copy.
    pub(super) rotten_in_post: BTreeSet<PackId>,
    /// The tokens that correspondents knew as they cut the deltas that it has yet to merge.
    pub(super) deltas: BTreeMap<(StartId, u64), TokenSnapshot>,
    pub(super) waiting: Vec<Request>,

    pub(super) radio: Option<Radio>,
    /// Its links that are under a contact.
    pub(super) contacts: Vec<LinkId>,
    /// The state of those among them that it owns.
    pub(super) links: BTreeMap<LinkId, Link>,
    pub(super) future_contacts: VecDeque<Contact>,

    /// It is down or frozen until then.
    pub(super) out_until: Micros,
    pub(super) aimed_crash: Option<Millis>,
    pub(super) drift_ppm: f64,
    pub(super) wall: Clock,
    pub(super) wall_jump: i64,
    /// Until when, and for what share of its runs.
    pub(super) wrong_results: (Micros, f64),
    /// The same for a stuck bit, and its share of the tasks.
    pub(super) stuck_bit: (Micros, f64),
    pub(super) is_traced: bool,
    /// It was in a world that stopped at a breach, so it cannot go on.
    pub(super) is_halted: bool,
}

/// One host's part of the fleet's traffic.
#[derive(Debug, Default)]
pub struct Tally {
    pub payload_bytes: u64,
    pub metadata_bytes: BTreeMap<&'static str, u64>,
    pub messages_delivered: u64,
    /// What it sent and received itself. The other fields count a link at one of its ends.
    pub own: Cost,
}

impl Tally {
    pub fn count(&mut self, kind: &'static str, bytes: u64) {
        *self.metadata_bytes.entry(kind).or_default() += bytes;
    }
}

impl Host {
    pub(super) fn new(
        id: NodeId,
        Setting { scenario, options, .. }: &Setting,
        rng: SmallRng,
    ) -> Self {
        let spec = scenario.fleet.node(id);
        Self {
            id,
            agenda: Agenda::new(),
            rng,
            numbers_used: 0,
            polls: 0,
            tally: Tally::default(),
            step_hash: options.hash_steps.then(StepHash::default),
            process: None,
            last_index: None,
            disk: Disk::default(),
            old_disks: BTreeMap::new(),
            items: scenario.production.items(id),
            waiting: Vec::new(),
            consigned: FxHashMap::default(),
            rotten_in_post: BTreeSet::new(),
            deltas: BTreeMap::new(),
            radio: spec.radio_bps.map(Radio::new),
            contacts: Vec::new(),
            links: BTreeMap::new(),
            future_contacts: VecDeque::new(),
            out_until: 0,
            aimed_crash: None,
            drift_ppm: 0.0,
            wall: Clock::start(0, 0.0),
            wall_jump: 0,
            wrong_results: (0, 0.0),
            stuck_bit: (0, 0.0),
            is_traced: options.trace.contains(&spec.name),
            is_halted: false,
        }
    }

    pub(super) fn fresh_number(&mut self) -> u64 {
        self.numbers_used += 1;
        self.numbers_used
    }
}

/// The hosts of one world. Reaching for any other is a bug in the simulator, and panics.
#[derive(Default)]
pub struct Hosts(FxHashMap<NodeId, Box<Host>>);

impl Hosts {
    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &Host> {
        self.0.values().map(Box::as_ref)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Box<Host>> {
        self.0.drain().map(|(_, host)| host)
    }

    pub fn add(&mut self, host: Box<Host>) {
        self.0.insert(host.id, host);
    }
}

impl Index<NodeId> for Hosts {
    type Output = Host;

    fn index(&self, id: NodeId) -> &Host {
        &self.0[&id]
    }
}

impl IndexMut<NodeId> for Hosts {
    fn index_mut(&mut self, id: NodeId) -> &mut Host {
        self.0.get_mut(&id).expect("the host is in this world")
    }
}
