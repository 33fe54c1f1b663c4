//! The memory that plans take together.
//!
//! Open plans have a common limit. Past it a planner's plan is refused, a repeat is made later, and a
//! peer's plan *waits* as if its definition had not come. The others doze whenever they would pass it.
//! One step can wake many, so against a planner's heavy plan they count until they are two sols old.

use std::collections::BTreeMap;

use super::Directory;
use super::known::Known;
use crate::ids::PlanId;
use crate::io::SizeLimits;
use crate::node::context::Context;
use crate::time::Millis;

/// The limit, and what follows from it.
#[derive(Clone, Copy, Debug)]
pub struct Scale(usize);

impl Scale {
    pub fn of(limits: &SizeLimits) -> Self {
        Self(limits.plan_bytes)
    }

    /// Other plans take no more than their tokens do, and are always taken.
    pub fn counts(self, bytes: usize) -> bool {
        bytes > self.0 / 6144
    }

    fn is_heavy(self, bytes: usize) -> bool {
        bytes > self.0 / 96
    }

    /// Heavy plans leave some of it to the others.
    pub fn of_all(self) -> usize {
        self.0 + self.0 / 6
    }

    /// What a question may wake in one step, besides one plan.
    pub fn of_turn(self) -> usize {
        self.0 / 4
    }
}

/// Some of the plans that [count](Scale::counts), with their bytes.
#[derive(Debug, Default)]
pub struct Tally {
    bytes: BTreeMap<PlanId, usize>,
    pub total: usize,
}

impl Tally {
    pub fn add(&mut self, id: PlanId, bytes: usize, scale: Scale) {
        if scale.counts(bytes) && self.bytes.insert(id, bytes).is_none() {
            self.total += bytes;
        }
    }

    pub fn remove(&mut self, id: PlanId) {
        self.total -= self.bytes.remove(&id).unwrap_or(0);
    }

    pub fn ids(&self) -> Vec<PlanId> {
        self.bytes.keys().copied().collect()
    }
}

#[derive(Debug, Default)]
pub struct Weights {
    pub(super) unfiled: Tally,
    /// With their bytes, and since when on the local clock.
    pub waiting: BTreeMap<PlanId, (usize, Millis)>,
    /// Those that were last seen awake and could doze, in the order in which they woke.
    idle: Vec<PlanId>,
}

impl Directory {
    /// The limit that so many more bytes in one open plan would pass.
    pub fn limit_passed_by(&self, bytes: usize) -> Option<usize> {
        let scale = self.scale;
        let [heavy, all] = scale.counts(bytes).then(|| self.bytes_taken())?;
        if scale.is_heavy(bytes) && heavy + bytes > scale.0 {
            // An earlier release may have taken a plan that passes the limit by itself.
            return (heavy > 0).then_some(scale.0);
        }
        (all + bytes > scale.of_all()).then(|| scale.of_all())
    }

    /// The same for a planner's plan. This goes by age, since some finished plans are never filed.
    pub fn limit_passed_by_new(&self, cx: &Context, bytes: usize) -> Option<usize> {
        let scale = self.scale;
        let is_recent = |id| {
            cx.mission_time()
                <= self.plans[id].header.submitted.saturating_add(cx.limits.filed_after)
        };
        let heavy = self.weights.unfiled.bytes.iter().filter(|it| scale.is_heavy(*it.1));
        let counted = heavy.filter(|it| self.stays_awake(it.0) || is_recent(it.0));
        let taken: usize = counted.map(|it| it.1).sum();
        let is_past = scale.is_heavy(bytes) && taken > 0 && taken + bytes > scale.0;
        is_past.then_some(scale.0).or_else(|| self.limit_passed_by(bytes))
    }

    /// Whether an earlier start can have had so many more bytes open. One plan may pass the limit, and
    /// none takes over half of it.
    pub fn may_have_had(&self, bytes: usize) -> bool {
        let (scale, beyond) = (self.scale, self.scale.0 / 2);
        scale.counts(bytes).then(|| self.bytes_taken()).is_none_or(|[heavy, all]| {
            (!scale.is_heavy(bytes) || heavy + bytes <= scale.0 + beyond)
                && all + bytes <= scale.of_all() + beyond
        })
    }

    pub fn is_overdrawn(&self) -> bool {
        let [heavy, all] = self.bytes_taken();
        heavy > self.scale.0 || all > self.scale.of_all()
    }

    fn stays_awake(&self, id: &PlanId) -> bool {
        self.open.contains_key(id) || self.plans[id].plan.is_sleepless()
    }

    /// Of the heavy plans that must stay awake, and of all such.
    fn bytes_taken(&self) -> [usize; 2] {
        let unfiled = || self.weights.unfiled.bytes.iter();
        let taken = || unfiled().filter(|it| self.stays_awake(it.0)).map(|it| *it.1);
        [taken().filter(|&it| self.scale.is_heavy(it)).sum(), taken().sum()]
    }

    /// False if a plan that is not needed yet would leave under half of the room to those that are.
    pub fn has_spare_room_for(&self, bytes: usize) -> bool {
        !self.scale.counts(bytes) || self.bytes_taken()[1] + bytes <= self.scale.0 / 2
    }

    /// Has idle plans doze until the rest fit. The last that woke is spared, since it may be in use.
    #[inline]
    pub fn doze_to_fit(&mut self, cx: &Context) {
        if self.weights.unfiled.total + self.filed.read_bytes() > self.scale.of_all() {
            self.doze_longest_awake(cx);
        }
    }

    fn doze_longest_awake(&mut self, cx: &Context) {
        let (mut awake, mut idle) = (0, Vec::new());
        for id in [self.weights.unfiled.ids(), self.filed.read_ids()].concat() {
            let Some(known) = self.at_hand(id).filter(|it| it.plan.awake().is_some()) else {
                continue;
            };
            awake += known.plan.memory_bytes();
            let is_idle = known.open_batches.is_empty() || known.is_old(cx.mission_time());
            idle.extend((is_idle && !known.plan.is_sleepless()).then_some(id));
        }
        idle.sort_by_key(|id| {
            self.weights.idle.iter().position(|it| it == id).unwrap_or(usize::MAX)
        });
        while awake > self.scale.of_all() && idle.len() > 1 {
            let id = idle.remove(0);
            let known = self.at_hand(id).expect("it was just seen");
            known.plan.pack(&cx.fleet, || cx.ledger.definitions(id).collect());
            known.doze(&cx.fleet);
            awake -= if known.plan.is_sleepless() { 0 } else { known.plan.memory_bytes() };
        }
        self.weights.idle = idle;
    }

    /// It reads nothing from disk.
    fn at_hand(&mut self, id: PlanId) -> Option<&mut Known> {
        self.plans.get_mut(&id).or_else(|| self.filed.lookups.get_mut(&id))
    }

    /// The bytes of the plans that count and do not doze.
    pub fn bytes_awake(&self) -> usize {
        let read = self.filed.read_ids().into_iter().filter_map(|id| self.filed.get(id));
        let plans = self.plans.values().chain(read).filter(|it| it.plan.awake().is_some());
        plans.map(|it| it.plan.memory_bytes()).filter(|&it| self.scale.counts(it)).sum()
    }
}
