//! What waits for the disk, and when a commit is due. Every driver puts its steps through this.
//!
//! Steps that write are numbered. Each thing that could reveal one is held until that step is
//! durable, and no longer: a message about shards that were durable long ago leaves at once.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::mail::MailEffect;
use super::{Effect, Notice, Write};
use crate::ids::{NodeId, PackId};
use crate::ledger::{SeriesId, ShardKey};
use crate::planted::Bug;
use crate::record::{Record, RecordKey};
use crate::sync::SyncMessage;
use crate::time::{Millis, SECOND};
use crate::wire::{Message, Outcome};

/// How long writes that nobody waits for may stay unsynced. A crash takes back no more than these.
pub const LINGER: Millis = SECOND;

/// The number of a step among those that write, from 1.
pub type StepNumber = u64;

/// `T` is the driver's form of whatever is held.
#[derive(Debug)]
pub struct Barrier<T> {
    durable: StepNumber,
    /// The last step that a commit has taken up.
    begun: StepNumber,
    /// For each step after `durable`, what waits for it, in the order in which it came.
    held: VecDeque<Vec<T>>,
    commit_at: Option<Millis>,
    /// When the last step came.
    now: Millis,
    /// The last step to write each shard and pack, unless that is durable.
    unsynced: FxHashMap<RecordKey, StepNumber>,
    /// The last step to write another kind of record, such as a fold, which any fact may rest on.
    opaque: StepNumber,
    /// What the last message to each peer waits for. Later ones stay behind it.
    last_message: FxHashMap<NodeId, StepNumber>,
    /// What the last job to be held waits for. The order to stop it stays behind it.
    last_job: StepNumber,
    /// What the last order to suspend or resume a job waits for. Later jobs may need its cores.
    last_suspension: StepNumber,
}

impl<T> Default for Barrier<T> {
    fn default() -> Self {
        Self {
            durable: 0,
            begun: 0,
            held: VecDeque::new(),
            commit_at: None,
            now: 0,
            unsynced: FxHashMap::default(),
            opaque: 0,
            last_message: FxHashMap::default(),
            last_job: 0,
            last_suspension: 0,
        }
    }
}

impl<T> Barrier<T> {
    /// Begins a step. Its effects and answers are then passed in their order. `now` may be on any
    /// clock, and [`Self::commit_at`] is on the same.
    pub fn step(&mut self, writes: &[Write], now: Millis) {
        self.now = now;
        if writes.is_empty() {
            return;
        }
        self.step_of_driver();
        let step = self.written();
        for write in writes {
            let Write::Put(record) = write else { continue };
            match record {
                Record::Pack(_) => _ = self.unsynced.insert(record.key(), step),
                Record::Shard(..) | Record::News(..) => {
                    self.unsynced
                        .extend(record.shard_keys().map(|it| (RecordKey::Shard(it), step)));
                }
                Record::OpenItem { .. }
                | Record::Partial(_)
                | Record::Piece(..)
                | Record::Clocks(_)
                | Record::Postmarks(_)
                | Record::Gaps(_)
                | Record::Bookmarks(..)
                | Record::ResumePoint(..)
                | Record::Rests(..)
                | Record::SavedChecks(_)
                | Record::SavedSweeps(_)
                | Record::Tickets(_)
                | Record::Waited(..)
                | Record::Bare(_)
                | Record::Trend(_)
                | Record::ReleaseRank(..)
                | Record::Running(_) => {}
                _ => self.opaque = step,
            }
        }
    }

    /// Numbers writes that the driver has made on its own, as if they were a step's.
    pub fn step_of_driver(&mut self) {
        self.held.push_back(Vec::new());
        self.commit_at.get_or_insert(self.now + LINGER);
    }

    /// Gives the effect back, in the driver's form, if it can be carried out at once.
    pub fn pass(&mut self, effect: Effect, form: impl FnOnce(Effect) -> T) -> Option<T> {
        let (step, is_awaited) = match &effect {
            Effect::Send(peer, message) => (self.turn_of(*peer, message), true),
            Effect::Mail(MailEffect::Post(..)) if !Bug::PostBeforeSync.is_planted() => {
                (self.written(), true)
            }
            Effect::Commit => (self.written(), true),
            Effect::Notice(notice) => (self.written(), is_for_clients(notice)),
            Effect::Run(job) if job.after_sync => {
                self.last_job = self.written();
                (self.last_job, true)
            }
            // It would take the slot of a job that is held.
            Effect::Run(job) if job.ahead => (self.last_job, false),
            Effect::Run(_) => (self.last_suspension, false),
            Effect::Stop(_) => (self.last_job, true),
            Effect::Suspend(_) | Effect::Resume(_) => {
                self.last_suspension = self.last_job;
                (self.last_job, true)
            }
            _ => (0, false),
        };
        self.hold(step, is_awaited, form(effect))
    }

    /// The same for an answer to a client, which may show anything that the node knows.
    pub fn pass_answer(&mut self, answer: T) -> Option<T> {
        self.hold(self.written(), true, answer)
    }

    /// The same for a note on the step that nobody waits for, and so brings no commit forward.
    pub fn pass_note(&mut self, note: T) -> Option<T> {
        self.hold(self.written(), false, note)
    }

    /// When the next commit should begin, if any step has yet to be taken up by one.
    pub fn commit_at(&self) -> Option<Millis> {
        self.commit_at
    }

    /// Gives the last step that the commit must hold.
    pub fn begin_commit(&mut self) -> StepNumber {
        (self.begun, self.commit_at) = (self.written(), None);
        self.begun
    }

    /// Notes that the steps up to this one are durable, and gives what waited for them, in order.
    pub fn release(&mut self, step: StepNumber) -> impl Iterator<Item = T> {
        let steps = step.saturating_sub(self.durable);
        self.durable += steps;
        // The simulator releases a commit step by step, and one pass over the keys will do.
        if self.durable >= self.begun {
            self.unsynced.retain(|_, written| *written > step);
        }
        self.held.drain(..steps as usize).flatten()
    }

    pub fn durable(&self) -> StepNumber {
        self.durable
    }

    pub fn written(&self) -> StepNumber {
        self.durable + self.held.len() as u64
    }

    fn hold(&mut self, step: StepNumber, is_awaited: bool, item: T) -> Option<T> {
        if step <= self.durable {
            return Some(item);
        }
        if is_awaited && step > self.begun {
            self.commit_at = self.commit_at.map(|at| at.min(self.now));
        }
        self.held[(step - self.durable - 1) as usize].push(item);
        None
    }

    /// The step that a message waits for.
    fn turn_of(&mut self, peer: NodeId, message: &Message) -> StepNumber {
        if self.held.is_empty() || message.may_overtake() || Bug::AcknowledgeBeforeSync.is_planted()
        {
            return 0;
        }
        let revealed = self.revealed_by(message);
        let last = self.last_message.entry(peer).or_default();
        *last = revealed.max(*last);
        *last
    }

    /// The last step of which the message could tell. Steps become durable in order, so all that
    /// led to its facts is then durable too. A kind that is not listed may tell of anything.
    fn revealed_by(&self, message: &Message) -> StepNumber {
        match message {
            Message::Clocks(_)
            | Message::Status { .. }
            | Message::Handed(_)
            | Message::PieceHeard
            | Message::Receipt { outcome: Outcome::NoRoom | Outcome::NotNow, .. }
            | Message::Sync(
                SyncMessage::Compared
                | SyncMessage::Pull(_)
                | SyncMessage::Sweeps(_)
                | SyncMessage::Sift { .. }
                | SyncMessage::Served
                | SyncMessage::Sifted
                | SyncMessage::Ping
                | SyncMessage::Pong,
            ) => 0,
            Message::Sync(SyncMessage::Compare(parcel) | SyncMessage::Facts { parcel, .. }) => {
                parcel.shards().iter().map(|&(key, _)| self.step_of_shard(key)).max().unwrap_or(0)
            }
            Message::Consign { manifest, .. } => self.step_of_pack(manifest.pack()),
            Message::Entrust { pack, .. } | Message::Receipt { pack, .. } => {
                self.step_of_pack(*pack)
            }
            _ => self.written(),
        }
    }

    fn step_of_shard(&self, key: ShardKey) -> StepNumber {
        self.step_of(RecordKey::Shard(key)).max(self.opaque)
    }

    /// Its record claims its bytes, and its series holds its copy tokens.
    fn step_of_pack(&self, pack: PackId) -> StepNumber {
        let tokens = self.step_of_shard(ShardKey::Packs(SeriesId::of(pack)));
        self.step_of(RecordKey::Pack(pack)).max(tokens)
    }

    fn step_of(&self, key: RecordKey) -> StepNumber {
        self.unsynced.get(&key).copied().unwrap_or(0)
    }
}

fn is_for_clients(notice: &Notice) -> bool {
    use Notice::{Delivered, Final, Retired, Saved};
    matches!(notice, Final { .. } | Delivered { .. } | Saved(_) | Retired(_))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::ids::{PlanId, TaskId};
    use crate::ledger::copies::PackCell;
    use crate::ledger::runs::Runs;
    use crate::ledger::task::TaskCell;
    use crate::ledger::{BatchId, Shard};
    use crate::pack::{Label, Manifest};
    use crate::sync::Parcel;

    fn task(plan: u8) -> TaskId {
        TaskId { plan: PlanId([plan; 8]), index: 0 }
    }

    fn batch(plan: u8) -> (ShardKey, Shard) {
        let runs = Runs::single(0..1, TaskCell::default());
        (ShardKey::Tasks(BatchId::of(task(plan))), Shard::Tasks(Arc::new(runs)))
    }

    fn writing(plan: u8) -> [Write; 1] {
        let (key, shard) = batch(plan);
        [Write::Put(match plan % 2 {
            0 => Record::Shard(key, shard),
            _ => Record::News(0, [(key, shard)].into()),
        })]
    }

    fn facts(plan: u8) -> Message {
        let parcel = Parcel::cut(vec![batch(plan)]).next().unwrap();
        Message::Sync(SyncMessage::Facts { parcel, level: None })
    }

    /// Tells whether it left at once.
    fn send(
        barrier: &mut Barrier<&'static str>,
        to: u16,
        message: Message,
        tag: &'static str,
    ) -> bool {
        barrier.pass(Effect::Send(NodeId(to), message), |_| tag).is_some()
    }

    #[test]
    fn a_message_waits_for_the_step_that_it_reveals_and_for_no_later_one() {
        let mut barrier = Barrier::default();
        barrier.step(&writing(1), 0);
        let first = barrier.begin_commit();
        barrier.step(&writing(2), 0);
        assert!(send(&mut barrier, 1, facts(3), "old news"));
        assert!(!send(&mut barrier, 1, facts(1), "first"));
        assert_eq!(barrier.commit_at(), Some(LINGER), "nothing waits for the second step yet");
        assert!(!send(&mut barrier, 2, facts(2), "second"));
        assert_eq!(barrier.commit_at(), Some(0));
        assert_eq!(Vec::from_iter(barrier.release(first)), ["first"]);
        assert!(!send(&mut barrier, 3, facts(2), "again"));
        let second = barrier.begin_commit();
        assert_eq!(Vec::from_iter(barrier.release(second)), ["second", "again"]);
        assert!(send(&mut barrier, 2, facts(2), "durable"));
    }

    #[test]
    fn a_peers_messages_keep_their_order_and_hold_up_no_other_peers() {
        let mut barrier = Barrier::default();
        barrier.step(&writing(1), 0);
        assert!(!send(&mut barrier, 1, facts(1), "facts"));
        assert!(!send(&mut barrier, 1, Message::Clocks(Vec::new()), "clocks"));
        assert!(send(&mut barrier, 2, Message::Clocks(Vec::new()), "another peer's"));
        assert_eq!(Vec::from_iter(barrier.release(1)), ["facts", "clocks"]);
    }

    #[test]
    fn a_receipt_waits_for_its_own_pack() {
        let [stored, other] = [0, 1000].map(|seq| PackId { seq, ..PackId::default() });
        let label = Label { to: Vec::new(), priority: 0, due: None };
        let manifest = Arc::new(Manifest { id: stored, label, items: Vec::new() });
        let stored_outcome = || Outcome::Stored { cell: PackCell::default(), fetched: true };
        let receipt = |pack| Message::Receipt { pack, outcome: stored_outcome() };
        let mut barrier = Barrier::default();
        barrier.step(&[Write::Put(Record::Pack(manifest))], 0);
        assert!(send(&mut barrier, 1, receipt(other), "other"));
        assert!(!send(&mut barrier, 1, receipt(stored), "stored"));
    }

    #[test]
    fn writes_linger_until_a_client_waits_for_them() {
        let mut barrier = Barrier::default();
        barrier.step(&writing(1), 100);
        assert_eq!(barrier.pass(Effect::Notice(Notice::Flagged(task(1))), |_| "notice"), None);
        assert_eq!(barrier.commit_at(), Some(100 + LINGER));
        barrier.step(&[], 200);
        assert_eq!(barrier.pass_answer("answer"), None);
        assert_eq!(barrier.commit_at(), Some(200));
        let step = barrier.begin_commit();
        assert_eq!(Vec::from_iter(barrier.release(step)), ["notice", "answer"]);
        assert_eq!((barrier.commit_at(), barrier.pass_answer("at once")), (None, Some("at once")));
    }
}
