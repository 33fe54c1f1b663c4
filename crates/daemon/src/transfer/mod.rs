//! Moving packs over a session.
//!
//! The receiver sends a [`Control::Request`] for each pack without waiting for earlier ones. The
//! sender answers each with one or more chunks: a [`Control::Chunk`] on the message channel, and that
//! many bytes on the payload channel. So the payload channel carries dataset bytes only, a more urgent
//! pack can overtake between two chunks, and a sender that finds rot halfway can end a pack early.

mod arrivals;
mod credit;
mod download;
mod frame;
mod upload;

use corvid_core::ids::{NodeId, PackId};
use corvid_link::Outbox;
use corvid_store::Incoming;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc;

pub use self::arrivals::{Arrival, Arrivals};
pub use self::credit::Credit;
use self::download::Wish;
pub use self::frame::Frame;
use self::frame::{Chunk, Control};
use self::upload::Demand;
use crate::handle::Handle;

/// Far more requests, or chunks in flight, than a peer has cause for. It bounds their memory.
const MAX_QUEUED: usize = 1 << 16;
/// How much of a pack may arrive between commits. A killed receiver loses at most twice this. It
/// is in stored bytes, because a commit takes as long at any `data_scale`.
const CHECKPOINT_BYTES: u64 = 4 << 20;

/// Asks the peer for packs.
pub struct Fetcher(mpsc::UnboundedSender<Wish>);

impl Fetcher {
    pub fn fetch(&self, incoming: Incoming, rank: u64) {
        self.0.send(Wish::Fetch(Box::new(incoming), rank)).ok();
    }

    pub fn stop(&self, pack: PackId) {
        self.0.send(Wish::Stop(pack)).ok();
    }
}

/// Passes the peer's control messages to the two directions. Dropping it ends them.
pub struct Router {
    demands: mpsc::Sender<Demand>,
    chunks: mpsc::Sender<Chunk>,
}

impl Router {
    /// Never waits, so that a slow transfer cannot hold up the core's messages.
    pub fn route(&self, control: Control) -> Result<(), String> {
        let demand = |demand| is_full(self.demands.try_send(demand));
        let overflowed = match control {
            Control::Request(request) => demand(Demand::Request(request)),
            Control::Cancel { request } => demand(Demand::Cancel { request }),
            Control::Confirm => demand(Demand::Confirm),
            Control::Chunk(chunk) => is_full(self.chunks.try_send(chunk)),
        };
        if overflowed { Err("it has too many transfers under way".into()) } else { Ok(()) }
    }
}

fn is_full<T>(outcome: Result<(), mpsc::error::TrySendError<T>>) -> bool {
    matches!(outcome, Err(mpsc::error::TrySendError::Full(_)))
}

fn send(outbox: &Outbox, control: Control) {
    outbox.send(Frame::Transfer(control).encode());
}

/// The future runs both directions. When it is done, all that arrived is with the store or [being checked](Arrivals).
pub fn open(
    handle: &Handle,
    peer: NodeId,
    outbox: &Outbox,
    payload: impl AsyncRead + AsyncWrite,
    credit: Credit,
) -> (Fetcher, Router, impl Future<Output = ()>) {
    let (queue, queued) = mpsc::unbounded_channel();
    let (demands, demanded) = mpsc::channel(MAX_QUEUED);
    let (chunks, announced) = mpsc::channel(MAX_QUEUED);
    let router = Router { demands, chunks };
    let (reader, writer) = tokio::io::split(payload);
    let ending = move |outcome: std::io::Result<()>| {
        if let Err(error) = outcome {
            tracing::debug!(peer = handle.fleet().node(peer).name, %error, "payload channel ended");
        }
        outbox.close();
    };
    let run = async move {
        tokio::join!(
            async { ending(upload::run(handle, outbox, demanded, credit, writer).await) },
            async { ending(download::run(handle, peer, outbox, queued, announced, reader).await) },
        );
    };
    (Fetcher(queue), router, run)
}
