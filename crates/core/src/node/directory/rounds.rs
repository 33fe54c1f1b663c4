//! What a repeat is *meant* to read, also once it can no longer be made again.
//!
//! It is the usual choice among the redos that are dated before the repeat ran, which its witnesses record.
//! A revision of the repeat reads that choice, and a copy of its task is outdated while it reads another.

use std::collections::BTreeSet;
use std::ops::Range;

use super::renewing::Reader;
use super::{Directory, Findings, KinWalk, Sources};
use crate::ids::PlanId;
use crate::ledger::deeds::Act;
use crate::node::context::Context;
use crate::plan::{Plan, Renewal, Series};
use crate::time::Millis;

/// All that the choice depends on.
#[derive(Clone, Debug, PartialEq)]
pub struct InTime {
    /// A redo of this date or later comes too late.
    pub until: Millis,
    pub sources: Sources,
}

impl Directory {
    /// The repeats of which these tasks are, or of whose tasks they are corrections or copies.
    pub fn repeats_served(
        &self,
        id: PlanId,
        tasks: impl Iterator<Item = Range<u32>>,
    ) -> BTreeSet<PlanId> {
        if self.standing.chains.is_empty() {
            return BTreeSet::new();
        }
        let mut firsts = BTreeSet::new();
        for tasks in tasks {
            let own = self.revision(id).map_or(u32::MAX, |it| it.own);
            firsts.extend((tasks.start < own).then(|| self.first_of(id)));
            for follower in tasks.start.max(own)..tasks.end {
                let plain = self[&id].plan.plain_name(follower);
                firsts.extend(self.producers(&plain).map(|it| self.first_of(it.plan)));
            }
        }
        firsts.retain(|it| self.get(it).is_some_and(|it| it.plan.def().repeat().is_some()));
        firsts
    }

    /// When the repeat, or a copy of its task, first had a vote. Before disk format 1.9 nobody recorded
    /// that, so it may be any time.
    pub fn ran_at(&self, cx: &Context, repeat: PlanId) -> Option<Millis> {
        let rounds = || self.rivals(repeat).chain([repeat]);
        let deeds = rounds().flat_map(|it| cx.ledger.deeds(it));
        let accepted = |id: PlanId| {
            let cells = cx.ledger.tasks(id, 0..self.get(&id).map_or(0, |it| it.header.tasks));
            cells.filter(|it| it.1.closed).flat_map(|it| it.0)
        };
        let has_accepted_copy = |of: PlanId| {
            let Some(revision) = self.revision(of) else { return false };
            let own = if self.first_of(of) == repeat { revision.own } else { 0 };
            let is_copy =
                |task| self[&repeat].plan.producer(&self[&of].plan.plain_name(task)).is_some();
            accepted(of).any(|task| task < own || is_copy(task))
        };
        deeds.filter(|it| it.act == Act::Ran).map(|it| it.at).min().or_else(|| {
            let has_run = rounds().any(|it| accepted(it).next().is_some())
                || KinWalk::default().next_of_kin(self, repeat).into_iter().any(has_accepted_copy);
            has_run.then_some(0)
        })
    }

    fn reader<'p>(&'p self, last: PlanId, file: Option<&'p Plan>) -> Reader<'p> {
        let revisions = self.series(last, Series::Revisions).0.into_iter();
        let corrections = revisions.map(|it| &**self[&it].plan).chain(file).collect();
        Reader { repeat: &self[&last].plan, corrections }
    }

    /// `None` unless the plan is a repeat. The `file` is a correction of it that has yet to be submitted.
    pub fn in_time(&self, cx: &Context, repeat: PlanId, file: Option<&Plan>) -> Option<InTime> {
        let last = self.as_remade(repeat);
        let schedule = self.get(&last)?.plan.def().repeat()?;
        if self.standing.redos.is_empty() {
            return Some(InTime { until: Millis::MAX, sources: Sources::default() });
        }
        let reader = self.reader(last, file);
        // A redo that it was given came in time, whatever the clocks say.
        let rounds = self.other_rounds(last).filter_map(|it| Some(self.get(&it)?.plan.def()));
        let rounds = rounds.filter(|it| it.round() < reader.repeat.def().round());
        let given = rounds.chain([reader.repeat.def()]).map(|it| it.renewal());
        let given = given.chain(reader.corrections.iter().map(|it| it.def().substituted()));
        let mut redos =
            BTreeSet::from_iter(given.flat_map(|it| self.redos_in_use(cx, schedule, it)));
        let after_those = redos.iter().map(|&it| self.date(cx, it).saturating_add(1));
        let until = after_those.fold(self.ran_at(cx, last).unwrap_or(Millis::MAX), Millis::max);
        let others = self.redos_for(cx, schedule, &reader).into_iter();
        redos.extend(others.filter(|&it| self.date(cx, it) < until));
        let sources = (!redos.is_empty()).then(|| self.sources_with(cx, &reader, redos));
        Some(InTime { until, sources: sources.unwrap_or_default() })
    }

    /// With plain names, and `None` if no redo came [in time](Self::in_time).
    pub fn meant_inputs(
        &self,
        cx: &Context,
        (repeat, file): (PlanId, Option<&Plan>),
        InTime { sources, .. }: &InTime,
        findings: &mut Findings,
    ) -> Option<Renewal> {
        let reader = sources.has_redos().then(|| self.reader(self.as_remade(repeat), file))?;
        Some(self.choose_for(cx, &reader, reader.repeat, sources, findings).untagged())
    }

    /// The plain names that a round of a repeat, or a revision of that, has in place of those that are meant.
    pub fn inputs_not_meant(&self, text: PlanId, meant: &Renewal) -> Vec<String> {
        let round = || self.get(&self.revision(text).map_or(text, |it| it.of));
        let given = self.get(&text).and_then(|it| it.plan.def().substituted().cloned());
        let given = given.or_else(|| Some(round()?.plan.def().redos_read())).unwrap_or_default();
        let substitutes = BTreeSet::from_iter(given.substitutes.values());
        let as_written = meant.substitutes.keys().filter(|it| !substitutes.contains(it));
        let written = BTreeSet::from_iter(given.substitutes.keys().chain(as_written)).into_iter();
        let changed = written.filter(|it| given.read_for(it) != meant.read_for(it));
        changed.map(|it| given.read_for(it).into()).collect()
    }

    /// The plans whose tasks a revision corrects or replaces.
    pub fn revised_by(&self, id: PlanId) -> impl Iterator<Item = PlanId> {
        let revision = self.revision(id).into_iter();
        revision.flat_map(|it| it.replaces.iter().map(|it| it.0).chain([it.of]))
    }
}
