//! Comparing a task's runs with each other, whether their bytes are here or only their fingerprints.

use std::collections::BTreeSet;
use std::ops::Range;

use super::AcceptanceMut;
use crate::ids::{Hash, NameKey, PlanId, RunId, TaskId};
use crate::ledger::posts::{Post, Print, digest_of_reads};
use crate::ledger::rolls::Fingerprint;
use crate::ledger::task::{Marks, Skip, TaskCell};
use crate::node::signals::Signal;
use crate::pack::Lineage;

/// A difference is flagged if none of this many of a task's ancestors explains it.
const MOST_ANCESTORS: usize = 1_000;

/// What is known of one run's result.
#[derive(Clone, Copy)]
struct Seen<'a> {
    run: RunId,
    print: Print,
    stored: Option<(Hash, &'a Lineage)>,
    /// Its print had it done without the input of its priority, if it has one and is stored.
    unrated: Option<Print>,
}

impl Seen<'_> {
    fn had_the_inputs_of(&self, other: &Self) -> bool {
        match self.stored.zip(other.stored) {
            _ if self.differs_by_rating(other) || other.differs_by_rating(self) => true,
            Some(((_, a), (_, b))) => a.inputs == b.inputs,
            None => self.print.inputs == other.print.inputs,
        }
    }

    fn differs_by_rating(&self, other: &Self) -> bool {
        self.unrated.is_some_and(|it| it.inputs == other.print.inputs && it != self.print)
    }

    fn equals(&self, other: &Self) -> bool {
        self.print.bytes.matches(other.print.bytes)
            && self.stored.zip(other.stored).is_none_or(|(a, b)| a.0 == b.0)
            && self.had_the_inputs_of(other)
    }

    /// Runs that were built on rival results of one input are expected to differ.
    fn is_comparable_with(&self, other: &Self) -> bool {
        let is_firm = |it: &Self| it.stored.is_some_and(|(_, made)| made.provisional.is_empty());
        self.had_the_inputs_of(other) || is_firm(self) && is_firm(other)
    }
}

impl AcceptanceMut<'_> {
    /// Publishes whether the task's runs that are stored here, or posted as deleted, agree.
    pub(super) fn compare(&mut self, name: NameKey, task: TaskId) {
        let (shelf, ledger) = (self.storage.shelf(), &self.cx.ledger);
        if shelf.copies(name).len() + ledger.deleted_runs(task).count() < 2 {
            return;
        }
        let block = self.plans.plan_of(task).map(|known| known.plan.block(task.index));
        let rating = block.filter(|it| it.rating().is_some()).map(|it| it.telling_inputs());
        let stored = shelf.copies(name).iter().filter_map(|&place| {
            let item = shelf.item(place);
            let (hash, made) = (item.blob.hash, item.lineage().filter(|it| it.task == task)?);
            let unrated = rating.and_then(|position| {
                let mut made = made.clone();
                *made.inputs.get_mut(position as usize)? = Hash::VOID;
                Some(Print::of(hash, &made))
            });
            Some(Seen {
                run: made.run,
                print: Print::of(hash, made),
                stored: Some((hash, made)),
                unrated,
            })
        });
        let deleted = ledger.deleted_runs(task).map(|(run, print)| Seen {
            run,
            print,
            stored: None,
            unrated: None,
        });
        let runs = Vec::from_iter(stored.chain(deleted));
        let mut facts = TaskCell::default();
        for seen in &runs {
            let first = runs.iter().filter(|it| it.equals(seen)).map(|it| it.run).min();
            facts.same.extend(first.filter(|&it| it != seen.run).map(|first| (first, seen.run)));
            let rivals = runs.iter().filter(|it| it.is_comparable_with(seen));
            let mut outputs = Vec::new();
            for bytes in rivals.map(|it| it.print.bytes) {
                if !outputs.iter().any(|&known| bytes.matches(known)) {
                    outputs.push(bytes);
                }
            }
            if outputs.len() > 1 {
                facts.mismatches =
                    facts.mismatches.max(outputs.len().try_into().unwrap_or(u8::MAX));
            }
        }
        facts.same.sort_unstable();
        facts.same.dedup();
        self.cx.publish_comparison(task, facts);
    }

    /// Publishes whether a run agrees with the accepted one. The bytes of either may be gone.
    pub(super) fn compare_with_accepted(
        &mut self,
        task: TaskId,
        accepted: Print,
        (run, own): (RunId, Print),
    ) {
        let Some(cell) = self.cx.ledger.task(task).filter(|cell| !cell.accepts(run)) else {
            return;
        };
        if let Some(&first) = cell.accepted.first().filter(|_| own.matches(accepted)) {
            let same = [(first.min(run), first.max(run))].into();
            self.cx.publish_comparison(task, TaskCell { same, ..TaskCell::default() });
        } else if own.contradicts(accepted) {
            self.cx.flag(task);
        }
    }

    /// Takes a run that had other inputs than the accepted ones. Their bytes may never arrive.
    pub(super) fn compare_inputs(&mut self, made: &Lineage) {
        for input in &made.provisional {
            if let Some(&hash) = made.inputs.get(input.position as usize)
                && self.cx.ledger.task(input.task).is_some_and(|cell| !cell.accepts(input.run))
            {
                self.compare_read(input.task, Fingerprint::of(hash));
            }
        }
    }

    /// Has what was read of an accepted task compared with its result, unless a stored run tells more.
    fn compare_read(&mut self, task: TaskId, bytes: Fingerprint) {
        let Some(name) = self.output_of(task).filter(|_| self.cx.is_closed(task)) else { return };
        let shelf = self.storage.shelf();
        let stored = shelf.copies(name).iter().map(|&it| Fingerprint::of(shelf.item(it).blob.hash));
        let deleted = self.cx.ledger.deleted_runs(task).map(|(_, print)| print);
        let posted = deleted.chain(self.lookup().accepted_print(name, task)).map(|it| it.bytes);
        if !stored.chain(posted).any(|it| it.matches(bytes)) && !self.is_expected_to_differ(task) {
            self.acceptance.unposted.insert((task, Post::BuiltOn(bytes)));
        }
    }

    /// Whether the task, or one that it builds on, is flagged or may have done without an input.
    fn is_expected_to_differ(&self, task: TaskId) -> bool {
        let (mut seen, mut left) = (BTreeSet::from([task]), vec![task]);
        for _ in 0..MOST_ANCESTORS {
            let Some(task) = left.pop() else { break };
            let Some(known) = self.plans.plan_of(task) else { continue };
            if self.lookup().is_flagged(task) {
                return true;
            }
            for input in known.plan.inputs(task.index) {
                if known.plan.block(task.index).gather && self.may_have_been_void(&input) {
                    return true;
                }
                left.extend(self.plans.producers(&input).filter(|&it| seen.insert(it)));
            }
        }
        false
    }

    fn may_have_been_void(&self, name: &str) -> bool {
        let was_skipped =
            |task| self.cx.ledger.task(task).is_none_or(|it| it.skip() != Skip::NEVER);
        self.lookup().left_out(name).is_some() || self.plans.producers(name).any(was_skipped)
    }

    /// Publishes whether two plans' accepted results of the name are equal. Tells whether that is known.
    pub(super) fn compare_twins(&mut self, name: NameKey, task: TaskId, rival: TaskId) -> bool {
        match self.lookup().are_equal(name, task, rival) {
            Some(true) => self.cx.ledger.add_twins(task, rival),
            Some(false) => {
                for it in [task, rival] {
                    self.cx.flag(it);
                }
            }
            None => return false,
        }
        true
    }

    /// Marks the runs of an open task that are posted as deleted, and refuses those of which an
    /// input has lost.
    fn mark_deleted(&mut self, task: TaskId) {
        let has_lost = |input, bytes| {
            let name = self.output_of(input);
            let accepted = name.and_then(|name| self.lookup().accepted_print(name, input));
            accepted.is_some_and(|it| !it.bytes.matches(bytes))
        };
        // What a grounded run read of its own plan's results is what was accepted.
        let one_has_lost = |positions: Range<u32>, digest| {
            let (shelf, cell) = (self.storage.shelf(), self.cx.ledger.task(task));
            let places = self.output_of(task).into_iter().flat_map(|name| shelf.usable(name));
            places.filter_map(|place| shelf.item(place).lineage()).any(|made| {
                made.task == task
                    && cell.is_some_and(|cell| cell.marked(made.run, Marks::GROUNDED))
                    && digest_of_reads(made, positions.clone()).is_some_and(|it| it != digest)
            })
        };
        let posts = self.cx.ledger.posts(task).filter(|_| !self.cx.is_closed(task));
        let facts = posts.filter_map(|post| match post {
            Post::Deleted(run, _) => Some(TaskCell::run(run, 0, Marks::DELETED)),
            Post::Read { run, input, bytes } if has_lost(input, bytes) => {
                Some(TaskCell::run(run, 0, Marks::REFUSED))
            }
            Post::ReadMany { run, first, end, digest } if one_has_lost(first..end, digest) => {
                Some(TaskCell::run(run, 0, Marks::REFUSED))
            }
            _ => None,
        });
        for it in Vec::from_iter(facts) {
            self.cx.ledger.add_to_task(task, it);
        }
    }

    /// Compares what is posted of these tasks with what is here, and answers the questions.
    pub fn review_posts(&mut self, plan: PlanId, tasks: Range<u32>) {
        let count = self.plans.get(&plan).map_or(0, |known| known.plan.task_count());
        for task in self.cx.ledger.posted_tasks(plan, tasks.start..tasks.end.min(count)) {
            let Some(name) = self.output_of(task) else { continue };
            self.mark_deleted(task);
            for post in Vec::from_iter(self.cx.ledger.posts(task)) {
                if let Post::Read { input, bytes, .. } = post {
                    self.compare_read(input, bytes);
                }
            }
            if self.cx.ledger.posts(task).any(|post| matches!(post, Post::Lacked { .. })) {
                self.cx.signal(Signal::DidWithoutInput);
            }
            self.compare(name, task);
            let Some(accepted) = self.lookup().accepted_print(name, task) else {
                self.await_print(task);
                continue;
            };
            for (run, print) in Vec::from_iter(self.cx.ledger.deleted_runs(task)) {
                self.compare_with_accepted(task, accepted, (run, print));
                if !print.bytes.matches(accepted.bytes) {
                    self.cx.ledger.add_to_task(task, TaskCell::run(run, 0, Marks::REFUSED));
                }
            }
            let differs = |post| match post {
                Post::Discarded(print) => print.contradicts(accepted),
                Post::BuiltOn(bytes) => !bytes.matches(accepted.bytes),
                _ => false,
            };
            if self.names.rolls().bindings(name).any(|(bytes, _)| !bytes.matches(accepted.bytes))
                || self.cx.ledger.posts(task).any(differs)
            {
                self.cx.flag(task);
            }
            let text = self.plans[&plan].plan.name(task.index);
            for rival in Vec::from_iter(self.plans.producers(&text).filter(|&it| it != task)) {
                self.compare_twins(name, task, rival);
            }
            let ledger = &self.cx.ledger;
            if ledger.is_print_asked_for(task) && ledger.posted_print(task).is_none() {
                self.acceptance.unposted.insert((task, Post::Accepted(accepted)));
            }
            self.wake_watchers(plan, task.alone());
        }
    }

    /// Tells whether there were any. Posted one by one, each would have its whole batch reviewed.
    pub fn post_questions_and_answers(&mut self) -> bool {
        let posts = std::mem::take(&mut self.acceptance.unposted);
        if posts.is_empty() {
            return false;
        }
        self.cx.ledger.post(posts);
        self.cx.push_soon();
        true
    }

    /// Asks for the fingerprints of the accepted results that this node waits for in vain, since
    /// they were released before it had them.
    pub fn ask_for_prints(&mut self) {
        let is_gone = |&task: &TaskId| {
            let name = || Some(self.plans.plan_of(task)?.plan.name(task.index));
            self.cx.ledger.task(task).is_some_and(|cell| !cell.accepted.is_empty())
                && !self.cx.ledger.is_print_asked_for(task)
                && name().is_some_and(|name| {
                    self.storage.releases().known.matches(&name)
                        && self.lookup().accepted_print(NameKey::of(&name), task).is_none()
                })
        };
        let mut tasks = Vec::from_iter(self.acceptance.watch.tasks().filter(is_gone));
        // What waited may have been settled elsewhere.
        for task in &tasks {
            self.wake_watchers(task.plan, task.alone());
        }
        tasks.retain(|&task| self.acceptance.watch.has(task));
        self.cx.ledger.post(tasks.into_iter().map(|task| (task, Post::Asked)));
    }
}
