//! Fingerprints of the accepted results that this node has deleted.
//!
//! Token state names runs and holds no hashes, so a run is compared where the bytes are. A duplicate
//! can come long after a release or an eviction has taken those. So the nodes to which results
//! drain enter each in their [book](crate::book). Another node gets one by
//! [asking](crate::ledger::posts). One whose name another plan makes too is posted unasked, since
//! that plan's bytes may be gone as well.

use std::ops::Range;

use super::NamesMut;
use super::lookup::Lookup;
use crate::book::{Accepted, Fact, Line, Part};
use crate::fleet::Role;
use crate::ids::{Hash, NameKey, PlanId, TaskId};
use crate::ledger::posts::{Post, Print, digest_of_reads};
use crate::ledger::rolls::Fingerprint;
use crate::ledger::runs::ranges_of;
use crate::ledger::task::{Marks, TaskCell};
use crate::node::context::MOST_READS;
use crate::pack::{Item, Lineage, Manifest, Provisional};

/// The positions of the inputs that a run did without.
fn voids_of(made: &Lineage) -> Vec<Range<u32>> {
    let voids = (0..).zip(&made.inputs).filter(|(_, hash)| **hash == Hash::VOID);
    ranges_of(voids.map(|(position, _)| position))
}

/// The same as posts. Too many are joined, so that a doubt ends in a flag.
fn lacks_of(made: &Lineage) -> Vec<Post> {
    let voids = voids_of(made);
    let groups = voids.chunks(voids.len().div_ceil(MOST_READS).max(1));
    let span = |it: &[Range<u32>]| (it[0].start, it[it.len() - 1].end);
    groups.map(span).map(|(first, end)| Post::Lacked { run: made.run, first, end }).collect()
}

impl Lookup<'_> {
    /// The task's accepted result, if this node has deleted it.
    fn booked(self, task: TaskId) -> impl Iterator<Item = Accepted> {
        let may_be = !self.cx.book.is_empty() && self.cx.is_closed(task);
        let known = may_be.then(|| self.plans.plan_of(task)).flatten();
        let all = known.map(|known| self.cx.book.accepted(&known.plan.name(task.index)));
        all.into_iter().flatten().filter(move |it| it.task == task)
    }

    /// That of the task's accepted result, if this node has deleted it or it has been posted.
    pub(super) fn kept_print(self, task: TaskId) -> Option<Print> {
        self.booked(task).map(|it| it.print).max().or_else(|| self.cx.ledger.posted_print(task))
    }

    /// Whether a run that has left the shelf has yet to be compared, and no copy of it is left here.
    fn is_unjudged(self, item: &Item, made: &Lineage) -> bool {
        let (name, shelf) = (NameKey::of(&item.name), self.shelf);
        let mut here = shelf.copies(name).iter().filter_map(|&it| shelf.item(it).lineage());
        self.cx
            .ledger
            .task(made.task)
            .is_some_and(|cell| !cell.accepts(made.run) && !cell.marked(made.run, Marks::REFUSED))
            && !here.any(|other| (other.task, other.run) == (made.task, made.run))
            && self.accepted_print(name, made.task).is_none()
    }

    /// What a run read of the results that are not known to be accepted.
    fn doubtful_reads(self, made: &Lineage) -> impl Iterator<Item = Post> {
        made.provisional.iter().filter_map(move |&Provisional { position, task, run }| {
            let bytes = Fingerprint::of(*made.inputs.get(position as usize)?);
            let is_accepted = self.cx.ledger.task(task).is_some_and(|cell| cell.accepts(run));
            (!is_accepted).then_some(Post::Read { run: made.run, input: task, bytes })
        })
    }

    /// What a run read of its own plan's results, in stretches of consecutive inputs.
    fn own_reads(self, made: &Lineage) -> Vec<Post> {
        let Some(known) = self.plans.plan_of(made.task) else { return Vec::new() };
        let count = known.plan.block(made.task.index).input_count;
        let own = (0..count).zip(&made.inputs).filter(|&(position, hash)| {
            *hash != Hash::VOID
                && known.plan.producer(&known.plan.input(made.task.index, position)).is_some()
        });
        let post = |Range { start: first, end }| {
            let digest = digest_of_reads(made, first..end)?;
            Some(Post::ReadMany { run: made.run, first, end, digest })
        };
        let stretches = ranges_of(own.map(|(position, _)| position));
        stretches.into_iter().take(MOST_READS).filter_map(post).collect()
    }

    /// Whether another plan's result of the task's name has yet to be compared with it. This does not
    /// wake the task's own plan.
    fn awaits_twin(self, task: TaskId, name: &str) -> bool {
        let is_settled = |other| {
            self.cx.ledger.are_twins(task, other)
                || self.cx.is_closed(other) && self.is_flagged(task) && self.is_flagged(other)
        };
        let mut others = self.plans.producers_besides(name, Some(task.plan));
        others.any(|it| !is_settled(it)) && self.plans.plan_of(task).is_some()
    }

    /// Those that are kept of other plans' results whose names this plan makes.
    pub fn prints_of_twins(self, id: PlanId) -> Vec<(TaskId, Post)> {
        let plan = &self.plans[&id].plan;
        let rivals = self.plans.makers_under(plan.outputs_outline().prefixes());
        if rivals.iter().all(|&rival| rival == id) {
            return Vec::new();
        }
        let names = self.booked_outputs(plan, Part::Rest);
        let twins = names.iter().flat_map(|(name, _)| {
            let kept = self.cx.book.accepted(name).into_iter();
            kept.filter(move |it| it.task.plan != id && self.awaits_twin(it.task, name))
        });
        twins.map(|it| (it.task, Post::Accepted(it.print))).collect()
    }

    /// Whether that result did without this input.
    pub(super) fn deleted_result_lacked(self, task: TaskId, position: u32) -> bool {
        self.booked(task).any(|it| it.lacked(position))
    }
}

impl NamesMut<'_> {
    /// The accepted results in the pack that gather on this node.
    pub(super) fn accepted_lines(&self, pack: &Manifest) -> Vec<Line> {
        let is_keeper = self.cx.ledger.pack(pack.id).is_some_and(|cell| cell.kept_by(self.cx.me));
        let is_home =
            |plan| self.cx.ledger.header(plan).is_some_and(|it| it.homes.contains(&self.cx.me));
        let mut lines = Vec::new();
        for (item, made) in pack.items.iter().filter_map(|item| Some((item, item.lineage()?))) {
            let task = made.task;
            let gathers_here = self.cx.spec().role > Role::Rover || is_keeper || is_home(task.plan);
            if gathers_here && self.cx.is_accepted(made) {
                let voids = voids_of(made).iter().map(|it| (it.start, it.end)).collect();
                let result = Accepted { task, print: Print::of(item.blob.hash, made), voids };
                lines.push(Line { name: item.name.clone(), fact: Fact::Accepted(result.into()) });
            }
        }
        lines
    }

    /// Takes a pack that has left the shelf, with its lines. If it was released, no copy may be left.
    pub(super) fn post_deleted(&mut self, pack: &Manifest, lines: &[Line]) {
        if !self.cx.ledger.pack(pack.id).is_some_and(|cell| cell.released) {
            return;
        }
        let mut posts = Vec::new();
        for line in lines.iter().filter(|_| self.plans.len() > 1) {
            if let Fact::Accepted(result) = &line.fact
                && self.lookup().awaits_twin(result.task, &line.name)
            {
                posts.push((result.task, Post::Accepted(result.print)));
            }
        }
        self.cx.ledger.post(posts);
        self.post_unjudged(pack);
    }

    /// Takes a released pack. Its runs may yet be accepted, or meet one that is.
    fn post_unjudged(&mut self, pack: &Manifest) {
        let mut posts = Vec::new();
        for (item, made) in pack.items.iter().filter_map(|item| Some((item, item.lineage()?))) {
            let Lineage { task, run, .. } = *made;
            if self.lookup().is_unjudged(item, made) {
                posts.push((task, Post::Deleted(run, Print::of(item.blob.hash, made))));
                posts.extend(lacks_of(made).into_iter().map(|post| (task, post)));
                // Only its manifest told what it was built on.
                if self.cx.ledger.task(task).is_some_and(|it| !it.marked(run, Marks::GROUNDED)) {
                    self.cx.ledger.add_to_task(task, TaskCell::run(run, 0, Marks::PASSED_OVER));
                    let mut doubtful = self.lookup().doubtful_reads(made);
                    let mut reads = Vec::from_iter(doubtful.by_ref().take(MOST_READS));
                    if doubtful.next().is_some() {
                        reads.extend(self.lookup().own_reads(made));
                    }
                    drop(doubtful);
                    posts.extend(reads.into_iter().map(|post| (task, post)));
                }
            }
        }
        self.cx.ledger.post(posts);
    }
}
