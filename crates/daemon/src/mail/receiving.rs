//! Opening what the carriers bring, no faster than the engine and the spool take it.

use std::sync::Arc;

use corvid_core::io::Event;
use corvid_core::io::mail::{Letter, MailEvent};
use corvid_mail::{Contents, Opened, Warning};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::posting::Desk;
use super::{Job, Office};
use crate::handle::{Handle, Input, on_disk};

/// How many letters may wait for the engine.
const QUEUED_LETTERS: usize = 4;

pub async fn run(office: &Arc<Office>, arrivals: &mut mpsc::Receiver<Vec<u8>>) {
    let (handle, places) = (&office.handle, Arc::new(Semaphore::new(QUEUED_LETTERS)));
    let mut warning = Warning::default();
    while let Some(bytes) = arrivals.recv().await {
        let place = places.clone().acquire_owned().await.expect("it is never closed");
        let opener = office.clone();
        match on_disk(bytes.len() as u64, move || open(&opener, &bytes)).await {
            Ok(Some(event)) => handle.send(Input::Received(Event::Mail(event), place)),
            Ok(None) => {}
            Err(cause) => {
                warning.give(format_args!("refusing a letter: {cause}"));
                count_refusal(handle, cause);
            }
        }
        let (mark, reached) = oneshot::channel();
        office.spool.send(Job::Mark(mark)).ok();
        reached.await.ok();
    }
}

pub async fn count_unread(office: &Office, unread: &mut mpsc::UnboundedReceiver<String>) {
    while let Some(cause) = unread.recv().await {
        count_refusal(&office.handle, cause);
    }
}

fn count_refusal(handle: &Handle, cause: String) {
    handle.0.mail.note_refusal(cause);
    handle.counters().letters_refused.add(1);
}

fn open(office: &Arc<Office>, bytes: &[u8]) -> Result<Option<MailEvent>, String> {
    let handle = &office.handle;
    match office.sealer.open(bytes).map_err(|refusal| refusal.to_string())? {
        Opened::Unreadable(from) => Desk::of(office, from).send_key(),
        Opened::From(_, Contents::Greeting(charter)) if charter.is_empty() => {}
        Opened::From(_, Contents::Greeting(charter)) => {
            _ = office.introductions.send_replace(charter)
        }
        Opened::From(from, Contents::Letter(text)) => {
            let name = handle.fleet().node(from).name.clone();
            let letter = Letter::decode(&text).map_err(|cause| format!("from {name}: {cause}"))?;
            handle.counters().letters_received.add(1);
            handle.counters().letter_bytes_received.add(bytes.len() as u64);
            handle.counters().payload_bytes_received.add(letter.payload_bytes());
            handle.0.mail.update(from, |it| it.received += 1);
            return Ok(Some(MailEvent::Arrived(from, Box::new(letter))));
        }
    }
    Ok(None)
}
