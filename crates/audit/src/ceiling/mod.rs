//! The most that any scheduler could achieve over a scenario's contacts.
//!
//! A task counts if its plan and all the raw data behind it can reach its home in time. Compute,
//! link rates, storage and acceptance are taken as free, and time is rounded in the task's favour.

mod capacity;
mod outlook;
mod reach;
mod walk;
mod workload;

use std::collections::BTreeMap;
use std::sync::OnceLock;

use corvid_core::ids::{NameKey, NodeId};
use corvid_core::ledger::decrees::Seal;
use corvid_core::time::{Millis, SECOND};
use corvid_formats::Scenario;
use corvid_formats::scenario::Ask;
use rustc_hash::FxHashMap;
use serde::Serialize;
use smallvec::SmallVec;

pub use self::outlook::{Doomed, Obstacle, Outlook, Overload};
use self::reach::{Arrivals, Groups};
use self::walk::Walk;
pub use self::workload::Workload;
use crate::tasks::{Task, amended_deadlines};

const NEVER: Millis = Millis::MAX;

#[derive(Debug, Serialize)]
pub struct Ceiling {
    #[serde(rename = "on_time_ceiling")]
    pub on_time: u64,
    /// The same by the end of the run.
    #[serde(rename = "accepted_ceiling")]
    pub accepted: u64,
    pub least_wait_s: LeastWaits,
    /// The runtime of all tasks with their second runs, over what the fleet's slots could do in the whole run.
    pub compute_load: f64,
    #[serde(skip)]
    submissions: Vec<Submitted>,
    /// To each home.
    #[serde(skip)]
    arrivals: BTreeMap<NodeId, Arrivals>,
    #[serde(skip)]
    groups: Groups,
    #[serde(skip)]
    only_delivered: bool,
}

/// From when a task's plan and raw data all exist until the data can be at its home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct LeastWaits {
    pub p50: u64,
    pub p95: u64,
    pub p99: u64,
}

#[derive(Debug, Default)]
struct Submitted {
    /// Where its results count.
    home: NodeId,
    earliest: Vec<Millis>,
    on_time: Vec<bool>,
    /// When each node can first hear of it. Only late tasks need that.
    heard: OnceLock<Vec<Option<Millis>>>,
}

impl Ceiling {
    pub fn of(scenario: &Scenario) -> Self {
        Self::at(scenario, scenario.submissions.iter().map(|it| it.home()).collect(), false)
    }

    /// The same for the outputs that name `node` under `deliver`, counted there.
    pub fn of_deliveries(scenario: &Scenario, node: NodeId) -> Self {
        Self::at(scenario, vec![node; scenario.submissions.len()], true)
    }

    pub(crate) fn at(scenario: &Scenario, homes: Vec<NodeId>, only_delivered: bool) -> Self {
        let Scenario { fleet, duration, .. } = scenario;
        let outages =
            scenario.faults.iter().filter_map(|fault| Some((fault.node, fault.outage()?)));
        let groups = Groups::new(fleet.nodes.len(), &scenario.contacts, outages, *duration);
        let mut arrivals = BTreeMap::new();
        for &home in &homes {
            arrivals.entry(home).or_insert_with(|| groups.arrivals(home));
        }

        let (raw, amended) = (raw_items(scenario), amended_deadlines(scenario));
        let mut submissions: Vec<Submitted> = Vec::new();
        submissions.resize_with(scenario.submissions.len(), Submitted::default);
        let (mut waits, told) = (Vec::new(), tellings(scenario));
        let mut walk = Walk::new(scenario.all_tasks());
        for (&home, arrivals) in &arrivals {
            // When the raw data can be at home, and when it exists.
            let of_raw = |_, _, name: &str| {
                let copies = raw.get(&NameKey::of(name)).into_iter().flatten();
                copies.fold([NEVER; 2], |[home, exists], &(node, at)| {
                    [home.min(arrivals.earliest(node, at).unwrap_or(NEVER)), exists.min(at)]
                })
            };
            walk.forget();
            let all = scenario.submissions.iter().zip(&mut submissions).enumerate();
            for (plan, (submission, result)) in all.filter(|&(plan, _)| homes[plan] == home) {
                result.home = home;
                // A home that took over has evidently heard of the plan.
                let must_hear =
                    home != submission.node && (only_delivered || home == submission.home());
                let heard = if must_hear {
                    let ways =
                        told[plan].iter().filter_map(|&(node, at)| arrivals.earliest(node, at));
                    ways.min().unwrap_or(NEVER)
                } else {
                    0
                };
                for block in submission.plan.blocks() {
                    for task in block.tasks.clone() {
                        let deadline = amended.get(&Task { plan, index: task });
                        let due =
                            submission.at.saturating_add(*deadline.unwrap_or(&block.deadline));
                        let [at, exists] =
                            walk.times(submission.first_task + task, of_raw, |_, t| t);
                        let at = if block.is_on_request() { exists } else { at.max(heard) };
                        let counts =
                            !only_delivered || submission.plan.deliver(task).contains(&home);
                        result.earliest.push(at);
                        result.on_time.push(counts && at <= due.min(*duration));
                        if counts && at <= *duration {
                            waits.push(at.saturating_sub(exists.max(submission.at)));
                        }
                    }
                }
            }
        }

        waits.sort_unstable();
        let [p50, p95, p99] = [0.50, 0.95, 0.99].map(|share| percentile_s(&waits, share));
        let blocks = scenario.all_tasks().blocks().iter();
        let work = blocks.map(|block| {
            let runs = scenario.unsure.runs(block, fleet) * block.tasks.len() as f64;
            capacity::slot_time(block) as f64 * runs
        });
        let work = work.sum::<f64>() * scenario.bias.runtime;
        Self {
            on_time: submissions.iter().flat_map(|s| &s.on_time).filter(|&&yes| yes).count() as u64,
            accepted: waits.len() as u64,
            least_wait_s: LeastWaits { p50, p95, p99 },
            compute_load: work / (capacity::power(&fleet.nodes) * *duration as f64).max(1.0),
            submissions,
            arrivals,
            groups,
            only_delivered,
        }
    }

    /// Whether the task could be on time. `submission` is a position in the scenario's list.
    pub fn allows(&self, submission: usize, task: u32) -> bool {
        self.submissions[submission].on_time[task as usize]
    }

    /// When all the raw data behind the task can be at its home. `None` if some never
    /// appears, or has no path there.
    pub fn earliest(&self, submission: usize, task: u32) -> Option<Millis> {
        Some(self.submissions[submission].earliest[task as usize]).filter(|&at| at != NEVER)
    }

    /// When `node` can first hear of a submission that was made there and then.
    pub fn heard(
        &self,
        submission: usize,
        (home, at): (NodeId, Millis),
        node: NodeId,
    ) -> Option<Millis> {
        self.submissions[submission].heard.get_or_init(|| self.groups.spread(home, at))
            [node.index()]
    }

    /// For each node that is up, a label that it shares with those in its reach.
    pub(crate) fn groups_at(&self, at: Millis) -> Vec<Option<usize>> {
        self.groups.at(at)
    }

    /// Tells when something that a node has at a given time can be at `target`, which may be any node.
    pub fn ways_to(&self, target: NodeId) -> impl Fn(NodeId, Millis) -> Option<Millis> {
        let arrivals = self.groups.arrivals(target);
        move |from, at| arrivals.earliest(from, at)
    }

    /// The last moment at which something can leave `from`, and be at `home` by that time.
    pub fn departure(&self, from: NodeId, by: Millis, home: NodeId) -> Option<Millis> {
        self.arrivals.get(&home)?.latest(from, by)
    }

    /// When something that `from` has at time `at` can be at the `home` of some plan.
    pub fn arrival(&self, from: NodeId, at: Millis, home: NodeId) -> Option<Millis> {
        self.arrivals.get(&home)?.earliest(from, at)
    }
}

/// Where and when each plan is submitted. That can be before it begins.
fn tellings(scenario: &Scenario) -> Vec<Vec<(NodeId, Millis)>> {
    let mut told = vec![Vec::new(); scenario.submissions.len()];
    for request in &scenario.requests {
        if let Ask::Submit(first) = request.ask {
            for plan in scenario.repeats(first, 0..=u32::MAX) {
                told[plan].push((request.node, request.at));
            }
        }
    }
    told
}

/// Where and when each item appears.
fn raw_items(scenario: &Scenario) -> FxHashMap<NameKey, SmallVec<[(NodeId, Millis); 1]>> {
    let mut raw: FxHashMap<_, SmallVec<_>> = FxHashMap::default();
    raw.reserve(scenario.production.count() as usize);
    for node in scenario.fleet.ids() {
        let outages: Vec<_> = scenario.outages(node).collect();
        for item in scenario.production.items(node) {
            if !outages.iter().any(|outage| outage.contains(&item.at)) {
                raw.entry(NameKey::of(&item.name)).or_default().push((node, item.at));
            }
        }
    }
    for request in &scenario.requests {
        if let Ask::Seal { prefix } = &request.ask {
            let list = NameKey::of(&Seal::list_name(prefix));
            raw.entry(list).or_default().push((request.node, request.at));
        }
    }
    raw
}

/// Interpolates between ranks.
fn percentile_s(sorted: &[Millis], share: f64) -> u64 {
    let rank = share * sorted.len().saturating_sub(1) as f64;
    let [low, high] =
        [rank.floor(), rank.ceil()].map(|k| *sorted.get(k as usize).unwrap_or(&0) as f64);
    ((low + (high - low) * rank.fract()) / SECOND as f64).round_ties_even() as u64
}
