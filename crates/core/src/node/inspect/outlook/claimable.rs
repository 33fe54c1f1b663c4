//! Which of a silent holder's tasks other nodes can take over, though their lead input is not here.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;

use super::Subject;
use crate::ids::{NodeId, PackId};
use crate::ledger::task::{Marks, TaskCell};
use crate::node::context::live_runs;
use crate::node::directory::Inputs;
use crate::node::inspect::Inspector;
use crate::time::{MINUTE, Millis};

/// The lead inputs that one outlook follows back to their makers, and the tasks that stand for one run.
pub(super) const LOOKS: u32 = 4096;
const SAMPLES_A_RUN: usize = 64;
/// An outlook counts on a node that was heard of so lately.
const QUIET: Millis = 5 * MINUTE;
/// A node that has a task's input claims it, or says that it has that, within this share of the plan's span
/// after the lease has ended.
const HEIRS_SHARE: Millis = 8;

impl Inspector<'_> {
    fn is_silent(&self, node: NodeId) -> bool {
        self.is_away(node) && self.heard(node).is_none_or(|age| age > QUIET)
    }

    pub(super) fn is_in_reach(&self, node: NodeId) -> bool {
        !self.is_away(node) || self.is_relayed(node)
    }

    /// Cuts tasks of one cell by the inputs that are here. A lead input that does not depend on their
    /// silent holder counts as here.
    pub(super) fn by_reach(
        &self,
        subject: &Subject<'_>,
        cell: &TaskCell,
        (tasks, inputs): (Range<u32>, Inputs),
        looks: &Cell<u32>,
    ) -> Vec<(Range<u32>, Inputs)> {
        let is_stranded = inputs == Inputs::NoLead
            && live_runs(cell).next().is_none()
            && cell.holder().is_some_and(|it| self.is_silent(it));
        if !is_stranded || looks.get() == 0 {
            return vec![(tasks, inputs)];
        }
        let (mut parts, stride) =
            (Vec::<(Range<u32>, _)>::new(), tasks.len().div_ceil(SAMPLES_A_RUN));
        for first in tasks.clone().step_by(stride.max(1)) {
            let end = tasks.end.min(first + stride as u32);
            let inputs =
                if self.can_do_without(subject, first, looks) { Inputs::Lead } else { inputs };
            match parts.last_mut() {
                Some((last, same)) if *same == inputs => last.end = end,
                _ => parts.push((first..end, inputs)),
            }
        }
        parts
    }

    /// Whether the task's lead input can be had, or be made, without any silent node.
    fn can_do_without(&self, subject: &Subject<'_>, mut task: u32, looks: &Cell<u32>) -> bool {
        let (known, plan) = (subject.known, &subject.known.plan);
        let holder = subject.cell(task).and_then(TaskCell::holder);
        while let Some(left) = looks.get().checked_sub(1) {
            looks.set(left);
            let seen = subject.cell(task).and_then(|cell| cell.sites.lead_seen_on());
            if seen.is_some_and(|node| Some(node) != holder && self.is_in_reach(node)) {
                return true;
            }
            let maker = plan.producer(&plan.input(task, plan.block(task).lead));
            let Some((maker, cell)) = maker.and_then(|it| Some((it, subject.cell(it)?))) else {
                break;
            };
            let inputs = || known.by_inputs(maker..maker + 1, plan.block(maker))[0].1;
            if cell.closed
                || live_runs(cell).any(|run| run.marks.has(Marks::SAVED))
                || cell.holder().is_some_and(|node| !self.is_silent(node))
                || inputs() != Inputs::NoLead
            {
                return true;
            }
            task = maker;
        }
        false
    }

    /// The silent holders whose inputs may lie on other nodes. Names travel only with their packs, so this
    /// node sees just that such packs exist, until it is time to claim the tasks.
    pub(super) fn holders_with_unseen_copies(&self, subject: &Subject<'_>) -> BTreeSet<NodeId> {
        let (cx, mut holders) = (&self.node.cx, BTreeSet::new());
        for (tasks, cell) in subject.runs.iter().filter(|it| !it.1.is_over()) {
            let turn = subject.known.plan.block(tasks.start).deadline / HEIRS_SHARE;
            if cx.clocks.overdue(cell, self.now).is_none_or(|since| since < turn) {
                holders.extend(cell.holder().filter(|&it| self.is_silent(it)));
            }
        }
        let mut found = BTreeSet::new();
        if !holders.is_empty() {
            cx.ledger.visit_packs(|start, mut seqs, tokens| {
                if holders.contains(&start.node)
                    && !tokens.released
                    && cx.live_keepers(tokens).any(|it| it != start.node && self.is_in_reach(it))
                    && seqs.any(|seq| !self.node.storage.shelf().has(PackId { start, seq }))
                {
                    holders.remove(&start.node);
                    found.insert(start.node);
                }
            });
        }
        found
    }
}
