//! Fleet keys, and mutually authenticated sessions between nodes.
//!
//! A [`Session`] is two TLS connections, its channels: one for messages and one for dataset bytes, so
//! that a message never waits behind a pack. The connections come from a [`radio`], which offers
//! them whenever a carrier appears, or from dialling a list of addresses. Neither says when a link
//! ends, so sessions find that out by heartbeat.
//!
//! This crate knows nothing of what messages mean. Its heartbeats run on the caller's tokio
//! runtime, so that runtime must not be blocked.

mod address;
mod direct;
mod files;
mod frame;
mod handshake;
mod introduction;
mod keys;
mod links;
mod metronome;
mod notary;
mod payload;
pub mod radio;
mod roster;
mod session;
mod socket;
#[cfg(test)]
mod tests;
mod timing;

pub use address::Address;
pub use files::{write_private, write_program};
pub use handshake::{Channel, RECORD_OVERHEAD_BYTES, SETUP_RECORDS};
pub use keys::{Authority, Credentials, KeyError};
pub use links::{Config, FailedCalls, Links, RosterHandle, StartError};
pub use notary::Notary;
pub use payload::Payload;
pub use roster::{Revoked, Roster};
pub use session::{Inbox, MAX_FRAME_BYTES, Outbox, Session};
