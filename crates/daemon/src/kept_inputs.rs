//! The runner's kept inputs count as the node's room, and make way for raw data.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use corvid_runner::Runner;

use crate::clearing::{CLEARING, RECOUNT};
use crate::counters::Counter;
use crate::handle::Handle;

/// They take at most one part in this many of the room that raw data could have.
const SHARE: u64 = 4;

#[derive(Default)]
pub struct KeptInputs {
    /// The runner must end with the start, which a handle may outlive.
    pub runner: OnceLock<Weak<Runner>>,
    /// The bytes of which the node was last told.
    pub counted: Counter,
}

impl KeptInputs {
    fn runner(&self) -> Option<Arc<Runner>> {
        self.runner.get()?.upgrade()
    }

    pub fn bytes(&self) -> u64 {
        self.runner().map_or(0, |it| it.kept_input_bytes())
    }

    fn trim(&self, most_bytes: u64) {
        self.runner().inspect(|it| it.trim_kept_inputs(most_bytes));
    }
}

impl Handle {
    pub(crate) async fn keep_inputs_to_their_share(&self) {
        let kept = self.0.kept_inputs.bytes();
        if kept > 0 {
            let room = self.room_up_to(kept * (SHARE - 1)).await;
            self.0.kept_inputs.trim(room.saturating_add(kept) / SHARE);
        }
    }

    /// Deletes them if they could be why new data of this size is refused, and waits until the node knows.
    pub(crate) async fn give_up_inputs_for(&self, bytes: u64) {
        let (kept, began) = (&self.0.kept_inputs, Instant::now());
        while let held @ 1.. = kept.bytes().max(kept.counted.get()) {
            let wanted = bytes.saturating_add(held);
            if self.room_up_to(wanted).await >= wanted || began.elapsed() > CLEARING {
                return;
            }
            kept.trim(0);
            // That ends a lull, in which the disk is seldom measured.
            _ = self.query(|_, _| ()).await;
            tokio::time::sleep(RECOUNT).await;
        }
    }

    async fn room_up_to(&self, wanted: u64) -> u64 {
        self.peek(move |node, now| node.inspect(now).room_to_put("", wanted)).await.unwrap_or(0)
    }
}
