//! How many of a plan's tasks are expected on time, and what keeps the others from it.
//!
//! This gathers the ledger's runs of tasks into a few kinds, and the policy gives each its chance.

use std::collections::BTreeMap;
use std::ops::Range;

use super::stage::standing_runs;
use super::{Inspector, Stage};
use crate::ids::{NodeId, PlanId};
use crate::ledger::task::TaskCell;
use crate::node::known::{Inputs, Known};
use crate::node::lateness::due;
use crate::node::room::Tenant;
use crate::plan::Block;
use crate::policy::{LaneId, Limit, Load, NextStep, Pending, Prospect, Urgency, View};
use crate::time::Millis;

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
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    /// Accepted, and the deadline is yet to come.
    OnTime,
    /// Accepted, before or after a deadline that has passed.
    Accepted,
    Lost(Limit),
    Pending(Pending),
}

impl Expectation {
    fn add(&mut self, tasks: f64, prospect: &Prospect) {
        self.tasks += tasks;
        self.low += tasks * prospect.low;
        self.on_time += tasks * prospect.expected;
        self.high += tasks * prospect.high;
        for &(limit, share) in &prospect.losses {
            *self.losses.entry(limit).or_default() += tasks * share;
        }
    }
}

impl Inspector<'_> {
    /// `None` if this node does not follow the plan's tasks. `stuck` are the sorted ranges of
    /// [`stuck_tasks`](super::PlanState::stuck_tasks), which take too long to find here.
    pub fn outlook(&self, id: PlanId, stuck: &[Range<u32>]) -> Option<Outlook> {
        let known = self.node.plans.get(&id)?;
        let view = View { now: self.mission_time(), local_now: self.now, ..self.node.view() };
        let own = self.fates(&view, id, known, stuck);
        if own.values().sum::<u32>() < known.header.tasks {
            return None;
        }
        // Other plans bid for the same slots. One that dozes has had nothing to run for a while.
        let rivals = self
            .node
            .plans
            .open()
            .filter(|(it, known)| *it != id && known.live_blocks(view.now).next().is_some());
        let rivals = rivals.flat_map(|(id, known)| self.fates(&view, id, known, &[]));
        let mut pending = BTreeMap::<Pending, u32>::new();
        for ((.., fate), tasks) in own.clone().into_iter().chain(rivals) {
            if let Fate::Pending(kind) = fate {
                *pending.entry(kind).or_default() += tasks;
            }
        }
        let pending = Vec::from_iter(pending);
        let mut prospects = self.node.policy.borrow().outlook(&view, &pending);
        let awaited = own.iter().filter(|((.., fate), _)| matches!(fate, Fate::Pending(_)));
        let bytes = |block| self.node.ledger.expected(known.plan.block(block)).output_bytes as f64;
        let needed: f64 =
            awaited.map(|(&(block, ..), &tasks)| bytes(block) * f64::from(tasks)).sum();
        let fits = self.node.room_for(Tenant::Output) as f64 / needed.max(1.0);
        if known.home == view.me && fits < 1.0 {
            // A planner can still make room, which the high figure counts on.
            prospects.iter_mut().for_each(|it| it.narrow(Limit::FullDisk, [fits, fits, 1.0]));
        }
        // Home counts its late tasks for the whole plan, so they are spread over those now due.
        let judged: u32 = own.iter().filter(|(it, _)| it.2 == Fate::Accepted).map(|it| it.1).sum();
        let late = f64::from(self.node.ledger.late_tasks(id)) / f64::from(judged.max(1));
        let (certain, mut accepted) = (Prospect::certain(), Prospect::certain());
        accepted.narrow(Limit::Overdue, [1.0 - late; 3]);

        let mut outlook = Outlook::default();
        for ((block, priority, fate), count) in own {
            let tasks = f64::from(count);
            let prospect = match fate {
                Fate::OnTime => &certain,
                Fate::Accepted => &accepted,
                Fate::Lost(limit) => &Prospect::lost_to(limit),
                Fate::Pending(kind) => {
                    let prospect = &prospects[pending.partition_point(|(it, _)| *it < kind)];
                    for &(limit, share) in &prospect.losses {
                        *outlook.by_node.entry((limit, kind.node)).or_default() += tasks * share;
                    }
                    outlook.awaiting_inputs +=
                        if kind.step == NextStep::Inputs { count } else { 0 };
                    prospect
                }
            };
            outlook.all.add(tasks, prospect);
            outlook.by_priority.entry(priority).or_default().add(tasks, prospect);
            outlook.by_block.entry(block).or_default().add(tasks, prospect);
        }
        Some(outlook)
    }

    /// How many tasks there are of each block, priority and fate.
    fn fates(
        &self,
        view: &View<'_>,
        id: PlanId,
        known: &Known,
        stuck: &[Range<u32>],
    ) -> BTreeMap<(u32, u8, Fate), u32> {
        let mut fates = BTreeMap::new();
        for block in known.plan.blocks() {
            let runtime = self.node.ledger.expected(block).runtime.max(1);
            let width = block.demand(view.fleet).cores().try_into().unwrap_or(u16::MAX);
            for (tasks, cell) in self.node.ledger.tasks(id, block.tasks.clone()) {
                let amended = cell.orders.as_ref().and_then(|orders| orders.priority);
                let priority = amended.map_or(block.priority, |(_, priority)| priority);
                let fate = self.fate(view, known, (tasks.clone(), block, cell), (runtime, width));
                let later = &stuck[stuck.partition_point(|it| it.end <= tasks.start)..];
                let overlaps = later.iter().take_while(|it| it.start < tasks.end);
                let stuck = overlaps.map(|it| it.end.min(tasks.end) - it.start.max(tasks.start));
                let stuck = if matches!(fate, Fate::Pending(_)) { stuck.sum() } else { 0 };
                let parts =
                    [(Fate::Lost(Limit::MissingInputs), stuck), (fate, tasks.len() as u32 - stuck)];
                for (fate, count) in parts.into_iter().filter(|&(_, count)| count > 0) {
                    *fates.entry((block.tasks.start, priority, fate)).or_default() += count;
                }
            }
        }
        fates
    }

    /// The first of a run of tasks stands for all, since they share a cell.
    fn fate(
        &self,
        view: &View<'_>,
        known: &Known,
        (tasks, block, cell): (Range<u32>, &Block, &TaskCell),
        (runtime, width): (Millis, u16),
    ) -> Fate {
        let due = due(&known.header, block, Some(cell));
        let (node, step) = match self.stage(Some(cell)) {
            Stage::Accepted if view.now <= due => return Fate::OnTime,
            Stage::Accepted => return Fate::Accepted,
            Stage::Failed | Stage::Cancelled => return Fate::Lost(Limit::Stopped),
            Stage::Skipped => return Fate::Lost(Limit::MissingInputs),
            _ if due <= view.now => return Fate::Lost(Limit::Overdue),
            Stage::Local | Stage::Saved => (
                standing_runs(cell).next().map_or(view.me, |run| run.id.start.node),
                NextStep::Trip,
            ),
            Stage::Waiting | Stage::Unknown => {
                let holder = cell.holder().unwrap_or(view.me);
                let step = match known.inputs(tasks.start, block) {
                    Inputs::All => NextStep::RunAnywhere,
                    _ if self.is_idle(view, holder) => NextStep::Inputs,
                    Inputs::Lead => NextStep::RunAnywhere,
                    Inputs::NoLead => NextStep::RunThere,
                };
                (holder, step)
            }
        };
        let lent = known.by_urgency(tasks, cell).next();
        let priority = lent.map_or(block.priority, |(.., urgency)| urgency.priority);
        let lane =
            LaneId { width, ..LaneId::new(Urgency { due, priority, home: known.home }, runtime) };
        Fate::Pending(Pending { lane, runtime, span: due - known.header.submitted, node, step })
    }

    /// Only this node and those in contact with it can be known to have nothing to run.
    fn is_idle(&self, view: &View<'_>, node: NodeId) -> bool {
        let is_idle = |load: &Load| {
            load.slots > 0 && load.running == 0 && load.lanes.iter().all(|lane| lane.ready == 0)
        };
        match self.node.peers.get(&node) {
            Some(peer) => peer.load.as_ref().is_some_and(is_idle),
            None => node == view.me && is_idle(&view.load),
        }
    }
}
