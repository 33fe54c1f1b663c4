//! A faulty node's results are *in doubt* until a sound node gives them again, or they are flagged.
//!
//! Every node checks those of which it has the inputs, and tells the others the times and prints of
//! those that it stores. No check is waited for: what is left after some hours is [flagged](super::overdue).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::picking::HELPING_PATIENCE;
use super::{Check, Checks, Purpose};
use crate::ids::{NodeId, PlanId, RunId, TaskId};
use crate::ledger::BatchId;
use crate::ledger::posts::{Post, Print};
use crate::ledger::runs::digest_of;
use crate::node::names::{Age, Unvouched};
use crate::node::work::WorkMut;
use crate::sync::sweeps::Ticket;
use crate::time::{MINUTE, Millis, SECOND};

/// All results in doubt are looked at this often, and each as its task changes.
pub(super) const ROUND: Millis = 30 * MINUTE;
/// A look goes through about so many tasks, and the next waits this long.
const A_LOOK: u32 = 4096;
const LOOK_GAP: Millis = SECOND / 4;
/// A step seeks the inputs of at most so many results.
const MOST_TRIES: usize = 256;

#[derive(Debug, Default)]
pub struct Doubts {
    /// Plans to look at, and parts of plans, each with its first task and its end.
    unopened: BTreeSet<PlanId>,
    unseen: BTreeSet<(PlanId, u32, u32)>,
    open: BTreeMap<TaskId, Doubt>,
    /// Those to check, in an order of this node's own, so that few are checked twice.
    queue: BTreeSet<(u64, TaskId)>,
    /// The times are on the local clock.
    looks_at: Millis,
    round_at: Millis,
    /// When checks were last seen to be at work on them.
    pub(super) progressed: Option<Millis>,
    changes: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Doubt {
    run: RunId,
    /// When this start found it accepted and in doubt, and when it found it overdue.
    pub seen: Option<Millis>,
    pub overdue: Option<Millis>,
    /// The sweep that tells all nodes of it, if it has no date, and when all had answered that.
    pub ticket: Option<Ticket>,
    pub told: Option<Millis>,
    /// This node has done what it can for it.
    is_tried: bool,
}

impl Doubts {
    fn has_seen_all(&self) -> bool {
        self.unopened.is_empty() && self.unseen.is_empty()
    }

    fn lists(&self, task: TaskId) -> bool {
        self.open.get(&task).is_some_and(|it| it.seen.is_some())
    }

    fn clear(&mut self) {
        let changes = self.changes + u64::from(!self.open.is_empty());
        *self = Self { changes, ..Self::default() };
    }
}

impl Checks {
    /// The accepted ones, each with its maker.
    pub fn results_in_doubt(&self) -> impl Iterator<Item = (TaskId, NodeId)> {
        let accepted = self.doubts.open.iter().filter(|it| it.1.seen.is_some());
        accepted.map(|(&task, doubt)| (task, doubt.run.start.node))
    }

    /// It rises whenever those change.
    pub fn changes_of_doubt(&self) -> u64 {
        self.doubts.changes
    }
}

impl WorkMut<'_> {
    /// Call when something has changed that bears on whether these tasks are in doubt.
    pub fn redoubt(&mut self, plan: PlanId, tasks: Range<u32>) {
        if !self.work.checks.faulty.is_empty() {
            let batches = BatchId::covering(plan, tasks).map(|(_, it)| (plan, it.start, it.end));
            self.work.checks.doubts.unseen.extend(batches);
        }
    }

    /// Call when any node's fault has changed.
    pub(super) fn redoubt_all(&mut self) {
        let faults = self.work.checks.faulty.iter().filter_map(|&it| self.cx.ledger.fault(it));
        match faults.map(|it| it.since).min() {
            Some(since) => self.begin_round(Vec::from_iter(self.plans.filed.since(since))),
            None => self.work.checks.doubts.clear(),
        }
    }

    /// A filed plan is read only if it is among these, or has results in doubt.
    fn begin_round(&mut self, filed: Vec<PlanId>) {
        let in_memory = self.plans.in_memory().map(|(&id, _)| id);
        let in_doubt = self.work.checks.doubts.open.keys().map(|it| it.plan);
        let plans = BTreeSet::from_iter(in_memory.chain(in_doubt).chain(filed));
        self.work.checks.doubts.unopened.extend(plans);
        self.work.checks.doubts.round_at = self.cx.now + ROUND;
    }

    pub(super) fn review_doubts(&mut self) {
        if self.cx.is_due(self.work.checks.doubts.round_at) {
            self.begin_round(Vec::new());
            self.cx.wake_at(self.work.checks.doubts.round_at);
        }
        let doubts = &self.work.checks.doubts;
        if !doubts.has_seen_all() && self.cx.is_due(doubts.looks_at) {
            self.look();
        }
        self.check_some();
    }

    fn look(&mut self) {
        let (mut posts, mut effort) = (Vec::new(), 0);
        while effort < A_LOOK && !self.work.checks.doubts.has_seen_all() {
            let size = |it: &Self, plan| it.cx.ledger.header(plan).map_or(0, |it| it.tasks);
            let Some((plan, first, end)) = self.work.checks.doubts.unseen.pop_first() else {
                let plan = self.work.checks.doubts.unopened.pop_first().expect("one is left");
                self.redoubt(plan, 0..size(self, plan));
                effort += A_LOOK / 16;
                continue;
            };
            let count = size(self, plan);
            let (checks, tasks) = (&self.work.checks, first.min(count)..end.min(count));
            let known = checks.doubts.open.range(TaskId::range(plan, tasks.clone()));
            let mut suspects = BTreeSet::from_iter(known.map(|it| it.0.index));
            for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
                effort += 1;
                if !cell.unvouched_runs(|it| checks.is_faulty(it)).is_empty() {
                    suspects.extend(tasks);
                }
            }
            effort += suspects.len() as u32;
            for index in suspects {
                let task = TaskId { plan, index };
                let was_listed = self.work.checks.doubts.lists(task);
                self.look_at(task, &mut posts);
                let doubts = &mut self.work.checks.doubts;
                doubts.changes += u64::from(doubts.lists(task) != was_listed);
            }
        }
        // One question wakes a filed plan on the nodes that could date all of its results.
        posts.dedup_by(|a, b| (a.0.plan, a.1, b.1) == (b.0.plan, Post::Asked, Post::Asked));
        self.cx.ledger.post(posts);
        let (doubts, me) = (&mut self.work.checks.doubts, self.cx.me);
        doubts.looks_at = self.cx.now + LOOK_GAP;
        if !doubts.has_seen_all() {
            self.cx.wake_at(doubts.looks_at);
        } else if self.work.checks.has_served_probation()
            && self.work.checks.doubts.open.values().all(|it| it.run.start.node != me)
        {
            self.end_probation();
        }
    }

    fn look_at(&mut self, task: TaskId, posts: &mut Vec<(TaskId, Post)>) {
        let (found, now) = (self.lookup().unvouched(task), self.cx.now);
        let (doubts, is_closed) = (&mut self.work.checks.doubts, self.cx.is_closed(task));
        let known = doubts.open.remove(&task);
        let Some(found @ Unvouched { run, age: Age::Later(_) | Age::Undated, .. }) = found else {
            doubts.progressed = known.map(|_| now).or(doubts.progressed);
            return posts
                .extend(found.filter(|_| is_closed).and_then(|it| Some((task, it.post()?))));
        };
        let new =
            Doubt { run, seen: None, overdue: None, ticket: None, told: None, is_tried: false };
        let mut doubt = known.filter(|it| it.run == run).unwrap_or(new);
        doubt.seen = doubt.seen.or(is_closed.then_some(now));
        if !doubt.is_tried {
            doubts.queue.insert((digest_of(&(self.cx.me, task)), task));
        }
        // Most are settled sooner, and then no other node need date or check them.
        if doubt.seen.is_some_and(|it| it + ROUND <= now) {
            let lacks_date = found.age == Age::Undated && !found.is_stored;
            posts.extend(found.post().or(lacks_date.then_some(Post::Asked)).map(|it| (task, it)));
            posts.extend(self.unposted_print(task, run).map(|it| (task, Post::Accepted(it))));
            if self.must_flag(task, found, &mut doubt) {
                return self.cx.flag(task);
            }
        }
        self.work.checks.doubts.open.insert(task, doubt);
    }

    fn unposted_print(&self, task: TaskId, run: RunId) -> Option<Print> {
        let item = self.lookup().result_of(task, run)?;
        self.cx
            .ledger
            .posted_print(task)
            .is_none()
            .then_some(Print::of(item.blob.hash, item.lineage()?))
    }

    /// Keeps two checks ready for each slot.
    fn check_some(&mut self) {
        let (checks, now) = (&mut self.work.checks, self.cx.now);
        if checks.running.values().any(|it| it.purpose == Purpose::Doubt) {
            checks.doubts.progressed = Some(now);
        }
        let ready = checks.due.iter().filter(|it| it.purpose == Purpose::Doubt).count();
        let mut wanted = (2 * self.cx.spec().slots as usize).saturating_sub(ready);
        for _ in 0..MOST_TRIES {
            let doubts = &mut self.work.checks.doubts;
            let next = if wanted > 0 { doubts.queue.pop_first() } else { None };
            let Some((_, task)) = next else { return };
            let Some(&Doubt { run, seen, is_tried: false, .. }) = doubts.open.get(&task) else {
                continue;
            };
            let maker = run.start.node;
            if !self.may_judge(maker)
                || self.kind_of(task).is_none_or(|it| self.is_expected_to_differ(&it, maker))
                || !self.can_check(task, run)
            {
                continue;
            }
            for output in self.outputs_with(task).into_iter().chain([task]) {
                let is_compared = output == task || self.can_check(output, run);
                if let Some(doubt) = self.work.checks.doubts.open.get_mut(&output) {
                    doubt.is_tried |= is_compared;
                }
            }
            let check =
                Check::new((task, run), Purpose::Doubt, seen.unwrap_or(now) + HELPING_PATIENCE);
            self.work.checks.due.push_back(check);
            wanted -= 1;
        }
        self.cx.wake_at(now + LOOK_GAP);
    }
}
