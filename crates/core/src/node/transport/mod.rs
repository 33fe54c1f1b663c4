//! Transport: the sessions with the nodes in reach, letters to others, and the packs that go to both.

mod contacts;
mod forecasts;
mod invariants;
mod mail;
mod peers;
mod send_queue;

use std::collections::BTreeMap;

use self::contacts::Contacts;
use self::mail::Correspondent;
use self::peers::Peer;
pub use self::peers::kind_digest;
use self::send_queue::Shipping;
use crate::ids::NodeId;

#[derive(Default)]
pub struct Transport {
    peers: BTreeMap<NodeId, Peer>,
    correspondents: BTreeMap<NodeId, Correspondent>,
    /// The correspondents that can be written to now, and are not among the peers.
    passes: BTreeMap<NodeId, Peer>,
    contacts: Contacts,
    shipping: Shipping,
}

impl Transport {
    pub fn peers(&self) -> &BTreeMap<NodeId, Peer> {
        &self.peers
    }

    pub fn contacts(&self) -> &Contacts {
        &self.contacts
    }
}
