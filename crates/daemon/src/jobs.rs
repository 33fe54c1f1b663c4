//! Running the node's jobs: inputs from the store to the runner, and outputs back.

mod differences;
mod guarding;
mod logs;
mod outputs;
mod screening;

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use corvid_core::ids::{JobId, PackId};
use corvid_core::io::screen::Question;
use corvid_core::io::{Event, Job, Yield};
use corvid_core::pack::{EMPTY_RESULT, Extent};
use corvid_runner::{Checkpoint, Content, Draft, Input, Installed, Outcome, Output, Runner};
use corvid_store::{CHUNK_BYTES, Items, StagedBytes, Store};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot, watch};

use self::guarding::Guarded;
use self::logs::GoodLogs;
use self::screening::Verdict;
use crate::checkpoints;
use crate::handle::{Answer, Handle, INLINE_BYTES, Kinds, on_disk};
use crate::programs::{Baseline, Guard};

/// A job that this node could not carry out keeps its slot this long, so that a lasting cause,
/// such as a full disk, does not become a busy loop.
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);
/// How long a job that was handed over ahead waits for a slot. After that the node takes it back, so
/// that it can be shared, or give way to a more urgent one.
const SLOT_PATIENCE: Duration = Duration::from_millis(50);

const WRITES_ITSELF: &str = "the program changed during each of several runs in a row; one that \
    writes to its own file gives no result";

#[derive(Debug, thiserror::Error)]
enum JobError {
    #[error("the fleet file has no kind {0}")]
    UnknownKind(String),
    #[error("the program of kind {0} was replaced; it waits for its fleet file")]
    Replaced(String),
    #[error(transparent)]
    Store(#[from] corvid_store::Error),
    #[error(transparent)]
    Runner(#[from] corvid_runner::Error),
    /// As a power cut would, after a checkpoint. The task gets further in each run, so this is no loss.
    #[error(transparent)]
    Interrupted(corvid_runner::Error),
    #[error(transparent)]
    Stopping(#[from] crate::handle::Stopped),
    #[error("cannot read the output: {0}")]
    Output(#[from] io::Error),
    #[error("the disk has no room to store an output of {0} bytes")]
    NoRoom(u64),
}

impl JobError {
    fn event(&self, job: JobId) -> Event {
        match self {
            // The node replaces a damaged input, and waits for a program, without running anything.
            Self::UnknownKind(_)
            | Self::Replaced(_)
            | Self::Runner(corvid_runner::Error::Input { .. })
            | Self::Runner(corvid_runner::Error::Unanswered(_))
            | Self::Stopping(_)
            | Self::Store(corvid_store::Error::Mismatch { .. }) => Event::Aborted(job),
            Self::Interrupted(_) => Event::Aborted(job),
            // An output is on the disk twice while it is packed or stored.
            Self::NoRoom(bytes) | Self::Runner(corvid_runner::Error::NoRoom(bytes)) => {
                Event::NoRoom(job, bytes.saturating_mul(2))
            }
            Self::Store(_) | Self::Runner(_) | Self::Output(_) => Event::Lost(job),
        }
    }
}

pub struct Jobs {
    handle: Handle,
    runner: Arc<Runner>,
    runtime: tokio::runtime::Handle,
    /// The node counts slots itself. These only tell jobs that were handed over ahead when to start.
    slots: Arc<Semaphore>,
    running: HashMap<JobId, Running>,
    logs: Arc<GoodLogs>,
}

/// The slots that a job has for now.
type Taken = Arc<Mutex<Option<OwnedSemaphorePermit>>>;

/// Dropping it stops the job.
struct Running {
    _stop: oneshot::Sender<()>,
    suspended: watch::Sender<bool>,
    taken: Taken,
    cores: u32,
}

/// The job's own end of a [`Running`].
struct Reins {
    stopped: oneshot::Receiver<()>,
    suspended: watch::Receiver<bool>,
    taken: Taken,
    expected: Arc<()>,
    /// As they were when the node made the job.
    kinds: Kinds,
    logs: Arc<GoodLogs>,
    /// If they were made while the job waited for its slot.
    baseline: Option<Baseline>,
    draft: Option<Draft>,
}

impl Jobs {
    pub fn new(handle: Handle, runner: Runner, runtime: tokio::runtime::Handle) -> Self {
        let slots = handle.fleet().node(handle.start().node).slots as usize;
        let runner = Arc::new(runner);
        if slots > 0 && handle.fleet().kinds.values().any(|kind| kind.command.is_some()) {
            runtime.spawn(tell_whether_sure(handle.clone(), runner.clone()));
        }
        runtime.spawn(checkpoints::sweep(handle.clone(), runner.clone()));
        let slots = Arc::new(Semaphore::new(slots));
        Self { handle, runner, runtime, slots, running: HashMap::new(), logs: Arc::default() }
    }

    /// The job starts when what this returns is called.
    pub fn prepare(&mut self, job: Job) -> Answer {
        let (_stop, stopped) = oneshot::channel();
        let (suspended, cores) = (watch::Sender::new(false), job.share.cores);
        // Taken here, so that no later job can get to a free slot first.
        let free = self.slots.clone().try_acquire_many_owned(cores).ok();
        let (must_wait, taken) = (free.is_none() && job.ahead, Arc::new(Mutex::new(free)));
        let mut reins = Reins {
            stopped,
            suspended: suspended.subscribe(),
            taken: taken.clone(),
            expected: self.handle.0.syncing.expect_output(),
            kinds: self.handle.kinds(),
            logs: self.logs.clone(),
            baseline: None,
            draft: None,
        };
        self.running.insert(job.id, Running { _stop, suspended, taken, cores });
        // Taken before the node's next step, so that no eviction can take an input away.
        let items = self.handle.store().keep_readable(job.inputs.iter().map(|it| it.1));
        let (handle, runner) = (self.handle.clone(), self.runner.clone());
        let slots = self.slots.clone();
        let task = async move {
            let in_turn = async {
                !must_wait
                    || tokio::select! {
                        biased;
                        _ = &mut reins.stopped => false,
                        slot = slots.acquire_owned() => { *reins.taken.lock() = slot.ok(); true }
                        () = tokio::time::sleep(SLOT_PATIENCE) => false,
                    }
            };
            // So the slot need not stand still for the look at the program, or for its order.
            let ahead = async {
                let Kinds { fleet, programs } = &reins.kinds;
                let kind = fleet.kinds.get(&job.kind).filter(|_| must_wait)?;
                let baseline = Guarded::new(programs, &job.kind, kind).baseline().await.ok()?;
                // A screen can change the job, and a checkpoint is bound to the files as they are at the start.
                if job.screen.is_some() || kind.keeps_checkpoints() {
                    return Some((baseline, None));
                }
                let draft =
                    runner.draft(&job, Installed { kind, bundle: baseline.bundle.clone() }).await;
                Some((baseline, Some(draft)))
            };
            let (true, early) = tokio::join!(biased; in_turn, ahead) else {
                return handle.tell(Event::Aborted(job.id));
            };
            (reins.baseline, reins.draft) = early.map_or((None, None), |it| (Some(it.0), it.1));
            let ended = async { screen_and_run(&handle, &runner, &job, items?, reins).await }.await;
            let counters = handle.counters();
            match &ended {
                Ok(Event::Finished { .. }) => counters.jobs_finished.add(1),
                Ok(Event::Failed { .. }) => counters.jobs_failed.add(1),
                Ok(Event::Yielded { outputs, .. }) => match outputs.iter().any(|it| it.failed) {
                    true => counters.jobs_failed.add(1),
                    false => counters.jobs_finished.add(1),
                },
                Ok(_) => counters.jobs_aborted.add(1),
                Err(error) => {
                    counters.jobs_aborted.add(1);
                    tracing::warn!(task = job.name, %error, "cannot run a task");
                    let pause = PAUSE_AFTER_ERROR.div_f64(handle.settings().time_scale());
                    tokio::time::sleep(pause.max(PAUSE_AFTER_ERROR / 20)).await;
                }
            }
            handle.tell(ended.unwrap_or_else(|error| error.event(job.id)));
        };
        let runtime = self.runtime.clone();
        Box::new(move || drop(runtime.spawn(task)))
    }

    pub fn rate(&self, question: Question) {
        let handle = self.handle.clone();
        self.runtime.spawn(async move {
            let (task, size, store) =
                (question.task, question.finding.extent.blob.size, handle.store().clone());
            let priority = on_disk(size, move || screening::rate(&store, &question)).await;
            handle.tell(Event::Rated(task, priority));
        });
    }

    pub fn check(&self, pack: PackId) {
        let handle = self.handle.clone();
        self.runtime.spawn(async move {
            let is_sound = crate::scrub::is_sound(handle.store().clone(), pack).await;
            handle.tell(Event::Checked { is_sound });
        });
    }

    pub fn are_over(&self) -> bool {
        self.running.is_empty()
    }

    /// Does nothing to a job that has ended.
    pub fn stop(&mut self, job: JobId) {
        self.running.remove(&job);
    }

    pub fn suspend(&self, job: JobId) {
        if let Some(job) = self.running.get(&job) {
            job.suspended.send_replace(true);
            job.taken.lock().take();
        }
    }

    pub fn resume(&self, job: JobId) {
        if let Some(job) = self.running.get(&job) {
            *job.taken.lock() = self.slots.clone().try_acquire_many_owned(job.cores).ok();
            job.suspended.send_replace(false);
        }
    }
}

async fn tell_whether_sure(handle: Handle, runner: Arc<Runner>) {
    let doubt = runner.doubt().await;
    match &doubt {
        Ok(None) => tracing::info!("runs here are sure"),
        Ok(Some(cause)) => tracing::warn!(%cause, "runs here are unsure, so scripts run twice"),
        Err(error) => tracing::warn!(%error, "cannot tell whether runs here will be sure"),
    }
    let is_sure = matches!(doubt, Ok(None));
    // It fails only if the node is stopping.
    let _ = handle.change(move |node, _| node.note_sureness(is_sure)).await;
}

async fn screen_and_run(
    handle: &Handle,
    runner: &Runner,
    job: &Job,
    items: Items,
    reins: Reins,
) -> Result<Event, JobError> {
    let Some(screen) = &job.screen else { return run(handle, runner, job, items, reins).await };
    let (store, whole) = (handle.store().clone(), job.clone());
    match on_disk(screening::bytes_to_read(job, screen), move || screening::screen(&store, whole))
        .await?
    {
        Verdict::Empty => end_with(handle, job, Ok(EMPTY_RESULT)).await,
        Verdict::Failed(log) => end_with(handle, job, Err(&log)).await,
        Verdict::Run(job) => run(handle, runner, &job, items, reins).await,
    }
}

/// Gives every output of the job the same bytes, or the same log.
async fn end_with(handle: &Handle, job: &Job, end: Result<&[u8], &str>) -> Result<Event, JobError> {
    let store = handle.store();
    if let Err(log) = end {
        tracing::info!(task = job.name, reason = log.lines().next(), "a task failed");
    }
    if !job.outputs.is_empty() {
        return yielded(handle, job, outputs::all_alike(store, end, &job.outputs)?, false, None)
            .await;
    }
    let bytes = store.stage(end.unwrap_or_else(str::as_bytes), false)?;
    handle.output_synced(job, [bytes.written()]).await?;
    let (blob, held) = (bytes.blob, store.hold(bytes));
    Ok(match end {
        Ok(_) => Event::Finished { job: job.id, blob, output: held, unsure: false },
        Err(_) => Event::Failed { job: job.id, blob, log: held },
    })
}

async fn run(
    handle: &Handle,
    runner: &Runner,
    job: &Job,
    items: Items,
    reins: Reins,
) -> Result<Event, JobError> {
    let Reins { stopped, suspended, taken, expected, kinds, logs, baseline, draft } = reins;
    let Kinds { fleet, programs } = kinds;
    let kind = fleet.kinds.get(&job.kind);
    let kind = kind.ok_or_else(|| JobError::UnknownKind(job.kind.clone()))?;
    let guarded = Guarded::new(&programs, &job.kind, kind);
    let baseline = match baseline {
        Some(early) => early,
        None => guarded.baseline().await?,
    };
    let draft = match draft {
        Some(early) => early,
        None => runner.draft(job, Installed { kind, bundle: baseline.bundle.clone() }).await,
    };
    let (has_progressed, progress, mut has_rotted) = (AtomicBool::new(false), Notify::new(), false);
    // Rot can pass, as in a page of memory, and a checkpoint would outlast it.
    let until_rotted = async {
        while !has_rotted {
            progress.notified().await;
            let kept = Instant::now();
            let question = move |guard: &Guard, name: &str| guard.has_rotted(name, kept);
            has_rotted = guarded.ask_in_turn(kept, question).await.unwrap_or(false)
                || programs.was_found_wrong(&baseline.identity, baseline.began);
        }
    };
    let stop = async {
        tokio::select! {
            _ = stopped => {}
            () = until_rotted => {}
        }
    };
    let progressed = || {
        has_progressed.store(true, Relaxed);
        progress.notify_one();
        handle.tell(Event::Progressed(job.id));
        // Until that is committed, a power cut would count against the task.
        handle.checkpoint();
    };
    let mut outcome =
        runner.run_draft(job, draft, inputs(job, items)?, stop, suspended, progressed).await;
    drop((taken.lock().take(), expected));
    // The job that gets the slot starts on this thread, and should not wait for this output to be stored.
    tokio::task::yield_now().await;
    let has_ended = matches!(outcome, Outcome::Finished(_) | Outcome::Failed(_));
    let leaves_bytes = has_ended || kind.keeps_checkpoints();
    let (ended, mut _place) = (Instant::now(), None);
    if leaves_bytes && programs.slow_hash(&job.kind).is_some() {
        let is_file =
            matches!(outcome, Outcome::Finished(Output { content: Content::File(_), .. }));
        _place = Some(programs.turns.place(is_file).await);
        handle.tell(Event::Exited(job.id));
    }
    let judge = move |guard: &Guard, name: &str| {
        // This comes first, so that the next check notices a program that was restored meanwhile.
        let has_rotted = has_rotted || leaves_bytes && guard.has_rotted(name, ended);
        // A shell reads its script as it goes, and any program can be swapped just before it starts.
        !guard.is_unchanged(name, baseline, ended) || has_rotted
    };
    let has_changed = match leaves_bytes {
        true => guarded.ask_in_turn(ended, judge).await?,
        false => guarded.ask(judge).await?,
    };
    if has_changed {
        let files = corvid_runner::checkpoint_files(&handle.settings().work_folder());
        for (path, _) in files.into_iter().filter(|it| it.1 == job.task) {
            discard(Checkpoint(path)).await?;
        }
    }
    let may_write = handle.settings().sandbox == Some(false);
    if may_write && (has_ended || has_rotted) && programs.spoils_itself(&job.name, has_changed) {
        outcome = Outcome::Failed(WRITES_ITSELF.to_owned());
    } else if has_changed {
        return Err(JobError::Replaced(job.kind.clone()));
    }
    match outcome {
        Outcome::Finished(output) => {
            logs.offer(handle, job, &output.log).await;
            finished(handle, job, output).await
        }
        Outcome::Failed(log) => end_with(handle, job, Err(&log)).await,
        Outcome::Stopped => Ok(Event::Aborted(job.id)),
        Outcome::Aborted(error @ corvid_runner::Error::Host(_)) if has_progressed.load(Relaxed) => {
            Err(JobError::Interrupted(error))
        }
        Outcome::Aborted(error) => Err(error.into()),
    }
}

async fn finished(handle: &Handle, job: &Job, mut output: Output) -> Result<Event, JobError> {
    if job.is_check() {
        output = differences::tell(handle, job, output).await?;
    }
    let (unsure, checkpoint) = (output.doubt.is_some(), output.checkpoint.take());
    if let Some(doubt) = output.doubt {
        tracing::debug!(task = job.name, %doubt, "a run is unsure");
    }
    let (store, size) = (handle.store().clone(), output.blob.size);
    let or_no_room = |error| match error {
        JobError::Store(corvid_store::Error::Full(_)) => JobError::NoRoom(size),
        error => error,
    };
    if !job.outputs.is_empty() {
        let wanted = job.outputs.clone();
        let cuts = on_disk(size, move || outputs::stage(&store, output, &wanted)).await;
        return yielded(handle, job, cuts.map_err(or_no_room)?, unsure, checkpoint).await;
    }
    let bytes = on_disk(size, move || stage(&store, output)).await.map_err(or_no_room)?;
    handle.output_synced(job, [bytes.written()]).await?;
    supersede(handle, checkpoint).await?;
    let blob = bytes.blob;
    Ok(Event::Finished { job: job.id, blob, output: handle.store().hold(bytes), unsure })
}

/// A run's checkpoint goes as late as it can: when its output is durable, and the node is there to take that.
async fn supersede(handle: &Handle, checkpoint: Option<Checkpoint>) -> Result<(), JobError> {
    let Some(checkpoint) = checkpoint else { return Ok(()) };
    handle.peek(|_, _| ()).await?;
    discard(checkpoint).await
}

async fn discard(checkpoint: Checkpoint) -> Result<(), JobError> {
    Ok(on_disk(u64::MAX, move || checkpoint.discard()).await?)
}

async fn yielded(
    handle: &Handle,
    job: &Job,
    cuts: Vec<outputs::Cut>,
    unsure: bool,
    checkpoint: Option<Checkpoint>,
) -> Result<Event, JobError> {
    let written = Vec::from_iter(cuts.iter().map(|(Ok(bytes) | Err(bytes))| bytes.written()));
    handle.output_synced(job, written).await?;
    supersede(handle, checkpoint).await?;
    let hold = |cut: outputs::Cut| {
        let (failed, Ok(bytes) | Err(bytes)) = (cut.is_err(), cut);
        Yield { blob: bytes.blob, bytes: handle.store().hold(bytes), failed }
    };
    Ok(Event::Yielded { job: job.id, outputs: cuts.into_iter().map(hold).collect(), unsure })
}

/// Small inputs are read here, up to a total, which saves each a trip to another thread.
/// Any other has a reader only while it is read, since that takes 2 kB.
fn inputs(job: &Job, items: Items) -> corvid_store::Result<Vec<Input>> {
    let (items, mut budget) = (Arc::new(items), INLINE_BYTES);
    let input = |&(_, extent): &(String, Extent)| match budget.checked_sub(extent.blob.size) {
        Some(left) => {
            budget = left;
            items.read(extent)?.chunk(usize::MAX).map(Input::Bytes)
        }
        None => {
            let items = items.clone();
            Ok(Input::reader(move || items.read(extent).map_err(io::Error::other)))
        }
    };
    job.inputs.iter().map(input).collect()
}

fn stage(store: &Store, output: Output) -> Result<StagedBytes, JobError> {
    let path = match output.content {
        Content::Bytes(bytes) => return Ok(store.stage(&bytes, output.blob.tree)?),
        Content::File(path) => path,
    };
    let (mut file, mut stager) = (File::open(&path)?, store.stager());
    let mut buffer = vec![0; CHUNK_BYTES];
    while let len @ 1.. = file.read(&mut buffer)? {
        stager.write(&buffer[..len])?;
    }
    let bytes = stager.finish(output.blob.tree)?;
    if bytes.blob != output.blob {
        return Err(io::Error::other("it changed after the task ended").into());
    }
    Ok(bytes)
}
