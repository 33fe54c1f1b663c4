//! Fleets of real `corvid node` processes on one machine, or one machine's share of them.
//!
//! A [`LocalFleet`] starts them and does to them what the field would. No process outlives it,
//! even if the harness is killed.
//!
//! ```no_run
//! # use corvid_harness::{Error, LocalFleet, Options};
//! # async fn example(dir: &std::path::Path, fleet_toml: &str) -> Result<(), Error> {
//! let fleet = LocalFleet::start(dir, fleet_toml, Options::new("corvid")).await?;
//! fleet.isolate("rover-1");
//! let rover = fleet.node("rover-1");
//! rover.kill();
//! rover.wipe()?;
//! let client = rover.start().await?;
//! # Ok(())
//! # }
//! ```

mod clock;
pub mod demo;
mod disk;
mod error;
mod fleet;
mod machine;
mod node;
mod process;
mod programs;
pub mod rehearsal;
mod setup;
mod starvation;
mod workspace;

pub use clock::{MissionClock, hours_and_minutes};
pub use disk::{Rotted, Snapshot};
pub use error::Error;
pub use fleet::{Links, LocalFleet, Options};
pub use machine::Machine;
pub use node::LocalNode;
pub use workspace::Workspace;
