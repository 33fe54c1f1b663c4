//! The scenario's tasks and raw datasets, and what depends on what.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use corvid_core::ids::{Hash, NameKey, NodeId, PlanId, TaskId};
use corvid_core::io::Order;
use corvid_core::plan::{Block, Plan, Repeat, StandingId};
use corvid_core::time::Millis;
use corvid_formats::scenario::{Ask, Scenario, Submission};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::seals::{Seal, Seals};

/// A task, by its plan's place among the scenario's submissions, which the derived plans follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Task {
    pub plan: usize,
    pub index: u32,
}

#[derive(Debug)]
pub struct Submitted {
    pub plan: Arc<Plan>,
    pub submitter: NodeId,
    /// Where its results are counted.
    pub home: NodeId,
    /// When the node took it, or else when the scenario meant it to.
    pub at: Millis,
    is_made: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Raw {
    pub hash: Hash,
    pub node: NodeId,
    pub at: Millis,
    /// The seal of a prefix of its name.
    pub seal: Option<Seal>,
}

/// What makes a dataset.
#[derive(Clone, Copy, Debug)]
pub enum Source {
    Raw(Raw),
    Task(Task),
    Missing,
}

#[derive(Debug, Default)]
pub struct Tasks {
    pub plans: Vec<Submitted>,
    /// The ids of the last of those, which are editions and revisions.
    pub derived: Vec<PlanId>,
    pub raw: FxHashMap<NameKey, Raw>,
    pub cancelled: FxHashSet<Task>,
    pub seals: Seals,
    amended: FxHashMap<Task, Millis>,
    /// The last priority that a planner gave a task after submitting it.
    priorities: FxHashMap<Task, u8>,
    ids: FxHashMap<PlanId, usize>,
    /// The repeats that read substitutes, and for their places the plans as the scenario has them.
    renewed: FxHashMap<PlanId, Arc<Plan>>,
    written: FxHashMap<usize, Arc<Plan>>,
    /// For each repeat with an accepted result, the id under which it got its first.
    carried: FxHashMap<usize, PlanId>,
    /// The plans of repeats whose making has been judged.
    pub made: FxHashSet<PlanId>,
    /// The renewed first repeats whose submission has been seen.
    dated: FxHashSet<usize>,
    outputs: FxHashMap<NameKey, (u32, u32)>,
}

/// Each order of the scenario, once for each task that it names.
fn orders(scenario: &Scenario) -> impl Iterator<Item = (Task, &Order)> {
    let orders = scenario.requests.iter().filter_map(|request| {
        let Ask::Order { submission, repeats, tasks, order } = &request.ask else { return None };
        let of = move |plan| {
            tasks.iter().cloned().flatten().map(move |index| (Task { plan, index }, order))
        };
        Some(scenario.repeats(*submission, repeats.clone().unwrap_or(0..=0)).flat_map(of))
    });
    orders.flatten()
}

/// The last deadline that a planner gave each task after submitting it.
pub fn amended_deadlines(scenario: &Scenario) -> FxHashMap<Task, Millis> {
    let deadline = |(task, order): (Task, &Order)| match *order {
        Order::Deadline(deadline) => Some((task, deadline)),
        _ => None,
    };
    orders(scenario).filter_map(deadline).collect()
}

impl Tasks {
    pub fn of(scenario: &Scenario) -> Self {
        let mut tasks = Self {
            seals: Seals::of(scenario),
            amended: amended_deadlines(scenario),
            ..Self::default()
        };
        for (place, Submission { plan, node, at, .. }) in scenario.submissions.iter().enumerate() {
            let output = |index| (NameKey::of(&plan.name(index)), (place as u32, index));
            tasks.outputs.extend((0..plan.task_count()).map(output));
            let (plan, submitter, at) = (plan.clone(), *node, *at);
            let home = scenario.submissions[place].home();
            tasks.plans.push(Submitted { plan, submitter, home, at, is_made: false });
        }
        for (task, order) in orders(scenario) {
            match *order {
                Order::Cancel => drop(tasks.cancelled.insert(task)),
                Order::Priority(priority) => drop(tasks.priorities.insert(task, priority)),
                _ => {}
            }
        }
        tasks
    }

    pub fn submitted(&mut self, at: Millis, node: NodeId, place: usize, id: PlanId) {
        self.plans[place].is_made = true;
        // One that reads substitutes is shown before its submission is answered.
        let is_new = self.ids.insert(id, place).is_none()
            || self.is_renewed(id) && self.ids_of(place).count() == 1 && self.dated.insert(place);
        if is_new && self.plans[place].submitter == node {
            let standing = self.plans[place].plan.def().repeat().map(|repeat| repeat.standing);
            self.plans[place].at = self.plans[place].plan.def().begins(at);
            for submitted in &mut self.plans[place..] {
                match submitted.plan.def().repeat() {
                    Some(it) if Some(it.standing) == standing => submitted.at = it.begins(at),
                    _ => break,
                }
            }
        }
    }

    pub fn add_derived(&mut self, at: Millis, node: NodeId, id: PlanId, plan: Arc<Plan>) {
        let place = self.plans.len();
        let output = |index| (NameKey::of(&plan.name(index)), (place as u32, index));
        self.outputs.extend((0..plan.task_count()).map(output));
        // Whoever makes an edition is one of its homes.
        let home = plan.def().home().filter(|_| plan.def().edition().is_none()).unwrap_or(node);
        self.plans.push(Submitted { plan, submitter: node, home, at, is_made: true });
        self.ids.insert(id, place);
        self.derived.push(id);
    }

    pub fn is_renewed(&self, id: PlanId) -> bool {
        self.renewed.contains_key(&id)
    }

    /// Takes a plan of the repeat in that place that reads substitutes.
    pub fn add_renewed(&mut self, place: usize, id: PlanId, plan: Arc<Plan>) {
        let known = &mut self.plans[place];
        self.written.entry(place).or_insert_with(|| known.plan.clone());
        if !self.carried.contains_key(&place) && known.plan.def().round() < plan.def().round() {
            known.plan = plan.clone();
        }
        known.is_made = true;
        self.renewed.insert(id, plan);
        self.ids.insert(id, place);
    }

    /// A repeat is judged by the inputs of the plan that first has a result accepted. Results of
    /// another plan that read otherwise are then wrong answers.
    pub fn note_accepted(&mut self, id: PlanId) {
        let place = self.plan(id).filter(|&it| self.plans[it].plan.def().repeat().is_some());
        let Some(place) = place else { return };
        if *self.carried.entry(place).or_insert(id) == id
            && let Some(plan) = self.renewed.get(&id).or(self.written.get(&place))
        {
            self.plans[place].plan = plan.clone();
        }
    }

    pub fn scenario_plans(&self) -> usize {
        self.plans.len() - self.derived.len()
    }

    /// Learns the id of a later repeat, and tells whether that is news.
    pub fn repeated(&mut self, id: PlanId, standing: StandingId, number: u32) -> bool {
        let is_it =
            |it: &Repeat| (it.standing, it.number) == (standing, number) && number > it.first;
        let place =
            self.plans.iter().position(|known| known.plan.def().repeat().is_some_and(is_it));
        let Some(place) = place else { return false };
        self.plans[place].is_made = true;
        self.ids.insert(id, place).is_none()
    }

    /// Notes raw data, unless the name is known.
    pub fn produced(&mut self, at: Millis, node: NodeId, name: &str, hash: Hash) {
        let raw = || Raw { hash, node, at, seal: self.seals.over(name) };
        self.raw.entry(NameKey::of(name)).or_insert_with(raw);
    }

    pub fn plan(&self, id: PlanId) -> Option<usize> {
        self.ids.get(&id).copied()
    }

    pub fn ids_of(&self, plan: usize) -> impl Iterator<Item = PlanId> {
        self.ids.iter().filter(move |it| *it.1 == plan).map(|it| *it.0)
    }

    /// Whether some node has taken or made the plan.
    pub fn was_made(&self, plan: usize) -> bool {
        self.plans[plan].is_made
    }

    pub fn find(&self, id: TaskId) -> Option<Task> {
        let plan = self.plan(id.plan)?;
        (id.index < self.plans[plan].plan.task_count()).then_some(Task { plan, index: id.index })
    }

    pub fn named(&self, name: &str) -> Option<Task> {
        let &(plan, index) = self.outputs.get(&NameKey::of(name))?;
        Some(Task { plan: plan as usize, index })
    }

    /// Those of the scenario.
    pub fn all(&self) -> impl Iterator<Item = Task> {
        self.with_derived().take_while(|task| task.plan < self.scenario_plans())
    }

    pub fn with_derived(&self) -> impl Iterator<Item = Task> {
        let counts = self.plans.iter().map(|known| known.plan.task_count()).enumerate();
        counts.flat_map(|(plan, count)| (0..count).map(move |index| Task { plan, index }))
    }

    pub fn name(&self, task: Task) -> String {
        self.plans[task.plan].plan.name(task.index)
    }

    pub fn block(&self, task: Task) -> &Block {
        self.plans[task.plan].plan.block(task.index)
    }

    pub fn home(&self, task: Task) -> NodeId {
        self.plans[task.plan].home
    }

    pub fn priority(&self, task: Task) -> u8 {
        *self.priorities.get(&task).unwrap_or(&self.block(task).priority)
    }

    pub fn due(&self, task: Task) -> Millis {
        let deadline = self.amended.get(&task).unwrap_or(&self.block(task).deadline);
        self.plans[task.plan].at.saturating_add(*deadline)
    }

    /// The earliest deadline of the task and those that need it.
    pub fn urgent_due(&self, task: Task) -> Millis {
        self.plans[task.plan]
            .at
            .saturating_add(self.block(task).urgent_deadline)
            .min(self.due(task))
    }

    fn inputs(&self, task: Task) -> Vec<Source> {
        let source = |name: &String| match self.raw.get(&NameKey::of(name)) {
            Some(&raw) => Source::Raw(raw),
            None => self.named(name).map_or(Source::Missing, Source::Task),
        };
        self.plans[task.plan].plan.inputs(task.index).iter().map(source).collect()
    }

    /// Visits every task with its inputs, after the tasks that make them.
    pub fn in_dependency_order(&self, visit: impl FnMut(Task, &[Source])) {
        self.with_all_behind(self.all(), visit);
    }

    /// The same for these tasks and all that they need. A chain can be as long as a plan, so this
    /// keeps its own stack.
    pub fn with_all_behind(
        &self,
        roots: impl Iterator<Item = Task>,
        mut visit: impl FnMut(Task, &[Source]),
    ) {
        let mut seen = PerTask::<bool>::new(self);
        let mut stack = Vec::new();
        for root in roots {
            let mut next = Some(root);
            loop {
                if let Some(task) = next.filter(|&task| !std::mem::replace(&mut seen[task], true)) {
                    stack.push((task, self.inputs(task), 0));
                }
                let Some((task, inputs, done)) = stack.last_mut() else { break };
                next = None;
                match inputs.get(*done) {
                    Some(input) => {
                        *done += 1;
                        if let Source::Task(input) = input {
                            next = Some(*input);
                        }
                    }
                    None => {
                        visit(*task, inputs);
                        stack.pop();
                    }
                }
            }
        }
    }
}

/// A value for every task.
#[derive(Debug)]
pub struct PerTask<T>(Vec<Vec<T>>);

impl<T: Clone + Default> PerTask<T> {
    pub fn new(tasks: &Tasks) -> Self {
        let mut values = Self(Vec::new());
        values.grow(tasks);
        values
    }

    /// Adds the tasks of the plans that have been derived since.
    pub fn grow(&mut self, tasks: &Tasks) {
        let row = |known: &Submitted| vec![T::default(); known.plan.task_count() as usize];
        self.0.extend(tasks.plans[self.0.len()..].iter().map(row));
    }
}

impl<T> Index<Task> for PerTask<T> {
    type Output = T;

    fn index(&self, task: Task) -> &T {
        &self.0[task.plan][task.index as usize]
    }
}

impl<T> IndexMut<Task> for PerTask<T> {
    fn index_mut(&mut self, task: Task) -> &mut T {
        &mut self.0[task.plan][task.index as usize]
    }
}
