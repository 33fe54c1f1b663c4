//! The sizes at which a node cuts its work and its messages into parts.

use crate::fleet::{Fleet, Role};
use crate::time::{Millis, SOL};

/// No promise rests on these. A real node always has [`SizeLimits::REAL`], and the swarm shrinks
/// them, so that a small fleet reaches the code that is there for a large one.
///
/// Each is at least 1, and all nodes of a fleet have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SizeLimits {
    /// A fleet of up to this many nodes counts as one basin.
    pub basin_nodes: usize,
    /// A cut loses the message that it interrupts, but a longer message spreads its cells over more
    /// runs. A parcel of this many bytes takes 5 s at 250 kbit/s.
    pub parcel_bytes: usize,
    /// A list of shards is cut into messages of this many, or about 160 kB.
    pub message_keys: usize,
    /// Up to a second's worth of definitions goes with the tokens, so that a short contact leaves
    /// no node with tokens of a plan that it cannot read.
    pub unasked_bytes: usize,
    /// With more items than this in memory, as when a repair pours in, packs are stowed in haste.
    /// Here and in the next two, an item with a long label or lineage counts as several.
    pub crowd_items: usize,
    /// No more packs are woken for repair while those awake hold this many items: about 13 MB.
    pub awake_items: usize,
    /// Stowing and waking are cut into turns of this many items, so that no step or commit is long.
    pub turn_items: usize,
    /// A turn reads this many names from the index of stowed packs.
    pub turn_names: usize,
    /// So many packs of a backlog are woken, or considered for a peer, at a time.
    pub backlog_packs: usize,
    /// The most packs in one offer, which then takes a second or two at 250 kbit/s.
    pub offer_packs: usize,
    /// About so many held tasks are reviewed in one step, which takes a tenth of a second at most.
    pub step_tasks: u32,
    /// A node asks for this many names at once, besides its pins: 6 kB to gossip. Each brings a whole pack.
    pub wants: usize,
    /// One round earmarks this many tasks of each sort for one peer.
    pub round_tasks: usize,
    /// The memory for the open plans that each take over a 96th of it. It leaves a node of 1 GB room
    /// to open one more. The swarm does not shrink it, since plans past it are refused.
    pub plan_bytes: usize,
    /// Finished work leaves memory once its plan is this old.
    pub filed_after: Millis,
    /// Repeats are made this far ahead, which outlasts a storm, or as far as a longer `silence`.
    pub repeats_ahead: Millis,
}

impl SizeLimits {
    pub const REAL: Self = Self {
        basin_nodes: 128,
        parcel_bytes: 160_000,
        message_keys: 8_000,
        unasked_bytes: 32_000,
        crowd_items: 50_000,
        awake_items: 20_000,
        turn_items: 2_000,
        turn_names: 5_000,
        backlog_packs: 256,
        offer_packs: 2_048,
        step_tasks: 50_000,
        wants: 512,
        round_tasks: 4096,
        plan_bytes: 384 << 20,
        filed_after: 2 * SOL,
        repeats_ahead: 7 * SOL,
    };

    /// Whether the fleet counts as several basins. That needs landers in each.
    pub fn has_basins(&self, fleet: &Fleet) -> bool {
        let stations = fleet.nodes.iter().filter(|node| node.role != Role::Rover).count();
        let nodes = fleet.nodes.len();
        nodes > self.basin_nodes && stations * self.basin_nodes / 2 >= nodes
    }
}

impl Default for SizeLimits {
    fn default() -> Self {
        Self::REAL
    }
}
