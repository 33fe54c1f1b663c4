//! Plans and their tasks, one at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Inspector;
use super::plan_state::held;
use crate::ids::{NodeId, PlanId, TaskId};
use crate::ledger::task::{Run, TaskCell, Token};
use crate::ledger::terms::Base;
use crate::ledger::{Header, Shard, ShardKey};
use crate::node::context::{Case, Stage};
use crate::node::directory::due;
use crate::node::shelf::log_name;
use crate::pack::Lineage;
use crate::plan::{Outline, Plan};
use crate::time::Millis;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TaskReport {
    pub id: TaskId,
    pub name: String,
    pub kind: String,
    pub stage: Stage,
    pub priority: u8,
    /// In mission time.
    pub due: Millis,
    pub holder: Option<NodeId>,
    /// Of the accepted result.
    pub maker: Option<NodeId>,
    pub token: Option<Token>,
    /// How many of its results were refused or deleted. Each can send it back to waiting.
    pub setbacks: usize,
    /// The most time that can pass before another node may claim it.
    pub lease_left: Option<Millis>,
    pub readable: bool,
    /// Its result is here, and is empty.
    pub empty: bool,
    pub flagged: bool,
    pub withdrawn: bool,
    /// Also if it has a result that is not yet accepted, or is skipped.
    pub cancelled: bool,
    pub overridden: bool,
}

impl<'a> Inspector<'a> {
    /// The plans that this node has heard of, oldest first. It may lack their definitions.
    pub fn headers(&self) -> Vec<(PlanId, &'a Header)> {
        let mut headers: Vec<(PlanId, &Header)> = (self.node.cx.ledger.shards())
            .filter_map(|shard| match shard {
                (ShardKey::Header(id), Shard::Header(header)) => Some((id, &**header)),
                _ => None,
            })
            .collect();
        let filed = self.node.plans.filed.ids();
        headers.extend(filed.filter_map(|&id| Some((id, &**self.node.cx.ledger.header(id)?))));
        headers.sort_unstable_by_key(|&(id, header)| (header.submitted, id));
        headers
    }

    /// The plans of this name, oldest first.
    pub fn plans_named(&self, name: &str) -> Vec<PlanId> {
        let dated = |id| Some((self.node.cx.ledger.header(id)?.submitted, id));
        let plans: BTreeSet<_> = self.node.plans.named(name).filter_map(dated).collect();
        plans.into_iter().map(|(_, id)| id).collect()
    }

    /// Every plan that makes a name in the outline is among these.
    pub fn plans_within(&self, outline: &Outline) -> Vec<PlanId> {
        self.node.plans.makers_under(outline.prefixes()).into_vec()
    }

    /// Takes the first of these, and as many more as may be in memory at once.
    pub fn take_turn_of(&self, plans: &mut Vec<PlanId>) -> Vec<PlanId> {
        let (known, mut bytes) = (&self.node.plans, 0);
        let is_taken = |id: &&PlanId| {
            let has_room = bytes <= known.scale.of_turn();
            let known = has_room.then(|| known.get(id)).flatten();
            bytes += known.map_or(0, |it| it.plan.memory_bytes());
            has_room
        };
        plans.drain(..plans.iter().take_while(is_taken).count()).collect()
    }

    pub fn plan(&self, id: PlanId) -> Option<&'a Arc<Plan>> {
        self.node.plans.get(&id).map(|known| &*known.plan)
    }

    pub fn definitions(&self) -> Vec<(PlanId, Arc<Plan>)> {
        self.node.plans.iter().map(|(&id, known)| (id, known.plan.clone())).collect()
    }

    /// The task whose output has this name.
    pub fn producer(&self, name: &str) -> Option<TaskId> {
        self.node.plans.producer_of(name)
    }

    /// The tasks of all plans that make the name.
    pub fn producers(&self, name: &str) -> Vec<TaskId> {
        self.node.plans.producers(name).collect()
    }

    /// Whether it is flagged itself, or has a result that was built on a flagged name.
    pub fn is_flagged(&self, task: TaskId) -> bool {
        self.cell(task).is_some_and(|cell| {
            cell.flagged() || self.stage(task) >= Stage::Local && self.flagged_input(task).is_some()
        })
    }

    /// Whether this result has yet to get the equal second run that it needs.
    pub fn is_unconfirmed(&self, made: &Lineage) -> bool {
        let verify = self.case(made.task).block.is_some_and(|block| block.verify);
        self.cell(made.task).is_some_and(|cell| cell.awaits_second_run(made.run, verify))
    }

    pub(super) fn cell(&self, task: TaskId) -> Option<&'a TaskCell> {
        self.node.cx.ledger.task(task).map(|cell| &**cell)
    }

    pub fn stage(&self, task: TaskId) -> Stage {
        let stage = self.chances.stage(self.case(task), self.cell(task));
        let stage = stage.or_of_heir(self.cell(task), || self.node.plans.is_outvoted(task.plan));
        stage.among(|| self.has_lost_witnesses(task.plan))
    }

    /// Whether too many of the plan's witnesses are retired for any more of its tasks to become final.
    pub fn has_lost_witnesses(&self, plan: PlanId) -> bool {
        self.node.selection().has_lost_witnesses(plan)
    }

    pub(super) fn case(&self, task: TaskId) -> Case<'a> {
        // A plan that dozes is not woken for a task that needs no block.
        let plan = self
            .cell(task)
            .filter(|cell| Case::needs_block(cell))
            .and_then(|_| self.plan(task.plan));
        let base = self.base(task.plan).zip(Some(task));
        Case { block: plan.map(|plan| plan.block(task.index)), base }
    }

    pub(super) fn base(&self, plan: PlanId) -> Option<&'a Base> {
        self.node.cx.ledger.terms_of(plan)?.base.as_ref()
    }

    pub fn task(&self, id: TaskId) -> Option<TaskReport> {
        let known =
            self.node.plans.get(&id.plan).filter(|known| id.index < known.plan.task_count())?;
        let (name, block, cell) =
            (known.plan.name(id.index), known.plan.block(id.index), self.cell(id));
        let amended = cell.and_then(|cell| cell.orders.as_ref()?.priority);
        let (held, result) = (held(cell), self.choose(&name, None).ok());
        let (readable, empty) = (result.is_some(), result.is_some_and(|it| it.is_empty_result()));
        let is_lost = |run: &&Run| run.failure().is_none() && (!run.stands() || run.is_deleted());
        Some(TaskReport {
            setbacks: cell.map_or(0, |cell| cell.runs.iter().filter(is_lost).count()),
            id,
            kind: block.kind.clone(),
            stage: self.stage(id),
            priority: amended.map_or(block.priority, |(_, priority)| priority),
            due: due(&known.header, block, cell),
            holder: held.and_then(TaskCell::holder),
            maker: cell.and_then(|cell| Some(cell.accepted.first()?.start.node)),
            token: cell.and_then(|cell| cell.token),
            lease_left: held.map(|cell| self.node.cx.clocks.until_claimable(cell, self.now)),
            readable,
            empty,
            flagged: self.is_flagged(id),
            withdrawn: self.withdrawal(id).is_some(),
            cancelled: cell.is_some_and(|cell| !cell.closed && cell.cancelled()),
            overridden: cell.is_some_and(|cell| cell.is_overridden()),
            name,
        })
    }

    /// The task, and then its namesakes in the other rounds of its repeat, whose failures it shares.
    pub(super) fn in_all_rounds(&self, task: TaskId) -> impl Iterator<Item = TaskId> {
        let plans = &self.node.plans;
        let namesakes = plans.other_rounds(task.plan).flat_map(move |plan| {
            let tasks = plans.namesakes(task.plan, task.alone(), plan).into_iter().flatten();
            tasks.map(move |index| TaskId { plan, index })
        });
        std::iter::once(task).chain(namesakes)
    }

    /// A task's failed runs, each with the name of its log. Acceptance forgets the failures before
    /// it, unless a planner had asked for a retry.
    pub fn failures(&self, task: TaskId, name: &str) -> Vec<(Run, String)> {
        let runs = self.in_all_rounds(task).filter_map(|it| self.cell(it)).flat_map(|it| &it.runs);
        let logs = runs.map(|run| (run, log_name(name, run.id)));
        logs.filter(|(run, log)| run.failure().is_some() || !self.datasets(log).is_empty())
            .map(|(run, log)| (*run, log))
            .collect()
    }
}
