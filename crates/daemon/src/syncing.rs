//! Makes payload durable before the node hears of it, so that no commit has to wait for it.
//!
//! Whoever brings the bytes waits here: a put, a transfer or a job. That is also what holds bulk
//! intake back when the disk is slow.

use std::time::{Duration, Instant};

use corvid_core::ids::JobId;
use corvid_core::io::Event;
use corvid_store::{Result, StagedBytes, Written};
use tokio::sync::{Semaphore, watch};

use crate::handle::{Handle, on_disk};
use crate::writer::HOUSEKEEPING_GAP;

/// Two, so that one large item can sync while the last one's name does.
const LARGE_SYNCS: usize = 2;
/// The most threads that this module keeps busy: those, one for small items and one that frees room.
pub const THREADS: usize = LARGE_SYNCS + 2;
/// With so many outputs waiting for the disk, jobs that end keep their slots.
const WAITING_OUTPUTS: usize = 64;
/// Once a commit has lasted this long, large items leave the disk to it.
const SLOW_COMMIT: Duration = Duration::from_millis(100);

pub struct Syncing {
    /// Small items share a file, so one sync serves all that wait for their turn meanwhile.
    small: Semaphore,
    large: Semaphore,
    outputs: Semaphore,
    /// When the commit that is under way began.
    commit: watch::Sender<Option<Instant>>,
}

impl Default for Syncing {
    fn default() -> Self {
        let [large, outputs] = [LARGE_SYNCS, WAITING_OUTPUTS].map(Semaphore::new);
        let commit = watch::Sender::new(None);
        Self { small: Semaphore::new(1), large, outputs, commit }
    }
}

impl Syncing {
    pub fn note_commit(&self, began: Option<Instant>) {
        self.commit.send_replace(began);
    }

    /// Waits for one commit at most, so that a disk which is always slow still takes large items.
    async fn give_way(&self) {
        let mut commit = self.commit.subscribe();
        let is_slow = commit.borrow_and_update().is_some_and(|at| at.elapsed() >= SLOW_COMMIT);
        if is_slow {
            commit.changed().await.expect("this holds the sender");
        }
    }
}

impl Handle {
    /// The job's slot takes the next one meanwhile, unless many outputs wait already.
    pub(crate) async fn output_synced(&self, job: JobId, output: &StagedBytes) -> Result<()> {
        let _place = self.0.syncing.outputs.acquire().await.expect("it is never closed");
        self.tell(Event::Exited(job));
        self.synced([output.written()]).await
    }

    /// Returns once the bytes are durable. An error also ends this start of the node.
    pub(crate) async fn synced(&self, all: impl IntoIterator<Item = Written>) -> Result<()> {
        let syncing = &self.0.syncing;
        for bytes in all.into_iter().filter(|bytes| !bytes.is_durable()) {
            let turns = if bytes.is_small() { &syncing.small } else { &syncing.large };
            let _turn = turns.acquire().await.expect("it is never closed");
            if bytes.is_durable() {
                continue;
            } else if !bytes.is_small() {
                syncing.give_way().await;
            }
            let (store, began) = (self.store().clone(), Instant::now());
            on_disk(u64::MAX, move || store.sync(&[bytes])).await.inspect_err(|_| {
                // The next commit fails for the same reason.
                self.checkpoint();
            })?;
            self.counters().payload_syncs.add(1);
            self.counters().payload_sync_microseconds.add(began.elapsed().as_micros() as u64);
        }
        Ok(())
    }
}

/// Syncs the bytes that nobody waits for, and gives freed room back to the file system.
pub async fn tidy(handle: Handle) {
    loop {
        tokio::time::sleep(HOUSEKEEPING_GAP).await;
        let store = handle.store().clone();
        if handle.synced(store.take_strays()).await.is_err() {
            return;
        } else if store.has_unrecorded_arrivals() {
            handle.checkpoint();
        }
        if store.has_garbage()
            && let Err(error) = on_disk(u64::MAX, move || store.sweep()).await
        {
            tracing::warn!(%error, "cannot give freed room back");
        }
    }
}
