//! Which tasks revisions have replaced, and which are built on those. A revision takes along only the
//! readers that its node knew of, that follow the name, and that were neither cancelled nor withdrawn.
//! Nor does a revision's copy of a repeat's task follow a redo that comes before the repeat runs.
//!
//! That depends on the plans, on which are outvoted, and on how such redos stand. So when that changes,
//! only they and those downstream are traced again.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use rangemap::{RangeMap, RangeSet};

use super::alone;
use crate::ids::{PlanId, TaskId};
use crate::ledger::{BatchId, Shard, ShardKey};
use crate::node::directory::{Findings, InTime, KinWalk};
use crate::node::inspect::Inspector;
use crate::plan::{Outdated, Outline, Plan, Prefixes, Series, Versions};
use crate::time::Millis;

#[derive(Clone, Default)]
pub(super) struct Outdating {
    /// Or dropped.
    pub replaced: RangeSet<TaskId>,
    /// Revisions that were made apart have given their names several versions.
    pub forked: RangeSet<TaskId>,
    pub outdated: RangeMap<TaskId, Outdated>,
    /// Those of them that read what their repeat is not meant to.
    pub left_behind: RangeSet<TaskId>,
    /// The rounds of repeats that have been revised, with what was known of their redos, and the dates of all.
    watched: BTreeMap<PlanId, InTime>,
    redos: BTreeMap<PlanId, Millis>,
    /// The filed plans have been [surveyed](super::Survey), or traced.
    pub has_begun: bool,
    /// Those that it covers, and the same by their inputs.
    plans: BTreeSet<PlanId>,
    readers: Prefixes,
    /// What these read reaches no other plan. They are as of so many turns of rivalry.
    outvoted: BTreeSet<PlanId>,
    turns: usize,
}

impl Outdating {
    pub fn cover(&mut self, id: PlanId, plan: &Plan) {
        self.plans.insert(id);
        self.readers.insert(plan.inputs_outline(), id);
    }
}

/// What has to be traced for plans that have come.
pub(super) struct NewPlans {
    new: BTreeSet<PlanId>,
    /// Those whose tasks may stand otherwise now.
    touched: BTreeSet<PlanId>,
    /// All of these, and those that tell how their inputs stand.
    plans: BTreeMap<PlanId, Arc<Plan>>,
    rivals: BTreeSet<(PlanId, PlanId)>,
    /// The rounds that touched revisions go back to, and their corrections, each with an input that its
    /// repeat is not meant to read, and the maker of that.
    dropped_inputs: Vec<(PlanId, String, TaskId)>,
    watched: BTreeMap<PlanId, InTime>,
    redos: BTreeMap<PlanId, Millis>,
    outvoted: BTreeSet<PlanId>,
    turns: usize,
}

/// Finds the few plans that bear on one. A *family* are those that replace or drop each other's tasks.
struct Kinship<'p> {
    plans: &'p BTreeMap<PlanId, Arc<Plan>>,
    makers: Prefixes,
    families: Vec<Vec<PlanId>>,
    family_of: BTreeMap<PlanId, usize>,
    /// Of each set of families that has been asked for.
    versions: BTreeMap<BTreeSet<usize>, Rc<Versions<'p>>>,
}

impl<'p> Kinship<'p> {
    fn of(plans: &'p BTreeMap<PlanId, Arc<Plan>>) -> Self {
        let (mut makers, mut ties) = (Prefixes::default(), BTreeMap::<_, Vec<_>>::new());
        for (&id, plan) in plans {
            makers.insert(plan.outputs_outline(), id);
            let replaced = plan.def().revision().into_iter().flat_map(|it| &it.replaces);
            for &(old, _) in replaced.filter(|it| plans.contains_key(&it.0)) {
                ties.entry(old).or_default().push(id);
                ties.entry(id).or_default().push(old);
            }
        }
        let (mut families, mut family_of) = (Vec::new(), BTreeMap::new());
        for &id in plans.keys() {
            let (mut open, mut family) = (vec![id], Vec::new());
            while let Some(id) = open.pop() {
                if let Entry::Vacant(place) = family_of.entry(id) {
                    place.insert(families.len());
                    family.push(id);
                    open.extend(ties.remove(&id).unwrap_or_default());
                }
            }
            families.extend((!family.is_empty()).then_some(family));
        }
        Self { plans, makers, families, family_of, versions: BTreeMap::new() }
    }

    /// It has all versions of the plan's tasks, and the revisions that make its inputs.
    fn versions(&mut self, plan: &'p Plan) -> Rc<Versions<'p>> {
        let around =
            |outline: &'p Outline| outline.prefixes().flat_map(|it| self.makers.around(it));
        let is_revision = |id: &PlanId| self.plans[id].def().revision().is_some();
        let kin =
            around(plan.outputs_outline()).chain(around(plan.inputs_outline()).filter(is_revision));
        let families = kin.map(|id| self.family_of[&id]).collect();
        let versions = self.versions.entry(families).or_insert_with_key(|families| {
            let ids = BTreeSet::from_iter(families.iter().flat_map(|&it| &self.families[it]));
            Rc::new(Versions::new(ids.into_iter().map(|id| (*id, &*self.plans[id])).collect()))
        });
        versions.clone()
    }
}

fn all_of(plan: PlanId) -> Range<TaskId> {
    TaskId::range(plan, 0..u32::MAX)
}

impl Inspector<'_> {
    /// It is `known` to hold for that version of the ledger.
    pub(super) fn new_plans(&self, known: &Outdating, version: u64) -> Option<NewPlans> {
        let plans = &self.node.plans;
        let turns = plans.turns_of_rivalry();
        if !plans.has_revisions() {
            return None;
        }
        let redos = &plans.standing.redos;
        let has_new =
            plans.len() > known.plans.len() || turns != known.turns || *redos != known.redos;
        let ids = plans.in_memory().map(|(id, _)| id).chain(plans.filed.ids());
        let new = ids.take_while(|_| has_new).filter(|id| !known.plans.contains(id));
        let new = BTreeSet::from_iter(new.copied());
        let unsettled = self.unsettled_repeats(known, version, &new);
        if !has_new && unsettled.is_empty() {
            return None;
        }
        let outvoted = plans.outvoted_rivals();
        let (touched, around) = if known.plans.is_empty() {
            (new.clone(), Vec::new())
        } else {
            self.reach(&(&(&new | &unsettled) | &(&outvoted ^ &known.outvoted)), known)
        };
        let (mut dropped_inputs, mut watched) = (Vec::new(), BTreeMap::new());
        let (cx, mut findings) = (&self.node.cx, Findings::default());
        for round in BTreeSet::from_iter(touched.iter().flat_map(|&id| plans.revised_by(id))) {
            let Some(in_time) = plans.in_time(cx, round, None) else { continue };
            if let Some(meant) = plans.meant_inputs(cx, (round, None), &in_time, &mut findings) {
                let mut texts = plans.series(round, Series::Revisions).0;
                texts.retain(|&it| plans.revision(it).is_some_and(|it| it.of == round));
                for text in texts.into_iter().chain([round]) {
                    for name in plans.inputs_not_meant(text, &meant) {
                        dropped_inputs.extend(plans.producer_of(&name).map(|it| (text, name, it)));
                    }
                }
            }
            watched.insert(round, in_time);
        }
        let needed = new.iter().chain(&touched).chain(&around);
        Some(NewPlans {
            plans: needed.filter_map(|&id| Some((id, self.plan(id)?.clone()))).collect(),
            rivals: self.rivals_of(touched.iter().chain(&around).copied()),
            dropped_inputs,
            watched,
            redos: redos.clone(),
            new,
            touched,
            outvoted,
            turns,
        })
    }

    /// The watched rounds whose redos stand otherwise since that version. Most are filed, and are not read.
    fn unsettled_repeats(
        &self,
        known: &Outdating,
        version: u64,
        new: &BTreeSet<PlanId>,
    ) -> BTreeSet<PlanId> {
        let (cx, plans) = (&self.node.cx, &self.node.plans);
        let redos = &plans.standing.redos;
        if known.watched.is_empty() || redos.is_empty() {
            return BTreeSet::new();
        }
        let (mut ordered, mut dated) = (BTreeSet::new(), BTreeSet::new());
        let may_tell = |key, _: &Shard| matches!(key, ShardKey::Tasks(_) | ShardKey::Deeds(_));
        for (key, _) in cx.ledger.changed_in_memory(version, may_tell) {
            match key {
                ShardKey::Tasks(BatchId { plan, .. }) => ordered.extend([plan]),
                ShardKey::Deeds(plan) => dated.extend(plans.rivals(plan).chain([plan])),
                _ => {}
            }
        }
        let news = redos.iter().filter(|(id, date)| known.redos.get(id) != Some(date));
        let dates = news.flat_map(|(id, date)| known.redos.get(id).into_iter().chain([date]));
        let earliest = match dated.iter().any(|it| plans.standing.files.contains_key(&it.0)) {
            true => 0,
            false => dates.copied().min().unwrap_or(Millis::MAX),
        };
        let has_revision = new.iter().any(|&it| plans.revision(it).is_some());
        let differs = |&(&round, was): &(&PlanId, &InTime)| {
            let may_differ = earliest < was.until
                || dated.contains(&round)
                || has_revision && was.sources.has_redos()
                || ordered.iter().chain(&dated).any(|&it| was.sources.depend_on(it));
            may_differ && plans.in_time(cx, round, None).as_ref() != Some(was)
        };
        known.watched.iter().filter(differs).map(|it| *it.0).collect()
    }

    /// The plans that the new ones touch, and those around them that have to be looked at too.
    fn reach(&self, new: &BTreeSet<PlanId>, known: &Outdating) -> (BTreeSet<PlanId>, Vec<PlanId>) {
        let plans = &self.node.plans;
        let matters = |&id: &PlanId| {
            known.replaced.overlaps(&all_of(id)) || known.outdated.overlaps(&all_of(id))
        };
        let makers = |plan: &Plan| plans.makers_under(plan.inputs_outline().prefixes());
        let sources = |id, plan: &Plan| {
            let full = plan.def().edition().map(|it| it.of);
            Vec::from_iter(
                makers(plan).into_iter().chain(full).chain(plans.rivals(id)).filter(matters),
            )
        };
        let has_news = |&id: &PlanId| {
            let plan = self.plan(id);
            matters(&id)
                || known.watched.contains_key(&id)
                || plan.is_some_and(|it| it.def().round() > 0)
                    && !KinWalk::default().revisions_beside(plans, id).is_empty()
                || plan
                    .is_some_and(|it| it.def().revision().is_some() || !sources(id, it).is_empty())
        };
        if !new.iter().any(has_news) {
            return Default::default();
        }
        let (mut touched, mut around) = (BTreeSet::new(), Vec::new());
        let mut open = Vec::from_iter(new.iter().copied());
        let (mut kin, mut read) = (KinWalk::default(), KinWalk::default());
        while let Some(id) = open.pop() {
            let Some(plan) = self.plan(id).filter(|_| touched.insert(id)) else { continue };
            let outputs = plan.outputs_outline().prefixes();
            let readers = BTreeSet::from_iter(outputs.flat_map(|it| known.readers.around(it)));
            let reads_it = |&it: &PlanId| {
                !touched.contains(&it) && self.plan(it).is_some_and(|it| it.may_read_from(plan))
            };
            open.extend(readers.into_iter().filter(reads_it));
            open.extend(plans.series(id, Series::Editions).0);
            open.extend(kin.next_of_kin(plans, id).into_iter().chain(plans.rivals(id)));
            around.extend(sources(id, plan));
            around.extend(read.revisions_under(plans, plan.inputs_outline()));
        }
        (touched, around)
    }
}

impl NewPlans {
    pub fn are_in(&self, traced: &Outdating) -> bool {
        self.new.is_subset(&traced.plans) && self.turns <= traced.turns
    }

    pub fn trace(&self, earlier: &Outdating) -> Outdating {
        let mut traced = Outdating { has_begun: true, ..earlier.clone() };
        traced.plans.extend(&self.new);
        (traced.outvoted, traced.turns) = (self.outvoted.clone(), self.turns);
        traced.watched.retain(|id, _| !self.touched.contains(id));
        traced.watched.extend(self.watched.clone());
        traced.redos.clone_from(&self.redos);
        for (&id, plan) in self.plans.iter().filter(|it| self.new.contains(it.0)) {
            traced.cover(id, plan);
        }
        if !self.touched.is_empty() {
            let mut kin = Kinship::of(&self.plans);
            self.note_replaced(&mut kin, &mut traced);
            self.spread(&mut kin, &mut traced);
        }
        traced
    }

    fn touched(&self) -> impl Iterator<Item = (PlanId, &Plan)> {
        self.touched.iter().filter_map(|&id| Some((id, &**self.plans.get(&id)?)))
    }

    fn note_replaced<'p>(
        &'p self,
        kin: &mut Kinship<'p>,
        Outdating { replaced, forked, .. }: &mut Outdating,
    ) {
        for (id, plan) in self.touched() {
            let Some(revision) = plan.def().revision() else { continue };
            replaced.extend(revision.replaced().map(|(of, tasks)| TaskId::range(of, tasks)));
            forked.remove(all_of(id));
            let versions = kin.versions(plan);
            let unreplaced = versions.unreplaced(id);
            for task in (0..plan.task_count()).map(|index| TaskId { plan: id, index }) {
                let may_stand = unreplaced.binary_search(&task.index).is_ok();
                let live = may_stand.then(|| versions.live(&plan.plain_name(task.index)));
                let live = live.unwrap_or_default();
                if live.iter().all(|it| it.task != task) {
                    replaced.insert(alone(task));
                } else if live.len() > 1 {
                    forked.insert(alone(task));
                }
            }
        }
        for (id, rival) in &self.rivals {
            let Some((plan, other)) = self.plans.get(id).zip(self.plans.get(rival)) else {
                continue;
            };
            let runs = Vec::from_iter(replaced.overlapping(all_of(*id)).cloned());
            let tasks = runs.into_iter().flat_map(|it| it.start.index..it.end.index);
            let names = tasks.filter(|&it| it < plan.task_count()).map(|it| plan.name(it));
            let namesakes = names.filter_map(|name| other.producer(&name));
            replaced.extend(namesakes.map(|index| alone(TaskId { plan: *rival, index })));
        }
    }

    fn spread<'p>(
        &'p self,
        kin: &mut Kinship<'p>,
        Outdating { replaced, outdated, left_behind, .. }: &mut Outdating,
    ) {
        let (mut readers, mut editions) = (Prefixes::default(), Prefixes::default());
        for (id, plan) in self.touched() {
            outdated.remove(all_of(id));
            left_behind.remove(all_of(id));
            readers.insert(plan.inputs_outline(), id);
            if plan.def().edition().is_some() {
                editions.insert(plan.outputs_outline(), id);
            }
        }
        for &(text, ref name, input) in &self.dropped_inputs {
            // A tag only lengthens the name.
            for id in BTreeSet::from_iter(readers.around(name.as_bytes())) {
                let plan = &self.plans[&id];
                let Some(versions) = plan.def().revision().map(|_| kin.versions(plan)) else {
                    continue;
                };
                let input = versions.latest(name).ok().flatten().map_or(input, |it| it.task);
                let readers = versions.readers_after(text, name, id).into_iter();
                for reader in readers.filter(|it| !replaced.contains(it)) {
                    outdated.insert(alone(reader), Outdated { input, reader, is_named: false });
                    left_behind.insert(alone(reader));
                }
            }
        }
        // Each run has its cause, unless it is replaced itself. Those that only a named version
        // outdates come last, so that a task gets such a cause only if it has no other.
        let mut open = [Vec::new(), Vec::new()];
        for &id in self.plans.keys() {
            open[0].extend(replaced.overlapping(all_of(id)).map(|tasks| (tasks.clone(), None)));
            for (tasks, &cause) in outdated.overlapping(all_of(id)) {
                open[usize::from(cause.is_named)].push((tasks.clone(), Some(cause)));
            }
        }
        let (mut by_name, mut versions) = (Vec::new(), BTreeMap::new());
        for is_named in [false, true] {
            let mut open = std::mem::take(&mut open[usize::from(is_named)]);
            let mut reached = std::mem::take(&mut by_name);
            loop {
                for (tasks, cause) in reached.drain(..) {
                    let unreplaced = replaced.gaps(&tasks);
                    let gaps = Vec::from_iter(
                        unreplaced.flat_map(|it| Vec::from_iter(outdated.gaps(&it))),
                    );
                    outdated.extend(gaps.iter().map(|gap| (gap.clone(), cause)));
                    open.extend(gaps.into_iter().map(|gap| (gap, Some(cause))));
                }
                let Some((mut tasks, cause)) = open.pop() else { break };
                let (source, maker) = (tasks.start, &self.plans[&tasks.start.plan]);
                if source.index >= maker.task_count() {
                    continue;
                }
                tasks.start.index += 1;
                open.extend((!tasks.is_empty()).then_some((tasks, cause)));
                let name = maker.name(source.index);
                let cause_for =
                    |reader| cause.unwrap_or(Outdated { input: source, reader, is_named: false });
                let is_version = maker.plain_name(source.index) != name;
                let is_confined = cause.is_some() && self.outvoted.contains(&source.plan);
                let may_read = |id: &PlanId| !is_confined || *id == source.plan;
                for id in BTreeSet::from_iter(readers.above(name.as_bytes()).filter(may_read)) {
                    let plan = &self.plans[&id];
                    // No revision gives an edition's tag to an input.
                    let is_edition = maker.def().edition().is_some() && id != source.plan;
                    plan.consumers(&name, |tasks, position| {
                        let cause = cause_for(TaskId { plan: id, index: tasks.start });
                        if is_named || !(is_version || is_edition) {
                            return reached.push((TaskId::range(id, tasks), cause));
                        }
                        let versions = versions.entry(id).or_insert_with(|| kin.versions(plan));
                        let tasks = tasks.map(|index| TaskId { plan: id, index });
                        for task in tasks.filter(|task| !replaced.contains(task)) {
                            if is_edition || versions.names(task, plan, position, &name) {
                                by_name.push((alone(task), Outdated { is_named: true, ..cause }));
                            } else {
                                reached.push((alone(task), cause));
                            }
                        }
                    });
                }
                for id in editions.around(name.as_bytes()).take_while(|_| cause.is_none()) {
                    let (plan, edition) = (&self.plans[&id], self.plans[&id].def().edition());
                    let index = edition.and_then(|it| plan.producer(&[&*name, &it.tag].concat()));
                    let task = index.map(|index| TaskId { plan: id, index });
                    reached.extend(task.map(|task| (alone(task), cause_for(task))));
                }
            }
        }
    }
}
