//! Duties whose urgency changes because time has passed.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;

use crate::ids::TaskId;
use crate::node::access::WorkMut;
use crate::node::signals::Signal;
use crate::time::Millis;

/// By mission time.
#[derive(Debug, Default)]
pub struct Reviews(BTreeMap<Millis, RangeSet<TaskId>>);

impl Reviews {
    pub(super) fn add(&mut self, at: Millis, tasks: Range<TaskId>) {
        self.0.entry(at).or_default().insert(tasks);
    }
}

impl WorkMut<'_> {
    /// Call when mission time has stepped, since every duty's urgency may rest on the old one.
    pub fn redate_duties(&mut self) {
        self.work.agenda.reviews.0.clear();
        for plan in Vec::from_iter(self.work.agenda.plans()) {
            let tasks = self.plans.get(&plan).map_or(0, |known| known.header.tasks);
            self.cx.signal(Signal::DutiesStale(plan, 0..tasks));
        }
    }

    pub(super) fn review_in_time(&mut self) {
        self.renew_leases();
        let now = self.cx.mission_time();
        while let Some(first) = self.work.agenda.reviews.0.first_entry() {
            if *first.key() > now {
                return self.cx.wake_at(self.cx.now.saturating_add(first.key() - now));
            }
            for Range { start, end } in first.remove() {
                if self.work.agenda.within(start.plan, start.index..end.index).next().is_some() {
                    self.review_duties(start.plan, start.index..end.index);
                }
            }
        }
    }
}
