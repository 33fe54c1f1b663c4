//! Standing in for the tokens of a plan that came without them.
//!
//! A contact or a letter can end between a plan's definition and its tokens.
//! Their minter may never be heard of again. But the header says when its last
//! lease ends, so from then on any node may *presume* that the minter has let every
//! token lapse. Claims then go as they do for any other.

use std::ops::Range;

use super::PlansMut;
use crate::ids::{NodeId, PlanId, StartId};
use crate::ledger::BatchId;
use crate::ledger::task::{TaskCell, Token};
use crate::node::directory::{Known, Tokens};
use crate::time::{MINUTE, Millis};

/// Tokens that a neighbour has come well within this.
const GRACE: Millis = 5 * MINUTE;

fn minters(known: &Known) -> impl Iterator<Item = NodeId> {
    known.header.leases.iter().map(|lease| lease.clock.node)
}

/// Its issuer is the least there is, so that any real token wins over it.
fn presumed_token(known: &Known) -> Option<TaskCell> {
    let (issuer, holder) = (StartId { node: NodeId(0), nonce: [0; 6] }, minters(known).next()?);
    let token = Token { epoch: 0, issuer, hop: 0, holder, holder_end: None };
    Some(TaskCell {
        token: Some(token),
        leases: known.header.leases.clone(),
        ..TaskCell::default()
    })
}

impl PlansMut<'_> {
    pub fn presume_lacked_tokens(&mut self) {
        let doubtful = self.plans.open().filter(|&(_, known)| known.tokens != Tokens::All);
        for plan in Vec::from_iter(doubtful.map(|(plan, _)| plan)) {
            let tokens = self.review_tokens(plan);
            if let Some(known) = self.plans.get_mut(&plan) {
                known.tokens = tokens;
            }
        }
    }

    fn review_tokens(&mut self, plan: PlanId) -> Tokens {
        let (known, lacked, now) = (&self.plans[&plan], self.tokenless(plan), self.cx.now);
        if lacked.is_empty() {
            return Tokens::All;
        }
        let Some(presumed) = presumed_token(known) else { return Tokens::Uncounted };
        let since = if let Tokens::LackedSince(since) = known.tokens { since } else { now };
        // Keepers have the inputs of many plans that other basins see to, and must not claim them all.
        let sees_to_it = |minter| {
            minter != self.cx.me
                && !self.cx.is_retired(minter)
                && self.cx.clocks.silence_over_restarts(minter, now) < self.cx.fleet.silence
        };
        let parties = known.header.homes.iter().chain(&known.header.witnesses).copied();
        if self.cx.is_far_from(self.cx.me, parties) && minters(known).any(sees_to_it) {
            return Tokens::LackedSince(now);
        }
        if now - since < GRACE || self.cx.sync.is_hearing_out() {
            return Tokens::LackedSince(since);
        }
        for lease in presumed.leases.iter() {
            self.cx.clocks.notice(lease.clock, now);
        }
        if self.cx.clocks.until_claimable(&presumed, now) > 0 {
            return Tokens::LackedSince(since);
        }
        for tasks in lacked {
            self.cx.ledger.add_to_tasks(plan, tasks, presumed.clone());
        }
        Tokens::All
    }

    /// The tasks of the plan's open batches that have no token and are not accepted.
    fn tokenless(&self, plan: PlanId) -> Vec<Range<u32>> {
        let (known, mut lacked) = (&self.plans[&plan], Vec::new());
        for &number in &known.open_batches {
            let all = BatchId { plan, number }.tasks();
            let (mut next, end) = (all.start, all.end.min(known.plan.task_count()));
            for (tasks, cell) in self.cx.ledger.tasks(plan, next..end) {
                if cell.token.is_some() || cell.closed {
                    if next < tasks.start {
                        lacked.push(next..tasks.start);
                    }
                    next = tasks.end;
                }
            }
            if next < end {
                lacked.push(next..end);
            }
        }
        lacked
    }
}
