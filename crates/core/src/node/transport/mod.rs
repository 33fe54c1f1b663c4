//! Transport: the sessions with the nodes in reach, letters to others, and the packs that go to both.

mod contacts;
mod forecasts;
mod invariants;
mod mail;
mod peers;
mod pushing;
mod send_queue;

use std::collections::BTreeMap;

use self::contacts::Contacts;
use self::mail::Correspondent;
use self::peers::Peer;
pub use self::peers::kind_digest;
use self::send_queue::Shipping;
use crate::ids::NodeId;
use crate::node::context::Context;
use crate::policy::Load;
use crate::time::Millis;

#[derive(Default)]
pub struct Transport {
    peers: BTreeMap<NodeId, Peer>,
    correspondents: BTreeMap<NodeId, Correspondent>,
    /// The correspondents that can be written to now, and are not among the peers.
    passes: BTreeMap<NodeId, Peer>,
    contacts: Contacts,
    shipping: Shipping,
    rest: pushing::Rest,
    way_onward: WayOnward,
}

/// A neighbour has ample room if it offers guests one part in this many of this node's disk.
const AMPLE_SHARE: u64 = 20;

/// When a neighbour last told of ample room, on the local clock.
#[derive(Default)]
struct WayOnward(Option<Millis>);

impl WayOnward {
    fn hear(&mut self, cx: &Context, load: &Load) {
        if load.room_bytes >= cx.spec().storage_bytes / AMPLE_SHARE {
            self.0 = Some(cx.now);
        }
    }
}

impl Transport {
    pub fn peers(&self) -> &BTreeMap<NodeId, Peer> {
        &self.peers
    }

    /// Whether a pack that only passes is likely to leave again. In a team that is full and cut off, none is.
    pub fn has_way_onward(&self, cx: &Context) -> bool {
        self.way_onward.0.is_some_and(|at| cx.now - at < cx.fleet.silence / 2)
    }

    pub fn contacts(&self) -> &Contacts {
        &self.contacts
    }
}
