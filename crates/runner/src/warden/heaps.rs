//! Tells whether a runtime has met the [bound that the node set](crate::sizing) on its heap.
//!
//! That ends only one thread or step, and the task may go on without it.

use std::path::Path;

use super::log::Log;
use crate::sizing::HEAP_SIGN;

pub const FULL: &str = "a step of Node.js ran out of heap; give the kind more `memory`, and leave it \
    the node's NODE_OPTIONS";
/// Node.js leaves no sign for a worker, or if a script has taken its options away.
const COMPLAINTS: [&str; 2] =
    ["ERR_WORKER_OUT_OF_MEMORY", "Allocation failed - JavaScript heap out of memory"];

/// While the node's bounds are out of reach, a step that leaves the sign has met one of its own, as by hand.
pub fn one_was_full(log: &Log, is_bounded: bool) -> bool {
    if Path::new("..").join(HEAP_SIGN).exists() {
        return is_bounded;
    }
    let log = log.to_string();
    COMPLAINTS.iter().any(|it| log.contains(it))
}
