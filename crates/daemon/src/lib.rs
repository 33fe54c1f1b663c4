//! A node process: the driver of [`corvid_core::Node`].
//!
//! One thread, the engine, owns the node and never waits for a disk or a socket. It hands each
//! step's writes to the store, and whatever would reveal them to a second thread, the writer, which
//! commits and only then lets it out. Sessions, jobs and the API are tokio tasks that talk to the
//! engine through a [`Handle`].

mod allocator;
mod api;
pub mod bundles;
pub mod charter;
mod checkpoints;
mod clearing;
pub mod clock;
mod counters;
mod engine;
mod error;
pub mod event_log;
pub mod fleet_file;
mod handle;
mod holding;
mod jobs;
mod kept_inputs;
mod leftover;
mod lull;
pub mod mail;
mod mount;
mod opening;
mod panics;
pub mod places;
mod process;
mod processor;
mod programs;
mod putting;
mod retirement;
mod revocations;
mod rot;
mod scrub;
mod session;
pub mod settings;
mod setup;
mod shortage;
pub mod simulated;
mod start;
mod succession;
mod syncing;
mod transfer;
pub mod vouches;
mod writer;

pub use api::{PlanPreview, openapi};
pub use counters::{Counter, Counters};
pub use error::Error;
pub use handle::{Handle, StageError, Stopped};
pub use mount::real as real_path;
pub use process::run;
pub use putting::Put;
pub use settings::Settings;
pub use setup::{Setup, store_owner};
