//! How many outputs were at their `deliver` nodes in time, and how many could have been.

use std::collections::BTreeMap;

use corvid_core::ids::NodeId;
use corvid_core::time::Millis;
use rustc_hash::FxHashMap;

use crate::auditor::Auditor;
use crate::report::Deliveries;
use crate::tasks::{Source, Task};

impl Auditor {
    /// In all, and for each node.
    pub(crate) fn deliveries(&self) -> (Deliveries, BTreeMap<String, Deliveries>) {
        let mut counts = BTreeMap::<NodeId, Deliveries>::new();
        let mut late = BTreeMap::<NodeId, Vec<Task>>::new();
        for task in self.tasks.all() {
            for node in self.tasks.plans[task.plan].plan.deliver(task.index) {
                let count = counts.entry(node).or_default();
                count.wanted += 1;
                match self.progress.delivered.get(&(task, node)) {
                    Some(&at) if at <= self.tasks.due(task) => count.on_time += 1,
                    _ => late.entry(node).or_default().push(task),
                }
            }
        }
        let (mut all, mut by_node) = (Deliveries::default(), BTreeMap::new());
        for (node, mut count) in counts {
            count.with_path =
                count.on_time + late.get(&node).map_or(0, |tasks| self.count_paths(node, tasks));
            all.wanted += count.wanted;
            all.with_path += count.with_path;
            all.on_time += count.on_time;
            by_node.insert(self.fleet.node(node).name.clone(), count);
        }
        (all, by_node)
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
