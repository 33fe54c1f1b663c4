//! Where the time went: how long the tasks took against their limit, which nodes were last, and
//! what idle slots waited for. The crate's README gives each field's meaning.

use std::collections::BTreeMap;
use std::ops::Range;

use corvid_core::ids::NodeId;
use corvid_core::time::Millis;
use serde::Serialize;

use crate::auditor::Auditor;
use crate::progress::Attempt;
use crate::report::Percentiles;
use crate::tasks::{PerTask, Task};

/// At how many evenly spread moments the slots are counted.
const MOMENTS: usize = 500;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Timing {
    pub tasks_s: Finish,
    pub limit_s: Finish,
    pub nodes_s: BTreeMap<Phase, Finish>,
    pub each_task_s: BTreeMap<Phase, Percentiles>,
    pub slots: BTreeMap<Use, f64>,
    pub last: Vec<LastNode>,
}

/// When half had finished, nine in ten, and all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Finish {
    pub p50: f64,
    pub p90: f64,
    pub last: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Inputs,
    Start,
    Run,
    Home,
    Votes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Use {
    Running,
    Down,
    WorkHere,
    PlanUnheard,
    WorkGivenAway,
    WorkInReach,
    WorkOutOfReach,
    NoWork,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct LastNode {
    pub node: String,
    pub tasks: u64,
    pub ran_s: f64,
    pub path_s: f64,
    pub accepted_s: f64,
}

/// An accepted task, and when each of its phases ended.
struct Way {
    task: Task,
    node: NodeId,
    /// When the plan and all the raw data behind it existed.
    ready: Millis,
    ends: [(Phase, Millis); 5],
}

impl Way {
    fn end(&self, phase: Phase) -> Millis {
        self.ends[phase as usize].1
    }
}

fn seconds(at: Millis) -> f64 {
    at as f64 / 1e3
}

impl Finish {
    fn of(times: impl Iterator<Item = Millis>) -> Self {
        let [p50, p90, last] = Percentiles::at(times.collect(), [50, 90, 100]);
        Self { p50, p90, last }
    }
}

/// For each node and moment, how many spans cover it.
#[derive(Clone)]
struct Counts {
    during: Range<Millis>,
    changes: Vec<[i32; MOMENTS + 1]>,
}

impl Counts {
    fn moment(&self, index: usize) -> Millis {
        let Range { start, end } = self.during;
        start + (end - start) * (2 * index as Millis + 1) / (2 * MOMENTS as Millis)
    }

    fn add(&mut self, node: NodeId, span: Range<Millis>) {
        let Range { start, end } = self.during;
        let first_from = |at: Millis| {
            let halves = (at.clamp(start, end) - start) * 2 * MOMENTS as Millis;
            (halves.div_ceil((end - start).max(1)) / 2) as usize
        };
        self.changes[node.index()][first_from(span.start)] += 1;
        self.changes[node.index()][first_from(span.end.max(span.start))] -= 1;
    }

    /// Gives each node's count at one moment after another.
    fn in_turn(&self) -> impl Iterator<Item = Vec<i32>> {
        (0..MOMENTS).scan(vec![0; self.changes.len()], |counts, moment| {
            counts.iter_mut().zip(&self.changes).for_each(|(count, by)| *count += by[moment]);
            Some(counts.clone())
        })
    }
}

impl Auditor {
    /// `earliest_ends` is when each task would end if it started as soon as its inputs existed.
    pub(crate) fn timing(&self, earliest_ends: &PerTask<Millis>) -> Timing {
        let mut runnable = PerTask::<Option<(NodeId, Millis)>>::new(&self.tasks);
        self.tasks.in_dependency_order(|task, inputs| {
            let lead = self.lead_made_on(task, inputs).unwrap_or(self.tasks.home(task));
            runnable[task] = self.inputs_made_at(task, inputs).map(|at| (lead, at));
        });
        let mut ways = Vec::new();
        self.review_tasks(|task, ready, _| ways.extend(self.way(task, ready, runnable[task])));
        let limit = |way: &Way| {
            let home = self.ceiling.earliest(way.task.plan, way.task.index).unwrap_or(0);
            home.max(earliest_ends[way.task]).min(way.end(Phase::Votes))
        };
        let mut timing = Timing {
            tasks_s: Finish::of(ways.iter().map(|way| way.end(Phase::Votes))),
            limit_s: Finish::of(ways.iter().map(limit)),
            ..Timing::default()
        };

        ways.sort_by_key(|way| way.node);
        let by_node = || ways.chunk_by(|a, b| a.node == b.node);
        let finished =
            |ways: &[Way], phase| ways.iter().map(|it| it.end(phase)).fold(0, Millis::max);
        for (place, &(phase, _)) in ways.iter().take(1).flat_map(|way| &way.ends).enumerate() {
            timing.nodes_s.insert(phase, Finish::of(by_node().map(|ways| finished(ways, phase))));
            let began = |way: &Way| place.checked_sub(1).map_or(way.ready, |it| way.ends[it].1);
            let spans = ways.iter().map(|way| way.end(phase) - began(way));
            timing.each_task_s.insert(phase, Percentiles::of(spans.collect()));
        }

        let path = |way: &Way| {
            let ran = way.end(Phase::Run);
            self.ceiling.arrival(way.node, ran, self.tasks.home(way.task)).unwrap_or(ran).max(ran)
        };
        let mut last = Vec::from_iter(by_node().map(|ways| (finished(ways, Phase::Votes), ways)));
        last.sort_by_key(|&(accepted, _)| accepted);
        let describe = |&(accepted, ways): &(Millis, &[Way])| LastNode {
            node: self.fleet.node(ways[0].node).name.clone(),
            tasks: ways.len() as u64,
            ran_s: seconds(finished(ways, Phase::Run)),
            path_s: seconds(ways.iter().map(path).fold(0, Millis::max)),
            accepted_s: seconds(accepted),
        };
        timing.last = last.iter().rev().take(last.len().div_ceil(10)).map(describe).collect();

        if let Some(ran) = timing.nodes_s.get(&Phase::Run) {
            let first = self.tasks.plans.iter().map(|plan| plan.at).min().unwrap_or(0);
            timing.slots = self.slot_use(first..first.max((ran.p90 * 1e3) as Millis), &runnable);
        }
        timing
    }

    fn way(
        &self,
        task: Task,
        ready: Option<Millis>,
        runnable: Option<(NodeId, Millis)>,
    ) -> Option<Way> {
        let journey = &self.progress.journeys[task];
        let (&Attempt { node, began, ended, .. }, accepted) =
            journey.first_output().zip(journey.counted_at())?;
        let home = journey.home_at.filter(|_| node != self.tasks.home(task));
        let mut ends = [
            (Phase::Inputs, runnable?.1),
            (Phase::Start, began),
            (Phase::Run, ended),
            (Phase::Home, home.unwrap_or(ended).min(accepted)),
            (Phase::Votes, accepted),
        ];
        // Stamps of different processes can be a moment out of order.
        let mut latest = ready?;
        for (_, at) in &mut ends {
            latest = latest.max(*at);
            *at = latest;
        }
        Some(Way { task, node, ready: ready?, ends })
    }

    fn slot_use(
        &self,
        during: Range<Millis>,
        runnable: &PerTask<Option<(NodeId, Millis)>>,
    ) -> BTreeMap<Use, f64> {
        let mut running =
            Counts { during, changes: vec![[0; MOMENTS + 1]; self.fleet.nodes.len()] };
        let [mut here, mut unheard, mut away] = [(); 3].map(|()| running.clone());
        for task in self.tasks.all().filter(|&task| !self.tasks.block(task).rides()) {
            let runs = &self.progress.journeys[task].runs;
            runs.iter().for_each(|run| running.add(run.node, run.began..run.ended));
            let Some((node, since)) = runnable[task] else { continue };
            let first = runs.iter().min_by_key(|run| run.began);
            let until = first.map_or(self.tasks.due(task), |run| run.began);
            let submitted = (self.tasks.home(task), self.tasks.plans[task.plan].at);
            let heard = self.ceiling.heard(task.plan, submitted, node).unwrap_or(until).min(until);
            unheard.add(node, since..heard);
            let known =
                if first.is_some_and(|run| run.node != node) { &mut away } else { &mut here };
            known.add(node, since.max(heard)..until);
        }

        let mut uses = BTreeMap::<Use, f64>::new();
        let all = self.fleet.nodes.iter().map(|node| f64::from(node.slots)).sum::<f64>();
        let waiting = here.in_turn().zip(unheard.in_turn()).zip(away.in_turn());
        for (index, (busy, ((here, unheard), away))) in running.in_turn().zip(waiting).enumerate() {
            let groups = self.ceiling.groups_at(running.moment(index));
            let mut has_work = vec![false; groups.len()];
            for (node, group) in groups.iter().enumerate() {
                group.inspect(|&it| has_work[it] |= here[node] + unheard[node] + away[node] > 0);
            }
            let any_waits = has_work.contains(&true);
            for (node, spec) in self.fleet.nodes.iter().enumerate() {
                let idle = match groups[node] {
                    None => Use::Down,
                    Some(_) if unheard[node] > 0 => Use::PlanUnheard,
                    Some(_) if here[node] > 0 => Use::WorkHere,
                    Some(_) if away[node] > 0 => Use::WorkGivenAway,
                    Some(group) if has_work[group] => Use::WorkInReach,
                    Some(_) if any_waits => Use::WorkOutOfReach,
                    Some(_) => Use::NoWork,
                };
                let slots = f64::from(spec.slots);
                let used = f64::from(busy[node]).min(slots);
                *uses.entry(Use::Running).or_default() += used;
                *uses.entry(idle).or_default() += slots - used;
            }
        }
        uses.into_iter().map(|(it, sum)| (it, sum / (all * MOMENTS as f64))).collect()
    }
}
