//! Editions and revisions, which nodes make in the course of a run.
//!
//! Their tasks are held to every promise, and count towards no total. An edition must also be its
//! source's work on fewer inputs, and a revision must read nothing that it replaces. Nor may a repeat read what
//! a revision has replaced, if its maker knew of that.

use std::sync::Arc;

use corvid_core::ids::{NodeId, PlanId};
use corvid_core::plan::{Edition, Plan, Revision};
use corvid_core::time::Millis;

use crate::auditor::Auditor;
use crate::evidence::{Evidence, Hold};
use crate::findings::Promise;
use crate::tasks::{Submitted, Task};

impl Auditor {
    pub(crate) fn derived(&mut self, at: Millis, node: NodeId, id: PlanId, bytes: &[u8]) {
        let flaw = match Plan::from_bytes(bytes, &self.fleet) {
            Ok(plan) if plan.def().renewal().is_some() => self.renew(id, Arc::new(plan)),
            _ if self.tasks.plan(id).is_some() => None,
            Ok(plan) => self.take_up(at, node, id, Arc::new(plan)),
            Err(error) => Some(format!("made a plan that cannot be read: {error}")),
        };
        if let Some(flaw) = flaw {
            self.findings.broke(Promise::RightAnswer, |_| flaw);
        }
    }

    /// A repeat must be the scenario's, but for reading the results of revisions in place of its inputs.
    fn renew(&mut self, id: PlanId, plan: Arc<Plan>) -> Option<String> {
        let name = &plan.def().name;
        let is_it = |it: &Submitted| it.plan.is_same_file(&plan, &self.fleet);
        let Some(place) = self.tasks.plans.iter().position(is_it) else {
            return Some(format!("made {name} of no standing plan's file"));
        };
        self.tasks.add_renewed(place, id, plan.clone());
        let is_version = |written: &str, read: &str| {
            let maker =
                self.tasks.named(read).map(|it| (&self.tasks.plans[it.plan].plan, it.index));
            maker.is_some_and(|(its, task)| its.plain_name(task) == written)
        };
        let mut substitutes = plan.def().renewal()?.substitutes.iter();
        let (written, read) = substitutes.find(|(written, read)| !is_version(written, read))?;
        Some(format!("{name} reads {read}, which is no revision of {written}"))
    }

    /// Later mints are not its making. In a fork, no version is the right one.
    pub(crate) fn made_repeat(&mut self, id: PlanId, bytes: &[u8], known: &[PlanId]) {
        let is_new = self.tasks.made.insert(id);
        let tasks = &self.tasks;
        let places: Option<Vec<_>> = known.iter().map(|&it| tasks.plan(it)).collect();
        let (true, Ok(repeat), Some(places)) =
            (is_new, Plan::from_bytes(bytes, &self.fleet), places)
        else {
            return;
        };
        let revision = |place: usize| tasks.plans[place].plan.def().revision();
        let stands = |task: &Task| {
            let mut replaced =
                places.iter().filter_map(|&it| revision(it)).flat_map(|it| it.replaced());
            !replaced.any(|(of, it)| tasks.plan(of) == Some(task.plan) && it.contains(&task.index))
        };
        let flaw_of = |read: String| {
            let old = tasks.named(&read).filter(|it| !stands(it))?;
            let plain = tasks.plans[old.plan].plan.plain_name(old.index);
            let version = |&plan: &usize| {
                Some(Task {
                    plan,
                    index: revision(plan).and(tasks.plans[plan].plan.version_of(&plain))?,
                })
            };
            let [right] = Vec::from_iter(places.iter().filter_map(version).filter(stands))[..]
            else {
                return None;
            };
            Some(format!(
                "made {} read {read}, though it knew of {}",
                repeat.def().name,
                tasks.name(right)
            ))
        };
        let inputs = (0..repeat.task_count()).flat_map(|task| repeat.inputs(task));
        if let Some(flaw) = inputs.filter(|it| repeat.producer(it).is_none()).find_map(flaw_of) {
            self.findings.broke(Promise::RightAnswer, |_| flaw);
        }
    }

    /// Gives the plan's first flaw.
    fn take_up(&mut self, at: Millis, node: NodeId, id: PlanId, plan: Arc<Plan>) -> Option<String> {
        let mut names = (0..plan.task_count()).map(|task| plan.name(task));
        let taken = names.find(|name| self.tasks.named(name).is_some());
        self.tasks.add_derived(at, node, id, plan.clone());
        self.progress.journeys.grow(&self.tasks);
        self.accepted.grow(&self.tasks);
        self.answers.grow(&self.tasks);
        self.lease.grow(&self.tasks);
        self.homes.add_plan();
        let flaw = match plan.def().revision() {
            Some(revision) => self.replace(at, node, &plan, revision),
            None => self.flaw_of_edition(&plan, plan.def().edition()?),
        };
        taken.map(|name| format!("made a second plan with the task {name}")).or(flaw)
    }

    fn flaw_of_edition(&self, plan: &Plan, Edition { of, tag, .. }: &Edition) -> Option<String> {
        let source = &self.tasks.plans[self.tasks.plan(*of)?].plan;
        for task in 0..plan.task_count() {
            let name = plan.name(task);
            let Some(full) = name.strip_suffix(tag).and_then(|name| source.producer(name)) else {
                return Some(format!("{name} is an edition of no task"));
            };
            let (block, its) = (plan.block(task), source.block(full));
            if block.kind != its.kind
                || plan.args(task) != source.args(full)
                || !its.gather && block.input_count != its.input_count
            {
                return Some(format!("{name} does other work than its full task"));
            }
            let mut allowed = source.inputs(full).into_iter();
            for input in plan.inputs(task) {
                let own = input.strip_suffix(tag);
                let maker = self.tasks.named(&input).filter(|_| own.is_none());
                if !allowed.any(|it| it == own.unwrap_or(&input)) {
                    return Some(format!("{name} reads {input} where its full task does not"));
                } else if maker.is_some_and(|it| self.accepted.accepted(it).is_none()) {
                    return Some(format!("{name} reads {input}, which was not accepted"));
                }
            }
        }
        None
    }

    fn replace(
        &mut self,
        at: Millis,
        node: NodeId,
        plan: &Plan,
        revision: &Revision,
    ) -> Option<String> {
        let mut flaw = None;
        for (old, ranges) in &revision.replaces {
            let Some(submission) = self.tasks.plan(*old) else { continue };
            let tasks = Vec::from_iter(ranges.iter().map(|&[start, end]| start..end));
            for task in tasks.iter().cloned().flatten() {
                let name = self.tasks.plans[submission].plan.name(task);
                plan.consumers(&name, |readers, _| {
                    flaw = Some(format!(
                        "{} reads {name}, which it replaces",
                        plan.name(readers.start)
                    ));
                });
            }
            self.observe(at, node, Evidence::Lifting(Hold::Tasks { submission, tasks }));
        }
        flaw
    }

    /// The editions and revisions so far.
    pub fn derived_plans(&self) -> Vec<Derived> {
        let describe = |(place, &id): (usize, &PlanId)| {
            let made = &self.tasks.plans[place];
            Derived { place, id, plan: made.plan.clone(), node: made.submitter, at: made.at }
        };
        (self.tasks.scenario_plans()..).zip(&self.tasks.derived).map(describe).collect()
    }
}

#[derive(Clone, Debug)]
pub struct Derived {
    /// As if it were a further submission of the scenario.
    pub place: usize,
    pub id: PlanId,
    pub plan: Arc<Plan>,
    /// Where and when it was first made.
    pub node: NodeId,
    pub at: Millis,
}
