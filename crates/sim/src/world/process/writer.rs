//! A process's commits. What waits for them, and when they begin, is up to the daemon's own barrier.

use std::collections::VecDeque;

use corvid_audit::evidence::Evidence;
use corvid_core::ids::{NodeId, PackId};
use corvid_core::io::barrier::{Barrier, StepNumber};
use corvid_core::io::{Effect, Notice, Step, Write};
use corvid_core::pack::Extent;
use corvid_core::record::{Record, RecordKey};
use rand::Rng;

use super::Stimulus;
use crate::agenda::micros;
use crate::world::World;
use crate::world::clients::Receipt;
use crate::world::sessions::Session;

/// At a power cut, the chance that one more effect gets out.
const ESCAPE_CHANCE: f64 = 0.7;

#[derive(Default)]
pub struct Writer {
    barrier: Barrier<Held>,
    /// The writes of each step that is not durable.
    unsynced: VecDeque<Vec<Write>>,
    is_syncing: bool,
    has_timer: bool,
}

#[expect(clippy::large_enum_variant, reason = "nearly all are effects")]
enum Held {
    /// With the session that it was meant for, if it concerns a peer.
    Effect(Effect, Option<Session>),
    Receipt(Receipt),
}

impl Writer {
    /// Whether a write that is not durable yet puts these bytes in place. A real store shows them.
    pub fn is_writing(&self, extent: &Extent) -> bool {
        self.unsynced.iter().flatten().any(|write| match *write {
            Write::Append { pack, offset, blob, .. } => Extent { pack, offset, blob } == *extent,
            Write::Rename { to, .. } => to == extent.pack,
            _ => false,
        })
    }

    pub fn is_dropping(&self, pack: PackId) -> bool {
        self.dropping().any(|it| it == pack)
    }

    /// The packs whose deletion waits for a sync.
    pub fn dropping(&self) -> impl Iterator<Item = PackId> {
        let dropped = |it: &Write| if let Write::DropPack(pack) = it { Some(*pack) } else { None };
        self.unsynced.iter().flatten().filter_map(dropped)
    }

    pub fn into_unanswered(mut self) -> Vec<Receipt> {
        let receipt = |held| if let Held::Receipt(receipt) = held { Some(receipt) } else { None };
        let last = self.barrier.written();
        self.barrier.release(last).filter_map(receipt).collect()
    }
}

impl World {
    pub(super) fn pass_step(&mut self, id: NodeId, Step { writes, effects, .. }: Step) {
        let now = self.now();
        let process = self.process(id);
        process.writer.barrier.step(&writes, now);
        if !writes.is_empty() {
            process.vault.note_unsynced(&writes, true);
            process.writer.unsynced.push_back(writes);
        }
        for receipt in std::mem::take(&mut process.receipts) {
            let free = self.process(id).writer.barrier.pass_answer(Held::Receipt(receipt));
            if let Some(held) = free {
                self.let_out(id, held);
            }
        }
        for effect in effects {
            let process = self.process(id);
            let session = match effect {
                Effect::Send(peer, _) | Effect::Fetch(peer, ..) | Effect::StopFetch(peer, _) => {
                    process.sessions.get(&peer).copied()
                }
                _ => None,
            };
            let free = process.writer.barrier.pass(effect, |effect| Held::Effect(effect, session));
            if let Some(held) = free {
                self.let_out(id, held);
            }
        }
        self.sync_in_time(id);
    }

    pub(super) fn lingered(&mut self, id: NodeId) {
        self.process(id).writer.has_timer = false;
        self.sync_in_time(id);
    }

    /// Starts one sync for all the steps that wait, if that is due.
    fn sync_in_time(&mut self, id: NodeId) {
        let now = self.now();
        let writer = &mut self.process(id).writer;
        let Some(at) = writer.barrier.commit_at().filter(|_| !writer.is_syncing) else { return };
        if at <= now {
            writer.is_syncing = true;
            let (step, latency) = (writer.barrier.begin_commit(), self.sync_time(id));
            self.later(id, latency, Stimulus::Synced(step));
        } else if !std::mem::replace(&mut writer.has_timer, true) {
            self.later(id, micros(at - now), Stimulus::Lingered);
        }
    }

    pub(in crate::world) fn sync_time(&mut self, id: NodeId) -> u64 {
        let longest = micros(self.setting.options.fsync);
        self.hosts[id].rng.random_range(longest / 5..=longest)
    }

    pub(super) fn synced(&mut self, id: NodeId, step: StepNumber) {
        if self.aimed_crash_strikes(id) {
            return;
        }
        self.process(id).writer.is_syncing = false;
        self.release(id, step);
        self.sync_in_time(id);
    }

    /// The simulated disk shows only what is durable, where a real store shows every write at once.
    /// The few acts that could tell the difference have a commit come first.
    pub(in crate::world) fn sync_now(&mut self, id: NodeId) {
        let step = self.process(id).writer.barrier.begin_commit();
        self.release(id, step);
    }

    fn release(&mut self, id: NodeId, step: StepNumber) {
        while self.process(id).writer.barrier.durable() < step {
            for (effect, session) in self.commit_one(id) {
                self.carry_out(id, effect, session);
            }
        }
    }

    /// At a power cut, some of the waiting steps reach the disk, and some of their effects get out.
    pub(in crate::world) fn cut_steps_short(&mut self, id: NodeId) {
        let waiting = self.process(id).writer.unsynced.len();
        let mut is_out = self.is_awake(id);
        for _ in 0..self.hosts[id].rng.random_range(0..=waiting) {
            for (effect, session) in self.commit_one(id) {
                is_out &= self.hosts[id].rng.random_bool(ESCAPE_CHANCE);
                // These facts are on the disk, so they count whether or not a client heard them.
                let binds = matches!(
                    effect,
                    Effect::Notice(
                        Notice::Leased { .. }
                            | Notice::Accepted { .. }
                            | Notice::Flagged(_)
                            | Notice::Keeps { .. }
                            | Notice::TookOver(_)
                            | Notice::Repeat { .. }
                    )
                );
                if is_out && !matches!(effect, Effect::Run(_)) || binds {
                    self.carry_out(id, effect, session);
                }
            }
        }
    }

    fn let_out(&mut self, id: NodeId, held: Held) {
        match held {
            Held::Effect(effect, session) => self.carry_out(id, effect, session),
            Held::Receipt(receipt) => self.answer(id, receipt),
        }
    }

    /// Makes the oldest step durable, answers its clients, and gives its effects.
    fn commit_one(&mut self, id: NodeId) -> Vec<(Effect, Option<Session>)> {
        let Writer { barrier, unsynced, .. } = &mut self.process(id).writer;
        let writes = unsynced.pop_front().expect("a step was waiting");
        let (mut effects, mut receipts) = (Vec::new(), Vec::new());
        for held in barrier.release(barrier.durable() + 1) {
            match held {
                Held::Effect(effect, session) => effects.push((effect, session)),
                Held::Receipt(receipt) => receipts.push(receipt),
            }
        }
        for receipt in receipts {
            self.answer(id, receipt);
        }
        self.write(id, writes);
        effects
    }

    fn write(&mut self, id: NodeId, writes: Vec<Write>) {
        let vault = self.process(id).vault.clone();
        vault.note_unsynced(&writes, false);
        for write in &writes {
            match *write {
                Write::Append { bytes, .. } => self.unstage(id, bytes),
                Write::Stow(pack) => {
                    if let Some(pack) = self.hosts[id].disk.manifest(pack) {
                        vault.add(pack);
                    }
                }
                Write::Put(Record::Page(pack, ref page)) => vault.add_page(pack, page),
                Write::Put(Record::Volume(number, ref it)) => vault.set_volume(number, Some(it)),
                Write::Delete(RecordKey::Volume(number)) => vault.set_volume(number, None),
                Write::Delete(RecordKey::Pack(pack)) => vault.remove(pack),
                _ => {}
            }
        }
        match self.hosts[id].disk.apply(writes) {
            Ok(changes) => {
                let stored = changes.stored.into_iter().map(Evidence::Stored);
                let rotten = changes.rotten.into_iter().map(Evidence::Rotted);
                let dropped = changes.dropped.into_iter().map(Evidence::Dropped);
                for change in stored.chain(rotten).chain(dropped) {
                    self.trace(id, "disk", &change);
                    self.observe(id, change);
                }
            }
            Err(cause) => self.breach(id, cause),
        }
    }
}
