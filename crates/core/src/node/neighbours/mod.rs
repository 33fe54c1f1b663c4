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
mod survival;
mod watch;
mod way_onward;
mod window;

use std::collections::BTreeMap;

use self::contacts::Contacts;
pub use self::correspondents::{Correspondent, DEPARTURE_SLACK};
pub use self::ration::{ROUND, SHARE};
use self::scans::Scans;
pub use self::send_queue::SendQueue;
pub use self::shipments::{ENTRY_BYTES, MOST_SHIPMENTS, Past, Progress, Shipment};
use self::way_onward::WayOnward;
use super::context::Context;
use crate::fleet::Role;
use crate::ids::{NodeId, StartId, TaskId};
use crate::ledger::clocks::Beacon;
use crate::policy::{Figure, Load};
use crate::time::{Millis, SECOND};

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

impl Neighbours {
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

    /// The room of a peer, if it is a lander or archive like this node and nearly full, or an archive that
    /// needs its room for what it has asked for.
    pub fn cramped_room(&self, cx: &Context, peer: NodeId) -> Option<u64> {
        let role = cx.spec().role;
        if role == Role::Rover || cx.fleet.role(peer) < role || cx.fleet.is_relay(peer) {
            return None;
        }
        let load = self.receiver(peer)?.load.as_ref()?;
        let is_cramped = match cx.fleet.role(peer) == role {
            true => load.room_bytes < cx.fleet.node(peer).storage_bytes / CRAMPED_SHARE,
            false => load.figures.get(Figure::CrowdedOut).is_some(),
        };
        is_cramped.then_some(load.room_bytes)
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
