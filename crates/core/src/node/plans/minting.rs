//! Minting the run tokens of a new plan.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeMap;

use super::PlansMut;
use crate::fleet::Role;
use crate::ids::{NodeId, PlanId};
use crate::io::{Lease, Notice};
use crate::ledger::runs::{Runs, Shared};
use crate::ledger::sites::{Site, Sites};
use crate::ledger::task::TaskCell;
use crate::ledger::{BatchId, Shard, ShardKey};
use crate::node::directory::{Cut, Known};
use crate::plan::Plan;
use crate::time::SECOND;

/// Cuts tasks that ride by who was given the first output of each. The rest go to `holder`.
fn beside_first_outputs(
    plan: &Plan,
    mut tasks: Range<u32>,
    given: &RangeMap<u32, NodeId>,
    holder: NodeId,
) -> Vec<(Range<u32>, NodeId)> {
    let mut pieces = RangeMap::new();
    while !tasks.is_empty() {
        let first = plan.outputs_with(tasks.start)[0];
        let (mut count, holder) = match given.get_key_value(&first) {
            Some((run, &holder)) => ((run.end - first).min(tasks.len() as u32), holder),
            None => (1, holder),
        };
        if plan.outputs_with(tasks.start + count - 1)[0] != first + count - 1 {
            count = 1;
        }
        pieces.insert(tasks.start..tasks.start + count, holder);
        tasks.start += count;
    }
    pieces.into_iter().collect()
}

impl PlansMut<'_> {
    fn trades_with(&self, node: NodeId) -> bool {
        self.neighbours.peers.get(&node).is_some_and(|peer| peer.load.is_some())
    }

    fn has_buyer(&self) -> bool {
        self.cx.fleet.ids().any(|it| self.cx.fleet.node(it).slots > 0 && self.trades_with(it))
    }

    /// The home for which tokens are minted. A revision inherits homes that may be out of contact.
    fn home_for_tokens(&self, known: &Known) -> NodeId {
        let keeps_them = known.plan.def().revision().is_some()
            && known.header.homes.contains(&self.cx.me)
            && !self.trades_with(known.home)
            && self.has_buyer();
        if keeps_them { self.cx.me } else { known.home }
    }

    /// Who gets the tokens that this node cannot use: the home if it can run or sell work, or else a
    /// node with slots.
    fn stand_in(&self, known: &Known, home: NodeId) -> NodeId {
        let fleet = &self.cx.fleet;
        let has_buyer = home == self.cx.me && self.has_buyer();
        let can_use = |&node: &NodeId| {
            fleet.contains(node)
                && !self.cx.is_retired(node)
                && (fleet.node(node).slots > 0
                    || node == home && (has_buyer || fleet.role(node) == Role::Lander))
        };
        let mut others = Vec::from_iter(fleet.ids());
        others.sort_by_key(|&node| {
            (!known.header.witnesses.contains(&node), fleet.role(node) != Role::Lander)
        });
        [home].into_iter().chain(others).find(can_use).unwrap_or(home)
    }

    /// Mints the tokens that the ledger lacks, and gives the last of their leases.
    pub(super) fn mint(&mut self, plan: PlanId, known: &Known) -> Option<Lease> {
        let mut cuts = self.plans.cut_into_lots(self.cx, self.storage.shelf(), known);
        let minted = |cell: &TaskCell| cell.token.is_some() || cell.closed;
        cuts.retain(|cut| !self.cx.ledger.all_tasks(plan, cut.tasks.clone(), minted));
        let summary = self.summary();
        let (view, now) = (summary.view(), self.cx.now);
        let mut batches: BTreeMap<BatchId, Runs<TaskCell>> = BTreeMap::new();
        let mut notices = Vec::with_capacity(cuts.len());
        // A repeat that is made ahead of time gets the leases that it would get when it begins.
        let wait = known.header.submitted.saturating_sub(view.now);
        let wait_s = (wait / SECOND).try_into().unwrap_or(u32::MAX);
        let home = self.home_for_tokens(known);
        let stand_in = self.stand_in(known, home);
        let (mut given, mut last) = (RangeMap::new(), None);
        for Cut { mut lot, tasks, leased_work, longest_runtime, anchored, hosts, rides } in cuts {
            if rides {
                lot.work = 0;
            }
            lot.urgency.due = lot.urgency.due.saturating_sub(wait);
            let (holder, length) = self.cx.policy.borrow_mut().place(&view, &lot);
            let holder = if self.cx.is_retired(holder) { self.cx.me } else { holder };
            // Letters share no work, so tokens that stayed here would wait out their leases.
            let is_idle = holder == self.cx.me && self.cx.spec().slots == 0;
            let holder = match is_idle {
                // Any other node would send these back, to their inputs.
                true if lot.has_inputs && lot.site.is_some() => home,
                true => stand_in,
                false => holder,
            };
            let holder = match hosts.filter(|hosts| !hosts.is_empty() && !hosts.contains(&holder)) {
                Some(hosts) => self.cx.policy.borrow_mut().host(&view, &lot, &hosts),
                None => holder,
            };
            let pieces = match rides {
                true => beside_first_outputs(&known.plan, tasks, &given, holder),
                false => vec![(tasks, holder)],
            };
            for (tasks, holder) in pieces {
                given.insert(tasks.clone(), holder);
                let mut lease = self.cx.lease_for(holder, leased_work, longest_runtime, length);
                lease.end_s = lease.end_s.saturating_add(wait_s);
                last = last.max(Some(lease));
                let sites = lot.site.filter(|_| anchored).map(Site::anchor).map(Sites::of);
                let sites = sites.unwrap_or_default();
                let cell =
                    Shared::new(TaskCell { sites, ..self.cx.clocks.mint(holder, lease, now) });
                for (batch, tasks) in BatchId::covering(plan, tasks.clone()) {
                    batches.entry(batch).or_default().push(tasks, cell.clone());
                }
                notices.push(Notice::Leased { plan, tasks, epoch: 0, holder, lease, now });
            }
        }
        for notice in notices {
            self.cx.notice(notice);
        }
        for (batch, runs) in batches {
            self.cx.ledger.add(ShardKey::Tasks(batch), Shard::Tasks(Arc::new(runs)));
        }
        last
    }
}
