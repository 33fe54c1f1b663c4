//! Which released or lost results a revision makes again.
//!
//! No node can tell that such a result is deleted everywhere. Making it again ends its readers' hold on it,
//! so that is done only if nothing holds it and all that it is made of can be had. Any other is read as it
//! is, and a [search](crate::node::seeking) shows if it is lost. All that is built on it is replaced too, so
//! one of another plan is also left as it is if an accepted result among those could not be made again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use crate::ids::{PlanId, TaskId};
use crate::node::inspect::Inspector;
use crate::plan::{Health, Plan};

/// Asking the node about a name can take a read of its disk, and costs as much as this many other steps.
const STEPS_A_QUESTION: usize = 16;
const REMEMBERED_NAMES: usize = 100_000;

/// The search for those results, which goes in turns of bounded work. Each list is worked off before the next.
#[derive(Default)]
pub(super) struct Search {
    plans: BTreeMap<PlanId, Arc<Plan>>,
    /// The tasks whose results may be deleted.
    unasked: Vec<Range<TaskId>>,
    /// The inputs that may be deleted for good, and the tasks whose inputs have yet to be among those.
    inputs: Vec<Inputs>,
    unread: Vec<Range<TaskId>>,
    /// The inputs on which irreplaceable results are built.
    relied_on: Vec<Inputs>,
    /// The tasks that cannot be made again, and whose readers have yet to follow.
    lacking: Vec<Range<TaskId>>,

    all_lacking: RangeSet<TaskId>,
    lacked: FxHashMap<String, bool>,
    /// The tasks, and the blocks by their first task, whose inputs have been among those `relied_on`.
    followed: [BTreeSet<TaskId>; 2],
    gone: BTreeSet<TaskId>,
    lost: Vec<TaskId>,
    irreplaceable: Vec<TaskId>,
}

/// Some inputs that all these tasks have.
struct Inputs {
    plan: Arc<Plan>,
    readers: Range<TaskId>,
    positions: Range<u32>,
}

impl Inputs {
    /// Those that the task shares with all its block are left out, unless `with_shared`.
    fn of(task: TaskId, plan: &Arc<Plan>, with_shared: bool) -> impl Iterator<Item = Self> {
        let runs = plan.input_runs(task.index).into_iter();
        runs.filter(move |(_, is_shared)| with_shared || !is_shared).map(
            move |(positions, is_shared)| {
                let readers =
                    if is_shared { plan.block(task.index).tasks.clone() } else { task.alone() };
                Self { plan: plan.clone(), readers: TaskId::range(task.plan, readers), positions }
            },
        )
    }
}

fn next_input(open: &mut Vec<Inputs>) -> Option<(String, Range<TaskId>)> {
    loop {
        let Inputs { plan, readers, positions } = open.last_mut()?;
        if let Some(position) = positions.next() {
            return Some((plan.input(readers.start.index, position), readers.clone()));
        }
        open.pop();
    }
}

fn next_task(open: &mut Vec<Range<TaskId>>) -> Option<TaskId> {
    while open.pop_if(|tasks| tasks.is_empty()).is_some() {}
    let first = &mut open.last_mut()?.start;
    Some(std::mem::replace(first, TaskId { index: first.index + 1, ..*first }))
}

impl Search {
    pub fn new(node: &Inspector, plans: impl Iterator<Item = PlanId>) -> Self {
        let is_any_gone = node.may_any_be_gone();
        let plans = plans.take_while(|_| is_any_gone);
        let plans = BTreeMap::from_iter(plans.filter_map(|id| Some((id, node.plan(id)?.clone()))));
        let all =
            Vec::from_iter(plans.iter().map(|(&id, it)| TaskId::range(id, 0..it.task_count())));
        Self { plans, unasked: all.clone(), unread: all, ..Self::default() }
    }

    /// Tells whether the search is over.
    pub fn take_turn(&mut self, node: &Inspector, file: &Plan) -> bool {
        let mut left = STEPS_A_QUESTION * node.node.cx.limits.turn_items;
        while left > 0 {
            let Some(cost) = self.step(node, file) else { return true };
            left = left.saturating_sub(cost);
        }
        false
    }

    /// The tasks that are [`Health::Gone`], [`Health::Lost`] or [`Health::Irreplaceable`]. A lost one that
    /// cannot be made again counts as broken.
    pub fn findings(&self) -> Vec<(TaskId, Health)> {
        let health = |task| if self.gone.contains(task) { Health::Lost } else { Health::Broken };
        let lost = self.lost.iter().map(|task| (*task, health(task)));
        let irreplaceable = self.irreplaceable.iter().map(|&task| (task, Health::Irreplaceable));
        irreplaceable
            .chain(self.gone.iter().map(|&task| (task, Health::Gone)))
            .chain(lost)
            .collect()
    }

    fn step(&mut self, node: &Inspector, file: &Plan) -> Option<usize> {
        if let Some(task) = next_task(&mut self.unasked) {
            let plan = &self.plans[&task.plan];
            let name = plan.name(task.index);
            if node.is_deleted(&name, Inspector::is_taken_for_released) {
                self.gone
                    .extend((!node.chances.may_strand(plan.block(task.index))).then_some(task));
                self.lost.extend(node.node.lookup().is_nowhere(&name).then_some(task));
            }
        } else if let Some((name, readers)) = next_input(&mut self.inputs) {
            let known = self.lacked.get(&name).copied();
            if known.unwrap_or_else(|| self.lacks(node, name)) {
                self.note_lacking(readers);
                self.inputs.pop();
            }
            return Some(known.map_or(STEPS_A_QUESTION, |_| 1));
        } else if let Some(task) = next_task(&mut self.unread) {
            let plan = &self.plans[&task.plan];
            self.inputs.extend(Inputs::of(
                task,
                plan,
                plan.block(task.index).tasks.start == task.index,
            ));
            return Some(1);
        } else if let Some((name, _)) = next_input(&mut self.relied_on) {
            for maker in node.node.plans.producers(&name) {
                self.follow(node, maker);
                let plain = || self.plans[&maker.plan].plain_name(maker.index);
                if self.gone.contains(&maker) && file.producer(&plain()).is_none() {
                    self.note_lacking(TaskId::range(maker.plan, maker.alone()));
                }
            }
        } else {
            let task = next_task(&mut self.lacking)?;
            self.give_up(node, task);
        }
        Some(STEPS_A_QUESTION)
    }

    /// A mere doubt replaces nothing, but it does spare what could then not be made again.
    fn lacks(&mut self, node: &Inspector, name: String) -> bool {
        let lacks = node.is_deleted(&name, Inspector::may_be_released)
            && !node.is_void(&name)
            && !node.node.plans.producers(&name).any(|it| self.gone.contains(&it));
        if self.lacked.len() == REMEMBERED_NAMES {
            self.lacked.clear();
        }
        self.lacked.insert(name, lacks);
        lacks
    }

    fn note_lacking(&mut self, tasks: Range<TaskId>) {
        self.lacking.extend(self.all_lacking.gaps(&tasks));
        self.all_lacking.insert(tasks);
    }

    /// Has the task's inputs count as relied on.
    fn follow(&mut self, node: &Inspector, task: TaskId) {
        let [tasks, blocks] = &mut self.followed;
        if tasks.insert(task)
            && let Some(plan) = self.plans.get(&task.plan).or_else(|| node.plan(task.plan))
        {
            let block = TaskId { index: plan.block(task.index).tasks.start, ..task };
            self.relied_on.extend(Inputs::of(task, plan, blocks.insert(block)));
        }
    }

    /// The task cannot be made again, and if it is gone, neither can its readers.
    fn give_up(&mut self, node: &Inspector, task: TaskId) {
        let name = self.plans[&task.plan].name(task.index);
        if node.node.cx.ledger.task(task).is_none_or(|it| it.closed && !it.is_replaced()) {
            let is_there = !node.is_deleted(&name, Inspector::is_taken_for_released);
            self.irreplaceable.extend(is_there.then_some(task));
            self.follow(node, task);
        }
        if self.gone.remove(&task) && !node.is_void(&name) {
            let mut readers = Vec::new();
            for (&id, plan) in &self.plans {
                plan.consumers(&name, |tasks, _| readers.push(TaskId::range(id, tasks)));
            }
            readers.into_iter().filter(|it| !it.is_empty()).for_each(|it| self.note_lacking(it));
        }
    }
}

impl Inspector<'_> {
    pub(super) fn may_any_be_gone(&self) -> bool {
        !self.node.storage.releases().known.is_empty()
            || !self.node.lookup().names_nowhere().is_empty()
    }

    /// Whether no node has it, or it `is_released` and nothing keeps its last copies.
    pub(super) fn is_deleted(&self, name: &str, is_released: fn(&Self, &str) -> bool) -> bool {
        self.node.lookup().is_nowhere(name)
            || is_released(self, name)
                && self.copies(name).iter().all(|it| it.released)
                && !self.node.plans.is_open_input(&self.node.cx, name)
    }
}
