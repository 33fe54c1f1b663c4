//! Which results of revisions and redos a repeat should read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::Directory;
use crate::ids::{PlanId, TaskId};
use crate::ledger::deeds::Act;
use crate::node::context::Context;
use crate::plan::{Plan, Renewal, Versions};
use crate::time::{Millis, SOL};

/// The plans that may have newer results for a repeat's inputs.
#[derive(Debug, Default, PartialEq)]
pub struct Sources {
    revisions: BTreeSet<PlanId>,
    /// Each with those of its tasks that a planner has taken back.
    redos: BTreeMap<PlanId, Vec<Range<u32>>>,
}

impl Directory {
    /// The repeat as it is to be launched. `earlier` is another plan of its standing plan, if it has any.
    pub fn brought_up_to_date(&self, cx: &Context, repeat: Plan, earlier: Option<&Plan>) -> Plan {
        let earlier = earlier.unwrap_or(&repeat);
        let renewal = self.renewal(cx, &repeat, earlier, &self.sources(cx, &repeat, earlier));
        if renewal.substitutes.is_empty() {
            return repeat;
        }
        repeat.renewed(Renewal { round: 1, ..renewal }, &cx.fleet).unwrap_or(repeat)
    }

    pub fn sources(&self, cx: &Context, repeat: &Plan, earlier: &Plan) -> Sources {
        let Some(schedule) = repeat.def().repeat() else { return Sources::default() };
        // A planner who knew of a redo would have named it. The first repeat can begin a day after that.
        let since = self.standing.chain(schedule.standing).map_or(Millis::MAX, |chain| {
            let day = schedule.start.map_or(0, |it| it.day.min(SOL));
            let deeds = cx.ledger.deeds(PlanId(schedule.standing));
            let submissions = deeds.filter(|it| it.act == Act::Submit).map(|it| it.at);
            let latest = chain.beginning_of(schedule.first).saturating_sub(day).min(chain.noted);
            submissions.fold(latest, Millis::min)
        });
        let read = earlier.def().renewal().into_iter().flat_map(|it| it.substitutes.iter());
        let read = read.filter(|(written, name)| !name.starts_with(&**written));
        let in_use = read.filter_map(|(_, name)| Some(self.first_of(self.producer_of(name)?.plan)));
        let mut redone = BTreeSet::from_iter(in_use);
        let mut sources = Sources::default();
        let may_supply = |id: PlanId| {
            self.get(&id).is_some_and(|it| it.plan.outputs_outline().meets(repeat.inputs_outline()))
        };
        for (&(_, redo), &of) in self.standing.redos.range((since, PlanId([0; 8]))..) {
            if redone.contains(&of) || may_supply(of) {
                redone.insert(redo);
            }
        }
        for redo in redone {
            let Some(known) = self.get(&redo) else { continue };
            let cells = cx.ledger.tasks(redo, 0..known.header.tasks).filter(|(_, it)| {
                !it.is_replaced() && (it.withdrawn().is_some() || it.cancelled() && !it.closed)
            });
            sources.redos.insert(redo, cells.map(|(tasks, _)| tasks).collect());
            if self.has_revisions() {
                sources
                    .revisions
                    .extend(self.revisions_under(known.plan.outputs_outline().prefixes()));
            }
        }
        if self.has_revisions() {
            sources.revisions.extend(self.revisions_under(repeat.inputs_outline().prefixes()));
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
    ) -> Renewal {
        let (mut found, mut open) = (BTreeMap::new(), Vec::from_iter(sources.revisions.clone()));
        open.extend(sources.redos.keys());
        while let Some(id) = open.pop() {
            if !found.contains_key(&id)
                && !self.is_outvoted(id)
                && let Some(plan) = self.in_effect(id, &cx.fleet)
            {
                found.insert(id, plan);
                open.extend(self.next_of_kin(id));
            }
        }
        let versions = Versions::new(found.iter().map(|(&id, plan)| (id, &**plan)).collect());
        // The plain names that may stand for each input.
        let mut options = BTreeMap::<String, BTreeSet<String>>::new();
        let kept = earlier.def().renewal();
        for written in kept.iter().flat_map(|it| it.substitutes.keys()) {
            options.extend(repeat.is_written_input(written).then(|| (written.clone(), [].into())));
        }
        for plan in sources.revisions.iter().filter_map(|id| found.get(id)) {
            let names = (0..plan.task_count()).map(|task| plan.plain_name(task));
            options
                .extend(names.filter(|it| repeat.is_written_input(it)).map(|it| (it, [].into())));
        }
        for (id, taken_back) in &sources.redos {
            let Some(redo) = found.get(id) else { continue };
            let is_wanted = |task: &u32| !taken_back.iter().any(|it| it.contains(task));
            for name in (0..redo.task_count()).filter(is_wanted).map(|task| redo.name(task)) {
                // A repeat that names the redo too means to tell them apart.
                if let Some(written) = self.redone_input(repeat, *id, &name)
                    && !repeat.is_written_input(&name)
                {
                    options.entry(written.into()).or_default().insert(name);
                }
            }
        }
        let mut renewal = Renewal::default();
        for (written, redone) in options {
            let before = earlier.def().substitute(&written);
            let date = |task: TaskId, name: &String| {
                (*name != written).then(|| self[&task.plan].header.submitted)
            };
            let latest = redone.iter().chain([&written]).map(|plain| versions.latest(plain));
            let newest = latest.collect::<Result<Vec<_>, _>>().map(|all| {
                all.into_iter().flatten().max_by_key(|it| (date(it.task, &it.name), it.task))
            });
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

    /// The repeat's input of which this output of the redo is a new run, perhaps through other redos.
    fn redone_input<'n>(&self, repeat: &Plan, redo: PlanId, name: &'n str) -> Option<&'n str> {
        let def = self.get(&redo)?.plan.def();
        let (of, old) = (def.redone()?, name.strip_prefix(&def.name)?.strip_prefix('/')?);
        if repeat.is_written_input(old) { Some(old) } else { self.redone_input(repeat, of, old) }
    }
}
