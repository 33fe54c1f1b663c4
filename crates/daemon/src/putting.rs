//! Giving raw data to the node.
//!
//! The node discards a put of bytes that it has already. So its copy is read first: if that has
//! rotted, the reader has it deleted, and the put is then stored as any other. If the disk cannot
//! read it, the put's bytes take its place.

use corvid_core::Node;
use corvid_core::io::{Command, Refusal, Reply};
use corvid_core::pack::Extent;
use corvid_core::time::Millis;
use corvid_store::{StagedBytes, Store};
use futures_util::TryStreamExt;
use tokio::sync::oneshot;

use crate::handle::{Handle, Input, Stopped, on_disk};

/// A [`Command::Put`] whose bytes are freed if it never reaches the node.
pub struct Put {
    pub name: String,
    pub bytes: StagedBytes,
    /// Without one, a repeat keeps the one that it has.
    pub priority: Option<u8>,
    pub attributes: Vec<(String, String)>,
}

enum Progress {
    /// With the stored copy that has been read, and whether it was sound.
    Ready(Put, Option<(Extent, bool)>),
    /// The node has a copy there, which has yet to be read.
    Repeats(Put, Extent),
    /// That copy is bad, and the node is keeping it.
    Mends(Put, Extent),
    Done(Result<Reply, Refusal>),
}

impl Progress {
    fn offer(self, node: &mut Node, store: &Store, now: Millis) -> Self {
        let Self::Ready(put, read) = self else { return self };
        let stored = node.locate(&put.name).map(|(_, extent)| extent);
        match stored.filter(|extent| extent.blob == put.bytes.blob) {
            Some(extent) if read == Some((extent, false)) => {
                // Only a whole pack can be mended.
                match node.command(now, Command::Flush) {
                    Ok(_) => Self::Mends(put, extent),
                    refused => Self::Done(refused),
                }
            }
            Some(extent) if read != Some((extent, true)) => Self::Repeats(put, extent),
            _ => {
                let Put { name, bytes, priority, attributes } = put;
                let blob = bytes.blob;
                let priority = node.inspect(now).priority_of_put(&name, blob, priority);
                Self::Done(priority.and_then(|priority| {
                    let bytes = store.hold(bytes);
                    node.command(now, Command::Put { name, bytes, blob, priority, attributes })
                }))
            }
        }
    }
}

impl Handle {
    /// Gives each put's outcome, in order, once those that were taken are durable.
    pub async fn put(&self, puts: Vec<Put>) -> Result<Vec<Result<Reply, Refusal>>, Stopped> {
        let _place = self.0.places.puts.acquire().await.expect("it is never closed");
        self.give_up_inputs_for(puts.iter().map(|put| put.bytes.blob.size).sum()).await;
        let mut written: Vec<_> = puts.iter().map(|put| put.bytes.written()).collect();
        let mut all: Vec<_> = puts.into_iter().map(|put| Progress::Ready(put, None)).collect();
        while all.iter().any(|put| matches!(put, Progress::Ready(..))) {
            let store = self.store().clone();
            let offer = move |node: &mut Node, now| -> Vec<_> {
                all.into_iter().map(|put| put.offer(node, &store, now)).collect()
            };
            let offered = self.change_once_synced(std::mem::take(&mut written), offer).await?;
            all = Vec::with_capacity(offered.len());
            for put in offered {
                all.push(match put {
                    Progress::Repeats(put, extent) => {
                        Progress::Ready(put, Some((extent, self.is_sound(extent).await)))
                    }
                    Progress::Mends(put, extent) => {
                        let next = self.mend(put, extent).await?;
                        if let Progress::Ready(put, _) = &next {
                            written.push(put.bytes.written());
                        }
                        next
                    }
                    other => other,
                });
            }
        }
        let outcome = |put| if let Progress::Done(outcome) = put { Some(outcome) } else { None };
        Ok(all.into_iter().filter_map(outcome).collect())
    }

    /// The put then goes on with a copy, as any repeat does.
    async fn mend(&self, put: Put, extent: Extent) -> Result<Progress, Stopped> {
        let (store, Put { name, bytes, priority, attributes }) = (self.store().clone(), put);
        let mend = move || store.mend(extent, bytes).and_then(|()| store.copy(extent));
        let copy = on_disk(extent.blob.size, mend).await;
        self.checkpoint().await.map_err(|_| Stopped)?;
        Ok(match copy {
            Ok(bytes) => {
                Progress::Ready(Put { name, bytes, priority, attributes }, Some((extent, true)))
            }
            Err(_) => Progress::Done(Err(Refusal::Unreadable(name))),
        })
    }

    async fn is_sound(&self, extent: Extent) -> bool {
        let Ok(chunks) = self.read(extent) else { return false };
        let is_sound = chunks.try_for_each(|_| std::future::ready(Ok(()))).await.is_ok();
        if !is_sound {
            // The put would be refused if the pack went while it was being mended.
            let (reply, ruled) = oneshot::channel();
            self.send(Input::AwaitRuling(extent.pack, reply));
            ruled.await.ok();
        }
        is_sound
    }
}
