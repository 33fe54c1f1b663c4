//! Duties whose urgency changes because time has passed.

use std::ops::Range;

use crate::node::signals::Signal;
use crate::node::work::WorkMut;

impl WorkMut<'_> {
    /// Call when mission time has stepped, since every duty's urgency may rest on the old one.
    pub fn redate_duties(&mut self) {
        self.agenda.reviews.0.clear();
        for plan in Vec::from_iter(self.agenda.plans()) {
            let tasks = self.plans.get(&plan).map_or(0, |known| known.header.tasks);
            self.cx.signal(Signal::DutiesStale(plan, 0..tasks));
        }
    }

    pub(super) fn review_in_time(&mut self) {
        self.renew_leases();
        let now = self.cx.mission_time();
        while let Some(first) = self.agenda.reviews.0.first_entry() {
            if *first.key() > now {
                return self.cx.wake_at(self.cx.now.saturating_add(first.key() - now));
            }
            for Range { start, end } in first.remove() {
                if self.agenda.within(start.plan, start.index..end.index).next().is_some() {
                    self.review_duties(start.plan, start.index..end.index);
                }
            }
        }
    }
}
