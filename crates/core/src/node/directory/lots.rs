//! Cutting a plan into lots, by where its inputs will appear.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Directory;
use super::anchors::anchors;
use super::known::Known;
use crate::ids::{NameKey, NodeId};
use crate::node::context::Context;
use crate::node::shelf::Shelf;
use crate::plan::Plan;
use crate::policy::Lot;
use crate::time::Millis;

/// The most tasks under one lease.
pub const LOT_TASKS: u32 = 256;
/// Tasks that can run anywhere are dealt out, in about this many lots for each node.
const LOTS_A_NODE: u32 = 4;
/// How far up a chain of tasks the site of a lead input is looked for.
const SITE_DEPTH: usize = 8;
/// The most tasks of one block whose sites are looked for.
const SITES_A_BLOCK: usize = 1 << 20;

/// The tasks behind a [`Lot`].
pub struct Cut {
    pub lot: Lot,
    pub tasks: Range<u32>,
    pub leased_work: Millis,
    pub longest_runtime: Millis,
    /// Its tasks stay at the lot's site, and their inputs come to them.
    pub anchored: bool,
    /// The nodes that can run them, if some cannot.
    pub hosts: Option<Vec<NodeId>>,
    /// They are further outputs of the runs of other tasks, and start where those do.
    pub rides: bool,
}

impl Directory {
    /// Where the tokens of a plan would go, but for those that would be dealt out.
    pub fn likely_holders(
        &self,
        cx: &Context,
        shelf: &Shelf,
        known: &Known,
    ) -> Vec<(Range<u32>, Option<NodeId>)> {
        self.cut_into_lots(cx, shelf, known)
            .into_iter()
            .map(|cut| (cut.tasks, cut.lot.site))
            .collect()
    }

    pub fn cut_into_lots(&self, cx: &Context, shelf: &Shelf, known: &Known) -> Vec<Cut> {
        let names = cx.fleet.ids().map(|id| (cx.fleet.node(id).name.as_str(), id)).collect();
        let lots_to_deal = LOTS_A_NODE * cx.fleet.nodes.len() as u32;
        let dealt_tasks = (known.plan.task_count() / lots_to_deal).clamp(1, LOT_TASKS);
        let can_work = |&node: &NodeId| cx.fleet.node(node).slots > 0 && !cx.is_retired(node);
        let anchors = anchors(&known.plan, |name| self.expected_home(cx, shelf, name, &names));
        let steady =
            FxHashSet::from_iter(cx.fleet.ids().filter(|&it| cx.ledger.has_steady_links(it)));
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
                    expected = self.expected_site(cx, shelf, &known.plan, index, &names);
                }
                let anchor = anchors
                    .get(&index)
                    .copied()
                    .filter(can_work)
                    .filter(|&node| !demand.rules_out(node));
                let (site, anchored) = (anchor.or(expected), anchor.is_some());
                // Where a loss can be told at once, no lease should be long for the size of its lot.
                let is_steady = steady.contains(&site.unwrap_or(cx.me));
                let is_dealt = !has_inputs && site.is_none();
                let most = if is_dealt || is_steady { dealt_tasks } else { LOT_TASKS };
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
        shelf: &Shelf,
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
                None => return self.expected_home(cx, shelf, &lead, names),
            }
        }
        None
    }

    /// Where raw data of this name is, or will appear.
    fn expected_home(
        &self,
        cx: &Context,
        shelf: &Shelf,
        name: &str,
        names: &FxHashMap<&str, NodeId>,
    ) -> Option<NodeId> {
        let here = shelf.holds(NameKey::of(name)).then_some(cx.me);
        here.or_else(|| name.split('/').find_map(|part| names.get(part).copied()))
    }
}
