//! The only way out for whatever reveals a fact: the core's barrier, shared by the engine and the writer.

use std::time::{Duration, Instant};

use corvid_core::io::barrier::{Barrier, StepNumber};
use corvid_core::io::{Effect, Notice, Write};
use corvid_core::record::Record;
use parking_lot::{Condvar, Mutex};

use crate::event_log;
use crate::handle::{Answer, Handle};
use crate::session::Outgoing;

/// With more than this waiting for the disk, the engine takes no input until a commit has ended.
/// Sessions and clients then wait, since each has only so many places in the engine's queue.
const MOST_HELD_BYTES: usize = 32 << 20;
/// What a write, a notice or an answer counts for.
const ITEM_BYTES: usize = 256;

pub enum Held {
    Log(event_log::Event),
    Notice(Notice),
    Send(Outgoing),
    Answer(Answer),
    /// An effect that the engine has carried out itself.
    Done,
}

pub struct Holding {
    handle: Handle,
    origin: Instant,
    /// `None` once the store has failed. All that was held, or comes later, is dropped unseen.
    state: Mutex<Option<State>>,
    commit_is_due: Condvar,
    commit_has_ended: Condvar,
}

#[derive(Default)]
struct State {
    barrier: Barrier<Held>,
    /// What came before the commit that is under way began, and what has come since.
    committing_bytes: usize,
    later_bytes: usize,
    is_closed: bool,
}

/// What the writer has been waiting for.
pub enum Turn {
    Commit(StepNumber),
    /// The engine has gone, and this was its last step.
    Last(StepNumber),
    Idle,
}

impl Holding {
    pub fn new(handle: Handle) -> Self {
        let (commit_is_due, commit_has_ended) = Default::default();
        let state = Mutex::new(Some(State::default()));
        Self { handle, origin: Instant::now(), state, commit_is_due, commit_has_ended }
    }

    /// Hands a step's writes to the store, and its effects to the barrier in the form that `form` gives.
    pub fn step(
        &self,
        writes: Vec<Write>,
        effects: Vec<Effect>,
        mut form: impl FnMut(Effect) -> Held,
    ) {
        self.pass(|barrier, bytes, free| {
            barrier.step(&writes, self.now());
            *bytes += writes.len() * ITEM_BYTES;
            if self.handle.0.event_log.is_some() {
                let events = writes.iter().filter_map(disk_event);
                free.extend(events.filter_map(|event| barrier.pass_note(Held::Log(event))));
            }
            // Under the lock, so that a commit which counts this step also holds its writes.
            self.handle.store().apply(writes);
            for effect in effects {
                free.extend(barrier.pass(effect, |effect| {
                    let held = form(effect);
                    *bytes += held.bytes();
                    held
                }));
            }
        });
    }

    /// With `kept`, the answers also wait for the fetched bytes that the store has been given.
    pub fn answer(&self, answers: Vec<Answer>, kept: bool) {
        self.pass(|barrier, bytes, free| {
            if kept {
                barrier.step_of_driver();
            }
            *bytes += answers.len() * ITEM_BYTES;
            free.extend(answers.into_iter().filter_map(|it| barrier.pass_answer(Held::Answer(it))));
        });
    }

    /// Lets out what `fill` leaves in its list, and then waits if too much is held.
    fn pass(&self, fill: impl FnOnce(&mut Barrier<Held>, &mut usize, &mut Vec<Held>)) {
        let mut guard = self.state.lock();
        let Some(state) = &mut *guard else { return };
        let (due_before, mut bytes, mut free) = (state.barrier.commit_at(), 0, Vec::new());
        fill(&mut state.barrier, &mut bytes, &mut free);
        if self.handle.store().has_misled() {
            *guard = None;
            self.commit_is_due.notify_one();
            return;
        }
        state.later_bytes += bytes.saturating_sub(free.iter().map(Held::bytes).sum());
        self.let_out(free);
        if state.barrier.commit_at() != due_before {
            self.commit_is_due.notify_one();
        }
        while guard.as_ref().is_some_and(|s| s.committing_bytes + s.later_bytes > MOST_HELD_BYTES) {
            self.commit_is_due.notify_one();
            self.commit_has_ended.wait(&mut guard);
        }
    }

    /// Tells the writer that the engine has gone.
    pub fn close(&self) {
        for state in self.state.lock().iter_mut() {
            state.is_closed = true;
        }
        self.commit_is_due.notify_one();
    }

    /// Has the writer ask again how long to wait.
    pub fn rouse(&self) {
        let _state = self.state.lock();
        self.commit_is_due.notify_one();
    }

    /// Waits until a commit is due, or `until`. With `haste`, no write lingers.
    pub fn next_turn(&self, until: impl Fn() -> Instant, haste: bool) -> Turn {
        let mut guard = self.state.lock();
        loop {
            // The commit fails, with the store's reason.
            let Some(state) = &mut *guard else { return Turn::Last(0) };
            let due = state.barrier.commit_at().map(|at| self.origin + Duration::from_millis(at));
            let (now, until) = (Instant::now(), until());
            if state.is_closed {
                return Turn::Last(state.barrier.begin_commit());
            } else if due.is_some_and(|due| haste || due <= now)
                || state.later_bytes > MOST_HELD_BYTES
            {
                state.committing_bytes = std::mem::take(&mut state.later_bytes);
                return Turn::Commit(state.barrier.begin_commit());
            } else if until <= now {
                return Turn::Idle;
            }
            self.commit_is_due.wait_until(&mut guard, due.map_or(until, |due| due.min(until)));
        }
    }

    /// Lets out what waited for the steps up to this one, which are now durable.
    pub fn release(&self, step: StepNumber) {
        // Under the lock, so that nothing from the engine overtakes it.
        if let Some(state) = &mut *self.state.lock() {
            state.committing_bytes = 0;
            self.let_out(state.barrier.release(step).collect());
        }
        self.commit_has_ended.notify_one();
    }

    pub fn abandon(&self) {
        *self.state.lock() = None;
        self.commit_has_ended.notify_one();
    }

    fn now(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }

    /// The audit's log and the feed hear first, so that nobody can know more than they do.
    fn let_out(&self, held: Vec<Held>) {
        let (mut events, mut notices, mut rest) = (Vec::new(), Vec::new(), Vec::new());
        for held in held {
            match held {
                Held::Log(event) => events.push(event),
                Held::Notice(notice) => {
                    events.extend(self.handle.0.event_log.as_ref().map(|_| (&notice).into()));
                    notices.push(notice);
                }
                other => rest.push(other),
            }
        }
        if !events.is_empty() {
            self.handle.log_events(events);
        }
        if !notices.is_empty() {
            // It fails only while nobody listens.
            self.handle.0.notices.send(notices.into()).ok();
        }
        for held in rest {
            match held {
                Held::Send(message) => message.send(self.handle.counters()),
                Held::Answer(answer) => answer(),
                _ => {}
            }
        }
    }
}

impl Held {
    fn bytes(&self) -> usize {
        match self {
            Self::Send(message) => ITEM_BYTES + message.bytes(),
            _ => ITEM_BYTES,
        }
    }
}

fn disk_event(write: &Write) -> Option<event_log::Event> {
    match write {
        Write::Put(Record::Pack(manifest)) => Some(event_log::Event::Stored(manifest.clone())),
        Write::DropPack(pack) | Write::Rename { from: pack, .. } => {
            Some(event_log::Event::Dropped(*pack))
        }
        _ => None,
    }
}
