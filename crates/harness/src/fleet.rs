//! A whole fleet of processes, and the links between them.

use std::fs;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use corvid_core::bias::Bias;
use corvid_core::fleet::{Contact, Fleet, Forecast};
use corvid_core::ids::NodeId;
use corvid_emulator::{Config, Emulator, UNTHROTTLED, always_up};
use corvid_kinds::synthetic::World;
use rayon::prelude::*;

use crate::clock::MissionClock;
use crate::error::{At, Error, Result};
use crate::node::LocalNode;
use crate::process::allow_many_files;
use crate::setup::{self, WORLD};

#[derive(Clone, Debug)]
pub enum Links {
    /// Every node dials every other on loopback, as it would on a real network.
    Direct,
    /// Through the emulator, with every pair linked until it is cut.
    AlwaysUp,
    /// Through the emulator, which replays these contacts.
    Trace(Vec<Contact>),
}

#[derive(Clone, Debug)]
pub struct Options {
    /// The `corvid` binary. In a test of that package it is `env!("CARGO_BIN_EXE_corvid")`.
    pub program: PathBuf,
    pub links: Links,
    pub forecast: Arc<Forecast>,
    pub policy: Option<String>,
    /// Mission seconds in a real second.
    pub time_scale: f64,
    /// Each stored byte of a dataset stands for this many.
    pub data_scale: u64,
    /// For lost packets and the noise on runtimes.
    pub seed: u64,
    pub runtime_noise: f64,
    pub bias: Bias,
    /// The folder of the authority that issues the nodes' keys, if it is not to be a new one.
    pub authority: Option<PathBuf>,
}

impl Options {
    /// Real time and full size, with links that are always up.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            links: Links::AlwaysUp,
            forecast: Arc::default(),
            policy: None,
            time_scale: 1.0,
            data_scale: 1,
            seed: 1,
            runtime_noise: 0.0,
            bias: Bias::default(),
            authority: None,
        }
    }
}

/// Dropping it kills every node, and leaves their files.
///
/// Methods that take a node's name panic if the fleet has no such node.
pub struct LocalFleet {
    fleet: Fleet,
    nodes: Vec<LocalNode>,
    emulator: Option<Emulator>,
    clock: MissionClock,
    world: PathBuf,
}

impl LocalFleet {
    /// Starts the fleet that this text of a `fleet.toml` describes, with its files in `dir`, and
    /// waits until every node answers.
    pub async fn start(dir: &Path, fleet_toml: &str, options: Options) -> Result<Self> {
        let fleet_path = dir.join("fleet.toml");
        fs::create_dir_all(dir).and_then(|()| fs::write(&fleet_path, fleet_toml)).at(dir)?;
        let fleet = Self::launch(dir, &fleet_path, options)?;
        for node in fleet.nodes() {
            node.client().await?;
        }
        Ok(fleet)
    }

    /// Starts the processes, and returns shortly before mission time 0, for which they all wait.
    pub fn launch(dir: &Path, fleet_path: &Path, options: Options) -> Result<Self> {
        let fleet = Self::lay_out(dir, fleet_path, options)?;
        fleet.spawn_all().map(|()| fleet)
    }

    pub(crate) fn spawn_all(&self) -> Result<()> {
        self.nodes.par_iter().try_for_each(LocalNode::spawn)
    }

    /// Makes the nodes' folders and links, and leaves every node down.
    pub fn lay_out(dir: &Path, fleet_path: &Path, options: Options) -> Result<Self> {
        let dir = path::absolute(dir).at(dir)?;
        let fleet = corvid_formats::read_fleet(fleet_path)?;
        allow_many_files();

        let world = dir.join(WORLD);
        let Options { seed, runtime_noise, bias, time_scale, data_scale, .. } = options;
        World { seed, runtime_noise, bias, ..World::default() }.write(&world).at(&world)?;

        let contacts = match &options.links {
            Links::Direct => None,
            Links::AlwaysUp => Some(always_up(fleet.nodes.len(), UNTHROTTLED)),
            Links::Trace(contacts) => Some(contacts.clone()),
        };
        let config =
            |contacts| Config { time_scale, data_scale, seed, ..Config::of(&fleet, contacts) };
        let emulator =
            contacts.map(config).map(Emulator::start).transpose().map_err(Error::Links)?;

        let radio = emulator.as_ref().map(Emulator::address);
        let (clock, dirs) = setup::lay_out(&dir, &fleet, fleet_path, radio, &options)?;
        let node = |(id, dir)| LocalNode::new(id, dir, &options.program, &world);
        let nodes = fleet.ids().zip(dirs).map(node).collect::<Result<Vec<_>>>()?;
        Ok(Self::of(fleet, nodes, emulator, clock, world))
    }

    /// `nodes` are in the fleet's order, and may be only those that are on this machine.
    pub(crate) fn of(
        fleet: Fleet,
        nodes: Vec<LocalNode>,
        emulator: Option<Emulator>,
        clock: MissionClock,
        world: PathBuf,
    ) -> Self {
        if let Some(emulator) = &emulator {
            emulator.begin(clock.origin);
        }
        Self { fleet, nodes, emulator, clock, world }
    }

    /// `None` if the node is on another machine.
    pub(crate) fn find(&self, node: NodeId) -> Option<&LocalNode> {
        Some(&self.nodes[self.nodes.binary_search_by_key(&node, LocalNode::id).ok()?])
    }

    pub fn fleet(&self) -> &Fleet {
        &self.fleet
    }

    pub fn clock(&self) -> MissionClock {
        self.clock
    }

    /// Indexed by `NodeId`.
    pub fn nodes(&self) -> &[LocalNode] {
        &self.nodes
    }

    pub fn node(&self, name: &str) -> &LocalNode {
        let node = self.fleet.find(name).and_then(|id| self.find(id));
        node.unwrap_or_else(|| panic!("the fleet has no node {name}"))
    }

    /// The folder of the synthetic tasks' [`World`] and their record of runs.
    pub fn world(&self) -> &Path {
        &self.world
    }

    /// Panics with [`Links::Direct`], as do the methods that cut and heal.
    pub fn emulator(&self) -> &Emulator {
        self.emulator.as_ref().expect("directly linked nodes have no emulator")
    }

    /// Takes a link down silently, until it is healed.
    pub fn cut(&self, a: &str, b: &str) {
        self.emulator().cut(self.node(a).id(), self.node(b).id());
    }

    pub fn heal(&self, a: &str, b: &str) {
        self.emulator().heal(self.node(a).id(), self.node(b).id());
    }

    /// Takes all of a node's links down silently, until it rejoins.
    pub fn isolate(&self, name: &str) {
        self.emulator().isolate(self.node(name).id());
    }

    pub fn rejoin(&self, name: &str) {
        self.emulator().rejoin(self.node(name).id());
    }

    /// Kills all nodes at the same moment, and returns when they are gone.
    pub fn kill_all(&self) {
        self.nodes.iter().for_each(LocalNode::doom);
        self.nodes.iter().for_each(LocalNode::kill);
    }
}

impl Drop for LocalFleet {
    fn drop(&mut self) {
        self.kill_all();
    }
}
