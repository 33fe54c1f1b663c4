//! The thread that waits for the disk, and the only way out for whatever reveals a fact.
//!
//! All steps that arrive during one commit share the next, so the cost of an fsync falls as the
//! load rises. A step that somebody waits for is committed at once, and any other waits for company.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use corvid_core::io::{Event, Notice};
use corvid_core::planted::Bug;
use corvid_store::{Committer, Usage};

use crate::event_log;
use crate::handle::{Answer, Handle};
use crate::session::Outgoing;

/// How often freed room is given back, and the node told what the file system has left.
const HOUSEKEEPING_GAP: Duration = Duration::from_millis(500);
/// How long writes that nobody waits for may stay unsynced. A crash takes back no more than these.
const LINGER: Duration = Duration::from_secs(1);

/// What may not leave until its step's writes, and all earlier ones, are durable.
#[derive(Default)]
pub struct Held {
    pub has_writes: bool,
    pub disk_events: Vec<event_log::Event>,
    pub notices: Vec<Notice>,
    pub sends: Vec<Outgoing>,
    pub answers: Vec<Answer>,
}

impl Held {
    pub fn is_empty(&self) -> bool {
        !self.has_writes
            && self.notices.is_empty()
            && self.sends.is_empty()
            && self.answers.is_empty()
    }

    /// Whether a peer, a client or the feed is to hear of it.
    fn is_awaited(&self) -> bool {
        let is_for_feed = |notice: &Notice| {
            matches!(notice, Notice::Final { .. } | Notice::Delivered { .. } | Notice::Retired(_))
        };
        !self.sends.is_empty() || !self.answers.is_empty() || self.notices.iter().any(is_for_feed)
    }
}

pub struct Writer {
    committer: Committer,
    handle: Handle,
    full: bool,
}

impl Writer {
    pub fn new(committer: Committer, handle: Handle) -> Self {
        Self { committer, handle, full: false }
    }

    /// Returns once the engine has gone and its last step is durable. After an error, what was
    /// held is dropped unseen.
    pub fn run(mut self, steps: &Receiver<Held>) -> corvid_store::Result<()> {
        let (mut commit_at, mut housekeeping_at) = (Instant::now(), Instant::now());
        let mut waiting = Vec::new();
        loop {
            let seen = waiting.len();
            let wait = commit_at.min(housekeeping_at).saturating_duration_since(Instant::now());
            match steps.recv_timeout(wait) {
                Ok(first) => waiting.extend([first].into_iter().chain(steps.try_iter())),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.commit(waiting),
            }
            // On a full disk, puts wait for the room that a commit frees.
            let awaited = waiting[seen..].iter().any(Held::is_awaited) || self.full;
            if awaited || Instant::now() >= commit_at {
                self.commit(std::mem::take(&mut waiting))?;
                commit_at = Instant::now() + LINGER;
            }
            if Instant::now() >= housekeeping_at {
                self.keep_house()?;
                housekeeping_at = Instant::now() + HOUSEKEEPING_GAP;
            }
        }
    }

    fn commit(&mut self, mut steps: Vec<Held>) -> corvid_store::Result<()> {
        if Bug::AcknowledgeBeforeSync.is_planted() {
            self.release_early(&mut steps);
        }
        let began = Instant::now();
        if self.committer.commit()? {
            let took = began.elapsed();
            self.handle.counters().commits.add(1);
            self.handle.counters().commit_microseconds.add(took.as_micros() as u64);
            self.handle.note_commit(took);
        }
        self.release(steps);
        Ok(())
    }

    /// The planted bug, on a disk that is slow enough for it to show.
    fn release_early(&self, steps: &mut Vec<Held>) {
        let disk_events = steps.iter_mut().flat_map(|step| step.disk_events.drain(..)).collect();
        self.release(std::mem::replace(steps, vec![Held { disk_events, ..Held::default() }]));
        if !steps[0].disk_events.is_empty() {
            std::thread::sleep(HOUSEKEEPING_GAP);
        }
    }

    fn release(&self, mut steps: Vec<Held>) {
        self.handle.log_events(steps.iter_mut().flat_map(|step| {
            let notices = step.notices.iter().map(event_log::Event::from);
            step.disk_events.drain(..).chain(notices)
        }));
        let notices: Vec<_> = steps.iter_mut().flat_map(|step| step.notices.drain(..)).collect();
        if !notices.is_empty() {
            self.handle.0.notices.send(notices.into()).ok();
        }
        for step in steps {
            step.sends.into_iter().for_each(|message| message.send(self.handle.counters()));
            step.answers.into_iter().for_each(|answer| answer());
        }
    }

    fn keep_house(&mut self) -> corvid_store::Result<()> {
        if let Err(error) = self.committer.collect() {
            tracing::warn!(%error, "cannot give freed room back");
        }
        let Usage { metadata_bytes, free_bytes } = self.committer.usage()?;
        let data = self.handle.settings().data.display();
        match (std::mem::replace(&mut self.full, free_bytes == 0), self.full) {
            (false, true) => tracing::warn!(%data, "the file system is full; refusing new data"),
            (true, false) => tracing::info!(%data, "the file system has room again"),
            _ => {}
        }
        self.handle.counters().metadata_bytes.set(metadata_bytes);
        self.handle.counters().free_bytes.set(free_bytes);
        self.handle.tell(Event::Disk { metadata_bytes, free_bytes });
        Ok(())
    }
}
