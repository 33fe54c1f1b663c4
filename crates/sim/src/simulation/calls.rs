//! What the API's handlers ask of a node, answered as the daemon's engine does.

use corvid_core::Node;
use corvid_core::ids::{NodeId, StartId};
use corvid_core::time::Millis;

use super::Simulation;
use crate::world::Answer;

impl Simulation {
    /// The node's present start, unless it is down.
    pub fn start_of(&self, id: NodeId) -> Option<StartId> {
        self.world.hosts[id].process.as_ref().map(|process| process.start)
    }

    /// Changes a node that is awake. The answer is let out once that is durable, or dropped in a crash.
    pub fn change(&mut self, id: NodeId, change: impl FnOnce(&mut Node, Millis) -> Answer) {
        self.act(|world| {
            let answer = world.call(id, change);
            world.hold_answer(id, answer);
        });
    }

    /// The same for a query. It comes after a step, so that its answer follows all that it can see.
    pub fn query(&mut self, id: NodeId, query: impl FnOnce(&Node, Millis) -> Answer) {
        self.act(|world| world.poll(id));
        self.change(id, |node, now| query(node, now));
    }
}
