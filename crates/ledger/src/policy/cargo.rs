//! Packs, as a policy sees them.

use super::Link;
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
    /// It is short of a copy, or drains from a full node, so it may take room that is kept for results.
    pub repair: bool,
    /// It is short of a copy, and only crosses this node.
    pub passing: bool,
    /// The room of its other keeper, if that is a lander or archive like this node, in reach and nearly full.
    pub cramped_room: Option<u64>,
    /// It is on its way to another peer, or is unsaved and about to go to its destination.
    pub leaving: bool,
    /// The neighbour that it was on its way to when a contact ended, and that may have a part of it.
    pub begun_by: Option<NodeId>,
    /// The peer took it as cache within the last two hours of this session.
    pub lately_cached: bool,
    /// This node has steady links to most of the fleet, and every node that awaits the pack is
    /// linked, has no backlog and has not declined it.
    pub direct: bool,
    /// It rests on two landers or archives, and the peer is the one to cache a third copy.
    pub third: bool,
    /// It holds results, and the peer is in another basin than the nodes that they concern.
    pub bystander: bool,
    /// Nodes that asked for something in it.
    pub wanted_by: &'a [NodeId],
    /// The highest priority that a planner gave any of those requests.
    pub asked_at: Option<u8>,
    /// Many open tasks share something in it.
    pub popular: bool,
    /// Work that is earmarked for this peer needs it.
    pub earmarked: Option<Stake>,
    /// The results in it.
    pub results: &'a [Stake],
    /// If it is popular or asked for, the tasks that have yet to read it.
    pub readers: &'a [Stake],
    /// Other nodes that are believed to have it, or to be about to.
    pub holders: &'a [NodeId],
    pub link: Link,
}

/// Tasks of one urgency that a pack serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stake {
    /// Where they run.
    pub node: NodeId,
    /// In mission time.
    pub due: Millis,
    pub priority: u8,
    pub tasks: u32,
    /// The slot time that they still need at speed 1, where that is known.
    pub work: Millis,
}

/// Where a new item is put.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packing {
    /// Results share a pack if this and their destinations are equal. Raw data goes by priority.
    pub grade: u64,
    /// The pack is closed at this size. A larger item has a pack to itself.
    pub limit: u64,
    /// While a peer is in reach, the pack waits for more items for no longer than this.
    pub patience: Option<Millis>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Carry {
    /// Lower goes first.
    pub rank: u64,
    /// The peer is asked to take a copy token, and not just to cache it.
    pub custody: bool,
}

impl Carry {
    /// A rank with this bit is for idle links and free room. The pack displaces nothing on the peer.
    pub const IDLE: u64 = 1 << 62;

    pub fn is_idle(rank: u64) -> bool {
        rank & Self::IDLE != 0
    }
}

/// How a stored pack has been used. Times are on the local clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub bytes: u64,
    pub arrived: Millis,
    pub last_read: Millis,
    pub reads: u32,
}
