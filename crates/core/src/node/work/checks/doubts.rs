//! A faulty node's results are *in doubt* until a check gives them again, or they are flagged.
//!
//! Every node checks those of which it has the inputs, and the faulty one helps if it only wavers.
//! None of them is waited for: a plan's homes flag what is left after some hours.

use std::collections::{BTreeMap, BTreeSet};

use super::picking::{A_LOOK, HELPING_PATIENCE, REST_A_RESULT};
use super::{Check, Checks, Purpose};
use crate::ids::{NodeId, PlanId, RunId, TaskId};
use crate::ledger::runs::digest_of;
use crate::ledger::trust::Fault;
use crate::node::work::WorkMut;
use crate::time::{HOUR, MINUTE, Millis, SECOND, SOL};

/// How long a result may stay in doubt.
const PATIENCE: Millis = 12 * HOUR;
/// A verdict can come ahead of the news of checks, so a home that has just heard of it waits this long.
const NEWS_TIME: Millis = 30 * MINUTE;
/// The gap between looks that find nothing to check.
const IDLE_GAP: Millis = 30 * MINUTE;
/// No more of a node's results turn up once it has been faulty and silent for this long.
const LONGEST: Millis = 7 * SOL;

#[derive(Debug, Default)]
pub struct Doubts {
    /// How many accepted results each faulty node had in doubt at the last look, by plan.
    counts: BTreeMap<NodeId, BTreeMap<PlanId, u32>>,
    /// Those that this node has done what it can for.
    tried: BTreeSet<TaskId>,
    rests_until: Millis,
    idle_until: Millis,
}

impl Doubts {
    pub(super) fn look_soon(&mut self) {
        self.idle_until = 0;
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        self.counts.remove(&node);
        self.tried.clear();
    }
}

impl Checks {
    pub fn results_in_doubt(&self) -> &BTreeMap<NodeId, BTreeMap<PlanId, u32>> {
        &self.doubts.counts
    }
}

impl WorkMut<'_> {
    pub(super) fn review_doubts(&mut self) {
        let checks = &self.work.checks;
        let is_busy = checks.due.iter().any(|it| it.purpose == Purpose::Doubt);
        let Doubts { rests_until, idle_until, .. } = checks.doubts;
        // Checks that get no slot must not hold the flags up.
        if !self.cx.is_due(idle_until.max(rests_until + if is_busy { IDLE_GAP } else { 0 })) {
            return;
        }
        let (before, mut effort) = (checks.due.len(), 0);
        let mut still_tried = BTreeSet::new();
        for (node, heard) in checks.faulty.clone() {
            let Some(fault) = self.cx.ledger.fault(node) else { continue };
            let doubtful = self.doubtful(node, fault, &mut effort);
            let mut counts = BTreeMap::new();
            for (task, ..) in doubtful.iter().filter(|it| self.cx.is_closed(it.0)) {
                *counts.entry(task.plan).or_default() += 1;
            }
            self.work.checks.doubts.counts.insert(node, counts);
            if doubtful.is_empty() && node == self.cx.me {
                self.end_probation();
            }
            if heard + NEWS_TIME <= self.cx.now {
                self.flag_overdue(&doubtful, fault);
            }
            if !is_busy {
                self.check_some(&doubtful);
            }
            let tried = &self.work.checks.doubts.tried;
            still_tried.extend(doubtful.iter().map(|it| it.0).filter(|it| tried.contains(it)));
        }
        let (checks, now) = (&mut self.work.checks, self.cx.now);
        checks.doubts.tried = still_tried;
        checks.doubts.rests_until = now + SECOND.max(effort * REST_A_RESULT);
        checks.doubts.idle_until = if checks.due.len() > before { 0 } else { now + IDLE_GAP };
        self.cx.wake_at(checks.doubts.idle_until.max(checks.doubts.rests_until));
    }

    /// Each with the time at which it was made.
    fn doubtful(
        &self,
        node: NodeId,
        fault: Fault,
        effort: &mut u64,
    ) -> Vec<(TaskId, RunId, Millis)> {
        let (cx, now) = (&*self.cx, self.cx.mission_time());
        let is_long_silent =
            node != cx.me && cx.clocks.silence_over_restarts(node, cx.now) > LONGEST;
        if is_long_silent && fault.found + LONGEST < now {
            return Vec::new();
        }
        let filed = self.plans.filed.since(fault.since.max(now.saturating_sub(LONGEST)));
        let plans = BTreeSet::from_iter(self.plans.in_memory().map(|(&id, _)| id).chain(filed));
        let mut found = Vec::new();
        for plan in plans {
            let count = cx.ledger.header(plan).map_or(0, |it| it.tasks);
            for (tasks, cell) in cx.ledger.tasks(plan, 0..count) {
                let Some(run) = cell.unvouched_run(node, fault) else { continue };
                *effort += tasks.len() as u64;
                for task in tasks.map(|index| TaskId { plan, index }) {
                    let made = self.lookup().time_of_doubtful(task, run, fault);
                    found.extend(made.map(|made| (task, run, made)));
                }
            }
        }
        found
    }

    fn flag_overdue(&mut self, doubtful: &[(TaskId, RunId, Millis)], fault: Fault) {
        for &(task, _, made) in doubtful {
            if made.max(fault.found) + PATIENCE <= self.cx.mission_time()
                && self.cx.is_closed(task)
                && self.plans[&task.plan].header.homes.contains(&self.cx.me)
            {
                self.cx.flag(task);
            }
        }
    }

    /// Each node goes through them in another order, so that few are checked twice.
    fn check_some(&mut self, doubtful: &[(TaskId, RunId, Millis)]) {
        let (me, checks) = (self.cx.me, &self.work.checks);
        if self.cx.ledger.fault(me).is_some_and(|it| !it.wavers) {
            return;
        }
        let is_worth_it = |&(task, run): &(TaskId, RunId)| {
            let kind = self.kind_of(task);
            !checks.doubts.tried.contains(&task)
                && kind.is_some_and(|it| !self.is_expected_to_differ(&it, run.start.node))
                && self.can_check(task, run)
        };
        let mut results = Vec::from_iter(doubtful.iter().map(|&(task, run, _)| (task, run)));
        results.sort_by_cached_key(|&(task, _)| digest_of(&(me, task)));
        let most = A_LOOK * self.cx.spec().slots as usize;
        for result in Vec::from_iter(results.into_iter().filter(is_worth_it).take(most)) {
            let check = Check::new(result, Purpose::Doubt, self.cx.now + HELPING_PATIENCE);
            self.work.checks.doubts.tried.insert(result.0);
            self.work.checks.due.push_back(check);
        }
    }
}
