//! The choices that the rules leave open.
//!
//! A policy decides what is wise, never what is allowed. The node checks every choice against the
//! rules, so no policy can break a promise.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fleet::{Fleet, Forecast, Role};
use crate::ids::{NodeId, PackId, PlanId};
use crate::ledger::Ledger;
use crate::ledger::cards::Profile;
use crate::ledger::clocks::Clocks;
use crate::ledger::copies::PackCell;
use crate::pack::Label;
use crate::time::Millis;

pub trait Policy: Send {
    fn habits(&self) -> Habits;

    /// Who gets a newly minted lot, and for how long.
    fn place(&mut self, view: &View<'_>, lot: &Lot) -> (NodeId, Millis);

    /// Which of this node's lanes the next task comes from. At least one has ready work.
    fn pick(&mut self, view: &View<'_>) -> Option<Urgency>;

    /// How much ready work of each lane to hand to a peer, from the back of the lane.
    fn share(&mut self, view: &View<'_>, peer: NodeId, load: &Load) -> Vec<(Urgency, Millis)>;

    /// Whether to send a pack to a peer that may lack it.
    fn carry(
        &mut self,
        view: &View<'_>,
        peer: NodeId,
        load: &Load,
        cargo: &Cargo<'_>,
    ) -> Option<Carry>;

    /// Which lots with ended leases to claim.
    fn claim(&mut self, view: &View<'_>, orphans: &[Orphan]) -> Vec<Claim>;

    /// Packs that may be deleted go in the order of this value, lowest first.
    fn cache_value(&self, usage: &Usage) -> u64;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Habits {
    /// A token whose lead input turned up elsewhere is handed there, if that node has this role or
    /// a higher one.
    pub tokens_follow_data_to: Role,
    /// Every pack is offered to every peer, and a node runs whatever it has the inputs for.
    pub flood: bool,
    /// A pack of raw data is sealed at this size. A larger item has a pack to itself.
    pub raw_pack_bytes: u64,
}

/// What tasks in one lane have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Urgency {
    /// In mission time.
    pub due: Millis,
    pub priority: u8,
    /// Where the results must be by then.
    pub home: NodeId,
}

/// The tokens of one urgency that a node holds. Work is estimated slot time at speed 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lane {
    pub urgency: Urgency,
    pub ready: Millis,
    /// Work whose inputs are not all here.
    pub waiting: Millis,
}

/// How busy and how full a node is. Sizes are at full scale.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub slots: u32,
    pub running: u32,
    /// Earliest due first.
    pub lanes: Vec<Lane>,
    /// What it has a copy token for and has yet to pass to a higher role.
    pub undrained_bytes: u64,
    /// What it can still keep for others.
    pub room_bytes: u64,
    /// The same, if what it keeps are results.
    pub result_room_bytes: u64,
}

impl Load {
    /// Caps a peer's figures far above any true ones, so that no sum of them overflows.
    pub(crate) fn bounded(mut self) -> Self {
        const MOST_LANES: usize = 1 << 14;
        const MOST_WORK: Millis = 1 << 44;
        const MOST_BYTES: u64 = 1 << 60;
        self.lanes.truncate(MOST_LANES);
        for lane in &mut self.lanes {
            for time in [&mut lane.ready, &mut lane.waiting, &mut lane.urgency.due] {
                *time = MOST_WORK.min(*time);
            }
        }
        for bytes in [&mut self.undrained_bytes, &mut self.room_bytes, &mut self.result_room_bytes]
        {
            *bytes = MOST_BYTES.min(*bytes);
        }
        self
    }
}

/// What a node knows when it chooses.
pub struct View<'a> {
    pub me: NodeId,
    /// In mission time.
    pub now: Millis,
    pub fleet: &'a Fleet,
    pub forecast: &'a Arc<Forecast>,
    pub load: Load,
    pub(crate) ledger: &'a Ledger,
    pub(crate) clocks: &'a Clocks,
    pub(crate) local_now: Millis,
}

impl View<'_> {
    /// The age of the latest news of a node, by any carrier.
    pub fn silence(&self, node: NodeId) -> Millis {
        self.clocks.silence(node, self.local_now)
    }

    /// The same, or `None` for a node that was never heard of.
    pub fn last_heard(&self, node: NodeId) -> Option<Millis> {
        self.clocks.last_heard(node, self.local_now).map(|(_, age)| age)
    }

    /// How long ago the node was retired, if it was.
    pub fn retired_for(&self, node: NodeId) -> Option<Millis> {
        self.ledger.retired_at(node).map(|at| self.now.saturating_sub(at))
    }

    pub fn witnesses(&self, plan: PlanId) -> &[NodeId] {
        self.ledger.header(plan).map_or(&[], |header| &header.witnesses)
    }

    pub fn uptime(&self) -> Millis {
        self.local_now
    }

    pub fn profile(&self, node: NodeId) -> Option<&Profile> {
        self.ledger.profile(node).map(|latest| &latest.value)
    }

    pub fn role(&self, node: NodeId) -> Role {
        self.fleet.role(node)
    }
}

/// Tasks that are about to be minted under one lease.
#[derive(Clone, Copy, Debug)]
pub struct Lot {
    pub urgency: Urgency,
    pub work: Millis,
    /// Where their lead inputs are expected, if anything tells.
    pub site: Option<NodeId>,
    pub has_inputs: bool,
}

/// A pack that could be sent.
#[derive(Clone, Debug)]
pub struct Cargo<'a> {
    pub pack: PackId,
    pub label: &'a Label,
    pub items: usize,
    pub bytes: u64,
    /// How long it has been on this node.
    pub waited: Millis,
    pub cell: &'a PackCell,
    /// Two nodes keep it, and neither is silent.
    pub sound: bool,
    /// It is on its way to another peer.
    pub leaving: bool,
    /// The peer took it as cache within the last two hours of this session.
    pub lately_cached: bool,
    /// This node has steady links to most of the fleet, and every node that awaits the pack is
    /// linked, has no backlog and has not declined it.
    pub direct: bool,
    /// It holds results, and the peer is in another basin than the nodes that they concern.
    pub bystander: bool,
    /// Nodes that asked for something in it.
    pub wanted_by: &'a [NodeId],
    /// Many open tasks share something in it.
    pub popular: bool,
    /// Work that is promised to this peer needs it.
    pub promised: Option<Urgency>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Carry {
    /// Lower goes first.
    pub rank: u64,
    /// The peer is asked to take a copy token, and not just to cache it.
    pub custody: bool,
}

/// Tasks whose leases have ended with no saved result, and whose lead inputs are here.
#[derive(Clone, Copy, Debug)]
pub struct Orphan {
    pub plan: PlanId,
    /// The token's holder, or the node whose result has yet to be saved.
    pub holder: NodeId,
    pub urgency: Urgency,
    pub work: Millis,
    /// From the plan's submission to its deadline.
    pub span: Millis,
    /// How long ago the last lease ended.
    pub overdue: Millis,
    /// The lead inputs were made here, and the tokens never came: the holder cannot run them.
    pub misplaced: bool,
    /// Every input is here.
    pub complete: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// An index into the orphans.
    pub orphan: usize,
    /// How much of it, from the back.
    pub work: Millis,
    pub lease: Millis,
}

/// How a stored pack has been used. Times are on the local clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub bytes: u64,
    pub arrived: Millis,
    pub last_read: Millis,
    pub reads: u32,
}
