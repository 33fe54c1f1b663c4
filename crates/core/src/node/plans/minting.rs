//! Cutting a new plan into lots, and minting their run tokens.

mod chains;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeMap;
use rustc_hash::FxHashMap;

use super::Plans;
use super::known::Known;
use crate::fleet::Role;
use crate::ids::{NameKey, NodeId, PlanId};
use crate::io::{Lease, Notice};
use crate::ledger::runs::{Runs, Shared};
use crate::ledger::sites::{Site, Sites};
use crate::ledger::task::TaskCell;
use crate::ledger::{BatchId, Shard, ShardKey};
use crate::node::access::PlansMut;
use crate::node::context::Context;
use crate::node::storage::Storage;
use crate::plan::Plan;
use crate::policy::Lot;
use crate::time::{Millis, SECOND};

/// The most tasks under one lease.
pub const LOT_TASKS: u32 = 256;
/// Tasks that can run anywhere are dealt out, in about this many lots for each node.
const LOTS_A_NODE: u32 = 4;
/// How far up a chain of tasks the site of a lead input is looked for.
const SITE_DEPTH: usize = 8;
/// The most tasks of one block whose sites are looked for.
const SITES_A_BLOCK: usize = 1 << 20;

/// The tasks behind a [`Lot`].
struct Cut {
    lot: Lot,
    tasks: Range<u32>,
    leased_work: Millis,
    longest_runtime: Millis,
    /// Its tasks stay at the lot's site, and their inputs come to them.
    anchored: bool,
    /// The nodes that can run them, if some cannot.
    hosts: Option<Vec<NodeId>>,
    /// They are further outputs of the runs of other tasks, and start where those do.
    rides: bool,
}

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

impl Plans {
    /// Where the tokens of a plan would go, but for those that would be dealt out.
    pub fn likely_holders(
        &self,
        cx: &Context,
        storage: &Storage,
        known: &Known,
    ) -> Vec<(Range<u32>, Option<NodeId>)> {
        self.cut_into_lots(cx, storage, known)
            .into_iter()
            .map(|cut| (cut.tasks, cut.lot.site))
            .collect()
    }

    fn cut_into_lots(&self, cx: &Context, storage: &Storage, known: &Known) -> Vec<Cut> {
        let names = cx.fleet.ids().map(|id| (cx.fleet.node(id).name.as_str(), id)).collect();
        let lots_to_deal = LOTS_A_NODE * cx.fleet.nodes.len() as u32;
        let dealt_tasks = (known.plan.task_count() / lots_to_deal).clamp(1, LOT_TASKS);
        let can_work = |&node: &NodeId| cx.fleet.node(node).slots > 0 && !cx.is_retired(node);
        let anchors =
            chains::anchors(&known.plan, |name| self.expected_home(cx, storage, name, &names));
        let mut cuts: Vec<Cut> = Vec::new();
        for block in known.plan.blocks() {
            let urgency = known.block_urgency(block);
            let (has_inputs, rides) = (block.input_count > 0, block.rides());
            // In a block that would keep the node busy for seconds, neighbours share a guess.
            let (stride, mut expected) = (block.tasks.len().div_ceil(SITES_A_BLOCK) as u32, None);
            let demand = block.demand(&cx.fleet);
            let hosts: Option<Vec<_>> = demand.is_choosy().then(|| cx.hosts(demand).collect());
            let runtime = cx.ledger.expected(block).runtime;
            // A lease covers the planner's estimate too, whatever the fleet has learned.
            let (work, longest) = (runtime * u64::from(demand.cores()), runtime.max(block.runtime));
            let leased_work = longest * u64::from(demand.cores());
            for index in block.tasks.clone() {
                if (index - block.tasks.start) % stride == 0 {
                    expected = self.expected_site(cx, storage, &known.plan, index, &names);
                }
                let anchor = anchors
                    .get(&index)
                    .copied()
                    .filter(can_work)
                    .filter(|&node| !demand.rules_out(node));
                let (site, anchored) = (anchor.or(expected), anchor.is_some());
                let most = if has_inputs || site.is_some() { LOT_TASKS } else { dealt_tasks };
                let takes_it = |cut @ Cut { lot, tasks, .. }: &Cut| {
                    (lot.site, lot.urgency, lot.has_inputs) == (site, urgency, has_inputs)
                        && (cut.anchored, cut.rides) == (anchored, rides)
                        && tasks.len() < most as usize
                        && cut.hosts == hosts
                };
                match cuts.last_mut() {
                    Some(cut) if takes_it(cut) => {
                        cut.tasks.end += 1;
                        cut.lot.work += work;
                        cut.leased_work += leased_work;
                        cut.longest_runtime = longest.max(cut.longest_runtime);
                    }
                    _ => cuts.push(Cut {
                        lot: Lot { urgency, work, site, has_inputs },
                        tasks: index..index + 1,
                        leased_work,
                        longest_runtime: longest,
                        anchored,
                        hosts: hosts.clone(),
                        rides,
                    }),
                }
            }
        }
        cuts
    }

    /// Where a task's lead input will appear: by the planner's hint, by where the task that makes
    /// it will run, or by a node's name in the input's name.
    fn expected_site(
        &self,
        cx: &Context,
        storage: &Storage,
        plan: &Plan,
        mut task: u32,
        names: &FxHashMap<&str, NodeId>,
    ) -> Option<NodeId> {
        for _ in 0..SITE_DEPTH {
            let block = plan.block(task);
            let hint = plan.near(task).filter(|&node| cx.fleet.contains(node));
            if hint.is_some() || block.input_count == 0 {
                return hint;
            }
            let lead = plan.input(task, block.lead);
            match plan.producer(&lead) {
                Some(producer) => task = producer,
                None => return self.expected_home(cx, storage, &lead, names),
            }
        }
        None
    }

    /// Where raw data of this name is, or will appear.
    fn expected_home(
        &self,
        cx: &Context,
        storage: &Storage,
        name: &str,
        names: &FxHashMap<&str, NodeId>,
    ) -> Option<NodeId> {
        let here = storage.shelf().holds(NameKey::of(name)).then_some(cx.me);
        here.or_else(|| name.split('/').find_map(|part| names.get(part).copied()))
    }
}

impl PlansMut<'_> {
    fn trades_with(&self, node: NodeId) -> bool {
        self.transport.peers().get(&node).is_some_and(|peer| peer.load.is_some())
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
        let mut cuts = self.plans.cut_into_lots(self.cx, self.storage, known);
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
