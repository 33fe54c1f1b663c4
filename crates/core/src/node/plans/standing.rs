//! Making the repeats of standing plans ahead of time, and beginning each when its time comes.
//!
//! The home that leads the latest repeat makes the next. That repeat always lies in the future, so
//! whoever takes it over carries the standing plan on. Two homes that cannot talk make the same plan.
//!
//! Nodes with different versions of a program give one file different ids. Their repeats form one
//! chain, and its orders are kept under the file's id too, from which every node copies them to each.

mod dating;
mod renewing;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use super::PlansMut;
use crate::ids::PlanId;
use crate::io::{Notice, Order, Refusal, Reply};
use crate::ledger::runs::Shared;
use crate::ledger::standing::{Setting, StandingOrder, StandingOrders};
use crate::ledger::{Header, Shard, ShardKey};
use crate::node::directory::{Chain, Findings, Numbers, Standing, is_stopped_alone};
use crate::node::signals::Signal;
use crate::plan::{Plan, Repeat, StandingId};
use crate::time::{MINUTE, Millis, SECOND};

/// No more repeats than this are made ahead.
const MOST_AHEAD: u64 = 48;
/// Another home makes a repeat once only one part in this many of that time is left.
const STAND_IN_SHARE: u64 = 4;
/// A standing plan is looked at this often, in case its lead has moved.
const REVIEW_GAP: Millis = 10 * MINUTE;
/// The most ranges of tasks in all the orders for one standing plan, which travel as one message.
const MOST_RANGES: usize = 10_000;

impl PlansMut<'_> {
    /// Takes note of a plan that has just been taken up, or whose header changed, if it is timed.
    pub(super) fn note_repeat(&mut self, plan: PlanId) {
        self.note_source(plan);
        if !self.hold_until_begun(plan) {
            return;
        }
        let Some((standing, number)) = self.plans.add_repeat(self.cx, plan) else { return };
        self.cx.notice(Notice::Repeat { plan, standing, number });
        self.follow_orders(standing, number..=number);
    }

    /// Takes a correction of the clock, by which plans may turn out not to have begun.
    pub fn review_beginnings(&mut self) {
        let sure = self.cx.sure_time();
        let early = self.plans.open().filter(|(_, known)| sure < known.header.submitted);
        for plan in Vec::from_iter(early.map(|(plan, _)| plan)) {
            if !self.plans.standing.is_pending(plan) && self.hold_until_begun(plan) {
                self.cx.signal(Signal::TasksChanged(plan, 0..self.plans[&plan].header.tasks));
            }
        }
        self.plans.standing.review_soon();
    }

    /// Tells whether the plan is timed.
    fn hold_until_begun(&mut self, plan: PlanId) -> bool {
        let known = self.plans.get(&plan).filter(|it| it.plan.def().is_timed());
        let Some(begins) = known.map(|known| known.header.submitted) else { return false };
        if self.cx.sure_time() < begins || self.plans.standing.is_pending(plan) {
            self.plans.standing.pending.insert(plan, begins);
        }
        self.plans.standing.review_soon();
        true
    }

    /// Takes the filed repeats of one standing plan, with their numbers, and reads only the last.
    pub(super) fn note_filed_repeats(&mut self, repeats: Vec<(u32, PlanId)>) {
        let repeats = BTreeSet::from_iter(repeats);
        if let Some(&(_, last)) = repeats.last()
            && let Some((standing, _)) = self.plans.add_repeat(self.cx, last)
        {
            let chain = self.plans.standing.chain_mut(standing).expect("it was just added");
            for (number, plan) in repeats {
                chain.deal_with(number);
                chain.repeats.insert((number, plan), standing);
            }
        }
    }

    /// Begins the plans whose time has come, and makes the repeats that are due to be made.
    pub fn repeat_in_time(&mut self) {
        self.settle_dates();
        let Standing { chains, pending, next_review, .. } = &self.plans.standing;
        if chains.is_empty() && pending.is_empty() || !self.cx.is_due(*next_review) {
            return;
        }
        let mut next = self.cx.mission_time() + MINUTE;
        self.read_filed_redos();
        if self.cx.has_looked_around() {
            next = Millis::MAX;
            let findings = &mut Findings::default();
            for standing in Vec::from_iter(self.plans.standing.chains.keys().copied()) {
                self.stay_home(standing);
                self.renew_repeats(standing, findings);
                next = next.min(self.make_repeats(standing, findings).unwrap_or(Millis::MAX));
                self.leave_out_replaced(standing);
            }
        }
        let (now, sure) = (self.cx.mission_time(), self.cx.sure_time());
        let begun = self.plans.standing.pending.extract_if(.., |_, begins| *begins <= sure);
        for (plan, _) in Vec::from_iter(begun) {
            self.cx.signal(Signal::TasksChanged(plan, 0..self.plans[&plan].header.tasks));
        }
        let next = self.plans.standing.pending.values().copied().fold(next, Millis::min);
        self.plans.standing.next_review =
            self.cx.now + next.saturating_sub(now).clamp(SECOND, REVIEW_GAP);
        self.cx.wake_at(self.plans.standing.next_review);
    }

    /// Whether this is the latest repeat of a standing plan that goes on. After a long pause it is old,
    /// and yet it needs a home to make the next.
    pub(super) fn has_repeats_to_come(&self, plan: PlanId) -> bool {
        let mut chains = self.plans.standing.chains.values().filter(|chain| chain.latest.0 == plan);
        chains.any(|chain| chain.next_to_make(self.cx, 0).is_some())
    }

    /// How far ahead this node makes repeats from this one, if that is up to it.
    fn time_ahead(&self, repeat: PlanId) -> Option<Millis> {
        let known = self.plans.get(&repeat)?;
        let &Repeat { period, standing, .. } = known.plan.def().repeat()?;
        let lead = self.cx.limits.repeats_ahead.max(self.cx.fleet.silence);
        let ahead = lead.min(period.saturating_mul(MOST_AHEAD)).max(period);
        if known.home == self.cx.me {
            return Some(if self.plans.standing.undated.contains_key(&standing) {
                0
            } else {
                ahead
            });
        }
        // A rover goes on leading through a cut, which may outlast the repeats that it has made.
        let stands_in = known.header.homes.contains(&self.cx.me)
            && self.cx.absences.missed_for(known.home) > ahead / STAND_IN_SHARE;
        stands_in.then_some(ahead / STAND_IN_SHARE)
    }

    /// Gives the mission time at which to make the next, if that is up to this node.
    pub fn make_repeats(
        &mut self,
        standing: StandingId,
        findings: &mut Findings,
    ) -> Option<Millis> {
        // After a long absence the missed repeats are made a few at a time, and their tasks run late.
        for _ in 0..=MOST_AHEAD {
            let chain = self.plans.standing.chain(standing)?;
            let (latest, id) = (chain.latest.0, chain.latest.1.standing);
            let (known, ahead) = (self.plans.get(&latest)?, self.time_ahead(latest)?);
            let number = chain.next_to_make(self.cx, 0)?;
            let begins = chain.beginning_of(number);
            let due = begins.saturating_sub(ahead).saturating_add(self.lead_over_date(id));
            if due > self.cx.sure_time() {
                return Some(due);
            }
            let bytes = known.plan.memory_bytes();
            let is_early = self.cx.mission_time() < known.header.submitted;
            if self.plans.limit_passed_by(bytes).is_some()
                || is_early && !self.plans.has_spare_room_for(bytes)
            {
                break;
            }
            // An old repeat may have been made, and its definition not be here.
            let is_old = number < chain.first_open(self.cx.mission_time());
            let is_new =
                |plan: &Plan| !is_old || self.plans.named(&plan.def().name).next().is_none();
            // A plan that a planner gave these names already stands in for the repeat.
            let plan = known.plan.repeated(number, &self.cx.fleet)?.ok().filter(is_new);
            if let Some(plan) = plan.filter(|plan| self.has_free_names(plan)) {
                let plan =
                    self.plans.brought_up_to_date(self.cx, plan, Some(&known.plan), findings);
                self.note_made(id, number);
                self.make_repeat(latest, plan, begins);
            }
            self.plans.standing.chain_mut(standing)?.deal_with(number);
        }
        Some(self.cx.mission_time() + MINUTE)
    }

    /// The repeat of a twin that was stopped alone takes no names. It becomes a rival.
    fn has_free_names(&self, repeat: &Plan) -> bool {
        let is_stopped = |&id: &PlanId| {
            let twin = self.plans[&id].plan.def().repeat();
            twin.is_some_and(|it| is_stopped_alone(self.cx, it.standing, (id, it)))
        };
        let twins = self.plans.of_same_file(repeat, &self.cx.fleet).filter(is_stopped);
        self.lookup().check_names(repeat, &twins.collect()).is_ok()
    }

    /// Gives up on the old repeats whose names another plan makes, so that they hold no data. A home
    /// tells nobody that it left one out. If it made one unawares, that arrives before any sweep ends.
    fn leave_out_replaced(&mut self, standing: StandingId) {
        let mut from = 0;
        for _ in 0..MOST_AHEAD {
            let Some(chain) = self.plans.standing.chain(standing) else { return };
            let is_old = |&number: &u32| number < chain.first_open(self.cx.mission_time());
            let Some(number) = chain.next_to_make(self.cx, from).filter(is_old) else { return };
            let latest = self.plans.get(&chain.latest.0);
            let plan = latest.and_then(|known| known.plan.repeated(number, &self.cx.fleet)?.ok());
            if plan.is_some_and(|plan| !self.has_free_names(&plan))
                && let Some(chain) = self.plans.standing.chain_mut(standing)
            {
                chain.deal_with(number);
            }
            from = number + 1;
        }
    }

    /// A home that only stood in is left out, so that a standing plan goes back to its own. So is one that
    /// is long gone, for which every result would be kept for ever.
    fn make_repeat(&mut self, previous: PlanId, plan: Plan, begins: Millis) {
        let (before, takeovers) =
            (&self.plans[&previous].header, self.cx.ledger.takeovers(previous));
        let mut header = Header { submitted: begins, ..Header::clone(before) };
        header.name.clone_from(&plan.def().name);
        header.homes.retain(|&mut home| {
            home == self.cx.me
                || takeovers.is_chosen(home)
                    && !self.cx.is_retired(home)
                    && !self.cx.is_long_gone(home)
        });
        let (id, takeovers) =
            (PlanId::of(plan.content_hash(), &header.witnesses), takeovers.among(&header));
        let stands_in = takeovers.as_ref().is_some_and(|it| it.of(self.cx.me).is_some());
        if let Some(takeovers) = takeovers {
            self.cx.ledger.add(ShardKey::Takeovers(id), Shard::Takeovers(Shared::new(takeovers)));
        }
        let bytes = plan.to_bytes();
        self.launch(id, plan, &bytes, header);
        if stands_in {
            self.cx.notice(Notice::TookOver(id));
        }
    }

    /// A node that a planner made the home of the current repeat is also that of the later ones.
    fn stay_home(&mut self, standing: StandingId) {
        let Some(chain) = self.plans.standing.chain(standing) else { return };
        let coming =
            Vec::from_iter(chain.plans(chain.number_at(self.cx.mission_time())..=u32::MAX));
        for pair in coming.windows(2) {
            self.follow_on_as_home(pair[0].1, pair[1].1);
        }
    }

    /// Gives all of the orders, or none, for these repeats of the standing plan that `plan` belongs to.
    pub fn order_repeats(
        &mut self,
        plan: PlanId,
        numbers: RangeInclusive<u32>,
        tasks: &[Range<u32>],
        orders: &[Order],
    ) -> Result<Reply, Refusal> {
        let check = |parts: usize| {
            let ranges = parts * tasks.len() * orders.len();
            let standing = self.standing_of(plan)?;
            for order in orders {
                self.check_for_repeats(standing, plan, &numbers, tasks, order, ranges)?;
            }
            Ok::<_, Refusal>(standing)
        };
        let (standing, now) = (check(1)?, self.cx.undoubted_time());
        let chain = self.plans.standing.chain(standing).filter(|_| orders.contains(&Order::Retry));
        let missed = chain.map_or(Vec::new(), |it| it.missed(now, &numbers));
        if missed.contains(&numbers) {
            let cause = "this node has no such repeat, and its period is over; ask the plan's \
                         home, or submit its tasks as a plan";
            return Err(Refusal::Invalid(cause.into()));
        }
        let lapsed = chain.map_or_else(Numbers::new, |it| it.lapsed(now));
        let parts = Vec::from_iter(lapsed.gaps(&numbers));
        check(parts.len())?;
        for order in orders {
            for part in &parts {
                self.give_to_repeats(standing, part.clone(), tasks, order);
            }
        }
        Ok(if missed.is_empty() { Reply::Done } else { Reply::LeftOut(missed) })
    }

    fn standing_of(&self, plan: PlanId) -> Result<StandingId, Refusal> {
        let known = self.plans.get(&plan).ok_or(Refusal::UnknownPlan(plan))?;
        let standing = known.plan.def().repeat().map(|repeat| repeat.standing);
        standing.ok_or_else(|| Refusal::Invalid("the plan does not repeat".into()))
    }

    /// There must be room for this many more `ranges` of tasks.
    fn check_for_repeats(
        &self,
        standing: StandingId,
        plan: PlanId,
        numbers: &RangeInclusive<u32>,
        tasks: &[Range<u32>],
        order: &Order,
        ranges: usize,
    ) -> Result<(), Refusal> {
        if numbers.is_empty() {
            return Err(Refusal::Invalid("the order names no repeat".into()));
        } else if let Order::Withdraw { .. } = order {
            return Err(Refusal::Invalid("results are withdrawn one repeat at a time".into()));
        }
        self.check_order(plan, tasks, order)?;
        let earlier = self.cx.ledger.standing_orders(standing);
        // However many orders it has had, it must be possible to stop it.
        let stops_it = *order == Order::Cancel
            && *numbers.end() == u32::MAX
            && tasks.iter().eq([&(0..self.plans[&plan].header.tasks)]);
        if earlier.range_count() + ranges > MOST_RANGES && !stops_it {
            let cause =
                format!("a standing plan's orders can name at most {MOST_RANGES} runs of tasks");
            return Err(Refusal::Invalid(cause));
        }
        Ok(())
    }

    fn give_to_repeats(
        &mut self,
        standing: StandingId,
        numbers: RangeInclusive<u32>,
        tasks: &[Range<u32>],
        order: &Order,
    ) {
        let (id, now) = (self.next_order_id(), self.cx.mission_time());
        let setting = match *order {
            Order::Cancel => Setting::Cancel { id, retries: Vec::new() },
            Order::Retry => Setting::Retry { id, cancels: Vec::new() },
            Order::Priority(priority) => Setting::Priority(priority),
            Order::Deadline(deadline) => Setting::Deadline(deadline),
            Order::Withdraw { .. } => unreachable!("it was refused"),
        };
        // A retry's date says which repeats it came in time for.
        let dated = if *order == Order::Retry { self.cx.undoubted_time() } else { now };
        let fact = self.cx.ledger.standing_orders(standing).overriding(StandingOrder {
            revision: (dated / SECOND) as u32,
            repeats: (*numbers.start(), *numbers.end()),
            tasks: tasks.iter().map(|tasks| (tasks.start, tasks.end)).collect(),
            setting,
        });
        // This also outranks what was said of single repeats, and gives failed tasks new attempts.
        let made =
            self.plans.standing.chain(standing).map(|chain| Vec::from_iter(chain.plans(numbers)));
        for (_, plan) in made.into_iter().flatten() {
            self.give(plan, tasks, order, id, now);
        }
        let orders = Shard::StandingOrders(Shared::new(StandingOrders([fact].into())));
        for id in BTreeSet::from([standing, self.plans.standing.file_of(standing)]) {
            self.cx.ledger.add(ShardKey::StandingOrders(id), orders.clone());
        }
        self.cx.push_soon();
    }

    /// An order of a release before disk format 1.7 is for one id alone, and may have been given to stop
    /// just that.
    fn share_orders(&mut self, standing: StandingId) {
        let file = self.plans.standing.file_of(standing);
        for (&id, _) in self.plans.standing.files.iter().filter(|it| *it.1 == file) {
            let orders = self.cx.ledger.standing_orders(file);
            if id != file && !orders.0.is_subset(&self.cx.ledger.standing_orders(id).0) {
                let orders = Shard::StandingOrders(Shared::new(orders.clone()));
                self.cx.ledger.add(ShardKey::StandingOrders(id), orders);
            }
        }
    }

    /// Takes an id out of its file's chain once such an order turns out to have stopped it.
    fn set_apart_if_stopped(&mut self, standing: StandingId) {
        let file = self.plans.standing.file_of(standing);
        let Some(Chain { latest: (plan, repeat), .. }) = self.plans.standing.chains.get(&file)
        else {
            return;
        };
        if file == standing || !is_stopped_alone(self.cx, standing, (*plan, repeat)) {
            return;
        }
        self.plans.standing.files.insert(standing, standing);
        let mut by_id = BTreeMap::<StandingId, Vec<_>>::new();
        for (repeat, id) in
            self.plans.standing.chains.remove(&file).into_iter().flat_map(|it| it.repeats)
        {
            by_id.entry(id).or_default().push(repeat);
        }
        for repeats in by_id.into_values() {
            self.note_filed_repeats(repeats);
        }
    }

    /// Every node writes the orders into the repeats that it has, since the home may have made one
    /// before it heard of them.
    pub fn follow_orders(&mut self, standing: StandingId, numbers: RangeInclusive<u32>) {
        self.set_apart_if_stopped(standing);
        self.share_orders(standing);
        let Some(chain) = self.plans.standing.chain(standing) else { return };
        for (number, plan) in chain.plans(numbers).filter(|it| chain.repeats[it] == standing) {
            if self.is_filed(plan)
                && !(self.plans.filed.is_stalled(plan) && self.cx.has_recovered())
            {
                continue;
            }
            let orders =
                Vec::from_iter(self.cx.ledger.standing_orders(standing).of(number).cloned());
            for (order, tasks) in orders.iter().flat_map(|it| it.ranges().map(move |r| (it, r))) {
                self.cx.ledger.apply(plan, tasks, |_, cell| (!cell.closed).then(|| order.fact()));
            }
        }
        self.plans.standing.review_soon();
    }
}
