//! Small scenarios written in code, for tests that steer a [`Simulation`] by hand.

use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Refusal};
use corvid_core::plan::DEFAULT_PRIORITY;
use corvid_core::time::Millis;
use corvid_formats::Scenario;
use corvid_formats::scenario::RawItem;

use crate::{Error, Options, Simulation};

/// A fleet with the synthetic kind `work`, a `scrub` of 6 hours, and no contacts until [`Simulation::connect`].
///
/// ```
/// use corvid_core::time::MINUTE;
///
/// let mut world = corvid_sim::Script::new().rovers(2, "64 GB").start();
/// let [a, b] = world.ids(["rover-1", "rover-2"]);
/// world.put_now(a, "raw/frame", 4_000_000).unwrap();
/// world.connect(a, b, 2_000_000);
/// assert!(world.wait_for(MINUTE, |world| world.audit().was_saved("raw/frame")).unwrap());
/// ```
#[derive(Clone, Debug, Default)]
pub struct Script {
    nodes: String,
    blocks: String,
    files: Vec<(String, String)>,
    seed: u64,
    duration: Option<String>,
}

impl Script {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn seed(self, seed: u64) -> Self {
        Self { seed, ..self }
    }

    /// Sets the scenario's duration, which is otherwise ten days.
    pub fn lasting(self, span: &str) -> Self {
        Self { duration: Some(span.into()), ..self }
    }

    /// Sets the fleet's `silence`.
    pub fn silence(self, span: &str) -> Self {
        self.settings(&format!("silence = \"{span}\""))
    }

    /// Adds keys to the top of the fleet file.
    pub fn settings(mut self, keys: &str) -> Self {
        self.nodes.insert_str(0, &format!("{keys}\n"));
        self
    }

    /// Adds `rover-1` and so on, with one slot each.
    pub fn rovers(self, count: u32, storage: &str) -> Self {
        self.nodes("rover", count, &format!("storage = \"{storage}\"\nslots = 1"))
    }

    /// Adds `lander-1` and so on, with one slot each.
    pub fn landers(self, count: u32) -> Self {
        self.nodes("lander", count, "storage = \"8 TB\"\nslots = 1")
    }

    /// Adds nodes of a role, with the other keys of their `[[node]]` block.
    pub fn nodes(mut self, role: &str, count: u32, keys: &str) -> Self {
        self.nodes +=
            &format!("[[node]]\nname = \"{role}-{{1..{count}}}\"\nrole = \"{role}\"\n{keys}\n");
        self
    }

    /// Submits a plan of these `[[tasks]]` blocks at the start.
    pub fn submit(mut self, node: &str, tasks: &str) -> Self {
        let name = format!("plan-{}", self.files.len());
        self.blocks +=
            &format!("[[submit]]\nat = \"0s\"\nnode = \"{node}\"\nplan = \"{name}.toml\"\n");
        self.files.push((format!("{name}.toml"), format!("name = \"{name}\"\n{tasks}")));
        self
    }

    /// Adds a file that a block names, or `contacts.csv`, which is otherwise empty.
    pub fn file(mut self, name: &str, text: &str) -> Self {
        self.files.push((name.into(), text.into()));
        self
    }

    /// Adds any other blocks of a scenario.
    pub fn with(mut self, blocks: &str) -> Self {
        self.blocks += blocks;
        self.blocks.push('\n');
        self
    }

    /// Panics if the script is not a valid scenario.
    pub fn start(self) -> Simulation {
        self.start_with(Options::default())
    }

    pub fn start_with(self, options: Options) -> Simulation {
        self.start_exactly(Options { thorough: true, ..options })
    }

    /// Not thorough unless the options say so, for a test that times the nodes and not the checks.
    pub fn start_exactly(self, options: Options) -> Simulation {
        let scenario = format!(
            "fleet = \"fleet.toml\"\ncontacts = \"contacts.csv\"\nduration = \"{}\"\nseed = {}\n{}",
            self.duration.as_deref().unwrap_or("10d"),
            self.seed,
            self.blocks
        );
        let fleet = format!(
            "name = \"script\"\nmax_drift_ppm = 200\nscrub = \"6h\"\n{}[kind.work]\nsynthetic = true\n",
            self.nodes
        );
        let mut files = vec![("scenario.toml".to_owned(), scenario), ("fleet.toml".into(), fleet)];
        files.extend(self.files);
        files.push(("contacts.csv".into(), "start,end,a,b,rate\n".into()));
        let scenario = Scenario::from_files(&files).unwrap_or_else(|error| panic!("{error}"));
        Simulation::new(scenario, options).unwrap_or_else(|error| panic!("{error}"))
    }
}

impl Simulation {
    /// Panics on a name that the fleet lacks.
    pub fn ids<const N: usize>(&self, names: [&str; N]) -> [NodeId; N] {
        names.map(|name| self.scenario().fleet.find(name).unwrap_or_else(|| panic!("no {name}")))
    }

    pub fn put_now(&mut self, node: NodeId, name: &str, size: u64) -> Result<(), Refusal> {
        self.put(RawItem {
            at: self.now(),
            node,
            name: name.into(),
            size,
            priority: DEFAULT_PRIORITY,
        })
    }

    /// Throttles the node to no slots.
    pub fn stand_still(&mut self, node: NodeId, lasting: Millis) -> Result<(), Refusal> {
        self.command(node, Command::Throttle { node, slots: 0, after: 0, lasting }).map(drop)
    }

    pub fn connect_all(&mut self, nodes: &[NodeId], bps: u64) {
        for (a, b) in pairs(nodes) {
            self.connect(a, b, bps);
        }
    }

    pub fn cut_all(&mut self, nodes: &[NodeId]) {
        for (a, b) in pairs(nodes) {
            self.cut(a, b);
        }
    }

    pub fn run_for(&mut self, span: Millis) -> Result<(), Error> {
        self.run_until(self.now() + span)
    }

    /// Stops at the first event after which the condition holds. Returns false if none does in time.
    pub fn wait_for(
        &mut self,
        patience: Millis,
        holds: impl Fn(&Self) -> bool,
    ) -> Result<bool, Error> {
        let limit = self.now() + patience;
        while !holds(self) {
            if !self.step(limit)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

pub(crate) fn pairs(nodes: &[NodeId]) -> impl Iterator<Item = (NodeId, NodeId)> {
    (0..nodes.len()).flat_map(move |k| nodes[..k].iter().map(move |&a| (a, nodes[k])))
}
