//! What a planner's command means for the data that a release would delete.

use corvid_audit::evidence::{Evidence, Hold};
use corvid_core::ids::{NodeId, PlanId, StartId};
use corvid_core::io::{Command, Order};
use corvid_core::ledger::undoing::OrderId;
use corvid_core::record::Record;

use super::World;
use super::clients::Request;

impl World {
    /// What the audit is to be told, should the node grant the request.
    pub(super) fn holds_of(&self, id: NodeId, request: &Request) -> Vec<Evidence> {
        let (asked, mut evidence) = (self.now(), Vec::new());
        let holds = match (&request.command, request.submission) {
            (Command::Pin { node, names, keep: true }, _) => {
                vec![Hold::Pins { on: *node, names: names.clone() }]
            }
            (Command::Submit(_), Some(first)) => {
                self.setting.scenario.repeats(first, 0..=u32::MAX).map(Hold::Plan).collect()
            }
            (Command::Order { plan, tasks, order: Order::Retry }, Some(submission)) => {
                let ledger = self.node(id).expect("it takes a command").ledger();
                let cells = tasks.iter().flat_map(|it| ledger.tasks(*plan, it.clone()));
                let open = cells.filter(|(_, cell)| cell.takes_orders()).map(|(tasks, _)| tasks);
                evidence.push(Evidence::Retried { asked, submission, tasks: open.collect() });
                vec![Hold::Tasks { submission, tasks: tasks.clone() }]
            }
            _ => return Vec::new(),
        };
        let heard = self.releases_known_to(id);
        evidence.extend(holds.into_iter().map(|hold| Evidence::Held {
            hold,
            asked,
            heard: heard.clone(),
        }));
        evidence
    }

    /// A start gives the order that its disk has as begun, as the first of its own.
    pub(super) fn note_begun_cancel(&mut self, start: StartId) {
        let begun =
            self.hosts[start.node].disk.records().find(|it| matches!(it, Record::Order(..)));
        let Some(Record::Order(plan, tasks, Order::Cancel, _)) = begun.cloned() else { return };
        for submission in self.submissions_of(start.node, plan) {
            let (id, tasks) = (OrderId { start, number: 1 }, tasks.clone());
            self.observe(start.node, Evidence::Cancelling { id, submission, tasks });
        }
    }

    pub(super) fn releases_known_to(&self, id: NodeId) -> Option<Vec<String>> {
        let (inspector, all) = (self.node(id)?.inspect(0), self.setting.releases.as_ref()?);
        Some(all.iter().filter(|it| inspector.release_matches(it)).cloned().collect())
    }

    /// The holds that the command may end.
    pub(super) fn lifted_by(&self, id: NodeId, command: &Command) -> Vec<Hold> {
        let (submissions, tasks) = match command {
            Command::Pin { node, names, keep: false } => {
                // An unpin ends no pin that its node has not heard of.
                let inspector = self.node(id).expect("it takes a command").inspect(0);
                let names = names.iter().filter(|name| inspector.pinned_on(name).contains(node));
                return vec![Hold::Pins { on: *node, names: names.cloned().collect() }];
            }
            Command::Order { plan, tasks, order: Order::Cancel }
            | Command::BeginOrder { plan, tasks, order: Order::Cancel } => {
                (self.submissions_of(id, *plan), tasks)
            }
            Command::OrderRepeats { plan, numbers, tasks, orders }
                if orders.contains(&Order::Cancel) =>
            {
                let repeats = |place| self.setting.scenario.repeats(place, numbers.clone());
                (self.submissions_of(id, *plan).into_iter().flat_map(repeats).collect(), tasks)
            }
            _ => return Vec::new(),
        };
        let hold = |submission| Hold::Tasks { submission, tasks: tasks.clone() };
        submissions.into_iter().map(hold).collect()
    }

    /// The scenario's plans with the name that the node has for this id.
    fn submissions_of(&self, id: NodeId, plan: PlanId) -> Vec<usize> {
        let name = self.node(id).and_then(|node| node.ledger().header(plan)).map(|it| &it.name);
        let submissions = &self.setting.scenario.submissions;
        (0..submissions.len())
            .filter(|&it| name == Some(&submissions[it].plan.def().name))
            .collect()
    }
}
