//! Telling a token that waits in the wrong place where its lead input is. A holder that has the
//! input takes no notice, and one that lacks it hands the token to the site.

mod bids;

use std::ops::Range;

use super::Node;
use super::known::Known;
use super::shelf::Place;
use crate::ids::{PlanId, TaskId};
use crate::ledger::runs::{Shared, ranges_of};
use crate::ledger::sites::Site;
use crate::ledger::task::{TaskCell, Token};

/// How many tasks after one with a wrong hint are guessed to belong at the same site.
const GUESSED_TASKS: u32 = 512;

impl Node {
    fn tokens_follow_data_here(&self) -> bool {
        self.spec().role >= self.habits.tokens_follow_data_to && !self.habits.flood
    }

    /// Says that the lead input is here or, if not `sure`, will be. Tells whether that was news.
    pub(super) fn announce_site(&mut self, plan: PlanId, tasks: Range<u32>, sure: bool) -> bool {
        let (me, before) = (self.me, self.ledger.version());
        if self.tokens_follow_data_here() {
            self.ledger.apply(plan, tasks, |_, cell| {
                let told = cell.sites.named().is_some_and(|known| known.is_sure() || !sure);
                (cell.holder().is_some_and(|holder| holder != me) && !told)
                    .then(|| TaskCell::of_site(Site::of_lead(sure, me)))
            });
        }
        self.ledger.version() > before
    }

    /// Says that a raw lead input is here, though neither this node nor its maker may know the
    /// tasks' tokens. That fact alone brings their plan into this node's scope.
    pub(super) fn announce_from_afar(&mut self, id: PlanId, tasks: Range<u32>, input: Place) {
        if !self.sync.is_carrier() || self.habits.flood {
            return;
        }
        let (me, plan, (item, extent)) = (self.me, &self.plans[&id].plan, self.shelf.open(input));
        let maker = extent.pack.start.node;
        let is_named = self.fleet.contains(maker)
            && item.name.split('/').any(|part| part == self.fleet.node(maker).name);
        let is_stray = |&index: &u32| {
            let unmoved = |token: Token| {
                (token.epoch, token.hop) == (0, 0) && ![me, maker].contains(&token.holder)
            };
            let waits =
                |cell: &Shared<TaskCell>| cell.token.is_some_and(unmoved) && !cell.sites.is_sure();
            !plan.near(index).map_or(is_named, |hint| hint == maker)
                && self.ledger.task(TaskId { plan: id, index }).is_none_or(waits)
        };
        let fact = TaskCell::of_site(Site::of_lead(true, me));
        for tasks in ranges_of(tasks.filter(is_stray)) {
            self.ledger.add_to_tasks(id, tasks, fact.clone());
        }
    }

    /// Whether a task's token is still where it was minted, though its lead input was made here.
    pub(super) fn is_misplaced(&self, known: &Known, task: u32, cell: &TaskCell) -> bool {
        let made_here = || {
            let lead = known.plan.input(task, known.plan.block(task).lead);
            self.locate(&lead).is_some_and(|(_, extent)| extent.pack.start.node == self.me)
        };
        cell.token.is_some_and(|token| (token.epoch, token.hop) == (0, 0))
            && cell.sites.lead_seen_on() == Some(self.me)
            && known.plan.block(task).input_count > 0
            && made_here()
    }

    /// Says that the lead input was made here. The tasks that follow under the same wrong hint
    /// will most likely find theirs here too.
    pub(super) fn announce_birthplace(&mut self, id: PlanId, tasks: Range<u32>) {
        if !self.announce_site(id, tasks.clone(), true) {
            return;
        }
        let plan = &self.plans[&id].plan;
        if let Some(hint) = plan.near(tasks.start).filter(|&hint| hint != self.me) {
            let limit = plan.block(tasks.start).tasks.end.min(tasks.end + GUESSED_TASKS);
            let end = (tasks.end..limit).find(|&task| plan.near(task) != Some(hint));
            self.announce_site(id, tasks.end..end.unwrap_or(limit), false);
        }
    }
}
