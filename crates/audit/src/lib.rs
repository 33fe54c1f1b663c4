//! Checks a run against Corvid's promises, and writes its report.
//!
//! The simulator and the harness for real processes feed the same [`Auditor`]. It trusts nothing
//! that nodes say to each other. Its [`evidence`] is what lay on each disk, what clients were
//! told, what the task processes recorded, and the faults, all in true time.

mod auditor;
pub mod ceiling;
mod checks;
pub mod chronicle;
mod clock;
pub mod comparisons;
mod copies;
pub mod costs;
mod deliveries;
pub mod evidence;
pub mod failures;
mod findings;
mod gates;
mod homes;
pub mod journeys;
mod lateness;
pub mod months;
mod progress;
mod queries;
mod releases;
mod replacements;
pub mod report;
mod score;
mod seals;
mod tasks;
pub mod timing;

pub use crate::checks::derived::Derived;
pub use crate::replacements::Replacements;
pub use auditor::Auditor;
pub use clock::Clock;
pub use report::Report;
