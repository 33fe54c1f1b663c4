//! Which nodes are overdue by their usual pattern, as opposed to out of reach of a cut-off observer.
//!
//! The age of the news of a node says little: in a cut, all news grows old. So a node counts as
//! *missed* only for the time in which most of its *circle*, the nodes that it usually meets, have
//! been heard from without bringing news of it. It is *overdue* once it has been missed for clearly
//! longer than it ever was before, not counting its stated sleep or the time that its letters take.
//! That is a guess, so no promise may rest on it.

mod isolation;
mod lag;
mod timetable;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::isolation::Isolation;
use self::lag::Lag;
pub use self::timetable::Timetable;
use crate::fleet::{Fleet, Role};
use crate::ids::NodeId;
use crate::time::{MINUTE, Millis};

/// The fleet's `silence` sets the scale. By default, this gives a review every ten minutes.
const REVIEWS_A_SILENCE: u64 = 288;
/// Every node is allowed one part in this many of the `silence`: an hour by default.
const MARGIN_SHARE: u64 = 48;
/// News takes minutes for each hop even over steady links, so the margin is never less than this.
const LEAST_MARGIN: Millis = 30 * MINUTE;
/// An old absence fades from the pattern over this many times the `silence`.
const MEMORY_SILENCES: u64 = 4;
/// A smaller circle has no majority without its absent member, so the whole fleet stands in for it.
const LEAST_CIRCLE: usize = 3;

/// What a node has heard of the fleet. Each slice is indexed by [`NodeId`].
pub struct News<'a> {
    pub fleet: &'a Fleet,
    pub mission_time: Millis,
    /// The age of the latest news of each node, or `None` for one that is retired.
    pub ages: &'a [Option<Millis>],
    /// The nodes that a node says it meets.
    pub neighbours: &'a dyn Fn(NodeId) -> Vec<NodeId>,
    /// So much of the age of some nodes is explained by the [`Timetable`].
    pub least_ages: &'a BTreeMap<NodeId, Millis>,
    /// The reading of a node's clock in the latest news of it, if a letter has carried that.
    pub mailed_reading_s: &'a dyn Fn(NodeId) -> Option<u32>,
}

/// What is usual, which outlasts a restart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Patterns {
    /// How long this node has watched the fleet, over all its starts.
    watched: Millis,
    /// For each node, the longest that it was missed for before it came back.
    longest: Vec<Millis>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Absence {
    missed_for: Millis,
    /// The part of that which neither its sleep nor the post explains.
    unexcused: Millis,
    allowed: Millis,
    lag: Lag,
}

/// One node's opinion of who is absent, as of its last review.
#[derive(Debug, Default)]
pub struct Absences {
    patterns: Patterns,
    nodes: Vec<Absence>,
    cut_off_for: Millis,
    isolation: Isolation,
    /// On the local clock.
    reviewed: Option<Millis>,
}

impl Absences {
    pub fn resume(patterns: Patterns) -> Self {
        Self { patterns, ..Self::default() }
    }

    pub fn patterns(&self) -> &Patterns {
        &self.patterns
    }

    /// Whether the node has been missed for longer than its pattern allows, or is retired.
    pub fn is_overdue(&self, node: NodeId) -> bool {
        self.nodes.get(node.index()).is_some_and(|it| it.unexcused > it.allowed)
    }

    /// How long the node's circle is known to have been without news of it. This stands still while
    /// it is the observer that is cut off. For a retired node it is [`Millis::MAX`].
    pub fn missed_for(&self, node: NodeId) -> Millis {
        self.nodes.get(node.index()).map_or(0, |it| it.missed_for)
    }

    /// How old news of the node may be before it could be overdue.
    pub fn usual_age(&self, node: NodeId) -> Millis {
        self.nodes.get(node.index()).map_or(0, |it| it.allowed.saturating_add(it.lag.usual))
    }

    /// How old news of the node usually is when it comes by letter.
    pub fn lag(&self, node: NodeId) -> Millis {
        self.nodes.get(node.index()).map_or(0, |it| it.lag.usual)
    }

    /// How long the observer has been without news from most of its own circle.
    pub fn cut_off_for(&self) -> Millis {
        self.cut_off_for
    }

    /// The part of a wait for news, until now, that is not explained by the observer hearing of nobody.
    pub fn unexplained(&self, wait: Millis) -> Millis {
        self.isolation.unexplained(wait)
    }

    pub fn is_review_due(&self, fleet: &Fleet, now: Millis) -> bool {
        self.reviewed.is_none_or(|last| now - last >= fleet.silence / REVIEWS_A_SILENCE)
    }

    pub fn review(&mut self, me: NodeId, now: Millis, news: &News<'_>) {
        let fleet = news.fleet;
        let others = fleet.ids().filter(|&node| node != me);
        let latest = others.filter_map(|node| news.age(node)).min().unwrap_or(0);
        self.isolation.review(fleet, now - self.reviewed.unwrap_or(now), latest);
        self.age_patterns(fleet, now);
        self.nodes.resize(fleet.nodes.len(), Absence::default());
        // Or else each loss would make the next harder to tell from a cut.
        let counts: Vec<_> = fleet.ids().map(|node| !self.is_overdue(node)).collect();
        let counts = |node: NodeId| counts.get(node.index()) == Some(&true);
        let whole_fleet = news.heard_within(fleet.ids().filter(|&node| counts(node)));
        let circle_age =
            |node| news.circle(node, counts).map_or(whole_fleet, |it| news.heard_within(it));
        for (node, age) in fleet.ids().zip(news.ages) {
            let explained = circle_age(node).max(news.least_ages.get(&node).copied().unwrap_or(0));
            let missed_for = age.map_or(Millis::MAX, |age| age.saturating_sub(explained));
            let until = news.mission_time.saturating_sub(explained);
            // No sleep is as long as the `silence`, which therefore rests on no wall clock.
            let slept = fleet.power.of(node).slept_before(until, missed_for);
            let absence = &mut self.nodes[node.index()];
            absence.lag.review((news.mailed_reading_s)(node), age.unwrap_or(0));
            let excused = slept.max(absence.lag.usual.saturating_sub(explained));
            let unexcused = missed_for - if missed_for > fleet.silence { 0 } else { excused };
            let before = std::mem::replace(absence, Absence { missed_for, unexcused, ..*absence });
            if missed_for < before.missed_for / 2 {
                let longest = &mut self.patterns.longest[node.index()];
                *longest = before.unexcused.min(fleet.silence).max(*longest);
            }
        }
        self.cut_off_for = circle_age(me);
        self.set_allowances(news);
    }

    fn age_patterns(&mut self, fleet: &Fleet, now: Millis) {
        let passed = now - self.reviewed.replace(now).unwrap_or(now);
        let memory = MEMORY_SILENCES as f64 * fleet.silence as f64;
        let kept = memory / (memory + passed as f64);
        let Patterns { watched, longest } = &mut self.patterns;
        *watched = watched.saturating_add(passed);
        longest.resize(fleet.nodes.len(), 0);
        for longest in longest.iter_mut() {
            *longest = (*longest as f64 * kept) as Millis;
        }
    }

    fn set_allowances(&mut self, News { fleet, ages, .. }: &News<'_>) {
        let Patterns { watched, longest } = &self.patterns;
        // The terrain that has cut one rover off can cut off any other.
        let rovers = fleet.ids().filter(|&node| fleet.role(node) == Role::Rover);
        let of_any_rover = rovers.map(|node| longest[node.index()]).max().unwrap_or(0);
        let margin = (fleet.silence / MARGIN_SHARE).max(LEAST_MARGIN);
        for ((node, absence), age) in fleet.ids().zip(&mut self.nodes).zip(*ages) {
            // Until a node has been watched for as long as its role may well be away, assume that
            // it is: by default three hours for a lander, and thirty for the others.
            let (usual, assumed) = match fleet.role(node) {
                Role::Rover => (of_any_rover, fleet.silence / 8 * 5),
                Role::Lander if !fleet.is_relay(node) => {
                    (longest[node.index()], fleet.silence / 16)
                }
                Role::Lander | Role::Archive => (longest[node.index()], fleet.silence / 8 * 5),
            };
            let assumed = assumed.saturating_sub(watched.saturating_sub(age.unwrap_or(0)));
            absence.allowed = (usual + usual / 2 + margin).max(assumed).min(fleet.silence);
        }
    }
}

impl News<'_> {
    fn age(&self, node: NodeId) -> Option<Millis> {
        self.ages.get(node.index()).copied().flatten()
    }

    /// The node and those of its neighbours that count, if they can have a majority without it.
    fn circle(&self, node: NodeId, counts: impl Fn(NodeId) -> bool) -> Option<Vec<NodeId>> {
        let mut circle = (self.neighbours)(node);
        circle.retain(|&other| other != node && counts(other) && self.age(other).is_some());
        circle.push(node);
        (circle.len() >= LEAST_CIRCLE).then_some(circle)
    }

    /// The least age within which there is news from most of these nodes, or from most of the
    /// landers and archives among them. The second holds while the rovers are all away.
    fn heard_within(&self, nodes: impl IntoIterator<Item = NodeId>) -> Millis {
        let aged = nodes.into_iter().filter_map(|node| Some((self.age(node)?, node)));
        let mut all: Vec<_> = aged.collect();
        all.sort_unstable();
        let of_most = |nodes: &[(Millis, NodeId)]| nodes.get(nodes.len() / 2).map(|&(age, _)| age);
        let of_all = of_most(&all).unwrap_or(0);
        all.retain(|&(_, node)| self.fleet.role(node) != Role::Rover);
        of_most(&all).filter(|_| all.len() >= LEAST_CIRCLE).map_or(of_all, |age| age.min(of_all))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::NodeSpec;
    use crate::power::Rhythm;
    use crate::time::{HOUR, SECOND, SOL};

    const ROVERS: [u16; 6] = [0, 1, 2, 3, 4, 5];
    const LANDERS: [u16; 3] = [6, 7, 8];

    /// Six rovers and three landers that all meet, as one of them sees it.
    struct Watcher {
        fleet: Fleet,
        me: NodeId,
        now: Millis,
        ages: Vec<Option<Millis>>,
        /// News of this node comes by letter, and is this old by then.
        far: Option<(u16, Millis)>,
        absences: Absences,
    }

    impl Watcher {
        fn new(me: u16) -> Self {
            let node = |role| NodeSpec {
                name: String::new(),
                role,
                storage_bytes: 0,
                slots: 1,
                speed: 1.0,
                memory_bytes: None,
                radio_bps: None,
                produces_bytes: 0,
                devices: Vec::new(),
            };
            let roles = [[Role::Rover; 3], [Role::Rover; 3], [Role::Lander; 3]];
            let fleet = Fleet {
                name: String::new(),
                max_drift_ppm: 0,
                silence: 48 * HOUR,
                nodes: roles.into_iter().flatten().map(node).collect(),
                founders: 9,
                escrow: Default::default(),
                relays: Default::default(),
                power: Default::default(),
                scrub: 0,
                third_copies: true,
                kinds: [].into(),
            };
            let (ages, absences) = (vec![Some(0); 9], Absences::default());
            Self { fleet, me: NodeId(me), now: 0, ages, far: None, absences }
        }

        /// Lets hours pass with news of all but the `unheard`, and gives those that are overdue then.
        fn pass(&mut self, hours: u64, unheard: &[u16]) -> Vec<u16> {
            for _ in 0..6 * hours {
                self.now += 10 * MINUTE;
                for (node, age) in (0..).zip(&mut self.ages) {
                    let fresh = self.far.filter(|it| it.0 == node).map_or(0, |it| it.1);
                    let most = if unheard.contains(&node) { Millis::MAX } else { fresh };
                    *age = age.map(|age| most.min(age + 10 * MINUTE));
                }
                let neighbours = |_| self.fleet.ids().collect();
                let mailed_reading_s = |node: NodeId| {
                    self.far.filter(|it| it.0 == node.0)?;
                    Some(((self.now - self.ages[node.index()]?) / SECOND) as u32)
                };
                let news = News {
                    fleet: &self.fleet,
                    mission_time: self.now,
                    ages: &self.ages,
                    neighbours: &neighbours,
                    least_ages: &BTreeMap::new(),
                    mailed_reading_s: &mailed_reading_s,
                };
                self.absences.review(self.me, self.now, &news);
            }
            (0..9).filter(|&node| self.absences.is_overdue(NodeId(node))).collect()
        }
    }

    #[test]
    fn a_lander_that_was_always_there_is_overdue_within_two_hours() {
        let mut watcher = Watcher::new(0);
        watcher.pass(6, &[]);
        assert_eq!(watcher.pass(1, &[6]), []);
        assert_eq!(watcher.pass(1, &[6]), [6]);
        assert_eq!(watcher.pass(1, &[]), []);
    }

    #[test]
    fn a_far_lander_is_overdue_only_once_its_letters_stop() {
        let mut watcher = Watcher::new(0);
        watcher.far = Some((6, 3 * HOUR));
        assert_eq!(watcher.pass(40, &[]), []);
        assert_eq!(watcher.pass(2, &[6]), [6]);
    }

    #[test]
    fn one_late_letter_does_not_bring_a_lost_lander_back() {
        let mut watcher = Watcher::new(0);
        watcher.pass(6, &[]);
        watcher.pass(20, &[6]);
        (watcher.far, watcher.ages[6]) = (Some((6, 0)), Some(19 * HOUR));
        assert_eq!(watcher.pass(1, &[6]), [6]);
    }

    #[test]
    fn a_team_that_is_cut_off_misses_nobody() {
        let mut watcher = Watcher::new(0);
        watcher.pass(40, &[]);
        assert_eq!(watcher.pass(100, &[4, 5, 6, 7, 8]), []);
        assert_eq!(watcher.absences.missed_for(NodeId(6)), 0);
        assert_eq!(watcher.absences.cut_off_for(), 100 * HOUR);
    }

    #[test]
    fn two_landers_miss_the_third_while_all_rovers_are_away() {
        let mut watcher = Watcher::new(LANDERS[0]);
        watcher.pass(6, &[]);
        assert_eq!(watcher.pass(2, &[&ROVERS[..], &[8]].concat()), [8]);
    }

    #[test]
    fn a_cut_as_long_as_any_rover_has_had_is_usual_also_after_a_restart() {
        let mut watcher = Watcher::new(6);
        assert_eq!(watcher.pass(29, &[0]), []);
        watcher.pass(10, &[]);
        watcher.absences = Absences::resume(watcher.absences.patterns().clone());
        assert_eq!(watcher.pass(30, &[1]), []);
        assert_eq!(watcher.pass(10, &[1]), [1]);
    }

    #[test]
    fn a_rover_of_a_fleet_that_has_no_cuts_is_soon_overdue() {
        let mut watcher = Watcher::new(6);
        watcher.pass(31, &[]);
        assert_eq!(watcher.pass(2, &[3]), [3]);
    }

    #[test]
    fn a_rover_that_sleeps_as_stated_is_overdue_only_once_it_fails_to_wake() {
        let mut watcher = Watcher::new(6);
        let times = [(41 * HOUR % SOL, 31 * HOUR % SOL)];
        let Fleet { power, nodes, .. } = &mut watcher.fleet;
        power.state(NodeId(3), &nodes[3], Rhythm::new(&times, None).unwrap());
        watcher.pass(31, &[]);
        assert_eq!(watcher.pass(10, &[3]), []);
        assert_eq!(watcher.pass(2, &[3]), [3]);
    }

    #[test]
    fn one_long_outage_fades_from_the_pattern() {
        let mut watcher = Watcher::new(7);
        watcher.pass(14, &[6]);
        watcher.pass(1, &[]);
        assert_eq!(watcher.pass(14, &[6]), []);
        watcher.pass(24 * 30, &[]);
        assert_eq!(watcher.pass(2, &[6]), [6]);
    }

    #[test]
    fn losses_in_turn_are_noticed_down_to_the_last_two_nodes() {
        let mut watcher = Watcher::new(8);
        watcher.pass(31, &[]);
        let mut lost = Vec::new();
        for node in 0..7 {
            lost.push(node);
            assert_eq!(watcher.pass(2, &lost), lost);
        }
        assert_eq!(watcher.pass(9, &[&lost[..], &[7]].concat()), lost);
    }

    #[test]
    fn a_retired_node_is_overdue_at_once() {
        let mut watcher = Watcher::new(6);
        watcher.ages[2] = None;
        assert_eq!(watcher.pass(1, &[]), [2]);
    }
}
