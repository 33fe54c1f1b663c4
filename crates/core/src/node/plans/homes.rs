//! Where a plan's results are gathered, and taking over when no home is left.

use std::collections::BTreeSet;

use smallvec::smallvec;

use super::PlansMut;
use crate::fleet::{Fleet, Role};
use crate::ids::{NodeId, PlanId};
use crate::io::{Notice, Refusal, Write};
use crate::ledger::copies::PackCell;
use crate::ledger::runs::Shared;
use crate::ledger::takeovers::Takeovers;
use crate::ledger::{Header, Ledger, Shard, ShardKey};
use crate::node::context::Suspects;
use crate::node::directory::Known;
use crate::node::shelf::Stored;
use crate::node::signals::{Nodes, Signal};
use crate::plan::Block;
use crate::record::{Record, RecordKey};
use crate::time::{MINUTE, Millis, SOL};
use crate::vault::STOWED_AFTER;

/// Each node in line leaves the one before it one part in this many of the fleet's `silence` to take
/// over, and to be heard of. By default that is two hours.
const TURNS_A_SILENCE: u64 = 24;
/// Promise 5 allows a minute for the news to reach that node, and another for its takeover to come back.
const LEAST_TURN: Millis = 3 * MINUTE;
/// Unless a node has come or gone, all plans are reviewed only this many times in a turn.
const REVIEWS_A_TURN: u64 = 12;
/// A home that is a rover is waited for no longer than one part in this many of a deadline.
const PATIENCES_A_DEADLINE: u64 = 4;
/// Planners still come for the results of a plan of this age, however short its deadlines were.
const RECENT: Millis = 2 * SOL;
/// By the wall clocks of a fleet, a plan may look this much older than it is.
const CLOCK_DOUBT: Millis = 5 * SOL;

impl PlansMut<'_> {
    /// The home that leads the plan now, as far as this node can tell.
    pub(super) fn acting_home(&self, plan: PlanId) -> Option<NodeId> {
        self.plans.homes_of(self.cx, plan).first().copied()
    }

    /// Follows each plan's leader, and takes over the plans for which this node's turn has come.
    pub fn review_homes(&mut self, suspects_changed: bool) {
        if !suspects_changed && self.cx.now < self.plans.homes.next_review {
            return;
        }
        self.plans.homes.next_review =
            self.cx.now + self.cx.fleet.silence / TURNS_A_SILENCE / REVIEWS_A_TURN;
        let is_over = |_: &PlanId, since: &mut Millis| *since + STOWED_AFTER < self.cx.now;
        for (plan, _) in Vec::from_iter(self.plans.homes.new.extract_if(.., is_over)) {
            self.cx.write(Write::Delete(RecordKey::NewHome(plan)));
        }
        let mut plans = Vec::new();
        // Each is read from disk, and a lost home leaves a few for good.
        if suspects_changed || self.cx.now >= self.plans.homes.next_filed_review {
            let filed_after = self.cx.limits.filed_after;
            self.plans.homes.next_filed_review = self.cx.now + filed_after / TURNS_A_SILENCE;
            plans = self.filed_plans_without_homes();
        }
        plans.extend(self.plans.in_memory().map(|(&plan, _)| plan));
        for plan in plans {
            self.plans.homes.known_since.entry(plan).or_insert(self.cx.now);
            self.follow_leader(plan);
            if self.is_my_turn(plan) {
                self.join_homes(plan, false, self.cx.mission_time());
            }
        }
    }

    /// Every filed plan that [needs a home](Self::needs_a_home) and has none is among these.
    fn filed_plans_without_homes(&self) -> Vec<PlanId> {
        let (mut plans, mut lost) = (BTreeSet::new(), BTreeSet::new());
        for (homes, dated) in self.plans.filed.by_homes() {
            if homes.iter().all(|&home| self.cx.suspects.is_overdue(home)) {
                let unheard = self.cx.clocks.silence(homes[0], self.cx.now);
                let recent = self.cx.mission_time().saturating_sub(unheard + RECENT + CLOCK_DOUBT);
                plans.extend(dated.iter().rev().take_while(|it| it.0 >= recent).map(|it| it.1));
                lost.insert(homes[0]);
            }
        }
        for stored in self.storage.shelf().packs().take_while(|_| !lost.is_empty()) {
            let is_stranded = |cell: &PackCell| lost.iter().any(|&home| cell.awaited_by(home));
            if !stored.plans.is_empty()
                && self.cx.ledger.pack(stored.manifest.id).is_some_and(|it| is_stranded(it))
            {
                plans.extend(stored.plans.iter().filter(|&&plan| self.is_filed(plan)));
            }
        }
        plans.into_iter().collect()
    }

    fn is_my_turn(&mut self, plan: PlanId) -> bool {
        let known = &self.plans[&plan];
        let homes = &known.header.homes;
        let are_absent = homes.iter().all(|&home| self.cx.suspects.is_overdue(home));
        let is_lost =
            |&home: &NodeId| self.cx.suspects.is_overdue(home) || self.may_be_lost(home, known);
        if !homes.iter().all(is_lost) {
            self.plans.homes.vacant.remove(&plan);
            return false;
        }
        let vacant_for = self.cx.now - *self.plans.homes.vacant.entry(plan).or_insert(self.cx.now);
        let known = &self.plans[&plan];
        let homes = &known.header.homes;
        // A plan names a home to keep its results off the links to the ground.
        let is_archive = |node| self.cx.fleet.role(node) == Role::Archive;
        let names_home = self
            .cx
            .ledger
            .takeovers(plan)
            .submitters(&known.header)
            .iter()
            .any(|it| !homes.contains(it));
        let stays_afield = names_home && !homes.iter().copied().any(is_archive);
        let is_barred = |node| self.cx.fleet.is_relay(node) || stays_afield && is_archive(node);
        // A lander keeps many of the results anyway, so only a lander acts on a mere suspicion.
        let may_act =
            |node| (are_absent || self.cx.fleet.role(node) == Role::Lander) && !is_barred(node);
        let place = || {
            let ahead = ahead_in_line(
                self.cx.me,
                &known.header,
                &self.cx.ledger,
                &self.cx.fleet,
                &self.cx.suspects,
            );
            ahead.filter(|&node| may_act(node)).count() as u64
        };
        // An old disk may not show that another node has taken over.
        self.cx.caught_up()
            && may_act(self.cx.me)
            && vacant_for >= place() * (self.cx.fleet.silence / TURNS_A_SILENCE).max(LEAST_TURN)
            && self.needs_a_home(plan, known, place() == 0)
    }

    /// A rover is overdue only after the longest usual cut, and by then the deadlines may have passed.
    /// It goes on leading the plan until then, but the results are gathered elsewhere too.
    fn may_be_lost(&self, home: NodeId, known: &Known) -> bool {
        let (missed_for, now) = (self.cx.absences.missed_for(home), self.cx.mission_time());
        let Some(age) = now.checked_sub(known.header.submitted) else { return false };
        let is_at_risk = |block: &Block| {
            age < block.deadline && missed_for > block.deadline / PATIENCES_A_DEADLINE
        };
        self.cx.fleet.role(home) == Role::Rover
            && missed_for > self.cx.fleet.silence / TURNS_A_SILENCE
            && known.live_blocks(now).any(is_at_risk)
    }

    /// The results of a plan that was old when its homes were last heard of stay where they have come
    /// to rest, until a planner asks or one turns up that no home got.
    ///
    /// Wall clocks step, so the node that `is_first` in line believes them only once it has itself
    /// known the plan for that long. A needless takeover costs less than a missing one.
    fn needs_a_home(&self, plan: PlanId, known: &Known, is_first: bool) -> bool {
        let homes = &known.header.homes;
        let unheard = homes.iter().map(|&home| self.cx.clocks.silence(home, self.cx.now)).min();
        let last_heard = self.cx.mission_time().saturating_sub(unheard.unwrap_or(0));
        let known_for = self.cx.now - self.plans.homes.known_since[&plan];
        let is_doubted = is_first && known_for.saturating_sub(unheard.unwrap_or(0)) < RECENT;
        let recent = if is_doubted { RECENT + CLOCK_DOUBT } else { RECENT };
        let is_stranded = |Stored { manifest, plans, .. }: &Stored| {
            let awaited = |cell: &PackCell| homes.iter().all(|&home| cell.awaited_by(home));
            plans.contains(&plan)
                && self.cx.ledger.pack(manifest.id).is_some_and(|cell| awaited(cell))
        };
        last_heard < known.header.submitted.saturating_add(recent)
            || known.live_blocks(last_heard).next().is_some()
            || self.has_repeats_to_come(plan)
            || self.storage.shelf().packs().any(is_stranded)
    }

    /// A planner's order to lead the plan from here.
    pub fn take_over(&mut self, plan: PlanId) -> Result<(), Refusal> {
        let header = self.cx.ledger.header(plan).ok_or(Refusal::UnknownPlan(plan))?;
        if self.cx.ledger.takeovers(plan).precedence(header, &self.cx.fleet)[0] != self.cx.me {
            self.join_homes(plan, true, self.cx.mission_time());
            self.cx.push_soon();
        }
        Ok(())
    }

    /// Carries a planner's choice of this node over from one repeat of a standing plan to the next, or to
    /// the rival that has won, unless a planner has chosen another for that since.
    pub(super) fn follow_on_as_home(&mut self, plan: PlanId, next: PlanId) {
        let choice = |plan| {
            let takeovers = self.cx.ledger.takeovers(plan);
            let first = takeovers.precedence(self.cx.ledger.header(plan)?, &self.cx.fleet)[0];
            takeovers.of(first).filter(|takeover| takeover.ordered).map(|it| (it.at, first))
        };
        let takeovers = self.cx.ledger.takeovers(plan);
        if let Some(mine @ (at, node)) = choice(plan)
            && node == self.cx.me
            && choice(next).is_none_or(|other| other < mine)
        {
            self.join_homes(next, true, at);
        } else if self
            .cx
            .ledger
            .header(plan)
            .is_some_and(|it| takeovers.is_submitter(it, self.cx.me))
        {
            self.become_home(next);
        }
    }

    fn join_homes(&mut self, plan: PlanId, ordered: bool, at: Millis) {
        let Some(header) = self.cx.ledger.header(plan) else { return };
        let fact = self.cx.ledger.takeovers(plan).take(header, self.cx.me, ordered, at);
        self.plans.standing.review_soon();
        self.cx.ledger.add(ShardKey::Takeovers(plan), Shard::Takeovers(Shared::new(fact)));
        self.cx.notice(Notice::TookOver(plan));
        self.become_home(plan);
    }

    /// A node where a plan is submitted is a home unless the plan names another.
    pub fn note_submitted(&mut self, plan: PlanId, home: NodeId) {
        if home == self.cx.me {
            return self.become_home(plan);
        }
        if self.cx.ledger.takeovers(plan).of(self.cx.me).is_none() {
            let fact = Takeovers::submitted_at(self.cx.me, self.cx.mission_time());
            self.cx.ledger.add(ShardKey::Takeovers(plan), Shard::Takeovers(Shared::new(fact)));
        }
    }

    /// Has the plan's results brought here too. Its tasks, tokens and deadlines stay as they are.
    pub fn become_home(&mut self, plan: PlanId) {
        let Some(header) = self.cx.ledger.header(plan).filter(|it| !it.homes.contains(&self.cx.me))
        else {
            return;
        };
        let header = Header { homes: smallvec![self.cx.me], ..Header::clone(header) };
        self.cx.ledger.add(ShardKey::Header(plan), Shard::Header(Shared::new(header)));
        self.homes_joined(plan, &[self.cx.me]);
    }

    /// A start announces no stowed result, since each was in the feed for long before it was stowed.
    /// That is not so of those that a new home finds stowed.
    pub fn announce_as_new_home(&mut self, plan: PlanId) {
        self.plans.homes.new.insert(plan, self.cx.now);
        self.adopt_afresh(plan);
    }

    pub fn header_changed(&mut self, plan: PlanId) {
        self.take_back(plan);
        let before = self.plans.get(&plan).map(|known| known.header.clone());
        self.follow_leader(plan);
        self.open_plan(plan);
        if let (Some(before), Some(header)) = (before, self.cx.ledger.header(plan)) {
            let is_earlier = header.submitted < before.submitted;
            let joined = header.homes.iter().filter(|home| !before.homes.contains(home));
            self.homes_joined(plan, &Nodes::from_iter(joined.copied()));
            if is_earlier {
                self.note_repeat(plan);
            }
        }
    }

    /// Aims the plan's scheduling at the home that leads it.
    pub fn follow_leader(&mut self, plan: PlanId) {
        let (Some(leader), Some(known)) = (self.acting_home(plan), self.plans.get_mut(&plan))
        else {
            return;
        };
        if std::mem::replace(&mut known.home, leader) != leader {
            let tasks = known.header.tasks;
            self.cx.signal(Signal::TasksChanged(plan, 0..tasks));
        }
    }

    fn homes_joined(&mut self, plan: PlanId, joined: &[NodeId]) {
        // A node on an old disk hears of its own takeover from others.
        if joined.contains(&self.cx.me) {
            self.cx.write(Write::Put(Record::NewHome(plan)));
            self.announce_as_new_home(plan);
        }
        if !joined.is_empty() {
            self.cx.signal(Signal::HomesJoined(plan, joined.into()));
        }
    }
}

/// The nodes that are before `me` in line to take the plan over. The order follows from
/// replicated facts alone, so that all nodes agree on it. Those that the homes dealt with are
/// in their basin. Of these, landers have the room and the links, and witnesses the votes.
fn ahead_in_line(
    me: NodeId,
    header: &Header,
    ledger: &Ledger,
    fleet: &Fleet,
    suspects: &Suspects,
) -> impl Iterator<Item = NodeId> {
    let met = |node| {
        let neighbours = ledger.profile(node).into_iter().flat_map(|it| &it.value.neighbours);
        neighbours.map(|&(node, _)| node)
    };
    let circle: BTreeSet<_> = header.homes.iter().flat_map(|&home| met(home)).collect();
    let rank = move |node: NodeId| {
        let role = match fleet.role(node) {
            Role::Lander => 0,
            Role::Archive => 1,
            Role::Rover => 2,
        };
        let (is_witness, is_met) = (header.witnesses.contains(&node), circle.contains(&node));
        // A lander of the next basin may be close too, but the results would have no way to it.
        let is_rover_of_theirs = |it| fleet.role(it) == Role::Rover && circle.contains(&it);
        // Rovers are not ranked so, since their profiles change often and nodes must agree on the line.
        let is_outside = fleet.role(node) != Role::Rover && !met(node).any(is_rover_of_theirs);
        (!is_met && !is_witness, role, is_outside, !is_witness, node)
    };
    let mine = rank(me);
    fleet.ids().filter(move |&node| !suspects.is_overdue(node) && rank(node) < mine)
}
