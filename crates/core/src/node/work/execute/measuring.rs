//! Comparing this node's finished runs with what was expected of them.
//!
//! A correction is sent to the whole fleet and makes every node look over its queue. So a node makes
//! one only when chance cannot explain what it saw. journal/decisions/learned-estimates.md has the figures.

use std::collections::BTreeMap;

use crate::ids::TaskId;
use crate::ledger::estimates::{Class, Correction, Factor};
use crate::node::work::WorkMut;
use crate::plan::Block;
use crate::time::Millis;

/// The runs of a class are judged when there are this many. After the last, the count starts again.
const TALLIES: [usize; 5] = [3, 6, 12, 24, LONGEST_TALLY];
const LONGEST_TALLY: usize = 48;
/// As logarithms: an error that is not worth correcting, and the least spread of runs to allow for.
const TOLERANCE: f64 = 0.05;
const LEAST_SPREAD: f64 = 0.35;
/// How many standard errors chance is allowed.
const DOUBT: f64 = 3.2;
/// A run counts for at most this many times the median, since its node may have been frozen.
const OUTLIER: f64 = 8.0;
/// A correction is replaced by one from this many times the runs, even if they agree.
const FIRMER: usize = 4;
/// Nodes whose true speeds differ would correct each other for ever, and so would very short runs that
/// vary with the machine's load. So a correction stands for one run, or this long if that is more.
/// Its life doubles with each that follows soon after the last, up to so many times.
const LEAST_LIFE: Millis = 250;
const MOST_DOUBLINGS: u32 = 8;
/// A correction follows soon if it comes within this many lives, and the runs of the longest tally.
const SOON_LIVES: u64 = 4;
const MOST_CLASSES: usize = 256;

#[derive(Debug, Default)]
pub struct Measurements(BTreeMap<Class, Tally>);

#[derive(Debug, Default)]
struct Tally {
    /// Each run's runtime and output over the planner's estimates.
    ratios: Vec<[f32; 2]>,
    /// The latest correction that a run has met, and when the first did.
    standing: (Option<Correction>, Millis),
    doublings: u32,
}

impl Tally {
    /// Whether the `known` correction has stood for long enough to be replaced.
    fn may_replace(&mut self, known: Option<Correction>, ran: Millis, now: Millis) -> bool {
        let (last, since) = self.standing;
        let life = |doublings| ran.max(LEAST_LIFE) << doublings;
        if known != last {
            let soon = SOON_LIVES * life(self.doublings) + ran * LONGEST_TALLY as Millis;
            let is_soon = last.is_some() && now - since < soon;
            self.doublings = if is_soon { MOST_DOUBLINGS.min(self.doublings + 1) } else { 0 };
            self.standing = (known, now);
        }
        known.is_none() || now - self.standing.1 >= life(self.doublings)
    }
}

impl Measurements {
    /// Adds a run. Gives the runs and factors of a correction, if the `known` one no longer holds.
    fn add(
        &mut self,
        class: Class,
        ratios: [f64; 2],
        known: Option<Correction>,
        ran: Millis,
        now: Millis,
    ) -> Option<(u8, [Factor; 2])> {
        if self.0.len() >= MOST_CLASSES && !self.0.contains_key(&class) {
            self.0.clear();
        }
        let tally = self.0.entry(class).or_default();
        if !tally.may_replace(known, ran, now) {
            return None;
        }
        tally.ratios.push(ratios.map(|ratio| ratio as f32));
        let runs = Some(tally.ratios.len()).filter(|runs| TALLIES.contains(runs))?;

        let believed = known.unwrap_or_default().factors;
        let seen = [0, 1].map(|k| Mean::of(tally.ratios.iter().map(|ratios| ratios[k].into())));
        let errors = [0, 1].map(|k| (seen[k].ratio / believed[k].ratio()).ln().abs());
        let is_wrong = [0, 1].iter().any(|&k| errors[k] > seen[k].margin);
        let is_firmer = known.is_some_and(|known| runs >= FIRMER * usize::from(known.runs));
        // Runs from before a change would hold the next judgement back.
        if is_wrong || runs == LONGEST_TALLY {
            tally.ratios.clear();
        }
        (is_wrong || is_firmer).then(|| (runs as u8, seen.map(|mean| Factor::near(mean.ratio))))
    }
}

#[derive(Clone, Copy)]
struct Mean {
    ratio: f64,
    /// How far from the truth it may be, as a logarithm.
    margin: f64,
}

impl Mean {
    fn of(ratios: impl Iterator<Item = f64>) -> Self {
        let mut ratios: Vec<f64> = ratios.collect();
        ratios.sort_by(f64::total_cmp);
        let (count, most) = (ratios.len() as f64, ratios[ratios.len() / 2] * OUTLIER);
        let capped = || ratios.iter().map(|ratio| ratio.min(most));
        let ratio = capped().sum::<f64>() / count;
        let variance = capped().map(|it| (it / ratio - 1.0).powi(2)).sum::<f64>() / (count - 1.0);
        Self { ratio, margin: TOLERANCE + DOUBT * variance.sqrt().max(LEAST_SPREAD) / count.sqrt() }
    }
}

impl WorkMut<'_> {
    /// The running tasks that are past their deadline, and how long each has run.
    pub(in crate::node::work) fn overdue_runs(&self) -> impl Iterator<Item = (TaskId, Millis)> {
        let slots = &self.slots;
        let late = slots.occupancy.occupants(self.cx.now);
        late.filter(|(_, run)| run.urgency.due <= self.cx.mission_time()).flat_map(|(id, run)| {
            let job = &slots.jobs[&id];
            let others = job.outputs.iter().copied().filter(|&it| it != job.lineage.task);
            others.chain([job.lineage.task]).map(move |task| (task, run.ran))
        })
    }

    /// Learns from a run that took this long here, and gave an output of this size at full scale.
    pub(super) fn measure_run(&mut self, task: TaskId, ran: Millis, output_bytes: u64) {
        let Some(known) = self.plans.get(&task.plan) else { return };
        let block = known.plan.block(task.index);
        let ratio = |seen: u64, estimate: u64| seen.max(1) as f64 / estimate.max(1) as f64;
        let time = ratio(ran, block.runtime) * self.cx.spec().speed;
        let (class, ratios) = (Class::of(block), [time, ratio(output_bytes, block.output_bytes)]);
        let known = self.cx.ledger.correction(class);
        let news = self.work.measurements.add(class, ratios, known, ran, self.cx.now);
        if let Some((runs, factors)) = news {
            self.cx.ledger.correct(class, runs, factors);
            // The pace of its chatter was set by the wrong estimates too.
            self.cx.push_soon();
        }
    }

    pub fn estimates_changed(&mut self) {
        let mut stale = Vec::new();
        for (plan, known) in self.plans.open() {
            let first_duty = |tasks| self.agenda.within(plan, tasks).next();
            let blocks =
                first_duty(0..known.header.tasks).into_iter().flat_map(|_| known.plan.blocks());
            let is_stale = |block: &&Block| {
                first_duty(block.tasks.clone()).is_some_and(|(_, duty)| {
                    duty.work
                        != self.cx.ledger.expected(block).runtime.max(1) * u64::from(duty.width)
                })
            };
            stale.extend(blocks.filter(is_stale).map(|block| (plan, block.tasks.clone())));
        }
        // A peer whose queue has just proved long shares it when it hears who is idle.
        self.cx.pace.status_wanted = true;
        for (plan, tasks) in stale {
            self.review_duties(plan, tasks);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::{HOUR, MINUTE, SOL};

    /// When corrections were made, and the last one's ratio. Each of the `N` nodes finishes a run
    /// whenever `ran` has passed, and `ratio` gives what a node sees at a time.
    fn corrections<const N: usize>(
        ran: Millis,
        until: Millis,
        ratio: impl Fn(usize, Millis) -> f64,
    ) -> (Vec<Millis>, f64) {
        let mut nodes: [Measurements; N] = std::array::from_fn(|_| Measurements::default());
        let (mut known, mut times) = (None, Vec::new());
        for now in (0..until).step_by(ran as usize) {
            for (node, seen) in nodes.iter_mut().enumerate() {
                let news = seen.add(Class::default(), [ratio(node, now), 1.0], known, ran, now);
                if let Some((runs, factors)) = news {
                    let mut correction = Correction::default();
                    (correction.runs, correction.factors) = (runs, factors);
                    known = Some(correction);
                    times.push(now);
                }
            }
        }
        (times, known.unwrap_or_default().factors[0].ratio())
    }

    /// A run a millisecond, of which every other hundred take five times as long.
    #[test]
    fn runs_that_swing_with_the_load_are_corrected_ever_less_often() {
        let swing = |_, now| if now / 100 % 2 == 0 { 10.0 } else { 50.0 };
        let (times, _) = corrections::<1>(1, 60_000, swing);
        assert!(times[0] < 10 && (3..=10).contains(&times.len()), "{times:?}");
    }

    #[test]
    fn nodes_of_different_speeds_correct_each_other_ever_less_often() {
        for slowness in [1.5, 2.0, 5.0] {
            let (times, _) = corrections::<2>(MINUTE, SOL, |node, _| [1.0, slowness][node]);
            assert!((1..=16).contains(&times.len()), "{slowness}: {times:?}");
        }
    }

    #[test]
    fn a_change_after_a_steady_time_is_followed_within_a_tally() {
        let change = |_, now| if now < 10 * HOUR { 3.0 } else { 30.0 };
        let (_, ratio) = corrections::<1>(MINUTE, 11 * HOUR, change);
        assert!((27.0..33.0).contains(&ratio), "{ratio}");
    }
}
