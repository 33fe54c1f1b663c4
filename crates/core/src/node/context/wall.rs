//! Mission time, which a node takes from its own wall clock unless its neighbours outvote that.

use std::collections::BTreeMap;

use super::Context;
use crate::figures::Figure;
use crate::fleet::Role;
use crate::ids::NodeId;
use crate::io::Refusal;
use crate::pack::Stamp;
use crate::time::{HOUR, MINUTE, Millis, SOL};

/// Wall clocks that differ by less than this are left alone. Links have delays, too.
const TOLERATED_SKEW: i64 = 5 * MINUTE as i64;
/// An archive on Earth is outvoted by its link's delay alone, and must not pass that on.
const LONGEST_DELAY: Millis = HOUR;
/// A node renews its profile more often than this, so a start that reads no later was down only briefly.
const SHORT_STOP: Millis = 4 * HOUR;
/// A start that meets nobody waits this long before it trusts its disk and its clock.
pub const ALONE: Millis = 30 * MINUTE;
/// A start has met the neighbours that are in reach by then.
const LINKING: Millis = 5 * MINUTE;

/// What most of some clocks say, as a correction of this node's.
#[derive(Clone, Copy, Debug, Default)]
struct Majority {
    correction: i64,
    /// The same, but siding with the slower clocks if the vote is tied.
    least_correction: i64,
    votes: u32,
}

#[derive(Debug)]
pub struct WallClock {
    /// Mission time at this start, by the wall clock.
    wall: Millis,
    /// Among this node and its neighbours.
    own: Majority,
    /// Those that have outvoted neighbours. Each rests on uncorrected clocks, so none can uphold itself.
    told: BTreeMap<NodeId, Majority>,
    /// The one of all those with the most votes.
    followed: Majority,
    /// The last time that an earlier start wrote down, and had no reason to doubt.
    on_disk: Option<Millis>,
    /// The last start had this clock too, and ended while only its disk spoke against that.
    has_waited: bool,
    /// How far each neighbour's wall clock is ahead of this one.
    skews: BTreeMap<NodeId, i64>,
}

impl WallClock {
    pub fn new(wall: Millis) -> Self {
        let (own, told, followed, on_disk, has_waited, skews) = Default::default();
        Self { wall, own, told, followed, on_disk, has_waited, skews }
    }

    /// Mission time by this node's own wall clock, which its neighbours may outvote.
    pub fn wall_time(&self, now: Millis) -> Millis {
        self.wall + now
    }

    pub fn mission_time(&self, now: Millis) -> Millis {
        self.wall_time(now).saturating_add_signed(self.followed.correction)
    }

    pub fn recall(&mut self, written: Millis) {
        self.on_disk = Some(written);
    }

    /// Mission time as far as the disk or the neighbours bear it out, for what cannot be undone.
    pub fn sure_time(&self, now: Millis) -> Millis {
        let by_disk = |stop| self.on_disk.map_or(Millis::MAX, |written| written + stop + now);
        let by_others = self.by_slower_clocks(now);
        let borne_out = match self.skews.is_empty() {
            true if now < LINKING => by_disk(MINUTE),
            true if now < ALONE && !self.has_waited => by_disk(SHORT_STOP),
            // A neighbour that is behind the disk has lost its time.
            _ if by_others < by_disk(0) => by_disk(SHORT_STOP),
            _ => by_others,
        };
        self.mission_time(now).min(borne_out)
    }

    /// Whether the disk or a neighbour contradicts mission time, and none of them bears it out. The
    /// node may well have been off for a `usual_stop`.
    fn is_in_doubt(&self, usual_stop: Millis) -> bool {
        let started = self.mission_time(0);
        let by_disk = self.on_disk.map(|written| {
            let latest = (written + SHORT_STOP).saturating_add(usual_stop);
            (written.saturating_sub(LONGEST_DELAY)..=latest).contains(&started)
        });
        let is_near = |skew: &i64| skew.abs_diff(self.followed.correction) <= LONGEST_DELAY;
        let agreement = self.skews.values().map(is_near).chain(by_disk).max();
        agreement == Some(false) && !self.is_seconded()
    }

    /// Whether the clock has lost its time, as after a flat battery, and nobody has corrected it.
    pub fn is_reset(&self) -> bool {
        self.mission_time(0) == 0 && self.on_disk.is_some()
    }

    /// The time for a new dataset. None is better than one that is known to be wrong.
    pub fn stamp(&self, now: Millis) -> Option<Stamp> {
        Stamp::at(self.mission_time(now)).filter(|_| !self.is_reset())
    }

    /// Whether a neighbour's clock bears mission time out.
    pub fn is_seconded(&self) -> bool {
        self.followed.votes >= 2
    }

    /// Mission time, but by the slower side if neighbours' clocks are tied.
    pub fn by_slower_clocks(&self, now: Millis) -> Millis {
        self.wall_time(now).saturating_add_signed(self.followed.least_correction)
    }

    /// Follows the majority of its neighbours if this node started with a wrong wall clock.
    pub fn compare_walls(&mut self, peer: NodeId, their_wall: Millis, now: Millis) {
        self.skews.insert(peer, self.skew_of(their_wall, now));
        self.told.remove(&peer);
        let mut skews: Vec<i64> = self.skews.values().copied().chain([0]).collect();
        skews.sort_unstable();
        let middle = [skews[(skews.len() - 1) / 2], skews[skews.len() / 2]];
        let median = middle.into_iter().min_by_key(|skew| skew.unsigned_abs()).unwrap_or(0);
        let votes = skews.iter().filter(|&&skew| beyond(skew.saturating_sub(median)) == 0).count();
        self.own = Majority {
            correction: beyond(median),
            least_correction: beyond(middle[0]),
            votes: votes as u32,
        };
        self.follow();
    }

    /// The time by this node's neighbours, with their votes if they have outvoted it, or else none.
    pub fn outvoted(&self, role: Role, now: Millis) -> (Millis, u32) {
        let least = if role == Role::Archive { LONGEST_DELAY } else { 0 };
        let Majority { correction, votes, .. } = self.own;
        (
            self.wall_time(now).saturating_add_signed(correction),
            if correction.unsigned_abs() > least { votes } else { 0 },
        )
    }

    /// Takes what a neighbour has of [`Self::outvoted`].
    pub fn hear_majority(&mut self, peer: NodeId, time: Millis, votes: u32, now: Millis) {
        let correction = beyond(self.skew_of(time, now));
        self.told.insert(peer, Majority { correction, least_correction: correction, votes });
        self.follow();
    }

    fn follow(&mut self) {
        let all = self.told.values().chain([&self.own]);
        self.followed = all.max_by_key(|it| it.votes).copied().unwrap_or_default();
    }

    fn skew_of(&self, time: Millis, now: Millis) -> i64 {
        time.wrapping_sub(self.wall_time(now)) as i64
    }
}

impl Context {
    /// When this node last wrote its profile: by its clock, and leaving out what it had to doubt.
    pub fn times_on_disk(&self) -> Option<[Millis; 2]> {
        let profile = &self.ledger.profile(self.me)?.value;
        let undoubted = profile.figures.get(Figure::UndoubtedMinutes);
        let undoubted = undoubted.and_then(|it| it.try_into().ok()).unwrap_or(profile.written_min);
        Some([profile.written_min, undoubted].map(|minutes| Millis::from(minutes) * MINUTE))
    }

    /// Call once the ledger is loaded, and before this start has published a profile.
    pub fn recall_time(&mut self) {
        if let Some([written, undoubted]) = self.times_on_disk() {
            self.wall.recall(undoubted);
            // Otherwise a node that is only ever up briefly would never trust its clock.
            self.wall.has_waited = undoubted + SHORT_STOP < written && written <= self.wall.wall;
        }
    }

    /// Whether this start has caught up, or has had the time to meet whoever is in reach.
    pub fn has_looked_around(&self) -> bool {
        self.caught_up() || self.now >= LINKING
    }

    /// An archive may get nothing but letters, which take no part in the vote.
    fn may_be_seconded(&self) -> bool {
        let is_in_field = |node| self.fleet.role(node) != Role::Archive && !self.is_retired(node);
        is_in_field(self.me) && self.fleet.ids().any(|node| node != self.me && is_in_field(node))
    }

    pub fn doubts_clock(&self) -> bool {
        let sleep = self.fleet.power.of(self.me).longest_sleep();
        self.wall.is_in_doubt(if self.may_be_seconded() { sleep } else { Millis::MAX })
    }

    /// For [`Figure::UndoubtedMinutes`], so that a wrong clock cannot bear itself out at the next start.
    pub fn undoubted_minutes(&self) -> Option<u64> {
        let written =
            self.wall.on_disk.filter(|_| self.may_be_seconded() && self.doubts_clock())?;
        Some((written + self.now) / MINUTE)
    }

    /// Mission time, or the least that it can be while the clock is in doubt.
    pub fn undoubted_time(&self) -> Millis {
        self.undoubted_minutes().map_or(self.mission_time(), |minutes| minutes * MINUTE)
    }

    /// The least that mission time can be, if a clock in doubt is no evidence.
    pub fn time_by_disk(&self) -> Millis {
        self.wall.on_disk.unwrap_or(0) + self.now
    }

    /// Refuses a request that would fix a doubtful time for good. `instead` tells what else to do.
    pub fn check_clock(&self, instead: &str) -> Result<(), Refusal> {
        if !self.doubts_clock() {
            return Ok(());
        }
        let sol = self.mission_time() / SOL;
        Err(Refusal::Invalid(format!(
            "this node's wall clock says sol {sol}, at a time that neither its disk nor a \
             neighbour bears out; wait until it meets other nodes, or {instead}"
        )))
    }
}

fn beyond(skew: i64) -> i64 {
    if skew.saturating_abs() > TOLERATED_SKEW { skew } else { 0 }
}

#[test]
fn a_clock_that_was_reset_dates_nothing_until_it_is_outvoted() {
    let mut clock = WallClock::new(0);
    clock.recall(HOUR);
    assert_eq!(clock.stamp(MINUTE), None);
    (1..=2).for_each(|peer| clock.compare_walls(NodeId(peer), 2 * HOUR, MINUTE));
    assert_eq!(clock.stamp(MINUTE).map(Stamp::time), Some(2 * HOUR));
}
