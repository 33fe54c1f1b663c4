//! Which results a withdrawal may reach, while the node lacks the definition of the withdrawn task's plan.
//!
//! It reaches what is built on the task, and the task's [copies](super::graph::Graph::copies) and twins.

use std::collections::BTreeSet;

use super::graph::originals;
use crate::ids::{PlanId, TaskId};
use crate::node::inspect::Inspector;
use crate::pack::Stamp;

/// A read follows no more inputs than this to find where a result comes from.
const MOST_INPUTS: u32 = 256;
/// Nor more plans than this.
const MOST_PLANS: usize = 64;

impl Inspector<'_> {
    /// A plan that has not all reached this node, and without which it cannot tell whether the task's
    /// result may be used: its own, or one with a withdrawal that may reach it. The second is waited
    /// for only while it has a home from which it can come.
    pub fn unread_plan_behind(&self, task: TaskId, made: Option<Stamp>) -> Option<PlanId> {
        if self.plan(task.plan).is_none() {
            return Some(task.plan);
        }
        let has_withdrawn =
            |&plan: &PlanId| self.marks().named.overlaps(&TaskId::range(plan, 0..u32::MAX));
        let (plans, cx) = (&self.node.plans, &self.node.cx);
        let can_come =
            |&plan: &PlanId| plans.homes_of(cx, plan).iter().any(|&it| !cx.suspects.is_gone(it));
        let (mut first, mut doubles) = (None, BTreeSet::new());
        for plan in plans.undefined().filter(has_withdrawn).filter(can_come) {
            let began = cx.ledger.header(plan).and_then(|it| Stamp::at(it.submitted));
            let is_older = began.zip(made).is_none_or(|(began, made)| began.time() <= made.time());
            let own = self.doubles_of(plan);
            // Only through a double can a plan bear on what was made before it began.
            first = first.or((is_older || !own.is_empty()).then_some(plan));
            doubles.extend(own);
        }
        first.filter(|_| {
            !self.is_of_known_origin(task, &doubles) && !self.is_apart(task.plan, &doubles)
        })
    }

    /// Whether the outlines show that nothing of the plan is built on, or a copy of, a task of an unread plan
    /// or of these `doubles`.
    fn is_apart(&self, plan: PlanId, doubles: &BTreeSet<PlanId>) -> bool {
        let (plans, ledger) = (&self.node.plans, &self.node.cx.ledger);
        let (mut seen, mut open) = (BTreeSet::from([plan]), vec![plan]);
        while let Some(id) = open.pop() {
            let is_short = seen.len() <= MOST_PLANS && !doubles.contains(&id);
            let Some(plan) = is_short.then(|| self.plan(id)).flatten() else { return false };
            if plans.undefined().any(|unread| ledger.may_make(unread, plan.inputs_outline())) {
                return false;
            }
            let makers = plans.makers_under(plan.inputs_outline().prefixes());
            open.extend(makers.into_iter().chain(originals(plan)).filter(|&it| seen.insert(it)));
        }
        true
    }

    /// The plans that may be its rivals, or have a result with the name and bytes of one of its own.
    fn doubles_of(&self, unread: PlanId) -> BTreeSet<PlanId> {
        let (plans, ledger) = (&self.node.plans, &self.node.cx.ledger);
        let namesakes =
            ledger.header(unread).into_iter().flat_map(|it| plans.namesakes_of(&it.name));
        let namesakes = namesakes.filter(|&it| plans.may_be_of_one_file(&self.node.cx, unread, it));
        let pairs = self.marks().twins.keys().map(|&(batch, other)| [batch.plan, other]);
        let twins = pairs.filter(|pair| pair.contains(&unread)).flatten();
        namesakes.chain(twins).filter(|&it| it != unread).collect()
    }

    /// Whether a short search leads from the task to nothing but raw data that is or was here, by way
    /// of no task that is, or may be a copy of, one of an unread plan or of these `doubles`.
    fn is_of_known_origin(&self, task: TaskId, doubles: &BTreeSet<PlanId>) -> bool {
        let is_raw = |name: &str| {
            self.datasets(name).iter().any(|it| it.item.is_raw())
                || !self.node.cx.book.raw(name).is_empty()
        };
        let (mut seen, mut open, mut left) = (BTreeSet::from([task]), vec![task], MOST_INPUTS);
        let mut copied = BTreeSet::new();
        while let Some(task) = open.pop() {
            let Some(plan) = self.plan(task.plan).filter(|_| !doubles.contains(&task.plan)) else {
                return false;
            };
            let Some(rest) = left.checked_sub(plan.block(task.index).input_count) else {
                return false;
            };
            left = rest;
            // What a planner wrote into a revision is no copy.
            if plan.def().revision().is_none_or(|it| task.index >= it.own) {
                copied.extend(originals(plan));
            }
            for input in plan.inputs(task.index) {
                match self.node.plans.supplier(task.plan, &input) {
                    Some(maker) => open.extend(seen.insert(maker).then_some(maker)),
                    None if is_raw(&input) => {}
                    None => return false,
                }
            }
        }
        let mut open = Vec::from_iter(copied.iter().copied());
        while let Some(id) = open.pop() {
            let Some(plan) = self.plan(id).filter(|_| !doubles.contains(&id)) else { return false };
            open.extend(originals(plan).filter(|&it| copied.insert(it)));
        }
        true
    }
}
