//! Asking the policy about a plan. The ledger's runs of tasks are gathered into a few kinds, on the
//! node's thread, and the [`Inquiry`] that this gives is answered elsewhere.

mod claimable;
mod hindrances;

use std::cell::{Cell, LazyCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;

use self::hindrances::{Looks, gathers};
use super::expectations::{Fate, Fates, Inquiry, Outlook, Sources};
use super::{Inspector, PlanState};
use crate::fleet::Role;
use crate::ids::{NodeId, PlanId, TaskId};
use crate::ledger::estimates::Class;
use crate::ledger::runs::ranges_of;
use crate::ledger::task::TaskCell;
use crate::ledger::timing::Timing;
use crate::needs::UnsureNodes;
use crate::node::context::{Case, Stage, live_runs};
use crate::node::directory::{Inputs, Known, Loans, due, pieces};
use crate::node::storage::Tenant;
use crate::plan::{Block, Plan};
use crate::policy::{
    Hosts, LaneId, Limit, Load, NextStep, Pending, PutOff, Urgency, View, may_be_put_off,
};
use crate::time::{Millis, SECOND};

/// The names that are looked up to learn the sizes of lead inputs: of one block, and in all.
const LOOKS_A_BLOCK: usize = 16;
const MOST_LOOKS: usize = 256;
/// No more tasks than this are taken to share one lead input.
const MOST_SHARERS: usize = 64;

/// Each kind of gather whose inputs were not all traced costs a trip from every node.
const MOST_UNTRACED_KINDS: usize = 16;

/// A plan as it is, or as a planner thinks of making it.
pub(super) struct Subject<'a> {
    /// `None` for one that has not been submitted.
    pub id: Option<PlanId>,
    pub known: &'a Known,
    pub runs: Vec<(Range<u32>, &'a TaskCell)>,
    pub loans: &'a Loans,
    /// Sorted ranges of [`hopeless_tasks`](PlanState::hopeless_tasks).
    pub stuck: &'a [Range<u32>],
    /// The tasks that are asked about, if not all. The others still compete for the slots.
    pub asked: Option<&'a [Range<u32>]>,
    /// Every node is supposed to have had the plan before it begins.
    pub is_known_ahead: bool,
}

impl Subject<'_> {
    fn without(&self, tasks: &RangeSet<u32>) -> Self {
        let runs = self.runs.iter().flat_map(|(run, cell)| tasks.gaps(run).map(|run| (run, *cell)));
        Self { runs: runs.collect(), ..*self }
    }

    fn cell(&self, task: u32) -> Option<&TaskCell> {
        let run = self.runs.get(self.runs.partition_point(|(tasks, _)| tasks.end <= task))?;
        run.0.contains(&task).then_some(run.1)
    }
}

/// What is found out while the tasks of one outlook are sorted into kinds.
struct Survey {
    sizes: LeadSizes,
    looks: Looks,
    /// Each with the number that stands for it.
    sources: BTreeMap<Sources, u32>,
    untraced: BTreeSet<Pending>,
    /// A rival only takes slots, so it does not matter where its inputs are.
    is_own: bool,
}

impl Survey {
    fn fate(&mut self, kind: Pending, sources: Option<Sources>) -> Fate {
        if let Some(trip) = sources.as_ref().and_then(|it| it.untraced) {
            if self.untraced.len() == MOST_UNTRACED_KINDS && !self.untraced.contains(&trip) {
                return Fate::Lost(Limit::UntracedInputs);
            }
            self.untraced.insert(trip);
        }
        let next = self.sources.len() as u32;
        let sources = sources.map(|sources| *self.sources.entry(sources).or_insert(next));
        Fate::Pending(Pending { sources, ..kind })
    }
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
    /// state's [`hopeless_tasks`](PlanState::hopeless_tasks), which take too long to find here.
    pub fn inquire(
        &self,
        state: &PlanState,
        asked: &[Range<u32>],
        stuck: &[Range<u32>],
    ) -> Option<Inquiry> {
        let own =
            Subject { runs: state.cells(), stuck, asked: Some(asked), ..self.subject(state.id)? };
        self.inquire_about(Some(&own), &self.rivals(Some(state.id)))
    }

    /// All of that in one step, for a driver that has no other thread.
    pub fn outlook(&self, id: PlanId) -> Option<Outlook> {
        let state = self.with_suppliers(self.plan_state(id)?);
        self.inquire(&state, &[state.all()], &ranges_of(state.hopeless_tasks()))
            .map(Inquiry::answer)
    }

    pub(super) fn subject(&self, id: PlanId) -> Option<Subject<'a>> {
        let known = self.node.plans.get(&id)?;
        let runs = self.node.cx.ledger.tasks(id, 0..known.header.tasks);
        let runs = runs.map(|(tasks, cell)| (tasks, &**cell)).collect();
        Some(Subject {
            id: Some(id),
            known,
            runs,
            loans: &known.loans,
            stuck: &[],
            asked: None,
            is_known_ahead: false,
        })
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
        let forecast = &self.node.cx.forecast;
        let view =
            View { now: self.mission_time(), local_now: self.now, forecast, ..summary.view() };
        let mut survey = Survey {
            sizes: LeadSizes::default(),
            looks: Looks::ALL,
            sources: BTreeMap::new(),
            untraced: BTreeSet::new(),
            is_own: true,
        };
        // A replaced task is neither on time nor missed: the revision's outlook has its successor.
        let mut left_out =
            own.and_then(|own| own.id).map(|id| self.replaced(id)).unwrap_or_default();
        let mut unasked = None;
        if let Some(own @ Subject { asked: Some(asked), .. }) = own {
            let asked = RangeSet::from_iter(asked.iter().filter(|it| !it.is_empty()).cloned());
            unasked = Some(own.without(&asked).without(&left_out)).filter(|it| !it.runs.is_empty());
            left_out.extend(asked.gaps(&(0..own.known.header.tasks)));
        }
        let standing = own.map(|own| own.without(&left_out));
        let fates = standing.map(|own| self.fates(&view, &own, &mut survey)).unwrap_or_default();
        (survey.looks, survey.is_own) = (Looks::NONE, false);
        let count =
            |own: &Subject| left_out.gaps(&(0..own.known.header.tasks)).map(|it| it.len()).sum();
        if (fates.values().sum::<u32>() as usize) < own.map_or(0, count) {
            return None;
        }
        let rival = |it: &Subject<'_>| {
            Some((it.id?, it.known.header.name.clone(), self.fates(&view, it, &mut survey)))
        };
        let rivals = Vec::from_iter(rivals.iter().chain(&unasked).filter_map(rival));
        let mut pending = BTreeMap::<Pending, u32>::new();
        for ((.., fate), tasks) in rivals.iter().flat_map(|(.., fates)| fates).chain(&fates) {
            if let Fate::Pending(kind) = fate {
                let all = pending.entry(*kind).or_default();
                *all = all.saturating_add(*tasks);
            }
        }
        let is_on_surface =
            |&node: &NodeId| view.fleet.node(node).role != Role::Archive && !self.is_retired(node);
        let from_all = |trip| {
            let nodes = view.fleet.ids().filter(is_on_surface);
            (trip, Vec::from_iter(nodes.map(|node| Pending { node, ..trip })))
        };
        let untraced = BTreeMap::from_iter(survey.untraced.into_iter().map(from_all));
        let traced = survey.sources.keys().map(|sources| &sources.trips);
        for &trip in traced.chain(untraced.values()).flatten() {
            pending.entry(trip).or_default();
        }
        let absentees = own.map(|own| self.absentees(own)).unwrap_or_default();
        for (.., fate) in fates.keys() {
            if let &Fate::Pending(kind) = fate {
                absentees.trips(kind).for_each(|trip| _ = pending.entry(trip).or_default());
            }
        }
        let pending = Vec::from_iter(pending);
        let is_home = own.is_some_and(|own| own.known.home == cx.me);
        Some(Inquiry {
            reckoning: cx.policy.borrow().outlook(&view, &pending),
            late: own.and_then(|own| own.id).map_or(0, |id| cx.ledger.untimed_late_tasks(id)),
            room_bytes: is_home.then(|| self.node.storage.room_for(cx, Tenant::Output)),
            sources: survey.sources.into_iter().map(|(it, number)| (number, it)).collect(),
            with_copies: own.map(|own| self.holders_with_unseen_copies(own)).unwrap_or_default(),
            retired: view.fleet.ids().filter(|&it| self.is_retired(it)).collect(),
            absentees,
            untraced,
            fates,
            rivals,
            pending,
        })
    }

    fn fates(&self, view: &View<'_>, subject: &Subject<'_>, survey: &mut Survey) -> Fates {
        let unsure = self.unsure_nodes();
        let Subject { known, runs, loans, stuck, .. } = subject;
        let base = subject.id.and_then(|plan| self.base(plan));
        let (mut fates, mut runs) = (Fates::new(), &runs[..]);
        let short =
            Vec::from_iter(view.fleet.ids().filter(|&it| self.report(it).is_short_of_links));
        let is_short = |node| short.binary_search(&node).is_ok();
        let arrival = LazyCell::new(|| self.arrival(view, subject));
        let leads = &Cell::new(if survey.is_own { claimable::LOOKS } else { 0 });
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
                        let parts = parts
                            .into_iter()
                            .flat_map(move |it| self.by_reach(subject, cell, it, leads));
                        parts.map(move |(tasks, inputs)| (tasks, *cell, lent, inputs))
                    })
                });
            let (mut model, mut hosts) = (None, BTreeMap::new());
            let lacks_program = LazyCell::new(|| self.hosts_without_program(block).is_some());
            let is_cut_short = LazyCell::new(|| self.is_always_cut_short(known, block));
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
                let unhindered = |(node, step)| match step {
                    NextStep::Trip => Ok((node, step, 0)),
                    _ if *lacks_program => Err(Fate::Lost(Limit::NoProgram)),
                    _ if *is_cut_short => Err(Fate::LostAt(Limit::Restarts, node)),
                    _ => Ok((node, step, arrival.by(due).map_err(Fate::Lost)?)),
                };
                let next = self.next_step(view, stage, cell, inputs, due).and_then(unhindered);
                let fate = next.map_or_else(
                    |fate| fate,
                    |(node, step, arrival)| {
                        let sizes = &mut survey.sizes;
                        let model = *model
                            .get_or_insert_with(|| self.model(view, known, block, &unsure, sizes));
                        let begins = known.header.submitted.max(arrival);
                        let hosts = hosts.entry((begins, due));
                        let priority = lent.map_or(priority, |lent| lent.priority.max(priority));
                        let lane = LaneId {
                            urgency: Urgency { due, priority, home: known.home },
                            ..model.lane
                        };
                        let unaware =
                            step != NextStep::Trip && self.may_be_unaware(view, node, subject);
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
                            hosts: *hosts.or_insert_with(|| hosts_of(view, block, begins..due)),
                            arrival,
                            ..model
                        })
                    },
                );
                let later = &stuck[stuck.partition_point(|it| it.end <= tasks.start)..];
                let overlaps = later.iter().take_while(|it| it.start < tasks.end);
                let stuck = overlaps.map(|it| it.end.min(tasks.end) - it.start.max(tasks.start));
                let stuck = if matches!(fate, Fate::Pending(_)) { stuck.sum() } else { 0 };
                let mut add = |fate, count| {
                    if count > 0 {
                        *fates.entry((block.tasks.start, priority, fate)).or_default() += count;
                    }
                };
                if let Fate::Pending(kind) = fate
                    && (kind.step != NextStep::Trip && inputs != Inputs::All && stuck == 0)
                {
                    let Some(looks) = survey.looks.left_for(block, tasks.len() as u32) else {
                        let is_partial = survey.is_own && gathers(block);
                        let looks = &mut survey.looks;
                        let nodes = self.common_sources(view, subject, tasks.clone(), looks);
                        let sources = Sources::of(kind, (nodes, is_partial), false);
                        add(survey.fate(kind, sources), tasks.len() as u32);
                        continue;
                    };
                    let traced = tasks.map(|task| self.sources(view, subject, task, looks));
                    for nodes in Vec::from_iter(traced) {
                        // A busy holder may have been given what this node has not.
                        let are_needed = kind.node == view.me
                            || subject.id.is_none()
                            || kind.step == NextStep::Inputs && known.home == view.me;
                        add(survey.fate(kind, Sources::of(kind, nodes, are_needed)), 1);
                    }
                } else {
                    add(Fate::Lost(Limit::MissingInputs), stuck);
                    add(fate, tasks.len() as u32 - stuck);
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
        unsure: &UnsureNodes,
        sizes: &mut LeadSizes,
    ) -> Pending {
        let (expected, demand) = (self.node.cx.ledger.expected(block), block.demand(view.fleet));
        let repeated = unsure.share_repeated(block, view.fleet);
        let runtime = ((expected.runtime as f64 * (1.0 + repeated)) as Millis).max(1);
        let width = demand.cores().saturating_mul(if block.verify { 2 } else { 1 });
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
            output_bytes: if block.is_on_request() { 0 } else { expected.output_bytes },
            process: block.output().map(|_| block.runtime),
            output: block.output().map_or(0, |output| output.own),
            may_be_empty: block.may_be_empty(),
            hosts: None,
            arrival: 0,
            sources: None,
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
            Stage::Skipped => Err(Fate::Skipped),
            _ if due <= view.now => Err(Fate::Lost(Limit::Overdue)),
            Stage::Local | Stage::Saved => {
                let maker = live_runs(cell).next().map_or(view.me, |run| run.id.start.node);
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
    fn may_be_unaware(&self, view: &View<'_>, node: NodeId, subject: &Subject<'_>) -> bool {
        let known = subject.known;
        let is_later = known.plan.def().repeat().is_some_and(|it| it.number > it.first);
        let age = view.now.saturating_sub(known.header.submitted);
        !is_later
            && !subject.is_known_ahead
            && self.is_away(node)
            && self.heard(node).unwrap_or(view.silence(node)) + SECOND >= age
    }

    /// Only this node and those in contact with it can be known to have nothing to run.
    fn is_idle(&self, view: &View<'_>, node: NodeId) -> bool {
        let is_idle = |load: &Load| {
            load.slots > 0 && load.running == 0 && load.lanes.iter().all(|lane| lane.ready == 0)
        };
        match self.node.neighbours.peers.get(&node) {
            Some(peer) => peer.load.as_ref().is_some_and(is_idle),
            None => node == view.me && is_idle(&view.load),
        }
    }
}

/// What the block's hosts can give in this span of mission time, unless the market bounds its tasks by that.
fn hosts_of(view: &View<'_>, block: &Block, span: Range<Millis>) -> Option<Hosts> {
    let demand = Some(block.demand(view.fleet))
        .filter(|demand| demand.is_choosy() || demand.device().is_some() || block.rides())?;
    let (mut slots, mut work) = (0.0, 0.0);
    for host in demand.hosts() {
        let spec = view.fleet.node(host);
        let on_device = demand.share_of(host).most_on_device(spec);
        let usable = on_device.map_or(spec.slots, |runs| spec.slots.min(runs * demand.cores()));
        slots += f64::from(usable) * spec.speed;
        work += view.work_in(host, usable, span.clone());
    }
    Some(Hosts { slots: slots.ceil() as u32, work: work as Millis })
}
