//! Making each task as urgent as the most urgent one that needs it, in any plan and after any order.
//!
//! Every node works this out from the plans and orders that it knows, so it adds nothing to token
//! state. A cancelled task lends nothing, and a late one only its priority. The last pass that can
//! deliver a result to an archive in time lends its own time, until it has gone.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;

use super::known::Known;
use super::{Candidates, Directory};
use crate::fleet::Role;
use crate::ids::{NodeId, PlanId};
use crate::ledger::decrees::Edition;
use crate::ledger::runs::Shared;
use crate::ledger::task::{Orders, TaskCell};
use crate::node::context::Context;
use crate::plan::{Block, Makers, Reads};
use crate::policy::{Delivery, Urgency};
use crate::time::Millis;

/// So few names are quicker to look up than to compare with other plans' templates.
const FEW_NAMES: u64 = 64;
/// Past this many names in one pass, a block that may be needed is taken to be needed whole.
const MOST_NAMES: u64 = 1_000_000;

/// A deadline in mission time, and a priority. Either passes on by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Need {
    pub due: Millis,
    pub priority: u8,
}

impl Need {
    pub const NONE: Self = Self { due: Millis::MAX, priority: 0 };

    fn or(self, other: Self) -> Self {
        Self { due: self.due.min(other.due), priority: self.priority.max(other.priority) }
    }

    /// A deadline is lent only if it is earlier than the task's own, or that has passed.
    pub fn with_loan(self, lent: Self) -> Self {
        Self { due: if lent.due == Self::NONE.due { self.due } else { lent.due }, ..self.or(lent) }
    }

    /// The part of it that is more pressing than `other`.
    fn beyond(self, other: Self) -> Self {
        Self {
            due: if self.due < other.due { self.due } else { Self::NONE.due },
            priority: if self.priority > other.priority { self.priority } else { 0 },
        }
    }
}

/// What planners have changed about some tasks, as far as it bears on their urgency.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Amendment {
    pub deadline: Option<Millis>,
    pub priority: Option<u8>,
    pub cancelled: bool,
}

impl Amendment {
    pub fn of(cell: &TaskCell) -> Self {
        let Some(Orders { deadline, priority, .. }) = cell.orders.as_deref() else {
            return Self::default();
        };
        let (deadline, priority) = (deadline.map(|it| it.1), priority.map(|it| it.1));
        Self { deadline, priority, cancelled: cell.cancelled() }
    }
}

/// For the tasks of one plan, what they are lent beyond their own urgency.
pub type Loans = RangeMap<u32, Need>;

/// By a plan's home and the deadline that is lent.
type Deliveries = BTreeMap<(NodeId, Millis), Delivery>;

/// What has happened since the loans were worked out.
#[derive(Debug, Default)]
pub struct Lending {
    pub new_plans: Vec<PlanId>,
    pub amended: BTreeMap<PlanId, RangeMap<u32, Amendment>>,
    /// A loan may have to be taken back, so all are worked out again.
    pub stale: bool,
    /// That waits until then, on the local clock, unless a plan comes.
    pub rests_until: Millis,
    /// The earliest deadline that is lent.
    pub expires: Option<Millis>,
    pub forecast: Option<Edition>,
    pub deliveries: Deliveries,
}

impl Lending {
    pub fn add_plan(&mut self, plan: PlanId) {
        self.new_plans.push(plan);
    }

    pub fn note_orders<'a>(
        &mut self,
        plan: PlanId,
        runs: impl Iterator<Item = (Range<u32>, &'a Shared<TaskCell>)>,
    ) {
        for (tasks, cell) in runs {
            let amendment = Amendment::of(cell);
            let differs = |known| {
                pieces(known, tasks.clone()).any(|it| it.1.unwrap_or_default() != amendment)
            };
            if differs(self.amended.get(&plan).unwrap_or(&RangeMap::new())) {
                self.amended.entry(plan).or_default().insert(tasks, amendment);
                self.stale = true;
            }
        }
    }
}

/// Cuts a range wherever the map's value changes.
pub fn pieces<V: Copy + Eq>(
    map: &RangeMap<u32, V>,
    tasks: Range<u32>,
) -> impl Iterator<Item = (Range<u32>, Option<V>)> {
    let (mut at, end) = (tasks.start, tasks.end);
    std::iter::from_fn(move || {
        let next =
            (at < end).then(|| (!map.is_empty()).then(|| map.overlapping(at..end).next()))?;
        let (until, value) = match next.flatten() {
            Some((run, &value)) if run.start <= at => (run.end.min(end), Some(value)),
            Some((run, _)) => (run.start, None),
            None => (end, None),
        };
        Some((std::mem::replace(&mut at, until)..until, value))
    })
}

/// One walk from the tasks that need to the tasks that make.
pub struct Pass<'a> {
    plans: &'a Directory,
    now: Millis,
    amended: &'a BTreeMap<PlanId, RangeMap<u32, Amendment>>,
    /// Those of the plans that it has changed.
    pub loans: BTreeMap<PlanId, Loans>,
    /// It builds on the loans that the plans have.
    pub adds: bool,
    unfollowed: Vec<(PlanId, Range<u32>, Need)>,
    names: u64,
    /// The blocks and runs that it has gone through.
    runs: u64,
    pub deliveries: Deliveries,
}

impl<'a> Pass<'a> {
    pub fn new(
        plans: &'a Directory,
        cx: &Context,
        amended: &'a BTreeMap<PlanId, RangeMap<u32, Amendment>>,
    ) -> Self {
        let (now, (loans, unfollowed, deliveries)) = (cx.mission_time(), Default::default());
        Self { plans, now, amended, loans, adds: false, unfollowed, names: 0, runs: 0, deliveries }
    }

    pub fn items(&self) -> u64 {
        self.runs + self.names
    }

    /// What these tasks need for themselves, in runs.
    fn own(&self, plan: PlanId, tasks: Range<u32>) -> Vec<(Range<u32>, Need)> {
        let (known, none) = (&self.plans[&plan], RangeMap::new());
        let amended = self.amended.get(&plan).unwrap_or(&none);
        let runs = known.plan.by_block(tasks).flat_map(|(tasks, block)| {
            let own = move |it: Option<_>| self.need_of(known, block, it.unwrap_or_default());
            pieces(amended, tasks).map(move |(tasks, amendment)| (tasks, own(amendment)))
        });
        runs.collect()
    }

    fn need_of(&self, known: &Known, block: &Block, amendment: Amendment) -> Need {
        let own = known.own_need(block, amendment);
        match own.due < self.now {
            _ if amendment.cancelled => Need::NONE,
            true => Need { due: Need::NONE.due, ..own },
            false => own,
        }
    }

    /// Makes what is delivered to an archive due when it must leave the last node that could make it.
    fn lend_send_offs(&mut self, cx: &Context, plan: PlanId) {
        let (known, mut searches) = (&self.plans[&plan], BTreeMap::new());
        for block in known.plan.blocks() {
            let mut archives = known.plan.deliver(block.tasks.start);
            archives.retain(|&node| node != known.home && cx.fleet.role(node) == Role::Archive);
            for archive in archives {
                let own = self.own(plan, block.tasks.clone()).into_iter();
                for (tasks, Need { due, .. }) in own.filter(|(_, it)| it.due != Need::NONE.due) {
                    // So that deadlines share a search. It is made again when the pass has gone.
                    let (due, _) = known.rounded(due, self.now);
                    let search =
                        || cx.forecast.latest_departures(cx.fleet.nodes.len(), archive, due);
                    let leaves = searches.entry((archive, due)).or_insert_with(search);
                    let runners = cx
                        .fleet
                        .nodes
                        .iter()
                        .zip(leaves.iter())
                        .filter(|it| it.0.slots > 0 && it.0.role < Role::Archive);
                    // A moment early, so that no round deadline of other work is taken for this one.
                    let last = runners.map(|(_, &leaves)| leaves.saturating_sub(1)).max();
                    if let Some(last) = last.filter(|&it| it > self.now) {
                        self.deliveries
                            .entry((known.home, last))
                            .or_insert(Delivery { archive, due });
                        self.lend(plan, tasks, Need { due: last, ..Need::NONE });
                    }
                }
            }
        }
    }

    pub fn lend_from(&mut self, cx: &Context, plans: impl Iterator<Item = PlanId>) {
        for plan in plans {
            self.lend_send_offs(cx, plan);
            let definition = &self.plans[&plan].plan;
            let amended = self.amended.get(&plan).map_or(0, RangeMap::len);
            self.runs += (definition.blocks().len() + amended) as u64;
            for block in definition.blocks().iter().filter(|block| block.input_count > 0) {
                let own = self.own(plan, block.tasks.clone()).into_iter();
                let own = own.filter(|&(_, need)| need != Need::NONE);
                self.unfollowed.extend(own.map(|(tasks, need)| (plan, tasks, need)));
            }
        }
        // With the earliest deadline going first, each task's changes once.
        self.unfollowed.sort_by_key(|&(.., need)| std::cmp::Reverse(need.due));
        let mut sources = BTreeMap::<PlanId, Candidates>::new();
        while let Some((plan, tasks, need)) = self.unfollowed.pop() {
            self.runs += 1;
            let reader = &self.plans[&plan].plan;
            let sources = sources.entry(plan).or_insert_with(|| self.plans.makers_for(reader));
            if sources.is_empty() {
                continue;
            }
            for reads in reader.reads(tasks) {
                self.follow(plan, sources, &reads, need);
            }
        }
    }

    /// Only the plans in `sources`, which is sorted, can make what the reader's plan reads.
    fn follow(&mut self, reader: PlanId, sources: &[PlanId], reads: &Reads, need: Need) {
        let mut unsure = Vec::new();
        let by_templates = reads.count() > FEW_NAMES;
        let plans = &self.plans;
        let makers = by_templates.then(|| plans.makers_under([reads.prefix().as_bytes()]));
        let makers = makers.into_iter().flatten().filter(|it| sources.binary_search(it).is_ok());
        let makers = makers.map(|plan| (plan, &plans[&plan]));
        for (plan, known) in makers.filter(|(_, known)| !known.open_batches.is_empty()) {
            let is_amended = self.amended.contains_key(&plan);
            let would_gain = |block: &Block| {
                is_amended
                    || need.beyond(self.need_of(known, block, Amendment::default())) != Need::NONE
            };
            match reads.makers_in(&known.plan, would_gain) {
                Makers::Exactly(all) => {
                    for it in all {
                        self.lend(plan, it, need);
                    }
                }
                Makers::Among(all) => unsure.extend(all.into_iter().map(|tasks| (plan, tasks))),
            }
        }
        if by_templates && (unsure.is_empty() || self.names + reads.count() > MOST_NAMES) {
            return unsure.into_iter().for_each(|(plan, tasks)| self.lend(plan, tasks, need));
        }
        self.names += reads.count();
        let mut makers: Vec<(PlanId, Range<u32>)> = Vec::new();
        reads.for_each(|name| match (self.plans.supplier(reader, name), makers.last_mut()) {
            (Some(task), Some((plan, run))) if (*plan, run.end) == (task.plan, task.index) => {
                run.end += 1
            }
            (task, _) => makers.extend(task.map(|task| (task.plan, task.alone()))),
        });
        for (plan, tasks) in makers {
            self.lend(plan, tasks, need);
        }
    }

    fn lend(&mut self, plan: PlanId, tasks: Range<u32>, need: Need) {
        let known = &self.plans[&plan];
        if known.open_batches.is_empty() {
            return;
        }
        for (tasks, own) in self.own(plan, tasks) {
            let need = need.beyond(own);
            if need == Need::NONE {
                continue;
            }
            let earlier = || if self.adds { known.loans.clone() } else { Loans::new() };
            let loans = self.loans.entry(plan).or_insert_with(earlier);
            for (tasks, lent) in Vec::from_iter(pieces(loans, tasks)) {
                let lent = lent.unwrap_or(Need::NONE);
                if need.or(lent) != lent {
                    loans.insert(tasks.clone(), need.or(lent));
                    self.unfollowed.push((plan, tasks, need.beyond(lent)));
                }
            }
        }
    }

    /// Whether an open plan that came before these may read what this one makes.
    pub fn is_awaited(&self, plan: PlanId, new: &[PlanId]) -> bool {
        let maker = &self.plans[&plan].plan;
        let is_older = |other: PlanId| new.binary_search(&other).is_err();
        if u64::from(maker.task_count()) <= FEW_NAMES {
            let uses =
                (0..maker.task_count()).flat_map(|it| self.plans.uses_of(&maker.name(it), None));
            return { uses }.any(|(reader, ..)| is_older(reader));
        }
        let mut older = self.plans.readers_of(maker).filter(|&other| is_older(other));
        older.any(|other| self.plans[&other].plan.may_read_from(maker))
    }
}

impl Directory {
    pub fn delivery(&self, Urgency { home, due, .. }: Urgency) -> Option<Delivery> {
        self.lending.deliveries.get(&(home, due)).copied()
    }

    /// The loans that all plans would have, if these were the amendments of one of them.
    pub fn loans_if(
        &self,
        cx: &Context,
        plan: PlanId,
        its: RangeMap<u32, Amendment>,
    ) -> BTreeMap<PlanId, Loans> {
        let mut amended = self.lending.amended.clone();
        amended.insert(plan, its);
        let mut pass = Pass::new(self, cx, &amended);
        pass.lend_from(cx, self.open_ids().into_iter());
        pass.loans
    }
}
