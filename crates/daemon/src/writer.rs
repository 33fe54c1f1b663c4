//! The thread that commits the node's records.
//!
//! All steps that arrive during one commit share the next, so the cost of an fsync falls as the
//! load rises. Payload is [synced elsewhere](crate::syncing), before any step claims it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use corvid_core::io::Event;
use corvid_core::planted::Bug;
use corvid_runner::checkpoint_bytes;
use corvid_store::{Committer, Usage};

use crate::handle::Handle;
use crate::holding::{Holding, Turn};

/// How often freed room is given back, and the node told what the file system has left.
pub const HOUSEKEEPING_GAP: Duration = Duration::from_millis(500);
/// Room is given back sooner once it is one part in this many of the node's `storage`.
const GARBAGE_SHARE: u64 = 50;

pub struct Writer {
    committer: Committer,
    handle: Handle,
    holding: Arc<Holding>,
    full: bool,
    /// How many packs had been fetched at the last commit. Only a planted bug keeps count.
    fetched: u64,
}

impl Writer {
    pub fn new(committer: Committer, handle: Handle, holding: Arc<Holding>) -> Self {
        Self { committer, handle, holding, full: false, fetched: 0 }
    }

    /// Returns once the engine has gone and its last step is durable. After an error, what was
    /// held is dropped unseen.
    pub fn run(mut self) -> corvid_store::Result<()> {
        self.serve().inspect_err(|_| self.holding.abandon())
    }

    fn serve(&mut self) -> corvid_store::Result<()> {
        let (handle, began, mut kept_house) = (self.handle.clone(), Instant::now(), None);
        loop {
            let housekeeping_at =
                || kept_house.map_or(began, |at| at + handle.0.lull.gap(HOUSEKEEPING_GAP));
            // On a full disk, puts wait for the room that a commit frees.
            match self.holding.next_turn(housekeeping_at, self.full) {
                Turn::Commit(step) => {
                    self.commit()?;
                    self.bound_garbage();
                    self.holding.release(step);
                }
                Turn::Last(step) => {
                    self.committer.commit()?;
                    self.holding.release(step);
                    return Ok(());
                }
                Turn::Idle => {}
            }
            if Instant::now() >= housekeeping_at() {
                self.keep_house()?;
                kept_house = Some(Instant::now());
            }
        }
    }

    fn commit(&mut self) -> corvid_store::Result<()> {
        if Bug::AcknowledgeBeforeSync.is_planted() {
            self.dawdle_over_fetched_packs();
        }
        let began = Instant::now();
        self.handle.0.syncing.note_commit(Some(began));
        let committed = self.committer.commit_records();
        self.handle.0.syncing.note_commit(None);
        if committed? {
            let took = began.elapsed();
            self.handle.counters().commits.add(1);
            self.handle.counters().commit_microseconds.add(took.as_micros() as u64);
            self.handle.note_commit(took);
        }
        Ok(())
    }

    /// The node fills the room of what it has deleted as soon as the step is released.
    fn bound_garbage(&mut self) {
        self.committer.retire();
        let handle = &self.handle;
        let storage =
            handle.fleet().node(handle.me()).storage_bytes / handle.settings().data_scale();
        if let Err(error) = handle.store().sweep_if_over(storage / GARBAGE_SHARE) {
            tracing::warn!(%error, "cannot give freed room back");
        }
    }

    /// The planted bug shows only on a disk that is slower than the peer who hears the receipt.
    fn dawdle_over_fetched_packs(&mut self) {
        let fetched = self.handle.counters().packs_fetched.get();
        if std::mem::replace(&mut self.fetched, fetched) != fetched {
            std::thread::sleep(HOUSEKEEPING_GAP);
        }
    }

    fn keep_house(&mut self) -> corvid_store::Result<()> {
        self.committer.retire();
        // Another thread gives the room back, unless it is needed at once.
        let collected =
            if self.full { self.committer.collect() } else { self.committer.refill_reserve() };
        if let Err(error) = collected {
            tracing::warn!(%error, "cannot give freed room back");
        }
        self.committer.catch_up()?;
        // First, so that the room of those that it leaves out is found free.
        let kept_bytes = self.handle.0.kept_inputs.bytes();
        let Usage { metadata_bytes, free_bytes, garbage_bytes, staged_bytes, partial_bytes } =
            self.committer.usage()?;
        let data = self.handle.settings().data.display();
        match (std::mem::replace(&mut self.full, free_bytes == 0), self.full) {
            (false, true) => tracing::warn!(%data, "the file system is full; refusing new data"),
            (true, false) => tracing::info!(%data, "the file system has room again"),
            _ => {}
        }
        self.handle.counters().metadata_bytes.set(metadata_bytes);
        self.handle.counters().free_bytes.set(free_bytes + staged_bytes);
        self.handle.tell(Event::Staged(staged_bytes));
        // Without the room that is on its way back, the node would delete as much again.
        let free_bytes =
            free_bytes + garbage_bytes + partial_bytes + self.handle.counters().spool_bytes.get();
        let work = self.handle.settings().work_folder();
        let metadata_bytes = metadata_bytes + checkpoint_bytes(&work) + kept_bytes;
        self.handle.tell(Event::Disk { metadata_bytes, free_bytes });
        self.handle.0.kept_inputs.counted.set(kept_bytes);
        Ok(())
    }
}
