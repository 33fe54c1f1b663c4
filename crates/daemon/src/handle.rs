//! How the API, the sessions and the jobs reach a running node.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use corvid_core::Node;
use corvid_core::fleet::Fleet;
use corvid_core::ids::{NodeId, PackId, StartId};
use corvid_core::io::{Command, Event, Notice, Refusal, Reply};
use corvid_core::pack::Extent;
use corvid_core::time::Millis;
use corvid_store::{CHUNK_BYTES, Damage, Reader, StagedBytes, Stager, Store, Written};
use futures_util::{Stream, StreamExt, stream};
use parking_lot::RwLock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, broadcast, oneshot};
use tokio::task::JoinSet;

use crate::clock::Clock;
use crate::counters::Counters;
use crate::event_log::{self, EventLog};
use crate::kept_inputs::KeptInputs;
use crate::lull::Lull;
use crate::session::Link;
use crate::settings::Settings;
use crate::syncing::Syncing;
use crate::transfer::Arrival;
use crate::{mail, programs, rot, simulated};

/// Up to this many bytes are read or written on the runtime's own thread. That takes microseconds,
/// which is less than a trip to another thread.
pub(crate) const INLINE_BYTES: u64 = 64 << 10;

const WORTH_LOGGING: Duration = Duration::from_millis(25);

/// One start of a node. Cheap to clone.
#[derive(Clone)]
pub struct Handle(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub settings: Settings,
    /// Only the engine replaces it, between two steps.
    pub kinds: RwLock<Kinds>,
    pub knows_first_witnesses: bool,
    pub start: StartId,
    pub clock: Clock,
    pub store: Store,
    pub damage: Vec<Damage>,
    pub counters: Counters,
    pub mail: mail::Register,
    pub event_log: Option<EventLog>,
    pub inputs: mpsc::Sender<Input>,
    pub places: Places,
    pub syncing: Syncing,
    pub unchecked: rot::Unchecked,
    pub lull: Lull,
    pub kept_inputs: KeptInputs,
    pub notices: broadcast::Sender<Arc<[Notice]>>,
}

/// The part of a setup that can change within a start.
#[derive(Clone)]
pub(crate) struct Kinds {
    pub fleet: Arc<Fleet>,
    pub programs: Arc<programs::Guard>,
}

/// Bounds the calls that wait for the engine or the disk. Others wait in their connections.
pub(crate) struct Places {
    calls: Arc<Semaphore>,
    /// Fewer, so that puts are held back first, and never crowd out questions and orders.
    pub puts: Semaphore,
}

impl Default for Places {
    fn default() -> Self {
        Self { calls: Arc::new(Semaphore::new(1024)), puts: Semaphore::new(256) }
    }
}

/// Lets an answer out. It is called once all that the answer could reveal is durable.
pub type Answer = Box<dyn FnOnce() + Send>;
pub(crate) type Change = Box<dyn FnOnce(&mut Node, Millis) -> Answer + Send>;
pub(crate) type Query = Box<dyn FnOnce(&Node, Millis) -> Answer + Send>;

/// What the engine waits for.
pub(crate) enum Input {
    Event(Event),
    /// An event that holds a place in its session's queue until the node has seen it.
    Received(Event, OwnedSemaphorePermit),
    /// A reader found this pack's bytes missing or wrong.
    Rotten(PackId),
    /// A pass over such a pack is over.
    Examined(Box<rot::Inquest>),
    /// Is answered once no such pass over the pack is under way.
    AwaitRuling(PackId, oneshot::Sender<()>),
    Arrival(Arrival),
    LinkUp(NodeId, Link),
    LinkDown(NodeId),
    Change(Change),
    Kinds(Kinds),
    Query(Query),
    /// Asks for a commit of the fetched bytes that are durable.
    Checkpoint(Answer),
    /// A query whose answer stays in the node, and so need not wait for the disk.
    Peek(Query),
    Stop,
}

/// The node stopped before it could answer. A command may or may not have taken effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node is stopping or restarting")]
pub struct Stopped;

#[derive(Debug, thiserror::Error)]
pub enum StageError<E> {
    #[error("the bytes did not arrive: {0}")]
    Source(E),
    /// [`corvid_store::Error::Full`] if the file system has no room.
    #[error(transparent)]
    Store(#[from] corvid_store::Error),
}

impl Handle {
    pub fn settings(&self) -> &Settings {
        &self.0.settings
    }

    pub fn fleet(&self) -> Arc<Fleet> {
        self.0.kinds.read().fleet.clone()
    }

    pub(crate) fn kinds(&self) -> Kinds {
        self.0.kinds.read().clone()
    }

    pub fn me(&self) -> NodeId {
        self.0.start.node
    }

    pub fn start(&self) -> StartId {
        self.0.start
    }

    /// The node's local clock.
    pub fn now(&self) -> Millis {
        self.0.clock.now()
    }

    pub fn counters(&self) -> &Counters {
        &self.0.counters
    }

    /// What this start found wrong with the store.
    pub fn damage(&self) -> &[Damage] {
        &self.0.damage
    }

    /// Its calls touch files, so large ones belong on a blocking thread.
    pub fn store(&self) -> &Store {
        &self.0.store
    }

    /// Writes a stream to the disk, in flat memory, for a [`Put`](crate::Put).
    pub async fn stage<E>(
        &self,
        body: impl Stream<Item = Result<Bytes, E>>,
        tree: bool,
    ) -> Result<StagedBytes, StageError<E>> {
        let mut stager = self.store().stager();
        let mut body = std::pin::pin!(body);
        let (mut total, mut syncing) = (0, JoinSet::new());
        while let Some(part) = body.next().await {
            let part = part.map_err(StageError::Source)?;
            total += part.len() as u64;
            if let Some(sync) = stager.take_due_sync() {
                // One step syncs while the next arrives.
                last_sync(&mut syncing).await?;
                syncing.spawn(self.clone().sync_in_turn(sync));
            }
            let outcome;
            ((stager, _), outcome) = self
                .write_in_cleared_room(
                    (stager, part),
                    |(stager, part)| stager.unwritten_bytes() + part.len() as u64,
                    |(stager, part)| stager.write(part),
                )
                .await;
            outcome?;
        }
        last_sync(&mut syncing).await?;
        let (stager, outcome) =
            self.write_in_cleared_room(stager, Stager::unwritten_bytes, Stager::write_last).await;
        outcome?;
        Ok(on_disk(total, move || stager.finish(tree)).await?)
    }

    /// As [`Self::change`], once these bytes are durable.
    pub(crate) async fn change_once_synced<T: Send + 'static>(
        &self,
        written: Vec<Written>,
        change: impl FnOnce(&mut Node, Millis) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        if simulated::is_on() {
            return self.change(change).await;
        }
        let (reply, answer) = self.call().await;
        let input = Input::Change(Box::new(|node, now| held(reply, change(node, now))));
        self.send_once_synced(written, input).await.map_err(|_| Stopped)?;
        answer.await.map_err(|_| Stopped)
    }

    /// Answers once the command's effects are durable.
    pub async fn command(&self, command: Command) -> Result<Result<Reply, Refusal>, Stopped> {
        self.change(|node, now| node.command(now, command)).await
    }

    /// Runs several commands, or a look and a command, with nothing in between.
    pub async fn change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Node, Millis) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let (reply, answer) = self.call().await;
        self.send(Input::Change(Box::new(|node, now| held(reply, change(node, now)))));
        answer.await.map_err(|_| Stopped)
    }

    /// Runs `query` on the node's own thread, so it must be quick, and answers once all that it
    /// could have seen is durable.
    pub async fn query<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Node, Millis) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let (reply, answer) = self.call().await;
        self.send(Input::Query(Box::new(|node, now| held(reply, query(node, now)))));
        answer.await.map_err(|_| Stopped)
    }

    /// Does not wait for the disk, so the answer may reach a client only through a later query.
    pub(crate) async fn peek<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Node, Millis) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let (reply, answer) = self.call().await;
        self.send(Input::Peek(Box::new(|node, now| held(reply, query(node, now)))));
        answer.await.map_err(|_| Stopped)
    }

    async fn call<T>(&self) -> (Caller<T>, oneshot::Receiver<T>) {
        let place = self.0.places.calls.clone().acquire_owned().await.expect("it is never closed");
        let (reply, answer) = oneshot::channel();
        ((reply, place), answer)
    }

    /// Has the fetched bytes that are durable recorded at once, whether or not the news is awaited.
    pub(crate) fn checkpoint(&self) -> oneshot::Receiver<()> {
        let (reply, recorded) = oneshot::channel();
        self.send(Input::Checkpoint(Box::new(|| _ = reply.send(()))));
        recorded
    }

    /// A dataset's bytes. If they do not match their hash, the stream fails before its last chunk,
    /// and the node is told. The pack can be evicted after a query gave its extent; to rule that
    /// out, call this inside the query.
    pub fn read(
        &self,
        extent: Extent,
    ) -> corvid_store::Result<impl Stream<Item = corvid_store::Result<Bytes>> + Send + use<>> {
        let reader = (!simulated::is_on()).then(|| self.store().read(extent)).transpose()?;
        Ok(stream::try_unfold(reader, async |reader| {
            let Some(reader) = reader else { return Ok(None) };
            let (reader, chunk) = next_chunk(reader, CHUNK_BYTES).await?;
            Ok((!chunk.is_empty()).then(|| (chunk.into(), Some(reader))))
        }))
    }

    /// The notices of each commit from now on. A receiver that falls far behind is told so.
    pub fn notices(&self) -> broadcast::Receiver<Arc<[Notice]>> {
        self.0.notices.subscribe()
    }

    /// Input for a node that has stopped is dropped, which fails whoever waits for its answer.
    pub(crate) fn send(&self, input: Input) {
        self.0.inputs.send(input).ok();
    }

    pub(crate) fn tell(&self, event: Event) {
        self.send(Input::Event(event));
    }

    pub(crate) fn log_events(&self, events: impl IntoIterator<Item = event_log::Event>) {
        if let Some(Err(error)) = self.0.event_log.as_ref().map(|l| l.append(self.now(), events)) {
            tracing::error!(%error, "cannot write the event log");
        }
    }

    /// A slow commit explains a late agreement, but may be the node's own doing.
    pub(crate) fn note_commit(&self, took: Duration) {
        if took >= WORTH_LOGGING {
            self.log_events([event_log::Event::SlowCommit { ns: took.as_nanos() as u64 }]);
        }
    }

    /// A long turn of the engine explains a late agreement, but is the node's own doing.
    pub(crate) fn note_turn(&self, took: Duration) {
        if took >= WORTH_LOGGING {
            self.log_events([event_log::Event::Busy { ns: took.as_nanos() as u64 }]);
        }
    }
}

async fn last_sync(syncing: &mut JoinSet<corvid_store::Result<()>>) -> corvid_store::Result<()> {
    match syncing.join_next().await {
        Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        Some(Err(_)) => std::future::pending().await,
        Some(Ok(outcome)) => outcome,
        None => Ok(()),
    }
}

/// The way back to a caller, and its place among the calls.
type Caller<T> = (oneshot::Sender<T>, OwnedSemaphorePermit);

fn held<T: Send + 'static>((reply, place): Caller<T>, value: T) -> Answer {
    Box::new(|| drop((reply.send(value), place)))
}

/// Does file work on this many bytes without holding up the runtime.
pub(crate) async fn on_disk<T: Send + 'static>(
    bytes: u64,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes <= INLINE_BYTES || simulated::is_on() {
        return work();
    }
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task too.
        Err(_) => std::future::pending().await,
    }
}

pub(crate) async fn next_chunk(
    reader: Reader,
    limit: usize,
) -> corvid_store::Result<(Reader, Vec<u8>)> {
    next_chunk_in(Vec::new(), reader, limit).await
}

/// Bytes that are in the page cache stay on this thread, since a trip to another costs more than their hash.
pub(crate) async fn next_chunk_in(
    mut chunk: Vec<u8>,
    mut reader: Reader,
    limit: usize,
) -> corvid_store::Result<(Reader, Vec<u8>)> {
    let len = reader.remaining().min(limit as u64);
    chunk.resize(len as usize, 0);
    if len > INLINE_BYTES
        && let Some(read) = reader.fill_from_cache(&mut chunk)
    {
        tokio::task::yield_now().await;
        return read.map(|()| (reader, chunk));
    }
    on_disk(len, move || reader.fill(&mut chunk).map(|()| (reader, chunk))).await
}
