//! The spool's work, in the order in which the node asked for it.

use corvid_core::ids::PackId;
use corvid_core::io::Event;
use corvid_core::io::mail::{MailEvent, Piece};
use corvid_core::pack::SharedManifest;
use corvid_mail::{Spool, Taken, Warning};
use corvid_store::{Error, Incoming};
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
    let (mut warning, mut syncing) = (Warning::default(), JoinSet::new());
    loop {
        handle.counters().spool_bytes.set(spool.disk_bytes());
        while syncing.try_join_next().is_some() {}
        match jobs.recv().await {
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
                let (pack, pieces) = (incoming.pack(), spool.take(incoming.pack()));
                let copied = on_disk(incoming.remaining(), move || copy(pieces, *incoming)).await;
                // Letters go on arriving while the disk syncs.
                syncing.spawn(finish(handle.clone(), pack, copied));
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

/// A session may have brought the pack's start already.
fn copy(mut pieces: Option<Taken>, mut incoming: Incoming) -> Result<Incoming, Error> {
    while incoming.remaining() > 0 {
        let bytes = pieces.as_mut().and_then(|pieces| pieces.read_from(incoming.offset()));
        incoming.write(&bytes.ok_or(Error::Incomplete(incoming.pack()))?)?;
    }
    Ok(incoming)
}

async fn finish(handle: Handle, pack: PackId, copied: Result<Incoming, Error>) {
    let stored = async { stored(&handle, copied?).await };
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

async fn stored(handle: &Handle, incoming: Incoming) -> Result<SharedManifest, Error> {
    handle.synced(incoming.written()).await?;
    on_disk(incoming.work_to_finish(), move || incoming.finish()).await
}
