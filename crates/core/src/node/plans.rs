//! Taking up plans, and telling each of the inputs that come and go.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use smallvec::{SmallVec, smallvec};

use super::Node;
use super::collapse::OLD;
use super::known::Known;
use super::shelf::{NameChange, Place, Stored};
use super::signals::Signal;
use crate::fleet::Role;
use crate::ids::{NameKey, PackId, PlanId, TaskId};
use crate::ledger::runs::Shared;
use crate::ledger::shard::BATCH_TASKS;
use crate::ledger::task::TaskCell;
use crate::ledger::{BatchId, Header, Shard, ShardKey};
use crate::pack::SharedManifest;
use crate::plan::Plan;
use crate::vault::PackSet;

/// An input that this many tasks share, beside their own, is spread ahead of need.
const POPULAR_TASKS: usize = 64;
/// Making a name and looking it up takes as long as matching this many against a plan.
const LOOKUP_COST: u64 = 2;

/// Where a name is an input: the plan, the tasks and the position.
type Uses = SmallVec<[(PlanId, Range<u32>, u32); 4]>;

impl Node {
    /// Takes up a plan once its header and all its parts are here.
    pub(super) fn open_plan(&mut self, id: PlanId) {
        let Some(header) = self.ledger.header(id).cloned() else { return };
        self.plans.announce(id, &header.name);
        if let Some(known) = self.plans.get_mut(&id) {
            if std::mem::replace(&mut known.header, header.clone()) != header {
                self.signal(Signal::TasksChanged(id, 0..header.tasks));
            }
            return;
        }
        let read = |bytes: Vec<u8>| Plan::from_bytes(&bytes, &self.fleet).ok();
        let plan = self.ledger.definitions(id).find_map(read);
        if let Some(plan) = plan {
            self.adopt(id, Known::new(Arc::new(plan), header, &self.fleet));
        }
    }

    pub(super) fn adopt(&mut self, id: PlanId, mut known: Known) {
        // What is on the shelf is counted for the new plan below, and must not be again.
        self.count_names();
        known.home = self.acting_home(id).unwrap_or(known.home);
        let (plan, tasks) = (known.plan.clone(), known.plan.task_count());
        self.plans.insert(id, known);
        self.note_repeat(id);
        self.close_batches(id);
        self.signal(Signal::PlanAdopted(id));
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
            if self.shelf.copies(name).len() > 1 && !seen.insert(name) {
                continue;
            }
            let places: SmallVec<[Place; 2]> = self.shelf.usable(name).collect();
            if let Some(&place) = places.first() {
                self.name_arrived(place, Some(id));
            }
            let mut made = places.iter().filter_map(|&place| self.shelf.item(place).lineage());
            if made.any(|made| made.task.plan == id) || plan.producer(&item.name).is_some() {
                self.signal(Signal::OutputFound(name));
            }
        }
        self.count_stowed_inputs(id, seen);
        self.recall_voids(id);
        for (_, tasks) in BatchId::covering(id, 0..tasks) {
            self.signal(Signal::TasksChanged(id, tasks));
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
        let Some(names) = plan.names_if_few(self.shelf.item_count as u64 / LOOKUP_COST) else {
            return self.shelf.packs().map(whole).collect();
        };
        let places = names.iter().flat_map(|name| self.shelf.copies_in_memory(NameKey::of(name)));
        let one = |&place: &Place| {
            (self.shelf.pack_at(place).manifest.clone(), place.index()..place.index() + 1)
        };
        let named = places.map(one).filter(|(manifest, _)| !early.contains(manifest.id));
        let early = early.iter().filter_map(|pack| self.shelf.in_memory(pack)).map(whole);
        let mut items: Vec<_> = named.chain(early).collect();
        items.sort_unstable_by_key(|(manifest, items)| (manifest.id, items.start));
        items.dedup_by_key(|(manifest, items)| (manifest.id, items.start));
        items
    }

    /// Counts the plan's inputs again, and announces the results that are here.
    pub(super) fn adopt_afresh(&mut self, id: PlanId) {
        if let (Some(known), Some(header)) = (self.plans.get(&id), self.ledger.header(id)) {
            self.adopt(id, Known::new(known.plan.clone(), header.clone(), &self.fleet));
        }
    }

    /// Stops tracking the inputs of batches that are accepted or skipped whole.
    pub(super) fn close_batches(&mut self, id: PlanId) {
        let Some(known) = self.plans.get_mut(&id) else { return };
        let total = known.plan.task_count();
        known.open_batches.retain(|&number| {
            let tasks = BatchId { plan: id, number }.tasks();
            !self.ledger.all_tasks(id, tasks.start..tasks.end.min(total), TaskCell::is_over)
        });
        known.presence.retain(|number, _| known.open_batches.contains(number));
        known.side_bytes.retain(|index, _| known.open_batches.contains(&(index / BATCH_TASKS)));
        if known.open_batches.is_empty() {
            self.plans.close(id);
        }
    }

    pub(super) fn uses_of(&self, name: &str, only: Option<PlanId>) -> Uses {
        let mut uses = Uses::new();
        for id in only.map_or_else(|| self.plans.readers(name), |only| smallvec![only]) {
            if let Some(known) = self.plans.get(&id).filter(|known| !known.open_batches.is_empty())
            {
                known.plan.consumers(name, |tasks, position| uses.push((id, tasks, position)));
            }
        }
        uses
    }

    pub(super) fn is_input_of_duty(&self, name: &str) -> bool {
        let mut uses = self.uses_of(name, None).into_iter();
        uses.any(|(plan, tasks, _)| self.agenda.within(plan, tasks).next().is_some())
    }

    /// Brings the counts of the tasks' inputs in line with the shelf.
    pub(super) fn count_names(&mut self) {
        while let Some(change) = self.next_name_change() {
            match change {
                NameChange::Arrived(place) => self.name_arrived(place, None),
                NameChange::Left(name) => self.name_left(&name),
            }
        }
    }

    /// Counts a name that now has a usable copy, for one plan or for all.
    fn name_arrived(&mut self, place: Place, only: Option<PlanId>) {
        let (item, extent) = self.shelf.open(place);
        let made_here = extent.pack.start.node == self.me;
        // Data that is older than the plan may have left its maker, so its keepers speak up too.
        let kept = || self.ledger.pack(extent.pack).is_some_and(|cell| cell.kept_by(self.me));
        let kept_before_plan = only.is_some() && !made_here && kept();
        let (mut sharers, is_raw) = (0, item.lineage().is_none());
        let uses = self.uses_of(&item.name, only);
        let readers = uses.iter().map(|(_, tasks, _)| tasks.len() as u64).sum();
        for (plan, tasks, position) in uses {
            let Some(known) = self.plans.get_mut(&plan) else { continue };
            let is_lead = known.count_input(tasks.clone(), position, true);
            if !is_lead {
                sharers += tasks.len();
                if made_here || kept_before_plan {
                    self.add_side_input(plan, tasks.clone(), place, readers);
                }
            } else if made_here {
                self.announce_birthplace(plan, tasks.clone());
            } else if kept_before_plan || self.habits.tokens_follow_data_to > Role::Rover {
                self.announce_site(plan, tasks.clone(), true);
            }
            if is_lead && only.is_none() {
                self.review_bids(plan, tasks.clone());
            }
            if is_lead && is_raw {
                self.announce_from_afar(plan, tasks.clone(), place);
            }
            if only.is_none() && (is_lead || tasks.len() == 1) {
                self.inputs_changed(plan, tasks);
            } else if only.is_none() {
                // Any other input changes what a task waits for only if it is the last to come.
                let complete = self.plans[&plan].complete(tasks);
                complete.into_iter().for_each(|tasks| self.inputs_changed(plan, tasks));
            }
        }
        if sharers >= POPULAR_TASKS {
            self.note_popular(extent.pack);
        }
    }

    pub(super) fn name_left(&mut self, name: &str) {
        self.signal(Signal::DatasetLacking);
        for (plan, tasks, position) in self.uses_of(name, None) {
            if let Some(known) = self.plans.get_mut(&plan) {
                known.count_input(tasks.clone(), position, false);
                known.held_back.extract_if(tasks.clone(), |_| true).for_each(drop);
                self.signal(Signal::InputsLost(plan, tasks.clone()));
                self.inputs_changed(plan, tasks);
            }
        }
    }

    /// Holds back a task whose input is here by name, but not as a copy that it may read.
    pub(super) fn hold_back(&mut self, task: TaskId) {
        if let Some(known) = self.plans.get_mut(&task.plan) {
            known.held_back.insert(task.index);
            self.plans.has_held_back = true;
        }
    }

    pub(super) fn note_early_result(&mut self, plan: PlanId, pack: PackId) {
        self.plans.note_early_result(plan, pack);
    }

    /// Lets the tasks that were held back for this name try again.
    pub(super) fn resume_readers(&mut self, name: &str) {
        for (plan, tasks, _) in self.uses_of(name, None) {
            let Some(known) = self.plans.get_mut(&plan) else { continue };
            if known.held_back.extract_if(tasks.clone(), |_| true).count() > 0 {
                self.inputs_changed(plan, tasks);
            }
        }
    }

    fn inputs_changed(&mut self, plan: PlanId, tasks: Range<u32>) {
        if self.habits.flood || self.agenda.within(plan, tasks.clone()).next().is_some() {
            self.signal(Signal::DutiesStale(plan, tasks));
        }
    }

    /// The stowed packs that hold an input of the plan's open batches.
    fn stowed_inputs(&self, id: PlanId) -> PackSet {
        let (stowed, known) = (&self.shelf.stowed, &self.plans[&id]);
        let batches = known.open_batches.iter().map(|&number| BatchId { plan: id, number });
        let blocks: Vec<_> = batches.flat_map(|batch| known.plan.by_block(batch.tasks())).collect();
        let inputs = blocks.iter().map(|(tasks, b)| tasks.len() as u64 * u64::from(b.input_count));
        // Whichever is fewer: the plan's names to look up, or the stowed names to match.
        let mut packs = PackSet::default();
        if inputs.sum::<u64>() <= stowed.inventory.items {
            for pieces in blocks.chunk_by(|(_, a), (_, b)| a.tasks == b.tasks) {
                let first = pieces[0].0.start;
                for position in known.plan.inputs_among(first, |it| stowed.vault.has_under(it)) {
                    // An input that neighbours share is looked up once.
                    let mut last = String::new();
                    for task in pieces.iter().flat_map(|(tasks, _)| tasks.clone()) {
                        let name = known.plan.input(task, position);
                        if name != last {
                            packs.extend(stowed.packs_with(NameKey::of(&name)));
                        }
                        last = name;
                    }
                }
            }
        } else {
            for (name, pack) in stowed.vault.under("", "") {
                known.plan.consumers(&name, |_, _| _ = packs.insert(pack));
            }
        }
        packs
    }

    /// Counts the plan's stowed inputs where they lie, a pack at a time. `seen` holds the names with
    /// several copies that have been counted.
    pub(super) fn count_stowed_inputs(&mut self, id: PlanId, mut seen: FxHashSet<NameKey>) {
        if self.shelf.stowed.inventory.packs.is_empty() {
            return;
        }
        for pack in self.stowed_inputs(id).iter() {
            let Some(manifest) = self.shelf.stowed.get(pack).map(|s| s.manifest.clone()) else {
                continue;
            };
            for item in &manifest.items {
                if self.uses_of(&item.name, Some(id)).is_empty() {
                    continue;
                }
                let name = NameKey::of(&item.name);
                let copies = self.shelf.copies(name);
                if (copies.len() == 1 || seen.insert(name))
                    && let Some(&place) = copies.iter().find(|place| !place.refused)
                {
                    self.name_arrived(place, Some(id));
                }
            }
            self.forget_reads();
        }
    }

    /// Wakes the packs with a name that the plan makes: another plan's rivals, or its own results on
    /// a node that has become a home.
    pub(super) fn wake_outputs(&mut self, id: PlanId) {
        // The results of a plan that is read from disk were judged before they were stowed.
        if self.has_recovered() && !self.shelf.stowed.inventory.packs.is_empty() {
            let plan = self.plans[&id].plan.clone();
            let tasks = plan.tasks_among(|prefix| self.shelf.stowed.vault.has_under(prefix));
            for task in tasks.into_iter().flatten() {
                self.wake_name(NameKey::of(&plan.name(task)));
            }
        }
    }

    pub(super) fn close_all_batches(&mut self) {
        self.plans.open_ids().into_iter().for_each(|plan| self.close_batches(plan));
    }

    pub(super) fn doze_old_plans(&mut self, also_slow_ones: bool) {
        let now = self.mission_time();
        for known in self.plans.values_mut() {
            if known.header.submitted.saturating_add(OLD) < now
                && (also_slow_ones || !known.plan.is_slow_to_wake())
                && (known.open_batches.is_empty() || known.live_blocks(now).next().is_none())
            {
                known.doze(&self.fleet);
            }
        }
    }

    /// Files a new plan, mints its tokens and takes it up.
    pub(super) fn launch(&mut self, id: PlanId, plan: Plan, bytes: &[u8], header: Header) {
        let header = Shared::new(header);
        self.ledger.add_definition(id, bytes);
        self.ledger.add(ShardKey::Header(id), Shard::Header(header.clone()));
        let known = Known::new(Arc::new(plan), header, &self.fleet);
        self.mint(id, &known);
        self.adopt(id, known);
    }
}
