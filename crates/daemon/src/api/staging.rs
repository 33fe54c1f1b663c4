//! Room for puts that are under way. Their bytes are on the disk before the node can refuse them, so
//! together they take no more than it could free.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use corvid_api::Code;
use corvid_formats::values::show_size;
use tokio::sync::Notify;

use super::Api;
use super::refusal::{Result, refuse};

/// A put up to this size is staged without first asking the node for room.
const UNASKED_BYTES: u64 = 1 << 20;
/// A put that has been silent for this long ends if another needs its room. Otherwise it may wait
/// for as long as its source does.
const SILENCE: Duration = Duration::from_secs(10);
/// How long a put waits for others to end.
const PATIENCE: Duration = Duration::from_secs(15);
const RECOUNT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Staging {
    bytes: AtomicU64,
    crowded: Notify,
}

/// One put's share.
pub struct Room {
    api: Api,
    name: String,
    /// What the node last said that it could free.
    known: u64,
    taken: u64,
}

impl Room {
    pub fn new(api: &Api, name: &str) -> Self {
        Self { api: api.clone(), name: name.to_owned(), known: UNASKED_BYTES, taken: 0 }
    }

    /// Makes sure that `more` bytes would fit.
    pub async fn admit(&mut self, more: u64) -> Result<()> {
        let (size, began) = (self.taken.saturating_add(more), Instant::now());
        let staging = &self.api.staging;
        let all = || staging.bytes.load(Ordering::Relaxed).saturating_add(more);
        while size > UNASKED_BYTES && all() > self.known {
            let (name, all_bytes) = (self.name.clone(), all());
            self.api.handle.give_up_inputs_for(all_bytes).await;
            let asked = self
                .api
                .handle
                .query(move |node, now| node.inspect(now).room_to_put(&name, all_bytes));
            self.known = asked.await?;
            let (name, room) = (&self.name, show_size(self.known));
            if size > self.known {
                let message = format!("no room for {name}: only {room} can be freed");
                return Err(refuse(Code::Full, message));
            } else if all() <= self.known {
                break;
            } else if began.elapsed() > PATIENCE {
                let message = format!("other puts are taking the room for {name}; try again");
                return Err(refuse(Code::Unavailable, message));
            }
            staging.crowded.notify_waiters();
            tokio::time::sleep(RECOUNT).await;
        }
        Ok(())
    }

    /// Has room cleared for bytes that have come. Nothing is deleted for those that a client only promises.
    pub async fn take(&mut self, more: u64) -> Result<()> {
        self.admit(more).await?;
        self.taken += more;
        let before = self.api.staging.bytes.fetch_add(more, Ordering::Relaxed);
        if self.taken > UNASKED_BYTES {
            self.api.handle.clear_for(before.saturating_add(more)).await;
        }
        Ok(())
    }

    /// Waits for the client, unless it is silent on room that is needed.
    pub async fn hold_for<T>(&self, arrival: impl Future<Output = T>) -> Result<T> {
        let ousted = async {
            tokio::time::sleep(SILENCE).await;
            self.api.staging.crowded.notified().await;
        };
        tokio::select! {
            biased;
            arrived = arrival => Ok(arrived),
            () = ousted, if self.taken > UNASKED_BYTES => {
                Err(refuse(Code::Unavailable, "the bytes stopped arriving, and their room was needed"))
            }
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.api.staging.bytes.fetch_sub(self.taken, Ordering::Relaxed);
    }
}
