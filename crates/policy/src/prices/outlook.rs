//! The chance that unfinished tasks are on time, for a planner. No choice depends on it.
//!
//! Tasks first need their inputs, a holder that is in touch and a way home. Those that have them bid
//! in one market for the slot time of the whole fleet. journal/outlook.md has the errors.

use std::collections::BTreeMap;

use corvid_core::fleet::Role;
use corvid_core::ids::NodeId;
use corvid_core::policy::{Lane, LaneId, Limit, NextStep, Pending, Prospect, Urgency};
use corvid_core::time::{HOUR, Millis};

use super::demand::{self, Group, Weights};
use super::desk::Desk;
use super::market::{BARRED, Market, Rule};
use super::supply::{UNFORESEEN_CUTS, stays_away};
use super::ways::{Way, mean_delay};

/// Each of these has a figure for the low, the expected and the high case.
type Cases = [f64; 3];

/// The share of the fleet's slot time that goes to first runs whose results count.
const USED: Cases = [0.75, 0.92, 1.02];
/// What is lost to a silent holder, and for want of a way home, as a multiple of its chance.
const SILENCE_LOSS: Cases = [2.0, 1.0, 0.1];
const WAY_LOSS: Cases = [1.4, 1.0, 0.2];
/// The share of those losses that is left for tasks which other nodes can claim.
const UNCLAIMED: f64 = 0.25;
/// Cuts by surprise come this many times as often as usual.
const BAD_LUCK: Cases = [6.0, 1.0, 0.0];
/// A task that waits is taken to run within this share of the time to its deadline.
const RUN_WITHIN: Cases = [0.85, 0.65, 0.4];

impl Desk<'_> {
    pub fn outlook(&mut self, pending: &[(Pending, u32)], priority_step: f64) -> Vec<Prospect> {
        let now = self.view.now;
        let mut lanes = BTreeMap::<LaneId, Lane>::new();
        for &(Pending { lane: id, runtime, .. }, _) in pending {
            lanes.entry(id).or_insert(Lane { id, ..Lane::of_ready(id.urgency, runtime, 0) });
        }
        // Lanes that are alike share a search of the forecast, so that there are few.
        let groups = demand::groups(&Vec::from_iter(lanes.into_values()), now);
        let members = groups.iter().enumerate();
        let group_of: BTreeMap<LaneId, usize> =
            members.flat_map(|(k, it)| it.lanes.iter().map(move |&(id, _)| (id, k))).collect();
        let (mut wanted, mut held) = (vec![[0.0; 3]; groups.len()], BTreeMap::<_, f64>::new());
        let mut prospects = Vec::with_capacity(pending.len());
        for (kind, tasks) in pending {
            let group = group_of[&kind.lane];
            let prospect = self.but_for_slots(kind, groups[group].urgency);
            if kind.step != NextStep::Trip {
                let work = f64::from(*tasks) * kind.runtime as f64 * f64::from(kind.lane.width);
                let shares = [prospect.low, prospect.expected, prospect.high];
                (0..3).for_each(|case| wanted[group][case] += work * shares[case]);
                *held.entry(kind.node).or_default() += work;
            }
            prospects.push(prospect);
        }
        let weights = Weights::among(groups.iter(), priority_step, now);
        let served = self.served(&groups, &weights, &wanted, &held);
        for ((kind, _), prospect) in pending.iter().zip(&mut prospects) {
            if kind.step != NextStep::Trip {
                prospect.narrow(Limit::Slots, served[group_of[&kind.lane]]);
            }
        }
        prospects
    }

    /// The prospect of tasks if there were slots for all.
    fn but_for_slots(&mut self, kind: &Pending, urgency: Urgency) -> Prospect {
        let (view, node) = (self.view, kind.node);
        let left = urgency.due.saturating_sub(view.now) as f64;
        let mut prospect = Prospect::certain();
        if kind.step == NextStep::Inputs {
            // Plans are written ahead of their data, so only a long wait says that none will come.
            let hope = left / kind.span.max(1) as f64;
            prospect.narrow(Limit::MissingInputs, [hope, 2.0 * hope, 1.0]);
        }
        let needs_there = matches!(kind.step, NextStep::Inputs | NextStep::RunThere);
        let exposed = if kind.step == NextStep::RunAnywhere { UNCLAIMED } else { 1.0 };
        let kept = |chances: Cases, loss: Cases| {
            std::array::from_fn(|case| 1.0 - (1.0 - chances[case]) * loss[case] * exposed)
        };
        let back = self.comes_back(node, kind.span, left);
        prospect.narrow(Limit::SilentHolder, kept([back; 3], SILENCE_LOSS));
        let way = self.way_from(node, urgency);
        let made_by = RUN_WITHIN.map(|share| if needs_there { share * left } else { 0.0 });
        prospect.narrow(Limit::NoWayHome, kept(made_by.map(|by| way.chance(0.0, by)), WAY_LOSS));
        if needs_there && view.role(node) == Role::Rover && node != urgency.home {
            let wait = made_by[1] / 2.0;
            let risk = UNFORESEEN_CUTS * wait / HOUR as f64 * stays_away(0.0, left - wait);
            prospect.narrow(Limit::UnforeseenCuts, BAD_LUCK.map(|luck| 1.0 / (1.0 + luck * risk)));
        }
        let fastest = view.fleet.nodes.iter().map(|spec| spec.speed).fold(0.0, f64::max);
        let longest = (left + view.silence(node) as f64) * fastest;
        // A run that is under way may still end in time, but none can have begun before the plan.
        if kind.step != NextStep::Trip && kind.runtime as f64 > longest {
            let under_way = f64::from(kind.runtime as f64 <= kind.span as f64 * fastest);
            prospect.narrow(Limit::Slots, [0.0, under_way, under_way]);
        }
        prospect
    }

    /// Until a route is learned, the age of a node's news is the best guess at its delay.
    fn way_from(&mut self, node: NodeId, Urgency { due, home, .. }: Urgency) -> Way {
        let view = self.view;
        let way = self.ways.way(self.routes, view, node, home, due);
        let is_known = way.is_foreseen() || mean_delay(self.routes, view, node, home).is_some();
        match view.last_heard(node).filter(|_| !is_known && home == view.me) {
            Some(age) => Way::after(due.saturating_sub(view.now) as f64, age as f64),
            None => way,
        }
    }

    /// The chance that a node is not in an unforeseen cut that lasts for all the time `left`.
    fn comes_back(&mut self, node: NodeId, span: Millis, left: f64) -> f64 {
        if self.view.retired_for(node).is_some() {
            return 0.0;
        } else if node == self.view.me {
            return 1.0;
        }
        let silence = self.view.silence(node);
        let (is_cut, surprise) = self.suspicion(node, silence, span);
        1.0 - is_cut * surprise * stays_away(silence as f64, left)
    }

    /// The share of each group's `wanted` work that gets a slot in time.
    fn served(
        &mut self,
        groups: &[Group],
        weights: &Weights,
        wanted: &[Cases],
        held: &BTreeMap<NodeId, f64>,
    ) -> Vec<Cases> {
        // A shift ends at each deadline, and has the slot time that earlier ones could not use.
        let ends = BTreeMap::from_iter(groups.iter().map(|it| (it.urgency.due, it.urgency)));
        let mut sold = 0.0;
        let shifts = Vec::from_iter(ends.values().map(|&urgency| {
            let more = (self.slot_time(urgency, held) - sold).max(0.0);
            sold += more;
            more
        }));
        let mut served = vec![[1.0; 3]; groups.len()];
        for (case, used) in USED.into_iter().enumerate() {
            let mut market = Market::new(shifts.iter().map(|work| work * used));
            for (group, wanted) in groups.iter().zip(wanted) {
                let worth = weights.on_time(group);
                let value = |&end: &Millis| if end <= group.urgency.due { worth } else { BARRED };
                market.bid(wanted[case], ends.keys().map(value));
            }
            market.clear(Rule::Best);
            for (bid, wanted) in wanted.iter().enumerate().filter(|(_, it)| it[case] >= 1.0) {
                let sold: f64 = (0..shifts.len()).map(|shift| market.sold_to(bid, shift)).sum();
                served[bid][case] = sold / wanted[case];
            }
        }
        served
    }

    /// The work that the fleet can do and bring home by a deadline, with what it has done unheard.
    fn slot_time(&mut self, urgency: Urgency, held: &BTreeMap<NodeId, f64>) -> f64 {
        let view = self.view;
        let span = urgency.due.saturating_sub(view.now);
        let left = span as f64;
        let of_node = |node: NodeId| {
            let spec = view.fleet.node(node);
            let slots = match node == view.me {
                true => view.load.slots,
                false => view.profile(node).map_or(spec.slots, |profile| profile.slots),
            };
            let rate = f64::from(slots) * spec.speed;
            let silence = if node == view.me { 0.0 } else { view.silence(node) as f64 };
            let unheard = (rate * silence).min(held.get(&node).copied().unwrap_or(0.0));
            let way = self.way_from(node, urgency);
            let work = unheard * way.chance(0.0, 0.0) + rate * left * way.chance(0.0, left);
            work * self.comes_back(node, span, left)
        };
        view.fleet.ids().map(of_node).sum()
    }
}
