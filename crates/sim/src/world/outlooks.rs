//! Asking each plan's home what it expects, so that the report can set that beside the truth.

use corvid_audit::evidence::Evidence;
use corvid_audit::report::Foreseen;
use corvid_core::fleet::Role;
use corvid_core::ids::NodeId;
use corvid_formats::scenario::Scenario;

use super::{Happening, World};
use crate::agenda::micros;

/// Each outlook goes through all open plans, so only a scenario's first few are asked about.
const MOST_PLANS: usize = 16;

impl World {
    /// The question comes halfway to a plan's last deadline, to the nodes that may be home by then.
    pub(super) fn plan_outlooks(&mut self, scenario: &Scenario) {
        let submissions = scenario.submissions.iter().enumerate().take(MOST_PLANS);
        for (place, submission) in submissions.filter(|(_, it)| it.plan.def().repeat().is_none()) {
            let last = submission.plan.blocks().iter().map(|block| block.deadline).max();
            let at = submission.at + last.unwrap_or(0) / 2;
            let may_lead =
                |&id: &_| id == submission.home() || scenario.fleet.role(id) > Role::Rover;
            for id in scenario.fleet.ids().filter(may_lead) {
                self.schedule(micros(at), Happening::AskOutlook(id, place));
            }
        }
    }

    pub(super) fn ask_outlook(&mut self, id: NodeId, submission: usize) {
        if let Some(foreseen) = self.foreseen(id, submission) {
            self.observe(id, Evidence::Foresaw { submission, foreseen });
        }
    }

    fn foreseen(&self, id: NodeId, submission: usize) -> Option<Foreseen> {
        let process = self.hosts[id].process.as_ref().filter(|_| self.is_awake(id))?;
        let plan = process.node.find_plan(&self.setting.scenario.submissions[submission].plan)?;
        let node = process.node.inspect(process.clock.read(self.now()));
        node.plan_state(plan).filter(|state| state.homes.first() == Some(&id))?;
        let all = node.outlook(plan)?.all;
        let [low, on_time, high] = [all.low, all.on_time, all.high].map(|it| it.round() as u64);
        let losses = all.losses.iter().map(|(limit, it)| (format!("{limit:?}"), it.round() as u64));
        Some(Foreseen { low, on_time, high, losses: losses.collect() })
    }
}
