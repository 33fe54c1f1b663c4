//! How many of a plan's tasks are expected on time, and what keeps the others from it.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::{NodeId, PlanId};
use crate::policy::{FUTURES, LaneId, Limit, NextStep, Pending, Prospect, Reckoning, Shares};

/// The range leaves out this many of the futures at either end.
const EXTREMES: usize = 7;
/// It is then widened for what the futures do not differ in, by this share of the tasks, times the
/// fourth root of the share that is at risk. journal/decisions/outlook.md has how often it holds.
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

impl Expectation {
    fn add(&mut self, more: &Self) {
        self.tasks += more.tasks;
        self.low += more.low;
        self.on_time += more.on_time;
        self.high += more.high;
        for (&limit, tasks) in &more.losses {
            *self.losses.entry(limit).or_default() += tasks;
        }
    }
}

impl Outlook {
    /// Adds that of other tasks, which are numbered from `first` on. The rivals stay as they are.
    pub fn append(&mut self, first: u32, more: &Self) {
        self.all.add(&more.all);
        for (&priority, it) in &more.by_priority {
            self.by_priority.entry(priority).or_default().add(it);
        }
        self.by_block.extend(more.by_block.iter().map(|(task, it)| (first + task, it.clone())));
        for (&place, tasks) in &more.by_node {
            *self.by_node.entry(place).or_default() += tasks;
        }
        self.awaiting_inputs += more.awaiting_inputs;
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fate {
    /// Accepted by its deadline.
    OnTime,
    /// Accepted by an earlier release, before or after a deadline that has passed.
    Untimed,
    /// Nothing was due, so it is neither on time nor missed.
    Skipped,
    Lost(Limit),
    /// The same, with their holder.
    LostAt(Limit, NodeId),
    Pending(Pending),
}

/// The nodes besides their holder from which some tasks need data.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sources {
    pub trips: Vec<Pending>,
    /// The holder is known to lack some of that data.
    are_needed: bool,
    /// Such a trip, whatever its node, if some inputs were not traced and so may be anywhere.
    pub untraced: Option<Pending>,
}

/// A result of no size that would have to get home from there by the deadline of such tasks.
fn trip_from(node: NodeId, kind: Pending) -> Pending {
    let step = NextStep::Trip;
    Pending { node, step, unaware: false, put_off: None, lead_bytes: 0, output_bytes: 0, ..kind }
}

impl Sources {
    pub fn of(
        kind: Pending,
        (mut nodes, is_partial): (BTreeSet<NodeId>, bool),
        are_needed: bool,
    ) -> Option<Self> {
        nodes.retain(|&node| node != kind.node && node != kind.lane.urgency.home);
        let trip = |node| trip_from(node, kind);
        let untraced = is_partial.then(|| trip(kind.lane.urgency.home));
        (is_partial || !nodes.is_empty()).then(|| Self {
            trips: nodes.into_iter().map(trip).collect(),
            are_needed,
            untraced,
        })
    }

    /// Leaves tasks, in each future, no better off than the trip that fares worst. Gives the node of
    /// the one that does so on the whole.
    fn hold_back<'a>(
        &self,
        tasks: &mut Prospect,
        prospect: impl Fn(&Pending) -> &'a Prospect,
    ) -> Option<NodeId> {
        let mut trips = Vec::from_iter(self.trips.iter().map(|trip| (trip.node, prospect(trip))));
        let hope = |trip: &Prospect| trip.on_time.iter().sum::<f32>();
        trips.sort_by(|a, b| hope(a.1).total_cmp(&hope(b.1)));
        for (_, trip) in &trips {
            let total = |loss: &(Limit, Shares)| loss.1.iter().sum::<f32>();
            let worst = trip.losses.iter().max_by(|a, b| total(a).total_cmp(&total(b)));
            let Some(&(limit, _)) = worst else { continue };
            let is_known = self.are_needed || limit == Limit::UnforeseenCuts;
            let before = tasks.on_time.map(|share| share.max(f32::MIN_POSITIVE));
            let kept = |future: usize| f64::from(trip.on_time[future] / before[future]);
            tasks.narrow(if is_known { limit } else { Limit::UnseenInputs }, kept);
        }
        trips.first().map(|trip| trip.0)
    }
}

/// The trip that fares worst, unless all run only the usual risk.
fn worst_hindered<'a>(
    trips: impl Iterator<Item = (NodeId, &'a Prospect)>,
) -> Option<(NodeId, Shares)> {
    let total = |shares: &Shares| shares.iter().sum::<f32>();
    let is_hindered = |trip: &Prospect| {
        let worst = trip.losses.iter().max_by(|a, b| total(&a.1).total_cmp(&total(&b.1)));
        worst.is_some_and(|&(limit, _)| limit != Limit::UnforeseenCuts)
    };
    let hindered =
        trips.filter(|(_, trip)| is_hindered(trip)).map(|(node, trip)| (node, trip.on_time));
    hindered.min_by(|a, b| total(&a.1).total_cmp(&total(&b.1)))
}

/// The plan's witnesses that are out of reach, if the others are too few to accept a result.
#[derive(Default)]
pub(super) struct Absentees {
    pub nodes: Vec<NodeId>,
    pub needed: usize,
}

impl Absentees {
    /// Those that their votes on such tasks would have to make.
    pub fn trips(&self, kind: Pending) -> impl Iterator<Item = Pending> {
        let lane = LaneId::new(kind.lane.urgency, 1);
        let vote = Pending { lane, runtime: 1, hosts: None, sources: None, ..kind };
        self.nodes.iter().map(move |&node| trip_from(node, vote))
    }

    fn hold_back(&self, tasks: &mut Prospect, trips: &[&Prospect]) {
        let before = tasks.on_time.map(|share| share.max(f32::MIN_POSITIVE));
        tasks.narrow(Limit::AbsentWitnesses, |future| {
            let mut shares = Vec::from_iter(trips.iter().map(|it| it.on_time[future]));
            shares.sort_by(|a, b| b.total_cmp(a));
            f64::from(shares.get(self.needed - 1).unwrap_or(&0.0) / before[future])
        });
    }
}

/// How many tasks there are of each block, priority and fate.
pub(super) type Fates = BTreeMap<(u32, u8, Fate), u32>;

/// All that an outlook needs of the node.
pub struct Inquiry {
    pub(super) fates: Fates,
    pub(super) rivals: Vec<(PlanId, String, Fates)>,
    /// The kinds of all those plans, sorted, as the policy was asked about them.
    pub(super) pending: Vec<(Pending, u32)>,
    /// By the numbers in those kinds.
    pub(super) sources: BTreeMap<u32, Sources>,
    /// The trips from every node, for each [`Sources::untraced`].
    pub(super) untraced: BTreeMap<Pending, Vec<Pending>>,
    pub(super) absentees: Absentees,
    pub(super) retired: BTreeSet<NodeId>,
    /// The silent holders whose tasks' inputs may be on other nodes.
    pub(super) with_copies: BTreeSet<NodeId>,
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
        for (sum, &share) in self.futures.iter_mut().zip(futures) {
            *sum += tasks * f64::from(share);
        }
    }

    fn finish(mut self) -> Expectation {
        self.futures.sort_by(f64::total_cmp);
        let lost = self.open - self.futures.iter().sum::<f64>() / FUTURES as f64;
        // Where most is lost for certain, there is little to be in doubt about.
        let tasks = self.sums.tasks.min(MOST_GAIN * self.sums.on_time);
        let doubt = DOUBT * tasks * (lost.max(0.0) / self.sums.tasks.max(1.0)).sqrt().sqrt();
        let low = self.settled + (self.futures[EXTREMES] - doubt).max(0.0);
        let high = self.settled + (self.futures[FUTURES - 1 - EXTREMES] + doubt).min(self.open);
        let unknown: f64 =
            self.sums.losses.iter().filter(|it| it.0.is_doubt()).map(|it| it.1).sum();
        Expectation {
            low: low.min(self.sums.on_time),
            high: (high.max(self.sums.on_time) + unknown).min(self.sums.tasks),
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
        let Self { fates, rivals, pending, sources, untraced, late, room_bytes, .. } = self;
        let mut prospects = (self.reckoning)();
        let place = |kind: &Pending| pending.partition_point(|(it, _)| it < kind);
        let doubts = BTreeMap::from_iter(untraced.iter().filter_map(|(kind, trips)| {
            let trips = trips.iter().map(|trip| (trip.node, &prospects[place(trip)]));
            Some((kind, worst_hindered(trips)?))
        }));
        let doubt = |kind: &Pending| doubts.get(&sources[&kind.sources?].untraced?);
        // For each kind with sources, how many of its losses are its holder's, and whose the rest are.
        let mut culprits = BTreeMap::new();
        for (at, (kind, _)) in pending.iter().enumerate() {
            let Some(number) = kind.sources else { continue };
            let mut prospect = prospects[at].clone();
            let node = sources[&number].hold_back(&mut prospect, |trip| &prospects[place(trip)]);
            culprits.extend(node.map(|node| (*kind, (prospects[at].losses.len(), node))));
            if let Some((_, worst)) = doubt(kind) {
                let before = prospect.on_time.map(|share| share.max(f32::MIN_POSITIVE));
                prospect.narrow(Limit::UntracedInputs, |k| f64::from(worst[k] / before[k]));
            }
            prospects[at] = prospect;
        }
        if self.absentees.needed > 0 {
            let unhindered = prospects.clone();
            for &kind in BTreeSet::from_iter(open(&fates).map(|it| it.0)) {
                let trips = self.absentees.trips(kind).map(|trip| &unhindered[place(&trip)]);
                self.absentees.hold_back(&mut prospects[place(&kind)], &Vec::from_iter(trips));
            }
        }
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
            for it in &mut prospects {
                it.narrow(Limit::FullDisk, kept);
            }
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
                Fate::Skipped => continue,
                Fate::OnTime => (1.0, Vec::new(), None),
                Fate::Untimed => (1.0 - late, vec![(Limit::Overdue, late)], None),
                Fate::Lost(limit) => (0.0, vec![(limit, 1.0)], None),
                Fate::LostAt(limit, node) => {
                    *outlook.by_node.entry((limit, node)).or_default() += tasks;
                    (0.0, vec![(limit, 1.0)], None)
                }
                Fate::Pending(kind) => {
                    let Prospect { on_time, losses } = &prospects[place(&kind)];
                    let cause = |limit| match limit {
                        Limit::Slots | Limit::Links | Limit::FullDisk if kind.may_be_empty => {
                            Limit::Gates
                        }
                        Limit::SilentHolder | Limit::Unaware
                            if kind.step == NextStep::RunThere
                                && self.with_copies.contains(&kind.node) =>
                        {
                            Limit::UnseenCopies
                        }
                        Limit::SilentHolder | Limit::Unaware
                            if self.retired.contains(&kind.node) =>
                        {
                            Limit::RetiredHolder
                        }
                        limit => limit,
                    };
                    let losses = Vec::from_iter(
                        losses.iter().map(|(limit, it)| (cause(*limit), mean(it, &typical))),
                    );
                    for (at, &(limit, share)) in losses.iter().enumerate() {
                        let source = culprits.get(&kind).filter(|&&(own, _)| own <= at);
                        let node = source.map_or(kind.node, |&(_, node)| node);
                        let doubt = doubt(&kind).filter(|_| limit == Limit::UntracedInputs);
                        let node = doubt.map_or(node, |&(node, _)| node);
                        *outlook.by_node.entry((limit, node)).or_default() += tasks * share;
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
    for (prospect, tasks) in kinds {
        total.add(tasks, 0.0, &[], Some(&prospect.on_time));
    }
    let mut futures = Vec::from_iter(0..FUTURES);
    futures.sort_by(|&a, &b| total.futures[a].total_cmp(&total.futures[b]));
    futures[FUTURES / 4..FUTURES - FUTURES / 4].to_vec()
}

fn mean(shares: &Shares, futures: &[usize]) -> f64 {
    futures.iter().map(|&future| f64::from(shares[future])).sum::<f64>() / futures.len() as f64
}
