//! Having the fleet [search](super::names) for the inputs that a home doubts will ever come.
//!
//! No node can tell that by itself. A released result may have been spared elsewhere, a copy may have
//! left a node before it was retired, and a planner may have put data under the name of a repeat that was
//! never made. So a doubt only begins a search, and a task is stuck once that has found nothing.
//! Any other node seeks only the raw data that it once had, and whose keepers are all retired.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Node;
use super::directory::due;
use super::inspect::Inspector;
use crate::ids::{NameKey, PackId, PlanId, TaskId};
use crate::ledger::lost::Search;
use crate::ledger::task::TaskCell;
use crate::time::{MINUTE, Millis, SECOND, SOL};

/// The waiting tasks' inputs are gone through without end, so many at a time and this often at most.
const INPUTS_A_TURN: usize = 1024;
const TURN_GAP: Millis = 10 * SECOND;
/// Every node keeps a sought name for good, so only this many doubts of one plan may prove idle in a sol.
const IDLE_DOUBTS: usize = 64;
/// Each that has proved right allows this many more to be open.
const DOUBTS_A_LOSS: usize = 64;
/// Counting lost packs takes a pass over all copy tokens. A retirement has it done at once.
const COUNT_GAP: Millis = 30 * MINUTE;
/// Each may take a read of the book.
const LOST_PACKS_A_TURN: usize = 64;

#[derive(Debug, Default)]
pub struct Seeking {
    walks: BTreeMap<PlanId, Walk>,
    next_turn: Millis,
    knows_of_loss: bool,
    /// The lost packs that were then found, in the order in which to look whether they were put again.
    lost: VecDeque<PackId>,
    /// The period of the local clock in which those were worked out, and how many nodes were retired.
    counted: (u64, usize),
}

#[derive(Debug, Default)]
struct Walk {
    /// The task and position of the next input.
    next: (u32, u32),
    /// The names that were sought in that sol of the local clock.
    sought: BTreeSet<Box<str>>,
    sol: u64,
}

impl Node {
    pub(super) fn seek_doubtful_inputs(&mut self) {
        let has_cause = !self.storage.releases().known.is_empty()
            || self.cx.ledger.retired().next().is_some()
            || self.plans.standing.chains().next().is_some();
        if !has_cause || self.cx.now < self.seeking.next_turn || !self.cx.caught_up() {
            return;
        }
        self.seeking.next_turn = self.cx.now + TURN_GAP;
        let open = self.plans.open_ids();
        self.seeking.walks.retain(|plan, _| open.binary_search(plan).is_ok());
        let basis = (self.cx.now / COUNT_GAP, self.cx.ledger.retired().count());
        if std::mem::replace(&mut self.seeking.counted, basis) != basis {
            let mut packs = VecDeque::new();
            let count = || self.inspect(self.cx.now).shortfalls_with(|it| packs.push_back(it)).lost;
            self.seeking.knows_of_loss = (basis.1 > 0).then(count).is_some_and(|it| !it.is_empty());
            self.seeking.lost = packs;
        }
        self.tell_of_repairs();
        let led = self.plans.open_in_turn(self.cx.mission_time());
        let led = led.filter(|it| self.seeking.knows_of_loss || it.1.home == self.cx.me);
        let led = Vec::from_iter(led.map(|(plan, _)| plan));
        for &plan in &led {
            let mut walk = self.seeking.walks.remove(&plan).unwrap_or_default();
            let names = self.walk_on(plan, &mut walk, INPUTS_A_TURN.div_ceil(led.len()));
            self.seeking.walks.insert(plan, walk);
            if !names.is_empty() {
                self.names_mut().seek(names);
            }
        }
    }

    /// Other nodes never knew a lost pack's names. One name that is found stands for all.
    fn tell_of_repairs(&mut self) {
        for _ in 0..self.seeking.lost.len().min(LOST_PACKS_A_TURN) {
            let Some(pack) = self.seeking.lost.pop_front() else { break };
            match self.inspect(self.cx.now).sign_of_repair(pack) {
                Some(name) => {
                    self.cx.ledger.add_sought(pack, self.cx.me, vec![name], Search::Found)
                }
                None => self.seeking.lost.push_back(pack),
            }
        }
    }

    /// Gives the names to seek among the next `count` inputs.
    fn walk_on(&self, id: PlanId, walk: &mut Walk, count: usize) -> Vec<Box<str>> {
        let (view, lookup, known) = (self.inspect(self.cx.now), self.lookup(), &self.plans[&id]);
        if std::mem::replace(&mut walk.sol, self.cx.now / SOL) != walk.sol {
            walk.sought.retain(|name| lookup.is_unfound(name));
        }
        let lost = walk.sought.iter().filter(|name| lookup.is_nowhere(name)).count();
        let (first, position) = std::mem::take(&mut walk.next);
        let cells = self.cx.ledger.tasks(id, first..known.header.tasks);
        let waiting = cells.filter(|(_, cell)| !cell.is_over()).flat_map(|(tasks, cell)| {
            let parts = known.plan.by_block(tasks);
            let unrun = parts.filter(|(_, block)| cell.needs_run(block.verify, self.cx.attempts()));
            unrun.map(move |(tasks, _)| (tasks, cell))
        });
        let inputs = waiting.flat_map(|(tasks, cell)| {
            tasks.flat_map(move |index| {
                let from = if index == first { position } else { 0 };
                (from..known.plan.block(index).input_count.max(1)).map(move |at| (index, at, cell))
            })
        });
        let mut names = Vec::new();
        for (done, (index, at, cell)) in inputs.enumerate() {
            if done == count || walk.sought.len() >= IDLE_DOUBTS + lost * DOUBTS_A_LOSS {
                walk.next = (index, at);
                break;
            }
            let name =
                view.doubtful_input(TaskId { plan: id, index }, at, cell).map(Box::<str>::from);
            names
                .extend(name.filter(|it| !lookup.is_unfound(it) && walk.sought.insert(it.clone())));
        }
        names
    }
}

impl Inspector<'_> {
    /// Raw data is doubted only if it is known to have existed. Any other may have yet to be put.
    fn doubtful_input(&self, task: TaskId, position: u32, cell: &TaskCell) -> Option<String> {
        let Node { cx, plans, storage, .. } = self.node;
        let (known, block) = (&plans[&task.plan], plans[&task.plan].plan.block(task.index));
        if position >= block.input_count || known.is_void(task.index, position) {
            return None;
        }
        let name = known.plan.input(task.index, position);
        let may_be_lost = || {
            let is_retired = |node| cx.is_retired(node);
            let is_missed = known.plan.near(task.index).is_some_and(is_retired)
                || due(&known.header, block, Some(cell)) < cx.mission_time();
            position == block.lead && cell.sites.lead_seen_on().is_some_and(is_retired)
                || is_missed && self.node.lookup().seals_over(&name).next().is_some()
                || self.lost_with(&name).is_some()
        };
        let is_doubted = match plans.supplier(task.plan, &name) {
            maker if known.home != cx.me => maker.is_none() && self.lost_with(&name).is_some(),
            Some(maker) => {
                cx.is_closed(maker)
                    && (self.may_be_released(&name) || self.lost_with(&name).is_some())
            }
            None => {
                plans.is_of_unmade_repeat(cx, &name, false)
                    || cx.ledger.retired().next().is_some() && may_be_lost()
            }
        };
        (is_doubted && !storage.shelf().holds(NameKey::of(&name))).then_some(name)
    }
}
