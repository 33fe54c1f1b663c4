//! Making the [editions](crate::plan::Edition) of a plan's gathers, at their times or on a planner's word.
//!
//! Every home makes them, and a lander stands in when it hears from none. Nodes that cannot talk make
//! editions with different names, so no promise rests on who does. Nothing is kept on disk: the
//! editions that are known tell which times have been dealt with.

use std::ops::Range;

use crate::fleet::Role;
use crate::ids::{NameKey, NodeId, PlanId, TaskId};
use crate::io::{Refusal, Reply};
use crate::ledger::Header;
use crate::node::Node;
use crate::node::context::ALONE;
use crate::node::inspect::Inspector;
use crate::plan::{Occasion, Plan, PlanError, Series, Supply};
use crate::time::{MINUTE, Millis, SECOND, SOL};

/// A lander waits this long for word from a home, and again for each lander in contact that is before it.
const TURN: Millis = MINUTE;
/// A time that was missed by more than this, as by a node that was off, is not made up for.
const MOST_MISSED: Millis = SOL;
/// Homes that make an edition so soon after its time date it alike, and so can make the same plan.
const PUNCTUAL: Millis = 10 * SECOND;
/// The wall clock can step, so no sleep towards a time is longer.
const LONGEST_SLEEP: Millis = 10 * MINUTE;

impl Node {
    pub(in crate::node) fn make_editions_in_time(&mut self) {
        if self.plans.next_review_of_editions().is_none() {
            return;
        }
        // An old disk may not show that the edition has been made.
        if !self.cx.caught_up() && !self.cx.is_due(ALONE) {
            return;
        }
        let now = self.cx.sure_time();
        while let Some((since, plan)) = self.plans.take_review_of_editions(now) {
            self.review_editions(plan, since, now);
        }
        if let Some(next) = self.plans.next_review_of_editions() {
            self.cx.wake_at(self.cx.now + (next - now).min(LONGEST_SLEEP));
        }
    }

    /// This start has not yet looked at the times from `since` on.
    fn review_editions(&mut self, id: PlanId, since: Millis, now: Millis) {
        let Some(known) = self.plans.get(&id).filter(|it| !it.open_batches.is_empty()) else {
            return;
        };
        let (times, header, plan) =
            (known.edition_times(), known.header.clone(), known.plan.clone());
        if let Some(&next) = times.range(now + 1..).next() {
            self.plans.review_editions_at(next, id);
        }
        let is_home = header.homes.contains(&self.cx.me);
        let Some(wait) = (if is_home { Some(0) } else { self.wait_to_stand_in(id) }) else {
            return;
        };
        let (mut due, mut latest) = (Vec::new(), 0);
        let earlier = self.plans.series(id, Series::Editions).0;
        for block in plan.blocks() {
            let spans = block.editions().into_iter().flat_map(|editions| &editions.at);
            let times = spans.map(|&span| header.submitted.saturating_add(span));
            let Some(at) = times.filter(|&at| at <= now && now - at < MOST_MISSED).max() else {
                continue;
            };
            if now < at + wait {
                self.plans.review_editions_at(at + wait, id);
                continue;
            }
            let has_spoken = |home: &NodeId| {
                self.neighbours.peers.contains_key(home)
                    || self
                        .cx
                        .clocks
                        .last_heard(*home, self.cx.now)
                        .is_some_and(|it| it.1 < now - at)
            };
            if is_home || !header.homes.iter().any(has_spoken) {
                let is_dealt_with = |&task: &u32| {
                    let mut editions = self.editions_among(&earlier, plan.name(task));
                    editions.any(|(_, as_of)| as_of >= at)
                };
                // Another home may have made one of other inputs.
                let is_its_turn = is_home && at >= since;
                due.extend(block.tasks.clone().filter(|task| is_its_turn || !is_dealt_with(task)));
                latest = latest.max(at);
            }
        }
        let as_of = if now - latest < PUNCTUAL { latest } else { now };
        let serves = |task: TaskId| {
            let edition = self.plans[&task.plan].plan.def().edition();
            self.cx.has_result(task) || edition.is_some_and(|it| it.as_of >= latest)
        };
        // It is refused only if the fleet can no longer run the gather, which then fails for that.
        if let Ok(Some(edition)) = self.draft_edition(id, due, as_of)
            && self.edition_as_full_as(id, &edition, serves).is_none()
        {
            self.launch_edition(id, edition);
        }
    }

    /// How long after an edition's time this node makes it for a silent home, if it does at all.
    fn wait_to_stand_in(&self, plan: PlanId) -> Option<Millis> {
        let (fleet, me) = (&self.cx.fleet, self.cx.me);
        let may = |node: NodeId| fleet.role(node) == Role::Lander && !fleet.is_relay(node);
        let homes = self.cx.ledger.header(plan)?.homes.iter().copied();
        let ahead = self.neighbours.peers.keys().filter(|&&peer| peer < me && may(peer)).count();
        (may(me) && !self.cx.is_far_from(me, homes)).then_some(TURN * (1 + ahead as u64))
    }

    /// A planner's order for an edition of the gathers among these tasks.
    pub fn make_edition(
        &mut self,
        now: Millis,
        id: PlanId,
        tasks: &[Range<u32>],
    ) -> Result<Reply, Refusal> {
        self.cx.now = self.cx.now.max(now);
        let plan = &self.plans.get(&id).ok_or(Refusal::UnknownPlan(id))?.plan;
        let refuse = |cause: &str| Err(Refusal::Invalid(cause.into()));
        let blocks = tasks.iter().flat_map(|tasks| plan.by_block(tasks.clone()));
        let gathers = Vec::from_iter(blocks.filter(|it| it.1.gather).flat_map(|it| it.0));
        let task = |&index: &u32| TaskId { plan: id, index };
        if gathers.is_empty() {
            return refuse("only a task with `gather = true` has editions");
        } else if plan.def().edition().is_some() {
            return refuse("that is an edition itself; name the full task");
        } else if gathers.iter().all(|it| self.cx.ledger.task(task(it)).is_none()) {
            return refuse("this node does not follow the task; ask the plan's home");
        } else if !gathers.iter().any(|it| self.wants_edition(task(it))) {
            let node = self.inspect(self.cx.now);
            let mut here = gathers.iter().flat_map(|&it| node.choose(&plan.name(it), None));
            let is_unconfirmed =
                here.any(|it| it.item.lineage().is_some_and(|made| node.is_unconfirmed(made)));
            return refuse(if is_unconfirmed {
                "the task needs no edition: it has run in full, but no second run has confirmed \
                 that; `get --provisional` reads it"
            } else {
                "the task needs no edition: it has its full result, or is cancelled or skipped"
            });
        }
        let edition = match self.draft_edition(id, gathers, self.cx.mission_time()) {
            Ok(Some(edition)) => edition,
            Ok(None) => return refuse("too few of the task's inputs are final and on this node"),
            Err(error) => return refuse(&error.cause),
        };
        let node = self.inspect(self.cx.now);
        let is_at_hand = |task: TaskId| {
            let holder = self.cx.ledger.task(task).and_then(|cell| cell.holder());
            !node.stage(task).is_ailing()
                && (self.cx.has_result(task) || holder.is_some_and(|it| !node.is_away(it)))
        };
        let known = self.edition_as_full_as(id, &edition, is_at_hand);
        let plan = known.unwrap_or_else(|| self.launch_edition(id, edition));
        let tasks = self.plans[&plan].header.tasks;
        Ok(Reply::Submitted { plan, tasks, known_before: known.is_some(), warnings: Vec::new() })
    }

    /// The tasks of these editions that stand for the name, each with its edition's time.
    pub(in crate::node) fn editions_among(
        &self,
        editions: &[PlanId],
        name: String,
    ) -> impl Iterator<Item = (TaskId, Millis)> {
        editions.iter().filter_map(move |&plan| {
            let made = &self.plans.get(&plan)?.plan;
            let edition = made.def().edition()?;
            let index = made.producer(&format!("{name}{}", edition.tag))?;
            Some((TaskId { plan, index }, edition.as_of))
        })
    }

    fn wants_edition(&self, task: TaskId) -> bool {
        let name = NameKey::of(&self.plans[&task.plan].plan.name(task.index));
        let is_here = self.lookup().best_copy(name).is_some();
        self.cx.ledger.task(task).is_some_and(|it| !it.is_over() && !it.cancelled() && !is_here)
    }

    fn draft_edition(
        &self,
        id: PlanId,
        gathers: Vec<u32>,
        as_of: Millis,
    ) -> Result<Option<Plan>, PlanError> {
        let (known, node) = (&self.plans[&id], self.inspect(self.cx.now));
        let is_home = known.header.homes.contains(&self.cx.me);
        // Results on request drain to the landers, and never reach a home that is a rover.
        let is_on_request =
            |task: TaskId| self.plans[&task.plan].plan.block(task.index).is_on_request();
        let stays_away = |name: &str| {
            !is_home
                || self.cx.spec().role == Role::Rover
                    && self.plans.supplier(id, name).is_some_and(is_on_request)
        };
        let supply = |task, position, name: &str| {
            if known.is_void(task, position) {
                Supply::Void
            } else if is_final_here(&node, name)
                || stays_away(name) && self.is_in_reach(&node, id, name)
            {
                Supply::Here
            } else {
                Supply::Lacking
            }
        };
        let number = self.plans.series(id, Series::Editions).1;
        let occasion =
            Occasion { of: id, number, as_of, age: as_of.saturating_sub(known.header.submitted) };
        let wanted = |index| self.wants_edition(TaskId { plan: id, index });
        known.plan.edition(gathers.into_iter(), occasion, wanted, supply, &self.cx.fleet)
    }

    /// Results go to their home, so a node that stands in has few. It fetches those of its neighbours.
    fn is_in_reach(&self, node: &Inspector, plan: PlanId, name: &str) -> bool {
        let Some(task) = self.plans.supplier(plan, name) else { return false };
        let cell = self.cx.ledger.task(task).filter(|cell| !cell.flagged());
        cell.is_some_and(|cell| cell.accepted.iter().any(|run| !node.is_away(run.start.node)))
            && node.withdrawal(task).is_none()
            && node.flagged_input(task).is_none()
    }

    /// A known edition, if such of their tasks as `serve` have all that those of the new one have.
    fn edition_as_full_as(
        &self,
        id: PlanId,
        new: &Plan,
        serves: impl Fn(TaskId) -> bool,
    ) -> Option<PlanId> {
        let (source, tag) = (&self.plans[&id].plan, &new.def().edition()?.tag);
        let (earlier, node) =
            (self.plans.series(id, Series::Editions).0, self.inspect(self.cx.now));
        let mut found = None;
        for index in 0..new.task_count() {
            let is_as_full = |task: &TaskId| {
                let (edition, of) = (&self.plans[&task.plan], self.plans.source_of(task.plan));
                let has = || edition.plan.coverage(task.index, &of.plan).has;
                let is_sound =
                    node.withdrawal(*task).is_none() && node.flagged_input(*task).is_none();
                serves(*task) && is_sound && has().is_superset(&new.coverage(index, source).has)
            };
            let name = new.name(index).strip_suffix(tag)?.to_owned();
            found = Some(self.editions_among(&earlier, name).map(|it| it.0).find(is_as_full)?.plan);
        }
        found
    }

    fn launch_edition(&mut self, source: PlanId, edition: Plan) -> PlanId {
        let mut header = Header {
            name: edition.def().name.clone(),
            tasks: edition.task_count(),
            submitted: edition.def().edition().map_or(0, |it| it.as_of),
            ..Header::clone(&self.plans[&source].header)
        };
        header.homes.retain(|home| !self.cx.is_retired(*home));
        if let Err(place) = header.homes.binary_search(&self.cx.me) {
            header.homes.insert(place, self.cx.me);
        }
        let (id, bytes) =
            (PlanId::of(edition.content_hash(), &header.witnesses), edition.to_bytes());
        self.plans_mut().launch(id, edition, &bytes, header);
        self.cx.push_soon();
        self.settle();
        id
    }
}

/// Whether a reader here gets it as raw data or as an accepted result, with no doubt cast on it.
fn is_final_here(node: &Inspector, name: &str) -> bool {
    node.choose(name, None).is_ok_and(|dataset| {
        !dataset.provisional() && node.is_sound(&dataset) && node.withdrawal_of(&dataset).is_none()
    })
}
