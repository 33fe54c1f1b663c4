//! Keeping the agenda in line with the tokens that this node holds and the inputs that it has.

mod reviews;
mod riders;

use std::ops::Range;

use smallvec::SmallVec;

use super::WorkMut;
use super::findings::awaits_rating;
use crate::ids::{NodeId, PlanId, TaskId};
use crate::ledger::task::TaskCell;
use crate::node::demand::{Duty, State};
use crate::node::directory::{Inputs, Known};
use crate::node::signals::Signal;
use crate::plan::Block;

/// A token that has been handed on this often no longer goes to the site of its lead input, which
/// may have sent it away for lack of room. The input is fetched instead.
const HOPS_TO_SITE: u32 = 4;
/// So many like duties end together, since one order can end millions.
const LONG_RUN: usize = 64;

impl WorkMut<'_> {
    pub fn review_all_duties(&mut self) {
        for plan in self.plans.open_ids() {
            self.review_duties(plan, 0..self.plans[&plan].plan.task_count());
        }
        self.cx.pace.status_wanted = true;
    }

    /// Reviews some of the tasks that had to wait, and asks for another step if any are left.
    pub(super) fn work_off_arrears(&mut self) {
        self.end_rides();
        self.review_in_time();
        while let Some((plan, tasks)) = self.agenda.arrears.next(&self.cx.limits) {
            self.review_duties(plan, tasks);
        }
        if self.agenda.arrears.end_step() {
            self.cx.wake_at(self.cx.now + 1);
        }
    }

    pub fn review_duties(&mut self, plan: PlanId, mut tasks: Range<u32>) {
        let Some(known) = self.plans.get(&plan) else { return };
        let mut updates: SmallVec<[(TaskId, Option<Duty>); 4]> = SmallVec::new();
        let mut strays: Vec<(Range<u32>, NodeId)> = Vec::new();
        let (mut unrated, mut to_confirm, mut reviews) = (Vec::new(), Vec::new(), Vec::new());
        let mut arrears = std::mem::take(&mut self.agenda.arrears);
        let mut long_ends = Vec::new();
        let mut ended = |tasks| {
            let mut ends: SmallVec<[_; 4]> = SmallVec::new();
            for (run, duty) in self.agenda.runs(plan, tasks) {
                let tasks = run.start.index..run.end.index;
                let is_plain = || {
                    !self.slots.runs_any(&run)
                        && known.plan.by_block(tasks.clone()).all(|it| it.1.output().is_none())
                };
                match tasks.len() >= LONG_RUN && is_plain() {
                    true => long_ends.push((run, duty)),
                    false => ends.extend(tasks.map(|index| (TaskId { plan, index }, None))),
                }
            }
            ends
        };
        if self.plans.standing.is_pending(plan) {
            updates.extend(ended(std::mem::take(&mut tasks)));
            // Its shared inputs are fetched meanwhile.
            self.cx.signal(Signal::DatasetLacking);
        }
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
            let held = cell.holder() == Some(self.cx.me) && !self.plans.filed.is_stalled(plan);
            if !(held || self.cx.habits.flood && !cell.closed) {
                updates.extend(ended(tasks));
                continue;
            }
            let may_travel = cell.token.is_some_and(|token| token.hop < HOPS_TO_SITE);
            let site =
                cell.sites.named().filter(|_| !cell.sites.is_stranded()).map(|site| site.node);
            // A site that has gone would keep the token for good, so the input is fetched instead.
            let site = site.filter(|&site| !self.cx.suspects.is_suspect(site));
            let elsewhere = site.filter(|&site| site != self.cx.me && may_travel);
            for (tasks, block, urgency) in known.by_urgency(tasks, cell) {
                if !cell.needs_run(block.verify, self.cx.attempts()) {
                    updates.extend(ended(tasks));
                    continue;
                }
                let outputs = block.output().map_or(1, |it| it.names.len());
                if arrears.defer(plan, tasks.clone(), outputs, &self.cx.limits) {
                    continue;
                }
                let demand = block.demand(&self.cx.fleet);
                let width = demand.share_of(self.cx.me).width(self.cx.spec());
                let runtime = self.cx.ledger.expected(block).runtime.max(1);
                let work = runtime * u64::from(width) * self.runs_to_go(block, cell);
                // Whatever keeps the others from taking a task, it does not wait for them for ever.
                let is_left = urgency.due > self.cx.mission_time()
                    && (self.slots.stand_ins_for(self.cx, block))
                        .any(|it| !self.has_had_turn(it, block, cell));
                reviews.extend(is_left.then(|| (urgency.due, tasks.clone())));
                let fits = self.slots.is_able(self.cx, block)
                    && !is_left
                    && !self.has_had_turn(self.cx.me, block, cell);
                // The input of a task that cannot run where it lies is fetched. So is that of a claimed
                // one, since the site may be the very holder that it was claimed from.
                let is_choosy = demand.is_choosy();
                let is_tied = self.cx.is_tied(block);
                let runs_at = |site| demand.fits(site) && !cell.tried_on(site) && cell.epoch() == 0;
                let elsewhere = elsewhere.filter(|&site| !is_choosy || runs_at(site));
                let first = TaskId { plan, index: tasks.start };
                let is_relayed = self.relays(first, block, cell);
                let is_on_sale = is_relayed && known.can_move(first.index, block);
                if held && !fits && !is_on_sale && (is_choosy || cell.sites.is_stranded()) {
                    let span = urgency.due.saturating_sub(known.header.submitted);
                    strays.extend(
                        self.next_host(block, cell, span).map(|host| (tasks.clone(), host)),
                    );
                }
                let (urgency, until) =
                    self.plans.scheduled((known, block), urgency, self.cx.mission_time());
                reviews.extend(until.map(|at| (at, tasks.clone())));
                for index in tasks {
                    let task = TaskId { plan, index };
                    let state = match known.inputs(index, block) {
                        _ if self.slots.runs(task) => Some(State::Running),
                        Inputs::All if held && awaits_rating(block, cell) => {
                            unrated.push(task);
                            Some(State::Waiting)
                        }
                        Inputs::All
                            if held
                                && self.work.offers.has(task)
                                && cell.may_repeat_on(self.cx.me, block.verify) =>
                        {
                            Some(State::Misfit)
                        }
                        Inputs::All if fits && self.must_put_off(cell) => Some(State::PutOff),
                        Inputs::All if fits => Some(State::Ready),
                        _ if !held => None,
                        Inputs::All => Some(State::Misfit),
                        Inputs::Lead => Some(State::Short),
                        Inputs::NoLead if let Some(site) = elsewhere => {
                            add_stray(&mut strays, index, site);
                            Some(State::Waiting)
                        }
                        Inputs::NoLead if lead_was_here(cell) => Some(State::Short),
                        // A lead input that was here and has been evicted will not come unasked.
                        Inputs::NoLead => Some(match self.agenda.get(task) {
                            Some(duty) if duty.state != State::Waiting => State::Short,
                            _ if self.was_lead_put_here(known, index, block) => State::Short,
                            _ => State::Waiting,
                        }),
                    };
                    if state == Some(State::Misfit)
                        && cell.lacks_confirmation(block.verify)
                        && self.agenda.get(task).is_none_or(|it| it.state != State::Misfit)
                    {
                        to_confirm.push(task);
                    }
                    updates.push((
                        task,
                        state.map(|state| Duty {
                            urgency,
                            work,
                            width,
                            is_tied,
                            is_relayed,
                            rides: false,
                            state,
                        }),
                    ));
                }
            }
        }
        self.agenda.arrears = arrears;
        for (at, tasks) in reviews {
            self.agenda.reviews.add(at, TaskId::range(plan, tasks));
        }
        self.work.ratings.wanted.extend(unrated);
        self.work.offers.fresh.extend(to_confirm);
        let has_chains = known.has_chains;
        // A task that has come to wait for its lead input has its shared inputs fetched meanwhile.
        let lacks_input = |&(task, duty): &(TaskId, Option<Duty>)| match duty.map(|it| it.state) {
            Some(State::Waiting) => {
                self.agenda.get(task).is_none() && known.plan.block(task.index).input_count > 1
            }
            state => state == Some(State::Short),
        };
        if updates.iter().any(lacks_input) {
            self.cx.signal(Signal::DatasetLacking);
        }
        for (run, duty) in long_ends {
            if has_chains {
                self.agenda.chains.mark_all_stale(run.clone());
            }
            self.agenda.end(run, duty);
        }
        for (task, duty) in updates {
            if has_chains {
                self.agenda.chains.mark_stale(task);
            }
            if let Some(duty) = duty {
                self.note_pressure(task, duty);
            }
            if let outputs @ [_, ..] = &self.outputs_with(task)[..] {
                self.set_duty_among(outputs, task, duty);
                self.stop_unless_wanted(outputs);
                continue;
            }
            if duty.is_none() {
                self.slots.stop(task, &mut self.cx.step.effects);
            }
            self.agenda.set(task, duty, self.cx.mission_time());
        }
        for (tasks, site) in strays {
            self.cx.hand_off(plan, tasks, site);
        }
    }

    /// No site is named while a token is with its lead input's maker, and a start has no agenda to
    /// tell it what has come and gone.
    fn was_lead_put_here(&self, known: &Known, index: u32, block: &Block) -> bool {
        self.lookup().was_put_here(|| known.plan.input(index, block.lead))
    }
}

/// Notes a task whose token should go to the site of its lead input.
fn add_stray(strays: &mut Vec<(Range<u32>, NodeId)>, index: u32, site: NodeId) {
    match strays.last_mut() {
        Some((last, to)) if (last.end, *to) == (index, site) => last.end += 1,
        _ => strays.push((index..index + 1, site)),
    }
}

/// Whether the token came here for its inputs, with them or by a claim, rather than to wait.
fn lead_was_here(cell: &TaskCell) -> bool {
    match cell.sites.named() {
        _ if cell.sites.is_stranded() => true,
        // A run shows that the input exists, even if its site was only ever guessed.
        Some(site) => site.is_sure() || cell.epoch() > 0 || !cell.runs.is_empty(),
        None => cell.token.is_some_and(|token| token.hop > 0 || token.epoch > 0),
    }
}
