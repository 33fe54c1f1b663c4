//! What a repeat is *meant* to read, also once it can no longer be made again.
//!
//! Its rounds only record which redos came in time for it. The choice among those and the inputs as they
//! are written is made afresh, since a redo may have been withdrawn, or its task corrected. A revision
//! of the repeat reads that choice, and a copy of its task is outdated if a round left it behind.

use std::collections::BTreeSet;

use super::{Directory, Findings, Sources};
use crate::ids::PlanId;
use crate::node::context::Context;
use crate::plan::{Plan, Renewal};

impl Directory {
    /// The plans of a repeat, up to the round of this one.
    fn rounds_until(&self, last: PlanId) -> impl Iterator<Item = &Plan> {
        let round = self[&last].plan.def().round();
        let earlier = self.other_rounds(last).filter_map(|id| Some(&**self.get(&id)?.plan));
        earlier.filter(move |it| it.def().round() < round).chain([&**self[&last].plan])
    }

    /// All that the choice depends on. `None` if no redo came in time.
    pub fn sources_in_time(&self, cx: &Context, repeat: PlanId) -> Option<Sources> {
        let last = self.as_remade(repeat);
        let plan = &self.get(&last)?.plan;
        let schedule = plan.def().repeat()?;
        let has_redos = |it: &&Plan| !it.def().redos_read().substitutes.is_empty();
        let mut rounds = self.rounds_until(last).filter(has_redos).peekable();
        rounds.peek()?;
        let redos = rounds.flat_map(|it| self.redos_in_use(cx, schedule, it));
        Some(self.sources_with(cx, plan, redos.collect()))
    }

    /// With plain names. It takes the repeat's [sources](Self::sources_in_time).
    pub fn meant_inputs(&self, cx: &Context, repeat: PlanId, sources: &Sources) -> Renewal {
        let last = &self[&self.as_remade(repeat)].plan;
        self.renewal(cx, last, last, sources, &mut Findings::default()).untagged()
    }

    /// The plain names that this round or a later one read, and that the last has given up, each after
    /// the input as it is written.
    pub fn inputs_given_up(&self, round: PlanId) -> BTreeSet<(String, String)> {
        let (last, mut names) = (self.as_remade(round), BTreeSet::new());
        let Some((own, new)) =
            (last != round).then(|| self.get(&round).zip(self.get(&last))).flatten()
        else {
            return names;
        };
        let (since, new) = (own.plan.def().round(), new.plan.def().redos_read());
        for old in self.rounds_until(last).filter(|it| it.def().round() >= since) {
            let old = old.def().redos_read();
            let written = old.substitutes.keys().chain(new.substitutes.keys());
            let changed = written.filter(|it| old.read_for(it) != new.read_for(it));
            names.extend(changed.map(|it| (it.clone(), old.read_for(it).into())));
        }
        names
    }

    /// The plans whose tasks a revision corrects or replaces.
    pub fn revised_by(&self, id: PlanId) -> impl Iterator<Item = PlanId> {
        let revision = self.revision(id).into_iter();
        revision.flat_map(|it| it.replaces.iter().map(|it| it.0).chain([it.of]))
    }
}
