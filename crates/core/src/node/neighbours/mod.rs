//! What this node knows of the nodes that it meets or writes to, and what is in line for each.

mod contacts;
mod correspondents;
mod invariants;
mod link_stats;
mod open_ways;
mod ration;
mod room;
mod scans;
mod send_queue;
mod shipments;
mod watch;
mod window;

use std::collections::BTreeMap;

use self::contacts::Contacts;
pub use self::correspondents::{Correspondent, DEPARTURE_SLACK};
pub use self::ration::{ROUND, SHARE};
use self::scans::Scans;
pub use self::send_queue::SendQueue;
pub use self::shipments::{ENTRY_BYTES, MOST_SHIPMENTS, Past, Progress, Shipment};
use super::context::Context;
use crate::fleet::Role;
use crate::ids::{NodeId, StartId, TaskId};
use crate::ledger::clocks::Beacon;
use crate::policy::Load;
use crate::time::{Millis, SECOND};

/// A neighbour has ample room if it offers guests one part in this many of this node's disk.
const AMPLE_SHARE: u64 = 20;
/// A clock is told again once its news proves this much older than was told, as after a time off.
const CLOCK_LAG_S: i64 = 3_600;
/// A transfer is left to one peer for this many times as long as another would need for it, and a
/// second more. So a frozen or slow peer delays nothing by more than a small factor.
const PATIENCE: u64 = 4;
/// A node passes packs on while less than one part in this many of its disk is on offer. A peer takes
/// them down to half of that, so that they can cross one that passes them on in turn.
pub const CRAMPED_SHARE: u64 = 8;

#[derive(Default)]
pub struct Neighbours {
    pub peers: BTreeMap<NodeId, Peer>,
    pub correspondents: BTreeMap<NodeId, Correspondent>,
    /// The correspondents that can be written to now, and are not among the peers.
    pub passes: BTreeMap<NodeId, Peer>,
    pub contacts: Contacts,
    pub scans: Scans,
    pub way_onward: WayOnward,
    /// This node was the home of an open plan at its last chores, or has adopted such a plan since.
    pub is_home: bool,
}

/// When each neighbour last told of ample room, on the local clock.
#[derive(Default)]
pub struct WayOnward(BTreeMap<NodeId, Millis>);

impl WayOnward {
    pub fn hear(&mut self, cx: &Context, from: NodeId, room_bytes: u64) {
        if room_bytes >= cx.spec().storage_bytes / AMPLE_SHARE {
            self.0.insert(from, cx.now);
        }
    }
}

impl Neighbours {
    /// The neighbours that are likely to take a pack that only passes. A team that is full and cut off has none.
    pub fn ways_onward(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let told = self.way_onward.0.iter();
        told.filter(|&(_, at)| cx.now - at < cx.fleet.silence / 2).map(|(&node, _)| node)
    }

    /// How long these bytes are left to another peer before `peer` is turned to.
    pub fn patience(&self, peer: NodeId, bytes: u64) -> Millis {
        let Some(Peer { send_queue, .. }) = self.peers.get(&peer) else { return Millis::MAX };
        let window = &send_queue.window;
        // A pack can overtake a long queue, but should not be sent to one on that account.
        let bytes = bytes.saturating_add(window.queued_bytes().min(bytes.saturating_mul(2)));
        let sending = bytes.saturating_mul(SECOND) / window.bytes_per_s();
        let receipt =
            window.quickest_receipt().unwrap_or(0).min(self.contacts.links.receipt_time());
        sending.saturating_add(receipt).saturating_mul(PATIENCE).saturating_add(SECOND)
    }

    /// The room of a peer, if it is a lander or archive like this node, and nearly full.
    pub fn cramped_room(&self, cx: &Context, peer: NodeId) -> Option<u64> {
        let role = cx.spec().role;
        if role == Role::Rover || cx.fleet.role(peer) != role || cx.fleet.is_relay(peer) {
            return None;
        }
        let room = self.receiver(peer)?.load.as_ref()?.room_bytes;
        (room < cx.fleet.node(peer).storage_bytes / CRAMPED_SHARE).then_some(room)
    }
}

#[derive(Debug, Default)]
pub struct Peer {
    /// When the link came up, on the local clock.
    pub since: Millis,
    pub kinds: Vec<u64>,
    /// No pack is offered before it arrives: once the ledgers are level, or at once from afar.
    pub load: Option<Load>,
    /// Its long runs, as of that load.
    pub running: Vec<TaskId>,
    pub level: bool,
    pub send_queue: SendQueue,

    /// The work that it has handed to this node in this session.
    pub taken: Millis,
    /// For each clock, the most that either side told the other.
    pub clocks: BTreeMap<StartId, Told>,
}

#[derive(Clone, Copy, Debug)]
pub struct Told {
    pub generation: u32,
    pub reading_s: u32,
    /// How far the bound was ahead of the local clock.
    pub lead_s: i64,
}

impl Told {
    pub fn of(beacon @ &Beacon { generation, reading_s, .. }: &Beacon, now: Millis) -> Self {
        let lead_s = beacon.likely_s() as i64 - (now / SECOND) as i64;
        Self { generation, reading_s, lead_s }
    }

    pub fn is_outdated_by(&self, new: Self, step_s: u32) -> bool {
        new.generation > self.generation
            || new.reading_s > self.reading_s.saturating_add(step_s)
            || new.lead_s > self.lead_s + CLOCK_LAG_S
    }
}
