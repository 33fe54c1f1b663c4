//! The plans that a node knows, indexed so that no question costs more for those it does not concern.
//!
//! A node never forgets a plan, so anything that goes through them all gets slower for ever.

mod anchors;
mod deadlines;
mod filed;
mod fitting;
mod invariants;
mod known;
mod lending;
mod lots;
mod producers;
mod renewing;
mod revisions;
mod rivals;
mod rounds;
mod series;
mod standing;
mod voiding;
mod voids;
mod weights;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;

use smallvec::SmallVec;

pub use self::deadlines::{EXACT_DEADLINES, due};
use self::filed::Filed;
pub use self::filed::{Entry, StallEntry};
pub use self::known::{Inputs, Known, Tokens};
use self::lending::Lending;
pub use self::lending::{Amendment, Loans, Need, Pass, pieces};
pub use self::lots::{Cut, LOT_TASKS};
pub use self::producers::may_run;
pub use self::renewing::{Findings, Sources};
pub use self::revisions::KinWalk;
use self::rivals::Rivals;
pub use self::rivals::is_backed;
pub use self::rounds::InTime;
use self::series::Calendar;
pub use self::standing::{Chain, Numbers, Standing, is_stopped_alone};
pub use self::voiding::Backlog;
use self::voiding::Voiding;
use self::weights::{Scale, Weights};
use super::context::Context;
use crate::ids::{NameKey, NodeId, PackId, PlanId, StartId, TaskId};
use crate::ledger::runs::digest_of;
use crate::ledger::undoing::{OrderId, UNTOLD_ORDERS};
use crate::plan::{Outline, Plan, Prefixes, Series};
use crate::time::{Millis, SOL};
use crate::vault::PackSet;

/// With so few plans, asking each is quicker than asking the index.
const FEW_PLANS: usize = 4;
/// With so many open, a lane for each would slow down every choice of a task.
const MANY_PLANS: usize = 64;
const OLD_A_TURN: u64 = 4;
/// Plans and relayed results are left alone until they are this old.
pub const OLD: Millis = 2 * SOL;

/// In the order of their ids.
pub type Candidates = SmallVec<[PlanId; FEW_PLANS]>;

#[derive(Debug)]
pub struct Directory {
    /// Those that are not filed.
    plans: BTreeMap<PlanId, Known>,
    pub filed: Filed,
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
    /// False only if no plan, in memory or filed, is a revision.
    pub has_revisions: bool,
    pub scale: Scale,
    pub weights: Weights,
    pub voiding: Voiding,
    pub lending: Lending,
    pub homes: Homes,
    pub standing: Standing,
    pub rivals: Rivals,
    calendar: Calendar,
    /// The number of this start's last order.
    pub orders_given: u32,
}

impl Index<&PlanId> for Directory {
    type Output = Known;

    fn index(&self, id: &PlanId) -> &Known {
        self.get(id).expect("the plan is known, and the disk gives it if it is filed")
    }
}

impl Directory {
    pub fn new(cx: &Context) -> Self {
        let (plans, open, makers, readers, named, undefined, early) = Default::default();
        let (lending, homes, standing, rivals, calendar) = Default::default();
        let scale = Scale::of(&cx.limits);
        Self {
            plans,
            filed: Filed::new(cx.ledger.cabinet().clone(), cx.fleet.clone(), scale),
            scale,
            weights: Weights::default(),
            voiding: Voiding::default(),
            open,
            makers,
            readers,
            named,
            undefined,
            early,
            has_held_back: false,
            has_revisions: false,
            lending,
            homes,
            standing,
            rivals,
            calendar,
            orders_given: UNTOLD_ORDERS,
        }
    }

    /// A filed plan is read from disk.
    #[inline]
    pub fn get(&self, id: &PlanId) -> Option<&Known> {
        self.plans.get(id).or_else(|| self.filed.get(*id))
    }

    pub fn contains_key(&self, id: &PlanId) -> bool {
        self.plans.contains_key(id) || self.filed.has(*id)
    }

    pub fn has_revisions(&self) -> bool {
        self.has_revisions
    }

    pub fn len(&self) -> usize {
        self.plans.len() + self.filed.len()
    }

    /// Every plan, in the order of their ids. This reads all that are filed.
    pub fn iter(&self) -> impl Iterator<Item = (&PlanId, &Known)> {
        let all = BTreeSet::from_iter(self.plans.keys().chain(self.filed.ids()));
        all.into_iter().filter_map(|id| Some((id, self.get(id)?)))
    }

    pub fn in_memory(&self) -> impl Iterator<Item = (&PlanId, &Known)> {
        self.plans.iter()
    }

    /// Lets go of a plan whose shards have been filed.
    pub fn file(&mut self, id: PlanId, entry: &Entry<'_>) {
        self.close(id);
        let known = self.plans.remove(&id).expect("only a plan in memory is filed");
        self.weights.unfiled.remove(id);
        self.makers.remove(known.plan.outputs_outline(), id);
        self.named.remove(&(NameKey::of(&known.header.name), id));
        self.filed.add(id, entry);
    }

    /// Keeps a plan in memory again, if it was filed.
    pub fn take_back(&mut self, id: PlanId) {
        if !self.plans.contains_key(&id)
            && let Some(known) = self.filed.take(id)
        {
            self.weights.unfiled.add(id, known.plan.memory_bytes(), self.scale);
            self.plans.insert(id, known);
        }
    }

    /// Notes a plan's header, which can come before its definition.
    pub fn announce(&mut self, id: PlanId, name: &str) {
        self.has_revisions |= Series::may_be_revision(name);
        if self.named.insert((NameKey::of(name), id)) && !self.contains_key(&id) {
            self.undefined.insert(id);
        }
    }

    /// Takes the plan as open, also if it was known before.
    pub fn insert(&mut self, id: PlanId, mut known: Known) {
        known.shares_lanes = self.open.len() >= MANY_PLANS;
        self.take_back(id);
        self.announce(id, &known.header.name);
        self.undefined.remove(&id);
        self.weights.unfiled.add(id, known.plan.memory_bytes(), self.scale);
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

    /// What is changed in a filed plan lasts only while it is being looked up.
    pub fn get_mut(&mut self, id: &PlanId) -> Option<&mut Known> {
        self.plans.get_mut(id).or_else(|| self.filed.get_mut(*id))
    }

    /// Those that are not filed.
    pub fn loaded_mut(&mut self) -> impl Iterator<Item = (&PlanId, &mut Known)> {
        self.plans.iter_mut()
    }

    pub fn open(&self) -> impl Iterator<Item = (PlanId, &Known)> {
        self.open.keys().map(|id| (*id, &self.plans[id]))
    }

    /// The open plans that a round of chores looks at, at this mission time. Those whose inputs never
    /// come or whose work is put off pile up, so the ones that are long overdue take turns.
    pub fn open_in_turn(&self, now: Millis) -> impl Iterator<Item = (PlanId, &Known)> {
        let is_old = move |known: &Known| known.is_old(now);
        let old = self.open().filter(|(_, known)| is_old(known)).count() as u64;
        let turns = old.div_ceil(OLD_A_TURN).max(1);
        // Drawn afresh each time, since the nights or the chores could keep step with a rota.
        let draw = digest_of(&now) | 1;
        self.open().filter(move |(id, known)| {
            let lot = u64::from_le_bytes(id.0).wrapping_mul(draw) >> 32;
            lot.is_multiple_of(turns) || !is_old(known)
        })
    }

    pub fn open_ids(&self) -> Vec<PlanId> {
        self.open.keys().copied().collect()
    }

    pub fn namesakes_of(&self, name: &str) -> impl Iterator<Item = PlanId> {
        let key = NameKey::of(name);
        let namesakes = self.named.range((key, PlanId([0; 8]))..=(key, PlanId([u8::MAX; 8])));
        sorted(namesakes.map(|&(_, id)| id).chain(self.filed.names.equal(name.as_bytes())))
            .into_iter()
    }

    /// The plans that this node has heard of, and whose definitions are not here or wait for memory.
    pub fn undefined(&self) -> impl Iterator<Item = PlanId> {
        self.undefined.iter().copied()
    }

    /// Those of them that may have this name.
    pub fn undefined_namesakes(&self, name: &str) -> impl Iterator<Item = PlanId> + use<'_> {
        let key = (!self.undefined.is_empty()).then(|| NameKey::of(name));
        let named = |key| self.named.range((key, PlanId([0; 8]))..=(key, PlanId([u8::MAX; 8])));
        key.into_iter().flat_map(named).map(|&(_, id)| id).filter(|id| self.undefined.contains(id))
    }

    /// Every plan that makes the name is among these.
    pub fn makers(&self, name: &str) -> Candidates {
        if self.plans.len() <= FEW_PLANS && self.filed.len() == 0 {
            return self.plans.keys().copied().collect();
        }
        sorted(self.makers.above(name.as_bytes()).chain(self.filed.makers.above(name.as_bytes())))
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
        sorted(
            prefixes.into_iter().flat_map(|prefix| {
                self.makers.around(prefix).chain(self.filed.makers.around(prefix))
            }),
        )
    }

    /// True only if no other plan makes a name with this prefix.
    pub fn is_sole_maker_under(&self, prefix: &[u8], id: PlanId) -> bool {
        self.filed.makers.around(prefix).chain(self.makers.around(prefix)).all(|it| it == id)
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

    /// The clocks that time the tokens which this node lacks.
    pub fn clocks_of_lacked_tokens(&self) -> impl Iterator<Item = StartId> {
        let lacking = self.open().filter(|(_, it)| matches!(it.tokens, Tokens::LackedSince(_)));
        lacking.flat_map(|(_, known)| &known.header.leases).map(|lease| lease.clock)
    }

    /// Holds back a task whose input is here by name, but not as a copy that it may read.
    pub fn hold_back(&mut self, task: TaskId) {
        if let Some(known) = self.get_mut(&task.plan) {
            known.held_back.insert(task.index);
            self.has_held_back = true;
        }
    }

    /// The plan's homes in order of precedence, with the absent ones last.
    pub fn homes_of(&self, cx: &Context, plan: PlanId) -> Vec<NodeId> {
        let Some(header) = cx.ledger.header(plan) else { return Vec::new() };
        let mut homes = cx.ledger.takeovers(plan).precedence(header, &cx.fleet);
        homes.sort_by_key(|&home| cx.suspects.is_overdue(home));
        homes
    }

    pub fn next_order(&self, start: StartId) -> OrderId {
        OrderId { start, number: self.orders_given + 1 }
    }
}

fn sorted(plans: impl Iterator<Item = PlanId>) -> Candidates {
    let mut plans: Candidates = plans.collect();
    plans.sort_unstable();
    plans.dedup();
    plans
}

#[derive(Debug, Default)]
pub struct Homes {
    /// The plans whose homes are all absent, each with since when on the local clock.
    pub vacant: BTreeMap<PlanId, Millis>,
    /// Since when each plan is known, on the local clock.
    pub known_since: BTreeMap<PlanId, Millis>,
    /// The plans of which this node has lately become a home, each with since when it announces them.
    pub new: BTreeMap<PlanId, Millis>,
    pub next_review: Millis,
    pub next_filed_review: Millis,
}
