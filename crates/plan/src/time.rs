//! Units of time.

/// A duration, or a reading of a clock, in mission milliseconds.
pub type Millis = u64;

pub const SECOND: Millis = 1_000;
pub const MINUTE: Millis = 60 * SECOND;
pub const HOUR: Millis = 60 * MINUTE;
pub const SOL: Millis = 88_775 * SECOND;
