//! What a node keeps in mind of the plans that are [filed](crate::ledger::cabinet): enough to tell
//! which of them a name concerns, and so to read only those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::known::Known;
use crate::fleet::Fleet;
use crate::ids::{NodeId, PlanId};
use crate::ledger::cabinet::Cabinet;
use crate::ledger::dossier::DossierId;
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
}

/// Plans, each after when it was submitted.
type Dated = BTreeSet<(Millis, PlanId)>;

#[derive(Debug)]
pub struct Filed {
    cabinet: Cabinet,
    fleet: Arc<Fleet>,
    pub(super) lookups: Lookups<PlanId, Known>,
    /// These two go on listing a plan that is taken back into memory.
    pub(super) makers: Register,
    pub(super) names: Register,
    by_homes: BTreeMap<SmallVec<[NodeId; 2]>, Dated>,
    plans: usize,
    tasks: u64,
}

impl Filed {
    pub fn new(cabinet: Cabinet, fleet: Arc<Fleet>) -> Self {
        let (lookups, makers, names, by_homes, plans, tasks) = Default::default();
        Self { cabinet, fleet, lookups, makers, names, by_homes, plans, tasks }
    }

    pub fn len(&self) -> usize {
        self.plans
    }

    /// All are accepted.
    pub fn task_count(&self) -> u64 {
        self.tasks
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

    #[inline(never)]
    pub(super) fn get(&self, id: PlanId) -> Option<&Known> {
        self.lookups.get_or_read(id, || self.read(id))
    }

    pub(super) fn get_mut(&mut self, id: PlanId) -> Option<&mut Known> {
        self.get(id)?;
        self.lookups.get_mut(&id)
    }

    fn read(&self, id: PlanId) -> Option<Known> {
        let dossier = self.cabinet.read(DossierId::of_plan(id))?;
        crate::cover!("a filed plan is read");
        let mut ledger = Ledger::default();
        dossier.into_iter().for_each(|(key, shard)| ledger.add(key, shard));
        let plan = ledger.definitions(id).find_map(|it| Plan::from_bytes(&it, &self.fleet).ok())?;
        let mut known = Known::new(Arc::new(plan), ledger.header(id)?.clone(), &self.fleet);
        known.open_batches.clear();
        Some(known)
    }

    /// [`Self::sort`] must follow.
    pub(super) fn add(&mut self, id: PlanId, Entry { header, prefixes, .. }: &Entry<'_>) {
        prefixes.iter().for_each(|prefix| self.makers.add(prefix, id));
        self.names.add(header.name.as_bytes(), id);
        self.by_homes.entry(header.homes.clone()).or_default().insert((header.submitted, id));
        self.plans += 1;
        self.tasks += u64::from(header.tasks);
    }

    pub(super) fn sort(&mut self) {
        self.makers.sort();
        self.names.sort();
    }

    /// Gives the plan as it was filed.
    pub(super) fn take(&mut self, id: PlanId) -> Option<Known> {
        let known = self.lookups.remove(&id).or_else(|| self.read(id))?;
        crate::cover!("a filed plan is taken back");
        self.by_homes.get_mut(&known.header.homes)?.remove(&(known.header.submitted, id));
        self.plans -= 1;
        self.tasks -= u64::from(known.header.tasks);
        Some(known)
    }
}
