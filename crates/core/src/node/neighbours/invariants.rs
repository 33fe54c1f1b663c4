//! Checking that all which is kept for a session begins and ends with it.

use super::Neighbours;
use crate::node::context::Context;
use crate::recount::{Outcome, agrees};

impl Neighbours {
    pub fn check_invariants(&self, cx: &Context) -> Outcome {
        let met = self.contacts.meetings.iter().filter(|(_, meetings)| meetings.parted.is_none());
        let mut in_touch = Vec::from_iter(self.receivers().map(|(id, _)| id));
        in_touch.sort_unstable();
        agrees("its peers and passes", in_touch, met.map(|it| it.0).collect())?;
        for node in cx.fleet.ids() {
            match self.peers.contains_key(&node) {
                true if cx.is_retired(node) => {
                    return Err(format!("talks to {node:?}, which is retired"));
                }
                false if cx.sync.start_of(node).is_some() => {
                    return Err(format!("syncs with {node:?}, to which it has no link"));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
