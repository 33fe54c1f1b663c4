//! Asking the fleet for datasets by name, and noticing what others ask for.

mod ahead;
mod displaced;
mod foreseen;
mod pinned;
mod ranked;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::NamesMut;
use crate::ids::{NameKey, NodeId, PackId, PlanId, TaskId};
use crate::ledger::runs::Shared;
use crate::ledger::task::TaskCell;
use crate::ledger::values::{Wants, next_revision};
use crate::ledger::{Shard, ShardKey};
use crate::node::context::Context;
use crate::node::demand::{
    Agenda, Asker, List, Moment, Rank, Reader, Requests, ShortChange, TASKS_A_STEP, TURN_BEATS,
    rank,
};
use crate::node::shelf::Place;
use crate::node::signals::TooLarge;
use crate::time::{HOUR, Millis, SECOND};

/// A trial is as long as the wants' own period, so that trials leave their bursts to others.
const TRIAL_BEATS: u64 = 12;
const SHORTEST_TRIAL: Millis = 5 * SECOND;
/// A client's request goes out at once, but after a long list there is a rest. So clients fill no link
/// with more than 6 kB of wants a second, and take a small share of the thread.
const REST_A_WANT: Millis = 2;
const FETCHES_A_MILLI: u64 = 50;
pub const REQUEST_LIFE: Millis = 24 * HOUR;
const INPUTS_A_STEP: u32 = 50_000;
/// So few names cost next to nothing to ask for.
const FEW_WANTS: usize = 8;

/// The name of a task that has been stopped can still be made by another plan.
fn is_made_or_stopped(cx: &Context, task: TaskId) -> bool {
    let is_stopped = |cell: &TaskCell| cell.cancelled() || cell.failures().count() >= cx.attempts();
    cx.has_result(task) || cx.ledger.task(task).is_some_and(|cell| is_stopped(cell))
}

fn rank_of(agenda: &Agenda, task: TaskId) -> Rank {
    let last = (Reverse(0), Millis::MAX, task.plan);
    agenda.get(task).map_or(last, |duty| rank(task.plan, duty.urgency))
}

impl NamesMut<'_> {
    /// A request can cross with its dataset. If that is only on loan, a request that stood would have
    /// it lent again once it is read, and the second loan would lie unread.
    pub fn request(&mut self, name: NameKey, life: Millis) {
        if self.is_met(name) {
            return;
        }
        self.requests.stale |= self.requests.fetches.add(name, self.cx.now + life);
    }

    /// A client's request. A few names go first even if they have long been waiting among many.
    pub fn fetch(&mut self, names: &[String]) {
        for name in names.iter().map(|name| NameKey::of(name)) {
            let goes_first = names.len() <= FEW_WANTS || self.requests.asked_until(name).is_none();
            self.request(name, REQUEST_LIFE);
            if goes_first
                && self.requests.asked_until(name).is_some()
                && !self.requests.is_wanted(name, self.cx.me)
            {
                self.requests.fetches.bring_forward(name);
                (self.requests.stale, self.requests.client_waits) = (true, true);
            }
        }
    }

    pub fn redate_fetches(&mut self) {
        self.requests.fetches.write_again(self.cx);
    }

    /// `until` is in an earlier start's mission time, and nobody has borne out this one's clock yet.
    /// However that has stepped, they stand for a day more at most.
    pub fn load_fetches(&mut self, number: u64, until: Millis, names: Vec<NameKey>) {
        let times = self.cx.times_on_disk().into_iter().flatten();
        let earliest = times.fold(self.cx.mission_time(), Millis::min);
        let left = until.saturating_sub(earliest).min(REQUEST_LIFE);
        self.requests.fetches.load(number, self.cx.now + left, names);
        self.requests.stale = true;
    }

    pub fn wants_changed(&mut self, node: NodeId) {
        if let Some(wants) = self.cx.ledger.wants(node) {
            let count = wants.value.len();
            self.note_asked(Asker { node, list: List::Wants }, wants.value.clone());
            self.review_foreseen(node, count);
        }
    }

    /// Replaces one of a node's lists.
    fn note_asked(&mut self, asker: Asker, names: Vec<NameKey>) {
        self.requests.unlink(asker);
        self.requests.seen.insert(asker, (names.clone(), BTreeSet::new()));
        self.requests.stale |= asker.node == self.cx.me;
        for name in names {
            self.requests.by_name.entry(name).or_default().push(asker);
            for place in self.lookup().best_copies(name) {
                self.requests.link(asker, self.storage.shelf().pack_at(place).manifest.id);
            }
        }
    }

    pub fn publish_wants(&mut self, changes: Vec<ShortChange>) {
        for change in changes {
            self.requests.missing.follow(change);
        }
        self.requests.fetches.write_new(self.cx);
        self.requests.stale |= self.requests.stale_at.take_if(|at| self.cx.is_due(*at)).is_some();
        // Before the first sync, the tokens that this node thinks it holds may be long gone.
        if !self.requests.stale || !self.neighbours.is_in_touch() || !self.cx.caught_up() {
            return;
        }
        // A node that is idle for want of a result asks at once, or each link of a chain would wait.
        let is_held_up = self.requests.newly_made
            && self.slots.running() == 0
            && self.cx.ledger.wants(self.cx.me).is_none_or(|wants| wants.value.len() <= FEW_WANTS);
        let for_client = self.requests.client_waits && self.cx.is_due(self.requests.rests_until);
        if !is_held_up && !for_client && !self.cx.is_due(self.cx.pace.wants.ready_at(false)) {
            return;
        }
        (self.requests.stale, self.requests.newly_made) = (false, false);
        let client_waits = std::mem::take(&mut self.requests.client_waits);
        self.cx.pace.wants.spend(self.cx.now);
        self.prune_ranked();
        let value = self.current_wants();
        if let Some(at) = self.requests.stale_at {
            self.cx.wake_at(at);
        }
        let Requests { too_large, pinned, .. } = &mut self.requests;
        too_large.retain(|name, _| value.binary_search(name).is_ok() || pinned.contains(name));
        self.publish_unmet_pins();
        let published = self.cx.ledger.wants(self.cx.me);
        if published.map_or(&[][..], |wants| &wants.value) != value {
            let revision = next_revision(published.map(|wants| wants.revision));
            let wants = Shard::Wants(Shared::new(Wants { revision, value }));
            self.cx.ledger.add(ShardKey::Wants(self.cx.me), wants);
            if client_waits {
                self.cx.push_soon();
            }
        }
    }

    fn current_wants(&mut self) -> Vec<NameKey> {
        self.note_missing_inputs();
        let met = Vec::from_iter(self.requests.fetches.names().filter(|it| self.is_met(it.0)));
        for (name, _) in met {
            self.requests.fetches.remove(name);
        }
        self.requests.fetches.expire(self.cx);
        self.requests.fetched.retain(|_, (_, until)| self.cx.now < *until);
        let (tempo, now) = (self.cx.pace.tempo(), self.cx.now);
        let trial_ends = now + (TRIAL_BEATS * tempo).max(SHORTEST_TRIAL);
        let moment =
            Moment { now, trial_ends, turn: self.cx.mission_time() / (TURN_BEATS * tempo) };
        let is_unmet = |&(name, _): &(NameKey, _)| !self.lookup().has_final_copies(name);
        let fetches = BTreeMap::from_iter(self.requests.fetches.names().filter(is_unmet));
        let ahead = BTreeMap::from_iter(self.inputs_ahead().into_iter().map(|name| (name, ())));
        // Inputs go first, but the others are sure of a share.
        let most = self.cx.limits.wants;
        let most_needed = most - ahead.len().min(most / 8);
        let most_inputs = most_needed - fetches.len().min(most / 4);
        let recalled = self.recall_displaced();
        let mut missing = std::mem::take(&mut self.requests.missing);
        let rank = |task| rank_of(self.agenda, task);
        let is_ruled_out = |Reader { task, position }| {
            self.plans.get(&task.plan).is_some_and(|it| it.is_void(task.index, position))
        };
        let mut names = missing.pick(most_inputs, moment, rank, |name, reader| {
            (self.requests.displaced.pack_of(name).is_none() || recalled.contains(&name))
                && !is_ruled_out(reader)
                && !self.lookup().has_final_copies(name)
                && (self.agenda.short.contains(&reader.task)
                    || self
                        .requests
                        .short_readers(self.plans, self.agenda, reader)
                        .next()
                        .is_some())
        });
        let requests = &mut *self.requests;
        requests.missing = missing;
        names.extend(requests.fetching.pick_among(&fetches, most_needed - names.len(), moment));
        names.extend(requests.ahead.pick_among(&ahead, most - names.len(), moment));
        let is_behind = requests.missing.is_behind()
            || requests.fetching.is_behind()
            || requests.ahead.is_behind();
        requests.stale_at = is_behind.then_some(trial_ends);
        requests.rests_until =
            now + names.len() as Millis * REST_A_WANT + fetches.len() as Millis / FETCHES_A_MILLI;
        names.into_iter().collect()
    }

    fn note_missing_inputs(&mut self) {
        let mut inputs = 0;
        let effort = &mut self.cx.effort.short_tasks;
        for (task, rank) in self.requests.missing.unnoted(TASKS_A_STEP, effort) {
            if inputs >= INPUTS_A_STEP {
                self.requests.stale = true;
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
                    self.requests.missing.add(NameKey::of(&name), Reader { task, position }, maker);
                }
            }
            self.requests.missing.note(task, rank);
        }
    }

    /// Asks for those of these tasks' results that short tasks have been waiting to exist.
    pub fn ask_for_new_results(&mut self, plan: PlanId, tasks: Range<u32>) {
        let cx = &*self.cx;
        if self.requests.missing.made(TaskId::range(plan, tasks), |it| is_made_or_stopped(cx, it)) {
            (self.requests.stale, self.requests.newly_made) = (true, true);
        }
    }

    /// Has this node's wants worked out again.
    pub fn review_wants(&mut self) {
        self.requests.stale = true;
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
        if let Some(end) = self.requests.fetches.until(name) {
            let (names, until) = self.requests.fetched.entry(pack).or_default();
            (*names, *until) = (names.saturating_add(1), end.max(*until));
            if self.is_met(name) {
                self.requests.fetches.remove(name);
            }
        }
        self.requests.arrived(name, pack);
        self.foresee_wants(name, place);
    }

    pub fn note_turned_away(&mut self, name: NameKey, pack: TooLarge) {
        self.requests.too_large.insert(name, pack);
    }

    /// Drops what was noted about these tasks' inputs, because one has gone.
    pub fn forget_missing(&mut self, plan: PlanId, tasks: Range<u32>) {
        let rank = |task| self.agenda.short.contains(&task).then(|| rank_of(self.agenda, task));
        self.requests.missing.forget(plan, tasks, rank);
    }

    /// The packs here that some node has come to want since the last call.
    pub fn take_newly_wanted(&mut self) -> Vec<PackId> {
        std::mem::take(&mut self.requests.newly_wanted)
    }
}
