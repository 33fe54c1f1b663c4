//! Makes payload durable before the node hears of it, so that no commit has to wait for it.
//!
//! Whoever brings the bytes waits here: a put, a transfer or a job. That is also what holds bulk
//! intake back when the disk is slow. Any other pass over a large item takes its turns here too.

use std::sync::Arc;
use std::time::{Duration, Instant};

use corvid_core::io::{Event, Job};
use corvid_store::{Error, Incoming, Result, STEP_BYTES, Written};
use parking_lot::{Condvar, Mutex};
use tokio::sync::{Semaphore, oneshot, watch};

use crate::handle::{Handle, Input, on_disk};
use crate::writer::HOUSEKEEPING_GAP;

/// Two, so that one large item can sync while the last one's name does.
const LARGE_SYNCS: usize = 2;
/// Passes over large items take turns, a step each. Two, so that one can wait for a bad sector.
const PASSES: usize = 2;
/// The most threads that this module keeps busy: those, one for small items and one that frees room.
pub const THREADS: usize = LARGE_SYNCS + PASSES + 2;
/// With so many outputs waiting for the disk, jobs that end keep their slots.
const WAITING_OUTPUTS: usize = 64;
/// How long the output of a brief job in a queue waits for others to share its sync, in mission time.
/// A sync for each cost a quarter of a node's rate of tiny tasks.
const OUTPUT_PATIENCE: Duration = Duration::from_millis(20);
/// Once a commit has lasted this long, large items leave the disk to it.
const SLOW_COMMIT: Duration = Duration::from_millis(100);

pub struct Syncing {
    small: Mutex<SmallQueue>,
    small_is_due: Condvar,
    large: Semaphore,
    passes: Semaphore,
    outputs: Semaphore,
    /// Each job that has yet to end shares it.
    expected: Arc<()>,
    /// When the commit that is under way began.
    commit: watch::Sender<Option<Instant>>,
}

/// What follows a sync. It is dropped unused if the sync fails.
type Sequel = Box<dyn FnOnce(&Handle) + Send>;

/// Small items share a file, so one sync serves all that have come during the last.
#[derive(Default)]
struct SmallQueue {
    bytes: Vec<Written>,
    sequels: Vec<Sequel>,
    /// The earliest time at which any of them wants the sync to begin.
    due: Option<Instant>,
    is_served: bool,
}

impl Default for Syncing {
    fn default() -> Self {
        let [large, passes, outputs] = [LARGE_SYNCS, PASSES, WAITING_OUTPUTS].map(Semaphore::new);
        let commit = watch::Sender::new(None);
        let (small, small_is_due, expected) = Default::default();
        Self { small, small_is_due, large, passes, outputs, expected, commit }
    }
}

impl Syncing {
    /// A job keeps this until its program has ended.
    pub fn expect_output(&self) -> Arc<()> {
        self.expected.clone()
    }

    /// A job that was handed over ahead shows that the slots have other work meanwhile, unless it was the last.
    fn patience(&self, was_ahead: bool) -> Duration {
        let more_will_come = was_ahead && Arc::strong_count(&self.expected) > 1;
        if more_will_come { OUTPUT_PATIENCE } else { Duration::ZERO }
    }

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
    /// Repeats `step`, which moves up to [`STEP_BYTES`], until it says that the pass is over.
    /// Commits and other passes get the disk between two steps.
    pub(crate) async fn in_steps<S: Send + 'static>(
        &self,
        mut pass: S,
        step: fn(&mut S) -> bool,
    ) -> S {
        loop {
            let _turn = self.0.syncing.passes.acquire().await.expect("it is never closed");
            self.0.syncing.give_way().await;
            let is_over;
            (is_over, pass) = on_disk(u64::MAX, move || (step(&mut pass), pass)).await;
            if is_over {
                return pass;
            }
        }
    }

    /// Does all the waiting for [`Incoming::finish`].
    pub(crate) async fn checked(&self, mut incoming: Incoming) -> Result<Incoming> {
        self.synced(incoming.written().filter(|_| incoming.remaining() == 0)).await?;
        let work = incoming.work_to_finish();
        if work > STEP_BYTES {
            return Ok(self.in_steps(incoming, Incoming::check_step).await);
        }
        Ok(on_disk(work, move || (incoming.check_step(), incoming)).await.1)
    }

    /// Runs a sync of a large item in its turn.
    pub(crate) async fn sync_in_turn(
        self,
        sync: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let _turn = self.0.syncing.large.acquire().await.expect("it is never closed");
        self.0.syncing.give_way().await;
        on_disk(u64::MAX, sync).await
    }

    /// The job's slot takes the next one meanwhile, unless many outputs wait already.
    pub(crate) async fn output_synced(
        &self,
        job: &Job,
        all: impl IntoIterator<Item = Written>,
    ) -> Result<()> {
        let _place = self.0.syncing.outputs.acquire().await.expect("it is never closed");
        self.tell(Event::Exited(job.id));
        let patience = self.0.syncing.patience(job.ahead);
        self.synced_within(all, patience.div_f64(self.settings().time_scale())).await
    }

    /// Returns once the bytes are durable. An error also ends this start of the node.
    pub(crate) async fn synced(&self, all: impl IntoIterator<Item = Written>) -> Result<()> {
        self.synced_within(all, Duration::ZERO).await
    }

    async fn synced_within(
        &self,
        all: impl IntoIterator<Item = Written>,
        patience: Duration,
    ) -> Result<()> {
        let (done, synced) = oneshot::channel();
        self.once_synced(all, patience, Box::new(|_| _ = done.send(()))).await?;
        synced.await.map_err(|_| Error::Poisoned)
    }

    /// Gives the engine an input once these bytes are durable, and drops it if they cannot be synced.
    /// The syncing thread hands it over, so all that shared a sync also share a step and a commit.
    pub(crate) async fn send_once_synced(&self, all: Vec<Written>, input: Input) -> Result<()> {
        self.once_synced(all, Duration::ZERO, Box::new(|handle| handle.send(input))).await
    }

    /// Waits for the large items, and leaves the small ones in the queue with their sequel.
    async fn once_synced(
        &self,
        all: impl IntoIterator<Item = Written>,
        patience: Duration,
        sequel: Sequel,
    ) -> Result<()> {
        let unsynced = all.into_iter().filter(|bytes| !bytes.is_durable());
        let (small, large): (Vec<_>, Vec<_>) = unsynced.partition(Written::is_small);
        for bytes in large {
            self.large_synced(bytes).await?;
        }
        if small.is_empty() {
            sequel(self);
        } else {
            self.queue_small(small, patience, sequel);
        }
        Ok(())
    }

    fn queue_small(&self, bytes: Vec<Written>, patience: Duration, sequel: Sequel) {
        let is_served = {
            let mut queue = self.0.syncing.small.lock();
            queue.bytes.extend(bytes);
            queue.sequels.push(sequel);
            // If it waited until all places were taken, the slots would stand still during the sync.
            let is_crowded = queue.sequels.len() >= WAITING_OUTPUTS / 2;
            let due = Instant::now() + if is_crowded { Duration::ZERO } else { patience };
            if queue.due.is_none_or(|earlier| due < earlier) {
                queue.due = Some(due);
                self.0.syncing.small_is_due.notify_one();
            }
            std::mem::replace(&mut queue.is_served, true)
        };
        if !is_served {
            let handle = self.clone();
            tokio::task::spawn_blocking(move || handle.serve_small());
        }
    }

    /// Goes from one sync straight to the next, so that the disk never waits for a busy runtime.
    fn serve_small(&self) {
        loop {
            let (bytes, sequels) = {
                let mut queue = self.0.syncing.small.lock();
                while let Some(due) = queue.due.filter(|&due| due > Instant::now()) {
                    self.0.syncing.small_is_due.wait_until(&mut queue, due);
                }
                if queue.due.take().is_none() {
                    queue.is_served = false;
                    return;
                }
                (std::mem::take(&mut queue.bytes), std::mem::take(&mut queue.sequels))
            };
            if self.sync(&bytes).is_ok() {
                for sequel in sequels {
                    sequel(self);
                }
            }
        }
    }

    async fn large_synced(&self, bytes: Written) -> Result<()> {
        let _turn = self.0.syncing.large.acquire().await.expect("it is never closed");
        if bytes.is_durable() {
            return Ok(());
        }
        self.0.syncing.give_way().await;
        let handle = self.clone();
        on_disk(u64::MAX, move || handle.sync(&[bytes])).await
    }

    fn sync(&self, bytes: &[Written]) -> Result<()> {
        let began = Instant::now();
        self.store().sync(bytes).inspect_err(|_| {
            // The next commit fails for the same reason.
            self.checkpoint();
        })?;
        self.counters().payload_syncs.add(1);
        self.counters().payload_sync_microseconds.add(began.elapsed().as_micros() as u64);
        Ok(())
    }
}

/// Syncs the bytes that nobody waits for, and gives freed room back to the file system.
pub async fn tidy(handle: Handle) {
    loop {
        handle.0.lull.rest(HOUSEKEEPING_GAP).await;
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

#[test]
fn the_last_output_of_a_queue_waits_for_no_other() {
    for jobs in [2, 10] {
        let syncing = Syncing::default();
        let queue = Vec::from_iter((0..jobs).map(|_| syncing.expect_output()));
        let patient = queue.into_iter().map(drop).filter(|()| !syncing.patience(true).is_zero());
        assert_eq!(patient.count(), jobs - 1);
    }
}
