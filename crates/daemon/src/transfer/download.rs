//! Taking the packs that were asked of a peer into the store.

use std::collections::HashMap;
use std::io;

use corvid_core::ids::{NodeId, PackId};
use corvid_core::io::Event;
use corvid_link::Outbox;
use corvid_store::{Error, Incoming};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::frame::{Chunk, Control, Request};
use super::{CHECKPOINT_BYTES, arrivals, send};
use crate::handle::{Handle, on_disk};

/// Chunks that may wait for the disk while the next is decrypted.
const CHUNKS_AHEAD: usize = 2;
/// The node is told each time that so much of a pack has come.
const TOLD_BYTES: u64 = 1 << 20;

/// What the node asks for.
pub enum Wish {
    /// With the request's rank.
    Fetch(Box<Incoming>, u64),
    Stop(PackId),
}

pub async fn run(
    handle: &Handle,
    peer: NodeId,
    outbox: &Outbox,
    wishes: mpsc::UnboundedReceiver<Wish>,
    chunks: mpsc::Receiver<Chunk>,
    channel: impl AsyncRead + Unpin,
) -> io::Result<()> {
    let (sink, arrived) = mpsc::channel(CHUNKS_AHEAD);
    let storing = async {
        let stored = store(handle, peer, outbox, wishes, arrived).await;
        // Ends the reading too, if it was the storing that failed.
        outbox.close();
        stored
    };
    let (read, stored) = tokio::join!(read(handle, outbox, chunks, channel, sink), storing);
    stored.and(read)
}

/// Passes on each chunk with its bytes.
async fn read(
    handle: &Handle,
    outbox: &Outbox,
    mut chunks: mpsc::Receiver<Chunk>,
    mut channel: impl AsyncRead + Unpin,
    sink: mpsc::Sender<(Chunk, Vec<u8>)>,
) -> io::Result<()> {
    while let Some(chunk) = chunks.recv().await {
        let mut bytes = Vec::with_capacity(chunk.len as usize);
        let arrived = (&mut channel).take(chunk.len.into()).read_to_end(&mut bytes).await;
        let whole = bytes.len() == chunk.len as usize;
        handle.counters().payload_bytes_received.add(bytes.len() as u64);
        if chunk.confirm {
            send(outbox, Control::Confirm);
        }
        // The part of a chunk that came before a cut is kept too.
        let chunk = Chunk { last: whole && chunk.last, ..chunk };
        if sink.send((chunk, bytes)).await.is_err() || !whole {
            return arrived.and(Err(io::ErrorKind::UnexpectedEof.into()));
        }
    }
    Ok(())
}

async fn store(
    handle: &Handle,
    peer: NodeId,
    outbox: &Outbox,
    mut wishes: mpsc::UnboundedReceiver<Wish>,
    mut arrived: mpsc::Receiver<(Chunk, Vec<u8>)>,
) -> io::Result<()> {
    let mut open: HashMap<u64, Download<'_>> = HashMap::new();
    let mut requests = 0;
    loop {
        let (pack, outcome) = tokio::select! {
            biased;
            Some(wish) = wishes.recv() => match wish {
                Wish::Fetch(incoming, rank) => {
                    let (pack, from) = (incoming.pack(), incoming.offset());
                    send(outbox, Control::Request(Request { pack, from, rank }));
                    requests += 1;
                    open.insert(requests, Download::new(handle, *incoming));
                    continue;
                }
                Wish::Stop(pack) => {
                    let mut stopped = open.extract_if(|_, it| it.incoming.pack() == pack);
                    let Some((request, download)) = stopped.next() else { continue };
                    send(outbox, Control::Cancel { request });
                    (pack, Ok(download.incoming))
                }
            },
            next = arrived.recv() => {
                let Some((Chunk { request, last, .. }, bytes)) = next else { return Ok(()) };
                if request > requests {
                    return Err(io::Error::other("a chunk came unasked"));
                }
                // After a stop or a failure, the chunks that were already on their way are dropped.
                let Some(download) = open.remove(&request) else { continue };
                let pack = download.incoming.pack();
                match download.write(bytes).await {
                    Ok(going) if !last => {
                        open.insert(request, going);
                        continue;
                    }
                    outcome => {
                        if !last {
                            send(outbox, Control::Cancel { request });
                        }
                        (pack, outcome.map(|done| done.incoming))
                    }
                }
            }
        };
        arrivals::check(handle, peer, pack, outcome);
    }
}

struct Download<'a> {
    handle: &'a Handle,
    incoming: Incoming,
    /// The offset at the last checkpoint, and the news that it is durable.
    kept: u64,
    durable: Option<JoinHandle<()>>,
}

impl<'a> Download<'a> {
    fn new(handle: &'a Handle, incoming: Incoming) -> Self {
        Self { handle, kept: incoming.offset(), incoming, durable: None }
    }

    async fn write(mut self, bytes: Vec<u8>) -> Result<Self, Error> {
        let mut incoming = self.incoming;
        let len = bytes.len() as u64;
        let to_come = incoming.remaining().saturating_sub(len);
        if to_come / TOLD_BYTES < incoming.remaining() / TOLD_BYTES {
            self.handle.tell(Event::Arriving(incoming.pack(), to_come));
        }
        self.incoming = on_disk(len, move || incoming.write(&bytes).map(|()| incoming)).await?;
        let offset = self.incoming.offset();
        if offset - self.kept >= CHECKPOINT_BYTES && self.incoming.remaining() > 0 {
            // One checkpoint syncs while the next arrives. That keeps both the link and the disk
            // busy, and bounds what is in neither.
            if let Some(durable) = self.durable.take() {
                durable.await.ok();
            }
            self.incoming.keep()?;
            let (handle, written) = (self.handle.clone(), self.incoming.written());
            let durable = tokio::spawn(async move {
                // Either fails only as the node stops.
                if handle.synced(written).await.is_ok() {
                    handle.checkpoint().await.ok();
                }
            });
            (self.kept, self.durable) = (offset, Some(durable));
        }
        Ok(self)
    }
}
