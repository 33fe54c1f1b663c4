//! Asking the fleet for datasets by name, and noticing what others ask for.

mod ahead;
mod displaced;
mod fetches;
mod missing;
mod pinned;
mod ranked;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use self::displaced::Displaced;
use self::fetches::Fetches;
use self::missing::{Missing, Reader};
use super::Names;
use crate::ids::{NameKey, NodeId, PackId, PlanId, TaskId};
use crate::ledger::pins::PageId;
use crate::ledger::runs::Shared;
use crate::ledger::task::TaskCell;
use crate::ledger::values::{Wants, next_revision};
use crate::ledger::{Shard, ShardKey};
use crate::node::access::NamesMut;
use crate::node::context::Context;
use crate::node::plans::Plans;
use crate::node::storage::Place;
use crate::node::work::Work;
use crate::time::{HOUR, Millis};

/// The most names that a node asks for at once, besides its pins: 6 kB to gossip. Each brings a whole pack.
const WANTS: usize = 512;
/// Inputs go first, but fetches are sure of this many.
const SURE_WANTS: usize = WANTS / 4;
pub const REQUEST_LIFE: Millis = 24 * HOUR;
/// When there are too many names to ask for at once, each share is asked for this many beats.
const TURN_BEATS: u64 = 90;
/// The most tasks whose missing inputs are worked out in one step, and about the most inputs.
const TASKS_A_STEP: usize = 4 * WANTS;
const INPUTS_A_STEP: u32 = 50_000;
/// So few names cost next to nothing to ask for.
const FEW_WANTS: usize = 8;

type Nodes = SmallVec<[NodeId; 2]>;

/// One list of the names that a node asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Asker {
    node: NodeId,
    list: List,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum List {
    Wants,
    Pins(PageId),
    Ranked(u8),
}

#[derive(Debug, Default)]
pub struct Requests {
    fetches: Fetches,
    /// For each pack that brought names which were to be fetched: how many, and when the last of those
    /// requests would have ended.
    fetched: BTreeMap<PackId, (u32, Millis)>,
    pinned: FxHashSet<NameKey>,
    /// This node's own.
    pin_pages: BTreeSet<PageId>,
    missing: Missing,
    displaced: Displaced,
    /// An input has been made elsewhere since the wants were published.
    newly_made: bool,
    /// The wanted names that there was no room for.
    too_large: FxHashMap<NameKey, TooLarge>,
    /// This node's published wants may be out of date.
    stale: bool,

    /// Every node's wants as last seen, and indexed by name and by the local pack that has it.
    seen: BTreeMap<Asker, (Vec<NameKey>, BTreeSet<PackId>)>,
    by_name: FxHashMap<NameKey, SmallVec<[Asker; 1]>>,
    by_pack: BTreeMap<PackId, Nodes>,
    newly_wanted: Vec<PackId>,
}

/// A pack that was turned away.
#[derive(Clone, Copy, Debug)]
pub struct TooLarge {
    pub pack: PackId,
    /// At full scale.
    pub bytes: u64,
    pub offered_by: NodeId,
}

impl Requests {
    pub fn is_pinned(&self, name: NameKey) -> bool {
        self.pinned.contains(&name)
    }

    pub fn is_wanted(&self, name: NameKey, by: NodeId) -> bool {
        self.by_name.get(&name).is_some_and(|askers| askers.iter().any(|it| it.node == by))
    }

    /// Until when this node is asked to fetch the name, as opposed to needing it for a task or a pin.
    pub fn asked_until(&self, name: NameKey) -> Option<Millis> {
        self.fetches.until(name)
    }

    /// Whether a client may yet come for something that it had this node fetch in the pack.
    pub fn awaits_reader(&self, pack: PackId, reads: u32, now: Millis) -> bool {
        self.fetched.get(&pack).is_some_and(|&(names, until)| reads < names && now < until)
    }

    /// The pack in which an input that is not here was last seen, and its size.
    pub fn last_seen_in(&self, name: NameKey) -> Option<(PackId, u64)> {
        let refused = self.too_large.get(&name).map(|it| (it.pack, it.bytes));
        refused.or_else(|| self.displaced.pack_of(name))
    }

    pub fn wanters(&self, pack: PackId) -> &[NodeId] {
        self.by_pack.get(&pack).map_or(&[], |nodes| nodes)
    }

    pub fn wanted_packs(&self) -> impl Iterator<Item = PackId> {
        self.by_pack.keys().copied()
    }

    pub fn arrived(&mut self, name: NameKey, pack: PackId) {
        self.too_large.remove(&name);
        self.displaced.arrived(name);
        for asker in self.by_name.get(&name).cloned().unwrap_or_default() {
            self.stale = true;
            self.link(asker, pack);
        }
    }

    fn link(&mut self, asker: Asker, pack: PackId) {
        if self.seen.get_mut(&asker).is_some_and(|(_, packs)| packs.insert(pack)) {
            let nodes = self.by_pack.entry(pack).or_default();
            if !nodes.contains(&asker.node) {
                nodes.push(asker.node);
            }
            self.newly_wanted.push(pack);
        }
    }

    fn unlink(&mut self, asker: Asker) {
        let Some((names, packs)) = self.seen.remove(&asker) else { return };
        for name in names {
            let Some(askers) = self.by_name.get_mut(&name) else { continue };
            askers.retain(|other| *other != asker);
            if askers.is_empty() {
                self.by_name.remove(&name);
            }
        }
        let lists = self.seen.range(Asker { list: List::Wants, ..asker }..);
        let lists = lists.take_while(|(other, _)| other.node == asker.node);
        for pack in packs {
            let is_still_wanted = lists.clone().any(|(_, (_, packs))| packs.contains(&pack));
            let Some(nodes) = self.by_pack.get_mut(&pack) else { continue };
            nodes.retain(|node| *node != asker.node || is_still_wanted);
            if nodes.is_empty() {
                self.by_pack.remove(&pack);
            }
        }
    }
}

/// The name of a task that has been stopped can still be made by another plan.
fn is_made_or_stopped(cx: &Context, task: TaskId) -> bool {
    let is_stopped = |cell: &TaskCell| cell.cancelled() || cell.failures().count() >= cx.attempts();
    cx.has_result(task) || cx.ledger.task(task).is_some_and(|cell| is_stopped(cell))
}

/// Up to `most` of the names. Taking turns keeps those that will never exist from crowding out the rest.
fn take_turn(mut names: Vec<NameKey>, most: usize, turn: u64) -> Vec<NameKey> {
    if names.len() > most {
        names.sort_unstable();
        let first = (turn as usize).wrapping_mul(most) % names.len();
        names.rotate_left(first);
        names.truncate(most);
    }
    names
}

impl Names {
    /// The short tasks that read the same name as this one.
    fn short_readers(
        &self,
        plans: &Plans,
        work: &Work,
        Reader { task, position }: Reader,
    ) -> impl Iterator<Item = TaskId> {
        let name = plans[&task.plan].plan.input(task.index, position);
        let uses = plans.uses_of(&name, None).into_iter();
        uses.flat_map(|(plan, tasks, _)| work.agenda().short.range(TaskId::range(plan, tasks)))
            .copied()
    }

    /// The short tasks whose inputs there is no room for, if another node `fits` so many bytes. It
    /// is also told which node offered them.
    pub fn blocked_tasks(
        &self,
        plans: &Plans,
        work: &Work,
        fits: impl Fn(u64, Option<NodeId>) -> bool,
    ) -> BTreeSet<TaskId> {
        let names =
            self.requests.too_large.iter().filter(|(_, it)| fits(it.bytes, Some(it.offered_by)));
        let readers = names.filter_map(|(&name, _)| self.requests.missing.reader(name));
        let unfit = self.requests.displaced.unfit.iter().filter(|&(_, &bytes)| fits(bytes, None));
        readers
            .flat_map(|reader| self.short_readers(plans, work, reader).take(TASKS_A_STEP))
            .chain(unfit.map(|(&task, _)| task).filter(|task| work.agenda().short.contains(task)))
            .collect()
    }
}

impl NamesMut<'_> {
    /// A request can cross with its dataset. If that is only on loan, a request that stood would have
    /// it lent again once it is read, and the second loan would lie unread.
    pub fn request(&mut self, name: NameKey, life: Millis) {
        if self.is_met(name) {
            return;
        }
        self.names.requests.stale |= self.names.requests.fetches.add(name, self.cx.now + life);
    }

    pub fn redate_fetches(&mut self) {
        self.names.requests.fetches.write_again(self.cx);
    }

    /// `until` is in an earlier start's mission time, and nobody has borne out this one's clock yet.
    /// However that has stepped, they stand for a day more at most.
    pub fn load_fetches(&mut self, number: u64, until: Millis, names: Vec<NameKey>) {
        let times = self.cx.times_on_disk().into_iter().flatten();
        let earliest = times.fold(self.cx.mission_time(), Millis::min);
        let left = until.saturating_sub(earliest).min(REQUEST_LIFE);
        self.names.requests.fetches.load(number, self.cx.now + left, names);
        self.names.requests.stale = true;
    }

    pub fn wants_changed(&mut self, node: NodeId) {
        if let Some(wants) = self.cx.ledger.wants(node) {
            self.note_asked(Asker { node, list: List::Wants }, wants.value.clone());
        }
    }

    /// Replaces one of a node's lists.
    fn note_asked(&mut self, asker: Asker, names: Vec<NameKey>) {
        self.names.requests.unlink(asker);
        self.names.requests.seen.insert(asker, (names.clone(), BTreeSet::new()));
        self.names.requests.stale |= asker.node == self.cx.me;
        for name in names {
            self.names.requests.by_name.entry(name).or_default().push(asker);
            for place in self.lookup().best_copies(name) {
                self.names.requests.link(asker, self.storage.shelf().pack_at(place).manifest.id);
            }
        }
    }

    pub fn publish_wants(&mut self) {
        self.names.requests.fetches.write_new(self.cx);
        // Before the first sync, the tokens that this node thinks it holds may be long gone.
        if !self.names.requests.stale || !self.transport.is_in_touch() || !self.cx.caught_up() {
            return;
        }
        // A node that is idle for want of a result asks at once, or each link of a chain would wait.
        let is_held_up = self.names.requests.newly_made
            && self.work.slots().running() == 0
            && self.cx.ledger.wants(self.cx.me).is_none_or(|wants| wants.value.len() <= FEW_WANTS);
        if !is_held_up && !self.cx.is_due(self.cx.pace.wants.ready_at(false)) {
            return;
        }
        (self.names.requests.stale, self.names.requests.newly_made) = (false, false);
        self.cx.pace.wants.spend(self.cx.now);
        self.prune_ranked();
        let value = self.current_wants();
        let Requests { too_large, pinned, .. } = &mut self.names.requests;
        too_large.retain(|name, _| value.binary_search(name).is_ok() || pinned.contains(name));
        self.publish_unmet_pins();
        let published = self.cx.ledger.wants(self.cx.me);
        if published.map_or(&[][..], |wants| &wants.value) != value {
            let revision = next_revision(published.map(|wants| wants.revision));
            let wants = Shard::Wants(Shared::new(Wants { revision, value }));
            self.cx.ledger.add(ShardKey::Wants(self.cx.me), wants);
        }
    }

    fn current_wants(&mut self) -> Vec<NameKey> {
        self.note_missing_inputs();
        let met = Vec::from_iter(self.names.requests.fetches.names().filter(|&it| self.is_met(it)));
        for name in met {
            self.names.requests.fetches.remove(name);
        }
        self.names.requests.fetches.expire(self.cx);
        self.names.requests.fetched.retain(|_, (_, until)| self.cx.now < *until);
        // By mission time, so that a restart does not begin the round again.
        let turn = self.cx.mission_time() / (TURN_BEATS * self.cx.pace.tempo());
        let is_unmet = |&name: &NameKey| !self.lookup().has_final_copies(name);
        let fetches = Vec::from_iter(self.names.requests.fetches.names().filter(is_unmet));
        let most_inputs = WANTS - fetches.len().min(SURE_WANTS);
        let recalled = self.recall_displaced();
        let mut missing = std::mem::take(&mut self.names.requests.missing);
        let inputs = missing.pick(most_inputs, turn, |name, reader| {
            (self.names.requests.displaced.pack_of(name).is_none() || recalled.contains(&name))
                && !self.lookup().has_final_copies(name)
                && (self.work.agenda().short.contains(&reader.task)
                    || self.names.short_readers(self.plans, self.work, reader).next().is_some())
        });
        self.names.requests.missing = missing;
        let mut names = inputs;
        names.extend(take_turn(fetches, WANTS - names.len(), turn));
        names.extend(take_turn(Vec::from_iter(self.inputs_ahead()), WANTS - names.len(), turn));
        names.sort_unstable();
        names.dedup();
        names
    }

    fn note_missing_inputs(&mut self) {
        let mut inputs = 0;
        for task in self.names.requests.missing.unnoted(&self.work.agenda().short, TASKS_A_STEP) {
            if inputs >= INPUTS_A_STEP {
                self.names.requests.stale = true;
                return;
            }
            let known = &self.plans[&task.plan];
            inputs += known.plan.block(task.index).input_count;
            for (name, position) in known.real_inputs(task.index) {
                if self.lookup().input_copy(task.plan, &name).is_err() {
                    let maker = self.plans.supplier(task.plan, &name);
                    // Of several other plans that make it, any may be the one to finish.
                    let is_sole = |maker: TaskId| {
                        maker.plan == task.plan || self.plans.producers(&name).nth(1).is_none()
                    };
                    let maker = maker.filter(|&it| is_sole(it) && !is_made_or_stopped(self.cx, it));
                    self.names.requests.missing.add(
                        NameKey::of(&name),
                        Reader { task, position },
                        maker,
                    );
                }
            }
            self.names.requests.missing.note(task);
        }
    }

    /// Asks for those of these tasks' results that short tasks have been waiting to exist.
    pub fn ask_for_new_results(&mut self, plan: PlanId, tasks: Range<u32>) {
        let cx = &*self.cx;
        if self
            .names
            .requests
            .missing
            .made(TaskId::range(plan, tasks), |it| is_made_or_stopped(cx, it))
        {
            (self.names.requests.stale, self.names.requests.newly_made) = (true, true);
        }
    }

    /// Has this node's wants worked out again.
    pub fn review_wants(&mut self) {
        self.names.requests.stale = true;
    }

    /// A fetch stands until what has come is raw or accepted, since any other result may yet lose.
    fn is_met(&self, name: NameKey) -> bool {
        let lookup = self.lookup();
        let made = |place| self.storage.shelf().item(place).lineage();
        lookup
            .best_copy(name)
            .is_some_and(|it| made(it).is_none_or(|made| self.cx.is_accepted(made)))
            && lookup.has_final_copies(name)
    }

    pub fn note_arrival(&mut self, name: NameKey, place: Place) {
        let pack = self.storage.shelf().pack_at(place).manifest.id;
        if let Some(end) = self.names.requests.fetches.until(name) {
            let (names, until) = self.names.requests.fetched.entry(pack).or_default();
            (*names, *until) = (names.saturating_add(1), end.max(*until));
            if self.is_met(name) {
                self.names.requests.fetches.remove(name);
            }
        }
        self.names.requests.arrived(name, pack);
    }

    pub fn note_turned_away(&mut self, name: NameKey, pack: TooLarge) {
        self.names.requests.too_large.insert(name, pack);
    }

    /// Drops what was noted about these tasks' inputs, because one has gone.
    pub fn forget_missing(&mut self, plan: PlanId, tasks: Range<u32>) {
        self.names.requests.missing.forget(plan, tasks);
    }

    /// The packs here that some node has come to want since the last call.
    pub fn take_newly_wanted(&mut self) -> Vec<PackId> {
        std::mem::take(&mut self.names.requests.newly_wanted)
    }
}
