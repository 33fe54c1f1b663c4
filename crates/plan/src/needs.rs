//! What a task needs of the node that runs it.

mod unsure;

use serde::{Deserialize, Serialize};

pub use self::unsure::UnsureNodes;
use crate::fleet::{Fleet, NodeSpec};
use crate::ids::NodeId;
use crate::plan::{Block, BlockKey, BlockKeys};
use crate::time::{MINUTE, Millis};

/// The needs that a kind, or a block of tasks, states.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    pub cores: Option<u32>,
    pub memory_bytes: Option<u64>,
    /// The only nodes that may run it, sorted.
    pub nodes: Option<Vec<NodeId>>,
}

impl Needs {
    /// As a block stores them.
    pub fn into_keys(self) -> BlockKeys {
        let (cores, memory) =
            (self.cores.map(BlockKey::Cores), self.memory_bytes.map(BlockKey::Memory));
        [cores, memory, self.nodes.map(BlockKey::Nodes)].into_iter().flatten().collect()
    }
}

/// What one run takes of its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// A core is one of the node's slots.
    pub cores: u32,
    /// Set aside for the run, which is held to it. `None` if neither it nor the node states any.
    pub memory_bytes: Option<u64>,
    /// By its place among the node's.
    pub device: Option<u8>,
}

impl Default for Share {
    fn default() -> Self {
        Self { cores: 1, memory_bytes: None, device: None }
    }
}

impl Share {
    /// How many of the node's slots it keeps from tasks like it, by its cores, memory or device.
    pub fn width(self, node: &NodeSpec) -> u16 {
        let memory = self.memory_bytes.zip(node.memory_bytes);
        let by_memory = memory.map_or(0, |(needed, has)| needed.div_ceil(a_slot(has, node)));
        let by_device = self.most_on_device(node).map_or(0, |most| node.slots.div_ceil(most));
        by_memory.max(self.cores.max(by_device).into()).min(node.slots.max(1).into()) as u16
    }

    /// How many runs may have its device at once.
    pub fn most_on_device(self, node: &NodeSpec) -> Option<u32> {
        self.device.map(|at| node.devices[usize::from(at)].tasks)
    }
}

fn a_slot(memory_bytes: u64, node: &NodeSpec) -> u64 {
    (memory_bytes / u64::from(node.slots.max(1))).max(1)
}

/// The needs of a block together with those of its kind. The block's figures replace the kind's, and
/// its nodes narrow the kind's.
#[derive(Clone, Copy, Debug)]
pub struct Demand<'a> {
    fleet: &'a Fleet,
    share: Share,
    /// The operator's limit, which no plan can raise.
    most_memory_bytes: Option<u64>,
    nodes: [Option<&'a [NodeId]>; 2],
    device: Option<&'a str>,
    /// The planner's runtime, if it must pass in one go and some node may sleep or tire before.
    unbroken: Option<Millis>,
}

impl Block {
    pub fn demand<'a>(&'a self, fleet: &'a Fleet) -> Demand<'a> {
        let kind = self.kind_in(fleet);
        Demand::new(fleet, kind, &self.keys).lasting(kind, self.runtime)
    }
}

impl<'a> Demand<'a> {
    pub fn new(fleet: &'a Fleet, kind: &str, keys: &'a BlockKeys) -> Self {
        let mut demand = Self {
            fleet,
            share: Share::default(),
            most_memory_bytes: None,
            nodes: [None; 2],
            device: None,
            unbroken: None,
        };
        if let Some(kind) = fleet.kinds.get(kind) {
            let memory_bytes = kind.needs.memory_bytes.or(kind.limits.memory_bytes);
            demand.share =
                Share { cores: kind.needs.cores.unwrap_or(1), memory_bytes, device: None };
            demand.device = kind.device.as_deref();
            demand.most_memory_bytes = kind.limits.memory_bytes;
            demand.nodes[0] = kind.needs.nodes.as_deref();
        }
        for key in keys {
            match key {
                BlockKey::Cores(cores) => demand.share.cores = (*cores).max(1),
                BlockKey::Memory(bytes) => demand.share.memory_bytes = Some(*bytes),
                BlockKey::Nodes(nodes) => demand.nodes[1] = Some(nodes),
                _ => {}
            }
        }
        demand
    }

    /// Goes by the planner's estimate and not by what was learned, so that all nodes agree on the hosts.
    pub fn lasting(self, kind: &str, runtime: Millis) -> Self {
        let is_free = self.fleet.power.is_ample_for(runtime.saturating_mul(self.cores().into()))
            || self.fleet.kinds.get(kind).is_some_and(|kind| kind.keeps_checkpoints());
        Self { unbroken: (!is_free).then_some(runtime), ..self }
    }

    /// The longest runtime at speed 1 that the node can give such a task in one go.
    fn reach(&self, node: NodeId) -> Millis {
        let longest = self.fleet.power.of(node).longest_run(self.cores());
        longest.map_or(Millis::MAX, |it| (it as f64 * self.fleet.node(node).speed) as Millis)
    }

    pub fn cores(&self) -> u32 {
        self.share.cores
    }

    pub fn device(&self) -> Option<&'a str> {
        self.device
    }

    /// Whether the node could run such a task if it ran nothing else.
    pub fn fits(&self, node: NodeId) -> bool {
        self.fleet.nodes.get(node.index()).is_some_and(|spec| {
            let memory = self.share.memory_bytes.zip(spec.memory_bytes);
            self.share.cores <= spec.slots
                && memory.is_none_or(|(needed, has)| needed <= has)
                && self.allows(node)
                && self.has_device(spec)
                && self.unbroken.is_none_or(|runtime| runtime <= self.reach(node))
        })
    }

    /// Whether its token must stay away from the node. That of a task which any slot can run may go
    /// to a node without slots, since every neighbour can take it from there.
    pub fn rules_out(&self, node: NodeId) -> bool {
        !self.is_plain() && !self.fits(node) && self.is_choosy()
    }

    /// Whether some node that has slots cannot run it.
    pub fn is_choosy(&self) -> bool {
        let is_unfit = |node| self.fleet.node(node).slots > 0 && !self.fits(node);
        !self.is_plain() && self.fleet.ids().any(is_unfit)
    }

    fn is_plain(&self) -> bool {
        self.share == Share::default()
            && self.nodes == [None; 2]
            && self.unbroken.is_none()
            && self.device.is_none()
    }

    fn device_of(&self, node: &NodeSpec) -> Option<u8> {
        let name = self.device?;
        node.devices.iter().position(|it| it.name == name).map(|at| at as u8)
    }

    fn has_device(&self, node: &NodeSpec) -> bool {
        self.device.is_none() || self.device_of(node).is_some()
    }

    fn allows(&self, node: NodeId) -> bool {
        self.nodes.iter().flatten().all(|nodes| nodes.binary_search(&node).is_ok())
    }

    /// The nodes that its block names. A plan can be ahead of the fleet file.
    pub fn named(&self) -> impl Iterator<Item = NodeId> + use<'a> {
        self.nodes[1].into_iter().flatten().copied()
    }

    /// The nodes that it [`fits`](Self::fits).
    pub fn hosts(self) -> impl Iterator<Item = NodeId> + use<'a> {
        self.fleet.ids().filter(move |&node| self.fits(node))
    }

    /// A task that states no memory gets its slots' part of the node's, so that any such tasks fit.
    pub fn share_of(&self, node: NodeId) -> Share {
        let spec = self.fleet.node(node);
        let cores = self.share.cores.into();
        let even = spec.memory_bytes.map(|bytes| a_slot(bytes, spec).saturating_mul(cores));
        let most = self.most_memory_bytes.unwrap_or(u64::MAX);
        let memory_bytes = self.share.memory_bytes.or(even).map(|bytes| bytes.min(most));
        Share { memory_bytes, device: self.device_of(spec), ..self.share }
    }

    /// Refuses tasks that could never run, with the key at fault. `verify` takes two nodes.
    pub fn check(&self, verify: bool) -> Result<(), (&'static str, String)> {
        let Share { cores, memory_bytes, .. } = self.share;
        if let Some((bytes, most)) = memory_bytes.zip(self.most_memory_bytes).filter(|m| m.0 > m.1)
        {
            return Err(("memory", format!("{bytes} bytes is over the kind's limit of {most}")));
        }
        let wanted = if verify { 2 } else { 1 };
        // A fleet with too few slots for any task at all may be waiting for more nodes.
        if self.is_plain() || self.hosts().nth(wanted - 1).is_some() {
            return Ok(());
        }
        if self.hosts().next().is_some() {
            return Err(("verify", "it takes two nodes, but only one can run these tasks".into()));
        }
        let but_for_sleep = Self { unbroken: None, ..*self }.hosts();
        if let Some(reach) = but_for_sleep.map(|node| self.reach(node)).max() {
            let cause = format!(
                "no node can finish these tasks: `awake` and `slot_hours` allow a runtime of {}m at \
                 most; split them, or have their kind keep a {{checkpoint}}",
                reach / MINUTE
            );
            return Err(("runtime", cause));
        }
        let allowed =
            || self.fleet.ids().filter(|&id| self.allows(id)).map(|id| self.fleet.node(id));
        let allowed = || allowed().filter(|spec| self.has_device(spec));
        if let Some(name) = self.device.filter(|_| allowed().all(|spec| spec.slots == 0)) {
            let cause = format!(
                "no node can run these tasks: none that they allow has both a slot and the device {name:?}"
            );
            return Err((if self.nodes[1].is_some() { "nodes" } else { "device" }, cause));
        }
        let widest = allowed().map(|spec| spec.slots).max().unwrap_or(0);
        let largest =
            allowed().filter(|spec| spec.slots >= cores).filter_map(|s| s.memory_bytes).max();
        let (key, cause) = match (widest, memory_bytes.zip(largest)) {
            (0, _) => ("nodes", "none that both they and their kind allow has a slot".into()),
            (_, None) => {
                ("cores", format!("they need {cores} cores, and the widest has {widest} slots"))
            }
            (_, Some((bytes, most))) => {
                ("memory", format!("they need {bytes} bytes of memory, and the largest has {most}"))
            }
        };
        Err((key, format!("no node can run these tasks: {cause}")))
    }
}
