//! The plans that a node knows, indexed so that no question costs more for those it does not concern.
//!
//! A node never forgets a plan, so anything that goes through them all gets slower for ever.

pub mod lending;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use smallvec::SmallVec;

use super::known::Known;
use crate::ids::{NameKey, PackId, PlanId};
use crate::plan::{Outline, Plan, Prefixes};
use crate::vault::PackSet;

/// With so few plans, asking each is quicker than asking the index.
const FEW_PLANS: usize = 4;
/// With so many open, a lane for each would slow down every choice of a task.
const MANY_PLANS: usize = 64;

/// In the order of their ids.
pub type Candidates = SmallVec<[PlanId; FEW_PLANS]>;

#[derive(Debug, Default)]
pub struct Directory {
    plans: BTreeMap<PlanId, Known>,
    /// The plans that had an open batch when last looked at, each with the outline of its inputs.
    open: BTreeMap<PlanId, Outline>,
    makers: Prefixes,
    /// Of the open plans.
    readers: Prefixes,
    /// By the plan's name, for every plan of which a header is here.
    named: BTreeSet<(NameKey, PlanId)>,
    /// Those of them whose definitions are not.
    undefined: BTreeSet<PlanId>,
    /// For each plan that is not here, the packs that came with results of it.
    early: BTreeMap<PlanId, PackSet>,
    /// Whether any task has ever been held back, which is rare.
    pub has_held_back: bool,
    pub lending: lending::Lending,
}

impl Deref for Directory {
    type Target = BTreeMap<PlanId, Known>;

    fn deref(&self) -> &Self::Target {
        &self.plans
    }
}

impl Directory {
    /// Notes a plan's header, which can come before its definition.
    pub fn announce(&mut self, id: PlanId, name: &str) {
        if self.named.insert((NameKey::of(name), id)) && !self.plans.contains_key(&id) {
            self.undefined.insert(id);
        }
    }

    /// Takes the plan as open, also if it was known before.
    pub fn insert(&mut self, id: PlanId, mut known: Known) {
        known.shares_lanes = self.open.len() >= MANY_PLANS;
        self.announce(id, &known.header.name);
        self.undefined.remove(&id);
        self.makers.insert(known.plan.outputs_outline(), id);
        self.readers.insert(known.plan.inputs_outline(), id);
        self.open.insert(id, known.plan.inputs_outline().clone());
        self.plans.insert(id, known);
        self.lending.add_plan(id);
    }

    pub fn note_early_result(&mut self, id: PlanId, pack: PackId) {
        self.early.entry(id).or_default().insert(pack);
    }

    pub fn take_early_results(&mut self, id: PlanId) -> PackSet {
        self.early.remove(&id).unwrap_or_default()
    }

    /// Notes that the plan has no open batch left.
    pub fn close(&mut self, id: PlanId) {
        if let Some(inputs) = self.open.remove(&id) {
            self.readers.remove(&inputs, id);
        }
    }

    pub fn get_mut(&mut self, id: &PlanId) -> Option<&mut Known> {
        self.plans.get_mut(id)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Known> {
        self.plans.values_mut()
    }

    pub fn open(&self) -> impl Iterator<Item = (PlanId, &Known)> {
        self.open.keys().map(|id| (*id, &self.plans[id]))
    }

    pub fn open_ids(&self) -> Vec<PlanId> {
        self.open.keys().copied().collect()
    }

    pub fn named(&self, name: &str) -> impl Iterator<Item = PlanId> {
        let key = NameKey::of(name);
        let namesakes = self.named.range((key, PlanId([0; 8]))..=(key, PlanId([u8::MAX; 8])));
        namesakes.map(|&(_, id)| id)
    }

    /// The plans that this node has heard of, and whose definitions are not here.
    pub fn undefined(&self) -> impl Iterator<Item = PlanId> {
        self.undefined.iter().copied()
    }

    /// Every plan that makes the name is among these.
    pub fn makers(&self, name: &str) -> Candidates {
        if self.plans.len() <= FEW_PLANS {
            return self.plans.keys().copied().collect();
        }
        sorted(self.makers.above(name.as_bytes()))
    }

    /// Every open plan that reads the name is among these.
    pub fn readers(&self, name: &str) -> Candidates {
        if self.open.len() <= FEW_PLANS {
            return self.open.keys().copied().collect();
        }
        sorted(self.readers.above(name.as_bytes()))
    }

    /// Every plan that makes a name with one of these prefixes is among these.
    pub fn makers_under<'p>(&self, prefixes: impl IntoIterator<Item = &'p [u8]>) -> Candidates {
        sorted(prefixes.into_iter().flat_map(|prefix| self.makers.around(prefix)))
    }

    /// Every open plan that reads what this one makes is among these.
    fn readers_of(&self, maker: &Plan) -> impl Iterator<Item = PlanId> {
        let prefixes = maker.outputs_outline().prefixes();
        let readers = sorted(prefixes.flat_map(|prefix| self.readers.around(prefix))).into_iter();
        readers.filter(|id| !self.plans[id].plan.is_table_apart_from(maker))
    }

    /// Every open plan that makes what this one reads is among these.
    fn makers_for(&self, reader: &Plan) -> Candidates {
        let mut makers = self.makers_under(reader.inputs_outline().prefixes());
        makers.retain(|id| {
            self.open.contains_key(id) && !reader.is_table_apart_from(&self.plans[id].plan)
        });
        makers
    }

    /// Every open plan that reads a name with this prefix is among these.
    pub fn readers_under(&self, prefix: &str) -> Candidates {
        sorted(self.readers.around(prefix.as_bytes()))
    }
}

fn sorted(plans: impl Iterator<Item = PlanId>) -> Candidates {
    let mut plans: Candidates = plans.collect();
    plans.sort_unstable();
    plans.dedup();
    plans
}
