//! One checker a promise, and one for the answers. Each keeps the history that it needs.

pub mod accepted;
pub mod agreement;
pub mod answers;
pub mod blame;
pub mod derived;
pub mod distrust;
pub mod holds;
pub mod lease;
pub mod raw;
pub mod renewed;
pub mod saved;
