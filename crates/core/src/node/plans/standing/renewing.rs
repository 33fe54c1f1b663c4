//! Letting repeats read the results that revisions and redos have put in place of their inputs.
//!
//! A repeat is made with those that its home knows of. One that was made before is made again, as a
//! [rival](crate::node::plans::rivals) of a later round, unless a witness has voted for a result of it. So
//! its outputs keep their names, and only one of its plans has any accepted.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::ids::PlanId;
use crate::node::directory::{Entry, Findings};
use crate::node::plans::PlansMut;
use crate::plan::{Renewal, StandingId};

impl PlansMut<'_> {
    /// Takes note of a plan that has just been taken up, if repeats may have to read its results.
    pub(super) fn note_source(&mut self, plan: PlanId) {
        let Some(def) = self.plans.get(&plan).map(|it| it.plan.def()) else { return };
        let (is_redo, is_revision) = (def.redone().is_some(), def.revision().is_some());
        if is_redo {
            let date = self.plans.date(self.cx, plan);
            self.plans.standing.redos.insert(plan, date);
        }
        if is_redo || is_revision {
            self.plans.standing.review_soon();
        }
    }

    /// The record of a submission may have come, by which repeats choose what to read.
    pub fn deeds_changed(&mut self, plan: PlanId) {
        if self.plans.standing.redos.contains_key(&plan) {
            self.note_source(plan);
        } else if !self.plans.standing.redos.is_empty() {
            self.plans.standing.review_soon();
        }
    }

    /// The same for a plan that a start has found filed. A redo's names begin with its own.
    pub(in crate::node::plans) fn note_filed_source(&mut self, plan: PlanId, entry: &Entry<'_>) {
        let folder = format!("{}/", entry.header.name).into_bytes();
        if entry.prefixes.iter().all(|it| it.starts_with(&folder) || folder.starts_with(it))
            && let Some(first) = entry.prefixes.first()
        {
            self.plans
                .standing
                .unread
                .push((plan, first.get(folder.len()..).unwrap_or(&[]).into()));
        }
    }

    pub(super) fn read_filed_redos(&mut self) {
        if self.plans.standing.chains.is_empty() {
            return;
        }
        for (plan, redone) in std::mem::take(&mut self.plans.standing.unread) {
            if self.plans.makers_under([&*redone]).iter().any(|&it| it != plan) {
                self.note_source(plan);
            }
        }
    }

    /// Makes those repeats again that this node answers for, and that would read a replaced result.
    pub(super) fn renew_repeats(&mut self, standing: StandingId, findings: &mut Findings) {
        if !self.plans.has_revisions() && self.plans.standing.redos.is_empty() {
            return;
        }
        let Some(chain) = self.plans.standing.chain_mut(standing) else { return };
        let (mut known, mut wanted) = (std::mem::take(&mut chain.wanted), BTreeMap::new());
        for (number, id) in Vec::from_iter(chain.plans(0..=u32::MAX)) {
            if self.is_filed(id)
                || self.plans[&id].open_batches.is_empty()
                || self.plans.is_outvoted(id)
                || self.time_ahead(id).is_none()
                || self.plans.rivals(id).chain([id]).any(|it| self.plans.has_votes(self.cx, it))
            {
                continue;
            }
            let (old, begins) = (self.plans[&id].plan.clone(), self.plans[&id].header.submitted);
            let sources = self.plans.sources(self.cx, &old, &old);
            let renewal = match known.remove(&id) {
                Some((same, renewal)) if same == sources => renewal,
                _ => self.plans.renewal(self.cx, &old, &old, &sources, findings),
            };
            if !self.would_read_otherwise(id, &renewal)
                || self.plans.limit_passed_by(old.memory_bytes()).is_some()
            {
                wanted.insert(id, (sources, renewal));
                continue;
            }
            let renewal = Renewal { round: old.def().round() + 1, ..renewal };
            let new = old.repeated(number, &self.cx.fleet).and_then(Result::ok);
            if let Some(Ok(new)) = new.map(|it| it.renewed(renewal, &self.cx.fleet)) {
                self.make_repeat(id, new, begins);
            }
        }
        if let Some(chain) = self.plans.standing.chain_mut(standing) {
            chain.wanted = wanted;
        }
    }

    /// Whether a task that may yet run has another input by that. A revision takes along those of a repeat
    /// that is under way, so they do not count. A coming one is kept up to date for its own next revision.
    fn would_read_otherwise(&self, id: PlanId, renewal: &Renewal) -> bool {
        let plan = &self.plans[&id].plan;
        let had = plan.def().renewal().into_iter().flat_map(|it| it.substitutes.keys());
        let mut changed = renewal.substitutes.keys().chain(had).filter(|written| {
            plan.def().substitute(written) != renewal.substitutes.get(*written).map(|it| &**it)
        });
        let replaced = std::cell::LazyCell::new(|| self.plans.replaced(id));
        let may_run =
            |tasks: Range<u32>| self.cx.ledger.tasks(id, tasks).any(|(_, cell)| !cell.cancelled());
        changed.any(|written| {
            let mut is_read = false;
            plan.consumers(plan.def().substitute(written).unwrap_or(written), |tasks, _| {
                is_read = is_read
                    || self.plans.standing.is_pending(id)
                    || replaced.gaps(&tasks).any(may_run);
            });
            is_read
        })
    }
}
