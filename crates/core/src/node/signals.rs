//! What one component tells the others.
//!
//! A component never calls one that could call it back. It raises a [`Signal`] and finishes what it
//! was doing, and `Node::deliver` then passes the signals on in the order in which they were raised.

use std::ops::Range;

use smallvec::SmallVec;

use super::shelf::Place;
use crate::ids::{NameKey, NodeId, PackId, PlanId, TaskId};
use crate::pack::SharedManifest;
use crate::time::Millis;

#[derive(Debug)]
pub enum Signal {
    // From storage.
    /// A whole pack has come, from a peer or from the disk.
    PackShelved(PackId),
    /// The pack came from that peer.
    PackFetched(NodeId, PackId),
    /// A pack that this node made takes no more items.
    PackClosed(SharedManifest),
    /// Some peer may now need the pack.
    PackChanged(PackId),
    PackLeft(SharedManifest),
    ItemArrived(NameKey, Place),
    /// There was no room for a name that this node wants.
    TurnedAway(NameKey, TooLarge),
    /// A pack that this node had a use for has made way for another that it asked for.
    Displaced(SharedManifest),

    // From the plans.
    PlanAdopted(PlanId),
    /// A name that a plan has just been found to make has copies here.
    OutputFound(NameKey),
    /// Everything about these tasks is to be looked at again, as when their cells change.
    TasksChanged(PlanId, Range<u32>),
    /// The inputs or the urgency of these tasks have changed.
    DutiesStale(PlanId, Range<u32>),
    /// An input of these tasks has gone, or will never exist.
    InputsLost(PlanId, Range<u32>),
    HomesJoined(PlanId, Nodes),
    /// A task is skipped, or ran, without an input that may yet turn out to exist.
    DidWithoutInput,
    /// The cells of these tasks have changed, and may show that the name of a skipped task exists.
    Unskipped(PlanId, Range<u32>),

    // From acceptance.
    /// The pack holds a result of a plan that is not here yet.
    EarlyResult(PlanId, PackId),
    /// More is known of which copy the name stands for.
    NameJudged(Box<str>),
    /// The name is to be asked for, for this long.
    Wanted(NameKey, Millis),

    // From work.
    /// A dataset that this node may need is not here. The plans raise this too.
    DatasetLacking,
    /// The task may not read any copy of this input that is here.
    HeldBack(TaskId, String),
    /// Work has been earmarked for that peer.
    Earmarked(NodeId),
    SlotsChanged,

    // From transport.
    /// The node has become well connected, or is no longer.
    ConnectionChanged,
}

pub type Nodes = SmallVec<[NodeId; 4]>;

/// A pack that was turned away.
#[derive(Clone, Copy, Debug)]
pub struct TooLarge {
    pub pack: PackId,
    /// At full scale.
    pub bytes: u64,
    pub offered_by: NodeId,
}
