//! A plan that this node knows, and which of its tasks' inputs are here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::deadlines::EXACT_DEADLINES;
use super::fitting::fits;
use super::lending::{Amendment, Loans, Need, pieces};
use super::rivals::by_new_rule;
use super::voids::Voids;
use super::{Directory, OLD};
use crate::fleet::Fleet;
use crate::ids::{NodeId, PlanId};
use crate::ledger::runs::{Shared, ranges_of};
use crate::ledger::shard::BATCH_TASKS;
use crate::ledger::task::TaskCell;
use crate::ledger::{BatchId, Header};
use crate::plan::{Block, Dozing, Plan};
use crate::policy::Urgency;
use crate::time::Millis;

/// A task with more inputs gathers, and is no step of a chain.
pub const STEP_INPUTS: u32 = 16;
/// A result with more readers is a shared input, which they do not follow.
const STEP_READERS: usize = 4;

#[derive(Debug)]
pub struct Known {
    pub plan: Dozing,
    pub header: Shared<Header>,
    /// The home that scheduling aims at.
    pub home: NodeId,
    /// By batch number, for the batches that any local input touches.
    pub presence: FxHashMap<u32, Presence>,
    /// The batches that still have a task to accept.
    pub open_batches: BTreeSet<u32>,
    voids: Voids,
    /// Tasks that have an input here only from a source that they may not read.
    pub held_back: BTreeSet<u32>,
    /// For tasks that this node may bid for, the bytes that it has of their inputs.
    pub side_bytes: BTreeMap<u32, u64>,
    pub loans: Loans,
    pub tokens: Tokens,
    /// Some task may need one that needs a third.
    pub has_chains: bool,
    /// A fleet file that this start has had could run all its tasks.
    pub has_fitted: bool,
    /// See [`by_new_rule`].
    pub by_new_rule: Option<(Vec<NodeId>, PlanId)>,
    /// Its blocks' deadlines in order, if those or the amended and lent ones are too many to keep apart.
    pub many_deadlines: Option<Box<[Millis]>>,
    /// It came when many other plans were open.
    pub shares_lanes: bool,
    /// Some of its tasks have no inputs, or can run on only some nodes, which may lack them.
    is_claimable_bare: bool,
    /// The batches with a task that is claimed without its lead input, which is void or stranded.
    pub bare_batches: BTreeSet<u32>,
}

/// For each task of a batch, how many of its inputs are here, and whether the lead is.
#[derive(Debug)]
pub struct Presence {
    counts: Counts,
    leads: u32,
}

#[derive(Debug)]
enum Counts {
    Each(Box<[u32]>),
    /// For a plan that dozes: where each run of equal counts ends, and its count.
    Runs(Box<[(usize, u32)]>),
}

impl Counts {
    fn get(&self, at: usize) -> u32 {
        match self {
            Self::Each(counts) => counts[at],
            Self::Runs(runs) => runs[runs.partition_point(|&(end, _)| end <= at)].1,
        }
    }

    /// How many counts in a row equal this one, up to `most`.
    fn alike_from(&self, at: usize, most: usize) -> u32 {
        let alike = match self {
            Self::Each(counts) => {
                counts[at..at + most].iter().take_while(|&&it| it == counts[at]).count()
            }
            Self::Runs(runs) => runs[runs.partition_point(|&(end, _)| end <= at)].0 - at,
        };
        alike.min(most) as u32
    }

    fn each(&mut self) -> &mut [u32] {
        match self {
            Self::Each(counts) => counts,
            Self::Runs(_) => {
                *self = Self::Each((0..BATCH_TASKS as usize).map(|at| self.get(at)).collect());
                self.each()
            }
        }
    }

    fn shrink(&mut self) {
        if let Self::Each(counts) = self {
            let is_last = |&at: &usize| counts.get(at + 1) != Some(&counts[at]);
            *self = Self::Runs(
                (0..counts.len()).filter(is_last).map(|at| (at + 1, counts[at])).collect(),
            );
        }
    }
}

/// The bit of a count that says that the lead is here.
const LEAD: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Inputs {
    NoLead,
    Lead,
    All,
}

fn is_claimable_bare(plan: &Plan, fleet: &Fleet) -> bool {
    plan.blocks().iter().any(|block| block.input_count == 0 || block.demand(fleet).is_choosy())
}

impl Directory {
    /// Call when the fleet's kinds have changed.
    pub fn refit(&mut self, fleet: &Arc<Fleet>) {
        self.filed.refit(fleet.clone());
        for (_, known) in self.loaded_mut().filter(|(_, it)| !it.open_batches.is_empty()) {
            known.is_claimable_bare = is_claimable_bare(&known.plan, fleet);
            known.has_fitted |= fits(&known.plan, fleet);
        }
    }
}

impl Known {
    pub fn new(plan: Arc<Plan>, header: Shared<Header>, fleet: &Fleet) -> Self {
        let deadlines: BTreeSet<_> = plan.blocks().iter().map(|block| block.deadline).collect();
        Self {
            home: header.homes[0],
            open_batches: (0..plan.task_count().div_ceil(BATCH_TASKS)).collect(),
            shares_lanes: false,
            has_fitted: fits(&plan, fleet),
            by_new_rule: by_new_rule(&plan, &header, fleet),
            has_chains: plan.may_have_chain_of(3),
            many_deadlines: (deadlines.len() > EXACT_DEADLINES).then(|| Box::from_iter(deadlines)),
            presence: FxHashMap::default(),
            voids: Voids::default(),
            bare_batches: BTreeSet::new(),
            held_back: BTreeSet::new(),
            side_bytes: BTreeMap::new(),
            loans: Loans::new(),
            tokens: Tokens::Uncounted,
            is_claimable_bare: is_claimable_bare(&plan, fleet),
            plan: Dozing::new(plan),
            header,
        }
    }

    /// The blocks that can still be on time at this mission time, or only just cannot.
    pub fn live_blocks(&self, now: Millis) -> impl Iterator<Item = &Block> {
        let age = now.saturating_sub(self.header.submitted);
        self.plan
            .awake()
            .into_iter()
            .flat_map(Plan::blocks)
            .filter(move |block| age / 2 < block.deadline)
    }

    /// Whether all its tasks are long overdue.
    pub fn is_old(&self, now: Millis) -> bool {
        self.header.submitted.saturating_add(OLD) < now && self.live_blocks(now).next().is_none()
    }

    pub fn blocks_awake(&self) -> u64 {
        self.plan.awake().map_or(0, |plan| plan.blocks().len() as u64)
    }

    /// Gives up the memory that makes the plan quick to use.
    pub fn doze(&mut self, fleet: &Arc<Fleet>) {
        self.plan.doze(fleet);
        for presence in self.presence.values_mut() {
            presence.counts.shrink();
        }
        self.presence.shrink_to_fit();
    }

    pub fn inputs(&self, index: u32, block: &Block) -> Inputs {
        self.inputs_by(self.presence.get(&(index / BATCH_TASKS)), index, block)
    }

    /// Cuts tasks of one batch and block by which of their inputs are here.
    pub fn by_inputs(&self, tasks: Range<u32>, block: &Block) -> Vec<(Range<u32>, Inputs)> {
        let presence = self.presence.get(&(tasks.start / BATCH_TASKS));
        let is_plain = self.held_back.is_empty() && self.voids.is_empty();
        let (mut parts, mut first) = (Vec::<(Range<u32>, Inputs)>::new(), tasks.start);
        while first < tasks.end {
            let alike = |it: &Presence| {
                it.counts.alike_from((first % BATCH_TASKS) as usize, (tasks.end - first) as usize)
            };
            let end = if is_plain {
                presence.map_or(tasks.end, |it| first + alike(it))
            } else {
                first + 1
            };
            let inputs = self.inputs_by(presence, first, block);
            match parts.last_mut() {
                Some((last, same)) if *same == inputs => last.end = end,
                _ => parts.push((first..end, inputs)),
            }
            first = end;
        }
        parts
    }

    fn inputs_by(&self, presence: Option<&Presence>, index: u32, block: &Block) -> Inputs {
        let count =
            presence.map_or(0, |presence| presence.counts.get((index % BATCH_TASKS) as usize));
        let voids = self.voids.count(index);
        let has_none = voids > 0 && self.voids.emptied.contains(&index);
        if (count & !LEAD) + voids == block.input_count && !has_none {
            if self.held_back.contains(&index) { Inputs::Lead } else { Inputs::All }
        } else if count & LEAD != 0 || voids > 0 && self.is_void(index, block.lead) {
            Inputs::Lead
        } else {
            Inputs::NoLead
        }
    }

    /// The open batches in which this node may have a task's lead input, or need none.
    pub fn runnable_batches(&self) -> impl Iterator<Item = u32> {
        let inputless = self.is_claimable_bare;
        let has_lead = |number| self.presence.get(number).is_some_and(|batch| batch.leads > 0);
        let is_bare = move |number| inputless || self.bare_batches.contains(number);
        self.open_batches.iter().filter(move |number| is_bare(number) || has_lead(number)).copied()
    }

    /// False only if all these tasks, which are of one batch, have [`Inputs::NoLead`] and need their lead.
    pub fn may_have_lead(&self, tasks: Range<u32>) -> bool {
        if self.is_claimable_bare || !self.voids.is_empty() {
            return true;
        }
        let first = (tasks.start % BATCH_TASKS) as usize;
        match self.presence.get(&(tasks.start / BATCH_TASKS)).map(|presence| &presence.counts) {
            Some(Counts::Each(counts)) => {
                counts[first..first + tasks.len()].iter().any(|count| count & LEAD != 0)
            }
            counts => counts.is_some(),
        }
    }

    /// The name of a task's lead input or, if that is void, of its first that is not.
    pub fn real_lead(&self, index: u32) -> Option<String> {
        let block = self.plan.block(index);
        let mut positions = (0..block.input_count).filter(|&it| !self.is_void(index, it));
        let first = positions.next()?;
        Some(
            self.plan
                .input(index, if self.is_void(index, block.lead) { first } else { block.lead }),
        )
    }

    /// If the task is a step of a chain, the task before it and the position of that one's result
    /// among its inputs. It reads no other result of the plan, and no hint sets the two apart.
    pub fn step_before(&self, index: u32) -> Option<(u32, u32)> {
        let count = Some(self.plan.block(index).input_count)
            .filter(|&it| self.has_chains && it <= STEP_INPUTS)?;
        let maker = |at| Some((self.plan.producer(&self.plan.input(index, at))?, at));
        let mut makers = (0..count).filter_map(maker);
        let (before, at) = makers.next().filter(|_| makers.next().is_none())?;
        let is_apart = self.plan.near(index).is_some_and(|it| Some(it) != self.plan.near(before));
        (!is_apart && !self.plan.has_more_readers(before, STEP_READERS)).then_some((before, at))
    }

    /// The steps that have this task before them, each with the position of its result.
    pub fn steps_after(&self, index: u32) -> impl Iterator<Item = (u32, u32)> {
        let mut readers = Vec::new();
        if !self.plan.has_more_readers(index, STEP_READERS) {
            self.plan.consumers(&self.plan.name(index), |tasks, _| readers.extend(tasks));
        }
        readers.into_iter().filter_map(|reader| Some((reader, self.step_before(reader)?.1)))
    }

    /// Whether the task can be handed on with its inputs, or with the step that makes one.
    pub fn can_move(&self, index: u32, block: &Block) -> bool {
        self.inputs(index, block) == Inputs::All || self.step_before(index).is_some()
    }

    pub fn is_void(&self, index: u32, position: u32) -> bool {
        self.voids.has(index, position)
    }

    /// The inputs that a task runs on.
    pub fn real_inputs(&self, index: u32) -> impl Iterator<Item = (String, u32)> {
        let inputs = self.plan.inputs(index).into_iter().zip(0..);
        inputs.filter(move |&(_, position)| !self.is_void(index, position))
    }

    /// Takes an input away from tasks that can do without it, even if it is `counted` as here.
    pub fn do_without(&mut self, tasks: Range<u32>, position: u32, counted: bool) {
        if counted {
            self.count_input(tasks.clone(), position, false);
        }
        let block = self.plan.block(tasks.start);
        if position == block.lead {
            self.bare_batches.extend(tasks.start / BATCH_TASKS..tasks.end.div_ceil(BATCH_TASKS));
        }
        self.voids.add(tasks, position, block.needed_inputs().start);
    }

    pub fn emptied(&self, tasks: Range<u32>) -> Vec<u32> {
        self.voids.emptied.range(tasks).copied().collect()
    }

    /// What a task needs for itself.
    pub fn own_need(&self, block: &Block, amendment: Amendment) -> Need {
        let due = self.due(amendment.deadline.unwrap_or(block.deadline));
        Need { due, priority: amendment.priority.unwrap_or(block.priority) }
    }

    pub(super) fn due(&self, span: Millis) -> Millis {
        self.header.submitted.saturating_add(span)
    }

    /// That of the most urgent task that a block can have, going by its own plan as it was submitted.
    pub fn block_urgency(&self, block: &Block) -> Urgency {
        let (due, priority) = (self.due(block.urgent_deadline), block.urgent_priority);
        Urgency { due, priority, home: self.home }
    }

    /// Cuts tasks that share a cell wherever their block or their urgency changes.
    pub fn by_urgency<'a>(
        &'a self,
        tasks: Range<u32>,
        cell: &TaskCell,
    ) -> impl Iterator<Item = (Range<u32>, &'a Block, Urgency)> + use<'a> {
        let amendment = Amendment::of(cell);
        self.plan.by_block(tasks).flat_map(move |(tasks, block)| {
            let own = self.own_need(block, amendment);
            pieces(&self.loans, tasks).map(move |(tasks, lent)| {
                let Need { due, priority } = lent.map_or(own, |lent| own.with_loan(lent));
                (tasks, block, Urgency { due, priority, home: self.home })
            })
        })
    }

    /// The urgency of a result's trip home. Those who lend a deadline need it made, and not there.
    pub fn homeward(&self, index: u32, cell: &TaskCell) -> Urgency {
        let own = self.own_need(self.plan.block(index), Amendment::of(cell));
        let priority = self.loans.get(&index).map_or(0, |lent| lent.priority).max(own.priority);
        Urgency { due: own.due, priority, home: self.home }
    }

    /// Those of these tasks, all of one block, that have every input that will ever exist.
    pub fn complete(&self, tasks: Range<u32>) -> Vec<Range<u32>> {
        let block = self.plan.block(tasks.start);
        let may_be_complete = |(batch, tasks): &(BatchId, Range<u32>)| {
            let first = (tasks.start % BATCH_TASKS) as usize;
            match self.presence.get(&batch.number).map(|presence| &presence.counts) {
                Some(Counts::Each(counts)) if self.voids.is_empty() => {
                    counts[first..first + tasks.len()].contains(&(LEAD | block.input_count))
                }
                counts => counts.is_some(),
            }
        };
        let tasks = BatchId::covering(PlanId([0; 8]), tasks).filter(may_be_complete);
        let tasks = tasks.flat_map(|(_, tasks)| tasks);
        ranges_of(tasks.filter(|&index| self.inputs(index, block) == Inputs::All))
    }

    /// Counts an input of these tasks in or out. Tells whether it is their lead.
    pub fn count_input(&mut self, tasks: Range<u32>, position: u32, arrived: bool) -> bool {
        let lead = position == self.plan.block(tasks.start).lead;
        // An input is void for all the tasks that share it, or for none.
        if self.is_void(tasks.start, position) {
            return lead;
        }
        let step = if lead { LEAD + 1 } else { 1 };
        for (batch, tasks) in BatchId::covering(PlanId([0; 8]), tasks) {
            if !self.open_batches.contains(&batch.number) {
                continue;
            }
            let presence = self.presence.entry(batch.number).or_insert_with(|| Presence {
                counts: Counts::Each(vec![0; BATCH_TASKS as usize].into()),
                leads: 0,
            });
            let leads = u32::from(lead) * tasks.len() as u32;
            presence.leads = if arrived { presence.leads + leads } else { presence.leads - leads };
            let first = (tasks.start % BATCH_TASKS) as usize;
            for count in &mut presence.counts.each()[first..first + tasks.len()] {
                *count = if arrived { *count + step } else { *count - step };
            }
        }
        lead
    }
}

/// Which of a plan's tokens this node has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Tokens {
    Uncounted,
    LackedSince(Millis),
    All,
}
