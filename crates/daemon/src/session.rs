//! A session with one peer: the core's messages, and packs in both directions.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use corvid_core::fleet::Contact;
use corvid_core::ids::NodeId;
use corvid_core::io::Event;
use corvid_core::wire::{Decoder, Encoder, Message};
use corvid_link::{Inbox, Links, Outbox, Session};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::counters::Counters;
use crate::handle::{Handle, Input};
use crate::transfer::{self, Credit, Fetcher, Frame, Router};

/// How many of a peer's messages may wait for the engine. Beyond that, TCP holds the peer back.
const QUEUED_MESSAGES: usize = 32;

/// The engine's end of a session.
pub struct Link {
    outbox: Outbox,
    encoder: Box<RefCell<Encoder>>,
    pub fetcher: Fetcher,
}

/// A message that is bound to its session, however long it then waits for the disk.
pub struct Outgoing(Outbox, Vec<u8>);

impl Link {
    /// Messages must be sent in the order in which they are prepared, unless they may overtake.
    pub fn prepare(&self, message: &Message) -> Outgoing {
        let bytes = self.encoder.borrow_mut().encode(message);
        Outgoing(self.outbox.clone(), Frame::Core(&bytes).encode())
    }
}

impl Outgoing {
    pub fn bytes(&self) -> usize {
        self.1.len()
    }

    pub fn send(self, counters: &Counters) {
        counters.message_bytes_sent.add(self.1.len() as u64);
        self.0.send(self.1);
    }
}

/// Runs each session that the links bring.
pub async fn accept(mut links: Links, handle: Handle) {
    let mut latest: HashMap<NodeId, JoinHandle<()>> = HashMap::new();
    loop {
        let session = links.next().await;
        let (peer, handle) = (session.peer, handle.clone());
        let replaced = latest.remove(&peer);
        let task = tokio::spawn(async move {
            // The links have closed it. Waiting for its last event keeps each peer's in order.
            if let Some(replaced) = replaced {
                replaced.await.ok();
            }
            run(session, &handle).await;
        });
        latest.insert(peer, task);
    }
}

async fn run(session: Session, handle: &Handle) {
    let Session { peer, outbox, inbox, payload, round_trip, answer_time, is_contested } = session;
    let (time_scale, data_scale) = (handle.settings().time_scale(), handle.settings().data_scale());
    let round_trip = round_trip.mul_f64(time_scale);
    let is_far = round_trip > Duration::from_millis(2 * Contact::NEAR);
    let credit = Credit::new(answer_time, is_far, time_scale, data_scale);
    let (fetcher, router, transfers) = transfer::open(handle, peer, &outbox, payload, credit);
    handle.counters().sessions.add(1);
    handle.counters().contested_sessions.add(is_contested.into());
    handle.send(Input::LinkUp(
        peer,
        Link { outbox: outbox.clone(), encoder: Box::default(), fetcher },
    ));
    if is_far {
        handle.tell(Event::LinkIsFar(peer, round_trip.as_millis() as u64));
    }
    let messages = async {
        if let Err(cause) = receive(peer, inbox, router, handle).await {
            tracing::warn!(peer = handle.fleet().node(peer).name, cause, "ending a session");
        }
        outbox.close();
    };
    tokio::join!(messages, transfers);
    handle.send(Input::LinkDown(peer));
}

async fn receive(
    peer: NodeId,
    mut inbox: Inbox,
    router: Router,
    handle: &Handle,
) -> Result<(), String> {
    let places = Arc::new(Semaphore::new(QUEUED_MESSAGES));
    let mut decoder = Decoder::default();
    while let Some(bytes) = inbox.recv().await {
        match Frame::decode(&bytes)? {
            Frame::Core(bytes) => {
                handle.counters().message_bytes_received.add(bytes.len() as u64);
                let place = places.clone().acquire_owned().await.expect("it is never closed");
                let message = decoder.decode(bytes).map_err(|error| error.to_string())?;
                handle.send(Input::Received(Event::Received(peer, message), place));
            }
            Frame::Transfer(control) => router.route(control)?,
        }
    }
    Ok(())
}
