//! How long bytes take on a link.
//!
//! Bytes pass through three pipes: the sender's radio, one direction of the link, and the
//! receiver's radio. They are booked on all three, and arrive when the slowest is done. Payload is
//! booked a second at a time, so the links on one radio share it. Metadata waits only for other
//! metadata, and pushes payload back.

use corvid_core::fleet::{Contact, Fleet};
use corvid_core::ids::NodeId;

use crate::agenda::{Micros, micros};

/// A link's two ends, the lower first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkId(pub [NodeId; 2]);

impl LinkId {
    pub fn between(a: NodeId, b: NodeId) -> Self {
        Self([a.min(b), a.max(b)])
    }

    /// The end whose host keeps the link's state, agenda and counts.
    pub fn owner(self) -> NodeId {
        self.0[0]
    }

    pub fn direction(self, sender: NodeId) -> Direction {
        Direction { link: self, side: usize::from(self.0[1] == sender) }
    }
}

/// One direction of a link.
#[derive(Clone, Copy, Debug)]
pub struct Direction {
    pub link: LinkId,
    /// The sender's place in the link's id.
    pub side: usize,
}

impl Direction {
    /// The sender and the receiver.
    pub fn ends(self) -> (NodeId, NodeId) {
        (self.link.0[self.side], self.link.0[1 - self.side])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    Metadata,
    Payload,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Pipe {
    metadata_until: Micros,
    payload_until: Micros,
}

impl Pipe {
    /// Returns when the bytes are through.
    pub fn book(&mut self, now: Micros, traffic: Traffic, bytes: u64, bps: u64) -> Micros {
        let time = (bytes as f64 * 8e6 / bps as f64).ceil() as Micros;
        self.payload_until = self.payload_until.max(now).saturating_add(time);
        if traffic == Traffic::Payload {
            return self.payload_until;
        }
        self.metadata_until = self.metadata_until.max(now).saturating_add(time);
        self.metadata_until
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Radio {
    pub bps: u64,
    pub out: Pipe,
    pub into: Pipe,
}

impl Radio {
    pub fn new(bps: u64) -> Self {
        Self { bps, out: Pipe::default(), into: Pipe::default() }
    }
}

/// What a link can do while it is up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Quality {
    /// For each sender, after loss and under both radios' caps.
    pub bps: [u64; 2],
    pub delay: Micros,
    pub loss: f64,
}

impl Quality {
    pub fn of(contact: &Contact, fleet: &Fleet) -> Self {
        let LinkId(ends) = LinkId::between(contact.a, contact.b);
        let cap = ends.iter().filter_map(|&end| fleet.node(end).radio_bps).min();
        let (delay, loss) = (micros(contact.delay), f64::from(contact.loss));
        let bps = ends.map(|sender| {
            let bps = if contact.a == sender { contact.a_to_b_bps } else { contact.b_to_a_bps };
            ((bps as f64 * (1.0 - loss)) as u64).min(cap.unwrap_or(u64::MAX))
        });
        Self { bps, delay, loss }
    }
}
