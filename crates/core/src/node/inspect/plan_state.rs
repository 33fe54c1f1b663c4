//! Questions about all of a plan's tasks. They take a pass over up to millions of runs, so they are
//! put to a snapshot, away from the node's thread.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::{Inspector, Obstacle, Taint};
use crate::ids::{NameKey, NodeId, PlanId, StartId, TaskId};
use crate::io::Order;
use crate::ledger::deeds::Deed;
use crate::ledger::runs::{Runs, Shared};
use crate::ledger::task::{TaskCell, is_result};
use crate::ledger::terms::Base;
use crate::ledger::timing::Timing;
use crate::ledger::undoing::OrderId;
use crate::ledger::{BatchId, Header};
use crate::node::context::{Case, Chances, Stage, live_runs};
use crate::node::directory::due;
use crate::node::plans::fact_of;
use crate::plan::Plan;
use crate::time::Millis;

/// A plan and its tokens at one moment. It shares the ledger's batches, so it is cheap to take.
#[derive(Clone)]
pub struct PlanState {
    pub id: PlanId,
    pub header: Shared<Header>,
    /// The nodes that vote on its results now.
    pub voters: Vec<NodeId>,
    /// Too many of them are retired for any more of its tasks to become final.
    pub has_lost_witnesses: bool,
    pub submitters: Vec<NodeId>,
    /// Oldest first. They are looked up with the definition.
    pub deeds: Vec<Deed>,
    /// The acting one first.
    pub homes: Vec<NodeId>,
    /// It can come later than the header.
    pub definition: Option<Arc<Plan>>,
    untimed_late: u32,
    /// This node knows the plan that stands in its place.
    is_outvoted: bool,
    /// It takes no orders, since that plan is not just another round of it.
    has_lost: bool,
    faulty: BTreeSet<NodeId>,
    /// By number.
    batches: BTreeMap<u32, Arc<Runs<TaskCell>>>,
    base: Option<Base>,
    chances: Chances,
    /// Empty but [on request](Inspector::with_suppliers).
    pub(super) suppliers: Vec<PlanState>,
    /// With those, the names that raw data is known to have, sorted.
    pub(super) raw_names: Vec<NameKey>,
    /// With those, the names that no task will be able to read.
    pub(super) barred: Vec<Obstacle>,
    /// With those, its tasks that are [tied](super::ties) to each of theirs.
    pub(super) tied: BTreeMap<TaskId, Vec<u32>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub counts: BTreeMap<Stage, u32>,
    pub flagged: u32,
    /// Accepted after their deadline.
    pub late: u32,
    /// Those whose cancel has no effect, because a retry was given apart from it.
    pub overridden: u32,
    /// Those that have a cancel, but a result or a skip keeps them from being `Cancelled`.
    pub marked: u32,
    /// The earliest deadline of a task that is still on its way, in mission time.
    pub due: Option<Millis>,
    /// How many waiting tasks each node holds.
    pub holders: BTreeMap<NodeId, u32>,
    /// How many tasks have a result that is only on each node.
    pub makers: BTreeMap<NodeId, u32>,
}

/// Each part that is set must hold.
#[derive(Clone, Debug, Default)]
pub struct TaskFilter {
    pub prefix: String,
    pub stage: Option<Stage>,
    pub holder: Option<NodeId>,
    /// Its result has no other maker that is sound. A task that is not followed here passes, since it may be so.
    pub ran_on: Option<NodeId>,
    /// Whether it is among the [`PlanState::stuck_tasks`].
    pub stuck: Option<bool>,
    /// The task's whole name.
    pub name: Option<String>,
    /// A cancel or a retry, which must have something to do for the task.
    pub open_to: Option<Order>,
}

impl TaskFilter {
    pub fn admits(&self, stage: Stage, holder: Option<NodeId>) -> bool {
        self.stage.is_none_or(|it| it == stage) && self.holder.is_none_or(|it| Some(it) == holder)
    }
}

/// A task that is not followed here stays open to both orders, so that they are refused and do not miss it.
fn is_open_to(order: &Order, cell: Option<&TaskCell>, stage: Stage) -> bool {
    cell.is_none_or(|cell| match order {
        _ if cell.closed => false,
        Order::Retry => cell.cancelled() || stage.is_ailing(),
        _ => !cell.cancelled(),
    })
}

/// Whether the node made the accepted result, or else all results so far, and no sound one made the same.
fn is_sole_maker(node: NodeId, cell: &TaskCell, faulty: &BTreeSet<NodeId>) -> bool {
    let makers = || cell.standing_runs().map(|run| run.start.node);
    makers().any(|it| it == node) && makers().all(|it| it == node || faulty.contains(&it))
}

/// The cell, if a planner is told who holds it.
pub(super) fn held(cell: Option<&TaskCell>) -> Option<&TaskCell> {
    cell.filter(|cell| cell.token.is_some() && !cell.skipped())
}

impl Inspector<'_> {
    pub fn plan_state(&self, id: PlanId) -> Option<PlanState> {
        self.bare_state(id).map(|state| self.defined(state))
    }

    /// Adds the plans on which it may wait, however indirectly, for [`PlanState::stuck_tasks`].
    pub fn with_suppliers(&self, state: PlanState) -> PlanState {
        let plans = &self.node.plans;
        let open = |id: &PlanId| plans.get(id).filter(|known| !known.open_batches.is_empty());
        let is_open = !plans.contains_key(&state.id) || open(&state.id).is_some();
        let mut readers = Vec::from_iter(state.definition.clone().filter(|_| is_open));
        let mut found = BTreeSet::from([state.id]);
        while let Some(reader) = readers.pop() {
            for maker in plans.makers_under(reader.inputs_outline().prefixes()) {
                if found.insert(maker) {
                    readers.extend(open(&maker).map(|known| Arc::clone(&known.plan)));
                }
            }
        }
        let has_skipped_result = is_open && self.has_skipped_result(&found);
        found.remove(&state.id);
        let barred = self.barred_names(&found);
        // A finished plan matters only where it has made what an open one could not, or a run that led nowhere.
        let any_matters = has_skipped_result || found.iter().any(|id| open(id).is_some());
        let defined = |id| {
            Some(PlanState { definition: Some(self.plan(id)?.clone()), ..self.bare_state(id)? })
        };
        let suppliers = found.into_iter().take_while(|_| any_matters);
        let raw_names = self.node.names.rolls().bound_names().take_while(|_| any_matters).collect();
        let mut state = PlanState {
            suppliers: suppliers.filter_map(defined).collect(),
            raw_names,
            barred,
            ..state
        };
        // Where a name has one source that is not skipped, the plans alone tell who waits for it.
        if state.suppliers.len() > 1 || !state.raw_names.is_empty() || has_skipped_result {
            state.tied = self.tied_tasks(state.id);
            for it in &mut state.suppliers {
                it.tied = self.tied_tasks(it.id);
            }
        }
        state
    }

    fn has_skipped_result(&self, among: &BTreeSet<PlanId>) -> bool {
        // No plan with a skip is filed.
        let plans = self.node.plans.in_memory().filter(|(id, _)| among.contains(id));
        let mut cells =
            plans.flat_map(|(&id, it)| self.node.cx.ledger.tasks(id, 0..it.header.tasks));
        !self.node.names.seals().is_empty()
            && cells.any(|(_, cell)| cell.skipped() && live_runs(cell).next().is_some())
    }

    /// That of a plan which has not been submitted, with its suppliers.
    pub fn state_if_submitted(&self, plan: Arc<Plan>) -> PlanState {
        let (id, tasks) = (PlanId([0; 8]), plan.task_count());
        let untouched = |(batch, tasks): (BatchId, _)| {
            (batch.number, Arc::new(Runs::single(tasks, TaskCell::default())))
        };
        self.with_suppliers(PlanState {
            id,
            header: Shared::new(Header { tasks, ..Header::default() }),
            voters: Vec::new(),
            has_lost_witnesses: false,
            submitters: Vec::new(),
            deeds: Vec::new(),
            homes: Vec::new(),
            definition: Some(plan),
            untimed_late: 0,
            is_outvoted: false,
            has_lost: false,
            faulty: BTreeSet::new(),
            batches: BatchId::covering(id, 0..tasks).map(untouched).collect(),
            base: None,
            chances: self.chances.clone(),
            suppliers: Vec::new(),
            raw_names: Vec::new(),
            barred: Vec::new(),
            tied: BTreeMap::new(),
        })
    }

    /// Oldest first. It has all definitions in memory at once.
    pub fn plan_states(&self) -> Vec<PlanState> {
        self.bare_states().into_iter().map(|state| self.defined(state)).collect()
    }

    /// The same without definitions. That is enough to count tasks, and wakes no plan that dozes.
    pub fn bare_states(&self) -> Vec<PlanState> {
        self.headers().into_iter().filter_map(|(id, _)| self.bare_state(id)).collect()
    }

    /// The same without the filed plans. It reads nothing from disk.
    pub fn unfiled_states(&self) -> Vec<PlanState> {
        let plans = &self.node.plans;
        let ids = plans.in_memory().map(|(&id, _)| id).chain(plans.undefined());
        ids.filter_map(|id| self.bare_state(id)).collect()
    }

    /// Those that have a flagged task, which are never filed.
    pub fn flagged_states(&self) -> Vec<PlanState> {
        let has_flag = |state: &PlanState| state.cells().iter().any(|(_, cell)| cell.flagged());
        self.unfiled_states().into_iter().filter(has_flag).map(|it| self.defined(it)).collect()
    }

    /// Oldest first.
    pub fn all_plans(&self) -> Vec<PlanId> {
        self.headers().into_iter().map(|(id, _)| id).collect()
    }

    /// As [`Self::all_plans`], but it may leave out any finished plan that is not among the `latest`
    /// of them. Gives the numbers of tasks and of late ones in those too, which are all accepted, and
    /// none flagged, withdrawn or outdated.
    pub fn recent_plans(&self, latest: usize) -> (Vec<PlanId>, [u64; 2]) {
        if self.taint().has_flags() {
            return (self.all_plans(), [0; 2]);
        }
        let filed = &self.node.plans.filed;
        let recent = filed.by_homes().flat_map(|(_, dated)| dated.iter().rev().take(latest));
        let invalid = self.taint().invalid_plans().into_iter().filter(|&id| filed.has(id));
        let ids =
            BTreeSet::from_iter(recent.map(|&(_, id)| id).chain(filed.stalled()).chain(invalid));
        let late = filed.late().iter().filter(|it| !ids.contains(it.0));
        let late = late.map(|(_, &count)| u64::from(count)).sum();
        let mut states = Vec::from_iter(ids.into_iter().filter_map(|id| self.bare_state(id)));
        let shown: u64 = states.iter().map(|state| u64::from(state.header.tasks)).sum();
        states.extend(self.unfiled_states());
        states.sort_unstable_by_key(|state| (state.header.submitted, state.id));
        (states.iter().map(|state| state.id).collect(), [filed.task_count() - shown, late])
    }

    /// How many plans do not doze. The node's memory follows this.
    pub fn plans_awake(&self) -> usize {
        self.node.plans.in_memory().filter(|(_, known)| known.plan.awake().is_some()).count()
    }

    /// The memory of the large plans that do not doze, filed or not.
    pub fn plan_bytes_awake(&self) -> usize {
        self.node.plans.bytes_awake()
    }

    /// How many runs of alike tasks the open plans have.
    pub fn task_runs(&self) -> usize {
        let batches = self.node.plans.open().flat_map(|(plan, known)| {
            known.open_batches.iter().map(move |&number| BatchId { plan, number })
        });
        batches.filter_map(|batch| self.node.cx.ledger.batch(batch)).map(|runs| runs.len()).sum()
    }

    fn bare_state(&self, id: PlanId) -> Option<PlanState> {
        let ledger = &self.node.cx.ledger;
        let header = ledger.header(id)?.clone();
        let batches = BatchId::covering(id, 0..header.tasks)
            .filter_map(|(batch, _)| Some((batch.number, ledger.batch(batch)?.clone())))
            .collect();
        let voters = ledger.voters(id);
        let homes = self.node.plans.homes_of(&self.node.cx, id);
        let submitters = ledger.takeovers(id).submitters(&header);
        let chances = self.chances.clone();
        Some(PlanState {
            id,
            header,
            voters,
            has_lost_witnesses: self.has_lost_witnesses(id),
            submitters,
            deeds: Vec::new(),
            homes,
            definition: None,
            untimed_late: ledger.untimed_late_tasks(id),
            is_outvoted: self.node.plans.is_outvoted(id),
            has_lost: self.node.plans.has_lost(id),
            faulty: self.node.work.checks().faulty().clone(),
            batches,
            base: self.base(id).cloned(),
            chances,
            suppliers: Vec::new(),
            raw_names: Vec::new(),
            barred: Vec::new(),
            tied: BTreeMap::new(),
        })
    }

    fn defined(&self, state: PlanState) -> PlanState {
        let definition = self.plan(state.id).cloned();
        PlanState { deeds: self.node.deeds(state.id, definition.as_deref()), definition, ..state }
    }
}

impl PlanState {
    pub fn all(&self) -> Range<u32> {
        0..self.header.tasks
    }

    /// How many more runs there may be after an order for these tasks.
    pub fn cuts_by(&self, tasks: &[Range<u32>]) -> usize {
        let ends = tasks.iter().flat_map(|it| [it.start, it.end]);
        let inner = ends.filter(|&at| 0 < at && at < self.header.tasks);
        inner.filter(|&at| self.runs(at - 1..at + 1).count() == 1).count()
    }

    /// These tasks in runs of equal state, with no gaps.
    pub fn stages(&self, tasks: Range<u32>) -> impl Iterator<Item = (Range<u32>, Stage)> {
        self.staged(tasks).map(|(tasks, _, stage)| (tasks, stage))
    }

    /// The runs, cut wherever the stage can change.
    fn staged(
        &self,
        tasks: Range<u32>,
    ) -> impl Iterator<Item = (Range<u32>, Option<&TaskCell>, Stage)> {
        self.runs(tasks).flat_map(move |(tasks, cell)| {
            let plan = self.definition.as_ref().filter(|_| cell.is_some_and(Case::needs_block));
            let whole = plan.is_none().then(|| (tasks.clone(), None));
            let parts = plan.into_iter().flat_map(move |plan| plan.by_block(tasks.clone()));
            let parts = parts.map(|(tasks, block)| (tasks, Some(block))).chain(whole);
            parts.flat_map(move |(tasks, block)| {
                // Each task that has gone ill has a finding of its own.
                let differ = |it: &TaskCell| {
                    !it.closed
                        && !it.is_given_up()
                        && (it.flagged() || it.votes.iter().any(|it| !is_result(&it.run)))
                };
                let step = if cell.is_some_and(differ) { 1 } else { tasks.len() };
                tasks.step_by(step).map(move |index| {
                    let base = self.base.as_ref().zip(Some(TaskId { plan: self.id, index }));
                    let stage = self.chances.stage(Case { block, base }, cell);
                    let stage = stage.or_of_heir(cell, || self.is_outvoted);
                    (index..index + step as u32, cell, stage.among(|| self.has_lost_witnesses))
                })
            })
        })
    }

    /// How many of these tasks a cancel or retry would stop or set going, and how many more it would
    /// only mark. A retry does nothing for a task whose runs disagree, or whose program is gone.
    pub fn changes(&self, tasks: &[Range<u32>], order: &Order) -> (u32, u32) {
        let counts = |plan: &Self| {
            let (mut stopped, mut marked) = (0u32, 0u32);
            for (run, cell, stage) in tasks.iter().flat_map(|tasks| plan.staged(tasks.clone())) {
                let count = run.len() as u32;
                let verify =
                    || plan.definition.as_ref().is_some_and(|it| it.block(run.start).verify);
                let is_held_up = || {
                    stage.is_ailing()
                        || cell.is_some_and(|cell| plan.chances.lacks_attempts(cell, verify()))
                };
                if stage == Stage::Cancelled || *order == Order::Retry && is_held_up() {
                    stopped += count;
                } else if cell.is_some_and(|cell| !cell.closed && cell.cancelled()) {
                    marked += count;
                }
            }
            (stopped, marked)
        };
        let mut plan = self.with_heirs(tasks);
        let before = counts(&plan);
        plan.suppose(tasks, order);
        let after = counts(&plan);
        let (less, more) = if *order == Order::Retry { (after, before) } else { (before, after) };
        (more.0.saturating_sub(less.0), more.1.saturating_sub(less.1))
    }

    /// As an order finds these tasks: each that has given way passes it on to its heir.
    pub fn with_heirs(&self, tasks: &[Range<u32>]) -> Self {
        let mut state = self.clone();
        for (batch, tasks) in tasks.iter().flat_map(|it| BatchId::covering(self.id, it.clone())) {
            let Some(runs) = state.batches.get_mut(&batch.number) else { continue };
            let mut heirs = Runs::default();
            for (tasks, cell) in runs.within(tasks).filter(|_| !self.has_lost) {
                if let Some(heir) = cell.heir() {
                    heirs.push(tasks, Shared::new(heir));
                }
            }
            if !heirs.is_empty() {
                Arc::make_mut(runs).overlay(&heirs);
            }
        }
        state
    }

    /// As it would be after an order for these tasks. Nothing is ordered.
    pub fn suppose(&mut self, tasks: &[Range<u32>], order: &Order) {
        let id = OrderId { start: StartId::default(), number: u32::MAX };
        for (batch, tasks) in tasks.iter().flat_map(|it| BatchId::covering(self.id, it.clone())) {
            let Some(runs) = self.batches.get_mut(&batch.number) else { continue };
            let mut facts = Runs::default();
            for (tasks, cell) in runs.within(tasks) {
                if let Some(it) = fact_of(order, cell, id, 0) {
                    facts.push(tasks.clone(), Shared::new(it));
                }
            }
            let news = runs.news_in(&facts);
            Arc::make_mut(runs).overlay(&news);
        }
    }

    pub(super) fn needs_final_inputs(&self, task: u32) -> bool {
        let mut cells = self.runs(task..task + 1).filter_map(|(_, cell)| cell);
        cells.any(|cell| self.chances.needs_final_inputs(cell))
    }

    pub(super) fn has_result(&self, task: u32) -> bool {
        let mut cells = self.runs(task..task + 1).filter_map(|(_, cell)| cell);
        cells.any(|cell| live_runs(cell).next().is_some())
    }

    pub(super) fn has_skip(&self, task: u32) -> bool {
        self.runs(task..task + 1).any(|(_, cell)| cell.is_some_and(TaskCell::skipped))
    }

    /// Whether it cannot be accepted without another run.
    pub(super) fn lacks_run(&self, task: u32, verify: bool) -> bool {
        let mut cells = self.runs(task..task + 1).filter_map(|(_, cell)| cell);
        cells.all(|it| {
            it.lacks_result(verify) && !live_runs(it).any(|run| it.is_trusted(run.id, verify))
        })
    }

    /// The runs of tasks that this node follows.
    pub(super) fn cells(&self) -> Vec<(Range<u32>, &TaskCell)> {
        self.runs(self.all()).filter_map(|(tasks, cell)| Some((tasks, cell?))).collect()
    }

    fn runs(&self, tasks: Range<u32>) -> impl Iterator<Item = (Range<u32>, Option<&TaskCell>)> {
        let mut known = BatchId::covering(self.id, tasks.clone())
            .filter_map(|(batch, tasks)| Some(self.batches.get(&batch.number)?.within(tasks)))
            .flatten()
            .peekable();
        let mut at = tasks.start;
        std::iter::from_fn(move || {
            let (run, cell) = match known.next_if(|(run, _)| run.start == at) {
                Some((run, cell)) => (run, Some(&**cell)),
                None => (at..known.peek().map_or(tasks.end, |(run, _)| run.start), None),
            };
            at = run.end;
            (!run.is_empty()).then_some((run, cell))
        })
    }

    /// A run's tasks, in parts that are due at the same mission time.
    fn dues(
        &self,
        tasks: Range<u32>,
        cell: Option<&TaskCell>,
    ) -> impl Iterator<Item = (u32, Millis)> {
        let parts = self.definition.iter().flat_map(move |plan| plan.by_block(tasks.clone()));
        parts.map(move |(tasks, block)| (tasks.len() as u32, due(&self.header, block, cell)))
    }

    pub fn progress(&self) -> Progress {
        let mut progress = Progress::default();
        self.add_progress(&[self.all()], &mut progress);
        progress
    }

    pub fn add_progress(&self, tasks: &[Range<u32>], progress: &mut Progress) {
        progress.late += self.untimed_late;
        for (tasks, cell, stage) in tasks.iter().flat_map(|tasks| self.staged(tasks.clone())) {
            let count = tasks.len() as u32;
            *progress.counts.entry(stage).or_default() += count;
            let Some(cell) = cell else { continue };
            progress.flagged += if cell.flagged() { count } else { 0 };
            progress.late += if cell.timing == Timing::Late { count } else { 0 };
            progress.overridden += if cell.is_overridden() { count } else { 0 };
            if let (Stage::Waiting, Some(holder)) = (stage, cell.holder()) {
                *progress.holders.entry(holder).or_default() += count;
            }
            if cell.cancelled() && !cell.closed && stage != Stage::Cancelled {
                progress.marked += count;
            }
            if let (Stage::Local, Some(run)) = (stage, live_runs(cell).max_by_key(|it| it.epoch)) {
                *progress.makers.entry(run.id.start.node).or_default() += count;
            }
            if stage.is_on_its_way() {
                let dues = self.dues(tasks, Some(cell)).map(|(_, due)| due);
                progress.due = dues.chain(progress.due).min();
            }
        }
    }

    /// How many of these results were built on a flagged name, leaving out those that are flagged themselves.
    pub fn built_on_flagged(&self, tasks: &[Range<u32>], taint: &Taint) -> u32 {
        let built = tasks.iter().flat_map(|tasks| taint.built_on_flagged(self.id, tasks.clone()));
        let runs = built.flat_map(|tasks| self.staged(tasks));
        let counted = runs.filter(|&(_, cell, stage)| {
            stage >= Stage::Local && !cell.is_some_and(TaskCell::flagged)
        });
        counted.map(|(tasks, ..)| tasks.len() as u32).sum()
    }

    /// How many accepted ones were built on a result in doubt, leaving out those that are in doubt themselves.
    pub fn built_on_doubted(&self, tasks: &[Range<u32>], taint: &Taint) -> u32 {
        let built = tasks.iter().flat_map(|tasks| taint.built_on_doubted(self.id, tasks.clone()));
        let runs = built.flat_map(|tasks| self.staged(tasks));
        runs.filter(|it| it.2 == Stage::Accepted).map(|(tasks, ..)| tasks.len() as u32).sum()
    }

    /// How many tasks are due at each mission time, leaving out cancelled ones.
    pub fn deadlines(&self) -> BTreeMap<Millis, u32> {
        let mut deadlines = BTreeMap::new();
        for (tasks, cell, _) in self.staged(self.all()).filter(|run| run.2 != Stage::Cancelled) {
            for (count, due) in self.dues(tasks, cell) {
                *deadlines.entry(due).or_default() += count;
            }
        }
        deadlines
    }

    /// The tasks from index `from` on that pass the filter.
    pub fn search(&self, from: u32, filter: &TaskFilter) -> impl Iterator<Item = u32> {
        let count = self.definition.as_ref().map_or(0, |plan| plan.task_count());
        let stuck = filter.stuck.map(|wanted| (wanted, self.stuck_tasks()));
        let Range { start, end } = match (&filter.name, &self.definition) {
            (Some(name), Some(plan)) => plan.producer(name).map_or(0..0, |task| task..task + 1),
            _ => 0..count,
        };
        let runs = self.staged(from.clamp(start, end)..end).filter(move |&(_, cell, stage)| {
            filter.admits(stage, held(cell).and_then(TaskCell::holder))
                && filter.ran_on.is_none_or(|node| {
                    stage == Stage::Unknown
                        || cell.is_some_and(|it| is_sole_maker(node, it, &self.faulty))
                })
                && filter.open_to.as_ref().is_none_or(|order| is_open_to(order, cell, stage))
        });
        let named = runs.flat_map(move |(tasks, ..)| {
            let plans = self.definition.iter();
            plans.flat_map(move |plan| plan.named_under(&filter.prefix, tasks.clone()))
        });
        named.filter(move |task| {
            stuck
                .as_ref()
                .is_none_or(|(wanted, stuck)| stuck.binary_search(task).is_ok() == *wanted)
        })
    }

    /// How many of these tasks are at each stage.
    pub fn count(&self, tasks: &[Range<u32>]) -> BTreeMap<Stage, u32> {
        let mut counts = BTreeMap::new();
        for (run, stage) in tasks.iter().flat_map(|tasks| self.stages(tasks.clone())) {
            *counts.entry(stage).or_default() += run.len() as u32;
        }
        counts
    }

    pub fn flagged_names(&self) -> impl Iterator<Item = String> {
        self.definition.iter().flat_map(|plan| {
            let runs = self.runs(0..plan.task_count());
            let flagged = runs.filter(|(_, cell)| cell.is_some_and(TaskCell::flagged));
            flagged.flat_map(|(tasks, _)| tasks).map(|index| plan.name(index))
        })
    }
}
