//! Telling each plan of the inputs that come and go.

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::PlansMut;
use crate::fleet::Role;
use crate::ids::{NameKey, PlanId};
use crate::ledger::BatchId;
use crate::node::shelf::{NameChange, Place};
use crate::node::signals::Signal;
use crate::vault::PackSet;

/// An input that this many tasks share, beside their own, is spread ahead of need.
const POPULAR_TASKS: usize = 64;

impl PlansMut<'_> {
    /// Brings the counts of the tasks' inputs in line with the shelf.
    pub fn count_names(&mut self) {
        while let Some(change) = self.storage.next_name_change() {
            match change {
                NameChange::Arrived(place) => self.name_arrived(place, None),
                NameChange::Left(name) => self.name_left(&name),
            }
        }
    }

    /// Counts a name that now has a usable copy, for one plan or for all.
    pub(super) fn name_arrived(&mut self, place: Place, only: Option<PlanId>) {
        if only.is_none() {
            self.end_stalls(place);
        }
        let (item, extent) = self.storage.shelf().open(place);
        let made_here = extent.pack.start.node == self.cx.me;
        // Data that is older than the plan may have left its maker, so its keepers speak up too.
        let kept = || self.cx.ledger.pack(extent.pack).is_some_and(|cell| cell.kept_by(self.cx.me));
        let kept_before_plan = only.is_some() && !made_here && kept();
        let mut sharers = 0;
        let uses = self.plans.uses_of(&item.name, only);
        let readers = uses.iter().map(|(_, tasks, _)| tasks.len() as u64).sum();
        if readers > 0 {
            self.storage.doubt_reclaimable(extent.pack);
        }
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
            } else if kept_before_plan || self.cx.habits.tokens_follow_data_to > Role::Rover {
                self.cx.announce_site(plan, tasks.clone(), true);
            }
            if is_lead && only.is_none() {
                self.review_bids(plan, tasks.clone());
            }
            if only.is_none() && (is_lead || tasks.len() == 1) {
                self.inputs_changed(plan, tasks);
            } else if only.is_none() {
                // Any other input changes what a task waits for only if it is the last to come.
                let complete = self.plans[&plan].complete(tasks);
                for tasks in complete {
                    self.inputs_changed(plan, tasks);
                }
            }
        }
        if sharers >= POPULAR_TASKS {
            self.storage.note_popular(self.cx, extent.pack);
        }
    }

    fn name_left(&mut self, name: &str) {
        self.cx.signal(Signal::DatasetLacking);
        for (plan, tasks, position) in self.plans.uses_of(name, None) {
            if let Some(known) = self.plans.get_mut(&plan) {
                known.count_input(tasks.clone(), position, false);
                known.held_back.extract_if(tasks.clone(), |_| true).for_each(drop);
                self.cx.signal(Signal::InputsLost(plan, tasks.clone()));
                self.inputs_changed(plan, tasks);
            }
        }
    }

    /// Lets the tasks that were held back for this name try again.
    pub fn resume_readers(&mut self, name: &str) {
        for (plan, tasks, _) in self.plans.uses_of(name, None) {
            let Some(known) = self.plans.get_mut(&plan) else { continue };
            if known.held_back.extract_if(tasks.clone(), |_| true).count() > 0 {
                self.inputs_changed(plan, tasks);
            }
        }
    }

    fn inputs_changed(&mut self, plan: PlanId, tasks: Range<u32>) {
        if self.cx.habits.flood || self.agenda.within(plan, tasks.clone()).next().is_some() {
            self.cx.signal(Signal::DutiesStale(plan, tasks));
        }
    }

    /// The stowed packs that hold an input of the plan's open batches.
    fn stowed_inputs(&self, id: PlanId) -> PackSet {
        let (stowed, known) = (&self.storage.shelf().stowed, &self.plans[&id]);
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
        if self.storage.shelf().stowed.inventory.packs.is_empty() {
            return;
        }
        for pack in self.stowed_inputs(id).iter() {
            let Some(manifest) = self.storage.shelf().stowed.get(pack).map(|s| s.manifest.clone())
            else {
                continue;
            };
            for item in &manifest.items {
                if self.plans.uses_of(&item.name, Some(id)).is_empty() {
                    continue;
                }
                let name = NameKey::of(&item.name);
                let copies = self.storage.shelf().copies(name);
                if (copies.len() == 1 || seen.insert(name))
                    && let Some(&place) = copies.iter().find(|place| !place.refused)
                {
                    self.name_arrived(place, Some(id));
                }
            }
            self.storage.forget_reads();
        }
    }
}
