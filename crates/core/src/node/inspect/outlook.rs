//! Asking the policy about a plan. The ledger's runs of tasks are gathered into a few kinds, on the
//! node's thread, and the [`Inquiry`] that this gives is answered elsewhere.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ops::Range;

use super::Case;
use super::expectations::{Fate, Fates, Inquiry, Outlook};
use super::stage::standing_runs;
use super::{Inspector, PlanState, Stage};
use crate::ids::{NodeId, PlanId, TaskId};
use crate::ledger::estimates::Class;
use crate::ledger::late::Timing;
use crate::ledger::runs::ranges_of;
use crate::ledger::task::TaskCell;
use crate::node::plans::{Inputs, Known, Loans, due, pieces};
use crate::node::storage::Tenant;
use crate::plan::{Block, Plan};
use crate::policy::{
    LaneId, Limit, Load, NextStep, Pending, PutOff, Urgency, View, may_be_put_off,
};
use crate::time::{Millis, SECOND};

/// The names that are looked up to learn the sizes of lead inputs: of one block, and in all.
const LOOKS_A_BLOCK: usize = 16;
const MOST_LOOKS: usize = 256;
/// No more tasks than this are taken to share one lead input.
const MOST_SHARERS: usize = 64;

/// A plan as it is, or as a planner thinks of making it.
pub(super) struct Subject<'a> {
    /// `None` for one that has not been submitted.
    pub id: Option<PlanId>,
    pub known: &'a Known,
    pub runs: Vec<(Range<u32>, &'a TaskCell)>,
    pub loans: &'a Loans,
    /// Sorted ranges of [`stuck_tasks`](PlanState::stuck_tasks).
    pub stuck: &'a [Range<u32>],
}

/// The sizes of the lead inputs that are here, by the class of the tasks that read them.
#[derive(Default)]
struct LeadSizes {
    known: BTreeMap<Class, u64>,
    looks: usize,
}

impl LeadSizes {
    /// The bytes of lead input for each task of the block, or 0 if none like it is here.
    fn of(&mut self, node: &Inspector<'_>, plan: &Plan, block: &Block) -> u64 {
        if block.input_count == 0 {
            return 0;
        }
        let (class, lead) = (Class::of(block), |task| plan.input(task, block.lead));
        let stride = block.tasks.len().div_ceil(LOOKS_A_BLOCK);
        for task in block.tasks.clone().step_by(stride) {
            if self.known.contains_key(&class) || self.looks == MOST_LOOKS {
                break;
            }
            self.looks += 1;
            let size = node.copies(&lead(task)).first().map(|copy| copy.item.blob.size);
            self.known.extend(size.map(|size| (class, node.node.cx.full_size(size))));
        }
        let Some(size) = self.known.get(&class) else { return 0 };
        let (first, tasks) = (lead(block.tasks.start), block.tasks.clone().take(MOST_SHARERS));
        size / tasks.take_while(|&task| lead(task) == first).count().max(1) as u64
    }
}

impl<'a> Inspector<'a> {
    /// `None` if this node does not follow the plan's tasks. `stuck` are the sorted ranges of that
    /// state's [`stuck_tasks`](PlanState::stuck_tasks), which take too long to find here.
    pub fn inquire(&self, state: &PlanState, stuck: &[Range<u32>]) -> Option<Inquiry> {
        let own = Subject { runs: state.cells(), stuck, ..self.subject(state.id)? };
        self.inquire_about(Some(&own), &self.rivals(Some(state.id)))
    }

    /// All of that in one step, for a driver that has no other thread.
    pub fn outlook(&self, id: PlanId) -> Option<Outlook> {
        let state = self.with_suppliers(self.plan_state(id)?);
        self.inquire(&state, &ranges_of(state.stuck_tasks())).map(Inquiry::answer)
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

    /// With no plan of its `own`, the inquiry is only into how the others would fare.
    pub(super) fn inquire_about(
        &self,
        own: Option<&Subject<'_>>,
        rivals: &[Subject<'_>],
    ) -> Option<Inquiry> {
        let (cx, summary) = (&self.node.cx, self.node.summary());
        let view = View { now: self.mission_time(), local_now: self.now, ..summary.view() };
        let mut sizes = LeadSizes::default();
        let fates = own.map(|own| self.fates(&view, own, &mut sizes)).unwrap_or_default();
        if own.is_some_and(|own| fates.values().sum::<u32>() < own.known.header.tasks) {
            return None;
        }
        let rival = |it: &Subject<'_>| {
            Some((it.id?, it.known.header.name.clone(), self.fates(&view, it, &mut sizes)))
        };
        let rivals = Vec::from_iter(rivals.iter().filter_map(rival));
        let mut pending = BTreeMap::<Pending, u32>::new();
        for ((.., fate), tasks) in rivals.iter().flat_map(|(.., fates)| fates).chain(&fates) {
            if let Fate::Pending(kind) = fate {
                let all = pending.entry(*kind).or_default();
                *all = all.saturating_add(*tasks);
            }
        }
        let pending = Vec::from_iter(pending);
        let is_home = own.is_some_and(|own| own.known.home == cx.me);
        Some(Inquiry {
            reckoning: cx.policy.borrow().outlook(&view, &pending),
            late: own.and_then(|own| own.id).map_or(0, |id| cx.ledger.untimed_late_tasks(id)),
            room_bytes: is_home.then(|| self.node.storage.room_for(cx, Tenant::Output)),
            fates,
            rivals,
            pending,
        })
    }

    fn fates(&self, view: &View<'_>, subject: &Subject<'_>, sizes: &mut LeadSizes) -> Fates {
        let Subject { known, runs, loans, stuck, .. } = subject;
        let base = subject.id.and_then(|plan| self.base(plan));
        let (mut fates, mut runs) = (Fates::new(), &runs[..]);
        let short =
            Vec::from_iter(view.fleet.ids().filter(|&it| self.report(it).is_short_of_links));
        let is_short = |node| short.binary_search(&node).is_ok();
        for block in known.plan.blocks() {
            let Range { start, end } = block.tasks;
            runs = &runs[runs.partition_point(|(tasks, _)| tasks.end <= start)..];
            let within =
                runs.iter().take_while(|(tasks, _)| tasks.start < end).flat_map(|(tasks, cell)| {
                    let loans = pieces(loans, tasks.start.max(start)..tasks.end.min(end));
                    loans.flat_map(move |(tasks, lent)| {
                        let parts = if cell.closed {
                            vec![(tasks, Inputs::All)]
                        } else {
                            known.by_inputs(tasks, block)
                        };
                        parts.into_iter().map(move |(tasks, inputs)| (tasks, *cell, lent, inputs))
                    })
                });
            let mut model = None;
            let is_tied = LazyCell::new(|| self.node.cx.is_tied(block));
            let put_off_by = LazyCell::new(|| {
                match self.node.cx.hosts(block.demand(view.fleet)).all(is_short) {
                    true => PutOff::ByAllHosts,
                    false => PutOff::ByHolder,
                }
            });
            for (tasks, cell, lent, inputs) in within {
                let amended = cell.orders.as_ref().and_then(|orders| orders.priority);
                let priority = amended.map_or(block.priority, |(_, priority)| priority);
                let due = due(&known.header, block, Some(cell));
                let base = base.zip(subject.id.map(|plan| TaskId { plan, index: tasks.start }));
                let stage = self.chances.stage(Case { block: Some(block), base }, Some(cell));
                let fate = self.next_step(view, stage, cell, inputs, due).map_or_else(
                    |fate| fate,
                    |(node, step)| {
                        let model =
                            *model.get_or_insert_with(|| self.model(view, known, block, sizes));
                        let priority = lent.map_or(priority, |lent| lent.priority.max(priority));
                        let lane = LaneId {
                            urgency: Urgency { due, priority, home: known.home },
                            ..model.lane
                        };
                        let unaware =
                            step != NextStep::Trip && self.may_be_unaware(view, node, known);
                        let is_put_off = step != NextStep::Trip
                            && is_short(node)
                            && may_be_put_off(view.fleet, view.now, lane.urgency, *is_tied);
                        Fate::Pending(Pending {
                            lane,
                            span: due - known.header.submitted,
                            node,
                            step,
                            unaware,
                            put_off: is_put_off.then(|| *put_off_by),
                            ..model
                        })
                    },
                );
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

    /// What all unfinished tasks of a block share, as for one that this node holds.
    fn model(
        &self,
        view: &View<'_>,
        known: &Known,
        block: &Block,
        sizes: &mut LeadSizes,
    ) -> Pending {
        let (expected, demand) = (self.node.cx.ledger.expected(block), block.demand(view.fleet));
        let runtime = expected.runtime.max(1);
        let width = demand.cores().saturating_mul(if block.verify { 2 } else { 1 });
        let rate = |node| f64::from(view.fleet.node(node).slots) * view.fleet.node(node).speed;
        Pending {
            lane: LaneId {
                width: width.try_into().unwrap_or(u16::MAX),
                ..LaneId::new(known.block_urgency(block), runtime)
            },
            runtime,
            span: block.deadline,
            node: view.me,
            step: NextStep::RunThere,
            unaware: false,
            put_off: None,
            lead_bytes: sizes.of(self, &known.plan, block),
            output_bytes: expected.output_bytes,
            fitting_slots: demand
                .is_choosy()
                .then(|| demand.hosts().map(rate).sum::<f64>().ceil() as u32),
        }
    }

    /// Where the tasks of a cell wait, and for what. If they wait for nothing, their fate.
    fn next_step(
        &self,
        view: &View<'_>,
        stage: Stage,
        cell: &TaskCell,
        inputs: Inputs,
        due: Millis,
    ) -> Result<(NodeId, NextStep), Fate> {
        match stage {
            Stage::Accepted => Err(match cell.timing {
                Timing::Late => Fate::Lost(Limit::Overdue),
                Timing::Unknown if due < view.now => Fate::Untimed,
                Timing::Unknown | Timing::OnTime => Fate::OnTime,
            }),
            Stage::Failing | Stage::Disputed | Stage::Failed | Stage::Cancelled => {
                Err(Fate::Lost(Limit::Stopped))
            }
            Stage::Skipped => Err(Fate::Lost(Limit::MissingInputs)),
            _ if due <= view.now => Err(Fate::Lost(Limit::Overdue)),
            Stage::Local | Stage::Saved => {
                let maker = standing_runs(cell).next().map_or(view.me, |run| run.id.start.node);
                Ok((self.in_fleet(maker), NextStep::Trip))
            }
            Stage::Waiting | Stage::Unknown => {
                let holder = self.in_fleet(cell.holder().unwrap_or(view.me));
                let step = match inputs {
                    Inputs::All => NextStep::RunAnywhere,
                    _ if self.is_idle(view, holder) => NextStep::Inputs,
                    Inputs::Lead => NextStep::RunAnywhere,
                    Inputs::NoLead => NextStep::RunThere,
                };
                Ok((holder, step))
            }
        }
    }

    /// This node stands in for one that its fleet file lacks.
    fn in_fleet(&self, node: NodeId) -> NodeId {
        if self.fleet().contains(node) { node } else { self.node.cx.me }
    }

    /// The later repeats of a standing plan are handed out long before they begin.
    fn may_be_unaware(&self, view: &View<'_>, node: NodeId, known: &Known) -> bool {
        let is_later = known.plan.def().repeat().is_some_and(|it| it.number > it.first);
        let age = view.now.saturating_sub(known.header.submitted);
        !is_later
            && self.is_away(node)
            && self.heard(node).unwrap_or(view.silence(node)) + SECOND >= age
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
