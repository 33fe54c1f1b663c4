//! Finding tasks whose leases have ended undone, and claiming those that the policy picks.

mod chains;
mod renewing;
mod vanishing;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub use self::vanishing::Vanishings;
use super::WorkMut;
use crate::ids::{NameKey, NodeId, PlanId, StartId, TaskId};
use crate::io::{Lease, Notice};
use crate::ledger::runs::ranges_of;
use crate::ledger::sites::Sites;
use crate::ledger::task::{Marks, Run, TaskCell};
use crate::ledger::{BatchId, guards};
use crate::node::directory::{Inputs, Known, LOT_TASKS};
use crate::plan::Block;
use crate::policy::{Orphan, Urgency};
use crate::time::Millis;

/// The planner's estimate of a task's runtime may be short by this many powers of two.
const MOST_DOUBLINGS: u32 = 16;

/// So many neighbouring tasks have one heir, which goes by the input of the first.
const HEIR_TASKS: u32 = 32;

/// The keepers of an input have this share of a plan's span to claim a task before others may.
const HEIRS_TURN_SHARE: u64 = 8;

type Keepers = [Option<NodeId>; 2];
type PlanTasks = (PlanId, Range<u32>);

/// Alike tasks whose leases have ended.
struct Overdue<'a> {
    plan: PlanId,
    known: &'a Known,
    tasks: Range<u32>,
    block: &'a Block,
    cell: &'a TaskCell,
    holder: NodeId,
    urgency: Urgency,
    /// From the plan's submission to their deadline.
    span: Millis,
    /// How long ago the last lease ended.
    since: Millis,
}

/// The tasks behind an [`Orphan`].
struct Found {
    plan: PlanId,
    tasks: Range<u32>,
    runtime: Millis,
    epoch: u32,
    has_lead: bool,
}

impl WorkMut<'_> {
    pub fn claim_orphans(&mut self) {
        self.end_stale_sales();
        let mut untimed = Vec::new();
        let overdue = self.overdue(&mut untimed);
        let undone = overdue.iter().filter(|Overdue { cell, block, .. }| {
            // Only a claim gives up on a lost result, so it is due even if no run will follow.
            let may_be_lost =
                self.has_unsaved_result(cell) && !cell.is_over() && !cell.is_given_up();
            may_be_lost || cell.worth_claiming(block.verify, self.cx.attempts())
        });
        let (orphans, found): (Vec<_>, Vec<_>) = undone.flat_map(|it| self.orphans(it)).unzip();
        let stranded: Vec<_> = overdue.iter().flat_map(|it| self.stranded(it)).collect();
        // A lease on a clock that was never heard of is timed from now.
        untimed.dedup();
        for clock in untimed {
            self.cx.clocks.notice(clock, self.cx.now);
        }
        // No node that could run these may ever get their lead input, unless it hears that there is one.
        let fact = TaskCell { sites: Sites::STRANDED, ..TaskCell::default() };
        for (plan, tasks) in stranded {
            self.cx.ledger.add_to_tasks(plan, tasks, fact.clone());
        }
        if orphans.is_empty() {
            return;
        }
        // A holder that has let its lease run out may still be waiting for an input that is here.
        if !self.agenda.has_ready() {
            for Found { plan, tasks, .. } in found.iter().filter(|found| found.has_lead) {
                self.cx.announce_site(*plan, tasks.clone(), true);
            }
        }
        let claims = self.cx.policy.borrow_mut().claim(&self.summary().view(), &orphans);
        for claim in claims {
            let Found { plan, ref tasks, runtime, epoch, .. } = found[claim.orphan];
            let count = claim.work.div_ceil(runtime).min(tasks.len() as u64) as u32;
            let tasks = tasks.end - count..tasks.end;
            let rest = self.rest_of_chains(plan, tasks.clone(), orphans[claim.orphan].holder);
            self.claim_lots(plan, tasks, runtime, epoch, claim.lease);
            let blocks = rest.into_iter().flat_map(|tasks| self.plans[&plan].plan.by_block(tasks));
            let blocks = blocks.map(|(tasks, block)| (tasks, self.slot_time(block)));
            for (tasks, runtime) in Vec::from_iter(blocks) {
                self.claim_lots(plan, tasks, runtime, epoch, claim.lease);
            }
        }
    }

    fn has_unsaved_result(&self, cell: &TaskCell) -> bool {
        cell.results().any(|run| run.id.start.node == self.cx.me && !run.marks.has(Marks::SAVED))
    }

    /// A wide task is claimed as one that takes a single slot for longer.
    fn slot_time(&self, block: &Block) -> Millis {
        let cores = block.demand(&self.cx.fleet).cores();
        self.cx.ledger.expected(block).runtime.max(1) * u64::from(cores)
    }

    fn claim_lots(
        &mut self,
        plan: PlanId,
        tasks: Range<u32>,
        runtime: Millis,
        epoch: u32,
        length: Millis,
    ) {
        for first in tasks.clone().step_by(LOT_TASKS as usize) {
            let lot = first..tasks.end.min(first + LOT_TASKS);
            // A lease covers the planner's estimate too, whatever the fleet has learned.
            let runtime = runtime.max(self.plans[&plan].plan.block(first).runtime);
            let work = runtime * lot.len() as u64;
            // A task that takes far longer than its estimate would be claimed from under each
            // holder in turn, for ever. So every epoch allows it twice as long as the last.
            let longest = runtime.saturating_mul(1 << epoch.min(MOST_DOUBLINGS));
            let lease = self.cx.lease_for(self.cx.me, work, longest, length);
            self.claim(plan, lot, lease);
        }
    }

    fn claim(&mut self, plan: PlanId, tasks: Range<u32>, lease: Lease) {
        let (clocks, now, holder) = (&self.cx.clocks, self.cx.now, self.cx.me);
        let mut claimed = Vec::new();
        self.cx.ledger.apply(plan, tasks, |tasks, cell| {
            let fact = clocks.claim(cell, lease, now)?;
            guards::assert_may_claim(cell, &fact, clocks, now);
            let (first, leases) = (TaskId { plan, index: tasks.start }, cell.leases.to_vec());
            claimed.push(Notice::Outwaited { first, leases, clock: lease.clock, now });
            claimed.push(Notice::Leased { plan, tasks, epoch: fact.epoch(), holder, lease, now });
            Some(fact)
        });
        for notice in claimed {
            self.cx.notice(notice);
        }
    }

    /// The tasks whose leases have ended, and the clocks of the leases that cannot be timed yet.
    fn overdue<'s>(&'s self, untimed: &mut Vec<StartId>) -> Vec<Overdue<'s>> {
        let Self { cx, plans, .. } = self;
        // An earlier start's results may have gone with its disk, and their inputs with them.
        let restarted =
            cx.clocks.beacons(cx.now).any(|it| it.start.node == cx.me && it.start != cx.start);
        let summary = self.summary();
        let (view, is_busy) = (summary.view(), self.agenda.has_ready());
        let (mut all, mut patience) = (Vec::new(), BTreeMap::new());
        for (plan, known) in plans.open_in_turn(cx.mission_time()) {
            let runnable: BTreeSet<u32> = known.runnable_batches().collect();
            let cells = |&number: &u32| cx.ledger.tasks(plan, BatchId { plan, number }.tasks());
            let others = known.open_batches.difference(&runnable).take_while(|_| restarted);
            let own_runs = others.flat_map(cells).filter(|(_, cell)| cell.tried_on(cx.me));
            for (tasks, cell) in runnable.iter().flat_map(cells).chain(own_runs) {
                let Some(holder) = self.debtor(cell) else { continue };
                let Some(since) = cx.clocks.overdue(cell, cx.now) else {
                    untimed.extend(cell.leases.iter().map(|lease| lease.clock));
                    continue;
                };
                let ask = || cx.policy.borrow().patience(&view, holder);
                let share = *patience.entry(holder).or_insert_with(ask);
                let age = view.now.saturating_sub(known.header.submitted).max(since) as f64;
                let is_early = |(_, block): (_, &Block)| age < share * block.urgent_deadline as f64;
                if share > 0.0 && known.plan.by_block(tasks.clone()).all(is_early) {
                    continue;
                }
                // Most are other nodes' business, since their inputs are elsewhere.
                if !known.may_have_lead(tasks.clone())
                    && holder != cx.me
                    && !cell.sites.is_stranded()
                {
                    continue;
                }
                // A busy fleet's leases mostly run out on holders that are working through them.
                let is_plain = is_busy && holder != cx.me && cell.sites.highest().is_none();
                let parts = known.by_urgency(tasks, cell).map(|(tasks, block, urgency)| {
                    let span = urgency.due.saturating_sub(known.header.submitted);
                    let (urgency, _) =
                        self.plans.scheduled((known, block), urgency, cx.mission_time());
                    Overdue { plan, known, tasks, block, cell, holder, urgency, span, since }
                });
                all.extend(
                    parts.filter(|it| {
                        !is_plain || cx.policy.borrow().suspects(&view, holder, it.span)
                    }),
                );
            }
        }
        all
    }

    /// The parts that could be claimed, as the policy sees each and as the ledger does.
    fn orphans(&self, overdue: &Overdue<'_>) -> impl Iterator<Item = (Orphan, Found)> {
        let Overdue { plan, known, block, cell, holder, urgency, span, since, .. } = *overdue;
        let demand = block.demand(&self.cx.fleet);
        let runtime = self.slot_time(block);
        let heirs = demand.is_choosy().then(|| self.heirs(demand, holder));
        let claimable = self.claimable(known, overdue.tasks.clone(), block, cell).into_iter();
        let by_keepers = claimable.flat_map(move |(tasks, inputs)| {
            let parts = self.by_keepers(plan, tasks).into_iter();
            parts.map(move |(tasks, keepers)| (tasks, inputs, keepers))
        });
        let silence = |&node: &NodeId| self.cx.clocks.silence(node, self.cx.now);
        by_keepers.map(move |(tasks, inputs, keepers)| {
            let runners = cell.runs.iter().map(|run| run.id.start.node);
            let spent = runners.filter(|&node| self.is_spent(node, overdue));
            // Any node may be the heir of a stranded task, but a keeper does not lose its place.
            let is_open = cell.sites.is_stranded() && !keepers.contains(&Some(self.cx.me));
            let keepers = if is_open { [None; 2] } else { keepers };
            let orphan = Orphan {
                plan,
                holder,
                urgency,
                is_tied: self.cx.is_tied(block),
                work: runtime * tasks.len() as u64,
                runtime,
                keepers: heirs.unwrap_or(keepers),
                spent: spent.collect(),
                is_rerun: cell.flagged()
                    || !cell.runs.is_empty() && cell.needs_run(block.verify, self.cx.attempts()),
                is_unconfirmed_here: cell.may_repeat_on(self.cx.me, block.verify),
                span,
                reader: known.plan.deliver(tasks.start).iter().copied().min_by_key(silence),
                overdue: since,
                has_vanished: self.has_vanished(holder),
                is_step: known.step_before(tasks.start).is_some(),
                misplaced: self.is_misplaced(known, tasks.start, cell),
                complete: inputs == Inputs::All,
            };
            let (epoch, has_lead) = (cell.epoch(), inputs != Inputs::NoLead);
            (orphan, Found { plan, tasks, runtime, epoch, has_lead })
        })
    }

    /// The parts whose lead input is here, unknown to others, but that neither this node nor an heir
    /// is going to run.
    fn stranded(&self, overdue: &Overdue<'_>) -> Vec<PlanTasks> {
        let Overdue { plan, known, block, cell, holder, span, since, .. } = *overdue;
        let can_run = self.slots.can_run(self.cx, block)
            && !self.is_spent(self.cx.me, overdue)
            && (holder == self.cx.me || self.slots.slot_count(self.cx) > 0);
        if can_run {
            return Vec::new();
        }
        let demand = block.demand(&self.cx.fleet);
        // No neighbour has taken it off this node in a whole lease.
        let is_own =
            cell.holder() == Some(self.cx.me) && cell.needs_run(block.verify, self.cx.attempts());
        let is_told = cell.sites.is_stranded() || cell.sites.is_sure() && demand.is_choosy();
        let first = self.agenda.get(TaskId { plan, index: overdue.tasks.start });
        let is_on_sale =
            first.is_some_and(|duty| duty.is_relayed) && known.can_move(overdue.tasks.start, block);
        if is_told || block.input_count == 0 && !is_own || is_on_sale {
            return Vec::new();
        }
        // Another holder that is in touch mostly gets to a plain task, and a fit keeper is its heir.
        // But no node knows which programs a distant keeper has.
        let may_wait = !is_own && !demand.is_choosy();
        let summary = self.summary();
        let view = summary.view();
        let is_missed = |node| self.cx.policy.borrow().suspects(&view, node, span);
        if may_wait && !is_missed(holder) {
            return Vec::new();
        }
        let seems_fit =
            |node| demand.fits(node) && view.has_slots(node) && !self.is_spent(node, overdue);
        let is_heir =
            |&keeper: &NodeId| keeper != holder && seems_fit(keeper) && !is_missed(keeper);
        // Whatever keeps an heir from claiming, it is waited for only so long. Others may be waiting
        // for this node, if it seems fit.
        let is_their_turn = since.min(view.silence(holder)) < span / HEIRS_TURN_SHARE;
        let has_heir = |keepers: &Keepers| {
            may_wait
                && is_their_turn
                && !seems_fit(self.cx.me)
                && keepers.iter().flatten().any(is_heir)
        };
        let parts = known.by_inputs(overdue.tasks.clone(), block).into_iter();
        let led = parts.filter(|(_, inputs)| *inputs != Inputs::NoLead);
        let kept = led.flat_map(|(tasks, _)| self.by_keepers(plan, tasks));
        kept.filter(|(_, keepers)| !has_heir(keepers)).map(|(tasks, _)| (plan, tasks)).collect()
    }

    /// Whether the tasks need a retry or a second run, which must come from another node than this.
    fn is_spent(&self, node: NodeId, &Overdue { block, cell, .. }: &Overdue<'_>) -> bool {
        cell.needs_run(block.verify, self.cx.attempts()) && self.has_had_turn(node, block, cell)
    }

    /// Cuts tasks by who keeps their lead inputs. Each of those nodes cuts them at the same places.
    fn by_keepers(&self, plan: PlanId, tasks: Range<u32>) -> Vec<(Range<u32>, Keepers)> {
        let mut parts: Vec<(Range<u32>, Keepers)> = Vec::new();
        let mut first = tasks.start;
        while first < tasks.end {
            let end = (first + 1).next_multiple_of(HEIR_TASKS).min(tasks.end);
            let pack = self
                .lead_pack(TaskId { plan, index: first })
                .and_then(|it| self.cx.ledger.pack(it));
            let mut keepers = pack.into_iter().flat_map(|cell| cell.keepers());
            let keepers = [keepers.next(), keepers.next()];
            match parts.last_mut() {
                Some((last, same)) if *same == keepers => last.end = end,
                _ => parts.push((first..end, keepers)),
            }
            first = end;
        }
        parts
    }

    /// The node that the task waits for: one that ran it and has not saved the result, or else the
    /// token's holder. A node whose own result awaits a second run waits for the holder to make that.
    fn debtor(&self, cell: &TaskCell) -> Option<NodeId> {
        let holder = cell.holder()?;
        if cell.may_repeat_on(self.cx.me, false) {
            return Some(holder);
        }
        let unsaved = cell.results().filter(|run| !run.marks.has(Marks::SAVED));
        Some(
            unsaved
                .map(|run| run.id.start.node)
                .max_by_key(|&node| node == self.cx.me)
                .unwrap_or(holder),
        )
    }

    /// The tasks of one run that this node could take over, and which inputs it has of them.
    fn claimable(
        &self,
        known: &Known,
        tasks: Range<u32>,
        block: &Block,
        cell: &TaskCell,
    ) -> Vec<(Range<u32>, Inputs)> {
        let mine = cell.holder() == Some(self.cx.me);
        // A task that waits for a second opinion is on the agenda, though the first may be lost.
        let is_unsaved =
            |run: &Run| run.id.start.node == self.cx.me && !run.marks.has(Marks::SAVED);
        let on_agenda = mine
            && cell.needs_run(block.verify, self.cx.attempts())
            && !self.has_unsaved_result(cell);
        // Others wait for this node's unsaved result. If that is lost, it claims even a task that it must hand on.
        let can_run = self.slots.can_run(self.cx, block);
        if on_agenda || !(can_run || self.has_unsaved_result(cell)) {
            return Vec::new();
        }
        // A result of this node's that is not yet saved is worth running again only if it is lost.
        let tried = cell.tried_on(self.cx.me);
        let lost = |index: u32| {
            let copies = self.storage.shelf().usable(NameKey::of(&known.plan.name(index)));
            let made = copies.filter_map(|place| self.storage.shelf().item(place).lineage());
            let here = Vec::from_iter(made.map(|it| it.run));
            let mut traces = cell.failures().map(|run| &run.id).chain(&here);
            cell.results().any(|run| is_unsaved(run) && !here.contains(&run.id))
                || traces.all(|run| run.start.node != self.cx.me)
        };
        // A holder repeats its unsure run without a claim, which would give up on the first result.
        let repeats = mine && cell.may_repeat_on(self.cx.me, block.verify);
        let may_claim = can_run
            && !repeats
            && (!self.has_had_turn(self.cx.me, block, cell) || self.could_rescue(cell));
        let parts = known.by_inputs(tasks, block);
        let having = |inputs: Inputs| {
            let parts = parts.iter().filter(move |(_, it)| *it == inputs).map(|(it, _)| it.clone());
            let fit = |tasks: Range<u32>| match may_claim {
                true => vec![tasks],
                false => ranges_of(tasks.filter(|&index| lost(index))),
            };
            parts.flat_map(fit).map(move |tasks| (tasks, inputs))
        };
        // Only this node can know that its result is lost, so it claims even without the inputs.
        let is_own = tried && self.debtor(cell) == Some(self.cx.me);
        // The inputs of a choosy task may never come to one of its hosts unasked.
        let is_choosy = cell.sites.is_sure() && block.demand(&self.cx.fleet).is_choosy();
        let bare =
            (is_own || is_choosy || cell.sites.is_stranded()).then(|| having(Inputs::NoLead));
        having(Inputs::All).chain(having(Inputs::Lead)).chain(bare.into_iter().flatten()).collect()
    }

    /// Whether to claim from a lost holder what this node has had its turn at. It may be the only
    /// node with slots that has the inputs, and can hand the task on with them. But with no
    /// neighbour to take it, the claim would only keep it from a distant node that could run it.
    fn could_rescue(&self, cell: &TaskCell) -> bool {
        let Some(lost) = self.debtor(cell).filter(|&node| self.cx.suspects.is_silent(node)) else {
            return false;
        };
        let absence = self.cx.clocks.silence(lost, self.cx.now);
        self.neighbours.contacts.meetings.iter().any(|(&node, meetings)| {
            meetings.parted.is_none_or(|at| self.cx.now - at < absence)
                && self.cx.fleet.node(node).slots > 0
                && !self.cx.suspects.is_silent(node)
                && !cell.tried_on(node)
        })
    }

    /// Whether a task's token is still where it was minted, though its lead input was made here.
    fn is_misplaced(&self, known: &Known, task: u32, cell: &TaskCell) -> bool {
        let made_here = || {
            let lead = known.plan.input(task, known.plan.block(task).lead);
            self.lookup()
                .locate(&lead)
                .is_some_and(|(_, extent)| extent.pack.start.node == self.cx.me)
        };
        cell.token.is_some_and(|token| (token.epoch, token.hop) == (0, 0))
            && cell.sites.lead_seen_on() == Some(self.cx.me)
            && known.plan.block(task).input_count > 0
            && made_here()
    }
}
