//! Where a plan's results are gathered, and taking over when no home is left.
//!
//! A pack's label names only the homes that its maker knew of. So whoever has the pack adds the
//! plan's present homes, and a new home gets whole packs without asking for them.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::{SmallVec, smallvec};

use super::Node;
use super::known::Known;
use crate::fleet::{Fleet, Role};
use crate::ids::{NameKey, NodeId, PackId, PlanId};
use crate::io::{Notice, Refusal};
use crate::ledger::copies::{Arrived, PackCell};
use crate::ledger::runs::Shared;
use crate::ledger::{Header, Ledger, Shard, ShardKey};
use crate::pack::Manifest;
use crate::plan::Block;
use crate::time::{Millis, SOL};
use crate::vault::PackSet;

/// Each node in line leaves the one before it one part in this many of the fleet's `silence` to take
/// over, and to be heard of. By default that is two hours.
const TURNS_A_SILENCE: u64 = 24;
/// Unless a node has come or gone, all plans are reviewed only this many times in a turn.
const REVIEWS_A_TURN: u64 = 12;
/// A home that is a rover is waited for no longer than one part in this many of a deadline.
const PATIENCES_A_DEADLINE: u64 = 4;
/// Planners still come for the results of a plan of this age, however short its deadlines were.
const RECENT: Millis = 2 * SOL;
/// By the wall clocks of a fleet, a plan may look this much older than it is.
const CLOCK_DOUBT: Millis = 5 * SOL;

pub type Nodes = SmallVec<[NodeId; 4]>;

#[derive(Debug, Default)]
pub struct Homes {
    /// The nodes that were overdue or retired at the last review.
    absent: BTreeSet<NodeId>,
    /// The plans whose homes are all absent, each with since when on the local clock.
    vacant: BTreeMap<PlanId, Millis>,
    /// Since when each plan is known, on the local clock.
    known_since: BTreeMap<PlanId, Millis>,
    next_review: Millis,
}

impl Homes {
    pub fn is_absent(&self, node: NodeId) -> bool {
        self.absent.contains(&node)
    }

    /// The nodes that are before `me` in line to take the plan over. The order follows from
    /// replicated facts alone, so that all nodes agree on it. Those that the homes dealt with are
    /// in their basin. Of these, landers have the room and the links, and witnesses the votes.
    fn ahead_in_line(
        &self,
        me: NodeId,
        header: &Header,
        ledger: &Ledger,
        fleet: &Fleet,
    ) -> impl Iterator<Item = NodeId> {
        let profiles = header.homes.iter().filter_map(|&home| ledger.profile(home));
        let met = profiles.flat_map(|profile| &profile.value.neighbours).map(|&(node, _)| node);
        let close: BTreeSet<_> = met.chain(header.witnesses.iter().copied()).collect();
        let rank = move |node: NodeId| {
            let role = match fleet.role(node) {
                Role::Lander => 0,
                Role::Archive => 1,
                Role::Rover => 2,
            };
            (!close.contains(&node), role, !header.witnesses.contains(&node), node)
        };
        fleet.ids().filter(move |&node| !self.is_absent(node) && rank(node) < rank(me))
    }
}

impl Node {
    /// The plan's homes in order of precedence, with the absent ones last.
    pub fn homes_of(&self, plan: PlanId) -> Vec<NodeId> {
        let Some(header) = self.ledger.header(plan) else { return Vec::new() };
        let mut homes = self.ledger.takeovers(plan).precedence(header, &self.fleet);
        homes.sort_by_key(|&home| self.homes.is_absent(home));
        homes
    }

    /// The home that leads the plan now, as far as this node can tell.
    pub(super) fn acting_home(&self, plan: PlanId) -> Option<NodeId> {
        self.homes_of(plan).first().copied()
    }

    /// Every node that is to have the pack, absent or not: those on its label, and the present
    /// homes of its plans.
    pub(super) fn addressees(&self, manifest: &Manifest) -> Nodes {
        let mut nodes = Nodes::from_slice(&manifest.label.to);
        let stored = self.shelf.in_memory(manifest.id);
        for plan in stored.map_or_else(|| manifest.plans(), |stored| stored.plans.clone()) {
            for &home in self.ledger.header(plan).iter().flat_map(|header| &header.homes) {
                nodes.extend((!nodes.contains(&home)).then_some(home));
            }
        }
        nodes
    }

    /// The nodes that the pack is bound for now, whether or not it has arrived there. With none,
    /// it rests on its keepers until one is heard of again, or another takes over.
    pub(super) fn bound_for(&self, manifest: &Manifest) -> Nodes {
        let mut nodes = self.addressees(manifest);
        nodes.retain(|node| !self.homes.is_absent(*node));
        nodes
    }

    pub(super) fn is_bound_here(&self, manifest: &Manifest) -> bool {
        self.addressees(manifest).contains(&self.me)
    }

    /// Follows who is absent, and takes over the plans for which this node's turn has come.
    pub(super) fn review_homes(&mut self) {
        let is_absent = |&node: &NodeId| node != self.me && self.absences.is_overdue(node);
        let absent = self.fleet.ids().filter(is_absent).collect();
        let before = std::mem::replace(&mut self.homes.absent, absent);
        let changed: Nodes = before.symmetric_difference(&self.homes.absent).copied().collect();
        if !changed.is_empty() {
            self.stir_all();
            self.reroute(|node| changed.contains(&node));
        } else if self.now < self.homes.next_review {
            return;
        }
        self.homes.next_review = self.now + self.fleet.silence / TURNS_A_SILENCE / REVIEWS_A_TURN;
        for plan in self.plans.keys().copied().collect::<Vec<_>>() {
            self.homes.known_since.entry(plan).or_insert(self.now);
            self.follow_leader(plan);
            if self.is_my_turn(plan) {
                self.join_homes(plan, false, self.mission_time());
            }
        }
    }

    fn is_my_turn(&mut self, plan: PlanId) -> bool {
        let known = &self.plans[&plan];
        let homes = &known.header.homes;
        let are_absent = homes.iter().all(|&home| self.homes.is_absent(home));
        let is_lost = |&home: &NodeId| self.homes.is_absent(home) || self.may_be_lost(home, known);
        if !homes.iter().all(is_lost) {
            self.homes.vacant.remove(&plan);
            return false;
        }
        let vacant_for = self.now - *self.homes.vacant.entry(plan).or_insert(self.now);
        // A lander keeps many of the results anyway, so only a lander acts on a mere suspicion.
        let may_act = |node| are_absent || self.fleet.role(node) == Role::Lander;
        let place = || {
            let ahead = self.homes.ahead_in_line(self.me, &known.header, &self.ledger, &self.fleet);
            ahead.filter(|&node| may_act(node)).count() as u64
        };
        // An old disk may not show that another node has taken over.
        self.caught_up()
            && may_act(self.me)
            && self.sync.takes_plan(plan)
            && vacant_for >= place() * (self.fleet.silence / TURNS_A_SILENCE)
            && self.needs_a_home(plan, known, place() == 0)
    }

    /// A rover is overdue only after the longest usual cut, and by then the deadlines may have passed.
    /// It goes on leading the plan until then, but the results are gathered elsewhere too.
    fn may_be_lost(&self, home: NodeId, known: &Known) -> bool {
        let (missed_for, now) = (self.absences.missed_for(home), self.mission_time());
        let Some(age) = now.checked_sub(known.header.submitted) else { return false };
        let is_at_risk = |block: &Block| {
            age < block.deadline && missed_for > block.deadline / PATIENCES_A_DEADLINE
        };
        self.fleet.role(home) == Role::Rover
            && missed_for > self.fleet.silence / TURNS_A_SILENCE
            && known.live_blocks(now).any(is_at_risk)
    }

    /// The results of a plan that was old when its homes were last heard of stay where they have come
    /// to rest, until a planner asks or one turns up that no home got.
    ///
    /// Wall clocks step, so the node that `is_first` in line believes them only once it has itself
    /// known the plan for that long. A needless takeover costs less than a missing one.
    fn needs_a_home(&self, plan: PlanId, known: &Known, is_first: bool) -> bool {
        let homes = &known.header.homes;
        let unheard = homes.iter().map(|&home| self.clocks.silence(home, self.now)).min();
        let last_heard = self.mission_time().saturating_sub(unheard.unwrap_or(0));
        let known_for = self.now - self.homes.known_since[&plan];
        let is_doubted = is_first && known_for.saturating_sub(unheard.unwrap_or(0)) < RECENT;
        let recent = if is_doubted { RECENT + CLOCK_DOUBT } else { RECENT };
        let is_stranded = |manifest: &Manifest| {
            let awaited = |cell: &PackCell| homes.iter().all(|&home| cell.awaited_by(home));
            manifest.tasks().any(|task| task.plan == plan)
                && self.ledger.pack(manifest.id).is_some_and(|cell| awaited(cell))
        };
        last_heard < known.header.submitted.saturating_add(recent)
            || known.live_blocks(last_heard).next().is_some()
            || self.has_repeats_to_come(plan)
            || self.shelf.packs().any(|stored| is_stranded(&stored.manifest))
    }

    /// A planner's order to lead the plan from here.
    pub(super) fn take_over(&mut self, plan: PlanId) -> Result<(), Refusal> {
        let header = self.ledger.header(plan).ok_or(Refusal::UnknownPlan(plan))?;
        if self.ledger.takeovers(plan).precedence(header, &self.fleet)[0] != self.me {
            self.join_homes(plan, true, self.mission_time());
            self.push();
        }
        Ok(())
    }

    /// Carries a planner's choice of this node over from one repeat of a standing plan to the next,
    /// unless a planner has chosen another for that since.
    pub(super) fn follow_on_as_home(&mut self, plan: PlanId, next: PlanId) {
        let choice = |plan| {
            let takeovers = self.ledger.takeovers(plan);
            let first = takeovers.precedence(self.ledger.header(plan)?, &self.fleet)[0];
            takeovers.of(first).filter(|takeover| takeover.ordered).map(|it| (it.at, first))
        };
        let takeovers = self.ledger.takeovers(plan);
        if let Some(mine @ (at, node)) = choice(plan)
            && node == self.me
            && choice(next).is_none_or(|other| other < mine)
        {
            self.join_homes(next, true, at);
        } else if self.ledger.header(plan).is_some_and(|it| takeovers.is_submitter(it, self.me)) {
            self.become_home(next);
        }
    }

    fn join_homes(&mut self, plan: PlanId, ordered: bool, at: Millis) {
        let Some(header) = self.ledger.header(plan) else { return };
        let fact = self.ledger.takeovers(plan).take(header, self.me, ordered, at);
        self.standing.review_soon();
        self.ledger.add(ShardKey::Takeovers(plan), Shard::Takeovers(Shared::new(fact)));
        self.notice(Notice::TookOver(plan));
        self.become_home(plan);
    }

    /// Has the plan's results brought here too. Its tasks, tokens and deadlines stay as they are.
    pub(super) fn become_home(&mut self, plan: PlanId) {
        let Some(header) = self.ledger.header(plan).filter(|it| !it.homes.contains(&self.me))
        else {
            return;
        };
        let header = Header { homes: smallvec![self.me], ..Header::clone(header) };
        self.ledger.add(ShardKey::Header(plan), Shard::Header(Shared::new(header)));
        self.sync.take_plan(plan);
        self.adopt_afresh(plan);
        self.homes_joined(plan, &[self.me]);
    }

    pub(super) fn header_changed(&mut self, plan: PlanId) {
        let before = self.plans.get(&plan).map(|known| known.header.clone());
        self.follow_leader(plan);
        self.open_plan(plan);
        if let (Some(before), Some(header)) = (before, self.ledger.header(plan)) {
            let is_earlier = header.submitted < before.submitted;
            let joined = header.homes.iter().filter(|home| !before.homes.contains(home));
            self.homes_joined(plan, &Nodes::from_iter(joined.copied()));
            if is_earlier {
                self.note_repeat(plan);
            }
        }
    }

    /// Aims the plan's scheduling at the home that leads it.
    pub(super) fn follow_leader(&mut self, plan: PlanId) {
        let (Some(leader), Some(known)) = (self.acting_home(plan), self.plans.get_mut(&plan))
        else {
            return;
        };
        if std::mem::replace(&mut known.home, leader) != leader {
            let tasks = known.header.tasks;
            self.tasks_changed(plan, 0..tasks);
        }
    }

    /// Sets the plan's results on their way to these new homes.
    fn homes_joined(&mut self, plan: PlanId, joined: &[NodeId]) {
        if !joined.is_empty() {
            self.call_up_stowed(plan, joined);
            self.reroute(|node| joined.contains(&node));
        }
    }

    /// Reviews the packs in memory that are to reach one of the nodes that `concerns` picks.
    fn reroute(&mut self, concerns: impl Fn(NodeId) -> bool) {
        let manifests = self.shelf.packs().map(|stored| &stored.manifest);
        let packs = manifests.filter(|pack| self.addressees(pack).into_iter().any(&concerns));
        let packs: Vec<_> = packs.map(|manifest| manifest.id).collect();
        packs.into_iter().for_each(|pack| self.review_pack(pack, false));
    }

    fn call_up_stowed(&mut self, id: PlanId, homes: &[NodeId]) {
        let stowed = &self.shelf.stowed;
        let Some(known) = self.plans.get(&id).filter(|_| !stowed.inventory.packs.is_empty()) else {
            return;
        };
        let tasks = known.plan.tasks_among(|prefix| stowed.vault.has_under(prefix));
        let names = tasks.into_iter().flatten().map(|task| NameKey::of(&known.plan.name(task)));
        let mut packs = PackSet::default();
        packs.extend(names.flat_map(|name| stowed.packs_with(name)));
        packs.iter().for_each(|pack| self.note_awaited(pack, homes));
    }

    /// A stowed pack is judged by its cell alone, so that must name the nodes that still await it.
    /// While one of them is present, the pack takes its turns in memory as for a repair.
    pub(super) fn note_awaited(&mut self, pack: PackId, by: &[NodeId]) {
        for &node in by {
            let cell = self.ledger.pack(pack).filter(|_| !self.is_retired(node));
            if let Some(cell) = cell.filter(|it| !it.released && it.arrival(node).is_none()) {
                self.ledger.add_to_pack(pack, cell.report(node, Arrived::Lost));
            }
        }
    }
}
