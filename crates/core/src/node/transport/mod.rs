//! Transport: the sessions with the nodes in reach, and the packs that are sent to them.

mod contacts;
mod courier;
mod forecasts;
mod invariants;
mod peers;

use std::collections::BTreeMap;

use self::contacts::Contacts;
use self::courier::Shipping;
use self::peers::Peer;
pub use self::peers::{kind_digest, sender};
use crate::ids::NodeId;

#[derive(Default)]
pub struct Transport {
    peers: BTreeMap<NodeId, Peer>,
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
