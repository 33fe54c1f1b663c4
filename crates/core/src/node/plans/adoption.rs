//! Taking up a plan, and letting it rest once it is over.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::PlansMut;
use crate::ids::{NameKey, PackId, PlanId};
use crate::io::Write;
use crate::ledger::runs::Shared;
use crate::ledger::shard::BATCH_TASKS;
use crate::ledger::task::TaskCell;
use crate::ledger::{BatchId, Header, Shard, ShardKey};
use crate::node::directory::{Known, OLD};
use crate::node::shelf::{Place, Stored};
use crate::node::signals::Signal;
use crate::pack::SharedManifest;
use crate::plan::Plan;
use crate::record::{Record, RecordKey};
use crate::time::{HOUR, Millis};

/// Making a name and looking it up takes as long as matching this many against a plan.
const LOOKUP_COST: u64 = 2;
/// By then a node has the other plans that came with one, and so agrees with its peers on the oldest.
const PATIENCE: Millis = HOUR;

impl PlansMut<'_> {
    /// Files a new plan, mints its tokens and takes it up.
    pub fn launch(&mut self, id: PlanId, plan: Plan, bytes: &[u8], header: Header) {
        self.cx.announce_hold();
        self.cx.ledger.add_definition(id, bytes);
        // A smaller definition goes with the tokens itself.
        if bytes.len() > self.cx.limits.unasked_bytes / 8 {
            self.cx.ledger.add_gist(id, &plan);
        }
        let mut known = Known::new(Arc::new(plan), Shared::new(header.clone()), &self.cx.fleet);
        let leases = self.mint(id, &known).into_iter().collect();
        known.header = Shared::new(Header { leases, ..header });
        self.cx.ledger.add(ShardKey::Header(id), Shard::Header(known.header.clone()));
        self.adopt(id, known);
    }

    /// Takes up a plan once its header and all its parts are here.
    pub fn open_plan(&mut self, id: PlanId) {
        let Some(header) = self.cx.ledger.header(id).cloned() else { return };
        self.plans.announce(id, &header.name);
        if let Some(known) = self.plans.get_mut(&id) {
            if std::mem::replace(&mut known.header, header.clone()) != header {
                self.cx.signal(Signal::TasksChanged(id, 0..header.tasks));
            }
            return;
        }
        if !self.plans.weights.waiting.contains_key(&id)
            && let Some(plan) = self.read_definition(id)
        {
            let bytes = plan.memory_bytes();
            let was_open = !self.cx.has_recovered() && self.plans.may_have_had(bytes);
            if was_open || self.has_room_for(id, bytes) {
                self.adopt(id, Known::new(Arc::new(plan), header, &self.cx.fleet));
            } else {
                self.plans.weights.waiting.insert(id, (bytes, self.cx.now));
                self.cx.write(Write::Put(Record::WaitingPlan(id, bytes as u64)));
            }
        }
    }

    fn end_wait(&mut self, id: PlanId) {
        if self.plans.weights.waiting.remove(&id).is_some() {
            self.cx.write(Write::Delete(RecordKey::WaitingPlan(id)));
        }
    }

    fn read_definition(&self, id: PlanId) -> Option<Plan> {
        self.cx.ledger.definitions(id).find_map(|it| Plan::from_bytes(&it, &self.cx.fleet).ok())
    }

    /// A plan that is over can doze.
    fn has_room_for(&self, id: PlanId, bytes: usize) -> bool {
        let is_over =
            |it: &Shared<Header>| self.cx.ledger.all_tasks(id, 0..it.tasks, TaskCell::is_over);
        self.plans.limit_passed_by(bytes).is_none()
            || self.cx.ledger.header(id).is_some_and(is_over)
    }

    /// Takes up the oldest waiting plan for which there is room. Witnesses that are full of different
    /// plans could finish none, so after a while the oldest of all may pass the limit, if no other has.
    pub fn open_waiting_plan(&mut self) {
        let mut waiting = Vec::from_iter(self.plans.weights.waiting.clone());
        waiting.sort_by_key(|&(id, _)| self.cx.ledger.header(id).map(|header| header.submitted));
        let fitting = waiting.iter().find(|&&(id, (bytes, _))| self.has_room_for(id, bytes));
        let oldest = waiting.first().filter(|&&(_, (_, since))| {
            self.cx.now >= since + PATIENCE && !self.plans.is_overdrawn()
        });
        let Some(&(id, _)) = oldest.or(fitting) else { return };
        self.end_wait(id);
        if let Some((plan, header)) = self.read_definition(id).zip(self.cx.ledger.header(id)) {
            self.adopt(id, Known::new(Arc::new(plan), header.clone(), &self.cx.fleet));
        }
    }

    pub(super) fn adopt(&mut self, id: PlanId, mut known: Known) {
        // What is on the shelf is counted for the new plan below, and must not be again.
        self.count_names();
        known.home = self.acting_home(id).unwrap_or(known.home);
        let (plan, tasks) = (known.plan.clone(), known.plan.task_count());
        self.cx.ledger.take_out(ShardKey::Header(id));
        if let Some(&first) = known.edition_times().first() {
            self.plans.review_editions_at(first, id);
        }
        self.end_wait(id);
        self.plans.insert(id, known);
        self.note_repeat(id);
        self.note_rivals(id);
        self.inherit_orders(id);
        self.close_batches(id);
        self.cx.signal(Signal::PlanAdopted(id));
        self.wake_outputs(id);
        let manifests = self.packs_that_may_concern(id, &plan);
        let mut seen = FxHashSet::default();
        for item in manifests.iter().flat_map(|(manifest, items)| &manifest.items[items.clone()]) {
            let mut concerned = item.lineage().is_some_and(|l| l.task.plan == id)
                || plan.producer(&item.name).is_some();
            plan.consumers(&item.name, |_, _| concerned = true);
            if !concerned {
                continue;
            }
            let name = NameKey::of(&item.name);
            if self.storage.shelf().copies(name).len() > 1 && !seen.insert(name) {
                continue;
            }
            let places: SmallVec<[Place; 2]> = self.storage.shelf().usable(name).collect();
            if let Some(&place) = places.first() {
                self.name_arrived(place, Some(id));
            }
            let mut made =
                places.iter().filter_map(|&place| self.storage.shelf().item(place).lineage());
            if made.any(|made| made.task.plan == id) || plan.producer(&item.name).is_some() {
                self.cx.signal(Signal::OutputFound(name));
            }
        }
        self.count_stowed_inputs(id, seen);
        self.recall_voids(id);
        for (batch, tasks) in BatchId::covering(id, 0..tasks) {
            if !self.cx.ledger.is_filed(ShardKey::Tasks(batch)) {
                self.cx.signal(Signal::TasksChanged(id, tasks));
            }
        }
    }

    /// The items in memory that a new plan may make or read, or that say they are its results. This
    /// goes through whichever is fewer, the plan's names or the items.
    fn packs_that_may_concern(
        &mut self,
        id: PlanId,
        plan: &Plan,
    ) -> Vec<(SharedManifest, Range<usize>)> {
        let whole = |stored: &Stored| (stored.manifest.clone(), 0..stored.manifest.items.len());
        let early = self.plans.take_early_results(id);
        let Some(names) = plan.names_if_few(self.storage.shelf().item_count as u64 / LOOKUP_COST)
        else {
            return self.storage.shelf().packs().map(whole).collect();
        };
        let places =
            names.iter().flat_map(|name| self.storage.shelf().copies_in_memory(NameKey::of(name)));
        let one = |&place: &Place| {
            (self.storage.shelf().pack_at(place).manifest.clone(), place.index()..place.index() + 1)
        };
        let named = places.map(one).filter(|(manifest, _)| !early.contains(manifest.id));
        let early = early.iter().filter_map(|pack| self.storage.shelf().in_memory(pack)).map(whole);
        let mut items: Vec<_> = named.chain(early).collect();
        items.sort_unstable_by_key(|(manifest, items)| (manifest.id, items.start));
        items.dedup_by_key(|(manifest, items)| (manifest.id, items.start));
        items
    }

    /// Wakes the packs with a name that the plan makes: another plan's rivals, or its own results on
    /// a node that has become a home.
    fn wake_outputs(&mut self, id: PlanId) {
        // The results of a plan that is read from disk were judged before they were stowed.
        if self.cx.has_recovered() && !self.storage.shelf().stowed.inventory.packs.is_empty() {
            let plan = self.plans[&id].plan.clone();
            let tasks =
                plan.tasks_among(|prefix| self.storage.shelf().stowed.vault.has_under(prefix));
            for task in tasks.into_iter().flatten() {
                self.storage.wake_name(NameKey::of(&plan.name(task)));
            }
        }
    }

    /// Counts the plan's inputs again, and announces the results that are here.
    pub fn adopt_afresh(&mut self, id: PlanId) {
        if let (Some(known), Some(header)) = (self.plans.get(&id), self.cx.ledger.header(id)) {
            let mut fresh = Known::new(known.plan.clone(), header.clone(), &self.cx.fleet);
            fresh.has_fitted |= known.has_fitted;
            self.adopt(id, fresh);
        }
    }

    pub fn note_early_result(&mut self, plan: PlanId, pack: PackId) {
        self.plans.note_early_result(plan, pack);
    }

    /// Stops tracking the inputs of batches that are accepted or skipped whole.
    fn close_batches(&mut self, id: PlanId) {
        let Some(known) = self.plans.get_mut(&id) else { return };
        let total = known.plan.task_count();
        known.open_batches.retain(|&number| {
            let batch = BatchId { plan: id, number };
            let tasks = batch.tasks();
            !self.cx.ledger.is_filed(ShardKey::Tasks(batch))
                && !self.cx.ledger.all_tasks(
                    id,
                    tasks.start..tasks.end.min(total),
                    TaskCell::is_over,
                )
        });
        known.presence.retain(|number, _| known.open_batches.contains(number));
        known.side_bytes.retain(|index, _| known.open_batches.contains(&(index / BATCH_TASKS)));
        if known.open_batches.is_empty() {
            self.plans.close(id);
        }
    }

    pub fn close_all_batches(&mut self) {
        let plans = self.plans.open_in_turn(self.cx.mission_time()).map(|(id, _)| id);
        for plan in Vec::from_iter(plans) {
            self.close_batches(plan);
        }
    }

    /// A plan that is slow to wake, or that something keeps waking, dozes only if `also_slow_ones`.
    pub fn doze_old_plans(&mut self, also_slow_ones: bool) {
        let now = self.cx.mission_time();
        for (&id, known) in self.plans.loaded_mut() {
            let is_restless = known.plan.is_restless() && !known.open_batches.is_empty();
            if known.header.submitted.saturating_add(OLD) < now
                && (also_slow_ones || !known.plan.is_slow_to_wake() && !is_restless)
                && (known.open_batches.is_empty() || known.live_blocks(now).next().is_none())
            {
                // Compressing it afresh would take most of a start.
                known.plan.pack(&self.cx.fleet, || self.cx.ledger.definitions(id).collect());
                known.doze(&self.cx.fleet);
            }
        }
    }
}
