//! Fingerprints of the accepted results that this node has deleted.
//!
//! Token state names runs and holds no hashes, so a run is compared where the bytes are. A duplicate
//! can come long after a release or an eviction has taken those. So the nodes to which results
//! drain keep enough of each to compare, until every node has had time to bring its runs in,
//! and every other plan that makes the name has been compared with it. Another node gets
//! one by [asking](crate::ledger::posts). One that has such a twin is posted unasked, since the
//! twin's bytes may be gone too.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::fleet::Role;
use crate::ids::{Hash, NameKey, PackId, PlanId, StartId, TaskId};
use crate::io::Write;
use crate::ledger::posts::{Post, Print, digest_of_reads};
use crate::ledger::rolls::Fingerprint;
use crate::ledger::runs::ranges_of;
use crate::ledger::task::{Marks, TaskCell};
use crate::node::access::{Lookup, NamesMut};
use crate::pack::{Item, Lineage, Manifest, Provisional};
use crate::record::{Record, RecordKey};
use crate::time::{Millis, SOL};

/// How long a node's runs are given to come in, once it is in touch.
const GRACE: Millis = 4 * SOL;

/// The most inputs that are posted of one run. They stay in every ledger.
const MOST_READS: usize = 64;

/// The start that ran some results, their plan, and the pack that held them.
pub type PrintsKey = (StartId, PlanId, PackId);

/// Those under one key, by their tasks' indices.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Prints {
    /// Since when this start has had them. The wall clock may be wrong, and has no say.
    since: Millis,
    results: Vec<(u32, Print)>,
    /// The positions of the inputs that each gather did without.
    voids: Vec<(u32, Vec<Range<u32>>)>,
}

impl Prints {
    fn posts(&self, plan: PlanId) -> impl Iterator<Item = (TaskId, Post)> {
        self.results.iter().map(move |&(index, it)| (TaskId { plan, index }, Post::Accepted(it)))
    }
}

pub(super) type AllPrints = BTreeMap<PrintsKey, Prints>;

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

impl<'a> Lookup<'a> {
    fn prints_of(self, task: TaskId) -> impl Iterator<Item = &'a Prints> {
        let (all, cell) = (&self.names.prints, self.cx.ledger.task(task));
        let by_run = cell.into_iter().flat_map(|cell| &cell.accepted).flat_map(move |run| {
            let from = all.range((run.start, task.plan, PackId::default())..);
            from.take_while(move |(key, _)| (key.0, key.1) == (run.start, task.plan))
        });
        let is_abridged = cell.is_some_and(|cell| cell.closing.abridged);
        let by_plan = all.iter().take_while(move |_| is_abridged);
        by_run.chain(by_plan.filter(move |(key, _)| key.1 == task.plan)).map(|it| it.1)
    }

    /// That of the task's accepted result, if this node has deleted it or it has been posted.
    pub(super) fn kept_print(self, task: TaskId) -> Option<Print> {
        let mut results = self.prints_of(task).flat_map(|prints| &prints.results);
        let own = results.find(|(index, _)| *index == task.index).map(|&(_, print)| print);
        own.or_else(|| self.cx.ledger.posted_print(task))
    }

    /// Whether a run that has left the shelf has yet to be compared, and no copy of it is left here.
    fn is_unjudged(self, item: &Item, made: &Lineage) -> bool {
        let (name, shelf) = (NameKey::of(&item.name), self.storage.shelf());
        let mut here = shelf.copies(name).iter().filter_map(|&it| shelf.item(it).lineage());
        self.cx.ledger.task(made.task).is_some_and(|cell| {
            !cell.closing.abridged
                && !cell.accepts(made.run)
                && !cell.marked(made.run, Marks::REFUSED)
        }) && !here.any(|other| (other.task, other.run) == (made.task, made.run))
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

    /// Whether another plan's result of the task's name has yet to be compared with it.
    fn awaits_twin(self, task: TaskId) -> bool {
        let Some(known) = self.plans.plan_of(task) else { return false };
        let is_settled = |other| {
            self.cx.ledger.are_twins(task, other)
                || self.cx.is_closed(other) && self.is_flagged(task) && self.is_flagged(other)
        };
        self.plans.producers(&known.plan.name(task.index)).any(|it| it != task && !is_settled(it))
    }

    /// Those that are kept of other plans' results whose names this plan makes.
    pub fn prints_of_twins(self, id: PlanId) -> Vec<(TaskId, Post)> {
        let plan = &self.plans[&id].plan;
        let rivals = self.plans.makers_under(plan.outputs_outline().prefixes());
        let kept =
            self.names.prints.iter().filter(|(key, _)| key.1 != id && rivals.contains(&key.1));
        let kept = kept.flat_map(|(key, prints)| prints.posts(key.1));
        let is_twin = |&(task, _): &(TaskId, Post)| {
            let name = self.plans.plan_of(task).map(|known| known.plan.name(task.index));
            name.is_some_and(|name| plan.producer(&name).is_some()) && self.awaits_twin(task)
        };
        kept.filter(is_twin).collect()
    }

    /// Whether that result did without this input.
    pub(super) fn deleted_result_lacked(self, task: TaskId, position: u32) -> bool {
        let mut voids = self.prints_of(task).flat_map(|prints| &prints.voids);
        voids.any(|(index, voids)| {
            *index == task.index && voids.iter().any(|it| it.contains(&position))
        })
    }
}

impl NamesMut<'_> {
    /// Takes a pack that has left the shelf.
    pub fn keep_prints(&mut self, pack: &Manifest) {
        let is_keeper = self.cx.ledger.pack(pack.id).is_some_and(|cell| cell.kept_by(self.cx.me));
        let is_home =
            |plan| self.cx.ledger.header(plan).is_some_and(|it| it.homes.contains(&self.cx.me));
        let mut all = AllPrints::new();
        for (item, made) in pack.items.iter().filter_map(|item| Some((item, item.lineage()?))) {
            let Lineage { task, run, .. } = *made;
            let gathers_here = self.cx.spec().role > Role::Rover || is_keeper || is_home(task.plan);
            let cell = self.cx.ledger.task(task).filter(|cell| gathers_here && cell.accepts(run));
            let Some(accepted) = cell.and_then(|cell| cell.accepted.first()) else { continue };
            let prints = all.entry((accepted.start, task.plan, pack.id)).or_default();
            prints.results.push((task.index, Print::of(item.blob.hash, made)));
            let voids = voids_of(made);
            prints.voids.extend((!voids.is_empty()).then_some((task.index, voids)));
        }
        let is_released = self.cx.ledger.pack(pack.id).is_some_and(|cell| cell.released);
        for (key, mut prints) in all {
            let posts = prints.posts(key.1).filter(|_| is_released && self.plans.len() > 1);
            let posts = Vec::from_iter(posts.filter(|it| self.lookup().awaits_twin(it.0)));
            self.cx.ledger.post(posts);
            prints.results.shrink_to_fit();
            self.cx.write(Write::Put(Record::Prints(key, prints.clone())));
            self.load_prints(key, prints);
        }
        if is_released {
            self.post_unjudged(pack);
        }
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

    pub fn load_prints(&mut self, key: PrintsKey, prints: Prints) {
        self.names.prints.insert(key, Prints { since: self.cx.now, ..prints });
    }

    pub fn forget_old_prints(&mut self) {
        if self.names.prints.is_empty() && self.names.rolls.remains.is_empty()
            || !self.cx.caught_up()
        {
            return;
        }
        let (cx, now) = (&*self.cx, self.cx.now);
        let is_awaited = |&node: &_| {
            !cx.is_retired(node) && (cx.fleet.role(node) > Role::Rover || cx.sync.hears_of(node))
        };
        let silence = cx.fleet.ids().filter(is_awaited).map(|it| cx.clocks.silence(it, now)).max();
        let silence = silence.unwrap_or(0);
        // A node that has just come back has yet to bring its runs in.
        self.names.all_heard_since = match self.names.all_heard_since {
            _ if silence > GRACE => None,
            since => since.or(Some(now)),
        };
        if self.names.all_heard_since.is_none_or(|since| now <= since + GRACE) {
            return;
        }
        let before = now.saturating_sub(silence + GRACE);
        self.names.rolls.remains.forget_before(before, &mut self.cx.step.writes);
        let is_spent = |&(&(_, plan, _), it): &(&PrintsKey, &Prints)| {
            let mut tasks = it.results.iter().map(|&(index, _)| TaskId { plan, index });
            it.since < before && !tasks.any(|task| self.lookup().awaits_twin(task))
        };
        for key in Vec::from_iter(self.names.prints.iter().filter(is_spent).map(|(&key, _)| key)) {
            self.names.prints.remove(&key);
            self.cx.write(Write::Delete(RecordKey::Prints(key)));
        }
    }
}
