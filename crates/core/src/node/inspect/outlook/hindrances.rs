//! What can keep tasks from running though there are slots for them: a plan that is still on its way,
//! hosts that never stay up, absent witnesses, and inputs on other nodes than the holder.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::Subject;
use crate::fleet::Forecast;
use crate::ids::{NodeId, StartId, TaskId};
use crate::ledger::task::TaskCell;
use crate::ledger::terms::{PanelId, Terms};
use crate::node::context::{Stage, live_runs};
use crate::node::directory::Known;
use crate::node::inspect::Inspector;
use crate::node::inspect::expectations::Absentees;
use crate::plan::{Block, Outline, Plan};
use crate::policy::{Limit, View};
use crate::time::{Millis, SECOND};

/// A host that has been switched off this often in a row before a run could end will be again.
const HABIT: usize = 2;
/// The inputs that one outlook traces to their sources: of one task unless more are to spare, of all
/// that gather, and of all others.
const LOOKS_A_TASK: u32 = 1024;
const LOOKS_FOR_GATHERS: u32 = 16_384;
const LOOKS_FOR_OTHERS: u32 = 1024;
/// A task with more inputs than this counts as one that gathers.
const FEW_INPUTS: u32 = 16;
/// The other plans whose outputs a plan's inputs are compared with.
const MOST_LOOKALIKES: usize = 16;

/// When a node with slots has a plan.
#[derive(Clone, Copy)]
pub(super) enum Arrival {
    /// In mission time.
    At(Millis),
    /// The forecast tells nothing of the time after this.
    NotBefore(Millis),
}

impl Arrival {
    /// When tasks can begin, or why they cannot by this time.
    pub fn by(self, latest: Millis) -> Result<Millis, Limit> {
        match self {
            Self::At(time) if time <= latest => Ok(time),
            Self::NotBefore(time) if time < latest => Err(Limit::BeyondForecast),
            _ => Err(Limit::Uplink),
        }
    }
}

/// The looks that one outlook has left.
pub(super) struct Looks {
    for_gathers: u32,
    for_others: u32,
    for_samples: u32,
}

impl Looks {
    pub const ALL: Self = Self {
        for_gathers: LOOKS_FOR_GATHERS,
        for_others: LOOKS_FOR_OTHERS,
        for_samples: LOOKS_FOR_OTHERS,
    };
    pub const NONE: Self = Self { for_gathers: 0, for_others: 0, for_samples: 0 };

    /// `None` if there are too few for so many tasks.
    pub fn left_for(&mut self, block: &Block, tasks: u32) -> Option<&mut u32> {
        let left = if gathers(block) { &mut self.for_gathers } else { &mut self.for_others };
        let needed = tasks.saturating_mul(block.input_count.min(LOOKS_A_TASK));
        (1..=*left).contains(&needed).then_some(left)
    }
}

pub(super) fn gathers(block: &Block) -> bool {
    block.gather || block.input_count > FEW_INPUTS
}

impl Inspector<'_> {
    /// Some plans that make names in the same folders as these.
    pub fn makers_beside(&self, names: &Outline) -> Vec<Arc<Plan>> {
        let folders = names.prefixes();
        let folders = folders.filter_map(|it| Some(&it[..=it.iter().rposition(|&b| b == b'/')?]));
        let makers = self.node.plans.makers_under(folders).into_iter().take(MOST_LOOKALIKES);
        makers.filter_map(|id| self.plan(id).cloned()).collect()
    }

    /// Whether this node has the name, knows a task that makes it, or knows that it will never exist.
    pub fn accounts_for(&self, name: &str) -> bool {
        self.producer(name).is_some()
            || !self.copies(name).is_empty()
            || self.is_void(name)
            || self.node.plans.is_of_unmade_repeat(&self.node.cx, name, true)
    }

    /// Only a node without slots, such as one on Earth, may have to wait for a pass.
    pub(super) fn arrival(&self, view: &View<'_>, subject: &Subject<'_>) -> Arrival {
        let (cx, known) = (&self.node.cx, subject.known);
        let has_slots = |node| view.fleet.node(node).slots > 0;
        let has_it = |node| has_slots(node) && !self.may_be_unaware(view, node, subject);
        if view.fleet.ids().any(has_it) || !view.fleet.ids().any(has_slots) {
            return Arrival::At(0);
        }
        let (contacts, sent) = (&view.forecast.contacts, known.header.submitted.min(view.now));
        if !contacts.iter().any(|it| it.a == view.me || it.b == view.me) {
            let is_in_touch = view.fleet.ids().any(|it| has_slots(it) && self.is_relayed(it));
            return if is_in_touch { Arrival::At(0) } else { Arrival::NotBefore(0) };
        }
        let stored = subject.id.and_then(|id| cx.ledger.definitions(id).next());
        let bytes = stored.unwrap_or_else(|| known.plan.to_bytes()).len() as u64;
        // A forecast that came after the plan may lack the pass that carried it.
        let published = cx.ledger.edition.map_or(0, |it| Millis::from(it.revision) * SECOND);
        if sent < published.min(contacts[0].start) {
            return Arrival::NotBefore(0);
        }
        match earliest_arrival(view.forecast, (sent, view.me), bytes, has_slots) {
            Some(time) => Arrival::At(time),
            None => Arrival::NotBefore(contacts.iter().map(|it| it.end).max().unwrap_or(0)),
        }
    }

    /// Whether every host of the block is switched off before a run can end: by what the fleet has
    /// learned of the runtime, or by how long the host has stayed up since the plan began.
    pub(super) fn is_always_cut_short(&self, known: &Known, block: &Block) -> bool {
        let cx = &self.node.cx;
        let age = self.mission_time().saturating_sub(known.header.submitted);
        let expected = cx.ledger.expected(block).runtime;
        let cuts_short = |host: NodeId| {
            let runtime = (expected as f64 / cx.fleet.node(host).speed) as Millis;
            if let Some(wake) = cx.fleet.power.of(host).longest_wake() {
                return wake < runtime;
            }
            let uptimes = Vec::from_iter(cx.clocks.uptimes(host, age, self.now));
            uptimes.len() > HABIT && uptimes.iter().all(|&uptime| uptime < runtime)
        };
        let mut hosts = cx.hosts(block.demand(&cx.fleet)).peekable();
        !cx.keeps_checkpoints(block) && hosts.peek().is_some() && hosts.all(cuts_short)
    }

    /// The nodes that have what a task needs, however indirectly, and that is not here. Also gives
    /// whether a gather among them has inputs that were not traced.
    pub(super) fn sources(
        &self,
        view: &View<'_>,
        subject: &Subject<'_>,
        task: u32,
        looks: &mut u32,
    ) -> (BTreeSet<NodeId>, bool) {
        let plan = &subject.known.plan;
        let maker = |cell: &TaskCell| Some(live_runs(cell).next()?.id.start.node);
        let (mut sources, mut seen, mut pending) = (BTreeSet::new(), BTreeSet::new(), vec![task]);
        let mut is_partial = false;
        while let Some(task) = pending.pop() {
            let block = plan.block(task);
            let holder = subject.cell(task).and_then(TaskCell::holder);
            let busy_holder = holder.filter(|&it| it != view.me && !self.is_idle(view, it));
            let stride = block.input_count.div_ceil(LOOKS_A_TASK.max(*looks / 2)).max(1);
            is_partial |= gathers(block) && (stride > 1 || *looks < block.input_count);
            for position in (0..block.input_count).step_by(stride as usize).take(*looks as usize) {
                *looks -= 1;
                let name = plan.input(task, position);
                if !self.copies(&name).is_empty() || self.is_void(&name) {
                    continue;
                }
                if let Some(before) = plan.producer(&name) {
                    let Some(cell) = subject.cell(before).filter(|it| !it.closed) else { continue };
                    match maker(cell) {
                        Some(maker) => _ = sources.insert(maker),
                        None => {
                            if seen.insert(before) {
                                pending.push(before);
                            }
                        }
                    }
                } else if let Some(other) = self.producer(&name) {
                    sources.extend(self.place_of_result(other));
                } else {
                    let named = || name.split('/').find_map(|part| view.fleet.find(part));
                    sources.extend(busy_holder.filter(|_| position == block.lead).or_else(named));
                }
            }
        }
        sources.retain(|&node| view.fleet.contains(node));
        (sources, is_partial)
    }

    /// Those that the first, the middle and the last of these tasks share, where not all can be traced.
    pub(super) fn common_sources(
        &self,
        view: &View<'_>,
        subject: &Subject<'_>,
        Range { start, end }: Range<u32>,
        looks: &mut Looks,
    ) -> BTreeSet<NodeId> {
        if gathers(subject.known.plan.block(start)) {
            return BTreeSet::new();
        }
        let samples = [start, start.midpoint(end - 1), end - 1].into_iter();
        let sources = samples.map(|it| self.sources(view, subject, it, &mut looks.for_samples).0);
        let mut common = sources.reduce(|a, b| &a & &b).unwrap_or_default();
        common.retain(|&node| !self.is_in_reach(node));
        common
    }

    /// Votes take a majority, and the first term of some witnesses takes more.
    pub(super) fn absentees(&self, subject: &Subject<'_>) -> Absentees {
        let (cx, witnesses) = (&self.node.cx, &subject.known.header.witnesses);
        let founding = Terms::of(cx.fleet.electors(witnesses));
        let terms = cx.ledger.terms(PanelId::of(witnesses)).map_or(&founding, |it| &**it);
        let may_return = |&node: &NodeId| cx.fleet.contains(node) && !self.is_retired(node);
        let (present, nodes): (Vec<_>, Vec<_>) =
            terms.parties().into_iter().filter(may_return).partition(|&it| self.is_in_reach(it));
        let start = |node| {
            let seated = terms.live().find_map(|term| term.start_of(node));
            seated.unwrap_or(StartId { node, nonce: [0; 6] })
        };
        let is_enough = |&count: &usize| {
            let answers = |node| present.contains(&node) || nodes[..count].contains(&node);
            let answer = |node| answers(node).then(|| start(node));
            terms.are_settled_by(answer, |node| cx.ledger.is_destroyed(node))
        };
        // If a retired one is needed, it never comes.
        let never = usize::from(!terms.parties().iter().all(may_return));
        match (0..=nodes.len()).find(is_enough).unwrap_or(nodes.len().max(never)) {
            0 => Absentees::default(),
            needed => Absentees { nodes, needed },
        }
    }

    /// `None` once it is accepted, and so on several nodes.
    fn place_of_result(&self, task: TaskId) -> Option<NodeId> {
        match self.stage(task) {
            Stage::Local | Stage::Saved => Some(self.best_run(task)?.0.start.node),
            Stage::Waiting => self.cell(task)?.holder(),
            _ => None,
        }
    }
}

/// When so many bytes that are on a node at some time can be whole on a goal, if nothing else is sent.
fn earliest_arrival(
    forecast: &Forecast,
    start: (Millis, NodeId),
    bytes: u64,
    is_goal: impl Fn(NodeId) -> bool,
) -> Option<Millis> {
    let (mut queue, mut reached) = (BTreeSet::from([start]), BTreeSet::new());
    while let Some((time, node)) = queue.pop_first() {
        if is_goal(node) {
            return Some(time);
        }
        if !reached.insert(node) {
            continue;
        }
        let mut unsent_bits = BTreeMap::new();
        for contact in forecast.contacts.iter().filter(|it| it.end > time) {
            let Some((_, to, bps)) = contact.directions().find(|it| it.0 == node) else { continue };
            let (bits, from) =
                (unsent_bits.entry(to).or_insert(8 * bytes), contact.start.max(time));
            let carried = bps.saturating_mul(contact.end.saturating_sub(from)) / SECOND;
            if (1..=carried).contains(bits) {
                let sent = from + *bits * SECOND / bps;
                queue.insert((sent.saturating_add(contact.delay), to));
            }
            *bits = bits.saturating_sub(carried);
        }
    }
    None
}
