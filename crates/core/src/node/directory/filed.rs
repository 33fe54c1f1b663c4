//! What a node keeps in mind of the plans that are [filed](crate::ledger::cabinet): enough to tell
//! which of them a name concerns, and so to read only those.

use std::cell::{LazyCell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::known::Known;
use super::weights::{Scale, Tally};
use crate::fleet::Fleet;
use crate::ids::{NodeId, PlanId};
use crate::io::Lease;
use crate::ledger::cabinet::Cabinet;
use crate::ledger::dossier::DossierId;
use crate::ledger::runs::digest_of;
use crate::ledger::{Header, Ledger};
use crate::lookups::Lookups;
use crate::plan::{Plan, Register, StandingId};
use crate::time::Millis;

/// The note on the card of a plan's first dossier.
#[derive(Serialize, Deserialize)]
pub struct Entry<'a> {
    pub header: Header,
    /// The outline of the names that it makes.
    #[serde(borrow)]
    pub prefixes: Vec<&'a [u8]>,
    pub repeat: Option<(StandingId, u32)>,
    #[serde(borrow)]
    pub stall: Option<StallEntry<'a>>,
    /// In mission time. It follows the rest, and a note from before disk format 1.7 lacks it.
    #[serde(skip)]
    pub filed: Millis,
    /// How many of its tasks were late. It follows that, and a note from before disk format 1.9 lacks it.
    #[serde(skip)]
    pub late: u32,
}

/// What a stalled plan waits for, with prefixes for its names.
#[derive(Serialize, Deserialize)]
pub struct StallEntry<'a> {
    #[serde(borrow)]
    pub awaited: Vec<&'a [u8]>,
    #[serde(borrow)]
    pub needed: Vec<&'a [u8]>,
    pub leases: Vec<Lease>,
    pub fleet_digest: u64,
}

/// Directory, each after when it was submitted, sorted.
type Dated = Vec<(Millis, PlanId)>;

#[derive(Debug)]
pub struct Filed {
    cabinet: Cabinet,
    fleet: Arc<Fleet>,
    pub(super) lookups: Lookups<PlanId, Known>,
    /// Of those.
    weights: RefCell<Tally>,
    scale: Scale,
    /// These go on listing a plan that is taken back into memory.
    pub(super) makers: Register,
    pub(super) names: Register,
    pub awaited: Register,
    pub needed: Register,
    /// Each with the [`Self::fleet_digest`] at its filing.
    stalled: BTreeMap<PlanId, u64>,
    file_digest: OnceCell<u64>,
    by_homes: BTreeMap<SmallVec<[NodeId; 2]>, Dated>,
    /// When each was last filed. This too goes on listing a plan that is taken back.
    dates: BTreeMap<PlanId, Millis>,
    /// The counts of late tasks, of those that have any.
    late: BTreeMap<PlanId, u32>,
    plans: usize,
    tasks: u64,
}

impl Filed {
    pub fn new(cabinet: Cabinet, fleet: Arc<Fleet>, scale: Scale) -> Self {
        let (file_digest, lookups, makers, names, awaited, needed, stalled, by_homes, plans, tasks) =
            Default::default();
        Self {
            cabinet,
            fleet,
            file_digest,
            lookups,
            weights: RefCell::default(),
            scale,
            makers,
            names,
            awaited,
            needed,
            stalled,
            by_homes,
            dates: BTreeMap::new(),
            late: BTreeMap::new(),
            plans,
            tasks,
        }
    }

    pub(super) fn refit(&mut self, fleet: Arc<Fleet>) {
        (self.fleet, self.file_digest) = (fleet, OnceCell::new());
        (self.lookups, self.weights) = Default::default();
    }

    /// Lets go of the plans that no question has needed for a while.
    pub fn end_round(&mut self) {
        self.lookups.end_round();
        for id in self.read_ids() {
            if self.lookups.get_mut(&id).is_none() {
                self.weights.get_mut().remove(id);
            }
        }
    }

    /// Those that questions have brought into memory, if they count.
    pub(super) fn read_ids(&self) -> Vec<PlanId> {
        self.weights.borrow().ids()
    }

    /// What those take while they are awake.
    pub(super) fn read_bytes(&self) -> usize {
        self.weights.borrow().total
    }

    pub fn len(&self) -> usize {
        self.plans
    }

    pub fn task_count(&self) -> u64 {
        self.tasks
    }

    pub fn late(&self) -> &BTreeMap<PlanId, u32> {
        &self.late
    }

    /// In no order.
    pub fn ids(&self) -> impl Iterator<Item = &PlanId> {
        self.by_homes.values().flatten().map(|(_, id)| id)
    }

    pub fn by_homes(&self) -> impl Iterator<Item = (&[NodeId], &Dated)> {
        self.by_homes.iter().map(|(homes, plans)| (&homes[..], plans))
    }

    pub fn has(&self, id: PlanId) -> bool {
        self.plans > 0 && self.cabinet.can_read(DossierId::of_plan(id))
    }

    /// Whether it is filed, though unfinished.
    pub fn is_stalled(&self, id: PlanId) -> bool {
        self.stalled.contains_key(&id)
    }

    /// Those that may have been filed at this mission time or later.
    pub fn since(&self, time: Millis) -> impl Iterator<Item = PlanId> {
        self.dates.iter().filter(move |it| *it.1 >= time).map(|it| *it.0)
    }

    /// Whether it has lain filed since before this mission time.
    pub fn was_before(&self, id: PlanId, time: Millis) -> bool {
        self.dates.get(&id).is_some_and(|&filed| filed < time) && self.has(id)
    }

    pub fn stalled(&self) -> impl Iterator<Item = PlanId> {
        self.stalled.keys().copied()
    }

    /// Of the fleet file, and of who is retired.
    pub fn fleet_digest(&self, ledger: &Ledger) -> u64 {
        let file = self.file_digest.get_or_init(|| digest_of(&*self.fleet));
        digest_of(&(file, ledger.retired().count()))
    }

    pub fn stalled_in_other_fleets(&self, ledger: &Ledger) -> Vec<PlanId> {
        let present = LazyCell::new(|| self.fleet_digest(ledger));
        self.stalled.iter().filter(|&(_, &then)| then != *present).map(|(&id, _)| id).collect()
    }

    /// Every stalled plan that the name could set going is among these.
    pub fn awaiting<'a>(&'a self, name: &'a str) -> impl Iterator<Item = PlanId> {
        self.awaited.above(name.as_bytes()).filter(|&id| self.is_stalled(id))
    }

    /// Every stalled plan with an unfinished task that reads the name is among these.
    pub fn readers<'a>(&'a self, name: &'a str) -> impl Iterator<Item = PlanId> {
        let others = self.needed.above(name.as_bytes()).filter(|&id| self.is_stalled(id));
        self.awaiting(name).chain(others)
    }

    /// The same for the names with this prefix.
    pub fn readers_under(&self, prefix: &str) -> BTreeSet<PlanId> {
        let all = [&self.awaited, &self.needed].map(|it| it.around(prefix.as_bytes()));
        all.into_iter().flatten().filter(|&id| self.is_stalled(id)).collect()
    }

    #[inline(never)]
    pub(super) fn get(&self, id: PlanId) -> Option<&Known> {
        self.lookups.get_or_read(id, || {
            let mut known = self.read(id)?;
            let bytes = known.plan.memory_bytes();
            // One name can lie in the outline of every sol's plan.
            if self.scale.counts(bytes) && self.read_bytes() > self.scale.of_turn() {
                known.doze(&self.fleet);
            }
            self.weights.borrow_mut().add(id, bytes, self.scale);
            Some(known)
        })
    }

    pub(super) fn get_mut(&mut self, id: PlanId) -> Option<&mut Known> {
        self.get(id)?;
        self.lookups.get_mut(&id)
    }

    /// Keeps nothing of it in memory.
    pub fn read(&self, id: PlanId) -> Option<Known> {
        let dossier = self.cabinet.read(DossierId::of_plan(id))?;
        crate::cover!("a filed plan is read");
        let mut ledger = Ledger::default();
        for (key, shard) in dossier {
            ledger.add(key, shard);
        }
        let plan = ledger.definitions(id).find_map(|it| Plan::from_bytes(&it, &self.fleet).ok())?;
        let mut known = Known::new(Arc::new(plan), ledger.header(id)?.clone(), &self.fleet);
        known.open_batches = self.cabinet.unfinished(id).iter().map(|it| it.number).collect();
        Some(known)
    }

    /// [`Self::sort`] must follow.
    pub fn add(
        &mut self,
        id: PlanId,
        Entry { header, prefixes, stall, filed, late, .. }: &Entry<'_>,
    ) {
        if let Some(StallEntry { awaited, needed, fleet_digest, .. }) = stall {
            for prefix in awaited {
                self.awaited.add(prefix, id);
            }
            for prefix in needed {
                self.needed.add(prefix, id);
            }
            self.stalled.insert(id, *fleet_digest);
        }
        for prefix in prefixes {
            self.makers.add(prefix, id);
        }
        self.names.add(header.name.as_bytes(), id);
        self.by_homes.entry(header.homes.clone()).or_default().push((header.submitted, id));
        let date = self.dates.entry(id).or_default();
        *date = (*date).max(*filed);
        self.late.extend((*late > 0).then_some((id, *late)));
        self.plans += 1;
        self.tasks += u64::from(header.tasks);
    }

    pub fn sort(&mut self) {
        for dated in self.by_homes.values_mut() {
            dated.sort();
        }
        self.makers.sort();
        self.names.sort();
        self.awaited.sort();
        self.needed.sort();
    }

    /// Gives the plan as it was filed.
    pub(super) fn take(&mut self, id: PlanId) -> Option<Known> {
        let known = self.lookups.remove(&id).or_else(|| self.read(id))?;
        crate::cover!("a filed plan is taken back");
        self.weights.get_mut().remove(id);
        let dated = self.by_homes.get_mut(&known.header.homes)?;
        if let Ok(place) = dated.binary_search(&(known.header.submitted, id)) {
            dated.remove(place);
        }
        self.stalled.remove(&id);
        self.late.remove(&id);
        self.plans -= 1;
        self.tasks -= u64::from(known.header.tasks);
        Some(known)
    }
}
