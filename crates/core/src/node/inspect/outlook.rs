//! How many of a plan's tasks are expected on time, and what keeps the others from it.
//!
//! This gathers the ledger's runs of tasks into a few kinds, and the policy gives each its chance.

use std::collections::BTreeMap;
use std::ops::Range;

use super::stage::standing_runs;
use super::{Inspector, Stage};
use crate::ids::{NodeId, PlanId};
use crate::ledger::task::TaskCell;
use crate::node::plans::{Inputs, Known, Loans, due, pieces};
use crate::node::storage::Tenant;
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

/// A plan as it is, or as a planner thinks of making it.
pub(super) struct Subject<'a> {
    /// `None` for one that has not been submitted.
    pub id: Option<PlanId>,
    pub known: &'a Known,
    pub runs: Vec<(Range<u32>, &'a TaskCell)>,
    pub loans: &'a Loans,
    /// Sorted ranges of [`stuck_tasks`](super::PlanState::stuck_tasks).
    pub stuck: &'a [Range<u32>],
}

/// How many tasks there are of each block, priority and fate.
type Fates = BTreeMap<(u32, u8, Fate), u32>;

/// The policy's answer for all plans together, since they bid for the same slots.
pub(super) struct Survey {
    /// In the order of the subjects.
    fates: Vec<Fates>,
    pending: Vec<(Pending, u32)>,
    prospects: Vec<Prospect>,
}

impl Survey {
    fn prospect(&self, kind: &Pending) -> &Prospect {
        &self.prospects[self.pending.partition_point(|(it, _)| it < kind)]
    }

    /// How many of a subject's unfinished tasks are expected on time.
    pub fn still_to_come(&self, subject: usize) -> f64 {
        let expected = |((.., fate), &tasks): (&(u32, u8, Fate), &u32)| match fate {
            Fate::Pending(kind) => f64::from(tasks) * self.prospect(kind).expected,
            _ => 0.0,
        };
        self.fates[subject].iter().map(expected).sum()
    }
}

impl<'a> Inspector<'a> {
    /// `None` if this node does not follow the plan's tasks. `stuck` are the sorted ranges of
    /// [`stuck_tasks`](super::PlanState::stuck_tasks), which take too long to find here.
    pub fn outlook(&self, id: PlanId, stuck: &[Range<u32>]) -> Option<Outlook> {
        let mut subjects = vec![Subject { stuck, ..self.subject(id)? }];
        subjects.extend(self.rivals(Some(id)));
        self.outlook_of(&subjects[0], &self.survey(&subjects))
    }

    pub(super) fn subject(&self, id: PlanId) -> Option<Subject<'a>> {
        let known = self.node.plans.get(&id)?;
        let runs = self.node.cx.ledger.tasks(id, 0..known.header.tasks);
        let runs = runs.map(|(tasks, cell)| (tasks, &**cell)).collect();
        Some(Subject { id: Some(id), known, runs, loans: &known.loans, stuck: &[] })
    }

    /// The other plans that want slots. One that dozes has had nothing to run for a while.
    pub(super) fn rivals(&self, of: Option<PlanId>) -> Vec<Subject<'a>> {
        let is_live = |known: &Known| known.live_blocks(self.mission_time()).next().is_some();
        let open = self.node.plans.open().filter(|&(id, known)| Some(id) != of && is_live(known));
        open.filter_map(|(id, _)| self.subject(id)).collect()
    }

    pub(super) fn survey(&self, subjects: &[Subject<'_>]) -> Survey {
        let summary = self.node.summary();
        let view = View { now: self.mission_time(), local_now: self.now, ..summary.view() };
        let fates = Vec::from_iter(subjects.iter().map(|subject| self.fates(&view, subject)));
        let mut pending = BTreeMap::<Pending, u32>::new();
        for ((.., fate), tasks) in fates.iter().flatten() {
            if let Fate::Pending(kind) = fate {
                *pending.entry(*kind).or_default() += tasks;
            }
        }
        let pending = Vec::from_iter(pending);
        let prospects = self.node.cx.policy.borrow().outlook(&view, &pending);
        Survey { fates, pending, prospects }
    }

    /// That of the survey's first subject.
    pub(super) fn outlook_of(&self, subject: &Subject<'_>, survey: &Survey) -> Option<Outlook> {
        let (known, own) = (subject.known, &survey.fates[0]);
        if own.values().sum::<u32>() < known.header.tasks {
            return None;
        }
        let awaited = own.iter().filter(|((.., fate), _)| matches!(fate, Fate::Pending(_)));
        let bytes =
            |block| self.node.cx.ledger.expected(known.plan.block(block)).output_bytes as f64;
        let needed: f64 =
            awaited.map(|(&(block, ..), &tasks)| bytes(block) * f64::from(tasks)).sum();
        let fits =
            self.node.storage.room_for(&self.node.cx, Tenant::Output) as f64 / needed.max(1.0);
        let fits = if known.home == self.node.cx.me { fits } else { 1.0 };
        // Home counts its late tasks for the whole plan, so they are spread over those now due.
        let judged: u32 = own.iter().filter(|(it, _)| it.2 == Fate::Accepted).map(|it| it.1).sum();
        let late = f64::from(subject.id.map_or(0, |id| self.node.cx.ledger.late_tasks(id)))
            / f64::from(judged.max(1));
        let (certain, mut accepted) = (Prospect::certain(), Prospect::certain());
        accepted.narrow(Limit::Overdue, [1.0 - late; 3]);

        let mut outlook = Outlook::default();
        for (&(block, priority, fate), &count) in own {
            let tasks = f64::from(count);
            let prospect = match fate {
                Fate::OnTime => certain.clone(),
                Fate::Accepted => accepted.clone(),
                Fate::Lost(limit) => Prospect::lost_to(limit),
                Fate::Pending(kind) => {
                    let mut prospect = survey.prospect(&kind).clone();
                    // A planner can still make room, which the high figure counts on.
                    prospect.narrow(Limit::FullDisk, [fits, fits, 1.0]);
                    for &(limit, share) in &prospect.losses {
                        *outlook.by_node.entry((limit, kind.node)).or_default() += tasks * share;
                    }
                    outlook.awaiting_inputs +=
                        if kind.step == NextStep::Inputs { count } else { 0 };
                    prospect
                }
            };
            outlook.all.add(tasks, &prospect);
            outlook.by_priority.entry(priority).or_default().add(tasks, &prospect);
            outlook.by_block.entry(block).or_default().add(tasks, &prospect);
        }
        Some(outlook)
    }

    fn fates(&self, view: &View<'_>, subject: &Subject<'_>) -> Fates {
        let Subject { known, runs, loans, stuck, .. } = subject;
        let (mut fates, mut runs) = (Fates::new(), &runs[..]);
        for block in known.plan.blocks() {
            let runtime = self.node.cx.ledger.expected(block).runtime.max(1);
            let width = block.demand(view.fleet).cores().try_into().unwrap_or(u16::MAX);
            let Range { start, end } = block.tasks;
            runs = &runs[runs.partition_point(|(tasks, _)| tasks.end <= start)..];
            let within =
                runs.iter().take_while(|(tasks, _)| tasks.start < end).flat_map(|(tasks, cell)| {
                    let tasks = tasks.start.max(start)..tasks.end.min(end);
                    pieces(loans, tasks).map(move |(tasks, lent)| (tasks, *cell, lent))
                });
            for (tasks, cell, lent) in within {
                let amended = cell.orders.as_ref().and_then(|orders| orders.priority);
                let priority = amended.map_or(block.priority, |(_, priority)| priority);
                let urgency = lent.map_or(priority, |lent| lent.priority.max(priority));
                let fate =
                    self.fate(view, known, (tasks.start, block, cell), (runtime, width, urgency));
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
        (task, block, cell): (u32, &Block, &TaskCell),
        (runtime, width, priority): (Millis, u16, u8),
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
                let step = match known.inputs(task, block) {
                    Inputs::All => NextStep::RunAnywhere,
                    _ if self.is_idle(view, holder) => NextStep::Inputs,
                    Inputs::Lead => NextStep::RunAnywhere,
                    Inputs::NoLead => NextStep::RunThere,
                };
                (holder, step)
            }
        };
        let lane =
            LaneId { width, ..LaneId::new(Urgency { due, priority, home: known.home }, runtime) };
        Fate::Pending(Pending { lane, runtime, span: due - known.header.submitted, node, step })
    }

    /// Only this node and those in contact with it can be known to have nothing to run.
    fn is_idle(&self, view: &View<'_>, node: NodeId) -> bool {
        let is_idle = |load: &Load| {
            load.slots > 0 && load.running == 0 && load.lanes.iter().all(|lane| lane.ready == 0)
        };
        match self.node.transport.peers().get(&node) {
            Some(peer) => peer.load.as_ref().is_some_and(is_idle),
            None => node == view.me && is_idle(&view.load),
        }
    }
}
