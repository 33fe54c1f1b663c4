//! The revisions that are known of each plan.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;
use rustc_hash::FxHashSet;

use super::Directory;
use crate::fleet::Fleet;
use crate::ids::PlanId;
use crate::plan::{Outline, Plan, Revision, Series};

/// What a search among revisions has been given, so that each of many is not given all the others again.
#[derive(Default)]
pub struct KinWalk {
    prefixes: FxHashSet<Box<[u8]>>,
    series: BTreeSet<PlanId>,
}

impl KinWalk {
    /// Every revision that makes a name of the outline is among these, or was given before.
    pub fn revisions_under(&mut self, plans: &Directory, outline: &Outline) -> Vec<PlanId> {
        let mut is_new = |it: &[u8]| !self.prefixes.contains(it) && self.prefixes.insert(it.into());
        plans.revisions_under(outline.prefixes().filter(|it| is_new(it)))
    }

    /// The revisions of the plan, or of the one that it revises, unless they were given before.
    pub fn revisions_beside(&mut self, plans: &Directory, plan: PlanId) -> Vec<PlanId> {
        let first = Some(plans.first_of(plan)).filter(|&first| self.series.insert(first));
        first.map(|first| plans.series(first, Series::Revisions).0).unwrap_or_default()
    }

    /// One step of the search for all versions of a plan's tasks, and for the revisions that drop any.
    /// It must be taken again from each plan that it gives.
    pub fn next_of_kin(&mut self, plans: &Directory, id: PlanId) -> Vec<PlanId> {
        let Some(known) = plans.get(&id).filter(|_| plans.has_revisions()) else {
            return Vec::new();
        };
        let mut found = self.revisions_under(plans, known.plan.outputs_outline());
        found.extend(self.revisions_beside(plans, id));
        found.extend(plans.revision(id).iter().flat_map(|it| &it.replaces).map(|it| it.0));
        found
    }
}

impl Directory {
    pub fn revision(&self, id: PlanId) -> Option<&Revision> {
        // The name rules out most plans without waking them.
        let known = self.get(&id).filter(|known| Series::may_be_revision(&known.header.name));
        known?.plan.def().revision()
    }

    /// What a revision that names an outvoted plan means for the winner.
    fn redirected(&self, id: PlanId) -> Option<Revision> {
        let given = self.revision(id)?;
        given.replaces.iter().map(|it| it.0).chain([given.of]).find(|&it| self.is_outvoted(it))?;
        let mut revision = given.clone();
        revision.of = self.outvoted_by(given.of).unwrap_or(given.of);
        let runs = given.replaced().flat_map(|(plan, tasks)| self.counterparts(plan, tasks));
        let mut runs = Vec::from_iter(runs.map(|(plan, it)| (plan, [it.start, it.end])));
        runs.sort_unstable();
        for runs in runs.chunk_by(|a, b| a.0 == b.0) {
            revision.replaces.push((runs[0].0, runs.iter().map(|it| it.1).collect()));
        }
        Some(revision)
    }

    /// The definition by which to tell which tasks stand.
    pub fn in_effect(&self, id: PlanId, fleet: &Fleet) -> Option<Arc<Plan>> {
        let plan = &self.get(&id)?.plan;
        match self.redirected(id) {
            Some(revision) => plan.with_revision(revision, fleet).map(Arc::new),
            None => Some(Arc::clone(plan)),
        }
    }

    /// The plan itself, or the one that it revises.
    pub fn first_of(&self, plan: PlanId) -> PlanId {
        self.revision(plan).map_or(plan, |it| self.outvoted_by(it.of).unwrap_or(it.of))
    }

    /// Every revision that makes a name with one of these prefixes is among these.
    pub fn revisions_under<'p>(&self, prefixes: impl IntoIterator<Item = &'p [u8]>) -> Vec<PlanId> {
        self.makers_under(prefixes).into_iter().filter(|&id| self.revision(id).is_some()).collect()
    }

    /// The revisions that replace or drop tasks of the plan, once for each run of those.
    pub fn replacements(&self, plan: PlanId) -> Vec<(PlanId, Range<u32>)> {
        let (mut seen, mut open, mut runs) = (BTreeSet::new(), vec![plan], Vec::new());
        let mut walk = KinWalk::default();
        while let Some(id) = open.pop() {
            if seen.insert(id) {
                open.extend(walk.next_of_kin(self, id));
                let redirected = self.redirected(id);
                let revision = redirected.as_ref().or(self.revision(id));
                let replaced = revision.into_iter().flat_map(|it| it.replaced_of(plan));
                runs.extend(replaced.map(|tasks| (id, tasks)));
            }
        }
        runs
    }

    /// The tasks of the plan that revisions have replaced or dropped.
    pub fn replaced(&self, plan: PlanId) -> RangeSet<u32> {
        self.replacements(plan).into_iter().map(|(_, tasks)| tasks).collect()
    }
}
