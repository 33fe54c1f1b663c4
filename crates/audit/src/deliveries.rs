//! How many outputs were at their `deliver` nodes in time, and how many could have been.

use std::collections::BTreeMap;

use corvid_core::ids::NodeId;
use corvid_core::time::Millis;
use rustc_hash::FxHashMap;

use crate::auditor::Auditor;
use crate::report::Deliveries;
use crate::tasks::{Source, Task};

impl Auditor {
    pub(crate) fn deliveries(&self) -> Deliveries {
        let (mut wanted, mut on_time) = (0, 0);
        let mut late = BTreeMap::<NodeId, Vec<Task>>::new();
        for task in self.tasks.all() {
            for node in self.tasks.plans[task.plan].plan.deliver(task.index) {
                wanted += 1;
                match self.progress.delivered.get(&(task, node)) {
                    Some(&at) if at <= self.tasks.due(task) => on_time += 1,
                    _ => late.entry(node).or_default().push(task),
                }
            }
        }
        let missed: u64 = late.iter().map(|(&node, tasks)| self.count_paths(node, tasks)).sum();
        Deliveries { wanted, with_path: on_time + missed, on_time }
    }

    /// Counts the tasks whose plans and raw data could all have reached `node` by their deadlines.
    /// As for the ceiling, slots and link rates are taken as free.
    fn count_paths(&self, node: NodeId, tasks: &[Task]) -> u64 {
        let ways = self.ceiling.ways_to(node);
        let arrival = |from, at| ways(from, at).unwrap_or(Millis::MAX);
        let mut earliest = FxHashMap::<Task, Millis>::default();
        self.tasks.with_all_behind(tasks.iter().copied(), |task, inputs| {
            let of_input = |input: &Source| match *input {
                Source::Raw(raw) => arrival(raw.node, raw.at),
                Source::Task(maker) => earliest[&maker],
                Source::Missing => Millis::MAX,
            };
            let plan = &self.tasks.plans[task.plan];
            let at =
                inputs.iter().map(of_input).fold(arrival(plan.submitter, plan.at), Millis::max);
            earliest.insert(task, at);
        });
        let has_path = |&&task: &&Task| {
            earliest[&task] <= self.tasks.due(task).min(self.end)
                && !self.tasks.cancelled.contains(&task)
        };
        tasks.iter().filter(has_path).count() as u64
    }
}
