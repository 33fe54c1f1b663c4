//! Where the run that confirms an [unsure](crate::ids::RunId::is_unsure) one is made.
//!
//! What cut an output once may cut it again in the same place, so a neighbour has the first turn.
//! Whatever keeps neighbours from taking the task, the node then runs it again itself.

use std::collections::{BTreeMap, BTreeSet};

use super::WorkMut;
use crate::ids::{NodeId, TaskId};
use crate::ledger::task::TaskCell;
use crate::plan::Block;
use crate::time::{Millis, SECOND};

/// A neighbour's turn lasts for a run, but at least this long and some rounds of statuses.
const SHORTEST_TURN: Millis = 30 * SECOND;
const TURN_BEATS: u64 = 12;

/// The tasks that this node leaves to its neighbours for now. A restart ends their turn.
#[derive(Debug, Default)]
pub struct Offers {
    ends: BTreeMap<TaskId, Millis>,
    by_end: BTreeSet<(Millis, TaskId)>,
    /// The tasks that have come to need another node's run in this step, for whatever reason.
    pub(super) fresh: Vec<TaskId>,
}

impl Offers {
    pub fn has(&self, task: TaskId) -> bool {
        self.ends.contains_key(&task)
    }
}

impl WorkMut<'_> {
    /// How many runs are priced. A task that has had one is thus worth twice as much for its time.
    pub(super) fn runs_to_go(&self, block: &Block, cell: &TaskCell) -> u64 {
        let will_repeat = self.cx.is_unsure && block.repeats_if_unsure(&self.cx.fleet);
        if will_repeat && cell.results().next().is_none() { 2 } else { 1 }
    }

    /// Earmarks fresh second runs for peers with a free slot, whose next status may be minutes away.
    /// Gives those peers.
    pub fn earmark_second_runs(&mut self) -> BTreeSet<NodeId> {
        let fresh = std::mem::take(&mut self.work.offers.fresh);
        fresh.into_iter().filter_map(|task| self.earmark_for_idle_peer(task)).collect()
    }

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
