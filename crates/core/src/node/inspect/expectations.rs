//! How many of a plan's tasks are expected on time, and what keeps the others from it.

use std::collections::BTreeMap;

use crate::ids::{NodeId, PlanId};
use crate::policy::{FUTURES, Limit, NextStep, Pending, Prospect, Reckoning, Shares};

/// The range leaves out this many of the futures at either end.
const EXTREMES: usize = 7;
/// It is then widened for what the futures do not differ in, by this share of the tasks, times the
/// fourth root of the share that is at risk. journal/outlook.md has how often it holds.
const DOUBT: f64 = 0.035;
/// No more than this many times the expected tasks count for that.
const MOST_GAIN: f64 = 1.7;

/// Numbers of tasks. They are expectations, and so not whole.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Expectation {
    pub tasks: f64,
    pub low: f64,
    pub on_time: f64,
    pub high: f64,
    pub losses: BTreeMap<Limit, f64>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outlook {
    pub all: Expectation,
    pub by_priority: BTreeMap<u8, Expectation>,
    /// By the block's first task.
    pub by_block: BTreeMap<u32, Expectation>,
    /// The tasks that are lost by each limit at each node.
    pub by_node: BTreeMap<(Limit, NodeId), f64>,
    /// Tasks whose holder is idle for want of their inputs. Most are still expected on time.
    pub awaiting_inputs: u32,
    /// The other plans that want slots: the name of each, and its unfinished tasks that are expected on time.
    pub rivals: BTreeMap<PlanId, (String, f64)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fate {
    /// Accepted by its deadline.
    OnTime,
    /// Accepted by an earlier release, before or after a deadline that has passed.
    Untimed,
    Lost(Limit),
    Pending(Pending),
}

/// How many tasks there are of each block, priority and fate.
pub(super) type Fates = BTreeMap<(u32, u8, Fate), u32>;

/// All that an outlook needs of the node.
pub struct Inquiry {
    pub(super) fates: Fates,
    pub(super) rivals: Vec<(PlanId, String, Fates)>,
    /// The kinds of all those plans, sorted, as the policy was asked about them.
    pub(super) pending: Vec<(Pending, u32)>,
    pub(super) reckoning: Reckoning,
    /// How many of the [`Fate::Untimed`] tasks were late.
    pub(super) late: u32,
    /// For results, if this node is the plan's home.
    pub(super) room_bytes: Option<u64>,
}

/// An [`Expectation`] while it is added up.
struct Tally {
    sums: Expectation,
    /// The tasks that are on time for certain, and those that may yet be.
    settled: f64,
    open: f64,
    /// For each future, the open tasks that are on time.
    futures: [f64; FUTURES],
}

impl Default for Tally {
    fn default() -> Self {
        Self { sums: Expectation::default(), settled: 0.0, open: 0.0, futures: [0.0; FUTURES] }
    }
}

impl Tally {
    fn add(&mut self, tasks: f64, share: f64, losses: &[(Limit, f64)], futures: Option<&Shares>) {
        self.sums.tasks += tasks;
        self.sums.on_time += tasks * share;
        for &(limit, share) in losses {
            *self.sums.losses.entry(limit).or_default() += tasks * share;
        }
        let Some(futures) = futures else { return self.settled += tasks * share };
        self.open += tasks;
        self.futures
            .iter_mut()
            .zip(futures)
            .for_each(|(sum, &share)| *sum += tasks * f64::from(share));
    }

    fn finish(mut self) -> Expectation {
        self.futures.sort_by(f64::total_cmp);
        let lost = self.open - self.futures.iter().sum::<f64>() / FUTURES as f64;
        // Where most is lost for certain, there is little to be in doubt about.
        let tasks = self.sums.tasks.min(MOST_GAIN * self.sums.on_time);
        let doubt = DOUBT * tasks * (lost.max(0.0) / self.sums.tasks.max(1.0)).sqrt().sqrt();
        let low = self.settled + (self.futures[EXTREMES] - doubt).max(0.0);
        let high = self.settled + (self.futures[FUTURES - 1 - EXTREMES] + doubt).min(self.open);
        Expectation {
            low: low.min(self.sums.on_time),
            high: high.max(self.sums.on_time),
            ..self.sums
        }
    }
}

/// The kinds of unfinished tasks among these, each with its count.
fn open(fates: &Fates) -> impl Iterator<Item = (&Pending, f64)> {
    fates.iter().filter_map(|((.., fate), &tasks)| match fate {
        Fate::Pending(kind) => Some((kind, tasks.into())),
        _ => None,
    })
}

impl Inquiry {
    pub fn answer(self) -> Outlook {
        let Self { fates, rivals, pending, reckoning, late, room_bytes } = self;
        let mut prospects = reckoning();
        let place = |kind: &Pending| pending.partition_point(|(it, _)| it < kind);
        let every = Vec::from_iter(0..FUTURES);
        let rivals = BTreeMap::from_iter(rivals.into_iter().map(|(id, name, fates)| {
            let expected = |(kind, tasks)| tasks * mean(&prospects[place(kind)].on_time, &every);
            (id, (name, open(&fates).map(expected).sum()))
        }));
        let needed = |(kind, tasks): (&Pending, f64)| {
            tasks * kind.output_bytes as f64 * mean(&prospects[place(kind)].on_time, &every)
        };
        let fits = room_bytes
            .map_or(1.0, |room| room as f64 / open(&fates).map(needed).sum::<f64>().max(1.0));
        if fits < 1.0 {
            // A planner can still make room, which the best futures count on.
            let kept = |future| if future + EXTREMES + 1 < FUTURES { fits } else { 1.0 };
            prospects.iter_mut().for_each(|it| it.narrow(Limit::FullDisk, kept));
        }
        let typical =
            typical_futures(open(&fates).map(|(kind, tasks)| (&prospects[place(kind)], tasks)));
        // Earlier releases counted late tasks only for the whole plan.
        let judged: u32 = fates.iter().filter(|(it, _)| it.2 == Fate::Untimed).map(|it| it.1).sum();
        let late = (f64::from(late) / f64::from(judged.max(1))).min(1.0);

        let mut outlook = Outlook { rivals, ..Outlook::default() };
        let (mut all, mut by_priority, mut by_block) =
            (Tally::default(), BTreeMap::new(), BTreeMap::new());
        for (&(block, priority, fate), &count) in &fates {
            let tasks = f64::from(count);
            let (share, losses, futures) = match fate {
                Fate::OnTime => (1.0, Vec::new(), None),
                Fate::Untimed => (1.0 - late, vec![(Limit::Overdue, late)], None),
                Fate::Lost(limit) => (0.0, vec![(limit, 1.0)], None),
                Fate::Pending(kind) => {
                    let Prospect { on_time, losses } = &prospects[place(&kind)];
                    let losses = Vec::from_iter(
                        losses.iter().map(|(limit, it)| (*limit, mean(it, &typical))),
                    );
                    for &(limit, share) in &losses {
                        *outlook.by_node.entry((limit, kind.node)).or_default() += tasks * share;
                    }
                    outlook.awaiting_inputs +=
                        if kind.step == NextStep::Inputs { count } else { 0 };
                    (mean(on_time, &typical), losses, Some(on_time))
                }
            };
            for tally in [
                &mut all,
                by_priority.entry(priority).or_default(),
                by_block.entry(block).or_default(),
            ] {
                tally.add(tasks, share, &losses, futures);
            }
        }
        Outlook {
            all: all.finish(),
            by_priority: by_priority
                .into_iter()
                .map(|(key, it)| (key, Tally::finish(it)))
                .collect(),
            by_block: by_block.into_iter().map(|(key, it)| (key, Tally::finish(it))).collect(),
            ..outlook
        }
    }
}

/// The half of the futures in which the plan fares neither best nor worst. Unlike the median, their mean
/// adds up over blocks and causes. Unlike the mean of all, it is not drawn down by a rare disaster.
fn typical_futures<'a>(kinds: impl Iterator<Item = (&'a Prospect, f64)>) -> Vec<usize> {
    let mut total = Tally::default();
    kinds.for_each(|(prospect, tasks)| total.add(tasks, 0.0, &[], Some(&prospect.on_time)));
    let mut futures = Vec::from_iter(0..FUTURES);
    futures.sort_by(|&a, &b| total.futures[a].total_cmp(&total.futures[b]));
    futures[FUTURES / 4..FUTURES - FUTURES / 4].to_vec()
}

fn mean(shares: &Shares, futures: &[usize]) -> f64 {
    futures.iter().map(|&future| f64::from(shares[future])).sum::<f64>() / futures.len() as f64
}
