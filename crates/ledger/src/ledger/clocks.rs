//! Lower bounds on other starts' clocks, and the lease rules that rest on them.
//!
//! A lease ends at a reading of its writer's clock. Everyone else keeps a bound that can only lag
//! that clock, so no delay, pause, restart or old disk can make a lease seem over too soon.
//!
//! The same beacons tell when a node was last heard of. Their ages cannot say which of its starts is
//! the latest, since they stand still on a disk or in a letter. So each start has a *generation*.
//!
//! An age also leaves out the time for which its bearer was off, and if no other node knows that start,
//! none can correct it. So a beacon has an estimate of that time beside it, on which no lease rests.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::task::{TaskCell, Token};
use crate::ids::{NodeId, StartId};
use crate::planted::Bug;
use crate::time::{MINUTE, Millis, SECOND, SOL};

/// Slack past a lease's end, on top of the drift that bounds already allow for.
pub const CLAIM_MARGIN: Millis = 5 * SECOND;
/// The clock of a start that has been followed by another is dropped once it is unheard of for this long.
const KEPT_FOR: Millis = 2 * SOL;
/// The time for which a node was off is reckoned in steps of at least this.
const LEAST_STOP: Millis = 30 * MINUTE;

/// The end of a right to run, as a reading of its writer's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lease {
    pub clock: StartId,
    pub end_s: u32,
}

/// What one node passes on about a clock. Whole seconds, rounded down, keep it a lower bound.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Beacon {
    pub start: StartId,
    /// Above that of every other start of its node that the start has heard of. It is 0 if unknown.
    pub generation: u32,
    /// The last reading that the start itself gave anyone.
    pub reading_s: u32,
    /// At least this long has passed on that clock since.
    pub age_s: u32,
    /// About this much more has passed while the news lay on the disks of nodes that were off.
    pub shelved_s: u32,
}

/// Up to disk format 1.6 there was no generation, which is the high half of the second field. That of
/// the third is `shelved_s`.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Beacon")]
struct Encoded {
    start: StartId,
    reading_s: u64,
    age_s: u64,
}

impl From<Beacon> for Encoded {
    fn from(Beacon { start, generation, reading_s, age_s, shelved_s }: Beacon) -> Self {
        let halves = |high, low| u64::from(high) << 32 | u64::from(low);
        Self { start, reading_s: halves(generation, reading_s), age_s: halves(shelved_s, age_s) }
    }
}

impl From<Encoded> for Beacon {
    fn from(Encoded { start, reading_s, age_s }: Encoded) -> Self {
        let [(generation, reading_s), (shelved_s, age_s)] =
            [reading_s, age_s].map(|it| ((it >> 32) as u32, it as u32));
        Self { start, generation, reading_s, age_s, shelved_s }
    }
}

impl Beacon {
    /// What the clock is likely to read by now.
    pub fn likely_s(&self) -> u64 {
        [self.reading_s, self.age_s, self.shelved_s].map(u64::from).iter().sum()
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Clock {
    generation: u32,
    reading: Millis,
    /// The clock read at least `bound` when the local clock read `at`.
    bound: Millis,
    at: Millis,
    /// It is likely to have been this far past the bound.
    shelved: Millis,
}

impl Clock {
    /// Whether it comes from the start itself. One that was only [noticed](Clocks::notice) does not.
    fn is_news(&self) -> bool {
        self.generation > 0 || self.reading > 0
    }
}

/// How long this node was off before this start. No wall clock is trusted alone, so that is the lesser of
/// what its own says, and the most by which a clock on its disk has proved to lag. The wall clock may have
/// stood still, so it counts as saying at least what all the clocks of the first news lag by. The clock of
/// the last start lags on its own disk by nothing but the stop, so it is proof enough alone.
#[derive(Clone, Debug, Default)]
struct Stop {
    by_wall: Millis,
    /// `None` until another node has told of any clock.
    proved: Option<Millis>,
    on_disk: BTreeMap<StartId, Beacon>,
}

#[derive(Clone, Debug)]
pub struct Clocks {
    me: StartId,
    generation: u32,
    drift_ppm: u64,
    others: BTreeMap<StartId, Clock>,
    /// Those that leases named when old ones were last dropped.
    leased: BTreeSet<StartId>,
    /// Readings that clocks are known to have passed. They time the leases of filed plans, and tell
    /// nothing of when a node was last heard of, so they are not passed on.
    passed: BTreeMap<StartId, Millis>,
    /// At least this long before this start, its node had another.
    lived_before: Millis,
    stop: Stop,
    /// When the last start stored its clocks.
    stored: Option<Beacon>,
}

impl Clocks {
    pub fn new(me: StartId, drift_ppm: u32) -> Self {
        Self {
            me,
            generation: 1,
            drift_ppm: drift_ppm.into(),
            others: BTreeMap::new(),
            leased: BTreeSet::new(),
            passed: BTreeMap::new(),
            lived_before: 0,
            stop: Stop::default(),
            stored: None,
        }
    }

    /// Makes the minute of mission time the first guess at its generation, so that a start on an old or
    /// empty disk mostly counts as the latest before it has heard from anyone. Any guess is safe.
    pub fn begun_at(self, wall: Millis) -> Self {
        Self { generation: (wall / MINUTE).clamp(1, (u32::MAX / 2).into()) as u32, ..self }
    }

    /// The least that any other clock advances while this one advances by `span`.
    fn at_least(&self, span: Millis) -> Millis {
        span.saturating_sub((span * 2 * self.drift_ppm).div_ceil(1_000_000))
    }

    fn bound_of(&self, clock: &Clock, now: Millis) -> Millis {
        clock.bound + self.at_least(now - clock.at)
    }

    fn age_of(&self, clock: &Clock, now: Millis) -> Millis {
        self.bound_of(clock, now) + clock.shelved - clock.reading
    }

    pub fn bound(&self, start: StartId, now: Millis) -> Millis {
        match self.others.get(&start) {
            Some(clock) => self.bound_of(clock, now),
            None if start == self.me => now,
            None => 0,
        }
    }

    fn lease_bound(&self, start: StartId, now: Millis) -> Millis {
        self.bound(start, now).max(self.passed.get(&start).copied().unwrap_or(0))
    }

    /// Takes a lease that this node has found to be [overdue](Self::overdue), in any start.
    pub fn note_ended(&mut self, lease: Lease) {
        let passed = self.passed.entry(lease.clock).or_default();
        *passed = (end_of(lease) + CLAIM_MARGIN).max(*passed);
    }

    /// Times the lease of a plan that is filed no more, by a clock that is stored and passed on again.
    pub fn resume(&mut self, start: StartId, now: Millis) {
        if let Some(&passed) = self.passed.get(&start) {
            self.leased.insert(start);
            let age_s = (passed / SECOND).try_into().unwrap_or(u32::MAX);
            self.merge(Beacon { start, generation: 0, reading_s: 0, age_s, shelved_s: 0 }, now);
        }
    }

    pub fn knows(&self, start: StartId) -> bool {
        start == self.me || self.others.contains_key(&start)
    }

    /// Takes the [beacons](Self::beacons) that the last start stored.
    pub fn recall(&mut self, beacons: &[Beacon]) {
        if let [own, others @ ..] = beacons {
            self.stored = Some(*own);
            let minutes = self.generation.saturating_sub(own.generation.saturating_add(1));
            let by_wall = (Millis::from(minutes) * MINUTE).saturating_sub(own.likely_s() * SECOND);
            let by_wall = if own.generation > 0 && by_wall >= LEAST_STOP { by_wall } else { 0 };
            let on_disk = others.iter().map(|it| (it.start, *it)).collect();
            self.stop = Stop { by_wall, proved: None, on_disk };
        }
        for &beacon in beacons {
            self.merge(beacon, 0);
        }
    }

    /// The least time that the last start on this disk ran for.
    pub fn last_uptime(&self) -> Millis {
        self.stored.map_or(0, |it| it.likely_s() * SECOND)
    }

    /// That of this start.
    pub fn generation(&self) -> u32 {
        self.generation
    }

    /// The own clock of the last start that stored any on this disk.
    pub fn stored(&self) -> Option<Beacon> {
        self.stored
    }

    /// Whether its news may be far older than it says. The first word from another node ends that.
    pub fn is_undated(&self) -> bool {
        self.stop.by_wall > 0 && self.stop.proved.is_none()
    }

    /// By how much the clock lagged on this start's disk, if it was there.
    fn lag_of(&self, beacon: &Beacon, now: Millis) -> Option<Millis> {
        let old = self.stop.on_disk.get(&beacon.start)?;
        Some((beacon.likely_s().saturating_sub(old.likely_s()) * SECOND).saturating_sub(now))
    }

    /// Call with all the beacons of a message, before they are [heard](Self::hear). One clock alone may
    /// have lagged in the post.
    pub fn weigh_stop(&mut self, beacons: &[Beacon], now: Millis) {
        if self.stop.proved.is_some() {
            return;
        }
        let lags = Vec::from_iter(beacons.iter().filter_map(|it| self.lag_of(it, now)));
        let least = lags.iter().min().filter(|&&it| lags.len() > 1 && it >= LEAST_STOP);
        self.stop.by_wall = self.stop.by_wall.max(least.copied().unwrap_or(0));
    }

    pub fn hear(&mut self, beacon: Beacon, now: Millis) {
        self.merge(beacon, now);
        let proved = *self.stop.proved.get_or_insert(0);
        let stop = if self.stored.is_some_and(|it| it.start == beacon.start) {
            let bound = Beacon { shelved_s: 0, ..beacon }.likely_s() * SECOND;
            bound.saturating_sub(self.last_uptime() + now)
        } else if proved < self.stop.by_wall {
            self.lag_of(&beacon, now).unwrap_or(0).min(self.stop.by_wall)
        } else {
            return;
        };
        if stop >= proved + LEAST_STOP {
            self.stop.proved = Some(stop);
            let more_s = ((stop + self.at_least(now)) / SECOND) as u32;
            for old in self.stop.on_disk.clone().into_values() {
                self.merge(Beacon { shelved_s: old.shelved_s.saturating_add(more_s), ..old }, now);
            }
        }
    }

    fn merge(&mut self, beacon: Beacon, now: Millis) {
        if beacon.start == self.me {
            return;
        }
        let reading = Millis::from(beacon.reading_s) * SECOND;
        let bound = reading + Millis::from(beacon.age_s) * SECOND;
        if beacon.start.node == self.me.node {
            self.lived_before = self.lived_before.max(bound.saturating_sub(now));
            self.generation = self.generation.max(beacon.generation.saturating_add(1));
        }
        let known = self.bound(beacon.start, now);
        let clock = self.others.entry(beacon.start).or_default();
        // An estimate goes with its reading, so that later news ends a wrong one.
        let (_, likely) =
            (reading, beacon.likely_s() * SECOND).max((clock.reading, known + clock.shelved));
        let shelved = likely.saturating_sub(bound.max(known));
        clock.shelved = if shelved < LEAST_STOP / 2 { 0 } else { shelved };
        clock.generation = clock.generation.max(beacon.generation);
        clock.reading = clock.reading.max(reading);
        if bound >= known {
            (clock.bound, clock.at) = (bound, now);
        }
    }

    /// Starts timing a clock that a lease names, in case no beacon for it ever comes.
    pub fn notice(&mut self, start: StartId, now: Millis) {
        if start != self.me {
            self.others.entry(start).or_insert(Clock { at: now, ..Clock::default() });
        }
    }

    /// Tells of each clock, in their order, whether it is of an earlier start, has been unheard of for
    /// long, and times no lease. A node can have hundreds, so its latest is looked for only once.
    fn test_of_spent(&self, now: Millis) -> impl FnMut(StartId, &Clock) -> bool {
        let mut latest: Option<StartId> = None;
        move |start, clock| {
            if self.bound_of(clock, now) - clock.reading <= KEPT_FOR || self.leased.contains(&start)
            {
                return false;
            }
            if latest.is_none_or(|it| it.node != start.node) {
                latest = self.last_heard(start.node, now).map(|(start, _)| start);
            }
            latest != Some(start)
        }
    }

    /// Drops the spent clocks, given those that leases name. Without a bound a lease can only seem to
    /// last longer, so this is always safe.
    pub fn forget_old(&mut self, leased: BTreeSet<StartId>, now: Millis) {
        self.leased = leased;
        let mut is_spent = self.test_of_spent(now);
        let old = self.others.iter().filter(move |&(&start, clock)| is_spent(start, clock));
        let old: Vec<_> = old.map(|(&start, _)| start).collect();
        for start in &old {
            self.others.remove(start);
        }
    }

    /// A spent clock is left out, or nodes would hand it back to each other for ever.
    pub fn beacons(&self, now: Millis) -> impl Iterator<Item = Beacon> {
        let own = Beacon {
            start: self.me,
            generation: self.generation,
            reading_s: (now / SECOND) as u32,
            age_s: 0,
            shelved_s: 0,
        };
        let mut is_spent = self.test_of_spent(now);
        let live = self.others.iter().filter(move |&(&start, it)| !is_spent(start, it));
        let others = live.map(move |(&start, clock)| Beacon {
            start,
            generation: clock.generation,
            reading_s: (clock.reading / SECOND) as u32,
            age_s: ((self.bound_of(clock, now) - clock.reading) / SECOND) as u32,
            shelved_s: (clock.shelved / SECOND) as u32,
        });
        [own].into_iter().chain(others)
    }

    fn heard_starts(&self, node: NodeId) -> impl Iterator<Item = (&StartId, &Clock)> {
        (self.others.range(StartId { node, nonce: [0; 6] }..))
            .take_while(move |(start, _)| start.node == node)
            .filter(|(_, clock)| clock.is_news())
    }

    /// The node's latest known start, and how old the news of that is.
    pub fn last_heard(&self, node: NodeId, now: Millis) -> Option<(StartId, Millis)> {
        if node == self.me.node {
            return Some((self.me, 0));
        }
        self.heard_starts(node)
            .map(|(&start, it)| (Reverse(it.generation), self.age_of(it, now), start))
            .min()
            .map(|(_, age, start)| (start, age))
    }

    /// When the node gave its latest news, by its wall clock, if that start's clock has lain on this
    /// node's disk. No lease rests on it.
    pub fn date_of_shelved(&self, node: NodeId, now: Millis) -> Option<Millis> {
        let (start, _) = self.last_heard(node, now)?;
        let clock = self.others.get(&start).filter(|_| self.stop.on_disk.contains_key(&start))?;
        Some((Millis::from(clock.generation) + 1) * MINUTE + clock.reading)
    }

    /// The least time that each start of the node has lasted, of those heard of within `lately`.
    pub fn uptimes(
        &self,
        node: NodeId,
        lately: Millis,
        now: Millis,
    ) -> impl Iterator<Item = Millis> {
        self.heard_starts(node)
            .filter(move |(_, clock)| self.bound_of(clock, now) - clock.reading <= lately)
            .map(|(_, clock)| clock.reading)
            .chain((node == self.me.node).then_some(now))
    }

    /// At least this long has passed since another start was last heard of.
    pub fn unheard_for(&self, start: StartId, now: Millis) -> Millis {
        self.others.get(&start).map_or(0, |clock| self.bound_of(clock, now) - clock.reading)
    }

    /// How long the node has been unheard of. One never heard of counts from this start.
    pub fn silence(&self, node: NodeId, now: Millis) -> Millis {
        self.last_heard(node, now).map_or(now, |(_, age)| age)
    }

    /// The same, but one never heard of counts from this node's earliest known start, so that nightly
    /// restarts do not keep it waited for. It may be a node that has only just been added.
    pub fn silence_over_restarts(&self, node: NodeId, now: Millis) -> Millis {
        self.last_heard(node, now).map_or(self.lived_before + now, |(_, age)| age)
    }

    /// A lease of at least `length` from now.
    pub fn lease(&self, length: Millis, now: Millis) -> Lease {
        let end_s = now.saturating_add(length).div_ceil(SECOND).try_into().unwrap_or(u32::MAX);
        Lease { clock: self.me, end_s }
    }

    /// The most time that can be left before every known lease of the task is over by the margin.
    pub fn until_claimable(&self, cell: &TaskCell, now: Millis) -> Millis {
        let left = |lease: &Lease| {
            (end_of(*lease) + CLAIM_MARGIN).saturating_sub(self.lease_bound(lease.clock, now))
        };
        cell.leases.iter().map(left).max().unwrap_or(0)
    }

    /// How long every known lease of the task has been over by the margin, at least.
    pub fn overdue(&self, cell: &TaskCell, now: Millis) -> Option<Millis> {
        cell.leases.iter().try_fold(Millis::MAX, |least, lease| {
            let over =
                self.lease_bound(lease.clock, now).checked_sub(end_of(*lease) + CLAIM_MARGIN)?;
            Some(least.min(over))
        })
    }

    /// The time left on a token that this node holds, if this start can tell.
    pub fn time_left(&self, cell: &TaskCell, now: Millis) -> Option<Millis> {
        let own = [cell.lease(), cell.token?.holder_end].into_iter().flatten();
        own.filter(|end| end.clock == self.me).map(|end| end_of(end).saturating_sub(now)).min()
    }

    /// The fact that mints a token for `holder`.
    pub fn mint(&self, holder: NodeId, lease: Lease, now: Millis) -> TaskCell {
        let holder_end = self.translate(end_of(lease).saturating_sub(now), holder, now);
        let token = Token { epoch: 0, issuer: self.me, hop: 0, holder, holder_end };
        TaskCell { token: Some(token), leases: [lease].into(), ..TaskCell::default() }
    }

    /// The fact that claims the token for this node, if its leases allow.
    pub fn claim(&self, cell: &TaskCell, lease: Lease, now: Millis) -> Option<TaskCell> {
        let epoch = cell.token?.epoch.checked_add(1)?;
        let token =
            Token { epoch, issuer: self.me, hop: 0, holder: self.me.node, holder_end: None };
        (self.until_claimable(cell, now) == 0).then(|| TaskCell {
            token: Some(token),
            leases: [lease].into(),
            ..TaskCell::default()
        })
    }

    /// The fact that hands the token to another node, if this node holds it.
    pub fn hand_off(&self, cell: &TaskCell, to: NodeId, now: Millis) -> Option<TaskCell> {
        let token = cell.token.filter(|token| token.holder == self.me.node)?;
        let holder_end = self.time_left(cell, now).and_then(|left| self.translate(left, to, now));
        let token = Token { hop: token.hop.checked_add(1)?, holder: to, holder_end, ..token };
        Some(TaskCell { token: Some(token), ..TaskCell::default() })
    }

    /// A reading of `node`'s clock that comes no later than `left` from now on this one.
    fn translate(&self, left: Millis, node: NodeId, now: Millis) -> Option<Lease> {
        let (clock, _) = self.last_heard(node, now).filter(|_| node != self.me.node && left > 0)?;
        let end_s = ((self.bound(clock, now) + self.at_least(left)) / SECOND).try_into().ok()?;
        Some(Lease { clock, end_s })
    }
}

fn end_of(lease: Lease) -> Millis {
    Millis::from(lease.end_s) * if Bug::ClaimEarly.is_planted() { SECOND / 2 } else { SECOND }
}
