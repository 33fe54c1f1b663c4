//! Packs, as a policy sees them.

use super::Urgency;
use crate::ids::{NodeId, PackId};
use crate::ledger::copies::PackCell;
use crate::pack::Label;
use crate::time::Millis;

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

/// How a stored pack has been used. Times are on the local clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub bytes: u64,
    pub arrived: Millis,
    pub last_read: Millis,
    pub reads: u32,
}
