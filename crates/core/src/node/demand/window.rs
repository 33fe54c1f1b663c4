//! Which names a node asks for, when it lacks more than it may publish.
//!
//! It cannot tell who has a name, so none may keep a place that others wait for. Names come in
//! *groups*, such as the inputs of one plan, which share the places evenly. So a small group is asked
//! for whole, beside any large one. Up to half of the places give each new name a short *trial*, which
//! a neighbour can answer. The others move on once a *turn*, which leaves time for distant holders.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use crate::ids::NameKey;
use crate::planted::Bug;
use crate::time::Millis;

#[derive(Clone, Copy, Debug)]
pub struct Moment {
    pub now: Millis,
    /// When a trial that begins now ends.
    pub trial_ends: Millis,
    /// By mission time, so that a restart does not begin the round again.
    pub turn: u64,
}

/// Where there are more groups than places, those of the least rank `R` go first.
#[derive(Debug)]
pub struct Window<R> {
    groups: BTreeMap<R, Group>,
    /// When each trial ends.
    trials: BTreeMap<(R, NameKey), Millis>,
    turn: u64,
    is_full: bool,
}

#[derive(Debug, Default)]
struct Group {
    names: BTreeSet<NameKey>,
    /// Those that have not been through a trial.
    untried: BTreeSet<NameKey>,
    /// The name after which this turn began, and the last that had a place.
    cursor: Option<[NameKey; 2]>,
}

impl Group {
    fn in_turn(&self) -> impl Iterator<Item = &NameKey> {
        let after = self.cursor.map(|[after, _]| after);
        let later = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let earlier = self.names.iter().take_while(move |&&name| Some(name) <= after);
        self.names.range(later).chain(earlier)
    }
}

impl<R> Default for Window<R> {
    fn default() -> Self {
        Self { groups: BTreeMap::new(), trials: BTreeMap::new(), turn: 0, is_full: false }
    }
}

impl<R: Copy + Ord> Window<R> {
    pub fn insert(&mut self, rank: R, name: NameKey) {
        let group = self.groups.entry(rank).or_default();
        if group.names.insert(name) {
            group.untried.insert(name);
        }
    }

    /// Whether names wait for a trial, so that it should pick again when these end.
    pub fn is_behind(&self) -> bool {
        let untried = self.groups.values().map(|group| group.untried.len());
        self.is_full && untried.sum::<usize>() > self.trials.len()
    }

    /// As [`Self::pick`], for a caller that has all the names at hand.
    pub fn pick_among(
        &mut self,
        names: &BTreeMap<NameKey, R>,
        most: usize,
        moment: Moment,
    ) -> BTreeSet<NameKey> {
        for (&name, &rank) in names {
            self.insert(rank, name);
        }
        self.pick(most, moment, |rank, name| names.get(&name) == Some(&rank))
    }

    /// Up to `most` names that are wanted. A name is looked at only when it could have a place, and is
    /// forgotten if it is not wanted then.
    pub fn pick(
        &mut self,
        most: usize,
        moment: Moment,
        mut is_wanted: impl FnMut(R, NameKey) -> bool,
    ) -> BTreeSet<NameKey> {
        self.move_on(most, moment);
        let mut hand = Hand { picked: BTreeSet::new(), shown: Vec::new(), unwanted: Vec::new() };
        let untried = self.groups.iter().map(|(&rank, group)| (rank, group.untried.iter()));
        hand.deal(untried.collect(), most.div_ceil(2), &mut is_wanted);
        let on_trial = hand.shown.len();

        let mut all = Vec::from_iter(self.groups.iter().map(|(&rank, it)| (rank, it.in_turn())));
        if let Some(rest @ [_, ..]) = all.get_mut(most / 4..) {
            rest.rotate_left((moment.turn as usize).wrapping_mul(most.div_ceil(4)) % rest.len());
        }
        hand.deal(all, most, &mut is_wanted);

        let before = std::mem::take(&mut self.trials);
        for (place, key @ (rank, name)) in hand.shown.into_iter().enumerate() {
            let Some(group) = self.groups.get_mut(&rank) else { continue };
            if let Some([_, last]) = group.cursor.as_mut().filter(|_| place >= on_trial) {
                *last = name;
            }
            if group.untried.contains(&name) {
                self.trials.insert(key, before.get(&key).copied().unwrap_or(moment.trial_ends));
            }
        }
        for (rank, name) in hand.unwanted {
            let Some(group) = self.groups.get_mut(&rank) else { continue };
            group.names.remove(&name);
            group.untried.remove(&name);
        }
        self.groups.retain(|_, group| !group.names.is_empty());
        self.is_full = hand.picked.len() == most;
        hand.picked
    }

    /// Ends the trials and the turn whose time is over.
    fn move_on(&mut self, most: usize, Moment { now, turn, .. }: Moment) {
        for ((rank, name), _) in self.trials.extract_if(.., |_, ends| *ends <= now) {
            self.groups.entry(rank).and_modify(|group| _ = group.untried.remove(&name));
        }
        let is_new_turn = std::mem::replace(&mut self.turn, turn) != turn;
        for Group { names, cursor, .. } in self.groups.values_mut() {
            *cursor = match *cursor {
                Some([after, last]) => Some([if is_new_turn { last } else { after }, last]),
                None => {
                    let first = (turn as usize).wrapping_mul(most.div_ceil(2)) % names.len();
                    names.iter().nth(first).map(|&name| [name; 2])
                }
            };
        }
    }
}

struct Hand<R> {
    picked: BTreeSet<NameKey>,
    /// A name that is in several groups takes one place, and is shown for each.
    shown: Vec<(R, NameKey)>,
    unwanted: Vec<(R, NameKey)>,
}

impl<R: Copy> Hand<R> {
    /// Takes a name from each group in turn, until it has `most`.
    fn deal<'n>(
        &mut self,
        mut groups: Vec<(R, impl Iterator<Item = &'n NameKey>)>,
        most: usize,
        is_wanted: &mut impl FnMut(R, NameKey) -> bool,
    ) {
        if Bug::AskByRankAlone.is_planted() {
            groups.truncate(1);
        }
        while !groups.is_empty() {
            groups.retain_mut(|(rank, names)| {
                self.picked.len() < most
                    && names.any(|&name| {
                        let wanted = is_wanted(*rank, name);
                        if wanted { &mut self.shown } else { &mut self.unwanted }
                            .push((*rank, name));
                        wanted && self.picked.insert(name)
                    })
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(count: u32) -> BTreeSet<NameKey> {
        (0..count).map(|k| NameKey::of(&format!("{count}/{k}"))).collect()
    }

    fn at(now: Millis, turn: u64) -> Moment {
        Moment { now, trial_ends: now + 1, turn }
    }

    #[test]
    fn every_name_has_a_trial_and_then_its_turns_and_is_looked_at_only_then() {
        for (count, groups) in [(100, 1), (1_000, 1), (1_000, 3), (1_000, 1_000)] {
            let (mut window, all) = (Window::default(), names(count));
            all.iter().zip(0..).for_each(|(&name, k)| window.insert(k % groups, name));
            let pick = |window: &mut Window<u32>, moment| {
                let mut looks = 0;
                let picked = window.pick(40, moment, |_, _| (looks += 1, true).1);
                assert!(picked.len() == 40 && looks <= 60, "{looks} looks among {count}");
                picked
            };
            assert_eq!(pick(&mut window, at(0, 0)), pick(&mut window, at(0, 0)));
            assert!(window.is_behind());
            let trials = u64::from(count) / 20;
            let tried = (0..trials).flat_map(|now| pick(&mut window, at(now, 0)));
            assert_eq!(BTreeSet::from_iter(tried), all);
            assert!(!window.is_behind());
            let turns = u64::from(count) / if groups > 40 { 10 } else { 39 } + 1;
            let in_turn = (1..=turns).flat_map(|turn| pick(&mut window, at(trials, turn)));
            assert_eq!(BTreeSet::from_iter(in_turn), all);
        }
    }

    #[test]
    fn a_small_group_is_always_asked_for_whole() {
        let (mut window, few) = (Window::default(), names(10));
        for &name in names(5_000).iter().chain(&few) {
            window.insert(u8::from(few.contains(&name)), name);
        }
        for now in 0..50 {
            assert!(window.pick(40, at(now, now / 5), |_, _| true).is_superset(&few));
        }
        assert_eq!(window.pick(40, at(50, 10), |rank, _| rank == 1), few);
        assert_eq!(window.groups.len(), 1);
    }
}
