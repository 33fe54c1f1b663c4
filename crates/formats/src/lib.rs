//! Reads Corvid's files: fleets, plans, contact traces and scenarios. `docs/formats.md` describes
//! them.
//!
//! Each reader returns a fully checked value, or an [`Error`] that names the file, the line and
//! the cause. `read_*` takes a path; `parse_*` takes a [`Source`], which is a name and text.

mod block;
mod cells;
mod devices;
pub mod finding;
mod fleet;
mod needs;
mod numbers;
mod plan;
mod power;
mod quotes;
pub mod scenario;
mod source;
mod table;
mod trace;
pub mod values;

pub use fleet::bundle::{BUNDLE, bundled_folders, parse_kind};
pub use fleet::{MAX_NODES, parse_fleet, parse_new_fleet, read_fleet};
pub use plan::times::{parse_mission_time, show_mission_time};
pub use plan::{explain_output, parse_compact_plan, parse_plan, read_plan};
pub use scenario::Scenario;
pub use source::{Error, Source};
pub use trace::{Skipped, Trace, TraceFormat, TraceOptions, parse_trace, read_trace};
