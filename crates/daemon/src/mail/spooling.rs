//! The spool's work, in the order in which the node asked for it.

use corvid_core::ids::PackId;
use corvid_core::io::Event;
use corvid_core::io::mail::{MailEvent, Piece};
use corvid_mail::{Spool, Taken, Warning};
use corvid_store::{Error, Incoming, STEP_BYTES};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use crate::handle::{Handle, on_disk};

/// A pack's first piece takes a folder and a file.
const INODES_A_PIECE: u64 = 2;

pub enum Job {
    Keep(Piece, Vec<u8>),
    Assemble(Box<Incoming>),
    Delete(PackId),
    /// Is answered when all before it is done.
    Mark(oneshot::Sender<()>),
}

pub async fn run(handle: Handle, mut spool: Spool, mut jobs: mpsc::UnboundedReceiver<Job>) {
    let (mut warning, mut copies) = (Warning::default(), JoinSet::new());
    // Pieces that are being copied into the store still count as spooled.
    let mut taken_bytes = 0;
    loop {
        handle.counters().spool_bytes.set(spool.disk_bytes() + taken_bytes);
        let job = tokio::select! {
            Some(Ok(bytes)) = copies.join_next() => {
                taken_bytes -= bytes;
                continue;
            }
            job = jobs.recv() => job,
        };
        match job {
            Some(Job::Keep(Piece { pack, offset, length }, bytes)) => {
                handle.clear_inodes(INODES_A_PIECE, Some(pack)).await;
                let kept;
                (kept, spool) =
                    on_disk(length, move || (spool.put(pack, offset, &bytes), spool)).await;
                if let Err(error) = kept {
                    warning.give(format_args!("cannot keep a piece of a pack: {error}"));
                }
            }
            Some(Job::Assemble(incoming)) => {
                let (pack, before) = (incoming.pack(), spool.disk_bytes());
                let (pieces, handle) = (spool.take(pack), handle.clone());
                let copied = copy_step(pieces, *incoming).await;
                if copied.as_ref().is_ok_and(|(_, incoming)| incoming.remaining() > 0) {
                    // Letters go on arriving meanwhile.
                    let bytes = before - spool.disk_bytes();
                    taken_bytes += bytes;
                    copies.spawn(async move {
                        let copied = copy_rest(&handle, copied).await;
                        tokio::spawn(finish(handle, pack, copied));
                        bytes
                    });
                } else {
                    tokio::spawn(finish(handle, pack, copied));
                }
            }
            Some(Job::Delete(pack)) => {
                if let Some(pieces) = spool.take(pack) {
                    on_disk(u64::MAX, move || drop(pieces)).await;
                }
            }
            Some(Job::Mark(reached)) => _ = reached.send(()),
            None => return,
        }
    }
}

/// The pieces that are left, and the pack that they go into.
type Copied = Result<(Option<Taken>, Incoming), Error>;

/// A session may have brought the pack's start already.
async fn copy_step(mut pieces: Option<Taken>, mut incoming: Incoming) -> Copied {
    let end = incoming.offset() + incoming.remaining().min(STEP_BYTES);
    on_disk(incoming.remaining(), move || {
        while incoming.offset() < end {
            let bytes = pieces.as_mut().and_then(|pieces| pieces.read_from(incoming.offset()));
            incoming.write(&bytes.ok_or(Error::Incomplete(incoming.pack()))?)?;
        }
        Ok((pieces.filter(|_| incoming.remaining() > 0), incoming))
    })
    .await
}

async fn copy_rest(handle: &Handle, copied: Copied) -> Copied {
    let (mut pieces, mut incoming) = copied?;
    while incoming.remaining() > 0 {
        incoming.keep()?;
        handle.synced(incoming.written()).await?;
        // It fails only as the node stops.
        handle.checkpoint().await.ok();
        (pieces, incoming) = copy_step(pieces, incoming).await?;
    }
    Ok((pieces, incoming))
}

async fn finish(handle: Handle, pack: PackId, copied: Copied) {
    let stored = async { handle.checked(copied?.1).await?.finish() };
    handle.tell(Event::Mail(match stored.await {
        Ok(manifest) => {
            handle.counters().packs_fetched.add(1);
            MailEvent::Assembled(manifest)
        }
        Err(error) => {
            tracing::warn!(%error, "cannot store a pack that came in letters");
            handle.counters().fetches_failed.add(1);
            MailEvent::NotAssembled(pack)
        }
    }));
}
