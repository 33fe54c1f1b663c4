//! Tells whether a runtime has met the [bound that the node set](crate::sizing) on its heap.
//!
//! That ends only one thread or step, and the task may go on without it.

use std::path::Path;

use super::log::Log;
use crate::names::ANCHOR;
use crate::sizing::HEAP_SIGN;

pub const FULL: &str = "a step of Node.js ran out of heap; give the kind more `memory`, and leave it \
    the node's NODE_OPTIONS";
/// Node.js leaves no sign for a worker, or if a script has taken its options away.
const COMPLAINTS: [&str; 2] = ["ERR_WORKER_OUT_OF_MEMORY", "JavaScript heap out of memory"];

pub fn one_was_full(log: &Log) -> bool {
    let log = log.to_string();
    Path::new(ANCHOR).join(HEAP_SIGN).exists() || COMPLAINTS.iter().any(|it| log.contains(it))
}
