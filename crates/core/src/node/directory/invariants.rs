//! Comparing what is kept of each plan with the ledger.

use super::Directory;
use crate::node::context::Context;
use crate::recount::{Outcome, agrees};

impl Directory {
    pub fn check_invariants(&self, cx: &Context) -> Outcome {
        let open = self.in_memory().filter(|(_, known)| !known.open_batches.is_empty());
        agrees("its open plans", self.open_ids(), open.map(|(&id, _)| id).collect())?;
        for (id, known) in self.open() {
            agrees("a plan's header", Some(&known.header), cx.ledger.header(id))?;
            agrees("a plan's leading home", Some(&known.home), self.homes_of(cx, id).first())?;
            if let Some(batch) = known.presence.keys().find(|it| !known.open_batches.contains(it)) {
                return Err(format!("counts the inputs of batch {batch} of {id}, which is over"));
            }
        }
        Ok(())
    }
}
