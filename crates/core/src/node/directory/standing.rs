//! The *chain* of repeats that is known of each standing plan.

use std::cell::{LazyCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;

use super::Directory;
use super::renewing::Sources;
use crate::ids::PlanId;
use crate::ledger::standing::{Setting, StandingOrder, StandingOrders};
use crate::ledger::undoing::UNTOLD_ORDERS;
use crate::node::context::Context;
use crate::plan::{NextRepeat, Plan, PlanDef, Renewal, Repeat, StandingId};
use crate::record::Undated;
use crate::time::{Millis, SECOND};

#[derive(Debug, Default)]
pub struct Standing {
    /// By the [ids of their files](crate::plan::PlanDef::standing_file).
    pub chains: BTreeMap<StandingId, Chain>,
    /// That id, for each one that a repeat has.
    pub files: BTreeMap<StandingId, StandingId>,
    /// The repeats that have yet to begin, each with when it does in mission time.
    pub pending: BTreeMap<PlanId, Millis>,
    /// The known redos, each with its [date](Directory::date).
    pub redos: BTreeMap<PlanId, Millis>,
    /// The plans that this start found filed and that may be redos, each with how a name that it would
    /// redo begins. They are read only once there is a standing plan.
    pub unread: Vec<(PlanId, Box<[u8]>)>,
    pub undated: BTreeMap<StandingId, Undated>,
    /// On the local clock.
    pub next_review: Millis,
}

/// What is known of one standing plan.
#[derive(Debug)]
pub struct Chain {
    /// A number has two plans if it was made again, or two nodes that could not talk made it differently.
    pub repeats: BTreeMap<(u32, PlanId), StandingId>,
    pub latest: (PlanId, Repeat),
    /// When this start first had a repeat of it, in mission time.
    pub noted: Millis,
    /// The [round](Renewal::round) of the latest.
    round: u32,
    /// What each repeat that could yet be made again should read, and which plans say so.
    pub wanted: BTreeMap<PlanId, (Sources, Renewal)>,
    /// How the names of its results begin, in all repeats alike.
    heads: BTreeSet<Box<str>>,
    /// When the latest begins, in mission time.
    pub begins: Millis,
    /// The numbers that this start has made, has heard of, or has left out for good.
    dealt_with: Numbers,
    /// A release asks for these with each of its items. They stand for so many orders, and for that
    /// [first open](Self::first_open) repeat.
    to_make: RefCell<Option<((usize, u32), Numbers)>>,
}

pub type Numbers = RangeInclusiveSet<u32>;

impl Chain {
    pub fn plans(
        &self,
        numbers: RangeInclusive<u32>,
    ) -> impl DoubleEndedIterator<Item = (u32, PlanId)> {
        let (first, last) = (PlanId([0; 8]), PlanId([0xff; 8]));
        self.repeats.range((*numbers.start(), first)..=(*numbers.end(), last)).map(|(&it, _)| it)
    }

    pub fn beginning_of(&self, number: u32) -> Millis {
        let Repeat { number: latest, period, .. } = self.latest.1;
        let apart = period.saturating_mul(number.abs_diff(latest).into());
        if number < latest {
            self.begins.saturating_sub(apart)
        } else {
            self.begins.saturating_add(apart)
        }
    }

    /// The number of the repeat that is under way at this mission time, or else of the nearest.
    pub fn number_at(&self, now: Millis) -> u32 {
        let Repeat { number, period, first, last, .. } = self.latest.1;
        let since = (i128::from(now) - i128::from(self.begins)).div_euclid(period.max(1).into());
        (i128::from(number) + since).min(last.unwrap_or(u32::MAX).into()).max(first.into()) as u32
    }

    /// Below this, only the repeats are made that a planner asked for again before their time was over.
    pub fn first_open(&self, now: Millis) -> u32 {
        self.number_at(now).min(self.latest.1.number)
    }

    /// Those of these repeats that this node does not have, and that a retry now comes too late for.
    pub fn missed(&self, now: Millis, numbers: &RangeInclusive<u32>) -> Vec<RangeInclusive<u32>> {
        let mut missed =
            Numbers::from_iter(self.number_at(now).checked_sub(1).map(|last| 0..=last));
        for (number, _) in self.plans(numbers.clone()) {
            missed.remove(number..=number);
        }
        Vec::from_iter(missed.intersection(&Numbers::from_iter([numbers.clone()])))
    }

    /// The repeats after the latest whose period is over. A home makes up for those that are not called
    /// off, so a retry must leave them as they are.
    pub fn lapsed(&self, now: Millis) -> Numbers {
        let mut numbers = Numbers::from_iter([self.latest.1.number..=u32::MAX]);
        numbers.remove(0..=self.latest.1.number);
        numbers.remove(self.number_at(now)..=u32::MAX);
        numbers
    }

    /// The number of the next repeat to make, from this one on.
    pub fn next_to_make(&self, cx: &Context, from: u32) -> Option<u32> {
        let (plan, repeat) = &self.latest;
        let orders = cx.ledger.standing_orders(repeat.standing);
        let (tasks, open) = (cx.ledger.header(*plan)?.tasks, self.first_open(cx.mission_time()));
        let mut kept = self.to_make.borrow_mut();
        kept.take_if(|(basis, _)| *basis != (orders.0.len(), open));
        let work_out = || ((orders.0.len(), open), self.numbers_to_make(orders, tasks, open));
        let (_, numbers) = kept.get_or_insert_with(work_out);
        numbers.overlapping(from..=u32::MAX).next().map(|numbers| from.max(*numbers.start()))
    }

    fn numbers_to_make(&self, orders: &StandingOrders, tasks: u32, open: u32) -> Numbers {
        let retries = orders.0.iter().filter(|it| it.is_retry());
        let asked_in_time = retries.map(|StandingOrder { revision, repeats, .. }| {
            (self.number_at(Millis::from(*revision) * SECOND).max(repeats.0), repeats.1)
        });
        let last = self.latest.1.last.unwrap_or(u32::MAX);
        let meant = asked_in_time.chain([(open, last)]).map(|(first, end)| first..=end.min(last));
        let mut numbers = Numbers::from_iter(meant.filter(|numbers| !numbers.is_empty()));
        let called_off = orders.called_off(tasks);
        for it in called_off.iter().chain(self.dealt_with.iter()) {
            numbers.remove(it.clone());
        }
        numbers
    }

    pub fn deal_with(&mut self, number: u32) {
        self.dealt_with.insert(number..=number);
        self.to_make.take();
    }

    /// Whether a repeat that is under way or to come is not called off.
    pub fn is_going(&self, cx: &Context) -> bool {
        let ((plan, repeat), now) = (&self.latest, cx.mission_time());
        let tasks = cx.ledger.header(*plan).map_or(0, |header| header.tasks);
        let next =
            cx.ledger.standing_orders(repeat.standing).next_wanted(self.number_at(now), tasks);
        next.is_some_and(|it| {
            repeat.has(it) && now < self.beginning_of(it).saturating_add(repeat.period)
        })
    }
}

/// Whether an order from before disk format 1.7 has stopped the standing plan under that id. It is for
/// that id alone, and must not stop the file's others. The repeat may be of any of them.
pub fn is_stopped_alone(cx: &Context, id: StandingId, (plan, repeat): (PlanId, &Repeat)) -> bool {
    let is_old = |order: &&StandingOrder| match order.setting {
        Setting::Cancel { id, .. } | Setting::Retry { id, .. } => id.number <= UNTOLD_ORDERS,
        Setting::Priority(_) | Setting::Deadline(_) => false,
    };
    let old =
        StandingOrders(cx.ledger.standing_orders(id).0.iter().filter(is_old).cloned().collect());
    let tasks = cx.ledger.header(plan).map_or(0, |header| header.tasks);
    old.called_off(tasks).contains(&repeat.last.unwrap_or(u32::MAX))
}

impl Standing {
    pub fn is_pending(&self, plan: PlanId) -> bool {
        self.pending.contains_key(&plan)
    }

    /// Whether the plan has yet to begin, or later repeats would be made from it.
    pub fn needs(&self, plan: PlanId) -> bool {
        self.is_pending(plan) || self.chains.values().any(|chain| chain.latest.0 == plan)
    }

    pub fn next_to_begin(&self) -> impl Iterator<Item = PlanId> {
        let mut pending =
            Vec::from_iter(self.pending.iter().map(|(&plan, &begins)| (begins, plan)));
        pending.sort_unstable();
        pending.into_iter().map(|(_, plan)| plan)
    }

    pub fn chain(&self, standing: StandingId) -> Option<&Chain> {
        self.chains.get(&self.file_of(standing))
    }

    pub fn chain_mut(&mut self, standing: StandingId) -> Option<&mut Chain> {
        self.chains.get_mut(&self.file_of(standing))
    }

    pub fn file_of(&self, standing: StandingId) -> StandingId {
        self.files.get(&standing).copied().unwrap_or(standing)
    }

    pub fn chains(&self) -> impl Iterator<Item = &Chain> {
        self.chains.values()
    }

    pub fn review_soon(&mut self) {
        self.next_review = 0;
    }

    fn add(&mut self, cx: &Context, plan: PlanId, def: &PlanDef, begins: Millis) {
        let repeat = def.repeat().expect("it is a repeat");
        let file = || {
            let file = def.standing_file().expect("it is a repeat");
            if is_stopped_alone(cx, repeat.standing, (plan, repeat)) {
                repeat.standing
            } else {
                file
            }
        };
        let file = *self.files.entry(repeat.standing).or_insert_with(file);
        let latest = (plan, repeat.clone());
        let new = || Chain {
            repeats: BTreeMap::new(),
            latest: latest.clone(),
            noted: cx.mission_time(),
            round: def.round(),
            wanted: BTreeMap::new(),
            heads: def
                .blocks
                .iter()
                .flat_map(|it| it.name.split(['{', '}']).next())
                .map(Box::from)
                .collect(),
            begins,
            dealt_with: Numbers::new(),
            to_make: RefCell::default(),
        };
        let chain = self.chains.entry(file).or_insert_with(new);
        chain.repeats.insert((repeat.number, plan), repeat.standing);
        chain.deal_with(repeat.number);
        if (repeat.number, def.round(), plan)
            >= (chain.latest.1.number, chain.round, chain.latest.0)
        {
            (chain.latest, chain.round, chain.begins) = (latest, def.round(), begins);
        }
    }
}

impl Directory {
    /// The repeat that is under way, or the last before it that was made.
    pub fn current_repeat(&self, cx: &Context, chain: &Chain) -> PlanId {
        let begun = chain.plans(0..=chain.number_at(cx.mission_time())).next_back();
        let found = begun.or_else(|| chain.repeats.keys().next().copied());
        let plan = found.map_or(chain.latest.0, |(_, plan)| plan);
        self.outvoted_by(plan).unwrap_or(plan)
    }

    /// Whether both plans can be read, and are no repeats of standing plans that are kept apart.
    pub fn share_orders(&self, plan: PlanId, rival: PlanId) -> bool {
        let file = |id| {
            let repeat = self.get(&id)?.plan.def().repeat();
            Some(repeat.map(|it| self.standing.file_of(it.standing)))
        };
        file(plan).is_some_and(|it| file(rival) == Some(it))
    }

    /// Whether a repeat that has not been made would make the name, and is to come or is not.
    pub fn is_of_unmade_repeat(&self, cx: &Context, name: &str, is_to_come: bool) -> bool {
        self.standing.chains.values().any(|chain| {
            let is_such = |number| {
                chain.latest.1.has(number)
                    && chain.plans(number..=number).next().is_none()
                    && (chain.next_to_make(cx, number) == Some(number)) == is_to_come
            };
            chain.heads.iter().any(|head| name.starts_with(&**head))
                && self
                    .get(&chain.latest.0)
                    .is_some_and(|it| it.plan.is_made_by_repeat(name, is_such))
        })
    }

    /// The standing plans of which a repeat that has yet to be made `reads` the text.
    pub fn later_readers(
        &self,
        cx: &Context,
        text: &str,
        reads: fn(&Plan, &str, NextRepeat) -> bool,
    ) -> impl Iterator<Item = &Repeat> {
        // A plan that has ended may be dozing, and is not woken.
        let going = self.standing.chains.values().filter(|it| it.next_to_make(cx, 0).is_some());
        let names = LazyCell::new(move || self.stands_for(text));
        let readers = going.filter(move |chain| {
            let next = |from| chain.next_to_make(cx, from);
            let is_followed = |redo| !self.passes_over(cx, &chain.latest.1, redo);
            self.get(&chain.latest.0).is_some_and(|known| {
                let read = names.iter().position(|it| reads(&known.plan, it.0, &next));
                read.is_some_and(|at| names[..=at].iter().filter_map(|it| it.1).all(is_followed))
                    || known
                        .plan
                        .written_as(text)
                        .any(|it| it != text && reads(&known.plan, it, &next))
            })
        });
        readers.map(|chain| &chain.latest.1)
    }

    /// Enters the plan in its chain if it is a repeat, and tells of which and its number.
    pub fn add_repeat(&mut self, cx: &Context, plan: PlanId) -> Option<(StandingId, u32)> {
        let known = self.plans.get(&plan).or_else(|| self.filed.get(plan))?;
        let repeat = known.plan.def().repeat()?;
        self.standing.add(cx, plan, known.plan.def(), known.header.submitted);
        Some((repeat.standing, repeat.number))
    }
}
