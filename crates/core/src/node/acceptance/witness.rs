//! Voting on results, and counting the votes.

use std::ops::Range;

use crate::ids::PlanId;
use crate::io::{Effect, Notice};
use crate::ledger::findings::Findings;
use crate::ledger::late::Timing;
use crate::ledger::task::TaskCell;
use crate::ledger::voting::Voter;
use crate::node::access::AcceptanceMut;
use crate::node::plans::due;

impl AcceptanceMut<'_> {
    /// Casts this node's votes on these tasks, and accepts what the votes carry. Every home counts
    /// for itself, so none waits for another.
    pub fn count_votes(&mut self, plan: PlanId, tasks: Range<u32>) {
        let (Some(known), Some(terms)) = (self.plans.get(&plan), self.cx.ledger.terms_of(plan))
        else {
            return;
        };
        // A repeat that has not begun can have been run only by a wrong clock.
        let seat = terms.seat_of(self.cx.start).filter(|_| !self.plans.standing().is_pending(plan));
        let voter = seat.map(|term| Voter { node: self.cx.me, term });
        if voter.is_none() && !known.header.homes.contains(&self.cx.me) {
            return;
        }
        let nothing = Findings::default();
        let findings = terms.base.as_ref().map_or(&nothing, |base| &base.findings);
        let (now, mut facts) = (self.cx.mission_time(), Vec::new());
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
            if !cell.accepted.is_empty() || cell.runs.is_empty() && cell.votes.is_empty() {
                continue;
            }
            for (tasks, finding) in findings.pieces(plan, tasks) {
                if let Some(run) = terms.opened().and_then(|term| cell.verdict(term, finding)) {
                    let notice = Notice::Accepted { plan, tasks: tasks.clone(), run };
                    self.cx.step.effects.push(Effect::Notice(notice));
                    for (tasks, block) in known.plan.by_block(tasks) {
                        let is_late = due(&known.header, block, Some(cell)) < now;
                        let timing = if is_late { Timing::Late } else { Timing::OnTime };
                        facts.push((tasks, TaskCell::acceptance(run).timed(timing)));
                    }
                    continue;
                }
                let Some(voter) = voter else { continue };
                for (tasks, block) in known.plan.by_block(tasks) {
                    let Some(vote) = cell.vote(voter, finding, block.verify) else { continue };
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
        facts.into_iter().for_each(|(tasks, fact)| self.cx.ledger.add_to_tasks(plan, tasks, fact));
    }
}
