//! Which results of revisions and redos a repeat should read.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeMap;

use super::{Chain, Directory};
use crate::ids::{PlanId, TaskId};
use crate::ledger::deeds::Act;
use crate::ledger::task::{TaskCell, Withdrawal};
use crate::node::context::Context;
use crate::plan::{Chooser, Doings, Plan, Renewal, Repeat, Verdicts, Versions};
use crate::time::Millis;

/// The plans that may have newer results for a repeat's inputs.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sources {
    revisions: BTreeSet<PlanId>,
    /// Those that it may read.
    redos: BTreeSet<PlanId>,
    /// If there are any, the date and the tasks that are taken back of each plan that bears on them.
    doings: DoingsByPlan,
}

/// Each run of tasks tells whether they are [left out](Doings::is_left_out).
type DoingsByPlan = BTreeMap<PlanId, (Millis, RangeMap<u32, bool>)>;

/// A repeat, with any corrections whose inputs are to be chosen too.
pub(super) struct Reader<'p> {
    pub repeat: &'p Plan,
    pub corrections: Vec<&'p Plan>,
}

impl<'p> Reader<'p> {
    fn alone(repeat: &'p Plan) -> Self {
        Self { repeat, corrections: Vec::new() }
    }

    fn prefixes(&self) -> impl Iterator<Item = &[u8]> {
        let given = self.corrections.iter().filter_map(|it| it.def().substituted());
        let written = given.flat_map(|it| it.substitutes.keys());
        let added = written.filter(|it| !self.repeat.is_written_input(it)).map(|it| it.as_bytes());
        let plans = self.corrections.iter().chain([&self.repeat]);
        plans.flat_map(|it| it.inputs_outline().prefixes()).chain(added)
    }

    fn reads(&self, name: &str) -> bool {
        self.repeat.is_written_input(name)
            || self.corrections.iter().any(|it| it.reads_for(name))
                && !self.corrections.iter().chain([&self.repeat]).any(|it| it.has_own(name))
    }
}

/// What the repeats that one step makes or reviews have found out about redos.
#[derive(Default)]
pub struct Findings {
    /// The plans and doings for which the verdicts hold.
    basis: (Vec<PlanId>, DoingsByPlan),
    verdicts: Verdicts,
}

impl Findings {
    fn verdicts_on(&mut self, plans: Vec<PlanId>, doings: &DoingsByPlan) -> &mut Verdicts {
        if (&self.basis.0, &self.basis.1) != (&plans, doings) {
            *self = Self { basis: (plans, doings.clone()), verdicts: Verdicts::default() };
        }
        &mut self.verdicts
    }
}

impl Sources {
    pub fn has_redos(&self) -> bool {
        !self.redos.is_empty()
    }

    /// Whether the plan's tokens or record bear on them.
    pub fn depend_on(&self, plan: PlanId) -> bool {
        self.doings.contains_key(&plan)
    }
}

impl Doings for Sources {
    fn date(&self, plan: PlanId) -> Option<Millis> {
        self.doings.get(&plan).map(|it| it.0)
    }

    fn is_taken_back(&self, task: TaskId) -> bool {
        self.doings.get(&task.plan).is_some_and(|it| it.1.contains_key(&task.index))
    }

    fn is_left_out(&self, task: TaskId) -> bool {
        self.doings.get(&task.plan).is_some_and(|it| it.1.get(&task.index) == Some(&true))
    }

    fn is_any_taken_back(&self) -> bool {
        self.doings.values().any(|it| !it.1.is_empty())
    }
}

/// The recorded time of a submission. The record can come later than its plan, and early releases kept none.
fn recorded(cx: &Context, plan: PlanId) -> Option<Millis> {
    cx.ledger.deeds(plan).filter(|it| it.act == Act::Submit).map(|it| it.at).min()
}

/// A replaced task counts only if its withdrawal holds for its copies.
fn is_taken_back(cell: &TaskCell) -> bool {
    match cell.withdrawn() {
        Some(it) => !cell.is_replaced() || it.copies_from != Withdrawal::NO_COPIES,
        None => cell.cancelled() && !cell.closed && !cell.is_replaced(),
    }
}

/// How the names begin that a redo makes again.
fn redone_prefixes(redo: &Plan) -> impl Iterator<Item = &[u8]> {
    let prefixes = redo.outputs_outline().prefixes();
    prefixes.map(|it| it.get(redo.def().name.len() + 1..).unwrap_or_default())
}

/// Whether the name is that of an input in some of these folders of redos. It spares most of a large
/// redo the search for what they [stand for](Directory::stands_for).
fn may_redo_input(reader: &Reader, name: &str, folders: &[String]) -> bool {
    folders.iter().filter_map(|folder| name.strip_prefix(folder)).any(|old| {
        reader.reads(old)
            || old.rsplit_once('@').is_some_and(|it| reader.reads(it.0))
            || may_redo_input(reader, old, folders)
    })
}

impl Directory {
    /// The repeat as it is to be launched. `earlier` is another plan of its standing plan, if it has any.
    pub fn brought_up_to_date(
        &self,
        cx: &Context,
        repeat: Plan,
        earlier: Option<&Plan>,
        findings: &mut Findings,
    ) -> Plan {
        let earlier = earlier.unwrap_or(&repeat);
        let sources = self.sources(cx, &repeat, earlier);
        let renewal = self.renewal(cx, &repeat, earlier, &sources, findings);
        if renewal.substitutes.is_empty() {
            return repeat;
        }
        repeat.renewed(Renewal { round: 1, ..renewal }, &cx.fleet).unwrap_or(repeat)
    }

    /// When a known plan was submitted. Its header tells only when it begins.
    pub fn date(&self, cx: &Context, plan: PlanId) -> Millis {
        recorded(cx, plan).unwrap_or_else(|| self[&plan].header.submitted)
    }

    /// The names for which a repeat may read this dataset, or those under this prefix, each with the redo
    /// that leads there from the name before. The first is its own.
    pub fn stands_for<'n>(&self, name: &'n str) -> Vec<(&'n str, Option<PlanId>)> {
        let mut names = vec![(name, None)];
        let plain = name.rsplit_once('@').map(|it| it.0).filter(|_| self.has_revisions());
        names.extend(plain.map(|it| (it, None)));
        for mut name in [name].into_iter().chain(plain) {
            let redone = |name: &'n str, id| {
                let known = self.get(&id)?;
                let old = name.strip_prefix(&known.header.name)?.strip_prefix('/')?;
                known.plan.def().redone().filter(|_| !old.is_empty()).map(|_| (old, Some(id)))
            };
            let makers = |name: &str| match name.ends_with('/') {
                true => self.makers_under([name.as_bytes()]),
                false => self.producers(name).map(|it| it.plan).collect(),
            };
            while let Some(next) = makers(name).into_iter().find_map(|id| redone(name, id)) {
                names.push(next);
                name = next.0;
            }
        }
        names
    }

    /// Whether the records show that a standing plan's planner could have named the redo, and did not.
    pub(super) fn passes_over(&self, cx: &Context, repeat: &Repeat, redo: PlanId) -> bool {
        recorded(cx, PlanId(repeat.standing)).is_some_and(|since| self.date(cx, redo) < since)
    }

    fn is_redo(&self, plan: PlanId) -> bool {
        self.get(&plan).is_some_and(|it| it.plan.def().redone().is_some())
    }

    /// The redos that a repeat may follow, beside those that it has in use.
    pub(super) fn redos_for(
        &self,
        cx: &Context,
        schedule: &Repeat,
        reader: &Reader,
    ) -> BTreeSet<PlanId> {
        // It was submitted by the end of the day on which its first repeat begins.
        let at_the_latest = |chain: &Chain| {
            let day = schedule.start.map_or(0, |it| it.day);
            chain.beginning_of(schedule.first).saturating_add(day).min(chain.noted)
        };
        let guess = || self.standing.chain(schedule.standing).map_or(Millis::MAX, at_the_latest);
        let since = recorded(cx, PlanId(schedule.standing)).unwrap_or_else(guess);
        let inputs = LazyCell::new(|| Vec::from_iter(reader.prefixes()));
        let may_supply = |id: &PlanId| {
            let agree = |a: &[u8], b: &[u8]| a.starts_with(b) || b.starts_with(a);
            self.get(id).is_some_and(|it| {
                redone_prefixes(&it.plan).any(|old| {
                    inputs.iter().any(|input| agree(input, old))
                        || self.makers_under([old]).iter().any(|it| it != id && self.is_redo(*it))
                })
            })
        };
        let newer = self.standing.redos.iter().filter(|it| *it.1 >= since).map(|it| *it.0);
        newer.filter(may_supply).collect()
    }

    pub(super) fn redos_in_use(
        &self,
        cx: &Context,
        schedule: &Repeat,
        by: Option<&Renewal>,
    ) -> Vec<PlanId> {
        let read = by.into_iter().flat_map(|it| it.substitutes.values());
        let in_use = read.flat_map(|name| self.stands_for(name)).filter_map(|it| it.1);
        in_use.filter(|&redo| !self.passes_over(cx, schedule, redo)).collect()
    }

    /// A plan that is no repeat has none, and reads just what it names.
    pub fn sources(&self, cx: &Context, repeat: &Plan, earlier: &Plan) -> Sources {
        let Some(schedule) = repeat.def().repeat() else { return Sources::default() };
        let reader = Reader::alone(repeat);
        let mut redos = self.redos_for(cx, schedule, &reader);
        redos.extend(self.redos_in_use(cx, schedule, earlier.def().renewal()));
        self.sources_with(cx, &reader, redos)
    }

    pub(super) fn sources_with(
        &self,
        cx: &Context,
        reader: &Reader,
        redos: BTreeSet<PlanId>,
    ) -> Sources {
        let mut sources = Sources { redos, ..Sources::default() };
        if self.has_revisions() {
            sources.revisions.extend(self.revisions_under(reader.prefixes()));
        }
        let mut open = Vec::from_iter(sources.redos.iter().copied());
        open.extend(sources.revisions.iter().filter(|_| !sources.redos.is_empty()));
        while let Some(id) = open.pop() {
            let Some(known) = self.get(&id).filter(|_| !sources.doings.contains_key(&id)) else {
                continue;
            };
            let cells = cx.ledger.tasks(id, 0..known.header.tasks);
            let taken_back = cells.filter(|it| !it.0.is_empty() && is_taken_back(it.1));
            let taken_back = taken_back
                .map(|(tasks, cell)| (tasks, cell.skipped() && cell.results().next().is_none()));
            sources.doings.insert(id, (self.date(cx, id), taken_back.collect()));
            if known.plan.def().redone().is_some() {
                let (read, made) = (known.plan.inputs_outline(), known.plan.outputs_outline());
                let around =
                    read.prefixes().chain(made.prefixes()).chain(redone_prefixes(&known.plan));
                let bears_on_it = |&it: &PlanId| self.revision(it).is_some() || self.is_redo(it);
                open.extend(self.makers_under(around).into_iter().filter(bears_on_it));
            }
        }
        sources
    }

    /// What the repeat should read, in no round. Where this node cannot tell, as in a fork, it goes by
    /// the `earlier` plan.
    pub fn renewal(
        &self,
        cx: &Context,
        repeat: &Plan,
        earlier: &Plan,
        sources: &Sources,
        findings: &mut Findings,
    ) -> Renewal {
        self.choose_for(cx, &Reader::alone(repeat), earlier, sources, findings)
    }

    pub(super) fn choose_for(
        &self,
        cx: &Context,
        reader: &Reader,
        earlier: &Plan,
        sources: &Sources,
        findings: &mut Findings,
    ) -> Renewal {
        let repeat = reader.repeat;
        let (mut found, mut open) = (BTreeMap::new(), Vec::from_iter(sources.revisions.clone()));
        open.extend(sources.doings.keys());
        let mut walk = super::KinWalk::default();
        while let Some(id) = open.pop() {
            if !found.contains_key(&id)
                && !self.is_outvoted(id)
                && let Some(plan) = self.in_effect(id, &cx.fleet)
            {
                found.insert(id, plan);
                open.extend(walk.next_of_kin(self, id));
            }
        }
        let versions = Versions::new(found.iter().map(|(&id, plan)| (id, &**plan)).collect());
        // The plain names under which redos make each input again.
        let mut options = BTreeMap::<String, Vec<String>>::new();
        let kept = earlier.def().renewal();
        for written in kept.iter().flat_map(|it| it.substitutes.keys()) {
            options.extend(repeat.is_written_input(written).then(|| (written.clone(), [].into())));
        }
        for plan in sources.revisions.iter().filter_map(|id| found.get(id)) {
            let names = (0..plan.task_count()).map(|task| plan.plain_name(task));
            options
                .extend(names.filter(|it| repeat.is_written_input(it)).map(|it| (it, [].into())));
        }
        let folders = sources.redos.iter().filter_map(|id| self.get(id));
        let folders = Vec::from_iter(folders.map(|it| format!("{}/", it.header.name)));
        for redo in sources.redos.iter().filter_map(|id| found.get(id)) {
            let names = (0..redo.task_count()).map(|task| redo.name(task));
            for name in names.filter(|name| may_redo_input(reader, name, &folders)) {
                let names = self.stands_for(&name).into_iter();
                let names =
                    names.take_while(|it| it.1.is_none_or(|it| sources.redos.contains(&it)));
                for (written, redo) in names {
                    if redo.is_some() && reader.reads(written) {
                        options.entry(written.into()).or_default().push(name.clone());
                    }
                    // A repeat that names the redo too means to tell them apart.
                    if repeat.is_written_input(written) {
                        break;
                    }
                }
            }
        }
        let verdicts = findings.verdicts_on(found.keys().copied().collect(), &sources.doings);
        let (mut renewal, mut chooser) =
            (Renewal::default(), Chooser::new(&versions, sources, &cx.fleet, verdicts));
        for (written, redos) in options {
            let (before, newest) =
                (earlier.def().substitute(&written), chooser.choose(&written, &redos));
            match newest {
                Ok(newest) if before.is_none_or(|it| self.producer_of(it).is_some()) => {
                    let Some(newest) = newest.filter(|it| it.name != written) else { continue };
                    renewal.tags.extend(newest.plan.def().revision().map(|it| it.tag.clone()));
                    renewal.substitutes.insert(written, newest.name);
                }
                _ => {
                    let (Some(kept), Some(before)) = (kept, before) else { continue };
                    renewal
                        .tags
                        .extend(kept.tags.iter().filter(|it| before.ends_with(*it)).cloned());
                    renewal.substitutes.insert(written, before.into());
                }
            }
        }
        renewal
    }
}
