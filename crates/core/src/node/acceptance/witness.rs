//! Voting on results, and counting the votes.

use std::cell::LazyCell;
use std::ops::Range;

use super::AcceptanceMut;
use super::backing::Backing;
use crate::ids::{PlanId, TaskId};
use crate::io::{Effect, Notice};
use crate::ledger::findings::Findings;
use crate::ledger::task::{Motion, TaskCell, is_result};
use crate::ledger::timing::Timing;
use crate::ledger::voting::Voter;
use crate::ledger::{BatchId, guards};
use crate::node::context::{Case, Chances, DeadEnd, lost_runs};
use crate::node::directory::{Known, due};

impl AcceptanceMut<'_> {
    /// Casts this node's votes on these tasks, and decides what the votes carry. Every home counts
    /// for itself, so none waits for another.
    pub fn count_votes(&mut self, plan: PlanId, tasks: Range<u32>) {
        self.accept_decisions(plan, tasks.clone());
        self.note_abandoned(plan, tasks.clone());
        self.vote_and_count(plan, tasks, false);
        // Its votes may have freed this node to back another.
        if !self.plans.is_carried(plan) && !self.plans.is_outvoted(plan) {
            for id in Vec::from_iter(self.plans.rivals(plan).flat_map(|rival| [rival, plan])) {
                self.vote_and_count(id, 0..self.plans[&id].header.tasks, false);
            }
        }
    }

    /// Accepts what another node has decided. That takes no seat.
    fn accept_decisions(&mut self, plan: PlanId, tasks: Range<u32>) {
        let (now, mut facts) = (self.cx.mission_time(), Vec::new());
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
            let Some(decision) = cell.decisions().find(|it| it.voter != self.cx.me) else {
                continue;
            };
            let Some(known) = self.plans.get(&plan) else { return };
            for (tasks, block) in known.plan.by_block(tasks) {
                let is_late = due(&known.header, block, Some(cell)) < now;
                let timing = if is_late { Timing::Late } else { Timing::OnTime };
                facts.push((tasks, TaskCell::acceptance(decision.run).timed(timing)));
            }
        }
        for (tasks, fact) in facts {
            self.cx.ledger.add_to_tasks(plan, tasks, fact);
        }
    }

    /// Votes on the dead ends that no change of a task brings about: those of a new fleet file, a
    /// retirement or a node that is given up for gone. Nor does any such change end a wait for sweeps.
    pub fn review_dead_ends(&mut self) {
        self.review_sole_hosts();
        self.review_abandoned();
        let takes_part = |&(plan, known): &(PlanId, &Known)| {
            let terms = self.cx.ledger.terms_of(plan);
            known.header.homes.contains(&self.cx.me)
                || known.minters().any(|it| it == self.cx.me)
                || terms.is_some_and(|terms| terms.seat_of(self.cx.start).is_some())
        };
        let (chances, mut doubtful) = (LazyCell::new(|| self.chances()), Vec::new());
        let mut rivals = Vec::new();
        for (plan, known) in self.plans.open_in_turn(self.cx.mission_time()).filter(takes_part) {
            rivals.extend(self.plans.rivals(plan).next().map(|_| plan));
            for &number in &known.open_batches {
                let tasks = BatchId { plan, number }.tasks();
                let tasks = tasks.start..tasks.end.min(known.header.tasks);
                let mut cells = self.cx.ledger.tasks(plan, tasks.clone());
                if cells.any(|(_, cell)| has_gone_ill(cell))
                    || known.plan.by_block(tasks.clone()).any(|(_, it)| chances.may_strand(it))
                {
                    doubtful.push((plan, tasks));
                }
            }
        }
        for (plan, tasks) in doubtful {
            self.vote_and_count(plan, tasks, true);
        }
        self.review_contests(rivals);
    }

    fn chances(&self) -> Chances {
        let offered = self.neighbours.peers.values().flat_map(|peer| &peer.kinds);
        Chances::of(self.cx, offered.copied().collect())
    }

    /// Whether any of these tasks has lost runs, and may yet be made by a run for another output of its process.
    fn awaits_sibling(
        &self,
        chances: &Chances,
        (plan, known): (PlanId, &Known),
        tasks: Range<u32>,
        cell: &TaskCell,
    ) -> bool {
        let will_run = |index| {
            let verify = known.plan.block(index).verify;
            self.cx.ledger.task(TaskId { plan, index }).is_some_and(|it| {
                it.needs_run(verify, usize::MAX)
                    && (!it.is_spent(self.cx.attempts()) || chances.awaits_retrial(it))
            })
        };
        known.plan.block(tasks.start).output().is_some()
            && lost_runs(cell).any(|(_, loss)| loss.counts())
            && tasks.flat_map(|task| known.plan.outputs_with(task)).any(will_run)
    }

    /// The only witness of a plan can open no term, so no result can be accepted, and a failure has
    /// no rival to outvote.
    fn give_up_alone(&mut self, plan: PlanId, tasks: Range<u32>) {
        let known = self.plans.get(&plan).filter(|it| it.header.witnesses == [self.cx.me]);
        let Some(known) = known.filter(|_| !self.plans.standing.is_pending(plan)) else { return };
        let (chances, mut facts) = (self.chances(), Vec::new());
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks).filter(|it| !it.1.is_given_up()) {
            for (tasks, block) in known.plan.by_block(tasks) {
                let cause = chances.dead_end(Case { block: Some(block), base: None }, cell);
                if cause.is_some_and(|cause| cause != DeadEnd::Cancelled) {
                    facts.push((tasks, TaskCell::of_round(cell.round().given_up())));
                }
            }
        }
        for (tasks, fact) in facts {
            self.cx.ledger.add_to_tasks(plan, tasks, fact);
        }
    }

    /// Unless it is `thorough`, only a task that has gone ill is taken to have a dead end.
    fn vote_and_count(&mut self, plan: PlanId, tasks: Range<u32>, thorough: bool) {
        self.mark_sole_hosts(plan, tasks.clone());
        let (Some(known), Some(terms)) = (self.plans.get(&plan), self.cx.ledger.terms_of(plan))
        else {
            return self.give_up_alone(plan, tasks);
        };
        // A repeat that has not begun can have been run only by a wrong clock.
        let seat = terms.seat_of(self.cx.start).filter(|_| !self.plans.standing.is_pending(plan));
        let voter = seat.map(|term| Voter { node: self.cx.me, term });
        let has_a_say = voter.is_some()
            || known.header.homes.contains(&self.cx.me)
            || thorough && known.minters().any(|it| it == self.cx.me);
        if !has_a_say || self.plans.is_misseated(self.cx, plan, known) {
            return;
        }
        let nothing = Findings::default();
        let findings = terms.base.as_ref().map_or(&nothing, |base| &base.findings);
        let backing = self.backing(plan, terms.highest());
        let (mut facts, rounds) = (Vec::new(), self.other_rounds(plan, tasks.clone()));
        let (chances, mut notices) = (LazyCell::new(|| self.chances()), Vec::new());
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
            let is_untouched = cell.runs.is_empty() && cell.votes.is_empty();
            let has_winner = !cell.accepted.is_empty() || cell.decisions().next().is_some();
            if has_winner || cell.is_given_up() || is_untouched && !thorough {
                continue;
            }
            for (tasks, finding) in findings.pieces(plan, tasks) {
                if backing != Backing::Nothing
                    && let Some(run) = terms.opened().and_then(|term| cell.verdict(term, finding))
                {
                    guards::assert_is_carried(cell, terms, Motion::Accept(run));
                    notices.push(Notice::Accepted { plan, tasks: tasks.clone(), run });
                    facts.push((tasks, TaskCell::decision(self.cx.me, run)));
                    continue;
                }
                if let Some(fact) =
                    terms.opened().and_then(|it| cell.verdict_of_failure(it, finding))
                {
                    guards::assert_is_carried(cell, terms, Motion::GiveUp(cell.round().number()));
                    facts.push((tasks, fact));
                    continue;
                }
                let Some(term) = terms.highest() else { continue };
                let pieces = rounds.pieces(tasks).into_iter();
                for (tasks, block) in pieces.flat_map(|it| known.plan.by_block(it)) {
                    let is_doomed = rounds.given_up.contains(&tasks.start)
                        || rounds.doomed.contains(&tasks.start)
                            && !cell.is_held_by_results(term, None);
                    let sees_dead_end = || {
                        let case = Case { block: Some(block), base: None };
                        let cause =
                            (thorough || has_gone_ill(cell)).then(|| chances.dead_end(case, cell));
                        match cause.flatten() {
                            None => self.has_missed_arbiter(known, plan, tasks.clone(), cell),
                            Some(DeadEnd::Cancelled) => false,
                            Some(DeadEnd::Version | DeadEnd::Hosts) => {
                                known.may_judge_by_fleet_file(self.cx, cell)
                            }
                            Some(DeadEnd::Attempts) => {
                                !self.awaits_sibling(&chances, (plan, known), tasks.clone(), cell)
                            }
                            Some(_) => true,
                        }
                    };
                    let vote = match voter {
                        Some(voter) => (cell.vote(voter, finding, block.verify))
                            .filter(|_| backing == Backing::Vote && !is_doomed)
                            .filter(|_| !cell.is_held_by_giving_up(term, finding))
                            .or_else(|| {
                                cell.vote_to_give_up(
                                    voter,
                                    term,
                                    finding,
                                    is_doomed || sees_dead_end(),
                                )
                                .filter(|_| !rounds.may_succeed.contains(&tasks.start))
                            }),
                        None => {
                            cell.word_without_seat(self.cx.me, term).filter(|_| sees_dead_end())
                        }
                    };
                    let Some(vote) = vote else { continue };
                    guards::assert_may_vote(cell, terms, self.cx.start, vote);
                    let fact = TaskCell { votes: [vote].into(), ..TaskCell::default() };
                    match facts.last_mut() {
                        Some((last, same)) if last.end == tasks.start && *same == fact => {
                            last.end = tasks.end
                        }
                        _ => facts.push((tasks, fact)),
                    }
                }
            }
        }
        self.date_first_votes(plan, &facts);
        for notice in notices {
            self.cx.step.effects.push(Effect::Notice(notice));
        }
        for (tasks, fact) in facts {
            self.cx.ledger.add_to_tasks(plan, tasks, fact);
        }
    }
}

/// Whether it is open, and has failed, is disputed, or has a member's word that it cannot finish.
fn has_gone_ill(cell: &TaskCell) -> bool {
    !cell.closed
        && !cell.is_given_up()
        && (cell.flagged()
            || cell.failures().next().is_some()
            || cell.votes.iter().any(|vote| !is_result(&vote.run)))
}
