//! The editions, revisions and renewed repeats that nodes make of plans.

use corvid_audit::evidence::Evidence;
use corvid_core::Node;
use corvid_core::ids::{NodeId, PlanId};
use corvid_core::plan::PlanDef;
use corvid_core::time::Millis;

use super::World;

impl World {
    /// A planner's call that is no command. It gets the node's local time.
    pub fn call<T>(&mut self, id: NodeId, call: impl FnOnce(&mut Node, Millis) -> T) -> T {
        assert!(self.is_awake(id), "only a node that is awake takes commands");
        let now = self.now();
        let process = self.process(id);
        let reply = call(&mut process.node, process.clock.read(now));
        self.poll_soon(id);
        reply
    }

    /// Shows the audit a plan whose first tokens the node has minted, if it is not the scenario's.
    pub(super) fn reveal_derived(&mut self, id: NodeId, plan: PlanId) {
        // A look at any other plan could wake it.
        let may_be = |name: &str| {
            let mut plans = self.setting.scenario.submissions.iter().map(|it| it.plan.def());
            name.contains('@') || plans.any(|it| it.repeat().is_some() && it.name == name)
        };
        let is_named_so =
            |node: &&Node| node.ledger().header(plan).is_some_and(|it| may_be(&it.name));
        let made = self.node(id).filter(is_named_so).and_then(|node| node.inspect(0).plan(plan));
        let is_derived = |it: &PlanDef| {
            it.edition().is_some() || it.revision().is_some() || it.renewal().is_some()
        };
        if let Some(made) = made.filter(|it| is_derived(it.def())) {
            let (bytes, heard) = (made.to_bytes(), self.releases_known_to(id));
            self.observe(id, Evidence::Derived { plan, bytes, heard });
        }
    }
}
