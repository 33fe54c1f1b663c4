//! The one node at which each plan's results are counted.
//!
//! That is the home that it names, or else where it was submitted. If that node is destroyed, it is the
//! first other home that is not, and what only the destroyed node had announced no longer counts.
//! But the report keeps the figures of a plan that had finished there: each task was final, or past due.

use std::sync::{Arc, LazyLock};

use corvid_core::ids::NodeId;
use corvid_core::time::Millis;
use corvid_formats::Scenario;
use corvid_formats::scenario::{Ask, FaultKind};

use crate::auditor::Auditor;
use crate::ceiling::Ceiling;
use crate::report::Cause;
use crate::tasks::Task;

#[derive(Debug)]
pub struct Homes {
    /// For each plan, its homes besides the counted one, in the order in which they joined.
    spares: Vec<Vec<Spare>>,
    destroyed: Vec<NodeId>,
    /// For each plan, the destroyed home at which it had finished.
    pub finished_at: Vec<Option<NodeId>>,
    /// Kept if it destroys a first home, since the ceiling then moves with the plan.
    scenario: Option<Arc<Scenario>>,
}

#[derive(Debug)]
struct Spare {
    node: NodeId,
    /// By task, when the node first said that its result was accepted and readable.
    final_at: Vec<Option<Millis>>,
    /// By task, when a result first came to the node's disk after it had joined.
    stored_at: Vec<Option<Millis>>,
}

impl Homes {
    pub fn of(scenario: &Scenario) -> Self {
        let destroyed = scenario.faults.iter().filter(|fault| fault.kind == FaultKind::Destroy);
        let submits = |node| scenario.submissions.iter().any(|it| it.home() == node);
        let mut homes = Self {
            spares: scenario.submissions.iter().map(|_| Vec::new()).collect(),
            destroyed: Vec::new(),
            finished_at: vec![None; scenario.submissions.len()],
            scenario: destroyed
                .map(|fault| fault.node)
                .any(submits)
                .then(|| Arc::new(scenario.clone())),
        };
        for request in &scenario.requests {
            if let Ask::Submit(plan) = request.ask
                && let submission = &scenario.submissions[plan]
                && submission.node != request.node
                && submission.plan.def().home().is_none()
            {
                for plan in scenario.repeats(plan, 0..=u32::MAX) {
                    homes.join(plan, request.node, submission.plan.task_count());
                }
            }
        }
        homes
    }

    pub fn add_plan(&mut self) {
        self.spares.push(Vec::new());
        self.finished_at.push(None);
    }

    pub fn is_destroyed(&self, node: NodeId) -> bool {
        self.destroyed.contains(&node)
    }

    fn join(&mut self, plan: usize, node: NodeId, tasks: u32) {
        if self.spare(plan, node).is_none() {
            let never = vec![None; tasks as usize];
            self.spares[plan].push(Spare { node, final_at: never.clone(), stored_at: never });
        }
    }

    fn spare(&mut self, plan: usize, node: NodeId) -> Option<&mut Spare> {
        self.spares[plan].iter_mut().find(|spare| spare.node == node)
    }
}

impl Auditor {
    pub(crate) fn note_stored(&mut self, at: Millis, node: NodeId, task: Task) {
        if node == self.tasks.home(task) {
            self.progress.journeys[task].home_at.get_or_insert(at);
        } else if let Some(spare) = self.homes.spare(task.plan, node) {
            spare.stored_at[task.index as usize].get_or_insert(at);
        }
    }

    pub(crate) fn note_final(&mut self, at: Millis, node: NodeId, task: Task) {
        let journey = &mut self.progress.journeys[task];
        // A client's note of its last answer can be later than the fault's.
        if self.homes.is_destroyed(node) {
            return;
        } else if node == self.tasks.home(task) {
            journey.final_at.get_or_insert(at);
        } else if let Some(spare) = self.homes.spare(task.plan, node) {
            spare.final_at[task.index as usize].get_or_insert(at);
        } else {
            return;
        }
        journey.announced_at.get_or_insert(at);
    }

    pub(crate) fn took_over(&mut self, at: Millis, node: NodeId, plan: usize) {
        let submitted = &self.tasks.plans[plan];
        if node == submitted.home {
            return;
        }
        let tasks = submitted.plan.task_count();
        self.homes.join(plan, node, tasks);
        self.failures.took_over(at, submitted.home);
        for task in (0..tasks).map(|index| Task { plan, index }) {
            let mut packs = self.accepted.packs(task, None);
            if packs.any(|pack| self.copies.held_since(node, pack).is_some()) {
                drop(packs);
                self.note_stored(at, node, task);
            }
        }
        self.move_count(plan);
    }

    pub(crate) fn destroyed(&mut self, at: Millis, node: NodeId) {
        if self.tasks.plans.iter().any(|plan| plan.home == node) {
            self.close_books(at, node);
        }
        self.homes.destroyed.push(node);
        for plan in 0..self.tasks.plans.len() {
            self.move_count(plan);
        }
    }

    /// Notes how the tasks of a home stand as it is destroyed. Later evidence would not tell.
    fn close_books(&mut self, at: Millis, home: NodeId) {
        let mut fates = Vec::new();
        self.review_tasks(|task, _, cause| {
            let fate = match cause {
                _ if self.tasks.home(task) != home => return,
                // A repeat that has yet to be made is late, if at all, for a reason of its own.
                _ if self.tasks.plans[task.plan].at > at + self.fleet.silence => return,
                None | Some(Cause::OnTimeAtLostHome) => Cause::OnTimeAtLostHome,
                Some(cause) if self.tasks.due(task) <= at => cause,
                Some(_) => Cause::HomeLost,
            };
            fates.push((task, fate));
        });
        for (task, fate) in fates {
            self.progress.journeys[task].at_lost_home = Some(fate);
        }
        for (plan, submitted) in self.tasks.plans.iter().enumerate() {
            let tasks = (0..submitted.plan.task_count()).map(|index| Task { plan, index });
            let is_over = |task| {
                self.progress.journeys[task].final_at.is_some() || self.tasks.due(task) <= at
            };
            if submitted.home == home
                && self.homes.finished_at[plan].is_none()
                && tasks.clone().all(is_over)
            {
                self.homes.finished_at[plan] = Some(home);
                for task in tasks {
                    let journey = &mut self.progress.journeys[task];
                    journey.finished_at = journey.final_at;
                }
            }
        }
    }

    /// Leaves a destroyed home's figures behind, for those of the next home if there is one yet.
    fn move_count(&mut self, plan: usize) {
        let Homes { spares, destroyed, finished_at, scenario } = &mut self.homes;
        let submitted = &mut self.tasks.plans[plan];
        if !destroyed.contains(&submitted.home) {
            return;
        }
        spares[plan].retain(|spare| !destroyed.contains(&spare.node));
        let next = (!spares[plan].is_empty()).then(|| spares[plan].remove(0));
        for index in 0..submitted.plan.task_count() {
            let journey = &mut self.progress.journeys[Task { plan, index }];
            journey.final_at = next.as_ref().and_then(|next| next.final_at[index as usize]);
            journey.home_at = next.as_ref().and_then(|next| next.stored_at[index as usize]);
        }
        let Some(next) = next else { return };
        submitted.home = next.node;
        if let Some(scenario) = scenario.clone() {
            let plans = self.tasks.plans.iter().zip(finished_at).take(scenario.submissions.len());
            let homes = plans.map(|(plan, finished_at)| finished_at.unwrap_or(plan.home)).collect();
            self.ceiling = LazyLock::new(Box::new(move || Ceiling::at(&scenario, homes, false)));
        }
    }
}
