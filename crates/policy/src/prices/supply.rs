//! A node's slot time as shifts, and what a group's work is worth in each.

use corvid_core::fleet::Role;
use corvid_core::ids::NodeId;
use corvid_core::policy::{Load, View};
use corvid_core::time::{HOUR, Millis, SECOND};

use super::demand::Group;
use super::ways::Way;

/// Each shift ends at most this many times as far ahead as the last.
const GROWTH: f64 = 1.5;
/// A deadline starts a new shift if the last began at least this factor earlier.
const DISTINCT: f64 = 1.12;
const MOST_SHIFTS: f64 = 12.0;
/// A result is ready to leave after this many runtimes, each of at most [`SLOWEST_PACKING`].
const PACKING_RUNTIMES: f64 = 12.0;
const SLOWEST_PACKING: Millis = 20 * SECOND;
/// What late work is worth, as a share of work on time. At the highest priority that is still far
/// less than the lowest is worth on time.
const LATE: f64 = 1e-4;
/// The share of its worth that work loses for each e-fold of its wait, deadline or not.
const IMPATIENCE: f64 = 0.02;
/// The same for late work, which should not pile up where it may be cut off.
const LATE_IMPATIENCE: f64 = 0.1;
/// The cuts that a rover meets in an hour, with a forecast and without one.
const UNFORESEEN_CUTS: f64 = 0.014;
const CUTS: f64 = 0.04;
/// Their lengths are taken to be log-uniform between these.
const SHORTEST_CUT: Millis = 2 * HOUR;
pub const LONGEST_CUT: Millis = 32 * HOUR;
/// One silence in this many is for good.
const LOSSES: f64 = 10.0;
/// What work keeps of its worth if it is left for neighbours to take, and for how much of their
/// time that holds. The more is left, the less likely they are to have time for it.
const NEAR_WORTH: f64 = 0.5;
const NEAR_SHARE: f64 = 0.3;
const FAR_WORTH: f64 = 0.2;
const FAR_SHARE: f64 = 1.5;

/// A span of slot time, from now.
#[derive(Clone, Copy, Debug)]
pub struct Shift {
    pub from: f64,
    pub to: f64,
    /// Work at speed 1.
    pub capacity: f64,
    /// 1 on the node's own slots, and less on those of neighbours that have yet to be asked.
    pub worth: f64,
}

/// What the nodes that one node meets could do for it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlet {
    /// Work in a unit of time.
    pub rate: f64,
    /// How long it takes to get work to them.
    pub turnaround: f64,
}

/// One node's side of a market.
pub struct Supply {
    pub node: NodeId,
    pub shifts: Vec<Shift>,
    speed: f64,
    is_rover: bool,
    outlet: Outlet,
}

/// The chance that a cut which has lasted `past` goes on for `more`.
pub fn stays_away(past: f64, more: f64) -> f64 {
    let longest = (LONGEST_CUT as f64 / SHORTEST_CUT as f64).ln();
    let outlasts =
        |time: f64| (LONGEST_CUT as f64 / time).ln().clamp(0.0, longest) + longest / LOSSES;
    outlasts(past + more) / outlasts(past)
}

impl Supply {
    /// Shifts grow with their distance up to the `horizon`, and break at the `cutoffs` of the work.
    pub fn new(
        view: &View<'_>,
        node: NodeId,
        load: &Load,
        outlet: Outlet,
        (first, horizon): (f64, f64),
        mut cutoffs: Vec<f64>,
    ) -> Self {
        let speed = view.fleet.nodes.get(node.index()).map_or(1.0, |spec| spec.speed);
        let growth = (horizon / first).powf(1.0 / MOST_SHIFTS).max(GROWTH);
        cutoffs.retain(|&cutoff| cutoff < horizon);
        cutoffs.sort_by(f64::total_cmp);
        let mut edges = vec![0.0, first];
        while let Some(&last) = edges.last().filter(|&&last| last < horizon) {
            let near =
                |&&cutoff: &&f64| (last * DISTINCT..last * growth * DISTINCT).contains(&cutoff);
            edges.push(cutoffs.iter().find(near).copied().unwrap_or(last * growth));
        }
        let shift = |from: f64, to: f64, rate: f64, worth| Shift {
            from,
            to,
            capacity: rate * (to - from),
            worth,
        };
        let rate = f64::from(load.slots) * speed;
        let mut shifts: Vec<_> =
            edges.windows(2).map(|at| shift(at[0], at[1], rate, 1.0)).collect();
        if outlet.rate > 0.0 {
            // Coarser shifts will do for time that is only guessed at.
            let mut edges: Vec<_> = edges.iter().rev().step_by(2).copied().collect();
            edges.retain(|&edge| edge > outlet.turnaround * DISTINCT);
            edges.push(outlet.turnaround);
            for (worth, share) in [(NEAR_WORTH, NEAR_SHARE), (FAR_WORTH, FAR_SHARE)] {
                let rate = outlet.rate * share;
                shifts.extend(edges.windows(2).map(|at| shift(at[1], at[0], rate, worth)));
            }
        }
        Self { node, shifts, speed, is_rover: view.role(node) == Role::Rover, outlet }
    }

    /// What a unit of the group's work is worth in each shift. `way` is from this node, and `lag` is
    /// what any result waits anyway, beside which a shorter wait for a slot does not matter.
    pub fn values(
        &self,
        group: &Group,
        now: Millis,
        way: Way,
        lag: f64,
    ) -> impl Iterator<Item = f64> {
        let (runtime, weight) = (group.runtime / self.speed, group.weight);
        let left = group.urgency.due.saturating_sub(now) as f64;
        let away = f64::from(self.node != group.urgency.home);
        let packing = away * PACKING_RUNTIMES * runtime.min(SLOWEST_PACKING as f64);
        let cuts = if way.is_foreseen() { UNFORESEEN_CUTS } else { CUTS };
        let cuts = away * f64::from(self.is_rover) * cuts / HOUR as f64;
        self.shifts.iter().map(move |&Shift { from, to, worth, .. }| {
            let (middle, detour) = ((from + to) / 2.0, f64::from(worth < 1.0));
            let waited = (middle / (lag + runtime)).ln_1p();
            let late = LATE / (1.0 + LATE_IMPATIENCE * waited);
            let delay = runtime + packing + detour * self.outlet.turnaround;
            let chance = if left > from { way.chance(from + delay, to + delay) } else { 0.0 };
            if chance == 0.0 {
                return weight * worth * late;
            }
            let risk = cuts * middle * stays_away(0.0, (left - middle / 2.0).max(0.0));
            weight * worth * (late + chance / (1.0 + risk + IMPATIENCE * waited))
        })
    }
}
