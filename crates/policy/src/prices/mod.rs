//! Choosing by prices: what runs next, what a peer is given, and what is claimed.
//!
//! A unit of work is worth its priority's weight times the chance that its result is on time, which
//! depends on where and when it runs. Each choice sells the slot time of one node, or of the two in
//! a contact, so that the expected worth is greatest. journal/prices.md has the reasons.

mod demand;
mod heirs;
mod market;
mod outlets;
mod supply;
mod ways;

use corvid_core::ids::NodeId;
use corvid_core::policy::{LaneId, Load, Orphan, View};
use corvid_core::time::Millis;

use self::demand::{Group, Weights};
use self::market::{BARRED, Market};
use self::outlets::Outlets;
use self::supply::{Outlet, Shift, Supply, stays_away};
use self::ways::{Way, Ways, mean_delay};
use crate::claiming::Pick;
use crate::lanes::rate;
use crate::routes::Routes;

/// The share of its worth that work must gain to be moved, lest it be handed back and forth.
const MOVE: f64 = 0.02;
/// The first shift is at most this share of the horizon, and of the time to the nearest deadline.
const FIRST_SHARE: f64 = 32.0;
const NEAREST_SHARE: f64 = 4.0;
/// A node counts as cut off once it has had no news of home for this many mean delays.
const CUT_OFF_DELAYS: f64 = 4.0;

pub struct Prices {
    ways: Ways,
    outlets: Outlets,
    ranking: Ranking,
}

/// The order in which lanes should get a free slot, which holds until the load has changed much.
#[derive(Default)]
struct Ranking {
    /// Sorted by lane, each with its place.
    places: Vec<(LaneId, usize)>,
    made: Millis,
    life: f64,
    work: f64,
}

/// A node in a market.
struct Side {
    groups: Vec<Group>,
    supply: Supply,
    /// Where its shifts begin among the market's.
    offset: usize,
}

/// What is known for one choice.
struct Desk<'a> {
    view: &'a View<'a>,
    routes: &'a mut Routes,
    ways: &'a mut Ways,
    weights: Weights,
}

impl Prices {
    pub fn new(use_forecast: bool) -> Self {
        Self {
            ways: Ways::new(use_forecast),
            outlets: Outlets::default(),
            ranking: Ranking::default(),
        }
    }

    /// The lane that would lose the most by waiting, at the prices of the later shifts.
    pub fn pick(&mut self, routes: &mut Routes, view: &View<'_>) -> Option<LaneId> {
        let ready = || view.load.lanes.iter().filter(|lane| lane.ready > 0).map(|lane| lane.id);
        if ready().nth(1).is_none() {
            return ready().next();
        }
        let work = view.load.lanes.iter().map(|lane| (lane.ready + lane.waiting) as f64).sum();
        let Ranking { made, life, work: then, .. } = self.ranking;
        let is_stale = view.now.abs_diff(made) as f64 >= life
            || f64::abs(work - then) > life * rate(view, view.me, &view.load);
        if is_stale || ready().any(|lane| self.ranking.place(lane).is_none()) {
            let (places, life) = Desk::new(view, routes, &mut self.ways).rank();
            self.ranking = Ranking { places, made: view.now, life, work };
        }
        ready().min_by_key(|&lane| self.ranking.place(lane))
    }

    /// The ready work that is worth more in the peer's shifts than in this node's.
    pub fn share(
        &mut self,
        routes: &mut Routes,
        view: &View<'_>,
        peer: NodeId,
        load: &Load,
    ) -> Vec<(LaneId, Millis)> {
        let outlets =
            [(view.me, peer), (peer, view.me)].map(|(n, but)| self.outlets.of(view, n, but));
        let mut desk = Desk::new(view, routes, &mut self.ways);
        let [mine, theirs] =
            desk.sides([(view.me, &view.load, outlets[0]), (peer, load, outlets[1])], &[]);
        let mut market = market_of(&[&mine, &theirs]);
        let (here, there) = (mine.supply.shifts.len(), theirs.supply.shifts.len());
        let lags = [&mine, &theirs].map(|side| side.supply.node);
        for group in &theirs.groups {
            let values = desk.values(&theirs.supply, group, &lags);
            theirs.bid_waiting(&mut market, group, &values, (here, 0));
            market.bid(group.ready, barred(here).chain(values));
        }
        let mut bids = Vec::new();
        for group in &mine.groups {
            let values = desk.values(&mine.supply, group, &lags);
            mine.bid_waiting(&mut market, group, &values, (0, there));
            if group.ready > 0.0 {
                let moved = desk.values(&theirs.supply, group, &lags);
                let cost = MOVE * moved[0];
                let moved = moved.into_iter().map(|value| value - cost);
                bids.push((group, market.bid(group.ready, values.into_iter().chain(moved))));
            }
        }
        let mut grants = Vec::new();
        for (group, bid) in bids {
            let sold =
                (theirs.offset..theirs.offset + there).map(|shift| market.sold_to(bid, shift));
            // Half a task is rounded up.
            let mut work = (sold.sum::<f64>() + group.runtime / 2.0) as Millis;
            for &(lane, ready) in group.lanes.iter().rev() {
                if work.min(ready) as f64 >= group.runtime / 2.0 && work as f64 >= group.runtime {
                    grants.push((lane, work.min(ready)));
                    work -= work.min(ready);
                }
            }
        }
        grants
    }

    pub fn claim(&mut self, routes: &mut Routes, view: &View<'_>, orphans: &[Orphan]) -> Vec<Pick> {
        let mut picks = heirs::abandoned(view, orphans);
        let outlet = self.outlets.of(view, view.me, view.me);
        picks.extend(Desk::new(view, routes, &mut self.ways).at_risk(orphans, &picks, outlet));
        // The parts of one orphan are claimed together, from its back.
        picks.sort_unstable();
        picks.dedup_by(|(next, work), (first, sum)| {
            *sum += if next == first { *work } else { 0 };
            next == first
        });
        picks
    }
}

impl Ranking {
    fn place(&self, lane: LaneId) -> Option<usize> {
        Some(self.places[self.places.binary_search_by_key(&lane, |&(id, _)| id).ok()?].1)
    }
}

fn barred(shifts: usize) -> impl Iterator<Item = f64> {
    std::iter::repeat_n(BARRED, shifts)
}

fn market_of(sides: &[&Side]) -> Market {
    Market::new(sides.iter().flat_map(|side| &side.supply.shifts).map(|shift| shift.capacity))
}

impl Side {
    /// Bids for the group's waiting work, in parts by the first shift that each can have. So many
    /// shifts of another side come before and after this one's.
    fn bid_waiting(
        &self,
        market: &mut Market,
        group: &Group,
        values: &[f64],
        others: (usize, usize),
    ) {
        let ((first, last), shifts) = (group.arrival, &self.supply.shifts);
        let come_by =
            |at: f64| group.waiting * ((at - first) / (last - first).max(1.0)).clamp(0.0, 1.0);
        let mut bid = 0.0;
        for shift in shifts.iter().filter(|shift| shift.worth == 1.0) {
            // What comes in a shift's first half is taken to be there for all of it.
            let middle = (shift.from + shift.to) / 2.0;
            let come = come_by(middle);
            if come - bid > shift.capacity / 4.0 || come > bid && come == group.waiting {
                let value = |(it, &value): (&Shift, _)| if it.to > middle { value } else { BARRED };
                let values = shifts.iter().zip(values).map(value);
                market.bid(come - bid, barred(others.0).chain(values).chain(barred(others.1)));
                bid = come;
            }
        }
    }
}

impl<'a> Desk<'a> {
    fn new(view: &'a View<'a>, routes: &'a mut Routes, ways: &'a mut Ways) -> Self {
        ways.refresh(view);
        Self { view, routes, ways, weights: Weights::among([].iter(), view.now) }
    }

    fn way(&mut self, node: NodeId, group: &Group) -> Way {
        self.ways.way(self.routes, self.view, node, group.urgency.home, group.urgency.due)
    }

    /// Lays out the nodes' shifts, far enough for all their work and for `more`.
    fn sides<const N: usize>(
        &mut self,
        nodes: [(NodeId, &Load, Outlet); N],
        more: &[Group],
    ) -> [Side; N] {
        let view = self.view;
        let mut groups = nodes.map(|(_, load, _)| demand::groups(&load.lanes, view.now));
        self.weights = Weights::among(groups.iter().flatten().chain(more), view.now);
        for groups in &mut groups {
            groups.sort_by(|a, b| self.weights.on_time(b).total_cmp(&self.weights.on_time(a)));
        }
        let left = |group: &Group| group.urgency.due.saturating_sub(view.now) as f64;
        let (mut horizon, mut nearest, mut shortest) = (1.0_f64, f64::MAX, f64::MAX);
        for ((node, load, _), groups) in nodes.iter().zip(&groups) {
            let rate = rate(view, *node, load).max(0.1);
            let (mut timely, mut late, mut arrived, mut due) = (0.0, 0.0, 0.0_f64, 0.0_f64);
            for group in groups.iter().chain(more) {
                shortest = shortest.min(group.runtime);
                if left(group) == 0.0 {
                    late += group.ready / rate;
                    continue;
                }
                timely += (group.ready + group.waiting) / rate;
                (arrived, due) = (arrived.max(group.arrival.1), due.max(left(group)));
                nearest = nearest.min(left(group));
            }
            let busy = if more.is_empty() { 1.5 * (arrived + timely) } else { due };
            horizon = horizon.max(busy.min(due)).max(1.5 * (timely.min(due) + late));
        }
        let first =
            (horizon / FIRST_SHARE).min(nearest / NEAREST_SHARE).max(shortest / 2.0).max(1.0);
        let span = (first, horizon.max(2.0 * first));
        let supplies: [_; N] = std::array::from_fn(|k| {
            let (node, load, outlet) = nodes[k];
            // Work is only ever moved from the first node.
            let bidders =
                groups[k].iter().chain(more).chain(groups[0].iter().take_while(|_| k > 0));
            let cutoffs = bidders.map(|group| self.way(node, group).cutoff()).collect();
            Supply::new(view, node, load, outlet, span, cutoffs)
        });
        let (mut groups, mut end) = (groups.into_iter(), 0);
        supplies.map(|supply| {
            end += supply.shifts.len();
            Side {
                groups: groups.next().unwrap_or_default(),
                offset: end - supply.shifts.len(),
                supply,
            }
        })
    }

    /// What the group's work is worth in each of a node's shifts. `parties` are all the nodes of the market.
    fn values(&mut self, supply: &Supply, group: &Group, parties: &[NodeId]) -> Vec<f64> {
        let (view, home) = (self.view, group.urgency.home);
        let delays = parties.iter().map(|&node| mean_delay(self.routes, view, node, home));
        let lag = delays.flatten().fold(0.0, f64::max);
        // A node that is cut off has a way home only if the cut ends in time.
        let (silence, left) =
            (view.absences.cut_off_for() as f64, group.urgency.due.saturating_sub(view.now));
        let is_cut_off = silence.min(view.silence(home) as f64) > CUT_OFF_DELAYS * lag.max(6e5);
        let back = if is_cut_off && left > 0 {
            (1.0 - stays_away(silence, left as f64)).max(0.02)
        } else {
            1.0
        };
        let way = self.way(supply.node, group);
        supply.values(group, &self.weights, view.now, way, lag).map(|value| value * back).collect()
    }

    /// The places of this node's lanes, and for how long they hold.
    fn rank(&mut self) -> (Vec<(LaneId, usize)>, f64) {
        let view = self.view;
        let [side] = self.sides([(view.me, &view.load, Outlet::default())], &[]);
        let mut market = market_of(&[&side]);
        let values: Vec<_> =
            side.groups.iter().map(|group| self.values(&side.supply, group, &[view.me])).collect();
        for (group, values) in side.groups.iter().zip(&values) {
            side.bid_waiting(&mut market, group, values, (0, 0));
            market.bid(group.ready, values.iter().copied());
        }
        let regret = |values: &Vec<f64>| {
            let later = values.iter().enumerate().skip(1).map(|(s, value)| value - market.price(s));
            values[0] - later.fold(0.0, f64::max)
        };
        let mut order: Vec<_> = values.iter().map(regret).zip(&side.groups).collect();
        order.sort_by(|a, b| b.0.total_cmp(&a.0));
        let lanes = order.iter().flat_map(|(_, group)| &group.lanes).map(|&(lane, _)| lane);
        let mut places: Vec<_> = lanes.zip(0..).collect();
        places.sort_unstable();
        (places, side.supply.shifts[0].to / 2.0)
    }
}
