//! What calls may take of the node's memory and threads.
//!
//! A turn is held only while the node works, and never while it waits for a client. What a client
//! can hold at its own pace is counted in bytes. Raw data has its own share of both.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use corvid_api::Code;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::refusal::{Result, refuse};
use crate::handle::{INLINE_BYTES, on_disk};

/// How many large calls of each sort are worked on at once.
const LARGE_CALLS: usize = 4;
/// A small plan's turn lasts until a commit ends, so with few of them a slow disk would take only
/// that many plans a commit.
const SMALL_PLAN_CALLS: usize = 256;
const WHY_CALLS: usize = 16;
/// Together these are fewer than the runtime's blocking threads, which puts and transfers need too.
const PLAN_THREADS: usize = 2;
const VIEW_THREADS: usize = 3;
const BUDGET_BYTES: usize = 128 << 20;
/// Each connection may hold this much besides.
pub const UNCOUNTED_BYTES: usize = 64 << 10;
/// How long a body waits for memory.
const PATIENCE: Duration = Duration::from_secs(15);

pub struct Turns {
    pub puts: Lane,
    pub reads: Lane,
    /// For large plans, and views that hold as much.
    pub bulk: Lane,
    /// For a long listing, from its search until it is encoded.
    pub listings: Lane,
    /// For rows that take several turns on the node's thread.
    pub rows: Lane,
    /// A `why` of a wide gather takes the node's thread for 15 ms, and other calls queue behind it.
    pub whys: Lane,
    pub small_plans: Lane,
    pub plan_threads: Lane,
    pub view_threads: Lane,
    /// A search for unread data can take seconds, so only one at a time has one of those.
    pub searches: Lane,
    pub batches: Budget,
    pub other_bodies: Budget,
    pub answers: Budget,
}

impl Default for Turns {
    fn default() -> Self {
        Self {
            puts: Lane::new(LARGE_CALLS),
            reads: Lane::new(LARGE_CALLS),
            bulk: Lane::new(LARGE_CALLS),
            listings: Lane::new(LARGE_CALLS),
            rows: Lane::new(LARGE_CALLS),
            whys: Lane::new(WHY_CALLS),
            small_plans: Lane::new(SMALL_PLAN_CALLS),
            plan_threads: Lane::new(PLAN_THREADS),
            view_threads: Lane::new(VIEW_THREADS),
            searches: Lane::new(1),
            batches: Budget::new(BUDGET_BYTES),
            other_bodies: Budget::new(BUDGET_BYTES),
            answers: Budget::new(BUDGET_BYTES),
        }
    }
}

pub struct Lane(Arc<Semaphore>);

impl Lane {
    fn new(width: usize) -> Self {
        Self(Arc::new(Semaphore::new(width)))
    }

    pub async fn turn(&self) -> OwnedSemaphorePermit {
        self.take(1).await
    }

    async fn take(&self, count: usize) -> OwnedSemaphorePermit {
        self.0.clone().acquire_many_owned(count as u32).await.expect("it is never closed")
    }

    /// As [`on_disk`]. If the caller gives up, work that has yet to begin is dropped, and work that
    /// has begun keeps its turn until it ends.
    pub async fn run<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let turn = if bytes > INLINE_BYTES { Some(self.turn().await) } else { None };
        let in_turn = move || {
            let _turn = turn;
            work()
        };
        on_disk(bytes, in_turn).await
    }
}

/// Memory for bodies that are under way.
pub struct Budget {
    bytes: Lane,
    /// A few bodies may go beyond it, or many halves would all wait for each other.
    passes: Lane,
}

/// One body's part of a budget.
#[derive(Default)]
pub struct Share {
    bytes: Option<OwnedSemaphorePermit>,
    pass: Option<OwnedSemaphorePermit>,
}

impl Budget {
    fn new(bytes: usize) -> Self {
        Self { bytes: Lane::new(bytes), passes: Lane::new(LARGE_CALLS) }
    }

    /// Lets the share cover this many bytes in all.
    pub async fn grow(&self, share: &mut Share, total: usize) -> Result<()> {
        let has = UNCOUNTED_BYTES + share.bytes.as_ref().map_or(0, |it| it.num_permits());
        if total <= has || share.pass.is_some() {
            return Ok(());
        }
        tokio::select! {
            biased;
            more = self.bytes.take(total - has) => match &mut share.bytes {
                Some(bytes) => bytes.merge(more),
                None => share.bytes = Some(more),
            },
            pass = self.passes.turn() => share.pass = Some(pass),
            () = tokio::time::sleep(PATIENCE) => {
                return Err(refuse(Code::Unavailable, "other requests fill the memory; try again"));
            }
        }
        Ok(())
    }

    pub fn try_take(&self, bytes: usize) -> Option<Share> {
        let bytes = self.bytes.0.clone().try_acquire_many_owned(bytes as u32).ok()?;
        Some(Share { bytes: Some(bytes), pass: None })
    }
}

impl Share {
    /// The share is given back when the last part of these bytes is dropped.
    pub fn hold(self, bytes: Vec<u8>) -> Bytes {
        struct Held(Vec<u8>, #[expect(dead_code)] Share);
        impl AsRef<[u8]> for Held {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        Bytes::from_owner(Held(bytes, self))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn callers_that_give_up_leave_no_more_work_than_the_lane_is_wide() {
        let (lane, body) = (Lane::new(2), Arc::new(tokio::sync::Mutex::new(())));
        let unfinished = body.lock().await;
        for _ in 0..50 {
            let body = body.clone();
            let call = lane.run(u64::MAX, move || drop(body.blocking_lock()));
            assert_eq!(call.now_or_never(), None);
        }
        assert_eq!(Arc::strong_count(&body), 1 + 2);
        drop(unfinished);
        assert_eq!(lane.run(u64::MAX, || 7).await, 7);
    }

    #[tokio::test]
    async fn a_few_bodies_pass_a_spent_budget_and_the_next_is_refused_until_one_ends() {
        let budget = Budget::new(100);
        let arrive = async |bytes| {
            let mut share = Share::default();
            budget.grow(&mut share, UNCOUNTED_BYTES + bytes).await.map(|()| share.hold(vec![0]))
        };
        let mut held = Vec::new();
        for _ in 0..2 + LARGE_CALLS {
            held.push(arrive(50).await.unwrap());
        }
        assert!(arrive(0).await.is_ok());
        assert_eq!(arrive(1).await.unwrap_err().0.code, Code::Unavailable);
        held.remove(0);
        assert!(arrive(50).await.is_ok());
    }
}
