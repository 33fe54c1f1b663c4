//! Serving a peer's requests from the store, a chunk at a time and the lowest rank first.

use std::collections::BTreeMap;
use std::io;
use std::time::Instant;

use corvid_link::Outbox;
use corvid_store::Reader;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;

use super::credit::Credit;
use super::frame::{Chunk, Control, Request};
use super::{MAX_QUEUED, send};
use crate::handle::{Handle, next_chunk_in};
use crate::rot::Served;

/// What the receiver says to the sender.
pub enum Demand {
    Request(Request),
    Cancel { request: u64 },
    Confirm,
}

/// A request that has bytes left to send.
enum Open {
    Unread(Request),
    Reading(Box<(Reader, Served)>),
}

/// The open requests, by rank and then by number.
#[derive(Default)]
struct Requests {
    open: BTreeMap<(u64, u64), Open>,
    count: u64,
}

pub async fn run(
    handle: &Handle,
    outbox: &Outbox,
    mut demands: mpsc::Receiver<Demand>,
    mut credit: Credit,
    mut channel: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut requests = Requests::default();
    let (mut unwritten, mut spare): (Option<Vec<u8>>, _) = (None, Vec::new());
    loop {
        while let Ok(demand) = demands.try_recv() {
            requests.hear(demand, &mut credit)?;
        }
        let next = credit.has_room().then(|| requests.open.pop_first()).flatten();
        if next.is_none() && unwritten.is_none() {
            spare = Vec::new();
            let Some(demand) = demands.recv().await else { return Ok(()) };
            requests.hear(demand, &mut credit)?;
            continue;
        }
        let writing = async {
            let Some(bytes) = unwritten.take() else { return Ok(Vec::new()) };
            channel.write_all(&bytes).await?;
            handle.counters().payload_bytes_sent.add(bytes.len() as u64);
            channel.flush().await.map(|()| bytes)
        };
        let Some((key @ (_, request), open)) = next else {
            writing.await?;
            continue;
        };
        // The next chunk is read and verified while the last one is encrypted.
        let ((reader, bytes), written) =
            tokio::join!(read(handle, open, credit.chunk_bytes(), spare), writing);
        spare = written?;
        let confirm = credit.spend(bytes.len() as u64, Instant::now());
        let (len, last) = (bytes.len() as u32, reader.is_none());
        send(outbox, Control::Chunk(Chunk { request, len, last, confirm }));
        requests.open.extend(reader.map(|reader| (key, Open::Reading(Box::new(reader)))));
        unwritten = Some(bytes);
    }
}

impl Requests {
    fn hear(&mut self, demand: Demand, credit: &mut Credit) -> io::Result<()> {
        match demand {
            Demand::Request(_) if self.open.len() >= MAX_QUEUED => {
                return Err(io::Error::other("the peer has too many open requests"));
            }
            Demand::Request(request) => {
                self.count += 1;
                self.open.insert((request.rank, self.count), Open::Unread(request));
            }
            Demand::Cancel { request } => self.open.retain(|&(_, number), _| number != request),
            Demand::Confirm => credit.confirm(Instant::now()),
        }
        Ok(())
    }
}

/// The next chunk, and the reader if it has more. A pack that is not here gets one empty chunk.
async fn read(
    handle: &Handle,
    open: Open,
    limit: usize,
    buffer: Vec<u8>,
) -> (Option<(Reader, Served)>, Vec<u8>) {
    let reading = match open {
        Open::Unread(Request { pack, from, .. }) => Served::begin(handle, pack, from),
        Open::Reading(reading) => Some(*reading),
    };
    let Some((reader, mut served)) = reading else { return (None, Vec::new()) };
    match next_chunk_in(buffer, reader, limit).await {
        Ok((reader, bytes)) => {
            served.follow(&reader);
            ((reader.remaining() > 0).then_some((reader, served)), bytes)
        }
        Err(error) => {
            tracing::warn!(%error, "cannot serve a pack");
            (None, Vec::new())
        }
    }
}
