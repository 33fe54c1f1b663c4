//! Comparing the index of who asks for which names with the ledger.

use super::Names;
use crate::node::context::Context;
use crate::recount::Outcome;

impl Names {
    pub fn check_invariants(&self, cx: &Context) -> Outcome {
        for node in cx.fleet.ids() {
            let mut wants = cx.ledger.wants(node).into_iter().flat_map(|wants| &wants.value);
            if let Some(name) = wants.find(|&&name| !self.requests.is_wanted(name, node)) {
                return Err(format!("has missed that {node:?} asks for {name:?}"));
            }
        }
        let missed = cx.ledger.pins(cx.me).find(|&name| !self.requests.is_pinned(name));
        missed.map_or(Ok(()), |name| Err(format!("has missed that {name:?} is pinned on it")))
    }
}
