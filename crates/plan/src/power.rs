//! When nodes are awake, and how much slot time they may spend.
//!
//! All of it is read against mission time, which a wall clock gives. So no promise rests on it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::fleet::NodeSpec;
use crate::ids::NodeId;
use crate::time::{Millis, SOL};

/// What a node states of each of its sols.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rhythm {
    /// Its *wakes*, in order and apart. The last may end in the next sol. With none, it never sleeps.
    wakes: Vec<Range<Millis>>,
    /// The slot time that it may spend.
    pub budget: Option<Millis>,
}

static TIRELESS: Rhythm = Rhythm { wakes: Vec::new(), budget: None };

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Power {
    rhythms: BTreeMap<NodeId, Rhythm>,
    /// The most work at speed 1 that every one of those nodes can do in one go.
    least_reach: Option<Millis>,
}

impl Power {
    pub fn state(&mut self, node: NodeId, spec: &NodeSpec, rhythm: Rhythm) {
        let Some(longest) = rhythm.longest_run(1) else { return };
        let reach = (longest as f64 * spec.speed) as Millis;
        self.least_reach = Some(self.least_reach.map_or(reach, |least| least.min(reach)));
        self.rhythms.insert(node, rhythm);
    }

    pub fn of(&self, node: NodeId) -> &Rhythm {
        self.rhythms.get(&node).unwrap_or(&TIRELESS)
    }

    /// Whether any node can do so much work at speed 1 in one go.
    pub fn is_ample_for(&self, work: Millis) -> bool {
        self.least_reach.is_none_or(|least| work <= least)
    }
}

impl Rhythm {
    /// Takes the times of the sol at which it wakes and falls asleep. `None` if two wakes touch, or one
    /// has no length.
    pub fn new(times: &[(Millis, Millis)], budget: Option<Millis>) -> Option<Self> {
        let wake = |&(from, to): &(Millis, Millis)| from..if to < from { to + SOL } else { to };
        let mut wakes = Vec::from_iter(times.iter().map(wake));
        wakes.sort_by_key(|wake| wake.start);
        let rhythm = Self { wakes, budget };
        let is_sound = rhythm.wakes.iter().cloned().chain(rhythm.sleeps()).all(|it| !it.is_empty());
        is_sound.then_some(rhythm)
    }

    fn sleeps(&self) -> impl Iterator<Item = Range<Millis>> {
        let tomorrow = self.wakes.first().map(|first| first.start + SOL);
        let next_starts = self.wakes.iter().skip(1).map(|wake| wake.start).chain(tomorrow);
        self.wakes.iter().zip(next_starts).map(|(wake, next)| wake.end..next)
    }

    /// `None` if it never sleeps.
    pub fn longest_wake(&self) -> Option<Millis> {
        self.wakes.iter().map(|wake| wake.end - wake.start).max()
    }

    pub fn longest_sleep(&self) -> Millis {
        self.sleeps().map(|sleep| sleep.end - sleep.start).max().unwrap_or(0)
    }

    /// How long a run on so many cores can go on without a break. `None` if for ever.
    pub fn longest_run(&self, cores: u32) -> Option<Millis> {
        let paid = self.budget.map(|budget| budget / u64::from(cores.max(1)));
        self.longest_wake().into_iter().chain(paid).min()
    }

    /// The wake that goes on at this mission time, or else the next. `None` if it never sleeps.
    pub fn wake_at(&self, time: Millis) -> Option<Range<Millis>> {
        // Counted from the sol before, whose last wake may still go on.
        let (midnight, moment) = (time - time % SOL, time % SOL + SOL);
        let in_sol = |k| self.wakes.iter().map(move |it| it.start + k * SOL..it.end + k * SOL);
        let wake = (0..3).flat_map(in_sol).find(|wake| moment < wake.end)?;
        let date = |moment| midnight.saturating_add(moment).saturating_sub(SOL);
        Some(date(wake.start)..date(wake.end))
    }

    /// How long after this mission time it wakes, which is 0 if it is awake.
    pub fn asleep_for(&self, time: Millis) -> Millis {
        self.wake_at(time).map_or(0, |wake| wake.start.saturating_sub(time))
    }

    /// For how much of a span of mission time it is awake.
    pub fn awake_in(&self, span: Range<Millis>) -> Millis {
        self.awake_until(span.end).saturating_sub(self.awake_until(span.start))
    }

    /// For how much of the `length` before a mission time it slept.
    pub fn slept_before(&self, time: Millis, length: Millis) -> Millis {
        let length = length.min(time);
        length - self.awake_in(time - length..time)
    }

    fn awake_until(&self, time: Millis) -> Millis {
        if self.wakes.is_empty() {
            return time;
        }
        let (sols, rest) = (time / SOL, time % SOL);
        let of = |&Range { start, end }: &Range<Millis>| {
            sols * (end - start)
                + (rest.clamp(start, end) - start)
                + end.saturating_sub(SOL).min(rest)
        };
        self.wakes.iter().map(of).sum()
    }

    /// The most slot time that it can give in a span, if it begins that with a whole budget.
    fn slot_time(&self, slots: u32, span: Range<Millis>) -> Millis {
        self.slot_time_with(None, slots, span)
    }

    /// The same, if no more than this is left of the first sol's budget.
    pub fn slot_time_with(&self, left: Option<Millis>, slots: u32, span: Range<Millis>) -> Millis {
        let left = left.unwrap_or(Millis::MAX);
        let budget = self.budget.unwrap_or(Millis::MAX);
        let within = |part| self.awake_in(part).saturating_mul(slots.into()).min(budget);
        let (first, last) = (span.start / SOL + 1, span.end / SOL);
        if last < first {
            return within(span).min(left);
        }
        let ends = within(span.start..first * SOL).min(left) + within(last * SOL..span.end);
        (last - first).saturating_mul(within(0..SOL)).saturating_add(ends)
    }

    /// The share of its slots' time that it can give in a span, which counts from `now`.
    pub fn share_of(&self, slots: u32, now: Millis, span: Range<f64>) -> f64 {
        let [from, to] = [span.start, span.end].map(|it| now.saturating_add(it as Millis));
        if *self == TIRELESS || slots == 0 || to <= from {
            return 1.0;
        }
        let given = self.slot_time(slots, now..to) - self.slot_time(slots, now..from);
        given as f64 / (f64::from(slots) * (to - from) as f64)
    }

    /// How long from `now` it takes to keep its slots busy for `busy`. That is never less than `busy`.
    pub fn time_for(&self, slots: u32, now: Millis, busy: Millis) -> Millis {
        if *self == TIRELESS {
            return busy;
        }
        let (slots, now) = (slots.max(1), now % SOL);
        let wanted = busy.saturating_mul(slots.into());
        let sols = (wanted / self.slot_time(slots, 0..SOL).max(1)).saturating_add(2);
        let (mut least, mut most) = (busy, sols.saturating_mul(SOL));
        while least < most {
            let middle = least.midpoint(most);
            if self.slot_time(slots, now..now.saturating_add(middle)) < wanted {
                least = middle + 1;
            } else {
                most = middle;
            }
        }
        least
    }
}

/// What a node has used of a sol's budget, over all its starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spending {
    pub sol: u64,
    pub used: Millis,
    /// How long the node has been up on this budget, which ends it if the wall clock does not.
    pub up: Millis,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::{HOUR, SECOND};

    fn twice_a_sol(budget: Option<Millis>) -> Rhythm {
        Rhythm::new(&[(SOL - HOUR, 2 * HOUR), (10 * HOUR, 12 * HOUR)], budget).unwrap()
    }

    #[test]
    fn the_time_awake_is_that_of_the_wakes_second_by_second() {
        let (rhythm, mut awake) = (twice_a_sol(None), 0);
        for time in (0..3 * SOL).step_by(SECOND as usize) {
            assert_eq!(rhythm.awake_in(0..time), awake);
            awake += if rhythm.asleep_for(time) == 0 { SECOND } else { 0 };
        }
        assert_eq!(awake, 15 * HOUR);
        assert_eq!(rhythm.wake_at(SOL + HOUR), Some(SOL - HOUR..SOL + 2 * HOUR));
    }

    #[test]
    fn work_waits_for_the_next_wake_and_the_next_budget() {
        assert_eq!(twice_a_sol(None).time_for(2, HOUR, HOUR), HOUR);
        assert_eq!(twice_a_sol(None).time_for(2, HOUR, 2 * HOUR), 10 * HOUR);
        assert_eq!(twice_a_sol(Some(2 * HOUR)).time_for(2, HOUR, 2 * HOUR), SOL);
        assert_eq!(twice_a_sol(Some(1)).time_for(9, Millis::MAX, Millis::MAX), Millis::MAX);
    }

    #[test]
    fn wakes_that_touch_or_are_empty_are_refused() {
        for times in [&[(5, 5)][..], &[(1, 5), (5, 9)], &[(1, 5), (2, 3)], &[(9, 2), (1, 5)]] {
            assert_eq!(Rhythm::new(times, None), None);
        }
    }
}
