//! How a node's own [`Scope`] grows.
//!
//! A rover takes what concerns the nodes that it meets. A carrier also takes what concerns its
//! [`Region`], or a rover that it meets. Whichever carrier sees a plan or a pack join it with a
//! node outside its region calls that *crossing*, and the carriers in between then take it too.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::mem::take;
use std::ops::Range;

use super::ferrying;
use super::node_set::NodeSet;
use super::region::{Region, neighbours};
use super::scope::{Gain, Scope};
use crate::fleet::{Fleet, Role};
use crate::ids::{NodeId, PlanId};
use crate::ledger::{Change, Header, Ledger, SeriesId, ShardKey};

/// A rover is remote if it waits this long for a carrier. It then relies on the rovers that it
/// meets [`RELIANCE`] times as soon.
const REMOTE_MINUTES: u32 = 120;
const RELIANCE: u32 = 4;

#[derive(Debug)]
pub struct Interest {
    pub scope: Scope,
    /// How the scope grew, in order.
    steps: Vec<Step>,
    me: NodeId,
    /// The fleet's rovers.
    rovers: NodeSet,
    retired: NodeSet,
    /// Plans that it has heard of and not taken.
    foreign: BTreeSet<PlanId>,
    /// The ledger may give cause to grow.
    stale: bool,
    carrier: Option<Carrier>,
}

#[derive(Debug)]
enum Step {
    HeardOf(NodeId),
    Took(PlanId),
    Ferries,
    Crossed(PlanId),
    /// It names no more shards, but peers must be told.
    Other,
}

/// A carrier's region, and what it has yet to hold against that.
#[derive(Debug)]
struct Carrier {
    region: Region,
    /// Holders of run tokens that seem to be outside it.
    strangers: BTreeSet<(PlanId, NodeId)>,
    changed_packs: Vec<(SeriesId, Range<u32>)>,
    /// Clients' questions only borrow the node.
    asked_about: RefCell<BTreeSet<PlanId>>,
}

impl super::Sync {
    /// Whether there can be plans that this node does not take.
    pub fn is_scoped(&self) -> bool {
        self.interest.is_some()
    }

    /// Has a rover take what only carriers need.
    pub fn ferry(&mut self) {
        if let Some(interest) = self.interest.as_mut().filter(|it| it.may_yet_ferry()) {
            interest.ferry();
        }
    }

    pub fn note_roles(&mut self, fleet: &Fleet) {
        let rovers = || fleet.ids().filter(|&node| fleet.role(node) == Role::Rover).collect();
        if let Some(interest) = &mut self.interest {
            interest.rovers = rovers();
        }
    }
}

fn is_nearby(header: &Header, local: &NodeSet, near: &NodeSet) -> bool {
    header.homes.iter().any(|&node| local.contains(node))
        || header.witnesses.iter().any(|&node| near.contains(node))
}

impl Interest {
    pub fn new(me: NodeId) -> Self {
        let (scope, steps, rovers, retired, foreign) = Default::default();
        let mut interest =
            Self { scope, steps, me, rovers, retired, foreign, stale: false, carrier: None };
        interest.meet(me);
        interest
    }

    /// Counts the times that the scope grew.
    pub fn growth(&self) -> usize {
        self.steps.len()
    }

    /// What the scope has gained since it had that growth.
    pub fn since(&self, growth: usize) -> Option<Gain> {
        let mut gain = None::<Gain>;
        for step in &self.steps[growth..] {
            let gain = gain.get_or_insert_default();
            match *step {
                Step::HeardOf(node) => _ = gain.around.insert(node),
                Step::Took(plan) => _ = gain.plans.insert(plan),
                Step::Ferries => gain.ferries = true,
                Step::Crossed(_) | Step::Other => {}
            }
        }
        gain
    }

    /// The scope without the plans that it had at that growth, which can be very many.
    pub fn widened_since(&self, growth: usize) -> Scope {
        let mut scope = Scope { plans: BTreeSet::new(), ..self.scope.clone() };
        if let Some(crossing) = &mut scope.crossing {
            crossing.plans.clear();
        }
        for step in &self.steps[growth..] {
            match (step, &mut scope.crossing) {
                (&Step::Took(plan), _) => _ = scope.plans.insert(plan),
                (&Step::Crossed(plan), Some(crossing)) => _ = crossing.plans.insert(plan),
                _ => {}
            }
        }
        scope
    }

    /// Makes this a carrier's interest, or gives it the region of a new forecast.
    pub fn carry(&mut self, mut region: Region) {
        self.scope.crossing.get_or_insert_default();
        self.stale = true;
        if let Some(carrier) = &mut self.carrier {
            region.nodes = take(&mut carrier.region.nodes);
            carrier.region = region;
        } else {
            let (strangers, changed_packs, asked_about) = Default::default();
            self.carrier = Some(Carrier { region, strangers, changed_packs, asked_about });
        }
    }

    pub fn meet(&mut self, node: NodeId) {
        if self.scope.near.insert(node) {
            self.hear_of(node);
            self.steps.push(Step::Other);
            self.stale = true;
        }
    }

    pub fn take(&mut self, plan: PlanId) {
        if self.scope.plans.insert(plan) {
            self.steps.push(Step::Took(plan));
            self.stale = true;
        }
    }

    /// A carrier takes a plan that a client asks about, at its next step.
    pub fn ask_about(&self, plan: PlanId) {
        if let Some(carrier) = &self.carrier {
            carrier.asked_about.borrow_mut().insert(plan);
        }
    }

    /// This is no growth, as it brings no shards. Peers learn of it at the next contact.
    pub fn follow(&mut self, plan: PlanId, holder: NodeId) {
        match &mut self.carrier {
            None => _ = self.scope.holders.insert(holder),
            Some(carrier) if carrier.region.nodes.contains(holder) => {}
            Some(carrier) => _ = carrier.strangers.insert((plan, holder)),
        }
    }

    /// A carrier takes up what another finds to be crossing, and the plans of a rover. A rover ferries
    /// for one that does and meets no carrier.
    pub fn serve(&mut self, peer: &Scope) {
        if peer.ferries
            && self.may_yet_ferry()
            && peer.near.iter().all(|it| self.rovers.contains(it) || self.retired.contains(it))
        {
            self.ferry();
        }
        match &peer.crossing {
            _ if self.carrier.is_none() => {}
            None => {
                for &plan in &peer.plans {
                    self.take(plan);
                }
            }
            Some(crossing) => {
                for &plan in &crossing.plans {
                    self.cross_with_plan(plan);
                }
                for maker in crossing.makers.iter() {
                    self.cross_with_packs(maker);
                }
            }
        }
    }

    /// Follows a change of the ledger.
    pub fn note(&mut self, Change { key, range, .. }: &Change) {
        match *key {
            ShardKey::Tasks(batch) => self.take(batch.plan),
            ShardKey::Packs(series) => {
                self.hear_of(series.start.node);
                if let Some(c) = &mut self.carrier {
                    c.changed_packs.push((series, range.clone()));
                }
            }
            ShardKey::Header(plan) => {
                self.foreign.insert(plan);
                self.stale = true;
            }
            ShardKey::Retired => self.stale = true,
            ShardKey::Profile(node) => {
                self.stale |=
                    self.is_local(node) || self.may_yet_ferry() && !self.rovers.contains(node);
            }
            _ => {}
        }
    }

    pub fn refresh(&mut self, ledger: &Ledger) {
        let asked_about = self.carrier.as_ref().map(|carrier| carrier.asked_about.take());
        for plan in asked_about.into_iter().flatten() {
            self.take(plan);
        }
        if self.stale {
            self.look_around(ledger);
            self.find_far_plans(ledger);
            self.stale = false;
        }
        self.find_far_holders(ledger);
        self.find_far_keepers(ledger);
    }

    fn is_local(&self, node: NodeId) -> bool {
        self.scope.near.contains(node)
            || self.carrier.as_ref().is_some_and(|carrier| carrier.region.nodes.contains(node))
    }

    /// Whether it takes the plan for its homes or witnesses, with no other cause.
    pub fn is_nearby(&self, header: &Header) -> bool {
        let local = self.carrier.as_ref().map_or(&self.scope.near, |it| &it.region.nodes);
        is_nearby(header, local, &self.scope.near)
    }

    fn may_yet_ferry(&self) -> bool {
        self.carrier.is_none() && !self.scope.ferries
    }

    fn ferry(&mut self) {
        self.scope.ferries = true;
        self.steps.push(Step::Ferries);
    }

    fn look_around(&mut self, ledger: &Ledger) {
        self.retired = ledger.retired().map(|(node, _)| node).collect();
        // Its own profile remembers the meetings of earlier starts.
        for node in neighbours(ledger, self.me) {
            self.meet(node);
        }
        self.reach_past_remote_rovers(ledger);
        let mut local = self.scope.near.clone();
        for node in local.iter().flat_map(|node| neighbours(ledger, node)) {
            self.hear_of(node);
        }
        if let Some(Carrier { region, .. }) = &mut self.carrier {
            region.survey(self.me, &local, ledger);
            local = region.nodes.clone();
            for node in local.iter() {
                self.hear_of(node);
            }
        }
        if self.may_yet_ferry() && ferrying::is_called_for(&self.scope, &self.rovers, ledger) {
            self.ferry();
        }
        let concerns = |plan: &PlanId| {
            ledger.header(*plan).is_some_and(|it| is_nearby(it, &local, &self.scope.near))
        };
        let concerning: Vec<_> = self.foreign.extract_if(.., concerns).collect();
        for plan in concerning {
            self.take(plan);
        }
    }

    /// No carrier serves a rover that has met none lately. So the rovers that it relies on instead
    /// count as having met each other, and a chain of such rovers is served from end to end.
    fn reach_past_remote_rovers(&mut self, ledger: &Ledger) {
        let mut pending = Vec::from_iter(self.scope.near.iter());
        while let Some(node) = pending.pop() {
            let Some(profile) = ledger.profile(node).filter(|_| self.rovers.contains(node)) else {
                continue;
            };
            let waits = profile.value.neighbours.iter().map(|&(it, wait)| (it, u32::from(wait)));
            let carriers = waits.clone().filter(|&(it, _)| !self.rovers.contains(it));
            let for_carrier = carriers.map(|(_, wait)| wait).min().unwrap_or(u32::MAX);
            for (next, wait) in waits {
                let is_relied_on = for_carrier >= REMOTE_MINUTES.max(RELIANCE * wait);
                if is_relied_on && !self.scope.near.contains(next) {
                    pending.push(next);
                    self.meet(next);
                }
            }
        }
    }

    /// Whether this carrier is a home of the plan, or the way to one that is not a lander.
    fn speaks_for(&self, homes: &[NodeId]) -> bool {
        let is_lander = |node| self.carrier.as_ref().is_some_and(|c| c.region.is_lander(node));
        let is_ward = |home| self.scope.near.contains(home) && !is_lander(home);
        homes.iter().any(|&home| home == self.me || is_ward(home))
    }

    /// A plan crosses if it is needed here and its home is far, or its witnesses are far from home.
    fn find_far_plans(&mut self, ledger: &Ledger) {
        let is_far = |nodes: &[NodeId]| nodes.iter().any(|&node| !self.is_local(node));
        let crosses = |&plan: &PlanId| {
            let header = ledger.header(plan).filter(|_| self.carrier.is_some());
            header.is_some_and(|header| {
                is_far(&header.homes) || self.speaks_for(&header.homes) && is_far(&header.witnesses)
            })
        };
        let plans: Vec<_> = self.scope.plans.iter().copied().filter(crosses).collect();
        for plan in plans {
            self.cross_with_plan(plan);
        }
    }

    /// A far holder may not know that it is one, so the home must see to it.
    fn find_far_holders(&mut self, ledger: &Ledger) {
        let strangers = self.carrier.as_mut().map(|carrier| take(&mut carrier.strangers));
        for (plan, holder) in strangers.into_iter().flatten() {
            let is_ours = ledger.header(plan).is_some_and(|header| self.speaks_for(&header.homes));
            if is_ours && !self.is_local(holder) {
                self.cross_with_plan(plan);
            }
        }
    }

    /// A keeper must hear if the other loses its copy, however far away that is.
    fn find_far_keepers(&mut self, ledger: &Ledger) {
        let changed = self.carrier.as_mut().map(|carrier| take(&mut carrier.changed_packs));
        for (series, packs) in changed.into_iter().flatten() {
            let (maker, runs) = (series.start.node, ledger.series(series));
            let mut cells = runs.iter().flat_map(|runs| runs.within(packs.clone()));
            if cells.any(|(_, cell)| {
                cell.kept_by(self.me) && cell.keepers().chain([maker]).any(|n| !self.is_local(n))
            }) {
                self.cross_with_packs(maker);
            }
        }
    }

    fn cross_with_plan(&mut self, plan: PlanId) {
        crate::cover!("a scope grows for a distant plan");
        self.take(plan);
        let crossing = self.scope.crossing.get_or_insert_default();
        if crossing.plans.insert(plan) {
            self.steps.push(Step::Crossed(plan));
        }
    }

    fn cross_with_packs(&mut self, maker: NodeId) {
        self.hear_of(maker);
        let crossing = self.scope.crossing.get_or_insert_default();
        if crossing.makers.insert(maker) {
            self.steps.push(Step::Other);
        }
    }

    pub fn hear_of(&mut self, node: NodeId) {
        if self.scope.around.insert(node) {
            self.steps.push(Step::HeardOf(node));
        }
    }
}
