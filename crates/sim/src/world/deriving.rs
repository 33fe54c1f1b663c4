//! The editions, revisions and renewed repeats that nodes make of plans.

use corvid_audit::evidence::Evidence;
use corvid_core::Node;
use corvid_core::ids::{NodeId, PlanId};
use corvid_core::io::{Effect, Notice, Step};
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

    /// Shows the audit the repeats that a step has made, before their node can hear of further revisions.
    pub(super) fn watch_repeats(&mut self, id: NodeId, step: &Step) {
        for effect in &step.effects {
            if let Effect::Notice(Notice::Leased { plan, tasks, epoch: 0, .. }) = effect
                && tasks.start == 0
                && let Some(node) = self.node(id).filter(|it| self.is_repeat(it, *plan))
            {
                let definition = |id| node.ledger().definitions(id).next();
                let Some(bytes) = definition(*plan) else { continue };
                let mut headers = node.inspect(0).headers();
                headers
                    .retain(|&(id, header)| header.name.contains('@') && definition(id).is_some());
                let known = headers.into_iter().map(|(id, _)| id).collect();
                self.observe(id, Evidence::MadeRepeat { plan: *plan, bytes, known });
            }
        }
    }

    /// It goes by the name, since a look at the plan could wake it.
    fn is_repeat(&self, node: &Node, plan: PlanId) -> bool {
        let mut plans = self.setting.scenario.submissions.iter().map(|it| it.plan.def());
        let name = node.ledger().header(plan).map(|it| &it.name);
        plans.any(|it| it.repeat().is_some() && Some(&it.name) == name)
    }

    /// Shows the audit a plan whose first tokens the node has minted, if it is not the scenario's.
    pub(super) fn reveal_derived(&mut self, id: NodeId, plan: PlanId) {
        let is_named_so = |node: &&Node| {
            node.ledger().header(plan).is_some_and(|it| it.name.contains('@'))
                || self.is_repeat(node, plan)
        };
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
