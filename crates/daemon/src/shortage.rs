//! Saying in the log when the node begins and ceases to lack room for what it waits for.

use corvid_core::node::Shortage;
use corvid_formats::values::show_size;

#[derive(Debug, Default)]
pub struct ShortageLog {
    is_short: bool,
}

impl ShortageLog {
    pub fn follow(&mut self, shortage: Option<Shortage>) {
        match (std::mem::replace(&mut self.is_short, shortage.is_some()), shortage) {
            (false, Some(Shortage { needed_bytes, free_bytes })) => tracing::warn!(
                needed = show_size(needed_bytes),
                free = show_size(free_bytes),
                "the disk is full; results and inputs for this node wait on other nodes"
            ),
            (true, None) => tracing::info!("results and inputs are no longer turned away"),
            _ => {}
        }
    }
}
