//! Where the run that confirms an [unsure](crate::ids::RunId::is_unsure) one is made.
//!
//! What cut an output once may cut it again in the same place, so a neighbour has the first turn.
//! Whatever keeps neighbours from taking the task, the node then runs it again itself.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::TaskId;
use crate::node::access::WorkMut;
use crate::time::{Millis, SECOND};

/// A neighbour's turn lasts for a run, but at least this long and some rounds of statuses.
const SHORTEST_TURN: Millis = 30 * SECOND;
const TURN_BEATS: u64 = 12;

/// The tasks that this node leaves to its neighbours for now. A restart ends their turn.
#[derive(Debug, Default)]
pub struct Offers {
    ends: BTreeMap<TaskId, Millis>,
    by_end: BTreeSet<(Millis, TaskId)>,
}

impl Offers {
    pub fn has(&self, task: TaskId) -> bool {
        self.ends.contains_key(&task)
    }
}

impl WorkMut<'_> {
    /// Call when this node has given the task an unsure result.
    pub(super) fn offer_repeat(&mut self, task: TaskId, ran: Millis) {
        if self.has_taker(task) {
            let end = self.cx.now + ran.max(SHORTEST_TURN + TURN_BEATS * self.cx.pace.tempo());
            let offers = &mut self.work.offers;
            if let Some(earlier) = offers.ends.insert(task, end) {
                offers.by_end.remove(&(earlier, task));
            }
            offers.by_end.insert((end, task));
        }
    }

    pub(super) fn end_offers(&mut self) {
        while let Some(&(end, task)) = self.work.offers.by_end.first()
            && self.cx.is_due(end)
        {
            self.work.offers.by_end.pop_first();
            self.work.offers.ends.remove(&task);
            self.review_duties(task.plan, task.alone());
        }
    }
}
