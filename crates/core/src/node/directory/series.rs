//! Finding the plans that were derived from one, and keeping the times at which editions are due.

use std::collections::BTreeSet;

use super::Directory;
use super::known::Known;
use crate::ids::PlanId;
use crate::plan::Series;
use crate::time::Millis;

/// Plans can arrive out of order, so a search goes on past this many numbers that none here has.
const MOST_MISSED: u32 = 8;

/// The plans to look at for editions, each after the mission time at which.
pub type Calendar = BTreeSet<(Millis, PlanId)>;

impl Known {
    /// The mission times of its editions.
    pub fn edition_times(&self) -> BTreeSet<Millis> {
        let spans = self.plan.blocks().iter().filter_map(|it| it.editions()).flat_map(|it| &it.at);
        spans.map(|&span| self.header.submitted.saturating_add(span)).collect()
    }
}

impl Directory {
    /// The known plans of that series of this plan, and the number for the next.
    pub fn series(&self, source: PlanId, series: Series) -> (Vec<PlanId>, u32) {
        let Some(known) = self.get(&source) else { return (Vec::new(), 1) };
        let (mut plans, mut next, mut number) = (Vec::new(), 1, 1);
        while number < next + MOST_MISSED {
            for id in self.named(&series.name(&known.header.name, number)) {
                next = number + 1;
                let of = self.get(&id).and_then(|it| match series {
                    Series::Editions => {
                        let of = it.plan.def().edition()?.of;
                        Some(if of == source { of } else { self.as_remade(of) })
                    }
                    Series::Revisions => {
                        let of = it.plan.def().revision()?.of;
                        Some(self.outvoted_by(of).filter(|_| of != source).unwrap_or(of))
                    }
                });
                if of == Some(source) {
                    plans.push(id);
                }
            }
            number += 1;
        }
        (plans, next)
    }

    /// The plan that one of a series of editions was made from, which may be an earlier round of a repeat.
    pub fn source_of(&self, edition: PlanId) -> &Known {
        &self[&self[&edition].plan.def().edition().map_or(edition, |it| it.of)]
    }

    pub fn review_editions_at(&mut self, at: Millis, plan: PlanId) {
        self.calendar.insert((at, plan));
    }

    pub fn awaits_edition(&self, plan: PlanId) -> bool {
        self.calendar.iter().any(|&(_, due)| due == plan)
    }

    pub fn next_review_of_editions(&self) -> Option<Millis> {
        self.calendar.first().map(|&(at, _)| at)
    }

    pub fn take_review_of_editions(&mut self, now: Millis) -> Option<(Millis, PlanId)> {
        self.next_review_of_editions().filter(|&at| at <= now)?;
        self.calendar.pop_first()
    }
}
