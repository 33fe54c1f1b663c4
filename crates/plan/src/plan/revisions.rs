//! Revisions: a corrected file runs only what it changes, and what is built on that.
//!
//! A revision is an ordinary plan. Its outputs have their *plain* names with a tag, and it lists the
//! tasks that it replaces. No name is bound again, so a node that has not heard of it can finish the
//! old tasks without harm.

mod choosing;
mod drafting;
mod finder;
mod reading;
mod redo;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use rangemap::{RangeMap, RangeSet};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

pub use self::choosing::{Chooser, Doings, Verdicts};
pub use self::drafting::Revised;
use self::finder::Finder;
use super::{Plan, PlanDef, PlanError, PlanKey};
use crate::fleet::Fleet;
use crate::ids::{NodeId, PlanId, TaskId};
use crate::time::Millis;

/// What makes a plan a revision of another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision {
    /// The plan as it was first submitted.
    pub of: PlanId,
    /// Follows each task's plain name, unless that name is new.
    pub tag: String,
    /// Those of other revisions, which it has added to the names of its inputs.
    pub input_tags: BTreeSet<String>,
    /// So many of its first tasks are from the file. The rest are *followers*, copies of tasks that it takes along.
    pub own: u32,
    /// The tasks that it does again, or that the file no longer has, as the start and end of each run.
    pub replaces: Vec<(PlanId, Vec<[u32; 2]>)>,
}

impl Revision {
    /// The runs of tasks that it replaces or drops.
    pub fn replaced(&self) -> impl Iterator<Item = (PlanId, Range<u32>)> {
        let runs = self
            .replaces
            .iter()
            .flat_map(|(plan, runs)| runs.iter().map(|it| (*plan, it[0]..it[1])));
        runs.filter(|(_, tasks)| !tasks.is_empty())
    }

    pub fn replaced_of(&self, plan: PlanId) -> impl Iterator<Item = Range<u32>> {
        self.replaced().filter(move |it| it.0 == plan).map(|(_, tasks)| tasks)
    }

    fn replaces(&self, TaskId { plan, index }: TaskId) -> bool {
        self.replaces.iter().filter(|it| it.0 == plan).any(|(_, runs)| {
            runs.get(runs.partition_point(|it| it[1] <= index)).is_some_and(|it| it[0] <= index)
        })
    }
}

/// Why no one result stands for a name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Fork {
    pub plain: String,
    /// Empty if a revision has dropped its task.
    pub names: Vec<String>,
}

impl std::fmt::Display for Fork {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (plain, names) = (&self.plain, self.names.join(" and "));
        if names.is_empty() {
            return write!(f, "{plain} was dropped by a revision of its plan");
        }
        write!(
            f,
            "{plain} was revised on nodes that could not talk, as {names}; revise its plan once more to join them"
        )
    }
}

impl From<Fork> for PlanError {
    fn from(fork: Fork) -> Self {
        Self::of_plan(fork.to_string())
    }
}

/// Why a task that no revision has replaced is out of date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outdated {
    /// A replaced task on which it is built, at any depth, or of which it is an edition. For a corrected
    /// repeat it may be one that the repeat no longer reads, because of a redo.
    pub input: TaskId,
    /// A task that reads that, in the plan whose revision would bring it up to date.
    pub reader: TaskId,
    /// A planner has named a version on the way, so it stays as it is.
    pub is_named: bool,
}

/// How a task stands, as far as a revision cares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Open,
    /// It has a result, or is skipped.
    Done,
    /// Its result is accepted, and cannot be made again, since an input is deleted.
    Irreplaceable,
    /// Its result may have been deleted after a release, and can be made again.
    Gone,
    /// It is gone, and a search has shown that no node has it.
    Lost,
    /// It has failed, or is flagged.
    Broken,
    /// A withdrawal names it, so its own program or arguments may be at fault.
    Withdrawn,
    Cancelled,
    /// It is skipped or has a result that is not accepted, and a cancel keeps it from running again.
    Halted,
}

/// A plan that bears on a revision.
pub struct Relative {
    pub id: PlanId,
    pub plan: Arc<Plan>,
    pub homes: Vec<NodeId>,
    /// In mission time.
    pub begins: Millis,
    /// It has gaps where this node does not follow the tasks.
    pub health: RangeMap<u32, Health>,
    /// The priorities and deadlines that planners have given its tasks since.
    pub amended: RangeMap<u32, (Option<u8>, Option<Millis>)>,
}

/// One task that makes a plain name.
#[derive(Clone, Debug)]
pub struct Version<'p> {
    pub name: String,
    pub task: TaskId,
    pub plan: &'p Plan,
}

impl<'p> Version<'p> {
    fn of(task: TaskId, plan: &'p Plan) -> Self {
        Self { name: plan.name(task.index), task, plan }
    }

    /// The plan in whose file, first or corrected, it was written. A follower has none.
    fn written_for(&self) -> Option<PlanId> {
        let first = self.plan.def.revision().map_or(self.task.plan, |revision| revision.of);
        (!self.plan.is_follower(self.task.index)).then_some(first)
    }

    /// Those of these that it is a copy of, if it is a follower.
    fn sources<'v>(&self, all: &'v [Self]) -> impl Iterator<Item = &'v Self> {
        let revision = self.plan.def.revision().filter(|_| self.plan.is_follower(self.task.index));
        all.iter().filter(move |other| revision.is_some_and(|it| it.replaces(other.task)))
    }
}

/// The tasks that stand for a plan's, as sorted ranges of each plan.
type Standing = Result<BTreeMap<PlanId, Vec<Range<u32>>>, Fork>;
/// All that [`Standing`] follows from: the plan's id, and each version's id with what it replaces.
type Lineup = (PlanId, Vec<(PlanId, Option<Revision>)>);

/// The last answer of [`Versions::standing`] for a plan, since `status` and `wait` ask again and again.
#[derive(Debug, Default)]
pub(super) struct LastStanding(Mutex<Option<Box<(Lineup, Standing)>>>);

/// Some plans, and which of their tasks have been replaced.
pub struct Versions<'p> {
    plans: Vec<(PlanId, &'p Plan)>,
    replaced: RangeSet<TaskId>,
    finder: Finder<'p>,
}

impl PlanDef {
    pub fn revision(&self) -> Option<&Revision> {
        self.keys.iter().find_map(|key| match key {
            PlanKey::Revision(revision) => Some(revision),
            _ => None,
        })
    }
}

impl Plan {
    /// A copy of this revision that replaces other tasks.
    pub fn with_revision(&self, revision: Revision, fleet: &Fleet) -> Option<Self> {
        let mut copy = Self::from_bytes(&self.to_bytes(), fleet).ok()?;
        copy.def.keys.retain(|key| !matches!(key, PlanKey::Revision(_)));
        copy.def.keys.insert(PlanKey::Revision(revision));
        Some(copy)
    }

    pub(super) fn revision_tag(&self) -> &str {
        self.def.revision().map_or("", |revision| &revision.tag)
    }

    /// Every tag that was added to the names which its planner wrote.
    pub fn tags(&self) -> BTreeSet<String> {
        let revised = self.def.revision().map(|it| (&it.tag, &it.input_tags));
        let tags = revised.or(self.def.edition().map(|it| (&it.tag, &it.source_tags)));
        let tags = tags.into_iter().flat_map(|(own, others)| others.iter().chain([own]));
        tags.chain(self.def.renewal().into_iter().flat_map(|it| &it.tags)).cloned().collect()
    }

    fn is_follower(&self, task: u32) -> bool {
        self.def.revision().is_some_and(|revision| task >= revision.own)
    }

    /// Its follower that is a copy of this task of the plan `source`.
    pub fn copy_of(&self, task: TaskId, source: &Self) -> Option<u32> {
        self.def.revision().filter(|it| it.replaces(task))?;
        self.version_of(&source.plain_name(task.index)).filter(|&it| self.is_follower(it))
    }

    /// Its task with this plain name.
    pub fn version_of(&self, plain: &str) -> Option<u32> {
        let Some(Revision { tag, .. }) = self.def.revision() else { return self.producer(plain) };
        // A name with this plan's own tag is a version, and has none of its own.
        let added = || self.producer(plain).filter(|_| !plain.ends_with(tag));
        self.producer(&[plain, tag].concat()).or_else(added)
    }

    /// The task's name as its planner wrote it.
    pub fn plain_name(&self, task: u32) -> String {
        let (mut name, tag) = (self.name(task), self.revision_tag());
        if !tag.is_empty() && name.ends_with(tag) {
            name.truncate(name.len() - tag.len());
        }
        name
    }
}

impl<'p> Versions<'p> {
    pub fn new(plans: Vec<(PlanId, &'p Plan)>) -> Self {
        let runs = plans.iter().filter_map(|it| it.1.def.revision()).flat_map(Revision::replaced);
        let replaced = runs.map(|(plan, tasks)| TaskId::range(plan, tasks)).collect();
        Self { replaced, finder: Finder::new(&plans), plans }
    }

    pub fn plan(&self, id: PlanId) -> Option<&'p Plan> {
        self.finder.place(id).map(|place| self.plans[place].1)
    }

    fn at(
        &self,
        places: impl IntoIterator<Item = usize>,
    ) -> impl Iterator<Item = (PlanId, &'p Plan)> {
        places.into_iter().map(|place| self.plans[place])
    }

    /// The tasks of the plan that no revision names as replaced or dropped. Only these can stand.
    pub fn unreplaced(&self, id: PlanId) -> Vec<u32> {
        let all = TaskId::range(id, 0..self.plan(id).map_or(0, Plan::task_count));
        self.replaced.gaps(&all).flat_map(|it| it.start.index..it.end.index).collect()
    }

    fn all(&self, plain: &str) -> Vec<Version<'p>> {
        let version = |(id, plan): (PlanId, &'p Plan)| {
            Some(Version::of(TaskId { plan: id, index: plan.version_of(plain)? }, plan))
        };
        self.at(self.finder.makers(plain)).filter_map(version).collect()
    }

    /// Whether no revision has replaced or dropped this task of that plan.
    fn stands(&self, task: TaskId, plan: &'p Plan) -> bool {
        let is_orphan =
            || self.is_dropped(&Version::of(task, plan), &self.all(&plan.plain_name(task.index)));
        !(self.replaced.contains(&task) || plan.is_follower(task.index) && is_orphan())
    }

    /// Takes `all` versions of its name. A follower is dropped with the task that it is a copy of, since
    /// its revision had only not heard of that.
    fn is_dropped(&self, version: &Version<'p>, all: &[Version<'p>]) -> bool {
        let drops = |(id, plan): (PlanId, &Plan)| {
            plan.def.revision().is_some_and(|it| it.replaces(version.task))
                && all.iter().all(|it| it.task.plan != id)
        };
        let mut sources = version.sources(all).peekable();
        self.at(self.finder.replacers(version.task.plan).iter().copied()).any(drops)
            || sources.peek().is_some() && sources.all(|it| self.is_dropped(it, all))
    }

    /// The task as a planner wrote it, of which this may be a copy.
    fn written(&self, version: &Version<'p>) -> Version<'p> {
        if !version.plan.is_follower(version.task.index) {
            return version.clone();
        }
        let (all, mut version) = (self.all(&version.plan.plain_name(version.task.index)), version);
        loop {
            let mut sources = Vec::from_iter(version.sources(&all));
            if sources.len() > 1 {
                sources.retain(|it| !self.is_dropped(it, &all));
            }
            let Some(source) = sources.pop() else { return version.clone() };
            version = source;
        }
    }

    /// The tasks that stand for the name. More than one are a fork.
    pub fn live(&self, plain: &str) -> Vec<Version<'p>> {
        let mut versions = self.all(plain);
        let is_revised = versions.iter().any(|it| it.name != plain);
        let is_first = |it: &Version| it.plan.def.revision().is_none();
        versions.retain(|it| self.stands(it.task, it.plan) && !(is_revised && is_first(it)));
        versions.sort_by(|a, b| (&a.name, is_first(a)).cmp(&(&b.name, is_first(b))));
        // Plans that were submitted apart and share a name are a clash, which their results settle.
        versions.dedup_by(|a, b| a.name == b.name && is_first(a));
        versions
    }

    /// `None` if none of these plans makes the name, or it was dropped.
    pub fn latest(&self, plain: &str) -> Result<Option<Version<'p>>, Fork> {
        let mut live = self.live(plain);
        if live.len() > 1 {
            let name = |it: Version| match it.name == plain {
                true => format!("{plain} of plan {}", it.task.plan),
                false => it.name,
            };
            return Err(Fork { plain: plain.into(), names: live.into_iter().map(name).collect() });
        }
        Ok(live.pop())
    }

    /// The dataset that now stands for the name.
    pub fn current(&self, plain: &str) -> Result<String, Fork> {
        match self.latest(plain)? {
            Some(version) => Ok(version.name),
            None if self.all(plain).is_empty() => Ok(plain.into()),
            None => Err(Fork { plain: plain.into(), names: Vec::new() }),
        }
    }

    /// The [`latest`](Self::latest) task of each of the plan's [names](Self::names_of), as sorted ranges
    /// of each plan.
    pub fn standing(&self, first: PlanId) -> Standing {
        let Some(original) = self.plan(first) else {
            return Ok(BTreeMap::new());
        };
        let versions = self.plans.iter().map(|(id, plan)| (*id, plan.def.revision().cloned()));
        let lineup = (first, versions.collect());
        let mut last = original.standing.0.lock().unwrap_or_else(PoisonError::into_inner);
        last.take_if(|it| it.0 != lineup);
        last.get_or_insert_with(|| Box::new((lineup, self.find_standing(first, original))))
            .1
            .clone()
    }

    /// It looks only at the names that revisions make.
    fn find_standing(&self, first: PlanId, original: &Plan) -> Standing {
        let all = TaskId::range(first, 0..original.task_count());
        let mut standing = RangeSet::from_iter(self.replaced.gaps(&all));
        let alone = |task: TaskId| TaskId::range(task.plan, task.alone());
        let mut seen = FxHashSet::default();
        for (_, plan) in &self.plans {
            let Some(revision) = plan.def.revision() else { continue };
            for task in 0..plan.task_count() {
                let plain = plan.plain_name(task);
                if seen.contains(&plain) {
                    continue;
                }
                match original.producer(&plain) {
                    Some(index) => standing.remove(alone(TaskId { plan: first, index })),
                    None if revision.of == first && task < revision.own => {}
                    None => continue,
                }
                standing.extend(self.latest(&plain)?.map(|version| alone(version.task)));
                seen.insert(plain);
            }
        }
        let mut by_plan = BTreeMap::<_, Vec<_>>::new();
        for Range { start, end } in standing {
            by_plan.entry(start.plan).or_default().push(start.index..end.index);
        }
        Ok(by_plan)
    }

    /// The plain names that the plan's file has had at any time, those of the first in their order.
    pub fn names_of(&self, first: PlanId) -> Vec<String> {
        let Some(original) = self.plan(first) else {
            return Vec::new();
        };
        let added = self.names_added(first, original);
        (0..original.task_count()).map(|task| original.name(task)).chain(added).collect()
    }

    /// Those of them that these may mean, as plain names, as versions or as tasks with several outputs.
    pub fn names_meant(&self, first: PlanId, names: &[String]) -> BTreeSet<String> {
        let Some(original) = self.plan(first) else {
            return BTreeSet::new();
        };
        let outputs = BTreeSet::from_iter(self.plans.iter().flat_map(|it| it.1.output_names()));
        let meant = names.iter().flat_map(|name| {
            let outputs = outputs.iter().map(move |output| format!("{name}/{output}"));
            outputs.chain([name.clone(), self.plain(name).into()])
        });
        let is_own =
            |it: &Version| it.plan.def.revision().is_some() && it.written_for() == Some(first);
        meant
            .filter(|it| original.producer(it).is_some() || self.all(it).iter().any(is_own))
            .collect()
    }

    /// Those of them that the `original` does not have.
    fn names_added(&self, first: PlanId, original: &Plan) -> BTreeSet<String> {
        let mut added = BTreeSet::new();
        for (_, plan) in &self.plans {
            let own = plan.def.revision().filter(|it| it.of == first).map_or(0, |it| it.own);
            let names = (0..own.min(plan.task_count())).map(|task| plan.plain_name(task));
            added.extend(names.filter(|name| original.producer(name).is_none()));
        }
        added
    }
}
