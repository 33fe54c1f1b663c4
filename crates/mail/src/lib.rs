//! Letters: signed and encrypted messages that stand alone, and the carriers that move them.
//!
//! The [`Sealer`] makes and opens envelopes. The [`Carriers`] move them, and are trusted with
//! nothing: they may lose, repeat, reorder, hold or invent any. This crate knows nothing of what a
//! letter says.

mod carriers;
pub mod coding;
mod envelope;
mod keys;
mod pass;
mod spool;
mod warning;

pub use carriers::{Agent, Carriers, Config, Endpoint, Route, Way, radio};
pub use envelope::{Contents, MAX_LETTER_BYTES, Opened, Refusal, Sealer};
pub use keys::PublicKey;
pub use pass::{Oracle, Outlook, Pass, Sealed, Terms};
pub use spool::{Spool, Taken};
pub use warning::Warning;
