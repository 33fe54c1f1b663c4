//! The JSON model of a node's HTTP API, and a client for it.
//!
//! The model shares no type with the protocol, so that either can change without the other.
//! Within a version, fields and calls are only ever added. Durations are mission seconds (`_s`),
//! except how long a call may block, which is in real milliseconds (`wait_ms`).

mod client;
pub mod frames;
mod model;
pub mod words;

pub use bytes::Bytes;
pub use client::{Client, Download, Error};
pub use model::*;
pub use reqwest::Body;

/// The number in every path: `/v1/...`.
pub const VERSION: u32 = 1;

/// What one call may carry. Past these, it is refused whole.
pub mod limits {
    /// Items in a batch, names in a list, and rows in a page.
    pub const ITEMS: usize = 10_000;
    /// The body of a batch, either way, and of any JSON request.
    pub const BATCH_BYTES: usize = 8 << 20;
    /// A dataset's attributes, keys and values together. They travel with every copy.
    pub const ATTRIBUTE_BYTES: usize = 2_048;
    /// A withdrawal's reason. It travels with the tokens.
    pub const REASON_BYTES: usize = 500;
    /// A plan's text.
    pub const PLAN_BYTES: usize = 64 << 20;
    /// How long a call may block.
    pub const WAIT_MS: u64 = 60_000;
}

/// The headers that describe a dataset on its way, or a call.
pub mod headers {
    pub const HASH: &str = "corvid-hash";
    /// A [`State`](crate::State).
    pub const STATE: &str = "corvid-state";
    /// `true` for a result that is not yet accepted.
    pub const PROVISIONAL: &str = "corvid-provisional";
    pub const FLAGGED: &str = "corvid-flagged";
    /// `true` for the result of a task that had nothing to do.
    pub const EMPTY: &str = "corvid-empty";
    /// `true` for a result that a revision has replaced.
    pub const REVISED: &str = "corvid-revised";
    /// `true` for a result that is built on one which a revision has replaced.
    pub const OUTDATED: &str = "corvid-outdated";
    /// `true` for a result that has yet to be compared with one that was accepted elsewhere.
    pub const UNCOMPARED: &str = "corvid-uncompared";
    /// `true` for an accepted result that only a faulty node has made, or that was built on one.
    pub const IN_DOUBT: &str = "corvid-in-doubt";
    pub const TREE: &str = "corvid-tree";
    pub const WITHDRAWN: &str = "corvid-withdrawn";
    /// Of a put that is sent in chunks: the least that it will take, in bytes.
    pub const LEAST_SIZE: &str = "corvid-least-size";
    /// Of a plan or an order: who gives it, percent-encoded.
    pub const AUTHOR: &str = "corvid-author";
}
