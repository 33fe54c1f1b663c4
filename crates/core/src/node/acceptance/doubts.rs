//! Taking a deleted result at its worst, once it is clear that no node has its fingerprint.
//!
//! Earlier releases kept none, or kept it for four sols. Nothing then tells whether the result equals
//! another plan's of the same name, or whether a gather had an input that turned up late. So the
//! fingerprint is [asked for](Post::Asked), and without an answer the result is flagged.

use std::collections::BTreeMap;

use super::AcceptanceMut;
use crate::fleet::Role;
use crate::ids::{NameKey, PlanId, TaskId};
use crate::ledger::posts::Post;
use crate::ledger::task::{Marks, TaskCell};
use crate::node::context::Context;
use crate::sync::sweeps::Ticket;
use crate::time::Millis;

#[derive(Default)]
pub struct Doubts {
    /// New plans, whose names may be those of others.
    unsearched: Vec<PlanId>,
    /// Pairs of plans that share a name, while their tokens and releases may still be on their way.
    rivals: BTreeMap<(PlanId, PlanId), Wait>,
    /// The tasks whose fingerprints are asked for, and how long that has mattered.
    asked: BTreeMap<TaskId, Option<Wait>>,
}

/// For word from every node.
#[derive(Clone, Copy)]
struct Wait {
    ticket: Ticket,
    since: Millis,
}

impl Wait {
    fn begin(cx: &mut Context) -> Self {
        Self { ticket: cx.sync.sweeps.ask(), since: cx.now }
    }

    /// A node that is itself cut off finds no other overdue, and waits on.
    fn is_over(self, cx: &Context) -> bool {
        let mut unsigned = cx.sync.sweeps.unsigned(cx.fleet.nodes.len()).into_iter();
        cx.sync.sweeps.has_passed(self.ticket)
            || cx.now - self.since >= cx.fleet.silence
                && unsigned.all(|node| cx.absences.is_overdue(node))
    }
}

impl AcceptanceMut<'_> {
    /// Results gather on these nodes, and each sweep costs every link some bytes.
    fn judges(&self, plan: PlanId) -> bool {
        let is_home = self.cx.ledger.header(plan).is_some_and(|it| it.homes.contains(&self.cx.me));
        is_home || self.cx.spec().role > Role::Rover
    }

    pub(super) fn search_later(&mut self, plan: PlanId) {
        if self.judges(plan) {
            self.acceptance.doubts.unsearched.push(plan);
        }
    }

    /// Takes the start that has converted an old store.
    pub fn search_old_plans(&mut self) {
        for plan in Vec::from_iter(self.plans.in_memory().map(|(&plan, _)| plan)) {
            self.search_later(plan);
        }
        self.review_doubts();
    }

    /// Takes a task whose fingerprint has been asked for, and is not known here.
    pub(super) fn await_print(&mut self, task: TaskId) {
        if self.judges(task.plan) {
            self.acceptance.doubts.asked.entry(task).or_default();
        }
    }

    pub fn review_doubts(&mut self) {
        for plan in std::mem::take(&mut self.acceptance.doubts.unsearched) {
            self.find_rivals(plan);
        }
        for ((plan, rival), wait) in std::mem::take(&mut self.acceptance.doubts.rivals) {
            self.ask_for_deleted_twins(plan, rival);
            if !wait.is_over(self.cx) {
                self.acceptance.doubts.rivals.insert((plan, rival), wait);
            }
        }
        for (task, wait) in std::mem::take(&mut self.acceptance.doubts.asked) {
            if self.is_closed_without_print(task) {
                self.review_question(task, wait);
            }
        }
    }

    fn find_rivals(&mut self, id: PlanId) {
        let plan = &self.plans[&id].plan;
        for rival in self.plans.makers_under(plan.outputs_outline().prefixes()) {
            let pair = (id.min(rival), id.max(rival));
            if rival != id
                && !self.acceptance.doubts.rivals.contains_key(&pair)
                && plan.shared_output(&self.plans[&rival].plan).is_some()
            {
                self.acceptance.doubts.rivals.insert(pair, Wait::begin(self.cx));
            }
        }
    }

    fn ask_for_deleted_twins(&mut self, plan: PlanId, rival: PlanId) {
        let (own, other) = (&self.plans[&plan].plan, &self.plans[&rival].plan);
        let closed = self.cx.ledger.tasks(plan, 0..own.task_count()).filter(|(_, it)| it.closed);
        let mut questions = Vec::new();
        for index in closed.flat_map(|(tasks, _)| tasks) {
            let Some(theirs) = other.producer(&own.name(index)) else { continue };
            let pair = [TaskId { plan, index }, TaskId { plan: rival, index: theirs }];
            if self.is_uncompared(pair[0], pair[1]) {
                questions.extend(pair.into_iter().filter(|&it| self.is_closed_without_print(it)));
            }
        }
        self.cx.ledger.post(questions.into_iter().map(|task| (task, Post::Asked)));
    }

    fn is_uncompared(&self, task: TaskId, rival: TaskId) -> bool {
        let are_flagged = self.lookup().is_flagged(task) && self.lookup().is_flagged(rival);
        task != rival
            && self.cx.is_closed(rival)
            && !self.cx.ledger.are_twins(task, rival)
            && !are_flagged
    }

    /// Only a release takes the last copy, so any other result is compared where it lies.
    fn is_closed_without_print(&self, task: TaskId) -> bool {
        let Some(known) = self.plans.plan_of(task) else { return false };
        let name = known.plan.name(task.index);
        self.cx.is_closed(task)
            && self.storage.releases().known.matches(&name)
            && self.lookup().accepted_print(NameKey::of(&name), task).is_none()
    }

    fn review_question(&mut self, task: TaskId, wait: Option<Wait>) {
        let name = self.plans[&task.plan].plan.name(task.index);
        let rivals = self.plans.producers(&name).filter(|&rival| self.is_uncompared(task, rival));
        let (rivals, gathered) = (Vec::from_iter(rivals), self.lookup().doubtful_gather(task));
        let matters = gathered.is_some() || !rivals.is_empty();
        let wait = wait.or_else(|| matters.then(|| Wait::begin(self.cx)));
        if !wait.is_some_and(|wait| matters && wait.is_over(self.cx)) {
            self.acceptance.doubts.asked.insert(task, wait);
            return;
        }
        if let Some(run) = gathered {
            self.cx.ledger.add_to_task(task, TaskCell::run(run, 0, Marks::SHORT));
        }
        for task in rivals.into_iter().chain([task]) {
            self.cx.flag(task);
        }
    }
}
