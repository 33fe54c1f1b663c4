//! Inputs that other fetches have driven off a full disk.
//!
//! If they were asked for like the rest, each would drive out the next without end, and an input
//! that ranks below them would never come. But they are known to exist, and so is their size. So
//! they are asked for by tasks that lack nothing else, and by no more of those than fit at once.
//! Other tasks ask for them only as far as they drive out nothing that this node has a use for.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use super::INPUTS_A_STEP;
use crate::ids::{NameKey, PackId, TaskId};
use crate::node::demand::{Displaced, Reader, TASKS_A_STEP};
use crate::node::names::NamesMut;
use crate::pack::Manifest;
use crate::time::HOUR;

/// The tasks whose turn it is may fill one part in this many of the room. Their outputs need some too.
const ROOM_SHARE: u64 = 2;

/// With the size of each, at full scale.
type Packs = BTreeMap<PackId, u64>;

/// What a short task needs.
#[derive(Default)]
struct Inputs {
    displaced: Vec<(NameKey, Reader)>,
    /// Those that it needs room for.
    packs: Packs,
    /// It also lacks an input that is not displaced.
    lacks_others: bool,
}

impl NamesMut<'_> {
    pub fn note_displaced(&mut self, manifest: &Manifest) {
        let bytes = self.cx.full_size(manifest.size());
        let names = manifest.items.iter().map(|item| &item.name);
        for name in names.filter(|name| self.agenda.is_input_of_duty(self.plans, name)) {
            let displaced = &mut self.requests.displaced.names;
            displaced.insert(NameKey::of(name), (name.clone(), manifest.id, bytes));
        }
    }

    /// Makes the displaced inputs that may be asked for now askable, and gives them.
    pub(super) fn recall_displaced(&mut self) -> FxHashSet<NameKey> {
        let displaced = &mut self.requests.displaced;
        if displaced.next_pruning <= self.cx.now {
            displaced.next_pruning = self.cx.now + HOUR;
            displaced.names.retain(|_, (name, ..)| self.agenda.is_input_of_duty(self.plans, name));
        }
        if displaced.names.is_empty() {
            *displaced = Displaced::default();
            return FxHashSet::default();
        }
        displaced.unfit.retain(|task, _| self.agenda.short.contains(task));
        if displaced.turn.ends <= self.cx.now {
            displaced.turn.pass(self.cx);
        }
        let first = displaced.turn.first;
        let (recalled, next) = self.recall_from(first);
        let turn = &mut self.requests.displaced.turn;
        turn.next = next;
        match recalled.is_empty() {
            true => turn.ends = self.cx.now,
            false => turn.has_asked = true,
        }
        recalled
    }

    /// The same for as many tasks from this one on as fit. Also gives the first that it left out.
    fn recall_from(&mut self, first: Option<TaskId>) -> (FxHashSet<NameKey>, Option<TaskId>) {
        let room = self.storage.room_for_fetches(self.cx);
        let (mut recalled, mut taken, mut inputs) = (FxHashSet::default(), Packs::new(), 0);
        let short = &self.agenda.short;
        let tasks = first.or(short.first()).into_iter().flat_map(|first| short.from(first));
        let (mut taken_bytes, mut ahead, mut next) = (0, Vec::new(), None);
        for (count, task) in tasks.enumerate() {
            if count == TASKS_A_STEP || inputs >= INPUTS_A_STEP {
                next = Some(task);
                break;
            }
            inputs += self.plans[&task.plan].plan.block(task.index).input_count;
            self.requests.displaced.unfit.remove(&task);
            let Inputs { displaced, packs, lacks_others } = self.inputs_of(task);
            if lacks_others {
                ahead.extend(displaced);
                continue;
            }
            let bytes = packs.values().sum();
            if bytes > room {
                self.requests.displaced.unfit.insert(task, bytes);
                continue;
            }
            let new =
                packs.into_iter().filter(|&(pack, bytes)| taken.insert(pack, bytes).is_none());
            taken_bytes += new.map(|(_, bytes)| bytes).sum::<u64>();
            if taken_bytes > room / ROOM_SHARE && !recalled.is_empty() {
                next = Some(task);
                break;
            }
            recalled.extend(displaced.into_iter().map(|input| self.recall(input)));
        }
        self.keep_what_fits(&mut ahead, taken_bytes);
        recalled.extend(ahead.into_iter().map(|input| self.recall(input)));
        (recalled, next)
    }

    fn recall(&mut self, (name, reader): (NameKey, Reader)) -> NameKey {
        self.requests.missing.add(name, reader, None);
        name
    }

    /// Leaves the displaced inputs that fit together in the room to spare, beside `taken_bytes`.
    fn keep_what_fits(&mut self, inputs: &mut Vec<(NameKey, Reader)>, taken_bytes: u64) {
        if inputs.is_empty() {
            return;
        }
        // Room that was kept for an input out of reach would only stand empty.
        inputs.sort_by_cached_key(|&(name, _)| !self.is_in_reach(name));
        let mut room = self.storage_mut().room_to_spare().saturating_sub(taken_bytes);
        let mut taken = FxHashSet::default();
        inputs.retain(|&(name, _)| {
            self.requests.displaced.pack_of(name).is_some_and(|(pack, bytes)| {
                let bytes = if taken.contains(&pack) || self.is_arriving(pack) { 0 } else { bytes };
                let fits = bytes <= room;
                if fits {
                    room -= bytes;
                    taken.insert(pack);
                }
                fits
            })
        });
    }

    /// Whether the displaced input is arriving, or one of its keepers is linked.
    fn is_in_reach(&self, name: NameKey) -> bool {
        let Some((pack, _)) = self.requests.displaced.pack_of(name) else { return false };
        let mut keepers = self.cx.ledger.pack(pack).into_iter().flat_map(|cell| cell.keepers());
        self.is_arriving(pack) || keepers.any(|keeper| self.neighbours.peers.contains_key(&keeper))
    }

    /// If so, its room is taken already.
    fn is_arriving(&self, pack: PackId) -> bool {
        self.storage.incoming().get(&pack).is_some_and(|it| it.from.is_some())
    }

    fn inputs_of(&self, task: TaskId) -> Inputs {
        let mut inputs = Inputs::default();
        for (name, position) in self.plans[&task.plan].real_inputs(task.index) {
            if let Ok(place) = self.lookup().input_copy(task.plan, &name) {
                let stored = self.storage.shelf().pack_at(place);
                if stored.spare {
                    inputs.packs.insert(stored.manifest.id, stored.usage.bytes);
                }
                continue;
            }
            let name = NameKey::of(&name);
            let Some((pack, bytes)) = self.requests.displaced.pack_of(name) else {
                inputs.lacks_others = true;
                continue;
            };
            if !self.is_arriving(pack) {
                inputs.packs.insert(pack, bytes);
            }
            inputs.displaced.push((name, Reader { task, position }));
        }
        inputs
    }
}
