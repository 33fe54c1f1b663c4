//! The shared inputs to fetch before a task can run, since its node may be cut off by then.

use std::collections::BTreeSet;

use crate::ids::{NameKey, PlanId, TaskId};
use crate::node::demand::State;
use crate::node::names::NamesMut;

/// Only so many plans that have yet to begin are prepared for, the first to do so.
const PLANS: usize = 8;
/// So many of the others are, since a node can hold tasks of thousands.
const BEGUN_PLANS: usize = 32;
/// So many neighbouring tasks are compared. An input that more share is spread unasked.
const NEIGHBOURS: usize = 64;
/// About the most inputs that are spelled out at a time.
const INPUTS: u32 = 10_000;

impl NamesMut<'_> {
    /// The absent inputs that several of this node's tasks will read, once their plan begins or their
    /// lead inputs come. Leads are left out, since tokens travel to those.
    pub(super) fn inputs_ahead(&self) -> BTreeSet<NameKey> {
        let (mut read, mut wanted, mut inputs) = (BTreeSet::new(), BTreeSet::new(), 0);
        let pending = self.plans.standing.next_to_begin().take(PLANS);
        let tasks = pending.flat_map(|plan| self.held_tasks(plan)).chain(self.waiting_tasks());
        for TaskId { plan, index } in tasks {
            let known = &self.plans[&plan];
            let block = known.plan.block(index);
            // The outputs of one run have all their inputs in common, but count as one reader.
            if block.input_count < 2 || block.rides() {
                continue;
            }
            inputs += block.input_count;
            if inputs > INPUTS {
                break;
            }
            for (name, position) in known.real_inputs(index) {
                let key = NameKey::of(&name);
                if position != block.lead
                    && !read.insert(key)
                    && known.plan.producer(&name).is_none()
                    && self.lookup().input_copy(plan, &name).is_err()
                {
                    wanted.insert(key);
                }
            }
        }
        wanted
    }

    /// The first of each run of tasks that this node holds.
    fn held_tasks(&self, plan: PlanId) -> impl Iterator<Item = TaskId> {
        self.plans.get(&plan).into_iter().flat_map(move |known| {
            let held = self.cx.ledger.tasks(plan, 0..known.header.tasks).filter(|(_, cell)| {
                cell.holder() == Some(self.cx.me) && cell.needs_run(false, self.cx.attempts())
            });
            let runs = held.flat_map(|(tasks, _)| known.plan.by_block(tasks));
            runs.flat_map(|(tasks, _)| tasks.take(NEIGHBOURS))
                .map(move |index| TaskId { plan, index })
        })
    }

    /// Those that wait for their lead inputs, among this node's first of each plan that is not stale.
    fn waiting_tasks(&self) -> impl Iterator<Item = TaskId> {
        let now = self.cx.mission_time();
        let held = self.agenda.plans().filter_map(|it| Some((it, self.plans.get(&it)?)));
        let live = held.filter(move |(_, it)| it.live_blocks(now).next().is_some());
        let duties = live.take(BEGUN_PLANS).flat_map(|(plan, known)| {
            self.agenda.within(plan, 0..known.header.tasks).take(NEIGHBOURS)
        });
        duties.filter(|(_, duty)| duty.state == State::Waiting).map(|(task, _)| task)
    }
}
