//! Sending a task to where most of its bytes are, when that is not where its lead input is.
//!
//! Only a node that has an input knows its size. So one that makes a large input of a task, and lacks
//! the lead, *bids* for the task with that size. A bid moves nothing, since the lead may be larger
//! still. The node that has the lead compares the two, and names the site.

use std::ops::Range;

use crate::ids::{NameKey, PlanId};
use crate::ledger::sites::Site;
use crate::ledger::task::TaskCell;
use crate::node::directory::{Inputs, Known};
use crate::node::plans::PlansMut;
use crate::node::shelf::Place;

/// Less than this is quicker to send than to haggle over.
const LEAST_BID: u64 = 1 << 18;
/// An input of which a task's share is less is not added up. That is so of what many tasks read.
const LEAST_SHARE: u64 = 1 << 12;

impl PlansMut<'_> {
    /// Counts an input other than the lead, that was made here or is kept here, and that so many tasks share.
    pub(in crate::node::plans) fn add_side_input(
        &mut self,
        plan: PlanId,
        tasks: Range<u32>,
        input: Place,
        readers: u64,
    ) {
        let (item, extent) = self.storage.shelf().open(input);
        let (bytes, raw) = (self.cx.full_size(item.blob.size) / readers, item.is_raw());
        let made_here = extent.pack.start.node == self.cx.me;
        let known = &self.plans[&plan];
        let block = known.plan.block(tasks.start);
        if bytes < LEAST_SHARE
            || !self.cx.tokens_follow_data_here()
            || !self.slots.can_run(self.cx, block)
        {
            return;
        }
        // Results that are like the lead are spread over the nodes that shared their work.
        let outweighs_lead = |index| {
            let lead = self.plans.supplier(plan, &known.plan.input(index, block.lead));
            lead.is_none_or(|it| {
                bytes / 2
                    >= self
                        .cx
                        .ledger
                        .expected(self.plans[&it.plan].plan.block(it.index))
                        .output_bytes
            })
        };
        // Where a node made the lead too, it has said so.
        let is_news = |&index: &u32| !made_here || known.inputs(index, block) == Inputs::NoLead;
        let bidden = tasks.clone().filter(is_news).filter(|&it| raw || outweighs_lead(it));
        let bidden = Vec::from_iter(bidden);
        let Some(known) = self.plans.get_mut(&plan).filter(|_| !bidden.is_empty()) else {
            return;
        };
        for index in bidden {
            *known.side_bytes.entry(index).or_default() += bytes;
        }
        self.review_bids(plan, tasks);
    }

    /// Bids for those of these tasks that it should, and answers the bids that it can.
    pub fn review_bids(&mut self, plan: PlanId, tasks: Range<u32>) {
        let Some(known) = self.plans.get(&plan) else { return };
        // A peer can tell of tasks that the plan does not have.
        let count = known.plan.task_count();
        let tasks = tasks.start.min(count)..tasks.end.min(count);
        let mut sites: Vec<(u32, Site)> = Vec::new();
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
            // A task that has been claimed was claimed by a node that can run it as it is.
            if cell.token.is_none_or(|token| token.epoch > 0) || !cell.runs.is_empty() {
                continue;
            }
            let highest = cell.sites.highest();
            let is_staying = cell.holder() == Some(self.cx.me) && highest.is_none();
            for (&index, &bytes) in known.side_bytes.range(tasks.clone()) {
                let bid = Site::bid(bytes, self.cx.me);
                let lacks_lead = known.inputs(index, known.plan.block(index)) == Inputs::NoLead;
                if bytes >= LEAST_BID && !is_staying && bid.outweighs(highest) {
                    sites.push((index, if lacks_lead { bid } else { bid.won() }));
                }
            }
            if let Some(site) = highest.filter(|site| site.is_weighed()) {
                let answer =
                    |index| Some((index, self.answer_bid(plan, known, index, cell, site)?));
                sites.extend(tasks.filter_map(answer));
            }
        }
        for run in sites.chunk_by(|a, b| (a.0 + 1, a.1) == *b) {
            let ((first, site), count) = (run[0], run.len() as u32);
            let tasks = first..first + count;
            self.cx.ledger.add_to_tasks(plan, tasks.clone(), TaskCell::of_site(site));
            // Only tokens that this node holds are moved.
            if site.is_sure() && site.node != self.cx.me {
                self.cx.hand_off(plan, tasks, site.node);
            }
        }
    }

    /// The site of a task that has been bid for, if this node is the one to name it.
    fn answer_bid(
        &self,
        plan: PlanId,
        known: &Known,
        index: u32,
        cell: &TaskCell,
        bid: Site,
    ) -> Option<Site> {
        let (block, holder) = (known.plan.block(index), cell.holder()?);
        let inputs = known.inputs(index, block);
        // A bid of its own may be from before a restart, which forgets what it was for.
        if bid.node == self.cx.me {
            return (bid.is_bid() && inputs != Inputs::NoLead).then(|| bid.won());
        }
        if holder == self.cx.me {
            // A token that has been passed around was sent away from there for a reason.
            let is_free = inputs == Inputs::Lead && cell.token?.hop < 2;
            return (is_free && bid.outweighs(Some(self.own_bid(plan, index)))).then(|| bid.won());
        }
        if inputs == Inputs::NoLead || bid.is_sure() {
            return None;
        }
        let (_, lead) = self.lookup().locate(&known.plan.input(index, block.lead))?;
        let maker = lead.pack.start.node;
        let keeps =
            || self.cx.ledger.pack(lead.pack).is_some_and(|tokens| tokens.kept_by(self.cx.me));
        (maker == self.cx.me || maker != holder && keeps()).then(|| {
            let own = self.own_bid(plan, index);
            if bid.outweighs(Some(own)) { bid.won() } else { own.won() }
        })
    }

    /// Weighs all the task's inputs that are here.
    fn own_bid(&self, plan: PlanId, index: u32) -> Site {
        let share = |(name, _): (String, _)| {
            let size =
                self.storage.shelf().item(self.lookup().best_copy(NameKey::of(&name))?).blob.size;
            Some(self.cx.full_size(size) / self.readers(&name, plan))
        };
        Site::bid(self.plans[&plan].real_inputs(index).filter_map(share).sum(), self.cx.me)
    }

    /// How many tasks of the plan would be served by one transfer of the name.
    fn readers(&self, name: &str, plan: PlanId) -> u64 {
        self.plans
            .uses_of(name, Some(plan))
            .iter()
            .map(|(_, tasks, _)| tasks.len() as u64)
            .sum::<u64>()
            .max(1)
    }
}
