//! Getting the room of spare copies back from the file system, for new data.
//!
//! New bytes are written before the node hears of them, and the room of what it deletes for them comes
//! back a moment later still. So the file system can be full while the node has plenty to give up.

use std::time::{Duration, Instant};

use corvid_core::ids::PackId;
use corvid_core::io::{Command, Event, PacksToClear};
use corvid_store::{Error, Result};
use tokio::sync::Mutex;

use crate::handle::{Handle, on_disk};

/// How long a write waits for the room of deleted copies to go back to the file system.
pub const CLEARING: Duration = Duration::from_secs(5);
pub const RECOUNT: Duration = Duration::from_millis(100);
/// Other writers can take the room first. And what is free shows no quota.
const TRIES: usize = 8;

impl Handle {
    /// Has the node delete spare copies until the file system can take so many bytes, which include
    /// all that are staged. Tells whether it can.
    pub(crate) async fn clear_for(&self, bytes: u64) -> bool {
        let (store, began) = (self.store(), Instant::now());
        let lacks = |bytes| store.room().is_ok_and(|room| room + store.staged_bytes() < bytes);
        while lacks(bytes) {
            self.give_up_inputs_for(bytes).await;
            // It is asked each time, since it may have yet to measure that the file system is full.
            let asked = self.change(move |node, now| {
                _ = node.command(now, Command::ExpectPuts(bytes));
                node.inspect(now).room_to_put("", bytes)
            });
            let Ok(most) = asked.await else { return false };
            if store.has_garbage() {
                // A large put waits here for each of its chunks. Housekeeping reports a sweep that keeps failing.
                let store = store.clone();
                on_disk(u64::MAX, move || store.sweep()).await.ok();
            }
            if !lacks(bytes.min(most)) || began.elapsed() > CLEARING {
                return !lacks(bytes);
            }
            tokio::time::sleep(RECOUNT).await;
        }
        true
    }

    /// If the file system has fewer inodes left than are `needed`, has the node free files, and waits for that.
    pub(crate) async fn clear_inodes(&self, needed: u64, arriving: Option<PackId>) {
        for free in 0..needed {
            self.clear_inode_beyond(free, arriving).await;
        }
    }

    async fn clear_inode_beyond(&self, free: u64, arriving: Option<PackId>) {
        static ONE_AT_A_TIME: Mutex<()> = Mutex::const_new(());
        let lacks = || {
            let data = self.settings().data.clone();
            on_disk(u64::MAX, move || corvid_store::has_inodes_at_most(&data, free))
        };
        let _turn = ONE_AT_A_TIME.lock().await;
        if !lacks().await {
            return;
        }
        let store = self.store().clone();
        let files = on_disk(u64::MAX, move || store.packs_by_file()).await;
        let has_deleted = self.change(move |node, now| {
            let before = node.stored_bytes();
            node.handle(now, Event::NoInodes(PacksToClear { files, arriving }));
            node.stored_bytes() < before
        });
        if has_deleted.await.unwrap_or(false) {
            tracing::warn!("the file system has no inodes left; deleting copies for new data");
            let began = Instant::now();
            while lacks().await && began.elapsed() < CLEARING {
                tokio::time::sleep(RECOUNT).await;
            }
        }
    }

    /// Repeats a write for as long as room can be made for what is `unwritten`. One that fails must
    /// leave its `state` fit for another try.
    pub(crate) async fn write_in_cleared_room<S: Send + 'static, T: Send + 'static>(
        &self,
        mut state: S,
        unwritten: fn(&S) -> u64,
        write: fn(&mut S) -> Result<T>,
    ) -> (S, Result<T>) {
        let mut tries = TRIES;
        loop {
            let outcome;
            (outcome, state) = on_disk(unwritten(&state), move || (write(&mut state), state)).await;
            tries -= 1;
            if tries == 0 || !matches!(outcome, Err(Error::Full(_))) {
                return (state, outcome);
            }
            self.clear_inodes(1, None).await;
            if !self.clear_for(self.store().staged_bytes() + unwritten(&state)).await {
                // A part of it may fit now.
                tries = 1;
            }
        }
    }
}
