//! Telling a token that waits in the wrong place where its lead input is. A holder that has the
//! input takes no notice, and one that lacks it hands the token to the site.

mod bids;

use std::ops::Range;

use super::PlansMut;
use crate::ids::{PlanId, TaskId};
use crate::ledger::runs::{Shared, ranges_of};
use crate::ledger::shard::BATCH_TASKS;
use crate::ledger::sites::Site;
use crate::ledger::task::{TaskCell, Token};
use crate::node::shelf::Place;

/// How many tasks after one with a wrong hint are guessed to belong at the same site.
const GUESSED_TASKS: u32 = 512;

impl PlansMut<'_> {
    /// Has claims looked for among those of these tasks that are stranded.
    pub fn note_stranded(&mut self, plan: PlanId, tasks: Range<u32>) {
        let cells = self.cx.ledger.tasks(plan, tasks).filter(|(_, cell)| cell.sites.is_stranded());
        for (tasks, _) in cells {
            let known = self.plans.get_mut(&plan);
            if let Some(it) = known {
                it.bare_batches.insert(tasks.start / BATCH_TASKS);
            }
        }
    }

    /// Says that a lead input from outside the plan is here, though neither this node nor its maker
    /// may know the tasks' tokens. That fact alone brings their plan into this node's scope.
    pub(super) fn announce_from_afar(&mut self, id: PlanId, tasks: Range<u32>, input: Place) {
        if !self.cx.sync.is_carrier() || self.cx.habits.flood {
            return;
        }
        let (me, plan, (item, extent)) =
            (self.cx.me, &self.plans[&id].plan, self.storage.shelf().open(input));
        let maker = extent.pack.start.node;
        let is_named = self.cx.fleet.contains(maker)
            && item.name.split('/').any(|part| part == self.cx.fleet.node(maker).name);
        let is_stray = |&index: &u32| {
            let unmoved = |token: Token| {
                (token.epoch, token.hop) == (0, 0) && ![me, maker].contains(&token.holder)
            };
            let waits =
                |cell: &Shared<TaskCell>| cell.token.is_some_and(unmoved) && !cell.sites.is_sure();
            !plan.near(index).map_or(is_named, |hint| hint == maker)
                && self.cx.ledger.task(TaskId { plan: id, index }).is_none_or(waits)
        };
        let fact = TaskCell::of_site(Site::of_lead(true, me));
        for tasks in ranges_of(tasks.filter(is_stray)) {
            self.cx.ledger.add_to_tasks(id, tasks, fact.clone());
        }
    }

    /// Says that the lead input was made here. The tasks that follow under the same wrong hint
    /// will most likely find theirs here too.
    pub(super) fn announce_birthplace(&mut self, id: PlanId, tasks: Range<u32>) {
        if !self.cx.announce_site(id, tasks.clone(), true) {
            return;
        }
        let plan = &self.plans[&id].plan;
        if let Some(hint) = plan.near(tasks.start).filter(|&hint| hint != self.cx.me) {
            let limit = plan.block(tasks.start).tasks.end.min(tasks.end + GUESSED_TASKS);
            let end = (tasks.end..limit).find(|&task| plan.near(task) != Some(hint));
            self.cx.announce_site(id, tasks.end..end.unwrap_or(limit), false);
        }
    }
}
