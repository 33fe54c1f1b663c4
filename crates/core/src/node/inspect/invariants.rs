//! Recounting what a node keeps counted and indexed, so that a slip shows where it is made.

use crate::node::Node;
use crate::recount::Outcome;

impl Node {
    /// Describes a counter or an index that is out of line with what it stands for. Call it after
    /// [`Self::poll`]. It goes through all that is in memory, so it is for tests.
    pub fn check_invariants(&self) -> Outcome {
        let Self { cx, storage, plans, requests, acceptance, work, neighbours, .. } = self;
        if let Some(signal) = cx.signals.front() {
            return Err(format!("ended a step before it had delivered {signal:?}"));
        }
        cx.ledger.check_invariants()?;
        storage.check_invariants(cx, neighbours)?;
        plans.check_invariants(cx)?;
        requests.check_invariants(cx)?;
        acceptance.check_invariants(plans)?;
        work.check_invariants(self.summary())?;
        neighbours.check_invariants(cx)
    }
}
